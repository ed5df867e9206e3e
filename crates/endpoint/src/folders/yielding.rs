//! A folder that keeps to a floor. Only the log's files, its reserve and the ring are held back, since pruning needs the
//! small ones.

use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use scree_log::{AtFloor, Disk, File, LooseFile, Ring, Syncing};
use scree_stream::RESERVE;

pub struct Yielding {
    real: Arc<dyn Disk>,
    /// How much of the volume is to stay free. It may block on that volume.
    floor_bytes: Box<dyn Fn() -> u64 + Send + Sync>,
    loan: Mutex<Loan>,
}

/// What the reserve gives up is the stream's own, however far others have taken the volume below the floor.
#[derive(Default)]
struct Loan {
    bytes: u64,
    /// By the log, until it has been pruned by as much.
    used_bytes: u64,
}

struct Guarded<T> {
    real: T,
    folder: Arc<Yielding>,
    is_reserve: bool,
}

impl Yielding {
    pub fn guard(real: Arc<dyn Disk>, floor_bytes: impl Fn() -> u64 + Send + Sync + 'static) -> Arc<dyn Disk> {
        let folder =
            Arc::new(Yielding { real: real.clone(), floor_bytes: Box::new(floor_bytes), loan: Mutex::default() });
        Arc::new(Guarded { real, folder, is_reserve: false })
    }

    /// Gives how much of `growth` may be written, and why no more.
    fn admit(&self, growth: u64) -> Option<(u64, io::Error)> {
        let (free, floor) = (self.real.free_bytes()?, (self.floor_bytes)());
        let lent = self.loan().left().min(free);
        let room = free.saturating_sub(floor).max(lent);
        let cause = || if free < growth { ErrorKind::StorageFull.into() } else { AtFloor.into() };
        (floor > 0 && room < growth).then(|| (room, cause()))
    }

    fn note_resized(&self, is_reserve: bool, before: u64, after: u64) {
        let mut loan = self.loan();
        match is_reserve {
            true => loan.bytes = (loan.bytes + before).saturating_sub(after),
            false => loan.used_bytes = (loan.used_bytes + after).saturating_sub(before),
        }
        loan.used_bytes = loan.used_bytes.min(loan.bytes);
    }

    fn loan(&self) -> MutexGuard<'_, Loan> {
        self.loan.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Loan {
    fn left(&self) -> u64 {
        self.bytes - self.used_bytes
    }
}

fn is_held_back(name: &str) -> bool {
    [RESERVE, Ring::NAME].contains(&name) || LooseFile::from_name(name).is_some()
}

impl Guarded<Arc<dyn Disk>> {
    fn guard(&self, name: &str, real: Box<dyn File>) -> Box<dyn File> {
        let (folder, is_reserve) = (self.folder.clone(), name == RESERVE);
        if is_held_back(name) { Box::new(Guarded { real, folder, is_reserve }) } else { real }
    }
}

impl Disk for Guarded<Arc<dyn Disk>> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.real.list()
    }

    fn list_unsealed(&self) -> io::Result<Vec<String>> {
        self.real.list_unsealed()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.guard(name, self.real.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.guard(name, self.real.open(name)?))
    }

    fn open_to_read(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.real.open_to_read(name)
    }

    fn open_uncached(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.real.open_uncached(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.real.rename(from, to)
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.real.link(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let counts = is_held_back(name) && (name == RESERVE || self.folder.loan().used_bytes > 0);
        let bytes = counts.then(|| self.real.open_to_read(name).and_then(|file| file.size()).ok()).flatten();
        self.real.remove(name).map(|()| self.folder.note_resized(name == RESERVE, bytes.unwrap_or(0), 0))
    }

    fn sync(&self) -> io::Result<()> {
        self.real.sync()
    }

    fn evict(&self, name: &str) {
        self.real.evict(name);
    }

    fn free_bytes(&self) -> Option<u64> {
        self.real.free_bytes()
    }

    fn room_bytes(&self) -> Option<u64> {
        Some(self.free_bytes()?.saturating_sub((self.folder.floor_bytes)()))
    }
}

impl File for Guarded<Box<dyn File>> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.real.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let size = self.real.size()?;
        let growth = (offset + bytes.len() as u64).saturating_sub(size);
        if growth == 0 {
            return self.real.write_at(offset, bytes);
        }
        let (admitted, outcome) = match self.folder.admit(growth) {
            None => (bytes, Ok(())),
            // It takes back whatever it can get.
            Some((room, cause)) if self.is_reserve && offset == size => (&bytes[..room as usize], Err(cause)),
            Some((_, cause)) => return Err(cause),
        };
        self.real.write_at(offset, admitted)?;
        self.folder.note_resized(self.is_reserve, size, offset + admitted.len() as u64);
        outcome
    }

    fn size(&self) -> io::Result<u64> {
        self.real.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let before = self.real.size()?;
        self.real.truncate(size).map(|()| self.folder.note_resized(self.is_reserve, before, size))
    }

    fn sync(&self) -> io::Result<()> {
        self.real.sync()
    }

    fn begin_sync(&self) -> io::Result<Syncing> {
        self.real.begin_sync()
    }

    fn identity(&self) -> io::Result<u64> {
        self.real.identity()
    }

    fn sector_bytes(&self) -> usize {
        self.real.sector_bytes()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use scree_log::{SimDisk, is_full};

    use super::*;

    const OPEN: &str = "0000000000000007.open";
    const KB: u64 = 1 << 10;

    /// Of 1,000 KB, with a floor that can be moved.
    fn folder() -> (Arc<dyn Disk>, Arc<AtomicU64>) {
        let (disk, floor) = (SimDisk::default(), Arc::new(AtomicU64::new(0)));
        disk.set_capacity(Some(1000 * KB));
        let shared = floor.clone();
        (Yielding::guard(Arc::new(disk), move || shared.load(Relaxed)), floor)
    }

    fn grow(disk: &dyn Disk, name: &str, bytes: u64) -> io::Result<()> {
        let file = disk.create(name)?;
        file.write_at(file.size()?, &vec![1; bytes as usize])
    }

    #[test]
    fn a_floor_refuses_the_log_and_the_ring_and_does_not_pass_for_a_full_disk() {
        let (disk, floor) = folder();
        floor.store(900 * KB, Relaxed);
        for name in [OPEN, Ring::NAME] {
            assert!(grow(&*disk, name, 200 * KB).is_err_and(|it| is_full(&it) && AtFloor::is_cause_of(&it)));
        }
        assert_eq!((disk.free_bytes(), disk.room_bytes()), (Some(1000 * KB), Some(100 * KB)));
        grow(&*disk, "checkpoint.0", 900 * KB).unwrap();
        assert!(grow(&*disk, OPEN, 200 * KB).is_err_and(|it| is_full(&it) && !AtFloor::is_cause_of(&it)));
    }

    #[test]
    fn what_the_reserve_gives_up_can_be_used_below_the_floor_but_only_once() {
        let (disk, floor) = folder();
        grow(&*disk, RESERVE, 100 * KB).unwrap();
        floor.store(5000 * KB, Relaxed);
        let reserve = disk.open(RESERVE).unwrap();
        for is_first in [true, false] {
            reserve.truncate(0).unwrap();
            assert_eq!(grow(&*disk, OPEN, 60 * KB).is_ok(), is_first);
            assert!(grow(&*disk, RESERVE, 100 * KB).is_err() && reserve.size().unwrap() == 40 * KB);
        }
        disk.remove(OPEN).and_then(|()| grow(&*disk, RESERVE, 60 * KB)).unwrap();
    }

    #[test]
    fn a_volume_without_a_size_has_no_floor() {
        grow(&*Yielding::guard(Arc::new(SimDisk::default()), || 1), OPEN, KB).unwrap();
    }
}
