#!/usr/bin/env python3
"""The manual says that a failed record ends its producer, and that later records get PRODUCER_FENCED.

kafka-python: record 1 times out while the sender is down (the default is 120 s; 6 s here), and record 2 follows it.
The control lets no record fail.
"""

from rig import *

import kafka


def main():
    site = Site()
    producer = kafka.KafkaProducer(
        bootstrap_servers=site.address("sender"),
        request_timeout_ms=5000,
        delivery_timeout_ms=60_000 if CONTROL else 6000,
    )

    def outcome(future):
        try:
            return f"saved at {future.get(60).offset}"
        except kafka.errors.KafkaError as error:
            return type(error).__name__

    print("py 0", outcome(producer.send(TOPIC, b"py 0")))
    site.procs["sender"].send_signal(signal.SIGSTOP)
    first = producer.send(TOPIC, b"py 1")
    time.sleep(0.5)
    site.kill("sender")
    time.sleep(7)
    site.start("sender")
    site.healthy()
    print("py 1", outcome(first))
    print("py 2", outcome(producer.send(TOPIC, b"py 2")), flush=True)
    stream = site.stream()
    has_gap = "py 2" in stream and "py 1" not in stream
    return has_gap, f"expected no record behind a failed one of its producer, got the stream {stream}"


run(main)
