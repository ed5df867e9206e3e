//! Finds the width of a bottleneck from its queue, round by round.
//!
//! Waits for a core look like a queue, so one holds data back only while that shortens it, and the limit is soon
//! lifted. What is remembered for longer limits only the parity.

use borsh::{BorshDeserialize, BorshSerialize};

use super::tuning::*;

#[derive(Debug, Default)]
pub struct Gauge {
    pub state: LineState,
    /// What has passed in the last few rounds, and the most of that. It fades only while there is a queue.
    passed: f64,
    peak: f64,
    /// When there last was one.
    full_at: f64,
    /// What passed when one last outlived a round, and that time.
    width: Option<(f64, f64)>,
    /// For how many rounds the rate has been cut since, and their shortest wait.
    cut: Option<(f64, f64)>,
    /// The part of the wait that sending less does not cure: the links have become slower, or the cores busy.
    standing: f64,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct LineState {
    /// That it is held to, and up to which it has room for parity.
    pub rate: f32,
    pub spare_rate: f32,
    /// Of the last round, and whether that is a full line's.
    pub queue: f32,
    pub is_full: bool,
}

impl Default for LineState {
    fn default() -> LineState {
        LineState { rate: RATE_MAX as f32, spare_rate: RATE_MAX as f32, queue: 0.0, is_full: false }
    }
}

impl Gauge {
    pub fn width(&self) -> Option<f64> {
        self.width.map(|_| f64::from(self.state.spare_rate) / SPARE_SHARE)
    }

    pub fn assume_width(&mut self, now: f64, rate: f64) {
        let rate = rate.clamp(RATE_MIN, RATE_MAX);
        (self.peak, self.full_at, self.width) = (rate, now, Some((rate, now)));
        (self.state.rate, self.state.spare_rate) = (rate as f32, (SPARE_SHARE * rate) as f32);
    }

    /// A round of this length has ended. Its wait, if it has shown one, is a full line's beyond the `tolerance`.
    pub fn handle_round(&mut self, now: f64, length: f64, passed: f64, wait: Option<f64>, tolerance: f64) {
        let wait = wait.unwrap_or(self.standing);
        self.standing -= (self.standing - wait).max(0.0) / MEAN_PACKETS;
        // A queue of our own would have kept the line busy, however much less was sent.
        if let Some((_, least)) = self.cut.take_if(|&mut (rounds, _)| rounds >= LIMIT_ROUNDS)
            && self.width.take_if(|&mut (width, _)| self.passed < SPARE_SHARE * width).is_some()
        {
            self.standing = least;
        }
        let queue = (wait - self.standing).max(0.0);
        let is_full = queue > tolerance;
        self.passed += (passed - self.passed) / RECENT_RTTS;
        self.peak = self.passed.max(self.peak * if is_full { (-length / SHORT_MEMORY).exp() } else { 1.0 });
        self.full_at = if is_full { now } else { self.full_at };
        let is_lasting = is_full && self.state.is_full;
        if is_lasting && self.cut.is_none() {
            let width = self.passed.max(passed.min(self.peak)).max(RATE_MIN);
            (self.width, self.peak) = (Some((width, now)), self.peak.min(2.0 * width));
        }
        self.cut = is_lasting.then(|| self.cut.map_or((1.0, wait), |(rounds, least)| (rounds + 1.0, least.min(wait))));
        self.width.take_if(|&mut (width, _)| !is_full && SPARE_SHARE * self.passed > LINE_GAIN * width);

        // Limits are left slowly at first, and have doubled by the time that the line may have changed.
        let growth = |since: f64, time_to_double: f64| ((now - since) / time_to_double).powi(3).exp2();
        let rate = match is_lasting {
            true => self.passed * (1.0 - (queue / length).min(1.0) / 4.0),
            false if is_full => self.peak,
            false => LINE_GAIN * self.peak.max(RATE_MIN) * growth(self.full_at, LIMIT_ROUNDS * length.min(ROUND_MAX)),
        };
        let width = self.width.map_or(f64::INFINITY, |(width, at)| width * growth(at, LONG_MEMORY));
        let [rate, spare_rate] = [rate, rate.min(knob!("SPARE", SPARE_SHARE) * width)].map(|it| it.clamp(RATE_MIN, RATE_MAX) as f32);
        self.state = LineState { rate, spare_rate, queue: queue as f32, is_full };
    }
}
