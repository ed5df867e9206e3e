#!/usr/bin/env python3
"""Both groups are backed up at position 100. The sender's leader changes once, saves 10 more, and all members are killed at
once. All data folders are restored, and the stop is overruled. That gives up positions 101 to 110, but `rolled_back` names
every position from 1. The receiver's anchors have the new leader's messages, and the sender's lag by up to 50 ms and lack them.

It is a race, so it is played up to twelve times. `--control` leaves out the change of leader."""

import time

from rig import *


def play():
    mesh = Mesh()
    members = mesh.ends["sender"] + mesh.ends["receiver"]
    has_stopped = lambda: all("stopped" in mesh.reasons(mesh.leader(end) or end) for end in mesh.ends)
    mesh.start()
    need(mesh.healthy(), "the mesh did not start")
    for _ in range(12):
        need(until(lambda: mesh.send(100).returncode == 0, 15), "the load was not saved")
        time.sleep(1)
        kept = mesh.saved()
        for node in members:
            sh(f"rm -rf {mesh.dir}/{node}.backup && cp -a {mesh.path(node, 'data')} {mesh.dir}/{node}.backup")
        if not CONTROL:
            need(mesh.run("group", "handover", "--at", mesh.at("sender", "admin")).returncode == 0, "no handover")
        time.sleep(1)
        need(mesh.send(10).returncode == 0, "the load was not saved")
        mesh.kill(*members)
        for node in members:
            sh(f"rm -r {mesh.path(node, 'data')} && cp -a {mesh.dir}/{node}.backup {mesh.path(node, 'data')}")
        mesh.start(*members)
        need(until(has_stopped, 20), "the groups did not stop")
        need(
            mesh.run("reinstate", "--overrule", "--at", mesh.at("sender", "admin")).returncode == 0,
            "the overrule was refused",
        )
        span = need(
            until(lambda: (mesh.status(mesh.leader("sender") or "sender") or {}).get("rolled_back"), 20),
            "nothing was named",
        )[-1]
        say(f"the backups end at {kept}, and positions {span['first']} to {span['last']} are named")
        if span["first"] <= kept:
            return True, f"positions from {kept + 1} are named as rolled back", f"from {span['first']}"
    return False, "only what is given up is named", "that"


main(play)
