#!/usr/bin/env python3
"""The middle link of an honest chain has a round trip of 6.5 s. It is wide and loses nothing. Five messages a second are sent.

None arrives in 160 s. Three meshes run side by side. --control has a round trip of 4 s."""

import sys

sys.dont_write_bytecode = True
from wan import *

case = {
    "kbit": 1000,
    "rate": 5,
    "relays": 2,
    "seconds": 160,
    "all": {"delay": 5},
    "middle": {"delay": 2000 if "--control" in sys.argv else 3250},
}
counts = [result["got"] for result in side_by_side([case] * 3)]
conclude(min(counts) < 50, "at least 50 of 800 messages in each run", counts)
