//! What the scheduled mode puts on a link: a packet's timetable, its answer, and the origin's clock.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{Incarnation, NodeId, Signable, Signed};

use super::report::is_same;
use super::{Mac, PacketId, ReportKey, RoundId};

/// One path, with a time for each crossing there and back. To name a relay here is the signed order to use it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Timetable {
    /// Lower classes are sent first.
    pub class: u8,
    /// By the origin's clock. The stops count from here.
    pub sent_us: u64,
    /// From the origin to the far end. No node comes twice.
    pub stops: Vec<Stop>,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Stop {
    pub node: NodeId,
    /// The packet is to be here by then, and from then on it has its class's priority on the next link.
    pub forward_ms: u16,
    /// Likewise for the answer. A relay that has none by then gives its own.
    pub back_ms: u16,
}

impl Timetable {
    pub fn position(&self, node: NodeId) -> Option<usize> {
        self.stops.iter().position(|stop| stop.node == node)
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    /// Nothing came back. It has a MAC from the relay that waited in vain, and then one from each that passed it on.
    Timeout(Vec<Mac>),
    Delivered(Signed<Delivery>),
}

/// The far end's acknowledgement. Its signature lets each relay check all of it, so that none can pass on the news of
/// a delivery and spoil the receipt inside.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Delivery {
    pub packet: PacketId,
    /// Readable by the origin alone.
    pub sealed: Bytes,
}

impl Signable for Delivery {
    const TAG: &'static str = "scree 1 delivery";
}

/// An origin's clock, which every relay passes on. The fields are in order of precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Beacon {
    /// The member that has signed it.
    pub origin: NodeId,
    /// An origin that hears a beacon of an earlier incarnation outbids it, so that neither needs a disk.
    pub epoch: u64,
    pub incarnation: Incarnation,
    pub time_us: u64,
    pub mode: Mode,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Mode {
    /// The origin has ended its turn, or only follows the far end's.
    Open,
    /// Its scheduled mode has the turn, and relays are to carry nothing of the fast router's.
    Exclusive,
    /// It floods this round, in a turn of its own or in the far end's.
    Flooding { round: u64, is_exclusive: bool },
    /// As `Open`. The origin was paused or down, and runs again.
    Returned,
}

impl Beacon {
    /// A beacon is confined if its time leaves this remainder. No field could be added for that, since relays of earlier
    /// versions have to check the signature and pass it on.
    const CONFINED_US: u64 = 1021;
    const PERIOD_US: u64 = 1024;

    /// The latest time up to `now_us` that says so, or failing that the first from `least_us` on.
    pub fn time_us(least_us: u64, now_us: u64, is_confined: bool) -> u64 {
        let fits = |time_us: &u64| (time_us % Beacon::PERIOD_US == Beacon::CONFINED_US) == is_confined;
        (least_us..=now_us).rev().chain(least_us..).find(fits).expect("each period has both kinds")
    }

    /// Nobody dials for it, and its round keeps to the origin's [`Part`](super::Part). It goes over the connections that
    /// are open, and ahead of a packet over those that open.
    pub fn is_confined(&self) -> bool {
        self.time_us % Beacon::PERIOD_US == Beacon::CONFINED_US
    }

    /// Of two beacons of one end the higher counts, whichever members they are from.
    pub fn rank(&self) -> Beacon {
        Beacon { origin: self.origin.end(), ..*self }
    }

    pub fn is_exclusive(&self) -> bool {
        matches!(self.mode, Mode::Exclusive | Mode::Flooding { is_exclusive: true, .. })
    }

    pub fn round(&self) -> Option<RoundId> {
        let Mode::Flooding { round, .. } = self.mode else { return None };
        Some(RoundId { origin: self.origin.end(), incarnation: self.incarnation, number: round })
    }
}

impl Signable for Beacon {
    const TAG: &'static str = "scree 1 beacon";
}

impl ReportKey {
    /// Adds this relay's MAC to a timeout. It covers all the MACs from further on.
    pub fn wrap(&self, packet: PacketId, chain: &mut Vec<Mac>) {
        chain.push(self.chain_mac(packet, chain));
    }

    /// Takes the outermost MAC off, and returns whether it was this relay's.
    pub fn unwrap(&self, packet: PacketId, chain: &mut Vec<Mac>) -> bool {
        chain.pop().is_some_and(|mac| is_same(mac, self.chain_mac(packet, chain)))
    }

    fn chain_mac(&self, packet: PacketId, inner: &[Mac]) -> Mac {
        self.mac("scree 1 timeout", packet, inner.as_flattened())
    }
}
