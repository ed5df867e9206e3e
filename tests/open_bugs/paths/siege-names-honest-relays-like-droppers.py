#!/usr/bin/env python3
"""The brief's attack at a tenth of its size: 60 relays, 40 corrupt and shifting, all links flapping. Of eight neighbours of the
sender that it spares, four drop 1 packet in 2,000 evenly (`mute`), and four stay honest.

The status does not tell them apart. Two meshes run side by side, judged from 90 to 160 s.
--control has the flapping links and no corrupt relay."""

import sys

sys.dont_write_bytecode = True
from lab import *

attack = {"nobody": True} if "--control" in sys.argv else {"kind": "mute"}
results = side_by_side([dict(seconds=160, warm=90, seed=seed, relays=60, **attack) for seed in (1, 2)])
honest, droppers = (
    [named for it in results for relay, named in it["named"].items() if (relay in it["honest"]) == side]
    for side in (True, False)
)
mean = lambda shares: sum(shares) / len(shares)
conclude(
    mean(honest) > max(15, mean(droppers) / 3),
    "honest relays are shown as avoided for at most 15% of the time, or a third as much as droppers",
    f"honest {mean(honest):.0f}% {honest}, droppers {mean(droppers):.0f}% {droppers}",
)
