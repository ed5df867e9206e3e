"""A group that has committed nothing goes on where it began, or is refused. It never chooses again, and skips."""

import socket
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
import scree
from confluent_kafka import OFFSET_END, KafkaError, TopicPartition
from conftest import PATIENCE_S, eventually, issue, run_scree
from kafka_site import KAFKA, TOPIC, Bare, Site, batch, sized, text
from test_kafka_clients import await_leader, take
from test_kafka_protocol import EARLIEST, LATEST, PASSING, REFUSED, fill, settled

LIST_OFFSETS = b"\0\2"
NAMED = "consumer-scada-1"


@pytest.fixture
def site(stack, folder):
    site = Site(stack, folder)
    fill(site, 5)
    assert settled(site.bare("receiver").committed, "scada") == (0, -1)
    return site


def join(site, group="scada", client="bare", node="receiver"):
    member = site.bare(node, client)
    member.offer_join(group)
    assert member.sync(group) == 0
    return member


def begin(site, end, client="bare"):
    reader = site.bare("receiver", client)
    assert reader.fetch(reader.offset_at(end)[1], wait_ms=1)[0] == 0


def next_start(site, member):
    fill(site, 5)
    receiver = site.bare("receiver")
    assert settled(lambda: [receiver.leave("scada", member.member)]) == [0]
    return join(site).committed("scada")


@pytest.mark.parametrize(("client", "start"), [(NAMED, (0, 5)), ("bare", REFUSED)])
def test_nothing_is_skipped_if_the_receiver_restarts_just_before_the_first_fetch(site, client, start):
    member = join(site, client=client)
    assert [member.committed("scada"), member.offset_at(LATEST)] == [(0, -1), (0, 5)]
    site.kill("receiver")
    site.start("receiver")
    assert site.bare("receiver", client).fetch(5, wait_ms=100)[0] == 0
    assert next_start(site, member) == start
    assert ("began at offset 5" if start == (0, 5) else f'such as "{NAMED}"') in site.offsets()


@pytest.mark.parametrize(("end", "start"), [(EARLIEST, 0), (LATEST, 5)])
def test_a_start_is_known_whichever_connections_the_calls_take(site, end, start):
    """franz-go has one for the group, one for its offset and the ends, and one for fetches."""
    member, asker = join(site, client=NAMED), site.bare("receiver", NAMED)
    assert [asker.committed("scada"), asker.offset_at(end)] == [(0, -1), (0, start)]
    assert site.bare("receiver", NAMED).fetch(start, wait_ms=1)[0] == 0
    site.kill("receiver")
    site.start("receiver")
    assert next_start(site, member) == (0, start)


def test_a_member_gets_no_record_before_its_start_is_stored(site):
    member = join(site, client=NAMED)
    assert member.committed("scada") == (0, -1)
    for path in list(site.folder.glob("receiver/config.anchor/kafka-groups.[01]")):
        path.unlink()
        path.mkdir()
    assert [member.fetch(0) for _ in range(2)] == [(KafkaError.NOT_LEADER_FOR_PARTITION, -1, b"")] * 2
    assert site.bare("receiver", "consumer-other-1").fetch(0)[2]


def test_a_start_that_was_missed_on_an_empty_stream_is_known_all_the_same(stack, folder):
    site = Site(stack, folder)
    assert settled(site.bare("receiver").committed, "scada") == (0, -1)
    member = join(site)
    assert member.committed("scada") == (0, -1)
    assert member.fetch(0, wait_ms=1)[0] == 0
    assert next_start(site, member) == (0, 0)


def test_a_group_that_leaves_before_it_has_asked_or_fetched_is_still_a_new_one(site):
    member = join(site)
    assert member.committed("scada") == (0, -1)
    assert next_start(site, member) == (0, -1)


def test_nothing_is_skipped_by_a_group_that_began_with_a_seek(site):
    member = join(site)
    assert site.bare("receiver").fetch(2)[2]
    assert next_start(site, member) == REFUSED


@pytest.mark.parametrize("fetches", [[], [2], [2, 5]])
def test_nor_by_one_that_has_only_looked_at_the_end(site, fetches):
    member, reader = join(site), site.bare("receiver")
    assert [member.committed("scada"), reader.offset_at(LATEST)] == [(0, -1), (0, 5)]
    fill(site, 1)
    assert all(reader.fetch(offset)[2] for offset in fetches)
    for it in [member, reader]:
        it.connection.shutdown(socket.SHUT_WR)
    time.sleep(1)
    assert next_start(site, member) == REFUSED


def test_nor_by_one_that_chooses_again_just_as_the_stream_grows(site):
    first = join(site)
    assert [first.committed("scada"), first.fetch(2)[0], first.leave("scada", first.member)] == [(0, -1), 0, 0]
    second, reader = join(site), site.bare("receiver")
    assert second.committed("scada") == (0, -1)
    fill(site, 1)
    assert [reader.offset_at(LATEST), reader.fetch(6, wait_ms=1)[0]] == [(0, 6), KafkaError.TOPIC_AUTHORIZATION_FAILED]


@pytest.mark.parametrize("mishap", ["delay", "restart before the question", "restart before the fetch"])
def test_nor_if_that_choice_is_late_or_the_receiver_restarts_meanwhile(site: Site, mishap: str) -> None:
    def restart_if(moment: str) -> None:
        if mishap == f"restart before the {moment}":
            site.kill("receiver")
            site.start("receiver")

    first = join(site)
    assert [first.committed("scada"), first.fetch(2)[0], first.leave("scada", first.member)] == [(0, -1), 0, 0]
    assert join(site).committed("scada") == (0, -1)
    fill(site, 1)
    time.sleep(11 if mishap == "delay" else 0)
    restart_if("question")
    eventually(lambda: site.bare("receiver").offset_at(LATEST) == (0, 6))
    restart_if("fetch")
    assert site.bare("receiver").fetch(6, wait_ms=1)[0] == KafkaError.TOPIC_AUTHORIZATION_FAILED
    assert site.bare("receiver", "another program").fetch(6, wait_ms=100)[0] == 0


def test_nor_if_another_member_leads_by_then(stack: ExitStack, folder: Path) -> None:
    site = Site(stack, folder, members=3)
    sender, leader = await_leader(site, "sender"), await_leader(site, "receiver")
    fill(site, 5, node=sender)
    assert settled(site.bare(leader).committed, "scada") == (0, -1)
    first = join(site, node=leader)
    assert [first.committed("scada"), first.fetch(2)[0], first.leave("scada", first.member)] == [(0, -1), 0, 0]
    second = join(site, node=leader)
    assert second.committed("scada") == (0, -1)
    fill(site, 1, node=sender)
    assert second.offset_at(LATEST) == (0, 6)
    site.kill(leader)
    others = [site.bare(node) for node in site.members["receiver"] if node != leader]
    passing = {*PASSING, KafkaError.NOT_LEADER_FOR_PARTITION}
    answers = eventually(lambda: {it.fetch(6, wait_ms=100)[0] for it in others} - passing)
    assert answers == {KafkaError.TOPIC_AUTHORIZATION_FAILED}


def test_nor_by_a_member_that_chooses_again_in_its_first_generation(site):
    member, reader = join(site), site.bare("receiver")
    assert member.committed("scada") == (0, -1)
    begin(site, LATEST)
    fill(site, 5)
    assert [member.committed("scada"), reader.offset_at(LATEST)] == [(0, -1), (0, 10)]
    assert reader.fetch(10, wait_ms=1)[0] == KafkaError.TOPIC_AUTHORIZATION_FAILED
    begin(site, LATEST, "another program")


def test_a_member_that_dies_before_it_asks_for_an_end_is_not_given_a_neighbours(site):
    member = join(site)
    assert member.committed("scada") == (0, -1)
    member.connection.shutdown(socket.SHUT_WR)
    assert member.answers.read() == b""
    begin(site, LATEST)
    assert next_start(site, member) == REFUSED


@pytest.mark.parametrize(
    ("own", "neighbour"), [("bare", "bare"), ("scada", "scada"), (NAMED, "bare"), (NAMED, "consumer-scada-2")]
)
def test_nor_is_one_that_asks_for_no_end_beside_a_neighbour_that_comes_and_goes_with_it(site, own, neighbour):
    member = join(site, client=own)
    member.committed("scada")
    begin(site, LATEST, neighbour)
    assert next_start(site, member) == (REFUSED if own == neighbour else (0, -1))


def test_nor_one_whose_id_is_also_that_of_another_groups_member(site):
    client = "consumer-scada-watch-1"
    member, other = join(site, client=client), join(site, "scada-watch", client)
    assert [member.committed("scada"), other.committed("scada-watch")] == [(0, -1)] * 2
    begin(site, LATEST, client)
    assert next_start(site, member) == REFUSED


def test_a_client_that_may_not_confirm_has_no_say_in_a_groups_start(stack: ExitStack, folder: Path) -> None:
    run_scree("access", "init", "--dir", folder)
    tls = issue(folder, "endpoint", "--host", "127.0.0.1")
    files = f'certificate = "{tls.certificate}"\nkey = "{tls.key}"\nclient_ca = "{tls.ca}"'
    site = Site(stack, folder, settings=f"[endpoint.tls]\n{files}")
    own, viewer = (
        issue(folder, "own", "--submit", "*", "--read", "--confirm", "scada"),
        issue(folder, "viewer", "--read"),
    )

    def connect(node: str, tls: scree.Tls) -> Bare:
        context, plain = ssl.create_default_context(cafile=tls.ca), site.bare(node)
        context.load_cert_chain(tls.certificate, tls.key)
        return Bare(stack.enter_context(context.wrap_socket(plain.connection, server_hostname="127.0.0.1")), NAMED)

    sender, member = connect("sender", own), connect("receiver", own)
    assert sender.produce(batch(sender.new_id(), 0, [b"old"] * 5)) == (0, 0)
    assert settled(member.committed, "scada") == (0, -1)
    member.offer_join("scada")
    assert [member.sync("scada"), member.committed("scada"), member.offset_at(LATEST)] == [0, (0, -1), (0, 5)]
    assert member.fetch(5, wait_ms=1)[0] == 0
    assert connect("receiver", viewer).fetch(0)[2]
    assert member.committed("scada") == (0, 5)


def test_a_group_is_refused_if_readers_like_its_own_began_at_both_ends(site):
    member = join(site)
    assert member.committed("scada") == (0, -1)
    begin(site, LATEST)
    begin(site, EARLIEST)
    assert next_start(site, member) == REFUSED


def test_a_member_that_asks_again_is_told_where_it_began(site):
    member = join(site, client=NAMED)
    assert member.committed("scada") == (0, -1)
    begin(site, LATEST, NAMED)
    fill(site, 5)
    assert member.committed("scada") == (0, 5)


@pytest.mark.parametrize("fetches", [[2], [5, 2, 4]])
@pytest.mark.parametrize("asks", [True, False])
def test_one_that_seeks_goes_on_at_its_lowest_fetch(site, asks, fetches):
    member, reader = join(site, client=NAMED), site.bare("receiver", NAMED)
    if asks:
        assert [member.committed("scada"), member.offset_at(LATEST)] == [(0, -1), (0, 5)]
    assert {reader.fetch(offset, wait_ms=1)[0] for offset in fetches} == {0}
    assert "began at offset 2" in site.offsets()
    assert next_start(site, member) == (0, 2)


def test_one_whose_session_has_ended_before_it_was_told_of_no_offset_is_refused(site):
    member = join(site)
    assert [member.leave("scada", member.member), member.committed("scada")] == [0, (0, -1)]
    assert member.offset_at(LATEST) == (0, 5)
    fill(site, 5)
    assert join(site).committed("scada") == REFUSED


def test_a_seek_counts_though_the_sender_has_not_been_heard(site):
    member = join(site)
    for node in ["r0", "receiver"]:
        site.kill(node)
    site.start("receiver")
    reader = site.bare("receiver")
    reader.fetch(2, wait_ms=1)
    site.start("r0")
    assert reader.fetch(2)[2]
    assert settled(reader.committed, "other") == (0, -1)
    assert next_start(site, member) == REFUSED


def test_a_group_that_has_only_waited_for_the_sender_is_not_taken_for_another_reader(site):
    site.kill("r0")
    member = join(site)
    assert member.committed("scada")[0] == KafkaError.COORDINATOR_LOAD_IN_PROGRESS
    assert site.bare("receiver").fetch(2)[2]
    site.start("r0")
    assert next_start(site, member) == (0, -1)


def test_librdkafka_keeps_the_partition_while_it_asks_for_an_end(site):
    """At an answer that comes after a rebalance it asks anew, and jumps there from wherever it has got to."""
    states, revoked = [], []
    settings = {"auto.offset.reset": "latest", "statistics.interval.ms": 50, "stats_cb": states.append}

    def seek_end(consumer, partitions):
        consumer.assign([TopicPartition(TOPIC, 0, OFFSET_END) for _ in partitions])

    site.kill("r0")
    with site.consumer("scada", settings) as first:
        first.subscribe([TOPIC], on_assign=seek_end, on_revoke=lambda _, partitions: revoked.extend(partitions))
        eventually(lambda: first.poll(0.1) or any('"fetch_state":"offset-wait"' in it for it in states))
        with site.consumer("scada"):
            eventually(lambda: first.poll(0.1) or len(states) > 80)
            assert revoked == []
            site.start("r0")
            eventually(lambda: first.poll(0.1) or revoked)


def delay_first_question(site, asked, release):
    """Puts a proxy before the receiver, in which the first ListOffsets waits for `release`."""
    listener, address = (
        site.stack.enter_context(socket.create_server(("127.0.0.1", 0))),
        site.address("receiver", KAFKA),
    )
    site.stack.callback(listener.shutdown, socket.SHUT_RDWR)
    config, proxy = site.folder / "receiver/config.toml", f"127.0.0.1:{listener.getsockname()[1]}"
    config.write_text(config.read_text().replace(f"['{address}']", f"['{proxy}']"))
    site.kill("receiver")
    site.start("receiver")
    assert settled(site.bare("receiver").committed, "scada") == (0, -1)

    def carry(source, sink, are_requests):
        with suppress(OSError), source, source.makefile("rb") as frames:
            while frame := frames.read(int.from_bytes(frames.read(4))):
                if are_requests and frame.startswith(LIST_OFFSETS) and not asked.is_set():
                    asked.set()
                    release.wait(PATIENCE_S)
                sink.sendall(sized(frame))

    def accept():
        with suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.create_connection(address.split(":"))
                for ends in [(near, far, True), (far, near, False)]:
                    threading.Thread(target=carry, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


LATE_END = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bugs/librdkafka-restarts-a-partition-after-a-late-end.md"
)


@pytest.mark.parametrize("delay_s", [2.5, pytest.param(PATIENCE_S, marks=LATE_END)])
def test_a_group_stays_where_it_has_committed_if_another_joins_while_librdkafkas_question_is_on_the_way(site, delay_s):
    """The partition goes to the lower name, which reads all, commits and leaves.

    A question that outlasts the hold on rebalances can make librdkafka seek to that end by itself, with any broker.
    """
    asked, release, assignments, offsets = threading.Event(), threading.Event(), [], []
    delay_first_question(site, asked, release)

    def member(name):
        settings = {"enable.auto.commit": True, "client.id": name, "group.instance.id": name}
        return site.stack.enter_context(site.consumer("scada", settings))

    def consume(wait_s, is_done=bool):
        until = time.monotonic() + wait_s
        while time.monotonic() < until and not is_done():
            offsets.extend(message.offset() for it in members if (message := it.poll(0.02)) is not None)
            if len(members) == len(assignments) == 2 and 4 in offsets:
                # One with a name does not say that it leaves.
                member_id = text(members[1].memberid())
                members.pop().close()
                assert site.bare("receiver").leave("scada", member_id) == 0

    members = [member("b")]
    members[0].subscribe([TOPIC], on_assign=lambda _, partitions: assignments.append(partitions))
    consume(PATIENCE_S, asked.is_set)
    members.append(member("a"))
    consume(delay_s, lambda: len(assignments) == 3)
    release.set()
    consume(PATIENCE_S, lambda: len(assignments) == 3)
    consume(2)
    assert offsets in ([0, 1, 2, 3, 4], [0, 1, 2, 3, 4] * 2)
    assert (list(map(len, assignments)), site.bare("receiver").committed("scada")) == ([1, 0, 1], (0, 5))
    if len(offsets) > 5:
        pytest.fail("the committed records have come again")


def test_a_group_in_readers_never_asks_for_an_end(stack: ExitStack, folder: Path) -> None:
    """So it skips nothing, whatever its `auto.offset.reset` and its `client.id`, and no late answer can move it."""
    site, asked, release = Site(stack, folder, stream={"readers": ["desk"]}), threading.Event(), threading.Event()
    fill(site, 5)
    assert settled(site.bare("receiver").committed, "scada") == (0, -1)
    delay_first_question(site, asked, release)
    for count in [5, 10]:
        with site.consumer("desk", {"auto.offset.reset": "latest"}) as consumer:
            assert [it.offset() for it in take(consumer, count)] == list(range(count))
        fill(site, 5)
    assert not asked.is_set()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/new-kafka-groups-are-refused-needlessly.md")
def test_any_other_group_goes_on_where_it_began_under_a_default_client_id(site: Site) -> None:
    member = join(site)
    member.committed("scada")
    begin(site, EARLIEST)
    assert next_start(site, member) == (0, 0)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_new_group_that_an_outage_holds_up_begins_where_it_first_called(site: Site, is_restarted: bool) -> None:
    site.kill("r0")
    if is_restarted:
        site.kill("receiver")
        site.start("receiver")
    member = site.bare("receiver")
    member.offer_join("scada")
    assert (member.sync("scada") or member.committed("scada")[0]) in PASSING
    sender = site.bare("sender")
    sender.offer(batch(sender.new_id(), 0, [b"open"] * 5))
    site.start("r0")
    assert sender.receipt() == (0, 5)
    if is_restarted:
        settled(lambda: [member.offer_join("scada") or member.sync("scada")])
    assert [settled(member.committed, "scada"), member.offset_at(LATEST)] == [(0, -1), (0, 5)]
    assert site.bare("receiver", "monitor").offset_at(LATEST) == (0, 10)
    assert member.fetch(5)[2]
    assert member.offset_at(LATEST) == (0, 10)


def test_so_does_one_that_had_joined_before_the_receiver_restarted(site: Site) -> None:
    """It calls again only once the backlog is in."""
    site.kill("r0")
    join(site)
    site.kill("receiver")
    site.start("receiver")
    site.bare("receiver")
    site.start("r0")
    fill(site, 5)
    member = site.bare("receiver")
    assert [settled(member.committed, "scada"), member.offset_at(LATEST)] == [(0, -1), (0, 5)]


def test_and_one_that_nothing_holds_up(site: Site) -> None:
    member = join(site)
    fill(site, 5)
    assert [member.committed("scada"), member.offset_at(LATEST)] == [(0, -1), (0, 5)]


def join_and_fall_behind(site: Site) -> Bare:
    member = join(site)
    assert member.committed("scada") == (0, -1)
    fill(site, 5)
    return member


@pytest.mark.parametrize(("end", "start"), [(EARLIEST, 0), (LATEST, 5)])
def test_once_it_has_asked_for_an_end_a_neighbour_with_its_id_is_told_the_present_one(site, end, start):
    join_and_fall_behind(site)
    own = site.bare("receiver")
    assert own.offset_at(end) == (0, start)
    time.sleep(1)
    assert [site.bare("receiver").offset_at(LATEST), own.offset_at(LATEST)] == [(0, 10), (0, 5)]


@pytest.mark.parametrize("mishap", ["its connection breaks", "it is told of no offset again"])
def test_but_not_the_group_itself_if_it_asks_anew(site, mishap):
    member, first = join_and_fall_behind(site), site.bare("receiver")
    assert first.offset_at(LATEST) == (0, 5)
    if mishap == "its connection breaks":
        first.connection.shutdown(socket.SHUT_WR)
        assert first.answers.read() == b""
    time.sleep(1)
    if mishap == "it is told of no offset again":
        assert member.committed("scada") == (0, -1)
    assert site.bare("receiver").offset_at(LATEST) == (0, 5)


def test_a_paused_new_group_of_librdkafka_gives_another_no_old_end(site):
    def pause(consumer, partitions):
        consumer.assign(partitions)
        consumer.pause(partitions)

    states = []
    settings = {"auto.offset.reset": "latest", "statistics.interval.ms": 50, "stats_cb": states.append}
    with site.consumer("new", settings) as first:
        first.subscribe([TOPIC], on_assign=pause)
        eventually(lambda: first.poll(0.1) or any('"fetch_state":"active"' in it for it in states))
        first.poll(1)
        fill(site, 10)
        with site.consumer("other") as second:
            assert second.get_watermark_offsets(TopicPartition(TOPIC, 0), PATIENCE_S)[1] == 15
        first.resume([TopicPartition(TOPIC, 0)])
        assert eventually(lambda: first.poll(0.1)).offset() == 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/new-kafka-group-gives-others-an-old-end.md")
def test_nor_is_a_neighbour_that_asks_before_the_member_told_the_groups_end(site: Site) -> None:
    """Its question has just the bytes of the member's own."""
    join_and_fall_behind(site)
    assert site.bare("receiver").offset_at(LATEST) == (0, 10)


def test_throwaway_groups_make_way_and_are_refused_if_they_return(site):
    def visit(names):
        member = site.bare("receiver")
        for name in names:
            member.offer_join(name)
            assert [member.sync(name), member.committed(name), member.offset_at(EARLIEST)] == [0, (0, -1), (0, 0)]
            assert member.leave(name, member.member) == 0

    names = [f"{index:0255}" for index in range(2400)]
    with ThreadPoolExecutor(400) as pool:
        list(pool.map(visit, [names[first::400] for first in range(400)]))
    fill(site, 1)
    assert join(site).committed("scada") == (0, -1)
    assert names[0] not in site.offsets()
    assert site.bare("receiver").committed(names[0]) == REFUSED
    site.offsets("--allow-new-groups")
    assert site.bare("receiver").committed(names[0]) == (0, -1)
