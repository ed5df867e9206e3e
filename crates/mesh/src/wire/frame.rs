//! The messages between two neighbours.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{Incarnation, Signed};

use super::{Answer, Beacon, Extent, Micros, Misbehavior, Packet, PacketId, Part, Report, RoundId, Share};
use crate::Transmit;
use crate::limits::FRAMES_PER_PACKET;
use crate::statement::Custody;

/// How many variants [`Frame`] has.
const KINDS: u8 = 15;

/// A released kind keeps its number and layout. New ones go at the end, and nodes that do not know them skip them.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Frame {
    /// Answered with `Taken` or `Received`.
    Offer {
        upstream_incarnation: Incarnation,
        /// How soon the upstream node needs a report.
        patience: Micros,
        packet: Packet,
    },
    /// The packet has been verified, and is in the downstream node's books. A `Custody` will cover it.
    Taken {
        packet: PacketId,
        /// The downstream node's, for this packet. `None` if it has no next hop that works.
        height: Option<Micros>,
    },
    /// An answer has come, or a packet that is too old or was here before.
    Received {
        packet: PacketId,
    },
    Ping(u32),
    Pong(u32),
    /// Outside custody.
    Flood(Packet),
    /// Travels back along the way that `packet` came.
    Report {
        packet: PacketId,
        report: Report,
    },
    /// To a packet with a timetable. It is confirmed with `Received`.
    Answer {
        packet: PacketId,
        answer: Answer,
    },
    Beacon(Signed<Beacon>),
    /// Answered with `Has`. The serial rises on each link.
    Share {
        round: RoundId,
        serial: u64,
        share: Share,
    },
    /// `None` from a node that is not in the round.
    Has {
        round: RoundId,
        serial: u64,
        has: Option<Extent>,
    },
    /// Only to or from a member of a group. Answered with `Role`.
    Heartbeat,
    /// A member also sends it unasked, on each new call and at each change.
    Role {
        /// In which it leads. `None` from a follower.
        term: Option<u64>,
    },
    /// For the packet of the latest `Taken`, and all before it.
    Custody(Signed<Custody>),
    /// Leads a feed.
    Part(Signed<Part>),
}

impl Frame {
    /// Whether it goes to the end that was dialled, or is an answer and goes back. `None` if it can go either way.
    pub fn is_outward(&self) -> Option<bool> {
        let is_outward = matches!(
            self,
            Frame::Offer { .. }
                | Frame::Flood(_)
                | Frame::Ping(_)
                | Frame::Share { .. }
                | Frame::Heartbeat
                | Frame::Part(_)
        );
        (!matches!(self, Frame::Received { .. } | Frame::Beacon(_))).then_some(is_outward)
    }

    /// A packet's or a chunk's body is all that follows the encoded frame. Other frames have no leftovers.
    pub fn decode(bytes: Bytes) -> Result<Frame, Misbehavior> {
        if bytes.first().is_some_and(|&kind| kind >= KINDS) {
            return Err(Misbehavior::UnknownKind);
        }
        let mut rest = &bytes[..];
        let mut frame = Frame::deserialize(&mut rest).map_err(|_| Misbehavior::Malformed)?;
        match &mut frame {
            Frame::Offer { packet, .. } | Frame::Flood(packet) => packet.body = bytes.slice_ref(rest),
            Frame::Share { share: Share::Chunk(chunk), .. } => chunk.body = bytes.slice_ref(rest),
            _ if rest.is_empty() => {}
            _ => return Err(Misbehavior::Malformed),
        }
        Ok(frame)
    }

    pub fn encode(&self) -> Transmit {
        // Whoever keeps the frame counts only its length, so it gets no more room than that.
        let mut head = Vec::with_capacity(borsh::object_length(self).expect("nothing is written"));
        self.serialize(&mut head).expect("writing to memory cannot fail");
        let (invited_frames, is_quiet) = (self.invited_frames(), self.is_quiet());
        let bare = Transmit { head: head.into(), invited_frames, is_quiet, ..Transmit::default() };
        match self {
            Frame::Offer { packet, .. } | Frame::Flood(packet) => {
                let header = packet.header.unverified();
                let is_foreseeable = header.forwarding_graph().is_some_and(|it| !it.is_bulk);
                Transmit { body: packet.body.clone(), payload_bytes: header.payload_bytes, is_foreseeable, ..bare }
            }
            Frame::Share { share: Share::Chunk(chunk), .. } => {
                Transmit { body: chunk.body.clone(), payload_bytes: chunk.header.unverified().payload_bytes, ..bare }
            }
            _ => bare,
        }
    }

    /// A confirmation without a height may be the scheduled mode's, where it opens a window.
    fn is_quiet(&self) -> bool {
        matches!(self, Frame::Taken { height: Some(_), .. } | Frame::Custody(_) | Frame::Pong(_))
    }

    /// In a round an honest neighbour can bring copies at any pace, so each `Has` invites the next.
    fn invited_frames(&self) -> u8 {
        match self {
            Frame::Offer { .. } | Frame::Flood(_) => FRAMES_PER_PACKET,
            Frame::Ping(_) | Frame::Heartbeat | Frame::Answer { .. } | Frame::Share { .. } => 1,
            Frame::Has { has, .. } => has.is_some().into(),
            _ => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_kinds_are_counted() {
        let parses = |kind| Frame::deserialize(&mut &[&[kind][..], &[0; 1000]].concat()[..]).is_ok();
        assert_eq!((0..=u8::MAX).rfind(|&kind| parses(kind)), Some(KINDS - 1));
    }
}
