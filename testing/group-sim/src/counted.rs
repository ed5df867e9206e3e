//! Counts a disk's syncs, so that a job takes as long as it would on a real one.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use scree_log::{Disk, File, SimDisk};

pub struct Counted<T> {
    inner: T,
    syncs: Arc<AtomicU64>,
}

impl<T> Counted<T> {
    pub fn new(inner: T) -> Counted<T> {
        Counted { inner, syncs: Arc::default() }
    }

    /// Since the last call.
    pub fn take_syncs(&self) -> u64 {
        self.syncs.swap(0, Ordering::Relaxed)
    }

    fn wrap(&self, inner: Box<dyn File>) -> Box<dyn File> {
        Box::new(Counted { inner, syncs: self.syncs.clone() })
    }

    fn syncing(&self) -> &T {
        self.syncs.fetch_add(1, Ordering::Relaxed);
        &self.inner
    }
}

impl Disk for Counted<SimDisk> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.wrap(self.inner.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.wrap(self.inner.open(name)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.link(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.syncing().sync()
    }
}

impl File for Counted<Box<dyn File>> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.inner.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.inner.write_at(offset, bytes)
    }

    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.inner.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.syncing().sync()
    }

    fn identity(&self) -> io::Result<u64> {
        self.inner.identity()
    }

    fn sector_bytes(&self) -> usize {
        self.inner.sector_bytes()
    }
}
