//! Files made ready ahead of need.
//!
//! A sync of blocks that were written before touches no metadata, so it never waits for the file system's journal.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::lock::lock;
use crate::segment::open_name;
use crate::{Disk, File, Origin, Writer, salvage};

/// Zeros go out in slices, so that a commit never queues behind more than this.
const SLICE_BYTES: usize = 256 << 10;
/// A spare has room for this many times what the last segment took, or for this share of a full one if that is more.
const GROWTH: u64 = 16;
static ZEROS: [u8; SLICE_BYTES] = [0; SLICE_BYTES];

/// A file without records, whose name is on disk for good.
pub(crate) struct Blank {
    pub file: Box<dyn File>,
    pub salt: u64,
    pub zeroed_bytes: u64,
}

impl Blank {
    /// Its name was deleted or given to another file, so the next start would find nothing of it.
    pub fn is_nameless(&self, disk: &dyn Disk) -> bool {
        let is_another =
            disk.open_to_read(&open_name(self.salt)).and_then(|named| Ok(named.identity()? != self.file.identity()?));
        is_another.unwrap_or_else(|error| error.kind() == ErrorKind::NotFound)
    }

    /// Puts the content back under its name, if that is needed.
    pub fn keep_named(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.is_nameless(disk) {
            salvage::copy_to(&*self.file, disk, &open_name(self.salt))?;
            self.file = disk.open(&open_name(self.salt))?;
        }
        Ok(())
    }
}

pub(crate) struct Spares {
    disk: Arc<dyn Disk>,
    pub segment_bytes: u64,
    /// A stream that fills few of its segments would otherwise write little but zeros.
    spare_bytes: AtomicU64,
    origin: Origin,
    next_salt: AtomicU64,
    unfinished: Mutex<Option<Blank>>,
    ready: Mutex<Option<Blank>>,
}

impl Spares {
    pub fn new(disk: Arc<dyn Disk>, segment_bytes: u64, seed: [u8; 32], origin: Origin) -> Spares {
        let writer = ChaCha8Rng::from_seed(seed).random();
        Spares {
            disk,
            segment_bytes,
            spare_bytes: spare_bytes(segment_bytes, 0).into(),
            origin,
            next_salt: AtomicU64::new(first_salt(writer, origin)),
            unfinished: Mutex::default(),
            ready: Mutex::default(),
        }
    }

    pub fn writer(&self) -> Writer {
        (self.next_salt.load(Ordering::Relaxed) >> Writer::BITS) as Writer
    }

    /// A spare has its writer in its name, and so is dropped.
    pub fn change_writer(&self) {
        let mut unfinished = lock(&self.unfinished);
        self.next_salt.store(first_salt(self.writer().wrapping_add(1), self.origin), Ordering::Relaxed);
        let ready = lock(&self.ready).take();
        unfinished.take().into_iter().chain(ready).for_each(|blank| self.discard(blank.salt));
    }

    /// A segment has ended with so many bytes.
    pub fn note_used(&self, bytes: u64) {
        self.spare_bytes.store(spare_bytes(self.segment_bytes, bytes), Ordering::Relaxed);
    }

    pub fn is_ready(&self) -> bool {
        lock(&self.ready).is_some()
    }

    pub fn take(&self) -> Option<Blank> {
        let spare = lock(&self.ready).take();
        spare.filter(|spare| !spare.is_nameless(&*self.disk))
    }

    /// Drops the spare, if it is this one.
    pub fn reject(&self, salt: u64) {
        if [&self.unfinished, &self.ready].iter().any(|spare| lock(spare).take_if(|blank| blank.salt == salt).is_some())
        {
            self.discard(salt);
        }
    }

    /// A file that grows as it is written.
    pub fn create(&self) -> io::Result<Blank> {
        let salt = self.next_salt.fetch_add(1, Ordering::Relaxed);
        let file = self.disk.create(&open_name(salt))?;
        // So that a file without a byte is one that somebody has emptied.
        file.truncate(1).and_then(|()| self.disk.sync()).inspect_err(|_| self.discard(salt))?;
        Ok(Blank { file, salt, zeroed_bytes: 0 })
    }

    /// Zeroes one slice, and says whether more are to come.
    pub fn prepare(&self) -> io::Result<bool> {
        let mut unfinished = lock(&self.unfinished);
        if lock(&self.ready).is_some() {
            return Ok(false);
        }
        let mut blank = unfinished.take().map_or_else(|| self.create(), Ok)?;
        // On a full disk the room is better given back.
        self.zero_slice(&mut blank).inspect_err(|_| self.discard(blank.salt))?;
        if blank.zeroed_bytes < self.spare_bytes.load(Ordering::Relaxed) {
            *unfinished = Some(blank);
        } else {
            *lock(&self.ready) = Some(blank);
        }
        Ok(unfinished.is_some())
    }

    fn zero_slice(&self, blank: &mut Blank) -> io::Result<()> {
        let bytes = (self.segment_bytes - blank.zeroed_bytes).min(SLICE_BYTES as u64);
        blank.file.write_at(blank.zeroed_bytes, &ZEROS[..bytes as usize])?;
        blank.zeroed_bytes += bytes;
        blank.file.sync()
    }

    /// If this fails too, the next start removes the file.
    fn discard(&self, salt: u64) {
        let _ = self.disk.remove(&open_name(salt));
    }
}

fn spare_bytes(segment_bytes: u64, used_bytes: u64) -> u64 {
    used_bytes.saturating_mul(GROWTH).max(segment_bytes / GROWTH).max(SLICE_BYTES as u64).min(segment_bytes)
}

fn first_salt(writer: Writer, origin: Origin) -> u64 {
    u64::from(writer) << Writer::BITS | u64::from(origin.first_serial(writer))
}
