//! A benchmark rather than a drill: how fast each endpoint backfills an empty disk, under a workload's faults.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Instant;

use anyhow::{Result, ensure};
use serde_json::Value;

use super::{Scene, finish};
use crate::clients::Clients;
use crate::lab::{Disk, Lab};
use crate::system::{RECEIVER, SENDER, is_running, is_whole, sleep_s, wait_until};

/// Timed from the power cut until the endpoint says that it is whole, beside a live stream of 1,000 messages a second.
pub fn backfill(scene: &mut Scene, workload: &Path, messages: u64) -> Result<()> {
    let (lab, clients) = scene.lab(&serde_json::from_slice(&fs::read(workload.join("topology.json"))?)?)?;
    let faults = fs::read_to_string(workload.join("faults.jsonl"))?;
    let faults: Vec<Value> = faults.lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
    let over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let player = scope.spawn(|| play_faults(&lab, &clients, faults, &over));
        let outcome = time_backfills(scene, &lab, &clients, messages);
        over.store(true, SeqCst);
        outcome.and(player.join().expect("the player does not panic"))
    })
}

fn time_backfills(scene: &mut Scene, lab: &Lab, clients: &Clients, messages: u64) -> Result<()> {
    sleep_s(2.0);
    clients.produce(&[lab.address("sender_api")], 16, 40_000.0);
    clients.await_progress(messages)?;
    clients.drain()?;
    clients.produce(&[lab.address("sender_api")], 2, 1000.0);
    for endpoint in [RECEIVER, SENDER] {
        lab.await_two_copies()?;
        let (megabytes, start) = (clients.followed_through() as f64 / 1000.0, Instant::now());
        lab.cut_power(clients, endpoint, Disk::Empty)?;
        wait_until("the endpoint serves again", || is_running(&lab.status(endpoint)))?;
        let outage = start.elapsed();
        wait_until("the endpoint is whole", || is_whole(&lab.status(endpoint)))?;
        let rate = megabytes / start.elapsed().as_secs_f64();
        let figure = format!("{endpoint}: served after {outage:.2?}, backfilled {megabytes:.0} MB at {rate:.1} MB/s");
        scene.figures.push(figure);
    }
    finish(clients, 1)?;
    lab.note_exclusions(clients)
}

/// The injector takes events without their times, and carries them out at once.
fn play_faults(lab: &Lab, clients: &Clients, faults: Vec<Value>, over: &AtomicBool) -> Result<()> {
    let (start, last_s) = (Instant::now(), faults.last().and_then(|fault| fault["at"].as_f64()).unwrap_or(0.0));
    let mut faults = faults.into_iter().peekable();
    while !over.load(SeqCst) {
        let now_s = start.elapsed().as_secs_f64();
        ensure!(last_s <= 0.0 || now_s < last_s + 2.0, "the workload's faults ran out before the backfills ended");
        let mut due: Vec<_> =
            std::iter::from_fn(|| faults.next_if(|fault| fault["at"].as_f64() <= Some(now_s))).collect();
        due.iter_mut().filter_map(Value::as_object_mut).for_each(|fault| drop(fault.remove("at")));
        lab.inject(clients, &due)?;
        sleep_s(0.1);
    }
    Ok(())
}
