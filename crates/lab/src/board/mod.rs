//! Memory that the injector shares with one node: faults go in, counts come out.
//!
//! A node looks at its board whenever it is about to act, so a fault is in force as soon as it is written, even for
//! a node that is paused or dead. The board outlives the node's process, and with it the counts.

mod cell;
mod condition;

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};
use scree_faults::Corruption;

use cell::{CELL_WORDS, Cell};
pub use condition::{Allegiance, Condition};

/// In words. The gauges take the room of one cell.
const GAUGES_START: usize = 0;
const ORDERS_START: usize = CELL_WORDS;
const LINKS_START: usize = 2 * CELL_WORDS;

pub struct Board {
    file: File,
    map: MmapRaw,
}

#[derive(Clone, Copy)]
pub enum Gauge {
    /// Zero while the node is down.
    Pid,
    /// How many of the node's starts got as far as listening.
    Starts,
    /// How often the node or a neighbour has changed sides.
    Defections,
    BytesOut,
    PayloadBytesOut,
    /// What the emulation itself wrote to the sockets.
    StampBytesOut,
}

impl Board {
    /// The memory has no name in any folder, so it ends with the last process that uses it.
    pub fn create(links: usize) -> io::Result<Board> {
        let file = File::from(memfd_create("scree-board", MemfdFlags::CLOEXEC)?);
        file.set_len(((LINKS_START + links * CELL_WORDS) * size_of::<AtomicU64>()) as u64)?;
        Ok(Board { map: MmapRaw::map_raw(&file)?, file })
    }

    /// Where another process can [`Board::open`] it.
    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd()).into()
    }

    pub fn open(path: &Path) -> io::Result<Board> {
        let file = File::options().read(true).write(true).open(path)?;
        Ok(Board { map: MmapRaw::map_raw(&file)?, file })
    }

    pub fn get(&self, gauge: Gauge) -> u64 {
        self.gauge(gauge).load(Acquire)
    }

    pub fn set(&self, gauge: Gauge, value: u64) {
        self.gauge(gauge).store(value, Release);
    }

    pub fn add(&self, gauge: Gauge, amount: u64) {
        self.gauge(gauge).fetch_add(amount, Release);
    }

    /// What the adversary wants of this relay, if it holds it.
    pub fn orders(&self) -> Cell<'_, Option<Corruption>> {
        Cell::new(&self.words()[ORDERS_START..])
    }

    /// `rank` is the neighbour's place among the node's neighbours, in order of name.
    pub fn link(&self, rank: usize) -> Cell<'_, Condition> {
        Cell::new(&self.words()[LINKS_START + rank * CELL_WORDS..])
    }

    fn gauge(&self, gauge: Gauge) -> &AtomicU64 {
        &self.words()[GAUGES_START + gauge as usize]
    }

    #[expect(unsafe_code, reason = "shared memory has no safe interface")]
    fn words(&self) -> &[AtomicU64] {
        // SAFETY: the mapping starts on a page, lives as long as `self`, and its file never shrinks. Every process
        // reaches it through this function alone, so all access is atomic.
        unsafe { std::slice::from_raw_parts(self.map.as_ptr().cast(), self.map.len() / size_of::<AtomicU64>()) }
    }
}
