"""A true retry gets its first answer, and nothing passes behind a record that has failed."""

import json
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import cramjam
import kafka
import pytest
from confluent_kafka import KafkaError
from conftest import PATIENCE_S, eventually, run_scree
from kafka_site import ADMIN, API, KAFKA, TOPIC, Site, batch, number
from test_kafka_clients import await_leader
from test_kafka_protocol import METADATA, PRUNING, empty_senders_site, fill, go_on_unvouched

TOO_LARGE = bytes(70_000)


@pytest.mark.parametrize("loses_disk", [False, True])
def test_the_last_five_batches_are_known_after_both_ends_have_pruned_them(stack, folder, loses_disk):
    site = Site(stack, folder, stream=PRUNING)
    sender = site.bare("sender")
    own, batches, answers = sender.new_id(), [], []
    for index in range(7):
        batches.append(batch(own, 20 * index, [bytes([index]) * 20_000] * 20))
        answers.append(sender.produce(batches[-1]))
        fill(site, 1)
    assert answers == [(0, 21 * index) for index in range(7)]

    def is_pruned(end):
        status = run_scree("status", "--json", "--at", site.address(end, ADMIN)).stdout
        return json.loads(status)["pruned_through"] > 21 * 7

    eventually(lambda: fill(site, 20, size=1000) or (is_pruned("sender") and is_pruned("receiver")))
    site.kill("sender")
    if loses_disk:
        shutil.rmtree(folder / "sender/data")
    site.start("sender")
    sender = site.bare("sender")
    assert [sender.produce(it) for it in batches[2:]] == answers[2:]
    assert sender.produce(batch(own, 60, [b"other"] * 20))[0] == KafkaError.PRODUCER_FENCED


def test_no_success_overtakes_a_batch_that_is_to_be_sent_again(stack, folder):
    site = Site(stack, folder)
    sender = site.bare("sender")
    own = sender.new_id()
    first, second, third = (batch(own, sequence, [b"x"]) for sequence in range(3))
    assert sender.produce(first) == (0, 0)
    site.kill("r0")
    assert sender.produce(second, timeout_ms=2000)[0] == KafkaError.REQUEST_TIMED_OUT
    site.start("r0")
    sender.offer(third)
    assert sender.answers.read(1) == b""
    sender = site.bare("sender")
    assert [sender.produce(second), sender.produce(third)] == [(0, 1), (0, 2)]


def test_the_number_of_a_failed_record_goes_to_no_other(stack, folder):
    sender = Site(stack, folder).bare("sender")
    own, wrapped = sender.new_id(), sender.new_id()
    assert sender.produce(batch(own, 0, [b"a"])) == (0, 0)
    assert sender.produce(batch(own, 1, [TOO_LARGE]))[0] == KafkaError.MSG_SIZE_TOO_LARGE
    assert [sender.produce(batch(own, 1, [b"c"]))[0] for _ in range(2)] == [KafkaError.PRODUCER_FENCED] * 2
    assert sender.produce(batch(own, 0, [b"a"])) == (0, 0)
    for epoch in [32767, 0]:
        assert sender.produce(batch(wrapped, 0, [b"x"], epoch=epoch))[0] == KafkaError.PRODUCER_FENCED


def test_a_batch_that_is_too_large_may_be_split(stack, folder):
    sender = Site(stack, folder).bare("sender")
    own, values = sender.new_id(), [bytes([index]) * 50_000 for index in range(100)]
    zstd = {"codec": 4, "compress": cramjam.zstd.compress}
    assert (
        sender.produce(batch(own, 0, values, codec=1, compress=cramjam.gzip.compress))[0]
        == KafkaError.MSG_SIZE_TOO_LARGE
    )
    assert sender.produce(batch(own, 0, values[50:]))[0] == KafkaError.PRODUCER_FENCED
    assert [sender.produce(batch(own, at, values[at : at + 50], **zstd)) for at in [0, 50]] == [(0, 0), (0, 50)]


def test_a_batch_at_all_its_limits_is_taken(stack, folder):
    sender, count = Site(stack, folder).bare("sender"), 1 << 16
    tail = number(0) + number(41) + bytes(41) + number(4) + b"\2n\2v" * 3 + b"\0\0"
    records = b"".join(number(len(it)) + it for it in (b"\0\0" + number(index) + tail for index in range(count)))
    assert (4 << 20) - count < len(records) <= 4 << 20
    assert sender.produce(batch(sender.new_id(), 0, (count, records), unix_ms=1 << 41)) == (0, 0)


def test_any_window_and_any_number_of_frames_is_taken(stack, folder):
    sender, skipped = Site(stack, folder).bare("sender"), b"\x53\x2a\x4d\x18\1\0\0\0x"
    ways = [
        (4, lambda records: stored_zstd(records, window_log=27)),
        (4, lambda records: stored_zstd(records[:6]) + skipped + stored_zstd(records[6:])),
        (3, lambda records: bytes(cramjam.lz4.compress(records[:6])) + bytes(cramjam.lz4.compress(records[6:]))),
    ]
    for offset, (codec, compress) in enumerate(ways):
        assert sender.produce(batch(sender.new_id(), 0, [b"open 17"], codec=codec, compress=compress)) == (0, offset)


def stored_zstd(plain, window_log=20):
    return b"\x28\xb5\x2f\xfd\0" + bytes([window_log - 10 << 3]) + (len(plain) << 3 | 1).to_bytes(3, "little") + plain


@pytest.mark.parametrize("members", [1, 3])
def test_a_failed_record_is_remembered_across_a_restart_or_a_change_of_leader(stack, folder, members):
    site = Site(stack, folder, members)
    sender = site.bare(leader := await_leader(site, "sender"))
    own = sender.new_id()
    assert sender.produce(batch(own, 0, [TOO_LARGE]))[0] == KafkaError.MSG_SIZE_TOO_LARGE
    site.kill(leader)
    shutil.rmtree(folder / leader / "data")
    site.start(leader)
    assert site.bare(await_leader(site, "sender")).produce(batch(own, 0, [b"next"]))[0] == KafkaError.PRODUCER_FENCED


def test_a_later_record_does_not_pass_for_the_failed_one_that_it_resembles(stack, folder):
    sender = Site(stack, folder).bare("sender")
    own = sender.new_id()
    assert sender.produce(batch(own, 0, [b"poll", TOO_LARGE]))[0] == KafkaError.RECORD_LIST_TOO_LARGE
    assert sender.produce(batch(own, 0, [b"poll", b"next"], unix_ms=2))[0] == KafkaError.PRODUCER_FENCED


def test_kafka_python_may_split_a_batch_that_is_beyond_the_window(stack, folder):
    site = Site(stack, folder, stream={"window_messages": 10})
    fill(site, 1)
    with closing(kafka.KafkaProducer(bootstrap_servers=site.address("sender", KAFKA), linger_ms=500)) as producer:
        sends = [producer.send(TOPIC, b"%d" % index) for index in range(30)]
        assert [it.get(PATIENCE_S).offset for it in sends] == list(range(1, 31))


def test_an_end_that_may_be_retired_for_its_spare_draws_no_clients(stack, folder):
    site, config = Site(stack, folder), folder / "sender/config.toml"
    for node in ["r0", "sender"]:
        site.kill(node)
    config.write_text(re.sub(r"(brokers = .*)]", r'\1, "spare:9092"]', config.read_text()))
    site.start("sender")

    def metadata():
        sender = site.bare("sender")
        sender.send(METADATA, 1, bytes(4))
        return sender.answers.read(1)

    assert metadata() == b""
    site.start("r0")
    eventually(metadata)


def test_nor_does_a_group(stack: ExitStack, folder: Path) -> None:
    site, members = Site(stack, folder, members=3), ["sender", "sender.1", "sender.2"]
    for node in ["r0", *members]:
        site.kill(node)
    for member in members:
        config = folder / member / "config.toml"
        config.write_text(re.sub(r"(brokers = .*)]", r'\1, "spare:9092"]', config.read_text()))
        site.start(member)

    def metadata(member: str) -> bytes:
        sender = site.bare(member)
        sender.send(METADATA, 1, bytes(4))
        return sender.answers.read(1)

    assert not any(map(metadata, members * 2))
    site.start("r0")
    eventually(lambda: all(map(metadata, members)))


def test_a_failed_record_is_remembered_on_a_new_machine(stack, folder):
    site = Site(stack, folder)
    fill(site, 1)
    sender = site.bare("sender")
    own, other = sender.new_id(), sender.new_id()
    assert sender.produce(batch(own, 0, [TOO_LARGE]))[0] == KafkaError.MSG_SIZE_TOO_LARGE
    site.kill("receiver")
    empty_senders_site(site)
    site.start("receiver")
    go_on_unvouched(site)
    sender = site.bare("sender")
    sender.offer(batch(own, 0, [b"next"]))
    assert sender.receipt()[0] == KafkaError.PRODUCER_FENCED
    assert sender.produce(batch(other, 0, [b"other"])) == (0, 1)


def test_so_it_is_by_a_group_that_loses_all_its_data_folders(stack, folder):
    site = Site(stack, folder, members=3)
    sender, receiver = site.bare(await_leader(site, "sender")), await_leader(site, "receiver")
    own = sender.new_id()
    assert sender.produce(batch(own, 0, [b"first"])) == (0, 0)
    assert sender.produce(batch(own, 1, [TOO_LARGE]))[0] == KafkaError.MSG_SIZE_TOO_LARGE
    for node in site.members["sender"]:
        site.kill(node)
        shutil.rmtree(folder / node / "data")
    site.kill(receiver)
    for node in [receiver, *site.members["sender"]]:
        site.start(node)
    assert site.bare(await_leader(site, "sender")).produce(batch(own, 1, [b"next"]))[0] == KafkaError.PRODUCER_FENCED


def test_any_number_of_failed_producers_fits_a_receiver_group(stack, folder):
    def fail(sender):
        return {sender.produce(batch(sender.new_id(), 0, [b"x", TOO_LARGE], **zstd))[0] for _ in range(10)}

    site, zstd = Site(stack, folder, members=3), {"codec": 4, "compress": cramjam.zstd.compress}
    leader = await_leader(site, "sender")
    with ThreadPoolExecutor(200) as pool:
        errors = set().union(*pool.map(fail, [site.bare(leader) for _ in range(200)]))
    assert errors - {KafkaError.NOT_ENOUGH_REPLICAS} == {KafkaError.RECORD_LIST_TOO_LARGE}
    sender = site.bare(await_leader(site, "sender"))
    assert sender.produce(batch(sender.new_id(), 0, [b"x"])) == (0, 0)


def test_no_record_fails_for_good_before_the_receiver_knows(stack, folder):
    site = Site(stack, folder)
    fill(site, 1)
    sender = site.bare("sender")
    failing = batch(sender.new_id(), 0, [TOO_LARGE])
    site.kill("r0")
    assert sender.produce(failing)[0] == KafkaError.NOT_ENOUGH_REPLICAS
    site.start("r0")
    eventually(lambda: sender.produce(failing)[0] == KafkaError.MSG_SIZE_TOO_LARGE)


def test_a_failure_that_the_receiver_cannot_store_stops_no_other_producer(stack, folder):
    site = Site(stack, folder)
    fill(site, 1)
    for copy in "01":
        (folder / f"receiver/config.anchor/deposit.{copy}").mkdir()
    sender = site.bare("sender")
    assert sender.produce(batch(sender.new_id(), 0, [TOO_LARGE]))[0] == KafkaError.NOT_ENOUGH_REPLICAS
    site.kill("sender")
    site.start("sender")
    sender = site.bare("sender")
    assert sender.produce(batch(sender.new_id(), 0, [b"x"]), timeout_ms=20_000) == (0, 1)


@pytest.mark.parametrize("expires", [True, False])
def test_kafka_python_is_told_the_truth_and_leaves_no_gap_unless_it_lets_a_record_expire(stack, folder, expires):
    """A record that expires while the sender is down reaches no broker, and the client goes on under a new id."""
    site, settings = Site(stack, folder), {"request_timeout_ms": 2000, "reconnect_backoff_max_ms": 200}
    fill(site, 1)
    settings["delivery_timeout_ms"] = 3000 if expires else 2**31 - 1
    with closing(kafka.KafkaProducer(bootstrap_servers=site.address("sender", KAFKA), **settings)) as producer:
        assert producer.send(TOPIC, b"a").get(PATIENCE_S).offset == 1
        site.kill("sender")
        late = producer.send(TOPIC, b"b")
        eventually(late.failed) if expires else time.sleep(4)
        site.start("sender")
        fill(site, 1)
        offset = producer.send(TOPIC, b"c").get(PATIENCE_S).offset
    stream = run_scree("read", "--at", site.address("receiver", API)).stdout.splitlines()
    assert (stream[offset], late.failed()) == ("c", expires)
    assert [it for it in stream if it.isalpha()] == list("ac" if expires else "abc")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bugs/kafka-producer-goes-on-after-a-failed-record.md"
)
def test_kafka_python_saves_nothing_behind_a_record_that_has_expired(stack: ExitStack, folder: Path) -> None:
    site = Site(stack, folder)
    fill(site, 1)
    settings = {"request_timeout_ms": 2000, "reconnect_backoff_max_ms": 200, "delivery_timeout_ms": 3000}
    with closing(kafka.KafkaProducer(bootstrap_servers=site.address("sender", KAFKA), **settings)) as producer:
        producer.send(TOPIC, b"a").get(PATIENCE_S)
        site.kill("sender")
        eventually(producer.send(TOPIC, b"b").failed)
        site.start("sender")
        fill(site, 1)
        with pytest.raises(kafka.errors.KafkaError):
            producer.send(TOPIC, b"c").get(PATIENCE_S)
