"""Clients beside proxies, pruning, outages and endpoints that cannot serve."""

import itertools
import os
import select
import signal
import socket
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import grpc
import pytest
import scree
from conftest import PATIENCE_S, PROGRAMS, PlainMesh, eventually, run_scree, start
from either import PYTHON, RUST, assert_fails, both_clients
from scree.scree_pb2 import ReadRequest, ReadResponse, Refusal, SubmitRequest, SubmitResponse
from scripted import Scripted, head, message, saved, status, trailers

# The wall clock is three days ahead once the file FLAG is there.
LEAPING = b"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK_REALTIME && access(FLAG, F_OK) == 0) time->tv_sec += 3 * 86400L;
    return result;
}
"""


@pytest.fixture
def pruning(stack, folder):
    """A running mesh that keeps next to nothing once scada has confirmed it."""
    mesh = PlainMesh(folder)
    for node in ["receiver", "sender"]:
        config = mesh.path(node, "config.toml")
        lines = [line for line in config.read_text().splitlines() if not line.startswith("segment_bytes")]
        readers = ["scada"] if node == "receiver" else []
        limits = f"readers = {readers}\nsegment_bytes = 65536\nkeep_bytes = 200000"
        config.write_text("\n".join(lines).replace("readers = []", limits))
        mesh.start(stack, node)
    mesh.start(stack, "r0")
    eventually(lambda: '"running"' in run_scree("status", "--json", "--at", mesh.sender_admin).stdout)
    return mesh


def prune(mesh):
    """Returns the last position, which is confirmed."""
    with scree.Producer(mesh.sender_api, "filler") as filler:
        end = max(filler.submit(bytes(60_000)).position(PATIENCE_S) for _ in range(30))
    assert run_scree("confirm", "--as", "scada", "--at", mesh.receiver_api, str(end)).returncode == 0
    eventually(lambda: "no longer kept" in run_scree("read", "--from", str(end - 20), "--at", mesh.receiver_api).stderr)
    return end


def submitted(server):
    return [SubmitRequest.FromString(request) for method, request in server.requests if method == "Submit"]


def test_a_start_after_the_confirmation_needs_no_pruned_mark(pruning, stack):
    producer = stack.enter_context(scree.Producer(pruning.sender_api, "desk"))
    producer.send(b"open")
    with scree.Reader(pruning.receiver_api) as first:
        next(first)
    end = prune(pruning)
    producer.send(b"close")
    with scree.Reader(pruning.receiver_api, end + 1, after=first.mark, name="scada", exclusive=True) as reader:
        assert next(reader).payload == b"close"


def test_a_resume_with_tickets_gets_through_pruned_repeats(pruning, stack):
    def produce(count):
        with scree.Producer(pruning.sender_api, "desk", after=scree.Bookmark(), unsaved_max=5) as producer:
            return [producer.submit(b"%d" % n, PATIENCE_S) for n in range(count)][-1].position(PATIENCE_S)

    produce(30)
    end = prune(pruning)
    eventually(lambda: not any(pruning.path("sender", "data").glob(f"{1:020}-*")))
    restart_sender(pruning, stack, lost=["checksums.0", "checksums.1"])
    assert produce(31) == end + 1


def test_other_content_under_a_pruned_number_is_refused_without_a_bookmark(pruning, stack):
    channel = stack.enter_context(grpc.insecure_channel(pruning.sender_api))
    submit = channel.stream_stream("/scree.v1.Sender/Submit", SubmitRequest.SerializeToString)
    with scree.Producer(pruning.sender_api, "desk") as producer:
        producer.send(b"open 1")
        producer.send(b"open 2")
    prune(pruning)
    eventually(lambda: not any(pruning.path("sender", "data").glob(f"{1:020}-*")))
    with pytest.raises(grpc.RpcError, match="ALREADY_EXISTS"):
        list(submit(iter([SubmitRequest(producer="desk", first_seq=2, payloads=[b"close 2"])]), PATIENCE_S))


def restart_sender(mesh, stack, lost=()):
    mesh.processes["sender"].kill()
    mesh.processes["sender"].wait()
    for name in lost:
        (mesh.path("sender", "data") / name).unlink()
    mesh.start(stack, "sender")
    eventually(lambda: '"running"' in run_scree("status", "--json", "--at", mesh.sender_admin).stdout)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_producer_that_waits_for_each_message_resumes_after_pruning(pruning, stack, restarts):
    def produce(after, last, word=b"open"):
        with scree.Producer(pruning.sender_api, "desk", after=after) as producer:
            for number in range(after.seq + 1, last + 1):
                producer.submit(b"%s %d" % (word, number)).position(PATIENCE_S)
        return producer.bookmark

    stored = produce(scree.Bookmark(), 3)
    produce(stored, 20)
    prune(pruning)
    eventually(lambda: not any(pruning.path("sender", "data").glob(f"{1:020}-*")))
    if restarts:
        restart_sender(pruning, stack)
    with pytest.raises(scree.Refused, match="ALREADY_EXISTS"):
        produce(stored, 4, b"close")
    assert produce(stored, 22).seq == 22


def test_tickets_that_cannot_be_verified_fail_in_the_end(stack):
    refusal = Refusal(reason=Refusal.UNVERIFIABLE, next_seq=2)
    answer = SubmitResponse(accepted_through=5, saved_through=5, verified_through=0, refusal=refusal)
    server = Scripted(stack, Submit=[[head(), saved(0)], [message(answer)]])
    send = RUST.start(stack, "send", server.address, "--positions", "--patience", "1000")
    send.stdin.write("open\n")
    assert send.wait(PATIENCE_S) == 1


def test_a_resumed_send_bears_a_pause_in_its_input_after_pruning(pruning, stack):
    with scree.Producer(pruning.sender_api, "desk") as producer:
        producer.send(b"open")
        producer.send(b"close")
    prune(pruning)
    eventually(lambda: not any(pruning.path("sender", "data").glob(f"{1:020}-*")))
    restart_sender(pruning, stack, lost=["checksums.0", "checksums.1"])
    send = RUST.start(stack, "send", pruning.sender_api, "--resume", "desk", "--positions")
    send.stdin.write("open\n")
    time.sleep(12)
    positions, _ = send.communicate("close\ntrip\n", PATIENCE_S)
    assert (send.returncode, len(positions.split())) == (0, 3)


def test_send_gives_up_on_positions_that_never_come(stack):
    assert_fails(RUST.run("send", Scripted(stack).address, "--positions", "--patience", "1"), "gave up")


def test_send_can_be_terminated_while_nobody_takes_its_positions(plant, stack):
    send = RUST.start(stack, "send", plant.sender_api, "--positions")
    stack.callback(send.kill)
    send.stdin.write("open\n" * 30_000)
    eventually(lambda: run_scree("read", "--at", plant.receiver_api, "--from", "30000").stdout)
    time.sleep(0.5)
    send.terminate()
    assert send.wait(PATIENCE_S) == 1


def test_a_name_that_is_taken_later_is_noticed(plant, stack):
    late = scree.Producer(plant.sender_api, "desk")
    stack.callback(late.close)
    with scree.Producer(plant.sender_api, "desk") as early:
        early.flush(early.send(b"open"))
        early.send(b"close")
    with pytest.raises(scree.Error, match="already has"):
        late.submit(b"open").position(PATIENCE_S)


@both_clients
def test_status_ok_without_a_position_is_no_end(stack, client):
    assert client.run("read", Scripted(stack, Read=[status(0)] * 3).address).stdout == "1\n2\n3\n"


class Cutting(Scripted):
    """It cuts a call that has more than ten messages in one request."""

    def _reply(self, h2, call, method, request):
        if method == "Submit" and len(SubmitRequest.FromString(request).payloads) > 10:
            return trailers(14)(h2, call)
        if method == "Submit" and (opening := SubmitRequest.FromString(request)).HasField("after"):
            return [step(h2, call) for step in (head(), saved(opening.after.seq))]
        return super()._reply(h2, call, method, request)


@both_clients
def test_a_producer_that_is_cut_before_any_answer_sends_less(stack, client):
    command = client.command("send", Cutting(stack).address)
    subprocess.run(command, input=b"open\n" * 200, timeout=PATIENCE_S, check=True)


def test_a_deadline_counts_although_the_sender_is_catching_up(stack):
    refusals = [[head(), saved(0, refusal=Refusal(reason=Refusal.CATCHING_UP))]] * 100_000
    server = Scripted(stack, Submit=refusals)
    send = RUST.start(stack, "send", server.address, "--valid-for", "1")
    send.stdin.write("open\n")
    send.stdin.close()
    tries = len(server.requests)
    eventually(lambda: len(server.requests) > tries + 20)
    caught_up_at = time.time()
    del refusals[1:]
    assert send.wait(PATIENCE_S) == 0
    assert submitted(server)[-1].attributes[0].deadline_unix_us < (caught_up_at + 1) * 1e6


@pytest.mark.parametrize("obstacle", ["outage", "pause"])
def test_a_deadline_counts_while_its_line_waits_in_the_pipe(plant, stack, obstacle):
    command = [PROGRAMS / "scree", "send", "--to", plant.sender_api, "--valid-for", "2"]
    send = start(stack, command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    assert b"sending" in send.stderr.readline()
    held = plant.processes["r0"] if obstacle == "outage" else send
    held.send_signal(signal.SIGSTOP)
    os.waitpid(held.pid, os.WUNTRACED)
    count = 0
    while select.select([], [send.stdin], [], 2)[1]:
        count += send.stdin.write(b"open\n" * 800) // 5
    resumed_at = time.time()
    held.send_signal(signal.SIGCONT)
    send.stdin.close()
    assert send.wait(PATIENCE_S) == 0
    deadlines = [it.attributes.deadline_unix_us for it in scree.Reader(plant.receiver_api, stop_at_end=True)]
    assert len(deadlines) == count and max(deadlines) < (resumed_at + 1.9) * 1e6


@pytest.mark.parametrize("label", ["night shift", "$SHIFT", ""])
def test_the_hint_to_resume_survives_a_shell(plant, label):
    send = f"echo open | {PROGRAMS / 'scree'} send --to {plant.sender_api}"
    first = subprocess.run(f"{send} --label '{label}'", shell=True, capture_output=True, text=True, check=True)
    subprocess.run(f"{send} {first.stderr.split('`')[1]}", shell=True, check=True)
    assert len(list(scree.Reader(plant.receiver_api, stop_at_end=True))) == 1


def test_clients_prefer_the_endpoint_that_is_admitted(plant, stack, folder):
    stray = PlainMesh(folder / "stray")
    both = f"{plant.sender_api},{stray.sender_api}"
    with scree.Producer(both, "desk") as running:
        running.submit(b"open").position(PATIENCE_S)
        stray.start(stack, "sender")
        eventually(lambda: "catching_up" in run_scree("status", "--json", "--at", stray.sender_admin).stdout)
        assert [client.run("send", both).returncode for client in [RUST, PYTHON] * 3] == [0] * 6
        running.submit(b"close").position(PATIENCE_S)


def test_the_api_prefers_http2(guarded, folder):
    eventually(lambda: "serving" in guarded.path("sender", "log").read_text())
    context = ssl.create_default_context(cafile=folder / "ca.crt")
    context.set_alpn_protocols(["http/1.1", "h2"])
    host, port = guarded.sender_api.split(":")
    with context.wrap_socket(socket.create_connection((host, port)), server_hostname=host) as line:
        assert line.selected_alpn_protocol() == "h2"


def test_send_waits_on_a_non_blocking_pipe(stack):
    server, (far, near) = Scripted(stack), os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    send = start(stack, RUST.command("send", server.address), stdin=far)
    os.close(far)
    for count in [1, 2]:
        os.write(near, b"open\n")
        eventually(lambda count=count: sum(len(it.payloads) for it in submitted(server)) == count)
    os.close(near)
    assert send.wait(PATIENCE_S) == 0


def test_a_send_that_has_had_no_answer_leaves_its_input(stack, folder):
    catching_up = Scripted(stack, Submit=[[head(), saved(0, refusal=Refusal(reason=Refusal.CATCHING_UP))]] * 100_000)
    (folder / "commands").write_text("open\n")
    with (folder / "commands").open("rb", buffering=0) as commands:
        for address in ["127.0.0.1:1", catching_up.address]:
            command = RUST.command("send", address, "--patience", "1")
            assert subprocess.run(command, stdin=commands, timeout=PATIENCE_S, check=False).returncode == 1
        assert commands.tell() == 0


class Stalled(Scripted):
    """It saves nothing, and cuts the first call after twenty messages."""

    calls = last_seq = 0

    def _reply(self, h2, call, method, request):
        if method != "Submit":
            return super()._reply(h2, call, method, request)
        request = SubmitRequest.FromString(request)
        self.calls += request.HasField("after")
        self.last_seq = request.first_seq + len(request.payloads) - 1
        if self.calls == 1 and self.last_seq == 20:
            return trailers(14)(h2, call)
        return [step(h2, call) for step in (head(), saved(0)) if request.HasField("after")]


@both_clients
def test_a_cut_holds_no_messages_back_for_as_long_as_nothing_is_saved(stack, client):
    server = Stalled(stack)
    client.start(stack, "send", server.address).stdin.write("open\n" * 20)
    eventually(lambda: (server.calls, server.last_seq) == (2, 20))


def test_no_call_waits_for_ever_on_an_endpoint_that_is_silent_behind_a_proxy(stack):
    cases = itertools.product([RUST, PYTHON], ["send", "read"], [[], [head()]])
    runs = [(client.run, verb, Scripted(stack, Submit=[mute], Read=[mute]).address) for client, verb, mute in cases]
    with ThreadPoolExecutor(len(runs)) as pool:
        assert list(pool.map(lambda run: run[0](*run[1:]).returncode, runs)) == [0] * len(runs)


def test_idle_calls_get_keepalives_if_they_ask(plant, stack):
    sender, receiver = (stack.enter_context(grpc.insecure_channel(at)) for at in [plant.sender_api, plant.receiver_api])
    options, is_over = {"timeout": PATIENCE_S, "metadata": [("scree-keepalive", "1")]}, threading.Event()
    stack.callback(is_over.set)
    submit = sender.stream_stream("/scree.v1.Sender/Submit", None, SubmitResponse.FromString)
    read = receiver.unary_stream("/scree.v1.Receiver/Read", ReadRequest.SerializeToString, ReadResponse.FromString)
    requests = itertools.chain([SubmitRequest(producer="desk").SerializeToString()], iter(is_over.wait, True))
    for call in [submit(requests, **options), read(ReadRequest(from_position=1), **options)]:
        assert any(response.is_keepalive for response in call)


@both_clients
def test_a_receiver_without_poll_ends_no_reader(stack, client):
    server = Scripted(stack, Read=[[head()]], Poll=[status(12)] * 1000)
    if client is RUST:
        client.start(stack, "read", server.address, "--follow", "--heartbeats")
    else:
        reader = stack.enter_context(scree.Reader(server.address, on_heartbeat=print))
        threading.Thread(target=list, args=[reader], daemon=True).start()
    eventually(lambda: [method for method, _ in server.requests].count("Poll") > 3)


def test_a_timeout_does_not_blame_a_sender_that_has_come_back(plant: PlainMesh, stack: ExitStack) -> None:
    producer = stack.enter_context(closing(scree.Producer(plant.sender_api, "desk")))
    producer.submit(b"close").position(PATIENCE_S)
    plant.processes["sender"].kill()
    plant.processes["sender"].wait()
    eventually(lambda: producer.obstacle)
    plant.start(stack, "sender")
    eventually(lambda: not producer.obstacle)


def test_a_message_that_the_sender_would_refuse_leaves_its_producer_alive(plant: PlainMesh) -> None:
    with scree.Producer(plant.sender_api, "desk") as producer:
        with pytest.raises(scree.Refused, match="Scree's own"):
            producer.send(b"open", attributes=scree.attributes(headers=[("scree-accepted-unix-us", b"1")]))
        assert producer.submit(b"close").position(PATIENCE_S) == 1


@pytest.mark.parametrize("fate", ["is revoked", "has expired"])
def test_a_client_ends_once_its_own_certificate_is_turned_away(
    guarded: PlainMesh, stack: ExitStack, folder: Path, fate: str
) -> None:
    ahead, words = folder / "ahead", ["access", "issue", "scada", "--dir", folder, "--read", "--days", "1"]
    subprocess.run(
        ["cc", "-shared", "-fPIC", f'-DFLAG="{ahead}"', "-xc", "-", "-o", folder / "clock.so"],
        input=LEAPING,
        check=True,
    )
    leaping = os.environ | {"LD_PRELOAD": str(folder / "clock.so")}
    serial, config = run_scree(*words).stdout.split()[1], guarded.path("receiver", "config.toml")
    tls = ["--ca", folder / "ca.crt", "--cert", folder / "scada.crt", "--key", folder / "scada.key"]
    command = [PROGRAMS / "scree", "read", "--at", guarded.receiver_api, *tls]
    eventually(lambda: subprocess.run(command, check=False).returncode == 0)
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    read = start(stack, [*command, "--follow", "--json", "--heartbeats"], env=leaping, **pipes)
    assert read.stdout.readline()
    guarded.processes["receiver"].kill()
    guarded.processes["receiver"].wait()
    if fate == "is revoked":
        config.write_text(f'{config.read_text()}revoked = ["{serial}"]\n')
    else:
        ahead.touch()
    start(stack, guarded.command("receiver"), env=leaping)
    assert f"this client's certificate {fate}" in read.communicate(timeout=PATIENCE_S)[1]
    assert read.returncode == 1
