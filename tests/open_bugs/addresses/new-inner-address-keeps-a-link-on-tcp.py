#!/usr/bin/env python3
"""A relay behind a forwarded port comes back at another inner address, as a container does, and the forward follows it.

All settings are the defaults. The link moves to TCP, and "keeps trying to move back" (docs/running.md). But it tries from
the same port at least every 64 s, and Linux keeps a flow that was once answered for 120 s after each packet. So the old
mapping never expires, and the link stays on TCP with a good status. Right: it is back on QUIC within a few minutes.
The control empties the gateway's table once, with `conntrack -F`. Needs `nft`.
"""

from rig import *

WAIT = 270


def forward(inner):
    sh(
        f"nft 'flush ruleset; add table nat; add chain nat in {{ type nat hook prerouting priority -100; }}; "
        f"add chain nat out {{ type nat hook postrouting priority 100; }}; add rule nat out ip saddr {inner} snat to 10.0.2.1; "
        f"add rule nat in ip daddr 10.0.2.1 dnat to {inner}'",
        "gate",
    )
    sh(f"ip addr flush dev e0; ip addr add {inner}/24 dev e0; ip route add default via 10.0.2.1", "relay")


def main():
    for host in ["gate", "sender", "relay", "receiver"]:
        sh(f"ip netns add {host}; ip -n {host} link set lo up")
    for net, host in enumerate(["sender", "relay", "receiver"], 1):
        sh(f"ip link add e0 netns {host} type veth peer name n{net} netns gate")
        sh(f"ip addr add 10.0.{net}.1/24 dev n{net}; ip link set n{net} up; sysctl -qw net.ipv4.ip_forward=1", "gate")
        sh(f"ip addr add 10.0.{net}.2/24 dev e0; ip link set e0 up; ip route add default via 10.0.{net}.1", host)
    forward("10.0.2.2")
    hosts = {"sender": "sender", "r0": "relay", "receiver": "receiver"}
    site = Site(init=["--hosts", "10.0.1.2,10.0.3.2,10.0.2.1"], hosts=hosts, start=False)
    site.edit("r0", "10.0.2.1", "0.0.0.0")
    site.start(*site.nodes)
    site.healthy()
    heard = lambda: int(sh("grep Udp: /proc/net/snmp | tail -1", "sender").split()[1])

    def is_on_quic():
        before = heard()
        time.sleep(3)
        return heard() - before > 40

    eventually(is_on_quic, 30, "QUIC")
    site.kill("r0")
    forward("10.0.2.3")
    if CONTROL:
        sh("conntrack -F 2>/dev/null", "gate")
    site.start("r0")
    began, is_back = time.time(), within(WAIT, is_on_quic)
    assert site.send(["open 17"]).returncode == 0
    got = f"{'QUIC' if is_back else 'TCP'} after {time.time() - began:.0f} s; status: {site.status('sender').stdout.splitlines()[0]}"
    return not is_back, f"expected the link to return to QUIC, got {got}"


run(main)
