//! Flooding sets the bar for the others. It is never cut short for being slow, since it may still be speeding up.

use std::time::Duration;

use super::trial::Trial;
use super::{Handover, History, Layer, Policy, Progress, Review, Turn};
use crate::scheduled::tuning::{
    BEHIND, FLOODING_FIRST, FLOODING_MAX, FLOODING_RTTS, LONG_CREDIT, PATIENCE_FIRST, PATIENCE_RTTS, RATE_MIN,
    RATE_SHARE_USELESS, ROUTER_CREDIT, SCHEDULED_CREDIT, SILENT, SLOW_FLOODING_MAX, SLOW_ROUND_TRIP, TRICKLE_RATE,
};

#[derive(Debug)]
pub struct FloodingPolicy {
    /// Of its next turn, from the first cumulative ACK on: at least so long, and so many round trips.
    length: Duration,
    rtts: u32,
    /// For that cumulative ACK.
    patience: Duration,
    trial: Trial,
}

impl Default for FloodingPolicy {
    fn default() -> FloodingPolicy {
        FloodingPolicy {
            length: FLOODING_FIRST,
            rtts: FLOODING_RTTS,
            patience: PATIENCE_FIRST,
            trial: Trial::default(),
        }
    }
}

impl Policy for FloodingPolicy {
    fn bar(&self, _: &History) -> f64 {
        TRICKLE_RATE
    }

    fn credit(&self, _: &History) -> Duration {
        Duration::MAX
    }

    fn judge(&mut self, Review { progress, turn, history, .. }: Review) -> Option<Handover> {
        let Progress { flooding_rtt: rtt, round_trip, .. } = *progress;
        if rtt.is_some() && turn.heard_after.is_none() {
            (turn.heard_after, turn.rate) = (Some(turn.length), Default::default());
        }
        if Some(history.lessons.pruned_rate) > history.lessons.flooding_rate.or(Some(0.0)) {
            (self.length, self.rtts) = (FLOODING_FIRST, PATIENCE_RTTS);
        }
        let due = turn.heard_after.zip(rtt).map_or(self.patience, |(heard_after, rtt)| {
            // A crowded line makes its cumulative ACKs slow too, but not the quickest round trip.
            let slow_length = (self.rtts * rtt).min(SLOW_FLOODING_MAX.max(FLOODING_RTTS * round_trip));
            heard_after + self.length.max(slow_length)
        });
        // The others would have the same path, and lose their turns before any answer could come.
        let is_alone = !progress.has_choice
            && rtt.is_some()
            && round_trip > SCHEDULED_CREDIT
            && progress.silence < PATIENCE_RTTS * round_trip;
        // A part may have no honest path, while the router can look in all of the mesh.
        let is_vain =
            progress.is_confined && turn.length.min(progress.silence) > SILENT.max(PATIENCE_RTTS * round_trip);
        (!turn.is_following && !is_alone && (is_vain || turn.length >= due.max(self.trial.length_due()))).then(|| {
            // Pruned rounds put off the next turn, which therefore doubles from this one's whole length.
            let length = turn.length - turn.heard_after.unwrap_or(turn.length);
            self.length = self.length.max(length * progress.has_choice.into());
            self.end(turn, history, progress)
        })
    }
}

impl FloodingPolicy {
    pub fn expected_length(&self) -> Duration {
        self.length.max(self.patience).max(self.trial.length_due())
    }

    fn end(&mut self, turn: &Turn, History { lessons, demand, .. }: &mut History, progress: &Progress) -> Handover {
        let Progress { flooding_rtt: rtt, silence, .. } = *progress;
        // In an outage the patience doubles instead, and a trial would only put off the router's return.
        if lessons.has_delivered {
            self.trial.handle_behind(lessons.unspread);
        }
        let others_rate = lessons.others_rate(turn);
        let rate = self.trial.handle_turn(turn.length, turn.flooded_bytes, [turn.rate.get(), others_rate]);
        let doubled = |length: Duration| FLOODING_MAX.min(2 * length);
        let is_fastest = rate > others_rate;
        self.length = if is_fastest { doubled(self.length) } else { FLOODING_FIRST };
        self.rtts = if is_fastest || rtt.is_none() { FLOODING_RTTS } else { PATIENCE_RTTS };
        self.patience = match rtt {
            Some(rtt) => PATIENCE_FIRST.max(SLOW_FLOODING_MAX.min(PATIENCE_RTTS * rtt)),
            None if lessons.has_delivered => PATIENCE_FIRST,
            None => doubled(self.patience),
        };
        let is_first = lessons.flooding_rate.replace(rate).is_none();
        lessons.has_delivered = false;
        // A bar that was measured with no honest path must not stand for long, even if corrupt relays have lent a
        // cumulative ACK.
        if rate < RATE_MIN {
            lessons.whole_turns = [0; 2];
        }
        let was_cut_off = std::mem::replace(&mut lessons.is_cut_off, rtt.is_none());
        let is_outage_over = turn.heard_after.is_some_and(|after| was_cut_off || after > SILENT / 2);
        let has_scheduled_mode_sent = std::mem::take(&mut lessons.has_scheduled_mode_sent);
        let is_useless = rate.max(lessons.scheduled_rate) < RATE_SHARE_USELESS * demand.get();
        lessons.favours_router = was_cut_off || is_first && is_useless;
        // A turn that ends in silence counts as slow, however quick a cumulative ACK it was lent at first.
        let is_slow = rtt.is_none_or(|rtt| rtt > SLOW_ROUND_TRIP) || silence > SILENT / 2;
        // Only the router can carry a stream that the others are of no use to, and in a siege it may be slow to start.
        // Where flooding is the fastest, or slow to start, two failures in a row would make too long a stall.
        let alternates = !is_useless && (is_slow || is_fastest);
        // On a slow path it delivers in bursts, and its turn may end just before one.
        lessons.stall = turn.stall.filter(|_| alternates).unwrap_or_default().saturating_sub(BEHIND);
        let skips_scheduled =
            if is_useless { has_scheduled_mode_sent || is_outage_over } else { alternates && has_scheduled_mode_sent };
        let stand_in = |credit| Handover::StandIn { credit, debt: Duration::ZERO };
        match skips_scheduled {
            true if is_useless => stand_in(LONG_CREDIT),
            true => stand_in(if is_slow { SCHEDULED_CREDIT } else { ROUTER_CREDIT }),
            false => Handover::To(if alternates { Layer::Scheduled } else { Layer::Fast }),
        }
    }
}
