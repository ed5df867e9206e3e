//! The waits of a run, over time.

use std::collections::VecDeque;
use std::time::Duration;

use scree_faults::{WaitFigures, Waits};
use serde::Serialize;

/// One point of `waits_over_time`.
const SLICE: Duration = Duration::from_millis(100);

pub struct History {
    all: Waits,
    since_progress: Waits,
    since_vitals: Waits,
    /// By the time at which the messages were due. Only figures are kept of a slice whose waits are all known.
    closed_slices: Vec<Slice>,
    open_slices: VecDeque<OpenSlice>,
}

/// The messages that fell due in 100 ms.
#[derive(Clone, Debug, Serialize)]
pub struct Slice {
    pub from_s: f64,
    pub messages: u64,
    #[serde(flatten)]
    pub waits: WaitFigures,
}

struct OpenSlice {
    due: u64,
    /// Coarse, because a stall leaves many slices open.
    waits: Waits,
}

impl History {
    pub fn new() -> History {
        History {
            all: Waits::fine(),
            since_progress: Waits::fine(),
            since_vitals: Waits::fine(),
            closed_slices: Vec::new(),
            open_slices: VecDeque::new(),
        }
    }

    /// Messages fall due in the order of time.
    pub fn note_due(&mut self, at: Duration) {
        self.open_slice(at).due += 1;
        while self.open_slices.len() > 1 && self.open_slices[0].waits.count() == self.open_slices[0].due {
            let index = self.closed_slices.len();
            self.closed_slices.extend(self.open_slices.pop_front().map(|slice| slice.figures(index)));
        }
    }

    pub fn note_wait(&mut self, now: Duration, due_at: Duration) {
        let wait = now.saturating_sub(due_at);
        self.open_slice(due_at).waits.record(wait);
        for waits in [&mut self.all, &mut self.since_progress, &mut self.since_vitals] {
            waits.record(wait);
        }
    }

    /// The waits that have ended since the last call.
    pub fn take_for_progress(&mut self) -> Waits {
        std::mem::replace(&mut self.since_progress, Waits::fine())
    }

    /// The same, for a caller with a longer period.
    pub fn take_for_vitals(&mut self) -> Waits {
        std::mem::replace(&mut self.since_vitals, Waits::fine())
    }

    /// The warm-up included.
    pub fn wait_max_ms(&self) -> f64 {
        self.all.figures().wait_max_ms
    }

    pub fn slices(&self) -> Vec<Slice> {
        let open = (self.closed_slices.len()..).zip(&self.open_slices).map(|(index, slice)| slice.figures(index));
        self.closed_slices.iter().cloned().chain(open).collect()
    }

    fn open_slice(&mut self, due_at: Duration) -> &mut OpenSlice {
        let index = due_at.div_duration_f64(SLICE) as usize - self.closed_slices.len();
        if index >= self.open_slices.len() {
            self.open_slices.resize_with(index + 1, || OpenSlice { due: 0, waits: Waits::coarse() });
        }
        &mut self.open_slices[index]
    }
}

impl OpenSlice {
    fn figures(&self, index: usize) -> Slice {
        let from_s = (index as u32 * SLICE).as_secs_f64();
        Slice { from_s, messages: self.waits.count(), waits: self.waits.figures() }
    }
}
