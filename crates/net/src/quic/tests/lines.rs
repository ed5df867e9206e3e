//! One connection over a modelled line, on a clock of the test's own.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use super::cubic::{Cubic, SEGMENT_BYTES};
use super::*;
use crate::Simulated;

const MS: Duration = Duration::from_millis(1);
const FRAME_BYTES: usize = 30_000;
pub(super) const WIDE: Line = Line {
    mbit_s: 1000.0,
    queue_ms: 50,
    delay_ms: 5,
    jitter_ms: 0,
    spread_ms: 0,
    keeps_order: false,
    copies: 1,
    loss: 0.0,
    loss_back: 0.0,
    mtu: 1500,
};

/// Each way has one.
#[derive(Clone, Copy, Debug)]
pub(super) struct Line {
    mbit_s: f64,
    queue_ms: u32,
    pub delay_ms: u32,
    /// What is sent together takes up to this much longer. Order is kept.
    jitter_ms: u32,
    /// Each datagram takes up to this much longer, and is overtaken meanwhile unless order is kept.
    spread_ms: u32,
    keeps_order: bool,
    /// Of each datagram that has crossed.
    copies: usize,
    pub loss: f64,
    /// The way back loses this much, if it is more.
    loss_back: f64,
    /// What exceeds it is dropped without a word.
    mtu: usize,
}

/// Of the way to the far end.
#[derive(Debug, Default)]
pub(super) struct Counts {
    pub frame_bytes: usize,
    pub wire_bytes: usize,
    datagrams: usize,
    checks: usize,
    overflows: usize,
    busy_hints: usize,
}

#[test]
fn the_largest_frame_crosses_a_new_or_idle_link_in_one_flight() {
    let mut rig = Rig::new(WIDE);
    for idle_ms in [0, 60_000] {
        rig.run(idle_ms, 0);
        rig.pair.send(vec![0; scree_mesh::FRAME_BYTES_MAX].into());
        assert_eq!(rig.run(WIDE.delay_ms + 2, 0).frame_bytes, scree_mesh::FRAME_BYTES_MAX);
    }
}

#[test]
fn a_line_with_a_short_queue_is_filled_and_not_overrun() {
    for (mbit_s, queue_ms) in [(0.25, 50), (1.0, 50), (2.0, 50), (4.0, 20), (10.0, 10), (100.0, 5)] {
        let line = Line { mbit_s, queue_ms, ..WIDE };
        let (share, counts) = settled_share(line);
        assert!(share > 0.7 && counts.overflows * 4 < counts.datagrams, "{line:?}: {share:.2}, {counts:?}");
    }
}

/// The flow comes second, to a line that is full.
#[test]
fn a_line_is_shared_with_tcp() {
    for (mbit_s, delay_ms, queue_ms) in [(10.0, 20, 50), (100.0, 5, 20), (100.0, 20, 40), (100.0, 5, 100)] {
        let mut rig = Rig::new(Line { mbit_s, delay_ms, queue_ms, ..WIDE });
        rig.run(3000, 80);
        rig.rival = Some(Cubic::new());
        let ours = rig.run(20_000, 80).frame_bytes;
        let share = ours as f64 / (ours + rig.rival.unwrap().delivered_bytes) as f64;
        assert!((0.2..0.67).contains(&share), "{:?}: {share:.2}", rig.line);
    }
}

#[test]
fn a_line_that_was_once_lossy_is_shared_with_tcp() {
    let mut rig = Rig::new(Line { mbit_s: 10.0, delay_ms: 20, loss: 0.01, ..WIDE });
    rig.run(3000, 80);
    rig.line.loss = 0.0;
    rig.run(60_000, 80);
    rig.rival = Some(Cubic::new());
    let ours = rig.run(60_000, 80).frame_bytes;
    let share = ours as f64 / (ours + rig.rival.unwrap().delivered_bytes) as f64;
    assert!(share < 0.6, "{share:.2}");
}

#[test]
fn a_link_says_that_it_is_busy_only_while_it_is_held_up_and_hears_its_far_end() {
    let mut rig = Rig::new(WIDE);
    let is_busy = [(1000.0, 0.0), (1.0, 0.05), (1.0, 1.0)].map(|(mbit_s, loss)| {
        rig.line = Line { mbit_s, loss, ..WIDE };
        [2000, 1000].map(|ms| rig.run(ms, 2))[1].busy_hints > 0
    });
    assert_eq!(is_busy, [false, true, false]);
}

#[test]
fn a_link_that_has_a_line_to_itself_fills_it_without_loss() {
    for mbit_s in [2.0, 10.0, 100.0] {
        let (share, counts) = settled_share(Line { mbit_s, ..WIDE });
        assert!(share > 0.9 && counts.overflows + counts.checks == 0, "{mbit_s}: {share:.2}, {counts:?}");
    }
}

#[test]
fn the_losses_of_a_full_queue_bring_no_parity() {
    let mut rig = Rig::new(Line { mbit_s: 100.0, ..WIDE });
    rig.rival = Some(Cubic::new());
    let [_, counts] = [30_000, 10_000].map(|ms| rig.run(ms, 40));
    assert!(counts.overflows > 0 && counts.overflows * 4 < counts.datagrams && counts.checks == 0, "{counts:?}");
}

#[test]
fn jitter_leaves_a_line_well_used() {
    for (mbit_s, jitter_ms, share_min) in [(25.0, 30, 0.5), (100.0, 5, 0.9)] {
        let mut rig = Rig::new(Line { mbit_s, jitter_ms, queue_ms: 20, ..WIDE });
        let [_, share] = [10_000; 2].map(|ms| rig.run(ms, 40).frame_bytes as f64 * 8e-7 / mbit_s);
        assert!(share > share_min, "{:?}: {share:.2}", rig.line);
    }
}

#[test]
fn jitter_with_loss_leaves_a_line_well_used() {
    for (spread_ms, loss) in [(10, 0.01), (30, 0.01), (30, 0.05)] {
        let mut rig = Rig::new(Line { mbit_s: 25.0, spread_ms, keeps_order: true, loss, ..WIDE });
        let [_, share] = [20_000, 10_000].map(|ms| rig.run(ms, 40).frame_bytes as f64 * 8e-7 / 25.0);
        assert!(share > 0.45, "{:?}: {share:.2}", rig.line);
    }
}

#[test]
fn a_line_with_jitter_is_shared_with_tcp() {
    for (spread_ms, queue_ms) in [(5, 20), (10, 50), (30, 50)] {
        let mut rig = Rig::new(Line { mbit_s: 25.0, spread_ms, queue_ms, keeps_order: true, ..WIDE });
        rig.run(3000, 80);
        rig.rival = Some(Cubic::new());
        let ours = rig.run(30_000, 80).frame_bytes;
        let share = ours as f64 / (ours + rig.rival.unwrap().delivered_bytes) as f64;
        assert!((0.15..0.75).contains(&share), "{:?}: {share:.2}", rig.line);
    }
}

#[test]
fn a_link_waits_longer_for_late_packets_only_where_they_are_overtaken() {
    let waits_longer = [(0, 0.05), (30, 0.0)].map(|(spread_ms, loss)| {
        let mut rig = Rig::new(Line { mbit_s: 25.0, spread_ms, loss, queue_ms: 100, ..WIDE });
        rig.run(10_000, 40);
        rig.pair.near.sessions.values().any(|session| session.recorder.reordering() > Default::default())
    });
    assert_eq!(waits_longer, [false, true]);
}

#[test]
fn datagrams_that_overtake_each_other_leave_a_line_well_used() {
    for (mbit_s, spread_ms, share_min) in [(25.0, 5, 0.8), (25.0, 10, 0.33), (100.0, 10, 0.33), (4.0, 10, 0.33)] {
        let mut rig = Rig::new(Line { mbit_s, spread_ms, queue_ms: 100, ..WIDE });
        rig.run(5000, 0);
        let [_, counts] = [10_000, 20_000].map(|ms| rig.run(ms, 40));
        let share = counts.frame_bytes as f64 * 4e-7 / mbit_s;
        assert!(share > share_min, "{:?}: {share:.2}, {counts:?}", rig.line);
    }
}

#[test]
fn datagrams_that_overtake_each_other_by_far_leave_a_third_of_a_line() {
    let mut rig = Rig::new(Line { mbit_s: 4.0, spread_ms: 50, queue_ms: 100, ..WIDE });
    rig.run(5000, 0);
    let [_, share] = [10_000, 20_000].map(|ms| rig.run(ms, 40).frame_bytes as f64 * 4e-7 / 4.0);
    assert!(share > 0.33, "only a share of {share:.2}");
}

/// Short frames have a check each while the link is new.
#[test]
fn datagrams_that_come_twice_are_not_taken_for_losses() {
    let mut rig = Rig::new(Line { copies: 2, ..WIDE });
    for _ in 0..200 {
        rig.pair.send(vec![0; 10].into());
        rig.run(20, 0);
    }
    let window = &rig.pair.near.sessions.values().next().unwrap().path.window;
    assert!(window.memory.loss.is_assumed() && window.totals.cuts_without_queue == 0);
}

#[test]
fn a_dialler_sees_how_many_of_the_far_ends_packets_are_lost() {
    let mut rig = Rig::new(WIDE);
    let mut missed_share = |loss| {
        let oncoming = |rig: &Rig| rig.pair.near.totals(*rig.pair.near.sessions.keys().next().unwrap()).oncoming;
        let before = oncoming(&rig);
        rig.line.loss_back = loss;
        rig.run(200, 40);
        let after = oncoming(&rig);
        1.0 - (after.arrived - before.arrived) as f64 / (after.sent - before.sent) as f64
    };
    let shares = [0.0, 0.7].map(&mut missed_share);
    assert!(shares[0] < 0.02 && shares[1] > 0.25, "{shares:?}");
}

#[test]
fn random_loss_leaves_a_line_well_used() {
    for (mbit_s, delay_ms, loss) in [(2.0, 5, 0.05), (10.0, 5, 0.05), (10.0, 50, 0.1), (100.0, 5, 0.01)] {
        let line = Line { mbit_s, delay_ms, loss, ..WIDE };
        let (share, counts) = settled_share(line);
        assert!(share > 0.5, "{line:?}: {share:.2}, {counts:?}");
    }
}

#[test]
fn parity_comes_only_with_loss_grows_with_it_and_goes_with_it() {
    let mut rig = Rig::new(WIDE);
    let overheads = [(0.0, 1000), (0.001, 5000), (0.05, 5000), (0.0, 80_000)].map(|(loss, settling_ms)| {
        rig.line.loss = loss;
        rig.run(settling_ms, 2);
        let counts = rig.run(1000, 2);
        counts.wire_bytes * 100 / counts.frame_bytes - 100
    });
    assert!(matches!(overheads, [0, 3..8, 15..40, 0]), "{overheads:?}");
}

#[test]
fn datagrams_grow_to_what_the_path_carries_shrink_at_a_black_hole_and_grow_again() {
    let mut rig = Rig::new(WIDE);
    let sizes = [9000, 1300, 1500, 60_000].map(|mtu| {
        rig.line.mtu = mtu;
        rig.run(if mtu == 9000 || mtu == 1300 { 500 } else { 15_000 }, 2);
        let counts = rig.run(100, 2);
        assert!(counts.frame_bytes >= 10 * FRAME_BYTES, "{mtu}: {counts:?}");
        counts.wire_bytes / counts.datagrams
    });
    assert!(matches!(sizes, [7000..8900, 1100..1232, 1300..1452, 25_000..60_000]), "{sizes:?}");
}

/// They are short, and a lost one holds up the link as long as lost data does.
#[test]
fn lost_answers_bring_checks_and_the_next_connection_has_them_too() {
    let mut rig = Rig::new(WIDE);
    let checks = |rig: &Rig| {
        let windows = rig.pair.near.sessions.values().map(|session| &session.path.window);
        windows.map(|window| window.memory.loss.checks(1, 50, window.stall_bytes())).max()
    };
    rig.line.loss = 0.35;
    let has_second_check = |_| {
        rig.pair.send(vec![0; 10].into());
        rig.run(100, 0);
        checks(&rig) > Some(1)
    };
    assert!((0..800).any(has_second_check));
    rig.pair.peers[0].hang_up(scree_mesh::Connection::dialled(FAR));
    rig.pair.near.flush(&mut rig.pair.peers[0]);
    rig.run(1, 0);
    assert!(rig.pair.near.sessions.len() == 1 && checks(&rig) > Some(1), "it starts without");
}

/// With a backlog, after five seconds or 150 round trips.
fn settled_share(line: Line) -> (f64, Counts) {
    let mut rig = Rig::new(line);
    let [_, counts] = [5000.max(300 * line.delay_ms), 5000].map(|ms| rig.run(ms, 40));
    (counts.frame_bytes as f64 * 8e-6 / 5.0 / line.mbit_s, counts)
}

pub(super) struct Rig {
    pub pair: Pair,
    pub clock: Arc<Clock>,
    pub line: Line,
    /// To the far end, and back: when the line falls idle, and what arrives when.
    ways: [(Instant, Travelling); 2],
    frames_under_way: usize,
    /// It shares the way to the far end.
    rival: Option<Cubic>,
    rng: StdRng,
}

type Travelling = VecDeque<(Instant, Vec<u8>)>;

impl Rig {
    pub fn new(line: Line) -> Rig {
        let clock = Clock::new();
        let now = clock.now();
        let (pair, ways) = (Pair::on(&System::simulated(clock.clone())), [(); 2].map(|()| (now, VecDeque::new())));
        let mut rig = Rig { pair, clock, line, ways, frames_under_way: 0, rival: None, rng: StdRng::seed_from_u64(1) };
        while !rig.pair.peers[0].is_connected(FAR) {
            rig.run(1, 0);
        }
        rig
    }

    /// Keeps so many frames under way, and dials again if the connection ends.
    pub fn run(&mut self, ms: u32, frames: usize) -> Counts {
        let (until, mut counts) = (self.clock.now() + ms * MS, Counts::default());
        while self.clock.now() < until {
            if !self.pair.peers[0].is_connected(FAR) {
                self.pair.near.dial(&mut self.pair.peers[0], self.clock.now(), FAR);
                self.frames_under_way = 0;
            }
            while self.frames_under_way < frames && self.pair.peers[0].is_connected(FAR) {
                self.pair.send(vec![0; FRAME_BYTES].into());
                self.frames_under_way += 1;
            }
            let is_rival_first = self.rival.is_some() && self.rng.random();
            is_rival_first.then(|| self.launch_rival());
            self.launch(0, &mut counts);
            self.launch_rival();
            self.launch(1, &mut Counts::default());
            let arrivals = self.ways.iter().map(|(_, way)| way.front().map(|&(at, _)| at));
            let next = arrivals
                .chain([
                    self.pair.near.next_at(),
                    self.pair.far.next_at(),
                    self.rival.as_ref().and_then(Cubic::next_at),
                ])
                .flatten()
                .fold(until.min(self.clock.now() + 10 * MS), Ord::min);
            let now = next.max(self.clock.now());
            self.clock.set(now);
            self.land(now, &mut counts);
        }
        counts
    }

    fn launch(&mut self, way: usize, counts: &mut Counts) {
        let (Pair { near, far, peers, deadline, .. }, line, now) = (&mut self.pair, self.line, self.clock.now());
        assert!(Instant::now() < *deadline);
        let (end, (idle_at, travelling)) = (if way == 0 { near } else { far }, &mut self.ways[way]);
        end.flush(&mut peers[way]);
        let jitter = if line.jitter_ms > 0 { (line.jitter_ms * MS).mul_f64(self.rng.random()) } else { Duration::ZERO };
        for datagram in end.outlet.datagrams.outgoing.drain(..).filter(|datagram| datagram.len() + 48 <= line.mtu) {
            (counts.datagrams, counts.wire_bytes) = (counts.datagrams + 1, counts.wire_bytes + datagram.len());
            // Its place lies beyond the pieces.
            counts.checks += usize::from(datagram[6] >= datagram[4]);
            if *idle_at > now + line.queue_ms * MS {
                counts.overflows += 1;
                continue;
            }
            *idle_at = now.max(*idle_at) + Duration::from_secs_f64((datagram.len() + 48) as f64 * 8e-6 / line.mbit_s);
            if self.rng.random_bool(if way == 1 { line.loss.max(line.loss_back) } else { line.loss }) {
                continue;
            }
            let (mut at, mut place) = (*idle_at + line.delay_ms * MS + jitter, travelling.len());
            if line.spread_ms > 0 {
                at += (line.spread_ms * MS).mul_f64(self.rng.random());
                if !line.keeps_order {
                    place = travelling.partition_point(|&(other, _)| other <= at);
                }
            }
            (0..line.copies).for_each(|_| travelling.insert(place, (at, datagram.clone())));
        }
    }

    fn launch_rival(&mut self) {
        let (Some(rival), (idle_at, _), line, now) = (&mut self.rival, &mut self.ways[0], self.line, self.clock.now())
        else {
            return;
        };
        rival.advance(now, || {
            let has_room = *idle_at <= now + line.queue_ms * MS;
            if has_room {
                *idle_at =
                    now.max(*idle_at) + Duration::from_secs_f64((SEGMENT_BYTES + 52) as f64 * 8e-6 / line.mbit_s);
            }
            (*idle_at + 2 * line.delay_ms * MS, has_room)
        });
    }

    fn land(&mut self, now: Instant, counts: &mut Counts) {
        let Pair { near, far, peers: [near_peers, far_peers], .. } = &mut self.pair;
        for ((end, peers), (_, way)) in [(far, &mut *far_peers), (near, near_peers)].into_iter().zip(&mut self.ways) {
            let arrived = std::iter::from_fn(|| way.pop_front_if(|(at, _)| *at <= now));
            end.outlet.datagrams.incoming.extend(arrived.map(|(_, datagram)| datagram));
            end.receive(peers, now);
        }
        counts.busy_hints +=
            iter::from_fn(|| near_peers.poll_input()).filter(|it| matches!(it, Input::Busy(_))).count();
        while let Some(input) = far_peers.poll_input() {
            if let Input::Frame(_, frame) = input {
                counts.frame_bytes += frame.len();
                self.frames_under_way = self.frames_under_way.saturating_sub(1);
            }
        }
    }
}

pub(super) struct Clock(Mutex<Instant>, Mutex<StdRng>);

impl Clock {
    pub fn new() -> Arc<Clock> {
        Arc::new(Clock(Instant::now().into(), StdRng::seed_from_u64(1).into()))
    }

    pub fn set(&self, now: Instant) {
        *self.0.lock().unwrap() = now;
    }
}

impl Simulated for Clock {
    fn now(&self) -> Instant {
        *self.0.lock().unwrap()
    }

    fn thread_time(&self) -> Duration {
        Duration::ZERO
    }

    fn seed(&self) -> [u8; 32] {
        self.1.lock().unwrap().random()
    }

    fn note_quic_session(&self) {}
}
