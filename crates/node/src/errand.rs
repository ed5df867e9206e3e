//! Work on a mount that may hang, for a thread that must not.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};

/// A withdrawal waits this long for a mount that has begun to hang.
const MOUNT_WAIT_MAX: Duration = Duration::from_secs(10);

/// Does one job at a time. While one hangs the next fail at once, so threads do not pile up, and no write overtakes another.
#[derive(Clone)]
pub struct Errands {
    place: String,
    /// `None` if jobs run on the caller's own thread.
    patience: Option<Duration>,
    is_busy: Arc<AtomicBool>,
}

impl Errands {
    /// `place` is for the error.
    pub fn at(place: impl Into<String>) -> Errands {
        Errands { place: place.into(), patience: Some(MOUNT_WAIT_MAX), is_busy: Arc::default() }
    }

    /// For a caller that has nothing more urgent to do.
    pub(crate) fn unhurried() -> Errands {
        Errands { patience: None, ..Errands::at("") }
    }

    pub fn run<T: Send + 'static>(&self, job: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let Some(patience) = self.patience else { return job() };
        let hangs = || anyhow!("cannot use {}: its file system does not answer", self.place);
        if self.is_busy.swap(true, SeqCst) {
            return Err(hangs());
        }
        let ((done, outcome), is_busy) = (mpsc::channel(), self.is_busy.clone());
        let begun = thread::Builder::new().name("errand".into()).spawn(move || {
            let outcome = job();
            is_busy.store(false, SeqCst);
            done.send(outcome).ok()
        });
        begun.inspect_err(|_| self.is_busy.store(false, SeqCst))?;
        outcome.recv_timeout(patience).map_err(|_| hangs())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_that_hangs_is_given_up_and_bars_the_next_until_it_ends() {
        let (errands, (release, released)) = (Errands::at("node.crt"), mpsc::channel());
        let hasty = Errands { patience: Some(Duration::from_millis(10)), ..errands.clone() };
        assert!(hasty.run(move || Ok(released.recv()?)).unwrap_err().to_string().contains("does not answer"));
        assert!(errands.run(|| Ok(())).is_err());
        release.send(()).unwrap();
        while errands.run(|| Ok(())).is_err() {
            thread::yield_now();
        }
    }
}
