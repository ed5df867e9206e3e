#!/usr/bin/env python3
"""A fenced Kafka producer that keeps sending is let in again, so its commands reach the stream behind a gap.

librdkafka raises its epoch at each PRODUCER_FENCED, and after 32,767 the epoch is 0 again, which is all that the front
end looks at. Here the first record fails, being over 64 KiB. --control stops after 1,000 later records.
"""

from rig import *


def main():
    site = Site()
    producer = site.producer({"linger.ms": 0})
    first = deliver(producer, b"x" * 70_000)
    assert isinstance(first, str)
    for number in range(1, 1001 if CONTROL else 40_001):
        try:
            if isinstance(deliver(producer, b"set %d" % number), int):
                deliver(producer, b"set %d" % (number + 1))
                break
        except Exception as fatal:
            print("the producer has ended:", fatal)
            break
    stream = site.stream()
    return bool(
        stream
    ), f"expected none of {number} records to pass after the first had failed with {first}, got the stream {stream}"


run(main)
