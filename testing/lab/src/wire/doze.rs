//! Spares a busy relay the wake-up that only the lab causes: the one when bytes have crossed loopback, long before they
//! are due. Whatever is written after a look at the sockets takes at least the shortest delay of the relay's links, so
//! a relay that has to wake before then anyway need not listen meanwhile.

use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use super::links::Links;

/// How late a relay can be with what it did not reckon with: the injector's doorbell, or a link that has become faster.
const DOZE_MAX: Duration = Duration::from_millis(2);
/// The links' delays are read from the board this often.
const REVIEW_GAP: Duration = Duration::from_millis(250);

pub struct Doze {
    looked_at: Instant,
    span: Duration,
    review_at: Instant,
}

impl Doze {
    /// For the calling thread, whose sleeps the kernel would otherwise stretch by 50 µs.
    pub fn new() -> Doze {
        rustix::thread::set_current_timer_slack(Some(NonZeroU64::MIN)).ok();
        let now = Instant::now();
        Doze { looked_at: now, span: Duration::ZERO, review_at: now }
    }

    pub fn note_look(&mut self) {
        self.looked_at = Instant::now();
    }

    /// Sleeps until `deadline`, if nothing new can be due before.
    pub fn until(&mut self, deadline: Instant, links: &Links) {
        if self.looked_at >= self.review_at {
            (self.span, self.review_at) = (links.least_delay().min(DOZE_MAX), self.looked_at + REVIEW_GAP);
        }
        if deadline <= self.looked_at + self.span {
            std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
        }
    }
}
