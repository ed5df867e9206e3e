#!/usr/bin/env python3
"""An outage of a second keeps Kafka producers waiting for minutes, until records that are long saved are reported as failed.

The sender's open log file (default size) holds 2.5 million short messages. 700 producers each have two records in flight
when the sender is restarted; the relay is down for that second, so that all are. Their delivery timeout is 120 s, the
default of Java and kafka-python, and the request timeout is lowered to 5 s, as the manual advises.
--control restarts only the relay. It depends on the machine's speed, and takes 3 minutes.
"""

import collections
import resource

from rig import *

PRODUCERS, FILL = 700, 2_500_000


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    site, fates = Site(), []
    site.scree("send", input="".join(f"set feeder {n:8}\n" for n in range(FILL)), check=True)
    producers = [site.producer({"delivery.timeout.ms": 120_000, "request.timeout.ms": 5000}) for _ in range(PRODUCERS)]

    def send_all(value):
        for producer in producers:
            producer.produce(
                TOPIC, value, on_delivery=lambda error, _: fates.append(error.name() if error else "acknowledged")
            )

    def await_all(count, seconds):
        eventually(lambda: [it.poll(0) for it in producers] and len(fates) == count, seconds, "all answers")

    send_all(b"close 17")
    await_all(PRODUCERS, 60)
    assert set(fates) == {"acknowledged"}
    site.kill("r0")
    fates.clear()
    for value in b"open 17", b"open 18":
        send_all(value)
        time.sleep(0.5)
    if not CONTROL:
        site.kill("sender", how=signal.SIGTERM)
        site.start("sender")
    site.start("r0")
    began = time.time()
    eventually(lambda: len(site.stream("--from", FILL + PRODUCERS + 1)) == 2 * PRODUCERS, 100, "all records")
    saved = time.time() - began
    await_all(2 * PRODUCERS, 200)
    return set(fates) != {"acknowledged"}, (
        f"expected {2 * PRODUCERS} acknowledgements, since all were in the stream after {saved:.0f} s, got {dict(collections.Counter(fates))} "
        f"after {time.time() - began:.0f} s; the status exits with {site.status('sender').returncode}"
    )


run(main)
