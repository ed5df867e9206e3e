"""Where an exclusive reader begins, and what becomes of its confirmations."""

import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress

import grpc
import pytest
import scree
from conftest import PATIENCE_S, await_noted_as_saved, eventually, run_scree, start
from puppet import Puppet
from scree.scree_pb2 import ConfirmRequest, Mark, PollRequest, PollResponse, ReadRequest, ReadResponse
from test_connections import delay, line


class PlainReader:
    """It never renews its lease."""

    def __init__(self, stack, plant, patience_s=PATIENCE_S):
        self._patience_s = patience_s
        channel = stack.enter_context(grpc.insecure_channel(plant.receiver_api))
        self._read = channel.unary_stream(
            "/scree.v1.Receiver/Read", ReadRequest.SerializeToString, ReadResponse.FromString
        )
        self._confirm = channel.unary_unary("/scree.v1.Receiver/Confirm", ConfirmRequest.SerializeToString)

    def lease(self, **fields):
        return next(self.read(**fields))

    def read(self, **fields):
        return self._read(ReadRequest(reader="scada", exclusive=True, **fields), self._patience_s, wait_for_ready=True)

    def read_on(self, after, last):
        """Gives the mark at `last`. It asks as the library of 0.4.0 does after a crash."""
        responses = self.read(from_position=after.position + 1 if after else 1, after=after)
        assert next(responses).from_position == (after.position + 1 if after else 1)
        return next(
            Mark(position=last, digest=it.digest) for r in responses for it in r.messages if it.position == last
        )

    def confirm(self, **fields):
        return self._confirm.future(ConfirmRequest(reader="scada", **fields), PATIENCE_S).code()


def send(plant, count):
    await_listener(plant.sender_api)
    with scree.Producer(plant.sender_api, scree.dated_name("desk")) as producer:
        for _ in range(count):
            producer.send(b"open")


def await_listener(address):
    with grpc.insecure_channel(address, [("grpc.initial_reconnect_backoff_ms", 100)]) as channel:
        channel.unary_unary("/grpc.health.v1.Health/Check")(b"", PATIENCE_S, wait_for_ready=True)


def gateway(plant, **options):
    await_listener(plant.receiver_api)
    return scree.Reader(plant.receiver_api, name="scada", exclusive=True, **options)


def kill(plant, node):
    plant.processes[node].kill()
    plant.processes[node].wait()


def first_position(plant, **options):
    with gateway(plant, **options) as reader:
        return next(reader).position


def reset(plant):
    assert run_scree("reset-reader", "scada", "--at", plant.receiver_api).returncode == 0


def test_a_displaced_holder_begins_after_what_is_done_or_is_refused(plant, stack):
    send(plant, 9)
    plain = PlainReader(stack, plant)
    first = plain.lease(from_position=1).fencing_token
    assert plain.confirm(position=2, fencing_token=first) == grpc.StatusCode.OK
    assert plain.lease(from_position=1).from_position == 3
    assert plain.confirm(position=9, fencing_token=first) == grpc.StatusCode.ABORTED
    with pytest.raises(grpc.RpcError, match="done_through"):
        plain.lease(from_position=10, fencing_token=first)
    assert plain.lease(from_position=10, fencing_token=first, done_through=0).from_position == 3
    assert plain.lease(from_position=10, fencing_token=first, done_through=5).from_position == 6


@pytest.mark.parametrize("is_rust", [False, True])
def test_a_standby_opens_the_connection_for_its_renewals_while_it_waits(plant, stack, is_rust):
    def carry(source, sink):
        directions.append(source)
        delay(source, sink, seconds=0)

    send(plant, 1)
    next(stack.enter_context(gateway(plant)))
    directions, address = [], line(stack, plant.receiver_api, carry)
    if is_rust:
        Puppet(stack, address)
    else:
        standby = stack.enter_context(scree.Reader(address, name="scada", exclusive=True))
        threading.Thread(target=list, args=[standby], daemon=True).start()
    eventually(lambda: len(directions) == 4)


@pytest.mark.parametrize("is_rust", [False, True])
def test_an_idle_holder_keeps_its_lease_however_often_its_calls_end(plant, stack, is_rust):
    def carry(source, sink):
        sockets.append(source)
        delay(source, sink, seconds=0)

    send(plant, 1)
    sockets, address, turns = [], line(stack, plant.receiver_api, carry), []
    if is_rust:
        Puppet(stack, address, "--follow").carry_out()
    else:
        next(holder := stack.enter_context(scree.Reader(address, name="scada", exclusive=True)))
        threading.Thread(target=list, args=[holder], daemon=True).start()
    threading.Thread(target=turns.extend, args=[stack.enter_context(gateway(plant))], daemon=True).start()
    for _ in range(4):
        for each in sockets.copy():
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
        time.sleep(1.1)
    assert turns == []


def test_only_the_last_holder_keeps_its_place_through_a_restart(plant, stack):
    send(plant, 9)
    plain = PlainReader(stack, plant)
    displaced, last = (plain.lease(from_position=1).fencing_token for _ in range(2))
    kill(plant, "receiver")
    plant.start(stack, "receiver")
    again = plain.lease(from_position=8, fencing_token=last, done_through=0)
    assert (again.from_position, again.fencing_token > last) == (8, True)
    codes = [plain.confirm(position=3, fencing_token=token).name for token in (displaced, "f" + last[1:], "x", last)]
    assert codes == ["ABORTED", "ABORTED", "ABORTED", "OK"]
    kill(plant, "receiver")
    plant.start(stack, "receiver")
    assert plain.lease(from_position=8, fencing_token=displaced, done_through=0).from_position == 4


def test_a_confirmation_outlasts_the_data_folder_although_the_sender_never_heard_of_it(plant, stack):
    send(plant, 3)
    with gateway(plant) as holder:
        next(holder)
        kill(plant, "r0")
        holder.confirm("scada", next(holder).position)
    kill(plant, "receiver")
    shutil.rmtree(plant.path("receiver", "data"))
    for node in ["receiver", "r0"]:
        plant.start(stack, node)
    assert first_position(plant) == 3


def test_after_the_anchors_record_is_lost_nobody_repeats_without_an_operator(plant, stack):
    send(plant, 3)
    with gateway(plant) as holder:
        holder.confirm("scada", next(holder).position)
    kill(plant, "receiver")
    for copy in ["readers.0", "readers.1"]:
        next(plant.path("receiver", "").rglob(copy)).write_bytes(b"rot")
    plant.start(stack, "receiver")
    with pytest.raises(scree.Refused, match="to 3 may have been confirmed"):
        first_position(plant)
    send(plant, 1)
    assert first_position(plant, from_position=4) == 4
    reset(plant)
    assert first_position(plant) <= 2


def test_a_standby_is_refused_after_a_rollback_until_the_name_is_reset(plant, stack, folder):
    ends = ["sender", "receiver"]
    send(plant, 2)
    for node in ends:
        kill(plant, node)
        shutil.copytree(plant.path(node, "data"), folder / f"{node}.backup")
        plant.start(stack, node)
    send(plant, 2)
    await_noted_as_saved(plant.path("sender", ""), 4)
    for node in ends:
        kill(plant, node)
        shutil.rmtree(plant.path(node, "data"))
        shutil.move(folder / f"{node}.backup", plant.path(node, "data"))
    for node in ends:
        plant.start(stack, node)
    eventually(lambda: "has stopped" in run_scree("status", "--at", plant.sender_admin).stdout)
    kill(plant, "sender")
    assert run_scree("reinstate", "--overrule", "--config", plant.path("sender", "config.toml")).returncode == 0
    plant.start(stack, "sender")
    send(plant, 3)
    for _ in range(2):
        with pytest.raises(scree.Refused, match="rolled back"):
            first_position(plant)
        kill(plant, "receiver")
        plant.start(stack, "receiver")
        send(plant, 1)
    reset(plant)
    assert first_position(plant) == 1
    kill(plant, "sender")
    plant.start(stack, "sender")
    send(plant, 1)
    assert first_position(plant) == 1


def test_a_standby_may_confirm_what_it_had_done_before_it_began(plant):
    send(plant, 3)
    with gateway(plant) as holder:
        next(holder)
        with gateway(plant, after=holder.mark) as standby:
            standby.confirm("scada", 1)
            with pytest.raises(scree.Refused, match="an exclusive reader holds this name"):
                standby.confirm("scada", 2)
    assert first_position(plant) == 2


def test_work_that_was_fenced_is_not_confirmed_under_the_next_lease(plant, stack):
    """The first batch of the new lease has that position too, but the program has not had it again."""
    program = """
import os, signal, sys, scree
reader = scree.Reader(sys.argv[1], name="scada", exclusive=True)
print([next(reader).position for _ in range(3)], flush=True)
os.kill(os.getpid(), signal.SIGSTOP)
print(next(reader).position, flush=True)
try:
    reader.confirm("scada", 3)
except scree.Displaced:
    print("displaced", next(reader).position, flush=True)
"""
    send(plant, 9)
    first = start(stack, [sys.executable, "-c", program, plant.receiver_api], stdout=subprocess.PIPE, text=True)
    stack.callback(first.kill)
    assert first.stdout.readline() == "[1, 2, 3]\n"
    assert first_position(plant) == 1
    first.send_signal(signal.SIGCONT)
    assert first.stdout.read() == "1\ndisplaced 2\n"


def test_heartbeats_do_not_wait_behind_messages(plant):
    send(plant, 3)
    beats = []
    with scree.Reader(plant.receiver_api, on_heartbeat=beats.append) as reader:
        next(reader)
        for is_alive, sign in [(True, signal.SIGSTOP), (False, signal.SIGCONT), (True, signal.SIGCONT)]:
            eventually(lambda is_alive=is_alive: beats and scree.is_sender_alive(beats[-1]) == is_alive)
            plant.processes["sender"].send_signal(sign)


def test_an_exit_in_the_heartbeats_callback_ends_the_iteration(plant):
    with gateway(plant, on_heartbeat=lambda _: sys.exit("enough")) as reader:
        rescue = threading.Timer(PATIENCE_S, reader.close)
        rescue.start()
        with pytest.raises(SystemExit, match="enough"):
            next(reader)
        rescue.cancel()


# See journal/bugs/restored-receiver-has-two-holders.md.
UNSEEN = pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="nobody who is left knows of the takeover")


@pytest.mark.parametrize(
    ("position", "is_cut_off", "renews"),
    [(2, False, False), (0, False, False), (0, True, True), pytest.param(0, True, False, marks=UNSEEN)],
)
def test_a_receiver_that_is_restored_on_an_idle_stream_takes_nobody_for_the_holder(
    plant, stack, folder, position, is_cut_off, renews
):
    send(plant, 9)
    plain, disk = PlainReader(stack, plant), plant.path("receiver", "")
    displaced = plain.lease(from_position=1).fencing_token
    eventually(lambda: run_scree("status", "--at", plant.sender_admin).returncode == 0)
    plant.processes["receiver"].send_signal(signal.SIGSTOP)
    shutil.copytree(disk, folder / "snapshot")
    plant.processes["receiver"].send_signal(signal.SIGCONT)
    if is_cut_off:
        kill(plant, "r0")
    successor = plain.lease(from_position=1).fencing_token
    assert plain.confirm(position=position, fencing_token=successor) == grpc.StatusCode.OK
    # Two round trips, which the confirmation's copy is ahead of.
    assert is_cut_off or [run_scree("status", "--at", plant.sender_admin).returncode for _ in range(2)] == [0, 0]
    kill(plant, "receiver")
    shutil.rmtree(disk)
    shutil.move(folder / "snapshot", disk)
    for node in ["receiver", "r0"] if is_cut_off else ["receiver"]:
        plant.start(stack, node)
    await_listener(plant.receiver_api)
    if renews:
        # No disk knows of the takeover, so only the successor's next renewal shows it.
        eventually(lambda: PlainReader(stack, plant).confirm(fencing_token=successor) == grpc.StatusCode.ABORTED)
    with pytest.raises(grpc.RpcError, match=f"{position + 1} to 9 may have been confirmed"):
        PlainReader(stack, plant).lease(from_position=9, fencing_token=displaced, done_through=0)


def test_poll_gives_no_confirmation_that_it_does_not_know(plant, stack):
    send(plant, 2)
    assert run_scree("confirm", "--as", "scada", "2", "--at", plant.receiver_api).returncode == 0
    for node in ["r0", "receiver"]:
        kill(plant, node)
    plant.start(stack, "receiver")
    await_listener(plant.receiver_api)
    channel = stack.enter_context(grpc.insecure_channel(plant.receiver_api))
    poll = channel.unary_unary("/scree.v1.Receiver/Poll", PollRequest.SerializeToString, PollResponse.FromString)
    assert poll.future(PollRequest(reader="scada"), wait_for_ready=True).code() == grpc.StatusCode.UNAVAILABLE
    plant.start(stack, "r0")
    eventually(lambda: poll.future(PollRequest(reader="scada")).code() == grpc.StatusCode.OK)
    assert poll(PollRequest(reader="scada")).confirmed_through == 2


def test_a_lone_gateway_that_gives_only_its_mark_goes_on_after_crashes(plant, stack):
    send(plant, 9)
    plain, mark = PlainReader(stack, plant), None
    for last in (2, 5, 7):
        mark = plain.read_on(mark, last)
    assert plain.confirm(position=7, after=mark, done_earlier=True) == grpc.StatusCode.OK


def test_a_displaced_gateway_that_gives_only_its_mark_skips_nothing(plant, stack):
    send(plant, 9)
    plain = PlainReader(stack, plant)
    *displaced, _ = (plain.read_on(None, last) for last in (5, 5, 2))
    for mark in displaced:
        with pytest.raises(grpc.RpcError, match="done_through"):
            plain.read_on(mark, 9)


def test_a_standby_needs_nothing_that_was_confirmed_and_then_lost(plant, stack):
    ends = ["sender", "receiver"]
    for node in ends:
        kill(plant, node)
        config = plant.path(node, "config.toml")
        lines = [line for line in config.read_text().splitlines(True) if not line.startswith("segment_bytes")]
        config.write_text("".join(lines).replace("\nreaders =", "\nsegment_bytes = 16384\nreaders ="))
        plant.start(stack, node)
    await_listener(plant.sender_api)
    with scree.Producer(plant.sender_api, "desk") as producer:
        for word in [b"DECAY"] * 4 + [b"sound"] * 8:
            producer.submit(word * 2000).position()
    with gateway(plant) as holder:
        next(holder)
        old_mark = holder.mark
        holder.confirm("scada", [next(holder).position for _ in range(10)][-1])

    def sealed(node: str) -> bytes:
        return b"".join(file.read_bytes() for file in plant.path(node, "data").rglob("*.log"))

    eventually(lambda: all(sealed(node).count(b"DECAY" * 2000) == 4 for node in ends))
    for node in ends:
        kill(plant, node)
    for node in ends:
        for file in plant.path(node, "data").rglob("*.log"):
            file.write_bytes(file.read_bytes().replace(b"DECAY", b"decay"))
        for file in plant.path(node, "data").glob("*.parity"):
            file.unlink()
        plant.start(stack, node)
    await_listener(plant.receiver_api)
    with scree.Reader(plant.receiver_api) as reader, pytest.raises(scree.Refused, match="DATA_LOSS"):
        next(reader)
    assert first_position(plant, after=old_mark) == 12


def censor(stack, address, word):
    """Gives the address of a proxy that ends each connection just before that word."""
    host, port = address.split(":")
    listener = stack.enter_context(socket.create_server((host, 0)))

    def carry(source, sink):
        with suppress(OSError), source:
            while (chunk := source.recv(1 << 16)) and word not in chunk:
                sink.sendall(chunk)
            sink.sendall(chunk.partition(word)[0])
            sink.shutdown(socket.SHUT_RDWR)

    def accept():
        with suppress(OSError):
            while pair := [listener.accept()[0], socket.create_connection((host, port))]:
                for ends in (pair, pair[::-1]):
                    threading.Thread(target=carry, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    stack.callback(listener.shutdown, socket.SHUT_RDWR)
    return f"{host}:{listener.getsockname()[1]}"


@pytest.mark.parametrize("is_command", [False, True])
def test_a_holder_whose_reads_die_lets_the_standby_take_over(plant, stack, is_command):
    address = censor(stack, plant.receiver_api, b"too large")
    send(plant, 1)
    if is_command:
        Puppet(stack, address, "--follow").carry_out()
    else:
        next(holder := stack.enter_context(scree.Reader(address, name="scada", exclusive=True)))
        threading.Thread(target=list, args=[holder], daemon=True).start()
    with scree.Producer(plant.sender_api, "desk") as producer:
        producer.send(b"too large")
    assert PlainReader(stack, plant).lease(from_position=1).from_position == 1 + is_command


@pytest.mark.xfail(raises=grpc.RpcError, strict=True, reason="journal/bugs/earlier-gateways-stop-at-the-new-leases.md")
def test_a_lone_gateway_that_gives_no_done_through_goes_on_after_two_crashes(plant, stack):
    """These are the requests of the library of 0.4.0 without a mark, if each crash comes before the confirmation."""
    send(plant, 9)
    plain = PlainReader(stack, plant)
    assert [plain.lease(from_position=start).from_position for start in (1, 3, 6)] == [1, 3, 6]
