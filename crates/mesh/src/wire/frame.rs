//! The messages between two neighbours.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{Life, NodeId, Signed};

use super::{Answer, Beacon, Misbehavior, Note, Packet, PacketId};
use crate::Transmit;
use crate::account::Custody;
use crate::limits::{NOTE_FRAME_BYTES_MIN, TRAIL_HOPS_MAX};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Frame {
    /// Answered with `Custody` or `Refusal`.
    Offer {
        giver_life: Life,
        packet: Packet,
    },
    Custody {
        custody: Signed<Custody>,
        level: Level,
    },
    Refusal {
        packet: PacketId,
        reason: Refusal,
        level: Level,
    },
    Ping,
    Pong {
        level: Level,
    },
    /// Travels back along the way that `packet` came.
    Note {
        packet: PacketId,
        note: Note,
    },
    /// Outside custody. The trail lists the relays so far; nobody signs it, so it is only a hint.
    Flood {
        trail: Vec<NodeId>,
        packet: Packet,
    },
    /// To a packet with a timetable. It is confirmed with `Received`.
    Answer {
        packet: PacketId,
        answer: Answer,
    },
    /// An answer has come, or a packet with a timetable that is too old or was here before.
    Received {
        packet: PacketId,
    },
    Beacon(Signed<Beacon>),
}

/// How full a node is, as it tells one neighbour.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Level {
    /// Packets that wait for an exit.
    pub backlog: u32,
    /// How much this neighbour may offer beyond what has been answered.
    pub room_bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Refusal {
    /// Offer it again when there is room.
    Full,
    /// Seen before, or too old to tell.
    Duplicate,
}

impl Frame {
    /// Whether it goes to the end that was dialled, or is an answer and goes back. `None` if it can go either way.
    pub fn is_outward(&self) -> Option<bool> {
        let is_outward = matches!(self, Frame::Offer { .. } | Frame::Ping);
        (!matches!(self, Frame::Flood { .. } | Frame::Received { .. } | Frame::Beacon(_))).then_some(is_outward)
    }

    /// A packet's body is all that follows the encoded frame. Other frames have no leftovers.
    pub fn decode(bytes: Bytes) -> Result<Frame, Misbehavior> {
        let mut rest = &bytes[..];
        let mut frame = Frame::deserialize(&mut rest).map_err(|_| Misbehavior::Malformed)?;
        match &mut frame {
            Frame::Flood { trail, .. } if trail.len() > TRAIL_HOPS_MAX => return Err(Misbehavior::Malformed),
            Frame::Note { .. } if bytes.len() < NOTE_FRAME_BYTES_MIN => return Err(Misbehavior::Malformed),
            Frame::Offer { packet, .. } | Frame::Flood { packet, .. } => packet.body = bytes.slice_ref(rest),
            _ if rest.is_empty() => {}
            _ => return Err(Misbehavior::Malformed),
        }
        Ok(frame)
    }

    pub fn encode(&self) -> Transmit {
        let head = scree_base::encode(self).into();
        match self {
            Frame::Offer { packet, .. } | Frame::Flood { packet, .. } => Transmit {
                head,
                body: packet.body.clone(),
                payload_bytes: packet.header.unverified().payload_bytes,
                is_bulk: false,
            },
            _ => Transmit { head, ..Transmit::default() },
        }
    }
}
