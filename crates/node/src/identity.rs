//! Who a node is, by the files that its config names.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use scree_base::{ChangeLog, Charter, NodeId, SecretKey, Verified};
use scree_net::Identity;

use crate::{Config, charter_file, key_file, next_key, published};

impl Config {
    /// Reads the key, the charter and the changes that have been published since.
    pub fn identity(&self) -> Result<Identity> {
        let (installed, key) = (self.installed_charter()?, key_file::read_secret(&self.key)?);
        let log = published::load(self, &installed)?;
        self.identity_under(installed, key, &log)
    }

    pub fn installed_charter(&self) -> Result<Verified<Charter>> {
        let (node, charter) = (self.node, charter_file::read(&self.charter, &self.root_key)?);
        ensure!(charter.node == node, "{} is the charter of {}, not of {node}", self.charter.display(), charter.node);
        Ok(charter)
    }

    /// Checks that all belong together. Nothing in the log keeps a relay from starting, and so from getting more of it.
    pub fn identity_under(&self, installed: Verified<Charter>, key: SecretKey, log: &ChangeLog) -> Result<Identity> {
        let (node, installed_neighbours) = (self.node, installed.neighbours.clone());
        let outdated = next_key::held(self, &installed, key.clone()).into_iter().filter(|_| node.is_relay());
        let charter = log.amend(installed);
        let key = next_key::held(self, &charter, key).into_iter().chain(outdated).next();
        let key = key.with_context(|| next_key::explain_lack(self, &charter))?;
        self.group(&charter)?;
        let is_stranger = |other: &&NodeId| !charter.is_neighbour(**other) && !installed_neighbours.contains(other);
        if let Some(stranger) = self.neighbours.keys().find(is_stranger) {
            let words = format!("{stranger} is listed under [neighbours], but the charter does not link {node} to it");
            ensure!(node.is_relay(), words);
            tracing::warn!("{words}");
        }
        Ok(Identity { addresses: self.addresses(&charter), charter, key })
    }

    /// Of the neighbours in `charter`.
    pub(crate) fn addresses(&self, charter: &Charter) -> BTreeMap<NodeId, SocketAddr> {
        let chartered = charter.neighbours.iter().zip(&charter.addresses);
        chartered.map(|(peer, address)| (*peer, *self.neighbours.get(peer).unwrap_or(address))).collect()
    }

    /// The roster of this node's group, if `charter` makes it a member of one.
    pub fn group(&self, charter: &Verified<Charter>) -> Result<Option<Verified<scree_group::Roster>>> {
        match (charter.is_group(self.node), charter.is_derived()) {
            (false, _) => Ok(None),
            (true, false) => charter_file::read_group(&self.charter, charter).map(Some),
            (true, true) => published::read_group(self, charter.signer()).map(Some),
        }
    }

    /// Where this node listens for the other members, if `charter` makes it one of a group.
    pub fn group_address(&self, charter: &Charter) -> Option<SocketAddr> {
        let (_, chartered) = charter.peer_addresses().find(|&(member, _)| member == self.node)?;
        Some(self.endpoint.as_ref()?.group_listen.unwrap_or(chartered))
    }
}
