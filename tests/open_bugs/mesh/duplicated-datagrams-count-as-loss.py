#!/usr/bin/env python3
"""A path of four links of 10 Mbit/s and 10 ms each way loses nothing, but delivers each packet twice, as redundant
carriers or a bond in broadcast mode do. The copies are made behind the bottleneck, so they take none of its capacity.

The stream gets about a sixth of the path, where a third is promised. It is judged after a warm-up of 60 s.
--control leaves the copies out. VARIANT=tcp keeps them but runs `--links tcp`, and passes. SECONDS_MAX lengthens the run."""

import os
import sys
import time

sys.dont_write_bytecode = True
from wan import *

SECONDS, KBIT = int(os.environ.get("SECONDS_MAX", "165")), 10_000
isolate(SECONDS + 60)
m = Mesh(
    chain(3),
    init=["--window", "20000"],
    keep_bytes=100 << 20,
    delay=10,
    kbit=KBIT,
    dup=0 if "--control" in sys.argv else float(os.environ.get("COPIES", "1")),
)
if os.environ.get("VARIANT") == "tcp":
    m.flags = {node: ["--links", "tcp"] for node in m.nodes}
m.start()
if not m.healthy():
    verdict(None, "a healthy mesh to begin with", m.reasons())
m.load(1500, 1000)
shares = []
for _ in range(SECONDS // 15):
    got, began = m.got, time.time()
    time.sleep(15)
    shares.append(100 * (m.got - got) * 8 / (time.time() - began) / KBIT)
if m.dead() or m.wrong:
    verdict(None, "running nodes and a whole stream", (m.dead(), m.wrong))
print("percent of the path in each 15 s:", *(f"{share:.0f}" for share in shares))
share = sum(shares[4:]) / len(shares[4:])
verdict(share < 28, "a third of the path (28% at the very least) after the warm-up", f"{share:.0f}%")
