//! Processes that die or freeze, and disks that are old or empty.

use anyhow::{Result, ensure};
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use serde_json::Value;

use super::{PRODUCERS, Scene, back_up_both, backup_of, finish, replace_disk, start_load};
use crate::clients::Clients;
use crate::plain::RELAYS;
use crate::record::{Event, ReadEnd, Refusal};
use crate::system::{ENDPOINTS, RECEIVER, SENDER, is_running, is_stopped, sleep_s};

/// Faults follow each other so closely that many strike during the recovery from the last.
pub fn crashes(scene: &mut Scene) -> Result<()> {
    let mut mesh = scene.mesh()?;
    let clients = scene.load(&mut mesh)?;
    let victims: [&[&str]; 6] = [&[SENDER], &[RECEIVER], &ENDPOINTS, &["r0"], &["r1", "r2"], &[SENDER, "r3"]];
    for round in 0..40 {
        let nodes = victims.choose(&mut rand::rng()).expect("there are victims");
        let freeze = rand::random_ratio(1, 4);
        nodes.iter().try_for_each(|node| if freeze { mesh.signal(node, Signal::STOP) } else { mesh.kill(node) })?;
        sleep_s(rand::random_range(0.0..0.3));
        nodes.iter().try_for_each(|node| if freeze { mesh.signal(node, Signal::CONT) } else { mesh.start(node) })?;
        sleep_s(rand::random_range(0.0..0.3));
        if round % 4 == 0 {
            clients.await_progress(500)?;
        }
    }
    finish(&clients, 1)
}

/// Without a path the sender fills its window, refuses, and saves nothing.
pub fn cut_off(scene: &mut Scene) -> Result<()> {
    cut_off_and_recover(scene, false)
}

/// It needs a machine that carries over 10,000 messages a second.
pub fn cut_off_at_full_load(scene: &mut Scene) -> Result<()> {
    cut_off_and_recover(scene, true)
}

fn cut_off_and_recover(scene: &mut Scene, keeps_load: bool) -> Result<()> {
    const WINDOW: u64 = 8000;
    /// About the rate at which the drill's own waits for progress run out.
    const LIGHT_MESSAGES_PER_S: f64 = 200.0;
    let mut mesh = scene.mesh()?;
    mesh.configure_both("window_messages", WINDOW as i64)?;
    let clients = scene.load(&mut mesh)?;
    clients.note(Event::Window { messages: WINDOW });
    mesh.kill_each(&["r1", "r2"])?;
    clients.note(Event::ReceiverAway(true));
    sleep_s(3.0);
    let is_full = |event: &Event| matches!(event, Event::Answered { refusal: Some(Refusal::WindowFull { .. }), .. });
    clients.await_event("the sender refuses", is_full)?;
    let status = mesh.status(SENDER);
    let unsaved =
        status["synced_through"].as_u64().zip(status["saved_through"].as_u64()).map(|(all, saved)| all - saved);
    ensure!(unsaved.is_some_and(|unsaved| unsaved <= WINDOW), "the window is overfull: {status}");
    ["no_path", "window_full"].iter().try_for_each(|reason| mesh.await_finding(SENDER, reason))?;
    clients.note(Event::ReceiverAway(false));
    mesh.start("r2")?;
    clients.await_progress(2 * WINDOW)?;
    // On a slow machine the full load keeps the window full, and the sender rightly says so.
    if !keeps_load {
        clients.drain()?;
        clients.produce(&[&mesh.api(SENDER)], PRODUCERS, LIGHT_MESSAGES_PER_S);
    }
    // With r1 down, the sender rightly warns of few paths after half a minute.
    let is_well = |status: &Value| match status["findings"].as_array().map(Vec::as_slice) {
        Some([only]) => only["reason"] == "few_paths",
        _ => status["health"] == "ok",
    };
    mesh.await_status(SENDER, "is well again", is_well)?;
    if !keeps_load {
        start_load(&clients, &mesh);
    }
    finish(&clients, 1)
}

/// Each endpoint comes back on a backup and on an empty disk, twice over.
pub fn old_disks(scene: &mut Scene) -> Result<()> {
    let mut mesh = scene.mesh()?;
    let clients = scene.load(&mut mesh)?;
    back_up_both(&mut mesh)?;
    for from_backup in [true, false, true, false] {
        for node in ENDPOINTS {
            clients.await_progress(5000)?;
            replace_disk(&mut mesh, &clients, node, from_backup.then(|| backup_of(node)).as_deref())?;
        }
    }
    // With its anchor in place, a restored disk needs no operator and loses nothing that was accepted.
    for node in ENDPOINTS {
        mesh.kill(node)?;
        mesh.restore(&backup_of(node), node)?;
        mesh.start(node)?;
        clients.await_progress(5000)?;
        mesh.await_two_copies()?;
    }
    // The backfill itself is cut short again and again.
    for node in ENDPOINTS {
        mesh.await_two_copies()?;
        mesh.restart_empty(node)?;
        for victim in ENDPOINTS.repeat(4) {
            sleep_s(rand::random_range(0.0..0.4));
            mesh.restart(victim)?;
        }
        clients.await_progress(5000)?;
    }
    finish(&clients, 1)
}

/// The only copy goes while the other is being backfilled. The loss must be named, and no message output twice.
pub fn second_loss_in_backfill(scene: &mut Scene) -> Result<()> {
    let mut mesh = scene.mesh()?;
    let clients = scene.load(&mut mesh)?;
    clients.produce(&[&mesh.api(SENDER)], PRODUCERS, 30_000.0);
    clients.await_progress(200_000)?;
    clients.drain()?;
    clients.reread(1)?;
    clients.note(Event::BothCopiesHarmed);
    clients.note(Event::SenderDiskDoubted(true));
    mesh.kill(RECEIVER)?;
    mesh.wipe(RECEIVER)?;
    clients.produce(&[&mesh.api(SENDER)], PRODUCERS, 2000.0);
    mesh.start(RECEIVER)?;
    mesh.await_status(RECEIVER, "runs", is_running)?;
    mesh.restart_empty(SENDER)?;
    clients.expect_fatal_read(1)?;
    scene.figures.push(format!("the receiver reports as lost {}", mesh.status(RECEIVER)["lost"]));
    finish(&clients, clients.followed_through() + 1)
}

/// Both endpoints must stop, rather than begin a new stream in silence.
pub fn two_empty_disks(scene: &mut Scene) -> Result<()> {
    let mut mesh = scene.mesh()?;
    let clients = scene.load(&mut mesh)?;
    mesh.await_two_copies()?;
    clients.note(Event::BothCopiesHarmed);
    clients.note(Event::SenderDiskDoubted(true));
    mesh.kill_each(&ENDPOINTS)?;
    mesh.copy(RECEIVER, "last-receiver")?;
    ENDPOINTS.iter().try_for_each(|node| mesh.wipe(node).and_then(|()| mesh.start(node)))?;
    for node in ENDPOINTS {
        mesh.await_status(node, "stops", is_stopped)?;
    }
    clients.expect_fatal_read(1)?;
    // Restoring either folder must be enough.
    mesh.kill(RECEIVER)?;
    mesh.copy("last-receiver", RECEIVER)?;
    mesh.start(RECEIVER)?;
    finish(&clients, 1)
}

/// No endpoint can tell that both went back. But a reader's position shows it, and must not be served in silence.
pub fn two_old_disks(scene: &mut Scene) -> Result<()> {
    let mut mesh = scene.mesh()?;
    let clients = scene.load(&mut mesh)?;
    back_up_both(&mut mesh)?;
    finish(&clients, 1)?;
    let (_, next) = clients.read(1);
    // The judge would rightly call any later read stale, so this one is made by clients of its own.
    mesh.kill_each(&ENDPOINTS)?;
    mesh.kill_each(&RELAYS)?;
    let [_, api, ..] = mesh.spare_addresses();
    ENDPOINTS.iter().try_for_each(|node| mesh.copy(&backup_of(node), node))?;
    mesh.configure(RECEIVER, "endpoint.api", &*api)?;
    mesh.start_all()?;
    mesh.await_two_copies()?;
    let (end, _) = Clients::start(&api, next)?.read(next);
    ensure!(matches!(end, ReadEnd::OutOfRange(_) | ReadEnd::Fatal(_)), "a reader ahead of the stream got {end:?}");
    Ok(())
}
