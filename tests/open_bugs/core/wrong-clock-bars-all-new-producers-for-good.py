#!/usr/bin/env python3
"""The clock of the sender's site is a year ahead for a while, and 70,000 short runs of producers (19 hours at one a second)
take dated names by it. The clock is put right, and all works. Later the stream reaches its 262,144 dated names and forgets
some. From then on each new producer with a dated name is refused, although all clocks are right, and no restart helps: the stream has
"forgotten" all dates up to next year. `--control` keeps the clock right."""

import confluent_kafka
import scree
from rig import *
from wire import submit_each

AHEAD = 0 if CONTROL else 365 * 86400
CLOCK = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec *t) {
    static int (*real)(clockid_t, struct timespec *); if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int r = real(id, t); if (id == CLOCK_REALTIME) t->tv_sec += AHEAD; return r; }""".replace("AHEAD", str(AHEAD))


def play():
    mesh = Mesh(1)
    open(mesh.path("sender", "config.toml"), "a").write('\n[endpoint.kafka]\nlisten = "127.0.0.1:9400"\n')
    mesh.start("r0", "receiver")
    mesh.start("sender", LD_PRELOAD=mesh.shim(CLOCK))
    need(mesh.healthy(), "the mesh did not start")
    submit_each(7400, (f"a{n}@{int(time.time()) + AHEAD}" for n in range(70_000)))
    need(mesh.saved() == 70_000, f"only {mesh.saved()} were saved")
    mesh.stop("sender")
    mesh.start("sender")
    need(mesh.healthy() and mesh.send(1).returncode == 0, "it does not work with the clock put right")
    say("the clock is right again, and `scree send` works")
    submit_each(7400, (f"b{n}@{int(time.time())}" for n in range(192_144)))
    need(mesh.saved() == 262_145, f"only {mesh.saved()} were saved")
    mesh.stop("sender", "receiver")
    time.sleep(2)
    mesh.start("sender", "receiver")
    need(mesh.healthy(), "no restart")
    say("before the send:", mesh.verdict("sender")[1].splitlines()[0])
    try:
        with scree.Producer("127.0.0.1:7400", scree.dated_name("plant")) as producer:
            producer.send(b"open 17")
        python = "saved"
    except scree.Refused as error:
        python = str(error)
    outcome, kafka = (
        [],
        confluent_kafka.Producer(
            {
                "bootstrap.servers": "127.0.0.1:9400",
                "enable.idempotence": True,
                "log_level": 0,
                "delivery.timeout.ms": 10000,
            }
        ),
    )
    kafka.produce("scree", b"open 17", on_delivery=lambda error, _: outcome.append(str(error or "saved")))
    try:
        kafka.flush(12)
    except Exception as error:
        outcome.append(repr(error.__cause__ or error))
    return (
        (python, outcome) != ("saved", ["saved"]),
        "with all clocks right, new Python and Kafka producers are saved",
        f"Python: {python}; Kafka: {outcome}",
    )


main(play)
