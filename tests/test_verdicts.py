"""What `scree status` must know of the disks before it exits with 0."""

import json
import os
import re
import signal
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import ROOT, Mesh, PlainMesh, eventually, run_scree, start
from test_groups import MEMBERS, Groups
from test_watching import send, tampering, threads


def test_a_disk_that_has_just_died_at_the_far_end_is_missed(mesh: Mesh, stack: ExitStack) -> None:
    mesh.await_findings()
    with tampering(stack, "fsync,fdatasync:error=EIO", "-f", "-p", str(mesh.pid("receiver"))):
        assert run_scree("status", "--at", mesh.sender_admin).returncode != 0
        assert "a disk there fails" in mesh.await_findings("far_end_unwell")[1]
    mesh.await_findings()


def test_the_receiver_is_not_well_while_it_lacks_what_was_accepted_long_ago(mesh: Mesh) -> None:
    mesh.await_findings()
    mesh.inject("shape", links="all", mbit_s=1)
    mesh.keep_sending()
    eventually(lambda: mesh.get("/status")["window"]["oldest_s"] > 4)
    assert run_scree("status", "--at", mesh.receiver_admin).returncode != 0


# The front of a `struct statfs`: it has one block, and none is free.
FULL_DISK = "00" * 16 + "01" + "00" * 23


@pytest.mark.parametrize(
    ("injection", "reason"),
    [("fsync,fdatasync:error=EIO", "storage_failed"), (f"statfs:poke_exit=@arg2={FULL_DISK}", "disk_full")],
)
def test_an_idle_follower_with_a_dead_disk_is_no_spare(
    stack: ExitStack, folder: Path, injection: str, reason: str
) -> None:
    groups = Groups(stack, folder)
    leader, at = groups.await_leader("sender"), ",".join(map(groups.admin, MEMBERS[:3]))
    follower = next(member for member in MEMBERS if member != leader)

    def is_named() -> bool:
        status = run_scree("status", "--at", at)
        assert status.returncode != 0
        return f"{follower} reports `{reason}`" in status.stdout and "0 more of 3 may fail" in status.stdout

    with tampering(stack, injection, "-p", *threads(groups.processes[follower].pid, "probe")):
        eventually(is_named)
    groups.await_leader("sender")


def kill_receiver_with_sealed_files(stack: ExitStack, mesh: PlainMesh) -> list[Path]:
    config = mesh.path("receiver", "config.toml")
    config.write_text(re.sub(r"segment_bytes = \d+", "segment_bytes = 1048576", config.read_text()))
    for node in ["r0", "sender", "receiver"]:
        mesh.start(stack, node)
    eventually(lambda: run_scree("status", "--at", mesh.sender_admin).returncode == 0)
    send(mesh, "plant", 6000)
    sealed = eventually(lambda: list(mesh.path("receiver", "data").glob("*.log")))
    mesh.processes["receiver"].send_signal(signal.SIGKILL)
    mesh.processes["receiver"].wait()
    return sealed


def test_a_file_with_a_corrupt_inode_is_backfilled_and_the_copy_counts_again(stack: ExitStack, folder: Path) -> None:
    mesh = PlainMesh(folder)
    spoilt = min(kill_receiver_with_sealed_files(stack, mesh))
    strace = ["strace", "-Df", "-o", "/dev/null", "-e", "inject=%file:error=EUCLEAN", f"--trace-path={spoilt}"]
    start(stack, [*strace, *mesh.command("receiver")], stderr=subprocess.DEVNULL)

    def is_whole() -> bool:
        status = json.loads(run_scree("status", "--json", "--at", mesh.receiver_admin).stdout or "{}")
        return status.get("refilled_bytes") and all(it["reason"] != "one_copy" for it in status["findings"])

    eventually(is_whole)


def test_the_files_that_a_start_finds_are_synced_before_they_count(stack: ExitStack, folder: Path) -> None:
    mesh, trace = PlainMesh(folder), folder / "trace"
    sealed = kill_receiver_with_sealed_files(stack, mesh)
    watched = [f"--trace-path={file}" for file in sealed]
    strace = ["strace", "-Dfyz", "-o", trace, "-e", "trace=fsync", "-e", "inject=fsync:delay_enter=500ms", *watched]
    start(stack, [*strace, *mesh.command("receiver")], stderr=subprocess.DEVNULL)
    eventually(lambda: run_scree("status", "--at", mesh.sender_admin).returncode == 0)
    assert all(file.name in trace.read_text() for file in sealed)


def test_the_playbooks_wait_for_the_same_verdict(stack: ExitStack, folder: Path) -> None:
    mesh = PlainMesh(folder)
    for node in ["r0", "sender", "receiver"]:
        mesh.start(stack, node)
    (folder / "hosts.ini").write_text("ams scree_node=r0\n[scree_senders]\nplant scree_node=sender\n")
    tasks = [
        {"import_role": {"name": str(ROOT / "deploy/ansible/roles/scree"), "tasks_from": "wait"}},
        {"assert": {"that": "scree_is_relay or scree_chosen_data == '/var/lib/scree/sender'"}},
    ]
    (folder / "play.json").write_text(json.dumps([{"hosts": "all", "gather_facts": False, "tasks": tasks}]))
    settings = {"scree_folders": str(folder), "scree_mesh": str(folder), "scree_status_retries": 1}
    command = [sys.executable, "-m", "ansible", "playbook", "-c", "local", "-i", "hosts.ini", "play.json"]
    command += ["-e", json.dumps({**settings, "ansible_python_interpreter": sys.executable})]

    def play() -> subprocess.CompletedProcess[str]:
        env = os.environ | {"LC_ALL": "C.UTF-8", "ANSIBLE_HOME": str(folder), "ANSIBLE_REMOTE_TEMP": str(folder)}
        return subprocess.run(command, cwd=folder, env=env, input="", capture_output=True, text=True, check=False)

    eventually(lambda: play().returncode == 0)
    with tampering(stack, "fsync,fdatasync:error=EIO", "-p", *threads(mesh.processes["receiver"].pid, "probe")):
        assert play().returncode != 0
