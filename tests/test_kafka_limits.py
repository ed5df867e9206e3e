"""Past a limit the newcomer is refused aloud, and those who are served go on."""

import ctypes
import json
import re
import resource
import socket
import struct
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import pytest
from confluent_kafka import KafkaError, KafkaException, TopicPartition
from conftest import PATIENCE_S, eventually, run_scree
from kafka_site import ADMIN, TOPIC, Site, batch
from test_kafka_clients import await_leader
from test_kafka_protocol import METADATA, fill

API_VERSIONS = 18
SO_ATTACH_FILTER, BPF_RET = 26, 6


def await_finding(site, end):
    eventually(lambda: "kafka_full" in run_scree("status", "--json", "--at", site.address(end, ADMIN)).stdout)


def test_idle_connections_leave_room_for_a_producers_requests(stack, folder):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    site = Site(stack, folder)
    sender = site.bare("sender")
    own = sender.new_id()

    def is_served(idle):
        with suppress(ConnectionError):
            idle.send(API_VERSIONS, 0, b"")
            return idle.answers.read(1)

    assert 2000 < next(count for count in range(3000) if not is_served(site.bare("sender")))
    assert sender.produce(batch(own, 0, [bytes(1000)] * 4000)) == (0, 0)
    await_finding(site, "sender")


def test_a_consumer_too_many_is_told_and_the_others_may_still_seek(stack, folder):
    site = Site(stack, folder)
    fill(site, 1)
    consumers = []
    while (error := (consumer := site.bare("receiver")).fetch(0)[0]) == 0:
        consumers.append(consumer)
    assert (error, len(consumers) > 120) == (KafkaError.TOPIC_AUTHORIZATION_FAILED, True)
    assert all(it.fetch(0)[2] for it in consumers)
    await_finding(site, "receiver")


def vanish(connection):
    """A socket filter of one instruction drops all that comes for it, as if its machine were gone."""
    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(drop_all)))


@pytest.mark.parametrize("awaits_answer", [True, False])
def test_consumers_that_have_vanished_give_up_their_seats(stack, folder, awaits_answer):
    site = Site(stack, folder)
    fill(site, 1)
    consumers = []
    while (consumer := site.bare("receiver")).fetch(0)[0] == 0:
        consumers.append(consumer)
    quiet = consumers.pop()
    for it in consumers:
        if awaits_answer:
            it.offer_fetch(1, wait_ms=500)
        vanish(it.connection)
    eventually(lambda: consumer.fetch(0)[0] == 0)
    assert quiet.fetch(0)[2]


def test_a_fetch_goes_beyond_its_limit_only_for_one_record(stack, folder):
    site = Site(stack, folder)
    fill(site, 1000, size=200)
    receiver, offset = site.bare("receiver"), 0
    for bytes_max in [20_000] * 5 + [1000, 10]:
        error, _, records = receiver.fetch(offset, bytes_max=bytes_max)
        first, count = struct.unpack_from(">q49xi", records)
        assert (error, first) == (0, offset)
        assert len(records) <= max(bytes_max, 400)
        offset += count


def test_a_slow_search_by_time_is_seen_through(stack, folder):
    site = Site(stack, folder)
    fill(site, 1)
    site.kill("r0")
    with ThreadPoolExecutor() as pool:
        search = pool.submit(site.bare("receiver").offset_at, 1)
        wait([search], 4)
        site.start("r0")
        assert search.result() == (0, 0)


def test_a_search_that_outlasts_its_request_is_not_taken_for_the_end(stack, folder):
    site = Site(stack, folder)
    fill(site, 1)
    site.kill("r0")
    with site.consumer("any") as consumer, ThreadPoolExecutor() as pool:
        consumer.unsubscribe()
        search = pool.submit(consumer.offsets_for_times, [TopicPartition(TOPIC, 0, 1)], 2 * PATIENCE_S)
        wait([search], 22)
        site.start("r0")
        assert isinstance(search.exception(), KafkaException) or search.result()[0].offset == 0
        assert consumer.offsets_for_times([TopicPartition(TOPIC, 0, 1)], PATIENCE_S)[0].offset == 0


def test_members_start_though_the_group_has_outgrown_their_brokers(stack, folder):
    site = Site(stack, folder, members=3)
    for node in site.members["sender"]:
        site.kill(node)
        config = folder / node / "config.toml"
        config.write_text(re.sub(r"brokers = .*", 'brokers = ["a:1", "b:1"]', config.read_text()))
        site.start(node)
    members = [site.bare(node) for node in site.members["sender"]]
    record = batch(members[0].new_id(), 0, [b"x"])
    eventually(lambda: any(member.produce(record) == (0, 0) for member in members))

    def reasons() -> set[str]:
        status = run_scree("status", "--json", "--at", site.addresses("sender", ADMIN))
        return {finding["reason"] for finding in json.loads(status.stdout)["findings"]}

    eventually(lambda: reasons() == {"brokers_missing", "member_unwell"})


def test_a_member_at_a_new_address_is_named_by_the_others(stack, folder):
    site, config = Site(stack, folder, members=3), folder / "sender.2/config.toml"
    site.kill("sender.2")
    config.write_text(re.sub(r"(brokers = .*,).*", r'\1 "halden:9092"]', config.read_text()))
    site.start("sender.2")
    await_leader(site, "sender")
    sender = site.bare("sender")
    eventually(lambda: sender.send(METADATA, 1, bytes(4)) or b"halden" in sender.answer())
