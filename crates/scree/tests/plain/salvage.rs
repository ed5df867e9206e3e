//! `scree salvage`

use std::convert::Infallible;
use std::fs;
use std::sync::Arc;

use scree_log::Overlay;
use scree_stream::Leftovers;
use scree_stream::salvage::{Fate, Reply, Salvage};
use serde_json::Value;

use crate::access::{client, guarded_mesh};
use crate::groups::{RECEIVERS, SENDERS};
use crate::mesh::{Mesh, Process, wait_until};

const FIRST_RELAYS: [&str; 2] = ["r0", "r2"];

/// The producer dies once the stream has come to `position` at `node`.
fn accept_unsaved(mesh: &Mesh, node: &str, (options, input): (&str, &str), position: u64) {
    let mut producer = Process::start(mesh, &format!("send {options}"));
    producer.feed(input);
    wait_until("they are accepted", || mesh.status(node)["synced_through"] == position);
}

/// The old machine's data folder and anchor are then in `old`.
fn replace_sender(mesh: &mut Mesh) {
    mesh.kill("sender");
    fs::create_dir(mesh.path("old")).unwrap();
    for name in ["data", "config.anchor"] {
        fs::rename(mesh.path("sender").join(name), mesh.path("old").join(name)).unwrap();
    }
    mesh.succeed("reinstate --overrule --config sender/config.toml", "");
    FIRST_RELAYS.into_iter().chain(["sender"]).for_each(|node| mesh.start(node));
}

fn objects(lines: &str) -> Vec<Value> {
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn a_replaced_senders_messages_get_in_as_they_were_unless_they_were_resent_or_their_numbers_are_taken() {
    let mut mesh = Mesh::running();
    mesh.succeed("send", "first\n");
    FIRST_RELAYS.into_iter().for_each(|relay| mesh.kill(relay));
    accept_unsaved(&mesh, "sender", ("--resume desk --message-key k --valid-for 1", "open 1\nopen 2\n"), 3);
    accept_unsaved(&mesh, "sender", ("--resume plant", "a\nb\n"), 5);
    accept_unsaved(&mesh, "sender", ("--resume taken", "mine\n"), 6);
    accept_unsaved(&mesh, "sender", ("--resume unwanted", "no\n"), 7);
    replace_sender(&mut mesh);
    mesh.succeed("send --resume plant", "a\n");
    mesh.succeed("send --resume taken", "another's\n");

    let salvage = format!("salvage old/data old/config.anchor {}", mesh.at(&["sender"]));
    let listed = objects(&mesh.succeed(&format!("{salvage} --json"), ""));
    let listed = Vec::from_iter(listed.iter().filter(|it| it["payload"] != "first"));
    let fates = Vec::from_iter(listed.iter().map(|it| it["fate"].as_str().unwrap()));
    assert_eq!(fates, ["lacked", "lacked", "saved", "lacked", "refused", "lacked"]);
    assert_eq!(mesh.succeed("read", ""), "first\na\nanother's\n");

    mesh.fail(&format!("{salvage} --submit --only nobody"), "", "no message from \"nobody\"");
    for _ in 0..2 {
        mesh.fail(&format!("{salvage} --submit --only desk --only plant --only taken"), "", "1 of these cannot go in");
        assert_eq!(mesh.succeed("read --from 6", ""), "b\n");
    }
    let read = objects(&mesh.succeed("read --json --from 4", ""));
    for (read, listed) in read.iter().zip([listed[0], listed[1], listed[3]]) {
        for field in ["producer", "seq", "accepted_unix_us", "deadline_unix_us", "key", "payload"] {
            assert_eq!(read[field], listed[field], "{field}");
        }
    }

    let other = Mesh::running();
    other.succeed("send", "other\n");
    let names = scree_node::folder::list(&mesh.path("old/data")).unwrap();
    let open_file = format!("data/{}", names.iter().find(|name| name.ends_with(".open")).unwrap());
    for path in ["data", "config.anchor", &open_file] {
        mesh.fail(
            &format!("salvage old/{path} --submit {}", other.at(&["sender"])),
            "",
            "these files are of the stream",
        );
    }
    mesh.fail(&format!("salvage old/data --submit {}", mesh.at(&["receiver"])), "", "the sender's admin address");
    mesh.fail("salvage r0", "", "neither a data folder nor");
    mesh.fail("salvage topology.json", "", "no log's file has that name");
    mesh.fail("salvage --config receiver/config.toml", "", "only a sender accepts");
}

#[test]
fn the_config_of_a_stopped_sender_stands_for_its_data_folder_and_its_anchor() {
    let mut mesh = Mesh::running();
    mesh.succeed("send", "first\n");
    FIRST_RELAYS.into_iter().for_each(|relay| mesh.kill(relay));
    accept_unsaved(&mesh, "sender", ("--resume desk", "open 1\nopen 2\n"), 3);
    replace_sender(&mut mesh);
    mesh.succeed("send", "second\n");
    for name in ["config.toml", "charter"] {
        fs::copy(mesh.path("sender").join(name), mesh.path("old").join(name)).unwrap();
    }
    mesh.succeed(&format!("salvage --config old/config.toml --submit {}", mesh.at(&["sender"])), "");
    assert_eq!(mesh.succeed("read", ""), "first\nsecond\nopen 1\nopen 2\n");
}

/// It cannot know whether it has been replaced.
#[test]
fn so_does_that_of_a_sender_whose_process_runs_without_serving_the_stream() {
    let mut mesh = Mesh::running();
    mesh.succeed("send", "first\n");
    FIRST_RELAYS.into_iter().for_each(|relay| mesh.kill(relay));
    accept_unsaved(&mesh, "sender", ("--resume desk", "open 1\nopen 2\n"), 3);
    mesh.kill("sender");
    mesh.start("sender");
    let salvage = format!("salvage --config sender/config.toml {}", mesh.at(&["sender"]));
    let listed = mesh.succeed(&salvage, "");
    assert!(listed.contains("desk") && listed.contains("messages 1 to 2"), "{listed}");
}

/// The file that was still being written has no positions in its name.
#[test]
fn a_message_that_has_rotted_is_not_passed_over_in_silence_and_gets_in_from_the_anchor() {
    let words = ["open breaker 1", "open breaker 2", "open breaker 3"];
    // The last run of rot also takes the entry which says that its batch was synced.
    for (rotten, rotten_bytes) in [(0, 1), (1, 1), (2, 1), (2, 200)] {
        let mut mesh = Mesh::running();
        mesh.succeed("send", "first\n");
        FIRST_RELAYS.into_iter().for_each(|relay| mesh.kill(relay));
        (2..)
            .zip(words)
            .for_each(|(position, line)| accept_unsaved(&mesh, "sender", ("", &format!("{line}\n")), position));
        replace_sender(&mut mesh);
        mesh.succeed("send", "second\n");
        for path in fs::read_dir(mesh.path("old/data")).unwrap().map(|it| it.unwrap().path()) {
            let mut bytes = fs::read(&path).unwrap();
            if let Some(offset) = bytes.windows(words[rotten].len()).position(|it| it == words[rotten].as_bytes()) {
                bytes[offset..].iter_mut().take(rotten_bytes).for_each(|byte| *byte ^= 1);
                fs::write(path, bytes).unwrap();
            }
        }
        let at = mesh.at(&["sender"]);
        let complaint = match rotten_bytes {
            1 => format!("is damaged at positions {}", rotten + 2),
            _ => "is torn or damaged".to_owned(),
        };
        mesh.fail(&format!("salvage old/data --submit {at}"), "", &complaint);
        mesh.succeed(&format!("salvage old/config.anchor --submit {at}"), "");
        assert_eq!(mesh.succeed("read --from 5", ""), format!("{}\n", words[rotten]));
    }
}

#[test]
fn only_an_operator_may_submit_them() {
    let mut mesh = guarded_mesh();
    let (plant, operator) = (client(&mesh, "plant", "--submit * --read --watch"), client(&mesh, "operator", "--admin"));
    mesh.start_all();
    mesh.succeed(&format!("send {plant}"), "first\n");
    FIRST_RELAYS.into_iter().for_each(|relay| mesh.kill(relay));
    let (at, mut producer) = (mesh.at(&["sender"]), Process::start(&mesh, &format!("send {plant}")));
    producer.feed("open 1\n");
    let status =
        || serde_json::from_slice::<Value>(&mesh.run(&format!("status --json {at} {plant}"), "").stdout).unwrap();
    wait_until("it is accepted", || status()["synced_through"] == 2);
    drop(producer);
    replace_sender(&mut mesh);
    mesh.succeed(&format!("send {plant}"), "second\n");

    mesh.fail(&format!("salvage old/data --submit {at} {plant}"), "", "403");
    assert_eq!(mesh.succeed(&format!("read {plant}"), ""), "first\nsecond\n");
    mesh.succeed(&format!("salvage old/data --submit {at} {operator}"), "");
    assert_eq!(mesh.succeed(&format!("read {plant}"), ""), "first\nsecond\nopen 1\n");
}

#[test]
fn the_status_names_the_command_for_what_an_excused_member_has_kept_and_is_good_after_it() {
    let mut mesh = Mesh::running_groups();
    mesh.succeed("send", "first\n");
    let [excused, emptied, third] = mesh.await_whole(SENDERS);
    FIRST_RELAYS.into_iter().chain([third]).for_each(|node| mesh.kill(node));
    accept_unsaved(&mesh, excused, ("--resume desk", "open 1\nopen 2\n"), 3);
    [excused, emptied].into_iter().for_each(|node| mesh.kill(node));
    let listed = mesh.succeed(&format!("salvage {excused}/data {excused}/config.anchor"), "");
    assert!(listed.contains("desk") && listed.contains("messages 1 to 2"), "{listed}");
    mesh.fail(&format!("salvage {excused}/config.anchor"), "", "give its data folder too");
    fs::remove_dir_all(mesh.path(emptied).join("data")).unwrap();
    FIRST_RELAYS.into_iter().chain([emptied, third]).for_each(|node| mesh.start(node));
    let at = mesh.at(&SENDERS);
    let says =
        |mesh: &Mesh, words| String::from_utf8(mesh.run(&format!("status {at}"), "").stdout).unwrap().contains(words);
    wait_until("the group waits", || says(&mesh, "scree group excuse"));
    mesh.succeed(&format!("group excuse {excused} {at}"), "");
    mesh.succeed("send", "second\n");
    mesh.start(excused);
    wait_until("the status names the way in", || says(&mesh, "`scree salvage --submit`"));

    let salvage = format!("salvage --config {excused}/config.toml {at}");
    wait_until("it is listed", || mesh.succeed(&salvage, "").contains("the stream lacks 1 to 2"));
    assert!(mesh.succeed(&format!("{salvage} --submit"), "").contains("all saved"));
    [SENDERS, RECEIVERS].iter().for_each(|end| drop(mesh.await_ok(end)));
    assert_eq!(mesh.succeed(&format!("{salvage} --submit"), ""), "");
    assert_eq!(mesh.succeed("read", ""), "first\nsecond\nopen 1\nopen 2\n");
}

#[test]
fn nothing_is_submitted_past_a_chosen_message_whose_fate_is_unknown() {
    let mut mesh = Mesh::running();
    mesh.succeed("send", "first\n");
    FIRST_RELAYS.into_iter().for_each(|relay| mesh.kill(relay));
    for (position, name) in (2..).zip(["warner", "opener", "closer"]) {
        accept_unsaved(&mesh, "sender", (&format!("--resume {name}"), "go\n"), position);
    }
    mesh.kill("sender");
    let (folder, mut leftovers) = (mesh.path("sender/data"), Leftovers::default());
    leftovers.add_folder(Arc::new(Overlay::new(&folder, scree_node::folder::list(&folder).unwrap()))).unwrap();
    let mut salvage = Salvage::of(&mut leftovers);
    salvage.strands.retain(|it| it.messages().all(|it| it.position > 1));
    (salvage.strands[0].fate, salvage.strands[2].fate) = (Fate::LackedFrom(1), Fate::LackedFrom(1));

    for (is_chosen, due) in [(true, &["warner"][..]), (false, &["warner", "closer"])] {
        salvage.strands[1].is_chosen = is_chosen;
        let mut offered = Vec::new();
        let Ok(()) = salvage.submit(|offers| {
            offered.extend(offers.iter().map(|it| it.producer.clone()));
            Ok::<_, Infallible>(vec![Reply::Taken; offers.len()])
        });
        assert_eq!(offered, due);
    }
}

#[test]
fn a_file_outside_its_folder_gets_in_only_if_the_operator_names_its_stream() {
    let (mut mesh, other) = (Mesh::running(), Mesh::running());
    [&mesh, &other].into_iter().for_each(|it| drop(it.succeed("send", "first\n")));
    let stream = mesh.status("sender")["stream"].as_str().unwrap().to_owned();
    FIRST_RELAYS.into_iter().for_each(|relay| mesh.kill(relay));
    accept_unsaved(&mesh, "sender", ("", "open 1\n"), 2);
    replace_sender(&mut mesh);
    mesh.succeed("send", "second\n");
    let names = scree_node::folder::list(&mesh.path("old/data")).unwrap();
    let has_it = |name: &str| fs::read(mesh.path("old/data").join(name)).unwrap().windows(6).any(|it| it == b"open 1");
    let name = names.iter().find(|name| name.ends_with(".open") && has_it(name)).unwrap();
    fs::create_dir(mesh.path("moved")).unwrap();
    fs::rename(mesh.path("old/data").join(name), mesh.path("moved").join(name)).unwrap();

    let (at_own, at_other) = (mesh.at(&["sender"]), other.at(&["sender"]));
    for path in [&format!("moved/{name}"), "moved"] {
        mesh.fail(&format!("salvage {path} --submit {at_other}"), "", "nothing shows which stream");
        mesh.fail(&format!("salvage {path} --submit --stream-id {stream} {at_other}"), "", "are of the stream");
        assert!(mesh.succeed(&format!("salvage {path} {at_own}"), "").contains("the stream lacks 1 to 1"));
    }
    assert_eq!(other.succeed("read", ""), "first\n");
    mesh.succeed(&format!("salvage moved --submit --stream-id {stream} {at_own}"), "");
    assert_eq!(mesh.succeed("read", ""), "first\nsecond\nopen 1\n");
}
