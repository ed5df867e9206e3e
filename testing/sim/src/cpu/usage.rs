//! Where the simulated CPU time went.

use std::collections::BTreeMap;
use std::time::Duration;

use scree_faults::Waits;
use serde::Serialize;

use super::Thread;
use super::meter::Work;

const BUSIEST_THREADS: usize = 5;

/// From the end of the warm-up to the end of the load.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Usage {
    /// Those of all nodes, without tunnels and other programs.
    pub cores: f64,
    pub cores_by_work: BTreeMap<Work, f64>,
    /// With the share of a core that each took.
    pub busiest_threads: Vec<(String, f64)>,
    pub core_wait_p99_ms: f64,
}

pub struct Books {
    measured: [Duration; 2],
    nanos_by_work: BTreeMap<Work, f64>,
    by_thread: BTreeMap<Thread, Duration>,
    waits: Waits,
}

impl Books {
    pub fn new(measured: [Duration; 2]) -> Books {
        Books { measured, nanos_by_work: BTreeMap::new(), by_thread: BTreeMap::new(), waits: Waits::coarse() }
    }

    pub fn note_work(&mut self, now: Duration, work: Work, nanos: f64) {
        if self.counts(now) {
            *self.nanos_by_work.entry(work).or_default() += nanos;
        }
    }

    pub fn note_turn(&mut self, now: Duration, thread: Thread, time: Duration) {
        if self.counts(now) && !matches!(thread, Thread::Background(..)) {
            *self.by_thread.entry(thread).or_default() += time;
        }
    }

    pub fn note_wait(&mut self, now: Duration, wait: Duration) {
        if self.counts(now) {
            self.waits.record(wait);
        }
    }

    pub fn usage(&self, now: Duration) -> Usage {
        let span_ns = now.min(self.measured[1]).saturating_sub(self.measured[0]).as_nanos().max(1) as f64;
        let cores_by_work: BTreeMap<_, _> = self.nanos_by_work.iter().map(|(&work, ns)| (work, ns / span_ns)).collect();
        let mut threads = Vec::from_iter(&self.by_thread);
        threads.sort_by_key(|&(_, time)| std::cmp::Reverse(time));
        let busiest = threads.into_iter().take(BUSIEST_THREADS);
        Usage {
            cores: cores_by_work.range(..Work::Tunnels).map(|(_, cores)| cores).sum(),
            cores_by_work,
            busiest_threads: busiest.map(|(&thread, time)| (name(thread), time.as_nanos() as f64 / span_ns)).collect(),
            core_wait_p99_ms: self.waits.figures().wait_p99_ms,
        }
    }

    fn counts(&self, now: Duration) -> bool {
        (self.measured[0]..self.measured[1]).contains(&now)
    }
}

fn name(thread: Thread) -> String {
    let name = match thread {
        Thread::Mesh(node) => format!("{node} mesh"),
        Thread::Links(node) => format!("{node} links"),
        Thread::Stage(node, stage) => format!("{node} {stage:?}"),
        Thread::Tunnel(machine, way) => format!("machine {machine} tunnel {way:?}"),
        Thread::Background(machine, _) => format!("machine {machine} background"),
    };
    name.to_lowercase()
}
