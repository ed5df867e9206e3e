"""The shipped units under a real systemd. test_deployment.py has what can be seen without one."""

import pytest
from booted import OPERATOR, PLANT, PLANT_FILES, Deployment, desk  # noqa: F401
from conftest import eventually

SENDER, RECEIVER = "scree-endpoint@sender", "scree-endpoint@receiver"
DATA = "/var/lib/scree/receiver"
HISTORY = f"{OPERATOR} --stream history"


@pytest.fixture
def site(desk) -> Deployment:  # noqa: F811
    site = Deployment(desk)
    site.install_by_hand()
    return site


def assert_plant_is_refused(site: Deployment) -> None:
    # Until then it gets far enough to lack a right.
    eventually(lambda: "lacks" not in site.desk.run(f"scree status --at {site.at(7402)} {PLANT_FILES}").stdout)
    assert site.send("open", PLANT, patience_s=2).returncode != 0
    assert "open" not in site.read()


@pytest.mark.parametrize("drop_in", ["", "ReadWritePaths=/srv/history"])
def test_a_reload_revokes_beside_a_dead_disk(site, drop_in):
    [sender] = site.senders
    sender.move_to_disk("history", "/srv/history")
    sender.must(f"cd /etc/systemd/system; mkdir {SENDER}.service.d; echo '[Service]\n{drop_in}' > $_/disk.conf")
    site.start()
    sender.must(f"systemctl kill -s KILL {SENDER}")
    eventually(lambda: sender.must(f"systemctl show --value -p NRestarts {SENDER}") == "1\n")
    site.await_well()
    sender.fail_disk("/srv/history")
    assert site.send("before", PLANT).returncode == 0
    sender.run(f"{site.revoke_plant} /etc/scree/sender/config.toml; systemctl reload {SENDER}")
    assert_plant_is_refused(site)


@pytest.mark.parametrize("swap", ["mv sender old; mv new sender", "rm -r sender; ln -s new sender"])
def test_a_reload_takes_a_folder_that_was_put_in_the_place_of_the_config(site, swap):
    [sender] = site.senders
    site.start()
    assert site.send("before", PLANT).returncode == 0
    sender.must(f"cd /etc/scree; cp -a sender new; {site.revoke_plant} new/config.toml; {swap}")
    sender.must(f"systemctl reload {SENDER}; rm -rf /etc/scree/old")
    assert_plant_is_refused(site)
    as_node = f"nsenter -m -t $(systemctl show --value -p MainPID {SENDER}) setpriv --reuid scree"
    assert sender.run(f"{as_node} touch /etc/scree/sender/config.toml").returncode != 0
    sender.must(f"{as_node} touch /etc/scree/sender/published/mark; ls /etc/scree/sender/published/mark")


def test_the_reload_of_a_relay_fails_until_it_sees_the_folder_that_the_operator_does(site):
    site.start()
    site.relay.must("systemctl reload scree-relay@r0; cd /etc/scree; cp -a r0 new; mv r0 old; mv new r0")
    assert site.relay.run("systemctl reload scree-relay@r0").returncode != 0
    eventually(lambda: "reads another folder" in site.relay.must("journalctl -u scree-relay@r0"))


def test_a_relay_finds_no_file_of_an_endpoint_that_comes_to_its_machine(site):
    site.start()
    places = "/var/lib/scree/receiver /srv/history /mnt/disk /etc/scree/receiver /etc/tls /run/secrets /opt/data"
    site.relay.must(f"""mkdir /mnt/disk; mount -t tmpfs none /mnt/disk
        for it in {places}; do install -d -o scree $it; echo breaker > $it/secret; chown scree $it/secret; done""")
    as_relay = (
        "nsenter -t $(systemctl show --value -p MainPID scree-relay@r0) -m -U -S $(id -u scree) -G $(id -g scree)"
    )
    site.relay.must(f"{as_relay} cat /etc/scree/r0/config.toml; {as_relay} touch /var/lib/scree-relay/r0/mark")
    assert site.relay.run(f"{as_relay} grep -rls breaker {places}").stdout == ""


@pytest.mark.parametrize(("dead", "other"), [(DATA, HISTORY), ("/srv/history", OPERATOR)], ids=["main", "history"])
def test_a_dead_disk_keeps_no_other_stream_from_starting(site, dead, other):
    site.receiver.move_to_disk("data", dead)
    site.start()
    site.receiver.fail_disk(dead)
    site.receiver.must(f"systemctl restart {RECEIVER}")
    assert site.send("after", other).returncode == 0


@pytest.mark.parametrize("late", [DATA, f"{DATA}.anchor", "/var/lib/scree"])
def test_a_late_disk_is_waited_for_and_nothing_is_begun_beneath_it(site, late):
    receiver = site.receiver
    receiver.must(f"mkdir -p {late}; echo '/disks/data {late} xfs defaults,nofail 0 0' > /etc/fstab")
    receiver.move_to_disk("data", late)
    site.start()
    assert site.send("before").returncode == 0
    receiver.must(f"systemctl stop {RECEIVER}; umount {late}; mv /disks/data /disks/away")
    receiver.must("systemctl start multi-user.target")
    eventually(lambda: f"the disk for {late} is not mounted" in receiver.must(f"journalctl -u {RECEIVER}"))
    assert receiver.must(f"find {late} -name 'format-*'") == ""
    receiver.must(f"mv /disks/away /disks/data; mount {late}")
    site.await_well()
    assert site.send("after").returncode == 0
    assert site.read() == ["before", "after"]


def test_so_is_one_in_a_table_that_only_root_may_read_and_that_names_it_through_a_link(site):
    receiver = site.receiver
    receiver.move_to_disk("data", DATA)
    receiver.must("ln -s /var/lib /data; echo '/disks/data /data/scree/receiver xfs nofail 0 0' > /etc/fstab")
    receiver.must(f"chmod 600 /etc/fstab; umount {DATA}; mv /disks/data /disks/away; systemctl daemon-reload")
    receiver.must(f"systemctl start {RECEIVER}")
    eventually(lambda: f"the disk for {DATA} is not mounted" in receiver.must(f"journalctl -u {RECEIVER}"))


def test_the_unit_has_a_disk_mounted_that_nothing_else_asks_for(site):
    receiver = site.receiver
    receiver.move_to_disk("data", DATA)
    receiver.must(f"echo '/disks/data {DATA} xfs noauto 0 0' > /etc/fstab; umount {DATA}; systemctl daemon-reload")
    site.start()
    assert site.send("open").returncode == 0
    receiver.must(f"mountpoint {DATA}")


def test_a_new_disk_is_taken_up_in_the_place_of_a_dead_one(site):
    receiver = site.receiver
    receiver.add_disk("new")
    receiver.must("mount /disks/new /mnt; chown scree /mnt; umount /mnt")
    receiver.move_to_disk("old", DATA)
    site.start()
    assert site.send("before").returncode == 0
    receiver.fail_disk(DATA)
    receiver.must(f"umount -l {DATA}; mount /disks/new {DATA}")
    assert site.send("after").returncode == 0
    eventually(lambda: receiver.run(f"grep -rqs before {DATA}").returncode == 0)


def test_a_data_folder_that_root_has_restored_is_given_to_the_endpoint(site):
    site.receiver.must(f"chown -R root: {DATA}")
    site.start()
