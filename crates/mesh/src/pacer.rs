//! Lets bulk streams into the outbox's run no faster than the path delivers them.
//!
//! A live item passes all that has not left. What has left stands before it in the line's queue, and in the run if it is
//! lost there. So the parts under way are held to what the path delivers in a round trip and a short wait, which fills a
//! line and never overflows it. Waits run from admission to acknowledgement, so they cover every queue on the way.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use scree_base::{Flow, Instant, Turns};

use crate::bulk::{Load, slow_start};
use crate::limits::{BULK_WINDOW_BYTES_MIN, PACED_FLOOR_DIVISOR};

/// The queue that it aims at: this long, or this share of the round trip. That is also how fast the window can grow.
const QUEUE_MIN: Duration = Duration::from_millis(10);
const QUEUE_SHARE: f64 = 0.25;
/// Or so many times the jitter. Among such waits the least is luck, and a shorter queue cannot be seen.
const QUEUE_JITTERS: u32 = 4;
/// The jitter is judged over so many rounds, so that one loss or change of the line does not count.
const JITTER_ROUNDS: usize = 15;
/// In the last round of each cycle only this share of the path is filled, to see the round trip without the queue.
const CYCLE_ROUNDS: u32 = 24;
const DRAINED_SHARE: f64 = 0.75;
/// A rate counts for so many rounds, so one that a loss has held up does not shrink the window.
const RATE_ROUNDS: usize = 4;
/// Beyond two round trips, which one resend takes.
const STUCK_SLACK: Duration = Duration::from_millis(50);
/// The links go on sending parts that were stuck, and new ones would stick behind them. The gap bounds what that costs.
const PAUSE: Duration = Duration::from_millis(500);
const PAUSE_GAP_MIN: Duration = Duration::from_secs(10);
/// A recall wastes at most this fraction of what has arrived, and the arrived part of one item of each flow.
const WASTE_DIVISOR: usize = 4;

#[derive(Debug, Default)]
pub struct Pacer {
    held: Turns<Load>,
    held_bytes: usize,
    /// In the outbox, and the part of that which has begun to leave.
    admitted_bytes: usize,
    placed_bytes: usize,
    /// Since the last restart.
    delivered_bytes: u64,
    /// For each flow that has had items since then, whether one has arrived whole.
    has_advanced: BTreeMap<u8, bool>,
    window_bytes: usize,
    minds_waits: bool,
    /// Oldest first.
    admissions: VecDeque<Admission>,
    path: Path,
}

#[derive(Debug)]
struct Admission {
    at: Instant,
    /// It has arrived once so much is delivered.
    end: u64,
    /// What was under way, with this.
    flying_bytes: usize,
    /// More was waiting, so its rate is not merely the user's.
    is_limited: bool,
}

/// What the path has shown, by rounds. One ends when something arrives that was admitted during it.
#[derive(Debug, Default)]
struct Path {
    round: u32,
    round_began_at: Instant,
    /// The highest of each round, in bytes a second, the newest first.
    rates: [f64; RATE_ROUNDS],
    /// The wait that gave each of those.
    waits: [Duration; RATE_ROUNDS],
    /// How far the wait rose and fell by itself in each round that has ended, the newest first.
    swings: [[Duration; 2]; JITTER_ROUNDS],
    /// The shortest wait in this cycle, and in the last.
    least: [Option<Duration>; 2],
    paused_at: Option<Instant>,
    is_line_full: bool,
}

impl Pacer {
    pub fn push(&mut self, load: Load) {
        let bytes = load.run_bytes();
        self.held_bytes += bytes;
        self.has_advanced.entry(load.flow.number).or_default();
        self.held.queue_mut(load.flow.number).push_back((load, bytes));
    }

    /// Call it soon after each delivery.
    pub fn review(&mut self, now: Instant) {
        while let Some(admission) = self.admissions.pop_front_if(|it| it.end <= self.delivered_bytes) {
            self.path.handle_arrival(now, &admission);
        }
    }

    /// Whether the parts under way are long overdue, as after the line has narrowed, and giving them up costs little:
    /// hardly any `other_bytes` would go twice with them, and far more has arrived since the last time.
    pub fn is_stuck(&self, now: Instant, other_bytes: usize) -> bool {
        self.admissions.front().is_some_and(|oldest| now - oldest.at > self.path.overdue_after())
            && WASTE_DIVISOR * other_bytes < self.placed_bytes
            && self.delivered_bytes >= (WASTE_DIVISOR * self.placed_bytes) as u64
    }

    /// Whether pings show a queue on either end's line.
    pub fn handle_line(&mut self, is_full: bool) {
        self.path.is_line_full = is_full;
    }

    /// The parts have been recalled because they were stuck, so the rate is no longer known.
    pub fn back_off(&mut self, now: Instant) {
        if self.path.paused_at.is_none_or(|at| now - at >= PAUSE_GAP_MIN) {
            (self.path.paused_at, self.path.rates) = (Some(now), Default::default());
        }
    }

    /// What may join the run now, beside the other flows' bytes under way. Unless it `minds_waits`, the parts are only
    /// held to twice what the layer that sends has taken.
    pub fn admit(&mut self, now: Instant, other_bytes: usize, minds_waits: bool) -> Vec<Load> {
        self.minds_waits = minds_waits;
        if minds_waits {
            if self.path.paused_at.is_some_and(|at| now - at < PAUSE) {
                return Vec::new();
            }
            let share = self.window_bytes as f64 / (self.window_bytes + other_bytes).max(1) as f64;
            // Without bulk it stays at the least, and this runs in each turn.
            if self.window_bytes > BULK_WINDOW_BYTES_MIN {
                self.window_bytes = self.window_bytes.min(self.path.window_bytes(share));
            }
        }
        self.window_bytes = self.window_bytes.max(BULK_WINDOW_BYTES_MIN);
        let mut admitted = Vec::new();
        while self.admitted_bytes < self.window_bytes.max(other_bytes / PACED_FLOOR_DIVISOR)
            && let Some((load, bytes)) = self.held.pop()
        {
            (self.held_bytes, self.admitted_bytes) = (self.held_bytes - bytes, self.admitted_bytes + bytes);
            admitted.push(load);
        }
        if !admitted.is_empty() {
            let (end, flying_bytes) = (self.delivered_bytes + self.admitted_bytes as u64, self.admitted_bytes);
            self.admissions.push_back(Admission { at: now, end, flying_bytes, is_limited: self.held_bytes > 0 });
        }
        admitted
    }

    pub fn handle_placed(&mut self, bytes: usize) {
        self.placed_bytes += bytes;
    }

    /// All that one acknowledgement has completed.
    pub fn handle_delivered(&mut self, bytes: usize) {
        if bytes > 0 {
            // After a stall all is acknowledged at once, and the last of it must not pass for all that the path takes.
            let oldest = self.admissions.front().filter(|_| self.minds_waits);
            let taken_bytes = self.placed_bytes.max(oldest.map_or(0, |it| it.flying_bytes));
            self.window_bytes = slow_start(self.window_bytes, bytes, taken_bytes);
            (self.admitted_bytes, self.placed_bytes) = (self.admitted_bytes - bytes, self.placed_bytes - bytes);
            self.delivered_bytes += bytes as u64;
        }
    }

    pub fn handle_completed(&mut self, flow: Flow) {
        self.has_advanced.insert(flow.number, true);
    }

    /// A restart sends items again from their beginning. So each flow has to advance between two.
    pub fn may_be_recalled(&self) -> bool {
        self.has_advanced.values().all(|&has_advanced| has_advanced)
    }

    pub fn is_empty(&self) -> bool {
        self.held_bytes + self.admitted_bytes == 0
    }

    pub fn placed_bytes(&self) -> usize {
        self.placed_bytes
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn holds(&self, flow: Flow) -> bool {
        self.held.queue(flow.number).next().is_some_and(|(load, _)| load.flow == flow)
    }

    /// Forgets all but the path, and returns what it held.
    pub fn restart(&mut self) -> impl Iterator<Item = Load> + use<> {
        let Pacer { mut held, path, .. } = std::mem::take(self);
        self.path = path;
        std::iter::from_fn(move || Some(held.pop()?.0))
    }
}

impl Path {
    fn handle_arrival(&mut self, now: Instant, admission: &Admission) {
        if admission.at >= self.round_began_at && admission.is_limited {
            (self.round, self.round_began_at) = ((self.round + 1) % CYCLE_ROUNDS, now);
            self.swings.rotate_right(1);
            self.swings[0] = self.swing();
            self.waits.rotate_right(1);
            self.rates.rotate_right(1);
            self.rates[0] = 0.0;
            if self.round == 0 {
                self.least = [None, self.least[0]];
            }
        }
        let wait = (now - admission.at).max(Duration::from_micros(1));
        let rate = admission.flying_bytes as f64 / wait.as_secs_f64();
        if rate > self.rates[0] {
            (self.rates[0], self.waits[0]) = (rate, wait);
        }
        self.least[0] = Some(self.least[0].map_or(wait, |least| least.min(wait)));
    }

    fn least(&self) -> Duration {
        self.least.into_iter().flatten().min().unwrap_or_default()
    }

    /// This round's greatest rise and fall from the last few, beyond what the bytes under way explain.
    fn swing(&self) -> [Duration; 2] {
        let excess = |round: usize, other: usize| {
            let at_others_rate = self.waits[round].mul_f64((self.rates[round] / self.rates[other]).min(1.0));
            self.waits[round].saturating_sub(self.waits[other].max(at_others_rate))
        };
        let earlier = || (1..RATE_ROUNDS).filter(|&round| self.rates[round] > 0.0);
        [earlier().map(|round| excess(0, round)).max(), earlier().map(|round| excess(round, 0)).max()]
            .map(Option::unwrap_or_default)
    }

    /// What jitter adds to waits that meet no queue, as on a host that stalls. A queue that overflows also makes them
    /// rise, so they have to fall in most rounds too, and a full line gets none.
    fn leeway(&self) -> Duration {
        let rank = |way: usize, place| *self.swings.map(|swing| swing[way]).select_nth_unstable(place).1;
        let jitter = rank(0, JITTER_ROUNDS * 3 / 4).min(rank(1, JITTER_ROUNDS / 2));
        if self.is_line_full { Duration::ZERO } else { QUEUE_JITTERS * jitter }
    }

    fn overdue_after(&self) -> Duration {
        2 * (self.least() + self.leeway()) + STUCK_SLACK
    }

    /// Bulk gets only its `share` of the queue, so beside a heavy live load it leaves room for parity and resends.
    fn window_bytes(&self, share: f64) -> usize {
        let least = self.least();
        let wait = if self.round == CYCLE_ROUNDS - 1 {
            least.mul_f64(DRAINED_SHARE)
        } else {
            least + QUEUE_MIN.max(least.mul_f64(QUEUE_SHARE)).max(self.leeway()).mul_f64(share)
        };
        (self.rates.into_iter().fold(0.0, f64::max) * wait.as_secs_f64()) as usize
    }
}

#[cfg(test)]
mod tests {
    use scree_base::Lane;

    use super::*;
    use crate::bulk::Kind;
    use crate::outbox::{Outbox, length};

    /// A line with a queue before it, in steps of a millisecond.
    struct Line {
        outbox: Outbox,
        now: Instant,
        free_at: Instant,
        under_way: VecDeque<(Instant, std::ops::Range<u64>)>,
    }

    impl Line {
        fn with_backlog() -> Line {
            let (mut outbox, item) = (Outbox::default(), bytes::Bytes::from(vec![0; 128 << 10]));
            let flow = Flow { is_paced: true, ..Lane::Bulk.into() };
            (0..4000).for_each(|_| outbox.push_in(flow, item.clone().into(), 0));
            Line { outbox, now: Instant::START, free_at: Instant::START, under_way: VecDeque::new() }
        }

        /// The share of the line that was used, and the longest queue in milliseconds, in the second half of 10 s.
        fn play(&mut self, mbit_s: f64, round_trip_ms: u64, minds_waits: bool) -> (f64, u128) {
            let (mut bytes, mut longest) = (0, Duration::ZERO);
            for ms in 0..10_000 {
                (bytes, longest) = if ms == 5000 { Default::default() } else { (bytes, longest) };
                self.now += Duration::from_millis(1);
                while let Some((_, range)) = self.under_way.pop_front_if(|(at, _)| *at <= self.now) {
                    bytes += self.outbox.handle_ack(range);
                }
                self.outbox.pace(self.now, minds_waits);
                while let Some(range) = self.outbox.take_unsent(4000, 0).pop() {
                    self.outbox.slice(&range);
                    let on_wire = Duration::from_secs_f64(length(&range) as f64 * 8e-6 / mbit_s);
                    self.free_at = self.free_at.max(self.now) + on_wire;
                    self.under_way.push_back((self.free_at + Duration::from_millis(round_trip_ms), range));
                    longest = longest.max(self.free_at - self.now);
                }
            }
            (bytes as f64 * 8e-6 / 5.0 / mbit_s, longest.as_millis())
        }
    }

    #[test]
    fn it_fills_a_line_behind_a_short_queue_while_the_rate_and_the_round_trip_change() {
        let mut line = Line::with_backlog();
        for (mbit_s, round_trip_ms) in [(20.0, 36), (100.0, 36), (5.0, 36), (20.0, 80), (50.0, 2)] {
            let (share, queue_ms) = line.play(mbit_s, round_trip_ms, true);
            assert!(share > 0.9 && queue_ms < 50, "{mbit_s} Mbit/s, {round_trip_ms} ms: {share}, {queue_ms} ms");
        }
    }

    #[test]
    fn parts_that_are_stuck_make_way_for_a_live_item_but_not_again_at_once() {
        let mut line = Line::with_backlog();
        line.play(20.0, 36, true);
        let Line { mut outbox, mut now, .. } = line;
        let mut stall = |outbox: &mut Outbox, ms| {
            outbox.slice(&(outbox.through()..outbox.end()));
            now += Duration::from_millis(ms);
            outbox.pace(now, true);
            outbox.cumulative_ack()
        };
        let start = outbox.cumulative_ack();
        outbox.push("command".into(), 7);
        assert_eq!(stall(&mut outbox, 50), start);
        let restart = stall(&mut outbox, 100);
        assert_eq!(outbox.slice(&(restart + 4..restart + 11)).0.join(), "command");
        outbox.push("another".into(), 7);
        assert_eq!(stall(&mut outbox, 10_000), restart);
        assert_eq!(outbox.bulk_ahead_bytes(), 0);
    }

    #[test]
    fn waits_that_vary_by_themselves_widen_the_window_unless_a_line_is_full() {
        let (mut path, mut now) = (Path::default(), Instant::START);
        for ms in [20, 100, 140, 60].into_iter().cycle().take(JITTER_ROUNDS + 1) {
            let admission = Admission { at: now, end: 0, flying_bytes: 100_000, is_limited: true };
            now += Duration::from_millis(ms);
            path.handle_arrival(now, &admission);
        }
        assert!(path.window_bytes(1.0) > 800_000);
        path.is_line_full = true;
        assert!(path.window_bytes(1.0) < 200_000);
    }

    #[test]
    fn bulk_pauses_after_it_was_stuck_but_only_so_often() {
        let stuck_at = [0, 400, 9000, 10_000].map(|ms| Instant::START + Duration::from_millis(ms));
        let mut pacer = Pacer::default();
        let admits = stuck_at.map(|now| {
            pacer.restart().for_each(drop);
            pacer.push(Load { flow: Lane::Bulk.into(), bytes: "part".into(), payload_bytes: 0, kind: Kind::Item });
            pacer.back_off(now);
            !pacer.admit(now, 0, true).is_empty()
        });
        assert_eq!(admits, [false, false, true, false]);
    }

    /// Corrupt relays can make any path look like a queue.
    #[test]
    fn no_wait_holds_back_a_layer_that_has_a_promise_to_keep() {
        let (_, queue_ms) = Line::with_backlog().play(20.0, 36, false);
        assert!(queue_ms > 4000, "{queue_ms}");
    }
}
