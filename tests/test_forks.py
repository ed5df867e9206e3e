"""The Python package in a forked child. `run` plays these with the oldest grpcio too."""

import pickle
import subprocess
import sys

import grpc
import pytest
import scree
from conftest import PATIENCE_S
from scripted import Scripted

OWN_CLIENTS = "fork" if grpc.__version__ == "1.66.0" else "works"
PROGRAM = """
import os, scree, signal, sys
def connect():
    return scree.Producer(sys.argv[1], "plant"), scree.Reader(sys.argv[1])
def use(producer, reader):
    producer.flush(producer.send(b"open 17"))
    next(reader)
producer, reader = connect()
use(producer, reader)
{before}
if os.fork() == 0:
    signal.alarm(30)
    try:
        {child}
        print("works", flush=True)
    except scree.Error as error:
        print(error, flush=True)
    os._exit(0)
assert os.wait()[1] == 0
{after}
"""


def fork(stack, **parts):
    command = [sys.executable, "-c", PROGRAM.format(**parts), Scripted(stack).address]
    return subprocess.check_output(command, text=True, timeout=PATIENCE_S)


@pytest.mark.parametrize(
    ("child", "word"),
    [
        ("producer.send(b'')", "fork"),
        ("producer.flush()", "fork"),
        ("next(reader)", "fork"),
        ("reader.confirm('scada', 1)", "fork"),
        ("use(*connect())", OWN_CLIENTS),
        ("producer.close(); reader.close(); use(*connect())", OWN_CLIENTS),
        ("producer.close(); reader.close()", "works"),
    ],
)
def test_a_child_is_told_of_the_fork_and_its_parent_goes_on(stack, child, word):
    assert word in fork(stack, before="", child=child, after="use(producer, reader); producer.close(); reader.close()")


def test_a_child_does_not_hang_where_fork_support_is_switched_off(stack, monkeypatch):
    monkeypatch.setenv("GRPC_ENABLE_FORK_SUPPORT", "0")
    assert "GRPC_ENABLE_FORK_SUPPORT" in fork(stack, before="", child="use(*connect())", after="")


def test_a_child_makes_its_own_clients_once_those_of_its_parent_are_closed(stack):
    assert fork(stack, before="producer.close(); reader.close()", child="use(*connect())", after="") == "works\n"


def test_a_refusal_can_be_handed_to_another_process():
    refusal = pickle.loads(pickle.dumps(scree.Refused("NOT_FOUND", "why")))
    assert (refusal.code, str(refusal)) == ("NOT_FOUND", "NOT_FOUND: why")


def test_no_thread_listens_to_a_group_during_a_fork_and_all_do_afterwards(stack):
    """Children abort in grpcio only now and then, and only if those threads wait in there."""
    program = """
import os, sys, threading
listeners = lambda: print(sum(thread.name == "scree leader" for thread in threading.enumerate()), flush=True)
os.register_at_fork(before=listeners)
import scree  # Its own handler then runs first.
reader = scree.Reader(sys.argv[1:])
os.fork() or os._exit(0)
listeners()
"""
    command = [sys.executable, "-c", program, *(Scripted(stack).address for _ in range(3))]
    assert subprocess.check_output(command, text=True, timeout=PATIENCE_S).split() == ["0", "3"]


@pytest.mark.parametrize(
    "child",
    [
        "os.waitpid(os.fork() or time.sleep(0.02) or os._exit(0), 0)[1]",
        "subprocess.call('true', group=os.getgid(), close_fds=False)",
    ],
)
def test_no_child_aborts_beside_waiting_readers(plant, child):
    program = f"""
import os, subprocess, sys, threading, time, scree
with scree.Producer(sys.argv[1], "desk") as producer:
    producer.send(b"open")
for reader in (readers := [scree.Reader(sys.argv[2]) for _ in range(3)]):
    next(reader)
    threading.Thread(target=next, args=[reader], daemon=True).start()
for _ in range(30):
    time.sleep(0.05)
    assert {child} == 0
"""
    subprocess.run(
        [sys.executable, "-c", program, plant.sender_api, plant.receiver_api], check=True, timeout=PATIENCE_S
    )


LIMITED = pytest.mark.xfail(strict=False, reason="journal/bugs/forked-child-of-a-threaded-program-crashes.md")


@pytest.mark.parametrize(
    ("generations", "limits"), [(1, []), (2, []), pytest.param(1, [f"--as={1 << 40}"], marks=LIMITED)]
)
def test_a_child_of_many_threads_keeps_the_stacks_that_grpcio_points_to(plant, generations, limits):
    """grpcio touches them only now and then, so the child looks for itself. A thread's id is an address in its stack."""
    program = """
import ctypes, os, sys, threading, time, scree
producer = scree.Producer(sys.argv[1], "desk")
producer.flush(producer.send(b"open"))
assert (tops := [top for top, frame in sys._current_frames().items() if frame.f_code.co_name == "channel_spin"])
for _ in range(30):
    threading.Thread(target=time.sleep, args=[1000], daemon=True).start()
for _ in range(int(sys.argv[2])):
    if child := os.fork():
        os._exit(os.waitpid(child, 0)[1] != 0)
libc, thread = ctypes.CDLL(None), ctypes.c_void_p()
assert libc.pthread_create(ctypes.byref(thread), None, libc.getpid, None) == libc.pthread_join(thread, None) == 0
for top in tops:
    ctypes.string_at(top, 1)
os._exit(0)
"""
    command = ["prlimit", "--core=0", *limits, sys.executable, "-c", program, plant.sender_api, str(generations)]
    subprocess.run(command, check=True, timeout=PATIENCE_S)


def test_the_size_of_the_programs_own_stacks_is_left_alone(stack, monkeypatch):
    sizes = []
    monkeypatch.setattr("threading.stack_size", lambda size=0: sizes.append(size) or 0)
    with scree.Reader(Scripted(stack).address) as reader:
        next(reader)
    assert sizes == []


def test_the_decoys_are_renewed_only_once_the_fork_has_waited_for_a_groups_listeners(stack):
    program = """
import os, sys, threading, scree
reader = scree.Reader(sys.argv[1:])
scree._forks.renew_decoys = lambda: print(sum(it.name == "scree leader" for it in threading.enumerate()), flush=True)
os.fork() or os._exit(0)
"""
    command = [sys.executable, "-c", program, *(Scripted(stack).address for _ in range(3))]
    assert subprocess.check_output(command, text=True, timeout=PATIENCE_S) == "0\n"


@pytest.mark.parametrize("limit", ["--as", "--data"])
def test_no_decoy_takes_memory_that_is_limited(stack, limit):
    program = "import scree, sys; next(scree.Reader(sys.argv[1])); print(*map(len, scree._forks._decoys.values()))"
    command = ["prlimit", f"{limit}={1 << 40}", sys.executable, "-c", program, Scripted(stack).address]
    assert subprocess.check_output(command, text=True, timeout=PATIENCE_S) == "0\n"


def test_no_thread_of_a_closed_client_is_left_at_a_fork(stack):
    count = "print(sum(thread.name.startswith('scree ') for thread in __import__('threading').enumerate()))"
    assert fork(stack, before="producer.close(); reader.close()", child="pass", after=count) == "works\n0\n"
