"""Endpoints whose clocks are wrong."""

import os
import re
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import PROGRAMS, PlainMesh, eventually, issue, run_scree

AHEAD = b"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK_REALTIME) time->tv_sec += DAYS * 86400L;
    return result;
}
"""
# It gains a minute for each byte in that file.
LEAPING = b"""
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    struct stat file;
    int result = syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK_REALTIME && stat(LEAPS, &file) == 0) time->tv_sec += 60 * file.st_size;
    return result;
}
"""
EXPIRED = pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="K82 of known-at-cdcd9d7f.md")


@pytest.mark.parametrize("days", [1, pytest.param(3 * 365, marks=EXPIRED)])
def test_a_sender_whose_clock_is_ahead_takes_a_valid_certificate(
    guarded: PlainMesh, stack: ExitStack, folder: Path, monkeypatch: pytest.MonkeyPatch, days: int
) -> None:
    clock = folder / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", f"-DDAYS={days}", "-xc", "-", "-o", clock], input=AHEAD, check=True)
    guarded.processes["sender"].kill()
    guarded.processes["sender"].wait()
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(clock))
        guarded.start(stack, "sender")
    eventually(lambda: "serving" in guarded.path("sender", "log").read_text())
    tls = issue(folder, "operator", "--admin")
    options = ["--ca", tls.ca, "--cert", tls.certificate, "--key", tls.key]
    status = run_scree("status", "--at", guarded.sender_admin, *options)
    if "CertificateExpired" in status.stdout + status.stderr:
        assert "the endpoint's clock is wrong" in status.stdout + status.stderr
        pytest.fail("the certificate is refused")
    assert status.stdout
    assert not status.stderr


@pytest.mark.parametrize(("node", "edit"), [("sender", ""), ("r0", ""), ("receiver", ""), ("receiver", "\nmistake =")])
def test_a_node_whose_clock_leaps_as_after_a_snapshot_starts_again_but_not_at_every_leap(
    stack: ExitStack, folder: Path, monkeypatch: pytest.MonkeyPatch, node: str, edit: str
) -> None:
    mesh, clock, leaps = PlainMesh(folder), folder / "clock.so", folder / "leaps"
    subprocess.run(["cc", "-shared", "-fPIC", f'-DLEAPS="{leaps}"', "-xc", "-", "-o", clock], input=LEAPING, check=True)
    leaps.touch()
    for other in {"sender", "r0", "receiver"} - {node}:
        mesh.start(stack, other)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(clock))
        mesh.start(stack, node)

    def starts() -> int:
        return len(re.findall('"(serving|relaying)"', mesh.path(node, "log").read_text()))

    def send_after(minutes: int, due_starts: int) -> None:
        os.truncate(leaps, minutes)
        eventually(lambda: starts() == due_starts)
        eventually(lambda: run_scree("status", "--at", mesh.sender_admin).returncode == 0)
        subprocess.run([PROGRAMS / "scree", "send", "--to", mesh.sender_api], input=b"%d\n" % minutes, check=True)
        assert starts() == due_starts

    for minutes, due_starts in enumerate([1, 2, 2]):
        send_after(minutes, due_starts)
        with mesh.path(node, "config.toml").open("a") as config:
            config.write(edit)
    assert run_scree("read", "--at", mesh.receiver_api).stdout == "0\n1\n2\n"
