//! What is said on a call. Each message has its length in front, so that unknown ones can be skipped.

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::{Block, Malformed, NodeId, Position, Signed, encode};

use super::tuning::MESSAGE_BYTES_MAX;
use super::{Reply, RollCall, RollId};

/// The caller's first bytes, by which its call is told from a link's.
pub const MAGIC: [u8; 8] = *b"\0fleet\0\x01";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Answered with `Has`. Nothing proves the name, so it can only bring that neighbour a call.
    Ask {
        caller: NodeId,
        has: Summary,
    },
    /// All that a callee says unasked.
    Has {
        has: Summary,
        hears_more: bool,
    },
    Block(Signed<Block>),
    RollCall(Signed<RollCall>),
    Reply(RollId, Reply),
    /// Brings that neighbour a call, though it may lack nothing. Answered with `WillCall`.
    CallBack(NodeId),
    WillCall,
    /// The caller dials its links only over UDP, so it has sent [`MAGIC`] as a datagram too.
    NeedsUdp,
    /// With a nonce. Asks a callee that has the same log to [hold](super::hold) the call.
    Hold(u64),
    /// The signature of a [`Holding`](super::Holding). It leads the next `Has`.
    Holding([u8; 64]),
    /// Leads the `Ask` of a call to or from an endpoint, and is answered in kind.
    Serials(Serials),
    /// Of the caller's own, which it has had [by hand](super::by_hand).
    Charter {
        piece: Vec<u8>,
        is_last: bool,
    },
}

/// What a node holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub log: Position,
    /// The default if it has no roll call.
    pub roll: RollId,
    /// A bit for each name of the roll call, the lowest first.
    pub replies: Vec<u8>,
}

/// What one side of a call with an endpoint says to the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Serials {
    /// Nothing proves a caller's name, so it can only bring that neighbour a call.
    pub speaker: NodeId,
    /// It has no use for the other side's charter, unless that is later.
    pub known: u64,
    /// Of its own charter, if its log does not go so far. Otherwise 0.
    pub offered: u64,
}

impl Message {
    pub fn encode(&self) -> Vec<u8> {
        encode(&encode(self))
    }
}

/// Cuts a call's bytes into messages.
#[derive(Debug, Default)]
pub(super) struct Reader {
    held: Vec<u8>,
}

impl Reader {
    /// Gives each message that is now whole with its size, or `None` for one that this version does not know.
    pub fn feed(&mut self, bytes: &[u8]) -> Result<Vec<(Option<Message>, usize)>, Malformed> {
        self.held.extend(bytes);
        let (mut rest, mut messages) = (&self.held[..], Vec::new());
        while let Some((prefix, body)) = rest.split_first_chunk() {
            let length = u32::from_le_bytes(*prefix) as usize;
            if length > MESSAGE_BYTES_MAX {
                return Err(Malformed);
            }
            let Some((mut message, next)) = body.split_at_checked(length) else { break };
            messages.push((Message::deserialize(&mut message).ok(), prefix.len() + length));
            rest = next;
        }
        self.held.drain(..self.held.len() - rest.len());
        Ok(messages)
    }
}
