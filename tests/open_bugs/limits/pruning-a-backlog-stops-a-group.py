#!/usr/bin/env python3
"""Promises M1, G1, W2 and the sizing: at 40,000 messages a second, on disks that sync within 2 ms, the stream goes on.

Trigger: a named reader confirms a backlog of 10,000 log files at once, at a receiver group. That is under five hours of the full rate.
The first start uses small files only to be quick, and the load runs on the default size. No process or disk fails.
Expected: no command waits for over 10 s. With --control the reader has kept up, so that there is no backlog.
It needs `cc`, to give the tmpfs a sync of 2 ms, and about 17 GB of memory.
"""

import scree
from rig import *

FILES = 10_000


def play():
    m = Mesh(3)
    receivers = m.members["receiver"]
    # The sender keeps more. With files of full size it would be the slower to prune anyway, since it reads each first.
    m.tune(m.members["sender"], "main", keep_bytes=700_000_000)
    m.tune(receivers, "main", keep_bytes=1_000_000, segment_bytes=4096, readers=["export"])
    m.slow_disks(receivers)
    m.up()
    confirm = lambda: m.run(
        "confirm",
        "--at",
        m.api("receiver"),
        "--as",
        "export",
        input=f"{m.status('sender').get('saved_through', 0)}\n",
        timeout=5,
    )
    probe = scree.Producer(m.api("sender"), "probe")
    for count in range(FILES):
        probe.flush(probe.send(b"x" * 4000), 30)
        if CONTROL and count % 500 == 499:
            confirm()
    m.stop(*receivers)
    m.tune(receivers, "main", segment_bytes=None)
    m.start(*receivers)
    probe.flush(probe.send(b"again"), 60)
    assert until(lambda: "member_" not in str(m.findings("receiver")), 30)
    m.slow_disks(receivers, sync_us=1900)
    say("log files:", [m.files(it) for it in receivers])
    m.flood("main", 1000, 90, rate=40_000)
    began, longest = time.time(), 0

    def keep_confirming():
        while True:
            confirm()
            time.sleep(1)

    threading.Thread(target=keep_confirming, daemon=True).start()
    while time.time() < began + 90:
        asked, seq = time.time(), probe.send(b"open 17")
        while probe.saved_through < seq and time.time() < asked + 75:
            with contextlib.suppress(TimeoutError):
                probe.flush(seq, 10)
            if probe.saved_through < seq:
                say(f"waiting; files {[m.files(it) for it in receivers]}; {m.findings('sender')}")
        longest = max(longest, time.time() - asked)
        time.sleep(0.2)
    say(m.usage())
    saved = m.status("sender").get("saved_through", 0)
    print(f"expected no command to wait for over 10 s; got a wait of {longest:.1f} s, and {saved} messages saved")
    return 1 if longest > 10 else 0 if saved > 2_000_000 else 2


main(play, size="12g")
