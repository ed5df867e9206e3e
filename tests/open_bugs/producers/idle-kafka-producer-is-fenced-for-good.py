#!/usr/bin/env python3
"""A healthy Kafka producer that was idle while 262,144 other dated names came by gets PRODUCER_FENCED for all its records.

No record of its has failed. The manual's advice for a silent program is an undated name, which a Kafka producer cannot
have. That is three days of one `scree send` a second. --control has 1,000 other producers.
"""

from rig import *


def main():
    site = Site()
    producer = site.producer()
    assert deliver(producer, b"close 17") == 0
    time.sleep(2)
    one_shot_producers(site, 1000 if CONTROL else 263_000)
    fates = [deliver(producer, b"open %d" % number) for number in range(3)]
    assert isinstance(deliver(site.producer(), b"another producer's"), int)
    return not all(
        isinstance(it, int) for it in fates
    ), f"expected offsets for the idle producer's next three records, got {fates}"


run(main)
