//! Files as restores really leave them: read-only, another user's, or sparse.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::geteuid;

use crate::mesh::{Mesh, Process, lines, wait_until};
use crate::status::checkpoint_position;

const NOBODY: u32 = 65_534;

#[test]
fn a_folder_that_comes_back_read_only_works() {
    let mut mesh = mesh_with_a_stopped_receiver();
    let folder = mesh.path("receiver/data");
    files(&mesh, "").iter().for_each(|file| fs::set_permissions(file, Permissions::from_mode(0o444)).unwrap());
    files(&mesh, ".log").iter().filter(|_| geteuid().is_root()).for_each(|file| chown(file, Some(0), None).unwrap());
    fs::set_permissions(&folder, Permissions::from_mode(0o555)).unwrap();
    let _receiver = start_receiver(&mesh);
    assert!(mesh.succeed("read", "") == lines(1..=100));
    mesh.succeed("send", &lines(101..=110));
    crate::storage::replace_disk(&mut mesh, "sender");
    wait_until("the sender is backfilled", || mesh.status("sender")["only_one_copy"] == false);
    assert_eq!(mesh.status("sender")["lost_messages"], 0);
}

#[test]
fn a_segment_that_may_not_be_read_is_named_until_it_may() {
    let mesh = mesh_with_a_stopped_receiver();
    let segment = files(&mesh, ".log").pop().unwrap();
    fs::set_permissions(&segment, Permissions::from_mode(0o000)).unwrap();
    let _receiver = start_receiver(&mesh);
    mesh.succeed("send", &lines(101..=110));
    let (_, words) = mesh.await_findings("receiver", &["upkeep_failed"]);
    assert!(words.contains(segment.file_name().unwrap().to_str().unwrap()) && words.contains("must own"), "{words}");
    fs::set_permissions(&segment, Permissions::from_mode(0o400)).unwrap();
    mesh.await_findings("receiver", &[]);
    assert!(mesh.succeed("read", "") == lines(1..=110));
}

#[test]
fn a_reserve_that_comes_back_sparse_gets_its_room_again() {
    let mut mesh = mesh_with_a_stopped_receiver();
    let path = mesh.path("receiver/data/reserve");
    let (reserve, size) = (fs::File::options().write(true).open(&path).unwrap(), fs::metadata(&path).unwrap().len());
    reserve.set_len(0).and_then(|()| reserve.set_len(size)).unwrap();
    mesh.start("receiver");
    assert!(size > 0 && fs::metadata(&path).unwrap().blocks() * 512 >= size);
}

fn mesh_with_a_stopped_receiver() -> Mesh {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| stream.segment_bytes = 1 << 14);
    mesh.start_all();
    (0..5).for_each(|part| drop(mesh.succeed("send", &lines(20 * part + 1..=20 * part + 20))));
    wait_until("a segment is sealed", || !files(&mesh, ".log").is_empty());
    wait_until("no start needs it", || checkpoint_position(&mesh, "receiver") == Some(100));
    mesh.kill("receiver");
    if geteuid().is_root() {
        let mut give_away = Command::new("chown");
        assert!(give_away.args(["-R", &NOBODY.to_string()]).arg(mesh.path("receiver")).status().unwrap().success());
        chown(mesh.path(""), Some(NOBODY), None).unwrap();
    }
    mesh
}

/// Root ignores a file's mode, and so runs it as another user.
fn start_receiver(mesh: &Mesh) -> Process {
    mesh.copy_folder(env!("CARGO_BIN_EXE_scree").as_ref(), &mesh.path("scree"));
    let mut command = Command::new(mesh.path("scree"));
    command.args(["receiver", "--config", "receiver/config.toml", "--links", "tcp"]).current_dir(mesh.path(""));
    if geteuid().is_root() {
        command.uid(NOBODY).gid(NOBODY);
    }
    let mut receiver = Process(command.stderr(fs::File::create(mesh.path("receiver.log")).unwrap()).spawn().unwrap());
    wait_until("the receiver listens", || {
        assert!(receiver.0.try_wait().unwrap().is_none(), "{}", mesh.log("receiver"));
        mesh.log("receiver").contains("serving")
    });
    receiver
}

fn files(mesh: &Mesh, suffix: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(mesh.path("receiver/data")).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.to_str().unwrap().ends_with(suffix)).collect()
}
