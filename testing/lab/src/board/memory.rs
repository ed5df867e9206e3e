//! Words that several processes share.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};

pub struct Memory {
    file: File,
    map: MmapRaw,
}

impl Memory {
    /// All zero. It has no name in any folder, so it ends with the last process that uses it.
    pub fn create(words: usize) -> io::Result<Memory> {
        let file = File::from(memfd_create("scree-board", MemfdFlags::CLOEXEC)?);
        file.set_len((words * size_of::<AtomicU64>()) as u64)?;
        Ok(Memory { map: MmapRaw::map_raw(&file)?, file })
    }

    /// Where another process can [`Memory::open`] it.
    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd()).into()
    }

    pub fn open(path: &Path) -> io::Result<Memory> {
        let file = File::options().read(true).write(true).open(path)?;
        Ok(Memory { map: MmapRaw::map_raw(&file)?, file })
    }
}

impl AsRef<[AtomicU64]> for Memory {
    #[expect(unsafe_code, reason = "shared memory has no safe interface")]
    fn as_ref(&self) -> &[AtomicU64] {
        // SAFETY: the mapping starts on a page, lives as long as `self`, and its file never shrinks. Every process
        // reaches it through this function alone, so all access is atomic.
        unsafe { std::slice::from_raw_parts(self.map.as_ptr().cast(), self.map.len() / size_of::<AtomicU64>()) }
    }
}

impl scree_attack::Memory for Memory {
    fn words(&self) -> &[AtomicU64] {
        self.as_ref()
    }

    fn now(&self) -> Duration {
        crate::clock::now()
    }
}
