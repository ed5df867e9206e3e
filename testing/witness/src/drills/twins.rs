//! Two senders from copies of one disk, each with producers of its own that turn to the other when refused.

use std::sync::Arc;

use anyhow::Result;
use rustix::process::Signal;

use super::{MESSAGES_PER_S, Scene, finish};
use crate::clients::Clients;
use crate::plain::Mesh;
use crate::record::Event;
use crate::system::{RECEIVER, SENDER, is_stopped, is_whole, wait_until};

/// What the twin has besides the sender's key and data.
#[derive(Clone, Copy, PartialEq)]
enum Anchor {
    /// Nobody can tell it from the sender's machine being put back, so the later start wins.
    Copied,
    /// It is taken only on an operator's word, and so is the sender after that.
    Own,
}

const TWIN: &str = "twin";

/// Each has one of the two paths to itself, so both are in the mesh at once.
pub fn on_own_paths(scene: &mut Scene) -> Result<()> {
    duel(scene, Anchor::Copied)
}

/// The twin dials the same relays from an address that none has for the sender. They find it out, and it does no harm.
pub fn on_shared_links(scene: &mut Scene) -> Result<()> {
    let (mut mesh, clients) = with_twin(scene)?;
    mesh.start_each(&["r2", SENDER])?;
    mesh.await_two_copies()?;
    // A relay hears any call until the sender has disowned it, and by then the twin could rightly have taken over.
    mesh.signal(RECEIVER, Signal::STOP)?;
    mesh.start(TWIN)?;
    produce_at_both(&mesh, &clients);
    mesh.await_finding(TWIN, "no_neighbours")?;
    mesh.signal(RECEIVER, Signal::CONT)?;
    clients.await_progress(5000)?;
    backfill(&mut mesh, RECEIVER)?;
    mesh.await_status(SENDER, "holds the stream", is_whole)?;
    finish(&clients, 1)
}

/// The loser comes back on its own log, which ends in messages that the stream has gone on without.
pub fn reinstated(scene: &mut Scene) -> Result<()> {
    duel(scene, Anchor::Own)
}

/// Has the two take the stream from each other four times.
fn duel(scene: &mut Scene, anchor: Anchor) -> Result<()> {
    let (mut mesh, clients) = with_twin(scene)?;
    // A relay hears a caller only if it can find it at the address that it has for that name.
    let [listen, .., nowhere] = mesh.spare_addresses();
    mesh.configure("r2", "neighbours.sender", listen)?;
    mesh.configure(SENDER, "neighbours.r2", &*nowhere)?;
    mesh.configure(TWIN, "neighbours.r0", nowhere)?;
    match anchor {
        Anchor::Copied => [SENDER, TWIN].iter().try_for_each(|node| mesh.reinstate(node, "--allow-plain-clients"))?,
        Anchor::Own => std::fs::remove_dir_all(mesh.path(TWIN, "config.anchor"))?,
    }
    mesh.start_each(&["r2", SENDER, TWIN])?;
    produce_at_both(&mesh, &clients);
    (0..4).try_for_each(|_| swap_roles(&mut mesh, &clients, anchor))?;
    finish(&clients, 1)
}

/// The twin has a copy of the sender's folder. Both are down, and so is `r2`.
fn with_twin(scene: &mut Scene) -> Result<(Mesh, Arc<Clients>)> {
    let mut mesh = scene.mesh()?;
    let clients = scene.load(&mut mesh)?;
    clients.drain()?;
    mesh.kill_each(&[SENDER, "r2"])?;
    mesh.snapshot(SENDER, TWIN)?;
    let mut addresses = ["listen", "endpoint.api", "endpoint.admin"].into_iter().zip(mesh.spare_addresses());
    addresses.try_for_each(|(key, address)| mesh.configure(TWIN, key, address))?;
    clients.note(Event::SenderDiskDoubted(true));
    Ok((mesh, clients))
}

fn produce_at_both(mesh: &Mesh, clients: &Clients) {
    clients.produce(&[&mesh.api(SENDER), &mesh.api(TWIN)], 3, MESSAGES_PER_S / 2.0);
    clients.produce(&[&mesh.api(TWIN), &mesh.api(SENDER)], 3, MESSAGES_PER_S / 2.0);
}

fn swap_roles(mesh: &mut Mesh, clients: &Clients, anchor: Anchor) -> Result<()> {
    let is_fenced = |mesh: &Mesh, node| is_stopped(&mesh.status(node));
    wait_until("one sender is fenced", || is_fenced(mesh, SENDER) || is_fenced(mesh, TWIN))?;
    let (loser, winner) = if is_fenced(mesh, SENDER) { (SENDER, TWIN) } else { (TWIN, SENDER) };
    clients.await_progress(5000)?;
    mesh.await_status(winner, "holds the stream", is_whole)?;
    // The loser still runs, with a stale log that it must not offer to an empty receiver.
    backfill(mesh, RECEIVER)?;
    if anchor == Anchor::Own {
        mesh.restart(loser)?;
    }
    clients.await_progress(5000)?;
    mesh.await_status(loser, "is still fenced", is_stopped)?;
    mesh.kill(loser)?;
    if anchor == Anchor::Copied {
        mesh.wipe(loser)?;
    }
    mesh.reinstate(loser, "--overrule")?;
    mesh.reinstate(loser, "--allow-plain-clients")?;
    mesh.start(loser)?;
    mesh.await_status(loser, "catches up or stops", |status| is_whole(status) || is_stopped(status))?;
    // The fence named no loss. So it stops again if it has accepted messages that the stream has gone on without.
    if is_stopped(&mesh.status(loser)) {
        clients.await_progress(5000)?;
        mesh.await_status(winner, "still holds the stream", is_whole)?;
        mesh.kill(loser)?;
        mesh.reinstate(loser, "--overrule")?;
        mesh.start(loser)?;
    }
    mesh.await_status(loser, "has caught up", is_whole)
}

fn backfill(mesh: &mut Mesh, node: &str) -> Result<()> {
    mesh.restart_empty(node)?;
    mesh.await_status(node, "has backfilled", is_whole)
}
