//! From single ends to groups of three, and from three to five.

use std::fs;

use itertools::Itertools;

use super::site::{OLD_MESSAGES, RELAYS, Site, above};
use crate::groups::SENDERS;
use crate::mesh::{Process, lines, wait_until};

const ENDS: [[&str; 5]; 2] = [
    ["sender", "sender.1", "sender.2", "sender.3", "sender.4"],
    ["receiver", "receiver.1", "receiver.2", "receiver.3", "receiver.4"],
];

#[test]
fn from_one_to_three() {
    grow(1);
}

#[test]
fn from_three_to_five() {
    grow(3);
}

#[test]
fn a_machine_that_was_once_the_lone_end_takes_the_first_seat_again() {
    let mut site = prepare(1);
    site.start();
    for end @ [first, ..] in ENDS {
        let [anchor, former] = ["config.anchor", "former"].map(|name| site.mesh.path(first).join(name));
        site.stop(first);
        site.mesh.copy_folder(&anchor, &former);
        site.mesh.start(first);
        site.await_ok();
        add_two(&mut site, end, 1);

        site.stop(first);
        site.empty(first);
        fs::remove_dir_all(&anchor).and_then(|()| fs::rename(&former, &anchor)).unwrap();
        site.sign(&format!("replace {first} --key {}", site.mesh.make_key(first)));
        site.bring_charter(first, first);
        site.mesh.run(&format!("publish office/membership --force --wait 0 {}", site.mesh.at(&end[1..3])), "");
        site.mesh.spawn(first);
        site.mesh.await_ok(&end[..3]);
    }
    assert!(
        site.mesh.succeed(&format!("read --at {}", ENDS[1][..3].iter().map(|it| site.mesh.api(it)).join(",")), "")
            == lines(1..=OLD_MESSAGES)
    );
}

#[test]
fn so_it_does_on_a_backup_that_its_anchor_has_left_behind_and_keeps_what_only_that_has() {
    let (mut site, end @ [first, ..]) = (prepare(1), ENDS[0]);
    site.start();
    let [data, anchor, backup, former] =
        ["data", "config.anchor", "backup", "former"].map(|it| site.mesh.path(first).join(it));
    site.stop(first);
    site.mesh.copy_folder(&data, &backup);
    site.mesh.start(first);
    site.mesh.succeed("send", &lines(1..=OLD_MESSAGES));
    RELAYS.into_iter().for_each(|relay| site.mesh.kill(relay));
    let mut producer = Process::start(&site.mesh, "send");
    producer.feed("unsaved\n");
    wait_until("it is accepted", || site.mesh.status(first)["synced_through"] == 2 * OLD_MESSAGES + 1);
    drop(producer);
    site.stop(first);
    fs::rename(&anchor, &former).unwrap();
    site.empty(first);
    site.mesh.succeed("reinstate --overrule --config sender/config.toml", "");
    RELAYS.into_iter().chain([first]).for_each(|node| site.mesh.start(node));
    site.mesh.succeed("send", "later\n");
    add_two(&mut site, end, 1);

    site.stop(first);
    for (old, place) in [(&backup, &data), (&former, &anchor)] {
        fs::remove_dir_all(place).and_then(|()| fs::rename(old, place)).unwrap();
    }
    site.sign(&format!("replace {first} --key {}", site.mesh.make_key(first)));
    site.bring_charter(first, first);
    site.mesh.run(&format!("publish office/membership --force --wait 0 {}", site.mesh.at(&end[1..3])), "");
    site.mesh.spawn(first);
    site.await_words(&end[..3], "`scree salvage --submit`");
    site.mesh.succeed(&format!("salvage --config sender/config.toml --submit {}", site.mesh.at(&end[..3])), "");
    assert_eq!(site.mesh.succeed(&format!("read --from {}", 2 * OLD_MESSAGES + 1), ""), "later\nunsaved\n");
}

#[test]
fn a_gateway_goes_on_after_a_planned_move_although_the_senders_leader_dies_just_after_the_farewell() {
    let mut site = prepare(1);
    site.mesh.configure("receiver", |it| it.endpoint.as_mut().unwrap().stream.readers = vec!["desk".into()]);
    site.start();
    add_two(&mut site, ENDS[0], 1);
    let gateway = "read --as desk --exclusive --marks --exec sed -u s/[[:space:]].*//";
    site.mesh.succeed(gateway, "");
    site.mesh.succeed(&format!("send --to {}", SENDERS.map(|it| site.mesh.api(it)).iter().join(",")), "next\n");
    let [leader, ..] = site.mesh.await_whole(SENDERS);
    site.stop("receiver");
    site.mesh.kill(leader);

    site.mesh.start(leader);
    site.empty("receiver");
    fs::remove_dir_all(site.mesh.path("receiver/config.anchor")).unwrap();
    site.sign(&format!("replace receiver --key {}", site.mesh.make_key("receiver")));
    site.bring_charter("receiver", "receiver");
    site.mesh.start("receiver");
    site.mesh.succeed(&format!("publish office/membership --force --wait 60 {}", site.mesh.at(&SENDERS)), "");
    wait_until("it has caught up", || site.mesh.status("receiver")["state"] == "running");
    site.mesh.succeed(gateway, "");
}

#[test]
fn a_machine_that_is_restored_from_before_the_growth_asks_for_its_restart() {
    let (mut site, end @ [first, ..]) = (prepare(1), ENDS[1]);
    site.start();
    let [folder, image] = [first, "image"].map(|name| site.mesh.path(name));
    site.stop(first);
    site.mesh.copy_folder(&folder, &image);
    site.mesh.start(first);
    site.await_ok();
    add_two(&mut site, end, 1);

    site.stop(first);
    fs::remove_dir_all(&folder).and_then(|()| fs::rename(&image, &folder)).unwrap();
    site.mesh.start(first);
    wait_until("it asks", || site.mesh.status(first)["findings"][0]["reason"] == "restart_needed");
    site.stop(first);
    site.mesh.spawn(first);
    site.await_ok();
}

#[test]
fn neither_ends_status_is_good_while_the_original_machine_still_runs_alone() {
    let (mut site, end @ [first, ..]) = (prepare(1), ENDS[1]);
    site.start();
    site.await_ok();
    bring_two(&mut site, end, 1);
    for (node, reason) in [(first, "restart_needed"), ("sender", "far_end_unwell")] {
        wait_until(reason, || {
            let status = site.mesh.run(&format!("status --json {}", site.mesh.at(&[node])), "");
            !status.status.success() && String::from_utf8_lossy(&status.stdout).contains(reason)
        });
    }
}

/// As soon as the status is good, all the machines that were there before lose their disks.
fn grow(members: usize) {
    let mut site = prepare(members);
    site.under_load(|site| {
        ENDS.into_iter().for_each(|end| add_two(site, end, members));
        for node in site.endpoints() {
            site.mesh.kill(node);
            site.empty(node);
        }
        site.endpoints().into_iter().for_each(|node| site.mesh.spawn(node));
    });
}

fn prepare(members: usize) -> Site {
    let site = Site::new(members);
    for (end, seat) in ENDS.into_iter().cartesian_product(members..members + 2) {
        site.set_up_machine(end[seat], end[seat], end[0], 100 * seat as u16);
    }
    site
}

fn add_two(site: &mut Site, end: [&'static str; 5], members: usize) {
    bring_two(site, end, members);
    end[..members].iter().for_each(|node| site.stop(node));
    end[..members].iter().for_each(|node| site.mesh.spawn(node));
    site.await_ok();
}

fn bring_two(site: &mut Site, end: [&'static str; 5], members: usize) {
    let (old, new) = end[..members + 2].split_at(members);
    let addresses = |nodes: &[&str], ports| nodes.iter().map(|it| above(site.mesh.config(it).listen, ports)).join(",");
    let (listens, peers) = (addresses(new, 0), addresses(if members == 1 { &end[..3] } else { new }, 50));
    let keys = new.iter().map(|member| site.mesh.make_key(member)).join(",");
    site.sign(&format!("grow {} --keys {keys} --addresses {listens} --peer-addresses {peers}", end[0]));
    // The new members cannot confirm it yet.
    site.mesh.run(&format!("publish office/membership --wait 0 {}", site.mesh.at(old)), "");
    for member in new {
        site.bring_charter(member, member);
        site.mesh.spawn(member);
    }
    site.publish_at(old);
}
