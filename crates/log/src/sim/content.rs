//! One simulated file: what a reader sees, and what would survive a power cut.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use rand::Rng;
use rustix::io::Errno;

/// Far smaller than a real sector, so that small records get torn too.
pub const SECTOR_BYTES: usize = 32;

#[derive(Default)]
pub(super) struct Content {
    cached: Vec<u8>,
    durable: Vec<u8>,
    dirty: Vec<Range<usize>>,
    /// Sectors that the device cannot read until they are written whole.
    bad: BTreeSet<usize>,
    /// The page cache still has what those held.
    hides_bad: bool,
}

impl Content {
    pub fn copy(&self) -> Content {
        let (cached, bad) = (self.cached.clone(), self.bad.clone());
        Content { durable: cached.clone(), cached, dirty: Vec::new(), bad, hides_bad: false }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.cached
    }

    pub fn size(&self) -> u64 {
        self.cached.len() as u64
    }

    pub fn read(&self, offset: usize, buffer: &mut [u8], uses_cache: bool) -> io::Result<usize> {
        let rest = self.cached.get(offset..).unwrap_or_default();
        let length = rest.len().min(buffer.len());
        if length > 0 && !(uses_cache && self.hides_bad) && self.bad.range(sectors(offset, length)).next().is_some() {
            return Err(Errno::IO.into());
        }
        buffer[..length].copy_from_slice(&rest[..length]);
        Ok(length)
    }

    pub fn write(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        let range = offset..offset + bytes.len();
        // The rest of a sector that is written in part has to be read first.
        let is_partial = |&sector: &usize| {
            sector * SECTOR_BYTES < range.start || range.end < self.cached.len().min((sector + 1) * SECTOR_BYTES)
        };
        if !self.hides_bad && self.bad.range(sectors(offset, bytes.len())).any(is_partial) {
            return Err(Errno::IO.into());
        }
        self.bad.retain(|sector| !sectors(offset, bytes.len()).contains(sector));
        self.cached.resize(self.cached.len().max(range.end), 0);
        self.cached[range.clone()].copy_from_slice(bytes);
        self.dirty.push(range);
        Ok(())
    }

    pub fn truncate(&mut self, size: usize) {
        self.cached.resize(size, 0);
        self.bad.retain(|sector| sector * SECTOR_BYTES < size);
    }

    pub fn sync(&mut self) {
        self.durable.resize(self.cached.len(), 0);
        std::mem::take(&mut self.dirty).into_iter().for_each(|range| self.write_out(range));
    }

    pub fn forget_writes(&mut self) {
        self.dirty.clear();
    }

    /// The size and each unsynced sector reach the disk or not, in no order.
    pub fn cut_power(&mut self, rng: &mut impl Rng) {
        if rng.random() {
            self.durable.resize(self.cached.len(), 0);
        }
        let survival = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        for range in std::mem::take(&mut self.dirty) {
            for start in range.clone().step_by(SECTOR_BYTES).filter(|_| rng.random_bool(survival)) {
                self.write_out(start..range.end.min(start + SECTOR_BYTES));
            }
        }
        self.cached.clone_from(&self.durable);
        self.truncate(self.cached.len());
        self.evict();
    }

    pub fn spoil(&mut self, offset: usize) {
        self.bad.insert(offset / SECTOR_BYTES);
        self.hides_bad = true;
    }

    pub fn heal(&mut self) {
        self.bad.clear();
    }

    pub fn evict(&mut self) {
        self.hides_bad = false;
    }

    pub fn flip_bit(&mut self, bit: u64) {
        for copy in [&mut self.cached, &mut self.durable] {
            if let Some(byte) = copy.get_mut((bit / 8) as usize) {
                *byte ^= 1 << (bit % 8);
            }
        }
    }

    fn write_out(&mut self, range: Range<usize>) {
        let end = range.end.min(self.cached.len()).min(self.durable.len());
        let range = range.start.min(end)..end;
        self.durable[range.clone()].copy_from_slice(&self.cached[range]);
    }
}

fn sectors(offset: usize, bytes: usize) -> Range<usize> {
    offset / SECTOR_BYTES..(offset + bytes).div_ceil(SECTOR_BYTES)
}
