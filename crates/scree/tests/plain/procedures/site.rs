//! A mesh, and the steps that the procedures share.

use std::fs;
use std::net::SocketAddr;

use rustix::process::Signal;

use crate::groups::{RECEIVERS, SENDERS};
use crate::load::Load;
use crate::mesh::{Mesh, lines, wait_until};

pub const RELAYS: [&str; 4] = ["r0", "r1", "r2", "r3"];
/// They are saved before the load begins, and fill several files.
pub const OLD_MESSAGES: u32 = 4000;

/// A mesh whose offline CA has a folder of its own, so that a node learns only what is published or brought to it.
pub struct Site {
    pub mesh: Mesh,
    pub senders: Vec<&'static str>,
    pub receivers: Vec<&'static str>,
    load: Option<Load>,
}

impl Site {
    pub fn new(members: usize) -> Site {
        let mesh = Mesh::init_with_members(members);
        let site =
            Site { mesh, load: None, senders: SENDERS[..members].into(), receivers: RECEIVERS[..members].into() };
        fs::create_dir(site.mesh.path("office")).unwrap();
        for name in ["root.key", "roster.json", "history"].into_iter().chain(site.endpoints()) {
            site.mesh.copy_folder(&site.mesh.path(name), &site.mesh.path("office"));
        }
        site
    }

    pub fn start(&mut self) {
        RELAYS.into_iter().chain(self.endpoints()).for_each(|node| self.mesh.start(node));
        self.mesh.succeed("send", &lines(1..=OLD_MESSAGES));
    }

    /// Afterwards the status must be good, and every message there.
    pub fn under_load(&mut self, procedure: impl FnOnce(&mut Site)) {
        self.start();
        self.load = Some(Load::after(OLD_MESSAGES.into(), &self.mesh, ""));
        self.await_ok();
        procedure(self);
        self.await_ok();
        let written = self.load.take().unwrap().finish();
        assert!(self.mesh.succeed("read", "") == lines(1..=OLD_MESSAGES) + &lines(1..=written));
    }

    #[track_caller]
    pub fn flows(&self) {
        self.load.as_ref().unwrap().flows();
    }

    /// Each end, with the other.
    pub fn ends(&self) -> [[Vec<&'static str>; 2]; 2] {
        [[&self.receivers, &self.senders], [&self.senders, &self.receivers]].map(|pair| pair.map(Vec::clone))
    }

    pub fn endpoints(&self) -> Vec<&'static str> {
        self.receivers.iter().chain(&self.senders).copied().collect()
    }

    #[track_caller]
    pub fn await_ok(&self) {
        self.mesh.await_ok(&self.senders);
    }

    /// Gives all that `scree status` has said with them.
    #[track_caller]
    pub fn await_words(&self, end: &[&str], words: &str) -> String {
        let mut said = String::new();
        wait_until(&format!("the status says {words}"), || {
            let output = self.mesh.run(&format!("status {}", self.mesh.at(end)), "");
            said = String::from_utf8(output.stdout).unwrap();
            said.contains(words) && !output.status.success()
        });
        said
    }

    pub fn stop(&mut self, node: &str) {
        self.mesh.signal(node, Signal::TERM);
        self.mesh.process(node).wait().unwrap();
    }

    pub fn empty(&self, node: &str) {
        fs::remove_dir_all(self.mesh.path(node).join("data")).unwrap();
    }

    #[track_caller]
    pub fn reinstate(&mut self, node: &'static str, order: &str) {
        self.stop(node);
        self.mesh.succeed(&format!("reinstate {order} --config {node}/config.toml"), "");
        self.mesh.spawn(node);
    }

    #[track_caller]
    pub fn sign(&self, change: &str) {
        self.mesh.succeed(&format!("member --dir office {change}"), "");
    }

    #[track_caller]
    pub fn publish_at(&self, end: &[&str]) {
        self.mesh.succeed(&format!("publish office/membership --wait 60 {}", self.mesh.at(end)), "");
    }

    pub fn rekey(&self, node: &str) {
        let public = self.mesh.succeed(&format!("rekey --config {node}/config.toml"), "");
        fs::write(self.mesh.path(&format!("{node}.pub")), public).unwrap();
    }

    pub fn install_next_key(&self, node: &str) {
        let names = scree_node::folder::list(&self.mesh.path(node)).unwrap();
        let key = names.iter().find(|name| name.starts_with("next-")).unwrap();
        self.mesh.succeed(&format!("install --config {node}/config.toml --key {node}/{key}"), "");
    }

    pub fn bring_charter(&self, node: &str, machine: &str) {
        fs::copy(self.mesh.path(&format!("office/{node}/charter")), self.mesh.path(machine).join("charter")).unwrap();
    }

    /// With the config of `model` at higher ports, and no key or charter yet.
    pub fn set_up_machine(&self, machine: &str, node: &str, model: &str, ports: u16) {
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

pub fn above(address: SocketAddr, ports: u16) -> SocketAddr {
    SocketAddr::new(address.ip(), address.port() + ports)
}
