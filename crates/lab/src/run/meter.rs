//! Counts, waits and gaps.

use std::collections::VecDeque;
use std::time::Duration;

use hdrhistogram::Histogram;
use scree_faults::Load;
use serde::Serialize;

/// One point of `waits_over_time`.
const SLICE: Duration = Duration::from_millis(100);
const HEADLINE_DIGITS: u8 = 3;
/// A stall leaves many slices open, and a digit more takes eight times the memory.
const SLICE_DIGITS: u8 = 2;

pub struct Meter {
    pub due: u64,
    pub saved: u64,
    pub output: u64,
    pub output_bytes: u64,
    pub refusals: u64,
    load: Load,
    /// Messages and bytes that were saved between the warm-up and the end of the load.
    headline_saved: (u64, u64),
    headline_waits: Waits,
    all_waits: Waits,
    recent_waits: Waits,
    period_waits: Waits,
    /// By the time at which the messages were due. Only figures are kept of a slice whose waits are all known.
    closed_slices: Vec<Slice>,
    open_slices: VecDeque<OpenSlice>,
    first_output_at: Option<Duration>,
    /// Since when a message has been due and none was output.
    gap_since: Option<Duration>,
    longest_gap_s: f64,
}

struct OpenSlice {
    due: u64,
    waits: Waits,
}

/// In microseconds.
struct Waits(Histogram<u32>);

#[derive(Debug, Serialize)]
pub struct StreamFigures {
    pub messages_due: u64,
    pub messages_saved: u64,
    pub messages_output: u64,
    pub refusals: u64,
    pub saved_per_s: f64,
    pub saved_mbit_s: f64,
    pub saved_share_of_capacity: Option<f64>,
    #[serde(flatten)]
    pub waits: WaitFigures,
    pub wait_all_max_ms: f64,
    pub honest_rtt_ms: Option<f64>,
    pub longest_gap_s: f64,
    pub first_delivery_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct WaitFigures {
    pub wait_p50_ms: f64,
    pub wait_p99_ms: f64,
    pub wait_p999_ms: f64,
    pub wait_max_ms: f64,
}

/// The messages that fell due in 100 ms.
#[derive(Clone, Debug, Serialize)]
pub struct Slice {
    pub from_s: f64,
    pub messages: u64,
    #[serde(flatten)]
    pub waits: WaitFigures,
}

impl Meter {
    pub fn new(load: &Load) -> Meter {
        Meter {
            due: 0,
            saved: 0,
            output: 0,
            output_bytes: 0,
            refusals: 0,
            load: load.clone(),
            headline_saved: (0, 0),
            headline_waits: Waits::new(HEADLINE_DIGITS),
            all_waits: Waits::new(HEADLINE_DIGITS),
            recent_waits: Waits::new(HEADLINE_DIGITS),
            period_waits: Waits::new(HEADLINE_DIGITS),
            closed_slices: Vec::new(),
            open_slices: VecDeque::new(),
            first_output_at: None,
            gap_since: None,
            longest_gap_s: 0.0,
        }
    }

    /// Messages fall due in the order of time.
    pub fn note_due(&mut self, at: Duration) {
        self.due += 1;
        self.gap_since.get_or_insert(at);
        self.open_slice(at).due += 1;
        while self.open_slices.len() > 1 && self.open_slices[0].waits.0.len() == self.open_slices[0].due {
            let index = self.closed_slices.len();
            self.closed_slices.extend(self.open_slices.pop_front().map(|slice| slice.figures(index)));
        }
    }

    pub fn note_saved(&mut self, now: Duration, due_at: Duration, bytes: u32) {
        self.saved += 1;
        if (self.load.warmup_s..self.load.seconds).contains(&now.as_secs_f64()) {
            self.headline_saved.0 += 1;
            self.headline_saved.1 += u64::from(bytes);
        }
        self.note_wait(now, due_at);
    }

    pub fn note_wait(&mut self, now: Duration, due_at: Duration) {
        let wait = now.saturating_sub(due_at);
        self.open_slice(due_at).waits.record(wait);
        let headline = (due_at.as_secs_f64() >= self.load.warmup_s).then_some(&mut self.headline_waits);
        for waits in [&mut self.all_waits, &mut self.recent_waits, &mut self.period_waits].into_iter().chain(headline) {
            waits.record(wait);
        }
    }

    pub fn note_output(&mut self, now: Duration, bytes: u32) {
        self.output += 1;
        self.output_bytes += u64::from(bytes);
        self.first_output_at.get_or_insert(now);
        self.close_gap(now);
        self.gap_since = (self.output < self.due).then_some(now);
    }

    /// Only the part of a gap that lies inside a connected span counts.
    pub fn close_gap(&mut self, now: Duration) {
        let Some(since) = self.gap_since.take() else { return };
        let overlap = |&(from_s, to_s): &(f64, f64)| now.as_secs_f64().min(to_s) - since.as_secs_f64().max(from_s);
        self.longest_gap_s = self.load.connected.iter().map(overlap).fold(self.longest_gap_s, f64::max);
    }

    /// How many messages were saved since the last call, and their waits.
    pub fn take_recent(&mut self) -> (u64, WaitFigures) {
        let recent = std::mem::replace(&mut self.recent_waits, Waits::new(HEADLINE_DIGITS));
        (recent.0.len(), recent.figures())
    }

    /// Like `take_recent`, for a caller with a longer period.
    pub fn take_period(&mut self) -> WaitFigures {
        std::mem::replace(&mut self.period_waits, Waits::new(HEADLINE_DIGITS)).figures()
    }

    pub fn figures(&self) -> StreamFigures {
        let span_s = self.load.seconds - self.load.warmup_s;
        let saved_mbit_s = self.headline_saved.1 as f64 * 8e-6 / span_s;
        StreamFigures {
            messages_due: self.due,
            messages_saved: self.saved,
            messages_output: self.output,
            refusals: self.refusals,
            saved_per_s: self.headline_saved.0 as f64 / span_s,
            saved_mbit_s,
            saved_share_of_capacity: self.load.honest_capacity_mbit_s.map(|capacity| saved_mbit_s / capacity),
            waits: self.headline_waits.figures(),
            wait_all_max_ms: self.all_waits.figures().wait_max_ms,
            honest_rtt_ms: self.load.honest_rtt_ms,
            longest_gap_s: self.longest_gap_s,
            first_delivery_s: self.first_output_at.map(|at| at.as_secs_f64()),
        }
    }

    pub fn slices(&self) -> Vec<Slice> {
        let open = (self.closed_slices.len()..).zip(&self.open_slices).map(|(index, slice)| slice.figures(index));
        self.closed_slices.iter().cloned().chain(open).collect()
    }

    fn open_slice(&mut self, due_at: Duration) -> &mut OpenSlice {
        let index = due_at.div_duration_f64(SLICE) as usize - self.closed_slices.len();
        if index >= self.open_slices.len() {
            self.open_slices.resize_with(index + 1, || OpenSlice { due: 0, waits: Waits::new(SLICE_DIGITS) });
        }
        &mut self.open_slices[index]
    }
}

impl OpenSlice {
    fn figures(&self, index: usize) -> Slice {
        Slice {
            from_s: (index as u32 * SLICE).as_secs_f64(),
            messages: self.waits.0.len(),
            waits: self.waits.figures(),
        }
    }
}

impl Waits {
    fn new(digits: u8) -> Waits {
        Waits(Histogram::new(digits).expect("the precision is in range"))
    }

    fn record(&mut self, wait: Duration) {
        self.0.record(wait.as_micros() as u64).expect("the histogram grows as needed");
    }

    fn figures(&self) -> WaitFigures {
        let ms = |quantile| self.0.value_at_quantile(quantile) as f64 / 1e3;
        WaitFigures { wait_p50_ms: ms(0.5), wait_p99_ms: ms(0.99), wait_p999_ms: ms(0.999), wait_max_ms: ms(1.0) }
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
        assert_eq!(meter.figures().longest_gap_s, 2.0);
    }
}
