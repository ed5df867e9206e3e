#!/usr/bin/env python3
"""100 honest relays and the receiver share one core, of which 200 messages a second need half. The sender has another core.
There is no fault. A late answer makes the fast router flood and try paths, which fills the shared core, which makes answers late.
So the stream trickles, again and again, and no fallback begins. It takes three cores that nothing else uses.

--control puts the sender on the shared core too. With one core fewer, the same mesh then keeps up.
Also --relays, --fan, --rate and --watch (seconds)."""

import time

from rig import *

RELAYS, WATCH = option("--relays", 100), option("--watch", 90)


def play():
    mesh = Mesh(members=1, relays=RELAYS, links=layered(RELAYS, option("--fan", 16)))
    on_core(0)
    mesh.start(*mesh.relays)
    time.sleep(2)
    mesh.start("receiver")
    time.sleep(0.5)
    on_core(0 if CONTROL else 1)
    mesh.start("sender")
    on_core(2)
    need(until(lambda: mesh.send(1).returncode == 0, 45), "the mesh did not start")
    load = mesh.pace(option("--rate", 200))
    last = [mesh.watch("stream", 10) for _ in range(WATCH // 10)][-5:]
    need(load.poll() is None and all(it.poll() is None for it in mesh.procs.values()), "a process has ended")
    waits, cores = [wait for waits, _ in last for wait in waits], sum(cores for _, cores in last) / len(last)
    late = sum(wait > 2 for wait in waits) / len(waits)
    need(late < 0.1 or cores > 0.7, "the stream is late, but something else seems to take the relays' core")
    return (
        late >= 0.1,
        f"after {WATCH - 50} s the stream keeps up",
        f"over 2 s behind for {late:.0%} of the next 50 s, longest wait {max(waits):.2f} s, relays at {cores:.2f} cores",
    )


main(play)
