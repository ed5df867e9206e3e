//! What the threads and tasks of one run share.

use std::fmt::Display;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use scree_base::NodeId;
use scree_faults::{Load, Schedule};
use tokio::sync::Notify;

use super::leaders::{Failover, Leaders};
use super::ledger::Ledger;
use super::payload::Payloads;
use super::violations::Check;
use crate::Interrupt;

/// Messages that fall due within this span go out together, and the delay counts toward their wait.
const PACE_GAP: Duration = Duration::from_micros(500);

pub struct Stage {
    pub payloads: Payloads,
    pub window: u64,
    /// One for each producer, rung when it has a message due.
    pub doorbells: Vec<Notify>,
    pub interrupt: Interrupt,
    pub leaders: Leaders,
    failovers: Mutex<Vec<Failover>>,
    ledger: Mutex<Ledger>,
    load_start: OnceLock<Instant>,
}

impl Stage {
    pub fn new(load: &Load, keep_bytes: Option<u64>, leaders: Leaders, interrupt: Interrupt) -> Stage {
        Stage {
            payloads: Payloads::draw(),
            window: load.window(),
            doorbells: (0..load.producers).map(|_| Notify::new()).collect(),
            interrupt,
            leaders,
            failovers: Mutex::default(),
            ledger: Mutex::new(Ledger::new(load, keep_bytes)),
            load_start: OnceLock::new(),
        }
    }

    /// Read the time only once this is held, so that the ledger's times follow the order of its entries.
    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().expect("a panic ends the run")
    }

    pub fn failovers(&self) -> MutexGuard<'_, Vec<Failover>> {
        self.failovers.lock().expect("a panic ends the run")
    }

    pub async fn watch_member(self: Arc<Self>, member: NodeId) -> Result<()> {
        let note = |leader| self.failovers().push(Failover { at_s: self.now().as_secs_f64(), leader });
        self.leaders.keep_asking(member, note).await
    }

    pub fn flag(&self, check: Check, detail: impl Display) {
        self.ledger().violations.flag(self.now(), check, detail);
    }

    pub fn start_clock(&self) {
        self.load_start.get_or_init(Instant::now);
        scree_base::stamp!("start");
    }

    /// Stands at zero until the load starts.
    pub fn now(&self) -> Duration {
        self.load_start.get().map_or(Duration::ZERO, Instant::elapsed)
    }

    pub fn sleep_until(&self, time: Duration) -> Result<()> {
        self.interrupt.sleep(time.saturating_sub(self.now()))
    }

    /// Open loop: messages fall due whether or not the sender keeps up.
    pub fn pace(&self, schedule: Schedule) -> Result<()> {
        let (mut schedule, mut now) = (schedule.peekable(), Duration::ZERO);
        while let Some(next) = schedule.peek() {
            self.sleep_until(next.at.max(now + PACE_GAP))?;
            now = self.now();
            let batch: Vec<_> = std::iter::from_fn(|| schedule.next_if(|due| due.at <= now)).collect();
            let mut ledger = self.ledger();
            batch.iter().for_each(|&due| ledger.handle_due(due));
            drop(ledger);
            batch.iter().for_each(|due| self.doorbells[due.producer as usize].notify_one());
        }
        Ok(())
    }
}
