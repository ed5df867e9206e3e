"""`scree read` and `scree confirm` around a program that is slow, frozen or dead."""

import fcntl
import json
import os
import select
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import termios
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import IO, Any

import grpc
import pytest
import scree
from conftest import PATIENCE_S, PROGRAMS, PlainMesh, eventually, run_scree, start
from puppet import Puppet
from scree.scree_pb2 import PollRequest, PollResponse
from test_handovers import PlainReader, first_position, kill, send

EXCLUSIVE = ["--as", "scada", "--exclusive", "--marks"]


def command(plant, *options):
    return [PROGRAMS / "scree", "read", "--at", plant.receiver_api, *options]


def follow(stack, plant, *options):
    return start(stack, command(plant, "--follow", *options), stdout=subprocess.PIPE)


def puppet(stack: ExitStack, plant: PlainMesh, *options: str, **process: Any) -> Puppet:
    return Puppet(stack, plant.receiver_api, "--follow", *options, **process)


def unconfirmed_marks(stack: ExitStack, plant: PlainMesh, count: int) -> list[str]:
    """Their holder has exited."""
    holder = puppet(stack, plant, "--batch", str(count))
    marks = [holder.take().decode() for _ in range(count)]
    holder.answers.close()
    assert holder.read.wait(PATIENCE_S) == 1
    return marks


def standing(plant):
    with grpc.insecure_channel(plant.receiver_api) as channel:
        poll = channel.unary_unary("/scree.v1.Receiver/Poll", PollRequest.SerializeToString, PollResponse.FromString)
        return poll(PollRequest(reader="scada"), PATIENCE_S)


def is_leased(plant):
    return standing(plant).is_leased


def send_long_lines(plant, count):
    with scree.Producer(plant.sender_api, "desk") as producer:
        for _ in range(count):
            producer.send(b"x" * 60_000)


def send_commands_that_expire(plant, valid_for=1000, count=20):
    with scree.Producer(plant.sender_api, "desk") as producer:
        for _ in range(count):
            producer.send(b"open", attributes=scree.attributes(valid_for=valid_for))


def await_line(pipe):
    assert select.select([pipe], [], [], PATIENCE_S)[0]


# The line in the pipe is taken back at its expiry, which takes a moment. Those after it get no such grace.
@pytest.mark.parametrize(("wait_s", "spared"), [(2, 1), (2.5, 0)])
def test_no_old_heartbeat_waits_in_a_pipe(plant, stack, wait_s, spared):
    lines = follow(stack, plant, "--json", "--heartbeats").stdout
    eventually(lambda: json.loads(lines.readline())["heartbeat"]["sender_alive"])
    await_line(lines)
    kill(plant, "sender")
    time.sleep(wait_s)
    assert not any([json.loads(lines.readline())["heartbeat"]["sender_alive"] for _ in range(2)][spared:])


def test_a_slow_program_gets_both_heartbeats_and_its_backlog(plant, stack):
    send(plant, 20)
    lines = follow(stack, plant, "--json", "--heartbeats").stdout
    got = [time.sleep(0.6) or json.loads(lines.readline()).get("position") for _ in range(7)]
    assert [it for it in got if it][:3] == [1, 2, 3] and None in got


@pytest.mark.parametrize(("options", "wait_s", "spared"), [([], 2, 1), ([], 2.5, 0), (["--batch", "50"], 2.5, 0)])
def test_no_command_goes_stale_in_a_pipe(plant, stack, options, wait_s, spared):
    lines = follow(stack, plant, "--json", *options).stdout
    send_commands_that_expire(plant, valid_for=2)
    time.sleep(wait_s)
    got = [json.loads(lines.readline()) for _ in range(20)]
    assert [it["position"] for it in got] == list(range(1, 21)) and all(it["stale"] for it in got[spared:])


def test_nor_does_one_grow_too_old_there(plant, stack):
    send(plant, 1)
    lines = follow(stack, plant, "--json", "--max-age", "3").stdout
    time.sleep(3.5)
    assert json.loads(lines.readline())["stale"]


def test_a_command_that_expires_while_the_program_is_busy_is_left_out(plant, stack):
    lines = follow(stack, plant).stdout
    send_commands_that_expire(plant, valid_for=1, count=2)
    plant_send = [PROGRAMS / "scree", "send", "--to", plant.sender_api]
    subprocess.run(plant_send, input=b"last\n", check=True, timeout=PATIENCE_S)
    time.sleep(1.5)
    assert lines.readline() == b"last\n"


def test_a_line_is_taken_back_though_its_page_has_no_room_for_the_reads_own_words(plant, stack):
    words = command(plant, "--follow", "--long")
    lines = start(stack, words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
    with scree.Producer(plant.sender_api, "desk") as producer:
        producer.send(b"x" * 4070, attributes=scree.attributes(valid_for=5))
    time.sleep(5.5)
    assert next(line for line in lines if line.startswith(b"1\t")).endswith(b"\tstale\n")


def test_a_line_that_the_program_has_begun_stays_whole(plant, stack):
    pipe = follow(stack, plant, "--batch", "3").stdout.fileno()
    send_commands_that_expire(plant, valid_for=3, count=3)
    assert os.read(pipe, 2) == b"op"
    time.sleep(3.5)
    assert os.read(pipe, 1 << 16) == b"en\n"


def test_lines_are_taken_back_under_a_shells_hands_without_a_gap_or_a_repeat(plant, stack):
    """Each heartbeat that replaces another empties the pipe, from which the shell reads a byte at a time."""
    send(plant, 3000)
    lines = follow(stack, plant, "--json", "--heartbeats", "--batch", "1000").stdout
    loop = 'while read -r line; do echo "$line"; sleep 0.001; done'
    shell = start(stack, ["bash", "-c", loop], stdin=lines, stdout=subprocess.PIPE)
    positions = filter(None, (json.loads(line).get("position") for line in shell.stdout))
    assert [next(positions) for _ in range(3000)] == list(range(1, 3001))


def test_a_read_that_is_terminated_leaves_no_line_to_expire(plant, stack):
    send_commands_that_expire(plant)
    read = follow(stack, plant)
    await_line(read.stdout)
    read.terminate()
    assert (read.wait(PATIENCE_S), read.stdout.read()) == (-signal.SIGTERM, b"")


def test_a_socket_gets_lasting_lines_and_then_a_refusal(plant, stack):
    send(plant, 2)
    send_commands_that_expire(plant)
    near, far = map(stack.enter_context, socket.socketpair())
    read = subprocess.run(command(plant), stdout=near, stderr=subprocess.PIPE, check=False, timeout=PATIENCE_S)
    assert (read.returncode, far.recv(1 << 16)) == (1, b"open\n" * 2) and b"--exec" in read.stderr


def test_a_line_is_taken_back_when_the_lease_is_in_doubt_and_comes_once_under_the_next(plant, stack):
    send(plant, 2)
    holder = puppet(stack, plant, "--batch", "7", stderr=subprocess.PIPE, bufsize=0)
    await_line(holder.lines)
    kill(plant, "receiver")
    eventually(lambda: not select.select([holder.lines], [], [], 0)[0])
    plant.start(stack, "receiver")
    send(plant, 1)
    marks = []
    while len(marks) < 3:
        if holder.lines in select.select([holder.lines, holder.read.stderr], [], [])[0]:
            marks.append(holder.take())
        # No sooner, or the confirmation would hide a lease that begins too early.
        elif b"further lines wait" in holder.read.stderr.readline():
            holder.answer(marks[-1])
    assert [mark[:2] for mark in marks] == [b"1:", b"2:", b"3:"]


@pytest.mark.parametrize("long_lines", [0, 1])
def test_a_slow_gateway_has_no_backlog_in_its_pipe_to_carry_out_beside_its_standby(plant, stack, long_lines):
    send_long_lines(plant, long_lines)
    send(plant, 60)
    holder = puppet(stack, plant)
    for _ in range(4):
        time.sleep(0.5)
        lines = holder.lines.read(1 << 16)
        assert lines.count(b"\n") == 1
        holder.answer(lines.split()[0])


def test_a_program_that_is_slow_over_lasting_lines_gets_those_with_deadlines_singly(plant, stack):
    send(plant, 4)
    send_commands_that_expire(plant)
    pipe = start(stack, command(plant), stdout=subprocess.PIPE).stdout.fileno()
    for size in [5] * 4 + [1 << 16] * 3:
        assert os.read(pipe, size) == b"open\n"
        time.sleep(0.5)


@pytest.mark.parametrize("wrapper", [[], ["timeout", "1000"]])
def test_so_does_one_that_is_slow_to_start_in_a_pipeline(plant, wrapper):
    send_commands_that_expire(plant)
    words = ["sh", "-c", '"$@" | (sleep 2; dd bs=64k count=1 status=none)', "sh", *wrapper, *command(plant)]
    assert subprocess.check_output(words, timeout=PATIENCE_S) == b"open\n"


@pytest.mark.parametrize("is_exclusive", [True, False])
def test_one_that_reads_only_now_and_then_gets_a_whole_batch_however_it_has_come(plant, stack, is_exclusive):
    holder = puppet(stack, plant, "--batch", "20") if is_exclusive else None
    pipe = (holder.lines if holder else follow(stack, plant, "--max-age", "1000", "--batch", "20").stdout).fileno()
    with scree.Producer(plant.sender_api, "desk") as producer:
        for _ in range(30):
            producer.send(b"open")
            time.sleep(0.02)
    await_line(pipe)
    for count in [20, 10]:
        time.sleep(1)
        lines = os.read(pipe, 1 << 16).splitlines()
        assert len(lines) == count
        if holder:
            holder.answer(lines[-1].split()[0])


@pytest.mark.parametrize(("options", "code"), [([], 1), (["--batch", "1"], 0)])
def test_a_burst_that_expires_for_being_given_singly_stops_a_plain_read(plant, stack, options, code):
    send_commands_that_expire(plant, valid_for=3)
    read = start(stack, command(plant, *options), stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    while os.read(read.stdout.fileno(), 1 << 16):
        time.sleep(0.5)
    assert (read.wait(PATIENCE_S), b"--batch" in read.stderr.read()) == (code, code == 1)


def test_a_program_that_waits_for_the_exit_gets_lasting_lines_and_is_told_of_others(plant, stack):
    send(plant, 20)
    read = start(stack, command(plant), stdout=subprocess.PIPE)
    assert (read.wait(PATIENCE_S), read.stdout.read()) == (0, b"open\n" * 20)
    read = start(stack, command(plant, "--max-age", "1000"), stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    assert b"waiting for the program to read" in read.stderr.readline()
    assert (read.stdout.read(), read.wait(PATIENCE_S)) == (b"open\n" * 20, 0)


@pytest.mark.parametrize("further", [0, 1])
def test_a_standby_takes_over_from_a_gateway_whose_program_is_frozen(plant, stack, further):
    send(plant, 1)
    holder = puppet(stack, plant)
    assert holder.take().startswith(b"1:")
    os.kill(holder.pid, signal.SIGSTOP)
    send(plant, further)
    eventually(lambda: not is_leased(plant))
    assert first_position(plant) == 1
    os.kill(holder.pid, signal.SIGCONT)
    send(plant, 1 - further)
    assert [holder.carry_out()[:2] for _ in range(2)] == [b"1:", b"2:"]


def gateway(stack, plant, script, *options):
    """Runs a shell script under `--exec`. All that it and the read say comes through standard error."""
    words = command(plant, *EXCLUSIVE, *options, "--exec", "sh", "-c", script)
    return start(stack, words, stderr=subprocess.PIPE, text=True)


def await_words(process, words):
    return next(line for line in process.stderr if words in line)


def test_and_from_one_whose_program_hangs_beyond_its_limit(plant, stack):
    send(plant, 2)
    script = 'read -r mark _; echo "$mark"; read -r _; echo hanging >&2; sleep 1000; :'
    holder = gateway(stack, plant, script, "--follow", "--time-limit", "1")
    await_words(holder, "hanging")
    assert puppet(stack, plant).take().startswith(b"2:")
    # This ends only once `sleep` is dead too.
    assert "--time-limit" in holder.stderr.read() and holder.wait(PATIENCE_S) == 1


@pytest.mark.parametrize("batch", ["1", "10"])
def test_heartbeats_do_not_put_off_that_limit(plant, stack, batch):
    send(plant, 1)
    script = """import json, sys, time
print(next(filter(None, (json.loads(line).get("mark") for line in sys.stdin))), flush=True)
time.sleep(1000)"""
    options = ["--as", "scada", "--exclusive", "--json", "--heartbeats", "--follow", "--batch", batch]
    words = command(plant, *options, "--time-limit", "3", "--exec", sys.executable, "-c", script)
    holder = start(stack, words, stderr=subprocess.PIPE, text=True)
    eventually(lambda: standing(plant).confirmed_through == 1)
    time.sleep(1)
    send(plant, 1)
    assert holder.wait(PATIENCE_S) == 1 and "--time-limit" in holder.stderr.read()


def test_that_limit_ends_a_program_that_outlasts_its_input(plant, stack):
    send(plant, 1)
    holder = gateway(stack, plant, "cut -f1; sleep 1000", "--time-limit", "3")
    assert (holder.wait(PATIENCE_S), standing(plant).confirmed_through) == (1, 1)


def test_a_program_that_dies_ends_the_lease_though_its_helper_has_its_output(plant, stack):
    send(plant, 1)
    holder = gateway(stack, plant, 'read -r mark _; sleep 100 & echo "$mark"; exit 3', "--follow")
    assert (holder.wait(PATIENCE_S), standing(plant).confirmed_through) == (1, 1)
    assert "has failed" in holder.stderr.read()


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGHUP])
def test_a_signal_reaches_the_program_and_the_lease_lasts_until_that_is_done(plant, stack, how):
    send(plant, 2)
    script = (
        'trap "echo signalled >&2" TERM HUP; read -r mark _; sleep 10 & echo working >&2; wait; sleep 3; echo $mark'
    )
    holder = gateway(stack, plant, script, "--follow")
    await_words(holder, "working")
    holder.send_signal(how)
    assert puppet(stack, plant).take().startswith(b"2:")
    assert holder.wait(PATIENCE_S) == -how and "signalled" in holder.stderr.read()


def test_a_signal_that_is_ignored_stays_so(plant, stack):
    words = command(plant, *EXCLUSIVE, "--follow", "--exec", "sh", "-c", "while read -r mark _; do echo $mark; done")
    holder = start(stack, ["nohup", *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    for count in [1, 2]:
        send(plant, 1)
        eventually(lambda count=count: standing(plant).confirmed_through == count)
        holder.send_signal(signal.SIGHUP)
        time.sleep(0.2)
    assert holder.poll() is None


def test_and_from_one_that_is_frozen_behind_a_socket(plant, stack):
    """Node.js gives its children a socket. The read refuses that, unless the program is its own child."""
    send(plant, 2)
    near, _ = map(stack.enter_context, socket.socketpair())
    assert start(stack, command(plant, "--follow", "--max-age", "1000"), stdout=near).wait(PATIENCE_S) == 1
    words = command(plant, "--follow", *EXCLUSIVE, "--exec", "sh", "-c", "read -r _; echo pid $$ >&2; kill -STOP $$")
    holder = start(stack, words, stdout=near, stderr=subprocess.PIPE, text=True)
    stack.callback(os.kill, int(await_words(holder, "pid").split()[1]), signal.SIGKILL)
    assert puppet(stack, plant).take().startswith(b"1:")


def test_a_read_to_the_end_keeps_its_lease_until_its_last_line_is_confirmed(plant, stack):
    send(plant, 1)
    holder = Puppet(stack, plant.receiver_api)
    mark = holder.lines.read().split()[0]
    time.sleep(3)
    assert is_leased(plant)
    holder.answer(mark)
    holder.answers.close()
    assert (holder.read.wait(PATIENCE_S), standing(plant).confirmed_through) == (0, 1)


@pytest.mark.parametrize("options", [[], ["--follow"]])
def test_an_exclusive_read_without_a_program_of_its_own_is_refused_before_it_takes_the_lease(plant, options):
    send(plant, 1)
    read = subprocess.run(command(plant, *EXCLUSIVE, *options), capture_output=True, timeout=PATIENCE_S, check=False)
    assert (read.returncode, read.stdout, is_leased(plant)) == (1, b"", False) and b"--exec PROGRAM" in read.stderr


def test_two_runs_carry_out_a_slow_command_once(plant, stack, folder):
    send(plant, 1)
    script = f'while read -r mark _; do echo "$mark" >> {folder}/acts; sleep 3; echo "$mark"; done'
    runs = [gateway(stack, plant, script) for _ in range(2)]
    assert [run.wait(PATIENCE_S) for run in runs] == [0, 0]
    assert (len((folder / "acts").read_text().split()), standing(plant).confirmed_through) == (1, 1)


def test_a_restart_of_the_receiver_gives_a_lone_gateway_no_line_twice(plant, stack, folder):
    send(plant, 3)
    script = f'while read -r mark _; do echo "$mark" >> {folder}/acts; echo working >&2; sleep 4; echo "$mark"; done'
    read = gateway(stack, plant, script)
    await_words(read, "working")
    kill(plant, "receiver")
    time.sleep(1.6)
    plant.start(stack, "receiver")
    assert read.wait(PATIENCE_S) == 0
    assert [mark[:2] for mark in (folder / "acts").read_text().split()] == ["1:", "2:", "3:"]


@pytest.mark.parametrize("kill_it", [os.kill, os.killpg])
def test_a_child_and_all_that_it_has_started_die_with_a_read_that_is_killed(
    plant: PlainMesh, stack: ExitStack, kill_it: Callable[[int, int], None]
) -> None:
    send(plant, 1)
    script = "trap '' HUP TERM; read -r mark _; (echo began >&2; sleep 10; echo acted >&2) & wait"
    words = command(plant, *EXCLUSIVE, "--follow", "--exec", "sh", "-c", script)
    read = start(stack, words, stderr=subprocess.PIPE, start_new_session=True)
    assert b"began\n" in read.stderr
    kill_it(read.pid, signal.SIGKILL)
    assert b"acted" not in read.stderr.read()


@pytest.mark.parametrize("sign", [signal.SIGSTOP, signal.SIGKILL])
@pytest.mark.parametrize(("is_exclusive", "valid_for"), [(False, 3), (True, 1000)])
def test_no_command_goes_stale_in_the_pipe_of_a_read_that_is_stopped(
    plant: PlainMesh, stack: ExitStack, sign: int, is_exclusive: bool, valid_for: int
) -> None:
    holder = puppet(stack, plant) if is_exclusive else None
    read = holder.read if holder else follow(stack, plant, "--json")
    lines = holder.lines if holder else read.stdout
    send_commands_that_expire(plant, valid_for=valid_for, count=1)
    await_line(lines)
    read.send_signal(sign)
    stack.callback(read.send_signal, signal.SIGCONT)
    time.sleep(3.5)
    assert (os.read(lines.fileno(), 1), read.wait(PATIENCE_S)) == (b"", -signal.SIGKILL)


def unread_bytes(pipe: IO[bytes]) -> int:
    return int.from_bytes(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)), sys.byteorder)


def child_of(process: subprocess.Popen[bytes]) -> int:
    return int("".join(it.read_text() for it in Path(f"/proc/{process.pid}/task").glob("*/children")))


def open_pipe(stack: ExitStack) -> tuple[IO[bytes], IO[bytes]]:
    out, into = os.pipe()
    return stack.enter_context(os.fdopen(out, "rb", buffering=0)), stack.enter_context(os.fdopen(into, "wb"))


def send_lines(plant: PlainMesh, name: str, lines: list[bytes], valid_for: int | None = 1000) -> None:
    with scree.Producer(plant.sender_api, name) as producer:
        for line in lines:
            producer.send(line, attributes=scree.attributes(valid_for=valid_for))


def begin_a_line(plant: PlainMesh, stack: ExitStack, lines: list[bytes], begun: bytes) -> subprocess.Popen[bytes]:
    """The read offers all the lines at once, and the program takes only `begun`."""
    with scree.Producer(plant.sender_api, "desk") as producer:
        for line in lines:
            producer.send(line, attributes=scree.attributes(valid_for=1000))
    read = follow(stack, plant, "--batch", "3")
    eventually(lambda: fcntl.ioctl(read.stdout, termios.FIONREAD, bytes(4))[0] == len(b"".join(lines)) + len(lines))
    assert os.read(read.stdout.fileno(), len(begun)) == begun
    return read


@pytest.mark.parametrize(
    ("lines", "begun", "rest"), [([b"open"] * 3, b"op", b"en\n"), ([b"open", b"reopen"], b"open\nre", b"open\n")]
)
def test_a_line_that_is_begun_outlasts_a_read_that_is_killed(
    plant: PlainMesh, stack: ExitStack, lines: list[bytes], begun: bytes, rest: bytes
) -> None:
    read = begin_a_line(plant, stack, lines, begun)
    read.kill()
    time.sleep(2)
    assert read.stdout.read() == rest


def test_a_read_that_has_ended_takes_no_line_of_its_successor_in_the_same_pipe(
    plant: PlainMesh, stack: ExitStack
) -> None:
    """Its second process gets its turn late."""
    send_commands_that_expire(plant, count=1)
    out, into = os.pipe()
    lines, writing = stack.enter_context(os.fdopen(out, "rb", buffering=0)), stack.enter_context(os.fdopen(into, "wb"))
    first = start(stack, command(plant, "--follow"), stdout=writing)
    assert lines.readline() == b"open\n"
    child = int("".join(it.read_text() for it in Path(f"/proc/{first.pid}/task").glob("*/children")))
    second_process = os.pidfd_open(child)
    stack.callback(os.close, second_process)
    # It acts when its input ends, which this handle puts off.
    with open(f"/proc/{child}/fd/0", "wb"):
        # The read holds this signal back until it has seen that the line is taken.
        first.terminate()
        first.wait(PATIENCE_S)
        with scree.Producer(plant.sender_api, "other") as producer:
            producer.send(b"open", attributes=scree.attributes(valid_for=1000))
        second = start(stack, command(plant, "--from", "2"), stdout=writing)
        await_line(lines)
    assert select.select([second_process], [], [], PATIENCE_S)[0]
    writing.close()
    assert (lines.read(), second.wait(PATIENCE_S)) == (b"open\n", 0)


@pytest.mark.parametrize("valid_for", [1000, None])
def test_nor_does_one_that_is_killed_before_it_sees_that_its_own_is_taken(
    plant: PlainMesh, stack: ExitStack, valid_for: int | None
) -> None:
    send_lines(plant, "desk", [b"open"])
    lines, writing = open_pipe(stack)
    first = start(stack, command(plant, "--follow"), stdout=writing)
    await_line(lines)
    child = child_of(first)
    second_process = os.pidfd_open(child)
    stack.callback(os.close, second_process)
    with open(f"/proc/{child}/fd/0", "wb"):
        first.kill()
        first.wait(PATIENCE_S)
        assert lines.readline() == b"open\n"
        send_lines(plant, "other", [b"open"], valid_for)
        second = start(stack, command(plant, "--from", "2"), stdout=writing, stderr=subprocess.PIPE)
        # Until it has printed its line, or says that it waits.
        assert select.select([lines, second.stderr], [], [], PATIENCE_S)[0]
    assert select.select([second_process], [], [], PATIENCE_S)[0]
    writing.close()
    assert (lines.read(), second.wait(PATIENCE_S)) == (b"open\n", 0)


@pytest.mark.parametrize("options", [[], ["--batch", "5"]])
def test_a_read_with_a_backlog_lets_another_into_its_pipe(
    plant: PlainMesh, stack: ExitStack, options: list[str]
) -> None:
    count = 2000
    send_lines(plant, "desk", [b"%d" % it for it in range(count)])
    send_lines(plant, "other", [b"last"], None)
    lines, writing = open_pipe(stack)
    start(stack, command(plant, *options), stdout=writing)
    await_line(lines)
    start(stack, command(plant, "--from", str(count + 1)), stdout=writing)
    got = []
    while (line := lines.readline()) != b"last\n":
        got.append(int(line))
        time.sleep(0.01)
    assert got == list(range(len(got))) and len(got) < count


def test_a_line_that_is_taken_back_reorders_none_of_another_reads(plant: PlainMesh, stack: ExitStack) -> None:
    """Each new heartbeat has the first read empty the pipe, which the second would fill."""
    count = 20_000
    send_lines(plant, "desk", [b"%0100d" % it for it in range(count)], None)
    pipe, writing = open_pipe(stack)
    beats = ["--follow", "--json", "--heartbeats", "--batch", "10", "--from", str(count + 1)]
    start(stack, command(plant, *beats), stdout=writing)
    lines = stack.enter_context(os.fdopen(os.dup(pipe.fileno()), "rb"))
    numbers = (int(line) for line in lines if line[:1] != b"{")
    for _ in range(8):
        await_line(pipe)
        start(stack, command(plant), stdout=writing)
        time.sleep(1)
        assert all(next(numbers) == expected for expected in range(count))


def traced(stack: ExitStack, plant: PlainMesh, *tracing: str) -> tuple[IO[bytes], subprocess.Popen[bytes]]:
    """A read whose system calls `strace` tampers with. PIPE stands for its output."""
    lines, writing = open_pipe(stack)
    pipe = os.readlink(f"/proc/self/fd/{lines.fileno()}")
    tracer = ["strace", "--output=/dev/null", "--interruptible=waiting", *(it.replace("PIPE", pipe) for it in tracing)]
    with writing:
        return lines, start(stack, [*tracer, *command(plant, "--follow", "--batch", "3")], stdout=writing)


def test_a_line_that_is_begun_outlasts_a_kill_in_its_write(plant: PlainMesh, stack: ExitStack) -> None:
    lines, tracer = traced(stack, plant, "--trace-path=PIPE", "--inject=write:delay_exit=2s")
    send_lines(plant, "desk", [b"open"])
    await_line(lines)
    send_lines(plant, "other", [b"reopen"])
    eventually(lambda: unread_bytes(lines) == len(b"open\nreopen\n"))
    assert lines.read(7) == b"open\nre"
    os.kill(child_of(tracer), signal.SIGKILL)
    await_no_writer(lines)
    assert lines.read() == b"open\n"


@pytest.mark.parametrize("left", [0, len(b"open\n")])
def test_and_a_kill_while_the_next_is_taken_back(plant: PlainMesh, stack: ExitStack, left: int) -> None:
    send_lines(plant, "desk", [b"reopen", b"shut", b"open"])
    lines, tracer = traced(stack, plant, "--trace-path=PIPE", "--inject=read,write,splice:delay_exit=2s")
    eventually(lambda: unread_bytes(lines) == len(b"reopen\nshut\nopen\n"))
    assert lines.read(2) == b"re"
    read = child_of(tracer)
    os.kill(read, signal.SIGTERM)
    eventually(lambda: unread_bytes(lines) == left)
    os.kill(read, signal.SIGKILL)
    await_no_writer(lines)
    assert lines.read() == b"open\n"


# The first is the sentry's briefing, and the second the write itself.
@pytest.mark.parametrize("tracing", [["--inject=pwrite64"], ["--trace-path=PIPE", "--inject=write"]])
def test_a_read_that_is_held_up_after_its_verdict_does_not_write_the_line_late(
    plant: PlainMesh, stack: ExitStack, tracing: list[str]
) -> None:
    lines, _ = traced(stack, plant, *tracing[:-1], f"{tracing[-1]}:delay_enter=6s:when=1")
    send_lines(plant, "desk", [b"open"], valid_for=4)
    send_lines(plant, "other", [b"last"], None)
    assert lines.readline() in [b"last\n", b""]


def test_a_read_whose_lines_are_all_about_to_expire_is_not_taken_for_hung(plant: PlainMesh, stack: ExitStack) -> None:
    read = follow(stack, plant, "--batch", "1")
    with scree.Producer(plant.sender_api, "desk") as producer:
        for number in range(300):
            producer.send(b"open", attributes=scree.attributes(valid_for=3 + number / 100))
    time.sleep(6.5)
    send_lines(plant, "other", [b"last"], None)
    assert b"last\n" in read.stdout


def hung_stderr(stack: ExitStack) -> tuple[IO[bytes], IO[bytes]]:
    words, writing = open_pipe(stack)
    os.write(writing.fileno(), bytes(fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ)))
    return words, writing


def test_a_hung_standard_error_holds_up_no_line_that_is_judged(plant: PlainMesh, stack: ExitStack) -> None:
    send_lines(plant, "other", [b"open"])
    send_commands_that_expire(plant, valid_for=0.000001, count=2000)
    words, writing = hung_stderr(stack)
    with writing:
        read = start(stack, command(plant), stdout=subprocess.PIPE, stderr=writing)
    await_line(read.stdout)
    assert read.stdout.readline() == b"open\n"
    assert (words.read().count(b"is left out"), read.wait(PATIENCE_S)) == (2000, 0)


def test_nor_does_it_leave_one_to_go_stale_in_the_pipe(plant: PlainMesh, stack: ExitStack) -> None:
    words, writing = hung_stderr(stack)
    read = start(stack, command(plant, "--follow", "--json"), stdout=subprocess.PIPE, stderr=writing)
    send_lines(plant, "desk", [b"open"], valid_for=5)
    time.sleep(6)
    in_pipe = os.read(read.stdout.fileno(), unread_bytes(read.stdout))
    words.read(1 << 16)
    assert json.loads(in_pipe or read.stdout.readline())["stale"]


def await_no_writer(pipe: IO[bytes]) -> None:
    poll = select.poll()
    poll.register(pipe, 0)
    assert poll.poll(PATIENCE_S * 1000)


def test_a_read_that_is_stopped_for_less_than_its_line_holds_goes_on(plant: PlainMesh, stack: ExitStack) -> None:
    send_commands_that_expire(plant, count=2)
    read = follow(stack, plant)
    await_line(read.stdout)
    read.send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    read.send_signal(signal.SIGCONT)
    assert [read.stdout.readline() for _ in range(2)] == [b"open\n"] * 2


def displace_unseen(plant: PlainMesh, stack: ExitStack, folder: Path, read: subprocess.Popen[bytes]) -> None:
    """A successor takes over from the frozen read and dies. The receiver is restored, and gets a further command."""
    disk = plant.path("receiver", "")
    eventually(lambda: run_scree("status", "--at", plant.sender_admin).returncode == 0)
    plant.processes["receiver"].send_signal(signal.SIGSTOP)
    shutil.copytree(disk, folder / "snapshot")
    plant.processes["receiver"].send_signal(signal.SIGCONT)
    kill(plant, "r0")
    read.send_signal(signal.SIGSTOP)
    stack.callback(read.send_signal, signal.SIGCONT)
    PlainReader(stack, plant).lease(from_position=1)
    kill(plant, "receiver")
    shutil.rmtree(disk)
    shutil.move(folder / "snapshot", disk)
    for node in ["receiver", "r0"]:
        plant.start(stack, node)
    with scree.Producer(plant.sender_api, "late") as producer:
        producer.send(b"close")
    read.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("batch", ["1", "7"])
@pytest.mark.parametrize("is_refused", [True, False])
def test_a_child_gets_nothing_past_a_line_that_an_unseen_successor_may_have_fenced(
    plant: PlainMesh, stack: ExitStack, folder: Path, batch: str, is_refused: bool
) -> None:
    send(plant, 1)
    script = f"""read -r first _; echo has "$first" >&2
(until [ -e {folder}/go ]; do sleep 0.1; kill -0 $$ || exit; done; {"exit" if is_refused else "true"}; echo "$first") &
while read -r mark _; do echo has "$mark" >&2; echo "$mark"; done; touch {folder}/go"""
    with open(folder / "said", "w") as said:
        words = command(plant, *EXCLUSIVE, "--follow", "--batch", batch, "--exec", "sh", "-c", script)
        read = start(stack, words, stderr=said)

    def had() -> list[str]:
        return [line[4:6] for line in (folder / "said").read_text().splitlines() if line.startswith("has")]

    eventually(had)
    displace_unseen(plant, stack, folder, read)
    eventually(lambda: (folder / "said").read_text().count("the active reader") == 2)
    time.sleep(1)
    assert (had(), standing(plant).confirmed_through) == (["1:"], 0)
    (folder / "go").touch()
    if is_refused:
        read.terminate()
        assert puppet(stack, plant).take().startswith(b"1:")
    else:
        eventually(lambda: standing(plant).confirmed_through == 2)
        assert had() == ["1:", "2:"]


@pytest.mark.parametrize("batch", [1, 7])
def test_a_child_has_no_more_than_its_batch_in_hand(plant, batch):
    send(plant, 21)
    script = """import os, sys, time
while time.sleep(0.1) or (lines := os.read(0, 1 << 16).splitlines()):
    time.sleep(0.05)
    os.set_blocking(0, False)
    try: lines += os.read(0, 1 << 16).splitlines()
    except BlockingIOError: os.set_blocking(0, True)
    print("had", len(lines), file=sys.stderr)
    print(lines[-1].split()[0].decode(), flush=True)"""
    read = run_scree(*command(plant, *EXCLUSIVE)[1:], "--batch", str(batch), "--exec", sys.executable, "-c", script)
    counts = [int(line.split()[1]) for line in read.stderr.splitlines() if line.startswith("had")]
    assert (read.returncode, max(counts), sum(counts), standing(plant).confirmed_through) == (0, batch, 21, 21)


@pytest.mark.parametrize(
    ("ending", "words"),
    [("exit 0", "without printing the mark 2:"), ("exit 3", "has failed"), ("echo 2; sleep 1000", "not the mark")],
)
def test_only_what_a_child_has_answered_for_is_confirmed(plant, stack, ending, words):
    send(plant, 3)
    read = gateway(stack, plant, f'read -r mark _; echo "$mark"; read -r _; {ending}', "--follow")
    assert words in read.stderr.read()
    assert (read.wait(PATIENCE_S), standing(plant).confirmed_through) == (1, 1)


def test_a_child_that_exits_early_fails_the_read_even_if_it_owes_nothing(plant, stack):
    read = gateway(stack, plant, "true", "--follow")
    assert "before the end of its input" in read.stderr.read() and read.wait(PATIENCE_S) == 1


def test_a_child_gets_lasting_lines_without_answering_each_and_its_opening_mark_is_confirmed(plant):
    def read(*options):
        return run_scree(*command(plant, "--as", "scada", "--marks", *options)[1:])

    send(plant, 3000)
    mark = read().stdout.splitlines()[-1].split()[0]
    send_commands_that_expire(plant, valid_for=0.000001, count=1)
    assert read("--after", mark, "--exec", "true").returncode == 1
    assert standing(plant).confirmed_through == 3000
    assert read("--exec", "sh", "-c", "tail -1 | cut -f1").returncode == 0
    assert standing(plant).confirmed_through == 3001


def test_positions_wait_for_room_in_a_pipe_that_does_not_block(plant, stack, folder):
    (folder / "commands").write_text("open\n" * 30_000)
    near, far = os.pipe()
    os.set_blocking(far, False)
    words = [PROGRAMS / "scree", "send", "--to", plant.sender_api, "--positions"]
    sender = start(stack, words, stdin=stack.enter_context((folder / "commands").open()), stdout=far)
    os.close(far)
    time.sleep(2)
    with open(near) as positions:
        assert (len(positions.readlines()), sender.wait(PATIENCE_S)) == (30_000, 0)


def test_a_send_in_the_background_waits_for_its_terminal(plant):
    job = f"{shlex.quote(str(PROGRAMS / 'scree'))} send --to {plant.sender_api} & wait $!; code=$?; kill -9 $!; exit $code"
    words = ["script", "--quiet", "--return", "--command", shlex.join(["bash", "-mc", job]), "/dev/null"]
    assert subprocess.call(words, stdin=subprocess.DEVNULL, timeout=PATIENCE_S) == 128 + signal.SIGTTIN


def test_a_read_ends_with_its_program_even_on_an_idle_stream(plant, stack):
    send(plant, 1)
    read = follow(stack, plant, "--max-age", "1000")
    read.stdout.readline()
    read.stdout.close()
    assert read.wait(PATIENCE_S) == 0


def test_an_opening_mark_that_is_confirmed_already_neither_renews_its_lease_nor_fails(plant, stack):
    def confirm(mark):
        words = [PROGRAMS / "scree", "confirm", "--at", plant.receiver_api, "--as", "scada"]
        subprocess.run(words, input=f"{mark}\n", text=True, check=True, timeout=PATIENCE_S)

    send(plant, 2)
    mark = unconfirmed_marks(stack, plant, 2)[0]
    confirm(mark)
    eventually(lambda: confirm(mark) or not is_leased(plant))
    assert first_position(plant) == 2
    confirm(mark)


def open_pipeline(stack, plant, mark):
    words = [PROGRAMS / "scree", "confirm", "--at", plant.receiver_api, "--as", "scada"]
    confirm = start(stack, words, stdin=subprocess.PIPE, bufsize=0)
    confirm.stdin.write(f"{mark}\n".encode())
    return confirm


@pytest.mark.parametrize(("done", "code", "confirmed"), [(1, 1, 1), (2, 0, 2)])
def test_an_opening_mark_passes_just_if_the_next_lease_began_after_it(plant, stack, done, code, confirmed):
    send(plant, 3)
    marks = unconfirmed_marks(stack, plant, 3)
    assert puppet(stack, plant, "--after", marks[done - 1]).take()
    eventually(lambda: standing(plant).confirmed_through == done)
    confirm = open_pipeline(stack, plant, marks[1])
    confirm.stdin.close()
    assert (confirm.wait(PATIENCE_S), standing(plant).confirmed_through) == (code, confirmed)


def test_a_plain_read_outlasts_the_opening_mark_of_a_dead_holder_and_its_repetition(plant, stack):
    send(plant, 2)
    mark = unconfirmed_marks(stack, plant, 2)[0]
    eventually(lambda: not is_leased(plant))
    shared = follow(stack, plant, "--as", "scada", "--after", mark).stdout
    assert shared.readline() == b"open\n"
    open_pipeline(stack, plant, mark)
    eventually(lambda: standing(plant).confirmed_through == 1)
    time.sleep(6)
    send(plant, 1)
    assert shared.readline() == b"open\n"


def test_a_shared_read_ends_when_a_lapsed_lease_is_renewed(plant, stack):
    send(plant, 1)
    plain = PlainReader(stack, plant)
    token = plain.lease(from_position=1).fencing_token
    eventually(lambda: not is_leased(plant))
    shared = follow(stack, plant, "--as", "scada")
    assert shared.stdout.readline() == b"open\n"
    assert plain.confirm(fencing_token=token) == grpc.StatusCode.OK
    assert shared.wait(PATIENCE_S) == 1


@pytest.mark.parametrize("family", ["unix", "tcp"])
def test_a_read_that_is_killed_at_a_full_socket_leaves_only_whole_lines(plant, stack, family):
    send_long_lines(plant, 300)
    if family == "unix":
        near, far = socket.socketpair()
    else:
        with socket.create_server(("127.0.0.1", 0)) as server:
            near, (far, _) = socket.create_connection(server.getsockname()), server.accept()
    with near:
        read = start(stack, command(plant), stdout=near)
    with far, far.makefile("rb") as lines:
        lines.readline()
        time.sleep(0.5)
        read.kill()
        read.wait()
        assert {len(line) for line in lines} == {60_001}


def test_a_read_that_is_terminated_leaves_only_whole_lines_in_a_file(plant, stack, folder):
    send_long_lines(plant, 300)
    path = folder / "commands"
    for _ in range(30):
        end_in_mid_write(stack, plant, path, signal.SIGTERM)
        assert path.stat().st_size % 60_001 == 0


def test_a_line_that_sigkill_has_cut_has_no_newline_and_never_gets_one(plant, stack, folder):
    send_long_lines(plant, 300)
    path = folder / "commands"
    for _ in range(30):
        end_in_mid_write(stack, plant, path, signal.SIGKILL)
        *lines, rest = (left := path.read_bytes()).split(b"\n")
        assert set(lines) <= {b"x" * 60_000} and rest == b"x" * len(rest)
        with path.open("ab") as file:
            code = subprocess.call(command(plant, "--from", "301"), stdout=file, timeout=PATIENCE_S)
        assert (code, path.read_bytes() == left) == (1 if rest else 0, True)


def end_in_mid_write(stack, plant, path, how):
    with path.open("wb") as file:
        read = start(stack, command(plant, "--follow"), stdout=file)
    while path.stat().st_size == 0 and read.poll() is None:
        pass
    read.send_signal(how)
    assert read.wait(PATIENCE_S) == -how


def test_half_a_line_is_neither_left_in_a_full_file_nor_completed_by_the_next_read(plant, folder):
    def read(*prefix):
        with path.open("ab") as file:
            options = {"stdout": file, "stderr": subprocess.DEVNULL, "restore_signals": False, "timeout": PATIENCE_S}
            return subprocess.call([*prefix, *command(plant)], **options)

    send(plant, 2)
    path = folder / "commands"
    assert (read("prlimit", "--fsize=7"), path.read_text()) == (1, "open\n")
    assert (read(), path.read_text()) == (0, "open\n" * 3)
    path.write_text("op")
    assert (read(), path.read_text()) == (1, "op")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bugs/killed-read-cuts-a-line-in-a-file.md"
)
def test_sigkill_leaves_no_part_of_a_line_in_a_file(plant: PlainMesh, folder: Path) -> None:
    """The limit ends the write in mid-line, as the signal would at a page's end. The signal then comes before any next step."""
    send(plant, 2)
    path, killer = (
        folder / "commands",
        ["strace", "-fqq", "-o", "/dev/null", "--inject=ftruncate:error=EIO:signal=KILL"],
    )
    with path.open("ab") as file:
        words = [*killer, "prlimit", "--fsize=7", *command(plant)]
        assert subprocess.call(words, stdout=file, restore_signals=False, timeout=PATIENCE_S) == -signal.SIGKILL
    if path.read_text() != "open\n":
        pytest.fail("the file ends in mid-line")
