"""What the Kafka front end answers in cases that stock clients reach only by chance."""

import json
import re
import select
import shutil
import signal
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress
from pathlib import Path

import cramjam
import pytest
import scree
from confluent_kafka import KafkaError
from conftest import PATIENCE_S, eventually, run_scree
from kafka_site import ADMIN, API, Site, batch, number, partition, sized, text
from test_kafka_clients import await_leader, take

EARLIEST, LATEST = -2, -1
METADATA = 3
PRUNING = {"segment_bytes": 16 << 10, "keep_bytes": 16 << 10}
REFUSED = (KafkaError.GROUP_AUTHORIZATION_FAILED, -1)
PASSING = [KafkaError.NOT_COORDINATOR, KafkaError.COORDINATOR_LOAD_IN_PROGRESS, KafkaError.NETWORK_EXCEPTION]


def fill(site, count, size=1, node="sender"):
    sender = site.bare(node)
    assert sender.produce(batch(sender.new_id(), 0, [bytes(size)] * count))[0] == 0


def settled(call, *arguments):
    """The first answer that does not say to ask again."""
    return eventually(lambda: (answer := call(*arguments))[0] not in PASSING and answer)


def test_a_retry_gets_its_true_offset_and_nothing_else_passes_for_one(stack, folder):
    site = Site(stack, folder)
    sender = site.bare("sender")
    own, other = sender.new_id(), sender.new_id()
    batches = [batch(own, 0, [b"a", b"b"]), batch(other, 0, [b"x"]), batch(own, 2, [b"c"]), batch(own, 3, [b"d"])]
    assert [sender.produce(it) for it in batches] == [(0, 0), (0, 2), (0, 3), (0, 4)]
    site.kill("sender")
    shutil.rmtree(folder / "sender/data")
    site.start("sender")
    sender = site.bare("sender")
    assert sender.new_id() not in [own, other]
    assert [sender.produce(it) for it in reversed(batches)] == [(0, 4), (0, 3), (0, 2), (0, 0)]
    for impostor in [
        batch(own, 0, [b"a", b"other"]),
        batch(own, 2, [b"other"]),
        batch(own, 3, [b"other", b"new"]),
        batch(own, 0, [b"d"], epoch=1),
    ]:
        assert sender.produce(impostor)[0] == KafkaError.PRODUCER_FENCED
    assert sender.produce(batch(own, 5, [b"after a gap"]))[0] == KafkaError.NOT_ENOUGH_REPLICAS
    assert "enable.idempotence=true" in sender.produce(batch(-1, -1, [b"plain"]))[1]
    assert sender.produce(batch(own, 4, [b"e"])) == (0, 5)


def test_a_retry_with_another_timestamp_gets_its_first_answer(stack, folder):
    site = Site(stack, folder)
    sender = site.bare("sender")
    own = sender.new_id()
    assert sender.produce(batch(own, 0, [b"a"], unix_ms=1000)) == (0, 0)
    assert [sender.produce(batch(own, 1, [b"b"], unix_ms=it)) for it in [2000, 3000]] == [(0, 1)] * 2
    site.kill("sender")
    site.start("sender")
    sender = site.bare("sender")
    assert sender.produce(batch(own, 1, [b"b"], unix_ms=4000)) == (0, 1)
    assert sender.produce(batch(own, 1, [b"other"], unix_ms=2000))[0] == KafkaError.PRODUCER_FENCED
    assert sender.produce(batch(own, 2, [b"c"], unix_ms=5000)) == (0, 2)
    with site.consumer("scada") as consumer:
        assert [it.timestamp()[1] for it in take(consumer, 3)] == [1000, 2000, 5000]


def test_a_batch_beyond_the_window_fails_alone_and_those_before_it_are_saved(stack, folder):
    sender = Site(stack, folder, stream={"window_messages": 10}).bare("sender")
    own = sender.new_id()
    for sequence, count in [(0, 8), (8, 8), (16, 11), (27, 1)]:
        sender.offer(batch(own, sequence, [b"x"] * count))
    assert [sender.receipt(), sender.receipt()] == [(0, 0), (0, 8)]
    assert [sender.receipt()[0], sender.receipt()[0]] == [KafkaError.MSG_SIZE_TOO_LARGE, KafkaError.NOT_ENOUGH_REPLICAS]
    assert sender.produce(batch(own, 16, [b"x"])) == (0, 16)


def test_no_compression_and_no_count_makes_the_sender_swell(stack, folder):
    site = Site(stack, folder)
    fill(site, 1)
    sender, status = site.bare("sender"), Path(f"/proc/{site.processes['sender'].pid}/status")

    def peak_mib():
        return int(re.search(r"VmHWM:\s*(\d+)", status.read_text())[1]) >> 10

    before, own, zeros = peak_mib(), sender.new_id(), bytes(200 << 20)
    block = sized(bytes(cramjam.snappy.compress_raw(bytes(1 << 20))))
    headers = b"\0\0\0\1\1" + number(1_500_000) + b"\0\1" * 1_500_000
    for codec, count, bomb in [
        (1, 1, cramjam.gzip.compress(zeros)),
        (2, 1, b"\xff\xff\xff\xff\x0f"),
        (2, 1, b"\x82SNAPPY\0" + bytes(8) + block * 10),
        (3, 1, cramjam.lz4.compress(zeros)),
        (4, 1, cramjam.zstd.compress(zeros)),
        (4, 1, cramjam.zstd.compress(number(len(headers)) + headers)),
        (0, 2**31 - 1, b""),
    ]:
        assert sender.produce(batch(own, 0, (count, bomb), codec=codec))[0] == KafkaError.MSG_SIZE_TOO_LARGE
    assert peak_mib() - before < 64
    assert sender.produce(batch(sender.new_id(), 0, [bytes(64 << 10)], codec=3, compress=cramjam.lz4.compress)) == (
        0,
        1,
    )


def test_a_receiver_that_is_catching_up_tells_of_no_end_and_no_range(stack, folder):
    site = Site(stack, folder)
    fill(site, 10)
    assert site.bare("receiver").commit("scada", 7) == 0
    for node in ["r0", "receiver"]:
        site.kill(node)
    shutil.rmtree(folder / "receiver/data")
    site.start("receiver")
    receiver = site.bare("receiver")
    assert [receiver.fetch(0, wait_ms=100), receiver.fetch(7, wait_ms=2000)] == [(0, -1, b"")] * 2
    assert receiver.committed("scada")[0] in PASSING
    site.start("r0")
    assert receiver.fetch(7)[2].startswith((7).to_bytes(8))
    assert receiver.fetch(11)[0] == KafkaError.TOPIC_AUTHORIZATION_FAILED
    assert receiver.commit("scada", 11) == KafkaError.OFFSET_OUT_OF_RANGE
    assert [receiver.committed("scada"), receiver.committed("new")] == [(0, 7), (0, -1)]


def test_groups_are_refused_on_a_new_machine_until_an_operator_sets_them(stack, folder):
    site = Site(stack, folder)
    fill(site, 10)
    assert site.bare("receiver").commit("scada", 7) == 0
    site.kill("receiver")
    for name in ["data", "config.anchor"]:
        shutil.rmtree(folder / "receiver" / name)
    run_scree("reinstate", "--overrule", "--config", folder / "receiver/config.toml").check_returncode()
    site.start("receiver")
    receiver = site.bare("receiver")
    assert [settled(receiver.committed, "scada"), receiver.committed("new")] == [REFUSED] * 2
    with site.consumer("scada") as consumer:
        assert consumer.poll(PATIENCE_S).error().code() == REFUSED[0]
    assert receiver.commit("scada", 0) == REFUSED[0]
    beyond = run_scree("offsets", "--at", site.address("receiver", ADMIN), "--set", "scada", "--to", "11")
    assert "from offset 0 to 10" in beyond.stderr
    assert "Any other group is REFUSED" in site.offsets("--set", "scada", "--to", "6")
    assert [receiver.committed("scada"), receiver.committed("new")] == [(0, 6), REFUSED]
    site.offsets("--allow-new-groups")
    assert [receiver.committed("scada"), receiver.committed("new")] == [(0, 6), (0, -1)]


@pytest.mark.parametrize("members", [1, 3])
@pytest.mark.parametrize("has_grown", [True, False])
def test_groups_are_refused_once_the_whole_site_is_put_back(stack, folder, members, has_grown):
    site = Site(stack, folder, members)

    def copy_site(source, target):
        for node in site.members["receiver"]:
            site.kill(node)
        for node in site.members["receiver"]:
            shutil.rmtree(target / node, ignore_errors=True)
            shutil.copytree(source / node, target / node)
            site.start(node)
        return site.bare(await_leader(site, "receiver"))

    fill(site, 10, node=await_leader(site, "sender"))
    assert site.bare(await_leader(site, "receiver")).commit("early", 3) == 0
    receiver = copy_site(folder, folder / "backup")
    if has_grown:
        fill(site, 10, node=await_leader(site, "sender"))
    assert settled(receiver.committed, "early") == (0, 3)
    assert [receiver.commit("early", 10), receiver.commit("late", 10)] == [0, 0]
    receiver = copy_site(folder / "backup", folder)
    assert [settled(receiver.committed, group) for group in ["early", "late"]] == [REFUSED] * 2
    site.offsets("--set", "late", "--to", "10")
    leader = await_leader(site, "receiver")
    site.kill(leader)
    site.start(leader)
    assert settled(site.bare(await_leader(site, "receiver")).committed, "late") == (0, 10)


def test_that_holds_even_if_the_site_first_runs_without_the_front_end(stack, folder):
    site, config = Site(stack, folder), folder / "receiver/config.toml"
    fill(site, 10)
    assert site.bare("receiver").commit("scada", 3) == 0
    shutil.copytree(folder / "receiver/config.anchor", folder / "backup")
    fill(site, 10)
    assert site.bare("receiver").commit("scada", 20) == 0
    site.kill("receiver")
    shutil.copytree(folder / "backup", folder / "receiver/config.anchor", dirs_exist_ok=True)
    for content in [config.read_text().partition("[endpoint.kafka]")[0], config.read_text()]:
        site.kill("receiver")
        config.write_text(content)
        site.start("receiver")
        fill(site, 1)
    assert settled(site.bare("receiver").committed, "scada") == REFUSED


def test_no_old_offset_comes_from_a_backup_of_the_present_session(stack, folder):
    site = Site(stack, folder)
    fill(site, 10)
    assert site.bare("receiver").commit("scada", 3) == 0
    backup = {path: path.read_bytes() for path in (folder / "receiver").rglob("kafka-groups.*")}  # Only these change.
    assert site.bare("receiver").commit("scada", 10) == 0
    site.kill("receiver")
    for path, content in backup.items():
        path.write_bytes(content)
    site.start("receiver")
    assert settled(site.bare("receiver").committed, "scada") in [REFUSED, (0, 10)]


@pytest.mark.parametrize("members", [1, 3])
def test_nor_once_the_senders_leader_has_died_with_its_disk(stack, folder, members):
    site = Site(stack, folder, members)
    fill(site, 10, node=(sender := await_leader(site, "sender")))
    receiver = site.bare(await_leader(site, "receiver"))
    assert receiver.commit("scada", 3) == 0
    backup = {path: path.read_bytes() for path in folder.rglob("kafka-groups.[01]")}
    assert receiver.commit("scada", 10) == 0
    for node in (victims := [sender, *site.members["receiver"]]):
        site.kill(node)
    shutil.rmtree(folder / sender / "data")
    for path in folder.glob("receiver/config.anchor/revision.*"):
        path.unlink()
    for path in folder.rglob("kafka-groups.[01]"):
        path.write_bytes(backup.get(path, b""))
    for node in victims:
        site.start(node)
    assert settled(site.bare(await_leader(site, "receiver")).committed, "scada") == REFUSED


def test_a_commit_waits_for_the_sender(stack, folder):
    site = Site(stack, folder)
    fill(site, 10)
    receiver = site.bare("receiver")
    assert receiver.commit("scada", 3) == 0
    site.kill("sender")
    commit = stack.enter_context(ThreadPoolExecutor()).submit(settled, lambda: [receiver.commit("scada", 10)])
    eventually(lambda: "offset 10" in site.offsets())
    assert not wait([commit], 0.3).done
    site.start("sender")
    assert [commit.result(), receiver.committed("scada")] == [[0], (0, 10)]


def test_commits_on_a_closed_connection_do_not_undo_a_later_one(stack, folder):
    site = Site(stack, folder)
    fill(site, 100)
    old, new = site.bare("receiver"), site.bare("receiver")
    assert old.commit("scada", 0) == 0
    site.processes["sender"].send_signal(signal.SIGSTOP)
    for offset in range(1, 41):
        old.offer_commit("scada", offset)
    # One is being answered, 16 are queued, and the rest stay unread.
    eventually(lambda: "offset 17" in site.offsets())
    old.connection.shutdown(socket.SHUT_WR)
    new.offer_commit("scada", 100)
    eventually(lambda: "offset 100" in site.offsets())
    # For longer than a question waits. librdkafka would retry a refused commit behind its next.
    assert select.select([old.connection, new.connection], [], [], 8.5)[0] == []
    site.processes["sender"].send_signal(signal.SIGCONT)
    assert new.about_partition(0, ">h")[0] == 0
    with suppress(ConnectionResetError):
        old.answers.read()
    assert settled(new.committed, "scada") == (0, 100)


def empty_senders_site(site):
    site.kill("sender")
    for name in ["data", "config.anchor"]:
        shutil.rmtree(site.folder / "sender" / name)
    run_scree("reinstate", "--overrule", "--config", site.folder / "sender/config.toml").check_returncode()
    site.start("sender")


def go_on_unvouched(site):
    """The sender's anchor has forgotten, and the receiver has restarted too."""
    eventually(lambda: "neither can tell" in run_scree("status", "--at", site.address("sender", ADMIN)).stdout)
    site.kill("sender")
    run_scree("reinstate", "--overrule", "--config", site.folder / "sender/config.toml").check_returncode()
    site.start("sender")


@pytest.mark.parametrize("has_met_new_sender", [True, False])
def test_no_old_offset_comes_back_after_the_senders_site_was_emptied(stack, folder, has_met_new_sender):
    site, config = Site(stack, folder), folder / "receiver/config.toml"
    fill(site, 10)
    assert site.bare("receiver").commit("scada", 3) == 0
    files = [path for name in ["kafka-groups", "revision"] for path in (folder / "receiver").rglob(f"{name}.[01]")]
    backup = {path: path.read_bytes() for path in [config, *files]}
    assert site.bare("receiver").commit("scada", 10) == 0
    site.kill("receiver")
    if has_met_new_sender:
        config.write_text(config.read_text().partition("[endpoint.kafka]")[0])
        site.start("receiver")
        fill(site, 1)
    empty_senders_site(site)
    if has_met_new_sender:
        eventually((folder / "sender/config.anchor/revision.1").exists)
        site.kill("receiver")
    for path, content in backup.items():
        path.write_bytes(content)
    site.start("receiver")
    if not has_met_new_sender:
        go_on_unvouched(site)
    assert settled(site.bare("receiver").committed, "scada") == REFUSED


@pytest.mark.parametrize("has_grown", [True, False])
def test_nor_after_the_senders_revision_has_rotted(stack, folder, has_grown):
    site = Site(stack, folder)
    fill(site, 10)
    assert site.bare("receiver").commit("scada", 3) == 0
    site.kill("receiver")
    shutil.copytree(folder / "receiver", folder / "backup")
    site.start("receiver")
    if has_grown:
        fill(site, 10)
    assert site.bare("receiver").commit("scada", 10) == 0
    for node in ["sender", "receiver"]:
        site.kill(node)
    for copy in "01":
        (folder / f"sender/config.anchor/revision.{copy}").write_bytes(b"rot" * 20)
    shutil.rmtree(folder / "receiver")
    shutil.copytree(folder / "backup", folder / "receiver")
    refused = run_scree("sender", "--config", folder / "sender/config.toml")
    assert refused.returncode != 0
    assert "reinstate --overrule" in str(refused.stderr)
    run_scree("reinstate", "--overrule", "--config", folder / "sender/config.toml").check_returncode()
    for node in ["sender", "receiver"]:
        site.start(node)
    go_on_unvouched(site)
    assert settled(site.bare("receiver").committed, "scada") == REFUSED


def test_offsets_that_were_given_up_stay_refused_beside_an_emptied_sender(stack, folder):
    site = Site(stack, folder)
    fill(site, 10)
    assert site.bare("receiver").commit("scada", 3) == 0
    site.offsets("--start-over")
    empty_senders_site(site)
    fill(site, 1)
    assert settled(site.bare("receiver").committed, "scada") == REFUSED


def test_a_commit_outlasts_its_leader_and_that_leaders_disk(stack, folder):
    site = Site(stack, folder, members=3)
    fill(site, 10, node=await_leader(site, "sender"))
    for offset in [3, 7]:
        leader = await_leader(site, "receiver")
        receiver = site.bare(leader)
        assert settled(receiver.committed, "scada") == (0, -1 if offset == 3 else 3)
        assert receiver.commit("scada", offset) == 0
        victims = [leader] if offset == 3 else site.members["receiver"]
        for node in victims:
            site.kill(node)
        shutil.rmtree(folder / leader / "data")
        for node in victims:
            site.start(node)
    assert settled(site.bare(await_leader(site, "receiver")).committed, "scada") == (0, 7)


def test_a_member_that_is_cut_off_hangs_up_so_that_its_clients_ask_another(stack, folder):
    site = Site(stack, folder, members=3)
    leader = await_leader(site, "sender")
    sender = site.bare(leader)
    for node in set(site.members["sender"]) - {leader}:
        site.kill(node)
    assert sender.produce(batch(sender.new_id(), 0, [b"x"]))[0] == KafkaError.NOT_LEADER_FOR_PARTITION
    sender.send(METADATA, 1, bytes(4))
    assert sender.answers.read() == b""


def test_a_named_group_holds_back_pruning_and_one_that_is_overtaken_is_refused(stack, folder):
    site = Site(stack, folder, stream=PRUNING | {"readers": ["scada"]})
    for _ in range(30):
        fill(site, 10, size=1000)
    receiver = site.bare("receiver")
    assert [receiver.commit("slow", 5), receiver.commit("scada", 150)] == [0, 0]
    first = eventually(lambda: fill(site, 10, size=1000) or receiver.offset_at(EARLIEST)[1])
    assert 5 < first <= 150
    assert receiver.fetch(150)[2].startswith((150).to_bytes(8))
    assert receiver.fetch(5)[0] == KafkaError.TOPIC_AUTHORIZATION_FAILED
    assert [receiver.committed("slow"), receiver.committed("scada")] == [REFUSED, (0, 150)]
    assert '"slow": offset 5, members 0, REFUSED' in site.offsets()
    assert '"slow"' not in site.offsets("--forget", "slow")


def test_a_record_says_when_it_was_accepted_and_is_found_by_that(stack, folder):
    site, times = Site(stack, folder), []
    for _ in range(3):
        times.append(time.time_ns() // 10**6)
        time.sleep(0.005)
        fill(site, 5)
        time.sleep(0.005)
    times.append(time.time_ns() // 10**6)
    receiver = site.bare("receiver")
    assert [settled(receiver.offset_at, it)[1] for it in [*times, EARLIEST, LATEST]] == [0, 5, 10, -1, 0, 15]
    accepted_us = int(re.search(rb"scree-accepted-unix-us.(\d{16})", receiver.fetch(5)[2])[1])
    assert times[1] <= accepted_us // 1000 < times[2]


def test_a_producers_deadline_header_is_the_deadline_and_no_header_passes_for_a_time(stack, folder):
    site, deadline = Site(stack, folder), b"scree-deadline-unix-us"
    sender = site.bare("sender")

    def produce(*headers):
        return sender.produce(batch(sender.new_id(), 0, [b"open 17"], headers=headers))

    assert [produce((b"a", b"1"), (name, b"1234")) for name in [deadline, deadline.upper()]] == [(0, 0), (0, 1)]
    for wrong in [
        [(deadline, b"soon")],
        [(deadline, b"-1")],
        [(deadline, b"1")] * 2,
        [(b"scree-accepted-unix-us", b"1")],
    ]:
        error, reason = produce(*wrong)
        assert (error, wrong[0][0].decode() in reason) == (KafkaError.INVALID_RECORD, True)
    with (
        pytest.raises(Exception, match="Scree's own"),
        scree.Producer(site.address("sender", API), "plant") as producer,
    ):
        producer.send(b"open 17", attributes=scree.attributes(headers=[(deadline.decode(), b"1234")]))
    lines = run_scree("read", "--json", "--at", site.address("receiver", API)).stdout.splitlines()
    assert [(it["deadline_unix_us"], it["stale"]) for it in map(json.loads, lines)] == [(1234, True)] * 2
    with site.consumer("scada") as consumer:
        headers = take(consumer, 1)[0].headers()
    assert [it for it in headers if "accepted" not in it[0]] == [("a", b"1"), (deadline.decode(), b"1234")]


def test_every_version_of_kafka_2_3_is_served_to_a_client_that_does_not_ask(stack, folder):
    site = Site(stack, folder)
    fill(site, 3)
    receiver = site.bare("receiver")
    assert settled(receiver.committed, "scada") == (0, -1)
    for version in [4, 5]:
        receiver.send(2, version, struct.pack(">ib", -1, 0) + partition(struct.pack(">iq", -1, LATEST)))
        assert receiver.about_partition(4, ">h8xqi") == (0, 3, -1, b"")
    for version in [2, 3]:
        receiver.offer_join("scada")
        assert receiver.sync("scada") == 0
        leavers = [it + struct.pack(">h", -1) for it in [receiver.member, text("stranger")]]
        receiver.send(
            13, version, text("scada") + (receiver.member if version == 2 else b"\0\0\0\2" + b"".join(leavers))
        )
        answers = b"\0\0\0\2" + leavers[0] + bytes(2) + leavers[1] + KafkaError.UNKNOWN_MEMBER_ID.to_bytes(2)
        assert receiver.answer() == bytes(6) + (answers if version == 3 else b"")
        assert receiver.leave("scada", receiver.member) == KafkaError.UNKNOWN_MEMBER_ID


def test_a_producer_is_fenced_once_its_retries_show_that_a_gap_will_stay(stack: ExitStack, folder: Path) -> None:
    site = Site(stack, folder)
    fill(site, 1)
    sender, again = site.bare("sender"), KafkaError.NOT_ENOUGH_REPLICAS
    own = sender.new_id()
    errors = [sender.produce(batch(own, sequence, [b"x"]))[0] for sequence in [2, 3, 0, 2, 3, 1, 2, 4, 5, 4]]
    assert errors == [again, again, 0, again, again, 0, 0, again, again, KafkaError.PRODUCER_FENCED]


def test_a_batch_that_waits_for_room_is_dropped_with_its_connection(stack: ExitStack, folder: Path) -> None:
    """It would land behind what the program sends in its next run."""
    site = Site(stack, folder, stream={"window_messages": 4})
    fill(site, 1)
    site.kill("r0")
    filler, gone = site.bare("sender"), site.bare("sender")
    filler.offer(batch(filler.new_id(), 0, [b"other"] * 4))
    status = ["status", "--json", "--at", site.address("sender", ADMIN)]
    eventually(lambda: json.loads(run_scree(*status).stdout)["synced_through"] == 5)
    gone.offer(batch(gone.new_id(), 0, [b"open"]))
    eventually(lambda: "window_full" in run_scree(*status).stdout)
    gone.connection.shutdown(socket.SHUT_WR)
    assert gone.answers.read() == b""
    site.start("r0")
    assert filler.receipt() == (0, 1)
    for _ in range(20):
        fill(site, 1)
        time.sleep(0.02)
    assert "open" not in run_scree("read", "--at", site.address("receiver", API)).stdout
