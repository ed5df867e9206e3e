//! Time for the machines under test.

use std::time::Duration;

use arbitrary::Arbitrary;
use scree_base::Instant;
use scree_mesh::wire::Micros;

/// A link can be found down, given up and dialled in one instant. A machine that wants more turns is spinning.
const TIMEOUTS_PER_INSTANT_MAX: u32 = 4;

/// A number from 0 to `u32::MAX` in one byte, with every order of magnitude equally likely.
#[derive(Clone, Copy, Debug, Default, Arbitrary)]
pub struct Magnitude(pub u8);

impl From<Magnitude> for u32 {
    fn from(magnitude: Magnitude) -> u32 {
        ((f64::from(magnitude.0) * 32.0 / 255.0).exp2() - 1.0) as u32
    }
}

impl From<Magnitude> for Micros {
    fn from(magnitude: Magnitude) -> Micros {
        Micros(magnitude.into())
    }
}

impl From<Magnitude> for Duration {
    fn from(magnitude: Magnitude) -> Duration {
        Micros::from(magnitude).into()
    }
}

/// Notices a busy timer loop.
#[derive(Default)]
pub struct Clock {
    pub now: Instant,
    timeouts_this_instant: u32,
}

impl Clock {
    /// Moves on to `timeout` and returns true, or to `end` if that comes first.
    pub fn advance(&mut self, timeout: Option<Instant>, end: Instant) -> bool {
        let due = timeout.filter(|&timeout| timeout <= end);
        let is_stuck = due.is_some_and(|due| due <= self.now);
        self.timeouts_this_instant = if is_stuck { self.timeouts_this_instant + 1 } else { 0 };
        assert!(self.timeouts_this_instant <= TIMEOUTS_PER_INSTANT_MAX, "a timer is due again and again");
        self.now = self.now.max(due.unwrap_or(end));
        due.is_some()
    }
}
