//! A disk that can lose power.
//!
//! SIGKILL leaves unsynced writes safe in the kernel's cache. So this wrapper passes every call on to the real disk,
//! and first notes how to undo it; a finished sync drops the notes. After the kill, the injector undoes what is left.

mod journal;
mod undo;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use scree_base::encode;
use scree_log::{Disk, File, Syncing};

use crate::board::{Board, Gauge};
use journal::Journal;
use undo::{Before, NameChange};
pub use undo::{Undo, if_present};

/// A start cuts up to a whole segment of zeros off its log. Fresh memory for them all would slow it.
const SLICE_BYTES: usize = 256 << 10;

pub struct VolatileDisk<D> {
    real: D,
    undo: Undo,
    /// Of changes of names.
    names: Mutex<Journal>,
    /// By inode. A sync through one handle covers the writes through all.
    open_files: Mutex<BTreeMap<u64, Weak<Mutex<Writes>>>>,
    brake: Brake,
}

struct VolatileFile {
    real: Box<dyn File>,
    writes: Arc<Mutex<Writes>>,
    brake: Brake,
}

/// Draws syncs out for as long as the board says. A power cut meanwhile can still undo their writes.
#[derive(Clone, Default)]
struct Brake(Option<Arc<Board>>);

struct Writes {
    journal: Journal,
    /// A stretch that is known to hold zeros. Reading them back took a quarter of a log's thread.
    zeros: Range<u64>,
}

impl<D: Disk> VolatileDisk<D> {
    pub fn new(real: D, undo: Undo) -> io::Result<VolatileDisk<D>> {
        Ok(VolatileDisk {
            real,
            names: Mutex::new(undo.names()?),
            undo,
            open_files: Mutex::default(),
            brake: Brake::default(),
        })
    }

    pub fn slowed_by(self, board: Arc<Board>) -> VolatileDisk<D> {
        VolatileDisk { brake: Brake(Some(board)), ..self }
    }

    fn wrap(&self, name: &str, real: Box<dyn File>) -> io::Result<Box<dyn File>> {
        let inode = self.inode(name).ok_or(io::ErrorKind::NotFound)?;
        let mut open_files = lock(&self.open_files);
        open_files.retain(|_, writes| writes.strong_count() > 0);
        let writes = match open_files.get(&inode).and_then(Weak::upgrade) {
            Some(writes) => writes,
            None => {
                Arc::new(Mutex::new(Writes { journal: Journal::open(&self.undo.writes_path(inode))?, zeros: 0..0 }))
            }
        };
        open_files.insert(inode, Arc::downgrade(&writes));
        Ok(Box::new(VolatileFile { real, writes, brake: self.brake.clone() }))
    }

    /// Keeps the file, if there is one, beyond the loss of its name. Returns its inode.
    fn keep_in_limbo(&self, name: &str) -> io::Result<Option<u64>> {
        let Some(inode) = self.inode(name) else { return Ok(None) };
        if !self.undo.limbo_path(inode).exists() {
            fs::hard_link(self.undo.data.join(name), self.undo.limbo_path(inode))?;
        }
        Ok(Some(inode))
    }

    /// Like the real disk it reads no times, which would slow the next sync.
    fn inode(&self, name: &str) -> Option<u64> {
        statx(CWD, self.undo.data.join(name), AtFlags::empty(), StatxFlags::INO).ok().map(|status| status.stx_ino)
    }
}

impl<D: Disk> Disk for VolatileDisk<D> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.real.list()
    }

    fn list_unsealed(&self) -> io::Result<Vec<String>> {
        self.real.list_unsealed()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let mut names = lock(&self.names);
        if self.inode(name).is_none() {
            names.push(&NameChange::Created(name.to_owned()))?;
        }
        self.wrap(name, self.real.create(name)?)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let _no_renames = lock(&self.names);
        self.wrap(name, self.real.open(name)?)
    }

    fn open_uncached(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.real.open_uncached(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut names = lock(&self.names);
        if self.inode(from).is_some() {
            let replaced_inode = self.keep_in_limbo(to)?;
            names.push(&NameChange::Renamed { from: from.to_owned(), to: to.to_owned(), replaced_inode })?;
        }
        self.real.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut names = lock(&self.names);
        if let Some(inode) = self.keep_in_limbo(name)? {
            names.push(&NameChange::Removed { name: name.to_owned(), inode })?;
        }
        self.real.remove(name)
    }

    fn evict(&self, name: &str) {
        self.real.evict(name);
    }

    fn sync(&self) -> io::Result<()> {
        let names = lock(&self.names);
        let (mark, changes) = (names.mark(), names.notes()?);
        drop(names);
        let finish = self.brake.begin();
        self.real.sync().and_then(|()| finish())?;
        lock(&self.names).forget_before(mark)?;
        changes.iter().filter_map(NameChange::unnamed_inode).try_for_each(|inode| self.undo.forget_file(inode))
    }
}

impl VolatileFile {
    /// Notes what a change of this stretch is about to overwrite, as a [`Before`].
    fn note_before(&self, Writes { journal, zeros }: &mut Writes, offset: u64, length: u64) -> io::Result<()> {
        let size = self.real.size()?;
        let is_known = zeros.start <= offset && offset + length <= zeros.end;
        let unknown = if is_known { 0 } else { length.min(size.saturating_sub(offset)) as usize };
        let (mut kept_bytes, mut buffer) = (0, vec![0; unknown.min(SLICE_BYTES)]);
        for start in (0..unknown).step_by(SLICE_BYTES).rev() {
            let slice = &mut buffer[..SLICE_BYTES.min(unknown - start)];
            self.real.read_at(offset + start as u64, slice)?;
            if kept_bytes > 0 || !is_zeros(slice) {
                journal.write_draft(Before::HEAD_BYTES + start, slice)?;
                kept_bytes = kept_bytes.max(start + slice.len());
            }
        }
        journal.write_draft(0, &encode(&(size, offset, length, kept_bytes as u32)))?;
        journal.push_draft(Before::HEAD_BYTES + kept_bytes)
    }
}

impl File for VolatileFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.real.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let writes = &mut *lock(&self.writes);
        self.note_before(writes, offset, bytes.len() as u64)?;
        let zeros = &mut writes.zeros;
        // A log fills a segment with zeros from the start, and then overwrites it from the start.
        let end = offset + bytes.len() as u64;
        if offset == zeros.end && is_zeros(bytes) {
            return self.real.write_at(offset, bytes).map(|()| zeros.end = end);
        }
        zeros.start = zeros.start.max(end);
        self.real.write_at(offset, bytes)
    }

    fn size(&self) -> io::Result<u64> {
        self.real.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let writes = &mut *lock(&self.writes);
        self.note_before(writes, size, self.real.size()?.saturating_sub(size))?;
        writes.zeros.end = writes.zeros.end.min(size);
        self.real.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        let mark = lock(&self.writes).journal.mark();
        let finish = self.brake.begin();
        self.real.sync().and_then(|()| finish())?;
        lock(&self.writes).journal.forget_before(mark)
    }

    fn begin_sync(&self) -> io::Result<Syncing> {
        let (mark, writes) = (lock(&self.writes).journal.mark(), self.writes.clone());
        let finish = self.brake.begin();
        Ok(self.real.begin_sync()?.and_then(finish).and_then(move || lock(&writes).journal.forget_before(mark)))
    }

    fn identity(&self) -> io::Result<u64> {
        self.real.identity()
    }
}

impl Brake {
    /// Returns what waits until a sync that begins now may end.
    fn begin(&self) -> impl FnOnce() -> io::Result<()> + use<> {
        let end = Instant::now() + Duration::from_millis(self.0.as_ref().map_or(0, |board| board.get(Gauge::SyncMs)));
        move || {
            std::thread::sleep(end.saturating_duration_since(Instant::now()));
            Ok(())
        }
    }
}

/// Folding has no early exit, which lets it run many bytes at a time.
fn is_zeros(bytes: &[u8]) -> bool {
    bytes.chunks(1024).all(|chunk| chunk.iter().fold(0, |any, byte| any | byte) == 0)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics while it holds the lock")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use scree_log::Folder;

    use super::*;

    const CUTS: u64 = 200;

    /// The distinct states in which power cuts leave the files `a` and `b` after `work`.
    fn outcomes(work: impl Fn(&dyn Disk) -> io::Result<()>) -> BTreeSet<[Option<Vec<u8>>; 2]> {
        let outcome = |seed| {
            let dir = tempfile::tempdir().unwrap();
            let undo = Undo::beside(&dir.path().join("data"));
            fs::create_dir(&undo.data).unwrap();
            fs::write(undo.data.join("a"), [1; 1024]).unwrap();
            work(&VolatileDisk::new(Folder::lock(&undo.data).unwrap(), undo.clone()).unwrap()).unwrap();
            undo.cut_power(&mut StdRng::seed_from_u64(seed)).unwrap();
            ["a", "b"].map(|name| fs::read(undo.data.join(name)).ok())
        };
        (0..CUTS).map(outcome).collect()
    }

    fn sectors(fill: &[u8]) -> Option<Vec<u8>> {
        Some(fill.iter().flat_map(|&byte| [byte; 512]).collect())
    }

    #[test]
    fn synced_writes_stay_and_later_ones_tear_by_sector() {
        let found = outcomes(|disk| {
            disk.open("a")?.write_at(0, &[2; 1024])?;
            disk.open("a")?.sync()?;
            disk.open("a")?.write_at(0, &[3; 1024])
        });
        assert_eq!(found, [[2, 2], [2, 3], [3, 2], [3, 3]].map(|fill| [sectors(&fill), None]).into());
    }

    #[test]
    fn zeros_come_back_only_where_they_were_the_last_thing_synced() {
        let found = outcomes(|disk| {
            let file = disk.open("a")?;
            file.write_at(0, &[0; 1024])?;
            file.write_at(0, &[2; 512])?;
            file.sync()?;
            file.write_at(512, &[3; 512])?;
            file.write_at(0, &[3; 512])
        });
        assert_eq!(found, [[2, 0], [2, 3], [3, 0], [3, 3]].map(|fill| [sectors(&fill), None]).into());
    }

    #[test]
    fn an_unsynced_append_may_leave_nothing_or_a_hole() {
        let found = outcomes(|disk| disk.open("a")?.write_at(1024, &[2; 512]));
        assert_eq!(found, [&[1, 1][..], &[1, 1, 0], &[1, 1, 2]].map(|fill| [sectors(fill), None]).into());
    }

    #[test]
    fn names_go_back_in_order_until_the_folder_is_synced() {
        let replace = |disk: &dyn Disk| {
            disk.create("b")?;
            disk.rename("b", "a")
        };
        let found = outcomes(replace);
        for state in [[sectors(&[1, 1]), None], [sectors(&[1, 1]), sectors(&[])], [sectors(&[]), None]] {
            assert!(found.contains(&state));
        }
        assert!(found.iter().all(|[a, _]| a.is_some()), "a rename is atomic");
        assert_eq!(outcomes(|disk| replace(disk).and_then(|()| disk.sync())), [[sectors(&[]), None]].into());
    }

    #[test]
    #[ignore = "a benchmark: run it with --release and --nocapture"]
    fn what_the_notes_add_to_a_commit() {
        const COMMITS: usize = 1500;
        let (dir, batch) = (tempfile::tempdir().unwrap(), vec![7; 40 << 10]);
        let real = |name| Folder::lock(&dir.path().join(name)).unwrap();
        let wrapped = VolatileDisk::new(real("wrapped"), Undo::beside(&dir.path().join("wrapped"))).unwrap();
        let files = [real("plain").create("log").unwrap(), wrapped.create("log").unwrap()];
        for file in &files {
            file.write_at(0, &vec![0; COMMITS * batch.len()]).and_then(|()| file.sync()).unwrap();
        }
        let mut spans = [Vec::new(), Vec::new()];
        for offset in (0..COMMITS).map(|commit| (commit * batch.len()) as u64) {
            for (file, spans) in files.iter().zip(&mut spans) {
                let began = std::time::Instant::now();
                file.write_at(offset, &batch).unwrap();
                let written = began.elapsed();
                file.sync().unwrap();
                spans.push((began.elapsed(), written));
            }
        }
        for (name, mut spans) in ["plain", "wrapped"].into_iter().zip(spans) {
            spans.sort_unstable();
            let [(p50, write), (p99, _)] = [50, 99].map(|percent| spans[COMMITS * percent / 100]);
            println!("{name}: {p50:?} at p50, of which {write:?} to write; {p99:?} at p99");
        }
    }
}
