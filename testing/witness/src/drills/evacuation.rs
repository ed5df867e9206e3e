//! The runbook of docs/evacuation.md, under load. Nothing is excused: what was accepted is never resent.

use std::fs;
use std::time::Instant;

use anyhow::{Context, Result};

use super::gateways::{READER, mesh_with_reader};
use super::members::open_offline_ca;
use super::{MESSAGES_PER_S, PRODUCERS, Scene, finish};
use crate::clients::Clients;
use crate::offline_ca::OfflineCa;
use crate::plain::Mesh;
use crate::system::{RECEIVER, SENDER, is_running, is_whole, output, program, run, wait_until};

/// The folder of the sender that runs beside the receiver.
const HALDEN: &str = "halden";
/// They go dark with the sender's site.
const TARROWS_RELAYS: [&str; 2] = ["r0", "r2"];

pub fn there_and_back(scene: &mut Scene) -> Result<()> {
    let mut mesh = mesh_with_reader(scene)?;
    mesh.set_up_member(HALDEN, SENDER)?;
    mesh.configure(HALDEN, "node", SENDER)?;
    mesh.start_all()?;
    let (clients, offline_ca) =
        (scene.keep(Clients::start(&mesh.api(RECEIVER), 1)?, scene.verifier()), open_offline_ca(scene)?);
    clients.produce(&[&mesh.api(SENDER), &mesh.api(HALDEN)], PRODUCERS, MESSAGES_PER_S);
    clients.add_gateways(READER, 2);
    for (from, to, link) in [(SENDER, HALDEN, "link"), (HALDEN, SENDER, "unlink")] {
        clients.await_progress(10_000)?;
        mesh.await_status(from, "has the whole stream", is_whole)?;
        clients.hang_gateway()?;
        if to == SENDER {
            mesh.start_each(&TARROWS_RELAYS)?;
        }
        sign_move(&mesh, &offline_ca, to, link)?;
        let start = Instant::now();
        run(program("scree")?.args(["drain", "--at", &mesh.admin(from)]))?;
        mesh.kill(from)?;
        if from == SENDER {
            mesh.kill_each(&TARROWS_RELAYS)?;
        }
        let saved = clients.saved_messages();
        // These producers have no bookmarks.
        mesh.reinstate(to, "--allow-plain-clients")?;
        mesh.start(to)?;
        wait_until("both ends have confirmed the move", || offline_ca.publish(&mesh.admin(RECEIVER)).is_ok())?;
        mesh.await_status(to, "runs", is_running)?;
        run(program("scree")?.args(["drain", "--undo", "--at", &mesh.admin(to)]))?;
        wait_until("the new sender saves", || clients.saved_messages() > saved + 1000)?;
        scene.figures.push(format!("from {from} to {to} in {:.1?}", start.elapsed()));
    }
    clients.hang_gateway()?;
    mesh.await_two_copies()?;
    finish(&clients, 1)
}

/// Leaves the machine in that folder with a new key and its charter. Nobody else knows of them yet.
fn sign_move(mesh: &Mesh, offline_ca: &OfflineCa, machine: &str, link: &str) -> Result<()> {
    let [key, public] = ["node.key", "sender.pub"].map(|name| mesh.path(machine, name));
    fs::remove_file(&key).ok();
    fs::write(&public, output(program("scree")?.arg("keygen").arg(key))?)?;
    let (config, public) = (mesh.config(machine)?, public.display().to_string());
    let address = config["listen"].as_str().context("it has no address")?;
    offline_ca.member(&["replace", SENDER, "--key", &public, "--address", address])?;
    offline_ca.member(&[link, SENDER, RECEIVER])?;
    Ok(fs::copy(offline_ca.charter(SENDER), mesh.path(machine, "charter")).map(drop)?)
}
