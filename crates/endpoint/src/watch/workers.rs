//! Finds a thread that hangs in a client's task while another goes on answering for it.

use std::time::{Duration, Instant};

use tokio::runtime::RuntimeMetrics;

/// A busy thread reports only after every 61 tasks, each of which may decode a request of a million messages.
const QUIET_MAX: Duration = Duration::from_secs(20);

pub struct Workers {
    metrics: RuntimeMetrics,
    /// What each has last reported, and since when.
    seen: Vec<((u64, Duration), Instant)>,
}

impl Workers {
    pub fn new(metrics: RuntimeMetrics) -> Workers {
        Workers { seen: vec![(Default::default(), Instant::now()); metrics.num_workers()], metrics }
    }

    pub fn is_any_hung(&mut self, now: Instant) -> bool {
        for (index, seen) in self.seen.iter_mut().enumerate() {
            let report = (self.metrics.worker_park_unpark_count(index), self.metrics.worker_total_busy_duration(index));
            let is_idle = report.0 % 2 == 1;
            if is_idle || report != seen.0 {
                *seen = (report, now);
            }
        }
        self.seen.iter().any(|&(_, since)| now - since > QUIET_MAX)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn one_hung_thread_of_two_is_found_and_an_idle_one_is_not() {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).build().unwrap();
        let (mut workers, mut now) = (Workers::new(runtime.metrics()), Instant::now());
        let mut comes_to = |is_hung| {
            (0..6000).any(|_| {
                std::thread::sleep(Duration::from_millis(10));
                [0, 1].map(|_| {
                    now += 2 * QUIET_MAX;
                    workers.is_any_hung(now)
                }) == [is_hung; 2]
            })
        };
        let (release, released) = mpsc::channel::<()>();
        runtime.spawn(async move { released.recv() });
        assert!(comes_to(true));
        drop(release);
        assert!(comes_to(false));
    }
}
