//! What goes back to a packet's origin: one outcome, wrapped by each relay that passes it on.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{NodeId, PublicKeys, SecretKey, Signed, encode};

use super::{Micros, PacketId, Proof};
use crate::statement::{Custody, Record};

pub type Mac = [u8; 16];

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub outcome: Outcome,
    /// The innermost first.
    pub hops: Vec<Hop>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// From the far end. Any relay can check `proof`, and the origin alone can read `ack`.
    Delivered { proof: Proof, ack: Bytes },
    /// Nothing came back over the innermost hop by its deadline.
    Timeout {
        /// That link's round trip, or `None` if it is down and the packet is still waiting for it.
        rtt: Option<Micros>,
        /// The downstream node's first statement that covers this packet, and its next. Books that hide a loss differ
        /// there.
        custody: Vec<Signed<Custody>>,
    },
    /// An early hint that the innermost hop's link is down. The packet `is_stuck` if it has no other next hop there.
    Stalled { is_stuck: bool },
    /// From a relay that was the packet's goal.
    Record(Box<Signed<Record>>),
}

impl Outcome {
    /// A timeout's round trip if the link is down, but the upstream node no longer held the packet and so owed no hint.
    pub const DOWN_SINCE_TAKEN: Micros = Micros(u32::MAX);
}

/// One node's part in a report.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Hop {
    pub downstream: NodeId,
    /// The time until this report, from taking the packet and from handing it over.
    pub waited: Micros,
    pub took: Micros,
    /// The packet has been handed to another neighbour since.
    pub is_superseded: bool,
    /// Covers this hop, its upstream node, and all that is inside.
    pub mac: Mac,
}

/// Shared by one relay and one endpoint. A report is never evidence, so a MAC does, at a hundredth of the cost.
#[derive(Clone)]
pub struct ReportKey([u8; 32]);

impl Report {
    pub fn new(outcome: Outcome) -> Report {
        Report { outcome, hops: Vec::new() }
    }

    /// Adds `hop`, under the MAC of the relay that has `key`.
    pub fn wrap(&mut self, key: &ReportKey, packet: PacketId, upstream: NodeId, hop: Hop) {
        let inside = self.digests().last().expect("there is one for the outcome");
        self.hops.push(Hop { mac: key.hop_mac(packet, upstream, hop, inside), ..hop });
    }

    /// How many hops hold, counted from the outermost, which is the origin's own.
    pub fn authentic_hops(
        &self,
        packet: PacketId,
        origin: NodeId,
        mut key: impl FnMut(NodeId) -> Option<ReportKey>,
    ) -> usize {
        let Some((own, inner)) = self.hops.split_last() else { return 0 };
        let (mut upstream, mut relay) = (origin, own.downstream);
        let holds = |&(hop, inside): &(&Hop, blake3::Hash)| {
            let mac = key(relay).map(|key| key.hop_mac(packet, upstream, *hop, inside));
            (upstream, relay) = (relay, hop.downstream);
            mac.is_some_and(|mac| is_same(mac, hop.mac))
        };
        1 + inner.iter().zip(self.digests()).collect::<Vec<_>>().into_iter().rev().take_while(holds).count()
    }

    /// Of the outcome, and then of all up to each hop.
    fn digests(&self) -> impl Iterator<Item = blake3::Hash> {
        let mut hops = self.hops.iter();
        let next = move |inside: &blake3::Hash| Some(blake3::keyed_hash(inside.as_bytes(), &encode(hops.next()?)));
        std::iter::successors(Some(blake3::hash(&encode(&self.outcome))), next)
    }
}

impl ReportKey {
    pub fn new(own: &SecretKey, other: &PublicKeys) -> ReportKey {
        ReportKey(own.agree(other, "scree 1 report key"))
    }

    /// No purpose may be the start of another.
    pub(super) fn mac(&self, purpose: &str, packet: PacketId, content: &[u8]) -> Mac {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        super::first_half(hasher.update(purpose.as_bytes()).update(&packet.0.to_le_bytes()).update(content).finalize())
    }

    fn hop_mac(&self, packet: PacketId, upstream: NodeId, hop: Hop, inside: blake3::Hash) -> Mac {
        self.mac("scree 1 hop", packet, &encode(&(upstream, Hop { mac: Mac::default(), ..hop }, inside.as_bytes())))
    }
}

impl std::fmt::Debug for ReportKey {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("ReportKey")
    }
}

/// Takes the same time wherever they differ, as the comparison of hashes does.
pub(super) fn is_same(one: Mac, other: Mac) -> bool {
    let padded = |mac: Mac| blake3::Hash::from_bytes(std::array::from_fn(|index| mac[index % mac.len()]));
    padded(one) == padded(other)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACKET: PacketId = PacketId(1);

    fn key(relay: NodeId) -> ReportKey {
        ReportKey([relay.index() as u8; 32])
    }

    /// From the sender over three relays. `meddle` is what the second does before it adds its own hop.
    fn authentic_hops(meddle: impl Fn(&mut Report)) -> usize {
        let path = [NodeId::SENDER, NodeId::relay(0), NodeId::relay(1), NodeId::relay(2), NodeId::RECEIVER];
        let hop =
            |downstream| Hop { downstream, waited: Micros(9), took: Micros(8), is_superseded: false, mac: [0; 16] };
        let mut report = Report::new(Outcome::Stalled { is_stuck: false });
        for nodes in path.windows(3).rev() {
            if nodes[1] == path[2] {
                meddle(&mut report);
            }
            report.wrap(&key(nodes[1]), PACKET, nodes[0], hop(nodes[2]));
        }
        report.hops.push(hop(path[1]));
        report.authentic_hops(PACKET, path[0], |relay| Some(key(relay)))
    }

    #[test]
    fn a_report_holds_as_far_as_the_relay_that_altered_it() {
        assert_eq!(authentic_hops(|_| {}), 4);
        assert_eq!(authentic_hops(|report| report.hops[0].took = Micros(0)), 3);
        assert_eq!(authentic_hops(|report| report.outcome = Outcome::Stalled { is_stuck: true }), 3);
        assert_eq!(authentic_hops(|report| report.hops.clear()), 3);
    }
}
