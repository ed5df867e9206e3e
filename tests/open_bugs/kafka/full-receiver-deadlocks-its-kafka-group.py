#!/usr/bin/env python3
"""The named reader `scada` is a Kafka group. It is away until the receiver's disk is full, and then comes back. Its commits
are to let the receiver prune, so that the stream resumes by itself.

By default both ends are single, and the sender is restarted once while the disk is full.
With --many-groups nothing is restarted. The ends are groups of three, and about 90 other consumer groups have offsets.
The control leaves out the restart, or the other groups.
"""

from rig import *

MANY, COUNT = "--many-groups" in sys.argv, 40_000


def main():
    limits = {"segment_bytes": 1 << 20, "keep_bytes": 4 << 20}
    site = Site(3 if MANY else 1, stream={"sender": limits, "receiver": limits | {"readers": ["scada"]}}, start=False)
    for member in site.members["receiver"]:
        data = site.path(member, "data")
        os.makedirs(data, exist_ok=True)
        shutil.copytree(data, data + ".first")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=30m,mode=700", "tmpfs", data], check=True)
        shutil.copytree(data + ".first", data, dirs_exist_ok=True)
    site.start_all()
    eventually(lambda: "offset 0" in site.offsets("--set", "scada", "--to", 0))
    number = 0
    while (
        MANY and not CONTROL and os.path.getsize(site.path(site.leader("receiver"), "data/kafka-groups.0")) < 4096 - 60
    ):
        site.offsets("--set", f"another-consumer-group-{(number := number + 1):03}", "--to", 0)
    producer = site.producer({"batch.size": 100_000, "message.timeout.ms": 0})
    for n in range(COUNT):
        producer.produce(TOPIC, b"%06d" % n + b"x" * 1000)
    eventually(lambda: "No space left" in site.status("receiver").stdout, 60, "a full disk")
    producer.flush(5)
    if not (MANY or CONTROL):
        site.kill("sender", how=signal.SIGTERM)
        site.start("sender")
        time.sleep(2)
    consumer, count, until = site.consumer("scada"), 0, time.time() + 90
    while count < COUNT and time.time() < until:
        records, _ = take(consumer, 500, 1)
        count += len(records)
        if records:
            consumer.commit(records[-1], asynchronous=False)
    for end in ENDS:
        print(end, site.status(end).stdout.splitlines()[0])
    print(
        *[
            line
            for member in site.members["receiver"]
            for line in site.log(member).splitlines()
            if "cannot store" in line
        ][:1]
    )
    return count < COUNT, f"expected the group to get all {COUNT} records within 90 s, got {count}"


run(main)
