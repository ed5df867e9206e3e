//! A smoothed round trip, as in RFC 6298.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Rtt {
    pub smoothed: Duration,
    pub deviation: Duration,
}

impl Rtt {
    /// The deviation starts lower than the RFC's, since a false alarm here costs one spare copy.
    pub fn new(sample: Duration) -> Rtt {
        Rtt { smoothed: sample, deviation: sample / 8 }
    }

    pub fn update(&mut self, sample: Duration) {
        self.deviation = (self.deviation * 3 + self.smoothed.abs_diff(sample)) / 4;
        self.smoothed = (self.smoothed * 7 + sample) / 8;
    }
}
