"""Deadlines, positions, heartbeats and exclusive readers, in the Python client."""

import re
import select
import signal
import subprocess
import sys
import threading
import time

import pytest
import scree
from conftest import PATIENCE_S, ROOT, eventually, start

# It stops itself in the midst of a batch.
GATEWAY = """
import os, signal, sys, scree
reader = scree.Reader(sys.argv[1], name="scada", exclusive=True)
for message in reader:
    print(message.position, reader.fencing_token, flush=True)
    reader.confirm("scada", message.position)
    if message.position == 1:
        os.kill(os.getpid(), signal.SIGSTOP)
"""
# It stops itself before it has carried out its message.
SLEEPER = """
import os, signal, sys, scree
reader = scree.Reader(sys.argv[1], name="scada", exclusive=True)
print(next(reader).position, flush=True)
os.kill(os.getpid(), signal.SIGSTOP)
try:
    reader.confirm("scada", 1)
except scree.Displaced:
    print("displaced", flush=True)
print(next(reader).position, flush=True)
"""


def test_attributes_arrive_and_positions_are_told_also_for_repeats(plant):
    headers = [("a", b""), ("a", None)]
    with scree.Producer(plant.sender_api, "other") as other:
        other.send(b"plain")
    for first_seq in [None, 1]:
        with scree.Producer(plant.sender_api, "plant", first_seq=first_seq) as producer:
            producer.send(b"late", attributes=scree.attributes(deadline=time.time() - 1))
            producer.send(b"plain")
            ticket = producer.submit(b"open", attributes=scree.attributes(valid_for=3600, key=b"17", headers=headers))
        assert (ticket.seq, ticket.position()) == (3, 4)
    messages = list(scree.Reader(plant.receiver_api, stop_at_end=True))
    assert [scree.is_stale(message, 3600) for message in messages] == [False, True, False, False]
    assert all(scree.is_stale(message, 0) for message in messages)
    assert [message.HasField("attributes") for message in messages] == [False, True, False, True]
    messages[3].attributes.ClearField("deadline_unix_us")
    assert messages[3].attributes == scree.attributes(key=b"17", headers=headers)


def test_the_longest_attributes_pass_and_longer_ones_are_not_taken(plant):
    def of_size(size):
        return scree.attributes(valid_for=1, key=bytes(size - 32), headers={"é": b"x"})

    with scree.Producer(plant.sender_api, "plant") as producer:
        with pytest.raises(ValueError, match="32769 bytes"):
            producer.send(b"", attributes=of_size(scree.ATTRIBUTES_BYTES_MAX + 1))
        assert producer.submit(b"", attributes=of_size(scree.ATTRIBUTES_BYTES_MAX)).position(PATIENCE_S) == 1


def test_heartbeats_tell_a_dead_sender_from_a_quiet_one(plant):
    beats = []
    with scree.Reader(plant.receiver_api, on_heartbeat=beats.append) as reader:
        threading.Thread(target=list, args=[reader], daemon=True).start()
        for is_alive, sign in [(True, signal.SIGSTOP), (False, signal.SIGCONT), (True, signal.SIGCONT)]:
            eventually(lambda is_alive=is_alive: beats and scree.is_sender_alive(beats[-1]) == is_alive)
            plant.processes["sender"].send_signal(sign)


def test_a_reader_that_wakes_up_displaced_yields_nothing_more_until_its_next_turn(plant, stack):
    producer = stack.enter_context(scree.Producer(plant.sender_api, "plant"))
    producer.flush(max(producer.send(b"") for _ in range(3)))
    first = start(stack, [sys.executable, "-c", GATEWAY, plant.receiver_api], stdout=subprocess.PIPE, text=True)
    stack.callback(first.kill)
    position, first_token = first.stdout.readline().split()
    with scree.Reader(plant.receiver_api, name="scada", exclusive=True) as second:
        assert (position, next(second).position, next(second).position) == ("1", 2, 3)
        first.send_signal(signal.SIGCONT)
        producer.send(b"")
        second.confirm("scada", next(second).position)
        with pytest.raises(scree.Refused, match="an exclusive reader holds this name"):
            next(scree.Reader(plant.receiver_api, name="scada"))
    producer.send(b"")
    position, third_token = first.stdout.readline().split()
    assert position == "5"
    assert first_token < second.fencing_token < third_token


def test_a_displaced_readers_confirmation_fails_and_it_gets_the_message_again(plant, stack):
    with scree.Producer(plant.sender_api, "plant") as producer:
        producer.send(b"")
    first = start(stack, [sys.executable, "-c", SLEEPER, plant.receiver_api], stdout=subprocess.PIPE, text=True)
    stack.callback(first.kill)
    assert first.stdout.readline() == "1\n"
    with scree.Reader(plant.receiver_api, name="scada", exclusive=True) as second:
        assert next(second).position == 1
        # The receiver must still know which of the two tokens is the holder's.
        plant.processes["receiver"].kill()
        plant.processes["receiver"].wait()
        plant.start(stack, "receiver")
        first.send_signal(signal.SIGCONT)
        assert first.stdout.readline() == "displaced\n"
        assert not select.select([first.stdout], [], [], 3)[0], "both are active"
    assert first.stdout.readline() == "1\n"


def test_a_displaced_readers_confirmation_waits_for_that_of_its_successor(plant, stack):
    with scree.Producer(plant.sender_api, "plant") as producer:
        producer.send(b"")
        producer.send(b"")
    first = start(stack, [sys.executable, "-c", SLEEPER, plant.receiver_api], stdout=subprocess.PIPE, text=True)
    stack.callback(first.kill)
    assert first.stdout.readline() == "1\n"
    with scree.Reader(plant.receiver_api, name="scada", exclusive=True) as second:
        assert next(second).position == 1
        first.send_signal(signal.SIGCONT)
        assert not select.select([first.stdout], [], [], 1)[0]
        second.confirm("scada", 1)
    assert first.stdout.readline() == "2\n"


def test_the_guides_programs_work(plant, stack, folder):
    guide = (ROOT / "docs/clients.md").read_text()
    guide = guide.replace("127.0.0.1:7400", plant.sender_api).replace("127.0.0.1:7401", plant.receiver_api)
    producer, consumer = re.findall("```python\n(# .*?)```", guide, re.DOTALL)
    sent = subprocess.run(
        [sys.executable, "-c", producer], input=b"17 open\n4 close\n", capture_output=True, check=True
    )
    assert sent.stdout == b"saved at position 1\nsaved at position 2\n"
    gateway = start(stack, [sys.executable, "-uc", consumer], stdout=subprocess.PIPE, text=True, cwd=folder)
    assert [gateway.stdout.readline().split()[0] for _ in range(2)] == ["1", "2"]
    gateway.kill()
    (folder / "elsewhere").mkdir()
    subprocess.run([sys.executable, "-c", producer], input=b"4 open\n", check=True)
    behind = subprocess.run(
        [sys.executable, "-c", consumer], capture_output=True, cwd=folder / "elsewhere", timeout=PATIENCE_S, check=False
    )
    assert b"lacks confirmed commands" in behind.stderr
