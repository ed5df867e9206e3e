//! What `scree salvage` asks of the sender, and how the sender answers.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Answer, Attributes, Bookmark, Content, Reason, Sender, Store, Verifier};

/// One request of a producer's, as it was first accepted. Without messages it asks whether the stream has all up to `after`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    pub producer: String,
    pub after: Sum,
    /// Readers must not take an old command for a fresh one.
    pub accepted_unix_us: u64,
    pub(super) messages: Vec<Offered>,
}

/// A producer's messages up to `seq`, in short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Sum {
    pub seq: u64,
    pub checksum: u128,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Offered {
    pub payload: Bytes,
    pub attributes: Option<Box<Attributes>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    /// The sender has the offer's numbers. Only a later question shows that these very messages are saved.
    Taken,
    Saved,
    /// The stream has only this much of the producer.
    Short(Sum),
    /// Their Kafka producer was told that they have failed.
    Fenced,
    Later(String),
    Refused(String),
}

/// An offer at the sender. It is checked like a call with a bookmark, so no message gets in twice or behind another's.
pub struct Attempt {
    pub offer: Offer,
    verifier: Verifier,
}

impl Offer {
    pub fn is_question(&self) -> bool {
        self.messages.is_empty()
    }

    pub fn last_seq(&self) -> u64 {
        self.after.seq.saturating_add(self.messages.len() as u64)
    }
}

impl Content for Offered {
    fn payload(&self) -> &[u8] {
        &self.payload
    }

    fn attributes(&self) -> Option<&Attributes> {
        self.attributes.as_deref()
    }
}

impl Attempt {
    pub fn new(offer: Offer) -> Attempt {
        let after = Bookmark { seq: offer.after.seq, checksum: Some(offer.after.checksum) };
        Attempt { verifier: Verifier::new(&offer.producer, after), offer }
    }

    /// Gives `None` if [`Attempt::look_up`] must come first. It sets the sender's clock, as each request does.
    pub fn poll(&mut self, sender: &mut Sender) -> Option<Reply> {
        let Offer { after, accepted_unix_us, messages, .. } = &self.offer;
        sender.set_clock(Duration::from_micros(*accepted_unix_us));
        let first_seq = after.seq.saturating_add(1);
        let Some(mut answer) = sender.handle_verified_submit(&mut self.verifier, first_seq, messages) else {
            return Some(Reply::Taken);
        };
        let verified_through = self.verifier.judge(&mut answer).verified_through;
        let Answer { saved, refusal, .. } = answer;
        Some(match refusal {
            None if !messages.is_empty() => Reply::Taken,
            None if verified_through >= after.seq => Reply::Saved,
            None if self.verifier.needs_lookup() => return None,
            None => Reply::Later("the sender has them, and waits for the receiver's receipt".to_owned()),
            Some(refusal) => match refusal.reason {
                Reason::OutOfSequence => Reply::Short(Sum { seq: saved.seq, checksum: saved.checksum }),
                Reason::WindowFull | Reason::CatchingUp | Reason::StorageFailed | Reason::Stopped => {
                    Reply::Later(refusal.detail)
                }
                Reason::Unverifiable => Reply::Refused(
                    "the stream has messages under these numbers, but no longer the log to compare them with"
                        .to_owned(),
                ),
                _ => Reply::Refused(refusal.detail),
            },
        })
    }

    /// Blocks while it reads a part of the sender's log.
    pub fn look_up(&mut self, store: &Store) -> io::Result<()> {
        self.verifier.look_up(store).map(drop)
    }
}
