//! What becomes of parity files. One goes with its segment, or once that has just been read whole without it.

use std::io::{self, ErrorKind};

use super::code::{Shape, Table};
use crate::lock::lock;
use crate::record::Scanner;
use crate::segment::{Segment, SegmentId, first_of_parity_name};
use crate::{Disk, File, Log, Span, Spans, is_damage, or_if_gone, salvage};

impl Log {
    /// Reads the parity of the segments that begin within `span` from the device. What is bad is made again.
    pub fn check_parity(&self, span: Span) {
        let ids = SegmentId::new(span.first, 0)..SegmentId::new(span.last.max(span.first - 1).saturating_add(1), 0);
        let segments: Vec<Segment> = self.index().range(ids).cloned().collect();
        segments.iter().for_each(|segment| self.check_parity_of(segment));
    }

    /// Removes the parity of files that begin by `through`, and that are neither in the log nor set aside. Until pruning has
    /// passed them, they may be put back and need it.
    pub fn drop_orphans(&self, through: u64) -> io::Result<()> {
        let is_passed = |name: &String| first_of_parity_name(name).is_none_or(|first| first <= through);
        if lock(self.orphans()).iter().any(is_passed) {
            let owned = Vec::from_iter(self.offcuts()?.iter().map(|offcut| offcut.segment.parity_name()));
            self.remove_orphans(|name| is_passed(name) && !owned.contains(name));
        }
        Ok(())
    }

    pub(crate) fn check_parity_of(&self, segment: &Segment) {
        match segment.has_parity.then(|| self.is_parity_whole(segment)) {
            Some(Ok(false)) => self.index().note_weak(segment.id),
            Some(Err(error)) if is_damage(&error) => self.index().note_weak(segment.id),
            Some(Err(error)) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {
                self.index().set_parity(segment.id, false)
            }
            _ => {}
        }
    }

    /// Gives up the parity of a segment that stays, if the device gives as much of that without it. Says whether it did.
    pub(crate) fn release_parity(&self, segment: &Segment) -> bool {
        let read = self.disk().open_uncached(&segment.sealed_name()).and_then(|file| lacked_in(file, segment));
        let Ok(lacked) = read else { return false };
        let is_replaced = self.index().is_held_elsewhere(segment.id, &lacked);
        // A backfill may need the room. A read error may pass, and the parity could then mend the rest.
        let is_beyond_it = |it: &Segment| it.unreadable.is_empty() && lacked.without(&it.damaged).is_empty();
        let is_needless =
            is_replaced || self.read_through(segment).is_ok() && self.index().get(segment.id).is_some_and(is_beyond_it);
        if is_needless {
            self.remove_parity(segment);
        }
        is_needless
    }

    /// For a segment that goes too. A failure holds up no pruning, and each tending tries again.
    pub(crate) fn remove_parity(&self, segment: &Segment) {
        if self.index().get(segment.id).is_some_and(|it| it.has_parity) {
            self.index().set_parity(segment.id, false);
            self.remove_or_retry(segment.parity_name());
        }
    }

    /// Precedes a cut that keeps all or the end of `old` as `aside`.
    pub(crate) fn hand_parity_to(&self, old: &Segment, aside: &Segment) -> io::Result<()> {
        if self.index().get(old.id).is_some_and(|it| it.has_parity) {
            share_parity(self.disk(), old, aside)?;
            lock(self.orphans()).push(aside.parity_name());
        }
        Ok(())
    }

    /// That file, which was set aside, has gone.
    pub(crate) fn remove_parity_of_offcut(&self, segment: &Segment) {
        self.remove_orphans(|name| *name == segment.parity_name());
    }

    /// One that a segment of the log has by now only leaves the list.
    fn remove_orphans(&self, is_due: impl Fn(&String) -> bool) {
        let due = Vec::from_iter(lock(self.orphans()).extract_if(.., |name| is_due(name)));
        for name in due {
            let first = first_of_parity_name(&name).unwrap_or(0);
            if !self.index().overlapping(Span::new(first, first)).any(|it| it.has_parity && it.parity_name() == name) {
                self.remove_or_retry(name);
            }
        }
    }

    /// One that leaves out blocks is not, once their damage has passed. Nor is one of a narrower shape than today's.
    fn is_parity_whole(&self, segment: &Segment) -> io::Result<bool> {
        let (file, shape) = (self.disk().open_uncached(&segment.parity_name())?, Shape::of(segment));
        let Some((_, table)) = Table::read(&*file, segment)?.filter(|(it, _)| *it == shape) else { return Ok(false) };
        let mut checks = vec![0; shape.check_bytes()];
        file.read_at(0, &mut checks)?;
        let covers_all = table.blocks.iter().all(Option::is_some) || !segment.damaged.is_empty();
        Ok(covers_all && checks.chunks(shape.block_bytes).map(crc32fast::hash).eq(table.checks))
    }
}

/// The same bytes get a second name, and so does their parity, if they have any.
pub(crate) fn share_parity(disk: &dyn Disk, old: &Segment, new: &Segment) -> io::Result<()> {
    let (from, to) = (old.parity_name(), new.parity_name());
    if from == to { Ok(()) } else { or_if_gone(salvage::link_or_copy(disk, &from, &to), ()) }
}

/// The segment's positions that `file` does not give.
pub(crate) fn lacked_in(file: Box<dyn File>, segment: &Segment) -> io::Result<Spans> {
    let (mut scanner, mut intact) = (Scanner::new(file, segment.id.salt), Spans::default());
    while let Some(entry) = scanner.next(segment.bytes)? {
        intact.insert(entry.record.span);
    }
    Ok(intact.gaps_in(segment.span()))
}
