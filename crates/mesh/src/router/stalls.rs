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

/// Answers come from all lanes all the time, so when none comes an endpoint has stalled. Its packets are then not late.
#[derive(Debug, Default)]
pub struct Hush {
    answered_at: f64,
    /// Until when what was held up is still coming in.
    settled_at: f64,
    /// The longest silence that is usual, and that is put down to an endpoint. Both are 0 while the lanes are few.
    pub bounds: [f64; 2],
}

impl Hush {
    pub fn handle_answer(&mut self, now: f64) {
        if self.bounds[1] > 0.0 && now - self.answered_at > self.bounds[0] {
            self.settled_at = now + RTT_FLOOR;
        }
        self.answered_at = now;
    }

    /// This endpoint has not run for so long.
    pub fn handle_pause(&mut self, now: f64, length: f64) {
        (self.answered_at, self.settled_at) = (now.min(self.answered_at + length), now + RTT_FLOOR);
    }

    pub fn is_on(&self, now: f64) -> bool {
        now < self.settled_at || (self.bounds[0]..self.bounds[1]).contains(&(now - self.answered_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silence_of_all_lanes_is_borne_for_a_while_beyond_this_endpoints_own_pause() {
        let hushed = |pause: f64| {
            let mut hush = Hush { answered_at: 1000.0, settled_at: 0.0, bounds: [10.0, 80.0] };
            (pause > 0.0).then(|| hush.handle_pause(1000.0 + pause, pause));
            [5.0, 50.0, 100.0].map(|silence| hush.is_on(1000.0 + pause + silence))
        };
        assert_eq!([0.0, 500.0].map(hushed), [[false, true, false]; 2]);
    }
}
