"""Relays that abuse the calls which carry the membership log and the roll calls. It shares no code with the product."""

import asyncio
import collections
import contextlib
import dataclasses
import itertools
import multiprocessing
import random
import socket
import struct
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from blake3 import blake3
from nacl.signing import SigningKey

MAGIC = b"\0fleet\0\x01"
ASK, HAS, BLOCK, ROLL_CALL, REPLY = range(5)
SIGNATURE_BYTES, POSITION_BYTES, DIGEST_BYTES = 64, 20, 32
HAS_NOTHING = bytes(36)
# The highest version, serial and counts, and then markup up to a report's greatest length.
BOAST = (b"\xff" * 22 + b"<script>\x1b[2J\n" * 9)[:128]
# With one key for each, 400 replies last from one routine roll call of 600 relays to the next.
DRIP_GAP_S = 1
# A node has so many places for callers, and one reply holds a place for a little longer than this.
PLACES, PLACE_S = 128, 9.5


@dataclasses.dataclass(frozen=True)
class Node:
    name: str
    index: int
    host: str
    port: int


def sized(body: bytes) -> bytes:
    return struct.pack("<I", len(body)) + body


def message(kind: int, body: bytes) -> bytes:
    return sized(bytes([kind]) + body)


def sign(key: SigningKey, tag: str, body: bytes) -> bytes:
    return key.sign(sized(f"scree 1 {tag}".encode()) + body).signature


def round_of(roll_call: bytes) -> int:
    return int.from_bytes(roll_call[4 + DIGEST_BYTES :][:8], "little")


def blocks(file: bytes) -> Iterator[bytes]:
    rest, head = file.split(b"\n", 1)[1], POSITION_BYTES + DIGEST_BYTES + 1
    while rest:
        length = head + 4 + struct.unpack_from("<I", rest, head)[0] + SIGNATURE_BYTES
        yield rest[:length]
        rest = rest[length:]


class Callees:
    """Answers the calls to the gang, in a process of its own. It passes nothing on, and refuses links."""

    def __init__(self, nodes: list[Node]) -> None:
        self.is_pleading, self.roll_calls, self.round = multiprocessing.Event(), multiprocessing.Queue(), 0
        multiprocessing.Process(target=lambda: asyncio.run(self.listen(nodes)), daemon=True).start()

    async def listen(self, nodes: list[Node]) -> None:
        servers = [await asyncio.start_server(self.answer, node.host, node.port) for node in nodes]
        await servers[0].serve_forever()

    async def answer(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError, EOFError), contextlib.closing(writer):
            is_gossip = await reader.readexactly(len(MAGIC)) == MAGIC
            while is_gossip:
                body = await reader.readexactly(*struct.unpack("<I", await reader.readexactly(4)))
                if body[0] == ROLL_CALL and round_of(body[1:]) > self.round:
                    self.round = round_of(body[1:])
                    self.roll_calls.put(body[1:-SIGNATURE_BYTES])
                elif body[0] == ASK:
                    writer.write(message(HAS, self.claim(body[5:]) + b"\1"))

    def claim(self, callers: bytes) -> bytes:
        """Whatever the caller has, unless it pleads or lacks the roll call."""
        log, callers_round = struct.unpack_from(f"<{POSITION_BYTES}sQ", callers)
        if self.is_pleading.is_set():
            return random.choice([log, bytes(POSITION_BYTES)]) + bytes(12) + sized(random.randbytes(4))
        return log + HAS_NOTHING[POSITION_BYTES:] if callers_round > self.round else callers


class Gang:
    """Each attack yields its pauses. The first victim is the sender, and `logs` are the files published so far."""

    def __init__(self, keys: dict[Node, SigningKey], victims: list[Node], dead: Node, logs: list[bytes]) -> None:
        self.keys, self.victims, self.dead, self.logs = keys, victims, dead, logs
        self.callees = Callees([*keys])
        self.roll_call = b""
        self.calls = 0
        self.sockets: collections.deque[socket.socket] = collections.deque()

    @contextlib.contextmanager
    def attacking(self, name: str, round_min: int) -> Iterator[None]:
        """Begins once such a roll call has come."""
        while round_of(self.roll_call) < round_min:
            self.roll_call = self.callees.roll_calls.get(timeout=30)
        self.calls, is_over = 0, threading.Event()
        with ThreadPoolExecutor() as pool:
            attack = pool.submit(any, map(is_over.wait, getattr(self, name)()))
            try:
                yield
            finally:
                is_over.set()
                self.callees.is_pleading.clear()
            attack.result()

    def quiet(self) -> Iterator[float]:
        yield 0

    def plead(self) -> Iterator[float]:
        """Claims to have nothing, feigns progress, and asks to be called."""
        self.callees.is_pleading.set()
        for node in itertools.cycle(self.keys):
            self.call(node.host, random.choice(self.victims), message(ASK, struct.pack("<I", node.index) + HAS_NOTHING))
            yield 0.0005

    def drip(self) -> Iterator[float]:
        """Gives out its true replies one at a time, since each is news to the whole mesh."""
        for node, key in self.keys.items():
            self.call(node.host, random.choice(self.victims), self.reply(node, key))
            yield DRIP_GAP_S

    def forge(self) -> Iterator[float]:
        """Signs blocks, roll calls and a dead relay's reply with each of its keys, and replays old logs."""
        for node, key in itertools.cycle(self.keys.items()):
            for forgery in self.forgeries(node, key):
                for victim in [self.victims[0], random.choice(self.victims)]:
                    self.call(node.host, victim, forgery)
                yield 0.0005

    def crowd(self) -> Iterator[float]:
        """Takes the sender's places for callers, each with a true reply, and has strangers push out the rest."""
        sender, members = self.victims[0], iter(self.keys.items())
        while True:
            with contextlib.ExitStack() as places:
                renewal_at = time.monotonic() + PLACE_S
                for node, key in itertools.islice(members, PLACES):
                    places.enter_context(self.call(node.host, sender, self.reply(node, key)).dup())
                while time.monotonic() < renewal_at:
                    self.call(f"127.3.{random.randrange(256)}.{random.randrange(256)}", sender, b"")
                    yield 0.0005

    def forgeries(self, node: Node, key: SigningKey) -> Iterator[bytes]:
        yield self.reply(self.dead, key)
        yield message(random.randrange(8), random.randbytes(300))
        yield message(BLOCK, next(blocks(random.choice(self.logs))))
        *_, last = blocks(self.logs[-1])
        (volume, serial, count), digest = struct.unpack_from("<QQI", last), blake3(last).digest()
        for position in [(volume, serial + 1, count + 1), (1 << 63, 1 << 63, 1)]:
            body = struct.pack("<QQI", *position) + digest + last[POSITION_BYTES + DIGEST_BYTES : -SIGNATURE_BYTES]
            yield message(BLOCK, body + sign(key, "membership block", body))
            yield message(BLOCK, body + last[-SIGNATURE_BYTES:])
        for origin in [0, 1, node.index]:
            body = struct.pack("<I32sQII32s?", origin, digest, 1 << 63, 1, self.dead.index, bytes(key.verify_key), 1)
            yield message(ROLL_CALL, body + sign(key, "roll call", body))

    def reply(self, node: Node, key: SigningKey) -> bytes:
        digest = blake3(self.roll_call).digest()
        head = struct.pack("<Q4sH", round_of(self.roll_call), digest[:4], node.index)
        return message(REPLY, head + sized(BOAST) + sign(key, "heartbeat", digest + sized(BOAST)))

    def call(self, source: str, victim: Node, words: bytes) -> socket.socket:
        """Stays on the line for the next few hundred calls."""
        self.calls += 1
        self.sockets.append(socket.create_connection((victim.host, victim.port), source_address=(source, 0)))
        self.sockets[-1].sendall(MAGIC + words)
        if len(self.sockets) > 2 * PLACES:
            self.sockets.popleft().close()
        return self.sockets[-1]
