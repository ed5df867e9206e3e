"""The systemd units and the shell completions."""

import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import PROGRAMS, ROOT, PlainMesh, eventually, run_scree, start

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
    """Expands a group such as `@system-service`."""
    if not name.startswith("@"):
        return {name}
    members = [line.strip() for line in analyze("syscall-filter", name).splitlines()[1:]]
    return set().union(*(system_calls(member) for member in members if member and not member.startswith("#")))


def allowed_calls(template):
    allowed, unit = set(), (UNITS / f"{template}@.service").read_text()
    for sign, name in re.findall(r"^SystemCallFilter=(~?)(.*)", unit, re.MULTILINE):
        allowed = allowed - system_calls(name) if sign else allowed | system_calls(name)
    return allowed


def start_traced(stack, mesh, node):
    """Has strace write the node's system calls to `calls` in its folder. Returns the node's own pid."""
    with mesh.path(node, "log").open("w") as log:
        tracer = start(stack, ["strace", "-f", "-o", mesh.path(node, "calls"), *mesh.command(node)], stderr=log)
    eventually(lambda: re.search("serving|relaying", mesh.path(node, "log").read_text()))
    pid = int(Path(f"/proc/{tracer.pid}/task/{tracer.pid}/children").read_text())
    stack.callback(os.kill, pid, signal.SIGTERM)
    return pid


@pytest.mark.parametrize(("node", "template"), INSTANCES.items())
def test_a_unit_is_valid_and_hardened(folder, node, template):
    text = (UNITS / f"{template}@.service").read_text()
    (folder / f"{template}@.service").write_text(text.replace("/usr/local/bin", str(PROGRAMS)))
    shutil.copy(UNITS / "scree-reloader@.service", folder)
    analyze("verify", f"{template}@{node}.service", units=folder)
    analyze("security", "--offline=true", f"--threshold={EXPOSURE_MAX}", f"{template}@{node}.service", units=folder)


def test_a_node_makes_no_system_call_that_its_unit_forbids(folder, stack):
    mesh = PlainMesh(folder)
    pids = {node: start_traced(stack, mesh, node) for node in INSTANCES}
    subprocess.run([PROGRAMS / "scree", "send", "--to", mesh.sender_api], input=b"open\n", check=True)
    assert json.loads(run_scree("status", "--json", "--at", mesh.sender_admin).stdout)["saved_through"] == 1
    for node, template in INSTANCES.items():
        os.kill(pids[node], signal.SIGHUP)
        eventually(lambda node=node: "reloaded serial" in mesh.path(node, "log").read_text())
        made = set(re.findall(r"^\d+ +(\w+)\(", mesh.path(node, "calls").read_text(), re.MULTILINE))
        assert "accept4" in made or "connect" in made
        assert made - allowed_calls(template) == set()


def reload_unit(mesh, node):
    """Runs the unit's commands as systemd does, until one fails. Returns what that one has said."""
    unit = (UNITS / f"{INSTANCES[node]}@.service").read_text()
    for line in re.findall(r"^ExecReload=(.*)", unit, re.MULTILINE):
        line = line.replace("/usr/local/bin", str(PROGRAMS)).replace("/etc/scree/%i", str(mesh.path(node, "")))
        command = shlex.split(line.replace("$MAINPID", str(mesh.processes[node].pid)))
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode:
            return result.stderr
    return None


@pytest.mark.parametrize("node", ["r0", "sender"])
def test_a_broken_file_fails_the_reload_of_a_unit_and_the_node_takes_the_rest(folder, stack, node):
    mesh = PlainMesh(folder)
    mesh.start(stack, node)
    log = mesh.path(node, "log")
    eventually(lambda: re.search("serving|relaying", log.read_text()))
    assert reload_unit(mesh, node) is None
    eventually(lambda: "reloaded" in log.read_text())
    mesh.path(node, "charter").write_text("half written")
    assert "is not a charter" in reload_unit(mesh, node)
    eventually(lambda: "the reload has failed in part" in log.read_text())


def test_a_reload_fails_unless_the_node_has_taken_the_config_that_the_operator_sees(folder, stack):
    mesh = PlainMesh(folder)
    mesh.start(stack, "sender")
    config, pid = mesh.path("sender", "config.toml"), str(mesh.processes["sender"].pid)
    eventually(lambda: "serving" in mesh.path("sender", "log").read_text())
    text = config.read_text()
    (folder / "config.toml").write_text(text)
    assert "reads another folder" in run_scree("reload", "--config", folder / "config.toml", "--pid", pid).stderr
    config.write_text(text.replace("readers = []", 'readers = ["scada"]'))
    assert "it takes a restart to change [endpoint.stream]" in (reload_unit(mesh, "sender") or "")
    config.write_text(text)
    assert reload_unit(mesh, "sender") is None


def test_bash_completes_a_subcommand():
    script = run_scree("completions", "bash").stdout
    ask = "COMP_WORDS=(scree member rek); COMP_CWORD=2; _scree scree rek member; echo $COMPREPLY"
    assert subprocess.check_output(["bash"], input=f"{script}\n{ask}", text=True) == "rekey\n"


@pytest.mark.parametrize("template", sorted(set(INSTANCES.values())))
def test_a_unit_runs_nothing_that_a_minimal_system_lacks(template):
    programs = re.findall(r"^Exec\w+=(\S+)", (UNITS / f"{template}@.service").read_text(), re.MULTILINE)
    # The last two are in coreutils.
    assert set(programs) <= {"/usr/local/bin/scree", "/bin/sh", "+/usr/bin/install", "-+/usr/bin/timeout"}


def test_an_endpoints_unit_has_systemd_touch_no_disk_of_data():
    unit = (UNITS / "scree-endpoint@.service").read_text()
    named = re.findall(r"^(?:\w+Paths|\w+Directory|TemporaryFileSystem|RequiresMountsFor)=.*", unit, re.MULTILINE)
    assert [line for line in named if not re.match(r"ConfigurationDirectory=|\w+=-?/etc/scree\S*$", line)] == []
    assert "\nProtectSystem=strict" not in unit


def test_a_relays_unit_shows_it_only_what_it_lists():
    unit = (UNITS / "scree-relay@.service").read_text()
    assert "\nTemporaryFileSystem=/:ro\n" in unit and "\nProtectSystem=strict" not in unit
    shown = " ".join(re.findall(r"^Bind\w+=(.*)", unit, re.MULTILINE)).replace("-/", "/").split()
    assert set(shown) <= {"/usr", "/bin", "/lib", "/lib64", "/etc/ld.so.cache", "/etc/scree/%i"}


def test_the_package_has_the_program_where_its_units_look_and_playbooks_that_take_a_plan(folder):
    package = subprocess.check_output([ROOT / "deploy/debian/build", PROGRAMS / "scree", folder], text=True).strip()
    subprocess.run(["dpkg-deb", "--extract", package, folder], check=True)
    version = subprocess.check_output(["dpkg-deb", "--field", package, "Version"], text=True)
    for template in set(INSTANCES.values()):
        unit = (folder / f"lib/systemd/system/{template}@.service").read_text()
        program = re.search(r"^ExecStart=/(\S+)", unit, re.MULTILINE)[1]
        assert subprocess.check_output([folder / program, "--version"], text=True) == f"scree {version}"
    for page in (folder / "usr/share/doc/scree").glob("*.md"):
        targets = re.findall(r"\]\(([^):#]+)[)#]", page.read_text())
        assert [target for target in targets if not (page.parent / target).exists()] == [], page.name

    rows = [f"my-{role},{role},192.0.2.1,," for role in ["sender", "relay", "receiver"]]
    (folder / "all.csv").write_text("\n".join(["name,role,address,region,provider", *rows]))
    run_scree("plan", folder / "all.csv", "--dir", folder)
    rehearsal = [folder / "usr/bin/scree-rehearse", folder / "all.csv", "--rate", "100", "--seconds", "1"]
    assert "All was saved" in subprocess.check_output(rehearsal, text=True)
    environment = {**os.environ, "LC_ALL": "C.UTF-8", "ANSIBLE_HOME": str(folder)}

    def hosts(playbook):
        command = [sys.executable, "-m", "ansible", "playbook", "--list-hosts", "-i", folder / "hosts.ini"]
        command.append(folder / f"usr/share/scree/ansible/{playbook}.yml")
        said = subprocess.run(command, env=environment, input="", capture_output=True, text=True, check=True).stdout
        return re.findall(r"my-(\w+)", said)

    assert (hosts("rekey"), hosts("upgrade")) == (["relay"], ["relay", "receiver", "sender"])
    assert sorted(hosts("add-stream")) == ["receiver", "sender", "sender"]
    assert sorted(hosts("deploy")) == ["receiver", "relay", "sender"]
