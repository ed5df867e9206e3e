//! Looking into a log's files, apart from reading the stream.

use std::io::{self, ErrorKind};

use crate::segment::{Segment, SegmentId};
use crate::{Cursor, Files, Log, Record, Sought, Span, Writer};

/// Two days at the rated load.
pub const LISTED_FILES_MAX: usize = 110_000;
const GLANCED_FILES: usize = 1024;

impl Log {
    /// The writer's record that contains `position`, even if it is hidden. That is quick at either end of a file.
    pub fn record_of(&self, writer: Writer, position: u64) -> io::Result<Sought> {
        let segments: Vec<Segment> = self.index().overlapping(Span::new(position, position)).cloned().collect();
        let mut outcome = Sought::Absent;
        for segment in segments.iter().filter(|segment| segment.id.writer() == writer) {
            match Cursor::find(self, segment, position)? {
                Sought::Absent => {}
                Sought::Unreadable => outcome = Sought::Unreadable,
                found => return Ok(found),
            }
        }
        Ok(outcome)
    }

    /// Whether any intact record of the writer's within `span` passes the test, even if it is hidden.
    pub fn has_record(&self, writer: Writer, span: Span, mut test: impl FnMut(&Record) -> bool) -> io::Result<bool> {
        let segments: Vec<Segment> = self.index().overlapping(span).cloned().collect();
        for segment in segments.iter().filter(|segment| segment.id.writer() == writer) {
            if Cursor::find_in(self, segment, span.first, |it| it.span.first <= span.last && test(it))?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails if one of the first `count` files that begin at `first` or later may not be read, and notes the
    /// damage in any that does not open, or is shorter than its name says. Gives where to go on.
    pub fn check_access(&self, first: u64, count: usize) -> io::Result<Option<u64>> {
        let segments: Vec<Segment> = self.index().range(SegmentId::new(first, 0)..).take(count).cloned().collect();
        for segment in segments.iter().filter(|segment| segment.sealed) {
            match self.disk().open_to_read(&segment.sealed_name()).and_then(|file| file.size()) {
                // A crash has cut its sealing short, and no limit counts the rest. The next start tries again.
                Ok(size) if size > segment.bytes && !segment.is_aside => drop(self.trim(segment)),
                Ok(size) if size >= segment.bytes => {}
                Err(error) if error.kind() == ErrorKind::PermissionDenied => return Err(error),
                _ => Cursor::of_writer(self, segment.id.writer()).survey(segment.span(), |_| Ok(()))?,
            }
        }
        Ok(segments.get(count - 1).map(|last| last.id.first.max(first + 1)))
    }

    /// Takes the sealed files that are gone from the folder for damage, without waiting for a cursor to get there.
    pub fn notice_missing_files(&self) -> io::Result<()> {
        let is_held = |segment: &Segment| segment.sealed && !segment.damaged.gaps_in(segment.span()).is_empty();
        let sealed: Vec<Segment> = self.newest_first().filter(is_held).collect();
        let files = Files::list(self.disk())?;
        for segment in sealed.iter().filter(|it| it.has_parity && files.has(it) && !files.has_parity(it)) {
            self.index().set_parity(segment.id, false);
        }
        for segment in sealed.iter().filter(|segment| !files.has(segment)) {
            // A cursor makes sure, since the file may have been renamed since.
            Cursor::of_writer(self, segment.id.writer()).survey(segment.span(), |_| Ok(()))?;
        }
        Ok(())
    }

    /// The same for somebody who waits. Of a folder that takes seconds to list, it opens the files at both ends.
    pub fn glance_at_files(&self) -> io::Result<()> {
        match self.newest_first().nth(GLANCED_FILES - 1).filter(|_| self.files() > LISTED_FILES_MAX) {
            Some(recent) => {
                [1, recent.id.first].iter().try_for_each(|&it| self.check_access(it, GLANCED_FILES).map(drop))
            }
            None => self.notice_missing_files(),
        }
    }

    /// Looks again at the first damage within `span` that no other segment makes up for, since read errors can pass.
    /// What is readable is held again. Gives the positions that it has looked at, and whether any of them is.
    pub fn retry_damage(&self, span: Span) -> io::Result<Option<(Span, bool)>> {
        let Some(missing) = self.unmended().at_or_after(span.first) else { return Ok(None) };
        let first = missing.first.max(span.first);
        let (mut last, mut is_found) = (missing.last.min(span.last), false);
        if first > last {
            return Ok(None);
        }
        let is_asked = |segment: &&Segment| segment.shown().last >= first;
        let segments: Vec<Segment> =
            self.index().overlapping(Span::new(first, last)).filter(is_asked).cloned().collect();
        for segment in &segments {
            last = last.min(if segment.id.first > first { segment.id.first - 1 } else { segment.shown().last });
        }
        for segment in segments.iter().filter(|segment| segment.id.first <= first) {
            is_found |= Cursor::retry(self, segment, Span::new(first, last))?;
        }
        Ok(Some((Span::new(first, last), is_found)))
    }
}
