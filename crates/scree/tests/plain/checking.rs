//! `scree check` finds what would stop a start.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::process::Command;

use scree_node::TlsConfig;

use crate::mesh::{Mesh, wait_until};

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
fn a_key_that_root_makes_goes_to_the_folders_owner_and_one_that_root_keeps_is_found() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped, since it needs root");
    }
    let mesh = Mesh::init();
    assert!(Command::new("chown").args(["-R", "65534"]).arg(mesh.path("")).status().unwrap().success());
    mesh.succeed("keygen sender/new.key", "");
    assert_eq!(mesh.path("sender/new.key").metadata().unwrap().uid(), 65534);
    chown(mesh.path("sender/node.key"), Some(0), None).unwrap();
    mesh.fail(CHECK, "", "as user 65534");
    chown(mesh.path("sender/node.key"), None, Some(4321)).unwrap();
    fs::set_permissions(mesh.path("sender/node.key"), fs::Permissions::from_mode(0o640)).unwrap();
    mesh.succeed(CHECK, "");
}

#[test]
fn a_certificate_that_is_only_for_other_addresses_is_found() {
    let mesh = Mesh::init();
    mesh.succeed("access init --dir pki", "");
    for (name, hosts, api, passes) in [
        ("a", "192.0.2.1,127.9.9.8", "127.9.9.9", false),
        ("b", "192.0.2.1,127.9.9.9", "127.9.9.9", true),
        ("c", "192.0.2.1,plant.example", "127.9.9.9", true),
        ("d", "192.0.2.1", "0.0.0.0", false),
        ("e", "127.9.9.9", "0.0.0.0", true),
    ] {
        mesh.succeed(&format!("access issue {name} --dir pki --host {hosts}"), "");
        let [certificate, key, client_ca] =
            [&format!("{name}.crt"), &format!("{name}.key"), "ca.crt"].map(|file| mesh.path(&format!("pki/{file}")));
        mesh.configure("sender", |config| {
            let (endpoint, any_port) = (config.endpoint.as_mut().unwrap(), |port| format!("{api}:{port}").parse());
            (endpoint.api, endpoint.admin) = (any_port(8397).unwrap(), any_port(8398).unwrap());
            // As OpenSSL prints one.
            endpoint.tls = Some(TlsConfig { certificate, key, client_ca, revoked: vec!["serial=08E1".into()] });
        });
        _ = if passes { mesh.succeed(CHECK, "") } else { mesh.fail(CHECK, "", "whose --host has this machine's") };
    }
}

#[test]
fn steps_that_are_for_a_single_end_are_refused_for_a_member() {
    let mesh = Mesh::init_with_members(3);
    mesh.fail("rekey --config sender.1/config.toml", "", "member replace");
    fs::write(mesh.path("new.pub"), mesh.succeed("keygen new.key", "")).unwrap();
    let replace = "member replace sender.1 --key new.pub --address 192.0.2.9:7414";
    mesh.fail(replace, "", "--peer-address");
    mesh.succeed(&format!("{replace} --peer-address 192.0.2.9:7416"), "");
}

#[test]
fn the_status_passes_on_why_a_member_cannot_open_main() {
    let mut mesh = Mesh::init_with_members(3);
    mesh.succeed("stream --dir . add results --from receiver", "");
    mesh.start_groups();
    mesh.kill("receiver.1");
    let data = mesh.path("receiver.1/data");
    fs::rename(&data, mesh.path("away")).and_then(|()| fs::write(&data, "no folder")).unwrap();
    mesh.configure("receiver.1", |config| {
        config.endpoint.as_mut().unwrap().streams.get_mut("results").unwrap().data = Some("results".into())
    });
    mesh.spawn("receiver.1");
    let status = format!("status {}", mesh.at(&crate::groups::RECEIVERS));
    wait_until("it names the cause", || {
        String::from_utf8_lossy(&mesh.run(&status, "").stdout).contains("receiver.1 reports `stream_not_open`")
    });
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
