//! How a load fared. The lab and the simulator both measure with this, so that their figures mean the same.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::Serialize;

use crate::Load;

/// Times count from the start of the load.
#[derive(Clone)]
pub struct Meter {
    pub due: u64,
    pub saved: u64,
    pub output: u64,
    pub output_bytes: u64,
    load: Load,
    /// Saved between the end of the warm-up and the end of the load.
    headline_messages: u64,
    headline_bytes: u64,
    /// Of the messages that fell due after the warm-up.
    headline_waits: Waits,
    first_output_at: Option<Duration>,
    /// Since when a message has been due and none was output.
    gap_since: Option<Duration>,
    longest_gap_s: f64,
    saved_bytes: u64,
    warmup_to_half_s: Option<f64>,
}

/// The rates and waits leave out the warm-up.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Headline {
    pub saved_per_s: f64,
    pub saved_mbit_s: f64,
    pub saved_share_of_capacity: Option<f64>,
    /// The least W for which capacity / 2 x (t - W) had been saved at every time t of the load.
    pub warmup_to_half_s: Option<f64>,
    #[serde(flatten)]
    pub waits: WaitFigures,
    pub honest_rtt_ms: Option<f64>,
    pub longest_gap_s: f64,
    pub first_delivery_s: Option<f64>,
}

/// A histogram of microseconds.
#[derive(Clone)]
pub struct Waits(Histogram<u32>);

#[derive(Clone, Copy, Debug, Serialize)]
pub struct WaitFigures {
    pub wait_p50_ms: f64,
    pub wait_p99_ms: f64,
    pub wait_p999_ms: f64,
    pub wait_max_ms: f64,
}

impl Meter {
    pub fn new(load: &Load) -> Meter {
        Meter {
            due: 0,
            saved: 0,
            output: 0,
            output_bytes: 0,
            load: load.clone(),
            headline_messages: 0,
            headline_bytes: 0,
            headline_waits: Waits::fine(),
            first_output_at: None,
            gap_since: None,
            longest_gap_s: 0.0,
            saved_bytes: 0,
            warmup_to_half_s: None,
        }
    }

    /// Messages fall due in the order of time.
    pub fn note_due(&mut self, at: Duration) {
        self.due += 1;
        self.gap_since.get_or_insert(at);
    }

    pub fn note_saved(&mut self, now: Duration, due_at: Duration, bytes: u32) {
        self.warmup_to_half_s = self.warmup_to_half_s(now);
        self.saved += 1;
        self.saved_bytes += u64::from(bytes);
        if (self.load.warmup_s..self.load.seconds).contains(&now.as_secs_f64()) {
            self.headline_messages += 1;
            self.headline_bytes += u64::from(bytes);
        }
        self.note_wait(now, due_at);
    }

    pub fn note_output(&mut self, now: Duration, bytes: u32) {
        self.output += 1;
        self.output_bytes += u64::from(bytes);
        self.first_output_at.get_or_insert(now);
        self.longest_gap_s = self.longest_gap_s(now);
        self.gap_since = (self.output < self.due).then_some(now);
    }

    /// `unsaved` says when each message that is still under way fell due. Its wait counts until `now`.
    pub fn headline(&self, now: Duration, unsaved: impl IntoIterator<Item = Duration>) -> Headline {
        let mut closed = self.clone();
        unsaved.into_iter().for_each(|due_at| closed.note_wait(now, due_at));
        let span_s = self.load.seconds.min(now.as_secs_f64()) - self.load.warmup_s;
        let saved_mbit_s = self.headline_bytes as f64 * 8e-6 / span_s;
        Headline {
            saved_per_s: self.headline_messages as f64 / span_s,
            saved_mbit_s,
            saved_share_of_capacity: self.load.honest_capacity_mbit_s.map(|capacity| saved_mbit_s / capacity),
            warmup_to_half_s: self.warmup_to_half_s(now),
            waits: closed.headline_waits.figures(),
            honest_rtt_ms: self.load.honest_rtt_ms,
            longest_gap_s: self.longest_gap_s(now),
            first_delivery_s: self.first_output_at.map(|at| at.as_secs_f64()),
        }
    }

    fn note_wait(&mut self, now: Duration, due_at: Duration) {
        if due_at.as_secs_f64() >= self.load.warmup_s {
            self.headline_waits.record(now.saturating_sub(due_at));
        }
    }

    fn warmup_to_half_s(&self, now: Duration) -> Option<f64> {
        let earned_s = self.saved_bytes as f64 * 8e-6 / (self.load.honest_capacity_mbit_s? / 2.0);
        Some(self.warmup_to_half_s.unwrap_or(0.0).max(now.as_secs_f64().min(self.load.seconds) - earned_s))
    }

    /// The present gap included. Only the part of a gap that lies inside one connected span counts.
    fn longest_gap_s(&self, now: Duration) -> f64 {
        let (since_s, now_s) = (self.gap_since.unwrap_or(now).as_secs_f64(), now.as_secs_f64());
        let overlaps = self.load.connected.iter().map(|&(from_s, to_s)| now_s.min(to_s) - since_s.max(from_s));
        overlaps.fold(self.longest_gap_s, f64::max)
    }
}

impl Waits {
    /// Good to three digits.
    pub fn fine() -> Waits {
        Waits::with_digits(3)
    }

    /// Good to two digits, in an eighth of the memory.
    pub fn coarse() -> Waits {
        Waits::with_digits(2)
    }

    pub fn record(&mut self, wait: Duration) {
        self.0.record(wait.as_micros() as u64).expect("the histogram grows as needed");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn figures(&self) -> WaitFigures {
        let ms = |quantile| self.0.value_at_quantile(quantile) as f64 / 1e3;
        WaitFigures { wait_p50_ms: ms(0.5), wait_p99_ms: ms(0.99), wait_p999_ms: ms(0.999), wait_max_ms: ms(1.0) }
    }

    fn with_digits(digits: u8) -> Waits {
        Waits(Histogram::new(digits).expect("up to five digits are supported"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_needs_a_message_due_and_a_connected_mesh() {
        let mut meter = Meter::new(&Load { connected: vec![(0.0, 12.0), (19.0, 30.0)], ..Load::steady(30.0, 1.0) });
        for (due_s, output_s) in [(0, 1), (10, 20)] {
            meter.note_due(Duration::from_secs(due_s));
            meter.note_output(Duration::from_secs(output_s), 0);
        }
        assert_eq!(meter.headline(Duration::from_secs(30), []).longest_gap_s, 2.0);
    }

    #[test]
    fn the_warm_up_is_the_furthest_that_saving_fell_behind_half_the_capacity() {
        let mut meter = Meter::new(&Load { honest_capacity_mbit_s: Some(16.0), ..Load::steady(30.0, 1.0) });
        let s = Duration::from_secs;
        meter.note_saved(s(4), s(0), 2_000_000);
        meter.note_saved(s(9), s(0), 18_000_000);
        assert_eq!([20, 40].map(|at| meter.headline(s(at), []).warmup_to_half_s), [Some(7.0), Some(10.0)]);
    }

    #[test]
    fn what_is_never_saved_waits_until_the_end_unless_it_is_of_the_warm_up() {
        let mut meter = Meter::new(&Load { warmup_s: 5.0, ..Load::steady(30.0, 1.0) });
        let unsaved = [1, 20].map(Duration::from_secs);
        unsaved.into_iter().for_each(|at| meter.note_due(at));
        let headline = meter.headline(Duration::from_secs(30), unsaved);
        assert_eq!(((headline.waits.wait_max_ms / 1e3).round(), headline.longest_gap_s), (10.0, 29.0));
    }
}
