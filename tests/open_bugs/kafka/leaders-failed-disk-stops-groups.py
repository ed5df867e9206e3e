#!/usr/bin/env python3
"""The disk of the leader of a receiver group of three fails (every sync gives EIO) while no new messages come. A consumer
group has 15 records left to read, and the other two members are well. The control fails a follower's disk instead.
"""

from rig import *

SHIM = r"""
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int call(int number, int fd) { return access(getenv("FAILED"), F_OK) ? syscall(number, fd) : (errno = EIO, -1); }
int fsync(int fd) { return call(SYS_fsync, fd); }
int fdatasync(int fd) { return call(SYS_fdatasync, fd); }
"""


def main():
    site = Site(3, start=False)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{site.dir}/shim.so", "-xc", "-"], input=SHIM.encode(), check=True)
    site.start("r0", *site.members["sender"])
    for member in site.members["receiver"]:
        site.start(member, LD_PRELOAD=f"{site.dir}/shim.so", FAILED=f"{site.dir}/{member}.failed")
    site.healthy()
    site.produce([b"%d" % n for n in range(20)])
    site.offsets("--set", "g", "--to", 5)
    time.sleep(3)
    leader = site.leader("receiver")
    victim = next(it for it in site.members["receiver"] if (it == leader) != CONTROL)
    open(f"{site.dir}/{victim}.failed", "w").close()
    records, _ = take(site.consumer("g"), 15, 90)
    print(*site.status("receiver").stdout.splitlines()[:6], sep="\n")
    return len(records) != 15, f"expected the group to get 15 records within 90 s, got {len(records)}"


run(main)
