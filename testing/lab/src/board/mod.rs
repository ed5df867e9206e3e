//! Memory that the injector shares with one node: faults go in, counts come out.
//!
//! A node looks at its board whenever it is about to act, so a fault is in force as soon as it is written, even for
//! a node that is paused or dead. The board outlives the node's process, and with it the counts.

mod cell;
mod condition;
mod memory;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use scree_faults::Corruption;

use cell::{CELL_WORDS, Cell};
pub use condition::Condition;
pub use memory::Memory;

/// In words. The gauges take the room of one cell.
const GAUGES_START: usize = 0;
const ORDERS_START: usize = CELL_WORDS;
const LINKS_START: usize = 2 * CELL_WORDS;

pub struct Board(Memory);

#[derive(Clone, Copy)]
pub enum Gauge {
    /// Zero while the node is down.
    Pid,
    /// How many of the node's starts got as far as listening.
    Starts,
    BytesOut,
    PayloadBytesOut,
    /// What the emulation itself wrote to the sockets.
    StampBytesOut,
    /// 1 while a member is to hear nothing of its peers, nor they of it.
    Isolated,
    /// The least that a sync is to take.
    SyncMs,
    /// Lost, held back or altered on purpose.
    PacketsHarmed,
}

impl Board {
    pub fn create(links: usize) -> io::Result<Board> {
        Memory::create(LINKS_START + links * CELL_WORDS).map(Board)
    }

    /// Where another process can [`Board::open`] it.
    pub fn path(&self) -> PathBuf {
        self.0.path()
    }

    pub fn open(path: &Path) -> io::Result<Board> {
        Memory::open(path).map(Board)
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

    fn words(&self) -> &[AtomicU64] {
        self.0.as_ref()
    }
}
