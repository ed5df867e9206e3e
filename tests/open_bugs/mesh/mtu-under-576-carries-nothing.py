#!/usr/bin/env python3
"""One link silently drops packets of over 552 bytes. With the default links the manual says that a small MTU needs no
setting, even if ICMP is filtered. Nothing is ever delivered. --control makes that 576 bytes."""

import sys

sys.dont_write_bytecode = True
from wan import *

isolate(200)
m = Mesh(chain(1), delay=10)
m.link("r0", "receiver", mtu=576 if "--control" in sys.argv else 552)
m.start()
m.healthy(5)
m.load(1, 1000)
took = m.reaches(10, 160)
if m.dead():
    verdict(None, "running nodes", m.dead())
print("status:", m.text().splitlines()[0])
verdict(took is None, "10 messages of 1 KB delivered within 160 s", f"{m.got}" + (f" after {took} s" if took else ""))
