#!/usr/bin/env python3
"""A sender group answers a receiver's farewell from its leader's memory. If that dies just then, the gateway is refused.

Promise: "A planned move refuses nobody, if a single receiver gets SIGTERM while it hears the sender" (docs/recovery.md, L8), and a
group survives the loss of any one member (G1).
Trigger: one fault. The sender's leader is killed just after the single receiver has stopped in good order for a move.
Expected: the exclusive reader goes on at the new machine.
With --control the leader is killed 4 s later.
"""

from rig import *


def play():
    m = Mesh(settings=lambda site, name: {"readers": ["desk"]} if site == "receiver" else {})
    m.start()
    m.must_be_well()
    m.grow("sender")
    m.save(["one", "two"])
    need((first := m.gateway("main", "desk")).got == ["one", "two"], first.said)
    m.save(["three"])
    time.sleep(2)
    m.must_be_well()
    leader = m.leader("sender")
    m.sites["receiver"][0].stop()
    time.sleep(4 if CONTROL else 0)
    leader.kill()
    time.sleep(1)
    leader.start()
    move_site(m, "receiver", [Machine(m, "receiver", 1, "receiver")])
    m.must_be_well()
    second = m.gateway("main", "desk")
    verdict(second.got != ["three"], "['three']", f"{second.got}, exit {second.returncode}: {second.said}")


main(play)
