//! The fast router has the turn while the stream keeps up, and is held to what the other two have carried.

use std::time::Duration;

use super::{Handover, History, Layer, Policy, Progress, Review};
use crate::scheduled::tuning::{
    RATE_MIN, ROUTER_CREDIT, ROUTER_CREDIT_RTTS, SCHEDULED_CREDIT, SLOW_ROUND_TRIP, TRICKLE_RATE, UNSPREAD_MAX,
};

#[derive(Debug, Default)]
pub struct RouterPolicy;

impl Policy for RouterPolicy {
    fn bar(&self, History { lessons, .. }: &History) -> f64 {
        lessons.flooding_rate.unwrap_or(RATE_MIN).max(lessons.scheduled_rate).max(lessons.pruned_rate).max(TRICKLE_RATE)
    }

    fn credit(&self, _: &History) -> Duration {
        ROUTER_CREDIT
    }

    fn judge(&mut self, mut review: Review) -> Option<Handover> {
        if review.turn.time_behind.is_zero() {
            review.turn.backlog_bytes = review.progress.backlog_bytes();
        }
        let lessons = &review.history.lessons;
        let reserve = (2 * lessons.scheduled_time).clamp(SCHEDULED_CREDIT, UNSPREAD_MAX / 2);
        let is_whole = review.is_whole(review.turn.time_behind, lessons.unspread + reserve >= UNSPREAD_MAX);
        let Review { progress: &Progress { round_trip, recent_round_trip, is_awaited, .. }, turn, history, .. } =
            review;
        // With no honest path, its floods may still get through corrupt relays, however slowly.
        let is_waiting = history.lessons.is_cut_off && (is_awaited || turn.debt < ROUTER_CREDIT_RTTS * round_trip);
        // A cold scheduled mode would take all of its turn to find out how slow the path is.
        let is_vain = history.is_cold() && recent_round_trip > SLOW_ROUND_TRIP;
        let next = if turn.skips_scheduled || is_vain { Layer::Flooding } else { Layer::Scheduled };
        (is_whole || turn.debt >= turn.credit && !is_waiting).then_some(Handover::To(next))
    }
}
