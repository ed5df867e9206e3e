#!/usr/bin/env python3
"""A producer cannot resume at a message that is seconds old, since an earlier one of its name is beyond `keep_seconds`.

Promise: C28. Through pruning the sender can compare each name's last 4,096 messages, "so a producer that waits for each can
resume", except beyond `keep_seconds`.

Trigger: the sender has both `keep_bytes` and `keep_seconds = 60`. A producer sends message 1, and 45 s later 2 to 5. Other
traffic pushes each out by size. Once message 1 is 60 s old, the sender restarts, and the producer repeats 5 with `first_seq`.

Expected: the repeat is compared, and the producer goes on. In the control message 1 is sent with the others.
"""

from rig import *

KEEP = 60


def play():
    import scree

    m = Mesh(members=1)
    for end in m.ends:
        m.set(end, segment_bytes=1 << 20, keep_bytes=2 << 20, keep_seconds=KEEP)
    m.start()
    need(m.is_ok(), "the mesh did not start")

    def push_out():
        position = m.saved()
        need(m.send(6000, 1000).returncode == 0, "the other traffic was not saved")
        need(until(lambda: m.status("sender")["pruned_through"] >= position, 10), "nothing was pruned")

    producer, began = scree.Producer(m.at("sender", "api"), "scada"), time.time()

    def send(*numbers):
        [producer.flush(producer.send(b"command %d" % it), 20) for it in numbers]

    if not CONTROL:
        send(1)
    push_out()
    time.sleep(max(0, began + 45 - time.time()))
    send(*range(1 if CONTROL else 2, 6))
    sent = time.time()
    producer.close()
    push_out()
    time.sleep(max(0, began + KEEP + 8 - time.time()))
    m.stop("sender")
    m.start("sender")
    need(m.is_ok(), "the sender did not return")
    need(time.time() - sent < KEEP - 10, "the run was too slow")
    expected = f"a resume at a message that is {time.time() - sent:.0f} s old"
    try:
        producer = scree.Producer(m.at("sender", "api"), "scada", first_seq=5)
        for number in (5, 6):
            producer.flush(producer.send(b"command %d" % number), 20)
    except scree.Refused as refusal:
        return True, expected, f"Refused: {refusal}"
    return False, expected, "the repeat was compared, and 6 is saved"


main(play)
