//! Ends of three members. No drill here excuses anything: what was accepted is never resent, and must be output.

use std::sync::Arc;

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use super::members::{LEFT, open_offline_ca};
use super::siege::{corruptions, layered_topology};
use super::{PRODUCERS, Scene, finish};
use crate::clients::Clients;
use crate::lab::Lab;
use crate::offline_ca::OfflineCa;
use crate::plain::{Mesh, free_addresses};
use crate::record::Event;
use crate::system::{ENDPOINTS, RECEIVER, SENDER, await_full_group, members, sleep_s};

/// Six disks take each message.
const MESSAGES_PER_S: f64 = super::MESSAGES_PER_S / 5.0;

/// In a siege, each end's leader meets every fault in turn. The stream must move on while it is still away.
pub fn failovers(scene: &mut Scene) -> Result<()> {
    let mut topology = layered_topology();
    topology["members"] = members(SENDER).len().into();
    let (lab, clients) = scene.lab(&topology)?;
    clients.produce(&[&lab.apis(SENDER)], PRODUCERS, MESSAGES_PER_S);
    clients.await_progress(2000)?;
    lab.inject(&clients, &[json!({"do": "snapshot", "nodes": ENDPOINTS.map(members).concat()})])?;
    lab.inject(&clients, &corruptions())?;
    let faults = [
        [json!({"do": "kill", "unsynced": "lost"}), json!({"do": "start", "disk": "kept"})],
        [json!({"do": "pause"}), json!({"do": "resume"})],
        [json!({"do": "kill", "unsynced": "lost"}), json!({"do": "start", "disk": "snapshot"})],
        [json!({"do": "isolate"}), json!({"do": "rejoin"})],
        [json!({"do": "kill"}), json!({"do": "start", "disk": "empty"})],
        [json!({"do": "stop"}), json!({"do": "start", "disk": "kept"})],
    ];
    for ([fault, cure], end) in faults.iter().flat_map(|pair| ENDPOINTS.map(|end| (pair, end))) {
        let (leader, listed) = (await_full_group(end, |member| lab.admin(member))?, lab.exclusions()?);
        strike(&lab, &clients, fault, &[&leader])?;
        clients.await_progress(3000)?;
        strike(&lab, &clients, cure, &[&leader])?;
        await_full_group(end, |member| lab.admin(member))?;
        let now_listed = lab.exclusions()?;
        ensure!(listed.iter().all(|it| now_listed.contains(it)), "{fault} turned {listed:?} into {now_listed:?}");
    }
    leave_the_receivers_leader_alone(&lab, &clients)?;
    finish(&clients, 1)?;
    lab.note_exclusions(&clients)
}

/// Both ends grow under load. Then the machines that began the stream go for good, and all of it must still be there.
pub fn growth(scene: &mut Scene) -> Result<()> {
    let (mut mesh, clients, _) = grow_both_ends(scene, scene.mesh()?)?;
    mesh.kill_each(&ENDPOINTS)?;
    finish(&clients, 1)
}

/// Every member's machine is replaced in turn, by one with another key at other addresses. The old one comes back, is
/// never told, and is still on the clients' lists.
pub fn member_replaced(scene: &mut Scene) -> Result<()> {
    let (mut mesh, clients, offline_ca) = grow_both_ends(scene, scene.mesh()?)?;
    for end in ENDPOINTS {
        let (all, mut spare_api) = (members(end), spare_api(&mesh, end));
        for (member, peer) in all.iter().zip(all.iter().cycle().skip(1)) {
            mesh.kill(member)?;
            mesh.snapshot(member, LEFT)?;
            mesh.start(LEFT)?;
            let named = offline_ca.replace_member(member, &mesh.set_up_member(member, peer)?)?;
            mesh.configure(member, "endpoint.api", std::mem::replace(&mut spare_api, mesh.api(LEFT)))?;
            mesh.start(member)?;
            offline_ca.distribute(named, &mut |node| mesh.reload(node))?;
            await_full_group(end, |member| mesh.admin(member))?;
            clients.await_progress(2000)?;
            mesh.discard(LEFT)?;
        }
    }
    finish(&clients, 1)
}

pub fn grow_both_ends(scene: &mut Scene, mut mesh: Mesh) -> Result<(Mesh, Arc<Clients>, OfflineCa)> {
    let set_up = |end| {
        members(end)
            .into_iter()
            .skip(1)
            .map(|it| Ok((it.clone(), mesh.set_up_member(&it, end)?)))
            .collect::<Result<Vec<_>>>()
    };
    let newcomers = [set_up(SENDER)?, set_up(RECEIVER)?];
    let [senders, receivers] =
        ENDPOINTS.map(|end| members(end).map(|it| mesh.api(&it) + ",").concat() + &spare_api(&mesh, end));
    mesh.start_all()?;
    let (clients, mut offline_ca) =
        (scene.keep(Clients::start(&receivers, 1)?, scene.verifier()), open_offline_ca(scene)?);
    clients.produce(&[&senders], PRODUCERS, MESSAGES_PER_S);
    for (end, newcomers) in ENDPOINTS.into_iter().zip(newcomers) {
        clients.await_progress(5000)?;
        let named = offline_ca.grow(end, &free_addresses()[0], &newcomers)?;
        offline_ca.distribute(named, &mut |node| mesh.reload(node))?;
        clients.await_progress(1000)?;
        newcomers.iter().try_for_each(|(name, _)| mesh.start(name))?;
        mesh.restart(end)?;
        await_full_group(end, |member| mesh.admin(member))?;
    }
    Ok((mesh, clients, offline_ca))
}

/// A fourth address on the clients' list.
fn spare_api(mesh: &Mesh, end: &str) -> String {
    mesh.spare_addresses()[usize::from(end == RECEIVER)].clone()
}

/// The judge sees to it that nothing new is saved meanwhile.
fn leave_the_receivers_leader_alone(lab: &Lab, clients: &Clients) -> Result<()> {
    let (leader, all) = (await_full_group(RECEIVER, |member| lab.admin(member))?, members(RECEIVER));
    let followers = Vec::from_iter(all.iter().filter(|&member| *member != leader));
    strike(lab, clients, &json!({"do": "pause"}), &followers)?;
    clients.note_of_sender(SENDER, &Event::ReceiverAway(true));
    sleep_s(2.0);
    clients.note_of_sender(SENDER, &Event::ReceiverAway(false));
    strike(lab, clients, &json!({"do": "resume"}), &followers)
}

fn strike(lab: &Lab, clients: &Clients, event: &Value, nodes: &[&String]) -> Result<()> {
    let mut event = event.clone();
    event["nodes"] = json!(nodes);
    lab.inject(clients, &[event])
}
