"""Ends that are groups, as seen through HAProxy, Prometheus and a browser."""

import re
import signal
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
import scree
from conftest import PATIENCE_S, PROGRAMS, ROOT, eventually, fetch, free_ports, run_scree, start, write_topology
from playwright.sync_api import expect
from test_page import page  # noqa: F401
from test_proxies import nginx_http
from test_watching import RULES, promtool

MEMBERS = [end + seat for end in ["sender", "receiver"] for seat in ["", ".1", ".2"]]


class Groups:
    """Three members at each end, with the usual ports moved up by `shift`."""

    def __init__(self, stack, folder, readers=()):
        topology = write_topology(folder / "topology.json", [["sender", "r0", "receiver"]])
        topology.write_text(topology.read_text().replace("{", '{"members": 3, '))
        self.shift, self.processes = free_ports(102) - 7400, {}
        run_scree("init", "--topology", topology, "--dir", folder, "--first-port", str(7400 + self.shift))
        for config in folder.glob("receiver*/config.toml"):
            config.write_text(config.read_text().replace("readers = []", f"readers = {list(readers)}"))
        for node in ["r0", *MEMBERS]:
            role = node.split(".")[0] if node in MEMBERS else "relay"
            self.processes[node] = start(stack, [PROGRAMS / "scree", role, "--config", folder / node / "config.toml"])
            stack.callback(self.processes[node].kill)

    def address(self, usual_port):
        return f"127.0.0.1:{usual_port + self.shift}"

    def admin(self, member):
        end, seat = divmod(MEMBERS.index(member), 3)
        return self.address(7402 + end + 10 * seat)

    def api(self, member: str) -> str:
        end, seat = divmod(MEMBERS.index(member), 3)
        return self.address(7400 + end + 10 * seat)

    def hand_over(self, end: str, *options: str) -> None:
        at = ",".join(self.admin(member) for member in MEMBERS if member.startswith(end))
        run_scree("group", "handover", "--at", at, *options).check_returncode()

    def await_leader(self, end):
        """Waits until all is well at that end."""
        at = ",".join(self.admin(member) for member in MEMBERS if member.startswith(end))
        healthy = re.compile(r"^OK: .*?(\S+) leads", re.DOTALL)
        return eventually(lambda: healthy.search(run_scree("status", "--at", at).stdout))[1]


@pytest.fixture
def groups(stack, folder):
    return Groups(stack, folder)


def stock_haproxy_config(groups: Groups, folder: Path) -> Path:
    stock, path = (ROOT / "deploy/haproxy/haproxy.cfg").read_text(), folder / "haproxy.cfg"
    path.write_text(re.sub(r"\b7\d{3}\b", lambda port: str(int(port[0]) + groups.shift), stock))
    return path


def test_the_stock_haproxy_config_follows_a_leader_that_dies_or_hangs(groups, stack, folder):
    sender, receiver = (groups.await_leader(end) for end in ["sender", "receiver"])
    start(stack, ["haproxy", "-f", stock_haproxy_config(groups, folder)])
    # A client's first connection must succeed.
    eventually(lambda: run_scree("read", "--at", groups.address(7501)).returncode == 0)
    with scree.Producer(groups.address(7500), "plant") as producer:
        for leader, fault in [(sender, signal.SIGSTOP), (receiver, signal.SIGKILL)]:
            producer.send(b"before")
            producer.flush()
            groups.processes[leader].send_signal(fault)
            producer.send(b"after")
    assert eventually(lambda: run_scree("read", "--at", groups.address(7501)).stdout) == "before\nafter\n" * 2


def test_and_its_clients_follow_a_handover_after_a_reload(groups: Groups, stack: ExitStack, folder: Path) -> None:
    groups.await_leader("sender")
    proxy = start(stack, ["haproxy", "-W", "-db", "-f", stock_haproxy_config(groups, folder)])
    stack.callback(proxy.wait)
    stack.callback(proxy.terminate)
    eventually(lambda: run_scree("send", "--to", groups.address(7500), input="").returncode == 0)
    with scree.Producer(groups.address(7500), "plant") as producer:
        producer.submit(b"before").position(PATIENCE_S)
        workers = Path(f"/proc/{proxy.pid}/task/{proxy.pid}/children")
        before = set(workers.read_text().split())
        proxy.send_signal(signal.SIGUSR2)
        eventually(lambda: set(workers.read_text().split()) - before)
        # The old process checks the members until it has heard of the new one.
        time.sleep(2)
        groups.hand_over("sender")
        assert producer.submit(b"after").position(PATIENCE_S) == 2


def test_clients_follow_the_leader_through_a_proxy_that_tells_the_members_apart_by_name(
    groups: Groups, stack: ExitStack, folder: Path
) -> None:
    """Both names lead to the loopback address without a name server."""
    leader, port = groups.await_leader("sender"), free_ports(1)
    other = next(it for it in MEMBERS if it != leader)
    names = {"localhost": leader, "127.0.0.1": other}
    servers = [
        f"server {{ listen 127.0.0.1:{port} http2; server_name {name}; location / {{ grpc_pass {groups.api(it)}; }} }}"
        for name, it in names.items()
    ]
    start(stack, nginx_http(folder, servers))
    address = ",".join(f"{name}:{port}" for name in names)
    eventually(lambda: run_scree("send", "--to", address, input="before\n").returncode == 0)
    groups.hand_over("sender", "--to", other)
    assert run_scree("send", "--to", address, input="after\n").returncode == 0


def test_the_leaders_metrics_are_well_formed_and_have_all_that_the_alerts_use(groups):
    leader = groups.await_leader("sender")
    groups.processes["sender.1" if leader == "sender" else "sender"].kill()
    metrics = eventually(
        lambda: re.match(".*member_absent.*", fetch(f"http://{groups.admin(leader)}/metrics"), re.DOTALL)
    )[0]
    promtool("check", "metrics", text=metrics)
    used = set(re.findall(r"scree_(?!reader_|provider_)\w+", RULES.read_text()))
    assert used <= set(re.findall(r"^scree_\w+", metrics, re.MULTILINE))


def test_the_page_shows_each_member_and_how_many_may_fail(groups, page):  # noqa: F811
    leader = groups.await_leader("sender")
    follower, other = (member for member in MEMBERS[:3] if member != leader)
    page.goto(f"http://{groups.admin(follower)}")
    expect(page.locator("#findings")).to_contain_text(f"The page of {leader} shows")
    expect(page.locator("#members .leading b")).to_have_text(leader)
    expect(page.locator("#members .following")).to_have_count(2)
    expect(page.locator("#members .margin b")).to_have_text("1")
    for member in [leader, other]:
        groups.processes[member].kill()
    expect(page.locator("#members .silent")).to_have_count(2)
    expect(page.locator("#findings")).to_contain_text("The group waits for")
