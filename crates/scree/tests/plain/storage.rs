//! Disks that are replaced, full, pruned or cloned.

use std::fs;
use std::net::TcpStream;
use std::process::Command;

use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use scree::Config;

use crate::mesh::{Mesh, lines, wait_until};

pub fn replace_disk(mesh: &mut Mesh, node: &'static str) {
    mesh.kill(node);
    fs::remove_dir_all(mesh.path(node).join("data")).unwrap();
    mesh.start(node);
}

/// Makes every write to a file fail, as a full disk does, but needs no privileges.
pub fn fail_writes(mesh: &mut Mesh, node: &str, fail: bool) {
    let limit = Rlimit { current: fail.then_some(0), maximum: None };
    prlimit(Some(Pid::from_child(mesh.process(node))), Resource::Fsize, limit).unwrap();
}

#[test]
fn each_endpoint_refills_the_empty_disk_of_the_other() {
    let mut mesh = Mesh::running();
    mesh.succeed("send", &lines(1..=3000));
    replace_disk(&mut mesh, "sender");
    mesh.succeed("send", &lines(3001..=4000));
    wait_until("the sender is refilled", || mesh.status("sender")["only_one_copy"] == false);
    replace_disk(&mut mesh, "receiver");
    assert!(mesh.succeed("read", "") == lines(1..=4000));
}

#[test]
fn two_empty_disks_do_not_start_the_stream_again() {
    let mut mesh = Mesh::running();
    mesh.succeed("send", "lost\n");
    mesh.kill("receiver");
    fs::remove_dir_all(mesh.path("receiver/data")).unwrap();
    replace_disk(&mut mesh, "sender");
    mesh.start("receiver");
    mesh.fail("send", "again\n", "the sender refused");
    mesh.fail("read", "", "the receiver refused");
    assert!(mesh.await_findings("sender", &["stopped"]).1.contains("both data folders are empty"));
}

#[test]
fn a_disk_that_takes_no_writes_saves_nothing_until_it_does_again() {
    let mut mesh = Mesh::running();
    mesh.succeed("send", "first\n");
    for (node, complaint) in [("sender", "STORAGE_FAILED"), ("receiver", "gave up")] {
        fail_writes(&mut mesh, node, true);
        mesh.fail(&format!("send --patience 2 --resume {node}"), &format!("{node}\n"), complaint);
        fail_writes(&mut mesh, node, false);
        mesh.succeed(&format!("send --resume {node}"), &format!("{node}\n"));
    }
    assert_eq!(mesh.succeed("read", ""), "first\nsender\nreceiver\n");
}

#[test]
fn only_what_a_named_reader_has_confirmed_is_pruned() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| {
        (stream.segment_bytes, stream.keep_bytes, stream.readers) = (1 << 20, Some(2 << 20), vec!["scada".into()]);
    });
    mesh.start_all();
    mesh.succeed("send", &lines(1..=20_000));
    mesh.fail("confirm --as nobody 1", "", "nobody");
    mesh.fail("read --confirm-as scada", "", "scree confirm --as scada");
    assert!(mesh.succeed("read --as scada", "") == lines(1..=20_000));
    assert_eq!(mesh.status("receiver")["confirmed_through"], 0);
    mesh.succeed("confirm --as scada", "1\n20000\n");
    wait_until("the start is pruned", || !mesh.run("read", "").status.success());
    mesh.fail("read", "", "position 1 is no longer kept");
    assert_eq!(mesh.succeed("read --from 20000", ""), lines(20_000..=20_000));
}

#[test]
fn a_sender_is_fenced_once_a_copy_of_its_disk_has_taken_over() {
    let mut mesh = Mesh::running();
    mesh.succeed("send", "first\n");
    // A second mesh lends the clone its folder and its ports.
    let (original, mut clone) = (mesh.config("sender"), Mesh::init());
    kill_process(Pid::from_child(mesh.process("sender")), Signal::STOP).unwrap();
    let spare = clone.config("sender");
    fs::remove_dir_all(clone.path("sender/data")).unwrap();
    assert!(
        Command::new("cp").arg("-r").args([mesh.path("sender/data"), clone.path("sender")]).status().unwrap().success()
    );
    clone.configure("sender", |config| *config = Config { listen: spare.listen, endpoint: spare.endpoint, ..original });
    clone.start("sender");
    clone.succeed("send", "second\n");
    clone.kill("sender");

    kill_process(Pid::from_child(mesh.process("sender")), Signal::CONT).unwrap();
    mesh.fail("send", "forked\n", "another sender has taken over");
    assert_eq!(mesh.status("sender")["state"], "stopped");
    assert_eq!(mesh.succeed("read", ""), "first\nsecond\n");
    let link_address = mesh.config("sender").listen;
    wait_until("the fenced sender has left the mesh", || TcpStream::connect(link_address).is_err());
    assert_eq!(mesh.status("sender")["state"], "stopped");
    assert!(mesh.await_findings("sender", &["stopped"]).1.contains("another sender has taken over"));

    let reinstate = "reinstate --config sender/config.toml";
    mesh.fail(reinstate, "", "another process is using this data folder");
    mesh.kill("sender");
    mesh.succeed(reinstate, "");
    mesh.fail(reinstate, "", "not the folder of a fenced sender");
    mesh.start("sender");
    mesh.succeed("send", "third\n");
    assert_eq!(mesh.succeed("read", ""), "first\nsecond\nthird\n");
}
