#!/usr/bin/env python3
"""At the sender's leader, one read of the background scan never returns, while all writes still work. Compaction shares that
worker, so the leader's log grows in memory, and at about 1.1 GB it takes no more batches. It never hands over, so the stream stops
beside two healthy members. `--follower` plays that at a follower, whose memory then has no bound. `--control` plays it at a
single sender, which goes on."""

import re
import sys

from rig import *

FOLLOWER = "--follower" in sys.argv
SHIM = r"""#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t count, off64_t at) {
    char name[16], link[40], path[4096] = "";
    prctl(PR_GET_NAME, name); sprintf(link, "/proc/self/fd/%d", fd);
    if (!strcmp(name, "background") && readlink(link, path, 4095) > 0 && strstr(path, ".log") && !unlink(getenv("HANG"))) for (;;) pause();
    return syscall(SYS_pread64, fd, to, count, at);
}"""


def play():
    mesh = Mesh(members=1 if CONTROL else 3)
    for end in mesh.ends:
        mesh.set(end, keep_bytes=16 << 20, segment_bytes=8 << 20, window_bytes=32 << 20, window_messages=20_000)
    flag = f"{mesh.dir}/hang."
    shim = mesh.shim(SHIM)
    for node in mesh.nodes():
        mesh.start(node, LD_PRELOAD=shim, HANG=flag + node)
    need(mesh.healthy() and mesh.send(200, 60_000).returncode == 0, "the mesh did not start")
    leader = mesh.leader("sender")
    victim = next(node for node in mesh.ends["sender"] if (node == leader) != FOLLOWER)
    open(flag + victim, "w").close()
    need(until(lambda: not os.path.exists(flag + victim), 45), "the scan read nothing")
    memory = lambda: int(re.search(r"VmRSS:\s*(\d+)", open(f"/proc/{mesh.procs[victim].pid}/status").read())[1]) >> 10
    for step in range(1, 21 if FOLLOWER else 13):
        sent = mesh.send(2000, 60_000, patience=20)
        say(
            f"{step * 120} MB: send exits with {sent.returncode}; {mesh.leader('sender')} leads; {victim} takes {memory()} MiB"
        )
        if sent.returncode != 0:
            break
    say(mesh.verdict("sender")[1])
    if FOLLOWER:
        return memory() > 2048, "at most 2 GB", f"{memory()} MiB"
    if sent.returncode == 0:
        return False, "the stream goes on", "it did"
    need(mesh.leader("sender") == victim, "the stream stopped for another reason")
    mesh.kill(victim)
    need(mesh.send(10).returncode == 0, "the other members could not carry the stream either")
    return (
        True,
        "the stream goes on",
        f"it stopped after about {step * 120} MB while {victim} kept the lead, and went on once that was killed",
    )


main(play)
