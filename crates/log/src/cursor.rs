//! Reading from a position on, beside the writers.

use std::io::{self, ErrorKind};

use crate::record::{Entry, Record, Scanner, Tag};
use crate::segment::{Segment, SegmentId, open_name};
use crate::{Cut, File, Log, Span, Writer, salvage};

/// Most records are shorter.
const TAIL_BYTES: u64 = 128 << 10;

/// Yields synced records in order. It has one file open and one buffer, however far behind it is.
///
/// It finds its place by scanning one segment, so the log stores no index of records.
pub struct Cursor {
    log: Log,
    position: u64,
    place: Option<(SegmentId, Place)>,
    uses_cache: bool,
    writer: Option<Writer>,
    has_read_errors: bool,
    /// One of them may have hidden a record from the last scan.
    was_scan_blind: bool,
}

/// What a search for one record came to.
pub enum Sought {
    Found(Record),
    Absent,
    /// A read error may have hidden it.
    Unreadable,
}

enum Place {
    Open(Scanner),
    Closed { offset: u64 },
}

impl Log {
    /// Cuts each file before its first record that ends after `position`, and `is_dead`. No appender may be at work there.
    pub fn cut_where(&self, position: u64, cut: Cut, is_dead: impl Fn(&Record) -> bool) -> io::Result<()> {
        self.cut_each(position, cut, |segment| {
            let found = Cursor::find_in(self, segment, position + 1, &is_dead)?;
            Ok(found.map(|record| record.span.first - 1))
        })
    }

    /// Reads one segment from the device, whichever others hold its positions, and notes what it lacks.
    pub(crate) fn read_through(&self, segment: &Segment) -> io::Result<()> {
        let mut cursor = Cursor::uncached(self, segment.id.first);
        while cursor.position <= segment.last {
            let found = cursor.scan(segment)?.map(|entry| entry.record.span);
            let lacked = Span::new(cursor.position, found.map_or(segment.last, |it| segment.last.min(it.first - 1)));
            if !lacked.is_empty() {
                self.index().note_damage(segment.id, lacked, cursor.was_scan_blind);
            }
            cursor.position = found.map_or(segment.last, |it| it.last) + 1;
        }
        Ok(())
    }
}

impl Cursor {
    pub fn new(log: &Log, position: u64) -> Cursor {
        Cursor {
            log: log.clone(),
            position,
            place: None,
            uses_cache: true,
            writer: None,
            has_read_errors: false,
            was_scan_blind: false,
        }
    }

    /// Reads what the device holds, and so finds the damage beneath cached pages.
    pub fn uncached(log: &Log, position: u64) -> Cursor {
        Cursor { uses_cache: false, ..Cursor::new(log, position) }
    }

    /// Reads only the files of one writer.
    pub fn of_writer(log: &Log, writer: Writer) -> Cursor {
        Cursor { writer: Some(writer), ..Cursor::new(log, 1) }
    }

    pub fn position(&self) -> u64 {
        self.position
    }

    pub fn seek(&mut self, position: u64) {
        if position < self.position {
            self.place = None;
        }
        self.position = position;
    }

    /// Closes its file and keeps its place. An open file takes room on the disk even after it has been pruned.
    pub fn rest(&mut self) {
        if let Some((id, Place::Open(scanner))) = &self.place {
            self.place = Some((*id, Place::Closed { offset: scanner.offset() }));
        }
    }

    /// The record that contains the cursor's position, or `None` if the log does not hold it.
    /// Damage that turns up on the way is taken out of [`Log::held`], and [`Log::unreadable`] tells whether it may pass.
    pub fn read(&mut self) -> io::Result<Option<Record>> {
        Ok(self.read_entry()?.map(|entry| entry.record))
    }

    /// Like [`Cursor::read`], but tries each tagged copy of the position until `accept` makes something of one.
    pub fn read_tagged<T>(&mut self, accept: impl Fn(Record, Tag) -> Option<T>) -> io::Result<Option<T>> {
        let (position, current) = (self.position, self.place.as_ref().map(|(id, _)| *id));
        let mut holders: Vec<SegmentId> = self.log.index().holders_of(position).map(|segment| segment.id).collect();
        holders.sort_by_key(|&id| Some(id) != current);
        for id in holders {
            if Some(id) != current {
                self.enter(id);
            }
            if let Some(found) = self.read_entry()?.and_then(|entry| accept(entry.record, entry.tag?)) {
                return Ok(Some(found));
            }
            self.seek(position);
        }
        Ok(None)
    }

    /// Whether the device has failed to read something. That counts as damage, and yet may pass.
    pub fn has_read_errors(&self) -> bool {
        self.has_read_errors
    }

    /// Shows each record that it can read within `span`.
    pub fn survey(&mut self, span: Span, mut visit: impl FnMut(Record) -> io::Result<()>) -> io::Result<()> {
        self.seek(span.first);
        while span.contains(self.position) {
            match self.read()? {
                Some(record) => visit(record)?,
                None => {
                    let Some(next) = self.next_held(span.last) else { break };
                    self.position = next;
                }
            }
        }
        Ok(())
    }

    /// Reads again where the segment was found damaged, and notes what it finds. All from the first record that is intact
    /// now is held again. Says whether there is one.
    pub(crate) fn retry(log: &Log, segment: &Segment, damaged: Span) -> io::Result<bool> {
        let mut cursor = Cursor::uncached(log, damaged.first);
        let found = cursor.scan(segment)?.map_or(u64::MAX, |entry| entry.record.span.first);
        let intact = Span::new(found.clamp(damaged.first, damaged.last + 1), damaged.last);
        if damaged.first < intact.first {
            log.index().note_damage(segment.id, Span::new(damaged.first, intact.first - 1), cursor.was_scan_blind);
        }
        if !intact.is_empty() {
            log.index().clear_damage(segment.id, intact);
        }
        Ok(!intact.is_empty())
    }

    /// Looks for the record with `position` in an ever longer tail of the segment, and notes no damage.
    pub(crate) fn find(log: &Log, segment: &Segment, position: u64) -> io::Result<Sought> {
        let mut tail_bytes = if position == segment.id.first { segment.bytes } else { TAIL_BYTES };
        loop {
            let offset = segment.bytes.saturating_sub(tail_bytes);
            let place = Some((segment.id, Place::Closed { offset }));
            let mut cursor = Cursor { place, ..Cursor::new(log, position) };
            match cursor.scan(segment)?.map(|entry| entry.record).filter(|record| record.span.contains(position)) {
                Some(record) => return Ok(Sought::Found(record)),
                None if offset > 0 => tail_bytes = tail_bytes.saturating_mul(4),
                None => return Ok(if cursor.was_scan_blind { Sought::Unreadable } else { Sought::Absent }),
            }
        }
    }

    /// The segment's first intact record that passes the test, of those that end at `position` or later.
    pub(crate) fn find_in(
        log: &Log,
        segment: &Segment,
        position: u64,
        mut test: impl FnMut(&Record) -> bool,
    ) -> io::Result<Option<Record>> {
        let mut cursor = Cursor::new(log, position);
        // A file that was cut still has the records beyond its name.
        while let Some(Entry { record, .. }) = cursor.scan(segment)?.filter(|it| it.record.span.first <= segment.last) {
            if test(&record) {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    fn read_entry(&mut self) -> io::Result<Option<Entry>> {
        while let Some(segment) = self.holder() {
            match self.scan(&segment)? {
                Some(entry) if entry.record.span.contains(self.position) => {
                    self.position = entry.record.span.last + 1;
                    return Ok(Some(entry));
                }
                later => {
                    let last = later.map_or(segment.last, |entry| segment.last.min(entry.record.span.first - 1));
                    self.log.index().note_damage(segment.id, Span::new(self.position, last), self.was_scan_blind);
                    self.place = None;
                }
            }
        }
        Ok(None)
    }

    /// In the segments that begin by `last`.
    fn next_held(&self, last: u64) -> Option<u64> {
        let next_in = |segment: &Segment| segment.damaged.gaps_in(segment.shown()).at_or_after(self.position);
        let index = self.log.index();
        let next = index
            .overlapping(Span::new(self.position, last))
            .filter(|segment| self.reads(segment))
            .filter_map(next_in)
            .map(|span| span.first)
            .min();
        next.map(|next| next.max(self.position))
    }

    fn reads(&self, segment: &Segment) -> bool {
        self.writer.is_none_or(|writer| segment.id.writer() == writer)
    }

    fn holder(&self) -> Option<Segment> {
        let index = self.log.index();
        let current = self.place.as_ref().and_then(|(id, _)| index.get(*id));
        let other = || index.holders_of(self.position).find(|segment| self.reads(segment));
        current.filter(|segment| segment.holds(self.position)).or_else(other).cloned()
    }

    /// The first intact record that is not wholly before the position.
    fn scan(&mut self, segment: &Segment) -> io::Result<Option<Entry>> {
        self.was_scan_blind = false;
        if self.place.as_ref().is_none_or(|(id, _)| *id != segment.id) {
            self.place.take().into_iter().for_each(|(left, _)| self.log.note_read(left));
            self.enter(segment.id);
        }
        if let Some((id, Place::Closed { offset })) = self.place {
            self.place = self.open(id)?.map(|file| (id, Place::Open(self.log.mending_scanner(file, id).at(offset))));
        }
        let Some((_, Place::Open(scanner))) = &mut self.place else { return Ok(None) };
        let mut intact_until = scanner.offset();
        loop {
            let entry = scanner.next(segment.bytes)?;
            self.has_read_errors |= scanner.blind_until() > 0;
            match entry.as_ref().map(|entry| entry.record.span) {
                Some(span) if span.is_empty() => {}
                Some(span) if span.last < self.position => intact_until = scanner.offset(),
                _ => {
                    self.was_scan_blind = scanner.blind_until() > intact_until;
                    // Rot in a marker after the last record costs no record, but uses up some of the parity.
                    let is_last = entry.as_ref().is_some_and(|it| it.record.span.last == segment.last);
                    if is_last && segment.has_parity && !self.uses_cache {
                        scanner.next(segment.bytes)?;
                    }
                    return Ok(entry);
                }
            }
        }
    }

    fn enter(&mut self, id: SegmentId) {
        let offset = self.log.index().signposts.offset_before(id, self.position);
        self.place = Some((id, Place::Closed { offset }));
    }

    /// The file can be sealed at any moment, so its names are tried in the order in which it has them.
    fn open(&mut self, id: SegmentId) -> io::Result<Option<Box<dyn File>>> {
        if let Some(file) = self.open_if_there(&open_name(id.salt))? {
            return Ok(Some(file));
        }
        let Some(segment) = self.log.index().get(id).cloned() else { return Ok(None) };
        match self.open_if_there(&segment.sealed_name())? {
            None if segment.is_aside => self.open_if_there(&Segment { is_aside: false, ..segment }.sealed_name()),
            found => Ok(found),
        }
    }

    fn open_if_there(&mut self, name: &str) -> io::Result<Option<Box<dyn File>>> {
        match if self.uses_cache { self.log.disk().open_to_read(name) } else { self.log.disk().open_uncached(name) } {
            Err(error) if error.kind() == ErrorKind::NotFound || salvage::is_damage(&error) => {
                self.was_scan_blind |= salvage::is_damage(&error);
                self.has_read_errors |= self.was_scan_blind;
                Ok(None)
            }
            opened => opened.map(Some),
        }
    }
}
