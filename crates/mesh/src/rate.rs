//! Measuring a rate, and keeping to one. Times are plain numbers, in whichever unit the caller reckons.

/// A sum in which the past counts for ever less: by a factor of e for each `memory` that has gone by.
#[derive(Clone, Copy, Debug, Default)]
pub struct Meter {
    sum: f64,
    at: f64,
}

impl Meter {
    pub fn add(&mut self, now: f64, memory: f64, amount: f64) {
        *self = Meter { sum: self.get(now, memory) + amount, at: now };
    }

    /// As of the last addition.
    pub fn latest(&self) -> f64 {
        self.sum
    }

    pub fn get(&self, now: f64, memory: f64) -> f64 {
        self.sum * ((self.at - now) / memory).exp()
    }
}
