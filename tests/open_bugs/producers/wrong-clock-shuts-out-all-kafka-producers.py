#!/usr/bin/env python3
"""On a stream that has begun to forget dated names, a wrong clock at the sender gets every new Kafka producer fenced.

The stream has had one short producer a second for three days. The sender then restarts with its clock a week behind,
and dates the ids that it gives out by that. With --ahead, the clock of the sender's machine is a year ahead while the
short producers run on it, and is then put right: for a year, all Kafka producers and all `dated_name`s are refused.
--control leaves the clock alone.
"""

import scree
from rig import *

SHIM = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(id, time);
    if (id == CLOCK_REALTIME) time->tv_sec += atol(getenv("SHIFT"));
    return result;
}
"""
AHEAD, NAMES = "--ahead" in sys.argv, 263_000


def main():
    site = Site()
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{site.dir}/clock.so"], input=SHIM, text=True, check=True
    )

    def set_clock(shift):
        site.kill("sender", how=signal.SIGTERM)
        site.start("sender", LD_PRELOAD=f"{site.dir}/clock.so", SHIFT=str(shift))
        site.leader("sender")

    before, after = (0, 0) if CONTROL else (365 * 86400, 0) if AHEAD else (0, -7 * 86400)
    set_clock(before)
    first = time.time() + before - NAMES
    one_shot_producers(site, NAMES, lambda number: first + number)
    set_clock(after)
    fates = [deliver(site.producer(), b"open %d" % number) for number in range(3)]
    try:
        with scree.Producer(site.address("sender", API), scree.dated_name("desk")) as producer:
            python = producer.submit(b"open 17").position(20)
    except scree.Error as error:
        python = str(error)[:60]
    return not all(isinstance(it, int) for it in [*fates, python]), (
        f"expected three new Kafka producers and a Python one to be served, got {fates} and {python}; "
        f"the status exits with {site.status('sender').returncode}"
    )


run(main)
