//! An offline CA that has come from a backup gives out its serials again. No withdrawn key comes back by that.

use std::collections::BTreeSet;
use std::fs;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use scree_node::membership::OfflineCa;

use crate::membership::{enrolled_mesh, install, keygen, member};
use crate::mesh::{Mesh, NODES, Process, wait_until};
use crate::publishing::{publish, publish_to_all, rekey};

const ENDS: [&str; 2] = ["sender", "receiver"];

fn copy(mesh: &Mesh, from: &str, to: &str) {
    fs::remove_dir_all(mesh.path(to)).ok();
    mesh.copy_folder(&mesh.path(from), &mesh.path(to));
}

/// Returns the options for `restate`.
fn download(mesh: &Mesh) -> &'static str {
    for end in ENDS {
        fs::write(mesh.path(&format!("{end}.has")), mesh.get_bytes(end, "/membership").1).unwrap();
    }
    "--published sender.has --published receiver.has"
}

fn keys_that_count(mesh: &Mesh, end: &str) -> BTreeSet<[u8; 32]> {
    let charter = mesh.config(end).identity().unwrap().charter;
    charter.certificates.iter().chain(&charter.successors).map(|it| it.unverified().keys.signing.0).collect()
}

fn retired_keys(mesh: &Mesh) -> BTreeSet<[u8; 32]> {
    OfflineCa::open(&mesh.path("office")).unwrap().roster.retired_keys.iter().map(|key| key.0.signing.0).collect()
}

#[test]
fn a_log_that_knows_nothing_of_an_installed_charter_is_refused_until_that_is_taken_over() {
    let mesh = enrolled_mesh("tcp");
    copy(&mesh, "office", "backup");
    rekey(&mesh, &["r0"]);
    let mut withdrawn = retired_keys(&mesh);
    for node in NODES {
        mesh.succeed(&install(node), "");
        mesh.hang_up(node, "reloaded serial");
    }
    copy(&mesh, "backup", "office");
    rekey(&mesh, &["r3"]);
    withdrawn.extend(retired_keys(&mesh));
    mesh.fail(&publish(&mesh, "receiver", "--force"), "", "contradict each other");
    member(&mesh, "restate");
    mesh.fail(&publish(&mesh, "receiver", "--force"), "", "contradict each other");

    member(&mesh, &format!("restate {}", download(&mesh)));
    publish_to_all(&mesh, "");
    assert!(withdrawn.len() == 2 && ENDS.iter().all(|end| keys_that_count(&mesh, end).is_disjoint(&withdrawn)));
    mesh.succeed("send", "first\n");
}

#[test]
fn a_charter_of_another_fork_is_taken_by_no_install_reload_or_start() {
    let mut mesh = enrolled_mesh("tcp");
    copy(&mesh, "office", "backup");
    rekey(&mesh, &["r0"]);
    ["r1", "r3"].into_iter().for_each(|relay| mesh.kill(relay));
    mesh.run(&publish(&mesh, "sender", "--wait 0"), "");
    wait_until("r0 has it", || mesh.log("r0").contains("took a published change"));
    mesh.succeed(&install("receiver"), "");
    mesh.hang_up("receiver", "reloaded serial=2");

    copy(&mesh, "backup", "office");
    member(&mesh, "renew --days 800");
    mesh.fail(&install("r0"), "", "contradict each other");
    member(&mesh, "renew --days 900");
    for end in ENDS {
        mesh.fail(&install(end), "", "member restate");
        fs::copy(mesh.path(&format!("office/{end}/charter")), mesh.path(end).join("charter")).unwrap();
        mesh.hang_up(end, "kept its charter");
        assert_eq!(mesh.status(end)["charter_serial"], 2);
        mesh.kill(end);
        Process::start(&mesh, &format!("{end} --config {end}/config.toml")).fail("member restate");
    }
}

#[test]
fn an_endpoint_neither_takes_nor_confirms_a_later_volume_that_has_missed_a_withdrawal() {
    let mut mesh = enrolled_mesh("tcp");
    copy(&mesh, "office", "backup");
    ["r1", "r3"].into_iter().for_each(|relay| mesh.kill(relay));
    rekey(&mesh, &["r0"]);
    let withdrawn = retired_keys(&mesh);
    mesh.run(&publish(&mesh, "receiver", "--wait 0"), "");
    copy(&mesh, "backup", "office");
    member(&mesh, "renew");
    member(&mesh, "restate");
    mesh.fail(&publish(&mesh, "receiver", "--force"), "", "without knowledge");
    mesh.run(&publish(&mesh, "sender", "--wait 0"), "");

    ["r1", "r3"].into_iter().for_each(|relay| mesh.start(relay));
    wait_until("the receiver has heard", || mesh.log("receiver").contains("refuses the membership log"));
    mesh.fail(&publish(&mesh, "sender", "--wait 2"), "", "the receiver may still");
    assert_eq!(mesh.status("receiver")["charter_serial"], 2);
    wait_until("it says so", || mesh.get("receiver", "/status").1.contains("membership_behind"));
    member(&mesh, &format!("restate {}", download(&mesh)));
    publish_to_all(&mesh, "");
    assert!(ENDS.iter().all(|end| keys_that_count(&mesh, end).is_disjoint(&withdrawn)));
    assert!(!mesh.get("receiver", "/status").1.contains("membership_behind"));
}

#[test]
fn restate_keeps_what_either_side_has_withdrawn_and_so_does_an_undo_after_it() {
    let mut mesh = enrolled_mesh("tcp");
    NODES.into_iter().for_each(|node| mesh.kill(node));
    member(&mesh, "link sender receiver");
    copy(&mesh, "office", "backup");
    ["passing", "last", "spare"].into_iter().for_each(|key| keygen(&mesh, key));
    for change in ["remove r2", "rekey r0 --key passing.pub", "rekey r0 --key last.pub", "restate"] {
        member(&mesh, change);
    }
    fs::rename(mesh.path("office/membership"), mesh.path("published")).unwrap();
    copy(&mesh, "backup", "office");
    for change in ["replace sender --key spare.pub", "remove r1", "link r2 r0", "rekey r0 --key passing.pub"] {
        member(&mesh, change);
    }
    fs::remove_file(mesh.path("office/membership")).unwrap();
    for change in ["restate --published published", "undo"] {
        member(&mesh, change);
        let roster = OfflineCa::open(&mesh.path("office")).unwrap().roster;
        assert_eq!(format!("{:?}", roster.topology.links), "[(sender, receiver), (sender, r0), (receiver, r3)]");
        for (node, file) in [("sender", "spare.pub"), ("r0", "last.pub")] {
            let key = String::from(roster.members[&node.parse().unwrap()].key);
            assert_eq!(key, fs::read_to_string(mesh.path(file)).unwrap().trim());
        }
    }
}

#[test]
fn restate_brings_back_no_key_that_an_undo_has_withdrawn() {
    let mut mesh = enrolled_mesh("tcp");
    NODES.into_iter().for_each(|node| mesh.kill(node));
    keygen(&mesh, "stranger");
    member(&mesh, "rekey receiver --key stranger.pub");
    copy(&mesh, "office", "backup");
    member(&mesh, "link r0 r3");
    fs::rename(mesh.path("office/membership"), mesh.path("published")).unwrap();
    copy(&mesh, "backup", "office");
    ["undo", "restate --published published"].into_iter().for_each(|change| _ = member(&mesh, change));
    let roster = OfflineCa::open(&mesh.path("office")).unwrap().roster;
    assert!(roster.members.values().all(|member| member.next_key.is_none()));
}

#[test]
fn restate_brings_back_no_relay_beside_leftovers_or_after_an_older_file() {
    for is_over_leftovers in [true, false] {
        let mut mesh = enrolled_mesh("tcp");
        NODES.into_iter().for_each(|node| mesh.kill(node));
        member(&mesh, "renew");
        copy(&mesh, "office", "backup");
        for (change, file) in [("link r0 r3", "older"), ("unlink r0 r3", "newer"), ("remove r2", "newer")] {
            member(&mesh, change);
            fs::copy(mesh.path("office/membership"), mesh.path(file)).unwrap();
        }
        fs::rename(mesh.path("office/history/5.json"), mesh.path("leftover")).unwrap();
        copy(&mesh, "backup", "office");
        member(&mesh, "renew --days 900");
        if is_over_leftovers {
            fs::rename(mesh.path("leftover"), mesh.path("office/history/5.json")).unwrap();
        } else {
            member(&mesh, "restate --published older");
        }
        member(&mesh, "restate --published newer");
        let links = format!("{:?}", OfflineCa::open(&mesh.path("office")).unwrap().roster.topology.links);
        assert!(!links.contains("r2") && !links.contains("(r0, r3)"), "{links}");
    }
}

#[test]
fn an_undo_that_was_interrupted_is_not_undone_by_its_second_run() {
    let mesh = Mesh::init();
    mesh.succeed("member link r0 r3", "");
    fs::create_dir(mesh.path("r3/charter.new")).unwrap();
    mesh.fail("member undo", "", "cannot write the files of r3");
    fs::remove_dir(mesh.path("r3/charter.new")).unwrap();
    assert!(mesh.succeed("member undo", "").starts_with("withdrawn: r0 is linked to r3"));
    assert!(mesh.succeed("member undo", "").starts_with("signed: r0 is linked to r3"));
}

#[test]
fn undo_refuses_a_serial_that_two_copies_of_the_offline_ca_have_given_out() {
    let mut mesh = enrolled_mesh("tcp");
    NODES.into_iter().for_each(|node| mesh.kill(node));
    copy(&mesh, "office", "backup");
    ["remove r2", "renew --days 800"].into_iter().for_each(|change| _ = member(&mesh, change));
    fs::rename(mesh.path("office/membership"), mesh.path("published")).unwrap();
    copy(&mesh, "backup", "office");
    ["renew --days 900", "restate --published published"].into_iter().for_each(|change| _ = member(&mesh, change));
    mesh.fail("member --dir office undo --to 2", "", "another copy of the offline CA");
    assert!(!mesh.succeed("member --dir office undo --to 3", "").contains("signed: r2"));
    assert!(mesh.succeed("member --dir office undo --to 1", "").contains("signed: r2"));
}

#[test]
fn undo_takes_back_the_last_20_changes() {
    let mesh = Mesh::init();
    (0..20).for_each(|_| _ = mesh.succeed("member link r0 r3", ""));
    assert!(mesh.succeed("member undo --to 1", "").starts_with("withdrawn: r0 is linked to r3"));
}

/// `SCREE_FORK_SEEDS` plays more of them.
#[test]
fn no_key_counts_after_its_withdrawal_was_published_amid_random_restores_installs_and_kills() {
    for seed in 0..std::env::var("SCREE_FORK_SEEDS").map_or(3, |count| count.parse().unwrap()) {
        let (mut mesh, mut rng) = (enrolled_mesh("tcp"), ChaCha8Rng::seed_from_u64(seed));
        let mut withdrawn = ENDS.map(|end| (end, BTreeSet::new()));
        ["backup-0", "backup-1"].into_iter().for_each(|backup| copy(&mesh, "office", backup));
        for step in 1..=60 {
            let is_published = if step % 20 == 0 { recover(&mesh) } else { act_at_random(&mut mesh, &mut rng) };
            for &mut (end, ref mut withdrawn) in &mut withdrawn {
                if is_published && !is_replaced(&mesh, end) {
                    withdrawn.extend(retired_keys(&mesh));
                }
                assert!(keys_that_count(&mesh, end).is_disjoint(withdrawn), "seed {seed}, step {step}, {end}");
                let on_disk = || mesh.config(end).identity().unwrap().charter.edition.serial;
                wait_until("it runs under what it has stored", || mesh.status(end)["charter_serial"] == on_disk());
            }
        }
        assert!(withdrawn.iter().all(|(_, keys)| !keys.is_empty()), "seed {seed}");
    }
}

/// `publish` does not wait for a machine whose place has gone to another key.
fn is_replaced(mesh: &Mesh, end: &str) -> bool {
    let (node, key) = (end.parse().unwrap(), mesh.config(end).identity().unwrap().key.public());
    let member = &OfflineCa::open(&mesh.path("office")).unwrap().roster.members[&node];
    [Some(member.key), member.next_key].into_iter().flatten().all(|listed| listed.0 != key)
}

/// Returns whether a `publish` has succeeded. Anything may be refused.
fn act_at_random(mesh: &mut Mesh, rng: &mut impl Rng) -> bool {
    let (node, end) = (*NODES.choose(rng).unwrap(), *ENDS.choose(rng).unwrap());
    let backup = format!("backup-{}", rng.random_range(0..2));
    let sign = |mesh: &Mesh, change: &str| _ = mesh.run(&format!("member --dir office {change}"), "");
    match rng.random_range(0..16) {
        0..=2 => replace_key(mesh, node),
        3 => sign(mesh, &format!("rekey {end} --key {}", next_key(mesh, end))),
        4 => sign(mesh, &format!("retire {end}")),
        5 => sign(mesh, ["link r0 r3", "unlink r0 r3", "renew", "undo", "restate"].choose(rng).unwrap()),
        6 => copy(mesh, "office", &backup),
        7 | 8 => copy(mesh, &backup, "office"),
        9 => _ = fs::remove_file(mesh.path("office/membership")),
        10 => sign(mesh, &format!("restate {}", download(mesh))),
        11 | 12 => {
            for node in NODES.into_iter().filter(|_| rng.random()) {
                mesh.run(&install(node), "");
                mesh.hang_up(node, "reload");
            }
        }
        13 => {
            mesh.run(&publish(mesh, end, "--force --wait 0"), "");
            mesh.kill(node);
            mesh.start(node);
        }
        _ => return mesh.run(&publish(mesh, end, "--force --wait 2"), "").status.success(),
    }
    false
}

/// The node keeps all its keys, and so runs under any fork.
fn next_key(mesh: &Mesh, node: &str) -> &'static str {
    fs::write(mesh.path("next.pub"), mesh.succeed(&format!("rekey --config {node}/config.toml"), "")).unwrap();
    "next.pub"
}

fn replace_key(mesh: &Mesh, node: &str) {
    let verb = if ENDS.contains(&node) { "replace" } else { "rekey" };
    member(mesh, &format!("{verb} {node} --key {}", next_key(mesh, node)));
}

/// The documented way out has to work from every state.
fn recover(mesh: &Mesh) -> bool {
    let charters = NODES.map(|node| format!("--published {node}/charter"))[..4].join(" ");
    let restate = format!("member --dir office restate {} {charters}", download(mesh));
    wait_until("the mesh is restated", || {
        let complaint = String::from_utf8(mesh.run(&restate, "").stderr).unwrap();
        let keyless = NODES.into_iter().find(|node| complaint.contains(&format!("each key of {node} has been")));
        assert!(complaint.is_empty() || keyless.is_some(), "{complaint}");
        keyless.inspect(|node| replace_key(mesh, node)).is_none()
    });
    publish_to_all(mesh, "--force");
    mesh.succeed("send", "open 17\n");
    true
}
