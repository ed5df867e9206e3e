//! What a relay signs. All statements of one incarnation share one rising serial, and no statement mentions a clock.

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::{BadSignature, Certificate, Incarnation, NodeId, PublicKey, Signable, Signed};

use crate::ids::PacketId;
use crate::tally::Tally;

/// "I have taken this packet from you, and all those before it."
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Custody {
    /// The relay or member that signs. The upstream node is a relay or an end.
    pub downstream: NodeId,
    pub incarnation: Incarnation,
    pub serial: u64,
    pub upstream: NodeId,
    pub upstream_incarnation: Incarnation,
    pub packet: PacketId,
    /// All taken from this incarnation of the upstream node, `packet` included.
    pub link: Tally,
    /// All taken from anybody, `packet` included.
    pub taken: Tally,
}

impl Signable for Custody {
    const TAG: &'static str = "scree 1 custody";
}

/// "This is where every packet went that I ever took." There is no allowance for packets that are held.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// The root that certified the neighbours in `links`. Under any other, an honest record would look unvouched.
    pub root: PublicKey,
    pub relay: NodeId,
    pub incarnation: Incarnation,
    pub serial: u64,
    pub taken: Tally,
    pub links: Vec<LinkAccount>,
    /// Passed to neighbours that have restarted since, or for which `links` has no room.
    pub retired: Tally,
    pub discards: Discards,
}

impl Signable for Record {
    const TAG: &'static str = "scree 1 record";
}

/// What was passed to one incarnation of one neighbour, with that neighbour's signature for at least as much.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkAccount {
    pub passed: Tally,
    pub custody: Signed<Custody>,
    /// The one that the relay checked the signature against, which may since have been replaced.
    pub certificate: Signed<Certificate>,
}

/// Why an honest relay lets go of a packet without passing it on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Discard {
    /// No next hop took it in time, or none has signed for it.
    Expired,
    /// Every next hop refused it. Only earlier versions book this.
    Refused,
    /// It was meant for this node.
    Arrived,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Discards {
    pub expired: Tally,
    pub refused: Tally,
    pub arrived: Tally,
}

impl Discards {
    pub fn book(&mut self, packets: Tally, reason: Discard) {
        *match reason {
            Discard::Expired => &mut self.expired,
            Discard::Refused => &mut self.refused,
            Discard::Arrived => &mut self.arrived,
        } += packets;
    }

    pub fn tallies(&self) -> [Tally; 3] {
        [self.expired, self.refused, self.arrived]
    }
}

impl Record {
    /// The tallies that have to add up to `taken`.
    pub fn outgoings(&self) -> impl Iterator<Item = Tally> {
        self.links.iter().map(|link| link.passed).chain([self.retired]).chain(self.discards.tallies())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Statement {
    Custody(Signed<Custody>),
    Record(Signed<Record>),
}

impl Statement {
    pub fn signer(&self) -> (NodeId, Incarnation) {
        match self {
            Statement::Custody(custody) => (custody.unverified().downstream, custody.unverified().incarnation),
            Statement::Record(record) => (record.unverified().relay, record.unverified().incarnation),
        }
    }

    pub fn serial(&self) -> u64 {
        match self {
            Statement::Custody(custody) => custody.unverified().serial,
            Statement::Record(record) => record.unverified().serial,
        }
    }

    /// All that the signer says it had taken, and the part of that which it took with this very statement.
    pub fn taken(&self) -> (Tally, Tally) {
        match self {
            Statement::Custody(custody) => (custody.unverified().taken, custody.unverified().packet.into()),
            Statement::Record(record) => (record.unverified().taken, Tally::EMPTY),
        }
    }

    pub fn verify(&self, signer: &PublicKey) -> Result<(), BadSignature> {
        match self.clone() {
            Statement::Custody(custody) => custody.verify(signer).map(drop),
            Statement::Record(record) => record.verify(signer).map(drop),
        }
    }
}
