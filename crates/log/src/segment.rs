//! Segment files, and their names.
//!
//! A sealed segment's name says all that the index needs, so a start reads none of them.

use crate::{Span, Spans};

/// Ends the name of a parity file.
pub(crate) const PARITY: &str = ".parity";
/// A parity file or a mended segment, until it is whole.
pub(crate) const DRAFT: &str = "upkeep.new";

/// Orders segments by their first position. The salt tells apart two that start alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SegmentId {
    pub first: u64,
    pub salt: u64,
    /// 0, unless the folder has had to keep several versions of the file.
    pub version: u32,
}

/// One start of a process, until it calls [`Log::change_writer`](crate::Log::change_writer). It is the upper half of the
/// salt of each file that it makes.
pub type Writer = u32;

impl SegmentId {
    pub fn new(first: u64, salt: u64) -> SegmentId {
        SegmentId { first, salt, version: 0 }
    }

    pub fn writer(self) -> Writer {
        (self.salt >> Writer::BITS) as Writer
    }
}

/// The synced part of one file: records without a gap from `id.first` to `last`, in its first `bytes`.
#[derive(Clone, Debug)]
pub(crate) struct Segment {
    pub id: SegmentId,
    pub last: u64,
    pub bytes: u64,
    pub sealed: bool,
    /// The start could not read all of the file, or found it unconfirmed, and left it as it was.
    pub is_aside: bool,
    /// Its file has gone, and may be put back. So it keeps its place, and is pruned by name.
    pub is_away: bool,
    pub has_parity: bool,
    /// How often this start has written its file anew. A reader may still have an earlier one open.
    pub rewrites: u32,
    /// Found by readers in this run of the process.
    pub damaged: Spans,
    /// The part of that which the device failed to read, and which so may be intact.
    pub unreadable: Spans,
    /// What follows is not held, and yet no damage.
    pub shown_through: u64,
}

impl Segment {
    pub fn new(id: SegmentId, last: u64, bytes: u64) -> Segment {
        Segment {
            id,
            last,
            bytes,
            sealed: false,
            is_aside: false,
            is_away: false,
            has_parity: false,
            rewrites: 0,
            damaged: Spans::default(),
            unreadable: Spans::default(),
            shown_through: u64::MAX,
        }
    }

    pub fn span(&self) -> Span {
        Span::new(self.id.first, self.last)
    }

    pub fn shown(&self) -> Span {
        Span::new(self.id.first, self.last.min(self.shown_through))
    }

    pub fn holds(&self, position: u64) -> bool {
        self.shown().contains(position) && self.damaged.around(position).is_none()
    }

    /// All that a sealed name says.
    pub fn name_parts(&self) -> (SegmentId, u64, u64) {
        (self.id, self.last, self.bytes)
    }

    pub fn sealed_name(&self) -> String {
        let SegmentId { first, salt, version } = self.id;
        if self.is_aside {
            return aside_name(salt, version);
        }
        with_version(version, &format!("{first:020}-{:020}-{}-{salt:016x}.log", self.last, self.bytes))
    }

    /// It lacks the last position, which a cut changes without changing a byte.
    pub fn parity_name(&self) -> String {
        let SegmentId { first, salt, version } = self.id;
        with_version(version, &format!("{first:020}-{}-{salt:016x}{PARITY}", self.bytes))
    }

    pub fn from_sealed_name(name: &str) -> Option<Segment> {
        let (version, plain) = split_version(name);
        let mut fields = plain.strip_suffix(".log")?.split('-');
        let mut field = |radix| u64::from_str_radix(fields.next()?, radix).ok();
        let (first, last, bytes, salt) = (field(10)?, field(10)?, field(10)?, field(16)?);
        let segment = Segment { sealed: true, ..Segment::new(SegmentId { first, salt, version }, last, bytes) };
        (0 < first && first <= last && last < u64::MAX && segment.sealed_name() == name).then_some(segment)
    }
}

pub(crate) fn first_of_parity_name(name: &str) -> Option<u64> {
    split_version(name).1.split_once('-')?.0.parse().ok()
}

/// The name of a file that may still be written to. It does not depend on the content, so it can be made early.
pub(crate) fn open_name(salt: u64) -> String {
    format!("{salt:016x}.open")
}

pub(crate) fn salt_of_open_name(name: &str) -> Option<u64> {
    u64::from_str_radix(name.strip_suffix(".open")?, 16).ok().filter(|&salt| open_name(salt) == name)
}

/// The name of a file that each start tries to read again.
pub(crate) fn aside_name(salt: u64, version: u32) -> String {
    with_version(version, &format!("{salt:016x}.unread"))
}

/// Of an open file, or one that was set aside.
pub(crate) fn salt_of_unsealed_name(name: &str) -> Option<u64> {
    let (version, plain) = split_version(name);
    let salt = u64::from_str_radix(plain.split_once('.')?.0, 16).ok()?;
    (name == with_version(version, &open_name(salt)) || name == aside_name(salt, version)).then_some(salt)
}

pub(crate) fn with_version(version: u32, name: &str) -> String {
    if version == 0 { name.to_owned() } else { format!("v{version}-{name}") }
}

pub(crate) fn split_version(name: &str) -> (u32, &str) {
    let split = name.strip_prefix('v').and_then(|rest| rest.split_once('-'));
    split.and_then(|(version, plain)| Some((version.parse().ok()?, plain))).unwrap_or((0, name))
}
