//! Which segments there are, and which positions they hold.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use crate::segment::{Segment, SegmentId};
use crate::signposts::Signposts;
use crate::{Span, Spans, Writer};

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
    /// Those in which any was found.
    harmed: BTreeSet<SegmentId>,
    bytes: u64,
    bytes_with_parity: u64,
    /// Sealed, and without parity.
    bare: BTreeSet<SegmentId>,
    /// Their parity is damaged, or lasting damage has used up some of its checks.
    weak: BTreeSet<SegmentId>,
    /// They have needed their parity. Only a new file or their removal ends that.
    flawed: BTreeSet<SegmentId>,
    rewrites: u64,
    pub signposts: Signposts,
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

    pub fn bytes_with_parity(&self) -> u64 {
        self.bytes_with_parity
    }

    pub fn rewrites(&self) -> u64 {
        self.rewrites
    }

    /// The newest first.
    pub fn bare(&self) -> impl Iterator<Item = &Segment> {
        self.bare.iter().rev().filter_map(|&id| self.get(id))
    }

    pub fn weak(&self) -> impl Iterator<Item = &Segment> {
        self.weak.iter().filter_map(|&id| self.get(id))
    }

    pub fn flawed(&self) -> impl Iterator<Item = &Segment> {
        self.flawed.iter().filter_map(|&id| self.get(id))
    }

    pub fn is_flawed(&self, id: SegmentId) -> bool {
        self.flawed.contains(&id)
    }

    /// Whether other segments than that one hold all of these positions.
    pub fn is_held_elsewhere(&self, id: SegmentId, spans: &Spans) -> bool {
        spans.iter().all(|span| {
            let others = self.overlapping(span).filter(|it| it.id != id).map(|it| it.damaged.gaps_in(it.shown()));
            Spans::from_iter(Vec::from_iter(others).iter().flat_map(Spans::iter)).gaps_in(span).is_empty()
        })
    }

    pub fn len(&self) -> usize {
        self.segments.len()
    }

    pub fn get(&self, id: SegmentId) -> Option<&Segment> {
        self.segments.get(&id)
    }

    pub fn has_writer(&self, writer: Writer) -> bool {
        self.by_writer.contains_key(&writer)
    }

    pub fn last_of(&self, writer: Writer) -> Option<u64> {
        let ids = self.by_writer.get(&writer)?;
        let from = SegmentId::new(ids.last()?.first.saturating_sub(self.longest), 0);
        ids.range(from..).filter_map(|&id| self.get(id)).map(|segment| segment.last).max()
    }

    pub fn harmed(&self) -> impl Iterator<Item = &Segment> {
        self.harmed.iter().filter_map(|&id| self.get(id))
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
        let (id, has_parity) = (segment.id, segment.has_parity);
        self.segments.insert(id, Segment { has_parity: false, ..segment });
        self.set_parity(id, has_parity);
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
        self.bare.extend(self.segments.get(&id).filter(|it| !it.has_parity).map(|it| it.id));
    }

    pub fn set_parity(&mut self, id: SegmentId, has_parity: bool) {
        let Some(segment) = self.segments.get_mut(&id) else { return };
        let [before, after] = [segment.has_parity, has_parity].map(|has| if has { segment.bytes } else { 0 });
        self.bytes_with_parity = self.bytes_with_parity.saturating_sub(before).saturating_add(after);
        segment.has_parity = has_parity;
        self.weak.remove(&id);
        // A file that a start has set aside may yet change.
        if !has_parity && segment.sealed && !segment.is_aside {
            self.bare.insert(id);
        } else {
            self.bare.remove(&id);
        }
    }

    pub fn note_weak(&mut self, id: SegmentId) {
        self.weak.extend(self.segments.get(&id).filter(|it| it.has_parity).map(|it| it.id));
    }

    pub fn note_flawed(&mut self, id: SegmentId) {
        self.flawed.extend(self.segments.get(&id).map(|it| it.id));
    }

    pub fn note_rewritten(&mut self, id: SegmentId) {
        self.flawed.remove(&id);
        self.segments.entry(id).and_modify(|segment| segment.rewrites += 1);
        self.rewrites += 1;
    }

    /// It has been read through, and whatever it lacks now counts as damage.
    pub fn note_beyond_mending(&mut self, id: SegmentId) {
        self.flawed.remove(&id);
    }

    pub fn note_away(&mut self, id: SegmentId) {
        self.segments.entry(id).and_modify(|segment| segment.is_away = true);
    }

    pub fn note_damage(&mut self, id: SegmentId, span: Span, is_unreadable: bool) {
        if let Some(segment) = self.segments.get_mut(&id) {
            segment.damaged.insert(span);
            if is_unreadable { segment.unreadable.insert(span) } else { segment.unreadable.remove(span) }
        }
        self.damaged.insert(span);
        self.harmed.insert(id);
        self.recount(span);
    }

    pub fn clear_damage(&mut self, id: SegmentId, span: Span) {
        if let Some(segment) = self.segments.get_mut(&id) {
            segment.damaged.remove(span);
            segment.unreadable.remove(span);
        }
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
        self.set_parity(id, false);
        self.bare.remove(&id);
        self.flawed.remove(&id);
        if let Some(segment) = self.segments.remove(&id) {
            self.bytes = self.bytes.saturating_sub(segment.bytes);
            self.harmed.remove(&id);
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
