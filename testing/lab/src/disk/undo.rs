//! What the notes say, where they are kept, and the power cut that acts on them.

use std::fs::{self, File};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::os::unix::fs::{DirEntryExt, FileExt};
use std::path::{Path, PathBuf};
use std::{io, thread};

use borsh::{BorshDeserialize, BorshSerialize};
use rand::Rng;
use scree_log::remove_in_slices;

use super::journal::Journal;

/// A disk writes this much whole or not at all, and its sectors in any order.
const SECTOR_BYTES: u64 = 512;

/// A file as it was before one write or truncation.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Before {
    pub size: u64,
    pub offset: u64,
    pub length: u64,
    /// Followed by zeros up to `length`.
    pub bytes: Vec<u8>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum NameChange {
    Created(String),
    Renamed { from: String, to: String, replaced_inode: Option<u64> },
    Removed { name: String, inode: u64 },
}

/// The notes about one data folder. Files are known by inode, which a rename leaves alone.
#[derive(Clone)]
pub struct Undo {
    pub data: PathBuf,
    notes: PathBuf,
}

impl Before {
    /// Of its encoding, up to the first of `bytes`.
    pub const HEAD_BYTES: usize = 3 * size_of::<u64>() + size_of::<u32>();
}

impl NameChange {
    /// The file that it leaves without a name, if any.
    pub fn unnamed_inode(&self) -> Option<u64> {
        match *self {
            NameChange::Created(_) => None,
            NameChange::Renamed { replaced_inode, .. } => replaced_inode,
            NameChange::Removed { inode, .. } => Some(inode),
        }
    }
}

impl Undo {
    pub fn beside(data: &Path) -> Undo {
        Undo { data: data.to_owned(), notes: data.with_extension("unsynced") }
    }

    pub fn names(&self) -> io::Result<Journal> {
        fs::create_dir_all(&self.notes)?;
        Journal::open(&self.notes.join("names"))
    }

    pub fn writes_path(&self, inode: u64) -> PathBuf {
        self.notes.join(format!("{inode}.writes"))
    }

    /// Where a removed file is kept until its removal is synced.
    pub fn limbo_path(&self, inode: u64) -> PathBuf {
        self.notes.join(format!("{inode}.removed"))
    }

    /// For a file whose removal has been synced.
    pub fn forget_file(&self, inode: u64) -> io::Result<()> {
        if_present(fs::remove_file(self.writes_path(inode)))?;
        let (limbo, freed) = (self.limbo_path(inode), self.notes.join(format!("{inode}.freed")));
        if fs::metadata(&limbo).is_ok_and(|it| it.len() > scree_log::REMOVAL_SLICE_BYTES) {
            // Without the limbo, pruning would have freed it, and no commit's thread.
            return if_present(fs::rename(limbo, &freed).map(|()| _ = thread::spawn(move || remove_in_slices(&freed))));
        }
        if_present(fs::remove_file(limbo))
    }

    /// Declares all of the data folder synced.
    pub fn forget(&self) -> io::Result<()> {
        if_present(fs::remove_dir_all(&self.notes))
    }

    /// Leaves the folder of a dead node as a power cut might have. Half of all cuts lose everything that they can.
    pub fn cut_power(&self, rng: &mut impl Rng) -> io::Result<()> {
        if !self.notes.exists() {
            return Ok(());
        }
        let loses_all = rng.random_bool(0.5);
        let changes: Vec<NameChange> = self.names()?.notes()?;
        let survivors = if loses_all { 0 } else { rng.random_range(0..=changes.len()) };
        changes[survivors..].iter().rev().try_for_each(|change| self.revert(change))?;
        for entry in fs::read_dir(&self.data)? {
            let entry = entry?;
            let writes: Vec<Before> = Journal::open(&self.writes_path(entry.ino()))?.notes()?;
            if !writes.is_empty() {
                // A hash gives each sector one draw, however often it was written.
                let (salt, choices) = (rng.random::<u64>(), if loses_all { 1 } else { writes.len() + 1 });
                let dice = BuildHasherDefault::<DefaultHasher>::default();
                let file = File::options().read(true).write(true).open(entry.path())?;
                tear(&file, &writes, |sector| dice.hash_one((salt, sector)) as usize % choices)?;
            }
        }
        self.forget()
    }

    /// A change is noted before it is made, so it may not have happened.
    fn revert(&self, change: &NameChange) -> io::Result<()> {
        let restore = |from: PathBuf, name: &str| match self.data.join(name) {
            to if to.exists() => Ok(()),
            to => fs::rename(from, to),
        };
        if_present(match change {
            NameChange::Created(name) => fs::remove_file(self.data.join(name)),
            NameChange::Renamed { from, to, replaced_inode } => restore(self.data.join(to), from)
                .and_then(|()| replaced_inode.map_or(Ok(()), |inode| restore(self.limbo_path(inode), to))),
            NameChange::Removed { name, inode } => restore(self.limbo_path(*inode), name),
        })
    }
}

/// `survivors` says how many of the writes had happened when a sector last reached the disk. The file's size counts as
/// a sector of its own.
fn tear(file: &File, writes: &[Before], survivors: impl Fn(Option<u64>) -> usize) -> io::Result<()> {
    let size = writes.get(survivors(None)).map_or(file.metadata()?.len(), |before| before.size);
    file.set_len(size)?;
    for (index, before) in writes.iter().enumerate().rev() {
        let end = size.min(before.offset + before.length);
        let mut bytes = vec![0; end.saturating_sub(before.offset) as usize];
        file.read_exact_at(&mut bytes, before.offset)?;
        let mut at = before.offset;
        while at < end {
            let (sector, next) = (at / SECTOR_BYTES, end.min((at + 1).next_multiple_of(SECTOR_BYTES)));
            if index >= survivors(Some(sector)) {
                let span = (at - before.offset) as usize..(next - before.offset) as usize;
                span.for_each(|place| bytes[place] = before.bytes.get(place).copied().unwrap_or(0));
            }
            at = next;
        }
        file.write_all_at(&bytes, before.offset)?;
    }
    Ok(())
}

/// Takes a missing file for success.
pub fn if_present(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
