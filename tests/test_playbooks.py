"""The shipped playbooks, on machines with a real systemd."""

import pytest
from booted import OPERATOR, PLANT, Deployment, Machine, desk  # noqa: F401
from conftest import eventually

# Each task of a playbook starts several interpreters.
pytestmark = pytest.mark.timeout(900)


def test_a_member_that_replaces_another_refuses_whom_the_others_do(desk):  # noqa: F811
    site = Deployment(desk, members=3)
    site.sign_by_playbook()
    desk.must_play("deploy")
    desk.must("scree access init --dir other")
    for machine in site.senders:
        desk.must(f"cat other/ca.crt >> {machine.root}/etc/scree/sender/ca.crt")
        machine.must(f"{site.revoke_plant} /etc/scree/sender/config.toml; systemctl reload scree-endpoint@sender")
    site.await_well()
    site.senders[1].lose()
    site.senders[1] = Machine(desk, 9)
    desk.must(r"sed -i 's/10.213.0.2\b/10.213.0.9/' hosts.ini mesh/sender.1/config.toml; mv mesh/sender.1 unsigned")
    desk.must_play("deploy", "--limit sender-1")
    desk.must("""mv unsigned mesh/sender.1; scree member --dir mesh replace sender.1 --key keys/sender.1.pub \
        --address 10.213.0.9:7414 --peer-address 10.213.0.9:7416""")
    # The new member cannot confirm it yet.
    desk.run(f"scree publish mesh/membership --at 10.213.0.3:7422 {OPERATOR} --wait 10")
    desk.must_play("deploy", "--limit sender-1")
    site.await_well()
    handover = f"scree group handover --to sender.1 --at {site.at(7402)} {OPERATOR}"
    eventually(lambda: desk.run(handover).returncode == 0)
    assert desk.run(f"echo open | scree send --to 10.213.0.9:7410 {PLANT} --patience 5").returncode != 0
    assert site.read() == []


def test_a_playbook_succeeds_only_if_its_nodes_run_and_starts_none_that_was_stopped(desk):  # noqa: F811
    site = Deployment(desk)
    [sender] = site.senders
    site.sign_by_playbook()
    desk.must(r"""sed -i 's|^data = .*|data = "/srv/scree"\nanchor = "/var/lib/scree/receiver.anchor"|' \
        mesh/receiver/config.toml""")
    desk.must_play("deploy")
    site.await_well()

    sender.must("systemctl disable --now scree-endpoint@sender")
    done = desk.play("deploy", "--limit sender-0")
    assert done.returncode != 0 and "is stopped" in done.stdout
    assert sender.run("systemctl is-active scree-endpoint@sender || systemctl is-enabled $_").returncode != 0

    site.relay.must("echo broken > /etc/scree/r0/charter; systemctl restart scree-relay@r0")
    done = desk.play("deploy", "--limit ams -e scree_status_retries=2")
    assert done.returncode != 0 and "does not stay up" in done.stdout


def test_a_stream_is_added_to_a_group_that_has_grown_after_a_run_that_stopped(desk):  # noqa: F811
    site = Deployment(desk)
    [first] = site.senders
    site.sign_by_playbook()
    desk.must_play("deploy")
    site.await_well()
    new = {1: Machine(desk, 8), 2: Machine(desk, 9)}
    for seat, machine in new.items():
        machine.must("mkdir -p /etc/scree/sender; scree keygen /etc/scree/sender/node.key > /node.pub")
        desk.must(f"""cp {machine.root}/node.pub {seat}.pub
            sed -i '/scree_node=sender$/a new-{seat} ansible_host={machine.address} scree_node=sender.{seat}' hosts.ini""")
    desk.must("""scree member --dir mesh grow sender --keys 1.pub,2.pub --addresses 10.213.0.8:7414,10.213.0.9:7424 \
        --peer-addresses 10.213.0.1:7406,10.213.0.8:7416,10.213.0.9:7426""")
    # The new members cannot confirm it yet.
    desk.run(f"scree publish mesh/membership --at 10.213.0.1:7402 {OPERATOR} --wait 3")
    eventually(lambda: "joins its group" in first.must("journalctl -u scree-endpoint@sender"))
    for seat, machine in new.items():
        desk.must(f"""cp mesh/sender.{seat}/* mesh/root.pub pki/{{ca.crt,sender.*}} {machine.root}/etc/scree/sender
            sed 's/^node = .*/node = "sender.{seat}"/; s/10.213.0.1:740/{machine.address}:74{seat}/' \
                {first.root}/etc/scree/sender/config.toml > {machine.root}/etc/scree/sender/config.toml""")
        machine.must("chown -R scree /etc/scree/sender; systemctl enable --now scree-endpoint@sender")
    first.must("systemctl restart scree-endpoint@sender")
    site.senders += new.values()
    site.await_well()

    desk.must("scree stream add history --from sender --dir mesh")
    # As if a run had stopped after copying the beginning, and that machine had restarted.
    desk.must(f"cp -r mesh/receiver/data/stream-history {site.receiver.root}/var/lib/scree/receiver")
    site.receiver.must("chown -R scree /var/lib/scree/receiver; systemctl restart scree-endpoint@receiver")
    desk.must_play("add-stream", "-e stream=history")
    assert site.send("after", f"{OPERATOR} --stream history").returncode == 0
    assert site.read("--stream history") == ["after"]
