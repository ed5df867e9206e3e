//! Removes a large file without holding up the commits to its disk (`journal/pruning-and-the-tail.md`).
//!
//! A file system frees, and may discard, all blocks of a file in one go. Any sync meanwhile waits for that.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// A longer file is freed in such slices, after its folder has been synced.
pub const REMOVAL_SLICE_BYTES: u64 = 4 << 20;

/// As after [`fs::remove_file`], the room is free when it returns, and whoever has the file open or under another name
/// keeps all of it.
pub fn remove_in_slices(path: &Path) -> io::Result<()> {
    let is_large = fs::symlink_metadata(path).is_ok_and(|it| it.is_file() && it.len() > REMOVAL_SLICE_BYTES);
    let file = is_large.then(|| OpenOptions::new().write(true).open(path).ok()).flatten();
    fs::remove_file(path)?;
    // Closing it frees whatever is left.
    if let Some((file, folder)) = file.zip(path.parent()) {
        shrink(&file, folder).ok();
    }
    Ok(())
}

fn shrink(file: &File, folder: &Path) -> io::Result<()> {
    let status = file.metadata()?;
    if status.nlink() > 0 || !is_open_only_here(file) {
        return Ok(());
    }
    // Or a power cut might bring the name back with half of the content.
    File::open(folder)?.sync_all()?;
    (1..status.len().div_ceil(REMOVAL_SLICE_BYTES))
        .rev()
        .try_for_each(|slices| file.set_len(slices * REMOVAL_SLICE_BYTES))
}

/// The kernel gives a write lease only then. It would tell of a rival with `SIGIO`, which kills, so that is changed first.
#[expect(unsafe_code, reason = "no library offers leases safely")]
fn is_open_only_here(file: &File) -> bool {
    const F_SETSIG: libc::c_int = 10;
    let steps = [(F_SETSIG, libc::SIGURG), (libc::F_SETLEASE, libc::F_WRLCK), (libc::F_SETLEASE, libc::F_UNLCK)];
    // SAFETY: these commands take no pointer, and the descriptor is open.
    steps.into_iter().all(|(command, argument)| unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } == 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES: u64 = 3 * REMOVAL_SLICE_BYTES;

    #[test]
    fn only_a_file_that_nobody_else_has_is_cut() {
        let scratch = tempfile::tempdir().unwrap();
        let [linked, link, read, lone] = ["linked", "link", "read", "lone"].map(|name| scratch.path().join(name));
        [&linked, &read, &lone].iter().for_each(|path| File::create(path).unwrap().set_len(BYTES).unwrap());
        fs::hard_link(&linked, &link).unwrap();
        // A handle to a path alone does not open the file.
        let watcher = rustix::fs::open(&lone, rustix::fs::OFlags::PATH, rustix::fs::Mode::empty()).unwrap();
        let reader = File::open(&read).unwrap();
        [&linked, &read, &lone].iter().for_each(|path| remove_in_slices(path).unwrap());
        let sizes = [fs::metadata(link), reader.metadata(), File::from(watcher).metadata()].map(|it| it.unwrap().len());
        assert_eq!(sizes, [BYTES, BYTES, REMOVAL_SLICE_BYTES]);
        assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 1);
    }
}
