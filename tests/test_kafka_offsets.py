"""Only an operator moves a consumer group backwards or over a gap."""

import json
import shutil
import signal
import zlib
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from confluent_kafka import OFFSET_END, Consumer, KafkaError, KafkaException, TopicPartition
from conftest import PATIENCE_S, eventually, run_scree
from kafka_site import ADMIN, API, ENDS, KAFKA, QUICK, TOPIC, Site, batch, partition, text
from test_kafka_clients import await_leader, take
from test_kafka_protocol import EARLIEST, LATEST, PASSING, PRUNING, REFUSED, fill, settled


def test_a_lower_commit_is_refused_aloud_whoever_sends_it(stack, folder):
    site = Site(stack, folder)
    fill(site, 100)
    late = site.bare("receiver")
    with site.consumer("scada") as consumer:
        records = take(consumer, 100)
        consumer.commit(records[99], asynchronous=False)
        with pytest.raises(KafkaException, match="OFFSET_OUT_OF_RANGE"):
            consumer.commit(records[9], asynchronous=False)
    eventually(lambda: "members 0" in site.offsets())
    assert [late.commit("scada", 10), late.commit("scada", 100)] == [KafkaError.OFFSET_OUT_OF_RANGE, 0]
    assert late.committed("scada") == (0, 100)


def test_no_commit_from_before_an_operators_rewind_undoes_it(stack, folder):
    site = Site(stack, folder)
    fill(site, 100)
    late = site.bare("receiver")
    assert late.commit("scada", 100) == 0
    site.offsets("--set", "scada", "--to", "10")
    late.offer_commit("scada", 100)
    assert late.answers.read(1) == b""
    fresh = site.bare("receiver")
    assert [fresh.committed("scada"), fresh.commit("scada", 20)] == [(0, 10), 0]


def test_a_consumer_that_pruning_overtakes_before_its_first_commit_is_stopped(stack, folder):
    site = Site(stack, folder, stream=PRUNING)
    receiver = site.bare("receiver")
    eventually(lambda: fill(site, 10, size=1000) or receiver.offset_at(EARLIEST)[1] > 5)
    with site.consumer("slow") as consumer:
        consumer.subscribe([TOPIC], on_assign=lambda it, _: it.assign([TopicPartition(TOPIC, 0, 5)]))
        error = consumer.poll(PATIENCE_S).error()
    assert error is not None
    assert error.code() == KafkaError.TOPIC_AUTHORIZATION_FAILED


def test_a_named_group_is_not_set_back_into_what_it_has_released(stack, folder):
    site = Site(stack, folder, stream={"readers": ["scada"]})
    fill(site, 100)
    assert site.bare("receiver").commit("scada", 80) == 0
    rewind = run_scree("offsets", "--at", site.address("receiver", ADMIN), "--set", "scada", "--to", "50")
    assert "has released all before offset 80" in rewind.stderr
    assert '"scada": offset 80' in site.offsets()
    assert '"scada": offset 90' in site.offsets("--set", "scada", "--to", "90")


def test_a_question_for_an_offset_is_never_told_not_coordinator(stack, folder):
    site = Site(stack, folder, members=3)
    leader = await_leader(site, "receiver")
    follower = site.bare(next(node for node in site.members["receiver"] if node != leader))
    follower.send(9, 1, text("scada") + partition(b""))
    assert follower.answers.read(1) == b""


def test_nor_before_the_sender_is_heard(stack, folder):
    site = Site(stack, folder)
    fill(site, 1)
    for node in ENDS:
        site.kill(node)
    site.start("receiver")
    assert site.bare("receiver").committed("scada")[0] == KafkaError.COORDINATOR_LOAD_IN_PROGRESS


def test_groups_are_refused_if_the_senders_revision_is_gone_and_the_receiver_is_put_back(stack, folder):
    site = Site(stack, folder)
    fill(site, 10)
    assert site.bare("receiver").commit("scada", 3) == 0
    files = [path for name in ["kafka-groups", "revision"] for path in (folder / "receiver").rglob(f"{name}.[01]")]
    backup = {path: path.read_bytes() for path in files}
    assert site.bare("receiver").commit("scada", 10) == 0
    for node in ENDS:
        site.kill(node)
    for path in folder.glob("sender/config.anchor/revision.*"):
        path.unlink()
    for path, content in backup.items():
        path.write_bytes(content)
    for node in ENDS:
        site.start(node)
    assert settled(site.bare("receiver").committed, "scada") == REFUSED


def test_a_group_from_before_a_rollback_stays_refused_when_the_stream_has_grown_past_it(stack, folder):
    site = Site(stack, folder)

    fill(site, 50)
    assert site.bare("receiver").commit("scada", 50) == 0
    site.copy_data("data", "backup")
    fill(site, 50)
    assert site.bare("receiver").commit("scada", 100) == 0
    site.roll_back("backup")
    sender = site.bare("sender")
    anew = batch(sender.new_id(), 0, [b"new"] * 100)
    eventually(lambda: sender.produce(anew) == (0, 50))
    receiver = site.bare("receiver")
    assert settled(receiver.committed, "scada") == REFUSED
    site.offsets("--set", "scada", "--to", "50")
    assert receiver.committed("scada") == (0, 50)


@pytest.mark.parametrize(("reset", "first"), [("latest", 5), ("earliest", 0)])
def test_a_group_that_has_committed_nothing_goes_on_where_it_began(stack, folder, reset, first):
    site, settings = Site(stack, folder), {"auto.offset.reset": reset, "enable.partition.eof": True}
    settings["client.id"] = "consumer-scada-1"
    fill(site, 5)
    with site.consumer("scada", settings) as consumer:
        eventually(lambda: (event := consumer.poll(0.1)) is not None and event.error())
    fill(site, 5)
    site.kill("receiver")
    site.start("receiver")
    assert settled(site.bare("receiver").committed, "scada") == (0, first)
    with site.consumer("scada", {"auto.offset.reset": reset}) as consumer:
        assert [it.offset() for it in take(consumer, 10 - first)] == list(range(first, 10))


@pytest.mark.parametrize("is_group", [True, False])
def test_a_paused_group_is_not_given_the_start_of_a_neighbour_with_its_client_id(stack, folder, is_group):
    site = Site(stack, folder)
    fill(site, 5)

    def pause(consumer, assigned):
        consumer.assign(assigned)
        consumer.pause(assigned)

    statistics = []
    with site.consumer("ledger", {"statistics.interval.ms": 50, "stats_cb": statistics.append}) as ledger:
        ledger.subscribe([TOPIC], on_assign=pause)
        eventually(lambda: ledger.poll(0.1) is None and any('"fetch_state":"active"' in it for it in statistics))
        settings = {"bootstrap.servers": site.address("receiver", KAFKA), "enable.partition.eof": True}
        with closing(Consumer(settings | QUICK | {"group.id": "tail"})) as tail:
            if is_group:
                tail.subscribe([TOPIC])
            else:
                tail.assign([TopicPartition(TOPIC, 0, OFFSET_END)])
            eventually(lambda: (event := tail.poll(0.1)) is not None and event.error())
    fill(site, 1)
    assert settled(site.bare("receiver").committed, "ledger") == REFUSED


def test_a_member_that_keeps_its_own_offset_goes_on_though_the_groups_is_pruned(stack, folder):
    site = Site(stack, folder, stream=PRUNING)
    fill(site, 1)
    receiver = site.bare("receiver")
    site.offsets("--set", "scada", "--to", "0")
    eventually(lambda: fill(site, 10, size=1000) or receiver.offset_at(EARLIEST)[1])
    own = settled(receiver.offset_at, LATEST)[1] - 1
    with site.consumer("scada") as consumer:
        assert consumer.poll(PATIENCE_S).error().code() == REFUSED[0]
    with site.consumer("scada") as consumer:
        consumer.subscribe([TOPIC], on_assign=lambda it, _: it.assign([TopicPartition(TOPIC, 0, own)]))
        [record] = take(consumer, 1)
        assert (record.offset(), receiver.committed("scada")) == (own, REFUSED)
        consumer.commit(record, asynchronous=False)
    assert receiver.committed("scada") == (0, own + 1)


def test_new_groups_start_after_an_upgrade_at_which_none_had_been_used(stack, folder):
    site = Site(stack, folder)
    fill(site, 10)
    eventually((folder / "receiver/config.anchor/kafka-groups.1").exists)
    for node in ENDS:
        site.kill(node)
    for path in folder.glob("*/config.anchor/revision.*"):
        path.unlink()
    for path in folder.glob("*/config.anchor/session.*"):
        of_format_4 = (448).to_bytes(8, "little") + path.read_bytes()[8 : 8 + 448]
        path.write_bytes(of_format_4 + zlib.crc32(of_format_4).to_bytes(4, "little"))
    for node in ENDS:
        site.start(node)
    assert settled(site.bare("receiver").committed, "new") == (0, -1)


def test_librdkafka_reads_though_it_was_assigned_anew_while_the_sender_was_away(stack, folder):
    site = Site(stack, folder)
    fill(site, 10)
    assert site.bare("receiver").commit("scada", 7) == 0
    for node in ENDS:
        site.kill(node)
    site.start("receiver")
    consumer = Consumer({"bootstrap.servers": site.address("receiver", KAFKA), "group.id": "scada"} | QUICK)
    # The second wait ends with the answer to the first question.
    for seconds in [2, 10]:
        consumer.assign([TopicPartition(TOPIC, 0)])
        consumer.poll(seconds)
    site.start("sender")
    assert eventually(lambda: (it := consumer.poll(0.1)) is not None and not it.error() and it.offset()) == 7


def test_a_commit_that_is_not_stored_releases_nothing_for_pruning(stack, folder):
    site = Site(stack, folder, stream={"readers": ["scada"]})
    fill(site, 10)
    receiver = site.bare("receiver")
    assert receiver.commit("scada", 3) == 0
    for path in list(folder.glob("receiver/config.anchor/kafka-groups.[01]")):
        path.unlink()
        path.mkdir()
    assert receiver.commit("scada", 8) == KafkaError.NOT_COORDINATOR
    status = run_scree("status", "--json", "--at", site.address("receiver", ADMIN)).stdout
    assert json.loads(status)["confirmed_through"] <= 3


def test_no_commit_is_acknowledged_whose_confirmation_a_crash_could_lose(stack, folder):
    """A consumer with `assign` would never repeat it, and a full disk would stay full."""
    site = Site(stack, folder, stream={"readers": ["scada"]})
    fill(site, 10)
    receiver = site.bare("receiver")
    assert receiver.commit("scada", 3) == 0
    for path in list(folder.glob("receiver/config.anchor/readers.[01]")):
        path.unlink()
        path.mkdir()
    assert receiver.commit("scada", 8) in PASSING


def test_an_offset_is_told_though_the_senders_answer_outlasts_each_question(stack, folder):
    site = Site(stack, folder)
    fill(site, 10)
    receiver = site.bare("receiver")
    assert receiver.commit("scada", 3) == 0
    site.processes["sender"].send_signal(signal.SIGSTOP)
    assert receiver.committed("scada")[0] == KafkaError.COORDINATOR_LOAD_IN_PROGRESS
    site.processes["sender"].send_signal(signal.SIGCONT)
    assert receiver.commit("other", 1) == 0
    site.processes["sender"].send_signal(signal.SIGSTOP)
    assert receiver.committed("scada") == (0, 3)


def test_a_named_groups_place_is_its_confirmation_whoever_has_given_that(stack: ExitStack, folder: Path) -> None:
    site = Site(stack, folder, stream={"readers": ["scada"]})
    fill(site, 10)
    receiver, api = site.bare("receiver"), ["--at", site.address("receiver", API), "--as", "scada"]
    assert [settled(receiver.committed, "scada"), receiver.commit("scada", 3)] == [(0, 0), 0]
    run_scree("confirm", *api, "5").check_returncode()
    assert receiver.committed("scada") == (0, 5)
    site.offsets("--set", "scada", "--to", "8")
    assert len(run_scree("read", *api, "--from", "now").stdout.splitlines()) == 2


def test_no_commit_is_acknowledged_whose_confirmation_is_refused(stack: ExitStack, folder: Path) -> None:
    site = Site(stack, folder, stream={"readers": ["scada"]})
    fill(site, 10)
    receiver = site.bare("receiver")
    assert receiver.commit("scada", 3) == 0
    assert "reset-reader" in run_scree("confirm", "--at", site.address("receiver", API), "--as", "scada", "99").stderr
    assert [receiver.commit("scada", 5), receiver.committed("scada")] == [REFUSED[0], (0, 3)]


def test_after_a_rollback_a_named_group_commits_only_what_was_read_since(stack: ExitStack, folder: Path) -> None:
    site = Site(stack, folder, stream={"readers": ["scada"]})
    fill(site, 5)
    site.copy_data("data", "backup")
    fill(site, 5)
    site.roll_back("backup")
    fill(site, 10)
    assert "--allow-plain-clients" in site.offsets("--set", "scada", "--to", "5")
    receiver = site.bare("receiver")
    for _ in ["before a viewer has read the new records", "after"]:
        assert [receiver.commit("scada", 10), receiver.committed("scada")] == [REFUSED[0], (0, 5)]
        assert receiver.fetch(5)[2]
    with site.consumer("scada") as member:
        member.commit(take(member, 3)[-1], asynchronous=False)
    status = run_scree("status", "--json", "--at", site.address("receiver", ADMIN)).stdout
    assert json.loads(status)["confirmed_through"] == 8


@pytest.mark.parametrize(("stop", "place"), [(signal.SIGTERM, (0, 6)), (signal.SIGKILL, REFUSED)])
def test_a_named_group_keeps_its_place_in_a_planned_move_and_in_no_other(
    stack: ExitStack, folder: Path, stop: signal.Signals, place: tuple[int, int]
) -> None:
    site = Site(stack, folder, stream={"readers": ["scada"]})
    fill(site, 10)
    assert [site.bare("receiver").commit(group, 6) for group in ["scada", "other"]] == [0, 0]
    site.processes["receiver"].send_signal(stop)
    site.processes["receiver"].wait()
    for name in ["data", "config.anchor"]:
        shutil.rmtree(folder / "receiver" / name)
    (folder / "receiver/node.key").unlink()
    (folder / "new.pub").write_text(run_scree("keygen", folder / "receiver/node.key").stdout)
    run_scree("member", "--dir", folder, "replace", "receiver", "--key", folder / "new.pub").check_returncode()
    site.start("receiver")
    run_scree("publish", folder / "membership", "--at", site.address("sender", ADMIN))
    receiver = site.bare("receiver")
    assert [settled(receiver.committed, group) for group in ["scada", "other"]] == [place, REFUSED]


def test_no_end_is_told_that_the_sender_has_not_confirmed_to_this_consumer(stack: ExitStack, folder: Path) -> None:
    """A receiver that is cut off may have been replaced."""
    site = Site(stack, folder)
    fill(site, 5)
    earlier = site.bare("receiver")
    eventually(lambda: earlier.fetch(5, wait_ms=100)[1] == 5)
    site.kill("r0")
    later = site.bare("receiver")
    assert {later.fetch(5, wait_ms=500)[1] for _ in range(5)} == {-1}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/kafka-reads-nothing-without-a-sender.md")
def test_a_consumer_with_assign_is_served_by_a_receiver_that_has_restarted_without_a_sender(
    stack: ExitStack, folder: Path
) -> None:
    site = Site(stack, folder)
    fill(site, 5)
    for node in ENDS:
        site.kill(node)
    site.start("receiver")
    assert site.bare("receiver").fetch(0, wait_ms=3000)[2]
