//! Whether messages wait long for their receipts. The receiver is told, since it cannot miss what it has not heard of.

use scree_base::Instant;

use crate::limits::LATENESS;

#[derive(Default)]
pub struct Lateness {
    /// A position that is synced and not saved, and since when it has been.
    awaited: Option<(u64, Instant)>,
    pub is_late: bool,
}

impl Lateness {
    pub fn review(&mut self, now: Instant, saved: u64, synced: u64) {
        let is_overdue = self.awaited.is_some_and(|(_, since)| now - since >= LATENESS);
        self.awaited.take_if(|(position, _)| !(saved + 1..=synced).contains(position));
        // A trickle that saves one late message after another is late throughout.
        self.is_late = saved < synced && (is_overdue || self.is_late && self.awaited.is_some());
        self.awaited = self.awaited.or((saved < synced).then_some((synced, now)));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// One message a second is synced.
    fn late_seconds(saved: impl Fn(u64) -> u64) -> Vec<u64> {
        let mut lateness = Lateness::default();
        let is_late = |&at: &u64| {
            lateness.review(Instant::START + Duration::from_secs(at), saved(at), at);
            lateness.is_late
        };
        (1..20).filter(is_late).collect()
    }

    #[test]
    fn a_trickle_is_late_until_it_has_caught_up() {
        assert_eq!(late_seconds(|at| at - 1), [0; 0]);
        assert_eq!(late_seconds(|at| if at < 15 { at / 5 } else { at }), Vec::from_iter(4..15));
    }
}
