#!/usr/bin/env python3
"""A named reader is away, and the disk of one follower of the receiver fills. The sender's lead is then handed over, and the
reader comes back and confirms everything. The leader prunes, but the full follower never does, so it stays out of the
group for good. `--control` leaves out the sender's handover."""

import time

from rig import *


def play():
    mesh = Mesh()
    for end in mesh.ends:
        mesh.set(end, segment_bytes=1 << 20, keep_bytes=4 << 20, window_bytes=4 << 20)
    mesh.set("receiver", readers=["scada"])
    small = "receiver.2"
    mesh.own_disk(small, 40, "tmpfs")
    mesh.start()
    need(mesh.healthy(), "the mesh did not start")
    need(mesh.leader("receiver") != small, "the wrong member leads")
    for _ in range(10):
        need(mesh.send(5000, 1000).returncode == 0, "the load was not saved")
        time.sleep(1)
    need(until(lambda: "storage_failed" in mesh.reasons(small), 20), "the disk did not fill")
    if not CONTROL:
        need(mesh.run("group", "handover", "--at", mesh.at("sender", "admin")).returncode == 0, "no handover")
    need(mesh.send(10).returncode == 0, "the load was not saved")
    time.sleep(3)
    mark = mesh.read("--marks", "--from", "50010").stdout.split()[0]
    need(
        mesh.run("confirm", "--as", "scada", "--at", mesh.at("receiver", "api"), input=mark + b"\n").returncode == 0,
        "no confirmation",
    )
    pruned = lambda node: (mesh.status(node) or {}).get("pruned_through", 0)
    need(until(lambda: pruned(mesh.leader("receiver")) > 40_000, 30), "the leader did not prune")
    is_well = lambda: not mesh.reasons(small) and mesh.verdict("receiver")[0] == 0
    if until(is_well, 40):
        return False, "the full follower prunes and rejoins", "it did"
    mesh.show()
    mesh.stop(small)
    mesh.start(small)
    after_restart = "rejoins" if until(is_well, 20) else f"is still out ({mesh.reasons(small)})"
    return (
        True,
        "the full follower prunes what the reader has confirmed, and rejoins",
        f"it was still full 40 s after the leader had pruned through {pruned(mesh.leader('receiver'))}; after a restart it {after_restart}",
    )


main(play)
