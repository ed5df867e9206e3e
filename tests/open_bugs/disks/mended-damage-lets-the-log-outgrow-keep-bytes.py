#!/usr/bin/env python3
"""Both ends have keep_bytes = 40 MiB, and the receiver's disk is larger than docs/operations.md asks for (that, the window and
four log files). One byte rots in each of ten of its log files, and all is mended from the sender. Those files then no longer
count towards keep_bytes, so the disk fills, nothing is pruned, and the stream stops for good.
--control leaves out the rot."""

from rig import *

END = "receiver"


def play(mesh):
    data = mesh.path(END, "data")
    mesh.disk(data, "tmpfs", 56)  # 40 + 4 + 4 * 2 would do.
    for end in ("sender", "receiver"):
        mesh.set(end, keep_bytes=40 << 20, window_bytes=4 << 20, segment_bytes=2 << 20)
    mesh.start_all()
    need(mesh.pace(60000, 8000).wait(90) == 0, "the first messages to be saved")
    time.sleep(2)
    for name in [] if CONTROL else sorted(name for name in os.listdir(data) if name.endswith(".log"))[-10:]:
        with open(f"{data}/{name}", "r+b") as file:
            file.seek(os.path.getsize(file.name) // 2)
            byte = file.read(1)
            file.seek(-1, 1)
            file.write(bytes([byte[0] ^ 1]))
    need(
        mesh.scree("read", "--from", 25001).stdout == lines(25001, 35000) and mesh.healthy(), "the damage to be mended"
    )
    say("all is mended, and the status has no finding;", mesh.status(END)["refilled_bytes"], "bytes were backfilled")
    producer = mesh.pace(60000, 8000, first=60001)
    wait(lambda: producer.poll() is not None, 60)
    brief = mesh.brief(END)
    got = f"{brief['saved_through']} saved, a log of {brief['log_bytes'] / 2**20:.1f} MiB, findings {mesh.reasons(END)}"
    return producer.poll() == 0, "120000 saved, and a log of about 40 MiB", got


run(play)
