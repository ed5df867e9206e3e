#!/usr/bin/env python3
""" "Both ends restored": "They go on by themselves once the newest folder of either is back." If the other end is a group, they
do not. They stop again, and the status asks for "the newest anchor", which was never touched. With --control both ends are single."""

from rig import *


def play():
    m = Mesh()
    m.start()
    need(m.healthy(), "no healthy mesh")
    if not CONTROL:
        m.grow("sender")
        need(m.healthy(), "the sender did not grow")
    nodes = m.ends["sender"] + m.ends["receiver"]

    def back_up(name):
        time.sleep(1)
        [sh(f"mkdir -p {name}; cp -a {m.path(n, 'data')} {name}/{n}") for n in nodes]

    def restore(name, nodes):
        m.stop(*nodes)
        [sh(f"rm -r {m.path(n, 'data')}; cp -a {name}/{n} {m.path(n, 'data')}") for n in nodes]
        m.start(*nodes)

    for name in ("old", "newest"):
        need(m.send([name]).returncode == 0, "not saved")
        back_up(name)
    restore("old", nodes)
    need(until(lambda: "stopped" in m.reasons("receiver")), "the restore stopped nothing")
    print(scree("status", "--at", m.admin("receiver")).stdout.splitlines()[0])
    restore("newest", ["receiver"])
    goes_on = m.healthy(40) and m.read().stdout.split() == ["old", "newest"]
    verdict(
        not goes_on,
        "both ends to go on by themselves",
        scree("status", "--at", m.admin("receiver")).stdout.splitlines()[0],
    )


main(play)
