//! Clients that must not hold up the others, or make an endpoint grow without bound.

use std::time::Instant;

use anyhow::{Result, ensure};

use super::{MESSAGES_PER_S, Scene, finish, replace_disk, start_load};
use crate::plain::Mesh;
use crate::system::{ENDPOINTS, SENDER};

/// A million producers send one message each, and their counts must survive the loss of each disk.
pub fn million_names(scene: &mut Scene) -> Result<()> {
    const NAMES: u64 = 1_000_000;
    let mut mesh = Mesh::init(scene.dir, &scene.streams())?;
    let clients = scene.load(&mut mesh)?;
    clients.drain()?;
    let sender = mesh.api(SENDER);
    clients.crowd(&sender, 0..NAMES)?;
    check_memory(scene, &mesh, 1024)?;
    for node in ENDPOINTS {
        let start = Instant::now();
        replace_disk(&mut mesh, &clients, node, None)?;
        scene.figures.push(format!("an empty {node} was whole after {:.1?}", start.elapsed()));
        // A sender that had forgotten a name would have its message output again.
        clients.crowd(&sender, (0..NAMES).step_by(100))?;
    }
    start_load(&clients, &mesh);
    finish(&clients, 1)
}

/// 400 MB pass by 32 readers and 32 producers that take no answers. Buffering it once would break the bound.
pub fn stalled_clients(scene: &mut Scene) -> Result<()> {
    let mut mesh = Mesh::init(scene.dir, &scene.streams())?;
    mesh.configure_both("window_messages", 20_000)?;
    let clients = scene.load(&mut mesh)?;
    clients.stall(&mesh.api(SENDER), 32);
    let start = Instant::now();
    clients.produce(&[&mesh.api(SENDER)], 12, 3.0 * MESSAGES_PER_S);
    clients.await_progress(400_000)?;
    scene.figures.push(format!("400,000 messages, offered in 10 s, took {:.1?}", start.elapsed()));
    check_memory(scene, &mesh, 300)?;
    finish(&clients, 1)
}

fn check_memory(scene: &mut Scene, mesh: &Mesh, mib_max: u64) -> Result<()> {
    for node in ENDPOINTS {
        let mib = mesh.peak_mib(node)?;
        scene.figures.push(format!("the {node} peaked at {mib} MiB"));
        ensure!(mib <= mib_max, "the {node} took more than {mib_max} MiB");
    }
    Ok(())
}
