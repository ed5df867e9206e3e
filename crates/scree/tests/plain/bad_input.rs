//! Each mistake of an operator gets a clear error, and loses nothing.

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;

use crate::mesh::Mesh;
use crate::storage::fail_writes;

const RELAY: &str = "relay --config r0/config.toml";
const SENDER: &str = "sender --config sender/config.toml";

#[test]
fn a_broken_topology() {
    let mesh = Mesh::init();
    for (json, complaint) in [
        ("{", "is broken: EOF"),
        (r#"{"relays": 1, "links": [["sender", "r1"]]}"#, "a link names r1"),
        (r#"{"relays": 1, "links": [["r0", "r0"]]}"#, "joins r0 to itself"),
        (r#"{"relays": 1, "links": [["sender", "tarrow"]]}"#, "not a node name"),
        (r#"{"relays": 4000000000, "links": []}"#, "ports beyond 65535"),
    ] {
        fs::write(mesh.path("bad.json"), json).unwrap();
        mesh.fail("init --topology bad.json --dir other", "", complaint);
        assert!(!mesh.path("other").exists());
    }
    mesh.fail("init --topology topology.json --dir .", "", "already holds a mesh");
}

#[test]
fn a_broken_config() {
    let mesh = Mesh::init();
    mesh.fail("relay --config missing.toml", "", "cannot read the config missing.toml");
    mesh.fail("receiver --config sender/config.toml", "", "is the config of sender");
    let path = mesh.path("sender/config.toml");
    let good = fs::read_to_string(&path).unwrap();
    for (from, to, complaint) in [
        ("listen =", "listen", "line 2"),
        ("admin =", "amdin =", "unknown field `amdin`"),
        ("window_messages =", "window_mesages =", "unknown field `window_mesages`"),
        ("127.0.0.1", "127.0.0", "invalid socket address"),
        ("[neighbours]", "[neighbours]\nr3 = '127.0.0.1:1'", "does not link sender to it"),
    ] {
        fs::write(&path, good.replace(from, to)).unwrap();
        mesh.fail(SENDER, "", complaint);
        mesh.fail("check --config sender/config.toml", "", complaint);
    }
}

#[test]
fn a_wrong_key_or_charter() {
    let (mesh, other) = (Mesh::init(), Mesh::init());
    for (source, file, complaint) in [
        (mesh.path("r1/node.key"), "r0/node.key", "is not the key of r0"),
        (mesh.path("root.pub"), "r0/node.key", "should hold `scree-secret-key`"),
        (mesh.path("r1/charter"), "r0/charter", "is the charter of r1"),
        (other.path("r0/charter"), "r0/charter", "is not signed by"),
        (mesh.path("topology.json"), "r0/charter", "is not a charter"),
    ] {
        let good = fs::read(mesh.path(file)).unwrap();
        fs::write(mesh.path(file), fs::read(source).unwrap()).unwrap();
        mesh.fail(RELAY, "", complaint);
        fs::write(mesh.path(file), good).unwrap();
    }
    fs::set_permissions(mesh.path("r0/node.key"), Permissions::from_mode(0o644)).unwrap();
    mesh.fail(RELAY, "", "chmod 600");
}

#[test]
fn a_port_in_use() {
    for kind in 0..3 {
        // A child of another test holds a copy of each socket until its `exec`, so a port is not squatted twice.
        let mesh = Mesh::init();
        let config = mesh.config("sender");
        let address = [config.listen, config.endpoint().unwrap().api, config.endpoint().unwrap().admin][kind];
        let _squatter = TcpListener::bind(address).unwrap();
        mesh.fail(SENDER, "", &format!("{address}: Address already in use"));
    }
}

#[test]
fn a_second_process_on_a_data_folder() {
    let mesh = Mesh::running();
    mesh.succeed("send", "before\n");
    mesh.fail(SENDER, "", "another process is using this data folder");
    mesh.succeed("send", "after\n");
    assert_eq!(mesh.succeed("read", ""), "before\nafter\n");
}

#[test]
fn a_stranger_on_every_port() {
    let mesh = Mesh::running();
    let endpoint = mesh.config("sender").endpoint.unwrap();
    for address in [mesh.config("r0").listen, mesh.config("receiver").listen, endpoint.api, endpoint.admin] {
        let mut stranger = TcpStream::connect(address).unwrap();
        stranger.write_all(&[0xff; 1000]).unwrap();
        // Returns once the node has hung up.
        stranger.read_to_end(&mut Vec::new()).ok();
    }
    assert_eq!(mesh.get("sender", "/evidence/unknown").0, 404);
    mesh.succeed("send", "unharmed\n");
    assert_eq!(mesh.succeed("read", ""), "unharmed\n");
}

#[test]
fn a_stranger_at_a_node_whose_log_cannot_be_written() {
    let mut mesh = Mesh::running();
    for relay in ["r0", "r2"] {
        fail_writes(&mut mesh, relay, true);
        let mut stranger = TcpStream::connect(mesh.config(relay).listen).unwrap();
        stranger.write_all(&[0xff; 1000]).unwrap();
        stranger.read_to_end(&mut Vec::new()).ok();
    }
    mesh.succeed("send", "unharmed\n");
}

#[test]
fn input_that_cannot_be_sent() {
    let mut mesh = Mesh::init();
    mesh.fail("send", "line\n", "cannot reach");
    mesh.fail("read", "", "cannot reach");
    mesh.start_all();
    let longest = "x".repeat(scree_api::PAYLOAD_BYTES_MAX);
    mesh.fail("send", &format!("{longest}\n{longest}x\nlast\n"), "line 2 of the input");
    mesh.fail("send --files", "missing\n", "cannot read missing");
    assert_eq!(mesh.succeed("read", ""), longest + "\n");
}

#[test]
fn a_proof_that_does_not_hold() {
    let (mesh, other) = (Mesh::running(), Mesh::init());
    mesh.succeed("send --receipt receipt", "line\n");
    fs::copy(other.path("root.pub"), mesh.path("other.pub")).unwrap();
    mesh.fail("receipt verify --root-key other.pub receipt", "", "not valid as receipt");
    mesh.fail("evidence verify --root-key root.pub receipt", "", "not valid as evidence");
    mesh.fail("receipt verify --root-key root.pub missing", "", "cannot read missing");
}

#[test]
fn a_last_line_without_a_newline_is_sent_only_on_request() {
    let mesh = Mesh::running();
    mesh.fail("send", "open 17\nopen 1", "line 2 of the input: it has no newline");
    std::fs::write(mesh.path("order-1"), "open 1").unwrap();
    mesh.fail("send --files", "order-1", "line 1 of the input: it has no newline");
    mesh.succeed("send --unterminated", "close 4");
    assert_eq!(mesh.succeed("read", ""), "open 17\nclose 4\n");
}

#[test]
fn output_that_cannot_be_written() {
    let mesh = Mesh::init();
    for arguments in ["keygen key", "check --config r0/config.toml", "member renew", "check --config missing.toml"] {
        let full = || fs::File::create("/dev/full").unwrap();
        assert_eq!(
            mesh.command(arguments).stdout(full()).stderr(full()).status().unwrap().code(),
            Some(1),
            "{arguments}"
        );
    }
    mesh.succeed("keygen key", "");
}

#[test]
fn a_second_authority_in_the_folder_of_the_first() {
    let mesh = Mesh::init();
    mesh.succeed("access init --dir pki", "");
    fs::remove_file(mesh.path("pki/ca.key")).unwrap();
    mesh.fail("access init --dir pki", "", "is already an authority");
}

#[test]
fn the_guide_moves_the_stream_onto_a_disk_that_is_already_mounted() {
    let (mesh, guide) = (Mesh::init(), include_str!("../../../../docs/operations.md"));
    let line = guide.lines().find(|line| line.contains("mesh/sender/data")).unwrap();
    fs::create_dir_all(mesh.path("lib/sender")).unwrap();
    let line = line.replace("/var/lib/scree", "lib").replace("mesh/", "");
    assert!(
        std::process::Command::new("sh").args(["-c", &line]).current_dir(mesh.path("")).status().unwrap().success()
    );
    assert!(mesh.path("lib/sender/checkpoint.0").exists() && !mesh.path("sender/data").exists());
}
