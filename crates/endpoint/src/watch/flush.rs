//! Syncs the files that a start has found. After a restore they may be in the page cache alone, and a start that waited
//! for a whole log to be written would hold up the stream.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

/// Each sync flushes the device. Beyond so many, waiting for other programs' writes as well is quicker.
const SINGLE_SYNCS_MAX: usize = 1000;
const RETRY_GAP: Duration = Duration::from_secs(2);

pub fn start(folder: PathBuf, on_synced: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let run = move || {
        while let Err(error) = sync_all_in(&folder) {
            tracing::warn!(%error, "cannot sync the files in {}, so they count as no copy", folder.display());
            thread::sleep(RETRY_GAP);
        }
        on_synced();
    };
    thread::Builder::new().name("flush".into()).spawn(run).map(drop)
}

fn sync_all_in(folder: &Path) -> io::Result<()> {
    let entries = fs::read_dir(folder)?.take(SINGLE_SYNCS_MAX + 1).collect::<io::Result<Vec<_>>>()?;
    let sync_file_system = || Ok(rustix::fs::syncfs(File::open(folder)?)?);
    if entries.len() > SINGLE_SYNCS_MAX {
        return sync_file_system();
    }
    // A start syncs all others, and the folder.
    for path in entries.iter().map(fs::DirEntry::path).filter(|path| path.extension().is_some_and(|it| it == "log")) {
        match File::open(path).and_then(|file| file.sync_all()) {
            // It has been pruned.
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) if error.kind() == ErrorKind::PermissionDenied => return sync_file_system(),
            synced => synced?,
        }
    }
    Ok(())
}
