//! The real disk.

use std::ffi::OsString;
use std::fs::{self, OpenOptions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError, RwLock, RwLockReadGuard};

use rustix::fs::{AtFlags, OFlags, Statx, StatxFlags};

use crate::disk::PAGE_BYTES;
use crate::listing::{Listing, is_unsealed};
use crate::lock::lock;
use crate::{Disk, File, Syncing, Volume, remove_in_slices};

/// Of a longer write, the disk gets each such piece while the next is still being copied.
const WRITEBACK_BYTES: usize = 512 << 10;

/// A folder that no other process is using.
pub struct Folder {
    path: PathBuf,
    /// Holds the lock, which the kernel releases however the process ends.
    handle: RwLock<fs::File>,
    listing: Mutex<Listing>,
    is_made_again: bool,
    admit: fn(&Path) -> io::Result<()>,
}

impl Folder {
    /// Makes the folder if there is none.
    pub fn lock(path: &Path) -> io::Result<Folder> {
        Ok(Folder {
            path: path.to_owned(),
            handle: take(path)?.into(),
            listing: Mutex::default(),
            is_made_again: false,
            admit: |_| Ok(()),
        })
    }

    /// The same, for a user that can put all of its files back. If the folder is removed, the next new file makes it again.
    pub fn lock_lasting(path: &Path) -> io::Result<Folder> {
        let mut folder = Folder::lock(path)?;
        folder.is_made_again = true;
        Ok(folder)
    }

    /// `admit` is asked before anything is written to another folder that has come to the path, as by a mount.
    pub fn admitting(mut self, admit: fn(&Path) -> io::Result<()>) -> Folder {
        self.admit = admit;
        self
    }

    fn handle(&self) -> RwLockReadGuard<'_, fs::File> {
        self.handle.read().unwrap_or_else(PoisonError::into_inner)
    }

    /// Files are opened by path, so the lock and the syncs must follow whatever folder is there now.
    fn follow_path(&self) -> io::Result<()> {
        // Not every file system says in the handle's count of links that it has been removed.
        let identity = |folder: fs::Metadata| (folder.dev(), folder.ino());
        let is_stale = |handle: &fs::File| match (handle.metadata(), fs::metadata(&self.path)) {
            (Ok(held), Ok(present)) => identity(held) != identity(present),
            (Err(_), Ok(_)) => true,
            (_, Err(_)) => self.is_made_again,
        };
        if is_stale(&self.handle()) {
            let mut handle = self.handle.write().unwrap_or_else(PoisonError::into_inner);
            if is_stale(&handle) {
                (self.admit)(&self.path)?;
                *handle = take(&self.path)?;
                *lock(&self.listing) = Listing::default();
            }
        }
        Ok(())
    }

    /// A restore may have left the file read-only.
    fn open_to_write(&self, name: &str, create: bool) -> io::Result<Box<dyn File>> {
        let path = self.path.join(name);
        let open = || open(&path, OpenOptions::new().write(true).create(create).truncate(false).mode(0o600));
        let allow = || fs::set_permissions(&path, fs::Permissions::from_mode(fs::metadata(&path)?.mode() | 0o600));
        match open() {
            Err(error) if error.kind() == ErrorKind::PermissionDenied && allow().is_ok() => Ok(Box::new(open()?)),
            opened => Ok(Box::new(opened?)),
        }
    }
}

/// Other errors keep their numbers, by which damage is known.
fn open(path: &Path, options: &mut OpenOptions) -> io::Result<fs::File> {
    options.read(true).open(path).map_err(|error| match error.kind() {
        kind @ ErrorKind::PermissionDenied => {
            let advice = "the user that runs the endpoint must own the folder and its files, and be able to read them";
            io::Error::new(kind, format!("{}: {error}; {advice}", path.display()))
        }
        _ => error,
    })
}

/// A file system without direct reads is asked to drop its cache instead.
pub(crate) fn open_uncached(path: &Path) -> io::Result<Box<dyn File>> {
    match open(path, OpenOptions::new().custom_flags(OFlags::DIRECT.bits() as i32)) {
        Err(error) if error.kind() == ErrorKind::InvalidInput => {
            Ok(Box::new(open(path, &mut OpenOptions::new()).inspect(evict)?))
        }
        opened => Ok(Box::new(Direct(opened?))),
    }
}

fn evict(file: &fs::File) {
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).ok();
}

/// Closing is not enough while a child that another thread has just forked shares the handle.
impl Drop for Folder {
    fn drop(&mut self) {
        self.handle().unlock().ok();
    }
}

fn take(path: &Path) -> io::Result<fs::File> {
    let named = |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", path.display()));
    create_durably(path).map_err(named)?;
    let handle = fs::File::open(path).map_err(named)?;
    make_private(&handle).ok();
    match handle.try_lock() {
        Ok(()) => Ok(handle),
        Err(TryLockError::Error(error)) => Err(named(error)),
        Err(TryLockError::WouldBlock) => {
            Err(named(io::Error::new(ErrorKind::ResourceBusy, "another process is using this data folder")))
        }
    }
}

fn create_durably(path: &Path) -> io::Result<()> {
    if !path.is_dir() {
        fs::create_dir_all(path)?;
        fs::set_permissions(path, fs::Permissions::from_mode(0o700)).ok();
        fs::File::open(path.join(".."))?.sync_all()?;
    }
    Ok(())
}

/// A restore may have left it open to all, or read-only. Whoever does not own it cannot, and goes on all the same.
fn make_private(folder: &fs::File) -> io::Result<()> {
    folder.set_permissions(fs::Permissions::from_mode(folder.metadata()?.permissions().mode() & !0o007 | 0o700))
}

impl Disk for Folder {
    fn list(&self) -> io::Result<Vec<String>> {
        let text = |name: OsString| name.into_string().unwrap_or_else(|odd| odd.to_string_lossy().into_owned());
        let names = fs::read_dir(&self.path)?.map(|entry| Ok(text(entry?.file_name())));
        let names = names.collect::<io::Result<Vec<String>>>()?;
        let unsealed = names.iter().filter(|name| is_unsealed(name)).cloned().collect();
        lock(&self.listing).note_listed(&self.path, unsealed, names.len()).map(|()| names)
    }

    fn list_unsealed(&self) -> io::Result<Vec<String>> {
        let remembered = lock(&self.listing).unsealed(&self.path);
        remembered.unwrap_or_else(|| self.list())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.follow_path()?;
        self.open_to_write(name, true).inspect(|_| lock(&self.listing).note_made(name))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open_to_write(name, false)
    }

    fn open_to_read(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(open(&self.path.join(name), &mut OpenOptions::new())?))
    }

    fn open_uncached(&self, name: &str) -> io::Result<Box<dyn File>> {
        open_uncached(&self.path.join(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.follow_path()?;
        fs::rename(self.path.join(from), self.path.join(to)).map(|()| lock(&self.listing).note_made(to))
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.follow_path()?;
        fs::hard_link(self.path.join(from), self.path.join(to)).map(|()| lock(&self.listing).note_made(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.follow_path()?;
        remove_in_slices(&self.path.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.follow_path()?;
        self.handle().sync_all()
    }

    fn evict(&self, name: &str) {
        fs::File::open(self.path.join(name)).iter().for_each(evict);
    }

    fn free_bytes(&self) -> Option<u64> {
        Volume::free_bytes_at(&self.path)
    }
}

impl File for fs::File {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() {
            match FileExt::read_at(self, &mut buffer[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(read) => filled += read,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        for (piece, offset) in bytes.chunks(WRITEBACK_BYTES).zip((offset..).step_by(WRITEBACK_BYTES)) {
            self.write_all_at(piece, offset)?;
            if piece.len() == WRITEBACK_BYTES {
                start_writeback(self, offset);
            }
        }
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(status(self, StatxFlags::SIZE)?.stx_size)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn begin_sync(&self) -> io::Result<Syncing> {
        Syncing::on_another_thread(self)
    }

    fn identity(&self) -> io::Result<u64> {
        Ok(status(self, StatxFlags::INO)?.stx_ino)
    }
}

/// Only a hint: it waits for nothing, and the next sync still reports whatever fails. It leaves out the piece's last page
/// unless that is whole, so that no page is written twice.
#[expect(unsafe_code, reason = "no library offers sync_file_range safely")]
fn start_writeback(file: &fs::File, offset: u64) {
    let start = offset - offset % PAGE_BYTES as u64;
    // SAFETY: the call takes no pointer, and the descriptor is open.
    unsafe { libc::sync_file_range(file.as_raw_fd(), start as _, WRITEBACK_BYTES as _, libc::SYNC_FILE_RANGE_WRITE) };
}

/// Asks for no times. Once they have been read, Linux gives the next write new ones, and its sync has the inode to write.
fn status(file: &fs::File, wanted: StatxFlags) -> io::Result<Statx> {
    Ok(rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, wanted)?)
}

/// A file that is open for direct reads, whose offsets, lengths and buffers must all be aligned.
struct Direct(fs::File);

impl File for Direct {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let skipped = offset as usize % PAGE_BYTES;
        let bytes = (skipped + buffer.len()).next_multiple_of(PAGE_BYTES);
        let mut room = vec![0; bytes + PAGE_BYTES];
        let start = room.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        let (pages, mut filled) = (&mut room[start..start + bytes], 0);
        // Only the file's end gives part of a page.
        while filled < bytes && filled.is_multiple_of(PAGE_BYTES) {
            match FileExt::read_at(&self.0, &mut pages[filled..], offset - skipped as u64 + filled as u64) {
                Ok(0) => break,
                Ok(read) => filled += read,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        let length = filled.saturating_sub(skipped).min(buffer.len());
        buffer[..length].copy_from_slice(&pages[skipped..skipped + length]);
        Ok(length)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        File::write_at(&self.0, offset, bytes)
    }

    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn identity(&self) -> io::Result<u64> {
        self.0.identity()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_uncached_read_gives_the_same_at_any_alignment() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = Folder::lock(scratch.path()).unwrap();
        let content: Vec<u8> = (0..10_000).map(|index| (index % 251) as u8).collect();
        folder.create("file").unwrap().write_at(0, &content).unwrap();
        let file = folder.open_uncached("file").unwrap();
        for (offset, bytes) in [(0, 0), (0, 4096), (1, 4096), (4095, 2), (9000, 5000), (10_000, 1), (20_000, 1)] {
            let mut buffer = vec![0; bytes];
            let read = file.read_at(offset as u64, &mut buffer).unwrap();
            assert_eq!(buffer[..read], content[offset.min(10_000)..(offset + bytes).min(10_000)]);
        }
    }

    #[test]
    fn a_large_folder_knows_its_other_names_without_a_listing() {
        let scratch = tempfile::tempdir().unwrap();
        let (folder, path) = (Folder::lock(scratch.path()).unwrap(), |name: &str| scratch.path().join(name));
        ["kept", "removed", "renamed"].iter().for_each(|name| drop(folder.create(name).unwrap()));
        (0..crate::listing::FILES_MIN).for_each(|it| fs::hard_link(path("kept"), path(&format!("{it}.log"))).unwrap());
        folder.list().unwrap();
        fs::remove_file(path("removed")).unwrap();
        folder.create("made").and_then(|_| folder.rename("renamed", "new")).unwrap();
        assert_eq!(folder.list_unsealed().unwrap(), ["kept", "made", "new"]);
    }

    #[test]
    fn a_lasting_folder_is_made_again_and_locked() {
        let scratch = tempfile::tempdir().unwrap();
        let path = scratch.path().join("anchor");
        let folder = Folder::lock_lasting(&path).unwrap();
        fs::remove_dir(&path).unwrap();
        folder.create("file").and_then(|_| folder.sync()).unwrap();
        assert_eq!(Folder::lock(&path).err().unwrap().kind(), ErrorKind::ResourceBusy);
    }

    #[test]
    fn a_folder_that_takes_the_place_of_ours_is_locked_before_it_is_synced() {
        let scratch = tempfile::tempdir().unwrap();
        let path = scratch.path().join("data");
        let folder = Folder::lock(&path).unwrap();
        fs::rename(&path, scratch.path().join("hidden")).and_then(|()| fs::create_dir(&path)).unwrap();
        folder.sync().unwrap();
        assert_eq!(Folder::lock(&path).err().map(|error| error.kind()), Some(ErrorKind::ResourceBusy));
    }

    #[test]
    fn a_folder_has_one_user_at_a_time() {
        let scratch = tempfile::tempdir().unwrap();
        let path = scratch.path().join("data");
        let first = Folder::lock(&path).unwrap();
        assert_eq!(Folder::lock(&path).err().unwrap().kind(), ErrorKind::ResourceBusy);
        drop(first);
        assert!(Folder::lock(&path).is_ok());
    }
}
