//! One incarnation's books. Their size is constant for each link.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use scree_base::{Certificate, Incarnation, NodeId, PublicKey, Signed};

use super::{Custody, Discard, Discards, LinkAccount, Record, Tally};
use crate::limits::RECORD_LINKS_MAX;
use crate::wire::{Misbehavior, PacketId};

/// Each packet is entered once by [`Ledger::take`], and leaves once by [`Ledger::pass`] or [`Ledger::discard`].
/// Nothing that a neighbour signs can put the books out of balance.
#[derive(Clone, Debug)]
pub struct Ledger {
    node: NodeId,
    incarnation: Incarnation,
    serial: u64,
    taken: Tally,
    taken_from: BTreeMap<NodeId, (Incarnation, Tally)>,
    passed_to: BTreeMap<NodeId, LinkAccount>,
    retired: Tally,
    discards: Discards,
}

impl Ledger {
    pub fn new(node: NodeId, incarnation: Incarnation) -> Ledger {
        Ledger {
            node,
            incarnation,
            serial: 0,
            taken: Tally::EMPTY,
            taken_from: BTreeMap::new(),
            passed_to: BTreeMap::new(),
            retired: Tally::EMPTY,
            discards: Discards::default(),
        }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// Returns a statement for the upstream node. It covers all earlier ones, which then need not be signed.
    pub fn take(&mut self, upstream: NodeId, upstream_incarnation: Incarnation, packet: PacketId) -> Custody {
        let before = self.taken_from.get(&upstream).filter(|(incarnation, _)| *incarnation == upstream_incarnation);
        let link = before.map_or(Tally::EMPTY, |(_, tally)| *tally) + packet.into();
        self.taken_from.insert(upstream, (upstream_incarnation, link));
        self.taken += packet.into();
        let serial = self.next_serial();
        Custody {
            downstream: self.node,
            incarnation: self.incarnation,
            serial,
            upstream,
            upstream_incarnation,
            packet,
            link,
            taken: self.taken,
        }
    }

    /// Books a held packet as passed to the holder of `certificate`, if `custody` is a true signature for it.
    pub fn pass(&mut self, custody: &Signed<Custody>, certificate: &Signed<Certificate>) -> Result<(), Misbehavior> {
        self.pass_all(custody.unverified().packet.into(), custody, certificate)
    }

    /// The same for any number of held packets.
    pub fn pass_all(
        &mut self,
        packets: Tally,
        custody: &Signed<Custody>,
        certificate: &Signed<Certificate>,
    ) -> Result<(), Misbehavior> {
        let (claim, downstream) = (custody.unverified(), certificate.unverified());
        self.check_address(claim, downstream.node)?;
        claim.link.covers(packets).then_some(()).ok_or(Misbehavior::FalseCustody)?;
        custody.clone().verify(&downstream.keys.signing).map_err(|_| Misbehavior::ForgedCustody)?;

        let mut passed = packets;
        if let Some(earlier) = self.passed_to.get(&downstream.node) {
            if earlier.custody.unverified().incarnation == claim.incarnation
                && claim.link.covers(earlier.passed + packets)
            {
                passed += earlier.passed;
            } else {
                self.retired += earlier.passed;
            }
        }
        let account = LinkAccount { passed, custody: custody.clone(), certificate: certificate.clone() };
        self.passed_to.insert(downstream.node, account);
        Ok(())
    }

    /// Whether `claim` says that `downstream` has taken a packet from this incarnation.
    pub fn check_address(&self, claim: &Custody, downstream: NodeId) -> Result<(), Misbehavior> {
        let addressed = (claim.downstream, claim.upstream, claim.upstream_incarnation)
            == (downstream, self.node.end(), self.incarnation);
        (addressed && claim.link.covers(claim.packet.into())).then_some(()).ok_or(Misbehavior::FalseCustody)
    }

    pub fn discard(&mut self, packets: impl Into<Tally>, reason: Discard) {
        self.discards.book(packets.into(), reason);
    }

    /// The statement to sign for the sender. It is true only while every packet is booked as passed or discarded.
    pub fn record(&mut self, root: PublicKey) -> Record {
        let mut links: Vec<_> = self.passed_to.values().cloned().collect();
        links.sort_by_key(|link| Reverse(link.passed.count));
        let unlisted: Tally = links.drain(RECORD_LINKS_MAX.min(links.len())..).map(|link| link.passed).sum();
        Record {
            root,
            relay: self.node,
            incarnation: self.incarnation,
            serial: self.next_serial(),
            taken: self.taken,
            links,
            retired: self.retired + unlisted,
            discards: self.discards.clone(),
        }
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }
}
