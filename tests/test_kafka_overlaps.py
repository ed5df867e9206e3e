"""kafkajs numbers each attempt anew. Its sends arrive in order, or its producer is fenced."""

import json
import os
import struct
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from confluent_kafka import KafkaError
from conftest import PATIENCE_S, ROOT, eventually, run_scree
from kafka_site import API, KAFKA, Site, batch, partition, sized
from test_kafka_clients import await_leader
from test_kafka_protocol import fill

AGAIN, FENCED = KafkaError.NOT_ENOUGH_REPLICAS, KafkaError.PRODUCER_FENCED
MODULES = ROOT / "target/kafkajs/node_modules"
PROGRAM = """
const {Kafka, logLevel} = require('kafkajs'), [, brokers, kind] = process.argv;
const retry = {retries: Number.MAX_SAFE_INTEGER};
const kafka = new Kafka({brokers: brokers.split(','), logLevel: logLevel.NOTHING, retry});
const producer = kafka.producer({idempotent: true, retry});
(async () => {
  await producer.connect();
  let last = Promise.resolve();
  const raw = value => producer.send({topic: 'scree', messages: [{value: `${kind} ${value}`}]});
  const send = kind == 'chained' ? value => (last = last.then(() => raw(value))) : raw, sends = [];
  await send(0);
  console.log('begun');
  for await (const line of require('readline').createInterface({input: process.stdin}))
    sends.push(send(line).then(() => +line, () => null));
  console.log(JSON.stringify(await Promise.all(sends)));
  process.exit(0);
})();
"""


def attempt(line, *fields, timeout_ms=1000 * PATIENCE_S):
    """As kafkajs does it, in version 7 and with a new time. Gives the error code."""
    records = sized(batch(*fields, unix_ms=time.time_ns() // 10**6))
    line.send(0, 7, struct.pack(">hhi", -1, -1, timeout_ms) + partition(records))
    return line.about_partition(0, ">h")[0]


def insist(*arguments):
    """The first answer that does not say to come again."""
    return eventually(lambda: (error := attempt(*arguments)) != AGAIN and [error])[0]


def stream(site):
    return run_scree("read", "--at", site.addresses("receiver", API)).stdout.splitlines()


def test_the_first_batch_on_a_new_connection_must_come_again(stack, folder):
    site = Site(stack, folder)
    fill(site, 1)
    first, second, third = (site.bare("sender") for _ in range(3))
    own = first.new_id()
    assert attempt(first, own, 0, [b"a"]) == 0
    assert [attempt(second, own, 1, [b"b"]), insist(second, own, 1, [b"b"]), attempt(second, own, 2, [b"c"])] == [
        AGAIN,
        0,
        0,
    ]
    assert [attempt(third, own, 3, [it]) for it in [b"e", b"d", b"e", b"d"]] == [AGAIN] + [FENCED] * 3
    site.kill("sender")
    site.start("sender")
    later = site.bare("sender")
    assert insist(later, own, 3, [b"d"]) == FENCED
    assert stream(site)[1:] == ["a", "b", "c"]


@pytest.mark.parametrize("is_steady", [False, True])
def test_a_send_that_has_slept_through_an_unseen_outage_is_not_overtaken(
    stack: ExitStack, folder: Path, is_steady: bool
) -> None:
    """A proxy has lost all attempts at "b" for 8 s. Its number goes to "c", whose pauses show how long "b" can sleep."""
    site = Site(stack, folder)
    first = site.bare("sender")
    own = first.new_id()
    assert attempt(first, own, 0, [b"a"]) == 0
    time.sleep(8)
    second, answers = site.bare("sender"), []
    for pause in [0.3] * 15 if is_steady else [0, 0.3, 0.6, 1.2, 2.4]:
        time.sleep(pause)
        answers.append(attempt(second, own, 1, [b"c"]))
    if is_steady:
        assert (answers[0], answers[-1], stream(site)) == (AGAIN, 0, ["a", "c"])
    else:
        assert (answers, attempt(second, own, 1, [b"b"]), stream(site)) == ([AGAIN] * 5, FENCED, ["a"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/kafkajs-retry-reorders-records.md")
def test_a_send_that_sleeps_through_the_probe_is_not_overtaken(stack: ExitStack, folder: Path) -> None:
    """A proxy has lost the first attempt at "b". Its number goes to "c", and "b" wakes only after that is saved."""
    site = Site(stack, folder)
    first, second = site.bare("sender"), site.bare("sender")
    own = first.new_id()
    attempt(first, own, 0, [b"a"])
    insist(second, own, 1, [b"c"])
    insist(second, own, 2, [b"b"])
    assert stream(site) != ["a", "c", "b"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/kafkajs-retry-reorders-records.md")
def test_a_chained_producer_with_the_default_pauses_goes_on_soon_after_a_reconnection(
    stack: ExitStack, folder: Path
) -> None:
    """Its id is a minute old. On a busy machine its pauses only grow, and the probe with them."""
    site, answers = Site(stack, folder), []
    fill(site, 1)
    own, second = site.bare("sender").new_id() - (60 << 30), site.bare("sender")
    for pause in [0, 0.3, 0.6, 1.2, 2.4]:
        time.sleep(pause)
        answers.append(attempt(second, own, 0, [b"a"]))
    assert answers[-1] == 0


def test_no_other_send_gets_the_number_of_one_that_is_to_come_again(stack, folder):
    site = Site(stack, folder)
    fill(site, 1)
    for node in ["r0", "sender"]:
        site.kill(node)
    site.start("sender")
    sender = site.bare("sender")
    own = sender.new_id()
    assert attempt(sender, own, 0, [b"a"], timeout_ms=100) == KafkaError.REQUEST_TIMED_OUT
    site.start("r0")
    assert attempt(sender, own, 0, [b"b"]) == FENCED


@pytest.mark.parametrize("members", [1, 3])
def test_the_probe_grows_with_the_time_without_a_leader(stack, folder, members):
    site = Site(stack, folder, members)
    sender = site.bare(leader := await_leader(site, "sender"))
    assert attempt(sender, own := sender.new_id(), 0, [b"first"]) == 0
    eventually(lambda: list((folder / leader).rglob("kafka-led.1")))
    for node in site.members["sender"][:2]:
        site.kill(node)
    time.sleep(10)
    for node in site.members["sender"][:2]:
        site.start(node)
    sender = site.bare(await_leader(site, "sender"))
    assert attempt(sender, own, 1, [b"b"]) == AGAIN
    time.sleep(2)
    assert [attempt(sender, own, 1, [it]) for it in [b"b", b"a"]] == [AGAIN, FENCED]


def test_a_client_that_keeps_its_numbers_is_not_probed(stack, folder):
    site = Site(stack, folder)
    own, sender = site.bare("sender").new_id(), site.bare("sender")
    sender.send(18, 0, b"")
    sender.answer()
    assert attempt(sender, own, 0, [b"a"]) == 0


@pytest.mark.skipif(not (MODULES / "kafkajs").exists(), reason="kafkajs is not in target/kafkajs")
@pytest.mark.parametrize(
    ("members", "stopped", "outage_s", "during"),
    [(1, 1, 0.5, 19), (3, 1, 0.5, 19), (1, 1, 2, 1), (1, 1, 12, 1), (3, 2, 20, 1)],
)
def test_chained_sends_all_arrive_and_others_only_in_order(stack, folder, members, stopped, outage_s, during):
    """After a long outage, the first send still sleeps when the second is begun."""
    site, nodes = Site(stack, folder, members), {}
    leader = await_leader(site, "sender")
    victims = sorted(site.members["sender"], key=leader.__ne__)[:stopped]
    for kind in ["chained", "loose"]:
        words, pipe = ["node", "-e", PROGRAM, site.addresses("sender", KAFKA), kind], subprocess.PIPE
        node = subprocess.Popen(words, stdin=pipe, stdout=pipe, text=True, env=os.environ | {"NODE_PATH": MODULES})
        nodes[kind] = stack.enter_context(node)
        stack.callback(node.kill)
        assert node.stdout.readline() == "begun\n"

    def send(value):
        for node in nodes.values():
            print(value, file=node.stdin, flush=True)

    for node in victims:
        site.kill(node)
    for value in range(1, during + 1):
        send(value)
        time.sleep(0.03)
    time.sleep(outage_s)
    for node in victims:
        site.start(node)
    await_leader(site, "sender")
    send(during + 1)
    for kind, node in nodes.items():
        told = [0, *filter(None, json.loads(node.communicate(timeout=2 * PATIENCE_S)[0]))]
        saved = [int(it.split()[1]) for it in stream(site) if it.startswith(kind)]
        assert saved == list(range(during + 2 if kind == "chained" else len(saved)))
        assert told == saved[: len(told)]
