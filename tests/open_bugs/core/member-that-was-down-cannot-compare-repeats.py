#!/usr/bin/env python3
"""A producer cannot resume at a leader that was down while its last messages were pruned, though no disk was lost.

Promise: C28. Through pruning the sender can compare each name's last 4,096 messages, "so a producer that waits for each can
resume". Only age, a full register and a lost disk are excepted. Also D3: a member catches up before it answers.

Trigger: a follower of a sender group is stopped. A producer sends five messages, and 100 MB of other traffic pushes them out of
`keep_bytes`. The follower returns, the status is 0, and it comes to lead. The producer repeats message 5 with `first_seq`.

Expected: the repeat is compared, and the producer goes on. In the control the follower is stopped only after the pruning.
"""

from rig import *


def play():
    import scree

    m = Mesh(members=3)
    for end in m.ends:
        m.set(end, segment_bytes=1 << 20, keep_bytes=2 << 20)
    m.start()
    need(m.is_ok(), "the mesh did not start")
    absent = next(it for it in m.ends["sender"] if it != m.leader("sender"))
    if not CONTROL:
        m.stop(absent)
    addresses = m.at("sender", "api").split(",")
    with scree.Producer(addresses, "scada") as producer:
        for number in range(1, 6):
            producer.flush(producer.send(b"command %d" % number), 20)
    for _ in range(10):
        need(m.send(10000, 1000).returncode == 0, "the other traffic was not saved")
        time.sleep(1)
    is_pruned = lambda node: (files := m.files(node)) and int(files[0].split("-")[0]) > 5
    need(until(lambda: all(is_pruned(it) for it in m.ends["sender"] if it in m.procs), 15), "nothing was pruned")
    if CONTROL:
        m.stop(absent)
    m.start(absent)
    need(m.is_ok(), "the member did not return")
    m.run("group", "handover", "--to", absent, "--at", m.at("sender", "admin"))
    need(m.is_ok(), "the handover failed")
    need(m.leader("sender") == absent, "that member never led")
    expected = "a resume at the name's last message"
    try:
        producer = scree.Producer(addresses, "scada", first_seq=5)
        for number in (5, 6):
            producer.flush(producer.send(b"command %d" % number), 20)
    except scree.Refused as refusal:
        return True, expected, f"Refused: {refusal}"
    return False, expected, "the repeat was compared, and 6 is saved"


main(play)
