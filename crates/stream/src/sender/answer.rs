//! What a producer is told.

use bytes::Bytes;

use crate::producers::Count;

/// About a name, whoever has written under it. A [`Verifier`](crate::Verifier) tells what it means for one call.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Answer {
    pub accepted_through: u64,
    pub saved: Count,
    pub refusal: Option<Refusal>,
    /// Covers `saved`, and passes [`verify_receipt`](crate::verify_receipt).
    pub receipt: Bytes,
}

/// Nothing from `next_seq` on was taken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub reason: Reason,
    pub next_seq: u64,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    WindowFull,
    OutOfSequence,
    TooLarge,
    /// The counts mean nothing. Ask again.
    CatchingUp,
    /// What was taken before the failure is accepted once the disk recovers.
    StorageFailed,
    /// The counts mean nothing, and an operator is needed. See [`Stop`](crate::Stop).
    Stopped,
    /// The stream has other messages under the numbers that this call has sent. Nothing more is taken from it.
    Conflict,
    /// The call has stopped short of the producer's last message, or has no bookmark and repeats messages, and
    /// nothing is left to compare that with.
    Unverifiable,
    /// The counts mean nothing. The name is so old that the stream may have had it, and is refused for good.
    Forgotten,
    /// The counts mean nothing. The call has no bookmark, and only that could show its numbers to be the stream's.
    NeedsBookmark,
}

impl Refusal {
    /// The `next_seq` of a sender that cannot tell, since its disk may be old. No producer gets this far, so it is
    /// true of all, and a message under it is refused. It fits the signed numbers of any client.
    pub const UNKNOWN_SEQ: u64 = i64::MAX as u64;
}

impl Answer {
    /// In place of counts for which the sender is not [confirmed](crate::Sender::is_confirmed).
    pub fn unconfirmed() -> Answer {
        let detail = "this sender has yet to hear from the receiver that no other has taken over, so its counts may be \
            old; a call that begins with a bookmark (`after`), or with its next message, need not wait";
        Answer::without_counts(Reason::CatchingUp, detail.to_owned())
    }

    pub(super) fn without_counts(reason: Reason, detail: String) -> Answer {
        let refusal = Some(Refusal { reason, next_seq: Refusal::UNKNOWN_SEQ, detail });
        Answer { refusal, ..Answer::default() }
    }
}

pub type Objection = (Reason, String);
