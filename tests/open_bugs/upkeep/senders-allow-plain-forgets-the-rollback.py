#!/usr/bin/env python3
"""After a rollback, the receiver refuses readers that resume without a mark. `reinstate --allow-plain-clients` is given at the *sender* group,
where it is about producers' bookmarks. When the receiver's site is later lost and replaced, a reader from before the rollback is served
without its mark, and silently skips ten saved messages. With --control that order is not given."""

from rig import *


def play():
    m = Mesh()
    m.start()
    need(m.healthy(), "no healthy mesh")
    m.grow("sender")
    time.sleep(1)
    need(m.healthy(), "no growth")
    send = lambda tag, count: need(m.send([f"{tag}{k}" for k in range(count)]).returncode == 0, "not saved")
    ends = m.ends["sender"] + ["receiver"]
    send("a", 10)
    time.sleep(1)
    for node in ends:
        sh(f"cp -a {m.path(node, 'data')} backup-{node}")
    send("gone", 10)
    m.stop(*ends)
    for node in ends:
        sh(f"rm -r {m.path(node, 'data')}; cp -a backup-{node} {m.path(node, 'data')}")
    m.start(*ends)
    time.sleep(4)
    m.stop("receiver")
    must("reinstate", "--overrule", "--config", m.config("receiver"))
    m.start("receiver")
    time.sleep(2)
    need(m.healthy(), m.all_reasons())
    send("new", 15)
    need("rolled back" in m.read("--from", 21).said, "the old reader is not refused at first")
    if not CONTROL:
        must("reinstate", "--allow-plain-clients", "--at", m.admin("sender"))
    time.sleep(2)
    need(m.healthy(), m.all_reasons())
    spare = m.sign_move("receiver")
    m.kill("receiver")
    m.ends["receiver"] = [spare]
    m.start(spare)
    must("publish", "mesh/membership", "--at", m.admin("sender"))
    need(m.healthy(), m.all_reasons())
    read = m.read("--from", 21)
    need(read.returncode == 0 or "rolled back" in read.said, read.said)
    verdict(read.returncode == 0, "the reader that had gone0 to gone9 to be refused", read.said.split("\n")[-5:])


main(play)
