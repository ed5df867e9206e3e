#!/usr/bin/env python3
"""One kafkajs producer with the manual's settings calls `send` for a numbered record every 50 ms, without awaiting each.
The sender is killed once, and started again half a second later. The control leaves that out. It needs kafkajs in $NODE_PATH.
"""

from rig import *

PROGRAM = """
const {Kafka, logLevel} = require('kafkajs'), retry = {retries: Number.MAX_SAFE_INTEGER};
const producer = new Kafka({brokers: [process.argv[1]], logLevel: logLevel.NOTHING, retry}).producer({idempotent: true, retry, maxInFlightRequests: 1});
(async () => {
  await producer.connect();
  const send = n => producer.send({topic: 'scree', messages: [{value: `${n}`}]}).then(([it]) => +it.baseOffset, it => `${it}`);
  const sends = [await send(0)];
  console.log('begun');
  await new Promise(it => process.stdin.once('data', it));
  for (let n = 1; n < 20; n++) { sends.push(send(n)); await new Promise(it => setTimeout(it, 50)); }
  console.log(JSON.stringify(await Promise.all(sends)));
  process.exit(0);
})();
"""


def main():
    site = Site()
    node = subprocess.Popen(
        ["node", "-e", PROGRAM, site.address("sender")], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    assert node.stdout.readline() == "begun\n"
    if not CONTROL:
        site.kill("sender")
    print("go", file=node.stdin, flush=True)
    time.sleep(0.5)
    if not CONTROL:
        site.start("sender")
    outcomes = json.loads(node.communicate(timeout=150)[0])
    stream, failed = [int(it) for it in site.stream()], [it for it in outcomes if isinstance(it, str)]
    turns = [at for at in range(1, len(stream)) if stream[at] < stream[at - 1]]
    print(f"{len(failed)} sends failed {failed[:1]}; {len(stream) - len(set(stream))} duplicates")
    got = f"{len(turns)} steps back, such as {stream[max(0, turns[0] - 4) : turns[0] + 4]}" if turns else "no step back"
    return stream != sorted(set(stream)), f"expected the acknowledged records in the order of their sends, got {got}"


run(main)
