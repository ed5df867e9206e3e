//! Pruning, and what must survive it.

use anyhow::Result;

use super::{SEGMENT_BYTES, Scene, back_up_both, backup_of, finish, replace_disk};
use crate::clients::Clients;
use crate::plain::Mesh;
use crate::record::{Event, ReadEnd};
use crate::system::{ENDPOINTS, RECEIVER, SENDER, sleep_s, wait_until};

/// About 30,000 messages.
const KEEP_BYTES: i64 = 16 * SEGMENT_BYTES;

/// The producers' counts must outlive both the messages that they came from and each disk.
pub fn empty_after_pruning(scene: &mut Scene) -> Result<()> {
    const CROWD: u64 = 500;
    let mut mesh = scene.mesh()?;
    mesh.configure_both("keep_bytes", KEEP_BYTES)?;
    let clients = scene.load(&mut mesh)?;
    clients.crowd(&mesh.api(SENDER), 0..CROWD)?;
    clients.note(Event::Released { through: clients.followed_through() });
    clients.await_progress(60_000)?;
    await_pruning(&mesh, &clients)?;
    for node in ENDPOINTS.repeat(2) {
        replace_disk(&mut mesh, &clients, node, None)?;
        clients.await_progress(5000)?;
        clients.crowd(&mesh.api(SENDER), 0..CROWD)?;
        await_pruning(&mesh, &clients)?;
    }
    clients.await_progress(2000)?;
    clients.drain()?;
    clients.reread(clients.followed_through() - 10_000)
}

/// What the slower of two named readers has not confirmed outlasts the size limit, and the loss of each disk.
pub fn named_readers(scene: &mut Scene) -> Result<()> {
    const SLOW_THROUGH: u64 = 20_000;
    let mut mesh = scene.mesh()?;
    mesh.configure_both("keep_bytes", KEEP_BYTES / 4)?;
    mesh.configure(RECEIVER, "endpoint.stream.readers", vec!["quick", "slow"])?;
    let clients = scene.load(&mut mesh)?;
    clients.await_progress(40_000)?;
    clients.confirm("quick", clients.followed_through())?;
    sleep_s(1.5);
    clients.reread(1)?;
    clients.note(Event::Released { through: SLOW_THROUGH });
    clients.confirm("slow", SLOW_THROUGH)?;
    await_pruning(&mesh, &clients)?;
    for node in [RECEIVER, SENDER, RECEIVER] {
        replace_disk(&mut mesh, &clients, node, None)?;
        clients.confirm("quick", clients.followed_through())?;
        clients.await_progress(10_000)?;
        clients.reread(SLOW_THROUGH + 1)?;
    }
    finish(&clients, SLOW_THROUGH + 1)
}

/// The sender prunes by age as soon as it may, and must still deliver all that it took while the receiver was away.
pub fn unsaved_outlasts_pruning(scene: &mut Scene) -> Result<()> {
    let mut mesh = scene.mesh()?;
    mesh.configure(SENDER, "endpoint.stream.keep_seconds", 1)?;
    let clients = scene.load(&mut mesh)?;
    mesh.await_status(SENDER, "prunes", |status| status["pruned_through"].as_u64() > Some(0))?;
    mesh.kill(RECEIVER)?;
    clients.note(Event::ReceiverAway(true));
    sleep_s(4.0);
    mesh.restart(SENDER)?;
    sleep_s(2.0);
    clients.note(Event::ReceiverAway(false));
    mesh.start(RECEIVER)?;
    // The receiver has no limit, so it keeps what the sender has dropped.
    finish(&clients, 1)
}

/// A backup holds the start of the stream, and the other end only the end. No read may jump from one to the other.
pub fn old_after_pruning(scene: &mut Scene) -> Result<()> {
    let mut mesh = scene.mesh()?;
    mesh.configure_both("keep_bytes", KEEP_BYTES)?;
    let clients = scene.load(&mut mesh)?;
    back_up_both(&mut mesh)?;
    clients.await_progress(20_000)?;
    clients.note(Event::Released { through: clients.followed_through() });
    clients.await_progress(40_000)?;
    for node in ENDPOINTS {
        replace_disk(&mut mesh, &clients, node, Some(&backup_of(node)))?;
        await_pruning(&mesh, &clients)?;
    }
    clients.await_progress(2000)?;
    clients.drain()?;
    clients.reread(clients.followed_through() - 10_000)
}

/// Waits until the start of the stream is gone.
fn await_pruning(mesh: &Mesh, clients: &Clients) -> Result<()> {
    wait_until("a read of a pruned position is refused", || matches!(clients.read(1).0, ReadEnd::OutOfRange(_)))?;
    mesh.await_status(RECEIVER, "shows its pruning", |status| status["pruned_through"].as_u64() > Some(0))
}
