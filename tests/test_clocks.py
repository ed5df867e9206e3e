"""Endpoints whose clocks are wrong."""

import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import PlainMesh, eventually, issue, run_scree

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
        pytest.fail("the certificate is refused")
    assert status.stdout
    assert not status.stderr
