//! Tries the disks of the data folder and the anchor, which an idle stream would not, on a thread that nothing waits for.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

const PROBE_GAP: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Probe(Arc<Mutex<Reading>>);

#[derive(Clone)]
pub struct Reading {
    pub taken_at: Instant,
    pub free_bytes: Option<u64>,
    pub failure: Option<String>,
    /// The anchor's folder has been on another file system than at the start. Each may then lack some of its notes.
    pub has_anchor_moved: bool,
}

impl Probe {
    /// `tend` is called after each round, and may block on those disks.
    pub fn start(data: PathBuf, anchor: Option<PathBuf>, tend: impl Fn() + Send + 'static) -> io::Result<Probe> {
        let reading = Reading { taken_at: Instant::now(), free_bytes: None, failure: None, has_anchor_moved: false };
        let probe = Probe(Arc::new(Mutex::new(reading)));
        let (own, home) = (probe.clone(), anchor.as_deref().and_then(device));
        thread::Builder::new().name("probe".into()).spawn(move || own.run(&data, anchor.as_deref(), home, tend))?;
        Ok(probe)
    }

    pub fn read(&self) -> Reading {
        self.lock().clone()
    }

    fn run(&self, data: &Path, anchor: Option<&Path>, home: Option<u64>, tend: impl Fn()) {
        let (mut file, mut has_anchor_moved) = (None, false);
        loop {
            let free_bytes = rustix::fs::statvfs(data).ok().map(|disk| disk.f_bavail * disk.f_frsize);
            self.lock().free_bytes = free_bytes;
            // A file that is kept open would stop an operator from making the anchor's disk read-only.
            let failure = fault(data, &mut file).or_else(|| fault(anchor?, &mut None));
            has_anchor_moved |= home.zip(anchor.and_then(device)).is_some_and(|(home, present)| home != present);
            *self.lock() = Reading { taken_at: Instant::now(), free_bytes, failure, has_anchor_moved };
            tend();
            thread::sleep(PROBE_GAP);
        }
    }

    fn lock(&self) -> MutexGuard<'_, Reading> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

fn device(folder: &Path) -> Option<u64> {
    Some(folder.metadata().ok()?.dev())
}

fn fault(folder: &Path, kept: &mut Option<File>) -> Option<String> {
    write(folder, kept).err().filter(is_fault).map(|error| format!("{error} in {}", folder.display()))
}

/// The file has no name, so no backup sees it. Where there can be no such file, the folder is synced instead.
fn write(folder: &Path, kept: &mut Option<File>) -> io::Result<()> {
    let create = || rustix::fs::open(folder, OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC, Mode::WUSR);
    let file = match kept.take().map_or_else(|| create().map(File::from), Ok) {
        Err(Errno::OPNOTSUPP) => return File::open(folder)?.sync_all(),
        file => file?,
    };
    file.write_all_at(&[1], 0)?;
    file.sync_data()?;
    *kept = Some(file);
    Ok(())
}

/// A lack of room is none, since the log may have set some aside.
fn is_fault(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::ROFS))
}
