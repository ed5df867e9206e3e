#!/usr/bin/env python3
"""Groups of cdcd9d7f are upgraded, go back to their backups and the old program, run on, and are upgraded again. The first
upgrade has made the members' anchors. operations.md says that `scree check` refuses a second upgrade beside them, but it
does so only for a single endpoint. It passes each member, and both groups then stop as if they had been restored.

`--control` removes those anchors when it goes back."""

import os
import shutil

import rig
from rig import *

NEW, OLD = rig.BIN, os.path.join(os.environ.get("OLD_DIR", "target/releases"), "cdcd9d7f", "scree")


def play():
    rig.BIN = OLD
    mesh = Mesh()
    members = mesh.ends["sender"] + mesh.ends["receiver"]

    def run(program, requests):
        rig.BIN = program
        mesh.start()
        need(mesh.healthy(), "the mesh did not start")
        need(all(mesh.send(10).returncode == 0 for _ in range(requests)), "the load was not saved")
        mesh.stop(*mesh.nodes())

    run(OLD, 1)
    for node in members:
        sh(f"cp -a {mesh.path(node, 'data')} {mesh.dir}/{node}.backup")
    run(NEW, 30)
    for node in members:
        sh(f"rm -r {mesh.path(node, 'data')} && cp -a {mesh.dir}/{node}.backup {mesh.path(node, 'data')}")
        if CONTROL:
            shutil.rmtree(mesh.path(node, "config.anchor"))
    run(OLD, 1)
    rig.BIN = NEW
    expected = "the check refuses, or the stream goes on"
    if all(mesh.run("check", "--config", mesh.path(node, "config.toml")).returncode for node in members):
        return False, expected, "it refuses"
    mesh.start()
    need(until(lambda: all(map(mesh.status, members)), 20), "the members did not start")
    sent = mesh.send(10)
    need(sent.returncode == 0 or "stopped" in mesh.reasons(mesh.leader("sender")), "the send failed without a stop")
    return (
        sent.returncode != 0,
        expected,
        "the check passes, and " + (mesh.verdict("sender")[1].splitlines()[0] if sent.returncode else "it goes on"),
    )


main(play)
