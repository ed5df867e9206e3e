#!/usr/bin/env python3
"""The receiver has `segment_bytes` of 1 GiB (the manual allows 4), and a million records of 1 KB, all in memory. A client
searches by time for a record near the end, and tries again for a minute. The control has the default of 64 MiB.
"""

import confluent_kafka
from rig import *


def main():
    receiver = {} if CONTROL else {"segment_bytes": 1 << 30}
    site = Site(stream={"sender": {"keep_bytes": 1 << 20, "segment_bytes": 16 << 20}, "receiver": receiver})
    for part in range(20):
        time.sleep(0.01)
        unix_ms = int(time.time() * 1000)
        time.sleep(0.01)
        site.produce([b"x" * 1000] * 50_000, settings={"batch.size": 1_000_000})
    consumer = confluent_kafka.Consumer(
        {"bootstrap.servers": site.address("receiver"), "group.id": "g", "log_level": 0}
    )
    outcome, began = None, time.time()
    while not isinstance(outcome, int) and time.time() < began + 60:
        try:
            outcome = consumer.offsets_for_times([confluent_kafka.TopicPartition(TOPIC, 0, unix_ms)], 60)[0].offset
        except confluent_kafka.KafkaException as error:
            outcome = error.args[0].name()
    return outcome != 950_000, f"expected offset 950000, got {outcome} after {time.time() - began:.1f} s"


run(main)
