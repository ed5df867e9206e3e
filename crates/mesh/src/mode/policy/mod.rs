//! The rules of each layer's turns, behind one interface.

mod flooding;
mod pruning;
mod router;
mod scheduled;
mod trial;

use std::time::Duration;

pub use flooding::FloodingPolicy;
pub use pruning::Pruning;
pub use router::RouterPolicy;
pub use scheduled::ScheduledPolicy;

use super::history::History;
use super::progress::Step;
use super::turn::Turn;
use super::{Layer, Progress};
use crate::scheduled::tuning::{AMPLE_RATE, RATE_SHARE_OWED};

pub trait Policy {
    /// The rate at which bytes in order pay for the time behind, in a turn that begins now.
    fn bar(&self, history: &History) -> f64;

    /// How much of that time may go unpaid.
    fn credit(&self, history: &History) -> Duration;

    /// Who is next, if the turn is over.
    fn judge(&mut self, review: Review) -> Option<Handover>;
}

/// All that a policy sees.
pub struct Review<'a> {
    pub step: Step,
    pub progress: &'a Progress,
    pub turn: &'a mut Turn,
    pub history: &'a mut History,
}

#[derive(Clone, Copy)]
pub enum Handover {
    To(Layer),
    /// To the router, in the scheduled mode's place and on these terms. Flooding comes next.
    StandIn {
        credit: Duration,
        debt: Duration,
    },
}

impl Review<'_> {
    /// Whether the router or the scheduled mode has had its whole turn by that `time`, however well it does.
    fn is_whole(&mut self, time: Duration, is_flooding_overdue: bool) -> bool {
        let layer = self.turn.layer;
        let is_whole = is_flooding_overdue || time >= self.history.lessons.whole_length(layer) && !self.renew();
        self.history.lessons.whole_turns[layer as usize] += u32::from(is_whole);
        is_whole
    }

    /// A layer that gains on the backlog goes on. A tenth of it is enough at a rate that is known to be fair. Any other may
    /// be a trickle, and has to have worked off half.
    ///
    /// A full window hides the producers' backlog, so one that carries half of what they used to offer goes on too, but
    /// only once: they may offer far more by now.
    fn renew(&mut self) -> bool {
        let (backlog_bytes, turn) = (self.progress.backlog_bytes(), &mut *self.turn);
        let meets_demand =
            !turn.was_renewed && turn.rate.get() > turn.bar.max(RATE_SHARE_OWED * self.history.offer.get());
        let is_fair = self.history.lessons.flooding_rate.is_some() || turn.rate.get() >= AMPLE_RATE;
        let left_bytes_max = if is_fair { turn.backlog_bytes / 10 * 9 } else { turn.backlog_bytes / 2 };
        let is_gaining = (backlog_bytes < left_bytes_max || meets_demand) && turn.time_caught_up.is_zero();
        if is_gaining {
            (turn.backlog_bytes, turn.was_renewed) = (backlog_bytes, true);
            (turn.length, turn.time_behind) = Default::default();
        }
        is_gaining
    }
}
