"""A reader begins with the oldest message, now, or at a time."""

import json
import subprocess
import time
from datetime import UTC, datetime, timedelta

import pytest
import scree
from conftest import PROGRAMS, eventually, run_scree
from conftest import start as start_process
from streams_site import Sites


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
    sites = Sites(stack, folder, segment_bytes=16 << 10, keep_bytes=1 << 16).start_all()
    early = reader(sites, "oldest")
    eventually(lambda: send(sites, *[b"x" * 20_000] * 5) or "no longer kept" in read(sites, "1").stderr)
    assert next(early).position > 1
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
