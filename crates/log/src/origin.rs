//! Whether a writer's records were final once they were vouched for. The files of two logs can get into one folder.

use std::io;

use crate::record::{HEADER_BYTES, Scanner};
use crate::segment::Segment;
use crate::{Disk, Writer};

/// This many of a writer's files have salts that name its origin. One of an earlier version does so by chance, once in as many.
const MARKED_FILES: u32 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// Its files are of an earlier version, and show no more than one commit each.
    Unknown,
    /// Its appender was not vouching.
    Tentative,
    Final,
}

impl Origin {
    /// The lower half of the writer's first salt.
    pub(crate) fn first_serial(self, writer: Writer) -> u32 {
        if self == Origin::Final { writer } else { writer ^ 1 << 31 }
    }

    pub(crate) fn of_name(segment: &Segment) -> Option<Origin> {
        let number = |origin: Origin| (segment.id.salt as u32).wrapping_sub(origin.first_serial(segment.id.writer()));
        [Origin::Tentative, Origin::Final].into_iter().find(|&origin| number(origin) < MARKED_FILES)
    }

    /// Two entries without a body follow each commit of a vouching appender, and one each of any other. One also opens
    /// a file of an urgent appender that is not vouching. The room that they take tells even if they are damaged.
    pub(crate) fn of_content(disk: &dyn Disk, segment: &Segment) -> io::Result<Origin> {
        let mut scanner = Scanner::new(disk.open_to_read(&segment.sealed_name())?, segment.id.salt);
        let (mut next, mut records_end) = (segment.id.first, 0);
        while let Some(entry) = scanner.next(segment.bytes)? {
            let (span, headers) = (entry.record.span, |count: u64| records_end + count * HEADER_BYTES as u64);
            let is_second_commit_marker = span.is_empty() && records_end > 0 && entry.offset == headers(1);
            if span.first == next && (is_second_commit_marker || !span.is_empty() && entry.offset == headers(2)) {
                return Ok(Origin::Final);
            }
            if !span.is_empty() && span.first == next && entry.offset == headers(1) {
                return Ok(Origin::Tentative);
            }
            if !span.is_empty() {
                (next, records_end) = (span.last + 1, entry.end());
            }
        }
        Ok(Origin::Unknown)
    }
}
