//! A disk in memory that fails in the ways that real ones do.

mod content;
mod losses;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};

use rand::Rng;
use rustix::io::Errno;

use self::content::{Content, SECTOR_BYTES};
use crate::lock::lock;
use crate::{Disk, File, Record};

/// Clones are handles to the same disk. Every fault is asked for by a call, so a seed replays it.
#[derive(Clone, Default)]
pub struct SimDisk(Arc<Mutex<State>>);

type Names = BTreeMap<String, Arc<Mutex<Content>>>;

#[derive(Default)]
struct State {
    names: Names,
    /// What `names` was before each change since the last sync. A power cut goes back to any of them.
    earlier_names: Vec<Names>,
    capacity_bytes: Option<u64>,
    /// The capacity is a quota, which allows no new file either.
    is_quota: bool,
    copies_on_write: bool,
    truncation_needs_room: bool,
    mounts: u32,
    has_links: bool,
    /// `None` until somebody asks.
    destroyed: Option<Vec<Record>>,
    syncs_to_fail: u32,
    do_reads_fail: bool,
    changes_until_crash: Option<u32>,
}

impl SimDisk {
    /// Loses or tears whatever is not synced.
    pub fn cut_power(&self, rng: &mut impl Rng) {
        let mut state = self.state();
        let mut choices = std::mem::take(&mut state.earlier_names);
        choices.push(state.names.clone());
        state.names = choices.swap_remove(rng.random_range(0..choices.len()));
        state.names.values().for_each(|content| lock(content).cut_power(rng));
    }

    /// Stops the process in the middle of its work: after this many more changes, every change fails.
    /// `None` brings the disk back for the next process.
    pub fn crash_after(&self, changes: Option<u32>) {
        self.state().changes_until_crash = changes;
    }

    pub fn has_crashed(&self) -> bool {
        self.state().changes_until_crash == Some(0)
    }

    /// As on Linux, the writes that a failed sync covered stay readable, and no later sync writes them out.
    pub fn fail_syncs(&self, count: u32) {
        self.state().syncs_to_fail = count;
    }

    /// Of all files, whatever is cached.
    pub fn fail_reads(&self, do_fail: bool) {
        self.state().do_reads_fail = do_fail;
    }

    pub fn set_capacity(&self, bytes: Option<u64>) {
        let mut state = self.state();
        (state.capacity_bytes, state.is_quota) = (bytes, false);
    }

    /// From now on even an overwrite needs room, as on btrfs.
    pub fn copy_on_write(&self) {
        self.state().copies_on_write = true;
    }

    /// From now on a full disk cannot shorten a file, as happens on btrfs.
    pub fn need_room_to_truncate(&self) {
        self.state().truncation_needs_room = true;
    }

    /// Files that are open can no longer be written or told apart.
    pub fn remount(&self) {
        self.state().mounts += 1;
    }

    /// Until the next [`SimDisk::set_capacity`].
    pub fn use_up_quota(&self) {
        let mut state = self.state();
        (state.capacity_bytes, state.is_quota) = (Some(state.used_bytes()), true);
    }

    pub fn used_bytes(&self) -> u64 {
        self.state().used_bytes()
    }

    pub fn flip_bit(&self, name: &str, bit: u64) {
        lock(&self.state().names[name]).flip_bit(bit);
    }

    /// Makes the sector at `offset` unreadable. The page cache hides that until a power cut or [`Disk::evict`].
    pub fn spoil_sector(&self, name: &str, offset: u64) {
        lock(&self.state().names[name]).spoil(offset as usize);
    }

    /// The read errors were of the path to the storage, and have passed.
    pub fn heal_sectors(&self) {
        self.state().names.values().for_each(|content| lock(content).heal());
    }

    /// A separate disk with what a backup program would read now, and with the same bad sectors.
    pub fn snapshot(&self) -> SimDisk {
        let state = self.state();
        let copy =
            |(name, content): (&String, &Arc<_>)| (name.clone(), Arc::new(Mutex::new(Content::copy(&lock(content)))));
        let names = state.names.iter().map(copy).collect();
        SimDisk(Arc::new(Mutex::new(State { names, ..State::default() })))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.0)
    }

    fn open_file(&self, name: &str, uses_cache: bool) -> io::Result<Box<dyn File>> {
        let state = self.state();
        Ok(Box::new(SimFile { disk: self.clone(), content: state.find(name)?, uses_cache, mount: state.mounts }))
    }

    fn begin_change(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state();
        match &mut state.changes_until_crash {
            Some(0) => return Err(io::Error::other("the process has crashed")),
            Some(changes) => *changes -= 1,
            None => {}
        }
        Ok(state)
    }
}

impl State {
    fn used_bytes(&self) -> u64 {
        let mut counted = BTreeSet::new();
        let is_new = |content: &&Arc<_>| !self.has_links || counted.insert(Arc::as_ptr(content));
        self.names.values().filter(is_new).map(|content| lock(content).size()).sum()
    }

    fn find(&self, name: &str) -> io::Result<Arc<Mutex<Content>>> {
        self.names.get(name).cloned().ok_or(ErrorKind::NotFound.into())
    }

    fn change_names(&mut self) -> &mut Names {
        self.earlier_names.push(self.names.clone());
        &mut self.names
    }

    fn begin_sync(&mut self) -> io::Result<()> {
        let Some(left) = self.syncs_to_fail.checked_sub(1) else { return Ok(()) };
        self.syncs_to_fail = left;
        Err(io::Error::other("input/output error"))
    }
}

impl Disk for SimDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.state().names.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        if self.state().find(name).is_err() {
            if self.state().is_quota {
                return Err(ErrorKind::QuotaExceeded.into());
            }
            self.begin_change()?.change_names().insert(name.to_owned(), Arc::default());
        }
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open_file(name, true)
    }

    fn open_uncached(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open_file(name, false)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let rename = || {
            let mut state = self.begin_change()?;
            let content = state.find(from)?;
            let names = state.change_names();
            names.remove(from);
            names.insert(to.to_owned(), content);
            Ok(())
        };
        self.watching(|| vec![from.to_owned(), to.to_owned()], rename)
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.begin_change()?;
        let content = state.find(from)?;
        state.change_names().entry(to.to_owned()).or_insert(content);
        state.has_links = true;
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let remove = || {
            let mut state = self.begin_change()?;
            state.find(name)?;
            state.change_names().remove(name);
            Ok(())
        };
        self.watching(|| vec![name.to_owned()], remove)
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.begin_change()?;
        state.begin_sync()?;
        state.earlier_names.clear();
        Ok(())
    }

    fn evict(&self, name: &str) {
        self.state().find(name).iter().for_each(|content| lock(content).evict());
    }

    fn free_bytes(&self) -> Option<u64> {
        let state = self.state();
        state.capacity_bytes.filter(|_| !state.is_quota).map(|capacity| capacity.saturating_sub(state.used_bytes()))
    }
}

struct SimFile {
    disk: SimDisk,
    content: Arc<Mutex<Content>>,
    uses_cache: bool,
    mount: u32,
}

impl SimFile {
    fn check_mounted(&self) -> io::Result<()> {
        if self.mount == self.disk.state().mounts { Ok(()) } else { Err(io::Error::other("input/output error")) }
    }
}

impl File for SimFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        if self.disk.state().do_reads_fail {
            return Err(Errno::IO.into());
        }
        lock(&self.content).read(offset as usize, buffer, self.uses_cache)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.check_mounted()?;
        let state = self.disk.begin_change()?;
        let room = state.capacity_bytes.map_or(u64::MAX, |capacity| capacity.saturating_sub(state.used_bytes()));
        let mut content = lock(&self.content);
        let fits =
            if state.copies_on_write { room } else { content.size().saturating_add(room).saturating_sub(offset) };
        let fits = fits.min(bytes.len() as u64) as usize;
        content.write(offset as usize, &bytes[..fits])?;
        let full = if state.is_quota { ErrorKind::QuotaExceeded } else { ErrorKind::StorageFull };
        if fits < bytes.len() { Err(full.into()) } else { Ok(()) }
    }

    fn size(&self) -> io::Result<u64> {
        Ok(lock(&self.content).size())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let is_full = |state: &State| state.capacity_bytes.is_some_and(|capacity| state.used_bytes() >= capacity);
        if Some(self.disk.state()).is_some_and(|state| state.truncation_needs_room && is_full(&state)) {
            return Err(ErrorKind::StorageFull.into());
        }
        let is_own = |(_, content): &(&String, &Arc<_>)| Arc::ptr_eq(content, &self.content);
        let names = || self.disk.state().names.iter().filter(is_own).map(|(name, _)| name.clone()).collect();
        self.disk.watching(names, || self.disk.begin_change().map(|_| lock(&self.content).truncate(size as usize)))
    }

    fn sync(&self) -> io::Result<()> {
        let outcome = self.disk.begin_change()?.begin_sync();
        let mut content = lock(&self.content);
        if outcome.is_ok() {
            content.sync()
        } else {
            content.forget_writes()
        }
        outcome
    }

    fn identity(&self) -> io::Result<u64> {
        self.check_mounted().map(|()| Arc::as_ptr(&self.content).addr() as u64)
    }

    fn sector_bytes(&self) -> usize {
        SECTOR_BYTES
    }
}
