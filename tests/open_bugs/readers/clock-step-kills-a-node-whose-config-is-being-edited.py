#!/usr/bin/env python3
"""security.md: a node "starts again" when its clock leaps. A running node outlasts a config that it cannot take, also at a reload.

Trigger: the receiver's config has a mistake, which a reload has refused. Its clock is then set 6 s forward (for this process only, by LD_PRELOAD).
Expected: it serves on, as in 2c3666fd. --control: the config is sound."""

from rig import *

CLOCK = b"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK_REALTIME && access(LEAPT, F_OK) == 0) time->tv_sec += 6;
    return result;
}
"""


def main():
    site = Site(streams={}, start=False)
    subprocess.run(
        ["cc", "-shared", "-fPIC", f'-DLEAPT="{site.dir}/leapt"', "-xc", "-", "-o", f"{site.dir}/clock.so"],
        input=CLOCK,
        check=True,
    )
    os.environ["LD_PRELOAD"] = f"{site.dir}/clock.so"
    site.start("receiver")
    del os.environ["LD_PRELOAD"]
    site.start("r0", "sender"), site.healthy()
    open(site.path("receiver", "config.toml"), "a").write("" if CONTROL else "\nmistake = 1\n")
    site.procs["receiver"].send_signal(signal.SIGHUP), time.sleep(1), send(site, ["still served"])
    open(f"{site.dir}/leapt", "w"), time.sleep(3)
    code = site.procs["receiver"].poll()
    return code is not None, f"expected the receiver to run; got {'that' if code is None else f'exit code {code}'}"


run(main)
