"""A mesh whose ends serve Kafka's clients, and a bare client for what no stock client would send."""

import json
import shutil
import socket
import struct
from contextlib import closing

import confluent_kafka
from conftest import (
    PATIENCE_S,
    PROGRAMS,
    await_noted_as_saved,
    eventually,
    free_ports,
    run_scree,
    start,
    write_topology,
)
from kafka.record.util import calc_crc32c, encode_varint

TOPIC = "scree"
ENDS = ["sender", "receiver"]
API, ADMIN, KAFKA = 0, 2, 8
QUICK = {"reconnect.backoff.max.ms": 200, "fetch.error.backoff.ms": 100, "log_level": 0}


class Site:
    """`settings` go into [endpoint.kafka], and may begin further sections. `stream` replaces the stream's settings."""

    def __init__(self, stack, folder, members=1, settings="", stream=None):
        self.stack, self.folder, self.processes, self.first_port = stack, folder, {}, free_ports(32)
        self.members = {end: [end + seat for seat in ["", ".1", ".2"][:members]] for end in ENDS}
        topology = write_topology(folder / "topology.json", [["sender", "r0", "receiver"]])
        topology.write_text(topology.read_text().replace("{", f'{{"members": {members}, '))
        run_scree("init", "--topology", topology, "--dir", folder, "--first-port", str(self.first_port))
        self.start("r0")
        for end, nodes in self.members.items():
            for node in nodes:
                config, brokers = folder / node / "config.toml", self.addresses(end, KAFKA).split(",")
                lines = [line for line in config.read_text().splitlines() if line.split(" ")[0] not in (stream or {})]
                at = lines.index("[endpoint.stream]") + 1
                lines[at:at] = [f"{name} = {value}" for name, value in (stream or {}).items()]
                lines += ["[endpoint.kafka]", f'listen = "{self.address(node, KAFKA)}"', f"brokers = {brokers}"]
                config.write_text("\n".join([*lines, settings]))
                self.start(node)

    def start(self, node):
        role = "relay" if node == "r0" else node.split(".")[0]
        command = [PROGRAMS / "scree", role, "--config", self.folder / node / "config.toml"]
        self.processes[node] = start(self.stack, command)
        self.stack.callback(self.processes[node].kill)

    def kill(self, node):
        self.processes[node].kill()
        self.processes[node].wait()

    def copy_data(self, source, target):
        for node in ENDS:
            self.kill(node)
        for node in ENDS:
            shutil.rmtree(self.folder / node / target, ignore_errors=True)
            shutil.copytree(self.folder / node / source, self.folder / node / target)
            self.start(node)

    def roll_back(self, backup):
        status = json.loads(run_scree("status", "--json", "--at", self.address("sender", ADMIN)).stdout)
        await_noted_as_saved(self.folder / "sender", status["synced_through"])
        self.copy_data(backup, "data")
        eventually(lambda: "has stopped" in run_scree("status", "--at", self.address("receiver", ADMIN)).stdout)
        self.kill("receiver")
        run_scree("reinstate", "--overrule", "--config", self.folder / "receiver/config.toml").check_returncode()
        self.start("receiver")

    def address(self, node, service):
        end = node.split(".")[0]
        return f"127.0.0.1:{self.first_port + 10 * self.members[end].index(node) + service + ENDS.index(end)}"

    def addresses(self, end, service):
        return ",".join(self.address(node, service) for node in self.members[end])

    def offsets(self, *options):
        """What `scree offsets` prints, once it succeeds."""
        return eventually(lambda: run_scree("offsets", "--at", self.addresses("receiver", ADMIN), *options).stdout)

    def producer(self, settings=None):
        usual = {"bootstrap.servers": self.addresses("sender", KAFKA), "enable.idempotence": True}
        return confluent_kafka.Producer(usual | QUICK | (settings or {}))

    def consumer(self, group, settings=None):
        usual = {"bootstrap.servers": self.addresses("receiver", KAFKA), "group.id": group}
        usual |= {"enable.auto.commit": False, "auto.offset.reset": "earliest", "heartbeat.interval.ms": 200}
        consumer = confluent_kafka.Consumer(usual | QUICK | (settings or {}))
        consumer.subscribe([TOPIC])
        return closing(consumer)

    def bare(self, node, client="bare"):
        host, port = self.address(node, KAFKA).split(":")

        def connect():
            connection = self.stack.enter_context(socket.socket())
            return connection.connect_ex((host, int(port))) == 0 and connection

        return Bare(eventually(connect), client)


class Bare:
    """Each call gives the error code first."""

    def __init__(self, connection, client):
        connection.settimeout(PATIENCE_S)
        self.connection, self.answers, self.client = connection, connection.makefile("rb"), client

    def send(self, key, version, body):
        self.connection.sendall(sized(struct.pack(">hhi", key, version, 1) + text(self.client) + body))

    def answer(self):
        return self.answers.read(*struct.unpack(">i", self.answers.read(4)))[4:]

    def about_partition(self, skipped, layout):
        """The fields of an answer for the one partition, which follows so many bytes, and all the rest."""
        answer = self.answer()[skipped + len(partition(b"")) :]
        return *struct.unpack_from(layout, answer), answer[struct.calcsize(layout) :]

    def new_id(self):
        self.send(22, 0, struct.pack(">hi", -1, 0))
        return struct.unpack(">6xq2x", self.answer())[0]

    def offer(self, batch, timeout_ms=1000 * PATIENCE_S):
        self.send(0, 8, struct.pack(">hhi", -1, -1, timeout_ms) + partition(sized(batch)))

    def receipt(self):
        """The offset, or else the reason."""
        error, offset, rest = self.about_partition(0, ">hq22x")
        return error, rest[:-4].decode() if error else offset

    def produce(self, batch, **options):
        self.offer(batch, **options)
        return self.receipt()

    def offer_fetch(self, offset, wait_ms=1000 * PATIENCE_S, bytes_max=1 << 20):
        limits = struct.pack(">iiiib", -1, wait_ms, 1, 1 << 20, 0)
        self.send(1, 4, limits + partition(struct.pack(">qi", offset, bytes_max)))

    def fetch(self, offset, **options):
        """The high watermark and the records."""
        self.offer_fetch(offset, **options)
        return self.about_partition(4, ">hq16x")

    def offset_at(self, unix_ms):
        self.send(2, 1, struct.pack(">i", -1) + partition(struct.pack(">q", unix_ms)))
        return self.about_partition(0, ">h8xq")[:2]

    def offer_join(self, group):
        protocols = struct.pack(">i", 1) + text("range") + sized(b"")
        self.send(11, 0, text(group) + struct.pack(">i", 300_000) + text("") + text("consumer") + protocols)

    def sync(self, group):
        """Follows `offer_join`, as the only member."""
        error, generation = struct.unpack_from(">hi", joined := self.answer())
        if not error:
            self.member = joined[13 : 15 + int.from_bytes(joined[13:15])]
            self.send(14, 0, text(group) + struct.pack(">i", generation) + self.member + bytes(4))
        return error or struct.unpack_from(">h", self.answer())[0]

    def leave(self, group, member):
        self.send(13, 0, text(group) + member)
        return struct.unpack(">h", self.answer())[0]

    def offer_commit(self, group, offset):
        outsider = text(group) + struct.pack(">i", -1) + text("") + struct.pack(">q", -1)
        self.send(8, 2, outsider + partition(struct.pack(">q", offset) + text("")))

    def commit(self, group, offset):
        self.offer_commit(group, offset)
        return self.about_partition(0, ">h")[0]

    def committed(self, group):
        self.send(9, 1, text(group) + partition(b""))
        offset, error, _ = self.about_partition(0, ">q2xh")
        return error, offset


def batch(producer_id, sequence, values, epoch=0, codec=0, compress=bytes, unix_ms=1, headers=()):
    """`values` may be a count and the records, ready made."""
    if isinstance(values, list):
        tail = number(len(headers)) + b"".join(number(len(it)) + it for header in headers for it in header)
        records = [b"\0\0" + number(index) + b"\1" + number(len(it)) + it + tail for index, it in enumerate(values)]
        values = len(records), b"".join(number(len(record)) + record for record in records)
    count, records = values
    body = struct.pack(">hiqqqhii", codec, count - 1, unix_ms, unix_ms, producer_id, epoch, sequence, count)
    body += bytes(compress(records))
    return bytes(8) + sized(struct.pack(">ibI", -1, 2, calc_crc32c(body)) + body)


def number(value):
    encoded = bytearray()
    encode_varint(value, encoded.append)
    return bytes(encoded)


def partition(fields):
    return struct.pack(">i", 1) + text(TOPIC) + struct.pack(">ii", 1, 0) + fields


def text(words):
    return struct.pack(">h", len(words)) + words.encode()


def sized(body):
    return struct.pack(">i", len(body)) + body
