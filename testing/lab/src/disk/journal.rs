//! A file of notes on how to undo what is not yet synced. It has to survive SIGKILL, and nothing worse.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::encode;

/// The span of notes that count. It is written last, so a kill in mid-note leaves no trace.
const HEADER_BYTES: u64 = 16;

pub struct Journal {
    file: File,
    start: u64,
    end: u64,
    /// How many bytes of notes came before those now in the file, since it was opened.
    recycled: u64,
}

/// A point in a journal's history.
#[derive(Clone, Copy)]
pub struct Mark(u64);

impl Journal {
    pub fn open(path: &Path) -> io::Result<Journal> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let mut header = [0; HEADER_BYTES as usize];
        file.read_at(&mut header, 0)?;
        let (start, end) = borsh::from_slice(&header)?;
        Ok(Journal { file, start, end, recycled: 0 })
    }

    pub fn push(&mut self, note: &impl BorshSerialize) -> io::Result<()> {
        let bytes = encode(note);
        self.write_draft(0, &bytes)?;
        self.push_draft(bytes.len())
    }

    /// A part of the next note, for one that is too long to be worth gathering.
    pub fn write_draft(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, HEADER_BYTES + self.end + offset as u64)
    }

    pub fn push_draft(&mut self, bytes: usize) -> io::Result<()> {
        self.end += bytes as u64;
        self.commit()
    }

    pub fn mark(&self) -> Mark {
        Mark(self.recycled + self.end)
    }

    /// Forgets what was noted before `mark`. Later notes stay, since a sync does not cover what raced with it.
    pub fn forget_before(&mut self, mark: Mark) -> io::Result<()> {
        self.start = self.start.max(mark.0.saturating_sub(self.recycled));
        if self.start == self.end {
            self.recycled += self.end;
            (self.start, self.end) = (0, 0);
        }
        self.commit()
    }

    /// Oldest first.
    pub fn notes<T: BorshDeserialize>(&self) -> io::Result<Vec<T>> {
        let mut bytes = vec![0; (self.end - self.start) as usize];
        self.file.read_exact_at(&mut bytes, HEADER_BYTES + self.start)?;
        let mut rest = &bytes[..];
        std::iter::from_fn(|| (!rest.is_empty()).then(|| T::deserialize(&mut rest))).collect()
    }

    fn commit(&self) -> io::Result<()> {
        self.file.write_all_at(&encode(&(self.start, self.end)), 0)
    }
}
