#!/usr/bin/env python3
"""126 librdkafka consumers, each in a group of its own. Some join, are given the partition, and never get a record.

The status stays good. The control has 100. An error for the consumer, or a warning in the status, is a sound fix.
"""

import resource

from rig import *


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    site, count = Site(), 100 if CONTROL else 126
    site.produce([b"open 17"])
    assigned, served, told = set(), set(), set()

    def start(number):
        settings = {"auto.offset.reset": "earliest", "error_cb": lambda _: told.add(number)}
        return site.consumer(f"g{number}", settings, on_assign=lambda *_: assigned.add(number))

    consumers, until = [start(number) for number in range(count)], time.time() + 45
    while time.time() < until and len(served) < count:
        for number, consumer in enumerate(consumers):
            if (record := consumer.poll(0)) is not None:
                (told if record.error() else served).add(number)
        time.sleep(0.05)
    silent, status = assigned - served - told, site.status("receiver").returncode
    warnings = site.log("receiver").count("Kafka client")
    got = f"{len(served)} served and {len(silent)} with the partition but no record or error in 45 s"
    got += f"; `scree status` exits with {status}, and the log has {warnings} lines on it"
    return bool(silent) and status == 0, f"expected each of {count} consumers to get the record or an error, got {got}"


run(main)
