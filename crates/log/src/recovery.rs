//! What a start makes of the files that were being written when the process ended.

use std::io;
use std::ops::Range;

use crate::record::Scanner;
use crate::segment::{Segment, SegmentId, open_name, salt_of_open_name};
use crate::{Disk, File, Span, Spans, salvage};

/// The first position of each commit that the next start will keep without knowing that it was ever synced. In a
/// backup, such a commit may be one that the original went on to lose. Ask before opening the log, which forgets this.
pub fn unvouched(disk: &dyn Disk) -> io::Result<Vec<u64>> {
    let names = disk.list()?;
    let mut vouched: Spans = names.iter().filter_map(|name| Some(Segment::from_sealed_name(name)?.span())).collect();
    let mut kept = Vec::new();
    for salt in names.iter().filter_map(|name| salt_of_open_name(name)) {
        let traces = scan(disk.open(&open_name(salt))?, salt)?.traces;
        let synced = traces.iter().map(|trace| trace.synced_through).max().unwrap_or(0);
        if let Some(Extent { span, .. }) = Extent::of(&traces) {
            vouched.insert(Span::new(span.first, synced));
            kept.push(span);
        }
    }
    // A commit that failed in one file may have been written again, and vouched for, in another.
    Ok(kept.into_iter().filter_map(|span| Some(vouched.gaps_in(span).iter().next()?.first)).collect())
}

/// Whether a file that was being written runs into a bad sector, with no entry beyond to say how far it went. The next
/// start takes that for a torn tail, so ask before it.
pub fn has_unreadable_end(disk: &dyn Disk) -> io::Result<bool> {
    for salt in disk.list()?.iter().filter_map(|name| salt_of_open_name(name)) {
        let Scan { traces, bad_until } = scan(disk.open(&open_name(salt))?, salt)?;
        let end = traces.last().map_or(0, |trace| trace.end);
        // No entry starts with a zero, so one that can be read shows that nothing more was written.
        let mut next = [0];
        let is_blank = disk.open(&open_name(salt))?.read_at(end, &mut next).is_ok() && next == [0];
        if bad_until > end && !is_blank {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Seals the file with all that is known to have been synced, and whatever follows that without a gap.
///
/// A bad record that was synced stays inside the segment's span, so that it shows as damage. Only a tail that no
/// later entry vouches for is cut.
pub(crate) fn recover(disk: &dyn Disk, salt: u64) -> io::Result<Option<Segment>> {
    let name = open_name(salt);
    let Some(extent) = Extent::of(&scan(disk.open(&name)?, salt)?.traces) else {
        disk.remove(&name)?;
        return Ok(None);
    };
    let file = disk.open(&name)?;
    write_again(&*file, extent.unsynced.unwrap_or_default())?;
    file.sync()?;
    let id = SegmentId { first: extent.span.first, salt };
    let segment = Segment { sealed: true, ..Segment::new(id, extent.span.last, extent.bytes) };
    // Renamed first: the truncation may take away the entry that vouches for the last records.
    disk.rename(&name, &segment.sealed_name())?;
    disk.sync()?;
    file.truncate(extent.bytes)?;
    Ok(Some(segment))
}

/// An entry without its body.
struct Trace {
    span: Span,
    synced_through: u64,
    offset: u64,
    end: u64,
}

struct Scan {
    traces: Vec<Trace>,
    bad_until: u64,
}

fn scan(file: Box<dyn File>, salt: u64) -> io::Result<Scan> {
    let size = file.size()?;
    let (mut scanner, mut traces) = (Scanner::new(file, salt), Vec::new());
    while let Some(entry) = scanner.next(size)? {
        let (span, end) = (entry.record.span, entry.end());
        traces.push(Trace { span, synced_through: entry.synced_through, offset: entry.offset, end });
    }
    Ok(Scan { traces, bad_until: scanner.bad_until })
}

/// The part of a file that is worth keeping.
struct Extent {
    span: Span,
    bytes: u64,
    /// Where the records lie that are not known to have been synced.
    unsynced: Option<Range<u64>>,
}

impl Extent {
    fn of(traces: &[Trace]) -> Option<Extent> {
        let synced = traces.iter().map(|trace| trace.synced_through).max()?;
        if synced == 0 && traces[0].offset > 0 {
            // The file's first commit was torn at its start.
            return None;
        }
        let first = traces[0].span.first;
        let span = if synced > 0 { Span::new(first.min(synced), synced) } else { Span::new(first, first - 1) };
        let mut extent = Extent { span, bytes: 0, unsynced: None };
        for trace in traces {
            if trace.span.first > extent.span.last + 1 {
                break;
            }
            extent.span.last = extent.span.last.max(trace.span.last);
            extent.bytes = trace.end;
            if trace.span.last > synced {
                extent.unsynced.get_or_insert(trace.offset..trace.end).end = trace.end;
            }
        }
        (!extent.span.is_empty()).then_some(extent)
    }
}

/// If the last life's final sync failed, its bytes may be in the page cache alone, and marked as clean.
fn write_again(file: &dyn File, Range { start, end }: Range<u64>) -> io::Result<()> {
    let mut bytes = vec![0; (end - start) as usize];
    salvage::read(file, start, &mut bytes)?;
    file.write_at(start, &bytes)
}
