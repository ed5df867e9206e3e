//! Reads through the log without end, so that damage is found while the far end can still mend it.

use std::io;

use scree_log::{Cursor, Log, Span, Spans};

use crate::limits::{SCRUB_BYTES, SCRUB_REST};

/// Its cursor notes any damage in the log's index.
pub struct Scrubber {
    log: Log,
    cursor: Cursor,
    /// Found damaged before this start. They are read first, since an operator may have restored their files.
    suspects: Spans,
    /// Where the pass has got to.
    position: u64,
    rest: u32,
}

impl Scrubber {
    pub fn new(log: &Log, suspects: Spans) -> Scrubber {
        Scrubber { log: log.clone(), cursor: Cursor::uncached(log, 1), suspects, position: 1, rest: 0 }
    }

    pub fn suspects(&self) -> &Spans {
        &self.suspects
    }

    /// Does one tending's share, and says whether that ended a pass.
    pub fn scrub(&mut self) -> io::Result<bool> {
        if let Some(suspect) = self.suspects.at_or_after(0) {
            let last = self.read(suspect)?.map_or(suspect.last, |next| next - 1);
            self.suspects.remove(Span::new(suspect.first, last.min(suspect.last)));
            return Ok(false);
        }
        self.rest = self.rest.saturating_sub(1);
        if self.rest > 0 {
            return Ok(false);
        }
        let next = self.read(Span::new(self.position, u64::MAX))?;
        if next.is_none() {
            (self.cursor, self.rest) = (Cursor::uncached(&self.log, 1), SCRUB_REST);
        }
        self.position = next.unwrap_or(1);
        Ok(next.is_none())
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
