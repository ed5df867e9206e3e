"""What `scree salvage` does with the records of Kafka's producers."""

import json

from confluent_kafka import KafkaError
from conftest import eventually, fetch, run_scree
from kafka_site import ADMIN, API, Site, batch


def test_a_record_whose_producer_was_told_of_its_failure_is_not_salvaged(stack, folder):
    site = Site(stack, folder, stream={"window_messages": 10})
    sender, admin = site.bare("sender"), site.address("sender", ADMIN)
    failed, silent = sender.new_id(), sender.new_id()
    assert sender.produce(batch(failed, 0, [b"first"])) == (0, 0)
    site.kill("r0")
    site.bare("sender").offer(batch(failed, 1, [b"failed"]))
    site.bare("sender").offer(batch(silent, 0, [b"kept"]))
    eventually(lambda: json.loads(fetch(f"http://{admin}/status"))["synced_through"] == 3)

    site.kill("sender")
    (folder / "sender/data").rename(folder / "old")
    (folder / "sender/config.anchor").rename(folder / "old.anchor")
    run_scree("reinstate", "--overrule", "--config", folder / "sender/config.toml").check_returncode()
    site.start("r0")
    site.start("sender")
    sender = site.bare("sender")
    eventually(lambda: sender.produce(batch(failed, 1, [b"x"] * 11))[0] == KafkaError.MSG_SIZE_TOO_LARGE)

    salvage = run_scree("salvage", folder / "old", "--submit", "--at", admin)
    assert salvage.returncode == 0 and "told of a failure" in salvage.stdout, salvage
    assert run_scree("read", "--at", site.address("receiver", API)).stdout == "first\nkept\n"
