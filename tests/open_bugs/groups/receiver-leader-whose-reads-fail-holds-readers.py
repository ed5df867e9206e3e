#!/usr/bin/env python3
"""Under load, every read from the disk of the receiver's leader gives EIO, while writes still work. It keeps the lead, so no reader
gets any message, although two healthy members have them all. The status only warns of a refill. `--control` plays that at a follower."""

import time

from rig import *

SHIM = r"""#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t count, off64_t at) {
    if (!access(getenv("FAIL"), F_OK)) { errno = EIO; return -1; }
    return syscall(SYS_pread64, fd, to, count, at);
}"""


def play():
    mesh = Mesh()
    shim = mesh.shim(SHIM)
    for node in mesh.nodes():
        mesh.start(node, LD_PRELOAD=shim, FAIL=f"{mesh.dir}/fail.{node}")
    need(mesh.healthy() and mesh.send(1000).returncode == 0, "the mesh did not start")
    mesh.pace(200, 100)
    leader = mesh.leader("receiver")
    victim = next(node for node in mesh.ends["receiver"] if (node == leader) != CONTROL)
    open(f"{mesh.dir}/fail.{victim}", "w").close()
    time.sleep(2)
    read = mesh.read(timeout=40)
    count = read.stdout.count(b"\n")
    say(mesh.verdict("receiver")[1])
    if read.returncode == 0 and count >= 1000:
        return False, "all messages are read", f"{count} were"
    still = mesh.leader("receiver")
    mesh.run("group", "handover", "--at", mesh.at("receiver", "admin"))
    need(mesh.read().returncode == 0, "the other members could not serve them either")
    return (
        True,
        "all messages are read, from one of the two healthy members",
        f"{count} in 40 s while {still} kept the lead; all after a handover by hand",
    )


main(play)
