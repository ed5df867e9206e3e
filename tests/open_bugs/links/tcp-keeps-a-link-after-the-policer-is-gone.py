#!/usr/bin/env python3
"""UDP is policed to 16 kbit/s on a quiet link for 55 s, so the link moves to TCP. Then the policer goes, the link loses 10% of
all packets, and the load rises to 150 KB/s. TCP carries a fifth of that and keeps the link. QUIC would carry all, and is not tried.
--control leaves the policer out."""

import sys
import time

sys.dont_write_bytecode = True
from wan import *

isolate(118)
m = Mesh(chain(1), keep_bytes=32 << 20, delay=5)
m.link("sender", "r0", delay=30)
m.start()
if not m.healthy():
    verdict(None, "a healthy mesh to begin with", m.reasons())
m.load(2, 1000)
if m.reaches(8, 15) is None:
    verdict(None, "messages before the fault", m.got)
m.link("sender", "r0", delay=30, udp_kbit=0 if "--control" in sys.argv else 16)
time.sleep(55)
m.link("sender", "r0", delay=30, loss=0.1)
m.rate, got, fed, before = 150, m.got, m.fed, m.carried("sender", "r0")
time.sleep(25)
udp, tcp = (round((b - a) / 1e3) for a, b in zip(before, m.carried("sender", "r0")))
if m.dead() or m.wrong:
    verdict(None, "running nodes and a whole stream", (m.dead(), m.wrong))
verdict(
    3 * (m.got - got) < m.fed - fed,
    f"a third of {m.fed - fed} messages in 25 s",
    f"{m.got - got}, with {udp} KB over UDP and {tcp} KB over TCP",
)
