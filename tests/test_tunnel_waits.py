"""A busy line resets nobody, no byte is delivered late, and nobody waits at a tunnel for ever."""

import ctypes
import fcntl
import os
import select
import socket
import struct
import subprocess
import sys
import termios
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest
import scree
from conftest import PATIENCE_S, PROGRAMS, Mesh, eventually, start
from streams_site import STREAMS, Sites
from tunnel_site import PATIENT, Tunnel, expect_reset, fill, read_all, write_all

RELAYS = ["r0", "r2"]
SO_ATTACH_FILTER = 26


def read_until_reset(end):
    got = b""
    with pytest.raises(ConnectionResetError):
        while more := end.recv(1 << 20):
            got += more
    return got


def test_many_writers_on_a_narrow_line_are_pushed_back_and_a_command_passes_them(stack, make_mesh):
    mesh = make_mesh(streams=STREAMS)
    tunnel = Tunnel(stack, mesh, "--max-delay", "10")
    (desk, plant), *pairs = [tunnel.join() for _ in range(201)]
    mesh.inject("line", nodes=["sender"], mbit_s=2)
    data = os.urandom(16_000)
    for writer, _ in pairs:
        write_all(writer, data)
    desk.sendall(b"open")
    assert plant.recv(9) == b"open"
    assert sum(len(reader.recv(1 << 16, socket.MSG_PEEK)) for _, reader in pairs if has_news(reader)) < 100 * len(data)
    assert all(read_all(reader) == data for _, reader in pairs)


def has_news(end):
    return bool(select.select([end], [], [], 0)[0])


def test_outages_add_up_for_bytes_that_wait_behind_a_full_window(stack, make_mesh):
    """Each outage is shorter than the limit, and so is each byte's own trip."""
    mesh = make_mesh(streams=STREAMS)
    tunnel = Tunnel(stack, mesh)
    writer, reader = tunnel.join()
    written = fill(writer)
    for do, seconds in [("pause", 4), ("resume", 3), ("pause", 4), ("resume", 0)]:
        mesh.inject(do, nodes=RELAYS)
        time.sleep(seconds)
    got = read_until_reset(reader)
    assert written.startswith(got) and got != written


def test_a_slow_connect_counts_towards_the_age(stack, make_mesh):
    """The outage and the connect are each shorter than the limit."""
    mesh = make_mesh(streams=STREAMS)
    tunnel = Tunnel(stack, mesh)
    tunnel.check_service()
    tunnel.server.listen(0)
    stack.enter_context(socket.create_connection(tunnel.server.getsockname()))
    mesh.inject("pause", nodes=RELAYS)
    (near := tunnel.dial()).sendall(b"open")
    time.sleep(3)
    mesh.inject("resume", nodes=RELAYS)
    time.sleep(2.5)
    tunnel.server.accept()[0].close()
    expect_reset(near)
    assert not select.select([tunnel.server], [], [], 3)[0]


def test_a_vanished_program_gives_up_its_place(stack, folder):
    near, far = Tunnel(stack, Sites(stack, folder).start_all()).join()
    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    near.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(drop_all)))
    far.sendall(b"breaker 17 is open")
    expect_reset(far)


def test_a_program_that_only_writes_to_one_that_has_gone_is_reset(stack, folder):
    near, far = Tunnel(stack, Sites(stack, folder).start_all()).join()
    fill(far)
    far.close()
    with pytest.raises(ConnectionError):
        while True:
            near.sendall(bytes(1 << 16))


def test_a_tunnel_that_starts_in_an_outage_holds_no_caller(stack, folder):
    sites = Sites(stack, folder).start_all()
    sites.kill("r0")
    address = ("127.0.0.1", sites.first_port + 9)
    options = [
        "--listen",
        f"127.0.0.1:{address[1]}",
        "--at",
        sites.sender_api,
        "--send",
        "control",
        "--read",
        "results",
    ]
    start(stack, [PROGRAMS / "scree", "tunnel", "rtu", *options])
    time.sleep(3)
    with pytest.raises(ConnectionError), socket.create_connection(address, PATIENCE_S) as caller:
        caller.recv(1)


class Impostor:
    """Speaks as the listening tunnel, to a real one that connects."""

    RUN = 77

    def __init__(self, stack, folder):
        sites = Sites(stack, folder).start_all()
        self.server = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        options = ["--connect", f"127.0.0.1:{self.server.getsockname()[1]}", "--at", sites.receiver_api, *PATIENT]
        command = [PROGRAMS / "scree", "tunnel", "rtu", *options, "--send", "results", "--read", "control"]
        self.log = folder / "tunnel.log"
        start(stack, command, stdout=subprocess.DEVNULL, stderr=stack.enter_context(self.log.open("w")))
        greeting = next(stack.enter_context(closing(scree.Reader(sites.sender_api, stream="results")))).payload
        _, self.far_run, _, self.far_time = struct.unpack_from("<BQBq", greeting)
        producer = scree.Producer(sites.sender_api, "tunnel.rtu.listen-1", stream="control")
        self.producer = stack.enter_context(closing(producer))

    def send(self, body, ahead_s=0):
        far_time = self.far_time + ahead_s * 1_000_000
        self.producer.send(struct.pack("<BQBQqBq", 2, self.RUN, 1, self.far_run, 0, 1, far_time) + body)

    def send_part(self, part, ahead_s=0):
        self.send(struct.pack("<BQQ", 1, 5, 0) + part, ahead_s)


def test_a_tunnel_whose_clock_has_stood_still_delivers_nothing_of_unknown_age(stack, folder):
    impostor = Impostor(stack, folder)
    impostor.send(struct.pack("<BI", 0, 120_000))
    impostor.send_part(b"\0")
    far = stack.enter_context(impostor.server.accept()[0])
    impostor.send_part(struct.pack("<BI5s", 1, 5, b"fresh"))
    assert far.recv(9) == b"fresh"
    impostor.send_part(struct.pack("<BI5s", 1, 5, b"stale"), ahead_s=3600)
    expect_reset(far)


def test_a_tunnel_of_another_version_is_refused_in_clear_words(stack, folder):
    impostor = Impostor(stack, folder)
    impostor.producer.send(struct.pack("<BQBqBI", 1, impostor.RUN, 0, 0, 0, 5000))
    eventually(lambda: "run one release at both sites" in impostor.log.read_text())


def test_a_silent_address_of_the_target_does_not_hide_the_next(stack, folder):
    hosts = folder / "hosts"
    hosts.write_text("127.0.0.2 rtu.test\n127.0.0.3 rtu.test\n127.0.0.1 localhost\n")
    wrapper = ["unshare", "-rm", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', hosts]
    look_up = "from socket import *; print(*(it[4][0] for it in getaddrinfo('rtu.test', 1, type=SOCK_STREAM)))"
    silent, live = subprocess.check_output([*wrapper, sys.executable, "-c", look_up], text=True).split()
    tunnel = Tunnel(stack, Sites(stack, folder).start_all(), host="rtu.test", server_host=live, wrapper=wrapper)
    deaf = stack.enter_context(socket.create_server((silent, tunnel.server.getsockname()[1]), backlog=0))
    stack.enter_context(socket.create_connection(deaf.getsockname()))
    for _ in range(3):
        tunnel.check_service()


def test_a_caller_is_served_beside_connections_that_keep_the_line_full_of_commands(stack, make_mesh):
    mesh = make_mesh(streams=STREAMS)
    tunnel, is_over = Tunnel(stack, mesh, "--max-delay", "20"), threading.Event()
    pairs = [tunnel.join() for _ in range(60)]
    mesh.inject("line", nodes=["sender"], mbit_s=1)

    def chat(near, far):
        while not is_over.is_set():
            near.sendall(bytes(1500))
            far.recv(1)
            while has_news(far):
                far.recv(1500)

    with ThreadPoolExecutor(len(pairs)) as threads, ExitStack() as ending:
        ending.callback(is_over.set)
        chats = threads.map(chat, *zip(*pairs))
        time.sleep(2)
        tunnel.check_service()
    assert not any(chats)


def test_a_command_behind_many_short_writes_is_not_delivered_late(
    stack: ExitStack, make_mesh: Callable[..., Mesh]
) -> None:
    """The line needs 16 s for the others. They do not compress, and each is short enough for a command."""
    mesh = make_mesh(streams=STREAMS)
    tunnel = Tunnel(stack, mesh, "--max-delay", "8")
    (desk, plant), *pairs = [tunnel.join() for _ in range(251)]
    mesh.inject("line", nodes=["sender"], mbit_s=0.25)
    for writer, _ in pairs:
        writer.sendall(os.urandom(2000))
    desk.sendall(b"open")
    with suppress(ConnectionResetError):
        plant.recv(9)
    # The command keeps its place. So it is late unless it is given up, or those before it are.
    expect_reset(pairs[-1][1])


def test_a_slow_reader_that_acknowledges_gets_all_from_a_program_that_has_closed(
    stack: ExitStack, folder: Path
) -> None:
    near, far = Tunnel(stack, Sites(stack, folder).start_all()).join()
    far.sendall(data := os.urandom(400_000))
    # Its own kernel would drop the rest at the first acknowledgement.
    eventually(lambda: fcntl.ioctl(far, termios.TIOCOUTQ, bytes(4)) == bytes(4))
    far.close()
    got = b""
    for _ in range(8):
        got += near.recv(1000)
        near.sendall(b"ack")
        time.sleep(1)
    while len(got) < len(data):
        got += near.recv(1 << 16) or pytest.fail("it has ended early")
    assert got == data
