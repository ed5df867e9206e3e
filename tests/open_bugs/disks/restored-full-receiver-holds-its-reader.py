#!/usr/bin/env python3
"""Single endpoints. A named reader is away until the receiver's disk is full, and a backup is taken shortly before that. The disk
is then replaced by one of the same size, with that backup. The receiver holds the reader until it has the sender's backlog,
for which only the reader's confirmation can make room.
--control restarts the receiver on its own disk."""

from rig import *

TOTAL = 45000


def play(mesh):
    data = mesh.path("receiver", "data")
    mesh.disk(data, "tmpfs", 40)
    limits = {"segment_bytes": 2 << 20, "keep_bytes": 4 << 20, "window_bytes": 8 << 20}
    mesh.set("receiver", readers=["scada"], **limits)
    mesh.set("sender", **limits)
    mesh.start_all()
    need(mesh.pace(29000, 8000).wait(60) == 0, "the first messages to be saved")
    time.sleep(2)
    sh(f"cp -a {data} {mesh.dir}/backup", check=False)
    producer = mesh.pace(TOTAL - 29000, 8000, first=29001)
    need(wait(lambda: "storage_failed" in mesh.reasons("receiver"), 60), "the disk to fill")
    time.sleep(3)
    mesh.stop("receiver")
    if not CONTROL:
        sh(f"rm {data}/* && cp -a {mesh.dir}/backup/. {data}/")
    mesh.start("receiver")
    time.sleep(2)
    last, until = 0, time.time() + 60
    while producer.poll() is None and time.time() < until:
        last += mesh.scree("read", "--as", "scada", "--follow", "--from", last + 1, timeout=3).stdout.count(b"\n")
        if last:
            mesh.scree("confirm", "--as", "scada", input=b"%d\n" % last, timeout=5)
    got = f"{last} read, {mesh.brief('receiver')['saved_through']} saved, findings {mesh.reasons('receiver')}"
    return producer.poll() == 0, f"the reader goes on, and {TOTAL} are saved", got


run(play)
