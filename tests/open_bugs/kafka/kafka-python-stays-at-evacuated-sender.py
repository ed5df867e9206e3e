#!/usr/bin/env python3
"""Follows docs/evacuation.md, but does not list the spare in `brokers`. A kafka-python producer with the defaults has both
sites' addresses, and is to go on by itself.

The control makes the producer after the move.
"""

from rig import *

import kafka


def main():
    site = Site()
    mesh, new = (
        f"{site.dir}/m",
        lambda: kafka.KafkaProducer(bootstrap_servers=[site.address("sender"), "127.0.0.1:7508"]),
    )
    scree = lambda *words: site.scree(*words, cwd=mesh, check=True).stdout
    producer = new()
    assert producer.send(TOPIC, b"a").get(30).offset == 0
    os.makedirs(f"{mesh}/spare/data")
    open(f"{mesh}/spare.pub", "w").write(scree("keygen", "spare/node.key"))
    scree("member", "replace", "sender", "--key", "spare.pub", "--address", "127.0.0.1:7504")
    scree("member", "link", "sender", "receiver")
    for name in ["charter", "root.pub"]:
        shutil.copy(site.path("sender", name), f"{mesh}/spare")
    open(f"{mesh}/spare/config.toml", "w").write(
        open(site.path("sender", "config.toml")).read().replace(":740", ":750")
    )
    scree("drain")
    site.kill("sender", how=signal.SIGTERM)
    subprocess.Popen([BIN, "sender", "--config", f"{mesh}/spare/config.toml"], stderr=subprocess.DEVNULL)
    scree("publish", "membership", "--at", site.address("receiver", ADMIN))
    eventually(lambda: site.scree("status", "--at", "127.0.0.1:7502").returncode == 0, what="a good status")
    try:
        outcome = f"offset {(new() if CONTROL else producer).send(TOPIC, b'b').get(130).offset}"
    except kafka.errors.KafkaError as error:
        outcome = repr(error)
    return outcome != "offset 1", f"expected the next record acknowledged at offset 1, got {outcome}"


run(main)
