#!/usr/bin/env python3
"""Each node of an honest chain sends over one line of 125 kbit/s, whose queue holds 50 ms.

The stream stays under a third of the path. Five meshes run side by side, judged from 60 to 160 s.
--control has queues of 500 ms."""

import sys

sys.dont_write_bytecode = True
from wan import *

case = {
    "kbit": 125,
    "seconds": 160,
    "warm": 60,
    "all": {"delay": 5},
    "line": {"kbit": 125, "queue": 500 if "--control" in sys.argv else 50},
}
shares = sorted(result["share"] for result in side_by_side([case] * 5))
conclude(shares[1] < 33, "a third of the path after the warm-up, in four runs of five", f"{shares} percent")
