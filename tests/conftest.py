"""Meshes of real processes, most of them under the lab's fault injector."""

import json
import os
import random
import socket
import subprocess
import tempfile
import threading
import time
import urllib.request
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest
import scree

ROOT = Path(__file__).parent.parent
PROGRAMS = ROOT / "target/debug"
TWO_ROUTES = [["sender", "r0", "r1", "receiver"], ["sender", "r2", "r3", "receiver"]]
# Only a failing test waits this long.
PATIENCE_S = 60


def eventually(probe):
    """Returns the first value of `probe` that is true."""
    deadline = time.monotonic() + PATIENCE_S
    while not (value := probe()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.05)
    return value


def await_noted_as_saved(sender: Path, position: int) -> None:
    """A sender notes that just after it tells the producer. Until then its anchor undoes a restore of the data."""

    def noted() -> list[int]:
        # In each page it follows a note's number, what is written, a tag and a generation.
        notes = (sender / "config.anchor/reach").read_bytes()
        return [int.from_bytes(notes[at : at + 8], "little") for at in range(8 + 20 + 1 + 12, len(notes), 4096)]

    eventually(lambda: position in noted())


def run_scree(*arguments, **options):
    return subprocess.run([PROGRAMS / "scree", *arguments], capture_output=True, text=True, check=False, **options)


def start(stack, command, **options):
    """The process gets SIGTERM when the stack unwinds."""
    process = stack.enter_context(subprocess.Popen(command, **options))
    stack.callback(process.terminate)
    return process


def write_topology(path, routes, **more):
    relays = {node for route in routes for node in route[1:-1]}
    links = [route[index : index + 2] for route in routes for index in range(len(route) - 1)]
    path.write_text(json.dumps({"relays": len(relays), "links": links, **more}))
    return path


class Mesh:
    """A running mesh under `scree-lab up`. It has the fields of `mesh.json`, such as `sender_api`."""

    def __init__(self, stack, folder, routes, window, **more):
        topology, addresses = write_topology(folder / "topology.json", routes, **more), folder / "mesh/mesh.json"
        options = ["--topology", topology, "--dir", addresses.parent, "--window", str(window)]
        start(stack, [PROGRAMS / "scree-lab", "up", *options])
        eventually(addresses.exists)
        vars(self).update(json.loads(addresses.read_text()))
        self._stack = stack

    def send(self, *payloads):
        with scree.Producer(self.sender_api, scree.dated_name("plant")) as producer:
            for payload in payloads:
                producer.send(payload)

    def keep_sending(self):
        """Offers up to 8 Mbit/s, until the test ends or closes the producer."""
        producer = self._stack.enter_context(closing(scree.Producer(self.sender_api, "steady")))

        def send():
            with suppress(scree.Error):
                while True:
                    producer.send(bytes(10_000))
                    time.sleep(0.01)

        threading.Thread(target=send, daemon=True).start()
        return producer

    def inject(self, do, **fields):
        fetch(f"{self.injector}/events", json.dumps([{"do": do, **fields}]).encode())

    def pid(self, node):
        return json.loads(fetch(f"{self.injector}/nodes"))[node]["pid"]

    def get(self, path):
        return json.loads(fetch(self.sender_admin + path))

    def await_findings(self, *reasons):
        """Waits until `scree status` gives just these reasons, and returns its exit code and its words."""

        def probe():
            result = run_scree("status", "--json", "--at", self.sender_admin)
            findings = json.loads(result.stdout)["findings"]
            verdict = result.returncode, " ".join(finding["words"] for finding in findings)
            return tuple(finding["reason"] for finding in findings) == reasons and verdict

        return eventually(probe)


class PlainMesh:
    """The files that `scree init` writes for a mesh of one relay. The test starts the nodes itself."""

    # One for each node's links, and two more for each endpoint.
    PORTS = 7

    def __init__(self, folder):
        folder.mkdir(exist_ok=True)
        self.processes = {}
        self._folder, port = folder, free_ports(self.PORTS)
        topology = write_topology(folder / "topology.json", [["sender", "r0", "receiver"]])
        run_scree("init", "--topology", topology, "--dir", folder, "--first-port", str(port))
        self.sender_api, self.receiver_api, self.sender_admin = (f"127.0.0.1:{port + step}" for step in range(3))
        self.receiver_admin = f"127.0.0.1:{port + 3}"

    def path(self, node, name):
        return self._folder / node / name

    def command(self, node):
        return [PROGRAMS / "scree", "relay" if node == "r0" else node, "--config", self.path(node, "config.toml")]

    def start(self, stack, node):
        with self.path(node, "log").open("w") as log:
            environment = os.environ | {"SCREE_LOG_FORMAT": "json"}
            self.processes[node] = start(stack, self.command(node), stderr=log, env=environment)


def free_ports(count):
    """The first of a run, below the range that the kernel deals out. It is random, so that two test runs seldom meet."""

    def is_free(port):
        with closing(socket.socket()) as probe:
            return probe.connect_ex(("127.0.0.1", port)) != 0

    # Workers that run side by side have a part each.
    size = 1000 // int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    base = 9000 + size * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    firsts = list(range(base, base + size - count, count))
    random.shuffle(firsts)
    return next(first for first in firsts if all(map(is_free, range(first, first + count))))


def fetch(url, body=None):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, body) as response:
        return response.read().decode()


@pytest.fixture
def folder():
    """Not `tmp_path`, which would keep hundreds of megabytes of log for each test."""
    with tempfile.TemporaryDirectory() as folder:
        yield Path(folder)


@pytest.fixture
def stack(folder):
    """Unwinds before the folder goes."""
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def make_mesh(stack, folder):
    def make(routes=TWO_ROUTES, window=200_000, **more):
        mesh = Mesh(stack, folder, routes, window, **more)
        mesh.await_findings()
        return mesh

    return make


@pytest.fixture
def mesh(make_mesh):
    return make_mesh()


def issue(folder, name, *rights):
    assert run_scree("access", "issue", name, "--dir", folder, *rights).returncode == 0
    return scree.Tls(folder / "ca.crt", folder / f"{name}.crt", folder / f"{name}.key")


@pytest.fixture
def guarded(stack, folder):
    """A mesh whose endpoints ask for certificates, and log as JSON."""
    mesh = PlainMesh(folder / "mesh")
    run_scree("access", "init", "--dir", folder)
    tls = issue(folder, "endpoint", "--host", "127.0.0.1")
    for node in ["sender", "receiver"]:
        with mesh.path(node, "config.toml").open("a") as config:
            config.write(f'[endpoint.tls]\ncertificate = "{tls.certificate}"\n')
            config.write(f'key = "{tls.key}"\nclient_ca = "{tls.ca}"\n')
    for node in ["r0", "receiver", "sender"]:
        mesh.start(stack, node)
    return mesh


@pytest.fixture
def plant(stack, folder):
    """A running `PlainMesh` whose receiver names the reader scada."""
    mesh = PlainMesh(folder)
    config = mesh.path("receiver", "config.toml")
    config.write_text(config.read_text().replace("readers = []", 'readers = ["scada"]'))
    for node in ["r0", "receiver", "sender"]:
        mesh.start(stack, node)
    eventually(lambda: '"running"' in run_scree("status", "--json", "--at", mesh.sender_admin).stdout)
    return mesh
