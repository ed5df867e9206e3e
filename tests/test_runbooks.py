"""Every runbook of the manual, as it is written there, on machines with systemd and TLS, and under load."""

import re
from pathlib import Path

import pytest
from booted import Workstation, desk  # noqa: F401
from conftest import eventually
from runbooks import Clients, Operator, certificate_of, runbooks

# Each task of a playbook starts several interpreters.
pytestmark = pytest.mark.timeout(2400)

SENDERS, RECEIVERS, SPARES, NEW_RECEIVERS = ([f"10.0.{site}.{it}" for it in (1, 2, 3)] for site in (0, 1, 4, 5))
SINGLE_ENDS = {r"(plant|scada)-[bc],.*\n": "", r",10\.0\.[01]\.[23](:\d+)?": ""}
# A playbook's cost grows with the machines.
TWO_RELAYS = {r"(ams|waw)-2,.*\n": ""}


def deploy(workstation: Workstation, own: dict[str, str]) -> tuple[Operator, Clients]:
    operator = Operator(workstation)
    operator.follow("First deployment", [1], own)
    operator.boot(*re.findall(r"10\.[\d.]+", (operator.files / "inventory.csv").read_text()))
    assert "OK: The stream is healthy." in operator.follow("First deployment", range(2, 99), own)
    assert "open 17" in operator.follow("Admitting clients")
    return operator, Clients(operator, ["open 17"])


def assert_plant_is_refused(operator: Operator) -> None:
    done = operator.run(f"echo open | scree send --to $SEND_TO --label plant {certificate_of('plant')}")
    assert done.returncode != 0 and "revoked" in done.stdout.lower(), done.stdout


def test_each_runbook_is_played():
    played = re.findall(r'\.follow\(\s*"([^"]+)"', Path(__file__).read_text())
    assert set(played) == set(runbooks())


def test_members_are_maintained_and_lose_their_disks_keys_and_machines(desk):  # noqa: F811
    operator, clients = deploy(desk, TWO_RELAYS)
    operator.follow("Changing a setting")
    operator.follow("Backups")
    operator.follow("A disk lost", [1])
    operator.machines["10.0.1.2"].must("cd /var/lib/scree; rm -r receiver; mkdir receiver")
    operator.follow("A disk lost", [3, 4])
    operator.follow("Revoking a certificate")
    assert_plant_is_refused(operator)
    operator.follow("Expiry")
    operator.follow("Rotating an endpoint's key")
    operator.follow("Rotating an endpoint's key", [1, 2])
    operator.follow("An endpoint's key stolen")
    clients.flow()

    operator.lose("10.0.0.2")
    operator.boot("10.0.0.9")
    operator.follow("A member lost")
    clients.try_through("sender.1")
    assert_plant_is_refused(operator)
    clients.check()


def test_the_sender_is_evacuated_and_goes_back(desk):  # noqa: F811
    operator, clients = deploy(desk, TWO_RELAYS)
    operator.boot(*SPARES)
    operator.follow("Leave", range(5))
    clients.flow()
    operator.follow("Leave", range(5, 99))
    operator.follow("Plain clients")
    clients.try_through("sender.2")

    operator.follow("Go back")
    exchanged = {r"10\.0\.4": "10.0.0", r"10\\\.0\\\.0": r"10\\.0\\.4", " link ": " unlink "}
    operator.follow("Leave", own=exchanged)
    clients.try_through("sender.1")
    clients.check()


def test_each_site_is_lost_in_turn(desk):  # noqa: F811
    operator, clients = deploy(desk, TWO_RELAYS)
    operator.lose(*SENDERS)
    operator.boot(*SPARES)
    operator.follow("A site lost")
    clients.try_through("sender.1")

    operator.lose(*RECEIVERS)
    clients.stop_gateway()
    operator.boot(*NEW_RECEIVERS)
    other_end = {"sender": "receiver", "RECEIVERS": "OTHER", "SENDERS": "RECEIVERS", "OTHER": "SENDERS"}
    other_end |= {r"10\.0\.4": "10.0.5", r"10\\\.0\\\.0": r"10\\.0\\.1", r"(:74\d)4": r"\g<1>5", r"(:74\d)6": r"\g<1>7"}
    operator.follow("A site lost", range(6), other_end)
    clients.start_gateway()
    operator.await_status("$RECEIVERS", "reset-reader")
    clients.stop_gateway()
    operator.follow("A reader refused at a new receiver", own={"100:9f3c": clients.last_mark()})
    clients.start_gateway()
    operator.follow("A site lost", [6], other_end)
    clients.try_through("receiver.2")
    clients.check()


def test_relays_and_the_offline_ca_change(desk):  # noqa: F811
    operator, clients = deploy(desk, {})
    operator.must("cp -a mesh backup", "Offline CA")
    operator.follow("Changing members")
    operator.must("rm -r mesh; mv backup mesh", "Offline CA")
    operator.follow("The offline CA restored")
    operator.boot("10.0.2.3")
    operator.follow("Adding a relay")
    operator.follow("Re-keying relays")
    operator.boot("10.0.3.1")
    operator.follow("A relay convicted")
    operator.follow("Removing a relay")
    clients.check()


def test_a_stream_comes_and_goes_and_outlasts_the_root_key(desk):  # noqa: F811
    operator, clients = deploy(desk, TWO_RELAYS)
    assert "OK: All streams are healthy." in operator.follow("Adding a stream")
    operator.must("scree access issue desk --dir pki --stream results --submit '*' --read; ./pack", "Offline CA")
    results = f"--stream results {certificate_of('desk')}"
    operator.must(f"unpack; echo done | scree send --to $READ_AT {results}")
    operator.follow("Changing the root key")
    assert operator.must(f"scree read --at $SEND_TO {results} 2> errors") == "done\n"
    assert "OK: The stream is healthy." in operator.follow("Removing a stream")
    assert operator.run("grep -r results mesh/*/config.toml", "Offline CA").returncode == 1
    clients.check()


def test_a_group_goes_on_without_a_member_and_both_ends_are_restored(desk):  # noqa: F811
    operator, clients = deploy(desk, TWO_RELAYS)
    senders = [operator.machines[address] for address in SENDERS]
    # So the absent member has commands that the others lack.
    clients.try_through("sender.2")
    for machine in senders[:2]:
        machine.must("systemctl kill --signal STOP scree-endpoint@sender")
    operator.await_status("10.0.0.3:7422", "CRITICAL")
    for machine in senders:
        machine.must("""mkdir -p /run/systemd/system/scree-endpoint@.service.d; cd $_
            echo '[Service]\nKillSignal=SIGKILL' > crash.conf; systemctl daemon-reload
            systemctl stop scree-endpoint@sender; rm crash.conf; systemctl daemon-reload""")
    for machine in senders[:2]:
        machine.must("systemctl start scree-endpoint@sender")
    operator.await_status("$SENDERS", r"waits for sender\.2,.*scree group excuse")
    operator.follow("A group that waits")
    clients.flow()
    senders[2].must("systemctl start scree-endpoint@sender")
    operator.await_status("$SENDERS", r"sender\.2 (follows|leads)")
    operator.follow("Messages set aside")
    clients.check()

    operator.follow("Backups")
    operator.must(f"echo taken back | scree send --to $SEND_TO --label load {certificate_of('load')}")
    eventually(lambda: len(clients.done()) > len(clients.sent))
    operator.await_status("$RECEIVERS", "scada is 0 messages")
    operator.must("well $SENDERS")
    restore_both_ends(operator)
    stop = operator.await_status("$SENDERS", r"--stop (\w+)")[1]
    operator.follow("Overruling a stop", own={"1a2b3c4d": stop})
    mark = operator.await_status("$RECEIVERS", r"go back to position (\d+) \(mark (\S+)\)")
    operator.follow("A reader refused", [1])
    clients.stop_gateway()
    clients.store.write_text("".join("\t".join(fields) + "\n" for fields in clients.done()[: int(mark[1])]))
    assert clients.last_mark() == mark[2]
    clients.start_producer()
    operator.follow("A reader refused", [3])
    clients.start_gateway(f"--after {mark[2]}")
    operator.follow("A reader refused", [5])
    clients.check()


def restore_both_ends(operator: Operator) -> None:
    ends = [("sender", SENDERS), ("receiver", RECEIVERS)]
    members = [(end, operator.machines[it], operator.machines[all[1]]) for end, all in ends for it in all]
    for end, machine, holder in members:
        machine.must(f"systemctl stop scree-endpoint@{end}; rm -r /var/lib/scree/{end}")
        operator.desk.must(f"cp -r {holder.root}/backups/monday/data {machine.root}/var/lib/scree/{end}")
    for end, machine, _ in members:
        machine.must(f"chown -R scree: /var/lib/scree/{end}; systemctl start scree-endpoint@{end}")


def test_single_ends_are_upgraded_and_one_grows(desk):  # noqa: F811
    operator, clients = deploy(desk, SINGLE_ENDS | TWO_RELAYS)
    operator.follow("Rotating a single endpoint's key")
    with operator.files.joinpath("kafka").open("w") as section:
        section.write('[endpoint.kafka]\nlisten = "10.0.1.1:9092"\n')
    operator.must("ssh root@10.0.1.1 'cat >> /etc/scree/receiver/config.toml' < kafka")
    for machine in operator.machines.values():
        machine.must("cp /usr/bin/scree /usr/bin/new; mv /usr/bin/new /usr/bin/scree")
    try:
        operator.follow("Upgrade")
    except AssertionError as failure:
        if "results_thread_main" in str(failure):
            clients.check()
            pytest.xfail("Ansible has crashed between two batches; see docs/known-issues.md")
        raise
    for machine in operator.machines.values():
        assert machine.run("ls -l /proc/*/exe 2>&1 | grep deleted").returncode == 1
    operator.follow("Kafka groups refused", own={"5000": "1"})
    assert "archive" in operator.follow("Kafka groups refused", [1])

    operator.boot(*SENDERS[1:])
    operator.follow("Growing a single endpoint")
    clients.try_through("sender.2")
    clients.check()
