//! What both systems are offered, and how both are judged.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep_until};

const MESSAGE_BYTES: usize = 1024;
const WARM_UP_S: u32 = 2;

#[derive(Clone, Copy, clap::Args)]
pub struct Load {
    /// Messages a second.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[arg(long, value_parser = clap::value_parser!(u32).range(i64::from(WARM_UP_S) + 1..))]
    seconds: u32,
}

#[derive(Clone, Copy)]
pub struct Schedule {
    load: Load,
    start: Instant,
}

pub struct Run {
    pub schedule: Schedule,
    confirmed_at: Vec<Instant>,
}

/// Compares what is read with what was confirmed.
#[derive(Default)]
pub struct Check {
    copies: Vec<u32>,
    highest: usize,
    reordered: usize,
    foreign: usize,
}

pub fn payload(index: u32) -> Bytes {
    index.to_le_bytes().repeat(MESSAGE_BYTES / size_of::<u32>()).into()
}

impl Load {
    pub fn length(self) -> Duration {
        Duration::from_secs(self.seconds.into())
    }

    /// Tells the caller, which times its fault from here.
    pub fn begin(self) -> Run {
        println!("begun");
        Run { schedule: Schedule { load: self, start: Instant::now() }, confirmed_at: Vec::new() }
    }
}

impl Schedule {
    /// A system that is behind at the end is not given the rest.
    pub fn is_offered(self, index: u32) -> bool {
        self.due(index).max(Instant::now()) < self.end()
    }

    pub async fn await_due(self, index: u32) {
        // Even a timer that is overdue can take a millisecond.
        if Instant::now() < self.due(index) {
            sleep_until(self.due(index)).await;
        }
    }

    fn due(self, index: u32) -> Instant {
        self.start + Duration::from_secs(index.into()) / self.load.rate
    }

    fn end(self) -> Instant {
        self.start + self.load.length()
    }
}

impl Run {
    pub fn confirmed(&self) -> u32 {
        self.confirmed_at.len() as u32
    }

    pub fn note_confirmed(&mut self, count: u32) {
        self.confirmed_at.resize(count as usize, Instant::now());
    }
}

impl fmt::Display for Run {
    /// A message that was never sent counts as having waited until the end. With many of those, waits mean nothing.
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (schedule, Load { rate, seconds }) = (self.schedule, self.schedule.load);
        let span = schedule.due(rate * WARM_UP_S)..schedule.end();
        let per_s = self.confirmed_at.iter().filter(|at| span.contains(at)).count() as u32 / (seconds - WARM_UP_S);
        if self.confirmed() < rate * (seconds - 1) {
            return write!(f, "rate={per_s} behind");
        }
        let wait = |index| *self.confirmed_at.get(index as usize).unwrap_or(&span.end) - schedule.due(index);
        let mut waits: Vec<_> = (rate * WARM_UP_S..rate * seconds).map(wait).collect();
        waits.sort_unstable();
        let [p50, p99, max] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100].as_secs_f64() * 1e3);
        write!(f, "rate={per_s} p50={p50:.1} p99={p99:.1} max={max:.0}")
    }
}

impl Check {
    pub fn of(run: &Run) -> Check {
        Check { copies: vec![0; run.confirmed_at.len()], ..Check::default() }
    }

    pub fn note_read(&mut self, bytes: &[u8]) {
        let index = bytes.first_chunk().copied().map(u32::from_le_bytes).filter(|&index| payload(index) == bytes);
        let Some(index) = index.map(|index| index as usize).filter(|&index| index < self.copies.len()) else {
            self.foreign += 1;
            return;
        };
        self.copies[index] += 1;
        self.reordered += usize::from(index < self.highest);
        self.highest = self.highest.max(index);
    }

    pub fn has_held(&self) -> bool {
        self.reordered + self.foreign == 0 && self.copies.iter().all(|&copies| copies == 1)
    }
}

impl fmt::Display for Check {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Check { copies, reordered, foreign, .. } = self;
        write!(f, "checked={} ", copies.len())?;
        if self.has_held() {
            return f.write_str("ok");
        }
        let lost = copies.iter().filter(|&&copies| copies == 0).count();
        let repeated = copies.iter().filter(|&&copies| copies > 1).count();
        write!(f, "lost={lost} repeated={repeated} reordered={reordered} foreign={foreign}")
    }
}
