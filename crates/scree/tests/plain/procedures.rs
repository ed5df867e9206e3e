//! The procedures of docs/operations.md and docs/evacuation.md, as a script runs them: under load, with no pauses, and
//! with nothing to go by but the exit code of `scree status`.

use std::fs;
use std::net::SocketAddr;

use itertools::Itertools;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;

use crate::groups::{RECEIVERS, SENDERS};
use crate::load::Load;
use crate::mesh::{Mesh, lines};

const RELAYS: [&str; 4] = ["r0", "r1", "r2", "r3"];
/// They are saved before the load begins, and fill several files.
const OLD_MESSAGES: u32 = 4000;

/// A mesh whose offline CA has a folder of its own, so that a node learns only what is published or brought to it.
struct Site {
    mesh: Mesh,
    senders: Vec<&'static str>,
    receivers: Vec<&'static str>,
}

macro_rules! for_single_ends_and_groups {
    ($($procedure:ident),*) => {$(
        mod $procedure {
            #[test]
            fn at_single_ends() {
                super::Site::new(1).under_load(super::$procedure);
            }

            #[test]
            fn in_groups() {
                super::Site::new(3).under_load(super::$procedure);
            }
        }
    )*};
}

for_single_ends_and_groups!(maintenance, lost_disks, storm_of_disks, lost_machines, changing_members);

fn maintenance(site: &mut Site) {
    for node in RELAYS.into_iter().chain(site.endpoints().repeat(2)) {
        site.mesh.succeed(&format!("check --config {node}/config.toml"), "");
        site.stop(node);
        site.mesh.spawn(node);
        site.await_ok();
    }
}

fn lost_disks(site: &mut Site) {
    for node in site.endpoints() {
        site.stop(node);
        site.empty(node);
        site.mesh.spawn(node);
        site.await_ok();
    }
}

/// Any disk is emptied or restored as soon as the status is good, at any one address.
fn storm_of_disks(site: &mut Site) {
    let (mut rng, nodes) = (rand::rngs::StdRng::seed_from_u64(1), site.endpoints());
    for _ in 0..20 {
        let [node, asked] = [(); 2].map(|()| *nodes.choose(&mut rng).unwrap());
        let [data, backup] = ["data", "backup"].map(|name| site.mesh.path(node).join(name));
        site.mesh.kill(node);
        if backup.exists() && rng.random() {
            site.empty(node);
            site.mesh.copy_folder(&backup, &data);
        } else {
            fs::remove_dir_all(&backup).ok();
            fs::rename(&data, &backup).unwrap();
        }
        site.mesh.spawn(node);
        site.mesh.await_ok(&[asked]);
    }
}

/// "A site lost" for a single end, and "A lost member" for a group.
fn lost_machines(site: &mut Site) {
    for node in site.endpoints() {
        site.mesh.kill(node);
        for name in ["data", "config.anchor", "published"] {
            fs::remove_dir_all(site.mesh.path(node).join(name)).ok();
        }
        site.sign(&format!("replace {node} --key {}", site.mesh.make_key(node)));
        site.bring_charter(node, node);
        site.mesh.spawn(node);
        site.publish_at(if site.senders.contains(&node) { &site.receivers } else { &site.senders });
        site.await_ok();
    }
}

fn changing_members(site: &mut Site) {
    site.rekey("r1");
    for change in ["link r0 r3", "rekey r1 --key r1.pub", "unlink r0 r3", "undo", "renew"] {
        site.sign(change);
        site.publish_at(&site.senders);
    }
}

/// A member changes its key by being replaced.
#[test]
fn single_ends_rotate_their_keys() {
    Site::new(1).under_load(rotating_keys);
}

fn rotating_keys(site: &mut Site) {
    for node in site.endpoints() {
        site.rekey(node);
        site.sign(&format!("rekey {node} --key {node}.pub"));
        site.publish_at(&site.senders);
        let mut names = fs::read_dir(site.mesh.path(node)).unwrap().map(|it| it.unwrap().file_name().into_string());
        let key = names.find_map(|name| name.ok().filter(|name| name.starts_with("next-"))).unwrap();
        site.mesh.succeed(&format!("install --config {node}/config.toml --key {node}/{key}"), "");
        site.mesh.hang_up(node, "reloaded");
        site.sign(&format!("retire {node}"));
        site.publish_at(&site.senders);
    }
}

#[test]
fn growth_leaves_the_first_machines_needless_once_the_status_is_good() {
    let mut site = Site::new(1);
    for (end, seat) in [SENDERS, RECEIVERS].into_iter().cartesian_product(1..3) {
        site.set_up_machine(end[seat], end[seat], end[0], 10 * seat as u16);
    }
    site.under_load(|site| {
        for end @ [first, second, third] in [SENDERS, RECEIVERS] {
            let listens = end.map(|member| site.mesh.config(member).listen);
            let (addresses, peers) = (listens[1..].iter().join(","), listens.iter().map(|&at| above(at, 50)).join(","));
            let keys = [second, third].map(|member| site.mesh.make_key(member)).join(",");
            site.sign(&format!("grow {first} --keys {keys} --addresses {addresses} --peer-addresses {peers}"));
            // The new members cannot confirm it yet.
            site.mesh.run(&format!("publish office/membership --wait 0 {}", site.mesh.at(&[first])), "");
            for member in [second, third] {
                site.bring_charter(member, member);
                site.mesh.spawn(member);
            }
            site.publish_at(&[first]);
            site.stop(first);
            site.mesh.spawn(first);
            site.await_ok();
        }
        for first in ["sender", "receiver"] {
            site.mesh.kill(first);
            site.empty(first);
        }
        ["sender", "receiver"].into_iter().for_each(|first| site.mesh.spawn(first));
    });
}

#[test]
fn a_single_sender_is_evacuated_and_goes_back() {
    evacuate(1);
}

#[test]
fn a_group_is_evacuated_in_a_hurry_and_goes_back() {
    evacuate(3);
}

fn evacuate(members: usize) {
    let (mut site, halden) = (Site::new(members), &["halden-sender", "halden-sender.1", "halden-sender.2"][..members]);
    let tarrow = &SENDERS[..members];
    halden.iter().zip(tarrow).for_each(|(machine, node)| site.set_up_machine(machine, node, node, 100));
    site.mesh.spare_senders = halden.iter().map(|machine| site.mesh.api(machine)).collect();
    site.under_load(|site| {
        for (from, to, link) in [(tarrow, halden, "link"), (halden, tarrow, "unlink")] {
            for (machine, node) in to.iter().zip(SENDERS) {
                let (key, address) = (site.mesh.make_key(machine), site.mesh.config(machine).listen);
                let peer = if members > 1 { format!("--peer-address {}", above(address, 50)) } else { String::new() };
                site.sign(&format!("replace {node} --key {key} --address {address} {peer}"));
            }
            site.sign(&format!("{link} sender receiver"));
            to.iter().zip(SENDERS).for_each(|(machine, node)| site.bring_charter(node, machine));
            site.mesh.succeed(&format!("drain {}", site.mesh.at(from)), "");
            from.iter().for_each(|machine| site.stop(machine));
            to.iter().for_each(|machine| site.mesh.start(machine));
            site.publish_at(&site.receivers);
            site.senders = to.to_vec();
            site.mesh.succeed(&format!("drain --undo {}", site.mesh.at(to)), "");
            site.await_ok();
        }
    });
}

#[test]
fn the_root_key_of_single_ends_changes() {
    change_root_key(1);
}

#[test]
fn the_root_key_of_groups_changes() {
    change_root_key(3);
}

fn change_root_key(members: usize) {
    Site::new(members).under_load(|site| {
        let host = site.mesh.api("sender").ip();
        site.mesh.succeed(&format!("init --topology topology.json --dir new --hosts {host} --first-port 8400"), "");
        let drain = format!("drain {}", site.mesh.at(&site.senders));
        site.mesh.succeed(&drain, "");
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
        site.mesh.succeed(&format!("{drain} --undo"), "");
    });
}

/// No producer runs across it, since its saved messages are given up.
#[test]
fn single_ends_that_were_both_restored_go_on_once_overruled() {
    let mut site = Site::new(1);
    site.start();
    for (from, to) in [("data", "backup"), ("backup", "data")] {
        site.mesh.succeed("send", "one more\n");
        site.endpoints().into_iter().for_each(|node| site.stop(node));
        for node in site.endpoints() {
            let [from, to] = [from, to].map(|name| site.mesh.path(node).join(name));
            fs::remove_dir_all(&to).ok();
            site.mesh.copy_folder(&from, &to);
            site.mesh.start(node);
        }
    }
    site.mesh.await_findings("sender", &["stopped"]);
    site.stop("sender");
    site.mesh.succeed("reinstate --overrule --config sender/config.toml", "");
    site.mesh.spawn("sender");
    let lost = OLD_MESSAGES + 2;
    let words = site.mesh.await_ok(&site.senders);
    assert!(words.contains(&format!("given up positions {lost} to {lost},")), "{words}");

    site.mesh.succeed("send", "another\n");
    site.mesh.fail(&format!("read --from {}", lost + 1), "", "--allow-plain-clients");
    site.mesh.await_findings("receiver", &["plain_client_refused"]);
    site.stop("receiver");
    site.mesh.succeed("reinstate --allow-plain-clients --config receiver/config.toml", "");
    site.mesh.spawn("receiver");
    site.mesh.await_ok(&site.receivers);
    site.mesh.succeed(&format!("read --from {}", lost + 1), "");
}

impl Site {
    fn new(members: usize) -> Site {
        let mesh = Mesh::init_with_members(members);
        let site = Site { mesh, senders: SENDERS[..members].into(), receivers: RECEIVERS[..members].into() };
        fs::create_dir(site.mesh.path("office")).unwrap();
        for name in ["root.key", "roster.json", "history"].into_iter().chain(site.endpoints()) {
            site.mesh.copy_folder(&site.mesh.path(name), &site.mesh.path("office"));
        }
        site
    }

    fn start(&mut self) {
        RELAYS.into_iter().chain(self.endpoints()).for_each(|node| self.mesh.start(node));
        self.mesh.succeed("send", &lines(1..=OLD_MESSAGES));
    }

    /// Afterwards the status must be good, and every message there.
    fn under_load(&mut self, procedure: impl FnOnce(&mut Site)) {
        self.start();
        let load = Load::after(OLD_MESSAGES.into(), &self.mesh, "");
        self.await_ok();
        procedure(self);
        self.await_ok();
        load.finish();
        assert!(self.mesh.succeed("read", "").starts_with(&(lines(1..=OLD_MESSAGES) + &lines(1..=600))));
    }

    fn endpoints(&self) -> Vec<&'static str> {
        self.receivers.iter().chain(&self.senders).copied().collect()
    }

    #[track_caller]
    fn await_ok(&self) {
        self.mesh.await_ok(&self.senders);
    }

    fn stop(&mut self, node: &str) {
        self.mesh.signal(node, Signal::TERM);
        self.mesh.process(node).wait().unwrap();
    }

    fn empty(&self, node: &str) {
        fs::remove_dir_all(self.mesh.path(node).join("data")).unwrap();
    }

    #[track_caller]
    fn sign(&self, change: &str) {
        self.mesh.succeed(&format!("member --dir office {change}"), "");
    }

    #[track_caller]
    fn publish_at(&self, end: &[&str]) {
        self.mesh.succeed(&format!("publish office/membership --wait 60 {}", self.mesh.at(end)), "");
    }

    fn rekey(&self, node: &str) {
        let public = self.mesh.succeed(&format!("rekey --config {node}/config.toml"), "");
        fs::write(self.mesh.path(&format!("{node}.pub")), public).unwrap();
    }

    fn bring_charter(&self, node: &str, machine: &str) {
        fs::copy(self.mesh.path(&format!("office/{node}/charter")), self.mesh.path(machine).join("charter")).unwrap();
    }

    /// With the config of `model` at higher ports, and no key or charter yet.
    fn set_up_machine(&self, machine: &str, node: &str, model: &str, ports: u16) {
        let (mut config, folder) = (self.mesh.config(model), self.mesh.path(machine));
        let endpoint = config.endpoint.as_mut().unwrap();
        for address in [&mut config.listen, &mut endpoint.api, &mut endpoint.admin] {
            *address = above(*address, ports);
        }
        [config.key, config.charter, endpoint.data] = ["node.key", "charter", "data"].map(Into::into);
        config.node = node.parse().unwrap();
        fs::create_dir(&folder).unwrap();
        fs::write(folder.join("config.toml"), toml::to_string(&config).unwrap()).unwrap();
    }
}

fn above(address: SocketAddr, ports: u16) -> SocketAddr {
    SocketAddr::new(address.ip(), address.port() + ports)
}
