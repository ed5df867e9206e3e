//! Reads through the log without end, so that damage is found while the far end can still mend it.

use std::io;

use scree_log::{BadFile, Cursor, Cut, LISTED_FILES_MAX, Log, OpenFiles, Span, Spans};
use serde::Serialize;

use crate::limits::{
    SCAN_BYTES, SCRUB_APPENDED_BYTES_MAX, SCRUB_BYTES, SCRUB_LISTED_FILES, SCRUB_LISTING, SCRUB_OPENED_FILES,
    SCRUB_PLACE_SLICES, SCRUB_PROOF_BYTES, SCRUB_REST, SCRUB_SMALL_FILES,
};

/// Its cursor notes any damage in the log's index.
pub struct Scrubber {
    log: Log,
    cursor: Cursor,
    /// Found damaged before this start. They are read first, since an operator may have restored their files.
    suspects: Spans,
    /// What is left of the pass that is under way.
    pass: Option<Span>,
    has_pass_ended: bool,
    /// How far that had come a moment ago, even before this start, or 0.
    pub place: u64,
    /// Of the log, since the small and the open files had their turn.
    slices: u32,
    open_files: OpenFiles,
    /// What is left to read of the newest file. It has no parity, so it cannot wait for the end of a long pass.
    newest: Option<(Cursor, Span)>,
    until_newest: u32,
    rest: u32,
    until_listing: usize,
    /// A longer log takes seconds to list. Its files are opened in turn instead, from this position on.
    listed_files_max: usize,
    unlisted: u64,
    /// The files from this position on have yet to be opened in this start.
    unopened: Option<u64>,
    /// The last try at them has failed, which is reported as that.
    is_barred: bool,
    /// As the log said before the last slice, so that whatever was found damaged by then is in the same inventory.
    is_unsynced: bool,
    /// What the first pass has yet to read before the log counts as a copy, unless it ends sooner.
    unproven_bytes: usize,
}

pub enum Scrubbed {
    Slice,
    SmallFilesAreDue,
    Bad(BadFile),
}

impl Scrubber {
    pub fn new(log: &Log, suspects: Spans, place: u64) -> Scrubber {
        let (cursor, open_files) = (Cursor::uncached(log, 1), OpenFiles::default());
        Scrubber {
            log: log.clone(),
            cursor,
            suspects,
            pass: None,
            has_pass_ended: false,
            place,
            slices: 0,
            open_files,
            newest: None,
            until_newest: SCRUB_SMALL_FILES,
            rest: 0,
            until_listing: log.files() / SCRUB_LISTED_FILES,
            listed_files_max: LISTED_FILES_MAX,
            unlisted: 1,
            unopened: Some(1),
            is_barred: false,
            is_unsynced: false,
            unproven_bytes: SCRUB_PROOF_BYTES,
        }
    }

    pub fn suspects(&self) -> &Spans {
        &self.suspects
    }

    pub fn take_has_pass_ended(&mut self) -> bool {
        std::mem::take(&mut self.has_pass_ended)
    }

    pub fn is_opening_files(&self) -> bool {
        self.is_unsynced || (self.unopened.is_some() || self.unproven_bytes > 0) && !self.is_barred
    }

    /// Does one tending's share.
    pub fn scrub(&mut self, appended_bytes: usize) -> io::Result<Scrubbed> {
        let bytes = SCRUB_BYTES + appended_bytes.max(self.unproven_bytes).min(SCRUB_APPENDED_BYTES_MAX);
        self.is_unsynced = self.log.is_unsynced();
        if let Some(first) = self.unopened {
            let rest = self.log.check_access(first, SCRUB_OPENED_FILES);
            self.is_barred = rest.is_err();
            self.unopened = rest?;
        }
        if self.log.files() > self.listed_files_max {
            self.unlisted = self.log.check_access(self.unlisted, SCRUB_LISTED_FILES)?.unwrap_or(1);
        } else if self.until_listing == 0 {
            self.log.notice_missing_files()?;
            self.until_listing = SCRUB_LISTING.max(self.log.files() / SCRUB_LISTED_FILES);
        }
        self.until_listing = self.until_listing.saturating_sub(1);
        self.read_newest()?;
        // Most of what they have is zeros, so they get only a share, and nothing waits for them.
        if let Some(bad) = self.open_files.check(&self.log, SCRUB_BYTES / 2)? {
            return Ok(Scrubbed::Bad(bad));
        }
        if let Some(suspect) = self.suspects.at_or_after(0) {
            let last = self.read(suspect, bytes)?.map_or(suspect.last, |next| next - 1);
            self.suspects.remove(Span::new(suspect.first, last.min(suspect.last)));
            return Ok(Scrubbed::Slice);
        }
        self.rest = self.rest.saturating_sub(1);
        if self.rest > 0 {
            return Ok(Scrubbed::Slice);
        }
        // A pass that chased the head might never get back to the start.
        let pass = self.pass.unwrap_or_else(|| Span::new(1, self.log.reach()));
        self.unproven_bytes = self.unproven_bytes.saturating_sub(bytes);
        let next =
            self.read(pass, bytes)?.map(|next| if self.unproven_bytes == 0 { next.max(self.place) } else { next });
        self.pass = next.map(|next| Span::new(next, pass.last)).filter(|rest| !rest.is_empty());
        self.slices += 1;
        if self.pass.is_none() || self.slices.is_multiple_of(SCRUB_PLACE_SLICES) {
            self.place = self.pass.map_or(0, |rest| rest.first.max(self.place));
        }
        if self.pass.is_none() {
            (self.cursor, self.rest, self.unproven_bytes) = (Cursor::uncached(&self.log, 1), SCRUB_REST, 0);
            self.has_pass_ended = true;
        } else if self.slices < SCRUB_SMALL_FILES {
            return Ok(Scrubbed::Slice);
        }
        if self.open_files.is_done() {
            self.open_files = OpenFiles::of(&self.log)?;
        }
        self.slices = 0;
        Ok(Scrubbed::SmallFilesAreDue)
    }

    /// At a rate that gets through a full file between two turns.
    fn read_newest(&mut self) -> io::Result<()> {
        self.until_newest = self.until_newest.saturating_sub(1);
        if self.newest.is_none() && self.until_newest == 0 {
            self.newest = self.log.newest().map(|span| (Cursor::uncached(&self.log, span.first), span));
            self.until_newest = SCRUB_SMALL_FILES;
        }
        let Some((mut cursor, span)) = self.newest.take() else { return Ok(()) };
        let bytes = SCRUB_BYTES.max((self.log.segment_bytes() / u64::from(SCRUB_SMALL_FILES)) as usize);
        let next = read_slice(&self.log, &mut cursor, span, bytes)?;
        self.newest = next.map(|next| (cursor, Span::new(next, span.last))).filter(|(_, rest)| !rest.is_empty());
        Ok(())
    }

    fn read(&mut self, span: Span, bytes_max: usize) -> io::Result<Option<u64>> {
        read_slice(&self.log, &mut self.cursor, span, bytes_max)
    }
}

/// One step of a pass that an operator has ordered.
#[derive(Serialize)]
pub struct Scanned {
    /// The position to go on from, unless all has been read.
    pub next: Option<u64>,
    /// All that this folder is known to lack through damage by now.
    pub damaged: Spans,
    /// The files that are whole only with their parity.
    pub flawed: Spans,
    /// With the last step, what the files that are set aside have lost.
    pub damaged_aside: Spans,
}

impl Scanned {
    /// Reads from the device, at its full speed.
    pub(super) fn of(log: &Log, span: Span) -> io::Result<Scanned> {
        let next = read_slice(log, &mut Cursor::uncached(log, span.first), span, SCAN_BYTES)?;
        let next = next.filter(|&next| next <= span.last);
        log.check_parity(Span::new(span.first, next.map_or(span.last, |next| next - 1)));
        let damaged_aside = if next.is_none() { damaged_aside(log)? } else { Spans::default() };
        Ok(Scanned { next, damaged: log.unmended(), flawed: log.flawed(), damaged_aside })
    }
}

/// One that is superseded has nothing that was promised and that the stream lacks.
fn damaged_aside(log: &Log) -> io::Result<Spans> {
    let mut damaged = Spans::default();
    for offcut in log.offcuts()?.iter().filter(|offcut| offcut.cut != Cut::Superseded) {
        log.lacked_in_offcut(offcut)?.iter().for_each(|span| damaged.insert(span));
    }
    Ok(damaged)
}

/// Gives the position to go on from, unless the log has ended.
fn read_slice(log: &Log, cursor: &mut Cursor, span: Span, bytes_max: usize) -> io::Result<Option<u64>> {
    let (mut bytes, damaged) = (0, log.damaged());
    cursor.seek(span.first);
    while bytes < bytes_max && cursor.position() <= span.last {
        if let Some(record) = cursor.read()? {
            bytes += record.body.len();
        } else if let Some(held) = log.held().at_or_after(cursor.position()) {
            cursor.seek(held.first.max(cursor.position()));
            // While all reads fail, one slice would otherwise take the whole log for damaged.
            if log.damaged() != damaged {
                break;
            }
        } else {
            return Ok(None);
        }
    }
    cursor.rest();
    Ok(Some(cursor.position()))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use scree_log::{Appender, Disk, Record, SimDisk};

    use super::*;

    #[test]
    fn rot_in_the_open_file_is_found_long_before_the_pass_gets_there() {
        let disk = SimDisk::default();
        let log = Log::open(Arc::new(disk.clone()), 1 << 20, [0; 32]).unwrap();
        let mut appender = Appender::background(&log);
        let record = |position| Record { span: Span::new(position, position), body: vec![7; 100_000].into() };
        (1..=205).for_each(|position| appender.append(&[record(position)]).unwrap());
        disk.flip_bit(&disk.list().unwrap().into_iter().find(|name| name.ends_with(".open")).unwrap(), 8 * 5000);
        let start = Scrubber::new(&log, Spans::default(), 0);
        let mut scrubber = Scrubber { unproven_bytes: 0, until_newest: 1, ..start };
        (0..10).for_each(|_| _ = scrubber.scrub(0).unwrap());
        assert!(scrubber.pass.is_some() && !log.damaged().is_empty());
    }

    /// A listing would find both at once.
    #[test]
    fn a_log_that_is_too_long_to_list_is_searched_for_missing_files_in_slices() {
        let disk = SimDisk::default();
        let log = Log::open(Arc::new(disk.clone()), 1, [0; 32]).unwrap();
        let (mut appender, last) = (Appender::background(&log), SCRUB_LISTED_FILES as u64 + 100);
        for position in 1..=last {
            appender.append(&[Record { span: Span::new(position, position), body: vec![7; 10].into() }]).unwrap();
            appender.finish();
            log.tend().unwrap();
        }
        let mut names = Vec::from_iter(disk.list().unwrap().into_iter().filter(|name| name.ends_with(".log")));
        names.sort();
        [&names[10], &names[names.len() - 10]].into_iter().for_each(|name| disk.remove(name).unwrap());
        let start = Scrubber::new(&log, Spans::default(), 0);
        let mut scrubber = Scrubber { listed_files_max: 100, until_listing: 0, unopened: None, rest: 10, ..start };
        let found = [(); 2].map(|()| scrubber.scrub(0).map(|_| log.damaged().positions()).unwrap());
        assert_eq!(found, [1, 2]);
    }

    /// Reading the zeros takes longer than the wait here.
    #[test]
    fn the_zeros_of_a_large_open_file_do_not_hold_up_the_check_of_its_records() {
        let disk = SimDisk::default();
        let log = Log::open(Arc::new(disk.clone()), 256 << 20, [0; 32]).unwrap();
        let mut appender = Appender::background(&log);
        appender.append(&[Record { span: Span::new(1, 1), body: vec![7; 1000].into() }]).unwrap();
        let name = disk.list().unwrap().remove(0);
        disk.open(&name).unwrap().truncate(256 << 20).unwrap();
        let mut scrubber = Scrubber::new(&log, Spans::default(), 0);
        scrubber.scrub(0).unwrap();
        disk.flip_bit(&name, 8 * 500);
        (0..SCRUB_SMALL_FILES).for_each(|_| _ = scrubber.scrub(0).unwrap());
        assert!(!scrubber.open_files.is_done() && !log.damaged().is_empty());
    }
}
