//! The site's end of the mesh, and the threads that run it.

use std::sync::Arc;

use anyhow::{Context, Result};
use scree_carrier::{Carrier, Delivery, Input};
use scree_mesh::MeshEndpoint;
use scree_mesh::endpoint::Sealing;
use scree_net::{Apart, EventLoop, Handle, Identity, Network};
use scree_node::process::Lookout;
use scree_node::{Config, reload};

use super::case_post::CasePost;
use super::exclusions::Exclusions;
use super::peers::Peers;
use crate::hosted::Hosted;

/// That wait for the sealer, which takes about a millisecond for them. The mesh thread does any others itself.
const SEALINGS_MAX: usize = 4;

/// The mesh loop, which nothing runs yet.
pub fn open<N: Network>(
    config: &Config,
    identity: &Identity,
    network: N,
    is_member: bool,
) -> Result<EventLoop<MeshEndpoint, Apart<N>>> {
    let settings = scree_mesh::Settings { dialect: scree_stream::wire::DIALECT, ..config.endpoint()?.mesh.clone() };
    let mesh_endpoint = MeshEndpoint::new(identity.charter.clone(), identity.key.clone(), settings, rand::random());
    let mesh_endpoint = if is_member { mesh_endpoint } else { mesh_endpoint.alone() };
    let (sealer, sealings) = std::sync::mpsc::sync_channel(SEALINGS_MAX);
    let mesh_endpoint = mesh_endpoint.with_guarantee_bytes(config.guarantee_bytes).with_sealer(sealer);
    let mesh = EventLoop::new(mesh_endpoint, Apart(network), identity.clone());
    start_sealer(sealings.into_iter(), mesh.handle())?;
    Ok(mesh)
}

/// Until then the site hears nobody in the mesh, since it may have been restored from before a withdrawal.
pub fn release_once_informed(
    reloader: &reload::Handle,
    mesh_endpoint: Handle<MeshEndpoint>,
    peers: Option<Arc<Peers>>,
) -> Result<()> {
    let group = peers.clone();
    let is_group_informed = move || group.as_ref().is_some_and(|peers| peers.vetting().is_group_informed);
    reloader.when_informed(is_group_informed, move || {
        peers.iter().for_each(|peers| peers.vetting().is_informed = true);
        mesh_endpoint.release(|_| true);
    })
}

/// Gives each stream all its inputs of one turn together, so that they share a commit.
pub fn run(
    mut mesh: EventLoop<MeshEndpoint, impl Network>,
    mut carrier: Carrier,
    exclusions: &Exclusions,
    case_post: &CasePost,
    hosted: &Hosted,
) -> Result<()> {
    let mut inputs: [Vec<Input>; scree_stream::STREAMS_MAX] = Default::default();
    let mut lookout = Lookout::start();
    mesh.hold().context("the mesh loop failed")?;
    mesh.run(|mesh_endpoint, _| {
        lookout.check();
        hosted.note_lead(mesh_endpoint.is_leading());
        while let Some(event) = mesh_endpoint.poll_event() {
            match carrier.sort(event) {
                Some(Delivery::Stream(number, input)) => inputs[number].push(input),
                Some(Delivery::Note(note)) => case_post.deliver(note),
                Some(Delivery::Convicted(conviction)) => exclusions.record(conviction),
                None => {}
            }
        }
        carrier.prompt(mesh_endpoint);
        for (number, inputs) in inputs.iter_mut().enumerate().filter(|(_, inputs)| !inputs.is_empty()) {
            hosted.deliver(&carrier, number, std::mem::take(inputs), mesh_endpoint.packet_gap());
        }
    })
    .context("the mesh loop failed")
}

/// Its thread ends with the mesh endpoint.
fn start_sealer(
    sealings: impl Iterator<Item = Box<Sealing>> + Send + 'static,
    mesh_endpoint: Handle<MeshEndpoint>,
) -> Result<()> {
    std::thread::Builder::new().name("sealer".into()).spawn(move || {
        for sealed in sealings.map(|sealing| sealing.run()) {
            mesh_endpoint.call(|mesh_endpoint, now| mesh_endpoint.handle_sealed(now, sealed));
        }
    })?;
    Ok(())
}
