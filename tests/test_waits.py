"""How the Python package waits: beside signals, other threads, outages and the program's exit."""

import gc
import logging
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
import scree
from conftest import PATIENCE_S, eventually, start
from either import cases
from scripted import Scripted, head, saved, status

MUTE = [[head()]] * 100
WAITS = {
    "connect": ({"Check": [[]] * 100}, "scree.Reader(address)"),
    "send": (
        {"Submit": MUTE},
        "producer = scree.Producer(address, 'desk', unsaved_max=1); [*map(producer.send, [b'', b''])]",
    ),
    "flush": ({"Submit": MUTE}, "scree.Producer(address, 'desk').submit(b'').position()"),
    "next": ({"Read": MUTE}, "next(scree.Reader(address, on_heartbeat=print))"),
    "confirm": ({"Confirm": MUTE}, "scree.Reader(address).confirm('scada', 1)"),
}


@cases(("replies", "statement"), WAITS)
def test_ctrl_c_ends_any_wait(stack, replies, statement):
    server = Scripted(stack, **{method: list(it) for method, it in replies.items()})
    program = (
        f"import scree, signal; signal.signal(2, signal.default_int_handler); address = '{server.address}'; {statement}"
    )
    process = start(stack, [sys.executable, "-c", program], stderr=subprocess.PIPE)
    eventually(lambda: any(method in replies for method, _ in server.requests))
    process.send_signal(signal.SIGINT)
    # Sooner than the first call is given up.
    assert (process.wait(8), process.stderr.readlines()[-1]) == (-signal.SIGINT, b"KeyboardInterrupt\n")


def test_a_program_exits_cleanly_while_its_threads_are_busy_with_open_clients(plant):
    program = f"""
import scree, sys, threading, time
def produce():
    producer = scree.Producer("{plant.sender_api}", scree.dated_name("desk"))
    while True:
        producer.submit(b"open").position()
def consume():
    reader = scree.Reader("{plant.receiver_api}", on_heartbeat=id)
    for message in reader:
        reader.confirm("scada", message.position)
for work in [produce, consume] * 3:
    threading.Thread(target=work, daemon=True).start()
time.sleep(0.3)
sys.exit(7)
"""
    for _ in range(15):
        done = subprocess.run([sys.executable, "-c", program], capture_output=True, timeout=PATIENCE_S, check=False)
        assert (done.returncode, done.stderr) == (7, b"")


def test_more_threads_may_wait_than_the_program_has_file_descriptors(plant):
    program = f"""
import concurrent.futures as futures, os, scree, time
producer = scree.Producer("{plant.sender_api}", "desk")
os.kill({plant.processes["r0"].pid}, {signal.SIGSTOP:d})
positions = futures.ThreadPoolExecutor(300).map(lambda _: producer.submit(b"open").position(), range(300))
time.sleep(1)
files = [open(os.devnull) for _ in range(50)]
os.kill({plant.processes["r0"].pid}, {signal.SIGCONT:d})
assert sorted(positions) == list(range(1, 301))
"""
    try:
        subprocess.run(["prlimit", "--nofile=200", sys.executable, "-c", program], check=True, timeout=PATIENCE_S)
    finally:
        plant.processes["r0"].send_signal(signal.SIGCONT)


def test_close_ends_the_waits_of_other_threads(stack):
    server = Scripted(stack, Submit=list(MUTE), Confirm=list(MUTE))
    producer, reader = scree.Producer(server.address, "desk", unsaved_max=1), scree.Reader(server.address)
    with ThreadPoolExecutor() as pool, closing(producer), reader:
        ticket = producer.submit(b"open")
        waits = [pool.submit(ticket.position), pool.submit(producer.send, b""), pool.submit(reader.confirm, "scada", 1)]
        eventually(lambda: {"Submit", "Confirm"} <= {method for method, _ in server.requests})
    assert [str(it.exception()) for it in waits] == ["the producer is closed"] * 2 + ["the reader is closed"]


def test_a_reader_reads_on_while_another_thread_waits_for_a_confirmation(stack):
    server = Scripted(stack, Confirm=list(MUTE))
    with ThreadPoolExecutor() as pool, scree.Reader(server.address, stop_at_end=True) as reader:
        confirmation = pool.submit(reader.confirm, "scada", 0)
        eventually(lambda: "Confirm" in dict(server.requests))
        assert [message.position for message in reader] == [1, 2, 3] and not confirmation.done()


def test_an_outage_is_logged(stack, caplog):
    with scree.Reader(Scripted(stack, Read=[status(14)] * 3).address) as reader:
        next(reader)
    assert caplog.record_tuples == [("scree", logging.WARNING, "waiting for the receiver: why")]


def test_a_producer_that_is_forgotten_still_delivers(plant):
    plant.processes["r0"].send_signal(signal.SIGSTOP)
    scree.Producer(plant.sender_api, "desk").send(bytearray(b"open"))
    gc.collect()
    plant.processes["r0"].send_signal(signal.SIGCONT)
    with scree.Reader(plant.receiver_api) as reader:
        rescue = threading.Timer(PATIENCE_S, reader.close)
        rescue.start()
        assert next(reader).payload == b"open"
        rescue.cancel()


def test_a_producer_holds_no_more_bytes_than_it_is_allowed(stack):
    server = Scripted(stack, Submit=[[head(), saved(0)], *[[]] * 100])
    with closing(scree.Producer(server.address, "desk", unsaved_bytes_max=3000)) as producer:
        assert [producer.send(bytes(1000), timeout=0) for _ in range(3)] == [1, 2, 3]
        with pytest.raises(TimeoutError, match="no receipt"):
            producer.send(b"", timeout=0.2)
