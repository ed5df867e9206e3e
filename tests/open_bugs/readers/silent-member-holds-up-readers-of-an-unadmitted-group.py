#!/usr/bin/env python3
"""A group with a leader and a majority serves its clients, and `--allow-behind` needs no sender.

Trigger: the sender is away, and the receiver's group has started as a whole. One member then goes silent, as a dead machine does.
Expected: each `scree read --allow-behind` ends within 3 s, as in 2c3666fd. --control: no member is silent."""

from rig import *


def main():
    site = Site(members=3, streams={})
    send(site, ["command"] * 3), time.sleep(1)
    members = site.members["receiver"]
    site.kill(*site.members["sender"], *members)
    site.start(*members), time.sleep(3)
    CONTROL or site.procs[members[2]].send_signal(signal.SIGSTOP), time.sleep(2)
    times = []
    for _ in range(2):
        began = time.time()
        done = site.scree("read", "--at", site.addresses("receiver"), "--allow-behind", check=True)
        times.append(round(time.time() - began, 1))
    print(done.stderr, end="")
    return min(times) > 3, f"expected reads of under 3 s; got {times}"


run(main, 24)
