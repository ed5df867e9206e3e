//! The scheduled mode is held to flooding's rate and to half of the router's, and makes way early once the trouble
//! seems over.

use std::time::Duration;

use super::router::RouterPolicy;
use super::{Handover, History, Layer, Policy, Review, Turn};
use crate::scheduled::tuning::{
    BEHIND, FIRST_CREDIT, RATE_SHARE_OWED, RECOVERY, ROUTER_CREDIT, SCHEDULED_CREDIT, TRICKLE_RATE, UNSPREAD_MAX,
};

#[derive(Debug, Default)]
pub struct ScheduledPolicy {
    /// Its last turn ended early. At most every second one does.
    has_yielded: bool,
}

impl Policy for ScheduledPolicy {
    fn bar(&self, history: &History) -> f64 {
        let flooding_rate = history.lessons.flooding_rate.unwrap_or(0.0).max(history.lessons.pruned_rate);
        flooding_rate.max(RATE_SHARE_OWED * history.record_rate()).max(TRICKLE_RATE)
    }

    fn credit(&self, history: &History) -> Duration {
        if history.is_cold() { FIRST_CREDIT } else { SCHEDULED_CREDIT }
    }

    fn judge(&mut self, mut review: Review) -> Option<Handover> {
        let is_whole = review.is_whole(review.turn.length, review.history.lessons.unspread >= UNSPREAD_MAX);
        let Review { step, turn, history, .. } = review;
        let Turn { debt, credit, time_caught_up, is_following, .. } = *turn;
        // The router is the likelier to get the stream going after an outage, if it carried the stream before.
        let is_outage_over = step.is_back && RouterPolicy.bar(history) < RATE_SHARE_OWED * turn.record_rate;
        let may_yield = !self.has_yielded && !is_following;
        if debt >= credit || is_whole {
            return Some(self.end(turn, history));
        }
        let handover = if may_yield && time_caught_up > BEHIND || !is_following && time_caught_up > 2 * RECOVERY {
            self.end(turn, history)
        } else if may_yield && is_outage_over && credit - debt >= ROUTER_CREDIT / 2 {
            Handover::StandIn { credit: ROUTER_CREDIT, debt: ROUTER_CREDIT.saturating_sub(credit - debt) }
        } else {
            return None;
        };
        self.has_yielded = true;
        Some(handover)
    }
}

impl ScheduledPolicy {
    pub fn end(&mut self, turn: &Turn, History { lessons, .. }: &mut History) -> Handover {
        (lessons.scheduled_rate, lessons.has_scheduled_mode_sent, lessons.scheduled_time) =
            (turn.rate.get(), true, turn.length);
        self.has_yielded = false;
        Handover::To(if turn.time_caught_up.is_zero() { Layer::Flooding } else { Layer::Fast })
    }
}
