//! Whether the stream keeps up, and how far it has moved.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::Instant;

use super::Layer;
use crate::scheduled::tuning::{BEHIND, OVERDUE_MIN, OVERDUE_RTTS, SILENT};

/// How finely the age of the oldest data is known.
pub const MARK_INTERVAL: Duration = Duration::from_millis(250);

/// All that the turns go by. Only the far end's acknowledgements and beacons move it on.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// The data up to here has been handed to the endpoint, less the paced bulk that has its fair rate.
    pub end: u64,
    /// All data up to here has arrived, or was given up.
    pub through: u64,
    /// What has arrived of an item that is not yet whole.
    pub partial_bytes: u64,
    /// In all, in any order. No byte counts twice unless the far end has lost it.
    pub delivered_bytes: u64,
    /// The age of the latest news of the far end, or the time since any has been expected.
    pub silence: Duration,
    /// The shortest in flooding's latest turn.
    pub flooding_rtt: Option<Duration>,
    /// The quickest there is, and whether the first answer of all may still be on its way. See [`super::RoundTrip`].
    pub round_trip: Duration,
    pub is_awaited: bool,
    /// The quickest of the last few seconds, or zero.
    pub recent_round_trip: Duration,
    /// The data in the chunks that the far end has confirmed.
    pub flooded_bytes: u64,
    /// Flooding is on, and may find another path than the other layers do.
    pub has_choice: bool,
    /// Flooding is on, and the mesh is one row of relays. It then sends on the only path, and on no other link.
    pub is_chain: bool,
    /// The fallback modes keep to a part of the mesh.
    pub is_confined: bool,
    /// The one for which the far end has claimed the mesh.
    pub far_layer: Layer,
    /// It has just said that it was paused or down.
    pub has_far_end_returned: bool,
}

/// What has happened since the last look.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub now: Instant,
    pub length: Duration,
    pub offered_bytes: u64,
    pub delivered_bytes: u64,
    pub flooded_bytes: u64,
    /// How far the oldest data has moved on. Until flooding has set a bar only whole items count, since a trickle
    /// within a large one outputs nothing.
    pub advance_bytes: u64,
    pub is_behind: bool,
    /// The far end was silent, and is no longer.
    pub is_back: bool,
}

#[derive(Debug, Default)]
pub struct Monitor {
    pub latest: Progress,
    /// Data has waited for longer than the quickest path explains.
    pub is_overdue: bool,
    looked_at: Instant,
    behind: Marks,
    overdue: Marks,
}

/// When the data up to each offset had been handed in, oldest first.
#[derive(Debug, Default)]
struct Marks(VecDeque<(Instant, u64)>);

impl Progress {
    pub fn backlog_bytes(&self) -> u64 {
        self.end - self.through
    }
}

impl Monitor {
    pub fn new(now: Instant) -> Monitor {
        Monitor { looked_at: now, ..Monitor::default() }
    }

    pub fn step(&mut self, now: Instant, progress: Progress, only_whole_items: bool) -> Step {
        let earlier = std::mem::replace(&mut self.latest, progress);
        let through = |it: Progress| it.through - if only_whole_items { it.partial_bytes } else { 0 };
        // A pause of this node is nobody's fault.
        let length = MARK_INTERVAL.min(now - std::mem::replace(&mut self.looked_at, now));
        self.is_overdue = self.overdue.has_waited(now, progress, OVERDUE_MIN + OVERDUE_RTTS * progress.round_trip);
        Step {
            now,
            length,
            offered_bytes: progress.end.saturating_sub(earlier.end),
            delivered_bytes: progress.delivered_bytes - earlier.delivered_bytes,
            flooded_bytes: progress.flooded_bytes - earlier.flooded_bytes,
            advance_bytes: through(progress).saturating_sub(through(earlier)),
            is_behind: self.behind.has_waited(now, progress, BEHIND) || progress.silence > BEHIND,
            is_back: earlier.silence > SILENT && progress.silence < BEHIND,
        }
    }
}

impl Marks {
    /// It goes by the oldest data, since corrupt relays can serve all the rest.
    fn has_waited(&mut self, now: Instant, progress: Progress, wait: Duration) -> bool {
        if self.0.back().is_none_or(|&(at, _)| now - at >= MARK_INTERVAL) {
            self.0.push_back((now, progress.end));
        }
        while self.0.get(1).is_some_and(|&(at, _)| now - at >= wait) {
            self.0.pop_front();
        }
        let (marked_at, end) = self.0[0];
        now - marked_at >= wait && progress.through < end
    }
}
