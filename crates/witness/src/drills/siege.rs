//! Endpoints that lose power and disks while the relays between them are hostile.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Instant;

use anyhow::{Result, ensure};
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::{MESSAGES_PER_S, Scene, finish};
use crate::clients::Clients;
use crate::lab::Lab;
use crate::office::Office;
use crate::plain::{ENDPOINTS, RECEIVER, SENDER};
use crate::record::Event;
use crate::system::{is_whole, mentions, sleep_s, wait_until};

const LAYERS: usize = 3;
/// In each layer, all relays but the last are corrupt.
const WIDTH: usize = 4;
const HONEST: [&str; 5] = [SENDER, "r3", "r7", "r11", RECEIVER];

pub fn siege(scene: &mut Scene) -> Result<()> {
    let (lab, clients) = besiege(scene)?;
    cut_power_in_turn(&lab, &clients, || Ok(()))?;
    finish(&clients, 1)?;
    lab.note_exclusions(&clients)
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
    let moves = HONEST.map(|node| mentions(&lab.log(node), "over QUIC"));
    ensure!(!moves.contains(&0), "a node of the honest path never moved to QUIC: {moves:?}");
    finish(&clients, 1)?;
    lab.note_exclusions(&clients)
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
    let resets: usize = HONEST.iter().map(|node| mentions(&lab.log(node), "gave up the connection")).sum();
    ensure!(resets > 0, "no node of the honest path gave up a connection");
    scene.figures.push(format!("the honest path's nodes gave up {resets} connections"));
    finish(&clients, 1)?;
    lab.note_exclusions(&clients)
}

/// Both endpoints and the honest path change keys, and corrupt relays are removed, amid power cuts.
pub fn rotation(scene: &mut Scene) -> Result<()> {
    let (lab, clients) = besiege(scene)?;
    let relays = (0..LAYERS * WIDTH).map(|relay| format!("r{relay}"));
    let mut office = Office::open(&lab.dir, relays.chain(ENDPOINTS.map(String::from)).collect())?;
    // The lab's relays take no SIGHUP, so they are restarted.
    let take_up = &mut |node: &str| {
        if ENDPOINTS.contains(&node) { lab.reload(node) } else { lab.cut_power(&clients, node, "kept") }?;
        if rand::random_ratio(1, 8) {
            lab.cut_power(&clients, ENDPOINTS.choose(&mut rand::rng()).expect("there are two"), "kept")?;
        }
        Ok(())
    };
    for node in HONEST {
        if ENDPOINTS.contains(&node) {
            office.rotate_endpoint(node, take_up)
        } else {
            office.rekey_relay(node, take_up)
        }?;
        clients.await_progress(5000)?;
    }
    for relay in WIDTH..2 * WIDTH - 1 {
        let mut named = office.remove_relay(&format!("r{relay}"))?;
        named.retain(|node| ENDPOINTS.contains(&&**node));
        office.distribute(named, take_up)?;
    }
    // The backups are from before all this.
    cut_power_in_turn(&lab, &clients, || Ok(()))?;
    finish(&clients, 1)?;
    lab.note_exclusions(&clients)
}

/// A loaded mesh with a backup of each endpoint, and a single honest path.
fn besiege(scene: &mut Scene) -> Result<(Lab, Arc<Clients>)> {
    let topology = scene.dir.join("topology.json");
    fs::write(&topology, layered_topology().to_string())?;
    let lab = Lab::up(&topology, &scene.dir.join("mesh"))?;
    let clients = scene.attend(lab.address("receiver_api"), lab.verifier())?;
    lab.inject(&clients, &[json!({"do": "shape", "links": "all", "delay_ms": 2})])?;
    clients.produce(&[lab.address("sender_api")], 4, MESSAGES_PER_S / 2.0);
    clients.await_progress(2000)?;
    lab.inject(&clients, &[json!({"do": "snapshot", "nodes": ENDPOINTS})])?;
    lab.inject(&clients, &corruptions())?;
    Ok((lab, clients))
}

fn cut_power_in_turn(lab: &Lab, clients: &Clients, after_each: impl Fn() -> Result<()>) -> Result<()> {
    for disk in ["kept", "snapshot", "kept", "empty", "kept"] {
        for endpoint in ENDPOINTS {
            clients.await_progress(5000)?;
            let listed = lab.exclusions()?;
            lab.cut_power(clients, endpoint, disk)?;
            after_each()?;
            lab.await_two_copies()?;
            if endpoint == SENDER && disk != "kept" {
                clients.note(Event::SenderDiskDoubted(false));
            } else {
                ensure!(lab.exclusions()?.starts_with(&listed), "a power cut changed the exclusions {listed:?}");
            }
        }
    }
    Ok(())
}

fn layered_topology() -> Value {
    let relays = (0..LAYERS).map(|layer| (0..WIDTH).map(|place| format!("r{}", layer * WIDTH + place)).collect());
    let layers: Vec<Vec<String>> =
        [vec![SENDER.into()]].into_iter().chain(relays).chain([vec![RECEIVER.into()]]).collect();
    let links = layers.windows(2).flat_map(|pair| pair[0].iter().flat_map(|a| pair[1].iter().map(move |b| [a, b])));
    json!({"relays": LAYERS * WIDTH, "links": links.collect::<Vec<_>>()})
}

fn corruptions() -> Vec<Value> {
    let kinds = ["replay", "forge", "replay", "tamper", "drop", "cook", "replay", "frame", "censor"];
    let relays = (0..LAYERS * WIDTH).filter(|relay| relay % WIDTH != WIDTH - 1);
    let corrupt = |(relay, kind)| {
        let is_random = ["tamper", "drop", "cook", "frame"].contains(&kind);
        let attack = if is_random { json!({"kind": kind, "one_in": 20}) } else { json!({"kind": kind}) };
        json!({"do": "corrupt", "relays": [format!("r{relay}")], "as": attack})
    };
    relays.zip(kinds).map(corrupt).collect()
}

/// Timed from the power cut until the endpoint says that it is whole, beside a live stream of 1,000 messages a second.
pub fn refill(scene: &mut Scene, workload: &Path, messages: u64) -> Result<()> {
    let lab = Lab::up(&workload.join("topology.json"), &scene.dir.join("mesh"))?;
    let clients = scene.attend(lab.address("receiver_api"), lab.verifier())?;
    let faults = fs::read_to_string(workload.join("faults.jsonl"))?;
    let faults: Vec<Value> = faults.lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
    let over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let player = scope.spawn(|| play_faults(&lab, &clients, faults, &over));
        let outcome = time_refills(scene, &lab, &clients, messages);
        over.store(true, SeqCst);
        outcome.and(player.join().expect("the player does not panic"))
    })
}

fn time_refills(scene: &mut Scene, lab: &Lab, clients: &Clients, messages: u64) -> Result<()> {
    sleep_s(2.0);
    clients.produce(&[lab.address("sender_api")], 16, 40_000.0);
    clients.await_progress(messages)?;
    clients.drain()?;
    clients.produce(&[lab.address("sender_api")], 2, 1000.0);
    for endpoint in [RECEIVER, SENDER] {
        lab.await_two_copies()?;
        let (megabytes, start) = (clients.followed_through() as f64 / 1000.0, Instant::now());
        lab.cut_power(clients, endpoint, "empty")?;
        wait_until("the endpoint serves again", || lab.status(endpoint)["state"] == "running")?;
        let outage = start.elapsed();
        wait_until("the endpoint is whole", || is_whole(&lab.status(endpoint)))?;
        let rate = megabytes / start.elapsed().as_secs_f64();
        scene
            .figures
            .push(format!("{endpoint}: served after {outage:.2?}, refilled {megabytes:.0} MB at {rate:.1} MB/s"));
    }
    finish(clients, 1)?;
    lab.note_exclusions(clients)
}

fn play_faults(lab: &Lab, clients: &Clients, faults: Vec<Value>, over: &AtomicBool) -> Result<()> {
    let (start, last_s) = (Instant::now(), faults.last().and_then(|fault| fault["at"].as_f64()).unwrap_or(0.0));
    let mut faults = faults.into_iter().peekable();
    while !over.load(SeqCst) {
        let now_s = start.elapsed().as_secs_f64();
        ensure!(last_s <= 0.0 || now_s < last_s + 2.0, "the workload's faults ran out before the refills ended");
        let mut due: Vec<_> =
            std::iter::from_fn(|| faults.next_if(|fault| fault["at"].as_f64() <= Some(now_s))).collect();
        due.iter_mut().filter_map(Value::as_object_mut).for_each(|fault| drop(fault.remove("at")));
        lab.inject(clients, &due)?;
        sleep_s(0.1);
    }
    Ok(())
}
