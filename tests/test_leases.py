"""While a command is in hand, only a refused renewal ends the lease, and a holder that can do nothing makes way."""

import json
import os
import pty
import select
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import grpc
import pytest
import scree
from conftest import PATIENCE_S, PlainMesh, eventually, run_scree, start
from puppet import Puppet
from scree.scree_pb2 import PollRequest, PollResponse, ReadResponse
from test_handovers import PlainReader, await_listener, censor, first_position, kill, send
from test_pipelines import (
    EXCLUSIVE,
    await_line,
    await_no_writer,
    await_words,
    child_of,
    command,
    follow,
    gateway,
    open_pipe,
    puppet,
    send_commands_that_expire,
    standing,
)

# More than two leases.
WATCH_S = 4
# One clock goes back by the seconds in a file, as if it had stood still for so long.
SUSPENDABLE = b"""
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *slept;
int clock_gettime(clockid_t id, struct timespec *time) {
    if (!slept) slept = mmap(0, 8, PROT_READ, MAP_SHARED, open(SLEPT, O_RDONLY), 0);
    int result = syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK) time->tv_sec -= *slept;
    return result;
}
"""


class Suspender:
    def __init__(self, folder: Path, which: str = "CLOCK_MONOTONIC"):
        self._slept, clock = folder / "slept", folder / "clock.so"
        self._slept.write_bytes(bytes(8))
        words = ["cc", "-shared", "-fPIC", f'-DSLEPT="{self._slept}"', f"-DCLOCK={which}", "-xc", "-", "-o", str(clock)]
        subprocess.run(words, input=SUSPENDABLE, check=True)
        self.environment = os.environ | {"LD_PRELOAD": str(clock)}

    def set_back(self, seconds: int) -> None:
        with self._slept.open("r+b") as slept:
            slept.write(seconds.to_bytes(8, sys.byteorder))

    @contextmanager
    def suspended(self, process: subprocess.Popen[bytes]) -> Iterator[None]:
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        began = time.monotonic()
        try:
            yield
            seconds = int(time.monotonic() - began) + 1
            time.sleep(began + seconds - time.monotonic())
            self.set_back(seconds)
        finally:
            process.send_signal(signal.SIGCONT)


def assert_kept(plant: PlainMesh, seconds: float = WATCH_S) -> None:
    """A standby waits for so long in vain."""
    await_listener(plant.receiver_api)
    with ExitStack() as stack, pytest.raises(grpc.RpcError, match="DEADLINE_EXCEEDED"):
        PlainReader(stack, plant, patience_s=seconds).lease(from_position=1)


def helper_of(read: subprocess.Popen[bytes], name: bytes) -> int:
    children = " ".join(it.read_text() for it in Path(f"/proc/{read.pid}/task").glob("*/children")).split()
    return next(int(it) for it in children if Path(f"/proc/{it}/cmdline").read_bytes().split(b"\0")[1] == name)


def take_command(holder: Puppet) -> bytes:
    return str(next(filter(None, (json.loads(line).get("mark") for line in holder.lines)))).encode()


def restart_receiver(stack: ExitStack, plant: PlainMesh) -> None:
    kill(plant, "receiver")
    time.sleep(2)
    plant.start(stack, "receiver")


# Pipelines once gave up after 30 s.
@pytest.mark.parametrize(("queued", "seconds"), [(0, WATCH_S), (1, 35)])
def test_a_slow_command_keeps_the_lease_through_a_restart_with_a_heartbeat_in_the_pipe(
    plant: PlainMesh, stack: ExitStack, queued: int, seconds: int
) -> None:
    send(plant, 1 + queued)
    holder = puppet(stack, plant, "--json", "--heartbeats")
    mark = take_command(holder)
    await_line(holder.lines)
    restart_receiver(stack, plant)
    assert_kept(plant, seconds)
    holder.answer(mark)
    send(plant, 1)
    assert take_command(holder).startswith(b"2:")


@pytest.mark.parametrize("pause_s", [2, 9])
def test_and_through_a_pause_of_the_receiver(plant: PlainMesh, stack: ExitStack, pause_s: int) -> None:
    send(plant, 1)
    puppet(stack, plant).take()
    standby, receiver = puppet(stack, plant, stderr=subprocess.PIPE), plant.processes["receiver"]
    assert b"standing by" in standby.read.stderr.readline()
    stack.callback(receiver.send_signal, signal.SIGCONT)
    for _ in range(18 // pause_s):
        receiver.send_signal(signal.SIGSTOP)
        time.sleep(pause_s)
        receiver.send_signal(signal.SIGCONT)
        assert not select.select([standby.lines], [], [], 2)[0]


@pytest.mark.parametrize("batch", ["1", "7"])
def test_and_through_reads_that_fail_until_it_is_done(plant: PlainMesh, stack: ExitStack, batch: str) -> None:
    send(plant, 1)
    holder = Puppet(stack, censor(stack, plant.receiver_api, b"too large"), "--follow", "--batch", batch)
    mark = holder.take()
    with scree.Producer(plant.sender_api, "desk") as producer:
        producer.send(b"too large")
    assert_kept(plant, 2 * WATCH_S)
    holder.answer(mark)
    assert first_position(plant) == 2


def refuse_reads(stack: ExitStack, address: str) -> str:
    """Gives the address of a proxy that refuses each read after its first messages."""
    channel = stack.enter_context(grpc.insecure_channel(address))

    def read(request: bytes, context: grpc.ServicerContext) -> Iterator[bytes]:
        for response in channel.unary_stream("/scree.v1.Receiver/Read")(request):
            yield response
            if ReadResponse.FromString(response).messages:
                context.abort(grpc.StatusCode.DATA_LOSS, "the next position is lost")

    def passed_on(name: str) -> grpc.RpcMethodHandler:
        call = channel.unary_unary(f"/scree.v1.Receiver/{name}")
        return grpc.unary_unary_rpc_method_handler(lambda request, _: call(request))

    handlers = {name: passed_on(name) for name in ["Confirm", "Poll"]}
    server = grpc.server(ThreadPoolExecutor(8))
    handlers["Read"] = grpc.unary_stream_rpc_method_handler(read)
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("scree.v1.Receiver", handlers)])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    stack.callback(server.stop, None)
    return f"127.0.0.1:{port}"


@pytest.mark.parametrize("batch", ["1", "7"])
def test_and_through_a_final_refusal(plant: PlainMesh, stack: ExitStack, batch: str) -> None:
    """The refusal comes while the line is still in the pipe."""
    send(plant, 1)
    holder = Puppet(stack, refuse_reads(stack, plant.receiver_api), "--batch", batch, stderr=subprocess.PIPE)
    await_line(holder.lines)
    time.sleep(1)
    mark = holder.take()
    assert_kept(plant)
    holder.answer(mark)
    holder.answers.close()
    assert (holder.read.wait(PATIENCE_S), standing(plant).confirmed_through) == (1, 1)
    assert b"the next position is lost" in holder.read.stderr.read()


@pytest.mark.parametrize(
    ("work", "is_kept"),
    [
        ("exec 3<&0; sh -c 'kill -STOP $$' <&3 & sleep 1000", True),
        ("sleep 1000 & kill -STOP $$", True),
        ("strace -o /dev/null sh -c 'while :; do true < /dev/null; done'", True),
        ("sh -c 'kill -STOP $$'", False),
        ("true & kill -STOP $$", False),
    ],
)
def test_a_command_makes_way_only_if_all_that_could_work_on_it_is_stopped(
    plant: PlainMesh, stack: ExitStack, work: str, is_kept: bool
) -> None:
    send(plant, 1)
    holder = gateway(stack, plant, f"read -r _; echo began >&2; {work}; :", "--follow")
    stack.callback(holder.kill)
    await_words(holder, "began")
    if is_kept:
        assert_kept(plant, 2 * WATCH_S)
    else:
        assert first_position(plant) == 1


@pytest.mark.parametrize(
    "script", ["sleep 1000 & kill -STOP $$", "exec timeout 1d sh -c 'kill -STOP $$'", "sh -c 'kill -STOP $$' | cat"]
)
def test_a_stopped_program_with_nothing_in_hand_makes_way_though_its_helper_runs(
    plant: PlainMesh, stack: ExitStack, script: str
) -> None:
    send(plant, 1)
    holder = gateway(stack, plant, script, "--follow")
    stack.callback(holder.kill)
    await_words(holder, "the active reader")
    assert first_position(plant) == 1


@pytest.mark.xfail(strict=True, raises=grpc.RpcError, reason="journal/bugs/frozen-pipeline-keeps-its-lease.md")
def test_a_program_that_hangs_makes_way_without_a_time_limit(plant: PlainMesh, stack: ExitStack) -> None:
    """To the read, this looks just like the slow command that must keep its lease."""
    send(plant, 1)
    holder = gateway(stack, plant, "read -r _; echo hanging >&2; sleep 1000; :", "--follow")
    await_words(holder, "hanging")
    PlainReader(stack, plant, patience_s=WATCH_S).lease(from_position=1)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_line_that_was_fenced_holds_up_no_later_turn(plant: PlainMesh, stack: ExitStack, restarts: bool) -> None:
    send(plant, 1)
    holder = puppet(stack, plant)
    fenced = holder.take()
    eventually(lambda: ") R " not in Path(f"/proc/{holder.read.pid}/stat").read_text())
    holder.read.send_signal(signal.SIGSTOP)
    stack.callback(holder.read.send_signal, signal.SIGCONT)
    successor = PlainReader(stack, plant)
    assert successor.confirm(position=1, fencing_token=successor.lease(from_position=1).fencing_token).name == "OK"
    if restarts:
        restart_receiver(stack, plant)
    holder.read.send_signal(signal.SIGCONT)
    send(plant, 2)
    await_line(holder.lines)
    mark = holder.take()
    # A program that was only slow may still print it.
    holder.answer(fenced)
    holder.answer(mark)
    assert (mark[:2], holder.carry_out()[:2]) == (b"2:", b"3:")
    eventually(lambda: standing(plant).confirmed_through == 3)


def test_an_unread_heartbeat_does_not_keep_the_time_limit_from_running(plant: PlainMesh, stack: ExitStack) -> None:
    send(plant, 1)
    holder = puppet(stack, plant, "--json", "--heartbeats", "--time-limit", "3", stderr=subprocess.PIPE)
    holder.answer(take_command(holder))
    await_line(holder.lines)
    send(plant, 1)
    # It was once 32 s late.
    assert holder.read.wait(20) == 1 and b"--time-limit" in holder.read.stderr.read()


def test_heartbeats_go_on_behind_a_backlog(plant: PlainMesh, stack: ExitStack) -> None:
    """The runtime's budget was once spent after 128."""
    send(plant, 5000)
    beats = 0
    for line in follow(stack, plant, "--json", "--heartbeats").stdout:
        beats += "heartbeat" in (line := json.loads(line))
        assert line.get("position", 0) < 2000
        if beats > 150:
            break
        time.sleep(0.1 * ("position" in line))


def test_a_program_that_cannot_be_killed_keeps_the_lease_until_its_command_is_done(
    plant: PlainMesh, stack: ExitStack
) -> None:
    """The read is root without the right to kill, and the program is another user's."""
    if os.geteuid():
        pytest.skip("only root can change the user")
    send(plant, 1)
    script = 'read -r mark _; trap "echo $mark; exit" USR1; echo pid $$ >&2; while :; do sleep 0.1; done'
    program = ["setpriv", "--reuid=65534", "sh", "-c", script]
    words = command(plant, *EXCLUSIVE, "--follow", "--time-limit", "3", "--exec", *program)
    read = start(stack, ["setpriv", "--bounding-set=-kill", *words], stderr=subprocess.PIPE, text=True)
    pid = int(await_words(read, "pid").split()[1])
    try:
        assert_kept(plant, 3 + WATCH_S)
    finally:
        os.kill(pid, signal.SIGUSR1)
    words = read.stderr.read()
    assert (read.wait(PATIENCE_S), standing(plant).confirmed_through) == (1, 1) and "cannot be killed" in words


def end_read(read: subprocess.Popen[bytes]) -> None:
    read.kill()


def end_warden(read: subprocess.Popen[bytes]) -> None:
    os.kill(helper_of(read, b"ward"), signal.SIGKILL)


def descendants_of(parent: int) -> list[int]:
    children = [int(it) for it in Path(f"/proc/{parent}/task/{parent}/children").read_text().split()]
    return children + [it for child in children for it in descendants_of(child)]


def await_lifelines(warden: int) -> None:
    """It has two ends of a pipe for each process group, once it has seen that."""
    groups = {os.getpgid(it) for it in descendants_of(warden)}
    eventually(lambda: sum(it.is_fifo() for it in Path(f"/proc/{warden}/fd").iterdir()) > 2 * len(groups))


def end_both(read: subprocess.Popen[bytes]) -> None:
    await_lifelines(warden := helper_of(read, b"ward"))
    for sign in [signal.SIGSTOP, signal.SIGKILL]:
        os.kill(warden, sign)
        read.send_signal(sign)


@pytest.mark.parametrize(
    ("wrapper", "end"),
    [
        *[
            (wrapper, end)
            for wrapper in ["timeout 100", "setsid --fork"]
            for end in [end_read, end_warden, end_both, None]
        ],
        ("", end_both),
    ],
)
def test_no_helper_works_on_after_the_read(
    plant: PlainMesh, stack: ExitStack, wrapper: str, end: Callable[[subprocess.Popen[bytes]], None] | None
) -> None:
    """Both wrappers leave the process group."""
    send(plant, 1)
    script = f"trap '' HUP; read -r _; {wrapper} sh -c 'echo began >&2; sleep 10; echo acted >&2'; sleep 3"
    read = gateway(stack, plant, script, "--follow", *([] if end else ["--time-limit", "5"]))
    await_words(read, "began")
    if end:
        end(read)
    assert "acted" not in read.stderr.read() and read.wait(PATIENCE_S) != 0


@pytest.mark.parametrize("end", [end_warden, end_both])
def test_a_script_dies_before_its_step_and_so_never_goes_on(
    plant: PlainMesh, stack: ExitStack, end: Callable[[subprocess.Popen[bytes]], None]
) -> None:
    send(plant, 1)
    script = "read -r mark _; timeout 100 sh -c 'echo began >&2; sleep 100'; echo went on >&2; echo $mark"
    for _ in range(10):
        words = command(plant, "--marks", "--follow", "--exec", "sh", "-c", script)
        read = start(stack, words, stderr=subprocess.PIPE, text=True)
        await_words(read, "began")
        await_lifelines(helper_of(read, b"ward"))
        end(read)
        assert "went on" not in read.stderr.read()


def test_but_a_clean_exit_spares_them_and_a_failure_spares_the_reads_other_children(plant: PlainMesh) -> None:
    def outlives(before: str, script: str) -> bool:
        words = ["sh", "-c", f'{before} exec "$@"', "sh", *command(plant, "--marks", "--exec", "sh", "-c", script)]
        return b"lives" in subprocess.run(words, capture_output=True, timeout=PATIENCE_S, check=False).stderr

    send(plant, 1)
    helper = "(sleep 3; echo lives >&2) > /dev/null &"
    assert outlives("", f"{helper} cut -f1") and outlives(helper, "exit 1")


@pytest.mark.parametrize("trap", ["", "trap 'exit 0' TERM;"])
def test_so_does_the_stop_of_an_idle_read(plant: PlainMesh, stack: ExitStack, trap: str) -> None:
    send(plant, 1)
    daemon = "setsid --fork sh -c 'echo began >&2; sleep 5; echo lives >&2' > /dev/null"
    holder = gateway(stack, plant, f"{trap} while read -r mark _; do {daemon}; echo $mark; done", "--follow")
    await_words(holder, "began")
    eventually(lambda: standing(plant).confirmed_through == 1)
    holder.terminate()
    assert "lives" in holder.stderr.read()


@pytest.mark.parametrize("code", [0, 1])
def test_and_that_of_a_busy_read_without_a_lease_if_its_program_succeeds(
    plant: PlainMesh, stack: ExitStack, code: int
) -> None:
    send(plant, 3)
    daemon = "setsid --fork sh -c 'echo began >&2; sleep 5; echo lives >&2' > /dev/null"
    script = f"trap 'exit {code}' TERM; read -r mark _; echo $mark; {daemon}; while :; do sleep 1; done"
    words = command(plant, "--marks", "--follow", "--exec", "sh", "-c", script)
    read = start(stack, words, stderr=subprocess.PIPE, text=True)
    await_words(read, "began")
    read.terminate()
    assert ("lives" in read.stderr.read()) == (code == 0)


def test_a_read_whose_guard_has_died_fails_and_leaves_no_line(plant: PlainMesh, stack: ExitStack) -> None:
    read = start(stack, command(plant, "--follow"), stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    send_commands_that_expire(plant, count=2)
    assert read.stdout.readline() == b"open\n"
    await_line(read.stdout)
    os.kill(child_of(read), signal.SIGKILL)
    assert (read.wait(PATIENCE_S), read.stdout.read()) == (1, b"") and b"has died" in read.stderr.read()


def test_a_lease_runs_out_in_a_suspend(plant: PlainMesh, stack: ExitStack, folder: Path) -> None:
    program = """
import sys, scree
for message in scree.Reader(sys.argv[1], name="scada", exclusive=True):
    print(message.position, flush=True)
    sys.stdin.readline()
"""
    send(plant, 9)
    suspender, pipes = Suspender(folder), {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    first = start(stack, [sys.executable, "-c", program, plant.receiver_api], env=suspender.environment, **pipes)
    assert first.stdout.readline() == b"1\n"
    with suspender.suspended(first):
        successor = PlainReader(stack, plant)
        assert successor.confirm(position=8, fencing_token=successor.lease(from_position=1).fencing_token).name == "OK"
        first.stdin.write(b"\n")
    assert first.stdout.readline() == b"9\n"


def test_and_so_does_the_time_limit(plant: PlainMesh, stack: ExitStack, folder: Path) -> None:
    send(plant, 1)
    suspender = Suspender(folder)
    holder = puppet(stack, plant, "--time-limit", "15", env=suspender.environment)
    holder.take()
    eventually(lambda: ") R " not in Path(f"/proc/{holder.read.pid}/stat").read_text())
    with suspender.suspended(holder.read):
        time.sleep(15)
    assert holder.read.wait(10) == 1


def test_and_a_heartbeat_that_waits_for_its_program(plant: PlainMesh, stack: ExitStack, folder: Path) -> None:
    program = """
import sys, scree
def tell(heartbeat):
    print(scree.is_sender_alive(heartbeat), flush=True)
    sys.stdin.readline()
list(scree.Reader(sys.argv[1], on_heartbeat=tell))
"""
    suspender, pipes = Suspender(folder), {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    reader = start(stack, [sys.executable, "-c", program, plant.receiver_api], env=suspender.environment, **pipes)
    reader.stdout.readline()
    time.sleep(1)
    with suspender.suspended(reader):
        for node in ["sender", "receiver"]:
            kill(plant, node)
        time.sleep(2)
        reader.stdin.write(b"\n")
    time.sleep(1)
    plant.start(stack, "receiver")
    assert reader.stdout.readline() == b"False\n"


def test_a_wall_clock_that_is_set_back_keeps_no_line_beyond_its_lease(
    plant: PlainMesh, stack: ExitStack, folder: Path
) -> None:
    send(plant, 1)
    suspender = Suspender(folder, "CLOCK_REALTIME")
    holder = puppet(stack, plant, env=suspender.environment)
    await_line(holder.lines)
    holder.read.send_signal(signal.SIGSTOP)
    stack.callback(holder.read.send_signal, signal.SIGCONT)
    os.waitid(os.P_PID, holder.read.pid, os.WSTOPPED | os.WNOWAIT)
    suspender.set_back(1000)
    assert (holder.read.wait(PATIENCE_S), holder.lines.read()) == (-signal.SIGKILL, b"")


def test_the_receiver_counts_its_own_suspend_in_a_heartbeats_age(
    plant: PlainMesh, stack: ExitStack, folder: Path
) -> None:
    def age_ms() -> int:
        return poll(PollRequest(heartbeat=True), PATIENCE_S, wait_for_ready=True).heartbeat.sender_heard_ms_ago

    suspender = Suspender(folder)
    kill(plant, "receiver")
    # It runs on through a long suspend only if an earlier one has just made it start again.
    environment = suspender.environment | {"SCREE_AFTER_LEAP": "1"}
    receiver = start(stack, plant.command("receiver"), env=environment, stderr=subprocess.DEVNULL)
    send(plant, 1)
    channel = stack.enter_context(grpc.insecure_channel(plant.receiver_api))
    poll = channel.unary_unary("/scree.v1.Receiver/Poll", PollRequest.SerializeToString, PollResponse.FromString)
    eventually(age_ms)
    with suspender.suspended(receiver):
        kill(plant, "sender")
        time.sleep(10)
    assert age_ms() >= 10_000


def test_a_limit_on_the_size_of_files_does_not_end_a_read_into_a_pipe(plant: PlainMesh) -> None:
    def read(limit: int) -> subprocess.CompletedProcess[bytes]:
        words = ["prlimit", f"--fsize={limit}", *command(plant, "--max-age", "1000")]
        return subprocess.run(words, capture_output=True, timeout=PATIENCE_S, check=False)

    send(plant, 300)
    assert (read(1024).stdout, read(0).returncode) == (b"open\n" * 300, 1) and b"ulimit -f" in read(0).stderr


def test_a_program_may_ask_on_the_terminal_which_then_goes_back(plant: PlainMesh) -> None:
    send(plant, 1)
    program = 'read -r word < /dev/tty; echo "first $word" >&2; cut -f1'
    words = ["sh", "-c", '"$@" && read -r word && echo "second $word"', "sh"]
    words += map(str, command(plant, "--marks", "--time-limit", "20", "--exec", "sh", "-c", program))
    near, far = pty.openpty()
    with open(near, "r+b", buffering=0) as terminal:
        shell = subprocess.Popen(["setsid", "--ctty", *words], stdin=far, stdout=far, stderr=far)
        os.close(far)
        terminal.write(b"yes\nno\n")
        said = b""
        with suppress(OSError):
            while more := terminal.read(1 << 10):
                said += more
    assert shell.wait(PATIENCE_S) == 0 and b"first yes" in said and b"second no" in said


def test_ctrl_z_at_such_a_question_stops_the_whole_job(plant: PlainMesh, stack: ExitStack) -> None:
    send(plant, 1)
    program = 'read -r _ < /dev/tty; echo asking >&2; read -r word < /dev/tty; echo "first $word" >&2; cut -f1'
    script = '"$@"; echo stopped; read -r word; echo "second $word"; fg > /dev/null'
    words = [
        "setsid",
        "--ctty",
        "bash",
        "-mc",
        script,
        "bash",
        *command(plant, "--marks", "--exec", "sh", "-c", program),
    ]
    near, far = pty.openpty()
    terminal = stack.enter_context(os.fdopen(near, "r+b", buffering=0))
    shell = start(stack, words, stdin=far, stdout=far, stderr=far)
    os.close(far)
    for keys, answer in [(b"\n", b"asking"), (b"\x1a", b"stopped"), (b"no\n", b"second no"), (b"yes\n", b"first yes")]:
        time.sleep(0.5)
        terminal.write(keys)
        assert any(line.strip().endswith(answer) for line in terminal)
    assert shell.wait(PATIENCE_S) == 0


def test_a_refused_read_says_so_even_if_its_program_has_failed_too(plant: PlainMesh) -> None:
    read = run_scree(*command(plant, "--as", "nobody", "--marks", "--exec", "sh", "-c", "cat; exit 3")[1:])
    assert read.returncode == 1 and "has failed" in read.stderr and "the receiver refused" in read.stderr


BEYOND_THE_PIPE = pytest.mark.xfail(raises=AssertionError, strict=True, reason="journal/bugs/beyond-the-pipe.md")


@BEYOND_THE_PIPE
def test_no_command_goes_stale_behind_a_filter(plant: PlainMesh, stack: ExitStack) -> None:
    lines = start(stack, ["cat"], stdin=follow(stack, plant, "--json").stdout, stdout=subprocess.PIPE).stdout
    send_commands_that_expire(plant, valid_for=10, count=1)
    await_line(lines)
    time.sleep(10.5)
    assert json.loads(lines.readline())["stale"]


@BEYOND_THE_PIPE
def test_nor_in_the_pipe_of_a_read_that_is_killed_with_its_guard(plant: PlainMesh, stack: ExitStack) -> None:
    read = follow(stack, plant)
    send_commands_that_expire(plant, count=1)
    await_line(read.stdout)
    guard = child_of(read)
    for sign in [signal.SIGSTOP, signal.SIGKILL]:
        os.kill(guard, sign)
        read.send_signal(sign)
    assert read.stdout.read() == b""


@BEYOND_THE_PIPE
def test_a_take_back_leaves_another_programs_equal_line(plant: PlainMesh, stack: ExitStack) -> None:
    lines, writing = open_pipe(stack)
    read = start(stack, command(plant, "--follow", "--batch", "2"), stdout=writing)
    send_commands_that_expire(plant, count=1)
    await_line(lines)
    read.send_signal(signal.SIGSTOP)
    os.waitpid(read.pid, os.WUNTRACED)
    lines.readline()
    with writing:
        writing.write(b"open\n")
    read.kill()
    await_no_writer(lines)
    assert lines.read() == b"open\n"
