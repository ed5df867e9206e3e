#!/usr/bin/env python3
"""Records of 200 bytes are produced in batches of at most 30 KB. A consumer asks for 64 KiB a fetch, and takes 100 KB.

The receiver joins them into larger batches, so the consumer must hang up again and again. The control takes any size.
"""

from rig import *

COUNT = 20000


def main():
    site, errors = Site(), []
    site.produce([b"%07d" % number + b"x" * 200 for number in range(COUNT)])
    settings = {"auto.offset.reset": "earliest", "error_cb": errors.append, "message.max.bytes": 40000}
    settings |= {"fetch.max.bytes": 65536, "max.partition.fetch.bytes": 65536}
    settings |= {} if CONTROL else {"receive.message.max.bytes": 100000}
    began = time.time()
    records, _ = take(site.consumer("small", settings), COUNT, 30)
    oversized = [error for error in errors if "Invalid response size" in error.str()]
    assert oversized or len(records) == COUNT, errors[:1]
    got = f"{len(oversized)} oversized answers, and {len(records)} records in {time.time() - began:.0f} s"
    return bool(oversized), f"expected {COUNT} records in answers of about 64 KiB, got {got}"


run(main)
