//! A withdrawal holds whatever files an endpoint has lost or cannot use, and keeps no healthy one from starting.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::process::Signal;
use scree_base::{NodeId, Position, encode};
use scree_mesh::fleet::tuning::SILENCE_WAIT;
use scree_mesh::fleet::{Message, Summary};
use scree_node::charter_file;
use scree_node::membership::{OfflineCa, Roster};

use crate::access::{client, guarded_mesh};
use crate::groups::{RECEIVERS, SENDERS};
use crate::membership::{enrolled_mesh, install, keygen, member};
use crate::mesh::{Mesh, NODES, PATIENCE, Process, wait_until};
use crate::publishing::{file_in, publish, publish_to_all, rekey, rotate};

/// For a mesh whose nodes run in the folders that `init` has made.
fn open_office(mesh: &Mesh) {
    fs::create_dir(mesh.path("office")).unwrap();
    ["root.key", "roster.json", "history"].iter().for_each(|it| mesh.copy_folder(&mesh.path(it), &mesh.path("office")));
}

#[test]
fn a_sender_that_has_lost_its_key_accepts_nothing_and_says_so_until_that_is_undone() {
    let mesh = enrolled_mesh("tcp");
    mesh.succeed("send", "first\n");
    keygen(&mesh, "spare");
    member(&mesh, "replace sender --key spare.pub");
    mesh.fail(&publish(&mesh, "sender", "--force"), "", "an endpoint that keeps its key");
    mesh.fail("send --patience 2", "lost\n", "");
    assert_eq!((mesh.status("sender")["synced_through"].as_u64(), mesh.get("sender", "/readyz").0), (Some(1), 503));
    assert_eq!(mesh.status("sender")["findings"][0]["reason"], "retired");

    member(&mesh, "undo --restore-keys");
    publish_to_all(&mesh, "--force");
    mesh.succeed("send", "second\n");
    assert_eq!(mesh.succeed("read", ""), "first\nsecond\n");
}

/// A lone sender's term is the same afterwards, but it has forgotten who waits for answers.
#[test]
fn a_producer_that_was_idle_through_a_withdrawal_and_its_undoing_gets_its_answers() {
    let mesh = enrolled_mesh("tcp");
    let mut producer = Process::start(&mesh, "send");
    producer.feed("first\n");
    wait_until("it is saved", || mesh.status("sender")["saved_through"] == 1);
    keygen(&mesh, "spare");
    member(&mesh, "replace sender --key spare.pub");
    mesh.fail(&publish(&mesh, "sender", "--force"), "", "an endpoint that keeps its key");
    member(&mesh, "undo --restore-keys");
    publish_to_all(&mesh, "--force");
    producer.feed("second\n");
    producer.succeed();
}

#[test]
fn an_endpoint_that_has_lost_all_record_starts_only_with_a_charter_installed() {
    let mut mesh = enrolled_mesh("tcp");
    rotate(&mesh, "sender");
    NODES.into_iter().for_each(|node| mesh.kill(node));
    for folder in ["data", "config.anchor", "published"] {
        fs::remove_dir_all(mesh.path("receiver").join(folder)).unwrap();
    }
    let overrule = "reinstate --overrule --config receiver/config.toml";
    mesh.fail(overrule, "", "has lost all record");
    // A thief at the other end would admit it without an overrule.
    for command in ["receiver", "check", "reinstate --allow-plain-clients", "reinstate --overrule"] {
        Process::start(&mesh, &format!("{command} --config receiver/config.toml")).fail("has lost all record");
    }
    mesh.succeed(&install("receiver"), "");
    mesh.succeed(overrule, "");
    mesh.start("receiver");
    assert_eq!(mesh.status("receiver")["charter_serial"], 3);
}

#[test]
fn stray_files_do_not_hide_that_an_endpoint_has_been_deployed_again() {
    let mesh = Mesh::init();
    ["data", "published"].iter().for_each(|it| fs::remove_dir_all(mesh.path("receiver").join(it)).unwrap());
    for (folder, file) in [("receiver/data", ".keep"), ("receiver/config.anchor", "README")] {
        fs::create_dir_all(mesh.path(folder)).unwrap();
        fs::write(mesh.path(folder).join(file), "").unwrap();
    }
    for command in ["check", "receiver"] {
        Process::start(&mesh, &format!("{command} --config receiver/config.toml")).fail("has lost all record");
    }
}

#[test]
fn a_bad_byte_in_a_membership_log_that_holds_no_change_bars_no_start() {
    let mut mesh = Mesh::init();
    let copy = mesh.path(&file_in(&mesh, "sender/published", "membership-"));
    fs::write(&copy, [b"X", &fs::read(&copy).unwrap()[1..]].concat()).unwrap();
    mesh.succeed("check --config sender/config.toml", "");
    mesh.start_all();
    mesh.succeed("send", "first\n");
}

/// So a full disk leaves it, since a note needs no room.
#[test]
fn an_endpoint_that_has_only_noted_a_change_fetches_it_before_it_starts() {
    let mut mesh = enrolled_mesh("tcp");
    rekey(&mesh, &["r0"]);
    publish_to_all(&mesh, "");
    mesh.kill("receiver");
    for folder in ["receiver/config.anchor", "receiver/published"] {
        fs::remove_file(mesh.path(&file_in(&mesh, folder, "membership-"))).unwrap();
    }
    mesh.start("receiver");
    assert_eq!(mesh.status("receiver")["charter_serial"], 2);
    mesh.succeed("send", "first\n");
}

#[test]
fn an_issue_that_an_earlier_version_has_since_passed_over_bars_no_start() {
    let mut mesh = enrolled_mesh("tcp");
    member(&mesh, "renew");
    publish_to_all(&mesh, "");
    NODES.into_iter().for_each(|node| mesh.kill(node));
    let note = mesh.path(&file_in(&mesh, "sender/published", "issue-"));
    // As an earlier version leaves the offline CA at serial 3.
    let mut roster = OfflineCa::open(&mesh.path("office")).unwrap().roster;
    (roster.serial, roster.lineage) = (3, Default::default());
    fs::write(mesh.path("office/roster.json"), serde_json::to_vec(&roster).unwrap()).unwrap();
    fs::remove_file(mesh.path("office/membership")).unwrap();
    member(&mesh, "restate");
    fs::copy(mesh.path("office/sender/charter"), mesh.path("sender/charter")).unwrap();
    for folder in ["sender/config.anchor", "sender/published"] {
        fs::remove_file(mesh.path(&file_in(&mesh, folder, "membership-"))).unwrap();
    }
    let check = "check --config sender/config.toml";
    mesh.fail(check, "", "without knowledge");
    let claim = file_in(&mesh, "sender/data", "charter-");
    fs::write(mesh.path(&format!("{}-3", claim.rsplit_once('-').unwrap().0)), "").unwrap();
    mesh.succeed(check, "");
    assert!(note.exists());
}

#[test]
fn an_address_for_a_link_that_has_come_and_gone_bars_no_start() {
    let mut mesh = enrolled_mesh("tcp");
    member(&mesh, "link r0 receiver");
    mesh.configure("receiver", |config| config.neighbours = [(NodeId::relay(0), mesh.config("r0").listen)].into());
    member(&mesh, "unlink r0 receiver");
    publish_to_all(&mesh, "");
    mesh.kill("receiver");
    mesh.start("receiver");
    mesh.succeed("send", "first\n");
}

#[test]
fn a_receipt_is_judged_by_the_log_wherever_the_charter_lies() {
    let mesh = enrolled_mesh("tcp");
    mesh.succeed("send --receipt old", "first\n");
    rotate(&mesh, "receiver");
    for (folder, option) in [("sender/signed", ""), ("mount", "--config sender/config.toml")] {
        fs::create_dir(mesh.path(folder)).unwrap();
        fs::copy(mesh.path("sender/charter"), mesh.path(folder).join("charter")).unwrap();
        mesh.configure("sender", |config| config.charter = mesh.path(folder).join("charter"));
        let verify = format!("receipt verify --root-key office/root.pub --charter {folder}/charter {option} old");
        mesh.fail(&verify, "", "does not list");
    }
    for folder in ["sender/config.anchor", "sender/published"] {
        fs::write(mesh.path(&file_in(&mesh, folder, "membership-")), "scree membership 1\n").unwrap();
    }
    let verify = "receipt verify --root-key office/root.pub --charter mount/charter --config sender/config.toml old";
    mesh.fail(verify, "", "cannot tell which keys count");
}

#[test]
fn a_rotation_is_finished_only_on_the_word_of_an_endpoint_that_has_the_key_on_its_disk() {
    let mut mesh = enrolled_mesh("tcp");
    rekey(&mesh, &["receiver"]);
    publish_to_all(&mesh, "");
    fs::remove_file(mesh.path(&file_in(&mesh, "receiver", "next-"))).unwrap();
    member(&mesh, "retire receiver");
    mesh.fail(&publish(&mesh, "sender", ""), "", "add --force");
    mesh.kill("receiver");
    mesh.fail(&publish(&mesh, "sender", ""), "", "has not said that it holds its next key");
    assert_eq!(mesh.status("sender")["charter_serial"], 2);
}

#[test]
fn a_bad_file_delays_no_withdrawal_and_no_revocation() {
    let mut mesh = guarded_mesh();
    open_office(&mesh);
    mesh.start_all();
    let operator = client(&mesh, "operator", "--admin");
    let serial = mesh.succeed("access issue stolen --dir pki --submit *", "")["serial ".len()..].trim().to_owned();
    let send = format!("send {}", operator.replace("operator", "stolen"));
    mesh.succeed(&send, "first\n");
    fs::write(mesh.path("pki/sender.crt"), "half written").unwrap();
    member(&mesh, "remove r0");
    publish_to_all(&mesh, &operator);

    fs::write(mesh.path("sender/charter"), "half written").unwrap();
    mesh.configure("sender", |config| config.endpoint.as_mut().unwrap().tls.as_mut().unwrap().revoked.push(serial));
    mesh.hang_up("sender", "kept its charter");
    mesh.fail(&format!("{send} --patience 1"), "second\n", "");
    wait_until("it is turned away", || mesh.log("sender").contains("is revoked"));
}

/// To open a pipe that has no writer hangs as a mount does.
#[test]
fn nor_does_an_anchor_that_hangs() {
    let mut mesh = guarded_mesh();
    open_office(&mesh);
    mesh.start_all();
    let operator = client(&mesh, "operator", "--admin");
    let serial = mesh.succeed("access issue stolen --dir pki --submit *", "")["serial ".len()..].trim().to_owned();
    let send = format!("send {}", operator.replace("operator", "stolen"));
    mesh.succeed(&send, "first\n");
    member(&mesh, "renew");
    publish_to_all(&mesh, &operator);
    let copy = mesh.path(&file_in(&mesh, "sender/config.anchor", "membership-"));
    mkfifoat(CWD, mesh.path("pipe"), Mode::RWXU).unwrap();
    fs::rename(mesh.path("pipe"), copy).unwrap();

    mesh.configure("sender", |config| config.endpoint.as_mut().unwrap().tls.as_mut().unwrap().revoked.push(serial));
    mesh.hang_up("sender", "the reload has failed in part");
    mesh.fail(&format!("{send} --patience 1"), "second\n", "");
    wait_until("it is turned away", || mesh.log("sender").contains("is revoked"));

    member(&mesh, "remove r0");
    mesh.run(&publish(&mesh, "receiver", &format!("--force --wait 0 {operator}")), "");
    wait_until("it takes that too", || mesh.log("sender").matches("took a published change").count() == 2);
}

#[test]
fn nor_does_a_mistake_elsewhere_in_the_config_that_revokes() {
    let mut mesh = guarded_mesh();
    mesh.start_all();
    let path = mesh.path("sender/config.toml");
    let sound = fs::read_to_string(&path).unwrap();
    for (name, mistake) in [("unknown", "typo = 1"), ("unfinished", "typo = \"1")] {
        let issued = mesh.succeed(&format!("access issue {name} --dir pki --submit *"), "");
        let send = format!("send --ca pki/ca.crt --cert pki/{name}.crt --key pki/{name}.key");
        mesh.succeed(&send, "first\n");
        let revoked = format!("revoked = [{:?}]", issued["serial ".len()..].trim());
        fs::write(&path, format!("{mistake}\n{}", sound.replace("revoked = []", &revoked))).unwrap();
        mesh.hang_up("sender", "kept its config");
        fs::write(&path, &sound).unwrap();
        mesh.fail(&format!("{send} --patience 1"), "second\n", "");
    }
    mesh.succeed(&format!("send {}", client(&mesh, "plant", "--submit *")), "third\n");
}

#[test]
fn an_endpoint_warns_of_a_charter_without_a_digest_until_that_is_restated() {
    let mut mesh = enrolled_mesh("tcp");
    mesh.succeed("send", "first\n");
    member(&mesh, "renew");
    // As 0.4.0 leaves the offline CA and the charter.
    let roster = OfflineCa::open(&mesh.path("office")).unwrap().roster;
    let roster = serde_json::to_vec(&Roster { lineage: Default::default(), ..roster }).unwrap();
    ["office/roster.json", "office/history/2.json"].iter().for_each(|it| fs::write(mesh.path(it), &roster).unwrap());
    fs::remove_file(mesh.path("office/membership")).unwrap();
    let charter = charter_file::read(&mesh.path("office/receiver/charter"), &mesh.path("office/root.pub")).unwrap();
    mesh.kill("receiver");
    fs::write(mesh.path("receiver/charter"), [b"scree charter 1\n", &encode(charter.signed())[..]].concat()).unwrap();
    mesh.start("receiver");
    let warns = |mesh: &Mesh| mesh.get("receiver", "/status").1.contains("membership_unproven");
    wait_until("it warns", || warns(&mesh));
    mesh.succeed("send", "second\n");

    fs::write(mesh.path("had"), mesh.get_bytes("receiver", "/membership").1).unwrap();
    member(&mesh, "restate --published had");
    publish_to_all(&mesh, "");
    wait_until("that is over", || !warns(&mesh));
}

#[test]
fn a_group_draws_no_client_until_it_has_been_admitted_and_then_also_while_the_far_end_is_away() {
    let mut mesh = Mesh::init_with_members(3);
    let drawing = |mesh: &Mesh, members: &[&str]| members.iter().filter(|it| mesh.get(it, "/leaderz").0 == 200).count();
    SENDERS.into_iter().for_each(|member| mesh.start(member));
    wait_until("one leads", || SENDERS.iter().any(|member| mesh.log(member).contains("leading")));
    assert_eq!(drawing(&mesh, &SENDERS), 0);

    ["r0", "r1", "r2", "r3"].into_iter().chain(RECEIVERS).for_each(|node| mesh.start(node));
    mesh.succeed("send", "first\n");
    let [leader, followers @ ..] = mesh.await_whole(SENDERS);
    RECEIVERS.into_iter().chain([leader]).for_each(|member| mesh.kill(member));
    wait_until("its successor draws them", || drawing(&mesh, &followers) == 1);
}

#[test]
fn a_member_whose_lasting_copy_is_damaged_or_gone_works_with_a_successor() {
    let mut mesh = Mesh::init_with_members(3);
    open_office(&mesh);
    mesh.start_groups();
    mesh.succeed("send", "first\n");
    mesh.kill("sender.2");
    fs::remove_dir_all(mesh.path("sender.2/data")).unwrap();
    member(&mesh, &format!("replace sender.2 --key {}", mesh.make_key("sender.2")));
    fs::copy(mesh.path("office/sender.2/charter"), mesh.path("sender.2/charter")).unwrap();
    mesh.run(&publish(&mesh, "sender", "--force --wait 0"), "");
    wait_until("it has the change", || mesh.log("sender.1").contains("took a published change"));
    let copy = mesh.path(&file_in(&mesh, "sender.1/published", "membership-"));
    mesh.kill("sender.1");
    fs::write(&copy, "rot").unwrap();
    mesh.start("sender.1");
    mesh.kill("sender.1");
    fs::remove_dir_all(mesh.path("sender.1/published")).unwrap();
    ["sender.1", "sender.2"].into_iter().for_each(|member| mesh.start(member));
    mesh.await_whole(["sender", "sender.1", "sender.2"]);
}

#[test]
fn a_member_that_is_deployed_afresh_takes_no_part_while_it_trusts_a_withdrawn_key() {
    let mut mesh = Mesh::init_with_members(3);
    open_office(&mesh);
    mesh.start_groups();
    mesh.succeed("send", "first\n");
    mesh.kill("sender.2");
    member(&mesh, &format!("replace sender.2 --key {}", mesh.make_key("sender.2")));
    mesh.run(&publish(&mesh, "sender", "--force --wait 0"), "");
    wait_until("all have it", || RECEIVERS.iter().all(|member| mesh.status(member)["charter_serial"] == 2));
    // So nobody brings it the change.
    ["r0", "r1", "r2", "r3", SENDERS[0], SENDERS[1], "receiver.1"].into_iter().for_each(|node| mesh.kill(node));
    for folder in ["data", "config.anchor", "published"] {
        fs::remove_dir_all(mesh.path("receiver.1").join(folder)).unwrap();
    }
    mesh.start("receiver.1");
    wait_until("it says so", || mesh.status("receiver.1")["findings"][0]["reason"] == "membership_behind");
    assert!(mesh.status("receiver.1")["group"]["leader"].is_null());

    ["r0", "r1", "r2", "r3", SENDERS[0], SENDERS[1]].into_iter().for_each(|node| mesh.start(node));
    mesh.await_whole(RECEIVERS);
    assert_eq!(mesh.status("receiver.1")["charter_serial"], 2);
}

#[test]
fn an_endpoint_that_is_restored_whole_takes_nothing_under_a_key_that_a_slow_neighbour_knows_to_be_retired() {
    restore_beside_a_thief(Restore::Copy, |_| thread::sleep(SILENCE_WAIT / 2));
}

#[test]
fn nor_if_it_has_to_refuse_that_change_as_a_fork() {
    restore_beside_a_thief(Restore::ForkedCopy, |_| {});
}

#[test]
fn nor_if_that_neighbour_is_silent_for_longer() {
    restore_beside_a_thief(Restore::Copy, await_thief_or_doubt);
}

#[test]
fn nor_if_its_backup_is_put_back_in_place() {
    restore_beside_a_thief(Restore::InPlace, await_thief_or_doubt);
}

/// See `journal/bugs/restored-endpoint-trusts-a-retired-key.md`.
#[test]
#[should_panic(expected = "the retired key has counted")]
fn nor_if_it_comes_from_a_snapshot_meanwhile() {
    restore_beside_a_thief(Restore::Snapshot, await_thief_or_doubt);
}

fn await_thief_or_doubt(mesh: &Mesh) {
    wait_until("it decides", || {
        let status = mesh.status("receiver");
        status["synced_through"] == 2 || status["findings"][0]["reason"] == "membership_unconfirmed"
    });
    thread::sleep(SILENCE_WAIT);
}

#[test]
fn a_restored_endpoint_goes_on_without_a_dead_neighbour_at_the_operators_word_and_then_for_good() {
    let mut mesh = enrolled_mesh("tcp");
    mesh.succeed("send", "first\n");
    mesh.kill("r1");
    for is_published in [false, true] {
        mesh.kill("receiver");
        mesh.copy_folder(&mesh.path("receiver"), &mesh.path("backup"));
        put_back_receiver(&mesh);
        mesh.start("receiver");
        wait_until("it says so", || mesh.status("receiver")["findings"][0]["reason"] == "membership_unconfirmed");
        if is_published {
            member(&mesh, "renew");
            mesh.run(&publish(&mesh, "receiver", "--force --wait 0"), "");
        } else {
            mesh.succeed(&install("receiver"), "");
            mesh.hang_up("receiver", "reloaded");
        }
        mesh.succeed("send", "second\n");
        mesh.kill("receiver");
        mesh.start("receiver");
        mesh.succeed("send", "third\n");
    }
}

#[test]
fn a_restored_endpoint_takes_nothing_under_a_key_that_was_retired_by_hand() {
    let mut mesh = enrolled_mesh("tcp");
    mesh.succeed("send", "first\n");
    keygen(&mesh, "spare");
    member(&mesh, "replace sender --key spare.pub");
    mesh.succeed(&install("r1"), "");
    mesh.hang_up("r1", "reloaded");
    let is_behind = |mesh: &Mesh| mesh.status("receiver")["findings"][0]["reason"] == "membership_behind";
    wait_until("the running receiver says so", || is_behind(&mesh));

    // It has all that it had before the change, like one that comes from a snapshot.
    mesh.kill("receiver");
    let mut thief = Process::start(&mesh, "send");
    thief.feed("under the retired key\n");
    mesh.start("receiver");
    wait_until("it says so again", || is_behind(&mesh));
    thread::sleep(SILENCE_WAIT * 2);
    assert_eq!(mesh.status("receiver")["synced_through"], 1);

    mesh.succeed(&install("receiver"), "");
    mesh.hang_up("receiver", "reloaded");
    wait_until("that is over", || !is_behind(&mesh));
    assert_eq!(mesh.status("receiver")["synced_through"], 1);
}

#[test]
fn the_end_of_a_rotation_by_hand_holds_an_endpoint_that_is_restored_but_none_that_restarts() {
    let mut mesh = enrolled_mesh("tcp");
    mesh.succeed("send", "first\n");
    rekey(&mesh, &["sender"]);
    publish_to_all(&mesh, "");
    member(&mesh, "retire sender");
    for node in ["sender", "r1"] {
        mesh.succeed(&install(node), "");
        mesh.hang_up(node, "reloaded");
    }
    let words = |mesh: &Mesh| mesh.status("receiver")["findings"][0]["words"].to_string();
    mesh.kill("receiver");
    mesh.start("receiver");
    mesh.succeed("send", "second\n");
    wait_until("it says what it lacks", || words(&mesh).contains("lacks a later charter"));

    mesh.kill("receiver");
    mesh.copy_folder(&mesh.path("receiver"), &mesh.path("backup"));
    put_back_receiver(&mesh);
    mesh.start("receiver");
    wait_until("it waits", || words(&mesh).contains("Until then it carries nothing"));
}

#[test]
fn a_restored_group_gives_nothing_new_to_its_own_member_that_was_retired_by_hand() {
    let (mut mesh, [restored @ .., stolen]) = (groups_with_an_office(), RECEIVERS);
    wait_until("it has the first", || mesh.status(stolen)["synced_through"] == 1);
    restore_beside_a_stolen_member(&mut mesh, |_| {});
    wait_until("they say so", || {
        restored.iter().all(|it| mesh.status(it)["findings"][0]["reason"] == "membership_behind")
    });
    mesh.fail("send --patience 10", "second\n", "");
    assert_eq!(mesh.status(stolen)["synced_through"], 1);
}

#[test]
fn nor_anything_that_it_has_stored() {
    keep_a_message_from_a_stolen_member(Theft::Restarted, &[], PATIENCE);
}

#[test]
fn nor_if_that_member_has_never_stopped() {
    keep_a_message_from_a_stolen_member(Theft::Paused, &[], SILENCE_WAIT * 4);
}

#[test]
fn nor_if_the_neighbours_that_know_of_that_member_are_silent() {
    keep_a_message_from_a_stolen_member(Theft::Restarted, &["r1", "r3"], SILENCE_WAIT * 4);
}

/// See `journal/bugs/restored-group-shares-its-log-with-a-retired-member.md`.
#[test]
#[should_panic(expected = "the stolen member has a stored message")]
fn nor_if_they_are_silent_and_it_has_never_stopped() {
    keep_a_message_from_a_stolen_member(Theft::Paused, &["r1", "r3"], PATIENCE);
}

#[derive(PartialEq)]
enum Theft {
    Restarted,
    Paused,
}

fn keep_a_message_from_a_stolen_member(theft: Theft, silent: &[&str], time: Duration) {
    let (mut mesh, [.., stolen]) = (groups_with_an_office(), RECEIVERS);
    wait_until("it has the first", || mesh.status(stolen)["synced_through"] == 1);
    match theft {
        Theft::Restarted => mesh.kill(stolen),
        Theft::Paused => mesh.signal(stolen, Signal::STOP),
    }
    // More than its connections hold, so that it does not find the last one there.
    mesh.succeed("send", &format!("{}\n", "x".repeat(60_000)).repeat(if theft == Theft::Paused { 300 } else { 0 }));
    mesh.succeed("send", "last\n");
    let last = RECEIVERS[..2].iter().filter_map(|it| mesh.status(it)["synced_through"].as_u64()).max();
    assert!(last > Some(1));
    restore_beside_a_stolen_member(&mut mesh, |mesh| {
        silent.iter().for_each(|relay| mesh.signal(relay, Signal::STOP));
        match theft {
            Theft::Restarted => mesh.start(stolen),
            Theft::Paused => mesh.signal(stolen, Signal::CONT),
        }
    });
    for _ in 0..time.as_secs() {
        assert_ne!(mesh.status(stolen)["synced_through"].as_u64(), last, "the stolen member has a stored message");
        thread::sleep(Duration::from_secs(1));
    }
}

#[test]
fn a_group_that_is_moved_beside_a_dead_neighbour_goes_on_once_most_of_it_has_the_newest_charter() {
    let mut mesh = groups_with_an_office();
    RECEIVERS.into_iter().chain(["r1"]).for_each(|node| mesh.kill(node));
    RECEIVERS.into_iter().for_each(|member| start_from_a_copy(&mut mesh, member));
    let reasons = |member| mesh.status(member)["findings"].to_string();
    wait_until("they say so", || RECEIVERS.into_iter().all(|it| reasons(it).contains("membership_unconfirmed")));
    assert!(!reasons(RECEIVERS[0]).contains("group_waits"), "it advises replacing its peers");
    for member in &RECEIVERS[..2] {
        mesh.succeed(&format!("install --config {member}/config.toml --charter {member}/charter"), "");
        mesh.hang_up(member, "reloaded");
    }
    mesh.succeed("send", "second\n");
    mesh.await_whole(RECEIVERS);
}

#[test]
fn members_that_are_moved_beside_a_dead_neighbour_take_the_word_of_one_that_stays_and_pass_it_on() {
    let mut mesh = groups_with_an_office();
    let [leader, followers @ ..] = mesh.await_whole(RECEIVERS);
    mesh.kill("r1");
    for moved in [&followers[..], &[leader], &followers[..]] {
        moved.iter().for_each(|member| mesh.kill(member));
        moved.iter().for_each(|member| start_from_a_copy(&mut mesh, member));
        mesh.succeed("send", "more\n");
        mesh.await_whole(RECEIVERS);
    }
}

fn groups_with_an_office() -> Mesh {
    let mut mesh = Mesh::init_with_members(3);
    open_office(&mesh);
    mesh.start_groups();
    mesh.succeed("send", "first\n");
    mesh.await_whole(RECEIVERS);
    mesh
}

/// The last of the receivers is retired by hand while the others are down.
fn restore_beside_a_stolen_member(mesh: &mut Mesh, before_their_start: impl FnOnce(&mut Mesh)) {
    let [restored @ .., stolen] = RECEIVERS;
    restored.into_iter().for_each(|member| mesh.kill(member));
    keygen(mesh, "spare");
    member(mesh, &format!("replace {stolen} --key spare.pub"));
    for relay in ["r1", "r3"] {
        mesh.succeed(&install(relay), "");
        mesh.hang_up(relay, "reloaded");
    }
    before_their_start(mesh);
    restored.into_iter().for_each(|member| start_from_a_copy(mesh, member));
}

fn start_from_a_copy(mesh: &mut Mesh, member: &'static str) {
    mesh.copy_folder(&mesh.path(member), &mesh.path("backup"));
    fs::remove_dir_all(mesh.path(member)).and_then(|()| fs::rename(mesh.path("backup"), mesh.path(member))).unwrap();
    mesh.start(member);
}

#[derive(PartialEq)]
enum Restore {
    Copy,
    /// It has a later charter of a fork.
    ForkedCopy,
    /// Only the files that have changed since are written.
    InPlace,
    /// Its files are the very ones that it has had.
    Snapshot,
}

/// As `rsync --delete` does.
fn put_back_in_place(backup: &Path, folder: &Path) {
    let names = |folder| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name());
    for added in names(folder).filter(|name| !backup.join(name).exists()).map(|name| folder.join(name)) {
        fs::remove_file(&added).or_else(|_| fs::remove_dir_all(&added)).unwrap();
    }
    for (from, to) in names(backup).map(|name| (backup.join(&name), folder.join(&name))) {
        if from.is_dir() {
            fs::create_dir_all(&to).unwrap();
            put_back_in_place(&from, &to);
        } else if fs::read(&from).ok() != fs::read(&to).ok() {
            fs::copy(from, to).unwrap();
        }
    }
}

fn put_back_receiver(mesh: &Mesh) {
    fs::remove_dir_all(mesh.path("receiver")).unwrap();
    fs::rename(mesh.path("backup"), mesh.path("receiver")).unwrap();
}

/// The one neighbour that knows of the thief's retirement is silent during `silence`.
fn restore_beside_a_thief(restore: Restore, silence: impl FnOnce(&Mesh)) {
    let (mut mesh, is_forked) = (enrolled_mesh("tcp"), restore == Restore::ForkedCopy);
    mesh.succeed("send", "first\n");
    ["sender", "r2", "r3", "receiver"].into_iter().for_each(|node| mesh.kill(node));
    mesh.copy_folder(&mesh.path("receiver"), &mesh.path("backup"));
    if restore == Restore::Snapshot {
        for (from, to) in [("backup", "copy"), ("receiver", "backup"), ("copy", "receiver")] {
            fs::rename(mesh.path(from), mesh.path(to)).unwrap();
        }
    } else if is_forked {
        mesh.copy_folder(&mesh.path("office"), &mesh.path("fork"));
        // The thief's path has it too, and so heeds no log below serial 3.
        [800, 900].iter().for_each(|days| _ = mesh.succeed(&format!("member --dir fork renew --days {days}"), ""));
        for (node, folder) in [("receiver", "backup"), ("sender", "sender"), ("r2", "r2"), ("r3", "r3")] {
            fs::copy(mesh.path(&format!("fork/{node}/charter")), mesh.path(folder).join("charter")).unwrap();
        }
    }
    mesh.start("receiver");
    keygen(&mesh, "spare");
    member(&mesh, "replace sender --key spare.pub");
    mesh.run(&publish(&mesh, "receiver", "--force --wait 0"), "");
    wait_until("r1 has it", || mesh.log("r1").contains("took a published change"));
    // Or r0 would tell the thief's path.
    ["receiver", "r0"].into_iter().for_each(|node| mesh.kill(node));
    match restore {
        Restore::InPlace => put_back_in_place(&mesh.path("backup"), &mesh.path("receiver")),
        _ => put_back_receiver(&mesh),
    }

    mesh.signal("r1", Signal::STOP);
    ["r2", "r3", "sender"].into_iter().for_each(|node| mesh.start(node));
    let mut thief = Process::start(&mesh, "send");
    thief.feed("under the retired key\n");
    mesh.start("receiver");
    silence(&mesh);
    mesh.signal("r1", Signal::CONT);
    wait_until("it has the change", || match is_forked {
        true => mesh.log("receiver").contains("refuses the membership log"),
        false => mesh.status("receiver")["charter_serial"] == 2,
    });
    // What the thief has sent meanwhile is let in only after the change.
    thread::sleep(SILENCE_WAIT);
    assert_eq!(mesh.status("receiver")["synced_through"], 1, "the retired key has counted");
}

#[test]
fn no_objection_holds_against_a_change_that_the_mesh_has_brought_meanwhile() {
    let mesh = enrolled_mesh("tcp");
    mesh.succeed("send", "first\n");
    keygen(&mesh, "spare");
    member(&mesh, "replace sender --key spare.pub");
    let mut asking = Process::start(&mesh, &publish(&mesh, "receiver", ""));
    thread::sleep(std::time::Duration::from_secs(1));
    mesh.run(&publish(&mesh, "sender", "--force"), "");
    asking.succeed();
}

#[test]
fn a_member_that_has_just_started_leads_without_waiting_for_its_neighbours() {
    let mut mesh = Mesh::running_groups();
    mesh.succeed("send", "first\n");
    lie_as_r0(&mut mesh);
    let [leader, follower, _] = mesh.await_whole(SENDERS);
    mesh.kill(follower);
    mesh.start(follower);
    let hand_over = format!("group handover --to {follower} {}", mesh.at(&[leader]));
    wait_until("it leads", || mesh.run(&hand_over, "").status.success());
    mesh.succeed("send", "second\n");
    assert_eq!(mesh.status(follower)["group"]["leader"], follower, "it has carried nothing, and has yielded");
    let has_waited = || mesh.log(follower).contains("goes on without");
    assert!(!has_waited());
    wait_until("its own wait ends", has_waited);
}

#[test]
fn the_status_names_the_neighbour_that_holds_a_start() {
    let mut mesh = Mesh::running();
    lie_as_r0(&mut mesh);
    mesh.kill("sender");
    mesh.start("sender");
    wait_until("it names the liar", || {
        let findings = mesh.status("sender")["findings"].to_string();
        findings.contains("membership_awaited") && findings.contains("claim a later change: r0.")
    });
    assert!(!mesh.status("sender")["findings"].to_string().contains("no_neighbours"));
}

/// It says that it has a change, and never brings it.
fn lie_as_r0(mesh: &mut Mesh) {
    mesh.kill("r0");
    let (liar, log) =
        (TcpListener::bind(mesh.config("r0").listen).unwrap(), Position { volume: 9, serial: 9, blocks: 9 });
    let claim = Message::Has { has: Summary { log, ..Summary::default() }, hears_more: true }.encode();
    thread::spawn(move || {
        for mut call in liar.incoming().flatten() {
            call.set_read_timeout(Some(SILENCE_WAIT)).unwrap();
            _ = call.read(&mut [0; 1024]).and_then(|_| call.write_all(&claim));
        }
    });
}
