//! What the operating system does to a node: it keeps its clock, queues its inputs, and may not run it.

use std::time::Duration;

use scree_mesh::Input;

use crate::clock::Clock;
use crate::cores::Cores;
use crate::stages::Batch;
use crate::transports::Transports;
use crate::tray::Tray;

/// A machine that asks for this many turns without time passing would hang its daemon.
const TURNS_AT_ONCE_MAX: u32 = 10_000;

pub struct Process {
    pub clock: Clock,
    pub paused: bool,
    /// From the model of the transports.
    pub inbox: Vec<Input>,
    /// Unless they are modelled.
    pub transports: Option<Transports>,
    /// If the transports have a thread of their own.
    pub tray: Option<Box<Tray>>,
    /// By [`crate::Stage`].
    pub batches: [Option<Batch>; 2],
    /// What no core has been booked for yet.
    pub unpaid_work: Duration,
    core_at: Option<Duration>,
    last_turn_at: Duration,
    /// Taken at that time.
    turns: u32,
}

impl Process {
    pub fn start(now: Duration, clock: Clock) -> Process {
        Process {
            clock,
            paused: false,
            inbox: Vec::new(),
            transports: None,
            tray: None,
            batches: [None, None],
            unpaid_work: Duration::ZERO,
            core_at: None,
            last_turn_at: now,
            turns: 0,
        }
    }

    /// Takes a place in the queue if it has none. Returns when its turn comes, unless that is now.
    pub fn wait_for_core(&mut self, now: Duration, cores: &mut Cores) -> Option<Duration> {
        let start = self.core_at.unwrap_or_else(|| cores.queue(now, std::mem::take(&mut self.unpaid_work)));
        self.core_at = Some(start).filter(|&start| now < start);
        self.core_at
    }

    /// Returns whether the machine is spinning.
    pub fn count_turn(&mut self, now: Duration) -> bool {
        self.turns = if self.last_turn_at == now { self.turns + 1 } else { 1 };
        self.last_turn_at = now;
        self.turns > TURNS_AT_ONCE_MAX
    }
}
