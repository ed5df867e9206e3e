#!/usr/bin/env python3
"""The disk of the sender's leader dies on a quiet stream, just after a message. The other two members are healthy, so one
of them should take over. Instead the leader keeps the lead and refuses every message. `--control` breaks a follower's
disk instead."""

import time

from rig import *


def play():
    mesh, end = Mesh(), "sender"
    for node in mesh.ends[end]:
        mesh.own_disk(node, 400)
    mesh.start()
    need(mesh.healthy(), "the mesh did not start")
    leader = mesh.leader(end)
    victim = next(node for node in mesh.ends[end] if node != leader) if CONTROL else leader
    time.sleep(2)
    for _ in range(2):
        need(mesh.send(1).returncode == 0, "a healthy mesh saved nothing")
        time.sleep(0.2)
    mesh.break_disk(victim)
    say(f"{leader} leads, and the disk of {victim} has died")
    time.sleep(2)
    sent = mesh.send(1, patience=30)
    say("send:", sent.returncode, sent.stderr.decode().strip().splitlines()[-1])
    say(mesh.verdict(end)[1])
    if sent.returncode == 0:
        return False, "the next message is saved", f"it was saved, and {mesh.leader(end)} leads"
    still = mesh.leader(end)
    say("handover by hand:", mesh.run("group", "handover", "--at", mesh.at(end, "admin")).stdout.decode().strip())
    need(mesh.send(1).returncode == 0, "the other members could not carry the stream either")
    return (
        True,
        "the next message is saved, since two of three members are healthy",
        f"refused for 30 s while {still} kept the lead; saved at once after a handover by hand",
    )


main(play)
