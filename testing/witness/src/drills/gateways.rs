//! Three gateways share one name while the ends fail and go back. The judge checks their leases and heartbeats.

use anyhow::Result;
use rustix::process::Signal;

use super::groups::grow_both_ends;
use super::{Scene, back_up_both, backup_of, finish, replace_disk};
use crate::clients::Clients;
use crate::plain::Mesh;
use crate::record::Event;
use crate::system::{ENDPOINTS, RECEIVER, SENDER, await_full_group, members, sleep_s};

pub const READER: &str = "scada";

pub fn at_lone_ends(scene: &mut Scene) -> Result<()> {
    let mut mesh = mesh_with_reader(scene)?;
    let clients = scene.load(&mut mesh)?;
    clients.add_gateways(READER, 3);
    back_up_both(&mut mesh)?;
    for node in ENDPOINTS {
        clients.hang_gateway()?;
        mesh.restart(node)?;
        for copy in [None, Some(backup_of(node))] {
            clients.hang_gateway()?;
            // A backup has the anchor too.
            if node == RECEIVER && copy.is_some() {
                clients.expect_restored_site();
            }
            replace_disk(&mut mesh, &clients, node, copy.as_deref())?;
        }
    }
    clients.hang_gateway()?;
    freeze_senders(&mesh, &clients, &[SENDER.to_owned()])?;
    finish(&clients, 1)
}

/// Each end's leader crashes, freezes and loses its disk. Then all of the receiver's members go back to backups.
pub fn in_groups(scene: &mut Scene) -> Result<()> {
    let (mut mesh, clients, _) = grow_both_ends(scene, mesh_with_reader(scene)?)?;
    clients.add_gateways(READER, 3);
    restart_receivers(&mut mesh, |mesh, member| mesh.copy(member, &backup_of(member)))?;
    for end in ENDPOINTS {
        let leader = |mesh: &Mesh| await_full_group(end, |member| mesh.admin(member));
        for restart in [Mesh::restart, Mesh::restart_empty] {
            clients.hang_gateway()?;
            let victim = leader(&mesh)?;
            restart(&mut mesh, &victim)?;
        }
        let frozen = leader(&mesh)?;
        mesh.signal(&frozen, Signal::STOP)?;
        clients.hang_gateway()?;
        mesh.signal(&frozen, Signal::CONT)?;
        leader(&mesh)?;
    }
    clients.expect_restored_site();
    restart_receivers(&mut mesh, |mesh, member| mesh.restore(&backup_of(member), member))?;
    clients.hang_gateway()?;
    freeze_senders(&mesh, &clients, &members(SENDER))?;
    finish(&clients, 1)
}

pub fn mesh_with_reader(scene: &Scene) -> Result<Mesh> {
    let mesh = scene.mesh()?;
    mesh.configure(RECEIVER, "endpoint.stream.readers", vec![READER]).map(|()| mesh)
}

fn restart_receivers(mesh: &mut Mesh, meanwhile: impl Fn(&Mesh, &str) -> Result<()>) -> Result<()> {
    let all = members(RECEIVER);
    all.iter().try_for_each(|member| mesh.kill(member))?;
    all.iter().try_for_each(|member| meanwhile(mesh, member).and_then(|()| mesh.start(member)))?;
    await_full_group(RECEIVER, |member| mesh.admin(member)).map(drop)
}

/// Heartbeats must show it, and a standby must take over even so.
fn freeze_senders(mesh: &Mesh, clients: &Clients, senders: &[String]) -> Result<()> {
    senders.iter().try_for_each(|sender| mesh.signal(sender, Signal::STOP))?;
    clients.note(Event::SenderAway(true));
    sleep_s(1.5);
    clients.hang_gateway()?;
    clients.note(Event::SenderAway(false));
    senders.iter().try_for_each(|sender| mesh.signal(sender, Signal::CONT))
}
