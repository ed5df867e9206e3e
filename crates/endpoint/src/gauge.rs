//! Times messages through the sender's window. It runs under the stream's lock, so each step costs a constant.

use std::collections::VecDeque;
use std::time::Duration;

use hdrhistogram::Histogram;
use scree_base::Instant;
use scree_stream::{Fill, Reason, Refusal, Settings};
use serde::{Deserialize, Serialize};

/// Longer waits are recorded as this, so that the histogram never has to grow.
const WAIT_MAX: Duration = Duration::from_secs(24 * 3600);
/// A refusal is shown for this long. Clients that retry renew it many times over.
const REFUSAL_MEMORY: Duration = Duration::from_secs(5);
/// The rate of saving is taken over at least this long, so that one batch more or less does not decide it.
const RATE_SPAN: Duration = Duration::from_secs(3);
pub const REFUSAL_NAMES: [(Reason, &str); 9] = [
    (Reason::WindowFull, "window_full"),
    (Reason::OutOfSequence, "out_of_sequence"),
    (Reason::TooLarge, "too_large"),
    (Reason::CatchingUp, "catching_up"),
    (Reason::StorageFailed, "storage_failed"),
    (Reason::Stopped, "stopped"),
    (Reason::Conflict, "conflict"),
    (Reason::Unverifiable, "unverifiable"),
    (Reason::Forgotten, "forgotten"),
];

pub struct Gauge {
    fill: Fill,
    messages_max: u64,
    bytes_max: u64,
    /// Oldest first. Each holds at least one unsaved message, so the window bounds them.
    arrivals: VecDeque<Arrival>,
    saved_at: Instant,
    /// The saved position at some moment since which messages have been waiting.
    rate_mark: (u64, Instant),
    saved_per_s: Option<f64>,
    waits: Waits,
    /// In the order of [`REFUSAL_NAMES`].
    refusals: [Refusals; REFUSAL_NAMES.len()],
}

/// Messages that were taken together: those after position `after`, up to `through`.
struct Arrival {
    after: u64,
    through: u64,
    at: Instant,
}

#[derive(Default)]
struct Refusals {
    count: u64,
    last: Option<(Instant, String)>,
}

/// One reading of the gauge.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Window {
    pub messages: u64,
    pub messages_max: u64,
    pub bytes: u64,
    pub bytes_max: u64,
    /// How long the oldest unsaved message has waited. A restart of the sender starts the count again.
    pub oldest_s: f64,
    /// How long messages have waited with none saved.
    pub stalled_s: f64,
    /// Lately, if messages have been waiting all the while.
    #[serde(skip)]
    pub saved_bytes_per_s: Option<f64>,
    #[serde(skip)]
    pub refusal_counts: [u64; REFUSAL_NAMES.len()],
    #[serde(skip)]
    recent_refusals: Vec<(Reason, String)>,
}

/// From submission until saved, in microseconds and to within 1%.
#[derive(Clone)]
pub struct Waits(pub Histogram<u64>);

impl Gauge {
    pub fn new(settings: &Settings) -> Gauge {
        Gauge {
            fill: Fill::default(),
            messages_max: settings.window_messages,
            bytes_max: settings.window_bytes,
            arrivals: VecDeque::new(),
            saved_at: Instant::START,
            rate_mark: (0, Instant::START),
            saved_per_s: None,
            waits: Waits::default(),
            refusals: Default::default(),
        }
    }

    /// While the sender catches up, its positions may jump either way. What it adopts as saved has not waited here.
    pub fn handle_fill(&mut self, now: Instant, fill: Fill) {
        let before = std::mem::replace(&mut self.fill, fill);
        if fill.taken_through < before.taken_through {
            self.arrivals.retain(|arrival| arrival.through <= fill.taken_through);
        }
        while let Some(arrival) = self.arrivals.pop_front_if(|arrival| arrival.through <= fill.saved_through) {
            self.waits.0.saturating_record_n((now - arrival.at).as_micros() as u64, arrival.through - arrival.after);
        }
        if fill.saved_through > before.saved_through {
            self.saved_at = now;
        }
        self.measure_rate(now);
        let after = self.arrivals.back().map_or(fill.saved_through, |arrival| arrival.through);
        if fill.taken_through > after {
            self.arrivals.push_back(Arrival { after, through: fill.taken_through, at: now });
        }
    }

    /// A number that is skipped for the sake of an earlier refusal is counted, and not shown.
    pub fn handle_refusal(&mut self, now: Instant, refusal: &Refusal, is_behind_refusal: bool) {
        let mut kinds = REFUSAL_NAMES.iter().zip(&mut self.refusals);
        if let Some((_, refusals)) = kinds.find(|((reason, _), _)| *reason == refusal.reason) {
            refusals.count += 1;
            if !(is_behind_refusal && refusal.reason == Reason::OutOfSequence) {
                refusals.last = Some((now, refusal.detail.clone()));
            }
        }
    }

    pub fn read(&self, now: Instant) -> Window {
        let oldest_at = self.arrivals.front().map_or(now, |arrival| arrival.at);
        let recent = REFUSAL_NAMES.iter().zip(&self.refusals).filter_map(|(&(reason, _), refusals)| {
            let (at, detail) = refusals.last.as_ref()?;
            (now - *at < REFUSAL_MEMORY).then(|| (reason, detail.clone()))
        });
        let messages = self.fill.taken_through.saturating_sub(self.fill.saved_through);
        Window {
            messages,
            messages_max: self.messages_max,
            bytes: self.fill.bytes,
            bytes_max: self.bytes_max,
            oldest_s: (now - oldest_at).as_secs_f64(),
            stalled_s: (now - oldest_at.max(self.saved_at)).as_secs_f64(),
            saved_bytes_per_s: self.saved_per_s.map(|rate| rate * self.fill.bytes as f64 / messages.max(1) as f64),
            refusal_counts: self.refusals.each_ref().map(|refusals| refusals.count),
            recent_refusals: recent.collect(),
        }
    }

    /// Trades the waits since the last trade for the caller's, which should be empty.
    pub fn swap_waits(&mut self, waits: &mut Waits) {
        std::mem::swap(&mut self.waits, waits);
    }

    fn measure_rate(&mut self, now: Instant) {
        let ((marked, marked_at), saved) = (self.rate_mark, self.fill.saved_through);
        if self.arrivals.is_empty() {
            (self.rate_mark, self.saved_per_s) = ((saved, now), None);
        } else if self.saved_at == now && now - marked_at >= RATE_SPAN {
            self.saved_per_s = Some(saved.saturating_sub(marked) as f64 / (now - marked_at).as_secs_f64());
            self.rate_mark = (saved, now);
        }
    }
}

impl Window {
    /// By count or by size, whichever is nearer its limit.
    pub fn share(&self) -> f64 {
        f64::max(self.messages as f64 / self.messages_max as f64, self.bytes as f64 / self.bytes_max as f64)
    }

    /// What the last producer was told, if one has lately been refused for this reason.
    pub fn refusal(&self, reason: Reason) -> Option<&str> {
        self.recent_refusals.iter().find(|(given, _)| *given == reason).map(|(_, detail)| detail.as_str())
    }
}

impl Waits {
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| self.0.value_at_quantile(quantile) as f64 / 1e3)
    }
}

impl Default for Waits {
    fn default() -> Waits {
        Waits(Histogram::new_with_max(WAIT_MAX.as_micros() as u64, 2).expect("these bounds are valid"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant::START + Duration::from_millis(ms)
    }

    /// Each step is a time in milliseconds, the saved position and the taken one.
    fn gauge_after(steps: &[(u64, u64, u64)]) -> Gauge {
        let mut gauge = Gauge::new(&Settings::default());
        for &(ms, saved_through, taken_through) in steps {
            gauge.handle_fill(at(ms), Fill { saved_through, taken_through, bytes: 0 });
        }
        gauge
    }

    #[test]
    fn each_message_counts_once_with_the_wait_of_its_request() {
        let gauge = gauge_after(&[(0, 0, 1), (90, 0, 100), (100, 100, 105), (600, 100, 110)]);
        let quantiles = [0.5, 1.0].map(|quantile| gauge.waits.quantile_ms(quantile).unwrap().round());
        assert_eq!((gauge.waits.0.len(), quantiles), (100, [10.0, 100.0]));
        let window = gauge.read(at(1100));
        assert_eq!((window.messages, window.oldest_s, window.stalled_s), (10, 1.0, 1.0));
    }

    #[test]
    fn the_rate_leaves_out_the_time_in_which_nothing_waited() {
        let steps = [(0, 0, 5), (10, 5, 5), (60_000, 5, 105), (62_000, 7, 105), (64_000, 13, 105)];
        assert_eq!([4, 5].map(|count| gauge_after(&steps[..count]).saved_per_s), [None, Some(2.0)]);
    }

    #[test]
    fn what_a_restored_sender_adopts_or_gives_up_is_no_wait() {
        for steps in [[(0, 0, 0), (50, 5000, 5000)], [(0, 10, 20), (50, 10, 10)]] {
            let gauge = gauge_after(&steps);
            assert_eq!((gauge.waits.0.len(), gauge.read(at(100)).oldest_s), (0, 0.0));
        }
    }
}
