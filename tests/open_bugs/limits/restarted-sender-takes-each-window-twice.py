#!/usr/bin/env python3
"""Promises M5 and X5: an endpoint takes 2 GB, and each further stream at most its `window_bytes` on top.

Trigger: a single sender with eight streams and default windows restarts while they are full, and the producers go on.
Expected: it never holds more than 2 GiB and seven windows. With --control it does not restart.
It needs about 18 GB of memory.
"""

from rig import *

LIMIT_MB = ((2 << 30) + 7 * (256 << 20)) // 10**6


def play():
    m = Mesh(streams={f"s{i}": "sender" for i in range(1, 8)})
    for stream in m.senders:
        m.tune(m.nodes[1:], stream, keep_bytes=20_000_000, segment_bytes=16 << 20)
    m.up()
    m.stop("r0")
    for stream in 5 * list(m.senders):
        m.flood(stream, 60_000, 200)
    is_full = lambda stream: (
        "window_full" in str(m.findings("sender", stream)) or m.status("sender", stream).get("synced_through", 0) > 4300
    )
    assert until(lambda: all(map(is_full, m.senders)), 60), "the windows have not filled"
    say("all windows are full:", m.usage())
    if not CONTROL:
        m.stop("sender")
        m.start("sender")
        say("restarted:", m.usage())
    m.start("r0")
    assert until(lambda: all(m.status("sender", it).get("saved_through", 0) > 9000 for it in m.senders), 120), (
        "the streams do not move"
    )
    say("two windows are saved in each stream:", m.usage())
    peak = m.memory("sender", "VmHWM")
    print(f"expected the sender to take at most {LIMIT_MB} MB; got {peak} MB")
    return int(peak > LIMIT_MB)


main(play, size="10g")
