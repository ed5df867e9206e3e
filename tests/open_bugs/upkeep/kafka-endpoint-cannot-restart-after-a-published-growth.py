#!/usr/bin/env python3
"""A sender group of three serves Kafka. Its growth to five is published, and all three confirm. From then on none of them can restart:
"`brokers` must list each of the group's 5 members". The growth steps never mention `brokers`, so "restart the first three together"
stops the stream. With --control the group does not serve Kafka."""

from rig import *


def play():
    m = Mesh(members=3)
    old = list(m.ends["sender"])
    brokers = [f"127.0.0.1:{9092 + i}" for i in range(3)]
    for node, own in zip([] if CONTROL else old, brokers):
        m.edit(node, lambda text: text + f'\n[endpoint.kafka]\nlisten = "{own}"\nbrokers = {json.dumps(brokers)}\n')
    m.start()
    need(m.healthy(), m.log("sender"))
    for i in (3, 4):
        open(f"{i}.pub", "w").write(must("keygen", f"{i}.key"))
    m.sign(
        "grow",
        "sender",
        "--keys",
        "3.pub,4.pub",
        "--addresses",
        "127.0.0.1:7604,127.0.0.1:7614",
        "--peer-addresses",
        "127.0.0.1:7606,127.0.0.1:7616",
    )
    published = scree("publish", "mesh/membership", "--at", m.admin("sender"), "--wait", 6)
    expected = "a start, or a word about `brokers` first"
    told = published.said + scree("status", "--at", m.admin("sender")).said
    if "brokers" in told:
        verdict(False, expected, told)
    need(published.returncode == 0, published.said)
    m.stop(*old)
    m.start(*old)
    time.sleep(3)
    dead = [node for node in old if m.procs[node].poll() is not None]
    verdict(bool(dead), expected, f"{dead} exit: {m.log(dead[0], 1).strip()}" if dead else "a start")


main(play)
