#!/usr/bin/env python3
"""2,100 Kafka clients connect to the sender and stay idle. A producer that was already working can then send nothing.

Needs 4,096 open files. The control has 1,000 such clients. Turning the latecomers away is a sound fix.
"""

import resource

from rig import *


def idle_client(address):
    """It asks for the API's versions, as every client does first."""
    host, port = address.split(":")
    line = socket.create_connection((host, int(port)), 5)
    line.sendall(struct.pack(">ihhih", 10, 18, 0, 1, -1))
    line.settimeout(0.2)
    try:
        line.recv(4096)
    except OSError:
        pass
    return line


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    site = Site()
    producer, saved = site.producer(), []

    def burst(seconds):
        saved.clear()
        for _ in range(900):
            producer.produce(TOPIC, b"x" * 1000, on_delivery=lambda error, _: error or saved.append(1))
        producer.flush(seconds)
        return len(saved)

    assert burst(20) == 900
    crowd = [idle_client(site.address("sender")) for _ in range(1000 if CONTROL else 2100)]
    count, status = burst(45), site.status("sender").returncode
    got = f"{count} in 45 s, and `scree status` exits with {status}"
    return (
        count < 900,
        f"expected 900 records of a connected producer to be saved beside {len(crowd)} idle clients, got {got}",
    )


run(main)
