#!/usr/bin/env python3
"""The receiver's data and anchor share a disk, as they do by default. A Kafka group that is a named reader is away until that is
full, and another writer takes the last pages. The table of groups is just under a page long, so the group's return needs one more page, which the reserve does not give.
It cannot join or commit, nothing is pruned, and the stream stays stopped. Nothing is restarted.
--control has a shorter table. Needs confluent-kafka."""

from rig import *

TOTAL = 41000


def consume(state, seconds, until):
    from confluent_kafka import Consumer

    consumer = Consumer(
        {
            "bootstrap.servers": "127.0.0.1:9093",
            "group.id": "scada",
            "enable.auto.commit": False,
            "auto.offset.reset": "earliest",
            "log_level": 0,
        }
    )
    consumer.subscribe(["scree"])
    end = time.time() + seconds
    while time.time() < end and state["committed"] < until:
        records = [record for record in consumer.consume(2000, 0.2) if not record.error()]
        if records:
            state["read"] = records[-1].offset() + 1
            try:
                consumer.commit(records[-1], asynchronous=False)
                state["committed"] = state["read"]
            except Exception as error:
                state["error"] = str(error)
    consumer.close()


def play(mesh):
    mesh.disk(mesh.path("receiver"), "tmpfs", 32)
    limits = {"segment_bytes": 1 << 20, "keep_bytes": 4 << 20, "window_bytes": 4 << 20}
    mesh.set("receiver", readers=["scada"], **limits)
    mesh.set("sender", **limits)
    mesh.set("receiver", "kafka", listen="127.0.0.1:9093")
    mesh.start_all()
    time.sleep(1)
    state = {"read": 0, "committed": 0}
    mesh.send(1, 1000)
    consume(state, 30, 1000)
    need(state["committed"] == 1000, "the group to commit")
    size, goal = (
        lambda: os.path.getsize(mesh.path("receiver", "config.anchor/kafka-groups.0")),
        3000 if CONTROL else 4090,
    )
    time.sleep(1)
    for number in range(100):
        if (room := goal - size() - 16) < 3:
            break
        need(
            mesh.scree("offsets", "--set", f"{number:03}".ljust(min(room, 100), "g"), "--to", 1000).returncode == 0,
            "another group to be set",
        )
    say("the table has", size(), "bytes")
    producer = mesh.pace(TOTAL - 1000, 8000, first=1001)
    need(wait(lambda: "storage_failed" in mesh.reasons("receiver"), 60), "the disk to fill")
    time.sleep(3)
    say("full:", mesh.brief("receiver"))
    for _ in range(5):
        sh(f"dd if=/dev/zero bs=4k >> {mesh.path('receiver', 'other')}", check=False)
        time.sleep(0.07)  # Any other writer takes the last pages.
    threading.Thread(target=consume, args=(state, 100, TOTAL), daemon=True).start()
    wait(lambda: producer.poll() is not None, 60)
    say("receiver:", mesh.reasons("receiver"), mesh.brief("receiver"))
    say("sender:", mesh.reasons("sender"))
    saved = mesh.brief("receiver")["saved_through"]
    return saved == TOTAL, f"the group reads and commits, and all {TOTAL} are saved", f"group {state}, {saved} saved"


run(play)
