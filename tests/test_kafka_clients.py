"""Stock Kafka clients against the front end."""

import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import kafka
import pytest
import scree
from confluent_kafka import KafkaError
from conftest import PATIENCE_S, eventually, issue, run_scree
from kafka.protocol.api_header import ResponseClassRegistry
from kafka_site import ADMIN, API, KAFKA, TOPIC, Site

HEADERS = [("tag", b"2"), ("tag", b"1"), ("empty", b"")]

# kafka-python makes a class for each version of a response at its first use. If two clients' threads do that at once, it
# can keep a dead reference, and then decodes no such response again.
for response in list(ResponseClassRegistry._response_class_registry.values()):
    for version in range(response.min_version, response.max_version + 1):
        response[version]


def send(producer, *values):
    """Gives the offset of each, or the error's code."""
    told = []
    for value in values:
        producer.produce(
            TOPIC, value, on_delivery=lambda error, it: told.append(error.name() if error else it.offset())
        )
    assert producer.flush(PATIENCE_S) == 0
    return told


def take(consumer, count):
    records = consumer.consume(count, PATIENCE_S)
    assert [record.error() for record in records] == [None] * count
    return records


def own(headers):
    return [header for header in headers if not header[0].startswith("scree-")]


def follow_with_confluent(site, count):
    with site.consumer("confluent") as consumer:
        for _ in range(count // 100):
            yield from ((it.offset(), it.key(), it.value(), own(it.headers())) for it in take(consumer, 100))
            consumer.commit()


def follow_with_kafka_python(site, count, excused):
    options = {"auto_offset_reset": "earliest", "auto_commit_interval_ms": 100, "reconnect_backoff_max_ms": 200}
    brokers = site.addresses("receiver", KAFKA).split(",")
    consumer = kafka.KafkaConsumer(TOPIC, bootstrap_servers=brokers, group_id="python", **options)
    while count:
        with suppress(*excused):
            it = next(consumer)
            yield it.offset, it.key, it.value, own(it.headers)
            count -= 1
    consumer.close()


def await_leader(site, end):
    healthy = re.compile(r"^OK: (?:.*?(\S+) leads)?", re.DOTALL)
    return eventually(lambda: healthy.search(run_scree("status", "--at", site.addresses(end, ADMIN)).stdout))[1] or end


@pytest.mark.parametrize("end", ["sender", "receiver"])
@pytest.mark.parametrize("members", [1, 3])
def test_each_record_arrives_once_at_the_offset_that_was_told_through_a_crash(stack, folder, members, end):
    """A lone end comes back with an empty data folder. A group's leader does not come back."""
    site, rounds, told, got = Site(stack, folder, members), 600, {}, [[], []]
    victim = await_leader(site, end)
    await_leader(site, "sender")
    # Not waited for, so that a consumer which hangs fails the test.
    pool = ThreadPoolExecutor()
    # kafka-python lets this through if it asks a dead broker for the coordinator.
    excused = [kafka.errors.KafkaConnectionError] if end == "receiver" else []
    follows = [follow_with_confluent(site, 2 * rounds), follow_with_kafka_python(site, 2 * rounds, excused)]
    jobs = [pool.submit(records.extend, follow) for records, follow in zip(got, follows, strict=True)]
    brokers = site.addresses("sender", KAFKA).split(",")
    # With such small batches, five are in flight.
    confluent = site.producer({"batch.num.messages": 1})
    python = kafka.KafkaProducer(bootstrap_servers=brokers, compression_type="gzip", reconnect_backoff_max_ms=200)

    def note(key, value):
        return lambda offset: told.update({(key, value): offset})

    for index in range(rounds):
        value = b"%04d" % index
        tell = note(b"confluent", value)
        confluent.produce(
            TOPIC, value, b"confluent", headers=HEADERS, on_delivery=lambda _, it, tell=tell: tell(it.offset())
        )
        sent = python.send(TOPIC, value, b"python", HEADERS)
        sent.add_callback(lambda tell, it: tell(it.offset), note(b"python", value))
        time.sleep(0.002)
        if index == rounds // 4:
            eventually(lambda: all(got))
        if index == rounds // 2:
            site.kill(victim)
            if members == 1:
                shutil.rmtree(folder / victim / "data")
                site.start(victim)
    assert confluent.flush(PATIENCE_S) == 0
    python.close()
    for job in jobs:
        job.result(PATIENCE_S)
    stream = sorted((offset, key, value, HEADERS) for (key, value), offset in told.items())
    assert got == [stream, stream]
    for key in [b"confluent", b"python"]:
        assert [it[2] for it in stream if it[1] == key] == [b"%04d" % index for index in range(rounds)]
    with scree.Reader(site.addresses("receiver", API), from_position=1, stop_at_end=True) as reader:
        assert [(it.position - 1, it.payload) for it in reader] == [(it[0], it[2]) for it in stream]


def test_a_standby_goes_on_from_the_commit_of_the_member_that_leaves(stack, folder):
    site = Site(stack, folder)
    send(site.producer(), *[b"x"] * 20)
    with site.consumer("scada") as first, site.consumer("scada") as second:
        # Both must poll for a rebalance to end. Whatever is not committed by then is read again.
        def settle():
            for consumer in [first, second]:
                consumer.poll(0.01)
            return first.memberid() and second.memberid() and first.assignment() + second.assignment()

        [partition] = eventually(settle)
        active, standby = (first, second) if first.assignment() else (second, first)
        partition.offset = 7
        active.commit(offsets=[partition], asynchronous=False)
        assert '"scada": offset 7, members 2' in site.offsets()
        assert site.bare("receiver").commit("scada", 9) == KafkaError.UNKNOWN_MEMBER_ID
        active.close()
        assert [record.offset() for record in take(standby, 13)] == list(range(7, 20))


def test_a_certificate_gives_the_same_rights_as_over_grpc(stack, folder):
    run_scree("access", "init", "--dir", folder)
    tls = issue(folder, "endpoint", "--host", "127.0.0.1")
    files = f'certificate = "{tls.certificate}"\nkey = "{tls.key}"\nclient_ca = "{tls.ca}"'
    site = Site(stack, folder, settings=f"[endpoint.tls]\n{files}")

    def holder(name, *rights):
        tls = issue(folder, name, *rights)
        files = {"ca": tls.ca, "certificate": tls.certificate, "key": tls.key}
        return {"security.protocol": "ssl"} | {f"ssl.{kind}.location": str(path) for kind, path in files.items()}

    plant, scada = holder("plant", "--submit", "plant-*"), holder("scada", "--read", "--confirm", "scada")
    assert send(site.producer(plant | {"client.id": "other"}), b"forged") == ["TOPIC_AUTHORIZATION_FAILED"]
    assert send(site.producer(scada | {"client.id": "plant"}), b"forged") == ["TOPIC_AUTHORIZATION_FAILED"]
    assert send(site.producer(plant | {"client.id": "plant"}), b"open 17") == [0]
    with site.consumer("scada", scada) as consumer:
        assert take(consumer, 1)[0].value() == b"open 17"
    with site.consumer("another", scada) as consumer:
        assert consumer.poll(PATIENCE_S).error().name() == "GROUP_AUTHORIZATION_FAILED"
    with site.consumer("blind", holder("blind", "--confirm", "blind")) as consumer:
        assert consumer.poll(PATIENCE_S).error().name() == "TOPIC_AUTHORIZATION_FAILED"
    plain = site.bare("sender")
    plain.send(18, 0, b"")
    assert plain.answers.read(1) == b"\x15", "a TLS alert"


def test_an_operator_can_let_in_producers_that_are_not_idempotent(stack, folder):
    producer = Site(stack, folder, settings="allow_non_idempotent = true").producer({"enable.idempotence": False})
    assert send(producer, b"same", b"same") + send(producer, b"same") == [0, 1, 2]
