//! Reads through the log without end, so that damage is found while the far end can still mend it.

use std::io;

use scree_log::{BadFile, Cursor, Log, OpenFiles, Span, Spans};

use crate::limits::{SCRUB_BYTES, SCRUB_REST};

/// Its cursor notes any damage in the log's index.
pub struct Scrubber {
    log: Log,
    cursor: Cursor,
    /// Found damaged before this start. They are read first, since an operator may have restored their files.
    suspects: Spans,
    /// Where the pass has got to.
    position: u64,
    /// Read after each pass, before the rest.
    open_files: OpenFiles,
    rest: u32,
}

pub enum Scrubbed {
    Slice,
    /// The last slice of a pass.
    Pass,
    Bad(BadFile),
}

impl Scrubber {
    pub fn new(log: &Log, suspects: Spans) -> Scrubber {
        let (cursor, open_files) = (Cursor::uncached(log, 1), OpenFiles::default());
        Scrubber { log: log.clone(), cursor, suspects, position: 1, open_files, rest: 0 }
    }

    pub fn suspects(&self) -> &Spans {
        &self.suspects
    }

    /// Does one tending's share.
    pub fn scrub(&mut self) -> io::Result<Scrubbed> {
        if let Some(suspect) = self.suspects.at_or_after(0) {
            let last = self.read(suspect)?.map_or(suspect.last, |next| next - 1);
            self.suspects.remove(Span::new(suspect.first, last.min(suspect.last)));
            return Ok(Scrubbed::Slice);
        }
        if !self.open_files.is_done() {
            return Ok(self.open_files.check(&self.log, SCRUB_BYTES)?.map_or(Scrubbed::Slice, Scrubbed::Bad));
        }
        self.rest = self.rest.saturating_sub(1);
        if self.rest > 0 {
            return Ok(Scrubbed::Slice);
        }
        let next = self.read(Span::new(self.position, u64::MAX))?;
        if next.is_none() {
            (self.cursor, self.rest) = (Cursor::uncached(&self.log, 1), SCRUB_REST);
            self.open_files = OpenFiles::of(&self.log)?;
        }
        self.position = next.unwrap_or(1);
        Ok(if next.is_none() { Scrubbed::Pass } else { Scrubbed::Slice })
    }

    /// Gives the position to go on from, unless the log has ended.
    fn read(&mut self, span: Span) -> io::Result<Option<u64>> {
        let mut bytes = 0;
        self.cursor.seek(span.first);
        while bytes < SCRUB_BYTES && self.cursor.position() <= span.last {
            if let Some(record) = self.cursor.read()? {
                bytes += record.body.len();
            } else if let Some(held) = self.log.held().at_or_after(self.cursor.position()) {
                self.cursor.seek(held.first.max(self.cursor.position()));
            } else {
                return Ok(None);
            }
        }
        Ok(Some(self.cursor.position()))
    }
}
