#!/usr/bin/env python3
"""M19, M1: only a relay that floods an unused link is ignored for 4 s.

Trigger: all is honest, and the only path has two relays and links of 60 ms. The scheduled mode carries 300 messages a second
(`fast_router = false`), and the receiver is paused for 4 s, six times. With --control it is not paused.

Expected: no node sheds a neighbour. Each wait for the next 300 messages is printed.
"""

import signal
import sys
import time

from wan import Mesh, chain, isolate, verdict

isolate(220)
mesh = Mesh(chain(2), delay=60)
for end in mesh.ends:
    mesh.configure(end, "endpoint.mesh", fast_router=False)
mesh.start()
mesh.healthy()
mesh.load(300, 200)
if mesh.reaches(900, 40) is None:
    verdict(None, "a working mesh", mesh.reasons())

waits = []
for _ in range(6):
    if "--control" not in sys.argv:
        mesh.procs["receiver"].send_signal(signal.SIGSTOP)
    time.sleep(4)
    mesh.procs["receiver"].send_signal(signal.SIGCONT)
    waits.append(mesh.reaches(mesh.got + 300, 10))
    mesh.reaches(mesh.fed, 8)
    time.sleep(2)
print("waits:", waits)
shed = [f"{node}: {line[28:]}" for node in mesh.nodes for line in mesh.log(node).splitlines() if " shed " in line]
verdict(bool(shed), "nobody is shed", f"{len(shed)} times, as in `{shed[0]}`" if shed else "nobody was")
