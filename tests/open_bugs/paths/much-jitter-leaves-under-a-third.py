#!/usr/bin/env python3
"""Four honest links of 8 Mbit/s lose nothing, and each add up to 200 ms of jitter, with the order kept.

The stream stays under a third of the path. Five meshes run side by side, judged from 80 to 160 s.
--control has the mean of the drawn delays for every packet."""

import sys

sys.dont_write_bytecode = True
from wan import *

delay = {"delay": 101} if "--control" in sys.argv else {"delay": 1, "jitter": 200, "fifo": 1}
case = {"kbit": 8000, "relays": 3, "seconds": 160, "warm": 80, "all": dict(kbit=8000, **delay)}
shares = sorted(result["share"] for result in side_by_side([case] * 5))
conclude(shares[1] < 33, "a third of the path after the warm-up, in four runs of five", f"{shares} percent")
