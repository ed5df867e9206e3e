//! `scree check` finds what would stop a start.

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use crate::mesh::Mesh;

const CHECK: &str = "check --config sender/config.toml";

#[test]
fn every_address_must_be_free_and_differ_from_the_others() {
    let (mesh, other) = (Mesh::init(), TcpListener::bind("127.0.0.1:0").unwrap());
    let config = fs::read_to_string(mesh.path("sender/config.toml")).unwrap();
    for address in [other.local_addr().unwrap(), mesh.api("sender")] {
        fs::write(mesh.path("sender/config.toml"), format!("{config}[endpoint.kafka]\nlisten = '{address}'")).unwrap();
        mesh.fail(CHECK, "", &address.port().to_string());
    }
}

#[test]
fn the_anchor_must_not_lie_in_the_data_folder() {
    let mesh = Mesh::init();
    mesh.configure("sender", |config| config.endpoint.as_mut().unwrap().anchor = Some("data/anchor".into()));
    mesh.fail(CHECK, "", "must outlast");
}

#[test]
fn a_relays_port_may_be_held_by_that_relay_alone() {
    let (mut mesh, other) = (Mesh::init(), TcpListener::bind("127.0.0.1:0").unwrap());
    mesh.start("r0");
    mesh.succeed("check --config r0/config.toml", "");
    mesh.configure("r1", |config| config.listen = other.local_addr().unwrap());
    mesh.fail("check --config r1/config.toml", "", "in use");
    // A node hides its open files from all but root.
    if rustix::process::geteuid().is_root() {
        mesh.configure("r1", |config| config.listen = mesh.config("r0").listen);
        mesh.fail("check --config r1/config.toml", "", "in use");
    }
}

#[test]
fn the_log_is_opened_as_a_start_would_and_left_as_it_is() {
    let mut mesh = Mesh::running();
    mesh.succeed("send", "first\n");
    mesh.kill("sender");
    let contents = || Command::new("sh").args(["-c", "cksum sender/*/*"]).current_dir(mesh.path("")).output().unwrap();
    let before = contents();
    mesh.succeed(CHECK, "");
    assert_eq!(contents(), before);
    for copy in ["checkpoint.0", "checkpoint.1"] {
        fs::write(mesh.path("sender/data").join(copy), [7; 200]).unwrap();
    }
    mesh.fail(CHECK, "", "cannot open the log");
    mesh.fail("sender --config sender/config.toml", "", "cannot open the log");
}

#[test]
fn root_is_told_what_the_nodes_own_user_could_not_use() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped, since it needs root");
    }
    let mesh = Mesh::init();
    let give = |owner: &str, name| {
        assert!(Command::new("chown").args(["-R", owner]).arg(mesh.path(name)).status().unwrap().success())
    };
    give("65534", "");
    mesh.succeed(CHECK, "");
    give("0", "sender/data");
    mesh.fail(CHECK, "", "as user 65534");
}

#[test]
fn a_group_takes_as_many_named_readers_as_fit_a_note_and_refuses_more() {
    let mut mesh = Mesh::init_with_members(3);
    let name = |mesh: &Mesh, count| {
        let readers = Vec::from_iter((0..count).map(|number| format!("{number:036}")));
        for member in crate::groups::RECEIVERS {
            mesh.configure(member, |config| config.endpoint.as_mut().unwrap().stream.readers = readers.clone());
        }
    };
    name(&mesh, 637);
    for command in ["check", "receiver"] {
        mesh.fail(&format!("{command} --config receiver/config.toml"), "", "too long for a group");
    }
    name(&mesh, 636);
    mesh.start_groups();
    mesh.succeed("send", "first\n");
    mesh.succeed(&format!("confirm --as {:036} 1", 0), "");
}
