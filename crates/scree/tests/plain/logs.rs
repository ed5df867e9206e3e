//! A node's standard error.

use std::io::Write;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use crate::clients::ready_mesh;
use crate::mesh::{Mesh, Process, wait_until};

/// Its standard error takes not another byte, for as long as the stream lives.
fn start_with_full_log(mesh: &Mesh, arguments: &str) -> (Process, UnixStream) {
    let (mut log, unread) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b"\n").is_ok() {}
    log.set_nonblocking(false).unwrap();
    (Process(mesh.command(arguments).stderr(OwnedFd::from(log)).spawn().unwrap()), unread)
}

#[test]
fn a_log_that_nobody_drains_holds_up_no_node() {
    let mut mesh = Mesh::init();
    mesh.start("r1");
    let nodes = [("relay", "r0"), ("receiver", "receiver"), ("sender", "sender")];
    let _nodes = nodes.map(|(role, node)| start_with_full_log(&mesh, &format!("{role} --config {node}/config.toml")));
    mesh.await_findings("sender", &[]);
    for (_, node) in nodes {
        TcpStream::connect(mesh.config(node).listen).unwrap().write_all(&[b'x'; 200]).unwrap();
    }
    mesh.succeed("send", "first\n");
}

#[test]
fn a_node_that_fails_ends_though_nobody_drains_its_log() {
    let (mut relay, _unread) = start_with_full_log(&Mesh::init(), "relay --config missing.toml");
    wait_until("it has ended", || relay.0.try_wait().unwrap().is_some());
}

#[test]
fn a_producers_name_forges_no_line_and_steers_no_terminal() {
    let mesh = ready_mesh();
    let send = |payload: &str| {
        std::fs::write(mesh.path("input"), payload).unwrap();
        let mut send = mesh.command("send");
        send.args(["--resume", "plant\nforged\x1b[2J\u{9b}H"]).stdin(std::fs::File::open(mesh.path("input")).unwrap());
        send.output().unwrap().status.success()
    };
    assert!(send("open\n"));
    wait_until("the conflict is logged", || !send("close\n") && mesh.log("sender").contains("forged"));
    assert!(!send("close\n"));
    let (_, words) = mesh.await_findings("sender", &["conflict"]);
    for text in [words, mesh.log("sender")] {
        assert!(!text.contains("\nforged") && !text.contains(['\x1b', '\u{9b}']), "{text:?}");
    }
}
