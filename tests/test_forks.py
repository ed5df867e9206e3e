"""The Python package in a forked child."""

import os
import pickle
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest
import scree
from conftest import PATIENCE_S, ROOT, PlainMesh
from scripted import Scripted
from test_groups import Groups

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


def run(program, *arguments, limits=()):
    command = ["prlimit", "--core=0", *limits, sys.executable, "-c", program, *arguments]
    return subprocess.check_output(command, text=True, timeout=2 * PATIENCE_S)


@pytest.mark.parametrize(
    ("child", "word"),
    [
        ("producer.send(b'')", "fork"),
        ("producer.submit(b'')", "fork"),
        ("producer.flush()", "fork"),
        ("next(reader)", "fork"),
        ("reader.confirm('scada', 1)", "fork"),
        ("use(*connect())", "works"),
        ("producer.close(); reader.close(); use(*connect())", "works"),
        ("producer.close(); reader.close()", "works"),
        ("del producer, reader; use(*connect())", "works"),
        ("sys.exit(print('works'))", "works"),
    ],
)
def test_a_child_is_told_of_the_fork_and_its_parent_goes_on(stack, child, word):
    assert word in fork(stack, before="", child=child, after="use(producer, reader); producer.close(); reader.close()")


@pytest.mark.parametrize("child", ["del producer, reader", "producer.close(); reader.close()", "sys.exit()"])
def test_a_child_leaves_its_parents_connections_alone(stack, child):
    """The parent would go on in any case, over new ones."""
    before = """
def connections():
    ports = tuple(f":{int(address.partition(':')[2]):04X}" for address in sys.argv[1:])
    return {row[1] for row in map(str.split, open("/proc/net/tcp")) if row[2].endswith(ports) and row[3] == "01"}
first = connections()"""
    after = "print('kept' if first and first <= connections() else 'cut')"
    assert fork(stack, before=before, child=child, after=after).split()[-1] == "kept"


def test_a_child_makes_its_own_clients_once_those_of_its_parent_are_closed(stack):
    assert fork(stack, before="producer.close(); reader.close()", child="use(*connect())", after="") == "works\n"


def test_a_refusal_can_be_handed_to_another_process():
    refusal = pickle.loads(pickle.dumps(scree.Refused("NOT_FOUND", "why")))
    assert (refusal.code, str(refusal)) == ("NOT_FOUND", "NOT_FOUND: why")


def test_a_child_that_has_called_nothing_has_one_thread(stack):
    child = "__import__('time').sleep(0.5); print(len(os.listdir('/proc/self/task')))"
    assert fork(stack, before="", child=child, after="") == "1\nworks\n"


def test_a_child_does_not_repeat_its_parents_names(stack):
    name = "print(scree.dated_name('desk').partition('@')[0], flush=True)"
    assert len(set(fork(stack, before=name, child=name, after=name).split())) == 4


def test_a_childs_copy_does_not_keep_a_closed_connection_open(stack):
    program = """
import os, scree, socket, sys, time
reader = scree.Reader(sys.argv[1])
far, near = socket.socketpair()
if os.fork() == 0:
    near.close()
    far.recv(1)
    os._exit(0)
reader.close()
port = f":{int(sys.argv[1].partition(':')[2]):04X}"
while any(row[2].endswith(port) and row[3] == "01" for row in map(str.split, open("/proc/net/tcp"))):
    time.sleep(0.05)
"""
    run(program, Scripted(stack).address)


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
    run(program, plant.sender_api, plant.receiver_api)


@pytest.mark.parametrize(
    ("generations", "limits"), [(1, []), (2, []), (1, [f"--as={1 << 40}"]), (1, [f"--data={1 << 40}"])]
)
def test_the_children_of_a_threaded_program_send_through_producers_of_their_own(plant, generations, limits):
    program = """
import os, signal, sys, threading, time, scree
to, at, generations = sys.argv[1:]
threading.stack_size(1 << 20)
producer = scree.Producer(to, "parent")
producer.flush(producer.send(b"x"))
for _ in range(3):
    threading.Thread(target=list, args=[scree.Reader(at)], daemon=True).start()
for _ in range(30):
    threading.Thread(target=time.sleep, args=[1000], daemon=True).start()
for number in range(120):
    if not (child := os.fork()):
        if generations == "2" and (child := os.fork()):
            os._exit(os.waitpid(child, 0)[1] != 0)
        signal.alarm(30)
        for turn in range(2):
            with scree.Producer(to, f"child-{number}-{turn}") as own:
                own.send(b"y")
        os._exit(0)
    assert os.waitpid(child, 0)[1] == 0
"""
    run(program, plant.sender_api, plant.receiver_api, str(generations), limits=limits)


def test_no_command_aborts_beside_readers_that_confirm_to_a_group(stack, folder):
    program = """
import os, subprocess, sys, threading, time, scree
with scree.Producer(sys.argv[1], "desk") as producer:
    producer.send(b"open")
def confirm(reader):
    next(reader)
    while True:
        reader.confirm("scada", 1)
threads = [threading.Thread(target=confirm, args=[scree.Reader(sys.argv[2])], daemon=True) for _ in range(4)]
for thread in threads:
    thread.start()
for _ in range(400):
    time.sleep(0.02)
    assert subprocess.call("true", env={"PATH": "/no:" * 10_000 + "/bin"}, group=os.getgid(), close_fds=False) == 0
assert all(thread.is_alive() for thread in threads)
"""
    groups = Groups(stack, folder, readers=["scada"])
    for end in ["sender", "receiver"]:
        groups.await_leader(end)
    run(program, *(",".join(groups.address(port + 10 * seat) for seat in range(3)) for port in (7400, 7401)))


def test_the_size_of_the_programs_own_stacks_is_left_alone(stack, monkeypatch):
    sizes = []
    monkeypatch.setattr("threading.stack_size", lambda size=0: sizes.append(size) or 0)
    with scree.Reader(Scripted(stack).address) as reader:
        next(reader)
    assert sizes == []


def test_no_thread_of_a_closed_client_is_left(stack):
    after = "while len(os.listdir('/proc/self/task')) > 1: __import__('time').sleep(0.05)"
    assert fork(stack, before="producer.close(); reader.close()", child="pass", after=after) == "works\n"


# The first lookup holds a lock, as glibc's do for a moment, until the program has had time to fork.
LOCKING_RESOLVER = b"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <pthread.h>
#include <unistd.h>
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int calls;
int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    pthread_mutex_lock(&lock);
    if (!calls++ && write(100, "!", 1)) usleep(HOLD_US);
    pthread_mutex_unlock(&lock);
    return ((typeof(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(name, port, hints, found);
}
"""


@pytest.mark.parametrize(("hold_us", "words"), [(100_000, "works"), (1_000_000_000, "lookup")])
def test_a_child_never_waits_for_good_for_its_parents_lookup(
    stack: ExitStack, folder: Path, monkeypatch: pytest.MonkeyPatch, hold_us: int, words: str
) -> None:
    """Nor does the fork."""
    program = """
import os, signal, sys, threading, scree
locked, locking = os.pipe()
os.dup2(locking, 100)
threading.Thread(target=scree.Reader, args=[sys.argv[1]], daemon=True).start()
os.read(locked, 1)
if os.fork() == 0:
    signal.alarm(100)
    try:
        print("works", next(scree.Reader(sys.argv[1])).position, flush=True)
    except scree.Unreachable as error:
        print(error, flush=True)
    os._exit(0)
os._exit(os.wait()[1] != 0)
"""
    build = ["cc", "-shared", "-fPIC", f"-DHOLD_US={hold_us}", "-xc", "-", "-o", folder / "resolver.so"]
    subprocess.run(build, input=LOCKING_RESOLVER, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(folder / "resolver.so"))
    assert words in run(program, Scripted(stack).address.replace("127.0.0.1", "localhost"))


@pytest.mark.parametrize("is_checkout", [False, True])
def test_a_daemon_that_has_closed_its_descriptors_makes_clients_that_leave_its_sockets_alone(
    stack: ExitStack, monkeypatch: pytest.MonkeyPatch, is_checkout: bool
) -> None:
    if is_checkout:
        monkeypatch.setenv("PYTHONPATH", str(ROOT / "clients/python"), prepend=os.pathsep)
    child = """os.closerange(3, 1024)
        ends = [end for _ in range(8) for end in __import__("socket").socketpair()]
        [end.send(b"mine") for end in ends]; use(*connect()); [end.recv(4) for end in ends]"""
    assert fork(stack, before="producer.close(); reader.close()", child=child, after="") == "works\n"


def test_green_threads_of_eventlet_wait_side_by_side(plant: PlainMesh) -> None:
    program = """
import eventlet
eventlet.monkey_patch()
import sys, scree
reading = eventlet.spawn(lambda: next(scree.Reader(sys.argv[2])))
eventlet.sleep(0.5)
with scree.Producer(sys.argv[1], "desk") as producer:
    producer.send(b"open")
print(reading.wait().payload.decode())
"""
    assert run(program, plant.sender_api, plant.receiver_api) == "open\n"
