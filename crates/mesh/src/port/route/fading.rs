//! Quantities that fade by themselves.

use std::time::Duration;

use scree_base::Instant;

/// A sum whose terms halve with each half-life.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fading {
    value: f32,
    at: Instant,
}

impl Fading {
    pub fn get(&self, now: Instant, half_life: Duration) -> f32 {
        if self.value == 0.0 { 0.0 } else { self.value * weight(now - self.at, half_life) }
    }

    pub fn add(&mut self, now: Instant, half_life: Duration, amount: f32) {
        self.set(now, self.get(now, half_life) + amount);
    }

    pub fn set(&mut self, now: Instant, value: f32) {
        *self = Fading { value, at: now };
    }
}

/// What is left of 1 at this age.
pub fn weight(age: Duration, half_life: Duration) -> f32 {
    let halvings = age.as_secs_f32() / half_life.as_secs_f32();
    if halvings > 20.0 { 0.0 } else { (-halvings).exp2() }
}

/// Rises like its argument at first, and never reaches 1.
pub fn saturate(strikes: f32) -> f32 {
    strikes / (1.0 + strikes)
}

/// The share of recent trials that failed.
#[derive(Clone, Copy, Debug, Default)]
pub struct FailureShare {
    trials: Fading,
    failures: Fading,
}

impl FailureShare {
    const HALF_LIFE: Duration = Duration::from_secs(4);

    pub fn note(&mut self, now: Instant, failed: bool) {
        self.note_share(now, 1.0, failed);
    }

    /// Counts as that much of a trial.
    pub fn note_share(&mut self, now: Instant, share: f32, failed: bool) {
        self.trials.add(now, Self::HALF_LIFE, share);
        self.failures.add(now, Self::HALF_LIFE, if failed { share } else { 0.0 });
    }

    pub fn forgive(&mut self, now: Instant) {
        self.failures.set(now, (self.failures.get(now, Self::HALF_LIFE) - 1.0).max(0.0));
    }

    pub fn get(&self, now: Instant) -> f32 {
        self.failures.get(now, Self::HALF_LIFE) / (self.trials.get(now, Self::HALF_LIFE) + 1.0)
    }
}
