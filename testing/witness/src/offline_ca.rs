//! The procedures of the manual, carried out as they are written, from an offline CA apart from the nodes.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::seq::SliceRandom;

use crate::system::{output, program, run};

/// Has a running node take up what was installed in its folder.
pub type TakeUp<'a> = &'a mut dyn FnMut(&str) -> Result<()>;

pub struct OfflineCa {
    dir: PathBuf,
    mesh_dir: PathBuf,
    /// Those that still get their charters.
    members: Vec<String>,
}

impl OfflineCa {
    pub fn open(mesh_dir: &Path, members: Vec<String>) -> Result<OfflineCa> {
        let dir = mesh_dir.join("office");
        fs::create_dir(&dir)?;
        for name in ["root.key", "root.pub", "roster.json"] {
            fs::copy(mesh_dir.join(name), dir.join(name))?;
        }
        Ok(OfflineCa { dir, mesh_dir: mesh_dir.to_owned(), members })
    }

    /// Everybody learns the new key before the endpoint uses it, and forgets the old one after.
    pub fn rotate_endpoint(&self, endpoint: &str, take_up: TakeUp) -> Result<()> {
        let named = self.rekey(endpoint)?;
        self.distribute(named, take_up)?;
        self.install_key(endpoint)?;
        take_up(endpoint)?;
        self.distribute(self.member(&["retire", endpoint])?, take_up)
    }

    pub fn rekey_relay(&self, relay: &str, take_up: TakeUp) -> Result<()> {
        let mut named = self.rekey(relay)?;
        self.install_key(relay)?;
        take_up(relay)?;
        named.retain(|node| node != relay);
        self.distribute(named, take_up)
    }

    /// Leaves the new relay's folder ready to start. Gives the other nodes that need a new charter.
    pub fn add_relay(&mut self, relay: &str, address: &str, links: &str) -> Result<Vec<String>> {
        fs::create_dir(self.mesh_dir.join(relay))?;
        let public_key = self.keygen(relay, "node.key")?;
        let named = self.member(&["add", "--key", &public_key, "--address", address, "--links", links])?;
        for name in ["charter", "config.toml", "root.pub"] {
            fs::copy(self.dir.join(relay).join(name), self.mesh_dir.join(relay).join(name))?;
        }
        self.members.push(relay.to_owned());
        Ok(named)
    }

    /// Each newcomer comes with its two addresses, and its folder is left ready to start. Gives the other nodes that
    /// need a new charter.
    pub fn grow(&mut self, end: &str, peer_address: &str, newcomers: &[(String, [String; 2])]) -> Result<Vec<String>> {
        let keys = newcomers.iter().map(|(name, _)| self.keygen(name, "node.key")).collect::<Result<Vec<_>>>()?;
        let [addresses, for_peers] =
            [0, 1].map(|kind| Vec::from_iter(newcomers.iter().map(|it| &*it.1[kind])).join(","));
        let (keys, for_peers) = (keys.join(","), format!("{peer_address},{for_peers}"));
        let named =
            self.member(&["grow", end, "--keys", &keys, "--addresses", &addresses, "--peer-addresses", &for_peers])?;
        for (name, _) in newcomers {
            self.hand_out_first_charter(name)?;
            self.members.push(name.clone());
        }
        Ok(named)
    }

    /// Likewise for a new machine that takes a member's seat.
    pub fn replace_member(&self, name: &str, [address, for_peers]: &[String; 2]) -> Result<Vec<String>> {
        let key = self.keygen(name, "node.key")?;
        let mut named =
            self.member(&["replace", name, "--key", &key, "--address", address, "--peer-address", for_peers])?;
        named.retain(|node| node != name);
        self.hand_out_first_charter(name).map(|()| named)
    }

    /// The relay itself is never told. Gives the other nodes that need a new charter.
    pub fn remove_relay(&mut self, relay: &str) -> Result<Vec<String>> {
        self.members.retain(|member| member != relay);
        self.member(&["remove", relay])
    }

    /// Makes the node's next key, and enrols it. Gives the nodes that need a new charter.
    pub fn rekey(&self, node: &str) -> Result<Vec<String>> {
        self.member(&["rekey", node, "--key", &self.keygen(node, "next.key")?])
    }

    /// The same for a new machine, whose key at once becomes the endpoint's only one.
    pub fn replace(&self, endpoint: &str, address: &str) -> Result<Vec<String>> {
        self.member(&["replace", endpoint, "--key", &self.keygen(endpoint, "next.key")?, "--address", address])
    }

    /// Gives the members that the command names as needing a new charter.
    pub fn member(&self, arguments: &[&str]) -> Result<Vec<String>> {
        let printed = output(program("scree")?.args(["member", "--dir"]).arg(&self.dir).args(arguments))?;
        let line = printed.lines().find_map(|line| line.strip_prefix("new charters to install: "));
        let names = line.with_context(|| format!("no nodes are named in {printed:?}"))?;
        let is_named = |member: &&String| names == "all nodes" || names.split(' ').any(|name| name == *member);
        Ok(self.members.iter().filter(is_named).cloned().collect())
    }

    /// In a random order, since the document says that any will do.
    pub fn distribute(&self, mut nodes: Vec<String>, take_up: TakeUp) -> Result<()> {
        nodes.shuffle(&mut rand::rng());
        nodes.iter().try_for_each(|node| self.install(node, &self.charter(node)).and_then(|()| take_up(node)))
    }

    /// Fails unless both endpoints have confirmed within a second.
    pub fn publish(&self, admin: &str) -> Result<()> {
        run(program("scree")?.args(["publish", "--wait", "1", "--at", admin]).arg(self.dir.join("membership")))
    }

    pub fn charter(&self, node: &str) -> PathBuf {
        self.dir.join(node).join("charter")
    }

    pub fn install(&self, node: &str, charter: &Path) -> Result<()> {
        run(self.installer(node)?.arg("--charter").arg(charter))
    }

    /// The key that `rekey` made, with the newest charter.
    pub fn install_key(&self, node: &str) -> Result<()> {
        let key = self.mesh_dir.join(node).join("next.key");
        run(self.installer(node)?.arg("--charter").arg(self.charter(node)).arg("--key").arg(key))
    }

    fn hand_out_first_charter(&self, node: &str) -> Result<()> {
        Ok(fs::copy(self.charter(node), self.mesh_dir.join(node).join("charter")).map(drop)?)
    }

    fn installer(&self, node: &str) -> Result<std::process::Command> {
        let mut command = program("scree")?;
        command.args(["install", "--config"]).arg(self.mesh_dir.join(node).join("config.toml"));
        Ok(command)
    }

    /// Gives the path of the public half.
    fn keygen(&self, node: &str, name: &str) -> Result<String> {
        let path = self.dir.join(format!("{node}.pub"));
        fs::write(&path, output(program("scree")?.arg("keygen").arg(self.mesh_dir.join(node).join(name)))?)?;
        Ok(path.display().to_string())
    }
}
