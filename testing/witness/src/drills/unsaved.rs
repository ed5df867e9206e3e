//! A receiver that restarts after its readers have seen more than the sender knows to be saved.
//!
//! It serves again once it has what was saved. Until the rest has come, it must neither end a read nor refuse one.

use anyhow::{Context, Result, ensure};
use serde_json::json;

use super::{PRODUCERS, Scene, finish};
use crate::clients::Clients;
use crate::lab::{Disk, Lab};
use crate::system::{RECEIVER, SENDER, sleep_s, wait_until};

const RELAYS: [&str; 2] = ["r0", "r1"];
/// With the links' width, this makes the backlog of an outage take about half a second, in which the sender can be hit.
const MESSAGES_PER_S: f64 = 1500.0;
const LINK_MBIT_S: u32 = 80;
/// So long that readers are ahead of the receipts by more than one commit brings back.
const LINK_DELAY_MS: u32 = 100;
/// The receiver's disk, and the sender's if it too loses power while the receiver catches up. One is always kept.
const ROUNDS: [(Disk, Option<Disk>); 7] = [
    (Disk::Empty, None),
    (Disk::Snapshot, None),
    (Disk::Empty, Some(Disk::Kept)),
    (Disk::Snapshot, Some(Disk::Kept)),
    (Disk::Kept, None),
    (Disk::Kept, Some(Disk::Kept)),
    (Disk::Kept, Some(Disk::Empty)),
];

pub fn shown_not_saved(scene: &mut Scene) -> Result<()> {
    let links = [[SENDER, "r0"], RELAYS, ["r1", RECEIVER]];
    let (lab, clients) = scene.lab(&json!({"relays": RELAYS.len(), "links": links}))?;
    lab.inject(&clients, &[json!({"do": "shape", "links": "all", "delay_ms": LINK_DELAY_MS, "mbit_s": LINK_MBIT_S})])?;
    clients.produce(&[lab.address("sender_api")], PRODUCERS, MESSAGES_PER_S);
    clients.await_progress(1000)?;
    lab.inject(&clients, &[json!({"do": "snapshot", "nodes": [RECEIVER]})])?;
    let mut leads = Vec::new();
    for (disk, sender_disk) in ROUNDS {
        clients.await_progress(1000)?;
        let saved = lose_receipts(&lab, &clients)?;
        leads.push(clients.followed_through().saturating_sub(saved));
        restart_receiver(&lab, &clients, disk, saved)?;
        if let Some(sender_disk) = sender_disk {
            wait_until("the receiver has what was saved", || {
                position(&lab, RECEIVER, "synced_through") >= Some(saved)
            })?;
            lab.cut_power(&clients, SENDER, sender_disk)?;
        }
        lab.await_two_copies()?;
    }
    ensure!(leads.iter().any(|&lead| lead > 0), "readers never saw more than was saved");
    scene.figures.push(format!("readers were ahead of the receipts by {leads:?}"));
    finish(&clients, 1)
}

/// Kills the relays with the receipts that are under way, and gives how far the stream is saved.
fn lose_receipts(lab: &Lab, clients: &Clients) -> Result<u64> {
    lab.inject(clients, &[json!({"do": "link_down", "links": [[SENDER, "r0"]]})])?;
    sleep_s(0.5);
    lab.inject(clients, &[json!({"do": "kill", "nodes": RELAYS}), json!({"do": "link_up", "links": "all"})])?;
    position(lab, SENDER, "saved_through").context("the sender gives no status")
}

/// It first runs without a path, so that it has only its own disk to go by.
fn restart_receiver(lab: &Lab, clients: &Clients, disk: Disk, saved: u64) -> Result<()> {
    lab.cut_power(clients, RECEIVER, disk)?;
    // A snapshot of a running folder can miss a file.
    let held = clients.read_behind(disk == Disk::Snapshot)?;
    ensure!(disk != Disk::Kept || held >= saved, "a current disk shows {held} of {saved} saved messages");
    let (end, next) = clients.read(1);
    ensure!(next == 1, "a receiver that had heard from no sender served up to {next}, and then {end:?}");
    lab.inject(clients, &[json!({"do": "start", "nodes": RELAYS})])
}

fn position(lab: &Lab, endpoint: &str, key: &str) -> Option<u64> {
    lab.status(endpoint)[key].as_u64()
}
