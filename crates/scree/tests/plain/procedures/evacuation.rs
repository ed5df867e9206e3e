//! The sender leaves Tarrow for Halden, and goes back.

use rustix::process::Signal;

use super::site::{RELAYS, Site, above};
use crate::groups::SENDERS;
use crate::mesh::wait_until;

type Machines = &'static [&'static str];

#[test]
fn of_a_single_sender() {
    there_and_back(1, leave);
}

#[test]
fn of_a_group_in_a_hurry() {
    there_and_back(3, leave);
}

#[test]
fn of_a_group_one_member_at_a_time() {
    there_and_back(3, |site, from, to, link| {
        site.sign(&format!("{link} sender receiver"));
        for (seat, node) in SENDERS.into_iter().enumerate() {
            site.stop(from[seat]);
            sign_move(site, node, to[seat]);
            site.bring_charter(node, to[seat]);
            site.mesh.spawn(to[seat]);
            site.publish_at(&site.receivers);
            site.senders[seat] = to[seat];
            site.await_ok();
        }
    });
}

#[test]
fn of_a_single_sender_that_is_already_gone() {
    already_gone(1);
}

#[test]
fn of_a_group_that_is_already_gone() {
    already_gone(3);
}

#[test]
fn of_a_group_that_was_cut_off_and_never_stops() {
    let (mut site, tarrow, halden) = prepare(3);
    site.under_load(|site| {
        tarrow.iter().for_each(|machine| site.mesh.signal(machine, Signal::STOP));
        sign_moves(site, halden, "link");
        take_over(site, halden);
        // Or their open calls would tell it.
        RELAYS.into_iter().for_each(|relay| site.mesh.kill(relay));
        tarrow.iter().for_each(|machine| site.mesh.signal(machine, Signal::CONT));
        RELAYS.into_iter().for_each(|relay| site.mesh.start(relay));
        let hand_over = format!("group handover {}", site.mesh.at(tarrow));
        wait_until("it has a new leader", || site.mesh.run(&hand_over, "").status.success());
        site.flows();
    });
}

#[test]
fn is_not_published_at_a_spare_that_could_not_hear_a_running_sender_object() {
    let (mut site, _, halden) = prepare(1);
    site.start();
    sign_moves(&site, halden, "link");
    site.mesh.start(halden[0]);
    site.mesh.fail(&format!("publish office/membership {}", site.mesh.at(halden)), "", "might shut out");
    site.mesh.succeed("send", "Tarrow still saves\n");
    ["sender", halden[0]].into_iter().for_each(|machine| site.stop(machine));
    take_over(&mut site, halden);
    site.publish_at(halden);
}

#[test]
fn is_published_beside_a_dead_relay_at_a_receiver_that_has_had_it_by_hand() {
    let (mut site, _, halden) = prepare(1);
    site.start();
    site.mesh.kill("sender");
    sign_moves(&site, halden, "link");
    site.bring_charter("receiver", "receiver");
    site.mesh.hang_up("receiver", "reloaded");
    site.mesh.run(&format!("fleet {}", site.mesh.at(&site.receivers)), "");
    site.mesh.kill("r3");
    site.mesh.run(&format!("publish office/membership --wait 0 {}", site.mesh.at(&site.receivers)), "");
    wait_until("it is published", || site.mesh.log("r0").contains("took a published change"));
}

#[test]
fn is_not_published_at_a_spare_whose_relay_is_as_new() {
    let (mut site, _, halden) = prepare(1);
    site.start();
    let address = above(site.mesh.config("r0").listen, 200);
    std::fs::create_dir(site.mesh.path("r4")).unwrap();
    site.sign(&format!("add --key {} --address {address} --links sender,receiver", site.mesh.make_key("r4")));
    let relays = site.mesh.config("sender").identity().unwrap().charter.neighbours.clone();
    relays.iter().for_each(|relay| site.sign(&format!("unlink sender {relay}")));
    sign_move(&site, "sender", halden[0]);
    site.bring_charter("sender", halden[0]);
    site.mesh.copy_folder(&site.mesh.path("office/r4"), &site.mesh.path(""));
    ["r4", halden[0]].into_iter().for_each(|machine| site.mesh.start(machine));
    site.mesh.fail(&format!("publish office/membership {}", site.mesh.at(halden)), "", "might shut out");
    site.mesh.succeed("send", "Tarrow still saves\n");
}

fn there_and_back(members: usize, procedure: fn(&mut Site, Machines, Machines, &str)) {
    let (mut site, tarrow, halden) = prepare(members);
    site.under_load(|site| {
        procedure(site, tarrow, halden, "link");
        procedure(site, halden, tarrow, "unlink");
    });
}

fn already_gone(members: usize) {
    let (mut site, tarrow, halden) = prepare(members);
    site.under_load(|site| {
        tarrow.iter().for_each(|machine| site.mesh.kill(machine));
        sign_moves(site, halden, "link");
        take_over(site, halden);
    });
}

fn prepare(members: usize) -> (Site, Machines, Machines) {
    let (tarrow, halden) = (&SENDERS[..members], &["halden-sender", "halden-sender.1", "halden-sender.2"][..members]);
    let mut site = Site::new(members);
    halden.iter().zip(tarrow).for_each(|(machine, node)| site.set_up_machine(machine, node, node, 100));
    site.mesh.spare_senders = halden.iter().map(|machine| site.mesh.api(machine)).collect();
    (site, tarrow, halden)
}

fn leave(site: &mut Site, from: Machines, to: Machines, link: &str) {
    sign_moves(site, to, link);
    site.mesh.succeed(&format!("drain {}", site.mesh.at(from)), "");
    from.iter().for_each(|machine| site.stop(machine));
    take_over(site, to);
}

fn sign_moves(site: &Site, to: Machines, link: &str) {
    to.iter().zip(SENDERS).for_each(|(machine, node)| sign_move(site, node, machine));
    site.sign(&format!("{link} sender receiver"));
    to.iter().zip(SENDERS).for_each(|(machine, node)| site.bring_charter(node, machine));
}

fn sign_move(site: &Site, node: &str, machine: &str) {
    let (key, address) = (site.mesh.make_key(machine), site.mesh.config(machine).listen);
    let peer = if site.senders.len() > 1 { format!("--peer-address {}", above(address, 50)) } else { String::new() };
    site.sign(&format!("replace {node} --key {key} --address {address} {peer}"));
}

fn take_over(site: &mut Site, to: Machines) {
    to.iter().for_each(|machine| site.mesh.start(machine));
    site.publish_at(&site.receivers);
    site.senders = to.to_vec();
    site.mesh.succeed(&format!("drain --undo {}", site.mesh.at(to)), "");
    site.await_ok();
}
