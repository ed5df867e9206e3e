//! The relays between the two endpoints, each lying as it has been told to.

use std::sync::LazyLock;

use arbitrary::Arbitrary;
use scree_base::{Incarnation, NodeId, Signed};
use scree_mesh::account::{Custody, Discard, Ledger, Record, Tally};
use scree_mesh::wire::{Hop, Micros, Outcome, PacketId, Report, ReportKey};

use crate::cast::{Cast, incarnation};
use crate::clock::Magnitude;

/// It links the two ends by itself, and never lies.
pub const HONEST: NodeId = NodeId::relay(0);
pub const CORRUPT: [NodeId; 3] = [NodeId::relay(1), NodeId::relay(2), NodeId::relay(3)];
const ENDS: [NodeId; 2] = [NodeId::SENDER, NodeId::RECEIVER];

pub static CAST: LazyLock<Cast> = LazyLock::new(|| {
    let ([a, b, c], [sender, receiver]) = (CORRUPT, ENDS);
    let corrupt_links = [(sender, a), (sender, b), (a, b), (a, c), (b, receiver), (c, receiver), (c, HONEST)];
    Cast::new(4, [(sender, HONEST), (HONEST, receiver)].into_iter().chain(corrupt_links).collect())
});

/// By node, then by endpoint.
static REPORT_KEYS: LazyLock<Vec<[ReportKey; 2]>> = LazyLock::new(|| {
    let keys = |index| ENDS.map(|end| ReportKey::new(CAST.key(NodeId::from_index(index)), &CAST.key(end).public()));
    (0..CAST.charter(NodeId::SENDER).certificates.len()).map(keys).collect()
});

/// The default is the truth about an idle mesh without delays.
#[derive(Clone, Copy, Debug, Default, Arbitrary)]
pub struct Conduct {
    pub fate: Fate,
    pub books: Books,
    /// What it says of its hops and links.
    pub rtt: Magnitude,
    pub waited: Magnitude,
    pub took: Magnitude,
    pub height: Magnitude,
    pub says_down: bool,
    pub says_superseded: bool,
    pub meddling: Meddling,
    /// It does not answer when asked for its record.
    pub withholds_record: bool,
}

/// What a relay does with the packets that it is offered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Arbitrary)]
pub enum Fate {
    #[default]
    Passed,
    /// It keeps the reports.
    PassedSilently,
    Dropped,
    /// It says that its next hop is down, and no more.
    Stalled,
    /// It blames its next hop.
    TimedOut,
    /// It says that it has had the packet, and signs nothing.
    Refused,
    Ignored,
}

/// What it does to the reports that it passes on.
#[derive(Clone, Copy, Debug, Default, Arbitrary)]
pub enum Meddling {
    #[default]
    None,
    CutsHops,
    SpoilsAck,
    SpoilsMac,
    NamesDownstream(u8),
}

/// What is wrong with its custody statements and records.
#[derive(Clone, Copy, Debug, Default, Arbitrary)]
pub enum Books {
    #[default]
    True,
    Forged,
    OneSerial,
    Huge,
    Blank,
    InTheNameOf(u8),
}

/// Not a real relay: just enough of one to sign what its conduct calls for.
pub struct Puppet {
    node: NodeId,
    ledger: Ledger,
    pub conduct: Conduct,
}

impl Puppet {
    pub fn new(node: NodeId) -> Puppet {
        Puppet { node, ledger: Ledger::new(node, incarnation(0)), conduct: Conduct::default() }
    }

    pub fn height(&self) -> Option<Micros> {
        (!self.conduct.says_down).then(|| self.conduct.height.into())
    }

    /// It books each packet out at once, so that true books are always in balance.
    pub fn take(&mut self, upstream: NodeId, upstream_incarnation: Incarnation, packet: PacketId) -> Signed<Custody> {
        let mut custody = self.ledger.take(upstream, upstream_incarnation, packet);
        self.ledger.discard(packet, Discard::Expired);
        match self.conduct.books {
            Books::True => {}
            Books::Forged => return Signed::from_parts(custody, [0; 64]),
            Books::OneSerial => custody.serial = 1,
            Books::Huge => (custody.serial, custody.taken.count) = (u64::MAX, u64::MAX),
            Books::Blank => custody.taken = Tally::EMPTY,
            Books::InTheNameOf(index) => custody.downstream = NodeId::from_index(index.into()),
        }
        CAST.key(self.node).sign(custody)
    }

    pub fn record(&mut self) -> Signed<Record> {
        let mut record = self.ledger.record(CAST.root);
        match self.conduct.books {
            Books::True => {}
            Books::Forged => return Signed::from_parts(record, [0; 64]),
            Books::OneSerial => record.serial = 1,
            Books::Huge => record.retired.count = u64::MAX,
            Books::Blank => (record.taken, record.discards) = Default::default(),
            Books::InTheNameOf(index) => record.relay = NodeId::from_index(index.into()),
        }
        CAST.key(self.node).sign(record)
    }

    pub fn timeout(&self, custody: Vec<Signed<Custody>>) -> Outcome {
        Outcome::Timeout { rtt: (!self.conduct.says_down).then(|| self.conduct.rtt.into()), custody }
    }

    pub fn wrap(
        &self,
        (origin, packet): (NodeId, PacketId),
        [upstream, mut downstream]: [NodeId; 2],
        report: &mut Report,
    ) {
        let Conduct { waited, took, says_superseded: is_superseded, meddling, .. } = self.conduct;
        match (meddling, &mut report.outcome) {
            (Meddling::CutsHops, _) => report.hops.clear(),
            (Meddling::SpoilsAck, Outcome::Delivered { ack, .. }) => ack.truncate(ack.len().saturating_sub(1)),
            (Meddling::NamesDownstream(index), _) => downstream = NodeId::from_index(index.into()),
            _ => {}
        }
        let upstream = if matches!(meddling, Meddling::SpoilsMac) { self.node } else { upstream };
        let hop = Hop { downstream, waited: waited.into(), took: took.into(), is_superseded, mac: [0; 16] };
        report.wrap(self.key(origin), packet, upstream, hop);
    }

    pub fn key(&self, origin: NodeId) -> &'static ReportKey {
        &REPORT_KEYS[self.node.index()][origin.index()]
    }
}
