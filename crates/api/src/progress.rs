//! What a producer tells its program.

use bytes::Bytes;
use tonic::Code;

use crate::v1::{Bookmark, Refusal};
use crate::{ATTRIBUTES_BYTES_MAX, PAYLOAD_BYTES_MAX};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The number of the last message that the producer has taken on.
    pub given: u64,
    /// How many the sender already had under this name before this producer sent them.
    pub skipped: Option<u64>,
    /// This producer's own messages up to here are in the stream.
    pub saved_through: u64,
    /// The sender has needed no more of those up to here. It is ahead of `saved_through` while repeats are compared.
    pub passed_through: u64,
    /// The number of the first ticket that has no answer yet.
    pub first_unanswered: Option<u64>,
    /// For [`Producer::resume`]. It is at `saved_through` or before.
    pub bookmark: Bookmark,
    /// The receipt behind `saved_through`.
    pub receipt: Bytes,
    /// What is in the way at the sender. While there is none, unsaved messages wait for the receiver.
    pub obstacle: Option<String>,
    /// The sender has said that it cannot verify the messages before `next_seq`, unless all of them are given.
    pub unverifiable: Option<Refusal>,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum ProducerError {
    #[error("a message has {0} bytes, and the limit is {PAYLOAD_BYTES_MAX}")]
    PayloadTooLarge(usize),
    #[error("a message's key and headers take {0} bytes, and the limit is {ATTRIBUTES_BYTES_MAX}")]
    AttributesTooLarge(usize),
    #[error("the sender refused: {1}")]
    Refused(Code, String),
    #[error("the sender refused: {0}")]
    ExceedsWindow(String),
    #[error("the sender already has {accepted} messages from {name}: take a new name, or resume")]
    NameUsed { name: String, accepted: u64 },
    #[error("{0}")]
    Conflict(String),
    #[error("{0}")]
    Forgotten(String),
    #[error("whether the stream has these very messages is unknown: {0}")]
    Unverifiable(String),
    #[error("the sender reported {saved} messages saved, and now knows of only {accepted}")]
    SavedWentBack { saved: u64, accepted: u64 },
    #[error("the sender vouches for messages that it was never sent")]
    BadAnswer,
    #[error("the producer has stopped, and `finish` tells why")]
    Stopped,
}

impl Progress {
    /// A producer that has resumed counts messages as saved before it has a receipt for them.
    pub(crate) fn has_proof_of(&self, seq: u64) -> bool {
        self.saved_through >= seq && (seq == 0 || !self.receipt.is_empty())
    }
}
