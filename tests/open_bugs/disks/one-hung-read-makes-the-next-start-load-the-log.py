#!/usr/bin/env python3
"""One read of the background scan hangs at the receiver, as at a dying sector, while writes go on. The same thread takes the
checkpoints, and nothing holds the stream back. After 2.4 GB, which is a minute at the rated load, the receiver is restarted
on a sound disk. It reads all of that into memory, beyond its 2 GB.
--control leaves out the hung read. Needs cc, and 3 GB of disk and of memory."""

from rig import *

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <unistd.h>
ssize_t pread64(int fd, void *buffer, size_t bytes, off64_t offset) {
    static int has_hung;
    ssize_t got = ((__typeof__(pread64) *)dlsym(RTLD_NEXT, "pread64"))(fd, buffer, bytes, offset);
    if (!has_hung && got > 100000 && ((char *)buffer)[50000] == 'x' && fcntl(fd, F_GETFL) & O_DIRECT) { has_hung = 1; sleep(150); }
    return got;
}
"""


def play(mesh):
    shim = f"{mesh.dir}/shim"
    with open(f"{shim}.c", "w") as file:
        file.write(SHIM)
    sh(f"cc -shared -fPIC -o {shim}.so {shim}.c -ldl")
    for end in ("sender", "receiver"):
        mesh.set(end, keep_bytes=100 << 20)
    mesh.start_all()
    need(mesh.send(1, 100, 60000).returncode == 0, "the first messages to be saved")
    time.sleep(1.5)
    mesh.stop("receiver")
    mesh.start("receiver", **({} if CONTROL else {"LD_PRELOAD": f"{shim}.so"}))
    mesh.pace(40000, 2500, size=60000, first=101)
    wait(lambda: mesh.brief("sender")["saved_through"] == 40100, 100, 0.5)
    say(
        mesh.reasons("receiver"),
        mesh.brief("receiver")["saved_through"],
        "saved;",
        sh(f"du -sm {mesh.path('receiver', 'data')}", check=False).split()[0],
        "MiB on disk",
    )
    mesh.kill("receiver")
    mesh.start("receiver")
    need(wait(lambda: mesh.status("receiver"), 60), "the receiver to start")
    peak = int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{mesh.procs['receiver'].pid}/status").read())[1]) << 10
    return peak <= 2 << 30, "a start within 2 GiB", f"{peak / 1e6:.0f} MB"


run(play)
