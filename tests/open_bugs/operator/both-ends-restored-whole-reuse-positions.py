#!/usr/bin/env python3
"""A saved position never goes to another message without an overrule.

Trigger: both ends get their data folders and their anchors back from one moment, while the relays run on. Expected: both ends stop.
With --control only the data folders are put back.
"""

from rig import *


def restart(mesh, command):
    for it in mesh.machines():
        it.stop()
    for it in mesh.machines():
        for folder in [it.data] if CONTROL else [it.data, it.anchor]:
            need(sh(command.format(folder=folder)).returncode == 0, f"cannot copy {folder}")
    for it in mesh.machines():
        it.start()


def play():
    mesh = Mesh()
    mesh.start()
    mesh.must_be_well()
    mesh.save(["kept"])
    restart(mesh, "cp -a {folder} {folder}.old")
    mesh.must_be_well()
    mesh.save(["open"])
    # Time for the ends to tell their neighbours.
    time.sleep(3)
    restart(mesh, "rm -r {folder} && cp -a {folder}.old {folder}")

    def settled_state():
        state = (mesh.sites["sender"][0].status() or {}).get("state")
        return state if state in ("running", "stopped") else None

    state = until(settled_state, 60)
    need(state, "the sender neither runs nor stops")
    if state == "running":
        mesh.save(["close"])
    second = mesh.read().stdout.split()[1:] if state == "running" else []
    verdict(second == ["close"], "a stop", f"a sender that is {state}, and {second} at position 2")


main(play)
