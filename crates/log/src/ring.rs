//! One file for records that are needed only for a while. Their room is then used again.
//!
//! The file is a row of blocks, each with the salt and then entries like a segment's. A block is taken again once
//! all of its records are released, and the file grows only when none is free. So it is as large as the most that it has
//! had to hold, and no setting fixes its size.
//!
//! Nothing is erased before [`Ring::erase_through`]. A start finds released and torn writes too, and must know from elsewhere which records count.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::Bytes;
use rangemap::RangeMap;

use crate::record::{self, HEADER_BYTES, RECORD_BYTES_MAX, Record, Scanner};
use crate::{Disk, File, Span, Syncing, is_damage, or_if_gone, replace, salvage};

/// No record crosses the end of a block.
const BLOCK_BYTES: u64 = 2 * RECORD_BYTES_MAX as u64;
const SALT_BYTES: u64 = 8;
/// Commits wait while it erases, so it does no more at a time.
const ERASE_BYTES: u64 = 256 << 10;

pub struct Ring {
    disk: Arc<dyn Disk>,
    /// `None` while there is no file that can be trusted to hold the records.
    file: Option<Box<dyn File>>,
    salt: u64,
    /// Takes over once the ring is empty, after which no entry of an earlier start can be read.
    own_salt: u64,
    /// By position.
    held: VecDeque<Placed>,
    /// The last write, until it is known to be synced.
    unsynced: Vec<Placed>,
    /// How many of both lie in each block.
    counts: Vec<usize>,
    /// Where the next record goes, if it fits the block.
    next: u64,
    /// The last position of whatever each part of the file may still hold. It is 1 for what earlier starts have left.
    written: RangeMap<u64, u64>,
    /// No part is left from up to here.
    erased_through: u64,
    buffer: Vec<u8>,
}

#[derive(Clone)]
struct Placed {
    offset: u64,
    record: Record,
}

/// What a start finds.
#[derive(Default)]
pub struct RingContents {
    pub records: Vec<Record>,
    /// There may be more.
    pub has_read_errors: bool,
}

impl Ring {
    pub const NAME: &str = "ring";

    /// The most that the file grows to while it holds no more than so many `records`, with `bytes` in all of their bodies.
    /// The longest has `record_bytes`.
    pub fn bytes_max(bytes: u64, records: u64, record_bytes: u64) -> u64 {
        let entries = bytes.saturating_add(records.saturating_mul(HEADER_BYTES as u64));
        // The oldest block and the newest are used only in part.
        (entries.div_ceil(BLOCK_BYTES - SALT_BYTES - record_bytes - HEADER_BYTES as u64) + 2)
            .saturating_mul(BLOCK_BYTES)
    }

    /// Writes nothing. `last` is the salt of the last write, and the position after which records are wanted.
    /// `own_salt` must be fresh at each start. Call [`Ring::keep_only`] before any write.
    pub fn open(disk: Arc<dyn Disk>, last: Option<(u64, u64)>, own_salt: u64) -> io::Result<(Ring, RingContents)> {
        Ring::open_beside(disk, last, own_salt, |_| None)
    }

    /// The same. A record shares its memory with the body that is `known` for its positions, if they are equal.
    pub fn open_beside(
        disk: Arc<dyn Disk>,
        last: Option<(u64, u64)>,
        own_salt: u64,
        known: impl Fn(Span) -> Option<Bytes>,
    ) -> io::Result<(Ring, RingContents)> {
        let mut ring = Ring {
            disk,
            file: None,
            salt: last.map_or(own_salt, |(salt, _)| salt),
            own_salt,
            held: VecDeque::new(),
            unsynced: Vec::new(),
            counts: Vec::new(),
            next: 0,
            written: RangeMap::new(),
            erased_through: 0,
            buffer: Vec::new(),
        };
        let has_read_errors = match last.map_or(Ok(false), |(_, after)| or_if_gone(ring.scan(after, known), false)) {
            Err(error) if is_damage(&error) => true,
            scanned => scanned?,
        };
        let records = ring.held.iter().map(|placed| placed.record.clone()).collect();
        Ok((ring, RingContents { records, has_read_errors }))
    }

    /// For a start that has lost its own note of the salt. No checksum covers this one, but a wrong one finds nothing.
    pub fn stored_salt(disk: &dyn Disk) -> io::Result<Option<u64>> {
        let mut salt = [0; SALT_BYTES as usize];
        match disk.open(Ring::NAME).and_then(|file| file.read_at(0, &mut salt)) {
            Err(error) if is_lost(&error) => Ok(None),
            read => read.map(|_| Some(u64::from_le_bytes(salt))),
        }
    }

    /// That of the records which it holds, and of the last write.
    pub fn salt(&self) -> u64 {
        self.salt
    }

    /// Returns once it holds just these, synced. Those that it has stay in place, so no crash loses one.
    pub fn keep_only(&mut self, records: &[Record]) -> io::Result<()> {
        let size = self.file.as_ref().map_or(Ok(0), |file| file.size())?;
        let wanted: BTreeMap<u64, &Record> = records.iter().map(|record| (record.span.first, record)).collect();
        let is_wanted = |placed: &Placed| wanted.get(&placed.record.span.first) == Some(&&placed.record);
        let kept: BTreeMap<u64, Placed> =
            self.held.drain(..).filter(is_wanted).map(|placed| (placed.record.span.first, placed)).collect();
        (self.unsynced, self.counts) = Default::default();
        let block = |start| (start + SALT_BYTES..size.min(start + BLOCK_BYTES), 1);
        self.written = (0..size.saturating_sub(SALT_BYTES)).step_by(BLOCK_BYTES as usize).map(block).collect();
        self.erased_through = 0;
        kept.values().for_each(|placed| *self.count_at(placed.offset) += 1);
        self.next = kept.values().map(Placed::end).max().unwrap_or(0);
        for record in records {
            let placed = match kept.get(&record.span.first) {
                Some(&Placed { offset, .. }) => Placed { offset, record: record.clone() },
                None => self.place(record),
            };
            self.held.push_back(placed);
        }
        // What was read may be in the page cache alone, after a failed sync.
        let held = self.held.make_contiguous().to_vec();
        self.write_out(&held)?.sync()
    }

    /// They must follow those that it holds. Until [`Ring::note_synced`], the next write takes their place.
    pub fn write(&mut self, records: &[Record]) -> io::Result<()> {
        while let Some(failed) = self.unsynced.pop() {
            *self.count_at(failed.offset) -= 1;
            self.next = failed.offset;
        }
        if self.held.is_empty() {
            (self.salt, self.next) = (self.own_salt, 0);
        }
        let placed: Vec<Placed> = records.iter().map(|record| self.place(record)).collect();
        let outcome = self.write_out(&placed).map(drop);
        self.unsynced = placed;
        outcome
    }

    /// Follows a write that has succeeded.
    pub fn begin_sync(&self) -> io::Result<Syncing> {
        self.file.as_ref().expect("it has just been written").begin_sync()
    }

    pub fn note_synced(&mut self) {
        self.held.extend(self.unsynced.drain(..));
    }

    /// The next write may cover the records up to `position`.
    pub fn release_through(&mut self, position: u64) {
        while let Some(oldest) = self.held.pop_front_if(|oldest| oldest.record.span.last <= position) {
            *self.count_at(oldest.offset) -= 1;
        }
    }

    /// Does one share of overwriting the released records up to `position`, which the log has pruned.
    pub fn erase_through(&mut self, position: u64) -> io::Result<()> {
        let oldest = self.held.front().or(self.unsynced.first());
        let position = oldest.map_or(position, |oldest| position.min(oldest.record.span.first - 1));
        let Some(file) = self.file.as_deref().filter(|_| position > self.erased_through) else { return Ok(()) };
        let mut due = self.written.iter().filter(|&(_, &last)| last <= position).map(|(range, _)| range.clone());
        let Some(mut range) = due.next() else {
            self.erased_through = position;
            return Ok(());
        };
        for next in due {
            if next.start != range.end || range.end - range.start >= ERASE_BYTES {
                break;
            }
            range.end = next.end;
        }
        range.end = range.end.min(range.start + ERASE_BYTES);
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let read = salvage::read(file, range.start, &mut bytes)?;
        if read.bad_until.is_some() {
            self.renew()?;
        } else if bytes.iter().any(|&byte| byte != 0) {
            bytes.fill(0);
            file.write_at(range.start, &bytes[..read.bytes]).and_then(|()| file.sync())?;
        }
        self.written.remove(range);
        Ok(())
    }

    /// Of the newest record, or 0.
    pub fn last_position(&self) -> u64 {
        self.held.back().map_or(0, |newest| newest.record.span.last)
    }

    /// Reads about `bytes` of the records in `span` from the device, and writes the file anew if one is damaged.
    /// Gives the position that it has got to.
    pub fn scrub(&mut self, span: Span, bytes: u64) -> io::Result<u64> {
        let count_before = |position| self.held.partition_point(|placed| placed.record.span.last < position);
        let later = self.held.range(count_before(span.first)..count_before(span.last + 1));
        let Some(start) = later.clone().next().map(|first| first.offset) else { return Ok(span.last) };
        let mut end = start;
        let follows = |it: &&Placed| std::mem::replace(&mut end, it.end()) == it.offset && it.offset - start < bytes;
        let run: Vec<Placed> = later.take_while(follows).cloned().collect();
        encode(&mut self.buffer, self.salt, &run);
        let mut found = vec![0; self.buffer.len()];
        match self.disk.open_uncached(Ring::NAME).and_then(|file| file.read_at(start, &mut found)) {
            Ok(read) if found[..read] == self.buffer => {}
            Err(error) if !is_lost(&error) => return Err(error),
            _ => self.renew()?,
        }
        Ok(run.last().map_or(span.last, |last| last.record.span.last))
    }

    /// Writes the file anew if it was deleted or replaced.
    pub fn put_back_if_removed(&mut self) -> io::Result<()> {
        if self.held.is_empty() || self.is_named()? { Ok(()) } else { self.renew() }
    }

    /// Says whether it has met read errors.
    fn scan(&mut self, after: u64, known: impl Fn(Span) -> Option<Bytes>) -> io::Result<bool> {
        let file = self.disk.open(Ring::NAME)?;
        let (size, mut scanner) = (file.size()?, Scanner::new(self.disk.open(Ring::NAME)?, self.salt));
        while let Some(entry) = scanner.next(size)? {
            if entry.record.span.last > after {
                let Record { span, body } = entry.record;
                let body = known(span).filter(|known| *known == body).unwrap_or_else(|| Bytes::copy_from_slice(&body));
                self.held.push_back(Placed { offset: entry.offset, record: Record { span, body } });
            }
        }
        self.file = Some(file).filter(|_| scanner.bad_until == 0);
        Ok(scanner.bad_until > 0)
    }

    fn place(&mut self, record: &Record) -> Placed {
        let mut placed = Placed { offset: self.next, record: record.clone() };
        if placed.end() > placed.offset.next_multiple_of(BLOCK_BYTES) {
            let free = self.counts.iter().position(|&count| count == 0).unwrap_or(self.counts.len());
            placed.offset = free as u64 * BLOCK_BYTES + SALT_BYTES;
        }
        *self.count_at(placed.offset) += 1;
        self.next = placed.end();
        placed
    }

    fn count_at(&mut self, offset: u64) -> &mut usize {
        let block = (offset / BLOCK_BYTES) as usize;
        self.counts.resize(self.counts.len().max(block + 1), 0);
        &mut self.counts[block]
    }

    fn write_out(&mut self, placed: &[Placed]) -> io::Result<&dyn File> {
        self.written.extend(placed.iter().map(|it| (it.offset..it.end(), it.record.span.last)));
        if !self.is_named()? {
            self.renew()?;
        }
        match self.write_in_place(placed) {
            // A bad sector would fail each write to a part of it.
            Err(error) if is_damage(&error) => self.renew().and_then(|()| self.write_in_place(placed))?,
            written => written?,
        }
        Ok(self.file.as_deref().expect("it has a name"))
    }

    fn write_in_place(&mut self, placed: &[Placed]) -> io::Result<()> {
        write(self.file.as_deref().expect("it has a name"), &mut self.buffer, self.salt, placed)
    }

    fn is_named(&self) -> io::Result<bool> {
        let Some(file) = &self.file else { return Ok(false) };
        match self.disk.open(Ring::NAME) {
            Err(error) if is_lost(&error) => Ok(false),
            // The handle does not outlive its file system, even if that is mounted again.
            named => named?.identity().map(|named| file.identity().is_ok_and(|own| own == named)),
        }
    }

    fn renew(&mut self) -> io::Result<()> {
        replace(&*self.disk, Ring::NAME, |new| write(new, &mut self.buffer, self.salt, self.held.make_contiguous()))?;
        self.file = Some(self.disk.open(Ring::NAME)?);
        Ok(())
    }
}

impl Placed {
    fn end(&self) -> u64 {
        self.offset + (HEADER_BYTES + self.record.body.len()) as u64
    }
}

fn write(file: &dyn File, buffer: &mut Vec<u8>, salt: u64, placed: &[Placed]) -> io::Result<()> {
    placed.chunk_by(|one, next| one.end() == next.offset).try_for_each(|run| {
        if run[0].offset % BLOCK_BYTES == SALT_BYTES {
            file.write_at(run[0].offset - SALT_BYTES, &salt.to_le_bytes())?;
        }
        encode(buffer, salt, run);
        file.write_at(run[0].offset, buffer)
    })
}

fn encode(buffer: &mut Vec<u8>, salt: u64, run: &[Placed]) {
    buffer.clear();
    run.iter().for_each(|Placed { record, .. }| record::encode(buffer, salt, record.span, &record.body, 0));
}

fn is_lost(error: &io::Error) -> bool {
    is_damage(error) || error.kind() == ErrorKind::NotFound
}
