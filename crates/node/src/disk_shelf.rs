//! Keeps the blocks of a long membership log in nameless files, each of which goes with its last block.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};

use scree_base::{Shelf, Shelved};

/// A new volume keeps no more than this of the old one's room.
const FILE_BYTES: u64 = 16 << 20;

#[derive(Debug)]
pub struct DiskShelf {
    folder: PathBuf,
    /// With its length.
    last: Mutex<(Weak<File>, u64)>,
}

#[derive(Debug)]
struct Place {
    file: Arc<File>,
    offset: u64,
    bytes: usize,
}

impl DiskShelf {
    pub fn new(folder: PathBuf) -> DiskShelf {
        DiskShelf { folder, last: Mutex::default() }
    }
}

impl Shelf for DiskShelf {
    fn put(&self, bytes: &[u8]) -> Option<Arc<dyn Shelved>> {
        let mut last = self.last.lock().expect("nothing panics under this lock");
        let (file, offset) = match last.0.upgrade().filter(|_| last.1 < FILE_BYTES) {
            Some(file) => (file, last.1),
            None => (Arc::new(tempfile::tempfile_in(&self.folder).ok()?), 0),
        };
        file.write_all_at(bytes, offset).ok()?;
        *last = (Arc::downgrade(&file), offset + bytes.len() as u64);
        Some(Arc::new(Place { file, offset, bytes: bytes.len() }))
    }
}

impl Shelved for Place {
    fn read(&self) -> Option<Vec<u8>> {
        let mut bytes = vec![0; self.bytes];
        self.file.read_exact_at(&mut bytes, self.offset).ok().map(|()| bytes)
    }
}
