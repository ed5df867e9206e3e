"""One bad disk or link stops no group. No fault here is ever mended."""

import json
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import PATIENCE_S, PROGRAMS, eventually, fetch, run_scree, start
from test_addresses import Hosts, hosts  # noqa: F401
from test_groups import MEMBERS, Groups
from test_watching import tampering, threads

ADDRESSES = {node: f"127.0.1.{number}" for number, node in enumerate([*MEMBERS, "r0", "r1"], 1)}
PEER_PORTS = "{ 7406, 7407, 7416, 7417, 7426, 7427 }"
ADMINS = {"sender": [7402, 7412, 7422], "receiver": [7403, 7413, 7423]}


class Site:
    """Two groups and two relays in one network namespace, each node with an address of its own."""

    def __init__(self, namespaces: Hosts, stack: ExitStack, folder: Path, links: list[tuple[str, str]]) -> None:
        self._enter = namespaces.enter("router")
        topology = folder / "topology.json"
        topology.write_text(json.dumps({"members": 3, "relays": 2, "links": links}))
        run_scree("init", "--topology", topology, "--dir", folder, "--hosts", ",".join(ADDRESSES.values()))
        for node in ADDRESSES:
            role = node.split(".")[0] if node in MEMBERS else "relay"
            command = [PROGRAMS / "scree", role, "--config", folder / node / "config.toml"]
            stack.callback(start(stack, [*self._enter, *command]).kill)
        eventually(lambda: self.saves(1))

    def succeeds(self, command: str, text: bytes = b"", timeout_s: float | None = None) -> bool:
        words = [*self._enter, PROGRAMS / "scree", *command.split()]
        return subprocess.run(words, input=text, timeout=timeout_s, check=False).returncode == 0

    def saves(self, messages: int, timeout_s: float | None = None) -> bool:
        command = f"send --to {at([7400, 7410, 7420])} --patience {PATIENCE_S}"
        return self.succeeds(command, (b"x" * 1000 + b"\n") * messages, timeout_s)


def at(ports: list[int]) -> str:
    return ",".join(f"127.0.0.1:{port}" for port in ports)


@pytest.mark.parametrize(("end", "far_end"), [("sender", "receiver"), ("receiver", "sender")])
def test_a_leader_whose_only_neighbour_leads_nowhere_makes_way(
    hosts: Hosts,  # noqa: F811
    stack: ExitStack,
    folder: Path,
    end: str,
    far_end: str,
) -> None:
    site = Site(hosts, stack, folder, [(end, "r0"), (end, "r1"), ("r1", far_end)])
    eventually(lambda: site.succeeds(f"group handover --to {end} --at {at(ADMINS[end])}"))
    ends = f"{{ {ADDRESSES[end]}, {ADDRESSES['r1']} }}"
    # A node that meets silence also calls from the host's own address.
    detour = f"ip saddr 127.0.0.1 ip daddr {ends} th dport != {PEER_PORTS} drop"
    hosts.firewall("router", "input", f"ip saddr {ends} ip daddr {ends} drop; {detour}")
    assert site.saves(1)


def test_members_cross_a_network_that_silently_drops_large_packets(
    hosts: Hosts,  # noqa: F811
    stack: ExitStack,
    folder: Path,
) -> None:
    hosts.run("router", "ip link set lo mtu 1500 gso_max_segs 1")
    hosts.firewall("router", "input", f"meta length > 1400 tcp dport {PEER_PORTS} drop")
    assert Site(hosts, stack, folder, [("sender", "r0"), ("r0", "r1"), ("r1", "receiver")]).saves(200)


def test_an_idle_leader_whose_probe_fails_makes_way(stack: ExitStack, folder: Path) -> None:
    groups = Groups(stack, folder)
    old = groups.await_leader("receiver")
    status = f"http://{groups.admin(old)}/status"
    with tampering(stack, "fsync,fdatasync:error=EIO", "-p", *threads(groups.processes[old].pid, "probe")):
        eventually(lambda: json.loads(fetch(status))["group"]["leader"] not in {old, None})


def test_a_relays_restart_costs_a_quiet_group_no_leader(stack: ExitStack, folder: Path) -> None:
    groups = Groups(stack, folder)
    leader = groups.await_leader("receiver")
    status = f"http://{groups.admin(leader)}/status"

    def hear_mesh() -> set[bool]:
        return {member["hears_mesh"] for member in json.loads(fetch(status))["group"]["members"]}

    time.sleep(5.5)
    for node in ["r0", *MEMBERS[:3]]:
        groups.processes[node].kill()
        groups.processes[node].wait()
    eventually(lambda: hear_mesh() == {False})
    time.sleep(2.5)
    stack.callback(start(stack, [PROGRAMS / "scree", "relay", "--config", folder / "r0/config.toml"]).kill)
    eventually(lambda: hear_mesh() == {True})
    # A leader tries a link for 3 s, and bears the silence for one more.
    time.sleep(6)
    assert json.loads(fetch(status))["group"]["leader"] == leader


@pytest.mark.parametrize("leader", ["sender", "sender.1"])
def test_one_members_narrow_link_does_not_hold_up_the_stream(
    hosts: Hosts,  # noqa: F811
    stack: ExitStack,
    folder: Path,
    leader: str,
) -> None:
    site = Site(hosts, stack, folder, [("sender", "r0"), ("r0", "r1"), ("r1", "receiver")])
    eventually(lambda: site.succeeds(f"group handover --to {leader} --at {at(ADMINS['sender'])}"))
    hosts.run("router", "ip link set lo mtu 1500 gso_max_segs 1")
    link = f"ip saddr {{ 127.0.0.1, {ADDRESSES['sender']} }} ip daddr {ADDRESSES['r0']}"
    hosts.firewall("router", "input", f"{link} meta length > 500 limit rate over 40 kbytes/second drop")
    assert site.saves(5000, timeout_s=30)
