//! A virtual machine shares its host, which now and then gives a core to somebody else.

use std::time::Duration;

use rand::Rng;

/// About how long a machine kept its share.
const SPELL: Duration = Duration::from_secs(10);
/// Not measured. It is fitted to the waits of `corvane` with default settings (`journal/collapse-on-machines.md`).
const STALL_MEAN: Duration = Duration::from_millis(5);

pub struct Steal {
    share_mean: f64,
    /// Stolen time for each second of work.
    share: f64,
    spell_ends: Duration,
    /// In seconds. It is below zero after a stall, until enough work has made up for that.
    owed: f64,
}

impl Steal {
    pub fn new(share_mean: f64) -> Steal {
        Steal { share_mean, share: 0.0, spell_ends: Duration::ZERO, owed: 0.0 }
    }

    pub fn note_work(&mut self, time: Duration) {
        self.owed += self.share * time.as_secs_f64();
    }

    /// How long a thread that wakes now is held up, if at all.
    pub fn stall(&mut self, now: Duration, rng: &mut impl Rng) -> Option<Duration> {
        if self.spell_ends <= now {
            (self.share, self.spell_ends) = (self.share_mean * exponential(rng), now + SPELL);
        }
        let stall = (self.owed > 0.0).then(|| STALL_MEAN.mul_f64(exponential(rng)))?;
        self.owed -= stall.as_secs_f64();
        Some(stall)
    }
}

/// With a mean of one.
pub fn exponential(rng: &mut impl Rng) -> f64 {
    -(1.0 - rng.random::<f64>()).ln()
}
