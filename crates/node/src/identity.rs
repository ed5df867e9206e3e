//! Who a node is, by the files that its config names.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use scree_base::{ChangeLog, Charter, NodeId, SecretKey, Verified};
use scree_net::Identity;

use crate::charter_file::{self, CharterFile};
use crate::membership::FOUNDING_SERIAL;
use crate::{Config, Standing, issue_notes, key_file, next_key, published};

impl Config {
    /// Reads the key, the charter and the changes that have been published since.
    pub fn identity(&self) -> Result<Identity> {
        self.identity_under(&self.standing()?, key_file::read_secret(&self.key)?)
    }

    pub fn standing(&self) -> Result<Standing> {
        let installed = self.installed_charter()?;
        self.standing_with(installed.clone(), published::load(self, &installed.charter)?)
    }

    pub(crate) fn standing_with(&self, installed: Arc<CharterFile>, log: ChangeLog) -> Result<Standing> {
        let has_run = issue_notes::has_run_under(self, &installed.charter);
        Standing::resume(installed, log, has_run)
    }

    pub fn installed_charter(&self) -> Result<Arc<CharterFile>> {
        let file = CharterFile::read(&self.charter, &key_file::read_public(&self.root_key)?, &self.root_key)?;
        let (node, holder) = (self.node, file.charter.node);
        ensure!(holder == node, "{} is the charter of {holder}, not of {node}", self.charter.display());
        Ok(file.into())
    }

    /// Checks that all belong together. Nothing in the log keeps a relay from starting, and so from getting more of it.
    pub fn identity_under(&self, standing: &Standing, key: SecretKey) -> Result<Identity> {
        let (node, installed, charter) = (self.node, &standing.installed.charter, standing.charter.clone());
        let outdated = next_key::held(self, installed, key.clone()).into_iter().filter(|_| node.is_relay());
        let key = next_key::held(self, &charter, key).into_iter().chain(outdated).next();
        let key = key.with_context(|| next_key::explain_lack(self, &charter))?;
        issue_notes::check(self, standing)?;
        let is_member = standing.group()?.is_some();
        for stream in self.configured_streams().iter().filter(|_| is_member) {
            let fit = stream.settings().is_none_or(|it| scree_stream::do_readers_fit_a_group(&it.readers));
            ensure!(
                fit || stream.role().is_ok_and(|role| role == scree_stream::Role::Sender),
                "`readers` is too long for a group in the stream {}, which has 64 KiB for the names and 67 bytes with each",
                stream.name
            );
        }
        // A change may have taken that link away since the entry was made.
        for stranger in self.neighbours.keys().filter(|&&other| !charter.is_neighbour(other)) {
            let words = format!("{stranger} is listed under [neighbours], but the charter does not link {node} to it");
            ensure!(node.is_relay() || charter.edition.serial > FOUNDING_SERIAL, words);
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
            (true, true) => published::read_group(self, self.installed_charter()?).map(Some),
        }
    }

    /// Where this node listens for the other members, if `charter` makes it one of a group.
    pub fn group_address(&self, charter: &Charter) -> Option<SocketAddr> {
        let (_, chartered) = charter.peer_addresses().find(|&(member, _)| member == self.node)?;
        Some(self.endpoint.as_ref()?.group_listen.unwrap_or(chartered))
    }
}
