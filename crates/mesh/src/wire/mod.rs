//! What crosses a link. Parsing happens here and nowhere else.

mod frame;
mod note;
mod packet;
mod timetable;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
pub use frame::{Frame, Level, Refusal};
pub use note::{LinkNews, Note, Outcome, Report, ReportKey, SealedReport};
pub use packet::{Course, Exit, Header, Map, Packet, PacketId, VerifiedPacket};
pub use timetable::{Answer, Beacon, Delivery, Mac, Stop, Timetable};

/// What no neighbour that follows the protocol would send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Misbehavior {
    #[error("a frame does not parse")]
    Malformed,
    #[error("a packet is not signed by an endpoint")]
    ForgedPacket,
    #[error("a packet's body is not the one that was signed")]
    AlteredBody,
    #[error("a packet came over a link that its map does not have")]
    OffMap,
    #[error("a beacon is not signed by an endpoint")]
    ForgedBeacon,
    #[error("a delivery is not signed by the packet's far end")]
    ForgedDelivery,
    #[error("a custody statement is not signed by the neighbour")]
    ForgedCustody,
    #[error("a custody statement does not cover the packets that it is for")]
    FalseCustody,
    #[error("far more pings, pongs and refusals come than there are questions for")]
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
