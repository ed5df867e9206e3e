"""The lab's kernel network. Only what a slow machine cannot spoil is asserted; bench/network measures the rest."""

import json
import os
import subprocess
import urllib.error
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PROGRAMS, TWO_ROUTES, Mesh, fetch, write_topology

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the kernel network needs root")
needs_three_cores = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 3, reason="three machines need three cores")


@pytest.fixture(autouse=True)
def kernel_network(monkeypatch):
    monkeypatch.setenv("SCREE_LAB_NETWORK", "kernel")


def flow(mesh, source="sender", sink="r0", seconds=2):
    body = json.dumps({"from": source, "to": sink, "seconds": seconds}).encode()
    return json.loads(fetch(f"{mesh.injector}/flow", body))


def test_a_link_has_its_delay_and_its_rate(mesh):
    mesh.inject("shape", links="all", delay_ms=10, mbit_s=10)
    figures = flow(mesh)
    assert figures["connect_ms"] >= 20
    assert 3 < figures["mbit_s"] < 10


@pytest.mark.parametrize("links", [[("sender", "r0"), ("sender", "r2")], [("r0", "sender"), ("r2", "sender")]])
def test_flows_share_a_line(mesh, links):
    mesh.inject("line", nodes=["sender"], mbit_s=10)
    with ThreadPoolExecutor() as pool:
        assert 3 < sum(pool.map(lambda link: flow(mesh, *link, seconds=3)["mbit_s"], links)) < 14


def test_real_loss_slows_tcp(mesh):
    mesh.inject("shape", links="all", delay_ms=10, loss=0.02)
    # Mathis's formula gives 5.
    assert 0 < flow(mesh, seconds=3)["mbit_s"] < 30


def test_a_flow_needs_a_link(mesh):
    with pytest.raises(urllib.error.HTTPError, match="400"):
        flow(mesh, sink="receiver")


@pytest.mark.parametrize(("links", "options"), [("tcp", ""), ("quic", ""), ("quic", "--mtu 1000 --no-offload")])
def test_a_workload_outlasts_every_kind_of_fault(folder, links, options):
    write_topology(folder / "topology.json", TWO_ROUTES)
    load = {"seconds": 4, "warmup_s": 0, "rate": [[0, 1000]], "producers": 2, "zipf": 1, "sizes": [[1024, 1]]}
    (folder / "load.json").write_text(json.dumps(load | {"connected": [[0, 4]], "honest_rtt_ms": 12}))
    faults = [
        {"at": 0, "do": "shape", "links": "all", "delay_ms": 2, "jitter_ms": 1, "loss": 0.01},
        {"at": 0, "do": "line", "nodes": ["sender", "receiver"], "mbit_s": 100},
        {"at": 0, "do": "corrupt", "relays": ["r1", "r2"], "as": {"kind": "squat"}},
        {"at": 0, "do": "heal", "relays": ["r1"]},
        {"at": 1, "do": "link_down", "links": "all"},
        {"at": 2.5, "do": "flap", "links": "all", "up_s": [1, 2], "down_s": [0.1, 0.2]},
        {"at": 3, "do": "kill", "nodes": ["receiver", "r0"], "unsynced": "lost"},
        {"at": 3, "do": "start", "nodes": ["receiver", "r0"], "disk": "kept"},
    ]
    (folder / "faults.jsonl").write_text("\n".join(map(json.dumps, faults)))
    environment = os.environ | {"SCREE_LAB_LINKS": links, "SCREE_LAB_NETWORK": f"kernel {options}"}
    command = [PROGRAMS / "scree-lab", "run", "--workload", folder, "--json", folder / "figures.json"]
    subprocess.run(command, env=environment, check=True)
    figures = json.loads((folder / "figures.json").read_text())
    assert figures["messages_saved"] == figures["messages_due"] > 0
    assert figures["wait_max_ms"] > 1000
    assert figures["network"]["sent_packets"] > figures["network"]["delivered_packets"] > 4000


@needs_three_cores
def test_a_mesh_on_machines_becomes_healthy(make_mesh, monkeypatch):
    monkeypatch.setenv("SCREE_LAB_NETWORK", "kernel --machines 1 --endpoint-cores 1")
    make_mesh().send(b"open 17")


@needs_three_cores
@pytest.mark.skipif("SCREE_FREE_CORES" not in os.environ, reason="set SCREE_FREE_CORES if nothing else runs")
def test_so_it_does_where_each_packet_takes_a_millisecond(make_mesh, monkeypatch):
    monkeypatch.setenv("SCREE_LAB_NETWORK", "kernel --machines 1 --endpoint-cores 1 --packet-us 1000")
    make_mesh().send(b"open 17")


@needs_three_cores
def test_nodes_keep_to_their_machines_which_pay_for_each_packet(stack, folder, monkeypatch):
    monkeypatch.setenv("SCREE_LAB_NETWORK", "kernel --machines 1 --endpoint-cores 1 --packet-us 1000")
    mesh = Mesh(stack, folder, TWO_ROUTES, window=1000)
    cores = [os.sched_getaffinity(mesh.pid(node)) for node in ["sender", "receiver", "r0"]]
    assert cores == [{core} for core in sorted(os.sched_getaffinity(0))[:3]]
    # On a shared core, the nodes' own packets could leave the flow nothing.
    mesh.inject("pause", nodes=["sender", "receiver", "r0", "r1", "r2", "r3"])
    # A thousand packets a second are 12 Mbit/s.
    assert 0 < flow(mesh)["mbit_s"] < 12
    assert json.loads(fetch(f"{mesh.injector}/network"))["bottleneck"] == "machines"
