#!/usr/bin/env python3
"""clients.md: "The latest offset is that of the first question". No fault at all.

Trigger: a consumer of a new group has its partition, and has paused it. Ten records are saved. A consumer of another group, with the
same default `client.id`, then asks for the end, and begins there. Expected: 15, and no record, as in 2c3666fd. --control: no pause."""

from rig import *


def main():
    import confluent_kafka as kafka

    site, assigned = Site(streams={}, kafka=["main"]), []
    send(site, ["old"] * 5)
    consumer = lambda group: kafka.Consumer(
        {"group.id": group, "log_level": 0, "bootstrap.servers": site.brokers("receiver")}
    )

    def on_assign(it, partitions):
        it.assign(partitions)
        CONTROL or it.pause(partitions)
        assigned.append(True)

    first = consumer("new")
    first.subscribe(["scree"], on_assign=on_assign)
    while not assigned:
        first.poll(0.1)
    first.poll(1)
    send(site, ["later"] * 10)
    second = consumer("other")
    end = second.get_watermark_offsets(kafka.TopicPartition("scree", 0), 10)[1]
    second.assign([kafka.TopicPartition("scree", 0, kafka.OFFSET_END)])
    count = len(second.consume(20, 3))
    return (end, count) != (
        15,
        0,
    ), f"expected the end 15 and no record; got the end {end}, and {count} records from before the start"


run(main)
