#!/usr/bin/env python3
"""The manual says that a failed record ends its producer, and that later records get PRODUCER_FENCED.

kafka-python: record 1 times out while the sender is down (the default is 120 s; 6 s here), and record 2 follows it.
kafkajs, if it is in $NODE_PATH: record 1 is over 64 KiB, and record 2 follows it.
The control lets no record fail.
"""

from rig import *

import kafka

PROGRAM = """
const {Kafka, logLevel} = require('kafkajs'), retry = {retries: Number.MAX_SAFE_INTEGER};
const producer = new Kafka({brokers: [process.argv[1]], logLevel: logLevel.NOTHING}).producer({idempotent: true, retry});
(async () => {
  await producer.connect();
  for (const value of ['js 0', 'js 1' + ' '.repeat(+process.argv[2]), 'js 2'])
    console.log(value.trim(), await producer.send({topic: 'scree', messages: [{value}]}).then(() => 'saved', it => it.type));
  process.exit(0);
})();
"""


def main():
    site = Site()
    producer = kafka.KafkaProducer(
        bootstrap_servers=site.address("sender"),
        request_timeout_ms=5000,
        delivery_timeout_ms=60_000 if CONTROL else 6000,
    )

    def outcome(future):
        try:
            return f"saved at {future.get(60).offset}"
        except kafka.errors.KafkaError as error:
            return type(error).__name__

    print("py 0", outcome(producer.send(TOPIC, b"py 0")))
    site.procs["sender"].send_signal(signal.SIGSTOP)
    first = producer.send(TOPIC, b"py 1")
    time.sleep(0.5)
    site.kill("sender")
    time.sleep(7)
    site.start("sender")
    site.healthy()
    print("py 1", outcome(first))
    print("py 2", outcome(producer.send(TOPIC, b"py 2")), flush=True)
    subprocess.run(["node", "-e", PROGRAM, site.address("sender"), "0" if CONTROL else "70000"], timeout=60)
    stream = site.stream()
    has_gap = any(f"{it} 2" in stream and f"{it} 1" not in stream for it in ["py", "js"])
    return has_gap, f"expected no record behind a failed one of its producer, got the stream {stream}"


run(main)
