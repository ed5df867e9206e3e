//! What a parity file holds.
//!
//! A segment's blocks are laid out in rows, and each column is one group of a Reed-Solomon code. So a run of damage that is
//! as long as the rows of checks costs no column more than it can rebuild. Checksums tell which blocks are bad.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::reed_solomon::add_to_check;

use crate::disk::PAGE_BYTES;
use crate::segment::Segment;
use crate::{File, register};

/// Two checks to 64 blocks are 3.1%. One would not do for a page that straddles two blocks of a short file.
const ROWS_MAX: usize = 64;
const CHECKS_MAX: usize = 2;
/// Of a segment: the run of damage that its parity mends, wherever that begins.
const RUN_PERCENT: usize = 3;

#[derive(Clone, Copy, PartialEq)]
pub struct Shape {
    pub block_bytes: usize,
    pub blocks: usize,
    pub columns: usize,
    pub checks: usize,
}

impl Shape {
    /// That of new parity. A run that begins within a block touches one more, so a short file may need a column more.
    pub fn of(segment: &Segment) -> Shape {
        let narrowest = Shape::narrowest(segment);
        let touched = (segment.bytes as usize / 100 * RUN_PERCENT + RUN_PERCENT).div_ceil(PAGE_BYTES) + 1;
        Shape { columns: narrowest.columns.max(touched.div_ceil(CHECKS_MAX)), ..narrowest }
    }

    /// That of all parity of format 6.
    fn narrowest(segment: &Segment) -> Shape {
        let block_bytes = (segment.bytes as usize).clamp(1, PAGE_BYTES);
        let blocks = (segment.bytes as usize).div_ceil(block_bytes);
        Shape { block_bytes, blocks, columns: blocks.div_ceil(ROWS_MAX), checks: blocks.min(CHECKS_MAX) }
    }

    /// The rows of checks open the file.
    pub fn check_bytes(self) -> usize {
        self.checks * self.columns * self.block_bytes
    }

    /// The most that the file can have.
    pub fn file_bytes(self) -> u64 {
        (self.check_bytes() + 5 * self.blocks + 4 * self.checks * self.columns + 64) as u64
    }
}

/// Ends the file, in a register's frame.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Table {
    /// The segment's first position, length and salt.
    segment: [u64; 3],
    /// `None` for a block that was not wholly made of intact entries. That counts as zeros, and is never rebuilt.
    pub blocks: Vec<Option<u32>>,
    pub checks: Vec<u32>,
}

impl Table {
    /// `None` if it is damaged, or of another segment. The number of its checks says which shape the file has.
    pub fn read(file: &dyn File, segment: &Segment) -> io::Result<Option<(Shape, Table)>> {
        let mut outcome = Ok(None);
        for shape in [Shape::of(segment), Shape::narrowest(segment)] {
            match Table::read_as(file, segment, shape) {
                Ok(Some(table)) => return Ok(Some((shape, table))),
                Ok(None) => {}
                Err(error) => outcome = outcome.and(Err(error)),
            }
        }
        outcome
    }

    /// The first position does not count, since the end of a file can be set aside under another.
    fn read_as(file: &dyn File, segment: &Segment, shape: Shape) -> io::Result<Option<Table>> {
        let start = shape.check_bytes() as u64;
        let mut frame = vec![0; file.size()?.min(shape.file_bytes()).saturating_sub(start) as usize];
        file.read_at(start, &mut frame)?;
        let table = register::decode(&frame).and_then(|bytes| scree_base::decode::<Table>(bytes).ok());
        let lengths = (shape.blocks, shape.checks * shape.columns);
        Ok(table
            .filter(|it| it.segment[1..] == identity(segment)[1..] && (it.blocks.len(), it.checks.len()) == lengths))
    }
}

fn identity(segment: &Segment) -> [u64; 3] {
    [segment.id.first, segment.bytes, segment.id.salt]
}

/// Is given in order the parts of a segment that are to be covered.
pub struct Encoder {
    shape: Shape,
    table: Table,
    checks: Vec<u8>,
    /// The end of the last entry.
    offset: usize,
    /// The part of that block which precedes `offset`, unless some of it is missing.
    partial: Vec<u8>,
}

impl Encoder {
    pub fn new(segment: &Segment) -> Encoder {
        let shape = Shape::of(segment);
        let table = Table { segment: identity(segment), blocks: vec![None; shape.blocks], checks: Vec::new() };
        Encoder { shape, table, checks: vec![0; shape.check_bytes()], offset: 0, partial: Vec::new() }
    }

    pub fn add(&mut self, offset: u64, mut bytes: &[u8]) {
        if std::mem::replace(&mut self.offset, offset as usize) != self.offset {
            self.partial.clear();
        }
        let block_bytes = self.shape.block_bytes;
        while !bytes.is_empty() {
            let (number, filled) = (self.offset / block_bytes, self.offset % block_bytes);
            let part = bytes.split_off(..bytes.len().min(block_bytes - filled)).expect("it is no longer");
            self.offset += part.len();
            if part.len() == block_bytes {
                self.add_block(number, part);
            } else if self.partial.len() == filled {
                self.partial.extend_from_slice(part);
                if self.partial.len() == block_bytes || self.offset as u64 == self.table.segment[1] {
                    let mut block = std::mem::take(&mut self.partial);
                    block.resize(block_bytes, 0);
                    self.add_block(number, &block);
                    block.clear();
                    self.partial = block;
                }
            }
        }
    }

    /// The content of the file. `None` if it would cover nothing.
    pub fn finish(mut self) -> Option<Vec<u8>> {
        self.table.blocks.iter().find(|checksum| checksum.is_some())?;
        self.table.checks = self.checks.chunks(self.shape.block_bytes).map(crc32fast::hash).collect();
        self.checks.extend(register::encode(&scree_base::encode(&self.table)));
        Some(self.checks)
    }

    fn add_block(&mut self, number: usize, block: &[u8]) {
        let Shape { block_bytes, columns, .. } = self.shape;
        self.table.blocks[number] = Some(crc32fast::hash(block));
        for (check, row) in self.checks.chunks_mut(columns * block_bytes).enumerate() {
            add_to_check(check, (number / columns, block), &mut row[number % columns * block_bytes..][..block_bytes]);
        }
    }
}
