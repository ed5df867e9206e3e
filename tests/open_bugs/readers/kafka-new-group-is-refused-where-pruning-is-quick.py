#!/usr/bin/env python3
"""A new Kafka group with the default `auto.offset.reset=latest` begins on a healthy stream. No fault at all.

Trigger: the stream keeps less than a second of messages (4 MiB at 15 MB/s). Expected: a record, as in 2c3666fd. --control: it keeps 400 MiB."""

from rig import *


def main():
    import confluent_kafka as kafka

    site = Site(
        streams={},
        kafka=["main"],
        settings={
            "main": {"window_bytes": 2 << 20, "segment_bytes": 1 << 20, "keep_bytes": (400 if CONTROL else 4) << 20}
        },
    )

    def load():
        p = subprocess.Popen(
            [BIN, "send", "--to", site.addresses("sender")],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        while True:
            p.stdin.write((b"x" * 1000 + b"\n") * 150)
            p.stdin.flush()
            time.sleep(0.01)

    spawn(load)
    time.sleep(4)
    out = []
    for i in range(2):
        c = kafka.Consumer(
            {"group.id": f"g{i}", "client.id": f"c{i}", "log_level": 0, "bootstrap.servers": site.brokers("receiver")}
        )
        c.subscribe(["scree"])
        m = c.poll(8)
        out.append(m and (str(m.error())[:100] if m.error() else m.offset()))
        c.close()
    os.system(f"grep -h -i 'cannot tell\\|no longer kept' {site.dir}/rec*.log | head -2")
    return not all(type(x) is int for x in out), str(out)


run(main, 24)
