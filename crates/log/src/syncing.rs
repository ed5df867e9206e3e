//! Syncs that run side by side, so that a commit to several files waits only for the slowest.

use std::sync::{Mutex, mpsc};
use std::{fs, io, thread};

use crate::lock::lock;

/// Threads are kept, since starting one costs about as much as a quick disk's sync.
static IDLE: Mutex<Vec<Helper>> = Mutex::new(Vec::new());

/// A sync that has begun. Dropping it waits too, or it could swallow the error of a later write.
#[must_use]
pub struct Syncing {
    helper: Option<Helper>,
    on_synced: Vec<Box<dyn FnOnce() -> io::Result<()>>>,
}

struct Helper {
    files: mpsc::Sender<fs::File>,
    outcomes: mpsc::Receiver<io::Result<()>>,
}

impl Syncing {
    pub(crate) fn done() -> Syncing {
        Syncing { helper: None, on_synced: Vec::new() }
    }

    pub(crate) fn on_another_thread(file: &fs::File) -> io::Result<Syncing> {
        let (file, idle) = (file.try_clone()?, lock(&IDLE).pop());
        let helper = idle.map_or_else(Helper::start, Ok)?;
        helper.files.send(file).expect("its thread lasts as long as the helper");
        Ok(Syncing { helper: Some(helper), on_synced: Vec::new() })
    }

    /// For a file that wraps another. `step` runs at the end of a wait that succeeds.
    pub fn and_then(mut self, step: impl FnOnce() -> io::Result<()> + 'static) -> Syncing {
        self.on_synced.push(Box::new(step));
        self
    }

    pub fn wait(mut self) -> io::Result<()> {
        self.finish()?;
        self.on_synced.drain(..).try_for_each(|step| step())
    }

    fn finish(&mut self) -> io::Result<()> {
        let Some(helper) = self.helper.take() else { return Ok(()) };
        let outcome = helper.outcomes.recv().expect("its thread lasts as long as the helper");
        lock(&IDLE).push(helper);
        outcome
    }
}

impl Drop for Syncing {
    fn drop(&mut self) {
        let _ = self.finish();
    }
}

impl Helper {
    fn start() -> io::Result<Helper> {
        let ((files, queued), (answers, outcomes)) = (mpsc::channel::<fs::File>(), mpsc::channel());
        let run = move || queued.iter().try_for_each(|file| answers.send(file.sync_data()));
        thread::Builder::new().name("sync".into()).spawn(run)?;
        Ok(Helper { files, outcomes })
    }
}
