#!/usr/bin/env python3
"""K18. The answer to a librdkafka producer is lost in an outage, during which other traffic makes the sender prune its
record, and the sender restarts. The receiver still has it. The retry is acknowledged with the offset -1. That is so for a producer's first request. With --later it
has had one before, and its saved record is reported as failed. With --control the sender prunes nothing."""

import confluent_kafka
from rig import *


def play():
    m = Mesh()
    m.with_kafka()
    m.set("sender", segment_bytes=20000, keep_bytes=None if CONTROL else 20000)
    m.start()
    need(m.healthy(), "no healthy mesh")
    producer, told = (
        confluent_kafka.Producer(
            {
                "bootstrap.servers": "127.0.0.1:7408",
                "enable.idempotence": True,
                "socket.timeout.ms": 3000,
                "request.timeout.ms": 3000,
                "log_level": 0,
                "reconnect.backoff.max.ms": 200,
            }
        ),
        {},
    )

    def produce(value):
        producer.produce(
            "scree",
            value,
            on_delivery=lambda error, record: told.update({value: error.name() if error else record.offset()}),
        )

    m.save(["hello"])
    producer.list_topics("scree", timeout=10)
    time.sleep(2)
    if "--later" in sys.argv:
        produce("first")
        need(producer.flush(20) == 0 and told.pop("first") == 1, told)
    m.procs["r0"].send_signal(signal.SIGSTOP)  # So that the outage begins between the request and its answer.
    values = ["open 17"]
    for value in values:
        produce(value)
        need(until(lambda: m.status("sender")["window"]["messages"], gap=0.02), "the record was not accepted")
    drop("tcp sport 7408", "tcp dport 7408")
    m.procs["r0"].send_signal(signal.SIGCONT)
    for _ in range(8):
        m.save(["x" * 1000] * 20)
    need(CONTROL or until(lambda: m.status("sender")["pruned_through"] > 3), "the sender did not prune")
    time.sleep(8)
    m.stop("sender")
    m.start("sender")
    drop()

    def is_done():
        try:
            producer.poll(0.1)
        except (confluent_kafka.KafkaException, SystemError):
            pass
        return len(told) == len(values)

    need(until(is_done, 90), f"no delivery report: {told}")
    stream = m.read().stdout.splitlines()
    true = {value: stream.index(value) for value in values}
    is_wrong = (
        told != true
        if "--later" in sys.argv
        else any(not isinstance(told[v], str) and told[v] != true[v] for v in values)
    )
    verdict(
        is_wrong or any(stream.count(v) != 1 for v in values),
        f"the offsets {true}" + ("" if "--later" in sys.argv else ", or an error"),
        f"{told} (None stands for -1)",
    )


main(play)
