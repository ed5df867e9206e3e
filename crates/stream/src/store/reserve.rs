//! Room that is set aside for the small files, and for backfills that a named reader waits for.
//!
//! Only pruning cures a full disk. That waits for an agreement, a checkpoint and the low watermarks, and each has to be
//! written. It also waits for named readers, and so for each hole that is ahead of one. In a group it waits for a
//! leader, and so for the batches that an earlier one has left uncommitted.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use scree_log::{AtFloor, Disk, is_full};

use super::anchor::is_of_anchor;
use super::{OpenError, lock};
use crate::limits::{BACKFILL_ROOM_BYTES_MAX, BACKFILL_ROOM_SEGMENTS, BATCH_ROOM_BYTES_MAX, RESERVE_BYTES_MAX};
use crate::{Digest, Role, Settings};

/// The name of its file.
pub const RESERVE: &str = "reserve";

pub struct Reserve {
    disk: Mutex<Arc<dyn Disk>>,
    /// For the small files, and beyond that for backfills.
    bytes: u64,
    room_bytes: u64,
    /// A member's, between those two.
    batch_bytes: u64,
    is_short: AtomicBool,
    was_full: AtomicBool,
    was_folder_full: AtomicBool,
}

/// What writes have met since the last tending.
#[derive(Clone, Copy)]
pub struct Fullness {
    /// One has found no room, be it at a floor or in the anchor.
    pub has_refused: bool,
    /// The data folder's own disk has had none, if only for the reserve.
    pub is_folder_full: bool,
}

impl Fullness {
    /// Nothing less lets pruning take more than it would otherwise.
    pub fn is_log_full(self) -> bool {
        self.has_refused && self.is_folder_full
    }
}

impl Reserve {
    pub fn open(disk: Arc<dyn Disk>, role: Role, settings: &Settings) -> Reserve {
        Reserve::with_batch_room(disk, role, settings, 0)
    }

    pub fn of_member(disk: Arc<dyn Disk>, role: Role, settings: &Settings) -> Reserve {
        Reserve::with_batch_room(disk, role, settings, settings.segment_bytes.min(BATCH_ROOM_BYTES_MAX))
    }

    /// A start writes each register again, which takes room where no file is changed in place. If it finds the disk full,
    /// it is made once more without the reserve, and then takes back what is left. The first may have stored a salt, so
    /// the second gets another seed.
    pub fn lend_to_start<T>(
        disk: &dyn Disk,
        seed: [u8; 32],
        mut start: impl FnMut([u8; 32]) -> Result<T, OpenError>,
    ) -> Result<T, OpenError> {
        match start(seed) {
            Err(error) if error.is_full() && release(disk, |_| 0).is_ok() => start(Digest::of(&seed).0),
            started => started,
        }
    }

    /// Takes what room there is, or gives up that for backfills. Nothing depends on the file, so no failure counts.
    pub fn replenish(&self, with_room: bool) {
        let disk = lock(&self.disk);
        self.fill(&**disk, self.bytes + self.batch_bytes + if with_room { self.room_bytes } else { 0 });
    }

    pub fn disk(&self) -> Arc<dyn Disk> {
        lock(&self.disk).clone()
    }

    pub fn lacks_room(&self) -> bool {
        self.room_bytes > 0 && self.is_short.load(Ordering::Relaxed)
    }

    pub fn note_failure(&self, error: &io::Error) {
        self.was_full.fetch_or(is_full(error), Ordering::Relaxed);
        let is_of_folder = !is_of_anchor(error) && !AtFloor::is_cause_of(error);
        self.was_folder_full.fetch_or(is_full(error) && is_of_folder, Ordering::Relaxed);
    }

    pub fn take_fullness(&self) -> Fullness {
        let [has_refused, is_folder_full] =
            [&self.was_full, &self.was_folder_full].map(|flag| flag.swap(false, Ordering::Relaxed));
        Fullness { has_refused, is_folder_full }
    }

    /// Tries again with the reserve if the disk is full. What is left is taken back at once, or the log would have it.
    pub fn spend_on(&self, write: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        self.spend(|size| size.saturating_sub(self.bytes), write)
    }

    /// The same, with half of the room for backfills. The rest may have to be lent to a commit.
    pub fn spend_room_on<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let kept = |size: u64| size.min(self.bytes + self.batch_bytes + self.room_bytes / 2);
        if self.room_bytes == 0 { write() } else { self.spend(kept, write) }
    }

    /// The same, with all that is not for the small files.
    pub fn spend_batch_room_on(&self, write: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        self.spend(|size| size.min(self.bytes), write)
    }

    fn with_batch_room(disk: Arc<dyn Disk>, role: Role, settings: &Settings, batch_bytes: u64) -> Reserve {
        let waits = role == Role::Receiver && !settings.readers.is_empty() && !settings.drop_unconfirmed;
        let room_bytes = settings.segment_bytes.saturating_mul(BACKFILL_ROOM_SEGMENTS).min(BACKFILL_ROOM_BYTES_MAX);
        let bytes = settings.segment_bytes.min(RESERVE_BYTES_MAX);
        // The manual asks for the window and four files beyond `keep_bytes`, and the log itself takes two of those.
        let margin = settings.window_bytes.saturating_add(2 * settings.segment_bytes) - bytes - batch_bytes;
        let room_bytes = if waits { room_bytes.min(margin) } else { 0 };
        // A restore may have left a file without room behind it, or one that is somebody else's.
        if rewrite(&*disk, bytes + batch_bytes + room_bytes).is_err() {
            disk.remove(RESERVE).and_then(|()| disk.sync()).ok();
        }
        let reserve = Reserve {
            disk: disk.into(),
            bytes,
            room_bytes,
            batch_bytes,
            is_short: false.into(),
            was_full: false.into(),
            was_folder_full: false.into(),
        };
        reserve.replenish(true);
        reserve
    }

    fn spend<T>(&self, kept: impl FnOnce(u64) -> u64, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        write().or_else(|error| {
            self.note_failure(&error);
            let disk = lock(&self.disk);
            let Some(Ok(size)) = is_full(&error).then(|| release(&**disk, kept)) else { return Err(error) };
            let outcome = write();
            self.fill(&**disk, size.max(self.bytes));
            outcome
        })
    }

    fn fill(&self, disk: &dyn Disk, bytes: u64) {
        let resize = || {
            let file = disk.create(RESERVE)?;
            match file.size()? {
                size if size < bytes => file.write_at(size, &vec![0; (bytes - size) as usize]),
                size if size > bytes => release(disk, |_| bytes).map(drop),
                _ => Ok(()),
            }
        };
        let refusal = resize().err().filter(is_full);
        self.was_folder_full.fetch_or(refusal.as_ref().is_some_and(|it| !AtFloor::is_cause_of(it)), Ordering::Relaxed);
        let is_short = refusal.is_some() || bytes < self.bytes + self.batch_bytes + self.room_bytes;
        self.is_short.store(is_short, Ordering::Relaxed);
    }
}

fn rewrite(disk: &dyn Disk, bytes_max: u64) -> io::Result<()> {
    let file = disk.open(RESERVE)?;
    file.write_at(0, &vec![0; file.size()?.min(bytes_max) as usize])
}

/// Gives its size before. Some file systems give the room back only at the sync.
fn release(disk: &dyn Disk, kept: impl FnOnce(u64) -> u64) -> io::Result<u64> {
    let file = disk.open(RESERVE)?;
    let size = file.size()?;
    let kept = kept(size);
    match file.truncate(kept).and_then(|()| file.sync()) {
        // A full btrfs may have no room to shorten a file, but can still remove it.
        Err(error) if is_full(&error) => {
            drop(file);
            disk.remove(RESERVE).and_then(|()| disk.sync())?;
            if kept > 0 {
                disk.create(RESERVE).and_then(|file| file.write_at(0, &vec![0; kept as usize])).ok();
            }
            Ok(size)
        }
        outcome => outcome.map(|()| size),
    }
}

#[cfg(test)]
mod tests {
    use scree_log::SimDisk;

    use super::*;

    #[test]
    fn neither_a_floor_nor_a_full_anchor_is_a_full_log() {
        let reserve = Reserve::open(Arc::new(SimDisk::default()), Role::Sender, &Settings::default());
        let full = || io::Error::from(io::ErrorKind::StorageFull);
        for (error, is_log_full) in
            [(AtFloor.into(), false), (super::super::anchor::of_anchor(full()), false), (full(), true)]
        {
            reserve.note_failure(&error);
            let fullness = reserve.take_fullness();
            assert!(fullness.has_refused && [fullness.is_folder_full, fullness.is_log_full()] == [is_log_full; 2]);
        }
    }

    #[test]
    fn a_start_that_borrows_the_reserve_has_a_seed_of_its_own() {
        let (disk, mut seeds) = (SimDisk::default(), Vec::new());
        Reserve::open(Arc::new(disk.clone()), Role::Sender, &Settings::default());
        disk.set_capacity(Some(disk.used_bytes()));
        let start = |seed: [u8; 32]| {
            seeds.push(seed);
            Ok(disk.create("register")?.write_at(0, &seed)?)
        };
        Reserve::lend_to_start(&disk, [1; 32], start).unwrap();
        assert!(matches!(seeds[..], [first, second] if first != second));
    }
}
