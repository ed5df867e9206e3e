#!/usr/bin/env python3
"""Consumers that take a fresh group id at each start, never commit, and leave properly, fill the table of groups for good.

That is the usual way to have each instance get all records. Each now leaves its start behind, and nothing removes it.
The names are long to save time: with a UUID it takes about 10,700 starts. In the control they leave before they fetch.
"""

import signal
import threading
import time
import uuid

from rig import CONTROL, Site, run

COUNT = 2300


def main():
    site, served, refusals, until = Site(), [], [], time.time() + 100
    site.produce([b"one"])

    def visit(name, fetches=True):
        pause = {} if fetches else {"on_assign": lambda it, partitions: (it.assign(partitions), it.pause(partitions))}
        consumer = site.consumer(
            name, {"auto.offset.reset": "earliest", "client.id": name[:32], "fetch.wait.max.ms": 50}, **pause
        )
        record, end = None, time.time() + 15
        while record is None and time.time() < end and (fetches or not consumer.assignment()):
            record = consumer.poll(0.1)
        outcome = record.error() if record else None if consumer.assignment() and not fetches else "silence"
        consumer.close()
        return outcome

    def visitors():
        while len(served) < COUNT and len(refusals) < 50 and time.time() < until:
            error = visit(uuid.uuid4().hex.ljust(249, "x"), not CONTROL)
            (refusals if error else served).append(error)

    threads = [threading.Thread(target=visitors) for _ in range(80)]
    [it.start() for it in threads], [it.join() for it in threads]
    # Those whose members still took up room.
    if refusals:
        for batch in (40, 40, 20, 10, 5, 2, 1):
            threads = [
                threading.Thread(target=lambda: served.append(visit(uuid.uuid4().hex.ljust(249, "x"))))
                for _ in range(batch)
            ]
            [it.start() for it in threads], [it.join() for it in threads]
    site.kill("receiver", how=signal.SIGTERM)
    site.start("receiver")
    site.healthy()
    error = visit("billing")
    print(len(served), "groups have come and gone;", len(site.offsets().splitlines()), "lines in `scree offsets`")
    assert error or len(served) >= COUNT, "too slow"
    return bool(error), f"expected a new group to be served once all others have left, got {error or 'that'}"


run(main)
