#!/usr/bin/env python3
"""A policer lets 8 kbit/s of UDP through on one link, both ways, and any amount of TCP. One short message is sent a second.

The link gets onto TCP and works. Then a QUIC handshake squeezes through, which ends the TCP connection, and nothing is
delivered for up to a minute or two. That repeats for as long as the policer stays.
--control leaves the policer out. VARIANT=blocked drops all UDP, which is the worse fault, and passes."""

import os
import sys
import time

sys.dont_write_bytecode = True
from wan import *

SECONDS, STOOD_MAX = int(os.environ.get("SECONDS_MAX", "170")), 40
isolate(SECONDS + 60)
m = Mesh(chain(1), delay=10)
m.start()
if not m.healthy():
    verdict(None, "a healthy mesh to begin with", m.reasons())
m.load(1, 100)
if m.reaches(2, 15) is None:
    verdict(None, "messages before the fault", m.got)
if os.environ.get("VARIANT") == "blocked":
    m.link("sender", "r0", no_udp=1)
elif "--control" not in sys.argv:
    m.link("sender", "r0", udp_kbit=8)
began = moved = time.time()
got, gaps = m.got, []
while (now := time.time()) < began + SECONDS:
    if m.got > got:
        gaps.append((round(moved - began), round(now - moved, 1)))
        got, moved = m.got, now
    time.sleep(0.05)
gaps.append((round(moved - began), round(now - moved, 1)))
if m.dead() or m.wrong:
    verdict(None, "running nodes and a whole stream", (m.dead(), m.wrong))
long = [gap for gap in gaps if gap[1] > 5]
longest = max(length for _, length in gaps)
print("stoppages over 5 s, as (start, length):", long)
verdict(
    sum(l for _, l in long) > STOOD_MAX,
    f"stoppages of under {STOOD_MAX} s in all, since TCP is open",
    f"the longest took {longest} s, and the stream stood for {sum(l for _, l in long):.0f} of {SECONDS} s",
)
