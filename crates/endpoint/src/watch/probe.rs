//! Tries the disks of the data folder and the anchor, which an idle stream would not, on a thread that nothing waits for.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{Advice, Mode, OFlags};
use rustix::io::Errno;
use scree_log::{Spans, Volume};
use scree_stream::Store;
use tokio::sync::watch;

const PROBE_GAP: Duration = Duration::from_secs(2);
/// However many ask, so that they take few of the disk's syncs.
const PROBE_GAP_MIN: Duration = Duration::from_millis(25);

pub struct Probe {
    readings: watch::Receiver<Reading>,
    wake: mpsc::SyncSender<()>,
}

#[derive(Clone)]
pub struct Reading {
    /// Of the last probe that somebody has asked for.
    began_at: Instant,
    pub taken_at: Instant,
    /// Into which the log may grow.
    pub free_bytes: Option<u64>,
    pub anchor_free_bytes: Option<u64>,
    pub failure: Option<String>,
    /// The anchor's folder has been on another file system than at the start. Each may then lack some of its notes.
    pub has_anchor_moved: bool,
    /// What the log's files are known to lack.
    pub damaged: Spans,
}

impl Probe {
    /// `tend` is called after each round, and may block on those disks.
    pub fn start(
        store: Store,
        data: PathBuf,
        anchor: Option<PathBuf>,
        tend: impl Fn() + Send + 'static,
    ) -> io::Result<Probe> {
        let now = Instant::now();
        let reading = Reading {
            began_at: now,
            taken_at: now,
            free_bytes: None,
            anchor_free_bytes: None,
            failure: None,
            has_anchor_moved: false,
            damaged: Spans::default(),
        };
        let ((sender, readings), home) = (watch::channel(reading), anchor.as_deref().and_then(device));
        let (wake, wakes) = mpsc::sync_channel(1);
        thread::Builder::new()
            .name("probe".into())
            .spawn(move || run(&sender, &wakes, (&store, &data), anchor.as_deref(), home, tend))?;
        Ok(Probe { readings, wake })
    }

    pub fn read(&self) -> Reading {
        self.readings.borrow().clone()
    }

    /// Returns once the reading is of a probe that began after this call.
    pub async fn take_anew(&self) {
        let asked_at = Instant::now();
        self.wake.try_send(()).ok();
        self.readings.clone().wait_for(|reading| reading.began_at > asked_at).await.expect("its thread never ends");
    }
}

fn run(
    readings: &watch::Sender<Reading>,
    wakes: &mpsc::Receiver<()>,
    (store, data): (&Store, &Path),
    anchor: Option<&Path>,
    home: Option<u64>,
    tend: impl Fn(),
) {
    let log = store.log();
    let (mut file, mut has_anchor_moved, mut tend_at) = (None, false, Instant::now());
    let (mut began_at, mut is_asked) = (readings.borrow().began_at, false);
    loop {
        let now = Instant::now();
        let free_bytes = log.room_bytes().or_else(|| Volume::free_bytes_at(data));
        readings.send_modify(|reading| reading.free_bytes = free_bytes);
        // A file that is kept open would stop an operator from making the anchor's disk read-only.
        let mut failure = fault(data, &mut file).or_else(|| fault(anchor?, &mut None));
        if is_asked {
            began_at = now;
            failure = failure.or_else(|| fault_in(data, log.glance_at_files()));
            failure = failure.or_else(|| fault_in(anchor?, store.watch_anchor()));
        }
        has_anchor_moved |= home.zip(anchor.and_then(device)).is_some_and(|(home, present)| home != present);
        readings.send_replace(Reading {
            began_at,
            taken_at: Instant::now(),
            free_bytes,
            anchor_free_bytes: anchor.and_then(Volume::free_bytes_at),
            failure,
            has_anchor_moved,
            damaged: log.unmended(),
        });
        if tend_at <= now {
            tend();
            tend_at = now + PROBE_GAP;
        }
        thread::sleep(PROBE_GAP_MIN);
        is_asked = wakes.recv_timeout(PROBE_GAP).is_ok();
    }
}

fn device(folder: &Path) -> Option<u64> {
    Some(folder.metadata().ok()?.dev())
}

fn fault(folder: &Path, kept: &mut Option<File>) -> Option<String> {
    fault_in(folder, write(folder, kept))
}

fn fault_in(folder: &Path, outcome: io::Result<()>) -> Option<String> {
    outcome.err().filter(is_fault).map(|error| format!("{error} in {}", folder.display()))
}

/// The file has no name, so no backup sees it. Where there can be no such file, the folder is synced instead.
fn write(folder: &Path, kept: &mut Option<File>) -> io::Result<()> {
    let create = || rustix::fs::open(folder, OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC, Mode::WUSR);
    let file = match kept.take().map_or_else(|| create().map(File::from), Ok) {
        Err(Errno::OPNOTSUPP) => return File::open(folder)?.sync_all(),
        file => file?,
    };
    file.write_all_at(&[1], 0)?;
    file.sync_data()?;
    rustix::fs::fadvise(&file, 0, None, Advice::DontNeed).ok();
    file.read_exact_at(&mut [0], 0)?;
    *kept = Some(file);
    Ok(())
}

/// A lack of room is none, since the log may have set some aside. Nor is what says nothing of the disk.
fn is_fault(error: &io::Error) -> bool {
    let lacks = [Errno::NOSPC, Errno::DQUOT, Errno::FBIG, Errno::MFILE, Errno::NFILE, Errno::NOMEM];
    let refusals = [Errno::NOENT, Errno::ACCESS, Errno::PERM, Errno::INVAL, Errno::ISDIR, Errno::NOSYS, Errno::INTR];
    Errno::from_io_error(error).is_some_and(|errno| !lacks.contains(&errno) && !refusals.contains(&errno))
}
