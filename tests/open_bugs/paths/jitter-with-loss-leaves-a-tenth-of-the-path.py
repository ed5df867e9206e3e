#!/usr/bin/env python3
"""Five honest links of 25 Mbit/s each lose 1% and add up to 30 ms of jitter, with the order kept.

The stream gets under a tenth of the path, where a third is promised. Three meshes run side by side, judged from 60 to 120 s.
--control has the same loss, and the longest delay for every packet."""

import sys

sys.dont_write_bytecode = True
from wan import *

delay = {"delay": 35} if "--control" in sys.argv else {"delay": 5, "jitter": 30, "fifo": 1}
case = {"kbit": 25_000, "seconds": 120, "warm": 60, "all": dict(loss=0.01, kbit=25_000, **delay)}
shares = sorted(result["share"] for result in side_by_side([case] * 3))
conclude(shares[1] < 33, "a third of the path after the warm-up, in two runs of three", f"{shares} percent")
