#!/usr/bin/env python3
"""The receiver's data folder is on btrfs, with 40 MB that a named reader has yet to confirm, and other files fill the rest. It is restarted
(SIGTERM). Each start now exits with ENOSPC, so the reader cannot confirm and nothing can be pruned.
--control leaves out the restart. Needs mkfs.btrfs and a loop device."""

from rig import *


def play(mesh):
    data = mesh.path("receiver", "data")
    mesh.disk(data, os.environ.get("FS", "btrfs"), 160)
    limits = {"segment_bytes": 4 << 20, "keep_bytes": 8 << 20, "window_bytes": 4 << 20}
    mesh.set("receiver", readers=["scada"], **limits)
    mesh.set("sender", **limits)
    mesh.start_all()
    need(mesh.send(1, 40000).returncode == 0, "the first messages to be saved")
    time.sleep(2)
    fill = lambda: [sh(f"dd if=/dev/zero bs=4k >> {data}/other; sync -f {data}", check=False) for _ in range(4)]
    fill()
    producer = mesh.pace(15000, 4000, first=40001)
    need(wait(lambda: "storage_failed" in mesh.reasons("receiver"), 60), "the disk to fill")
    time.sleep(2)
    fill()
    say("full:", mesh.brief("receiver"), "reserve:", os.path.getsize(f"{data}/reserve"))
    if not CONTROL:
        mesh.stop("receiver")
        mesh.start("receiver")
    exits, until = 0, time.time() + 40
    while producer.poll() is None and time.time() < until:
        time.sleep(1)
        if mesh.procs["receiver"].poll() is not None:  # As the unit does.
            exits += 1
            mesh.start("receiver")
        elif marks := mesh.scree(
            "read", "--as", "scada", "--marks", "--follow", "--from", 40000, timeout=2
        ).stdout.split():
            mesh.scree("confirm", "--as", "scada", input=marks[0] + b"\n", timeout=5)
    say(mesh.log("receiver", 1).strip(), "| reserve:", sh(f"stat -c %s {data}/reserve", check=False).strip())
    return (
        producer.poll() == 0,
        "the reader confirms, the log is pruned and all is saved",
        f"{exits} failed starts, producer's exit code {producer.poll()}",
    )


run(play)
