//! How an item says whose it is. The mesh encrypts all of this, and FORMATS.md in `crates/mesh` describes it.
//!
//! `main`'s items have no header. Each begins with its session, which is as many random bytes as [`MARK`] has.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{Malformed, Rope, encode};
use scree_stream::{Digest, ShortDigest, StreamId};

const MARK: &[u8; 16] = b"\0scree frame 1\0\0";
const HEADER_BYTES_MAX: usize = 1 + size_of::<StreamId>() + size_of::<u32>() + size_of::<ShortDigest>();

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Header {
    Item(StreamId),
    /// With its length, since the mesh may append zeros, and its digest under the stream's [`StatusKey`].
    Status(StreamId, u32, ShortDigest),
    /// From one site to the other, about the exclusions.
    Note,
}

/// A secret of both sites. If one is resumed from a snapshot of its memory, relays could shift the bounds of its items,
/// and so have a producer's payload pass for a status. An item is safe by its session, which no producer knows either.
#[derive(Clone, Copy)]
pub struct StatusKey(pub [u8; 32]);

/// What marks a stream's frames, unless it is `main`.
#[derive(Clone, Copy, Debug)]
pub struct Badge {
    pub id: StreamId,
    pub key: StatusKey,
}

impl fmt::Debug for StatusKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("StatusKey")
    }
}

/// Copies none of the body.
pub fn wrap(header: Header, body: &Rope) -> Rope {
    Rope::from_iter([Bytes::from(encode(&(MARK, header)))].into_iter().chain(body.within(0..body.len())))
}

pub fn wrap_status(badge: &Badge, status: Bytes) -> Rope {
    wrap(Header::Status(badge.id, status.len() as u32, digest_of(badge, &status)), &status.into())
}

/// Takes the header off `item`, unless that is `main`'s. Copies none of a stream's item.
pub fn unwrap(item: &mut Rope, badges: &[Badge]) -> Result<Option<Header>, Malformed> {
    if !item.strands().flatten().take(MARK.len()).eq(MARK) {
        return Ok(None);
    }
    let front = Vec::from_iter(item.strands().flatten().skip(MARK.len()).take(HEADER_BYTES_MAX).copied());
    let mut rest = &front[..];
    let header = Header::deserialize(&mut rest).map_err(|_| Malformed)?;
    item.split_to(MARK.len() + front.len() - rest.len());
    if let Header::Status(id, length, digest) = header {
        let badge = badges.iter().find(|badge| badge.id == id).ok_or(Malformed)?;
        let status = item.split_to(length as usize).map(Rope::join);
        *item = status.filter(|status| digest_of(badge, status) == digest).ok_or(Malformed)?.into();
    }
    Ok(Some(header))
}

/// `main`'s status has no byte to spare. It begins with the tag of an option, whose other seven bits count the site's
/// further streams.
pub fn add_count(streams: u8, status: Bytes) -> Bytes {
    with_first(status, |first| first | (streams - 1).min(u8::MAX >> 1) << 1)
}

pub fn take_count(status: Bytes) -> (u8, Bytes) {
    (1 + status.first().map_or(0, |first| first >> 1), with_first(status, |first| first & 1))
}

fn with_first(status: Bytes, change: impl Fn(u8) -> u8) -> Bytes {
    match status.split_first() {
        Some((&first, rest)) if change(first) != first => [&[change(first)], rest].concat().into(),
        _ => status,
    }
}

fn digest_of(Badge { id, key }: &Badge, status: &[u8]) -> ShortDigest {
    Digest::of(&[&key.0[..], &id.0, status].concat()).short()
}
