#!/usr/bin/env python3
"""The disk of the receiver's leader dies while nothing is being sent. It keeps the lead, so no reader gets any saved message,
although two healthy members have them all. `--control` breaks a follower's disk instead."""

import time

from rig import *


def play():
    mesh = Mesh()
    for node in mesh.ends["receiver"]:
        mesh.own_disk(node, 400)
    mesh.start()
    need(mesh.healthy(), "the mesh did not start")
    need(mesh.send(5000, 1000).returncode == 0, "a healthy mesh saved nothing")
    time.sleep(3)
    leader = mesh.leader("receiver")
    victim = next(node for node in mesh.ends["receiver"] if node != leader) if CONTROL else leader
    mesh.break_disk(victim)
    say(f"{leader} leads, and the disk of {victim} has died")
    time.sleep(5)
    read = mesh.read(timeout=30)
    count = len(read.stdout.splitlines())
    say("read:", read.returncode, count, read.stderr.decode().strip()[-300:])
    say(mesh.verdict("receiver")[1])
    if (read.returncode, count) == (0, 5000):
        return False, "5000 messages", "5000 messages"
    still = mesh.leader("receiver")
    say(
        "handover by hand:", mesh.run("group", "handover", "--at", mesh.at("receiver", "admin")).stdout.decode().strip()
    )
    need(len(mesh.read().stdout.splitlines()) == 5000, "the other members could not serve them either")
    return (
        True,
        "5000 messages, from one of the two healthy members",
        f"{count} messages and {read.returncode} while {still} kept the lead; all 5000 after a handover by hand",
    )


main(play)
