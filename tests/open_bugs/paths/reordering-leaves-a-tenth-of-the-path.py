#!/usr/bin/env python3
"""Five honest links of 25 Mbit/s lose nothing, but each packet takes 5 to 15 ms on each, so packets overtake each other.

The stream gets about a tenth of the path, where a third is promised. Three meshes run side by side, judged from 60 to 120 s.
A trial of TCP may win the first 35 s. With half of that spread it sometimes wins for longer.
--control has the same delays, with the order kept."""

import sys

sys.dont_write_bytecode = True
from wan import *

case = {
    "kbit": 25_000,
    "seconds": 120,
    "warm": 60,
    "all": {"delay": 5, "jitter": 10, "fifo": int("--control" in sys.argv), "kbit": 25_000},
}
shares = sorted(result["share"] for result in side_by_side([case] * 3))
conclude(shares[1] < 33, "a third of the path after the warm-up, in two runs of three", f"{shares} percent")
