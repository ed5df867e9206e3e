//! What crosses a link. Parsing happens here and nowhere else.

mod course;
mod flooding;
mod frame;
mod header;
pub(crate) mod label;
mod packet;
mod report;
mod signed_header;
mod timetable;

use std::time::Duration;

pub(crate) use crate::ids::first_half;
pub use crate::ids::{PacketId, Proof};
use borsh::{BorshDeserialize, BorshSerialize};
pub use course::{Course, Flood, ForwardingGraph, NextHop};
pub use flooding::{Chunk, ChunkHeader, CumulativeAck, Extent, Part, RoundId, Share};
pub use frame::Frame;
pub use header::Header;
pub use packet::{Packet, VerifiedPacket};
pub use report::{Hop, Mac, Outcome, Report, ReportKey};
use scree_base::{Charter, NodeId, Signable, Signed, Verified};
pub use signed_header::{KnownSignatures, SignedHeader};
pub use timetable::{Answer, Beacon, Delivery, Mode, Stop, Timetable};

/// What no neighbour that follows the protocol would send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Misbehavior {
    #[error("a frame does not parse")]
    Malformed,
    /// A later version may send some, so this is an offence only beyond the budget for chatter.
    #[error("a frame is of an unknown kind")]
    UnknownKind,
    #[error("a packet is not signed by an endpoint")]
    ForgedPacket,
    #[error("a packet's body is not the one that was signed")]
    AlteredBody,
    #[error("a packet came over a link that its course does not have")]
    OffCourse,
    #[error("a beacon, or the part that it keeps to, is not signed by an endpoint")]
    ForgedBeacon,
    #[error("a delivery does not come from the packet's far end")]
    ForgedDelivery,
    #[error("a custody statement is not signed by the neighbour")]
    ForgedCustody,
    #[error("a custody statement does not cover the packets that it is for")]
    FalseCustody,
    #[error("the neighbour takes packets and does not sign for them")]
    NoCustody,
    #[error("far more pings and pongs come than there are questions for")]
    Chatter,
    #[error("a packet or a ping comes from the end that was dialled, or an answer from the end that dialled")]
    WrongWay,
}

/// A duration on the wire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Micros(pub u32);

impl From<Duration> for Micros {
    fn from(span: Duration) -> Micros {
        Micros(span.as_micros().try_into().unwrap_or(u32::MAX))
    }
}

impl From<Micros> for Duration {
    fn from(span: Micros) -> Duration {
        Duration::from_micros(span.0.into())
    }
}

pub fn ms(span: Micros) -> f64 {
    f64::from(span.0) / 1e3
}

/// Under any key that the charter accepts of that member.
pub(crate) fn verify_endpoint<T: Signable + Clone>(
    charter: &Charter,
    endpoint: NodeId,
    signed: Signed<T>,
) -> Option<Verified<T>> {
    let mut accepted = charter.accepted_keys(endpoint).filter(|_| !endpoint.is_relay());
    accepted.find_map(|keys| signed.clone().verify(&keys.signing).ok())
}
