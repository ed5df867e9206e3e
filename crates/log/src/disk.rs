//! The little that a log asks of a file system.

use std::io;

use crate::Syncing;

/// The page cache reads no less, and direct reads that are aligned to it suit every device.
pub(crate) const PAGE_BYTES: usize = 4096;

/// One flat folder. A change of names may be undone by a power cut until [`Disk::sync`] has returned.
pub trait Disk: Send + Sync {
    fn list(&self) -> io::Result<Vec<String>>;
    /// It may leave out the sealed segments and their parity, of which there can be millions. Among so many, a file that another
    /// program has added may take minutes to show.
    fn list_unsealed(&self) -> io::Result<Vec<String>> {
        self.list()
    }
    /// Opens for reading and writing, and makes an empty file if there is none.
    fn create(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Opens for reading and writing.
    fn open(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Needs no right to write.
    fn open_to_read(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open(name)
    }
    /// Opens for reading what the device holds, and not what the page cache remembers of it.
    fn open_uncached(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open(name)
    }
    /// Open files stay usable.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Gives a file that no longer changes a second name. Not every file system can.
    fn link(&self, _from: &str, _to: &str) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// A hint that the file will not be read soon, so that the memory that caches it can be used again.
    fn evict(&self, _name: &str) {}
    /// The room that is left, if that is known. A quota may allow less.
    fn free_bytes(&self) -> Option<u64> {
        None
    }
    /// The part of that into which the log may grow, since some may be [kept for others](crate::AtFloor).
    fn room_bytes(&self) -> Option<u64> {
        self.free_bytes()
    }
}

/// Writes may be lost or torn by a power cut until [`File::sync`] has returned.
pub trait File: Send + Sync {
    /// Fills `buffer` unless the file ends first, and returns how much it read.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize>;
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn size(&self) -> io::Result<u64>;
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// After a failure the unsynced writes may still be readable, yet never reach the disk unless written again.
    fn sync(&self) -> io::Result<()>;
    /// The same, but a disk that takes time returns before it is done.
    fn begin_sync(&self) -> io::Result<Syncing> {
        self.sync().map(|()| Syncing::done())
    }
    /// Differs between any two files of one disk that are open at the same time.
    fn identity(&self) -> io::Result<u64> {
        Ok(0)
    }
    /// The least that can be unreadable.
    fn sector_bytes(&self) -> usize {
        PAGE_BYTES
    }
}
