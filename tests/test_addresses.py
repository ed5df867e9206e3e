"""A mesh of one relay on three hosts round a router, each in a network namespace. No test needs root."""

import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import PATIENCE_S, PROGRAMS, eventually, run_scree, start, write_topology

# Each host is 10.0.NET.2 and fd00:NET::2.
NETS = {"sender": 1, "receiver": 2, "r0": 3}
FIRST_PORT = 7400
LINK_PORTS = f"{FIRST_PORT + 4}-{FIRST_PORT + 6}"
both_transports = pytest.mark.parametrize("links", ["tcp", "quic"])


class Hosts:
    def __init__(self, stack, folder):
        self._stack, self._folder, self._pids = stack, folder, {}
        self._add("router", ["unshare", "--map-root-user", "--net"])
        self.run("router", "sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")
        for host, net in NETS.items():
            self._add(host, [*self.enter("router"), "unshare", "--net"])
            self.run("router", f"ip link add {host} type veth peer eth0 netns {self._pids[host]}")
            for side, device, number in [("router", host, 1), (host, "eth0", 2)]:
                self.run(side, f"ip addr add 10.0.{net}.{number}/24 dev {device}")
                self.run(side, f"ip addr add fd00:{net}::{number}/64 dev {device}")
                self.run(side, f"ip link set {device} up gso_max_segs 1")
            self.run(host, f"ip route add default via 10.0.{net}.1; ip route add default via fd00:{net}::1")

    def run(self, host, script):
        subprocess.run([*self.enter(host), "sh", "-ec", script], check=True)

    def firewall(self, host, hook, rule, kind="filter"):
        chain = f"chain {hook} {{ type {kind} hook {hook} priority 0; {rule}; }}"
        self.run(host, f"nft 'table inet test_{kind} {{ {chain}; }}'")

    def start_mesh(self, links, hosts="10.0.1.2,10.0.2.2,10.0.3.2", listen=None):
        topology = write_topology(self._folder / "topology.json", [["sender", "r0", "receiver"]])
        options = ["--topology", topology, "--dir", self._folder, "--hosts", hosts, "--first-port", str(FIRST_PORT)]
        run_scree("init", *options).check_returncode()
        for node, role in [("r0", "relay"), ("receiver", "receiver"), ("sender", "sender")]:
            config = self._folder / node / "config.toml"
            if listen:
                config.write_text(re.sub(r'(?m)^listen = ".*:', f'listen = "{listen}:', config.read_text()))
            with (self._folder / node / "log").open("w") as log:
                command = [PROGRAMS / "scree", role, "--config", config, "--links", links]
                start(self._stack, [*self.enter(node), *command], stderr=log)
        sockets = Path(f"/proc/{self._pids['sender']}/net/tcp")
        eventually(lambda: f":{FIRST_PORT:04X} " in sockets.read_text())

    def assert_saves(self, messages=200):
        command = [PROGRAMS / "scree", "send", "--to", f"127.0.0.1:{FIRST_PORT}", "--patience", str(PATIENCE_S)]
        outcome = subprocess.run([*self.enter("sender"), *command], input=(b"x" * 1000 + b"\n") * messages, check=False)
        assert outcome.returncode == 0, "\n".join(map(self.log, NETS))

    def assert_publishes(self, authority):
        shutil.copytree(self._folder, authority, ignore=shutil.ignore_patterns("data", "anchor", "published"))
        for change in ["link", "unlink"]:
            run_scree("member", change, "sender", "receiver", "--dir", authority).check_returncode()
        options = ["--at", f"127.0.0.1:{FIRST_PORT + 2}", "--wait", str(PATIENCE_S)]
        command = [PROGRAMS / "scree", "publish", authority / "membership", *options]
        subprocess.run([*self.enter("sender"), *command], check=True)

    def log(self, node):
        return (self._folder / node / "log").read_text()

    def _add(self, host, unshare):
        """A process holds the namespace for as long as its input is open."""
        script = "ip link set lo up; sysctl -qw net.ipv6.conf.default.accept_dad=0; echo up; exec cat"
        holder = start(self._stack, [*unshare, "sh", "-ec", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert holder.stdout.readline() == b"up\n", "these tests need user and network namespaces"
        self._pids[host] = holder.pid

    def enter(self, host):
        return ["nsenter", "--user", "--net", "--preserve-credentials", "--target", str(self._pids[host])]


@pytest.fixture
def hosts(stack, folder, monkeypatch):
    monkeypatch.setenv("PATH", "/usr/sbin", prepend=":")
    return Hosts(stack, folder)


def add_second_addresses(hosts):
    """The kernel chooses neither as a source."""
    hosts.run("r0", "ip addr add 10.0.3.9/24 dev eth0; ip addr add fd00:3::9/64 dev eth0 preferred_lft 0")


@both_transports
def test_a_node_calls_from_the_address_that_it_listens_on(hosts, links):
    add_second_addresses(hosts)
    hosts.firewall("router", "forward", "ip saddr 10.0.3.2 drop")
    hosts.start_mesh(links, "10.0.1.2,10.0.2.2,10.0.3.9")
    hosts.assert_saves()


@both_transports
@pytest.mark.parametrize(("listen", "relay"), [("0.0.0.0", "10.0.3.9"), ("[::]", "10.0.3.9"), ("[::]", "fd00:3::9")])
def test_a_wildcard_listener_answers_on_an_address_that_comes_later(hosts, links, listen, relay):
    hosts.start_mesh(links, f"10.0.1.2,10.0.2.2,{relay}", listen)
    eventually(lambda: "relaying" in hosts.log("r0"))
    add_second_addresses(hosts)
    hosts.assert_saves()


@both_transports
def test_neighbours_may_be_of_different_families(hosts, links):
    hosts.start_mesh(links, "10.0.1.2,10.0.2.2,fd00:3::2")
    hosts.assert_saves()


@both_transports
def test_a_relay_works_behind_address_translation(hosts, links):
    hosts.firewall("router", "prerouting", "ip daddr 192.0.2.1 dnat ip to 10.0.3.2", "nat")
    hosts.firewall("router", "postrouting", "ip saddr 10.0.3.2 snat ip to 192.0.2.1 random", "nat")
    hosts.start_mesh(links, "10.0.1.2,10.0.2.2,192.0.2.1", "0.0.0.0")
    hosts.assert_saves()


@both_transports
def test_a_wildcard_listener_takes_both_families_whatever_the_hosts_default(hosts, links):
    hosts.run("r0", "sysctl -qw net.ipv6.bindv6only=1")
    hosts.start_mesh(links, listen="[::]")
    hosts.assert_saves()


def test_quic_gets_through_a_port_that_is_forwarded_only_after_its_first_dial(hosts):
    """The router keeps its first decision about a flow for as long as packets come."""
    hosts.firewall("router", "postrouting", "ip saddr 10.0.3.2 snat ip to 10.0.3.1 random", "nat")
    hosts.firewall("router", "input", "meta l4proto udp counter")
    hosts.start_mesh("quic", "10.0.1.2,10.0.2.2,10.0.3.1", "0.0.0.0")
    rules = [*hosts.enter("router"), "nft", "list", "ruleset"]
    with ThreadPoolExecutor() as pool:
        saving = pool.submit(hosts.assert_saves)
        eventually(lambda: b"counter packets 0 " not in subprocess.check_output(rules))
        hosts.firewall("router", "prerouting", "ip daddr 10.0.3.1 dnat ip to 10.0.3.2", "nat")
        saving.result()


@pytest.mark.parametrize(
    ("links", "mtu", "addresses"),
    [
        ("tcp", 1420, "10.0.1.2,10.0.2.2,10.0.3.2"),
        ("quic", 1420, "10.0.1.2,10.0.2.2,10.0.3.2"),
        ("tcp", 1280, "fd00:1::2,fd00:2::2,fd00:3::2"),
        ("quic", 1280, "fd00:1::2,fd00:2::2,fd00:3::2"),
        ("auto", 576, "10.0.1.2,10.0.2.2,10.0.3.2"),
        ("tcp", 576, "10.0.1.2,10.0.2.2,10.0.3.2"),
        ("quic", 576, "10.0.1.2,10.0.2.2,10.0.3.2"),
        ("auto", 200, "10.0.1.2,10.0.2.2,10.0.3.2"),
    ],
)
def test_a_link_that_silently_drops_large_packets_is_crossed(hosts, links, mtu, addresses):
    hosts.firewall("router", "forward", f"meta length > {mtu} drop")
    hosts.start_mesh(links, addresses)
    hosts.assert_saves()


@both_transports
def test_a_black_hole_that_opens_under_a_working_connection_is_crossed(hosts, links):
    hosts.start_mesh(links)
    hosts.assert_saves()
    hosts.firewall("router", "forward", "meta length > 1400 drop")
    hosts.assert_saves()


def test_datagrams_are_fragmented_by_a_host_or_a_router_whose_mtu_is_below_their_size(hosts):
    hosts.run("sender", "ip link set eth0 mtu 1000")
    hosts.run("router", "ip link set sender mtu 1000; ip route replace 10.0.2.0/24 dev receiver mtu lock 1000")
    hosts.start_mesh("quic")
    hosts.assert_saves()


@both_transports
def test_a_missing_route_is_reported_and_outlived(hosts, links):
    hosts.run("sender", "ip route del default")
    hosts.start_mesh(links)
    eventually(lambda: "Network is unreachable" in hosts.log("sender"))
    hosts.run("sender", "ip route add default via 10.0.1.1")
    hosts.assert_saves()


@pytest.mark.parametrize("verdict", ["drop", "reject", "limit rate over 20 kbytes/second drop"])
def test_links_take_tcp_where_udp_is_blocked_or_throttled(hosts, verdict):
    hosts.firewall("router", "forward", f"udp dport {LINK_PORTS} {verdict}")
    hosts.start_mesh("auto")
    hosts.assert_saves(20_000)


def test_a_local_firewall_is_reported(hosts):
    hosts.firewall("sender", "output", f"udp dport {LINK_PORTS} drop")
    hosts.start_mesh("quic")
    eventually(lambda: re.search("cannot send to 10.0.3.2:.*not permitted", hosts.log("sender")))


@pytest.mark.parametrize("links", ["auto", "quic"])
def test_a_node_calls_from_another_address_where_its_own_gets_no_answer(hosts, links):
    add_second_addresses(hosts)
    hosts.run("receiver", "ip route add unreachable 10.0.3.9")
    hosts.start_mesh(links, "10.0.1.2,10.0.2.2,10.0.3.9")
    hosts.assert_saves()


@both_transports
def test_a_wildcard_listener_calls_from_the_address_at_which_it_is_called(hosts, links, tmp_path_factory):
    add_second_addresses(hosts)
    hosts.firewall("router", "forward", "ip saddr 10.0.3.2 drop")
    hosts.start_mesh(links, "10.0.1.2,10.0.2.2,10.0.3.9", "0.0.0.0")
    hosts.assert_saves()
    hosts.assert_publishes(tmp_path_factory.mktemp("offline") / "authority")


def test_segments_grow_again_once_large_packets_cross(hosts):
    hosts.firewall("router", "forward", "meta length > 1420 drop")
    hosts.start_mesh("tcp")
    hosts.assert_saves()
    hosts.run("router", "nft flush ruleset")

    def has_grown():
        hosts.assert_saves()
        sockets = subprocess.check_output([*hosts.enter("r0"), "ss", "-tin"], text=True)
        return " mss:" in sockets and not re.search(r" mss:(5|12)\d\d ", sockets)

    eventually(has_grown)
