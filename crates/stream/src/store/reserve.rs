//! Room that is set aside for the small files.
//!
//! Only pruning cures a full disk. That waits for an agreement, a checkpoint and the floors, and each has to be written.

use std::io;
use std::sync::{Arc, Mutex};

use scree_log::{Disk, is_full};

use super::lock;
use crate::limits::RESERVE_BYTES_MAX;

const NAME: &str = "reserve";

pub struct Reserve {
    disk: Mutex<Arc<dyn Disk>>,
    bytes: u64,
}

impl Reserve {
    pub fn open(disk: Arc<dyn Disk>, segment_bytes: u64) -> Reserve {
        let reserve = Reserve { disk: disk.into(), bytes: segment_bytes.min(RESERVE_BYTES_MAX) };
        reserve.replenish();
        reserve
    }

    /// Takes what room there is. Nothing depends on the file, so no failure counts.
    pub fn replenish(&self) {
        self.fill(&**lock(&self.disk)).ok();
    }

    /// Tries again with the reserve if the disk is full. What is left is taken back at once, or the log would have it.
    pub fn spend_on(&self, mut write: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        write().or_else(|error| {
            let disk = lock(&self.disk);
            if !is_full(&error) || release(&**disk).is_err() {
                return Err(error);
            }
            let outcome = write();
            self.fill(&**disk).ok();
            outcome
        })
    }

    fn fill(&self, disk: &dyn Disk) -> io::Result<()> {
        let file = disk.create(NAME)?;
        let size = file.size()?;
        if size < self.bytes { file.write_at(size, &vec![0; (self.bytes - size) as usize]) } else { Ok(()) }
    }
}

/// Some file systems give the room back only at the sync.
fn release(disk: &dyn Disk) -> io::Result<()> {
    let file = disk.open(NAME)?;
    file.truncate(0).and_then(|()| file.sync())
}
