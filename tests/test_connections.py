"""The Python package on connections that break or crawl."""

import queue
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial

import pytest
import scree
from conftest import PATIENCE_S, eventually, issue
from scree.scree_pb2 import ReadResponse
from scripted import STREAM, Scripted, head, message

ENDPOINTS = ["sender", "receiver"]


def test_both_clients_come_back_after_a_restart_of_endpoints_that_have_tls(guarded, stack, folder):
    tls = issue(folder, "plant", "--submit", "plant", "--read")
    eventually(lambda: all("serving" in guarded.path(node, "log").read_text() for node in ENDPOINTS))
    with (
        ThreadPoolExecutor() as pool,
        closing(scree.Producer(guarded.sender_api, "plant", tls=tls)) as producer,
        scree.Reader(guarded.receiver_api, tls=tls) as reader,
    ):
        producer.send(b"before")
        assert next(reader).payload == b"before"
        for node in ENDPOINTS:
            guarded.processes[node].kill()
        output = pool.submit(next, reader)
        producer.send(b"during")
        time.sleep(1)
        for node in ENDPOINTS:
            guarded.start(stack, node)
        producer.flush(timeout=PATIENCE_S)
        assert output.result(timeout=PATIENCE_S).payload == b"during"


def trickle(source, sink, kbit_s):
    with suppress(OSError), source, sink:
        while chunk := source.recv(3200):
            time.sleep(len(chunk) / 125 / kbit_s)
            sink.sendall(chunk)


def delay(source, sink, seconds=0.5):
    """At any rate."""
    chunks = queue.SimpleQueue()

    def deliver():
        with suppress(OSError), sink:
            for due, chunk in iter(chunks.get, None):
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(chunk)

    threading.Thread(target=deliver, daemon=True).start()
    with suppress(OSError):
        while chunk := source.recv(1 << 20):
            chunks.put((time.monotonic() + seconds, chunk))
    chunks.put(None)


def line(stack, address, carry):
    """An address that leads to the given one, with `carry` each way."""
    listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))

    def serve():
        with suppress(OSError):
            while True:
                ends = listener.accept()[0], socket.create_connection(address.split(":"))
                for pair in (ends, ends[::-1]):
                    threading.Thread(target=carry, args=pair, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


@pytest.mark.parametrize(("payloads", "kbit_s"), [([bytes(1000)] * 400, 256), ([bytes(64 << 10)], 56)])
def test_both_clients_get_through_a_narrow_line(mesh, stack, payloads, kbit_s):
    carry = partial(trickle, kbit_s=kbit_s)
    mesh.send(*payloads)
    with (
        ThreadPoolExecutor() as pool,
        closing(scree.Producer(line(stack, mesh.sender_api, carry), "plant")) as producer,
        scree.Reader(line(stack, mesh.receiver_api, carry)) as reader,
    ):
        output = pool.submit(lambda: [next(reader).payload for _ in payloads])
        for payload in payloads:
            producer.send(payload)
        producer.flush(timeout=PATIENCE_S)
        assert output.result(timeout=PATIENCE_S) == payloads


def test_a_young_connection_that_is_merely_closed_does_not_lengthen_the_next_wait(stack):
    """Four are closed, and the fifth falls silent. If each had doubled the wait, that would take over 80 s."""
    server = Scripted(stack, Read=[[head(), message(ReadResponse(messages=STREAM[:1]))], *[[head()]] * 4])
    sockets, silenced = [], []

    def carry(source, sink):
        sockets.append(sink)
        with suppress(OSError), source, sink:
            while chunk := source.recv(1 << 16):
                if sink not in silenced:
                    sink.sendall(chunk)

    def await_reads(count):
        eventually(lambda: [method for method, _ in server.requests].count("Read") == count)

    with ThreadPoolExecutor() as pool, scree.Reader(line(stack, server.address, carry)) as reader:
        next(reader)
        second = pool.submit(next, reader)
        for count in range(1, 5):
            await_reads(count)
            for end in sockets.copy():
                with suppress(OSError):
                    end.shutdown(socket.SHUT_RDWR)
        await_reads(5)
        silenced += sockets
        # Sooner than the 15 s after which a silent call is given up, whatever its connection does.
        assert second.result(timeout=11.5).position == 2


def test_a_reader_keeps_a_long_line_busy(mesh, stack):
    """With HTTP/2's default window, it needs over 60 round trips."""
    payloads = [bytes(60_000)] * 200
    mesh.send(*payloads)
    with ThreadPoolExecutor() as pool, scree.Reader(line(stack, mesh.receiver_api, delay)) as reader:
        assert pool.submit(lambda: [next(reader).payload for _ in payloads]).result(timeout=40) == payloads
