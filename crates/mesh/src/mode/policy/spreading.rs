//! Spreading sets the bar for the others. It is never cut short for being slow, since it may still be speeding up.

use std::time::Duration;

use super::trial::Trial;
use super::{Handover, History, Layer, Policy, Progress, Review, Turn};
use crate::scheduled::tuning::{
    LADDER_CREDIT, LONG_CREDIT, PATIENCE_FIRST, PATIENCE_RTTS, RATE_MIN, RATE_SHARE_USELESS, ROUTER_CREDIT, SILENT,
    SLOW_ROUND_TRIP, SLOW_SPREADING_MAX, SPREADING_FIRST, SPREADING_MAX, SPREADING_RTTS, TRICKLE_RATE,
};

#[derive(Debug)]
pub struct SpreadingPolicy {
    /// Of its next turn, from the first floor on: at least so long, and so many round trips.
    length: Duration,
    rtts: u32,
    /// For that floor.
    patience: Duration,
    trial: Trial,
}

impl Default for SpreadingPolicy {
    fn default() -> SpreadingPolicy {
        SpreadingPolicy {
            length: SPREADING_FIRST,
            rtts: SPREADING_RTTS,
            patience: PATIENCE_FIRST,
            trial: Trial::default(),
        }
    }
}

impl Policy for SpreadingPolicy {
    fn bar(&self, _: &History) -> f64 {
        TRICKLE_RATE
    }

    fn credit(&self, _: &History) -> Duration {
        Duration::MAX
    }

    fn judge(&mut self, Review { progress, turn, history, .. }: Review) -> Option<Handover> {
        let Progress { spreading_rtt: rtt, round_trip, .. } = *progress;
        if rtt.is_some() && turn.heard_after.is_none() {
            (turn.heard_after, turn.rate) = (Some(turn.length), Default::default());
        }
        let due = turn.heard_after.zip(rtt).map_or(self.patience, |(heard_after, rtt)| {
            // A crowded line makes its floors slow too, but not the quickest round trip.
            let slow_length = (self.rtts * rtt).min(SLOW_SPREADING_MAX.max(SPREADING_RTTS * round_trip));
            heard_after + self.length.max(slow_length)
        });
        (!turn.is_following && turn.length >= due.max(self.trial.length_due())).then(|| self.end(turn, history, rtt))
    }
}

impl SpreadingPolicy {
    pub fn expected_length(&self) -> Duration {
        self.length.max(self.patience).max(self.trial.length_due())
    }

    fn end(&mut self, turn: &Turn, History { lessons, demand, .. }: &mut History, rtt: Option<Duration>) -> Handover {
        // In an outage the patience doubles instead, and a trial would only put off the router's return.
        if lessons.has_delivered {
            self.trial.handle_behind(lessons.unspread);
        }
        let others_rate = turn.record_rate.max(lessons.ladder_rate);
        let rate = self.trial.handle_turn(turn.length, turn.spread_bytes, [turn.rate.get(), others_rate]);
        let doubled = |length: Duration| SPREADING_MAX.min(2 * length);
        let is_fastest = rate > others_rate;
        self.length = if is_fastest { doubled(self.length) } else { SPREADING_FIRST };
        self.rtts = if is_fastest || rtt.is_none() { SPREADING_RTTS } else { PATIENCE_RTTS };
        self.patience = match rtt {
            Some(rtt) => PATIENCE_FIRST.max(SLOW_SPREADING_MAX.min(PATIENCE_RTTS * rtt)),
            None if lessons.has_delivered => PATIENCE_FIRST,
            None => doubled(self.patience),
        };
        (lessons.spreading_rate, lessons.has_delivered) = (Some(rate), false);
        // A bar that was measured with no honest path must not stand for long, even if corrupt relays have lent a floor.
        if rate < RATE_MIN {
            lessons.whole_turns = [0; 2];
        }
        let was_cut_off = std::mem::replace(&mut lessons.is_cut_off, rtt.is_none());
        let is_outage_over = turn.heard_after.is_some_and(|after| was_cut_off || after > SILENT / 2);
        let has_ladder_sent = std::mem::take(&mut lessons.has_ladder_sent);
        let is_useless = rate.max(lessons.ladder_rate) < RATE_SHARE_USELESS * demand.get();
        let is_slow = rtt.is_none_or(|rtt| rtt > SLOW_ROUND_TRIP);
        // Only the router can carry a stream that the others are of no use to, and in a siege it may be slow to start.
        // Where spreading is the fastest, or slow to start, two failures in a row would make too long a stall.
        let alternates = !is_useless && (is_slow || is_fastest);
        let skips_ladder = if is_useless { has_ladder_sent || is_outage_over } else { alternates && has_ladder_sent };
        let stand_in = |credit| Handover::StandIn { credit, debt: Duration::ZERO };
        match skips_ladder {
            true if is_useless => stand_in(LONG_CREDIT),
            true => stand_in(if is_slow { LADDER_CREDIT } else { ROUTER_CREDIT }),
            false => Handover::To(if alternates { Layer::Guarantee } else { Layer::Fast }),
        }
    }
}
