//! Ends of three members. No drill here excuses anything: what was accepted is never resent, and must be output.

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use super::siege::{corruptions, layered_topology};
use super::{MESSAGES_PER_S, PRODUCERS, Scene, finish};
use crate::clients::Clients;
use crate::lab::Lab;
use crate::record::Event;
use crate::system::{ENDPOINTS, RECEIVER, SENDER, await_full_group, members, sleep_s};

/// In a siege, each end's leader meets every fault in turn. The stream must move on while it is still away.
pub fn failovers(scene: &mut Scene) -> Result<()> {
    let mut topology = layered_topology();
    topology["members"] = members(SENDER).len().into();
    let (lab, clients) = scene.lab(&topology)?;
    clients.produce(&[&lab.apis(SENDER)], PRODUCERS, MESSAGES_PER_S / 5.0);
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
        let (leader, listed) = (await_full_group(end, |member| lab.status(member))?, lab.exclusions()?);
        strike(&lab, &clients, fault, &[&leader])?;
        clients.await_progress(3000)?;
        strike(&lab, &clients, cure, &[&leader])?;
        await_full_group(end, |member| lab.status(member))?;
        let now_listed = lab.exclusions()?;
        ensure!(listed.iter().all(|it| now_listed.contains(it)), "{fault} turned {listed:?} into {now_listed:?}");
    }
    leave_the_receivers_leader_alone(&lab, &clients)?;
    finish(&clients, 1)?;
    lab.note_exclusions(&clients)
}

/// The judge sees to it that nothing new is saved meanwhile.
fn leave_the_receivers_leader_alone(lab: &Lab, clients: &Clients) -> Result<()> {
    let (leader, all) = (await_full_group(RECEIVER, |member| lab.status(member))?, members(RECEIVER));
    let followers = Vec::from_iter(all.iter().filter(|&member| *member != leader));
    strike(lab, clients, &json!({"do": "pause"}), &followers)?;
    clients.note(Event::ReceiverAway(true));
    sleep_s(2.0);
    clients.note(Event::ReceiverAway(false));
    strike(lab, clients, &json!({"do": "resume"}), &followers)
}

fn strike(lab: &Lab, clients: &Clients, event: &Value, nodes: &[&String]) -> Result<()> {
    let mut event = event.clone();
    event["nodes"] = json!(nodes);
    lab.inject(clients, &[event])
}
