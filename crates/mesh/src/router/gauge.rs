//! Finds the width of a bottleneck from its queue, round by round.
//!
//! Waits for a core look like a queue. So a cut is measured from the most that has lately passed, and never from the
//! last cut, and it is interrupted to try more. If more then passes, the wait was no queue.

use borsh::{BorshDeserialize, BorshSerialize};

use super::tuning::*;

#[derive(Debug, Default)]
pub struct Gauge {
    pub state: LineState,
    /// What passed in the last round, and at most in two. That fades only while the line is full.
    passed: f64,
    peak: f64,
    /// When that last was.
    full_at: f64,
    /// What passed as it last became full, or has since, and that time.
    width: Option<(f64, f64)>,
    /// For how many rounds it has been full.
    full_rounds: u32,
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
        let passed = std::mem::replace(&mut self.passed, passed).midpoint(passed);
        // Near the peak it may be a queue after all, which only another cut would show.
        let least = if TRIAL_GAIN * passed > self.peak { 0.0 } else { wait };
        self.standing -= (self.standing - least).max(0.0) / MEAN_PACKETS;
        let has_room = self.full_rounds > 0 && passed > TRIAL_GAIN.midpoint(1.0) * self.peak;
        if has_room || f64::from(self.full_rounds) * length > SHORT_MEMORY + RECENT_RTTS * wait {
            (self.standing, self.width) = (self.standing.max(wait), None);
        }
        let queue = (wait - self.standing).max(0.0);
        let is_full = queue > tolerance;
        // One round may only have been held up, and a queue while next to nothing passes is not made of bytes.
        self.full_rounds = if is_full && self.state.is_full { self.full_rounds + 1 } else { 0 };
        let cut_rounds = if passed > RATE_MIN / 2.0 { self.full_rounds } else { 0 };
        if cut_rounds > 0 {
            (self.peak, self.full_at) =
                ((self.peak * (-2.0 * length / SHORT_MEMORY).exp()).min(PACE_GAIN * passed), now);
        }
        self.peak = self.peak.max(passed).max(RATE_MIN);
        self.width = match cut_rounds {
            // A burst can make a queue while little passes.
            1 => Some((passed.max(self.width.map_or(RATE_MIN, |(width, _)| SPARE_SHARE * width).max(RATE_MIN)), now)),
            _ => self.width.filter(|&(width, _)| passed < TRIAL_GAIN * width),
        };
        if let Some((width, _)) = &mut self.width {
            *width += SMOOTHING * (passed - *width).max(0.0);
        }

        // Limits are left slowly at first, and have doubled by the time that the line may have changed.
        let growth = |since: f64, time_to_double: f64| ((now - since) / time_to_double).powi(3).exp2();
        let time_to_double =
            f64::from(LIMIT_ROUNDS) * length.min(if self.width.is_some() { ROUND_MAX } else { IDLE_INTERVAL });
        let rate = self.peak
            * match cut_rounds {
                0 => LINE_GAIN * growth(self.full_at, time_to_double),
                rounds if rounds % LIMIT_ROUNDS >= LIMIT_ROUNDS - 2 => TRIAL_GAIN,
                _ => 1.0 - CUT_MAX * (queue / tolerance / 4.0).min(1.0),
            };
        let width = self.width.map_or(f64::INFINITY, |(width, at)| width * growth(at, LONG_MEMORY));
        let [rate, spare_rate] = [rate, rate.min(SPARE_SHARE * width)].map(|it| it.clamp(RATE_MIN, RATE_MAX) as f32);
        self.state = LineState { rate, spare_rate, queue: queue as f32, is_full };
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const ROUND: f64 = 40.0;
    const OFFERED: f64 = 100_000.0;

    /// The mean rate and the longest true queue in the second half of 40 s, behind a line whose waits have this noise.
    fn play(width: f64, mut noise: impl FnMut() -> f64) -> (f64, f64) {
        let (mut gauge, mut queue, mut passed, mut figures) = (Gauge::default(), 0.0f64, RATE_MIN, (0.0, 0.0));
        for round in 0..1000 {
            let sent = OFFERED.min(2.0 * passed).min(gauge.state.rate.into());
            passed = width.min(sent + queue * width / ROUND);
            queue += (sent - passed) * ROUND / width;
            gauge.handle_round(
                LONG_MEMORY + ROUND * f64::from(round),
                ROUND,
                passed,
                Some(queue + noise()),
                LINE_QUEUE,
            );
            figures = if round < 500 { figures } else { (figures.0 + passed / 500.0, queue.max(figures.1)) };
        }
        figures
    }

    #[test]
    fn a_narrow_line_is_filled_behind_a_short_queue() {
        let (rate, queue) = play(OFFERED / 4.0, || 0.0);
        assert!(rate > 0.9 * OFFERED / 4.0 && queue < 4.0 * LINE_QUEUE, "{rate} {queue}");
    }

    #[test]
    fn waits_that_do_not_depend_on_the_rate_leave_most_of_it() {
        for (least, most) in [(0.0, 12.0), (0.0, 50.0), (30.0, 200.0)] {
            let mut rng = ChaCha8Rng::seed_from_u64(1);
            let (rate, _) = play(RATE_MAX, || rng.random_range(least..most));
            assert!(rate > 0.7 * OFFERED, "{rate} with waits of {least} to {most}");
        }
    }
}
