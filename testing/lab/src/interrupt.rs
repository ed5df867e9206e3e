//! Ctrl-C as an ordinary error, so that the way out cleans up.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

/// The longest that a sleeper takes to notice.
const NAP: Duration = Duration::from_millis(50);

#[derive(Clone, Default)]
pub struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    /// From now on, the signals that would end this process raise the interrupt instead.
    pub fn catch() -> Result<Interrupt> {
        let interrupt = Interrupt::default();
        for signal in [SIGHUP, SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, interrupt.0.clone())?;
        }
        Ok(interrupt)
    }

    pub fn raise(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    pub fn is_raised(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    pub fn sleep(&self, span: Duration) -> Result<()> {
        self.sleep_until(Instant::now() + span)
    }

    pub fn sleep_until(&self, deadline: Instant) -> Result<()> {
        loop {
            ensure!(!self.is_raised(), "interrupted");
            match deadline.checked_duration_since(Instant::now()) {
                Some(left) => std::thread::sleep(left.min(NAP)),
                None => return Ok(()),
            }
        }
    }
}
