//! Syncs the files that a start has found. After a restore they may be in the page cache alone, and a start that waited
//! for a whole log to be written would hold up the stream.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use scree_log::{Cursor, Log, Span, Spans, is_damage};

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
/// An earlier start may have ended on such a failure, in a file that this one has sealed.
fn prove(log: &Log, sync: impl FnMut() -> io::Result<()>) {
    let has_failed = failures_of("sync", sync) > 0;
    let doubted = if has_failed { Spans::from_iter([Span::new(1, log.reach())]) } else { log.sealed_by_start() };
    failures_of("read", || doubted.iter().try_for_each(|span| Cursor::uncached(log, 1).survey(span, |_| Ok(()))));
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

    fn written(disk: &SimDisk, segment_bytes: u64) -> Log {
        let log = Log::open(Arc::new(disk.clone()), segment_bytes, [0; 32]).unwrap();
        let mut appender = Appender::urgent(&log);
        for position in 1..=30 {
            appender.append(&[Record { span: Span::new(position, position), body: vec![7; 100].into() }]).unwrap();
            log.tend().unwrap();
        }
        log
    }

    fn zero_the_front_of_the_last_sealed_file(disk: &SimDisk) {
        let sealed = disk.list().unwrap().into_iter().filter(|name| name.ends_with(".log")).max().unwrap();
        disk.open(&sealed).unwrap().write_at(0, &[0; 200]).unwrap();
    }

    #[test]
    fn a_file_that_the_start_has_sealed_is_read_although_no_sync_fails() {
        let disk = SimDisk::default();
        drop(written(&disk, 1 << 20));
        let log = Log::open(Arc::new(disk.clone()), 1 << 20, [1; 32]).unwrap();
        zero_the_front_of_the_last_sealed_file(&disk);
        prove(&log, || Ok(()));
        assert!(!log.damaged().is_empty());
    }

    #[test]
    fn what_a_failed_sync_has_dropped_is_damage_by_the_time_the_files_count() {
        let disk = SimDisk::default();
        let log = written(&disk, 400);
        zero_the_front_of_the_last_sealed_file(&disk);
        prove(&log, || Ok(()));
        assert!(log.damaged().is_empty(), "a sync that succeeds at once is believed");
        let mut outcomes = [Err(ErrorKind::StorageFull.into()), Ok(())].into_iter();
        prove(&log, || outcomes.next().unwrap());
        assert!(!log.damaged().is_empty());
    }
}
