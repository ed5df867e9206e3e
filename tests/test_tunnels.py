"""Each side of a tunnel gets a prefix of what the other wrote, and a clean end only after all of it."""

import os
import re
import select
import shlex
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
import scree
from conftest import PATIENCE_S, PROGRAMS, ROOT, eventually, issue, run_scree, start
from streams_site import STREAMS, Sites, options_of
from tunnel_site import PATIENT, Tunnel, exchange, expect_reset, fill, read_all, write_all


def test_bytes_and_half_closes_are_exact_beside_a_stuck_reader_and_another_tunnel(stack, folder):
    sites = Sites(stack, folder).start_all()
    tunnels = [Tunnel(stack, sites, *PATIENT, name=name) for name in ["rtu", "rtu-2"]]
    writer, stuck = tunnels[0].join()
    written = fill(writer)
    for tunnel in tunnels:
        for sizes in [(0, 0), (1, 65_536), (3_000_000, 65_473)]:
            assert exchange(tunnel.join(), sizes)
    writer.shutdown(socket.SHUT_WR)
    assert read_all(stuck) == written
    write_all(stuck, b"after the half-close")
    assert read_all(writer) == b"after the half-close"


def test_a_reader_that_is_slower_than_the_greatest_delay_only_pushes_back(stack, folder):
    writer, reader = Tunnel(stack, Sites(stack, folder).start_all()).join()
    written = fill(writer)
    writer.shutdown(socket.SHUT_WR)
    time.sleep(8)
    assert read_all(reader) == written


@pytest.mark.parametrize("side", ["listen", "connect"])
def test_a_restart_of_either_tunnel_resets_both_ends_and_replays_nothing(stack, folder, side):
    tunnel = Tunnel(stack, Sites(stack, folder).start_all(), *PATIENT)
    (near, far), idle = tunnel.join(), tunnel.join()
    near.sendall(b"open")
    assert far.recv(9) == b"open"
    tunnel.processes[side].kill()
    tunnel.processes[side].wait()
    tunnel.start(side)
    expect_reset(near, far, *idle)
    tunnel.check_service()


@pytest.mark.parametrize("site", ["sender", "receiver"])
@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_restart_of_an_endpoint_breaks_no_connection(stack, make_mesh, site, disk):
    mesh = make_mesh(streams=STREAMS)
    pair = Tunnel(stack, mesh, *PATIENT).join()
    data = [os.urandom(8 << 20) for _ in pair]
    with ThreadPoolExecutor(4) as threads:
        threads.map(write_all, pair, data)
        firsts = [end.recv(1) for end in pair]
        reads = threads.map(read_all, pair)
        mesh.inject("kill", nodes=[site], unsynced="lost")
        mesh.inject("start", nodes=[site], disk=disk)
        assert [first + rest for first, rest in zip(firsts, reads)] == data[::-1]


@pytest.mark.parametrize("obstacle", ["relays", "listen", "connect"])
def test_a_command_that_was_held_up_is_never_delivered(stack, make_mesh, obstacle):
    """The hold-up is too short for either tunnel to take the other for dead."""
    mesh = make_mesh(streams=STREAMS)
    tunnel = Tunnel(stack, mesh)
    near, far = tunnel.join()
    if obstacle == "relays":
        mesh.inject("pause", nodes=["r0", "r2"])
    else:
        tunnel.processes[obstacle].send_signal(signal.SIGSTOP)
        os.waitpid(tunnel.processes[obstacle].pid, os.WUNTRACED)
    near.sendall(b"open")
    (late := tunnel.dial()).sendall(b"open")
    time.sleep(5.3)
    if obstacle == "relays":
        mesh.inject("resume", nodes=["r0", "r2"])
    else:
        tunnel.processes[obstacle].send_signal(signal.SIGCONT)
    expect_reset(far, near, late)
    assert not select.select([tunnel.server], [], [], 0)[0]


def test_a_reset_a_refusal_and_a_dead_far_tunnel_all_end_in_a_reset(stack, folder):
    tunnel = Tunnel(stack, Sites(stack, folder).start_all())
    near, far = tunnel.join()
    near.sendall(b"unread")
    far.recv(1)
    far.close()
    expect_reset(near)
    near, _ = tunnel.join()
    tunnel.server.close()
    expect_reset(tunnel.dial())
    tunnel.processes["connect"].kill()
    expect_reset(near)


def test_a_connection_beyond_the_limit_is_reset_until_another_ends(stack, folder):
    tunnel = Tunnel(stack, Sites(stack, folder).start_all(), *PATIENT)
    pairs = [tunnel.join() for _ in range(256)]
    with pytest.raises(ConnectionResetError):
        tunnel.dial().recv(1)
    assert exchange(pairs[0], [1, 1])

    def is_admitted():
        with suppress(ConnectionResetError):
            return tunnel.server in select.select([tunnel.dial(), tunnel.server], [], [], PATIENCE_S)[0]

    eventually(is_admitted)


def test_it_needs_only_its_own_rights_and_lets_its_streams_be_pruned(stack, folder):
    sites = Sites(stack, folder, readers=["tunnel.rtu"], segment_bytes=1 << 16, keep_bytes=1 << 17)
    sites.guard()
    rights = ["--stream", "control,results", "--submit", "tunnel.rtu.*", "--read", "--confirm", "tunnel.rtu"]
    tls = issue(folder, "tunnel", *rights)
    sites.start_all(*options_of(issue(folder, "operator", "--admin")))
    tunnel = Tunnel(stack, sites, *PATIENT, *options_of(tls))
    assert exchange(tunnel.join(), [2 << 20, 2 << 20])
    for api, stream in [(sites.receiver_api, "control"), (sites.sender_api, "results")]:
        eventually(lambda at=api, it=stream: scree.Reader(at, stream=it, start="oldest", tls=tls).position > 1)


def test_a_wrong_order_is_refused(stack, folder):
    sites = Sites(stack, folder).start_all()
    for words, complaint in [
        ("rtu --send main --read results", "cannot use main"),
        ("rtu --send results --read results", "this site receives"),
        ("rtu --send control --read control", "this site sends"),
        ("rtu --send control --read nothing", "no stream nothing"),
        ("a.b --send control --read results", "a tunnel's name"),
    ]:
        result = run_scree("tunnel", *words.split(), "--at", sites.sender_api, "--listen", "127.0.0.1:0")
        assert result.returncode and complaint in result.stderr and not result.stdout


def test_the_guides_example_works(stack, folder):
    sites, guide = Sites(stack, folder).start_all(), (ROOT / "docs/tunnels.md").read_text()
    for usual, step in [(7400, 0), (7401, 1), (2404, 8), (2405, 9)]:
        guide = guide.replace(str(usual), str(sites.first_port + step))
    substation, desk = re.findall("```python\n(# .*?)```", guide, re.DOTALL)
    commands = [[PROGRAMS / "scree", *shlex.split(line)] for line in re.findall("\n    scree (tunnel .*)", guide)]
    for command in [[sys.executable, "-uc", substation], *commands]:
        assert "ready" in start(stack, command, stdout=subprocess.PIPE, text=True).stdout.readline()
    result = subprocess.run([sys.executable, "-uc", desk], capture_output=True, timeout=PATIENCE_S, check=True)
    assert result.stdout == b"the breaker reports OFF\n"
