//! All that the root key vouches for. It holds no secret.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;

use anyhow::{Context, Result, bail, ensure};
use scree_base::{Authority, Edition, NodeId, PublicKeys, SecretKey, Topology};
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::topology_file;
use crate::address;
use crate::key_file::NodeKey;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    pub serial: u64,
    pub expires_unix_s: u64,
    #[serde(deserialize_with = "Members::read")]
    pub members: BTreeMap<NodeId, Member>,
    /// They are never enrolled again.
    pub retired_keys: Vec<NodeKey>,
    #[serde(deserialize_with = "topology_file::Strict::deserialize")]
    pub topology: Topology,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub address: SocketAddr,
    pub key: NodeKey,
    /// Of an endpoint that is changing keys.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_key: Option<NodeKey>,
}

impl Roster {
    /// Gives it the next name. It has no links yet.
    pub fn add(&mut self, address: SocketAddr, key: PublicKeys) -> NodeId {
        let relay = NodeId::relay(self.topology.relays);
        self.topology.relays += 1;
        self.members.insert(relay, Member::new(address, key));
        relay
    }

    /// Takes away its links, and so its key is known to no relay. Its name is never given out again.
    pub fn remove(&mut self, relay: NodeId) -> Result<()> {
        ensure!(relay.is_relay(), "only a relay can be removed");
        self.member(relay)?;
        self.topology.links.retain(|&(a, b)| a != relay && b != relay);
        Ok(())
    }

    pub fn link(&mut self, node: NodeId, peer: NodeId) {
        self.unlink(node, peer);
        self.topology.links.push((node, peer));
    }

    /// Returns whether there was such a link.
    pub fn unlink(&mut self, node: NodeId, peer: NodeId) -> bool {
        self.topology.links.extract_if(.., |link| *link == (node, peer) || *link == (peer, node)).count() > 0
    }

    /// The mesh does without a relay until its neighbours have heard. An endpoint's old key counts until it is retired.
    pub fn rekey(&mut self, node: NodeId, key: PublicKeys) -> Result<()> {
        let member = self.member(node)?;
        ensure!(member.next_key.is_none(), "the {node} is already changing keys: retire its old one first");
        member.next_key = Some(NodeKey(key));
        if node.is_relay() { self.retire(node) } else { Ok(()) }
    }

    pub fn retire(&mut self, node: NodeId) -> Result<()> {
        let member = self.member(node)?;
        let next = member.next_key.take().with_context(|| format!("{node} has no next key: rekey it first"))?;
        let old = std::mem::replace(&mut member.key, next);
        self.retired_keys.push(old);
        Ok(())
    }

    pub fn member(&mut self, node: NodeId) -> Result<&mut Member> {
        self.members.get_mut(&node).with_context(|| format!("the mesh has no {node}"))
    }

    /// Checks the whole roster, which may have been edited by hand.
    pub fn authority(&self, root: SecretKey) -> Result<Authority> {
        ensure!(self.members.keys().copied().eq(self.topology.nodes()), "the members are not those of the topology");
        self.check_keys()?;
        self.check_addresses()?;
        let mut authority = Authority::new(root, self.topology.clone(), |node| self.members[&node].key.0)
            .context("the topology is broken")?
            .with_edition(Edition { serial: self.serial, expires_unix_s: self.expires_unix_s })
            .with_addresses(self.members.values().map(|member| member.address).collect());
        for (node, NodeKey(next)) in self.members.iter().filter_map(|(&node, member)| Some((node, member.next_key?))) {
            ensure!(!node.is_relay(), "{node} is a relay, and cannot have a next key");
            authority = authority.with_successor(node, next);
        }
        Ok(authority)
    }

    /// A removed relay's address is in no charter, and may go to another.
    fn check_addresses(&self) -> Result<()> {
        let linked: BTreeSet<_> = self.topology.links.iter().flat_map(|&(a, b)| [a, b]).collect();
        let mut holders = BTreeMap::new();
        for (node, &Member { address, .. }) in self.members.iter().filter(|(node, _)| linked.contains(node)) {
            address::check_dialable(address).with_context(|| format!("{node} needs another address"))?;
            ensure!(
                !matches!(address, SocketAddr::V6(address) if address.ip().is_unicast_link_local()),
                "{node} needs another address: {address} is link-local, and a charter names no interface"
            );
            if let Some(other) = holders.insert((address.ip().to_canonical(), address.port()), node) {
                bail!("the address {address} would be in use by both {other} and {node}");
            }
        }
        Ok(())
    }

    fn check_keys(&self) -> Result<()> {
        let mut taken: BTreeSet<_> = self.retired_keys.iter().map(|NodeKey(keys)| keys.signing.0).collect();
        for member in self.members.values() {
            for NodeKey(PublicKeys { signing, .. }) in [member.key].into_iter().chain(member.next_key) {
                ensure!(taken.insert(signing.0), "the key {signing} has been enrolled before");
            }
        }
        Ok(())
    }
}

impl Member {
    pub fn new(address: SocketAddr, key: PublicKeys) -> Member {
        Member { address, key: NodeKey(key), next_key: None }
    }
}

/// A plain map would let the second entry of a name replace the first.
struct Members;

impl Members {
    fn read<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BTreeMap<NodeId, Member>, D::Error> {
        deserializer.deserialize_map(Members)
    }
}

impl<'de> Visitor<'de> for Members {
    type Value = BTreeMap<NodeId, Member>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("the members by name")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        let mut members = BTreeMap::new();
        while let Some((node, member)) = entries.next_entry()? {
            if members.insert(node, member).is_some() {
                return Err(A::Error::custom(format!("{node} is listed twice")));
            }
        }
        Ok(members)
    }
}
