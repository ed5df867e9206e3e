#!/usr/bin/env python3
"""Promises M5 and X5: an endpoint takes 2 GB, and each further stream at most its `window_bytes` on top.

Trigger: a sender group with eight busy streams, the further ones with the manual's window of 32 MiB, hands over the lead now and then.
Expected: no member ever holds more than 2 GiB and those seven windows. With --control the lead stays,
and the streams share the rated 40 MB/s, since overload alone makes the lead change.
It needs about 16 GB of memory.
"""

from rig import *

WINDOW = 32 << 20
LIMIT_MB = ((2 << 30) + 7 * WINDOW) // 10**6


def play():
    further = [f"s{i}" for i in range(1, 8)]
    m = Mesh(3, dict.fromkeys(further, "sender"))
    for stream in m.senders:
        m.tune(m.nodes[1:], stream, keep_bytes=20_000_000, segment_bytes=8 << 20)
    for stream in further:
        m.tune(m.nodes[1:], stream, window_bytes=WINDOW)
    m.up()
    for stream in m.senders:
        m.flood(stream, 8000, 200, rate=600 if CONTROL else None)
    peak = lambda: max(m.memory(it, "VmHWM") for it in m.members["sender"])
    term = lambda: m.status("sender")["group"]["term"]
    first_term = term()
    time.sleep(20)
    for _ in range(6):
        say([(it, m.memory(it)) for it in m.members["sender"]])
        if peak() > LIMIT_MB:
            break
        if not CONTROL:
            m.run("group", "handover", "--at", m.admin("sender"))
        time.sleep(12)
    assert all(m.status("sender", it).get("saved_through", 0) > 8000 for it in m.senders), "the streams hardly move"
    assert not CONTROL or term() == first_term or peak() <= LIMIT_MB, (
        "busy cores have caused an election, which is the trigger"
    )
    print(f"expected each member to take at most {LIMIT_MB} MB; got {peak()} MB")
    return int(peak() > LIMIT_MB)


main(play, size="6g")
