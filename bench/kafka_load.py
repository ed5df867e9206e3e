"""The librdkafka clients of bench/kafka: kafka_load.py PRODUCERS|consume BROKER TOPIC RATE COUNT

Each record has 1 KiB, and is its own number many times over. Producers take turns. They print a line when they start,
and at the end each record's wait in microseconds, from when it was due, and its offset. The consumer prints the numbers.
"""

import array
import functools
import sys
import time

from confluent_kafka import Consumer, KafkaError, Message, Producer, TopicPartition


def value(index: int) -> bytes:
    return index.to_bytes(8) * 128


def produce(broker: str, topic: str, rate: int, count: int, crowd: int) -> None:
    settings = {"enable.idempotence": True, "batch.size": 4_000_000, "message.max.bytes": 4_000_000}
    producers = [Producer({"bootstrap.servers": broker, **settings}) for _ in range(crowd)]
    waits_us, offsets = (array.array("q", [-1] * count) for _ in range(2))
    for producer in producers:
        producer.list_topics(topic)
    # Each asks for its id half a second after it has started.
    time.sleep(1)
    print("starting", flush=True)
    began = time.monotonic()

    def note(index: int, error: KafkaError | None, sent: Message) -> None:
        if error:
            sys.exit(f"record {index} was told {error}")
        waits_us[index], offsets[index] = round(1e6 * (time.monotonic() - began - index / rate)), sent.offset()

    def idle() -> None:
        if not sum(producer.poll(0) for producer in producers):
            time.sleep(0.0005)

    for index in range(count):
        producer = producers[index % crowd]
        while time.monotonic() < began + index / rate or len(producer) > 90_000:
            idle()
        producer.produce(topic, value(index), on_delivery=functools.partial(note, index))
    while any(map(len, producers)):
        idle()
    print([waits_us.tolist(), offsets.tolist()])


def consume(broker: str, topic: str, count: int) -> None:
    consumer = Consumer({"bootstrap.servers": broker, "group.id": "bench", "auto.offset.reset": "error"})
    consumer.assign([TopicPartition(topic, 0, 0)])
    numbers = array.array("q")
    while len(numbers) < count:
        for got in consumer.consume(1000, 0.1):
            index = int.from_bytes(got.value()[:8])
            if got.error() or (got.offset(), got.value()) != (len(numbers), value(index)):
                sys.exit(f"the record at offset {len(numbers)} is missing or altered: {got.error() or got.offset()}")
            numbers.append(index)
    print(numbers.tolist())


if __name__ == "__main__":
    role, broker, topic, rate, count = sys.argv[1:]
    if role == "consume":
        consume(broker, topic, int(count))
    else:
        produce(broker, topic, int(rate), int(count), int(role))
