//! A segment as it was when its parity was made. A scanner turns to this once it meets damage, and still checks each record.

use std::collections::btree_map::{BTreeMap, Entry};
use std::io::{self, ErrorKind};
use std::sync::Mutex;

use scree_base::reed_solomon::{Numbered, rebuild};

use super::code::{Shape, Table};
use crate::lock::lock;
use crate::record::Scanner;
use crate::segment::{Segment, SegmentId};
use crate::{File, Log, is_damage, salvage};

/// Blocks by their numbers.
type Blocks = Vec<(usize, Vec<u8>)>;

pub struct Mended {
    log: Log,
    id: SegmentId,
    bytes: u64,
    shape: Shape,
    file: Box<dyn File>,
    parity: Box<dyn File>,
    table: Table,
    /// Of each column that has been tried. It has none if too many are bad.
    rebuilt: Mutex<BTreeMap<usize, Blocks>>,
}

impl Log {
    /// `file` is that segment's.
    pub(crate) fn mending_scanner(&self, file: Box<dyn File>, id: SegmentId) -> Scanner {
        let log = self.clone();
        Scanner::new(file, id.salt).or_else(move || {
            let Some(segment) = log.index().get(id).filter(|it| it.has_parity).cloned() else { return Ok(None) };
            Ok(Mended::open(&log, &segment)?.map(|mended| Box::new(mended) as _))
        })
    }
}

impl Mended {
    /// `None` if either file is gone, or the parity's table is damaged. It reads the device, which is what has to be mended.
    pub fn open(log: &Log, segment: &Segment) -> io::Result<Option<Mended>> {
        let open = || {
            let parity = log.disk().open_uncached(&segment.parity_name())?;
            let Some(table) = Table::read(&*parity, segment)? else { return Ok(None) };
            let (file, shape) = (log.disk().open_uncached(&segment.sealed_name())?, Shape::of(segment));
            let (id, bytes, rebuilt) = (segment.id, segment.bytes, Mutex::default());
            Ok(Some(Mended { log: log.clone(), id, bytes, shape, file, parity, table, rebuilt }))
        };
        let is_unusable = |error: &io::Error| {
            is_damage(error) || matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied)
        };
        open().or_else(|error| if is_unusable(&error) { Ok(None) } else { Err(error) })
    }

    /// Says whether it could.
    fn mend(&self, number: usize, block: &mut [u8]) -> io::Result<bool> {
        let (mut rebuilt, column) = (lock(&self.rebuilt), number % self.shape.columns);
        if let Entry::Vacant(entry) = rebuilt.entry(column) {
            entry.insert(self.rebuild(column)?);
        }
        let Some((_, found)) = rebuilt[&column].iter().find(|(it, _)| *it == number) else { return Ok(false) };
        block.copy_from_slice(found);
        self.log.index().note_flawed(self.id);
        Ok(true)
    }

    fn rebuild(&self, column: usize) -> io::Result<Blocks> {
        let Shape { block_bytes, blocks, columns, checks } = self.shape;
        let (mut intact_checks, mut others, mut missing) = (Blocks::new(), Blocks::new(), Vec::new());
        for check in 0..checks {
            let number = check * columns + column;
            let block = self.intact_block(&*self.parity, number, u64::MAX, self.table.checks[number])?;
            intact_checks.extend(block.map(|block| (check, block)));
        }
        for (row, number) in (column..blocks).step_by(columns).enumerate() {
            let Some(checksum) = self.table.blocks[number] else { continue };
            match self.intact_block(&*self.file, number, self.bytes, checksum)? {
                Some(block) => others.push((row, block)),
                None if missing.len() < intact_checks.len() => missing.push(row),
                None => return Ok(Blocks::new()),
            }
        }
        let rebuilt = rebuild(&missing, &numbered(&others), &numbered(&intact_checks));
        let rebuilt = missing.iter().map(|row| row * columns + column).zip(rebuilt.chunks(block_bytes));
        Ok(rebuilt.filter(|(number, block)| self.is_intact(*number, block)).map(|(at, it)| (at, it.to_vec())).collect())
    }

    /// What follows `end` counts as zeros.
    fn intact_block(&self, file: &dyn File, number: usize, end: u64, checksum: u32) -> io::Result<Option<Vec<u8>>> {
        let (mut block, offset) = (vec![0; self.shape.block_bytes], (number * self.shape.block_bytes) as u64);
        let length = (end - offset).min(block.len() as u64) as usize;
        let read = salvage::read(file, offset, &mut block[..length])?;
        Ok((read.bad_until.is_none() && crc32fast::hash(&block) == checksum).then_some(block))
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
