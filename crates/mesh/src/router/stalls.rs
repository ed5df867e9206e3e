//! Tells a path whose nodes wait for their cores from one that is full.
//!
//! Both make answers late. But a full link passes packets at even distances, and a node that was held up passes none for
//! a while and then all at once. Sending less cures only the first.

use super::tuning::*;

/// The mean and the mean square of the silence that each answer has waited through.
#[derive(Debug, Default)]
pub struct Stalls {
    mean: f64,
    square: f64,
}

impl Stalls {
    pub fn handle_silence(&mut self, silence: f64) {
        self.mean += (silence - self.mean) / STALL_PACKETS;
        self.square += (silence * silence - self.square) / STALL_PACKETS;
    }

    /// About the time between bunches of answers, and 0 if they come evenly.
    pub fn length(&self) -> f64 {
        self.square / self.mean.max(STALL_SILENCE_MIN) - self.mean
    }
}
