#!/usr/bin/env python3
"""The XFS under the sender's anchor shuts down, as when its device drops out. The same disk comes back as another device, and is
mounted there again. The sender goes on failing each commit with EIO until it is restarted. The receiver's anchor, and both
data folders, resume by themselves after the same fault.
--control has the fault at the receiver's anchor. Needs mkfs.xfs and loop devices."""

import fcntl
import struct

from rig import *

END, TOTAL, SHUTDOWN, WITHOUT_FLUSH = "receiver" if CONTROL else "sender", 20000, 0x8004587D, 2


def play(mesh):
    anchor = mesh.path(END, "config.anchor")
    image = mesh.disk(anchor, "xfs", 320)
    for end in ("sender", "receiver"):
        mesh.set(end, segment_bytes=4 << 20, window_bytes=4 << 20)
    mesh.start_all()
    producer = mesh.pace(TOTAL, 2000)
    time.sleep(3)
    need(os.path.ismount(anchor), "the anchor to have a file system of its own")
    handle = os.open(anchor, os.O_RDONLY)
    fcntl.ioctl(handle, SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
    os.close(handle)
    need(wait(lambda: "storage_failed" in mesh.reasons(END), 15), "the disk to fail")
    sh(f"cp --sparse=always {image} {image}.back && mount -o loop,nouuid {image}.back {anchor}")
    wait(lambda: producer.poll() is not None, 60)
    return (
        producer.poll() == 0,
        f"{TOTAL} saved",
        f"{mesh.brief('receiver')['saved_through']} saved, findings {mesh.reasons(END)}",
    )


run(play)
