//! `scree backup`

use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};

use crate::groups::{RECEIVERS, SENDERS};
use crate::load::Load;
use crate::mesh::{Mesh, lines, wait_until};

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
