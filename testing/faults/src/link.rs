//! One direction of a link: when it is up, and what it does to the packets on it.

use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::NodeId;
use serde::{Deserialize, Serialize};

use crate::Lines;
use crate::dice::Dice;
use crate::line::{Queue, Way, wire_time};

/// Keeps every time within the range of a `Duration`.
const SPAN_S_MAX: f64 = 1e7;
/// Finding the present period takes a step for each earlier one.
const FLAP_CYCLE_S_MIN: f64 = 0.001;
const MBIT_S_MIN: f64 = 0.001;
/// A narrow link queues a round trip's worth of packets, as routers are sized to, but no less than either of these.
const QUEUE_MIN: Duration = Duration::from_millis(20);
const QUEUE_BYTES_MIN: usize = 64 << 10;
/// IP, UDP and Ethernet framing.
pub(crate) const DATAGRAM_OVERHEAD_BYTES: usize = 42;

/// Both directions, in whichever processes they live, go up and down together if they are given the same changes
/// at the same times.
#[derive(Clone, Debug)]
pub struct Link {
    from: NodeId,
    to: NodeId,
    lines: Option<Lines>,
    state: State,
    shape: Shape,
    /// All connections share the wire, which is taken until then.
    pub(crate) busy_until: Duration,
    /// For loss and jitter.
    dice: Dice,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub enum LinkChange {
    Up,
    Down,
    Flap(Flap),
    Shape(Shape),
}

/// The ranges from which a flapping link draws its periods.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Flap {
    pub up_s: [f64; 2],
    pub down_s: [f64; 2],
    #[serde(default)]
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(default)]
pub struct Shape {
    /// One way.
    pub delay_ms: f64,
    /// Each write takes up to this much longer. Order is kept.
    pub jitter_ms: f64,
    /// The share of network packets that are lost.
    pub loss: f64,
    pub mbit_s: Option<f64>,
}

#[derive(Clone, Debug)]
enum State {
    Up { since: Duration },
    Down,
    Flapping(Period),
}

/// The latest period of a flapping link that anyone has asked about.
#[derive(Clone, Debug)]
struct Period {
    flap: Flap,
    dice: Dice,
    up: bool,
    start: Duration,
    end: Duration,
}

impl Link {
    /// A perfect link. `seed` decides which packets are lost once it is lossy.
    pub fn new(from: NodeId, to: NodeId, seed: u64) -> Link {
        Link {
            from,
            to,
            lines: None,
            state: State::Up { since: Duration::ZERO },
            shape: Shape::default(),
            busy_until: Duration::ZERO,
            dice: Dice::new(seed).fork(name(from, to)),
        }
    }

    /// The same link, sharing the lines of its two ends.
    pub fn on(self, lines: &Lines) -> Link {
        Link { lines: Some(lines.clone()), ..self }
    }

    pub fn apply(&mut self, at: Duration, change: LinkChange) {
        let since = self.up_since(at).unwrap_or(at);
        match change {
            LinkChange::Up => self.state = State::Up { since },
            LinkChange::Down => self.state = State::Down,
            LinkChange::Flap(flap) => {
                // The same for both directions and all members of an end, so that they draw the same periods.
                let (from, to) = (self.from.end(), self.to.end());
                let name = name(from.min(to), from.max(to));
                self.state = State::Flapping(Period::first(flap, name, at, since));
            }
            LinkChange::Shape(shape) => self.reshape(at, shape),
        }
    }

    /// What is queued drains faster once the link has widened.
    pub fn reshape(&mut self, at: Duration, shape: Shape) {
        let [old, new] = [self.shape, shape].map(|shape| shape.mbit_s.unwrap_or(f64::INFINITY));
        if new > old && self.busy_until > at {
            self.busy_until = at + (self.busy_until - at).mul_f64(old / new);
        }
        self.shape = shape;
    }

    /// When its last outage ended, or `None` during one. `now` should not go back.
    pub fn up_since(&mut self, now: Duration) -> Option<Duration> {
        match &mut self.state {
            State::Up { since } => Some(*since),
            State::Down => None,
            State::Flapping(period) => {
                period.advance(now);
                period.up.then_some(period.start)
            }
        }
    }

    pub fn is_up(&mut self, now: Duration) -> bool {
        self.up_since(now).is_some()
    }

    /// Whether something that set out at `sent` met no outage.
    pub fn stayed_up(&mut self, sent: Duration, now: Duration) -> bool {
        self.up_since(now).is_some_and(|since| since <= sent)
    }

    pub fn shape(&self) -> Shape {
        self.shape
    }

    pub fn delay(&self) -> Duration {
        Duration::from_nanos((self.shape.delay_ms * 1e6) as u64)
    }

    /// The mean, with empty queues.
    pub fn round_trip(&self) -> Duration {
        2 * self.delay() + Duration::from_nanos((self.shape.jitter_ms * 1e6) as u64)
    }

    /// What the lines of its ends add to a round trip.
    pub fn queueing(&self, now: Duration) -> Duration {
        let queues =
            [self.from, self.to].map(|node| [Way::Out, Way::In].map(|way| self.lines.as_ref()?.queue(node, way)));
        queues.iter().flatten().flatten().map(|queue| queue.backlog(now)).sum()
    }

    pub fn has_line(&self) -> bool {
        self.line(Way::Out).or(self.line(Way::In)).is_some()
    }

    /// Draws the delay of one write.
    pub fn draw_delay(&mut self) -> Duration {
        let jitter_ms = if self.shape.jitter_ms > 0.0 { self.shape.jitter_ms * self.dice.share() } else { 0.0 };
        self.delay() + Duration::from_nanos((jitter_ms * 1e6) as u64)
    }

    /// Draws the fate of one network packet.
    pub(crate) fn loses(&mut self) -> bool {
        self.happens(self.shape.loss)
    }

    pub(crate) fn happens(&mut self, chance: f64) -> bool {
        chance > 0.0 && self.dice.share() < chance
    }

    /// The writer's way out, or the reader's way in.
    pub(crate) fn line(&self, way: Way) -> Option<Queue<'_>> {
        let node = match way {
            Way::Out => self.from,
            Way::In => self.to,
        };
        self.lines.as_ref()?.queue(node, way)
    }

    /// From a write's first byte to its last, at the narrowest of the link and its two lines.
    pub(crate) fn spread(&self, bytes: usize) -> Duration {
        let lines = [Way::Out, Way::In].into_iter().filter_map(|way| Some(self.line(way)?.wire_time(bytes)));
        lines.fold(self.wire_time(bytes), Duration::max)
    }

    pub(crate) fn wire_time(&self, bytes: usize) -> Duration {
        self.shape.mbit_s.map_or(Duration::ZERO, |mbit_s| wire_time(bytes, mbit_s))
    }

    /// Its queue is sized by its round trip.
    pub(crate) fn is_long_and_wide(&self) -> bool {
        self.queue_max() == 2 * self.delay()
    }

    pub(crate) fn queue_max(&self) -> Duration {
        QUEUE_MIN.max(2 * self.delay()).max(self.wire_time(QUEUE_BYTES_MIN))
    }

    /// For datagrams of `stride` bytes that are sent together, laid end to end. Takes out those that are lost, and
    /// returns when the rest sets out and when it reaches the reader's line, if any is left.
    ///
    /// The first cross that line while the last are still leaving, so the volley as a whole sets out before the last does.
    /// It never lands sooner than that one would alone.
    pub fn send_volley(&mut self, sent: Duration, bytes: &mut Vec<u8>, stride: usize) -> Option<Range<Duration>> {
        let (mut start, mut first, mut last) = (0, None, None);
        while start < bytes.len() {
            let end = bytes.len().min(start + stride.max(1));
            match self.send_datagram(sent, end - start) {
                Some(time) => (start, first, last) = (end, first.or(Some(time)), Some(time)),
                None => drop(bytes.drain(start..end)),
            }
        }
        let sets_out = first?.max(last?.saturating_sub(self.landing_time(bytes.len() - 1, stride)));
        Some(sets_out..sets_out + self.draw_delay())
    }

    /// Cuts off what the reader's line has no room for. Returns when the rest has crossed it, if anything is left.
    pub fn land_volley(&self, at: Duration, bytes: &mut Vec<u8>, stride: usize) -> Option<Duration> {
        let crossed = bytes.chunks(stride.max(1)).map_while(|datagram| self.land_datagram(at, datagram.len()));
        let (last, arrives) = crossed.enumerate().last()?;
        bytes.truncate((last + 1) * stride);
        Some(arrives)
    }

    /// What `land_volley` takes at least for whole datagrams, unless the line has no room for all.
    pub fn landing_time(&self, bytes: usize, stride: usize) -> Duration {
        let time = |line: Queue| line.wire_time(stride + DATAGRAM_OVERHEAD_BYTES) * (bytes / stride.max(1)) as u32;
        self.line(Way::In).map_or(Duration::ZERO, time)
    }

    /// When a datagram that fits one network packet has left the writer's line and the link's own queue. `None` if it
    /// is lost or finds either full.
    pub fn send_datagram(&mut self, mut sent: Duration, bytes: usize) -> Option<Duration> {
        let bytes = bytes + DATAGRAM_OVERHEAD_BYTES;
        if let Some(line) = self.line(Way::Out) {
            sent += line.admit_datagram(sent, bytes)? + line.wire_time(bytes);
        }
        if self.busy_until > sent + self.queue_max() {
            return None;
        }
        let mut leaves = sent;
        if self.shape.mbit_s.is_some() {
            leaves = self.busy_until.max(sent) + self.wire_time(bytes);
            self.busy_until = leaves;
        }
        (!self.loses()).then_some(leaves)
    }

    /// When a datagram that comes to the reader's line `at` that time has crossed it. `None` if the line is full.
    pub fn land_datagram(&self, at: Duration, bytes: usize) -> Option<Duration> {
        let (Some(line), bytes) = (self.line(Way::In), bytes + DATAGRAM_OVERHEAD_BYTES) else { return Some(at) };
        Some(at + line.admit_datagram(at, bytes)? + line.wire_time(bytes))
    }
}

pub(crate) fn check_mbit_s(mbit_s: Option<f64>) -> Result<(), &'static str> {
    if mbit_s.is_some_and(|mbit_s| mbit_s < MBIT_S_MIN) { Err("mbit_s must be at least 0.001") } else { Ok(()) }
}

fn name(from: NodeId, to: NodeId) -> u64 {
    (from.index() as u64) << 32 | to.index() as u64
}

impl LinkChange {
    pub(crate) fn check(&self) -> Result<(), &'static str> {
        let is_range = |[low, high]: [f64; 2]| 0.0 <= low && low <= high && high <= SPAN_S_MAX;
        match *self {
            LinkChange::Flap(flap) if !is_range(flap.up_s) || !is_range(flap.down_s) => {
                Err("up_s and down_s must be ranges of seconds, the lower end first")
            }
            LinkChange::Flap(flap) if flap.up_s[1] + flap.down_s[1] < FLAP_CYCLE_S_MIN => {
                Err("a cycle of flapping must be able to last a millisecond")
            }
            LinkChange::Shape(shape) if !is_range([0.0, shape.delay_ms / 1e3]) => Err("delay_ms is out of range"),
            LinkChange::Shape(shape) if !(0.0..=1.0).contains(&shape.loss) => Err("loss must be from 0 to 1"),
            LinkChange::Shape(shape) if !is_range([0.0, shape.jitter_ms / 1e3]) => Err("jitter_ms is out of range"),
            LinkChange::Shape(shape) => check_mbit_s(shape.mbit_s),
            _ => Ok(()),
        }
    }
}

impl Period {
    /// Starts at a random point of a cycle, or all links would be up together for their first seconds.
    fn first(flap: Flap, link: u64, at: Duration, up_since: Duration) -> Period {
        let mut dice = Dice::new(flap.seed).fork(link);
        let (up_s, down_s) = (dice.between(flap.up_s), dice.between(flap.down_s));
        let left_s = (up_s + down_s) * dice.share();
        let up = left_s > down_s;
        let end = at + Duration::from_secs_f64(if up { left_s - down_s } else { left_s });
        Period { flap, dice, up, start: up_since, end }
    }

    fn advance(&mut self, now: Duration) {
        while self.end <= now {
            self.up = !self.up;
            self.start = self.end;
            let range = if self.up { self.flap.up_s } else { self.flap.down_s };
            self.end += Duration::from_secs_f64(self.dice.between(range));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn flapping(from: u32, to: u32) -> Link {
        let mut link = Link::new(NodeId::relay(from), NodeId::relay(to), from.into());
        link.apply(Duration::ZERO, LinkChange::Flap(Flap { up_s: [2.0, 4.0], down_s: [0.5, 1.5], seed: 9 }));
        link
    }

    /// In µs, for 50 datagrams of 10 µs each at 1,000 Mbit/s, over a link of 2 ms.
    fn volley_takes(rates_mbit_s: [Option<f64>; 2]) -> u64 {
        let (lines, ends, stride) = (Lines::new(4), [0, 1].map(NodeId::relay), 1250 - DATAGRAM_OVERHEAD_BYTES);
        ends.into_iter().zip(rates_mbit_s).for_each(|(end, mbit_s)| lines.set(end, mbit_s));
        let (mut link, mut bytes) = (Link::new(ends[0], ends[1], 0).on(&lines), vec![0; 50 * stride]);
        link.reshape(Duration::ZERO, Shape { delay_ms: 2.0, ..Shape::default() });
        let reaches = link.send_volley(Duration::ZERO, &mut bytes, stride).unwrap().end;
        (link.land_volley(reaches, &mut bytes, stride).unwrap().as_secs_f64() * 1e6).round() as u64
    }

    #[test]
    fn a_volley_takes_its_time_on_the_slower_line_and_one_datagrams_on_the_other() {
        let [wide, narrow] = [Some(1000.0), Some(100.0)];
        let cases = [[wide, wide], [wide, narrow], [narrow, wide], [wide, None], [None, wide]];
        assert_eq!(cases.map(volley_takes), [2510, 7010, 7010, 2500, 2500]);
    }

    #[test]
    fn both_directions_agree_however_rarely_one_is_asked() {
        let (mut there, mut back) = (flapping(1, 2), flapping(2, 1));
        for tenth in 0..10_000 {
            let now = Duration::from_millis(100 * tenth);
            let since = there.up_since(now);
            if tenth % 97 == 0 {
                assert_eq!(back.up_since(now), since);
            }
        }
    }

    #[test]
    fn a_queue_drains_at_the_new_rate_once_the_link_widens() {
        let mut link = Link::new(NodeId::SENDER, NodeId::RECEIVER, 1);
        let shape = |mbit_s| LinkChange::Shape(Shape { mbit_s: Some(mbit_s), ..Shape::default() });
        link.apply(Duration::ZERO, shape(0.25));
        link.busy_until = Duration::from_secs(5);
        link.apply(Duration::from_secs(1), shape(1.0));
        assert_eq!(link.busy_until, Duration::from_secs(2));
    }

    #[test]
    fn the_share_of_links_that_are_up_holds_from_the_start() {
        for second in [0, 1, 100] {
            let up = (1..=2000).filter(|&peer| flapping(0, peer).is_up(Duration::from_secs(second))).count();
            assert!((1400..1600).contains(&up), "{up} up at {second} s");
        }
    }
}
