"""`scree read` and `scree confirm` around a program that is slow, frozen or dead."""

import json
import os
import select
import shlex
import signal
import socket
import subprocess
import time

import grpc
import pytest
import scree
from conftest import PATIENCE_S, PROGRAMS, eventually, run_scree, start
from scree.scree_pb2 import PollRequest, PollResponse
from test_handovers import PlainReader, first_position, kill, send

EXCLUSIVE = ["--as", "scada", "--exclusive", "--marks"]


def command(plant, *options):
    return [PROGRAMS / "scree", "read", "--at", plant.receiver_api, *options]


def follow(stack, plant, *options):
    return start(stack, command(plant, "--follow", *options), stdout=subprocess.PIPE)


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


def test_no_more_than_one_heartbeat_waits_in_a_pipe(plant, stack):
    lines = follow(stack, plant, "--json", "--heartbeats").stdout
    eventually(lambda: json.loads(lines.readline())["heartbeat"]["sender_alive"])
    kill(plant, "sender")
    time.sleep(2)
    assert not [json.loads(lines.readline())["heartbeat"]["sender_alive"] for _ in range(2)][1]


def test_no_more_than_one_command_goes_stale_in_a_pipe(plant, stack):
    with scree.Producer(plant.sender_api, "desk") as producer:
        for _ in range(20):
            producer.send(b"open", attributes=scree.attributes(valid_for=2))
    lines = follow(stack, plant, "--json").stdout
    time.sleep(2)
    assert all([json.loads(lines.readline())["stale"] for _ in range(20)][1:])


@pytest.mark.xfail(strict=False, reason="journal/bugs/lines-go-stale-in-a-pipe.md")
def test_nor_does_that_one(plant, stack):
    send(plant, 1)
    lines = follow(stack, plant, "--json", "--max-age", "3").stdout
    time.sleep(3)
    assert json.loads(lines.readline())["stale"]


def test_a_slow_gateway_has_no_backlog_in_its_pipe_to_carry_out_beside_its_standby(plant, stack):
    send(plant, 60)
    pipe = follow(stack, plant, *EXCLUSIVE).stdout.fileno()
    for _ in range(4):
        time.sleep(0.5)
        assert os.read(pipe, 1 << 16).count(b"\n") == 1


def test_nor_has_it_after_one_long_message(plant, stack):
    send_long_lines(plant, 1)
    send(plant, 60)
    pipe = follow(stack, plant, *EXCLUSIVE).stdout.fileno()
    for _ in range(4):
        time.sleep(0.5)
        assert os.read(pipe, 1 << 16).count(b"\n") == 1


def send_commands_that_expire(plant):
    with scree.Producer(plant.sender_api, "desk") as producer:
        for _ in range(20):
            producer.send(b"open", attributes=scree.attributes(valid_for=1000))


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


@pytest.mark.parametrize("options", [EXCLUSIVE, ["--json", "--heartbeats"]])
def test_one_that_is_quick_but_reads_only_now_and_then_is_not_held_to_single_lines(plant, stack, options):
    pipe = follow(stack, plant, *options).stdout.fileno()
    with scree.Producer(plant.sender_api, "desk") as producer:
        for _ in range(200):
            producer.send(b"open")
            time.sleep(0.02)
    assert any(time.sleep(0.4) or os.read(pipe, 1 << 16).count(b"\n") >= 8 for _ in range(60))


@pytest.mark.xfail(strict=True, reason="journal/bugs/lines-go-stale-in-a-pipe.md")
def test_it_gets_a_burst_at_once(plant, stack):
    send(plant, 20)
    pipe = follow(stack, plant, *EXCLUSIVE).stdout.fileno()
    time.sleep(0.5)
    assert os.read(pipe, 1 << 16).count(b"\n") == 20


def test_a_program_may_still_read_only_after_the_exit(plant, stack):
    send(plant, 20)
    read = start(stack, command(plant, "--max-age", "1000"), stdout=subprocess.PIPE)
    assert (read.wait(PATIENCE_S), read.stdout.read()) == (0, b"open\n" * 20)


def test_a_standby_takes_over_from_a_pipeline_whose_program_is_frozen(plant, stack):
    send(plant, 1)
    program = start(stack, ["cat"], stdin=follow(stack, plant, *EXCLUSIVE).stdout, stdout=subprocess.PIPE)
    stack.callback(program.kill)
    assert program.stdout.readline().startswith(b"1:")
    program.send_signal(signal.SIGSTOP)
    os.waitpid(program.pid, os.WUNTRACED)
    send(plant, 1)
    eventually(lambda: not is_leased(plant))
    assert first_position(plant) == 1
    program.send_signal(signal.SIGCONT)
    assert [program.stdout.readline()[:2] for _ in range(3)] == [b"2:", b"1:", b"2:"]


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="journal/bugs/frozen-pipeline-keeps-its-lease.md")
def test_and_from_one_whose_program_hangs_while_it_runs(plant, stack):
    send(plant, 1)
    lines = follow(stack, plant, *EXCLUSIVE).stdout
    assert lines.readline().startswith(b"1:")
    send(plant, 1)
    standby = follow(stack, plant, *EXCLUSIVE).stdout
    # A takeover is promised within 2 s.
    if not select.select([standby], [], [], 5)[0]:
        raise TimeoutError
    assert standby.readline().startswith(b"1:")


@pytest.mark.xfail(strict=False, reason="journal/bugs/lease-and-the-program-behind-a-read.md")
def test_and_from_one_that_is_frozen_behind_a_socket(plant, stack):
    send(plant, 1)
    near, far = map(stack.enter_context, socket.socketpair())
    start(stack, command(plant, "--follow", *EXCLUSIVE), stdout=near)
    program = start(stack, ["cat"], stdin=far, stdout=subprocess.PIPE)
    stack.callback(program.kill)
    program.stdout.readline()
    program.send_signal(signal.SIGSTOP)
    os.waitpid(program.pid, os.WUNTRACED)
    send(plant, 1)
    assert select.select([follow(stack, plant, *EXCLUSIVE).stdout], [], [], 4)[0]


@pytest.mark.xfail(strict=False, reason="journal/bugs/lease-and-the-program-behind-a-read.md")
def test_a_read_to_the_end_keeps_its_lease_while_its_program_works_on_the_last_line(plant, stack):
    send(plant, 1)
    start(stack, command(plant, *EXCLUSIVE), stdout=subprocess.PIPE).stdout.readline()
    time.sleep(3)
    assert is_leased(plant)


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
    read = follow(stack, plant, *EXCLUSIVE)
    read.stdout.readline()
    read.stdout.close()
    assert read.wait(PATIENCE_S) == 0


def test_an_opening_mark_that_is_confirmed_already_neither_renews_its_lease_nor_fails(plant):
    def confirm(mark):
        words = [PROGRAMS / "scree", "confirm", "--at", plant.receiver_api, "--as", "scada"]
        subprocess.run(words, input=f"{mark}\n", text=True, check=True, timeout=PATIENCE_S)

    send(plant, 2)
    mark = run_scree(*command(plant, *EXCLUSIVE)[1:]).stdout.split()[0]
    confirm(mark)
    eventually(lambda: confirm(mark) or not is_leased(plant))
    assert first_position(plant) == 2
    confirm(mark)


def open_pipeline(stack, plant, mark):
    words = [PROGRAMS / "scree", "confirm", "--at", plant.receiver_api, "--as", "scada"]
    confirm = start(stack, words, stdin=subprocess.PIPE, bufsize=0)
    confirm.stdin.write(f"{mark}\n".encode())
    return confirm


@pytest.mark.parametrize(("done", "code", "confirmed"), [(1, 1, 0), (2, 0, 2)])
def test_an_opening_mark_passes_just_if_the_next_lease_began_after_it(plant, stack, done, code, confirmed):
    send(plant, 3)
    marks = [line.split()[0] for line in run_scree(*command(plant, *EXCLUSIVE)[1:]).stdout.splitlines()]
    assert follow(stack, plant, *EXCLUSIVE, "--after", marks[done - 1]).stdout.readline()
    confirm = open_pipeline(stack, plant, marks[1])
    confirm.stdin.close()
    assert (confirm.wait(PATIENCE_S), standing(plant).confirmed_through) == (code, confirmed)


def test_a_plain_read_outlasts_the_opening_mark_of_a_dead_holder_and_its_repetition(plant, stack):
    send(plant, 2)
    mark = run_scree(*command(plant, *EXCLUSIVE)[1:]).stdout.split()[0]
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


CUTS = pytest.mark.xfail(strict=False, reason="journal/bugs/killed-read-cuts-a-line-in-a-file.md")


@pytest.mark.parametrize("how", [signal.SIGTERM, pytest.param(signal.SIGKILL, marks=CUTS)])
def test_a_read_that_is_terminated_leaves_only_whole_lines_in_a_file(plant, stack, folder, how):
    send_long_lines(plant, 300)
    path = folder / "commands"
    for _ in range(30):
        with path.open("wb") as file:
            read = start(stack, command(plant, "--follow"), stdout=file)
        while path.stat().st_size == 0 and read.poll() is None:
            pass
        read.send_signal(how)
        assert (read.wait(PATIENCE_S), path.stat().st_size % 60_001) == (-how, 0)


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
