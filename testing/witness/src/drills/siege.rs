//! Endpoints that lose power and disks while the relays between them are hostile.

use std::sync::Arc;

use anyhow::{Result, ensure};
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::{MESSAGES_PER_S, PRODUCERS, Scene, finish};
use crate::clients::Clients;
use crate::lab::{Disk, Lab};
use crate::offline_ca::OfflineCa;
use crate::system::{ENDPOINTS, RECEIVER, SENDER, mentions, sleep_s};

const LAYERS: usize = 3;
/// In each layer, all relays but the last are corrupt.
const WIDTH: usize = 4;
const HONEST: [&str; 5] = [SENDER, "r3", "r7", "r11", RECEIVER];

pub fn siege(scene: &mut Scene) -> Result<()> {
    let (lab, clients) = besiege(scene)?;
    cut_power_in_turn(&lab, &clients, || Ok(()))?;
    lift(&lab, &clients)
}

/// Every link loses packets, the corrupt relays' links flap too, and honest nodes freeze between the power cuts.
pub fn lossy(scene: &mut Scene) -> Result<()> {
    let (lab, clients) = besiege(scene)?;
    let is_honest = |node: &Value| HONEST.iter().any(|honest| node == honest);
    let mut shaky = layered_topology()["links"].as_array().cloned().unwrap_or_default();
    shaky.retain(|link| !is_honest(&link[0]) || !is_honest(&link[1]));
    let flap =
        json!({"do": "flap", "links": shaky, "up_s": [1, 4], "down_s": [0.1, 0.5], "seed": rand::random::<u32>()});
    lab.inject(&clients, &[json!({"do": "shape", "links": "all", "delay_ms": 2, "loss": 0.01}), flap])?;
    cut_power_in_turn(&lab, &clients, || {
        let frozen: Vec<_> = HONEST.choose_multiple(&mut rand::rng(), 2).collect();
        lab.inject(&clients, &[json!({"do": "pause", "nodes": frozen})])?;
        sleep_s(rand::random_range(0.1..3.0));
        lab.inject(&clients, &[json!({"do": "resume", "nodes": frozen})])
    })?;
    let moves = HONEST.map(|node| mentions(&lab.log(node), "over Quic"));
    ensure!(!moves.contains(&0), "a node of the honest path never moved to QUIC: {moves:?}");
    lift(&lab, &clients)
}

/// After each power cut all links narrow for so long that nodes give up connections with packets half sent.
pub fn choked(scene: &mut Scene) -> Result<()> {
    let (lab, clients) = besiege(scene)?;
    let shape =
        |mbit_s| lab.inject(&clients, &[json!({"do": "shape", "links": "all", "delay_ms": 2, "mbit_s": mbit_s})]);
    cut_power_in_turn(&lab, &clients, || {
        sleep_s(rand::random_range(0.0..0.6));
        shape(0.2)?;
        sleep_s(rand::random_range(1.0..4.0));
        shape(10_000.0)
    })?;
    let resets: usize = HONEST.iter().map(|node| mentions(&lab.log(node), "gave up a connection")).sum();
    ensure!(resets > 0, "no node of the honest path gave up a connection");
    scene.figures.push(format!("the honest path's nodes gave up {resets} connections"));
    lift(&lab, &clients)
}

/// Both endpoints and the honest path change keys, and corrupt relays are removed, amid power cuts.
pub fn rotation(scene: &mut Scene) -> Result<()> {
    let (lab, clients) = besiege(scene)?;
    let relays = (0..LAYERS * WIDTH).map(|relay| format!("r{relay}"));
    let mut offline_ca = OfflineCa::open(&lab.dir, relays.chain(ENDPOINTS.map(String::from)).collect())?;
    // The lab's relays take no SIGHUP, so they are restarted.
    let take_up = &mut |node: &str| {
        if ENDPOINTS.contains(&node) { lab.reload(node) } else { lab.cut_power(&clients, node, Disk::Kept) }?;
        if rand::random_ratio(1, 8) {
            lab.cut_power(&clients, ENDPOINTS.choose(&mut rand::rng()).expect("there are two"), Disk::Kept)?;
        }
        Ok(())
    };
    for node in HONEST {
        let change_key = if ENDPOINTS.contains(&node) { OfflineCa::rotate_endpoint } else { OfflineCa::rekey_relay };
        change_key(&offline_ca, node, take_up)?;
        clients.await_progress(5000)?;
    }
    // The corrupt relays of the middle layer.
    for relay in WIDTH..2 * WIDTH - 1 {
        let mut named = offline_ca.remove_relay(&format!("r{relay}"))?;
        named.retain(|node| ENDPOINTS.contains(&&**node));
        offline_ca.distribute(named, take_up)?;
    }
    // The backups are from before all this.
    cut_power_in_turn(&lab, &clients, || Ok(()))?;
    lift(&lab, &clients)
}

/// A loaded mesh with a backup of each endpoint, and a single honest path.
fn besiege(scene: &mut Scene) -> Result<(Lab, Arc<Clients>)> {
    let (lab, clients) = scene.lab(&layered_topology())?;
    lab.inject(&clients, &[json!({"do": "shape", "links": "all", "delay_ms": 2})])?;
    clients.produce(&[lab.address("sender_api")], PRODUCERS, MESSAGES_PER_S / 2.0);
    clients.await_progress(2000)?;
    lab.inject(&clients, &[json!({"do": "snapshot", "nodes": ENDPOINTS})])?;
    lab.inject(&clients, &corruptions())?;
    Ok((lab, clients))
}

/// Ends a siege, and hands the judge what the sender has excluded.
fn lift(lab: &Lab, clients: &Clients) -> Result<()> {
    finish(clients, 1)?;
    lab.note_exclusions(clients)
}

/// Each endpoint loses power five times. The list of exclusions must outlive all but the loss of the sender's disk.
fn cut_power_in_turn(lab: &Lab, clients: &Clients, after_each: impl Fn() -> Result<()>) -> Result<()> {
    for disk in [Disk::Kept, Disk::Snapshot, Disk::Kept, Disk::Empty, Disk::Kept] {
        for endpoint in ENDPOINTS {
            clients.await_progress(5000)?;
            let listed = lab.exclusions()?;
            lab.cut_power(clients, endpoint, disk)?;
            after_each()?;
            lab.await_two_copies()?;
            if endpoint != SENDER || disk == Disk::Kept {
                ensure!(lab.exclusions()?.starts_with(&listed), "a power cut changed the exclusions {listed:?}");
            }
        }
    }
    Ok(())
}

pub fn layered_topology() -> Value {
    let relays = (0..LAYERS).map(|layer| (0..WIDTH).map(|place| format!("r{}", layer * WIDTH + place)).collect());
    let layers: Vec<Vec<String>> =
        [vec![SENDER.into()]].into_iter().chain(relays).chain([vec![RECEIVER.into()]]).collect();
    let links = layers.windows(2).flat_map(|pair| pair[0].iter().flat_map(|a| pair[1].iter().map(move |b| [a, b])));
    json!({"relays": LAYERS * WIDTH, "links": links.collect::<Vec<_>>()})
}

pub fn corruptions() -> Vec<Value> {
    let kinds = ["replay", "forge", "replay", "tamper", "drop", "cook", "replay", "frame", "censor"];
    let relays = (0..LAYERS * WIDTH).filter(|relay| relay % WIDTH != WIDTH - 1);
    let corrupt = |(relay, kind)| {
        let is_random = ["tamper", "drop", "cook", "frame"].contains(&kind);
        let attack = if is_random { json!({"kind": kind, "one_in": 20}) } else { json!({"kind": kind}) };
        json!({"do": "corrupt", "relays": [format!("r{relay}")], "as": attack})
    };
    relays.zip(kinds).map(corrupt).collect()
}
