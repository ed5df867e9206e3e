//! Naming a stream, and a point in its history.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// Drawn at random when the stream is founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct StreamId(pub [u8; 16]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Digest(pub [u8; 32]);

/// The end of a batch. Each batch starts with the mark before it, so equal marks mean equal histories.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    pub position: u64,
    pub digest: Digest,
}

impl Mark {
    /// Where a stream stands before its first message.
    pub fn origin(stream: StreamId) -> Mark {
        Mark { position: 0, digest: Digest(blake3::derive_key("scree 1 origin", &stream.0)) }
    }
}

/// The front of a batch's digest, which readers get with each of its messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShortDigest(pub [u8; 16]);

impl Digest {
    pub fn short(self) -> ShortDigest {
        ShortDigest(*self.0.first_chunk().expect("a digest is longer"))
    }

    pub fn of(bytes: &[u8]) -> Digest {
        Digest(blake3::hash(bytes).into())
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write_hex(f, &self.0)
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write_hex(f, &self.0)
    }
}

fn write_hex(f: &mut fmt::Formatter, bytes: &[u8]) -> fmt::Result {
    bytes.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
}
