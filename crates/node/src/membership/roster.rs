//! All that the root key vouches for. It holds no secret.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use scree_base::{
    Authority, Edition, Fingerprint, Issue, Labels, Lineage, NodeId, PublicKeys, Seat, SecretKey, Topology,
};
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::topology_file;
use crate::key_file::NodeKey;
use crate::{address, input};

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    pub serial: u64,
    pub expires_unix_s: u64,
    #[serde(deserialize_with = "Members::read")]
    pub members: BTreeMap<NodeId, Member>,
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    pub labels: Labels,
    /// They are never enrolled again.
    pub retired_keys: Vec<NodeKey>,
    /// Each was a node's present key, and an `undo` has gone back to before that. They may be enrolled again.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub undone_keys: BTreeSet<Fingerprint>,
    /// Endpoints' keys that were made wherever their node ran at the time. Any other goes with its address.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub rotated_keys: BTreeSet<Fingerprint>,
    #[serde(deserialize_with = "topology_file::Strict::deserialize")]
    pub topology: Topology,
    #[serde(default, skip_serializing_if = "Lineage::is_empty")]
    pub lineage: Lineage,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub address: SocketAddr,
    pub key: NodeKey,
    /// Of an endpoint that is changing keys.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_key: Option<NodeKey>,
    /// Where the other members of its group reach it, if its end has several.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub peer_address: Option<SocketAddr>,
}

impl Roster {
    pub(super) fn read(path: &Path) -> Result<Roster> {
        let roster: Roster = input::ROSTER.read_json(path)?;
        Ok(Roster { lineage: roster.lineage.or_serial(roster.serial), ..roster })
    }

    /// Makes it the next issue.
    pub(super) fn advance(&mut self) -> Result<()> {
        self.serial = self.serial.checked_add(1).context("the roster's serial is too large")?;
        self.lineage.withdrawn = self.withdrawn_keys();
        self.undone_keys = &self.undone_keys - &self.present_and_withdrawn_keys();
        let digest = Some(Fingerprint::of_bytes(&serde_json::to_vec(self)?));
        self.lineage.issues.insert(Issue { serial: self.serial, digest });
        Ok(())
    }

    pub(super) fn withdrawn_keys(&self) -> BTreeSet<Fingerprint> {
        self.retired_keys.iter().map(NodeKey::fingerprint).chain(self.lineage.withdrawn.iter().copied()).collect()
    }

    pub(super) fn present_and_withdrawn_keys(&self) -> BTreeSet<Fingerprint> {
        self.members.values().map(|member| member.key.fingerprint()).chain(self.withdrawn_keys()).collect()
    }

    /// It also lists the undone keys, so that `scree publish` sees that an `undo` may shut an endpoint out.
    pub(super) fn lineage_to_sign(&self) -> Lineage {
        Lineage { issues: self.lineage.issues.clone(), withdrawn: &self.lineage.withdrawn | &self.undone_keys }
    }

    pub(super) fn linked_nodes(&self) -> BTreeSet<NodeId> {
        self.topology.links.iter().flat_map(|&(a, b)| [a, b]).collect()
    }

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

    /// The same for a node that stays on its machine.
    pub fn rotate(&mut self, node: NodeId, key: PublicKeys) -> Result<()> {
        self.rotated_keys.extend((!node.is_relay()).then(|| NodeKey(key).fingerprint()));
        self.rekey(node, key)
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

    /// By either of its names, or as `node:r17` by Scree's alone.
    pub fn find(&self, name: &str) -> Result<NodeId> {
        if let Some(own_name) = name.trim().strip_prefix("node:") {
            return Ok(own_name.parse()?);
        }
        let node = self.labels.find(name.trim()).with_context(|| format!("the mesh has no node {name:?}"))?;
        if let Some(bearer) = self.labels.bearer_of(name.trim()).filter(|&bearer| bearer != node) {
            let (yours, other) = (self.labels.name(bearer), self.labels.name(node));
            bail!("{name} could mean two nodes: write {yours} for your {yours}, or node:{node} for your {other}");
        }
        Ok(node)
    }

    /// Checks the whole roster, which may have been edited by hand.
    pub fn authority(&self, root: SecretKey) -> Result<Authority> {
        let first_members = self.members.keys().copied().filter(|node| node.seat() == 0);
        ensure!(first_members.eq(self.topology.nodes()), "the members are not those of the topology");
        self.labels.check()?;
        if let Some(node) = self.labels.0.keys().find(|node| !self.members.contains_key(node)) {
            bail!("there is a label for {node}, which the mesh does not have");
        }
        self.check_seats()?;
        self.check_keys()?;
        self.check_addresses()?;
        let mut authority = Authority::new(root, self.topology.clone(), |node| self.members[&node].key.0)
            .context("the topology is broken")?
            .with_edition(Edition { serial: self.serial, expires_unix_s: self.expires_unix_s })
            .with_addresses(self.topology.nodes().map(|node| self.members[&node].address).collect());
        for end in [NodeId::SENDER, NodeId::RECEIVER] {
            let further =
                self.seats(end).skip(1).map(|member| Seat { keys: member.key.0, address: Some(member.address) });
            let peer_addresses = self.seats(end).filter_map(|member| member.peer_address).collect();
            authority = authority.with_group(end, &Vec::from_iter(further), peer_addresses)?;
        }
        for (node, NodeKey(next)) in self.members.iter().filter_map(|(&node, member)| Some((node, member.next_key?))) {
            ensure!(!node.is_relay(), "{node} is a relay, and cannot have a next key");
            authority = authority.with_successor(node, next);
        }
        Ok(authority)
    }

    /// The members of the end that `node` belongs to, up to the first seat that is empty.
    fn seats(&self, node: NodeId) -> impl Iterator<Item = &Member> {
        node.seats().map_while(|member| self.members.get(&member))
    }

    fn check_seats(&self) -> Result<()> {
        // The highest seats first, since a gap would explain the other faults.
        for (&node, member) in self.members.iter().rev() {
            let seats = self.seats(node).count();
            ensure!(usize::from(node.seat()) < seats, "there is a {node}, but no {}.{seats}", node.end());
            ensure!(seats == 1 || member.peer_address.is_some(), "{node} is in a group, and needs a peer_address");
            ensure!(seats > 1 || member.peer_address.is_none(), "{node} is in no group, and can have no peer_address");
            ensure!(seats == 1 || member.next_key.is_none(), "{node} is in a group, and changes its key by `replace`");
        }
        Ok(())
    }

    /// A removed relay's address is in no charter, and may go to another.
    fn check_addresses(&self) -> Result<()> {
        let linked = self.linked_nodes();
        let mut holders = BTreeMap::new();
        let in_use = self.members.iter().filter(|(node, _)| linked.contains(&node.end()));
        let addresses = |member: &Member| [member.address].into_iter().chain(member.peer_address);
        for (node, address) in in_use.flat_map(|(node, member)| addresses(member).map(move |at| (node, at))) {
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
        let mut taken = self.withdrawn_keys();
        for key in self.members.values().flat_map(Member::keys) {
            ensure!(taken.insert(key.fingerprint()), "the key {} has been enrolled before", key.0.signing);
        }
        Ok(())
    }
}

impl Member {
    pub fn new(address: SocketAddr, key: PublicKeys) -> Member {
        Member { address, key: NodeKey(key), next_key: None, peer_address: None }
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = NodeKey> {
        [self.key].into_iter().chain(self.next_key)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::{ROOT_PUBLIC, ROOT_SECRET, charter_path};
    use crate::membership::OfflineCa;
    use crate::{charter_file, key_file};

    fn name(name: &str) -> NodeId {
        name.parse().unwrap()
    }

    fn root() -> SecretKey {
        SecretKey::from_seed([99; 32])
    }

    fn three_receivers() -> Roster {
        let member = |(number, node): (u8, NodeId)| {
            let address = |port| SocketAddr::from(([192, 0, 2, number], port));
            let peer_address = (node.end() == NodeId::RECEIVER).then(|| address(2));
            (node, Member { peer_address, ..Member::new(address(1), SecretKey::from_seed([number; 32]).public()) })
        };
        let members = (1..).zip(["sender", "r0", "receiver", "receiver.1", "receiver.2"].map(name)).map(member);
        let links = vec![(name("sender"), name("r0")), (name("r0"), name("receiver"))];
        let topology = Topology { relays: 1, links };
        Roster {
            serial: 1,
            expires_unix_s: 0,
            members: members.collect(),
            labels: Labels::default(),
            retired_keys: Vec::new(),
            undone_keys: Default::default(),
            rotated_keys: Default::default(),
            topology,
            lineage: Lineage::default(),
        }
    }

    #[test]
    fn the_offline_ca_gives_each_member_a_charter() {
        let dir = tempfile::tempdir().unwrap();
        let (dir, member) = (dir.path(), name("receiver.2"));
        key_file::write_secret(&dir.join(ROOT_SECRET), &root()).unwrap();
        key_file::write_public(&dir.join(ROOT_PUBLIC), &root().public().signing).unwrap();
        OfflineCa::found(dir, &three_receivers()).unwrap();
        let issued = OfflineCa::open(dir).unwrap().issue().unwrap();
        let said: Vec<_> = issued.signed.iter().map(ToString::to_string).collect();
        assert!(said.contains(&"receiver.2 listens for its group at 192.0.2.5:2".into()), "{said:?}");
        assert_eq!(said.iter().filter(|line| line.contains("linked")).count(), 2);
        let charter = charter_file::read(&charter_path(dir, member), &dir.join(ROOT_PUBLIC)).unwrap();
        assert_eq!((issued.nodes.len(), charter.node, charter.peer_addresses().count()), (5, member, 3));
    }

    #[test]
    fn a_broken_group_is_refused() {
        let refusal = |node: &str, edit: fn(Member) -> Option<Member>| {
            let mut roster = three_receivers();
            let edited = roster.members.remove(&name(node)).and_then(edit);
            roster.members.extend(edited.map(|member| (name(node), member)));
            roster.authority(root()).err().unwrap().to_string()
        };
        let twice = |member: Member| Some(Member { peer_address: Some(member.address), ..member });
        assert_eq!(refusal("receiver.1", |_| None), "there is a receiver.2, but no receiver.1");
        assert_eq!(refusal("receiver.2", |_| None), "the receiver has 2 members, and an end has 1, 3 or 5");
        assert!(refusal("receiver", |it| Some(Member { peer_address: None, ..it })).contains("needs a peer_address"));
        assert!(refusal("r0", twice).contains("can have no peer_address"));
        assert!(refusal("receiver.1", twice).contains("would be in use"));
    }
}
