"""Meshes of real processes, under the lab's fault injector."""

import json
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


def run_scree(*arguments):
    return subprocess.run([PROGRAMS / "scree", *arguments], capture_output=True, text=True, check=False)


def start(stack, command, **options):
    """The process gets SIGTERM when the stack unwinds."""
    process = stack.enter_context(subprocess.Popen(command, **options))
    stack.callback(process.terminate)
    return process


def write_topology(path, routes):
    relays = {node for route in routes for node in route[1:-1]}
    links = [route[index : index + 2] for route in routes for index in range(len(route) - 1)]
    path.write_text(json.dumps({"relays": len(relays), "links": links}))
    return path


class Mesh:
    """Has the fields of `mesh.json`."""

    def __init__(self, stack, folder, routes, window):
        topology, addresses = write_topology(folder / "topology.json", routes), folder / "mesh/mesh.json"
        options = ["--topology", topology, "--dir", addresses.parent, "--window", str(window)]
        start(stack, [PROGRAMS / "scree-lab", "up", *options])
        eventually(addresses.exists)
        vars(self).update(json.loads(addresses.read_text()))
        self._stack = stack
        self.await_findings()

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
    return lambda routes=TWO_ROUTES, window=200_000: Mesh(stack, folder, routes, window)


@pytest.fixture
def mesh(make_mesh):
    return make_mesh()
