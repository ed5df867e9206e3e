#!/usr/bin/env python3
"""docs/operations.md says to leave room beyond keep_bytes for the window and four log files. With a named reader, the receiver's
`reserve` alone takes four log files (up to 16 MiB). With 4 MiB files and a 1 MiB window the disk is full before the log gets
to keep_bytes, and the stream stops for good, although the reader has confirmed everything.
--control has no named reader."""

from rig import *

TOTAL = 80000


def play(mesh):
    mesh.disk(mesh.path("receiver", "data"), "tmpfs", 58)  # 40 + 1 + 4 * 4 would do.
    limits = {"keep_bytes": 40 << 20, "window_bytes": 1 << 20, "segment_bytes": 4 << 20}
    mesh.set("sender", **limits)
    mesh.set("receiver", readers=[] if CONTROL else ["scada"], **limits)
    mesh.start("r0", "receiver", "sender")
    if not mesh.healthy(10) and re.search("room|small", mesh.log("receiver")):
        return True, "a stream or a clear warning", mesh.log("receiver", 1).strip()
    producer, until = mesh.pace(TOTAL, 8000), time.time() + 60
    while producer.poll() is None and time.time() < until:
        mesh.scree("confirm", "--as", "scada", input=b"%d\n" % mesh.brief("receiver")["saved_through"], timeout=5)
        time.sleep(0.2)
    brief = mesh.brief("receiver")
    got = f"{brief['saved_through']} saved, {brief['confirmed_through']} confirmed, a log of {brief['log_bytes'] / 2**20:.1f} MiB, findings {mesh.reasons('receiver')}"
    return producer.poll() == 0, f"{TOTAL} saved", got


run(play)
