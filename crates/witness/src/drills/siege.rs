//! Endpoints that lose power and disks while the relays between them are hostile.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Instant;

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use super::{MESSAGES_PER_S, Scene, finish};
use crate::clients::Clients;
use crate::lab::Lab;
use crate::plain::{ENDPOINTS, RECEIVER, SENDER};
use crate::record::Event;
use crate::system::{is_whole, sleep_s, wait_until};

const LAYERS: usize = 3;
/// In each layer, all relays but the last are corrupt.
const WIDTH: usize = 4;

pub fn siege(scene: &mut Scene) -> Result<()> {
    let topology = scene.dir.join("topology.json");
    fs::write(&topology, layered_topology().to_string())?;
    let lab = Lab::up(&topology, &scene.dir.join("mesh"))?;
    let clients = scene.attend(lab.address("receiver_api"), lab.verifier())?;
    lab.inject(&clients, &[json!({"do": "shape", "links": "all", "delay_ms": 2})])?;
    clients.produce(&[lab.address("sender_api")], 4, MESSAGES_PER_S / 2.0);
    clients.await_progress(2000)?;
    lab.inject(&clients, &[json!({"do": "snapshot", "nodes": ENDPOINTS})])?;
    lab.inject(&clients, &corruptions())?;
    for disk in ["kept", "snapshot", "kept", "empty", "kept"] {
        for endpoint in ENDPOINTS {
            clients.await_progress(5000)?;
            lab.cut_power(&clients, endpoint, disk)?;
            lab.await_two_copies()?;
            if endpoint == SENDER && disk != "kept" {
                clients.note(Event::SenderDiskDoubted(false));
            }
        }
    }
    finish(&clients, 1)?;
    lab.note_exclusions(&clients)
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
