#!/usr/bin/env python3
"""Default settings, one relay, 100 messages of 1 KB a second. A link is down for 12 s, twice (up to four times, until it shows).

Long after the link is back and the stream has caught up, the sender still puts about 50 times the stream on the wire.
--control leaves the outages out."""

import sys
import time

sys.dont_write_bytecode = True
from wan import *

isolate(220)
m = Mesh(chain(1), delay=15)
m.start()
if not m.healthy():
    verdict(None, "a healthy mesh to begin with", m.reasons())
m.load(100, 1000)
time.sleep(2)


def measure(seconds):
    sent, got, cpu = sum(m.carried("sender", "r0")), m.got, m.cpu("r0")
    time.sleep(seconds)
    ratio = (sum(m.carried("sender", "r0")) - sent) / max(1, m.got - got) / 1000
    print(
        f"{ratio:.1f} bytes sent for each delivered, {m.fed - m.got} messages behind, relay at {100 * (m.cpu('r0') - cpu) / seconds:.0f}% of a core, layer {m.status()['routing']['layer']}"
    )
    return ratio


measure(4)
for _ in range(4):
    m.link("r0", "receiver", cut="--control" not in sys.argv)
    time.sleep(12)
    m.heal()
    if m.reaches(m.fed, 30) is None:
        verdict(None, "the stream catches up", m.dead() or m.got)
    time.sleep(10)
    if measure(4) > 10:
        break
ratio = measure(15)
verdict(ratio > 10, "under 10 bytes on the wire for each delivered, 15 to 30 s after catching up", f"{ratio:.0f}")
