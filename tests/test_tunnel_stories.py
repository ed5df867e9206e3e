"""Programs see through a tunnel what they see over plain TCP. TUNNEL_SEEDS=FIRST:LAST plays other seeds."""

import fcntl
import itertools
import os
import random
import re
import select
import socket
import struct
import termios
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pytest
import scree
from conftest import PATIENCE_S, eventually
from streams_site import STREAMS
from tunnel_site import PATIENT, Tunnel, read_all

SEEDS = range(*map(int, os.environ.get("TUNNEL_SEEDS", "0:40").split(":")))
SIDE_BY_SIDE = 40
SIOCATMARK = 0x8905
RELAYS = ["r0", "r2"]


@dataclass
class Lines:
    """One program's part. It writes and reads at the same time."""

    writes: list[tuple[float, bytes, int]]
    first_read_s: float
    read_bytes: int
    ending: str = "follows"


def draw(seed):
    dice = random.Random(seed)

    def lines():
        sizes = [dice.choice([1, 8, 300, 2049, 20_000, 150_000]) for _ in range(dice.randrange(5))]
        writes = [(dice.choice([0, 0, 0.01, 0.3]), dice.randbytes(size), 0) for size in sizes]
        if dice.random() < 0.3:
            writes.insert(dice.randint(0, len(writes)), (0, b"!", socket.MSG_OOB))
        return Lines(writes, dice.choice([0, 0, 1]), dice.choice([500, 1 << 16]))

    story = [lines(), lines()]
    leader, follower = dice.sample(story, 2)
    leader.ending = dice.choice(["half-closes", "closes", "aborts", "leaves input unread", "half-closes and aborts"])
    if leader.ending == "half-closes":
        follower.ending = dice.choice(["half-closes", "answers"])
    if leader.ending == "leaves input unread":
        follower.writes.append((0, b"ticket", 0))
    return story


def ask(end, question):
    return struct.unpack("i", fcntl.ioctl(end, question, bytes(4)))[0]


def write(end, lines):
    for pause_s, data, flags in lines.writes:
        time.sleep(pause_s)
        end.sendall(data, flags)
    if lines.ending == "half-closes":
        end.shutdown(socket.SHUT_WR)


def read(end, lines, wanted):
    """What came, which of it was urgent, and how it ended."""
    time.sleep(lines.first_read_s)
    got, urgent, poller = b"", [], select.poll()
    poller.register(end, select.POLLIN)
    try:
        while len(got) < wanted:
            assert poller.poll(PATIENCE_S * 1000)
            urgent += [len(got)] * ask(end, SIOCATMARK)
            if not (more := end.recv(min(lines.read_bytes, wanted - len(got)))):
                return len(got), zlib.crc32(got), urgent, "end"
            got += more
    except ConnectionResetError:
        return len(got), zlib.crc32(got), urgent, "reset"
    return len(got), zlib.crc32(got), urgent, "enough"


def act(end, lines, other):
    is_waiting = lines.ending in ("follows", "answers", "half-closes")
    offered = sum(len(data) for _, data, _ in other.writes)
    wanted = 1 << 30 if is_waiting else offered - (lines.ending == "leaves input unread")
    with end, ThreadPoolExecutor(1) as writer:
        written = writer.submit(write, end, lines)
        seen = read(end, lines, wanted)
        written.result()
        if lines.ending == "answers":
            end.sendall(b"done")
        if lines.ending == "half-closes and aborts":
            end.shutdown(socket.SHUT_WR)
        if lines.ending == "leaves input unread":
            end.recv(1, socket.MSG_PEEK)
        # A reset drops what the kernel has not yet got rid of, with or without a tunnel.
        while not is_waiting and ask(end, termios.TIOCOUTQ):
            time.sleep(0.001)
        if "aborts" in lines.ending:
            end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    return seen


def play(server, port, seeds):
    """All call before any is accepted, so a story meets its own other half only if the order holds."""
    stories, actors = [draw(seed) for seed in seeds], []
    with ThreadPoolExecutor(2 * len(stories)) as threads:
        for story in stories:
            end = socket.socket()
            end.setsockopt(socket.SOL_SOCKET, socket.SO_OOBINLINE, 1)
            end.settimeout(PATIENCE_S)
            end.connect(("127.0.0.1", port))
            actors.append(threads.submit(act, end, *story))
        for story in stories:
            end = server.accept()[0]
            end.settimeout(PATIENCE_S)
            actors.append(threads.submit(act, end, *story[::-1]))
        return {seed: [actor.result() for actor in actors[index :: len(seeds)]] for index, seed in enumerate(seeds)}


@pytest.mark.parametrize("line", ["wide", "narrow", "interrupted"])
@pytest.mark.timeout(120 + 10 * len(SEEDS))
def test_seeded_stories(stack, make_mesh, line):
    mesh = make_mesh(streams=STREAMS)
    tunnel = Tunnel(stack, mesh, *PATIENT, host="localhost")
    tunnel.server.setsockopt(socket.SOL_SOCKET, socket.SO_OOBINLINE, 1)
    if line == "narrow":
        mesh.inject("line", nodes=["sender"], mbit_s=8)

    def interrupt():
        for do in ["pause", "resume"] * 2 * (line == "interrupted"):
            mesh.inject(do, nodes=RELAYS)
            time.sleep(0.7)

    for first in range(0, len(SEEDS), SIDE_BY_SIDE):
        seeds = SEEDS[first : first + SIDE_BY_SIDE]
        expected = play(tunnel.server, tunnel.server.getsockname()[1], seeds)
        with ThreadPoolExecutor(1) as thread:
            outages = thread.submit(interrupt)
            assert play(tunnel.server, tunnel.port, seeds) == expected
            outages.result()


def test_commands_on_successive_connections_keep_their_order_through_an_outage(stack, make_mesh):
    """There are more than a tunnel has places."""
    mesh = make_mesh(streams=STREAMS)
    tunnel, commands = Tunnel(stack, mesh, *PATIENT, host="localhost"), [b"%d" % number for number in range(400)]
    tunnel.check_service()
    mesh.inject("pause", nodes=RELAYS)
    for command in commands:
        with socket.create_connection(("127.0.0.1", tunnel.port)) as end:
            end.sendall(command)
    mesh.inject("resume", nodes=RELAYS)
    for command in commands:
        with tunnel.server.accept()[0] as end:
            assert read_all(end) == command


def test_a_slow_reader_gets_all_although_the_writers_socket_is_long_gone(stack, make_mesh):
    """The writer's kernel would answer a keepalive with such a reset, a minute after its close."""
    writer, reader = Tunnel(stack, make_mesh(streams=STREAMS), *PATIENT).join()
    writer.sendall(data := os.urandom(1_000_000))
    writer.shutdown(socket.SHUT_WR)
    eventually(lambda: ask(writer, termios.TIOCOUTQ) == 0)
    writer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    writer.close()
    time.sleep(1)
    assert read_all(reader) == data


def test_an_answer_reaches_a_program_that_is_still_writing_when_the_other_closes(stack, make_mesh):
    client, server = Tunnel(stack, make_mesh(streams=STREAMS), *PATIENT).join()

    def refuse():
        with server:
            server.recv(1)
            server.sendall(b"too large")

    with ThreadPoolExecutor(1) as thread, pytest.raises(ConnectionError):
        thread.submit(refuse)
        while True:
            client.sendall(bytes(1 << 16))
    assert client.recv(100) == b"too large"


def test_commands_of_several_connections_keep_their_order_while_the_line_is_full(stack, make_mesh):
    mesh = make_mesh(streams=STREAMS)
    tunnel = Tunnel(stack, mesh, *PATIENT)
    (reports, _), (first, _), (second, _) = [tunnel.join() for _ in range(3)]
    mesh.inject("pause", nodes=RELAYS)
    for end in [reports] * 100 + [first] * 30:
        end.sendall(b"voltage")
        time.sleep(0.005)
    commands = [b"command %d" % number for number in range(5)]
    for end, command in zip([first, second, first, None, second], commands):
        (end or tunnel.dial()).sendall(command)
        time.sleep(0.5)
    mesh.inject("resume", nodes=RELAYS)

    def carried():
        payloads = [it.payload for it in scree.Reader(mesh.receiver_api, stream="control", stop_at_end=True)]
        found = re.findall(rb"command \d", b"".join(payloads))
        return len(found) == len(commands) and found

    assert eventually(carried) == commands


def test_a_burst_of_callers_reaches_a_target_with_a_short_backlog(stack, make_mesh):
    """With the kernel's own repeats, each three would take a second."""
    tunnel = Tunnel(stack, make_mesh(streams=STREAMS), "--max-delay", "30")
    tunnel.server.listen(1)
    for number in range(200):
        tunnel.dial().sendall(b"%d" % number)
    for number in range(200):
        time.sleep(0.002)
        assert stack.enter_context(tunnel.server.accept()[0]).recv(9) == b"%d" % number


def test_callers_are_as_old_as_their_own_wait_although_the_kernels_queue_is_never_empty(stack, make_mesh):
    tunnel, ends_at = Tunnel(stack, make_mesh(streams=STREAMS), "--max-delay", "15"), time.monotonic() + 20
    tunnel.check_service()
    for number in itertools.takewhile(lambda _: time.monotonic() < ends_at, itertools.count()):
        with socket.create_connection(("127.0.0.1", tunnel.port)) as end:
            end.sendall(b"%d" % number)
        if number >= 700:
            with tunnel.server.accept()[0] as end:
                assert read_all(end) == b"%d" % (number - 700)
