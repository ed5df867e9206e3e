#!/usr/bin/env python3
"""The middle link of an honest chain carries 20 kbit/s, behind a queue of 2 s. Messages have 1,000 bytes.

The first takes about a minute, and the stream stays far under a third. Three meshes run side by side, judged from 60 to 160 s.
--control has 64 kbit/s."""

import sys

sys.dont_write_bytecode = True
from wan import *

kbit = 64 if "--control" in sys.argv else 20
results = side_by_side(
    [
        {
            "kbit": kbit,
            "relays": 2,
            "seconds": 160,
            "warm": 60,
            "all": {"delay": 5},
            "middle": {"kbit": kbit, "queue": 2000},
        }
    ]
    * 3
)
shares = sorted(result["share"] for result in results)
late = sum(result["first"] is None or result["first"] > 30 for result in results)
conclude(
    shares[1] < 28 or late >= 2,
    "a first message within 30 s, and a third of the link (28% at the very least) after the warm-up, in two runs of three",
    f"{shares} percent, and the first message after {[result['first'] for result in results]} s",
)
