"""The librdkafka clients of bench/kafka: kafka_load.py produce|consume BROKER TOPIC RATE COUNT

Each record has 1 KiB, and is its own offset many times over. The producer prints a line when it starts, and at the end
each record's wait in microseconds, from when it was due.
"""

import array
import functools
import sys
import time

from confluent_kafka import Consumer, KafkaError, Message, Producer, TopicPartition


def value(offset: int) -> bytes:
    return offset.to_bytes(8) * 128


def produce(broker: str, topic: str, rate: int, count: int) -> None:
    settings = {"enable.idempotence": True, "batch.size": 4_000_000, "message.max.bytes": 4_000_000}
    producer, waits_us = Producer({"bootstrap.servers": broker, **settings}), array.array("q")
    producer.list_topics(topic)
    # It asks for its id half a second after it has started.
    time.sleep(1)
    print("starting", flush=True)
    began = time.monotonic()

    def note(index: int, error: KafkaError | None, sent: Message) -> None:
        if error or sent.offset() != index:
            sys.exit(f"record {index} was told {error or sent.offset()}")
        waits_us.append(round(1e6 * (time.monotonic() - began - index / rate)))

    for index in range(count):
        while time.monotonic() < began + index / rate or len(producer) > 90_000:
            producer.poll(0.001)
        producer.produce(topic, value(index), on_delivery=functools.partial(note, index))
    producer.flush()
    print(waits_us.tolist())


def consume(broker: str, topic: str, _rate: int, count: int) -> None:
    consumer, due = Consumer({"bootstrap.servers": broker, "group.id": "bench", "auto.offset.reset": "error"}), 0
    consumer.assign([TopicPartition(topic, 0, 0)])
    while due < count:
        for got in consumer.consume(1000, 0.1):
            if got.error() or (got.offset(), got.value()) != (due, value(due)):
                sys.exit(f"record {due} is missing or altered: {got.error() or got.offset()}")
            due += 1


if __name__ == "__main__":
    {"produce": produce, "consume": consume}[sys.argv[1]](*sys.argv[2:4], *map(int, sys.argv[4:]))
