//! What a start makes of the files that were being written when the process ended.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use crate::record::{Scanner, last_slot, trailer_after};
use crate::segment::{Segment, SegmentId, Writer, aside_name, split_version};
use crate::{Disk, File, Files, Span, Spans, salvage};

/// The first position of each commit that the next start will keep without knowing that it was ever synced. In a
/// backup, such a commit may be one that the original went on to lose. Ask before opening the log, which forgets this.
pub fn unvouched(disk: &dyn Disk, files: &Files) -> io::Result<Vec<u64>> {
    let mut vouched = BTreeMap::<Writer, Spans>::new();
    let mut kept = Vec::new();
    for &(ref name, salt) in &files.unsealed {
        let Scan { traces, bad_until, .. } = scan(disk.open(name)?, salt)?;
        if bad_until > 0 && *name == aside_name(salt, split_version(name).0) {
            // The start that set it aside has listed its commits.
            continue;
        }
        let synced = traces.iter().map(|trace| trace.synced_through).max().unwrap_or(0);
        if let Some(Extent { span, .. }) = Extent::of(&traces) {
            let writer = SegmentId::new(span.first, salt).writer();
            vouched.entry(writer).or_default().insert(Span::new(span.first, synced));
            kept.push((writer, span));
        }
    }
    let first_kept = kept.iter().map(|(_, span)| span.first).min().unwrap_or(u64::MAX);
    for segment in files.sealed.iter().filter(|it| it.last >= first_kept) {
        vouched.entry(segment.id.writer()).or_default().insert(segment.span());
    }
    // A commit that failed in one file may have been written again, and vouched for, in another. Another start may
    // have put other messages there.
    Ok(kept
        .into_iter()
        .filter_map(|(writer, span)| Some(vouched[&writer].gaps_in(span).iter().next()?.first))
        .collect())
}

/// What one version of a file has to offer.
pub(crate) struct Contents {
    /// What the log would take it to hold. `None` if read errors may hide a part of that.
    pub claimed: Option<Span>,
    /// Read just now, and vouched for. Where a file was cut, this includes what the log has given up.
    pub intact: Spans,
}

/// Of a file that is not sealed.
pub(crate) fn contents(file: Box<dyn File>, salt: u64) -> io::Result<Contents> {
    let Scan { traces, bad_until, .. } = scan(file, salt)?;
    let synced = traces.iter().map(|trace| trace.synced_through).max().unwrap_or(0);
    let claimed = (bad_until == 0).then(|| Extent::of(&traces).map_or(Span::new(1, 0), |extent| extent.span));
    Ok(Contents { claimed, intact: traces.iter().map(|trace| trace.span).filter(|span| span.last <= synced).collect() })
}

/// What a start has made of one file.
pub(crate) struct Recovery {
    pub segment: Option<Segment>,
    /// It runs into a bad sector, with no entry beyond to say how far it went.
    pub has_unreadable_end: bool,
    pub has_read_errors: bool,
    /// There is one where a further record would begin or lie.
    pub may_go_further: bool,
}

/// Seals the file with all that is known to have been synced, and whatever follows that without a gap.
///
/// A bad record that was synced stays inside the segment's span, so that it shows as damage. Only a tail that no
/// later entry vouches for is cut. A read error may pass, so a file that has one is only set aside for the next start.
/// So is one that `is_unconfirmed`, given what nothing in it vouches for.
pub(crate) fn recover(
    disk: &dyn Disk,
    name: &str,
    salt: u64,
    is_unconfirmed: impl Fn(Span) -> bool,
) -> io::Result<Recovery> {
    let (scan, file) = (scan(disk.open(name)?, salt)?, disk.open(name)?);
    let (extent, has_read_errors, version) = (Extent::of(&scan.traces), scan.bad_until > 0, split_version(name).0);
    let has_unreadable_end = scan.has_unreadable_end(&*file)?;
    let may_go_further = scan.bad_until > scan.records_end && !is_blank_at(&*file, scan.records_end);
    let Some(extent) = extent else {
        let is_needless = !has_read_errors || is_blank_at(&*file, 0);
        if is_needless { disk.remove(name) } else { disk.rename(name, &aside_name(salt, version)) }?;
        return Ok(Recovery { segment: None, has_unreadable_end, has_read_errors, may_go_further });
    };
    let is_aside = has_read_errors || is_unconfirmed(Span::new(extent.synced + 1, extent.span.last));
    extent.unsynced.into_iter().try_for_each(|range| write_again(&*file, range))?;
    file.sync()?;
    let id = SegmentId { first: extent.span.first, salt, version };
    let segment = Segment { sealed: true, is_aside, ..Segment::new(id, extent.span.last, extent.bytes) };
    // Renamed first: the truncation may take away the entry that vouches for the last records.
    disk.rename(name, &segment.sealed_name())?;
    disk.sync()?;
    if !is_aside {
        file.truncate(extent.bytes)?;
    }
    Ok(Recovery { segment: Some(segment), has_unreadable_end, has_read_errors, may_go_further })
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
    /// The end of the last record, and of the entries that were written along with it.
    records_end: u64,
}

impl Scan {
    fn has_unreadable_end(&self, file: &dyn File) -> io::Result<bool> {
        // Any write would have left an entry in the last slot.
        let known_until = self.traces.last().map_or(last_slot(file, file.size()?), |trace| trace.end);
        Ok(self.bad_until > known_until && !is_blank_at(file, self.records_end))
    }
}

/// No entry starts with a zero, so one that can be read shows that nothing more was written.
fn is_blank_at(file: &dyn File, offset: u64) -> bool {
    let mut next = [0];
    file.read_at(offset, &mut next).is_ok() && next == [0]
}

fn scan(file: Box<dyn File>, salt: u64) -> io::Result<Scan> {
    let (size, sector_bytes) = (file.size()?, file.sector_bytes());
    let (mut scanner, mut traces) = (Scanner::new(file, salt), Vec::new());
    while let Some(entry) = scanner.next(size)? {
        let (span, end) = (entry.record.span, entry.end());
        traces.push(Trace { span, synced_through: entry.synced_through, offset: entry.offset, end });
    }
    let last_record = traces.iter().rposition(|trace| !trace.span.is_empty());
    let mut records_end = last_record.map_or(0, |index| traces[index].end);
    for index in last_record.map_or(traces.len(), |index| index + 1)..traces.len() {
        let Trace { offset, end, .. } = traces[index];
        if offset == trailer_after(records_end, sector_bytes) {
            // The last write is whole. A far entry that says more was copied later, by a backup of the live file.
            traces.truncate(index + 1);
            records_end = end;
            break;
        }
        records_end = if offset == records_end { end } else { records_end };
    }
    Ok(Scan { traces, bad_until: scanner.bad_until, records_end })
}

/// The part of a file that is worth keeping.
struct Extent {
    span: Span,
    bytes: u64,
    synced: u64,
    /// Where the records lie that are not known to have been synced.
    unsynced: Vec<Range<u64>>,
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
        let (mut extent, mut is_past_synced) = (Extent { span, bytes: 0, synced, unsynced: Vec::new() }, false);
        for trace in traces {
            if trace.span.first > extent.span.last + 1 {
                break;
            }
            extent.span.last = extent.span.last.max(trace.span.last);
            // A second entry that vouches for the same records shows the file's origin.
            let is_second_commit_marker = trace.offset == extent.bytes && trace.synced_through == extent.span.last;
            if !is_past_synced || !trace.span.is_empty() || is_second_commit_marker {
                extent.bytes = trace.end;
            }
            is_past_synced |= trace.synced_through == synced;
            extent.unsynced.extend((trace.span.last > synced).then_some(trace.offset..trace.end));
        }
        (!extent.span.is_empty()).then_some(extent)
    }
}

/// If the last incarnation's final sync failed, its bytes may be in the page cache alone, and marked as clean.
///
/// A record is intact in spite of a bad sector if it had only zeros there. That sector is not cached, and is left alone.
fn write_again(file: &dyn File, Range { start, end }: Range<u64>) -> io::Result<()> {
    let mut bytes = vec![0; (end - start) as usize];
    match file.read_at(start, &mut bytes) {
        Err(error) if salvage::is_damage(&error) => {}
        read => return read.and_then(|_| file.write_at(start, &bytes)),
    }
    let sector_bytes = file.sector_bytes() as u64;
    let middle = (start.midpoint(end) / sector_bytes).max(start / sector_bytes + 1) * sector_bytes;
    if middle < end { write_again(file, start..middle).and_then(|()| write_again(file, middle..end)) } else { Ok(()) }
}
