//! A segment as it was when its parity was made. A scanner turns to this once it meets damage, and still checks each record.

use std::collections::btree_map::{BTreeMap, Entry};
use std::io::{self, ErrorKind};
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;

use scree_base::reed_solomon::{Numbered, rebuild};

use super::code::{Shape, Table};
use crate::index::Index;
use crate::lock::lock;
use crate::record::{Scanner, UnmendedUntil};
use crate::segment::{Segment, SegmentId};
use crate::{Disk, File, Log, is_damage, or_if_gone, salvage};

/// Blocks by their numbers.
type Blocks = Vec<(usize, Vec<u8>)>;

pub struct Mended {
    /// Is told that its segment is flawed, or that the parity falls short.
    owner: Option<(Log, Segment)>,
    bytes: u64,
    shape: Shape,
    file: Box<dyn File>,
    parity: Box<dyn File>,
    table: Table,
    /// Each column that has been tried.
    rebuilt: Mutex<BTreeMap<usize, Column>>,
    unmended_until: UnmendedUntil,
}

struct Column {
    /// It has none if too many are bad.
    rebuilt: Blocks,
    /// In either file. They may pass, and the column can then be rebuilt after all.
    has_read_errors: bool,
}

impl Log {
    /// `file` is that segment's.
    pub(crate) fn mending_scanner(&self, file: Box<dyn File>, id: SegmentId) -> Scanner {
        let log = self.clone();
        Scanner::new(file, id.salt).or_else(move |unmended_until| {
            let Some(segment) = log.index().get(id).filter(|it| it.has_parity).cloned() else { return Ok(None) };
            Ok(Mended::open(&log, &segment, unmended_until)?.map(|mended| Box::new(mended) as _))
        })
    }
}

impl Mended {
    /// `None` if either file is gone, or the parity's table is damaged. It reads the device, which is what has to be mended.
    pub fn open(log: &Log, segment: &Segment, unmended_until: UnmendedUntil) -> io::Result<Option<Mended>> {
        let mended = Mended::open_loose(log.disk(), segment, &segment.sealed_name(), unmended_until)?;
        Ok(mended.map(|it| Mended { owner: Some((log.clone(), segment.clone())), ..it }))
    }

    /// The same for a file that is part of no log.
    pub fn open_loose(
        disk: &dyn Disk,
        segment: &Segment,
        name: &str,
        unmended_until: UnmendedUntil,
    ) -> io::Result<Option<Mended>> {
        let open = || {
            let parity = disk.open_uncached(&segment.parity_name())?;
            let Some((shape, table)) = Table::read(&*parity, segment)? else { return Ok(None) };
            let file = disk.open_uncached(name)?;
            let (bytes, rebuilt, unmended_until) = (segment.bytes, Mutex::default(), unmended_until.clone());
            Ok(Some(Mended { owner: None, bytes, shape, file, parity, table, rebuilt, unmended_until }))
        };
        open().or_else(|error: io::Error| {
            if is_damage(&error) || error.kind() == ErrorKind::PermissionDenied {
                unmended_until.store(u64::MAX, Relaxed);
                return Ok(None);
            }
            or_if_gone(Err(error), None)
        })
    }

    /// Says whether it could.
    fn mend(&self, number: usize, block: &mut [u8]) -> io::Result<bool> {
        let (mut rebuilt, column) = (lock(&self.rebuilt), number % self.shape.columns);
        if let Entry::Vacant(entry) = rebuilt.entry(column) {
            entry.insert(self.rebuild(column)?);
        }
        let Column { rebuilt, has_read_errors } = &rebuilt[&column];
        let Some((_, found)) = rebuilt.iter().find(|(it, _)| *it == number) else {
            let end = ((number + 1) * self.shape.block_bytes) as u64;
            self.unmended_until.fetch_max(if *has_read_errors { end } else { 0 }, Relaxed);
            self.tell(Index::note_weak);
            return Ok(false);
        };
        block.copy_from_slice(found);
        self.tell(Index::note_flawed);
        Ok(true)
    }

    /// Unless the file has been written anew since it was opened.
    fn tell(&self, note: fn(&mut Index, SegmentId)) {
        if let Some((log, segment)) = &self.owner {
            let mut index = log.index();
            if index.get(segment.id).is_some_and(|it| it.rewrites == segment.rewrites) {
                note(&mut index, segment.id);
            }
        }
    }

    fn rebuild(&self, column: usize) -> io::Result<Column> {
        let mut has_read_errors = false;
        let mut intact_block = |file: &dyn File, number, end, checksum| {
            let (block, is_read) = self.block(file, number, end)?;
            has_read_errors |= !is_read;
            io::Result::Ok((is_read && crc32fast::hash(&block) == checksum).then_some(block))
        };
        let Shape { block_bytes, blocks, columns, checks } = self.shape;
        let (mut intact_checks, mut others, mut missing) = (Blocks::new(), Blocks::new(), Vec::new());
        for check in 0..checks {
            let number = check * columns + column;
            let block = intact_block(&*self.parity, number, u64::MAX, self.table.checks[number])?;
            intact_checks.extend(block.map(|block| (check, block)));
        }
        for (row, number) in (column..blocks).step_by(columns).enumerate() {
            let Some(checksum) = self.table.blocks[number] else { continue };
            match intact_block(&*self.file, number, self.bytes, checksum)? {
                Some(block) => others.push((row, block)),
                None if missing.len() < intact_checks.len() => missing.push(row),
                None => return Ok(Column { rebuilt: Blocks::new(), has_read_errors }),
            }
        }
        let rebuilt = rebuild(&missing, &numbered(&others), &numbered(&intact_checks));
        let rebuilt = missing.iter().map(|row| row * columns + column).zip(rebuilt.chunks(block_bytes));
        let rebuilt = rebuilt.filter(|(number, block)| self.is_intact(*number, block));
        Ok(Column { rebuilt: rebuilt.map(|(at, it)| (at, it.to_vec())).collect(), has_read_errors })
    }

    /// What follows `end` counts as zeros. Also says whether the device has read all of it.
    fn block(&self, file: &dyn File, number: usize, end: u64) -> io::Result<(Vec<u8>, bool)> {
        let (mut block, offset) = (vec![0; self.shape.block_bytes], (number * self.shape.block_bytes) as u64);
        let length = (end - offset).min(block.len() as u64) as usize;
        let read = salvage::read(file, offset, &mut block[..length])?;
        Ok((block, read.bad_until.is_none()))
    }

    fn is_intact(&self, number: usize, block: &[u8]) -> bool {
        self.table.blocks[number] == Some(crc32fast::hash(block))
    }
}

fn numbered(blocks: &Blocks) -> Vec<Numbered<'_>> {
    blocks.iter().map(|(number, block)| (*number, block.as_slice())).collect()
}

impl File for Mended {
    /// A block that cannot be rebuilt is given as it is, with any error.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let (block_bytes, bytes) = (self.shape.block_bytes, self.bytes as usize);
        let wanted = bytes.min(offset as usize)..bytes.min(offset as usize + buffer.len());
        let start = wanted.start - wanted.start % block_bytes;
        let mut blocks = vec![0; wanted.end.next_multiple_of(block_bytes) - start];
        let stored = blocks.len().min(bytes - start);
        let read = salvage::read(&*self.file, start as u64, &mut blocks[..stored])?;
        for (block, at) in blocks.chunks_mut(block_bytes).zip((start..).step_by(block_bytes)) {
            let (number, is_covered) = (at / block_bytes, self.table.blocks[at / block_bytes].is_some());
            let is_right = is_covered && (self.is_intact(number, block) || self.mend(number, block)?);
            if !is_right && read.bad_until.is_some() {
                let own = wanted.start.max(at)..wanted.end.min(at + block_bytes);
                self.file.read_at(own.start as u64, &mut block[own.start - at..own.end - at])?;
            }
        }
        buffer[..wanted.len()].copy_from_slice(&blocks[wanted.start - start..wanted.end - start]);
        Ok(wanted.len())
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.bytes)
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn sector_bytes(&self) -> usize {
        self.file.sector_bytes()
    }
}
