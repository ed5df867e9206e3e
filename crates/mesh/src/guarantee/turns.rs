//! Which layer sends. Only one does at a time: on a narrow path, two would each take the other for an attack.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::Instant;

use super::tuning::{
    BEHIND, PERIOD, PERIODS_AFTER_YIELD, PERIODS_BEHIND_MAX, RATE_MIN, RECOVERY, STRETCH_MAX, TURN_CEILINGS,
};

/// How finely the age of the oldest data is known.
const MARK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Layer {
    #[default]
    Fast,
    Guarantee,
}

/// All that the turns go by. Only the far end's acknowledgements move it on.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// The data up to here has been handed to the port.
    pub end: u64,
    /// All data up to here has arrived, or was given up.
    pub through: u64,
    /// In all, in any order.
    pub delivered_bytes: u64,
    /// The age of the latest news of the far end, or the time since any has been expected.
    pub silence: Duration,
}

/// The fast router has the turn while the stream keeps up. While it is behind, the fast router keeps the turn for a few
/// periods at most, and only while it delivers more than the guarantee last did.
#[derive(Debug)]
pub struct Turns {
    turn: Turn,
    /// When the data up to each offset had been handed in, oldest first.
    marks: VecDeque<(Instant, u64)>,
    observed_at: Instant,
    /// The guarantee's rate in the second half of its last whole turn, or else the least that it would have.
    rate_to_beat: f64,
    /// Whether the guarantee's next turn may end early. At most every second one does.
    may_yield: bool,
    /// Each whole turn doubles the next, so that changes of turn cost ever less of a long attack.
    stretch: u32,
}

#[derive(Debug)]
enum Turn {
    Fast { period: Span, time_behind: Duration, periods_left: u32, last_period_behind: Instant },
    Guarantee { began: Instant, second_half: Option<Span>, behind_at: Instant, was_silent: bool },
}

/// The time and the bytes since some moment.
#[derive(Clone, Copy, Debug, Default)]
struct Span {
    began: Instant,
    delivered_bytes: u64,
}

impl Default for Turns {
    fn default() -> Turns {
        Turns {
            turn: Turn::fast(Span::default(), PERIODS_BEHIND_MAX),
            marks: VecDeque::new(),
            observed_at: Instant::START,
            rate_to_beat: RATE_MIN,
            may_yield: true,
            stretch: 1,
        }
    }
}

impl Turns {
    pub fn layer(&self) -> Layer {
        match self.turn {
            Turn::Fast { .. } => Layer::Fast,
            Turn::Guarantee { .. } => Layer::Guarantee,
        }
    }

    /// Whether the fast router has kept up for longer than the stream was in trouble, from `since` on. That pays for a
    /// new search, however long the last one took.
    pub fn has_recovered(&self, now: Instant, since: Instant) -> bool {
        let Turn::Fast { last_period_behind, .. } = self.turn else { return false };
        now - last_period_behind > RECOVERY.max(last_period_behind - since)
    }

    /// Call it many times a second. `ceiling` is the ladder's highest.
    pub fn observe(&mut self, now: Instant, progress: Progress, ceiling: Duration) {
        // A pause of this node is nobody's fault.
        let step = MARK_INTERVAL.min(now - std::mem::replace(&mut self.observed_at, now));
        let (is_behind, present) = (self.is_behind(now, progress), Span::new(now, progress));
        match &mut self.turn {
            Turn::Fast { period, time_behind, periods_left, last_period_behind } => {
                *time_behind += if is_behind { step } else { Duration::ZERO };
                if time_behind.is_zero() {
                    *period = present;
                }
                if now - *last_period_behind > RECOVERY {
                    (*periods_left, self.rate_to_beat, self.may_yield) = (PERIODS_BEHIND_MAX, RATE_MIN, true);
                }
                if now - *last_period_behind > RECOVERY * self.stretch {
                    self.stretch = 1;
                }
                if now - period.began < PERIOD {
                    return;
                }
                let rate = std::mem::replace(period, present).rate(present);
                if std::mem::take(time_behind) > PERIOD / 2 {
                    (*periods_left, *last_period_behind) = (*periods_left - 1, now);
                    if rate < self.rate_to_beat || *periods_left == 0 {
                        self.turn =
                            Turn::Guarantee { began: now, second_half: None, behind_at: now, was_silent: false };
                    }
                }
            }
            Turn::Guarantee { began, second_half, behind_at, was_silent } => {
                *behind_at = if is_behind { now } else { *behind_at };
                let is_back = std::mem::replace(was_silent, progress.silence > PERIOD) && !*was_silent;
                let (length, half) = (TURN_CEILINGS * ceiling, self.stretch * TURN_CEILINGS * ceiling / 2);
                let caught_up_for = now - *behind_at;
                if now - *began >= half {
                    second_half.get_or_insert(present);
                }
                if let Some(second_half) = second_half.filter(|span| now - span.began >= half) {
                    (self.rate_to_beat, self.may_yield) = (second_half.rate(present), true);
                    self.turn = Turn::fast(present, self.stretch * PERIODS_BEHIND_MAX);
                    self.stretch = STRETCH_MAX.min(2 * self.stretch);
                } else if self.may_yield && (is_back || caught_up_for > BEHIND) || caught_up_for > length {
                    (self.turn, self.may_yield) = (Turn::fast(present, PERIODS_AFTER_YIELD), false);
                }
            }
        }
    }

    /// The guarantee has found that no honest path is there. Whatever the fast router gets through is more.
    pub fn handle_cut_off(&mut self, now: Instant, progress: Progress) {
        if self.layer() == Layer::Guarantee {
            (self.turn, self.rate_to_beat) = (Turn::fast(Span::new(now, progress), PERIODS_BEHIND_MAX), 0.0);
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
    fn fast(period: Span, periods_left: u32) -> Turn {
        Turn::Fast { period, time_behind: Duration::ZERO, periods_left, last_period_behind: period.began }
    }
}

impl Span {
    fn new(now: Instant, progress: Progress) -> Span {
        Span { began: now, delivered_bytes: progress.delivered_bytes }
    }

    fn rate(self, until: Span) -> f64 {
        (until.delivered_bytes - self.delivered_bytes) as f64 / (until.began - self.began).as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::guarantee::tuning::CEILING_MIN;

    /// The seconds at which the layer changes. `rate` gives what each delivers, of 1 MB a second that is offered.
    fn changes(seconds: u64, mut rate: impl FnMut(Layer, u64) -> u64) -> Vec<u64> {
        let (mut turns, mut through, mut changes) = (Turns::default(), 0, Vec::new());
        for tenth in 1..10 * seconds {
            let (layer, end) = (turns.layer(), 100_000 * tenth);
            through = end.min(through + rate(layer, tenth / 10) / 10);
            let progress = Progress { end, through, delivered_bytes: through, silence: Duration::ZERO };
            turns.observe(Instant::START + Duration::from_millis(100 * tenth), progress, CEILING_MIN);
            changes.extend((turns.layer() != layer).then_some(tenth / 10));
        }
        changes
    }

    fn rates(fast: u64, guarantee: u64) -> impl Fn(Layer, u64) -> u64 {
        move |layer, _| if layer == Layer::Fast { fast } else { guarantee }
    }

    #[test]
    fn a_router_that_keeps_up_keeps_the_turn() {
        assert_eq!(changes(1000, rates(1_000_000, 0)), [0; 0]);
    }

    #[test]
    fn one_that_delivers_nothing_gets_one_period_between_turns() {
        assert_eq!(changes(150, rates(0, 500_000)), [12, 132, 142]);
    }

    #[test]
    fn one_that_is_behind_gets_ten_periods_and_as_many_again_only_if_it_is_the_faster() {
        assert_eq!(changes(330, rates(100_000, 500_000)), [102, 222, 232]);
        assert_eq!(changes(330, rates(100_000, 50_000)), [102, 222, 322]);
    }

    #[test]
    fn turns_double_while_the_stream_stays_behind() {
        let lengths = |rates| changes(7000, rates).windows(2).map(|pair| pair[1] - pair[0]).collect::<Vec<_>>();
        assert_eq!(lengths(rates(0, 500_000)), [120, 10, 240, 10, 480, 10, 960, 10, 1920, 10, 1920, 10]);
        assert_eq!(lengths(rates(100_000, 50_000))[..6], [120, 100, 240, 200, 480, 400]);
    }

    #[test]
    fn a_turn_is_stretched_only_while_the_stream_is_behind() {
        let rate = |layer, second| rates(0, if second < 1000 { 500_000 } else { u64::MAX })(layer, second);
        let [.., yields, owed, ends] = changes(1140, rate)[..] else { panic!() };
        assert_eq!((yields, ends - owed), (1002, 120));
    }

    #[test]
    fn a_turn_that_ends_early_is_still_owed_and_then_whole() {
        let [first, yields, second, ends] = changes(245, rates(100_000, u64::MAX))[..] else { panic!() };
        assert!(yields - first < 3 && second - yields < 15 && ends - second == 120);
    }
}
