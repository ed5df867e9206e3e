//! Whom an endpoint names in its roll calls.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use scree_base::{Charter, NodeId, PublicKey};

use crate::reload::{Handle, Reloader};

/// Before a roll call that is not complete gives way to one for further names.
pub const ROLL_TIME: Duration = Duration::from_secs(10);

/// A node and one of its signing keys.
pub type Name = (NodeId, [u8; 32]);

pub fn make(reloader: &Handle, names: Vec<Name>, tests_links: bool) -> Result<()> {
    let names = names.into_iter().map(|(node, key)| (node, PublicKey(key))).collect();
    reloader.call(move |Reloader { gossip, key, .. }| gossip.call_roll(key, unix_ms(), names, tests_links))
}

pub fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

pub fn end_members(charter: &Charter) -> impl Iterator<Item = NodeId> {
    [NodeId::SENDER, NodeId::RECEIVER].into_iter().flat_map(|end| charter.members(end))
}

/// Of the ends' members, and then of all relays that have links.
pub fn names(charter: &Charter) -> Vec<Name> {
    let relays = charter.topology.iter().flat_map(|topology| topology.linked_relays());
    end_members(charter).chain(relays).flat_map(|node| names_of(charter, node)).collect()
}

pub fn names_of(charter: &Charter, node: NodeId) -> impl Iterator<Item = Name> {
    charter.accepted_keys(node).map(move |keys| (node, keys.signing.0))
}
