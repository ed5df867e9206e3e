//! `scree backup`

use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};

use crate::groups::{RECEIVERS, SENDERS};
use crate::load::Load;
use crate::mesh::{Mesh, Process, lines, wait_until};

/// Gives the last position that it has.
fn back_up(mesh: &Mesh, node: &str, folder: &str) -> u64 {
    let words = mesh.succeed(&format!("backup --config {node}/config.toml {folder}"), "");
    words.trim_end_matches(['.', '\n']).rsplit(' ').next().unwrap().parse().unwrap()
}

fn position(mesh: &Mesh, node: &str, field: &str) -> u64 {
    mesh.status(node)[field].as_u64().unwrap()
}

/// Files are sealed and pruned all the while.
#[test]
fn a_backup_under_load_is_whole_and_has_all_that_was_synced_before_it() {
    for members in [1, 3] {
        let mut mesh = Mesh::init_with_members(members);
        let nodes = [&RECEIVERS[..members], &SENDERS[..members]].concat();
        for node in &nodes {
            mesh.configure(node, |config| {
                let stream = &mut config.endpoint.as_mut().unwrap().stream;
                (stream.segment_bytes, stream.keep_bytes) = (64 << 10, Some(2 << 20));
            });
        }
        ["r0", "r1", "r2", "r3"].iter().chain(&nodes).for_each(|node| mesh.start(node));
        let load = Load::start(&mesh, "");
        wait_until("all have pruned", || nodes.iter().all(|node| position(&mesh, node, "pruned_through") > 0));
        for (round, node) in nodes.iter().cycle().take(12).enumerate() {
            let saved = position(&mesh, node, "saved_through");
            assert!(back_up(&mesh, node, &format!("backup-{round}")) >= saved, "{node}");
            load.flows();
        }
    }
}

/// Each confirmation is a note between two batches.
#[test]
fn so_is_that_of_a_member_while_a_named_reader_confirms() {
    let mut mesh = Mesh::init_with_members(3);
    for node in RECEIVERS {
        mesh.configure(node, |config| config.endpoint.as_mut().unwrap().stream.readers = vec!["scada".into()]);
    }
    mesh.start_groups();
    let load = Load::start(&mesh, "");
    let _reader = Process::start(&mesh, "read --as scada --marks --follow --exec sed -u s/[[:space:]].*//");
    let confirmed = || RECEIVERS.iter().filter_map(|node| mesh.status(node)["confirmed_through"].as_u64()).max();
    for (round, node) in RECEIVERS.iter().cycle().take(6).enumerate() {
        let before = confirmed();
        wait_until("it confirms", || confirmed() > before);
        let saved = position(&mesh, node, "saved_through");
        assert!(back_up(&mesh, node, "backup") >= saved, "{round}");
        fs::remove_dir_all(mesh.path("backup")).unwrap();
        load.flows();
    }
}

#[test]
fn the_backup_of_a_member_that_has_lost_touch_fails_and_can_be_restored() {
    let mut mesh = Mesh::running_groups();
    mesh.succeed("send", &lines(1..=10));
    let [leader, follower, alone] = mesh.await_whole(RECEIVERS);
    wait_until("it has them all", || position(&mesh, alone, "synced_through") == 10);
    [leader, follower].into_iter().for_each(|node| mesh.kill(node));
    wait_until("it knows", || mesh.status(alone)["group"]["leader"].is_null());
    mesh.fail(&format!("backup --config {alone}/config.toml backup"), "", "not keeping up with its group");
    assert!(mesh.succeed("backup --verify backup", "").contains("whole at positions 1 to 10"));
}

/// The other end has lost its disks, so every message must come from the backup.
#[test]
fn one_backup_of_either_end_gives_back_the_stream() {
    for (members, node) in [(1, "sender"), (1, "receiver"), (3, "sender.1"), (3, "receiver.2")] {
        let mut mesh = Mesh::init_with_members(members);
        let nodes = [&RECEIVERS[..members], &SENDERS[..members]].concat();
        ["r0", "r1", "r2", "r3"].iter().chain(&nodes).for_each(|node| mesh.start(node));
        mesh.succeed("send", &lines(1..=3000));
        mesh.await_ok(&SENDERS[..members]);
        wait_until("it has them all", || position(&mesh, node, "synced_through") == 3000);
        assert_eq!(back_up(&mesh, node, "backup"), 3000);
        assert_eq!(mesh.path("backup").metadata().unwrap().permissions().mode() & 0o077, 0);
        for node in &nodes {
            mesh.kill(node);
            fs::remove_dir_all(mesh.path(node).join("data")).unwrap();
        }
        mesh.copy_folder(&mesh.path("backup/data"), &mesh.path(node).join("data"));
        nodes.iter().for_each(|node| mesh.start(node));
        assert!(mesh.succeed("read", "") == lines(1..=3000), "{node}");
    }
}

#[test]
fn a_backup_that_is_damaged_changed_or_unfinished_fails_its_check() {
    let mut mesh = Mesh::init_with_members(1);
    mesh.start_all();
    // A file ends only between two commits.
    (0..6).for_each(|part| drop(mesh.succeed("send", &lines(500 * part + 1..=500 * (part + 1)))));
    let has_parity = |name: &String| name.starts_with(&format!("{:020}", 1)) && name.ends_with(".parity");
    wait_until("a file is sealed", || {
        scree_node::folder::list(&mesh.path("receiver/data")).unwrap().iter().any(has_parity)
    });
    back_up(&mesh, "receiver", "backup");
    mesh.fail("backup --config receiver/config.toml backup", "", "not empty");
    mesh.fail("backup --config receiver/config.toml receiver/data/backup", "", "outside the data folder");

    let mut names = scree_node::folder::list(&mesh.path("backup/data")).unwrap();
    names.sort();
    let oldest = &format!("data/{}", names.iter().find(|name| name.ends_with(".log")).unwrap());
    type Harm = fn(&std::path::Path);
    let rot: Harm = |path| fs::File::options().write(true).open(path).unwrap().write_all_at(b"rot", 60).unwrap();
    let wipe: Harm = |path| fs::write(path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    let (remove, add): (Harm, Harm) = (|path| fs::remove_file(path).unwrap(), |path| fs::write(path, "").unwrap());
    for (name, harm, complaint) in [
        (oldest.as_str(), rot, "has rotted"),
        (oldest, wipe, "lacks positions 1 to"),
        (oldest, remove, "is missing"),
        ("data/checkpoint.0", rot, "has changed"),
        ("data/stray", add, "has been added"),
        ("manifest.json", remove, "gets at its end"),
    ] {
        fs::remove_dir_all(mesh.path("harmed")).ok();
        mesh.copy_folder(&mesh.path("backup"), &mesh.path("harmed"));
        harm(&mesh.path("harmed").join(name));
        mesh.fail("backup --verify harmed", "", complaint);
    }
    assert!(mesh.succeed("backup --verify backup", "").contains("whole at positions 1 to 3000"));
}

/// Its checkpoint is older than its files, as in a busy stream. A start would take the damage for a torn write.
#[test]
fn damage_after_a_backups_checkpoint_fails_its_check_even_if_the_manifest_has_no_end() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| (stream.segment_bytes, stream.parity) = (1 << 14, false));
    mesh.start_all();
    mesh.succeed("send", &lines(1..=20));
    mesh.kill("receiver");
    mesh.copy_folder(&mesh.path("receiver/data"), &mesh.path("early"));
    mesh.start("receiver");
    (1..=3).for_each(|part| drop(mesh.succeed("send", &lines(20 * part + 1..=20 * (part + 1)))));
    let is_later = |name: &String| name.ends_with(".log") && name[..20].parse::<u64>().unwrap() > 20;
    let list = |folder| scree_node::folder::list(&mesh.path(folder)).unwrap();
    wait_until("a later file is sealed", || list("receiver/data").iter().any(is_later));
    mesh.kill("receiver");
    let list = |folder| scree_node::folder::list(&mesh.path(folder)).unwrap();
    let is_small = |name: &&String| !name.ends_with(".log") && !name.ends_with(".open");
    let data = mesh.path("receiver/data");
    list("receiver/data").iter().filter(is_small).for_each(|name| fs::remove_file(data.join(name)).unwrap());
    for name in list("early").iter().filter(is_small) {
        fs::copy(mesh.path("early").join(name), data.join(name)).unwrap();
    }
    assert_eq!(back_up(&mesh, "receiver", "backup"), 80);

    let newest = list("backup/data").into_iter().filter(is_later).max().unwrap();
    let file = fs::File::options().write(true).open(mesh.path("backup/data").join(newest)).unwrap();
    file.set_len(file.metadata().unwrap().len() / 2).unwrap();
    mesh.fail("backup --verify backup", "", "of 1 to 80");
    let path = mesh.path("backup/manifest.json");
    let mut manifest: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    manifest.as_object_mut().unwrap().remove("last").unwrap();
    fs::write(path, manifest.to_string()).unwrap();
    mesh.fail("backup --verify backup", "", "lacks positions");
}

/// The kernel counts a direct read as input from the device, and one from the page cache as none.
#[test]
fn a_backup_is_checked_on_the_device_and_not_in_the_cache() {
    let mesh = Mesh::running();
    mesh.succeed("send", &lines(1..=3000));
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let backup = folder.path().join("backup");
    back_up(&mesh, "receiver", backup.to_str().unwrap());
    let script = r#""$0" backup --verify "$1" > /dev/null && sed -n 's/^read_bytes: //p' /proc/$$/io"#;
    let mut shell = std::process::Command::new("sh");
    let output = shell.args(["-c", script, env!("CARGO_BIN_EXE_scree")]).arg(&backup).output().unwrap();
    let read_bytes: u64 = String::from_utf8(output.stdout).unwrap().trim().parse().expect("it passes");
    // A file system in memory or in layers has no device of its own.
    let has_device = rustix::fs::major(std::os::unix::fs::MetadataExt::dev(&backup.metadata().unwrap())) > 0;
    assert!(read_bytes > 3_000_000 || !has_device, "{read_bytes}");
}
