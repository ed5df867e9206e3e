//! Making one segment's parity, or writing it anew from that, in slices. Both end with the renaming of a draft.

use std::io::{self, ErrorKind};

use super::code::{Encoder, Shape};
use super::files::lacked_in;
use super::mended::Mended;
use crate::record::{Scanner, UnmendedUntil};
use crate::segment::{DRAFT, Segment};
use crate::{File, Log, Span, Spans, salvage};

const COPY_BYTES: u64 = 4 << 20;

pub struct Job {
    pub segment: Segment,
    log: Log,
    work: Work,
}

enum Work {
    Encode(Box<Encoding>),
    /// A bad sector cannot be mended in place, and a backup may have a link to the file.
    Rewrite(Rewriting),
}

struct Encoding {
    scanner: Scanner,
    encoder: Encoder,
    /// Where the last intact entry ends, and the position that follows it.
    offset: u64,
    position: u64,
    /// What the segment lacks and others hold.
    replaced: Spans,
    lacks_more: bool,
}

struct Rewriting {
    source: Box<Mended>,
    draft: Box<dyn File>,
    offset: u64,
    has_read_errors: bool,
}

impl Job {
    pub fn encode(log: &Log, segment: &Segment, is_cached: bool) -> io::Result<Job> {
        let (disk, name) = (log.disk(), segment.sealed_name());
        let file = if is_cached { disk.open_to_read(&name) } else { disk.open_uncached(&name) }?;
        // The encoder's memory goes by the name, which may claim anything.
        if file.size()? < segment.bytes && segment.bytes > log.segment_bytes().saturating_mul(2) {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let (scanner, encoder) = (log.mending_scanner(file, segment.id), Encoder::new(segment));
        let (position, replaced) = (segment.id.first, Spans::default());
        let encoding = Encoding { scanner, encoder, offset: 0, position, lacks_more: false, replaced };
        Ok(Job { segment: segment.clone(), log: log.clone(), work: Work::Encode(encoding.into()) })
    }

    pub fn rewrite(log: &Log, segment: &Segment) -> io::Result<Job> {
        let source = Mended::open(log, segment, UnmendedUntil::default())?.ok_or(ErrorKind::NotFound)?.into();
        let rewriting = Rewriting { source, draft: new_draft(log)?, offset: 0, has_read_errors: false };
        Ok(Job { segment: segment.clone(), log: log.clone(), work: Work::Rewrite(rewriting) })
    }

    pub fn is_rewrite(&self) -> bool {
        matches!(self.work, Work::Rewrite(_))
    }

    /// Gives how much of the segment it has read, and the job unless that is done.
    pub fn work(mut self, bytes: u64) -> io::Result<(u64, Option<Job>)> {
        let log = self.log.clone();
        let work = || {
            let (read, is_done) = match &mut self.work {
                Work::Encode(encoding) => encoding.advance(&log, &self.segment, bytes)?,
                Work::Rewrite(rewriting) => rewriting.advance(&self.segment, bytes)?,
            };
            match self.work {
                _ if !is_done => return Ok((read, Some(self))),
                Work::Encode(encoding) => encoding.finish(&log, &self.segment)?,
                Work::Rewrite(rewriting) => rewriting.finish(&log, &self.segment)?,
            }
            Ok((read, None))
        };
        work().inspect_err(|_: &io::Error| drop(log.disk().remove(DRAFT)))
    }

    pub fn abandon(self) {
        if self.is_rewrite() {
            self.log.disk().remove(DRAFT).ok();
        }
    }
}

impl Encoding {
    fn advance(&mut self, log: &Log, segment: &Segment, bytes: u64) -> io::Result<(u64, bool)> {
        let start = self.scanner.offset();
        while self.scanner.offset() - start < bytes {
            let Some(entry) = self.scanner.next(segment.bytes)? else {
                self.pass_gap(log, segment, segment.bytes, segment.last + 1)?;
                return Ok((self.scanner.offset() - start, true));
            };
            self.pass_gap(log, segment, entry.offset, entry.record.span.first)?;
            self.encoder.add(entry.offset, &entry.bytes);
            (self.offset, self.position) = (entry.end(), self.position.max(entry.record.span.last + 1));
        }
        Ok((bytes, false))
    }

    /// Parity of rot would bring that back into a restored file. Only if no record there is needed any more are the blocks
    /// on its edges covered as they are, for the sake of the intact records that share them.
    fn pass_gap(&mut self, log: &Log, segment: &Segment, end: u64, next: u64) -> io::Result<()> {
        if end <= self.offset {
            return Ok(());
        }
        let lacked = Span::new(self.position, segment.last.min(next - 1));
        if !log.index().is_held_elsewhere(segment.id, &Spans::from_iter([lacked])) {
            self.lacks_more = true;
            return Ok(());
        }
        self.replaced.insert(lacked);
        let (file, block_bytes) =
            (log.disk().open_uncached(&segment.sealed_name())?, Shape::of(segment).block_bytes as u64);
        let front = self.offset..end.min(self.offset.next_multiple_of(block_bytes));
        for edge in [front.clone(), front.end.max(end - end % block_bytes)..end] {
            let mut bytes = vec![0; (edge.end - edge.start) as usize];
            if salvage::read(&*file, edge.start, &mut bytes)?.bad_until.is_none() {
                self.encoder.add(edge.start, &bytes);
            }
        }
        Ok(())
    }

    /// The folder is not synced, since a start makes again what a power cut has taken.
    fn finish(self, log: &Log, segment: &Segment) -> io::Result<()> {
        if segment.has_parity && self.lacks_more {
            // The old parity may yet give that back. It stays until a backfill has.
            return log.read_through(segment).and(Err(ErrorKind::InvalidData.into()));
        }
        let (content, draft) = (self.encoder.finish().ok_or(ErrorKind::InvalidData)?, new_draft(log)?);
        draft.write_at(0, &content).and_then(|()| draft.sync())?;
        log.disk().evict(DRAFT);
        let unknown = self.replaced.without(&segment.damaged);
        log.adopt_draft(segment.id, Segment::parity_name, |index| {
            unknown.iter().for_each(|span| index.note_damage(segment.id, span, self.scanner.blind_until() > 0));
            index.set_parity(segment.id, true);
        })
    }
}

impl Rewriting {
    fn advance(&mut self, segment: &Segment, bytes: u64) -> io::Result<(u64, bool)> {
        let mut buffer = vec![0; bytes.min(COPY_BYTES).min(segment.bytes - self.offset) as usize];
        self.has_read_errors |= salvage::read(&*self.source, self.offset, &mut buffer)?.bad_until.is_some();
        self.draft.write_at(self.offset, &buffer)?;
        self.offset += buffer.len() as u64;
        Ok((buffer.len() as u64, self.offset == segment.bytes))
    }

    /// The copy must have each record that the log counts on. A read error may pass, so it counts on those behind one too.
    fn finish(self, log: &Log, segment: &Segment) -> io::Result<()> {
        self.draft.sync()?;
        let lacked = lacked_in(self.draft, segment)?;
        let known =
            log.index().get(segment.id).filter(|_| !self.has_read_errors).map(|it| it.damaged.without(&it.unreadable));
        if !log.index().is_held_elsewhere(segment.id, &lacked.without(&known.unwrap_or_default())) {
            return Err(ErrorKind::InvalidData.into());
        }
        log.adopt_draft(segment.id, Segment::sealed_name, |index| {
            index.note_rewritten(segment.id);
            lacked.iter().for_each(|span| index.note_damage(segment.id, span, false));
        })?;
        log.disk().evict(&segment.sealed_name());
        log.disk().sync()
    }
}

fn new_draft(log: &Log) -> io::Result<Box<dyn File>> {
    let draft = log.disk().create(DRAFT)?;
    draft.truncate(0).map(|()| draft)
}
