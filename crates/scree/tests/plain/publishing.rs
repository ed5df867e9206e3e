//! The mesh carries changes of its own keys and members, under a stream that goes on.

use std::fs;
use std::io::Write;
use std::net::TcpStream;

use scree_base::NodeId;
use scree_mesh::fleet::MAGIC;

use crate::load::Load;
use crate::membership::{deploy, enrolled_mesh, finish, install, keygen, member};
use crate::mesh::{Mesh, NODES, Process, wait_until};

pub fn publish(mesh: &Mesh, at: &str, options: &str) -> String {
    format!("publish office/membership --at {} {options}", mesh.config(at).endpoint.unwrap().admin)
}

#[track_caller]
pub fn publish_to_all(mesh: &Mesh, options: &str) {
    let said = mesh.succeed(&publish(mesh, "sender", &format!("--wait 60 {options}")), "");
    assert!(!said.contains("not confirmed"), "{said}");
}

/// Signs new keys for these nodes.
pub fn rekey(mesh: &Mesh, nodes: &[&str]) {
    fs::create_dir(mesh.path("keys")).unwrap();
    for node in nodes {
        let public = mesh.succeed(&format!("rekey --config {node}/config.toml"), "");
        fs::write(mesh.path(&format!("keys/{node}.pub")), public).unwrap();
    }
    member(mesh, "rekey --keys keys");
    fs::remove_dir_all(mesh.path("keys")).unwrap();
}

pub fn file_in(mesh: &Mesh, folder: &str, prefix: &str) -> String {
    let names = scree_node::folder::list(&mesh.path(folder)).unwrap();
    format!("{folder}/{}", names.iter().find(|name| name.starts_with(prefix)).unwrap())
}

pub fn rotate(mesh: &Mesh, end: &str) {
    rekey(mesh, &[end]);
    publish_to_all(mesh, "");
    mesh.succeed(&format!("install --config {end}/config.toml --key {}", file_in(mesh, end, "next-")), "");
    mesh.hang_up(end, "reloaded serial");
    member(mesh, &format!("retire {end}"));
    publish_to_all(mesh, "");
}

#[test]
fn relays_are_added_rekeyed_and_removed_with_no_charter_installed() {
    let mut mesh = enrolled_mesh("quic");
    let load = Load::start(&mesh, "");
    keygen(&mesh, "r4");
    member(&mesh, &format!("add --key r4.pub --address 127.0.0.1:{} --links sender,r1", mesh.first_port + 10));
    deploy(&mesh, "r4");
    mesh.start("r4");
    publish_to_all(&mesh, "");
    rekey(&mesh, &["r0", "r1", "r2", "r3", "r4"]);
    publish_to_all(&mesh, "");
    load.flows();
    member(&mesh, "remove r0 r2");
    publish_to_all(&mesh, "");
    ["r0", "r2", "r1"].into_iter().for_each(|relay| mesh.kill(relay));
    mesh.start("r1");
    assert!(mesh.log("r1").contains("serial=4"));
    load.flows();
    finish(&mesh, load);
}

#[test]
fn a_relay_catches_up_from_an_empty_disk_after_every_key_has_changed() {
    let mut mesh = enrolled_mesh("tcp");
    let load = Load::start(&mesh, "");
    let sessions = mesh.status("sender")["sessions"].clone();
    member(&mesh, "link r0 r3");
    member(&mesh, "unlink r0 r1");
    rekey(&mesh, &NODES[..4]);
    ["sender", "receiver"].into_iter().for_each(|end| rotate(&mesh, end));
    assert_eq!(mesh.status("sender")["sessions"], sessions);

    ["r0", "r2"].into_iter().for_each(|relay| mesh.kill(relay));
    fs::remove_file(mesh.path(&file_in(&mesh, "r0", "membership-"))).unwrap();
    let overrides = [1, 3].map(|number| (NodeId::relay(number), mesh.config(&format!("r{number}")).listen));
    mesh.configure("r0", |config| config.neighbours = overrides.into());
    mesh.start("r0");
    wait_until("r0 has caught up", || mesh.log("r0").contains("took a published change serial=8"));
    load.flows();
    finish(&mesh, load);
}

#[test]
fn wrong_keys_and_addresses_everywhere_are_undone() {
    let mut mesh = enrolled_mesh("tcp");
    let load = Load::start(&mesh, "");
    let path = mesh.path("office/roster.json");
    let mut roster: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    for node in NODES {
        roster["members"][node]["key"] = mesh.succeed(&format!("keygen wrong-{node}"), "").trim().into();
        roster["members"][node]["address"] = format!("127.0.0.2:{}", mesh.config(node).listen.port()).into();
    }
    fs::write(path, roster.to_string()).unwrap();
    member(&mesh, "renew");
    mesh.fail(&publish(&mesh, "sender", ""), "", "would shut out the sender that is running now");
    assert!(!mesh.log("sender").contains("published change"));

    // Such a mistake does not spread by itself.
    for end in ["sender", "receiver"] {
        mesh.run(&publish(&mesh, end, "--force --wait 0"), "");
        wait_until("it lacks its key", || mesh.log(end).contains("is not the key of"));
    }
    let stored = file_in(&mesh, "sender/published", "membership-");
    for relay in NODES.into_iter().take(4) {
        mesh.kill(relay);
        fs::copy(mesh.path(&stored), mesh.path(&stored.replace("/published", "").replace("sender", relay))).unwrap();
        mesh.start(relay);
        assert!(mesh.log(relay).contains("serial=2"));
    }
    mesh.fail("member --dir office undo", "", "add --restore-keys");
    member(&mesh, "undo --restore-keys");
    publish_to_all(&mesh, "");
    load.flows();
    finish(&mesh, load);
}

#[test]
fn publish_names_who_lags_and_fails_for_an_endpoint_that_is_cut_off() {
    let mut mesh = enrolled_mesh("tcp");
    ["r1", "r3"].into_iter().for_each(|relay| mesh.kill(relay));
    rekey(&mesh, &["r0"]);
    wait_until("those that can be reached have confirmed", || {
        let output = mesh.run(&publish(&mesh, "sender", "--wait 2"), "");
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("the receiver may still"));
        output.stdout.ends_with(b"not confirmed: receiver r1 r3\n")
    });
    assert_eq!(mesh.status("receiver")["charter_serial"], 1);
    mesh.fail(&publish(&mesh, "receiver", "--wait 0"), "", "the sender may still");
    assert_eq!(mesh.status("receiver")["charter_serial"], 2);
    mesh.start("r1");
    wait_until("only the dead relay lags", || {
        let output = mesh.run(&publish(&mesh, "sender", "--wait 2"), "");
        output.status.success() && output.stdout.ends_with(b"not confirmed: r3\n")
    });
    mesh.kill("receiver");
    mesh.fail(&publish(&mesh, "sender", "--wait 0"), "", "the receiver may still");
}

#[test]
fn an_endpoint_that_lacks_its_next_key_is_named_and_keeps_its_old_one() {
    let mesh = enrolled_mesh("tcp");
    keygen(&mesh, "elsewhere");
    member(&mesh, "rekey receiver --key elsewhere.pub");
    wait_until("it has answered", || {
        mesh.fail(&publish(&mesh, "sender", "--wait 3"), "", "the receiver").contains("has not found its next key")
    });
    member(&mesh, "retire receiver");
    mesh.fail(&publish(&mesh, "sender", ""), "", "would shut out the receiver that is running now");
    assert_eq!(mesh.status("sender")["charter_serial"], 2);
}

#[test]
fn no_lost_or_old_folder_revives_a_retired_key() {
    let mut mesh = enrolled_mesh("tcp");
    mesh.succeed("send --receipt receipt", "first\n");
    rotate(&mesh, "receiver");
    fs::copy(mesh.path("office/receiver/charter"), mesh.path("halfway")).unwrap();
    rotate(&mesh, "sender");
    mesh.fail("receipt verify --root-key office/root.pub --charter sender/charter receipt", "", "does not list");
    // The receiver's own charter says nothing of this.
    member(&mesh, &format!("move r0 127.0.0.1:{}", mesh.first_port + 10));
    mesh.run(&publish(&mesh, "receiver", "--wait 0"), "");
    NODES.into_iter().for_each(|node| mesh.kill(node));
    let remove = |mesh: &Mesh, folder: &str| fs::remove_dir_all(mesh.path("receiver").join(folder)).unwrap();
    for lost in [["data", "published"], ["data", "config.anchor"]] {
        lost.into_iter().for_each(|folder| remove(&mesh, folder));
        mesh.start("receiver");
        assert_eq!(mesh.status("receiver")["charter_serial"], 6);
        // Once this is answered, the lost copy has been written again.
        mesh.hang_up("receiver", "reloaded serial=6");
        assert_eq!(mesh.get_bytes("receiver", "/membership").1, fs::read(mesh.path("office/membership")).unwrap());
        mesh.kill("receiver");
    }
    remove(&mesh, "published");
    let last_copy = mesh.path(&file_in(&mesh, "receiver/config.anchor", "membership-"));
    fs::write(&last_copy, "rot").unwrap();
    Process::start(&mesh, "receiver --config receiver/config.toml").fail("cannot read any copy of the membership");
    fs::remove_file(last_copy).unwrap();
    Process::start(&mesh, "receiver --config receiver/config.toml").fail("is not the key of receiver");
    fs::copy(mesh.path("halfway"), mesh.path("receiver/charter")).unwrap();
    Process::start(&mesh, "receiver --config receiver/config.toml").fail("does not go back to charter 3");
    mesh.succeed(&install("receiver"), "");
    mesh.start("receiver");
}

#[test]
fn an_offline_ca_from_a_backup_is_refused_until_it_has_restated_the_mesh() {
    let mut mesh = enrolled_mesh("tcp");
    let load = Load::start(&mesh, "");
    member(&mesh, "renew");
    mesh.copy_folder(&mesh.path("office"), &mesh.path("backup"));
    ["r1", "r3"].into_iter().for_each(|relay| mesh.kill(relay));
    rekey(&mesh, &["r0"]);
    mesh.run(&publish(&mesh, "sender", "--wait 0"), "");
    wait_until("r0 has its new key", || mesh.log("r0").contains("took a published change serial=3"));
    let check = |mesh: &Mesh| mesh.succeed("check --config r0/config.toml", "");
    let key = check(&mesh).lines().nth(1).unwrap().to_owned();

    fs::remove_dir_all(mesh.path("office"))
        .and_then(|()| fs::rename(mesh.path("backup"), mesh.path("office")))
        .unwrap();
    mesh.fail(&publish(&mesh, "sender", ""), "", "it is an old one");
    member(&mesh, "link r0 r3");
    mesh.fail(&publish(&mesh, "sender", "--force"), "", "contradicts what has been published");
    // The receiver is cut off and cannot tell, so the mesh is now split between two logs.
    mesh.run(&publish(&mesh, "receiver", "--wait 0"), "");
    assert_eq!(mesh.status("receiver")["charter_serial"], 3);
    ["r1", "r3"].into_iter().for_each(|relay| mesh.start(relay));

    fs::write(mesh.path("published"), mesh.get_bytes("sender", "/membership").1).unwrap();
    member(&mesh, "restate --published published");
    publish_to_all(&mesh, "");
    assert!(check(&mesh).contains(&format!("{key}\nserial: 4\nneighbours: 3")));
    mesh.fail("member --dir office rekey r0 --key r0.pub", "", "has been enrolled before");
    load.flows();
    finish(&mesh, load);
}

#[test]
fn a_bad_file_changes_nothing_and_stalled_calls_keep_nothing_out() {
    let (mesh, other) = (enrolled_mesh("tcp"), Mesh::init());
    other.succeed("member renew", "");
    rekey(&mesh, &["r1"]);
    let (path, good) = (mesh.path("office/membership"), fs::read(mesh.path("office/membership")).unwrap());
    for (file, complaint) in [
        (fs::read(other.path("membership")).unwrap(), "not signed by this mesh's root key"),
        (fs::read(mesh.path("r0/charter")).unwrap(), "not a whole membership log"),
        (good[..good.len() - 1].to_vec(), "not a whole membership log"),
    ] {
        fs::write(&path, file).unwrap();
        mesh.fail(&publish(&mesh, "sender", ""), "", complaint);
    }
    fs::write(path, good).unwrap();
    let stall = |node| {
        let mut call = TcpStream::connect(mesh.config(node).listen).unwrap();
        call.write_all(&[&MAGIC[..], &[0, 16, 0, 0, 2]].concat()).unwrap();
        call
    };
    let _calls: Vec<_> = ["r0", "r2"].repeat(150).into_iter().map(stall).collect();
    publish_to_all(&mesh, "");
}

#[test]
fn a_change_does_not_make_an_empty_folder_pass_for_the_anchor() {
    let mut mesh = enrolled_mesh("tcp");
    mesh.succeed("send", "first\n");
    fs::create_dir(mesh.path("sender/data.anchor")).unwrap();
    member(&mesh, "renew");
    publish_to_all(&mesh, "");
    assert_eq!(fs::read_dir(mesh.path("sender/data.anchor")).unwrap().count(), 0);
    mesh.kill("sender");
    mesh.start("sender");
    mesh.succeed("send", "second\n");
}

#[test]
fn a_sender_that_cannot_be_asked_but_is_heard_is_not_shut_out() {
    let mut mesh = enrolled_mesh("tcp");
    mesh.kill("sender");
    mesh.configure("sender", |config| config.listen.set_port(mesh.first_port + 10));
    mesh.start("sender");
    let load = Load::start(&mesh, "");
    keygen(&mesh, "spare");
    member(&mesh, "replace sender --key spare.pub");
    mesh.fail(&publish(&mesh, "receiver", ""), "", "would shut out the sender that is running now");
    load.finish();
}
