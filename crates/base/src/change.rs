//! What one issue of charters has changed, in a form from which every node can work out its own.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead, Write};
use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Certificate, Charter, Edition, Labels, Lineage, NodeId, Signed, Topology};

/// It states values and not differences, so applying it to a charter that already has a part of it does no harm.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub edition: Edition,
    pub relays: u32,
    /// All members of both ends, each relay that has a new key or address, and both ends of each new link.
    pub members: BTreeMap<NodeId, Enrolment>,
    /// All links of each node that has gained or lost one, in order.
    pub links: BTreeMap<NodeId, Vec<NodeId>>,
    /// As in [`Charter::successors`].
    pub successors: Vec<Signed<Certificate>>,
    /// The signed roster of each end that is a group, encoded.
    pub groups: BTreeMap<NodeId, Vec<u8>>,
    /// Those that are new.
    pub labels: Labels,
    /// Likewise what is new.
    pub lineage: Lineage,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Enrolment {
    pub certificate: Signed<Certificate>,
    pub address: SocketAddr,
    /// Where the others of its group reach it.
    pub peer_address: Option<SocketAddr>,
}

/// The labels and the lineage are left out where they are empty and last.
impl BorshSerialize for Change {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Change { edition, relays, members, links, successors, groups, labels, lineage } = self;
        (edition, relays, members, links, successors, groups).serialize(writer)?;
        match (labels.is_empty(), lineage.is_empty()) {
            (true, true) => Ok(()),
            (false, true) => labels.serialize(writer),
            (_, false) => (labels, lineage).serialize(writer),
        }
    }
}

impl Change {
    /// What follows the known fields is for later versions.
    pub(crate) fn read_whole(reader: &mut impl BufRead) -> io::Result<Change> {
        let change = Change::read(reader, &|_| true)?;
        let lineage = (!reader.fill_buf()?.is_empty()).then(|| Lineage::deserialize_reader(reader)).transpose()?;
        Ok(Change { lineage: lineage.unwrap_or_default(), ..change })
    }

    /// Leaves out the lineage, and what it says of the nodes that are not `wanted`.
    pub(crate) fn read(reader: &mut impl BufRead, wanted: &impl Fn(NodeId) -> bool) -> io::Result<Change> {
        Ok(Change {
            edition: Edition::deserialize_reader(reader)?,
            relays: u32::deserialize_reader(reader)?,
            members: read_map(reader, wanted)?,
            links: read_map(reader, wanted)?,
            successors: Vec::deserialize_reader(reader)?,
            groups: read_map(reader, wanted)?,
            labels: if reader.fill_buf()?.is_empty() { Labels::default() } else { Labels(read_map(reader, wanted)?) },
            lineage: Lineage::default(),
        })
    }

    /// Leaves out what `earlier` has said. Both must state the whole mesh.
    pub fn since(mut self, earlier: &Change) -> Change {
        self.links.retain(|node, links| earlier.links.get(node) != Some(links));
        let had = |node, peer| earlier.links.get(&node).is_some_and(|links| links.binary_search(&peer).is_ok());
        let gains_link = |node| self.links.get(&node).into_iter().flatten().any(|&peer| !had(node, peer));
        self.members
            .retain(|&node, now| !node.is_relay() || gains_link(node) || earlier.members.get(&node) != Some(now));
        self.labels.0.retain(|node, label| earlier.labels.0.get(node) != Some(label));
        self.lineage = self.lineage.since(&earlier.lineage);
        self
    }

    /// One change with the effect of both on a charter.
    pub(crate) fn then(mut self, later: Change) -> Change {
        self.members.retain(|node, _| node.is_relay());
        self.members.extend(later.members);
        self.links.extend(later.links);
        self.labels.0.extend(later.labels.0);
        Change { members: self.members, links: self.links, labels: self.labels, ..later }
    }

    /// The charter that the offline CA has issued to the holder of `old` along with this change.
    pub(crate) fn apply(&self, old: &Charter) -> Charter {
        let (node, ends) = (old.node, Vec::from_iter(self.members.iter().filter(|(node, _)| !node.is_relay())));
        let certificate = |node| self.members.get(&node).map(|it| &it.certificate).or_else(|| old.certificate(node));
        let old_address = |peer| old.addresses.get(old.neighbours.binary_search(&peer).ok()?).copied();
        let address = |peer| self.members.get(&peer).map(|it| it.address).or_else(|| old_address(peer));

        let links = self.links.get(&node.end()).map_or(old.links(), Vec::as_slice);
        let further = ends.iter().map(|&(&member, _)| member).filter(|it| it.seat() > 0 && links.contains(&it.end()));
        let peers = links.iter().copied().chain(further).filter(|&peer| certificate(peer).is_some());
        let (neighbours, mut addresses): (Vec<_>, Vec<_>) = peers.filter_map(|it| Some((it, address(it)?))).unzip();
        addresses.extend(ends.iter().filter(|(it, _)| it.end() == node.end()).filter_map(|(_, it)| it.peer_address));

        let topology = old.topology.as_ref().map(|topology| self.redraw(topology));
        let mut known: BTreeSet<_> = topology.iter().flat_map(Topology::nodes).collect();
        known.extend(ends.iter().map(|&(member, _)| member).chain(&neighbours).chain([&node]));
        let certificates = known.into_iter().filter_map(certificate).cloned().collect();
        let (edition, successors) = (self.edition, self.successors.clone());
        Charter { node, edition, neighbours, addresses, certificates, successors, topology }
    }

    pub fn redraw(&self, old: &Topology) -> Topology {
        let kept = old.links.iter().copied().filter(|(a, b)| !self.links.contains_key(a.min(b)));
        let stated = self.links.iter().flat_map(|(&node, peers)| peers.iter().map(move |&peer| (node, peer)));
        let links = kept.chain(stated.filter(|(node, peer)| node < peer)).collect();
        Topology { relays: self.relays.max(old.relays), links }
    }
}

fn read_map<T: BorshDeserialize>(
    reader: &mut impl BufRead,
    wanted: impl Fn(NodeId) -> bool,
) -> io::Result<BTreeMap<NodeId, T>> {
    let entries = (0..u32::deserialize_reader(reader)?).map(|_| <(NodeId, T)>::deserialize_reader(reader));
    entries.filter(|entry| entry.as_ref().map_or(true, |&(node, _)| wanted(node))).collect()
}
