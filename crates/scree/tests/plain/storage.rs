//! Disks that are replaced, full, pruned or cloned.

use std::fs;
use std::io::Read;
use std::net::TcpStream;
use std::os::unix::fs::MetadataExt;
use std::process::{Command, Stdio};
use std::time::SystemTime;

use rustix::process::{Pid, Resource, Rlimit, Signal, geteuid, kill_process, prlimit};
use scree_base::NodeId;
use scree_node::Config;

use crate::mesh::{Mesh, Process, advised_order, lines, wait_until};
use crate::status::{await_segments, checkpoint_position, segments};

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
fn each_endpoint_backfills_the_empty_disk_of_the_other() {
    let mut mesh = Mesh::running();
    mesh.succeed("send", &lines(1..=3000));
    replace_disk(&mut mesh, "sender");
    mesh.succeed("send", &lines(3001..=4000));
    wait_until("the sender is backfilled", || mesh.status("sender")["only_one_copy"] == false);
    replace_disk(&mut mesh, "receiver");
    assert!(mesh.succeed("read", "") == lines(1..=4000));
}

/// A link stands in for the mount. Only that disk has the first message, and only its verified extents can vouch for
/// that.
#[test]
fn an_endpoint_starts_again_on_a_disk_that_is_mounted_late() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| stream.segment_bytes = 1 << 16);
    mesh.configure("sender", |config| config.endpoint.as_mut().unwrap().stream.keep_bytes = Some(1 << 16));
    mesh.start_all();
    mesh.succeed("send", "first\n");
    mesh.kill("receiver");
    let [data, disk, mount_point, link] = ["data", "disk", "point", "link"].map(|it| mesh.path("receiver").join(it));
    let mount = |folder| std::os::unix::fs::symlink(folder, &link).and_then(|()| fs::rename(&link, &data)).unwrap();
    fs::rename(&data, &disk).and_then(|()| fs::create_dir(&mount_point)).unwrap();
    mount(&mount_point);
    mesh.start("receiver");
    wait_until("the sender has pruned", || {
        mesh.succeed("send", &lines(1..=500));
        mesh.status("sender")["pruned_through"].as_u64() > Some(1)
    });
    mount(&disk);
    let last = mesh.status("sender")["saved_through"].as_u64().unwrap();
    mesh.succeed("send", "last\n");
    assert_eq!(mesh.succeed(&format!("read --from {}", last + 1), ""), "last\n");
    assert_eq!(mesh.run("read", "").stdout, b"first\n");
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
    assert_eq!(mesh.run("read --confirm-as scada", "").status.code(), Some(2), "no read confirms");
    assert!(mesh.succeed("read --as scada", "") == lines(1..=20_000));
    assert_eq!(mesh.status("receiver")["confirmed_through"], 0);
    mesh.succeed("confirm --as scada", "1\n20000\n");
    wait_until("the start is pruned", || !mesh.run("read", "").status.success());
    mesh.fail("read", "", "position 1 is no longer kept");
    assert_eq!(mesh.succeed("read --from 20000", ""), lines(20_000..=20_000));
}

#[test]
fn a_reader_that_takes_no_answers_keeps_no_pruned_file_open() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| (stream.segment_bytes, stream.keep_bytes) = (1 << 20, Some(32 << 20)));
    mesh.start_all();
    let long_lines = format!("{}\n", "x".repeat(1000)).repeat(30_000);
    mesh.succeed("send", &long_lines);
    let mut reader = Process(mesh.command("read --follow").stdout(Stdio::piped()).spawn().unwrap());
    reader.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    (0..2).for_each(|_| drop(mesh.succeed("send", &long_lines)));
    wait_until("those are pruned", || mesh.status("receiver")["pruned_through"].as_u64() > Some(30_000));
    let open = format!("/proc/{}/fd", mesh.process("receiver").id());
    wait_until("none is open", || {
        let mut files = fs::read_dir(&open).unwrap().filter_map(|it| fs::read_link(it.ok()?.path()).ok());
        !files.any(|file| file.to_string_lossy().ends_with(".log (deleted)"))
    });
}

/// So it looks to an end whose clock is ahead, or was behind when it wrote them.
#[test]
fn files_that_are_dated_long_ago_are_not_pruned() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| (stream.segment_bytes, stream.keep_seconds) = (1 << 14, Some(86_400)));
    mesh.start_all();
    mesh.succeed("send", &lines(1..=1000));
    for node in ["sender", "receiver"] {
        mesh.kill(node);
        mesh.start(node);
        await_segments(&mesh, node, 1);
        let backdate = |path| fs::File::open(path)?.set_modified(SystemTime::UNIX_EPOCH);
        segments(&mesh, node).into_iter().try_for_each(backdate).unwrap();
    }
    // The tending that takes a checkpoint prunes too, and is over before the next.
    for last in [1001, 1002] {
        mesh.succeed("send", &lines(last..=last));
        let is_tended = |node: &&str| checkpoint_position(&mesh, node) == Some(last.into());
        wait_until("both have a checkpoint", || ["sender", "receiver"].iter().all(is_tended));
    }
    assert!(mesh.succeed("read", "") == lines(1..=1002));
    assert_eq!(mesh.status("sender")["pruned_through"], 0);
}

#[test]
fn a_reader_whose_refusal_was_ended_is_not_refused_by_an_old_disk() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| stream.readers = vec!["scada".into()]);
    mesh.start_all();
    mesh.succeed("send", "first\n");
    wait_until("the refusal", || {
        mesh.run("confirm --as scada 99", "");
        mesh.status("sender")["refused_readers"] == 1
    });
    mesh.kill("receiver");
    let [data, backup] = ["receiver/data", "receiver/backup"].map(|name| mesh.path(name));
    mesh.copy_folder(&data, &backup);
    mesh.start("receiver");
    wait_until("the reset", || mesh.run("reset-reader scada", "").status.success());
    wait_until("the sender knows", || mesh.status("sender")["refused_readers"] == 0);
    ["sender", "receiver"].into_iter().for_each(|node| mesh.kill(node));
    fs::remove_dir_all(&data).and_then(|()| fs::rename(&backup, &data)).unwrap();
    mesh.start("receiver");
    mesh.fail("reset-reader scada", "", "has yet to catch up");
    let read = mesh.command("read --as scada").stdout(Stdio::piped()).spawn().unwrap();
    mesh.start("sender");
    assert_eq!(read.wait_with_output().unwrap().stdout, b"first\n");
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
    clone.fail("send", "refused\n", "has served with another anchor");
    clone.kill("sender");
    let reinstate = "reinstate --overrule --config sender/config.toml";
    clone.succeed(reinstate, "");
    clone.start("sender");
    clone.succeed("send", "second\n");
    clone.kill("sender");

    kill_process(Pid::from_child(mesh.process("sender")), Signal::CONT).unwrap();
    // Until it has heard, it may accept the message, and taking the stream back would then stop for that.
    wait_until("it has heard", || mesh.status("sender")["state"] == "stopped");
    mesh.fail("send", "forked\n", "another sender has taken over");
    assert_eq!(mesh.status("sender")["state"], "stopped");
    assert_eq!(mesh.succeed("read --allow-behind", ""), "first\nsecond\n");
    let link_address = mesh.config("sender").listen;
    wait_until("the fenced sender has left the mesh", || TcpStream::connect(link_address).is_err());
    assert_eq!(mesh.status("sender")["state"], "stopped");
    assert!(mesh.await_findings("sender", &["stopped"]).1.contains("another sender has taken over"));

    mesh.fail(reinstate, "", "another process is using this data folder");
    mesh.kill("sender");
    mesh.succeed(reinstate, "");
    mesh.start("sender");
    mesh.succeed("send", "third\n");
    assert_eq!(mesh.succeed("read", ""), "first\nsecond\nthird\n");
}

/// The clone has the anchor and no data, and the receiver has lost a file. Each sender has a route of its own.
#[test]
fn a_fenced_sender_with_the_only_copy_mends_the_loss_once_it_is_restarted() {
    let (mut mesh, mut clone) = (Mesh::init(), Mesh::init());
    let (original, spare, nowhere) = (mesh.config("sender"), clone.config("sender"), clone.config("r0").listen);
    mesh.configure("r2", |config| config.neighbours = [(NodeId::SENDER, spare.listen)].into());
    mesh.configure("sender", |config| config.neighbours = [(NodeId::relay(2), nowhere)].into());
    mesh.start_all();
    mesh.succeed("send", "first\n");
    mesh.kill("receiver");
    mesh.start("receiver");
    mesh.succeed("send", "second\n");
    await_segments(&mesh, "receiver", 1);
    kill_process(Pid::from_child(mesh.process("sender")), Signal::STOP).unwrap();
    fs::remove_dir_all(clone.path("sender/data")).unwrap();
    mesh.copy_folder(&mesh.path("sender/config.anchor"), &clone.path("sender"));
    let (listen, endpoint, neighbours) = (spare.listen, spare.endpoint, [(NodeId::relay(0), nowhere)].into());
    clone.configure("sender", |config| *config = Config { listen, endpoint, neighbours, ..original });
    segments(&mesh, "receiver").into_iter().try_for_each(fs::remove_file).unwrap();
    // On a copied anchor it would wait for the neighbour that it cannot reach.
    clone.succeed(
        &format!("install --config sender/config.toml --charter {}", mesh.path("sender/charter").display()),
        "",
    );
    clone.start("sender");
    clone.succeed("send", "third\n");
    mesh.fail("read", "", "are lost");
    clone.kill("sender");

    kill_process(Pid::from_child(mesh.process("sender")), Signal::CONT).unwrap();
    wait_until("it is fenced", || mesh.status("sender")["state"] == "stopped");
    mesh.kill("sender");
    mesh.start("sender");
    wait_until("the loss is mended", || mesh.status("receiver")["lost_messages"] == 0);
    mesh.succeed("send", "fourth\n");
    assert_eq!(mesh.succeed("read", ""), "first\nsecond\nthird\nfourth\n");
}

#[test]
fn an_empty_receiver_is_backfilled_from_an_outdated_sender_only_on_purpose() {
    let mut mesh = Mesh::running();
    mesh.succeed("send", "first\n");
    mesh.kill("sender");
    mesh.copy_folder(&mesh.path("sender"), &mesh.path("displaced"));
    mesh.start("sender");
    mesh.succeed("send", "open 18\n");
    ["sender", "receiver"].into_iter().for_each(|node| mesh.kill(node));
    ["sender", "receiver/data"].into_iter().for_each(|folder| fs::remove_dir_all(mesh.path(folder)).unwrap());
    fs::rename(mesh.path("displaced"), mesh.path("sender")).unwrap();
    ["sender", "receiver"].into_iter().for_each(|node| mesh.start(node));
    let refusal = mesh.fail("send", "close 4\n", "scree reinstate --overrule");
    mesh.fail("read", "", "both data folders have missed a part of the stream");

    mesh.kill("sender");
    mesh.succeed(&format!("{} --config sender/config.toml", advised_order(&refusal)), "");
    mesh.start("sender");
    mesh.succeed("send", "close 4\n");
    assert_eq!(mesh.succeed("read", ""), "first\nclose 4\n");
}

/// A link stands in for the mount.
#[test]
fn an_anchor_that_has_left_its_disk_is_reported() {
    let (mut mesh, disk) = (Mesh::init(), tempfile::tempdir_in("/dev/shm").unwrap());
    if disk.path().metadata().unwrap().dev() == mesh.path("").metadata().unwrap().dev() {
        return;
    }
    std::os::unix::fs::symlink(disk.path(), mesh.path("receiver/config.anchor")).unwrap();
    mesh.start_all();
    mesh.await_findings("receiver", &[]);
    fs::remove_file(mesh.path("receiver/config.anchor")).unwrap();
    assert_eq!(mesh.await_findings("receiver", &["anchor_moved"]).0, 1);
}

/// The guide's commands are run as root, and the unit runs the endpoint as a user of its own.
#[test]
fn overruling_as_root_leaves_no_file_that_the_endpoints_user_cannot_open() {
    const USER: u32 = 4321;
    if !geteuid().is_root() {
        return;
    }
    let mut mesh = Mesh::running();
    mesh.succeed("send", "first\n");
    mesh.kill("receiver");
    fs::remove_dir_all(mesh.path("receiver/data")).unwrap();
    fs::create_dir(mesh.path("receiver/data")).unwrap();
    assert!(Command::new("chown").args(["-R", &USER.to_string()]).arg(mesh.path("")).status().unwrap().success());
    mesh.succeed("reinstate --overrule --config receiver/config.toml", "");
    for file in ["data", "config.anchor"].iter().flat_map(|it| fs::read_dir(mesh.path("receiver").join(it)).unwrap()) {
        let path = file.unwrap().path();
        assert_eq!(path.metadata().unwrap().uid(), USER, "{}", path.display());
    }
}
