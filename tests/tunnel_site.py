"""A pair of tunnels, and the programs at their two ends."""

import os
import select
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE_S, PROGRAMS, start

PATIENT = ["--max-delay", "120"]


class Tunnel:
    def __init__(self, stack, mesh, *options, name="rtu", host="127.0.0.1", server_host="127.0.0.1", wrapper=()):
        self.stack, self.processes, self.wrapper = stack, {}, wrapper
        self.server = stack.enter_context(socket.create_server((server_host, 0), backlog=512))
        self.server.settimeout(PATIENCE_S)
        target = f"{host}:{self.server.getsockname()[1]}"
        sides = {
            "listen": ["127.0.0.1:0", "--at", mesh.sender_api, "--send", "control", "--read", "results"],
            "connect": [target, "--at", mesh.receiver_api, "--send", "results", "--read", "control"],
        }
        self.commands = {side: [name, f"--{side}", *words, *options] for side, words in sides.items()}
        for side in sides:
            self.start(side)

    def start(self, side):
        command = [*self.wrapper, PROGRAMS / "scree", "tunnel", *self.commands[side]]
        process = self.processes[side] = start(self.stack, command, stdout=subprocess.PIPE, text=True)
        self.stack.callback(process.kill)
        line = process.stdout.readline()
        assert "is ready" in line
        if side == "listen":
            self.port = int(line.rpartition(":")[2])

    def dial(self):
        return self.stack.enter_context(socket.create_connection(("127.0.0.1", self.port), PATIENCE_S))

    def join(self):
        near, far = self.dial(), self.stack.enter_context(self.server.accept()[0])
        far.settimeout(PATIENCE_S)
        return near, far

    def check_service(self):
        pair = self.join()
        assert exchange(pair, [1000, 1000])


def write_all(writer, data):
    writer.sendall(data)
    writer.shutdown(socket.SHUT_WR)


def read_all(reader):
    return b"".join(iter(lambda: reader.recv(1 << 20), b""))


def exchange(pair, sizes):
    data = [os.urandom(size) for size in sizes]
    with ThreadPoolExecutor(4) as threads:
        writes = threads.map(write_all, pair, data)
        return list(threads.map(read_all, pair)) == data[::-1] and not any(writes)


def expect_reset(*ends):
    """And not one byte more."""
    for end in ends:
        with pytest.raises(ConnectionResetError):
            end.recv(1)


def fill(writer):
    """Writes until that has been pushed back for a second."""
    written, piece = bytearray(), os.urandom(1 << 16)
    while select.select([], [writer], [], 1)[1]:
        written += piece[: writer.send(piece)]
        assert len(written) < 64 << 20, "it is not pushed back"
    return written
