//! What an earlier version wrote still works, and what a later one may write is refused.
//!
//! `tests/format-1` was written by the program at commit 2a2f9b6, and is never to be made afresh. Its data folders hold
//! twelve messages of the producer `old`, and two exclusions from a mesh with the root key `evidence-root.pub`.
//! `tests/format-2` was written at 96a3072. It has twelve saved messages, and the sender eight more that it has accepted.
//! `tests/format-3` was written at 5d7c667, with anchors. It has the same messages, and format 1's exclusions. The reader
//! `scada` has confirmed 8, and `rash` 4 before it was refused for claiming 99. `mark` is that of message 12.
//! `tests/format-4` has the same from cdcd9d7f, without the exclusions, and the folders of a member of each end.
//! `tests/format-5` has the same from c8e918b0, with the members' anchors too. In its `rolled-back`, `scada` had confirmed
//! eight messages as an exclusive reader. Both ends then went back to four, and lines 105 to 108 took the other positions.
//! `tests/format-6` has the same messages from 2c3666fd, with parity. Its `backup` is of another stream's receiver, with 244
//! messages, most of them in one file whose parity has a single column.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::sync::Arc;

use scree_base::{Incarnation, NodeId};
use scree_log::{Archive, Folder, Log, Origin};
use scree_mesh::account::{Ledger, Proof, Record, Tally};
use scree_mesh::{Docket, Evidence};
use scree_net::{Cookie, Preambles};

use crate::groups::{RECEIVERS, SENDERS};
use crate::mesh::{Mesh, NODES, advised_order, lines, wait_until};
use crate::status::{await_noted_as_saved, checkpoint_position, segments};
use crate::storage::replace_disk;

fn mesh_beside_old_files() -> Mesh {
    mesh_beside("format-1")
}

fn mesh_beside(format: &str) -> Mesh {
    let mesh = Mesh::init();
    copy_old_files(&mesh, format);
    mesh
}

fn copy_old_files(mesh: &Mesh, format: &str) {
    mesh.copy_folder(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(format), &mesh.path("old"));
}

fn mesh_on_old_folders(format: &str) -> Mesh {
    let mesh = mesh_beside(format);
    ["sender", "receiver"].iter().for_each(|node| put_old_folders(&mesh, node, node));
    mesh
}

/// One member of each end has the old folders, and the others have empty ones.
fn groups_on_old_folders(format: &str) -> Mesh {
    let mesh = Mesh::init_with_members(3);
    copy_old_files(&mesh, format);
    for (members, old) in [(SENDERS, "sender.member"), (RECEIVERS, "receiver.member")] {
        put_old_folders(&mesh, old, members[1]);
        [members[0], members[2]].iter().for_each(|it| drop(fs::remove_dir_all(mesh.path(it).join("data"))));
        for member in members {
            mesh.configure(member, |it| {
                it.endpoint.as_mut().unwrap().stream.readers = vec!["scada".into(), "rash".into()]
            });
        }
    }
    mesh
}

fn put_old_folders(mesh: &Mesh, old: &str, node: &str) {
    for (old, new) in [(format!("old/{old}"), "data"), (format!("old/{old}.anchor"), "config.anchor")] {
        if mesh.path(&old).exists() {
            fs::remove_dir_all(mesh.path(node).join(new)).ok();
            fs::rename(mesh.path(&old), mesh.path(node).join(new)).unwrap();
        }
    }
}

#[test]
fn the_refusal_to_resume_a_pruned_name_of_an_earlier_version_gives_advice_that_works() {
    let mut mesh = mesh_on_old_folders("format-1");
    mesh.configure_stream(|stream| (stream.segment_bytes, stream.keep_bytes) = (1 << 14, Some(0)));
    mesh.start_all();
    wait_until("it has pruned", || {
        mesh.succeed("send", &lines(1..=30));
        mesh.status("sender")["pruned_through"].as_u64() > Some(12)
    });
    mesh.fail("send --resume old", &lines(1..=20), "only what follows its 12 messages, under a new name");
    mesh.succeed("send", &lines(13..=20));
}

#[test]
fn the_stream_goes_on_from_the_data_folders_of_an_earlier_version() {
    let mut mesh = mesh_on_old_folders("format-1");
    mesh.start_all();
    mesh.fail("send --resume old", &lines(2..=21), "other messages");
    mesh.succeed("send --resume old", &lines(1..=20));
    mesh.succeed("send --resume old", &lines(1..=20));
    assert!(mesh.succeed("read", "") == lines(1..=20));
    replace_disk(&mut mesh, "receiver");
    assert!(mesh.succeed("read", "") == lines(1..=20));

    let exclusions: serde_json::Value = serde_json::from_str(&mesh.get("sender", "/exclusions").1).unwrap();
    assert!(exclusions.as_array().unwrap().iter().map(|exclusion| &exclusion["relay"]).eq(["r0", "r1"]));
    let evidence = mesh.get_bytes("sender", exclusions[0]["evidence"].as_str().unwrap());
    assert_eq!(evidence, (200, fs::read(mesh.path("old/evidence")).unwrap()));
}

/// That version would serve the files that this one hides, and overlook those that it sets aside.
#[test]
fn a_folder_of_format_2_is_carried_on_and_marked_so_that_its_version_refuses_it() {
    let mut mesh = mesh_on_old_folders("format-2");
    mesh.start_all();
    assert!(mesh.succeed("read", "") == lines(1..=20));
    mesh.succeed("send --resume old", &lines(1..=30));
    for node in ["receiver", "sender"] {
        assert!(mesh.path(node).join("data/format-7").exists());
    }
    replace_disk(&mut mesh, "receiver");
    assert!(mesh.succeed("read", "") == lines(1..=30));
}

#[test]
fn folders_of_format_3_open_whole_and_outlast_the_loss_of_either() {
    let mesh = open_whole("format-3");
    let exclusions: Vec<serde_json::Value> = serde_json::from_str(&mesh.get("sender", "/exclusions").1).unwrap();
    assert!(exclusions.iter().map(|exclusion| &exclusion["relay"]).eq(["r0", "r1"]));
    lose_either(mesh);
}

#[test]
fn so_do_those_of_formats_4_to_6() {
    for mesh in ["format-4", "format-5", "format-6"].into_iter().map(open_whole) {
        for mark in ["data/format-7", "config.anchor/format-7"] {
            assert!(["sender", "receiver"].iter().all(|node| mesh.path(node).join(mark).exists()));
        }
        lose_either(mesh);
    }
}

#[test]
fn so_do_those_of_members_of_formats_5_and_6() {
    ["format-5", "format-6"].into_iter().map(groups_on_old_folders).for_each(open_members_whole);
}

fn open_members_whole(mut mesh: Mesh) {
    mesh.start_groups();
    let mark = fs::read_to_string(mesh.path("old/mark.member")).unwrap();
    mesh.succeed("send --resume old", &lines(1..=12));
    wait_until("the accepted ones are saved", || mesh.run("read", "").stdout == lines(1..=20).as_bytes());
    assert!(mesh.succeed(&format!("read --as scada --after {mark}"), "") == lines(13..=20));
    mesh.fail("read --as rash", "", "claimed position 99");
    assert_eq!(mesh.status(mesh.await_whole(RECEIVERS)[0])["confirmed_through"], 4);
    mesh.succeed("send --resume old", &lines(1..=30));
    for member in [SENDERS[1], RECEIVERS[1]] {
        assert!(mesh.status(member)["refilled_bytes"] == 0 && mesh.path(member).join("data/format-7").exists());
    }
}

#[test]
fn a_rollback_of_format_5_still_refuses_its_readers_and_one_reset_is_enough() {
    let lone = mesh_on_old_folders("format-5/rolled-back");
    lone.configure_stream(|stream| stream.readers = vec!["scada".into(), "rash".into()]);
    let groups = groups_on_old_folders("format-5/rolled-back");
    for (mut mesh, is_lone) in [(lone, true), (groups, false)] {
        if is_lone {
            mesh.start_all()
        } else {
            mesh.start_groups()
        }
        assert!(mesh.succeed("read", "") == lines(1..=4) + &lines(105..=108));
        mesh.fail("read --from 7", "", "rolled back");
        mesh.fail("read --as scada --exclusive --marks --exec cat", "", "rolled back");
        // That group has also lost most of its members, which is a second reason.
        if is_lone {
            mesh.succeed("reset-reader scada", "");
            fs::write(mesh.path("act"), "tee printed | stdbuf -oL cut -f1").unwrap();
            mesh.succeed("read --as scada --exclusive --marks --exec sh act", "");
            let printed = fs::read_to_string(mesh.path("printed")).unwrap();
            assert!(printed.lines().map(|line| &line[..2]).eq(["5:", "6:", "7:", "8:"]), "{printed}");
        }
    }
}

#[test]
fn the_folders_of_each_earlier_format_get_parity() {
    for format in 1..=5 {
        let mut mesh = mesh_on_old_folders(&format!("format-{format}"));
        mesh.start("receiver");
        let is_covered = |status: serde_json::Value| status["log_bytes"] != 0 && status["bytes_without_parity"] == 0;
        wait_until("all has parity", || is_covered(mesh.status("receiver")));
        let oldest = segments(&mesh, "receiver").into_iter().min().unwrap();
        fs::OpenOptions::new().write(true).open(oldest).unwrap().write_all(&[0; 4096]).unwrap();
        assert!(mesh.succeed("read --allow-behind", "") == lines(1..=12));
        wait_until("the file is mended", || mesh.status("receiver")["mended_files"] == 1);
    }
}

#[test]
fn a_backup_of_format_6_is_whole_and_its_parity_mends_it_and_is_then_widened() {
    let mut mesh = mesh_beside("format-6");
    assert!(mesh.succeed("backup --verify old/backup", "").contains("whole at positions 1 to 244"));
    let names = scree_node::folder::list(&mesh.path("old/backup/data")).unwrap();
    let [log, parity] = [".log", ".parity"].map(|suffix| names.iter().find(|name| name.ends_with(suffix)).unwrap());
    let mut file = fs::OpenOptions::new().write(true).open(mesh.path("old/backup/data").join(log)).unwrap();
    file.write_all(&[0; 8192]).unwrap();
    mesh.fail("backup --verify old/backup", "", "Its parity still makes up for that");

    put_old_folders(&mesh, "backup/data", "receiver");
    let size = |mesh: &Mesh| mesh.path("receiver/data").join(parity).metadata().unwrap().len();
    let narrow = size(&mesh);
    mesh.start("receiver");
    assert!(mesh.succeed("read --allow-behind", "") == lines(1..=244));
    mesh.succeed(&format!("scan {}", mesh.at(&["receiver"])), "");
    wait_until("it is mended and widened", || mesh.status("receiver")["mended_files"] == 1 && size(&mesh) > narrow);
}

/// Both ends lack messages 5 to 8.
#[test]
fn old_files_before_a_gap_are_unproven_until_an_operator_vouches_for_them() {
    let mut mesh = mesh_on_old_folders("format-2");
    for file in ["sender", "receiver"].iter().flat_map(|node| segments(&mesh, node)) {
        if file.to_str().unwrap().contains("/00000000000000000005-") {
            fs::remove_file(file).unwrap();
        }
    }
    mesh.start_all();
    mesh.fail("read", "", "positions 1 to 4 are unproven");
    let at = mesh.at(&["receiver"]);
    wait_until("the status names the command", || {
        String::from_utf8(mesh.run(&format!("status {at}"), "").stdout).unwrap().contains("scree vouch")
    });
    mesh.fail(&format!("vouch {at} 2 4"), "", "no unproven files lie wholly within");
    assert!(mesh.succeed(&format!("vouch {at} 1 4"), "").contains("positions 1 to 4 count"));
    wait_until("the sender has them too", || mesh.status("sender")["unproven"] == serde_json::json!([]));
    mesh.kill("receiver");
    mesh.start("receiver");
    let read = mesh.run("read", "");
    assert!(
        read.stdout == lines(1..=4).as_bytes() && String::from_utf8(read.stderr).unwrap().contains("5 to 8 were saved")
    );
}

/// Its ring has the eight that were only accepted.
#[test]
fn a_senders_anchor_of_formats_4_to_6_outlasts_its_data_folder() {
    ["format-4", "format-5", "format-6"].into_iter().map(mesh_on_old_folders).for_each(lose_senders_data);
}

fn lose_senders_data(mut mesh: Mesh) {
    fs::remove_dir_all(mesh.path("sender/data")).and_then(|()| fs::create_dir(mesh.path("sender/data"))).unwrap();
    ["r0", "r1", "receiver", "sender"].into_iter().for_each(|node| mesh.start(node));
    assert!(mesh.succeed("read", "") == lines(1..=20));
}

fn open_whole(format: &str) -> Mesh {
    let mut mesh = mesh_on_old_folders(format);
    mesh.configure_stream(|stream| stream.readers = vec!["scada".into(), "rash".into()]);
    mesh.start_all();
    let mark = fs::read_to_string(mesh.path("old/mark")).unwrap();
    assert!(mesh.succeed(&format!("read --as scada --after {mark}"), "") == lines(13..=20));
    assert_eq!(mesh.status("receiver")["confirmed_through"], 4);
    mesh.succeed("send --resume old", &lines(1..=30));
    assert!(["sender", "receiver"].iter().all(|node| mesh.status(node)["refilled_bytes"] == 0));
    mesh
}

fn lose_either(mut mesh: Mesh) {
    for node in ["receiver", "sender"] {
        mesh.fail("read --as rash", "", "claimed position 99");
        replace_disk(&mut mesh, node);
        wait_until("it is backfilled", || mesh.status(node)["only_one_copy"] == false);
        assert!(mesh.succeed("read", "") == lines(1..=30));
    }
}

/// Its last eight messages were saved after its time, and both ends have since lost all twenty.
#[test]
fn going_back_to_a_senders_folder_of_format_2_cuts_nothing() {
    let (mut mesh, ends) = (mesh_on_old_folders("format-2"), ["sender", "receiver"]);
    mesh.copy_folder(&mesh.path("sender/data"), &mesh.path("first"));
    mesh.start_all();
    assert!(mesh.succeed("read", "") == lines(1..=20));
    wait_until("both have a checkpoint", || ends.map(|node| checkpoint_position(&mesh, node)) == [Some(20); 2]);
    for node in ends {
        mesh.kill(node);
        let files = fs::read_dir(mesh.path(node).join("data")).unwrap().map(|file| file.unwrap().path());
        let segments = files.filter(|path| path.extension().is_some_and(|it| it == "log" || it == "open"));
        segments.for_each(|path| fs::remove_file(path).unwrap());
    }
    ends.into_iter().for_each(|node| mesh.start(node));
    mesh.succeed("send", &lines(21..=21));
    mesh.fail("read", "", "are lost");

    mesh.kill("sender");
    fs::remove_dir_all(mesh.path("sender/data")).unwrap();
    fs::rename(mesh.path("first"), mesh.path("sender/data")).unwrap();
    mesh.start("sender");
    let refusal = mesh.fail("send", "next\n", "too long ago to tell");
    wait_until("the receiver has heard of the stop", || {
        mesh.get("receiver", "/status").1.contains(advised_order(&refusal))
    });
    mesh.kill("receiver");
    mesh.succeed(&format!("{} --config receiver/config.toml", advised_order(&refusal)), "");
    mesh.start("receiver");
    wait_until("the loss is mended", || mesh.run("read", "").stdout == lines(1..=21).as_bytes());
}

/// The way back to that version is a pair of backups, and the anchors remember the first attempt.
#[test]
fn a_second_upgrade_goes_on_from_the_folders_of_before_the_first_after_an_overrule() {
    let mut mesh = mesh_beside("format-2");
    for is_rollback in [false, true] {
        for node in ["sender", "receiver"] {
            fs::remove_dir_all(mesh.path(node).join("data")).unwrap();
            mesh.copy_folder(&mesh.path("old").join(node), &mesh.path(node).join("data"));
        }
        mesh.start_all();
        if is_rollback {
            let refusal =
                mesh.fail("send --resume old", &lines(1..=30), "both data folders have missed a part of the stream");
            mesh.kill("sender");
            mesh.succeed(&format!("{} --config sender/config.toml", advised_order(&refusal)), "");
            mesh.start("sender");
        }
        mesh.succeed("send --resume old", &lines(1..=30));
        await_noted_as_saved(&mesh, 30);
        NODES.into_iter().for_each(|node| mesh.kill(node));
    }
}

#[test]
fn check_refuses_a_second_upgrade_beside_the_anchor_of_the_first() {
    let mut mesh = mesh_beside("format-2");
    mesh.start_all();
    mesh.succeed("send", "given up\n");
    NODES.into_iter().for_each(|node| mesh.kill(node));
    for node in ["sender", "receiver"] {
        let (data, check) = (mesh.path(node).join("data"), format!("check --config {node}/config.toml"));
        fs::remove_dir_all(&data).unwrap();
        mesh.copy_folder(&mesh.path("old").join(node), &data);
        mesh.succeed(&check, "");
        let _earlier_program = Folder::lock(&data).unwrap();
        mesh.fail(&check, "", "is left from an upgrade that was taken back");
        fs::remove_dir_all(mesh.path(node).join("config.anchor")).unwrap();
        mesh.succeed(&check, "");
    }
}

#[test]
fn check_refuses_a_members_second_upgrade_beside_the_anchor_of_the_first() {
    let mut mesh = Mesh::running_groups();
    mesh.succeed("send", "given up\n");
    for (node, label) in [("sender", "sent"), ("receiver", "received")] {
        let [data, anchor] = ["data", "config.anchor"].map(|name| mesh.path(node).join(name));
        let check = format!("check --config {node}/config.toml");
        wait_until("it has an anchor", || anchor.join(label).exists());
        mesh.succeed(&check, "");
        mesh.kill(node);
        fs::remove_dir_all(&data).unwrap();
        mesh.copy_folder(&Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/format-4/{node}.member")), &data);
        fs::write(data.join("format-4"), "").unwrap();
        mesh.succeed(&check, "");
        let _earlier_program = Folder::lock(&data).unwrap();
        mesh.fail(&check, "", "is left from an upgrade that was taken back");
        fs::remove_dir_all(anchor).unwrap();
        mesh.succeed(&check, "");
    }
}

#[test]
fn so_do_check_and_the_start_once_the_earlier_program_has_stopped() {
    let mut mesh = Mesh::running_groups();
    let [data, backup, anchor] = ["data", "backup", "config.anchor"].map(|name| mesh.path("sender").join(name));
    let run_and_stop = |mesh: &mut Mesh| {
        mesh.succeed("send", "line\n");
        mesh.await_whole(SENDERS);
        SENDERS.into_iter().for_each(|member| mesh.kill(member));
        fs::remove_file(data.join("format-7")).unwrap();
        fs::write(data.join("format-4"), "").unwrap();
    };
    run_and_stop(&mut mesh);
    fs::remove_dir_all(&anchor).unwrap();
    mesh.copy_folder(&data, &backup);
    // This run is the upgrade to the anchor, and the one after going back to the folder.
    SENDERS.into_iter().for_each(|member| mesh.start(member));
    run_and_stop(&mut mesh);
    for command in ["check", "sender"] {
        mesh.fail(&format!("{command} --config sender/config.toml"), "", "is left from an upgrade that was taken back");
    }
    fs::remove_dir_all(&data).unwrap();
    fs::rename(backup, &data).unwrap();
    mesh.succeed("check --config sender/config.toml", "");
}

#[test]
fn a_member_that_was_upgraded_on_an_old_backup_takes_a_newer_one() {
    let mut mesh = Mesh::running_groups();
    let [data, older, newer, anchor] =
        ["data", "older", "newer", "config.anchor"].map(|it| mesh.path("sender").join(it));
    let run_and_stop = |mesh: &mut Mesh| {
        mesh.succeed("send", "line\n");
        mesh.await_whole(SENDERS);
        SENDERS.into_iter().for_each(|member| mesh.kill(member));
    };
    let put_back = |backup| {
        fs::remove_dir_all(&data).and_then(|()| fs::rename(backup, &data)).unwrap();
        fs::rename(data.join("format-7"), data.join("format-4")).unwrap();
    };
    for backup in [&older, &newer] {
        run_and_stop(&mut mesh);
        mesh.copy_folder(&data, backup);
        if backup == &newer {
            fs::remove_dir_all(&anchor).unwrap();
            put_back(&older);
        }
        SENDERS.into_iter().for_each(|member| mesh.start(member));
    }
    run_and_stop(&mut mesh);
    put_back(&newer);
    mesh.succeed("check --config sender/config.toml", "");
    SENDERS.into_iter().for_each(|member| mesh.start(member));
    run_and_stop(&mut mesh);
}

/// Its eight messages are one commit, so nothing in it says whose it is. The stream may have gone on without them.
#[test]
fn an_earlier_senders_file_in_the_receivers_folder_is_output_only_once_a_sender_has_agreed() {
    let mut mesh = mesh_on_old_folders("format-2");
    mesh.copy_folder(&mesh.path("sender/data/8b0512ac8eacba70.open"), &mesh.path("receiver/data"));
    for _ in 0..2 {
        mesh.start("receiver");
        wait_until("it has tended its log", || mesh.status("receiver")["log_bytes"] != 0);
        assert!(mesh.succeed("read --allow-behind", "") == lines(1..=12), "unsaved messages were output");
        mesh.kill("receiver");
    }
    mesh.start_all();
    assert!(mesh.succeed("read", "") == lines(1..=20));
}

#[test]
fn the_files_of_an_earlier_version_show_their_origin_if_they_have_two_commits() {
    let mesh = mesh_beside_old_files();
    for (node, origin) in [("sender", Origin::Tentative), ("receiver", Origin::Final)] {
        let log = Log::open(Arc::new(Folder::lock(&mesh.path("old").join(node)).unwrap()), 0, [0; 32]).unwrap();
        assert_eq!(Vec::from_iter(log.written().into_keys().map(|writer| log.origin(writer, 0))), [origin; 3]);
    }
}

#[test]
fn exclusions_and_their_evidence_outlast_a_single_senders_disk() {
    let mut mesh = mesh_on_old_folders("format-1");
    mesh.start_all();
    let list = mesh.get("sender", "/exclusions").1;
    let path = serde_json::from_str::<serde_json::Value>(&list).unwrap()[0]["evidence"].as_str().unwrap().to_owned();
    let check = |mesh: &Mesh| {
        assert_eq!(mesh.get("sender", "/exclusions").1, list);
        assert!(mesh.get_bytes("sender", &path) == (200, fs::read(mesh.path("old/evidence")).unwrap()));
    };
    mesh.await_ok(&["sender"]);
    replace_disk(&mut mesh, "sender");
    check(&mesh);
    (0..2).for_each(|copy| fs::remove_file(mesh.path(&format!("sender/data/exclusions.{copy}"))).unwrap());
    check(&mesh);
}

/// Gives the sender a case against that relay, and returns the path of its evidence and what that must be.
fn convict(mesh: &Mesh, relay: &str) -> (String, Vec<u8>) {
    let scree_net::Identity { charter, key, .. } = mesh.config(relay).identity().unwrap();
    let honest = Ledger::new(charter.node, Incarnation::draw(&mut rand::rng())).record(*charter.signer());
    let record = key.sign(Record { taken: Tally { count: 1, ..Tally::EMPTY }, ..honest });
    let accused = charter.certificate(charter.node).unwrap().clone();
    let evidence = Evidence { accused, proof: Proof::Record(record.into()) };
    let exclusion = Docket::default().sentence(&evidence.verify(charter.signer()).unwrap(), 1000).unwrap();
    let folder = Arc::new(Folder::lock(&mesh.path("sender/data")).unwrap());
    let mut archive = Archive::open(folder, "exclusions", |_, _| Ok(())).unwrap();
    archive.append(&[scree_base::encode(&(exclusion, &evidence))]).unwrap();
    (format!("/evidence/{}", exclusion.id()), evidence.to_bytes())
}

#[test]
fn they_outlast_its_whole_machine_too() {
    let mut mesh = Mesh::init();
    let (path, evidence) = convict(&mesh, "r0");
    mesh.start_all();
    let list = mesh.get("sender", "/exclusions").1;
    wait_until("the receiver has a copy", || mesh.get("receiver", "/exclusions").1 == list);
    mesh.succeed("send", "from the old machine\n");
    mesh.kill("sender");
    ["data", "config.anchor"].iter().for_each(|it| fs::remove_dir_all(mesh.path("sender").join(it)).unwrap());
    mesh.succeed("reinstate --overrule --config sender/config.toml", "");
    mesh.start("sender");
    mesh.succeed("send", "from the new machine\n");
    wait_until("the exclusions are back", || mesh.get("sender", "/exclusions").1 == list);
    assert!(mesh.get_bytes("sender", &path) == (200, evidence));
}

/// The machine goes at the very moment at which the status or the drain lets it.
#[test]
fn so_do_those_that_it_has_listed_once_the_status_or_a_drain_has_succeeded() {
    for drains in [false, true] {
        let mut mesh = Mesh::init();
        let (path, evidence) = convict(&mesh, "r0");
        mesh.start("sender");
        assert!(mesh.get_bytes("sender", &path) == (200, evidence.clone()));
        assert!(mesh.get("sender", "/status").1.contains("evidence_uncopied"));
        ["r0", "r1", "r2", "r3", "receiver"].into_iter().for_each(|node| mesh.start(node));
        match drains {
            true => mesh.succeed(&format!("drain --at {}", mesh.config("sender").endpoint.unwrap().admin), ""),
            false => mesh.await_ok(&["sender"]),
        };
        ["sender", "receiver"].into_iter().for_each(|node| mesh.kill(node));
        mesh.start("receiver");
        assert!(mesh.get_bytes("receiver", &path) == (200, evidence), "the evidence is lost");
    }
}

/// See `journal/bugs/evidence-goes-with-the-senders-disk.md`.
#[test]
#[should_panic(expected = "the evidence is lost")]
fn and_those_that_it_has_listed_while_the_receiver_was_away() {
    let mut mesh = Mesh::init();
    let (path, evidence) = convict(&mesh, "r0");
    ["r0", "r1", "r2", "r3", "sender"].into_iter().for_each(|node| mesh.start(node));
    let is_listed = mesh.get_bytes("sender", &path).0 == 200;
    mesh.kill("sender");
    mesh.start("receiver");
    assert!(!is_listed || mesh.get_bytes("receiver", &path) == (200, evidence), "the evidence is lost");
}

#[test]
fn every_member_of_the_receiver_has_the_evidence_of_a_group() {
    let mut mesh = Mesh::init_with_members(3);
    let (path, evidence) = convict(&mesh, "r0");
    mesh.start_groups();
    let has_it = |member: &&str| mesh.get_bytes(member, &path).1 == evidence;
    wait_until("all have it", || crate::groups::RECEIVERS.iter().all(has_it));
}

#[test]
fn exclusions_are_listed_from_every_volume() {
    let mut mesh = mesh_beside_old_files();
    for volume in ["exclusions", "exclusions-2", "exclusions-3"] {
        fs::copy(mesh.path("old/sender/exclusions.0"), mesh.path(&format!("sender/data/{volume}.0"))).unwrap();
    }
    mesh.start("sender");
    let exclusions: Vec<serde_json::Value> = serde_json::from_str(&mesh.get("sender", "/exclusions").1).unwrap();
    assert_eq!(exclusions.len(), 6);
}

#[test]
fn the_receipts_evidence_and_charters_of_an_earlier_version_hold() {
    let mesh = mesh_beside_old_files();
    let receipt = mesh.succeed("receipt verify --root-key old/root.pub --charter old/charter old/receipt", "");
    assert_eq!(receipt, "position 12\n");
    assert!(mesh.succeed("evidence verify --root-key old/evidence-root.pub old/evidence", "").starts_with("r0"));
}

#[test]
fn the_files_of_a_later_version_are_refused() {
    let mesh = Mesh::init();
    fs::write(mesh.path("sender/data/format-8"), "").unwrap();
    let refuse = |command| {
        let complaint = "has format-8, and this version reads only up to format-7";
        drop(mesh.fail(&format!("{command} --config sender/config.toml"), "", complaint))
    };
    ["sender", "check", "reinstate --overrule"].into_iter().for_each(refuse);
    fs::create_dir_all(mesh.path("sender/config.anchor")).unwrap();
    fs::rename(mesh.path("sender/data/format-8"), mesh.path("sender/config.anchor/format-8")).unwrap();
    ["sender", "check"].into_iter().for_each(refuse);
    let mut charter = fs::read(mesh.path("r0/charter")).unwrap();
    charter[..15].copy_from_slice(b"scree charter 2");
    fs::write(mesh.path("r0/charter"), charter).unwrap();
    mesh.fail("relay --config r0/config.toml", "", "not a charter that this version can read");
}

#[test]
fn evidence_of_a_later_version_is_refused() {
    let mesh = mesh_beside_old_files();
    let mut evidence = fs::read(mesh.path("old/evidence")).unwrap();
    evidence[..16].copy_from_slice(b"scree evidence 2");
    fs::write(mesh.path("evidence"), evidence).unwrap();
    mesh.fail("evidence verify --root-key old/evidence-root.pub evidence", "", "not valid as evidence");
}

#[test]
fn a_call_from_a_later_version_is_refused_and_both_versions_are_named() {
    let mut mesh = Mesh::init();
    mesh.start("r0");
    let mut preamble =
        Preambles::new(mesh.config("r1").identity().unwrap()).write(NodeId::relay(0), Cookie::draw()).unwrap();
    preamble[b"\0scree\0".len()] += 1;
    let (mut call, mut answer) = (TcpStream::connect(mesh.config("r0").listen).unwrap(), Vec::new());
    call.write_all(&preamble).and_then(|()| call.read_to_end(&mut answer)).unwrap();
    assert_eq!(answer, b"");
    wait_until("it says why", || mesh.log("r0").contains("version 5 of the link protocol, and this node version 4"));
}
