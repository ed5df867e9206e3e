//! Which layer sends. Only one does at a time: on a narrow path, two would each take the other for an attack.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::Instant;

use super::trial::Trial;
use crate::scheduled::tuning::{
    AMPLE_RATE, BEHIND, FIRST_CREDIT, LADDER_CREDIT, LONG_CREDIT, PATIENCE_FIRST, PATIENCE_RTTS, RATE_MEMORY, RATE_MIN,
    RATE_SHARE_OWED, RATE_SHARE_USELESS, RECORD_MEMORY, RECOVERY, ROUTER_CREDIT, ROUTER_CREDIT_RTTS, SILENT,
    SLOW_ROUND_TRIP, SLOW_SPREADING_MAX, SPREADING_FIRST, SPREADING_MAX, SPREADING_RTTS, TRICKLE_RATE, TURN_FIRST,
    TURN_MAX, UNSPREAD_MAX,
};

/// How finely the age of the oldest data is known.
const MARK_INTERVAL: Duration = Duration::from_millis(250);

/// In the order of their turns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Layer {
    #[default]
    Fast,
    Guarantee,
    Spreading,
}

/// All that the turns go by. Only the far end's acknowledgements and beacons move it on.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// The data up to here has been handed to the port.
    pub end: u64,
    /// All data up to here has arrived, or was given up.
    pub through: u64,
    /// What has arrived of an item that is not yet whole.
    pub partial_bytes: u64,
    /// In all, in any order. No byte counts twice unless the far end has lost it.
    pub delivered_bytes: u64,
    /// The age of the latest news of the far end, or the time since any has been expected.
    pub silence: Duration,
    /// The shortest in spreading's latest turn.
    pub spreading_rtt: Option<Duration>,
    /// The quickest there is, and whether the first answer of all may still be on its way. See [`super::RoundTrip`].
    pub round_trip: Duration,
    pub is_awaited: bool,
    /// The quickest of the last few seconds, or zero.
    pub recent_round_trip: Duration,
    /// The data in the chunks that the far end has confirmed.
    pub spread_bytes: u64,
    /// The one for which the far end has claimed the mesh.
    pub far_layer: Layer,
    /// It has just said that it was paused or down.
    pub has_far_end_returned: bool,
}

/// The fast router has the turn while the stream keeps up. While it is behind, the layers go round, and the first two are
/// held to the rate of the third, which no gang can lower.
#[derive(Debug)]
pub struct Turns {
    turn: Turn,
    /// When the data up to each offset had been handed in, oldest first.
    marks: VecDeque<(Instant, u64)>,
    observed: (Instant, Progress),
    record: Record,
    /// What was offered when the stream was last not behind, and when the fast router last kept up for a while.
    offer: Mean,
    demand: Mean,
    lessons: Lessons,
    /// When another layer last had the turn, or the fast router had been behind for a while.
    troubled_at: Instant,
}

#[derive(Debug, Default)]
struct Turn {
    layer: Layer,
    /// It lasts as long as the far end's does.
    is_following: bool,
    /// The router has this turn in the ladder's place, so spreading comes next.
    skips_ladder: bool,
    length: Duration,
    /// The rate at which bytes in order pay for the time behind, and what is unpaid of that, at most `credit`.
    bar: f64,
    debt: Duration,
    credit: Duration,
    /// The debt of the router and the ladder together, once the far end has cut a turn short.
    joint_debt: Option<Duration>,
    /// For the router, time in which the stream keeps up takes away from it.
    time_behind: Duration,
    time_caught_up: Duration,
    /// The backlog when it began, or was last renewed, or the router was last not behind.
    backlog_bytes: u64,
    /// Since then.
    offered_bytes: u64,
    was_renewed: bool,
    /// When spreading's first floor came.
    heard_after: Option<Duration>,
    spread_bytes: u64,
    /// The fast router's, when it began.
    record_rate: f64,
    delivered_bytes: u64,
    rate: Mean,
}

/// What the present trouble has shown.
#[derive(Debug)]
struct Lessons {
    troubled_since: Option<Instant>,
    /// Each in its last turn.
    ladder_rate: f64,
    spreading_rate: Option<f64>,
    router_length: Duration,
    ladder_length: Duration,
    spreading_length: Duration,
    spreading_rtts: u32,
    /// For spreading's first floor.
    patience: Duration,
    /// Whether the ladder's next turn may end because the trouble seems over. At most every second one does.
    may_yield: bool,
    trial: Trial,
    /// The time behind since spreading's last turn ended, less what the ample rate has paid for.
    unspread: Duration,
    /// How long the ladder's last turn was.
    ladder_time: Duration,
    /// Whether no floor came in spreading's last turn.
    is_cut_off: bool,
    /// Since that turn.
    has_ladder_sent: bool,
    has_delivered: bool,
}

/// What has happened since the last look.
#[derive(Clone, Copy, Debug)]
struct Step {
    now: Instant,
    length: Duration,
    offered_bytes: u64,
    delivered_bytes: u64,
    spread_bytes: u64,
    /// How far the oldest data has moved on. Until spreading has set a bar only whole items count, since a trickle
    /// within a large one outputs nothing.
    advance_bytes: u64,
    is_behind: bool,
    /// The far end was silent, and is no longer.
    is_back: bool,
}

/// A rate, in which older time counts for less.
#[derive(Debug, Default)]
struct Mean {
    bytes: f64,
    seconds: f64,
}

/// The fast router's recent rate, over all layers' turns. So a burst counts for no more than it gave the stream.
#[derive(Debug, Default)]
struct Record {
    rate: f64,
    /// When any layer last delivered.
    moved_at: Instant,
}

impl Default for Turns {
    fn default() -> Turns {
        let (turn, marks, observed, record, offer, demand, lessons, troubled_at) = Default::default();
        let mut turns = Turns { turn, marks, observed, record, offer, demand, lessons, troubled_at };
        turns.begin(Layer::Fast);
        turns
    }
}

impl Default for Lessons {
    fn default() -> Lessons {
        Lessons {
            troubled_since: None,
            ladder_rate: 0.0,
            spreading_rate: None,
            router_length: TURN_FIRST,
            ladder_length: TURN_FIRST,
            spreading_length: SPREADING_FIRST,
            spreading_rtts: SPREADING_RTTS,
            patience: PATIENCE_FIRST,
            may_yield: true,
            trial: Trial::default(),
            unspread: Duration::ZERO,
            ladder_time: Duration::ZERO,
            is_cut_off: false,
            has_ladder_sent: false,
            has_delivered: false,
        }
    }
}

impl Turns {
    pub fn new(now: Instant) -> Turns {
        Turns { observed: (now, Progress::default()), ..Turns::default() }
    }

    pub fn layer(&self) -> Layer {
        self.turn.layer
    }

    /// Whether the turn is this end's own, and not the far end's.
    pub fn is_leading(&self) -> bool {
        !self.turn.is_following
    }

    /// The rate and the length that a turn of spreading is expected to have.
    pub fn spreading_outlook(&self) -> (f64, Duration) {
        let Lessons { spreading_rate, spreading_length, patience, .. } = self.lessons;
        (spreading_rate.unwrap_or(0.0), spreading_length.max(patience).max(self.lessons.trial.length_due()))
    }

    /// What the router may have under way, once spreading has measured the mesh. It would take a backlog for a sign of
    /// a wide path, and leave a narrow one full for longer than its turn lasts.
    pub fn window_bytes(&self) -> Option<f64> {
        let (rate, rtt) = self.lessons.spreading_rate.zip(self.observed.1.spreading_rtt)?;
        Some(2.0 * rate.max(TRICKLE_RATE) * rtt.max(BEHIND).as_secs_f64() + self.turn.delivered_bytes as f64)
    }

    /// Whether the fast router has kept up for longer than the stream was in trouble, from `since` on. That pays for a
    /// new search, however long the last one took.
    pub fn has_recovered(&self, now: Instant, since: Instant) -> bool {
        now - self.troubled_at > RECOVERY.max(self.troubled_at - since)
    }

    /// Call it many times a second.
    pub fn observe(&mut self, now: Instant, progress: Progress) {
        let step = self.step(now, progress);
        self.record.add(step, if self.turn.layer == Layer::Fast { step.advance_bytes } else { 0 });
        self.lessons.has_delivered |= step.delivered_bytes > 0;
        self.turn.count(step);
        self.lessons.count(step, &self.turn);
        if !step.is_behind {
            self.offer.add(step, step.offered_bytes);
        }
        if self.turn.layer != Layer::Fast || self.turn.time_behind > ROUTER_CREDIT / 2 {
            self.troubled_at = now;
            self.lessons.troubled_since.get_or_insert(now);
        }
        match self.turn.layer {
            _ if self.turn.joint_debt >= Some(ROUTER_CREDIT + LADDER_CREDIT) => self.begin(Layer::Spreading),
            Layer::Fast => self.judge_router(step),
            _ if progress.has_far_end_returned && self.was_needless() => {
                self.begin(Layer::Fast);
                self.turn.skips_ladder = true;
            }
            Layer::Guarantee => self.judge_ladder(step),
            Layer::Spreading => self.judge_spreading(progress),
        }
        self.follow(progress.far_layer);
    }

    /// The ladder has found no honest path.
    pub fn handle_cut_off(&mut self) {
        if self.turn.layer == Layer::Guarantee && !self.turn.is_following {
            self.end_ladder(if self.turn.time_caught_up.is_zero() { Layer::Spreading } else { Layer::Fast });
        }
    }

    /// Both directions share the mesh, so the later layer has it. A ladder that follows is still judged, or corrupt relays
    /// could starve one direction by serving the other.
    fn follow(&mut self, far_layer: Layer) {
        if far_layer > self.turn.layer || self.turn.is_following && far_layer != self.turn.layer {
            match self.turn.layer {
                _ if !self.turn.time_caught_up.is_zero() => {}
                Layer::Fast => {}
                Layer::Guarantee => self.lessons.ladder_rate = self.turn.rate.get(),
                Layer::Spreading => self.lessons.spreading_rate = Some(self.turn.rate.get()),
            }
            self.turn.joint_debt.get_or_insert(self.turn.debt);
            self.begin(far_layer);
            self.turn.is_following = far_layer != Layer::Fast;
        }
    }

    /// Whether this turn has carried nothing, and the router did best before.
    fn was_needless(&self) -> bool {
        self.is_leading() && self.turn.rate.get().max(self.bar(Layer::Fast)) < RATE_SHARE_OWED * self.turn.record_rate
    }

    fn judge_router(&mut self, step: Step) {
        if self.turn.time_behind.is_zero() {
            (self.turn.backlog_bytes, self.turn.offered_bytes) = (self.backlog_bytes(), 0);
        }
        let reserve = (2 * self.lessons.ladder_time).clamp(LADDER_CREDIT, UNSPREAD_MAX / 2);
        let is_overdue = self.lessons.unspread + reserve >= UNSPREAD_MAX;
        let is_whole = is_overdue || self.turn.time_behind >= self.lessons.router_length && !self.renew();
        if is_whole {
            self.lessons.router_length = TURN_MAX.min(2 * self.lessons.router_length);
        }
        // With no honest path, its floods may still get through corrupt relays, however slowly.
        let Progress { round_trip, is_awaited, .. } = self.observed.1;
        let is_waiting = self.lessons.is_cut_off && (is_awaited || self.turn.debt < ROUTER_CREDIT_RTTS * round_trip);
        if is_whole || self.turn.debt >= self.turn.credit && !is_waiting {
            // A cold ladder would take all of its turn to find out how slow the path is.
            let is_vain = self.is_cold() && self.observed.1.recent_round_trip > SLOW_ROUND_TRIP;
            self.begin(if self.turn.skips_ladder || is_vain { Layer::Spreading } else { Layer::Guarantee });
        } else if self.turn.time_caught_up > 2 * BEHIND {
            self.demand.add(step, step.offered_bytes);
            (self.turn.skips_ladder, self.turn.was_renewed, self.turn.credit) = (false, false, ROUTER_CREDIT);
            let is_over = |since| self.has_recovered(step.now, since) || step.now - self.troubled_at > TURN_MAX;
            if self.lessons.troubled_since.is_some_and(is_over) {
                self.lessons = Lessons::default();
                self.turn.bar = self.bar(Layer::Fast);
            }
        }
    }

    fn judge_ladder(&mut self, step: Step) {
        let Turn { debt, credit, time_caught_up, length, is_following, .. } = self.turn;
        // The router is the likelier to get the stream going after an outage, if it carried the stream before.
        let is_outage_over = step.is_back && self.bar(Layer::Fast) < RATE_SHARE_OWED * self.turn.record_rate;
        let may_yield = self.lessons.may_yield && !is_following;
        let is_whole = self.lessons.unspread >= UNSPREAD_MAX || length >= self.lessons.ladder_length && !self.renew();
        if is_whole {
            self.lessons.ladder_length = TURN_MAX.min(2 * self.lessons.ladder_length);
        }
        if debt >= credit || is_whole {
            self.end_ladder(if time_caught_up.is_zero() { Layer::Spreading } else { Layer::Fast });
        } else if may_yield && time_caught_up > BEHIND || !is_following && time_caught_up > 2 * RECOVERY {
            self.end_ladder(Layer::Fast);
            self.lessons.may_yield = false;
        } else if may_yield && is_outage_over && credit - debt >= ROUTER_CREDIT / 2 {
            self.begin(Layer::Fast);
            (self.turn.skips_ladder, self.turn.debt) = (true, ROUTER_CREDIT.saturating_sub(credit - debt));
            self.lessons.may_yield = false;
        }
    }

    /// It is never cut short for being slow, since it may still be speeding up.
    fn judge_spreading(&mut self, Progress { spreading_rtt: rtt, round_trip, .. }: Progress) {
        let (turn, lessons) = (&mut self.turn, &self.lessons);
        if rtt.is_some() && turn.heard_after.is_none() {
            (turn.heard_after, turn.rate) = (Some(turn.length), Mean::default());
        }
        let due = turn.heard_after.zip(rtt).map_or(lessons.patience, |(heard_after, rtt)| {
            // A crowded line makes its floors slow too, but not the quickest round trip.
            let slow_length = (lessons.spreading_rtts * rtt).min(SLOW_SPREADING_MAX.max(SPREADING_RTTS * round_trip));
            heard_after + lessons.spreading_length.max(slow_length)
        });
        if !turn.is_following && turn.length >= due.max(lessons.trial.length_due()) {
            self.end_spreading(rtt);
        }
    }

    fn end_spreading(&mut self, rtt: Option<Duration>) {
        let (lessons, turn) = (&mut self.lessons, &self.turn);
        // In an outage the patience doubles instead, and a trial would only put off the router's return.
        if lessons.has_delivered {
            lessons.trial.handle_behind(lessons.unspread);
        }
        let others_rate = turn.record_rate.max(lessons.ladder_rate);
        let rate = lessons.trial.handle_turn(turn.length, turn.spread_bytes, [turn.rate.get(), others_rate]);
        let doubled = |length: Duration| SPREADING_MAX.min(2 * length);
        let is_fastest = rate > others_rate;
        lessons.spreading_length = if is_fastest { doubled(lessons.spreading_length) } else { SPREADING_FIRST };
        lessons.spreading_rtts = if is_fastest || rtt.is_none() { SPREADING_RTTS } else { PATIENCE_RTTS };
        lessons.patience = match rtt {
            Some(rtt) => PATIENCE_FIRST.max(SLOW_SPREADING_MAX.min(PATIENCE_RTTS * rtt)),
            None if lessons.has_delivered => PATIENCE_FIRST,
            None => doubled(lessons.patience),
        };
        (lessons.spreading_rate, lessons.has_delivered) = (Some(rate), false);
        // A bar that was measured with no honest path must not stand for long, even if corrupt relays have lent a floor.
        if rate < RATE_MIN {
            (lessons.router_length, lessons.ladder_length) = (TURN_FIRST, TURN_FIRST);
        }
        let was_cut_off = std::mem::replace(&mut lessons.is_cut_off, rtt.is_none());
        let is_outage_over = self.turn.heard_after.is_some_and(|after| was_cut_off || after > SILENT / 2);
        let has_ladder_sent = std::mem::take(&mut lessons.has_ladder_sent);
        let is_useless = rate.max(lessons.ladder_rate) < RATE_SHARE_USELESS * self.demand.get();
        let is_slow = rtt.is_none_or(|rtt| rtt > SLOW_ROUND_TRIP);
        // Only the router can carry a stream that the others are of no use to, and in a siege it may be slow to start.
        // Where spreading is the fastest, or slow to start, two failures in a row would make too long a stall.
        let alternates = !is_useless && (is_slow || is_fastest);
        let skips_ladder = if is_useless { has_ladder_sent || is_outage_over } else { alternates && has_ladder_sent };
        self.begin(if alternates && !skips_ladder { Layer::Guarantee } else { Layer::Fast });
        if skips_ladder {
            self.turn.skips_ladder = true;
            self.turn.credit = if is_useless {
                LONG_CREDIT
            } else if is_slow {
                LADDER_CREDIT
            } else {
                ROUTER_CREDIT
            };
        }
    }

    fn end_ladder(&mut self, next: Layer) {
        (self.lessons.ladder_rate, self.lessons.may_yield) = (self.turn.rate.get(), true);
        (self.lessons.has_ladder_sent, self.lessons.ladder_time) = (true, self.turn.length);
        self.begin(next);
    }

    /// A layer that has worked off a tenth of the backlog is let go on. A full window hides the producers' backlog, so
    /// one that carries half of what they used to offer is too, but only once: they may offer far more by now.
    ///
    /// Any trickle shrinks a backlog to which little is added, as while a sender catches up. Until spreading has set a
    /// bar, a layer below the ample rate must then have worked off half, so that one more turn will finish it.
    fn renew(&mut self) -> bool {
        let (backlog_bytes, turn) = (self.backlog_bytes(), &mut self.turn);
        let meets_demand = !turn.was_renewed && turn.rate.get() > turn.bar.max(RATE_SHARE_OWED * self.offer.get());
        let is_unproven = self.lessons.spreading_rate.is_none() && turn.rate.get() < AMPLE_RATE;
        let may_be_trickle = is_unproven && turn.offered_bytes < turn.backlog_bytes / 10;
        let left_bytes_max = if may_be_trickle { turn.backlog_bytes / 2 } else { turn.backlog_bytes / 10 * 9 };
        let is_gaining = (backlog_bytes < left_bytes_max || meets_demand) && turn.time_caught_up.is_zero();
        if is_gaining {
            (turn.backlog_bytes, turn.offered_bytes, turn.was_renewed) = (backlog_bytes, 0, true);
            (turn.length, turn.time_behind) = Default::default();
        }
        is_gaining
    }

    fn begin(&mut self, layer: Layer) {
        if self.turn.layer == Layer::Spreading {
            self.lessons.unspread = Duration::ZERO;
        }
        let credit = match layer {
            Layer::Fast => ROUTER_CREDIT,
            _ if self.is_cold() => FIRST_CREDIT,
            _ => LADDER_CREDIT,
        };
        let (bar, backlog_bytes, record_rate) = (self.bar(layer), self.backlog_bytes(), self.record.rate);
        let joint_debt = self.turn.joint_debt.filter(|_| self.turn.layer.max(layer) < Layer::Spreading);
        self.turn = Turn { layer, bar, credit, joint_debt, backlog_bytes, record_rate, ..Turn::default() };
    }

    /// The router has carried nothing, and spreading has had no turn.
    fn is_cold(&self) -> bool {
        self.lessons.spreading_rate.is_none() && self.record.rate < TRICKLE_RATE
    }

    fn bar(&self, layer: Layer) -> f64 {
        let Lessons { spreading_rate, ladder_rate, .. } = self.lessons;
        match layer {
            Layer::Fast => spreading_rate.unwrap_or(RATE_MIN).max(ladder_rate),
            _ => spreading_rate.unwrap_or(0.0).max(RATE_SHARE_OWED * self.record.rate),
        }
        .max(TRICKLE_RATE)
    }

    fn backlog_bytes(&self) -> u64 {
        self.observed.1.end - self.observed.1.through
    }

    fn step(&mut self, now: Instant, progress: Progress) -> Step {
        let (then, earlier) = std::mem::replace(&mut self.observed, (now, progress));
        let is_unmeasured = self.lessons.spreading_rate.is_none();
        let through = |it: Progress| it.through - if is_unmeasured { it.partial_bytes } else { 0 };
        Step {
            now,
            // A pause of this node is nobody's fault.
            length: MARK_INTERVAL.min(now - then),
            offered_bytes: progress.end - earlier.end,
            delivered_bytes: progress.delivered_bytes - earlier.delivered_bytes,
            spread_bytes: progress.spread_bytes - earlier.spread_bytes,
            advance_bytes: through(progress).saturating_sub(through(earlier)),
            is_behind: self.is_behind(now, progress),
            is_back: earlier.silence > SILENT && progress.silence < BEHIND,
        }
    }

    /// It goes by the oldest data, since corrupt relays can serve all the rest.
    fn is_behind(&mut self, now: Instant, progress: Progress) -> bool {
        if self.marks.back().is_none_or(|&(at, _)| now - at >= MARK_INTERVAL) {
            self.marks.push_back((now, progress.end));
        }
        while self.marks.get(1).is_some_and(|&(at, _)| now - at >= BEHIND) {
            self.marks.pop_front();
        }
        let (marked_at, end) = self.marks[0];
        progress.silence > BEHIND || now - marked_at >= BEHIND && progress.through < end
    }
}

impl Turn {
    /// Only bytes in order pay, so the gang cannot serve all but the oldest data. Spreading's rate is of its own chunks,
    /// since its floors also tell of what the others had carried unacknowledged.
    fn count(&mut self, step: Step) {
        (self.length, self.delivered_bytes) = (self.length + step.length, self.delivered_bytes + step.delivered_bytes);
        self.spread_bytes += step.spread_bytes;
        self.offered_bytes += step.offered_bytes;
        self.rate.add(step, if self.layer == Layer::Spreading { step.spread_bytes } else { step.delivered_bytes });
        if step.is_behind {
            let paid = Duration::from_secs_f64(step.advance_bytes as f64 / self.bar);
            self.debt = (self.debt + step.length).saturating_sub(paid);
            self.joint_debt = self.joint_debt.map(|debt| (debt + step.length).saturating_sub(paid));
            (self.time_behind, self.time_caught_up) = (self.time_behind + step.length, Duration::ZERO);
        } else {
            (self.debt, self.time_behind) = (Duration::ZERO, self.time_behind.saturating_sub(step.length));
            self.time_caught_up += step.length;
            self.joint_debt = self.joint_debt.map(|_| Duration::ZERO).filter(|_| self.time_caught_up < BEHIND);
        }
    }
}

impl Lessons {
    fn count(&mut self, step: Step, turn: &Turn) {
        if turn.time_caught_up > BEHIND {
            self.unspread = Duration::ZERO;
        } else if step.is_behind {
            let paid = Duration::from_secs_f64(step.advance_bytes as f64 / AMPLE_RATE);
            self.unspread = (self.unspread + step.length).saturating_sub(paid);
        }
    }
}

impl Mean {
    fn add(&mut self, step: Step, bytes: u64) {
        let kept = (-step.length.div_duration_f64(RATE_MEMORY)).exp();
        self.bytes = kept * self.bytes + bytes as f64;
        self.seconds = kept * self.seconds + step.length.as_secs_f64();
    }

    fn get(&self) -> f64 {
        self.bytes / self.seconds.max(MARK_INTERVAL.as_secs_f64())
    }
}

impl Record {
    /// An outage says nothing of any layer, so the record stands while nothing at all is delivered.
    fn add(&mut self, step: Step, bytes: u64) {
        self.moved_at = if step.delivered_bytes > 0 { step.now } else { self.moved_at };
        if step.now - self.moved_at < RECORD_MEMORY {
            self.rate *= (-step.length.div_duration_f64(RECORD_MEMORY)).exp();
            self.rate += bytes as f64 / RECORD_MEMORY.as_secs_f64();
        }
    }
}

#[cfg(test)]
mod tests;
