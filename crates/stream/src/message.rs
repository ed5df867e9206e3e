//! A message, and what it may carry besides its payload.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{Malformed, encode};

use crate::limits::ATTRIBUTES_BYTES_MAX;
use crate::mark::ShortDigest;

/// The name and the payload are slices of the batch that they came in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    pub position: u64,
    /// UTF-8.
    pub producer: Bytes,
    pub seq: u64,
    pub payload: Bytes,
    pub digest: ShortDigest,
    /// When the sender took it, by its clock and to within a millisecond. `None` before format 4.
    pub accepted_unix_us: Option<u64>,
    pub attributes: Option<Box<Attributes>>,
}

/// The stream stores them under its digest, and acts on none.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attributes {
    /// A reader should not act on the message after this.
    pub deadline_unix_us: Option<u64>,
    pub created: Created,
    pub key: Option<Bytes>,
    /// In order. A name may repeat, and may have no value.
    pub headers: Vec<(String, Option<Bytes>)>,
    /// The payload is absent, and not merely empty.
    pub is_null: bool,
}

/// The producer's own time for a message, in Unix microseconds. The first two are encoded like an `Option<u64>`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Created {
    #[default]
    Unknown,
    /// A resend must have the same.
    At(u64),
    /// The producer takes it anew for each resend.
    Attempt(u64),
}

/// What a producer submits. Plain bytes are a payload without attributes.
pub trait Content {
    fn payload(&self) -> &[u8];

    fn attributes(&self) -> Option<&Attributes> {
        None
    }

    /// What it adds to its producer's checksum, if that has been worked out ahead.
    fn known_key(&self) -> Option<[u8; 32]> {
        None
    }
}

/// A message that has no position yet.
#[derive(Clone, Debug, Default)]
pub struct Draft {
    pub payload: Box<[u8]>,
    pub attributes: Option<Box<Attributes>>,
}

impl Draft {
    pub fn new(payload: &[u8], attributes: Option<Attributes>) -> Draft {
        Draft { payload: payload.into(), attributes: attributes.map(Box::new) }
    }
}

impl Content for Draft {
    fn payload(&self) -> &[u8] {
        &self.payload
    }

    fn attributes(&self) -> Option<&Attributes> {
        self.attributes.as_deref()
    }
}

impl<T: AsRef<[u8]> + ?Sized> Content for T {
    fn payload(&self) -> &[u8] {
        self.as_ref()
    }
}

impl Content for Message {
    fn payload(&self) -> &[u8] {
        &self.payload
    }

    fn attributes(&self) -> Option<&Attributes> {
        self.attributes.as_deref()
    }
}

impl Attributes {
    /// In a batch. The limit is [`ATTRIBUTES_BYTES_MAX`].
    pub fn bytes(&self) -> usize {
        borsh::object_length(self).unwrap_or(usize::MAX)
    }

    /// Once they are decoded.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(self) + size_of_val(&self.headers[..]) + self.bytes()
    }

    /// Takes them off the front of `bytes`.
    pub(crate) fn take(bytes: &mut &[u8]) -> Result<Attributes, Malformed> {
        let mut allowed = &bytes[..bytes.len().min(ATTRIBUTES_BYTES_MAX)];
        let before = allowed.len();
        let attributes = Attributes::deserialize(&mut allowed).map_err(|_| Malformed)?;
        *bytes = &bytes[before - allowed.len()..];
        Ok(attributes)
    }

    /// The encoding of those that a resend must repeat, if there are any. It may have another deadline, and another
    /// time of its attempt.
    pub(crate) fn repeatable(&self) -> Option<Vec<u8>> {
        let created = if let Created::Attempt(_) = self.created { Created::Unknown } else { self.created };
        let repeatable = Attributes { deadline_unix_us: None, created, ..self.clone() };
        (repeatable != Attributes::default()).then(|| encode(&repeatable))
    }
}
