"""A reader begins with the oldest message, now, or at a time."""

import json
import os
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from pathlib import Path

import grpc
import pytest
import scree
from conftest import PATIENCE_S, PROGRAMS, eventually, run_scree
from conftest import start as start_process
from kafka_site import ADMIN, API, Site, partition
from scree.scree_pb2 import LocateRequest, LocateResponse
from streams_site import Sites
from test_kafka_clients import await_leader
from test_kafka_protocol import LATEST, PASSING, fill


def send(sites, *payloads):
    with scree.Producer(sites.sender_api, scree.dated_name("desk"), stream="control") as producer:
        for payload in payloads:
            producer.submit(payload).position()


def reader(sites, start, **options):
    return sites.stack.enter_context(scree.Reader(sites.receiver_api, stream="control", start=start, **options))


def read(sites, start, *options):
    return run_scree("read", "--at", sites.receiver_api, "--stream", "control", "--from", start, *options)


def a_moment():
    """Times of acceptance are exact to a millisecond."""
    time.sleep(0.005)
    moment = datetime.now(UTC)
    time.sleep(0.005)
    return moment


def test_each_start_is_where_it_says_also_through_a_restart(stack, folder):
    sites = Sites(stack, folder).start_all()
    on_empty = [reader(sites, start) for start in ["oldest", "now", a_moment()]]
    send(sites, b"a", b"b")
    moment = a_moment()
    send(sites, b"c")
    later = [reader(sites, start) for start in ["oldest", moment, "now", moment + timedelta(days=1)]]
    assert [it.position for it in later] == [1, 3, 4, 4]
    printed = [read(sites, start).stdout for start in ["oldest", moment.isoformat(), "now", "2"]]
    assert printed == ["a\nb\nc\n", "c\n", "", "b\nc\n"]
    send(sites, b"d")
    sites.kill("receiver")
    sites.start("receiver")
    assert b"".join(next(it).payload for it in on_empty + later) == b"aaaacdd"
    with pytest.raises(ValueError, match="zone"):
        reader(sites, moment.replace(tzinfo=None))


def test_the_oldest_follows_pruning_and_needs_no_sender(stack, folder):
    sites = Sites(stack, folder, segment_bytes=16 << 10, keep_bytes=1 << 16, readers=["scada"]).start_all()
    send(sites, *[b"x" * 20_000] * 12)
    early = reader(sites, "oldest")
    run_scree("confirm", "--at", sites.receiver_api, "--stream", "control", "--as", "scada", "6").check_returncode()
    eventually(lambda: send(sites, b"x") or "no longer kept" in read(sites, "1").stderr)
    assert 1 < next(early).position <= 7
    send(sites, b"last")
    sites.kill("sender")
    for start in ["oldest", "2001-01-01T00:00:00Z"]:
        eventually(lambda start=start: read(sites, start, "--allow-behind").stdout.endswith("x\nlast\n"))


def test_a_named_reader_skips_nothing_that_it_has_not_confirmed(stack, folder):
    sites = Sites(stack, folder, readers=["scada"]).start_all()
    send(sites, b"a", b"b", b"c")
    with pytest.raises(scree.Refused, match="give it the name"):
        reader(sites, "now").confirm("scada", 3)
    first = reader(sites, "now", name="scada")
    first.confirm("scada", next(first).position)
    held_back = read(sites, a_moment().isoformat(), "--as", "scada")
    assert held_back.stdout == "b\nc\n" and "has yet to confirm" in held_back.stderr
    assert read(sites, "oldest", "--as", "scada").stdout == "a\nb\nc\n"
    assert next(reader(sites, "now", name="scada", exclusive=True)).payload == b"b"


def test_heartbeats_do_not_keep_a_start_from_being_found_across_a_long_round_trip(stack, mesh):
    mesh.send(b"open")
    mesh.inject("shape", links="all", delay_ms=100)
    mesh.inject("pause", nodes=["sender"])
    words = ["read", "--at", mesh.receiver_api, "--from", "2001-01-01T00:00:00Z", "--follow", "--heartbeats", "--json"]
    lines = start_process(stack, [PROGRAMS / "scree", *words], stdout=subprocess.PIPE).stdout
    lines.readline()
    mesh.inject("resume", nodes=["sender"])
    eventually(lambda: json.loads(lines.readline()).get("position") == 1)


def test_the_oldest_never_follows_pruning_beyond_what_was_there(stack: ExitStack, folder: Path) -> None:
    sites = Sites(stack, folder, segment_bytes=16 << 10, keep_bytes=1 << 16).start_all()
    on_empty = reader(sites, "oldest")
    send(sites, b"a")
    later = reader(sites, "oldest")
    eventually(lambda: send(sites, *[b"x" * 20_000] * 5) or "no longer kept" in read(sites, "2").stderr)
    for it in [on_empty, later]:
        with pytest.raises(scree.Refused, match="no longer kept"):
            next(it)


def test_a_named_start_that_allows_being_behind_is_refused_without_a_sender(stack: ExitStack, folder: Path) -> None:
    sites = Sites(stack, folder, readers=["scada"]).start_all()
    send(sites, b"a")
    for node in ["sender", "receiver"]:
        sites.kill(node)
    sites.start("receiver")
    eventually(lambda: read(sites, "oldest", "--allow-behind").stdout == "a\n")
    assert "give it a position" in read(sites, "oldest", "--allow-behind", "--as", "scada").stderr


def test_a_named_reader_begins_by_itself_after_a_rollback(stack: ExitStack, folder: Path) -> None:
    site = Site(stack, folder, stream={"readers": ["scada"]})
    fill(site, 2)
    site.copy_data("data", "backup")
    fill(site, 5)
    site.roll_back("backup")
    fill(site, 2)
    for position in [1, 4]:
        with scree.Reader(site.addresses("receiver", API), start="now", name="scada") as named:
            assert [next(named).position for _ in range(position, 5)] == list(range(position, 5))
            named.confirm("scada", 3)


def begin_everywhere(site: Site, monkeypatch: pytest.MonkeyPatch) -> Callable[[], set[int | str]]:
    """Returns once readers of "now" have connected. Its result gives their first positions, or their errors."""
    address, has_begun, wait = site.addresses("receiver", API), threading.Event(), scree._reader.wait
    eventually(lambda: "cannot reach" not in run_scree("read", "--at", address, "--allow-behind").stderr)
    monkeypatch.setattr(scree._reader, "wait", lambda pending: has_begun.set() or wait(pending))
    pool = ThreadPoolExecutor()
    site.stack.callback(pool.shutdown, wait=False)
    library = pool.submit(lambda: next(site.stack.enter_context(scree.Reader(address, start="now"))).position)
    words = [PROGRAMS / "scree", "read", "--at", address, "--from", "now", "--follow", "--heartbeats", "--json"]
    command = start_process(site.stack, words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert command.stdout.readline() and has_begun.wait(PATIENCE_S)

    def outcomes() -> set[int | str]:
        positions = (json.loads(line).get("position") for line in command.stdout)
        printed = next(filter(None, positions), None) or command.stderr.read()
        error = library.exception(PATIENCE_S)
        both = [printed, str(error) if error else library.result()]
        return {"refused" if "cannot tell which" in str(it) else it for it in both}

    return outcomes


def restart(site: Site, end: str, *lost: str) -> None:
    for node in site.members[end]:
        site.kill(node)
    for node in site.members[end]:
        for name in lost:
            shutil.rmtree(site.folder / node / name)
        site.start(node)


def accept(site: Site, count: int) -> None:
    producer = scree.Producer(site.addresses("sender", API), "desk", after=scree.Bookmark())
    site.stack.callback(producer.close)
    for _ in range(count):
        producer.send(b"open")
    status = ["status", "--json", "--at", site.addresses("sender", ADMIN)]
    eventually(lambda: json.loads(run_scree(*status).stdout or "{}").get("synced_through") == 3 + count)


@pytest.mark.parametrize(
    ("members", "before", "after"),
    [
        *((1, before, after) for before in ["", "receiver", "disk"] for after in ["", "receiver", "sender"]),
        (1, "receiver", "receiver sender"),
        (3, "", ""),
        (3, "receiver", "receiver"),
    ],
)
def test_now_is_when_the_reader_began_whatever_restarts_in_an_outage(
    stack: ExitStack, folder: Path, monkeypatch: pytest.MonkeyPatch, members: int, before: str, after: str
) -> None:
    site = Site(stack, folder, members)
    fill(site, 3, node=await_leader(site, "sender"))
    await_leader(site, "sender")
    site.kill("r0")
    if before:
        restart(site, "receiver", *["data"] * (before == "disk"))
    outcomes = begin_everywhere(site, monkeypatch)
    accept(site, 10)
    for end in after.split():
        restart(site, end)
    site.start("r0")
    assert outcomes() == {4}


def test_nor_is_it_moved_by_what_is_saved_before_the_first_question_arrives(stack: ExitStack, folder: Path) -> None:
    site = Site(stack, folder)
    fill(site, 3)
    with grpc.insecure_channel(site.addresses("receiver", API)) as channel:
        call = channel.unary_unary(
            "/scree.v1.Receiver/Locate", LocateRequest.SerializeToString, LocateResponse.FromString
        )
        stamp = call(LocateRequest(start=LocateRequest.NOW, wants_only_stamp=True), wait_for_ready=True).stamp
        fill(site, 3)
        assert call(LocateRequest(start=LocateRequest.NOW, stamp=stamp)).from_position == 4
        assert call(LocateRequest(start=LocateRequest.NOW)).from_position == 7
        # A restarted receiver has only the stamp and the times of acceptance to go by.
        restart(site, "receiver")
        site.bare("receiver")
        for earlier in [stamp, b""]:
            with pytest.raises(grpc.RpcError, match="cannot tell which"):
                call(LocateRequest(start=LocateRequest.NOW, stamp=earlier, age_us=10**9), wait_for_ready=True)


def test_a_receiver_that_knows_nothing_of_the_past_refuses_those_who_asked_before_it_heard(
    stack: ExitStack, folder: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    site = Site(stack, folder, stream={"readers": ["scada"]})
    await_leader(site, "sender")
    site.kill("receiver")
    shutil.copytree(folder / "receiver", folder / "copy")
    site.start("receiver")
    fill(site, 3)
    run_scree("confirm", "--at", site.addresses("receiver", API), "--as", "scada", "2").check_returncode()
    sender = ["status", "--json", "--at", site.addresses("sender", ADMIN)]
    eventually(lambda: json.loads(run_scree(*sender).stdout)["confirmed_through"] == 2)
    for node in ["r0", "receiver"]:
        site.kill(node)
    shutil.rmtree(folder / "receiver")
    (folder / "copy").rename(folder / "receiver")
    site.start("receiver")
    outcomes = begin_everywhere(site, monkeypatch)
    accept(site, 10)
    site.start("r0")
    assert outcomes() == {"refused"}
    with grpc.insecure_channel(site.addresses("receiver", API)) as channel:
        call = channel.unary_unary(
            "/scree.v1.Receiver/Locate", LocateRequest.SerializeToString, LocateResponse.FromString
        )
        eventually(
            lambda: (
                run_scree("read", "--at", site.addresses("receiver", API), "--as", "scada", "--from", "oldest").stdout
            )
        )
        assert 1 <= call(LocateRequest(start=LocateRequest.NOW, reader="scada", age_us=10**9)).from_position <= 3


def test_but_not_a_reader_of_the_oldest_if_all_that_is_pruned_is_older(stack: ExitStack, folder: Path) -> None:
    site = Site(stack, folder, stream={"segment_bytes": 16 << 10, "keep_bytes": 1 << 16})
    await_leader(site, "sender")
    site.kill("receiver")
    shutil.copytree(folder / "receiver", folder / "copy")
    site.start("receiver")
    status = ["status", "--json", "--at", site.addresses("sender", ADMIN)]
    eventually(lambda: fill(site, 10, size=1000) or json.loads(run_scree(*status).stdout)["pruned_through"])
    for node in ["r0", "receiver"]:
        site.kill(node)
    shutil.rmtree(folder / "receiver")
    (folder / "copy").rename(folder / "receiver")
    site.start("receiver")
    with grpc.insecure_channel(site.addresses("receiver", API)) as channel:
        call = channel.unary_unary(
            "/scree.v1.Receiver/Locate", LocateRequest.SerializeToString, LocateResponse.FromString
        )
        stamp = call(LocateRequest(start=LocateRequest.OLDEST, wants_only_stamp=True), wait_for_ready=True).stamp
        site.start("r0")
        assert call(LocateRequest(start=LocateRequest.OLDEST, stamp=stamp), PATIENCE_S).from_position > 1


def test_kafkas_latest_offset_is_that_of_the_first_question(stack: ExitStack, folder: Path) -> None:
    site = Site(stack, folder)
    fill(site, 3)
    site.kill("r0")
    restart(site, "receiver")
    consumer = site.bare("receiver")
    accept(site, 10)
    assert consumer.offset_at(LATEST)[0] in PASSING
    consumer.send(2, 1, (-1).to_bytes(4, signed=True) + partition(LATEST.to_bytes(8, signed=True)))
    site.start("r0")
    assert consumer.about_partition(0, ">h8xq")[:2] == (0, 3)


def test_a_time_that_is_yet_to_come_is_like_now_in_an_outage_too(stack: ExitStack, folder: Path) -> None:
    site = Site(stack, folder)
    fill(site, 3)
    site.kill("r0")
    restart(site, "receiver")
    with grpc.insecure_channel(site.addresses("receiver", API)) as channel:
        call = channel.unary_unary(
            "/scree.v1.Receiver/Locate", LocateRequest.SerializeToString, LocateResponse.FromString
        )
        later = {"start": LocateRequest.TIME, "unix_us": time.time_ns() // 1000 + 3600 * 10**6}
        stamp = call(LocateRequest(**later, wants_only_stamp=True), wait_for_ready=True).stamp
        accept(site, 10)
        site.start("r0")
        assert call(LocateRequest(**later, stamp=stamp), PATIENCE_S).from_position == 4


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/readers-starts.md")
def test_a_kafka_consumer_that_reconnects_is_told_the_end_of_its_first_question(stack: ExitStack, folder: Path) -> None:
    """Nothing in its second question shows that it is a repeat."""
    site = Site(stack, folder)
    fill(site, 3)
    site.kill("r0")
    site.bare("receiver").send(2, 1, (-1).to_bytes(4, signed=True) + partition(LATEST.to_bytes(8, signed=True)))
    restart(site, "receiver")
    site.start("r0")
    fill(site, 10)
    if site.bare("receiver").offset_at(LATEST) != (0, 3):
        pytest.fail("it begins behind what was sent since")


@pytest.mark.skipif(os.geteuid() != 0, reason="the script cuts a link in namespaces of its own")
def test_describe_names_no_end_short_of_what_was_read_from_a_lost_machine():
    script = Path(__file__).parent / "mended/describe-after-a-lost-machine.py"
    subprocess.run([sys.executable, script], env=os.environ | {"BIN_DIR": str(PROGRAMS)}, check=True)
