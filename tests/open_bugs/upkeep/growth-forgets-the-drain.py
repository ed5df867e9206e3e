#!/usr/bin/env python3
"""A single sender is drained, and then grows into a group. It takes messages again with no `drain --undo`. With --control it is only restarted."""

from rig import *


def play():
    m = Mesh()
    m.start()
    need(m.healthy(), "no healthy mesh")
    need(m.send(["one"]).returncode == 0, "not saved")
    must("drain")
    if CONTROL:
        m.stop("sender")
        m.start("sender")
    else:
        m.grow("sender")
    need(until(lambda: m.leader("sender")), "no leader")
    for node in m.ends["sender"]:
        time.sleep(2)
        scree("group", "handover", "--to", node, "--at", m.admin("sender"))
        if m.send(["two"], "--patience", 4).returncode == 0:
            verdict(True, "a drained sender to refuse", f"a saved message under {m.leader('sender')}")
    verdict(False, "a drained sender to refuse", "that")


main(play)
