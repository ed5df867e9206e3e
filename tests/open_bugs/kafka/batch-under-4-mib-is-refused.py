#!/usr/bin/env python3
"""librdkafka, with the manual's settings for a high rate, sends small records that have eight headers each.

Each batch has at most 4,000,000 bytes and 10,000 records, so it is within the documented 4 MiB and 65,536 records.
The control sends records of the same size without headers.
"""

from collections import Counter

from rig import *


def main():
    site, count, outcomes = Site(), 30_000, Counter()
    # A backlog makes full batches: here, what is queued while the sender restarts.
    site.kill("sender")
    producer = site.producer({"batch.size": 4_000_000, "message.max.bytes": 4_000_000})
    names = ["ce_id", "ce_type", "ce_source", "ce_time", "ce_subject", "ce_specversion", "content-type", "traceparent"]
    headers = [] if CONTROL else [(name, b"v" * 12) for name in names]
    value = b"x" * (420 - sum(len(name) + len(it) + 2 for name, it in headers))
    for _ in range(count):
        producer.produce(
            TOPIC,
            value,
            headers=headers,
            on_delivery=lambda error, _: outcomes.update([error.name() if error else "saved"]),
        )
    site.start("sender")
    producer.flush(60)
    print(*[line for line in site.log("sender").splitlines() if "Kafka client" in line][:2], sep="\n")
    return outcomes != {"saved": count}, f"expected all {count} records saved, got {dict(outcomes)}"


run(main)
