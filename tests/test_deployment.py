"""The systemd units and the shell completions."""

import json
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest
from conftest import PROGRAMS, ROOT, eventually, run_scree, start, write_topology

UNITS = ROOT / "deploy/systemd"
INSTANCES = {"r0": "scree-relay", "sender": "scree-endpoint", "receiver": "scree-endpoint"}
# In tenths, on the scale of `systemd-analyze security`, where a unit without any hardening has 96.
EXPOSURE_MAX = 15


def analyze(*arguments, units=""):
    environment = {**os.environ, "SYSTEMD_UNIT_PATH": f"{units}:"}
    result = subprocess.run(
        ["systemd-analyze", *arguments], env=environment, capture_output=True, text=True, check=False
    )
    assert (result.returncode, result.stderr) == (0, "")
    return result.stdout


def system_calls(name):
    if not name.startswith("@"):
        return {name}
    members = [line.strip() for line in analyze("syscall-filter", name).splitlines()[1:]]
    return set().union(*(system_calls(member) for member in members if member and not member.startswith("#")))


def allowed_calls(template):
    allowed = set()
    for sign, name in re.findall(
        r"^SystemCallFilter=(~?)(.*)", (UNITS / f"{template}@.service").read_text(), re.MULTILINE
    ):
        allowed = allowed - system_calls(name) if sign else allowed | system_calls(name)
    return allowed


@pytest.mark.parametrize(("node", "template"), INSTANCES.items())
def test_a_unit_is_valid_and_hardened(folder, node, template):
    text = (UNITS / f"{template}@.service").read_text()
    (folder / f"{template}@.service").write_text(text.replace("/usr/local/bin", str(PROGRAMS)))
    analyze("verify", f"{template}@{node}.service", units=folder)
    analyze("security", "--offline=true", f"--threshold={EXPOSURE_MAX}", f"{template}@{node}.service", units=folder)


def test_a_node_makes_no_system_call_that_its_unit_forbids(folder, stack):
    topology = write_topology(folder / "topology.json", [["sender", "r0", "receiver"]])
    first_port = 30_000 + os.getpid() % 250 * 10
    run_scree("init", "--topology", topology, "--dir", folder, "--first-port", str(first_port))
    pids = []
    for node in INSTANCES:
        command = [PROGRAMS / "scree", "relay" if node == "r0" else node, "--config", folder / node / "config.toml"]
        with (folder / node / "log").open("w") as log:
            tracer = start(stack, ["strace", "-f", "-o", folder / node / "calls", *command], stderr=log)
        eventually(lambda log=folder / node / "log": re.search("serving|relaying", log.read_text()))
        pids.append(int(Path(f"/proc/{tracer.pid}/task/{tracer.pid}/children").read_text()))
        stack.callback(os.kill, pids[-1], signal.SIGTERM)

    subprocess.run([PROGRAMS / "scree", "send", "--to", f"127.0.0.1:{first_port}"], input=b"open\n", check=True)
    assert json.loads(run_scree("status", "--json", "--at", f"127.0.0.1:{first_port + 2}").stdout)["saved_through"] == 1
    for pid, (node, template) in zip(pids, INSTANCES.items(), strict=True):
        os.kill(pid, signal.SIGHUP)
        eventually(lambda log=folder / node / "log": "reloaded serial" in log.read_text())
        made = set(re.findall(r"^\d+ +(\w+)\(", (folder / node / "calls").read_text(), re.MULTILINE))
        assert "accept4" in made or "connect" in made
        assert made - allowed_calls(template) == set()


def test_bash_completes_a_subcommand():
    script = run_scree("completions", "bash").stdout
    ask = "COMP_WORDS=(scree member rek); COMP_CWORD=2; _scree scree rek member; echo $COMPREPLY"
    assert subprocess.check_output(["bash"], input=f"{script}\n{ask}", text=True) == "rekey\n"
