//! Syncs the files that a start has found. After a restore they may be in the page cache alone, and a start that waited
//! for a whole log to be written would hold up the stream.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use scree_log::{Cursor, Log, Span, is_damage};

/// Each sync flushes the device. Beyond so many, waiting for other programs' writes as well is quicker.
const SINGLE_SYNCS_MAX: usize = 1000;
const RETRY_GAP: Duration = Duration::from_secs(2);

/// Must precede the store's first job.
pub fn start(folder: PathBuf, log: Log) -> io::Result<()> {
    log.set_unsynced(true);
    let run = move || {
        prove(&log, || sync_all_in(&folder));
        log.set_unsynced(false);
    };
    thread::Builder::new().name("flush".into()).spawn(run).map(drop)
}

/// After a failed sync, Linux takes the pages for written. So the next one succeeds, and only reading the device tells.
fn prove(log: &Log, sync: impl FnMut() -> io::Result<()>) {
    if failures_of("sync", sync) > 0 {
        failures_of("read", || Cursor::uncached(log, 1).survey(Span::new(1, log.reach()), |_| Ok(())));
    }
}

/// Tries until it succeeds.
fn failures_of(verb: &str, mut step: impl FnMut() -> io::Result<()>) -> u64 {
    let mut failures = 0;
    while let Err(error) = step() {
        tracing::warn!(%error, "cannot {verb} the log's files, so they count as no copy");
        thread::sleep(RETRY_GAP);
        failures += 1;
    }
    failures
}

fn sync_all_in(folder: &Path) -> io::Result<()> {
    let entries = fs::read_dir(folder)?.take(SINGLE_SYNCS_MAX + 1).collect::<io::Result<Vec<_>>>()?;
    let sync_file_system = || Ok(rustix::fs::syncfs(File::open(folder)?)?);
    if entries.len() > SINGLE_SYNCS_MAX {
        return sync_file_system();
    }
    // A start syncs all others, and the folder.
    for path in entries.iter().map(fs::DirEntry::path).filter(|path| path.extension().is_some_and(|it| it == "log")) {
        match File::open(path) {
            // It has been pruned, or the scrubber notes it as damage.
            Err(error) if error.kind() == ErrorKind::NotFound || is_damage(&error) => {}
            Err(error) if error.kind() == ErrorKind::PermissionDenied => return sync_file_system(),
            file => file?.sync_all()?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use scree_log::{Appender, Disk, Record, SimDisk};

    use super::*;

    #[test]
    fn what_a_failed_sync_has_dropped_is_damage_by_the_time_the_files_count() {
        let disk = SimDisk::default();
        let log = Log::open(Arc::new(disk.clone()), 400, [0; 32]).unwrap();
        let mut appender = Appender::urgent(&log);
        for position in 1..=30 {
            appender.append(&[Record { span: Span::new(position, position), body: vec![7; 100].into() }]).unwrap();
            log.tend().unwrap();
        }
        let sealed = disk.list().unwrap().into_iter().filter(|name| name.ends_with(".log")).max().unwrap();
        disk.open(&sealed).unwrap().write_at(0, &[0; 200]).unwrap();

        prove(&log, || Ok(()));
        assert!(log.damaged().is_empty(), "a sync that succeeds at once is believed");
        let mut outcomes = [Err(ErrorKind::StorageFull.into()), Ok(())].into_iter();
        prove(&log, || outcomes.next().unwrap());
        assert!(!log.damaged().is_empty());
    }
}
