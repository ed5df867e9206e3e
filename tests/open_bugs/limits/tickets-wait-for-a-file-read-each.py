#!/usr/bin/env python3
"""Promises G2, R3 and C1: thousands of producers fit, and follow a failover in about half a second.

Trigger: 2,000 producers each wait for a ticket. Their messages are saved, but the leader's answers no longer get out, and it dies.
At the peak that needs no cut, since the answers then lag by themselves.
Expected: all have their answers within 10 s of the kill. With --control they use `send`, which asks for no position.
"""

import resource

import scree
from rig import *

PRODUCERS = 2000


def play():
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * [resource.getrlimit(resource.RLIMIT_NOFILE)[1]])
    m = Mesh(3).up()
    assert m.send("main", 60_000 * ["x" * 1000]).returncode == 0  # Most of a log file: 1.5 s of the full rate.
    producers = [scree.Producer(m.api("sender"), f"p{i}") for i in range(PRODUCERS)]
    for it in producers:
        it.send(b"hello")
    for it in producers:
        it.flush(timeout=60)
    leader, before = m.leader("sender"), m.status("sender")["saved_through"]
    port = m.address(leader, "api").split(":")[1]
    sh(
        f"nft 'add table inet cut; add chain inet cut in {{ type filter hook input priority 0; }}; add rule inet cut in tcp sport {port} drop'"
    )
    tickets = [it.send(b"open 17") if CONTROL else it.submit(b"open 17") for it in producers]
    assert until(lambda: m.status("sender").get("saved_through") == before + PRODUCERS, 10), "they were not saved"
    time.sleep(0.2)
    m.kill(leader)
    sh("nft delete table inet cut")
    killed = time.time()
    for it in producers:
        it.flush(timeout=150)
    waited = time.time() - killed
    if not CONTROL:
        assert sorted(it.position() for it in tickets) == list(range(before + 1, before + PRODUCERS + 1))
    print(f"expected all answers within 10 s of the kill; got the last after {waited:.1f} s")
    return int(waited > 10)


main(play, size="2g")
