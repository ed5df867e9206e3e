#!/usr/bin/env python3
"""With log files of 1 GiB, two producers that resume from their bookmarks take the sender past its 2 GB.

Each had sent two messages beyond its stored bookmark. It repeats the first and waits for the ticket, so the sender looks
that up in its log, and keeps the whole file in memory to do so. --control keeps the default `segment_bytes`.
"""

import scree
from rig import *

mesh = Mesh(sender={} if CONTROL else {"segment_bytes": 1 << 30}, receiver={"keep_bytes": 100 << 20})
peak = lambda: (
    int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{mesh.procs['sender'].pid}/status").read())[1]) * 1024 // 10**6
)
sh(f"yes {'x' * 1000} | head -n 1000000 | {SCREE} send 2> /dev/null")
bookmarks = {}
for name in ("north", "south"):
    with scree.Producer(mesh.to, name) as producer:
        producer.submit(b"1").position()
        bookmarks[name] = producer.bookmark
        producer.send(b"2")
        producer.send(b"3")
before = peak()
producers = [scree.Producer(mesh.to, name, after=bookmark) for name, bookmark in bookmarks.items()]
for ticket in [producer.submit(b"2") for producer in producers]:
    ticket.position(60)
verdict(
    peak() < 1000 + before, "the sender stays well within 2,000 MB", f"its peak rose from {before} MB to {peak()} MB"
)
