//! Secret mounts, links, modes and ports, as a node meets them on a real host.

use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::os::unix::fs::{MetadataExt, symlink};
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::process::geteuid;

use crate::mesh::{Mesh, Process, wait_until};

const NOBODY: u32 = 65534;
const INSTALL: &str = "install --config node/config.toml --charter r0/charter --key";

/// In the mesh's folder, with the program in `$SCREE`.
fn shell(mesh: &Mesh, script: &str) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-ec", script]).current_dir(mesh.path("")).env("SCREE", env!("CARGO_BIN_EXE_scree"));
    shell
}

#[track_caller]
fn run(mesh: &Mesh, script: &str) {
    let output = shell(mesh, script).output().unwrap();
    assert!(output.status.success(), "{script}: {output:?}");
}

/// No mode binds root, so root hands the mesh to another user, with a copy of the program that this user can reach.
fn unprivileged_mesh() -> Mesh {
    let mesh = Mesh::init();
    let hand_over = format!("cp \"$SCREE\" scree; chown -R {NOBODY} .");
    run(&mesh, if geteuid().is_root() { &hand_over } else { "ln -s \"$SCREE\" scree" });
    mesh
}

fn as_owner(mesh: &Mesh, arguments: &str) -> Command {
    let mut command = shell(mesh, &format!("exec ./scree {arguments}"));
    command.stderr(std::process::Stdio::piped());
    if geteuid().is_root() {
        command.uid(NOBODY).gid(NOBODY);
    }
    command
}

fn start_as_owner(mesh: &Mesh, arguments: &str) -> Process {
    Process(as_owner(mesh, arguments).stdout(std::process::Stdio::null()).spawn().unwrap())
}

/// `node` is r0's folder on its own machine. The offline CA has enrolled `vault/next.key` for it.
fn rekeyed_mesh() -> Mesh {
    let mesh = Mesh::init();
    run(&mesh, "cp -r r0 node; mkdir vault; \"$SCREE\" keygen vault/next.key > next.pub");
    mesh.succeed("member rekey r0 --key next.pub", "");
    mesh
}

#[test]
fn a_relay_runs_from_a_secret_mount() {
    let mesh = unprivileged_mesh();
    run(&mesh, "mkdir secret; cp -r r0 secret/..data; cd secret; ln -s ..data/* .; chmod 555 . ..data");
    let share = format!("chown 0:{NOBODY} secret/..data/*; chmod 440 secret/..data/*");
    run(&mesh, if geteuid().is_root() { &share } else { "chmod 400 secret/..data/*" });
    start_as_owner(&mesh, "check --config secret/config.toml").succeed();
    let log = fs::File::create(mesh.path("r0.log")).unwrap();
    let _relay = Process(as_owner(&mesh, "relay --config secret/config.toml").stderr(log).spawn().unwrap());
    wait_until("it runs", || mesh.log("r0").contains("relaying"));
    run(&mesh, "chmod -R u+w secret");
}

#[test]
fn install_follows_symbolic_links_and_leaves_no_other_key() {
    let mesh = rekeyed_mesh();
    let next = fs::read(mesh.path("vault/next.key")).unwrap();
    run(&mesh, "mv node/node.key node/charter vault; chmod 400 vault/*; ln -s ../vault/node.key ../vault/charter node");
    symlink("vault/next.key", mesh.path("link")).unwrap();
    mesh.succeed(&format!("{INSTALL} link"), "");
    mesh.succeed("check --config node/config.toml", "");
    assert_eq!(fs::read(mesh.path("vault/node.key")).unwrap(), next);
    assert_eq!(mesh.path("vault/node.key").metadata().unwrap().mode() & 0o777, 0o400);
    assert_eq!(fs::read_dir(mesh.path("vault")).unwrap().count(), 2);
    assert!(mesh.path("node/charter").is_symlink() && !mesh.path("link").exists());
}

#[test]
fn install_changes_nothing_while_the_old_key_has_another_hard_link() {
    let mesh = rekeyed_mesh();
    run(&mesh, "ln node/node.key vault/old.key; mv vault/next.key node/node.key.new");
    mesh.fail(&format!("{INSTALL} node/node.key.new"), "", "has another hard link");
    assert!(mesh.succeed("check --config node/config.toml", "").contains("serial: 1\n"));
    fs::remove_file(mesh.path("vault/old.key")).unwrap();
    mesh.succeed(&format!("{INSTALL} node/node.key.new"), "");
    assert!(mesh.succeed("check --config node/config.toml", "").contains("serial: 2\n"));
    assert_eq!(fs::read_dir(mesh.path("node")).unwrap().count(), 4);
}

#[test]
fn install_takes_a_key_from_a_pipe() {
    let mesh = rekeyed_mesh();
    run(&mesh, &format!("cat vault/next.key | \"$SCREE\" {INSTALL} /dev/fd/0"));
    assert!(mesh.succeed("check --config node/config.toml", "").contains("serial: 2\n"));
}

#[test]
fn a_files_owner_can_replace_it_without_being_in_its_group() {
    start_as_owner(&unprivileged_mesh(), "member renew").succeed();
}

#[test]
fn no_umask_lets_others_change_what_the_commands_write() {
    let mesh = Mesh::empty("tcp");
    let found = "init --topology topology.json --dir new/mesh";
    run(&mesh, &format!("umask 0; \"$SCREE\" {found}; \"$SCREE\" access init --dir new/pki"));
    assert_eq!(shell(&mesh, "find new -perm /022").output().unwrap().stdout, b"");
    run(&mesh, "umask 777; \"$SCREE\" keygen key");
    assert_eq!(mesh.path("key").metadata().unwrap().mode() & 0o777, 0o600);
}

#[test]
fn check_finds_the_folders_that_would_stop_a_start() {
    let mesh = unprivileged_mesh();
    let (sender, give_back) = (("sender", "sender"), format!("chown {NOBODY} data/*"));
    let restored_by_root = geteuid().is_root().then_some((sender, "chown 0 data/*", &*give_back, "Permission denied"));
    for ((role, node), spoil, mend, complaint) in [
        (sender, "chmod 0 data", "chmod 700 data", "Permission denied"),
        (sender, "mv data kept; touch data", "rm data; mv kept data", "Not a directory"),
        (sender, "mv data kept; ln -s unmounted/x data", "rm data; mv kept data", "No such file"),
        (sender, "mv data kept; chmod 500 .", "chmod 700 .; mv kept data", "Permission denied"),
        (sender, "mkdir -m 0 data.anchor", "rmdir data.anchor", "Permission denied"),
        // It may hold the note of a later charter.
        (("relay", "r0"), "chmod 100 .", "chmod 700 .", "Permission denied"),
    ]
    .into_iter()
    .chain(restored_by_root)
    {
        run(&mesh, &format!("cd {node}; {spoil}"));
        start_as_owner(&mesh, &format!("check --config {node}/config.toml")).fail(complaint);
        start_as_owner(&mesh, &format!("{role} --config {node}/config.toml")).fail("scree: cannot");
        run(&mesh, &format!("cd {node}; {mend}"));
        start_as_owner(&mesh, &format!("check --config {node}/config.toml")).succeed();
    }
}

#[test]
fn check_finds_the_ports_that_would_stop_a_start_and_passes_beside_the_node() {
    let (mut mesh, check) = (Mesh::init(), |node| format!("check --config {node}/config.toml"));
    let _squatters =
        (TcpListener::bind(mesh.api("sender")).unwrap(), UdpSocket::bind(mesh.config("r1").listen).unwrap());
    for node in ["sender", "r1"] {
        mesh.fail(&check(node), "", "Address already in use");
    }
    for node in ["receiver", "r0"] {
        mesh.start(node);
        assert!(mesh.succeed(&check(node), "").contains("is in use"));
    }
    // No host has an address of this range, which is kept for documents.
    mesh.configure("r2", |config| config.listen.set_ip([203, 0, 113, 77].into()));
    mesh.fail(&check("r2"), "", "cannot listen for neighbours on 203.0.113.77");
}
