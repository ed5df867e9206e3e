//! Segment files, and the index of them.
//!
//! A sealed segment's name says all that the index needs, so a start reads none of them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use crate::{Span, Spans};

/// Orders segments by their first position. The salt tells apart two that start alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SegmentId {
    pub first: u64,
    pub salt: u64,
    /// 0, unless the folder has had to keep several versions of the file.
    pub version: u32,
}

/// One start of a process. It is the upper half of the salt of each file that it makes.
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
    /// The start could not read all of the file, or was in doubt about it, and left it as it was.
    pub is_aside: bool,
    /// Its file has gone, and may be put back. So it keeps its place, and is pruned by name.
    pub is_away: bool,
    /// Found by readers in this life of the process.
    pub damaged: Spans,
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
            damaged: Spans::default(),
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

    pub fn sealed_name(&self) -> String {
        let SegmentId { first, salt, version } = self.id;
        if self.is_aside {
            return aside_name(salt, version);
        }
        with_version(version, &format!("{first:020}-{:020}-{}-{salt:016x}.log", self.last, self.bytes))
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

/// Segments overlap where one was written to mend another.
///
/// A long log has a million of them, and each commit needs the index. So nothing here looks at all.
#[derive(Default)]
pub(crate) struct Index {
    segments: BTreeMap<SegmentId, Segment>,
    by_writer: BTreeMap<Writer, BTreeSet<SegmentId>>,
    /// No segment ends further than this beyond its first position.
    longest: u64,
    held: Spans,
    /// In any segment, even one that has been removed since.
    damaged: Spans,
    bytes: u64,
}

impl Index {
    pub fn held(&self) -> &Spans {
        &self.held
    }

    pub fn damaged(&self) -> Spans {
        self.damaged.without(&self.held)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn get(&self, id: SegmentId) -> Option<&Segment> {
        self.segments.get(&id)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Segment> {
        self.segments.values()
    }

    pub fn range(&self, ids: impl RangeBounds<SegmentId>) -> impl DoubleEndedIterator<Item = &Segment> {
        self.segments.range(ids).map(|(_, segment)| segment)
    }

    /// Those with any position of `span`, even if it is hidden or damaged.
    pub fn overlapping(&self, span: Span) -> impl DoubleEndedIterator<Item = &Segment> {
        let from = SegmentId::new(span.first.min(span.last).saturating_sub(self.longest), 0);
        let candidates = self.range(from..SegmentId::new(span.last.saturating_add(1), 0));
        candidates.filter(move |segment| segment.last >= span.first)
    }

    pub fn holders_of(&self, position: u64) -> impl Iterator<Item = &Segment> {
        self.overlapping(Span::new(position, position)).rev().filter(move |segment| segment.holds(position))
    }

    pub fn insert(&mut self, segment: Segment) {
        self.held.insert(segment.shown());
        self.bytes = self.bytes.saturating_add(segment.bytes);
        self.longest = self.longest.max(segment.last - segment.id.first);
        self.by_writer.entry(segment.id.writer()).or_default().insert(segment.id);
        self.segments.insert(segment.id, segment);
    }

    /// Notes that `span` has been synced at the end of a segment, which now has `bytes`.
    pub fn extend(&mut self, id: SegmentId, span: Span, bytes: u64) {
        let segment = self.segments.entry(id).or_insert_with(|| Segment::new(id, span.last, 0));
        self.bytes = self.bytes.saturating_add(bytes - segment.bytes);
        (segment.last, segment.bytes) = (span.last, bytes);
        self.longest = self.longest.max(span.last - id.first);
        self.by_writer.entry(id.writer()).or_default().insert(id);
        self.held.insert(span);
    }

    pub fn note_sealed(&mut self, id: SegmentId) {
        self.segments.entry(id).and_modify(|segment| (segment.sealed, segment.is_aside) = (true, false));
    }

    pub fn note_away(&mut self, id: SegmentId) {
        self.segments.entry(id).and_modify(|segment| segment.is_away = true);
    }

    pub fn note_damage(&mut self, id: SegmentId, span: Span) {
        self.segments.entry(id).and_modify(|segment| segment.damaged.insert(span));
        self.damaged.insert(span);
        self.recount(span);
    }

    pub fn clear_damage(&mut self, id: SegmentId, span: Span) {
        self.segments.entry(id).and_modify(|segment| segment.damaged.remove(span));
        self.recount(span);
    }

    pub fn show_only(&mut self, writer: Writer, through: u64) {
        let mut changed = Spans::default();
        for id in self.by_writer.get(&writer).into_iter().flatten() {
            let segment = self.segments.get_mut(id).expect("both maps have the same segments");
            let before = segment.shown();
            segment.shown_through = through;
            if segment.shown() != before {
                changed.insert(segment.span());
            }
        }
        changed.iter().for_each(|span| self.recount(span));
    }

    pub fn remove(&mut self, id: SegmentId) {
        if let Some(segment) = self.segments.remove(&id) {
            self.bytes = self.bytes.saturating_sub(segment.bytes);
            let others = self.by_writer.entry(id.writer()).or_default();
            others.remove(&id);
            if others.is_empty() {
                self.by_writer.remove(&id.writer());
            }
            self.recount(segment.span());
        }
    }

    fn recount(&mut self, span: Span) {
        let intact: Vec<Spans> = self.overlapping(span).map(|it| it.damaged.gaps_in(it.shown())).collect();
        self.held.remove(span);
        intact.iter().flat_map(Spans::iter).for_each(|span| self.held.insert(span));
    }
}
