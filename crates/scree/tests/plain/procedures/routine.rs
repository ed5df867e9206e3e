//! Restarts, and changes of members and keys.

use std::fs;

use super::site::{RELAYS, Site, above};

for_single_ends_and_groups!(maintenance, restart_together, changing_members, changing_the_root_key);

fn maintenance(site: &mut Site) {
    for node in RELAYS.into_iter().chain(site.endpoints().repeat(2)) {
        site.mesh.succeed(&format!("check --config {node}/config.toml"), "");
        site.stop(node);
        site.mesh.spawn(node);
        site.await_ok();
    }
}

/// As for a release that changes the protocol between the endpoints.
fn restart_together(site: &mut Site) {
    site.endpoints().into_iter().for_each(|node| site.stop(node));
    site.endpoints().into_iter().for_each(|node| site.mesh.spawn(node));
}

fn changing_members(site: &mut Site) {
    let [added, moved] = [200, 201].map(|ports| above(site.mesh.config("r1").listen, ports));
    site.rekey("r1");
    for change in ["link r0 r3", "rekey r1 --key r1.pub", "unlink r0 r3", "undo", "renew"] {
        site.sign(change);
        site.publish_at(&site.senders);
    }
    crate::membership::keygen(&site.mesh, "r4");
    site.sign(&format!("add --key r4.pub --address {added} --links sender,r1,r3"));
    crate::membership::deploy(&site.mesh, "r4");
    site.mesh.spawn("r4");
    site.publish_at(&site.senders);

    site.sign(&format!("move r1 {moved}"));
    site.publish_at(&site.receivers);
    site.mesh.configure("r1", |config| config.listen = moved);
    site.stop("r1");
    site.mesh.spawn("r1");
    site.await_ok();

    site.sign("remove r0");
    site.publish_at(&site.senders);
    site.mesh.kill("r0");
}

fn changing_the_root_key(site: &mut Site) {
    let host = site.mesh.api("sender").ip();
    site.mesh.succeed(&format!("init --topology topology.json --dir new --hosts {host} --first-port 8400"), "");
    let nodes = [&RELAYS[..], &site.endpoints()].concat();
    nodes.iter().for_each(|node| site.stop(node));
    for node in nodes {
        let [here, old, new] = ["", "old-", "new/"].map(|prefix| site.mesh.path(&format!("{prefix}{node}")));
        fs::remove_dir_all(new.join("data")).ok();
        for name in ["config.toml", "data", "config.anchor"].iter().filter(|name| here.join(name).exists()) {
            fs::rename(here.join(name), new.join(name)).unwrap();
        }
        fs::rename(&here, old).and_then(|()| fs::rename(new, here)).unwrap();
        site.mesh.start(node);
    }
}

/// A member changes its key by being replaced.
#[test]
fn single_ends_rotate_their_keys() {
    Site::new(1).under_load(|site| {
        for node in site.endpoints() {
            site.rekey(node);
            site.sign(&format!("rekey {node} --key {node}.pub"));
            site.publish_at(&site.senders);
            site.install_next_key(node);
            site.mesh.hang_up(node, "reloaded");
            site.sign(&format!("retire {node}"));
            site.publish_at(&site.senders);
        }
    });
}
