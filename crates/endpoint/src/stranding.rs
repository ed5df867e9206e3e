//! When a leader makes way because its own line to the mesh has failed. Its peers still hear it, so nothing else would.

use std::time::{Duration, Instant};

/// Longer than one member may be behind another in redialling, when the whole site's line comes back.
const PATIENCE_MIN: Duration = Duration::from_secs(1);
/// After so many times its present length without a use, the patience is short again.
const PATIENCE_MEMORY: u32 = 64;

/// The patience doubles with each use, since on a very narrow line any leader hears nothing while a packet crosses.
pub struct Stranding {
    since: Option<Instant>,
    patience: Duration,
    gave_up_at: Instant,
}

impl Stranding {
    pub fn new(now: Instant) -> Stranding {
        Stranding { since: None, patience: PATIENCE_MIN, gave_up_at: now }
    }

    /// `is_stranded` says that this member leads and hears no neighbour, while another does. Call it several times a second.
    pub fn is_handover_due(&mut self, now: Instant, is_stranded: bool) -> bool {
        if now - self.gave_up_at > PATIENCE_MEMORY * self.patience {
            self.patience = PATIENCE_MIN;
        }
        self.since = is_stranded.then(|| self.since.unwrap_or(now));
        let is_due = self.since.take_if(|since| now - *since >= self.patience).is_some();
        if is_due {
            (self.patience, self.gave_up_at) = (2 * self.patience, now);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In tenths of a second.
    fn handovers(is_stranded: impl Fn(u32) -> bool) -> Vec<u32> {
        let start = Instant::now();
        let mut stranding = Stranding::new(start);
        let is_due = |&at: &u32| stranding.is_handover_due(start + at * Duration::from_millis(100), is_stranded(at));
        (0..10_000).filter(is_due).collect()
    }

    #[test]
    fn short_silences_cost_no_handover_and_repeated_ones_ever_fewer() {
        assert_eq!(handovers(|at| at % 10 != 0), [0; 0]);
        assert_eq!(handovers(|at| at < 100 || (9000..9015).contains(&at)), [10, 31, 72, 9010]);
    }
}
