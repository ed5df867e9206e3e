//! Keys and members change, one node at a time, under a stream that goes on.

use std::fs;

use scree_base::NodeId;

use crate::load::Load;
use crate::mesh::{Mesh, NODES, Process, lines, wait_until};
use crate::storage::replace_disk;

/// The root key is in `office`, and no node's secret has ever been there.
pub fn enrolled_mesh(links: &'static str) -> Mesh {
    let mut mesh = Mesh::empty(links);
    NODES.into_iter().for_each(|node| keygen(&mesh, node));
    mesh.succeed(&format!("init --topology topology.json --keys . --dir office --first-port {}", mesh.first_port), "");
    NODES.into_iter().for_each(|node| deploy(&mesh, node));
    mesh.start_all();
    mesh
}

/// Writes `NAME.key` and `NAME.pub`.
pub fn keygen(mesh: &Mesh, name: &str) {
    fs::write(mesh.path(&format!("{name}.pub")), mesh.succeed(&format!("keygen {name}.key"), "")).unwrap();
}

pub fn deploy(mesh: &Mesh, node: &str) {
    let (from, to) = (mesh.path("office").join(node), mesh.path(node));
    assert!(!from.join("node.key").exists());
    mesh.copy_folder(&from, &to);
    fs::rename(mesh.path(&format!("{node}.key")), to.join("node.key")).unwrap();
}

/// Returns the nodes whose charters have changed.
#[track_caller]
pub fn member(mesh: &Mesh, change: &str) -> String {
    mesh.succeed(&format!("member --dir office {change}"), "").rsplit(": ").next().unwrap().trim().to_owned()
}

pub fn install(node: &str) -> String {
    format!("install --config {node}/config.toml --charter office/{node}/charter")
}

/// The stream has to flow after each.
#[track_caller]
fn update(mesh: &Mesh, load: &Load, nodes: &str) {
    for node in nodes.split(' ') {
        mesh.succeed(&install(node), "");
        mesh.hang_up(node, "reloaded serial");
        load.flows();
    }
}

#[track_caller]
fn change_key(mesh: &Mesh, load: &Load, node: &str, key: &str) {
    mesh.succeed(&format!("{} --key {key}.key", install(node)), "");
    mesh.hang_up(node, "reloaded serial");
    load.flows();
}

pub fn finish(mesh: &Mesh, load: Load) {
    load.finish();
    assert_eq!(mesh.get("sender", "/exclusions").1, "[]");
}

#[test]
fn a_new_relay_takes_over_from_all_that_are_removed() {
    let mut mesh = enrolled_mesh("tcp");
    let load = Load::start(&mesh, "");
    keygen(&mesh, "r4");
    let add = format!("add --key r4.pub --address 127.0.0.1:{} --links sender,r1", mesh.first_port + 10);
    assert_eq!(member(&mesh, &add), "sender receiver r1 r4");
    let again = mesh.run(&format!("member --dir office {add}"), "");
    assert!(!again.status.success() && again.stdout.is_empty(), "{again:?}");
    assert!(!String::from_utf8_lossy(&again.stderr).contains("r5"), "{again:?}");
    update(&mesh, &load, "sender r1");
    deploy(&mesh, "r4");
    mesh.start("r4");

    assert_eq!(member(&mesh, "remove r0 r2"), "sender receiver r0 r1 r2 r3");
    update(&mesh, &load, "r1 sender r3 receiver");
    assert!(mesh.succeed("check --config sender/config.toml", "").ends_with("choke points: r1 r4\n"));
    mesh.fail("member --dir office remove r4", "", "would leave no path");

    member(&mesh, "link r4 receiver");
    update(&mesh, &load, "receiver r4 sender");
    member(&mesh, "unlink r1 r4");
    update(&mesh, &load, "r4 receiver sender");
    mesh.kill("r1");
    finish(&mesh, load);
}

#[test]
fn a_rekeyed_relay_carries_the_stream_and_its_old_key_is_shut_out() {
    for links in ["tcp", "quic"] {
        let mut mesh = enrolled_mesh(links);
        let load = Load::start(&mesh, "");
        keygen(&mesh, "clean");
        assert_eq!(member(&mesh, "rekey r0 --key clean.pub"), "sender receiver r0 r1");
        mesh.fail("member --dir office rekey r2 --key r0.pub", "", "has been enrolled before");
        update(&mesh, &load, "r1 receiver sender");

        // Whoever holds the old key is still running, and its connections were open.
        mesh.kill("r2");
        wait_until("the sender is cut off", || mesh.status("sender")["findings"][0]["reason"] == "no_neighbours");
        change_key(&mesh, &load, "r0", "clean");
        finish(&mesh, load);
    }
}

#[test]
fn both_endpoints_change_keys_within_one_session_and_old_receipts_hold() {
    for links in ["tcp", "quic"] {
        let mesh = enrolled_mesh(links);
        mesh.succeed("send --receipt old-receipt", "first\n");
        let load = Load::after(1, &mesh, "");
        let sessions = mesh.status("sender")["sessions"].clone();
        for node in ["sender", "receiver"] {
            keygen(&mesh, node);
            assert_eq!(member(&mesh, &format!("rekey {node} --key {node}.pub")), "all nodes");
        }
        update(&mesh, &load, "r0 receiver r3 sender r1");
        change_key(&mesh, &load, "receiver", "receiver");
        change_key(&mesh, &load, "sender", "sender");
        update(&mesh, &load, "r2");
        member(&mesh, "retire sender");
        member(&mesh, "retire receiver");
        update(&mesh, &load, "r1 sender r2 r0 receiver r3");
        assert_eq!(mesh.status("sender")["sessions"], sessions);
        finish(&mesh, load);

        let verify = "receipt verify --root-key office/root.pub";
        mesh.succeed("send --receipt new-receipt", "last\n");
        mesh.succeed(&format!("{verify} old-receipt"), "");
        mesh.succeed(&format!("{verify} --charter sender/charter new-receipt"), "");
        mesh.fail(&format!("{verify} --charter sender/charter old-receipt"), "", "does not list for receiver");
    }
}

#[test]
fn a_quiet_stream_gives_receipts_under_the_receivers_new_key() {
    let mesh = enrolled_mesh("tcp");
    let send = "send --resume plant --receipt receipt";
    mesh.succeed(send, "first\n");
    keygen(&mesh, "receiver");
    for (change, key) in [("rekey receiver --key receiver.pub", ""), ("retire receiver", "--key receiver.key")] {
        member(&mesh, change);
        for node in NODES {
            mesh.succeed(&format!("{} {}", install(node), if node == "receiver" { key } else { "" }), "");
            mesh.hang_up(node, "reloaded serial");
        }
    }
    crate::mesh::wait_until("the receipt holds under the new charter", || {
        mesh.succeed(send, "first\n");
        mesh.run("receipt verify --root-key office/root.pub --charter sender/charter receipt", "").status.success()
    });
}

#[test]
fn a_change_of_keys_survives_crashes_and_a_lost_disk() {
    let mut mesh = enrolled_mesh("tcp");
    let load = Load::start(&mesh, "");
    keygen(&mesh, "receiver");
    member(&mesh, "rekey receiver --key receiver.pub");
    update(&mesh, &load, "r0 r1 r2 r3 sender");
    mesh.succeed(&format!("{} --key receiver.key", install("receiver")), "");
    for node in ["receiver", "sender", "r1"] {
        mesh.kill(node);
        mesh.start(node);
        load.flows();
    }
    member(&mesh, "retire receiver");
    update(&mesh, &load, "sender receiver r0 r1 r2 r3");
    finish(&mesh, load);

    let before = mesh.succeed("read", "");
    replace_disk(&mut mesh, "receiver");
    assert!(mesh.succeed("read", "") == before);
}

#[test]
fn an_old_or_broken_charter_changes_nothing_and_an_expired_one_stops_nothing() {
    let mut mesh = enrolled_mesh("tcp");
    let load = Load::start(&mesh, "");
    fs::copy(mesh.path("sender/charter"), mesh.path("first")).unwrap();
    assert_eq!(member(&mesh, "renew --days 0"), "all nodes");
    update(&mesh, &load, "r0 r1 r2 r3 receiver sender");
    let reasons = || -> Vec<_> {
        mesh.status("sender")["findings"].as_array().unwrap().iter().map(|it| it["reason"].clone()).collect()
    };
    assert!(reasons().contains(&"expiring".into()));
    // On a busy machine the stream may truly be behind, and other findings may come and go.
    wait_until("the expiry comes first", || reasons().iter().find(|it| *it != "behind") == Some(&"expiring".into()));
    assert!(mesh.succeed("check --config r0/config.toml", "").contains("warning: the charter expired"));
    for node in ["r0", "r2"] {
        mesh.kill(node);
        mesh.start(node);
    }

    mesh.fail("install --config sender/config.toml --charter first", "", "charter 1 is not newer than charter 2");
    for (file, complaint) in [("first", "is not newer"), ("r0/charter", "charter of r0"), ("r0.pub", "not a charter")] {
        fs::copy(mesh.path(file), mesh.path("sender/charter")).unwrap();
        mesh.hang_up("sender", complaint);
    }
    assert_eq!(mesh.status("sender")["charter_serial"], 2);
    finish(&mesh, load);

    mesh.kill("sender");
    fs::copy(mesh.path("first"), mesh.path("sender/charter")).unwrap();
    mesh.fail("sender --config sender/config.toml", "", "does not go back to charter 1");
}

#[test]
fn a_new_root_key_takes_over_the_stream_and_the_old_one_is_shut_out() {
    let mut old = Mesh::running();
    old.succeed("send --resume plant --receipt receipt", &lines(1..=100));
    let mut new = Mesh::init();
    for node in ["sender", "receiver"] {
        old.kill(node);
        fs::remove_dir_all(new.path(node).join("data")).unwrap();
        ["data", "config.anchor"]
            .iter()
            .for_each(|folder| new.copy_folder(&old.path(node).join(folder), &new.path(node)));
    }
    new.start_all();
    new.succeed("send --resume plant --receipt receipt", &lines(1..=200));
    replace_disk(&mut new, "receiver");
    assert!(new.succeed("read", "") == lines(1..=200));

    for (mesh, other) in [(&old, &new), (&new, &old)] {
        mesh.succeed("receipt verify --root-key root.pub receipt", "");
        let foreign = format!("receipt verify --root-key root.pub {}", other.path("receipt").display());
        mesh.fail(&foreign, "", "not signed by this root key");
    }
    let install = format!("install --config r0/config.toml --charter {}", old.path("r0/charter").display());
    new.fail(&install, "", "is not signed by");
    // Or it might call first, and the sender would have no need to dial.
    old.kill("r0");
    old.configure("sender", |config| config.neighbours = [(NodeId::relay(0), new.config("r0").listen)].into());
    old.start("sender");
    wait_until("the old sender is turned away", || new.log("r0").contains("belongs to another mesh"));
}

#[test]
fn a_reload_names_the_changes_that_take_a_restart() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| stream.keep_seconds = Some(60));
    mesh.start("sender");
    mesh.configure("sender", |config| config.listen.set_port(1));
    mesh.configure_stream(|stream| stream.keep_seconds = Some(1));
    mesh.hang_up("sender", "it takes a restart to change listen, [endpoint.stream]");
}

#[test]
fn a_change_that_failed_halfway_is_finished_and_reported_by_the_next_run() {
    for change in ["remove r3", "unlink r2 r3"] {
        let (whole, broken) = (Mesh::init(), Mesh::init());
        let named = |mesh: &Mesh, change| {
            let output = String::from_utf8(mesh.run(&format!("member {change}"), "").stdout).unwrap();
            output.split_once("to install: ").map(|(_, nodes)| nodes.trim().to_owned())
        };
        fs::create_dir(broken.path("r3/charter.new")).unwrap();
        broken.fail(&format!("member {change}"), "", "cannot write the files of r3");
        fs::remove_dir(broken.path("r3/charter.new")).unwrap();
        assert_eq!(named(&broken, change), named(&whole, change));
        assert_eq!(named(&broken, "remove r2"), named(&whole, "remove r2"));
    }
}

#[test]
fn an_endpoint_that_has_lost_its_data_refuses_an_old_charter() {
    let mut mesh = Mesh::init();
    let old = fs::read(mesh.path("receiver/charter")).unwrap();
    mesh.succeed("member unlink r0 r1", "");
    mesh.start("receiver");
    mesh.kill("receiver");
    fs::remove_dir_all(mesh.path("receiver/data")).unwrap();
    fs::write(mesh.path("receiver/charter"), old).unwrap();
    mesh.fail("check --config receiver/config.toml", "", "does not go back to charter 1");
    Process::start(&mesh, "receiver --config receiver/config.toml").fail("does not go back to charter 1");
}

#[test]
fn an_anchor_that_is_removed_under_a_running_endpoint_gets_its_note_of_the_charter_back() {
    let mut mesh = Mesh::init();
    let (old, anchor) = (fs::read(mesh.path("receiver/charter")).unwrap(), mesh.path("receiver/config.anchor"));
    mesh.succeed("member unlink r0 r1", "");
    mesh.start("receiver");
    fs::rename(&anchor, mesh.path("removed")).unwrap();
    let is_note = |file: fs::DirEntry| file.file_name().to_string_lossy().starts_with("charter-");
    wait_until("the note is back", || fs::read_dir(&anchor).into_iter().flatten().flatten().any(is_note));
    mesh.kill("receiver");
    fs::remove_dir_all(mesh.path("receiver/data")).unwrap();
    fs::write(mesh.path("receiver/charter"), old).unwrap();
    Process::start(&mesh, "receiver --config receiver/config.toml").fail("does not go back to charter 1");
}

#[test]
fn a_relay_that_restarts_refuses_an_old_charter() {
    for is_reloaded in [false, true] {
        let mut mesh = Mesh::init();
        let old = fs::read(mesh.path("r0/charter")).unwrap();
        mesh.start("r0");
        mesh.succeed("member unlink r0 r1", "");
        if is_reloaded {
            mesh.hang_up("r0", "reloaded serial=2");
        } else {
            mesh.kill("r0");
            mesh.start("r0");
        }
        mesh.kill("r0");
        let new = fs::read(mesh.path("r0/charter")).unwrap();
        fs::write(mesh.path("r0/charter"), old).unwrap();
        mesh.fail("check --config r0/config.toml", "", "does not go back to charter 1");
        Process::start(&mesh, "relay --config r0/config.toml").fail("does not go back to charter 1");
        fs::write(mesh.path("r0/charter"), new).unwrap();
        mesh.start("r0");
    }
}
