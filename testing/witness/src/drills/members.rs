//! Keys and members that change in mid-stream.

use std::fs;

use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;
use serde_json::Value;

use super::{Scene, backup_of, doubt_disk, finish, replace_disk};
use crate::clients::Clients;
use crate::offline_ca::OfflineCa;
use crate::plain::{Mesh, RELAYS};
use crate::record::Event;
use crate::system::{ENDPOINTS, RECEIVER, SENDER, is_running, sleep_s};

/// Many round trips and retries, in which a shut path would have carried something.
const SHUT_OUT_S: f64 = 3.0;
/// The folder of the machine that an endpoint has moved away from.
pub const LEFT: &str = "left";

/// Every key changes twice, while nodes crash at any step. The stream must move after each single reload.
pub fn rotation(scene: &mut Scene) -> Result<()> {
    let mut mesh = scene.mesh()?;
    let clients = scene.load(&mut mesh)?;
    let offline_ca = open_offline_ca(scene)?;
    for _ in 0..2 {
        let take_up = &mut |node: &str| {
            reload_amid_crashes(&mut mesh, node)?;
            clients.await_progress(500)
        };
        ENDPOINTS.iter().try_for_each(|endpoint| offline_ca.rotate_endpoint(endpoint, take_up))?;
        RELAYS.iter().try_for_each(|relay| offline_ca.rekey_relay(relay, take_up))?;
        // What was logged under the old keys must backfill under the new.
        ENDPOINTS.iter().try_for_each(|endpoint| replace_disk(&mut mesh, &clients, endpoint, None))?;
    }
    finish(&clients, 1)
}

/// A relay joins, and the two old paths are removed, though their relays run on and never hear of it.
pub fn removal(scene: &mut Scene) -> Result<()> {
    let mut mesh = scene.mesh()?;
    let clients = scene.load(&mut mesh)?;
    let mut offline_ca = open_offline_ca(scene)?;
    let [address, ..] = mesh.spare_addresses();
    let named = offline_ca.add_relay("r4", &address, "sender,receiver")?;
    mesh.start("r4")?;
    offline_ca.distribute(named, &mut |node| reload_amid_crashes(&mut mesh, node))?;
    let outdated = scene.dir.join("outdated");
    std::fs::copy(offline_ca.charter(SENDER), &outdated)?;
    for relay in RELAYS {
        let mut named = offline_ca.remove_relay(relay)?;
        named.retain(|node| ENDPOINTS.contains(&&**node));
        offline_ca.distribute(named, &mut |node| mesh.reload(node))?;
        clients.await_progress(2000)?;
    }
    ensure!(offline_ca.install(SENDER, &outdated).is_err(), "an older charter was installed");
    mesh.kill("r4")?;
    expect_shut_out(&clients)?;
    mesh.start("r4")?;
    finish(&clients, 1)
}

/// An endpoint that runs on with a retired key is just what a thief would be. Only the far end knows of the theft.
pub fn stolen_keys(scene: &mut Scene) -> Result<()> {
    let mut mesh = scene.mesh()?;
    let clients = scene.load(&mut mesh)?;
    let offline_ca = open_offline_ca(scene)?;
    for (robbed, other) in [(RECEIVER, SENDER), (SENDER, RECEIVER)] {
        offline_ca.rekey(robbed)?;
        let mut named = offline_ca.member(&["retire", robbed])?;
        offline_ca.install(other, &offline_ca.charter(other))?;
        mesh.restart(other)?;
        expect_shut_out(&clients)?;
        offline_ca.install_key(robbed)?;
        mesh.restart(robbed)?;
        named.retain(|node| !ENDPOINTS.contains(&&**node));
        offline_ca.distribute(named, &mut |node| mesh.reload(node))?;
        clients.await_progress(5000)?;
    }
    finish(&clients, 1)
}

/// "A site lost": each end moves to a standby and back, while the machine that it has left comes and goes.
pub fn site_lost(scene: &mut Scene) -> Result<()> {
    let mut mesh = scene.mesh()?;
    let clients = scene.load(&mut mesh)?;
    let (offline_ca, [away, api, admin, _]) = (open_offline_ca(scene)?, mesh.spare_addresses());
    for end in ENDPOINTS {
        let home = mesh.config(end)?["listen"].as_str().context("it has no address")?.to_owned();
        for (address, goes_back) in [(&away, false), (&home, true)] {
            mesh.await_two_copies()?;
            doubt_disk(&clients, end, true);
            mesh.kill(end)?;
            mesh.snapshot(end, LEFT)?;
            mesh.configure(LEFT, "endpoint.api", &*api)?;
            mesh.configure(LEFT, "endpoint.admin", &*admin)?;
            if goes_back {
                mesh.copy(&backup_of(end), end)?;
            } else {
                mesh.copy(end, &backup_of(end))?;
                mesh.wipe(end)?;
                fs::remove_dir_all(mesh.path(end, "config.anchor"))?;
            }
            take_over(&mut mesh, &offline_ca, end, address)?;
            mesh.start(LEFT)?;
            if goes_back && end == SENDER {
                give_up_accepted(&mut mesh)?;
            }
            for relay in RELAYS {
                mesh.restart(relay)?;
                clients.await_progress(2000)?;
            }
            mesh.kill(LEFT)?;
            if goes_back && end == SENDER {
                // The producers have resent it all, so this must end the warning and double nothing.
                mesh.salvage()?;
            }
            mesh.await_two_copies()?;
            doubt_disk(&clients, end, false);
        }
    }
    finish(&clients, 1)
}

/// A sender that comes back stops if it had accepted messages that the stream has gone on without.
fn give_up_accepted(mesh: &mut Mesh) -> Result<()> {
    let names_them = |status: &Value| status["detail"].to_string().contains("has accepted messages within");
    mesh.await_status(SENDER, "runs or names what it had accepted", |it| is_running(it) || names_them(it))?;
    if names_them(&mesh.status(SENDER)) {
        mesh.kill(SENDER)?;
        mesh.reinstate(SENDER, "--overrule")?;
        mesh.start(SENDER)?;
    }
    Ok(())
}

fn take_over(mesh: &mut Mesh, offline_ca: &OfflineCa, end: &str, address: &str) -> Result<()> {
    let mut named = offline_ca.replace(end, address)?;
    offline_ca.install_key(end)?;
    if end == SENDER {
        mesh.reinstate(end, "--allow-plain-clients")?;
    }
    named.retain(|node| node != end);
    offline_ca.distribute(named, &mut |node| mesh.reload(node))?;
    mesh.configure(end, "listen", address)?;
    mesh.start(end)
}

pub fn open_offline_ca(scene: &Scene) -> Result<OfflineCa> {
    OfflineCa::open(scene.dir, ENDPOINTS.iter().chain(&RELAYS).map(|&node| node.to_owned()).collect())
}

/// The node may crash before its reload or just after it, or another may.
fn reload_amid_crashes(mesh: &mut Mesh, node: &str) -> Result<()> {
    match rand::random_range(0..8) {
        0 => mesh.restart(node),
        1 => mesh.reload(node).and_then(|()| mesh.restart(node)),
        2 => mesh.reload(node).and_then(|()| mesh.restart(ENDPOINTS.choose(&mut rand::rng()).expect("there are two"))),
        _ => mesh.reload(node),
    }
}

/// The judge sees to it that nothing new is saved meanwhile.
fn expect_shut_out(clients: &Clients) -> Result<()> {
    clients.note(Event::ReceiverAway(true));
    sleep_s(SHUT_OUT_S / 3.0);
    let output = clients.followed_through();
    sleep_s(SHUT_OUT_S);
    ensure!(clients.followed_through() == output, "messages were output that had no lawful way");
    clients.note(Event::ReceiverAway(false));
    Ok(())
}
