//! One rate class: a fixed rate, and the flows that fill it.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::Instant;

use super::calendar::Calendar;
use super::graph::{Graph, Hop, Path};
use super::strikes::Strikes;
use super::tuning::{
    DATA_BYTES_FIRST, DATA_BYTES_MAX, DATA_PER_OVERHEAD, EARNING, FILL, FULL_PACKET_TIME, HINT_PACKETS, LINE_SHARE,
    OVERHEAD_BYTES, RATE_MIN, RATE_RATIO, SEARCH_RATE, SLACK, STOP_BYTES, TIMETABLE_CEILINGS, WAIT_PACKETS,
};

#[derive(Debug)]
pub struct Class {
    /// Its own, and that of all classes up to this one.
    pub rate: f64,
    pub total_rate: f64,
    /// The sending time that it has earned. Class 0 needs none.
    credit: Option<Duration>,
    /// From then on it searches without credit. `None` above the rate of the search.
    pub searches_from: Option<Instant>,
    pub send_at: Instant,
    pub strikes: Strikes,
    pub calendar: Calendar,
    /// Flows whose last packet was delivered, the latest last.
    pub ready: VecDeque<Flow>,
    /// The sending time of packets that arrived after their data had been freed by a timeout, less that of later
    /// failures. While there is any, the class believes no timeout before its deadline.
    pub false_alarms: Duration,
    /// How long it has waited for room in its calendar since its last failure.
    blocked: Duration,
    /// Bookings on several paths can push each other ever later, and those on one path cannot. So a class that has been
    /// blocked for a whole timetable keeps all its flows to one path, until its next failure.
    pinned: Option<Path>,
    /// The path that has last carried a run of full packets.
    pub hint: Option<Hint>,
}

/// A path that is worth trying again.
#[derive(Clone, Debug)]
pub struct Hint {
    pub path: Path,
    /// Since it last worked. The more there are, the less often it is tried.
    pub failures: u32,
}

/// A path that carries one packet at a time, until one fails.
#[derive(Clone, Debug)]
pub struct Flow {
    pub path: Path,
    /// The room for data in its last packet. `None` until one is delivered, unless it follows a hint.
    pub proven_bytes: Option<usize>,
    pub full_packets: u32,
    /// It ends with its first packet. See [`super::visits`].
    pub is_visit: bool,
}

impl Class {
    /// The last is cut short to fit the line.
    pub fn all(line_rate: f64, strikes: &Strikes) -> Vec<Class> {
        let top = (LINE_SHARE * line_rate / FILL).max(RATE_MIN);
        let totals =
            std::iter::successors(Some(RATE_MIN), |&total| (total < top).then_some(top.min(total * RATE_RATIO)));
        let mut below = 0.0;
        let class = |total_rate: f64| Class {
            rate: total_rate - std::mem::replace(&mut below, total_rate),
            total_rate,
            credit: (total_rate > RATE_MIN).then_some(Duration::ZERO),
            searches_from: (total_rate <= SEARCH_RATE).then_some(Instant::START),
            send_at: Instant::START,
            strikes: strikes.clone(),
            calendar: Calendar::default(),
            ready: VecDeque::new(),
            false_alarms: Duration::ZERO,
            blocked: Duration::ZERO,
            pinned: None,
            hint: None,
        };
        totals.map(class).collect()
    }

    pub fn redraw(&mut self, graph: &Graph) {
        self.strikes.redraw(graph);
        self.ready.retain(|flow| graph.has(&flow.path));
        self.pinned.take_if(|path| !graph.has(path));
        self.hint.take_if(|hint| !graph.has(&hint.path));
    }

    pub fn has_credit(&self) -> bool {
        self.credit != Some(Duration::ZERO)
    }

    pub fn delivers_on(&self, path: &Path) -> bool {
        self.hint.as_ref().is_some_and(|hint| hint.failures == 0 && hint.path == *path)
    }

    /// When it may send its next packet.
    pub fn next_at(&self) -> Option<Instant> {
        if self.has_credit() { Some(self.send_at) } else { self.searches_from.map(|from| from.max(self.send_at)) }
    }

    /// How long this many bytes occupy the class.
    pub fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.rate)
    }

    /// Returns the sending time that the bytes took.
    pub fn spend(&mut self, bytes: usize) -> Duration {
        let time = self.time_for(bytes).div_f64(FILL);
        self.credit = self.credit.map(|credit| credit.saturating_sub(time));
        self.send_at += time;
        time
    }

    /// It may save up a timetable's worth, to bridge the longest gap between acknowledgements.
    pub fn earn(&mut self, time: Duration) {
        self.credit = self.credit.map(|credit| self.timetable_max().min(credit + time.mul_f64(EARNING)));
    }

    pub fn timetable_max(&self) -> Duration {
        TIMETABLE_CEILINGS * self.strikes.ceiling() + 2 * SLACK
    }

    /// The longest that a timetable may take there, or back.
    pub fn way_max(&self, path: &[Hop]) -> Duration {
        let ceiling = self.strikes.ceiling();
        (ceiling + self.time_for(WAIT_PACKETS * self.full_bytes(path))).min(TIMETABLE_CEILINGS * ceiling / 2)
    }

    pub fn full_bytes(&self, path: &[Hop]) -> usize {
        let by_rate = (self.rate * FULL_PACKET_TIME.as_secs_f64()) as usize;
        by_rate.min(DATA_BYTES_MAX).max(DATA_PER_OVERHEAD * overhead_bytes(path))
    }

    /// The latest whose path is still open.
    pub fn ready_flow(&mut self) -> Option<Flow> {
        std::iter::from_fn(|| self.ready.pop_back()).find(|flow| self.strikes.is_open(&flow.path))
    }

    pub fn pinned_path(&mut self) -> Option<Path> {
        self.pinned.take_if(|path| !self.strikes.is_open(path));
        self.pinned.clone()
    }

    /// The flow's timetable would have been too long, and the class now waits for `pause`.
    pub fn handle_blocked(&mut self, flow: Flow, pause: Duration) {
        self.blocked += pause;
        if self.blocked > self.timetable_max() {
            self.pinned.get_or_insert(flow.path.clone());
        }
        if flow.proven_bytes.is_some() {
            self.ready.push_front(flow);
        }
    }

    pub fn handle_failed(&mut self, path: &Path) {
        self.hint.iter_mut().for_each(|hint| hint.handle_failed(path));
        (self.blocked, self.pinned) = (Duration::ZERO, None);
    }

    pub fn handle_delivered(&mut self, mut flow: Flow, room_bytes: usize) {
        flow.proven_bytes = flow.proven_bytes.max(Some(room_bytes));
        flow.full_packets = flow.full_packets.saturating_add((room_bytes >= self.full_bytes(&flow.path)).into());
        if flow.is_veteran() {
            self.hint = Some(Hint { path: flow.path.clone(), failures: 0 });
        }
        self.ready.push_back(flow);
    }
}

impl Hint {
    pub fn handle_failed(&mut self, path: &Path) {
        self.failures = self.failures.saturating_add((self.path == *path).into());
    }
}

impl Flow {
    pub fn new(path: Path) -> Flow {
        Flow { path, proven_bytes: None, full_packets: 0, is_visit: false }
    }

    pub fn is_veteran(&self) -> bool {
        self.full_packets >= HINT_PACKETS
    }

    /// The data that it has earned for its next packet.
    pub fn next_bytes(&self) -> usize {
        self.proven_bytes.map_or(0, |bytes| DATA_BYTES_FIRST.max(2 * bytes))
    }
}

pub fn overhead_bytes(path: &[Hop]) -> usize {
    OVERHEAD_BYTES + STOP_BYTES * path.len()
}

#[cfg(test)]
mod tests {
    use scree_base::{NodeId, Topology};

    use super::super::tuning::{
        CEILING_MIN, COST_BYTES_MIN, HELD_BYTES_MAX, LINE_RATE, MBIT_S, PACKETS_PER_S, TRANSIT_BYTES,
    };
    use super::*;

    /// The sums of step 1 of the proof in `crates/mesh/PROOF.md`, for the longest path that the first ceiling admits.
    #[test]
    fn a_relay_has_room_for_classes_that_carry_over_a_third_of_the_full_stream() {
        let ends = [NodeId::SENDER, NodeId::RECEIVER];
        let graph = Graph::new(&Topology { relays: 0, links: vec![ends.into()] }, ends);
        let mut classes = Class::all(LINE_RATE, &Strikes::new(Instant::START, &graph));
        classes.retain(|class| class.total_rate < 152.0 * MBIT_S);
        let path = [graph.hops_from(NodeId::SENDER)[0]; 100];
        let clock_lag = CEILING_MIN / 24;

        let (mut held_bytes, mut data_rate) = (0.0, 0.0);
        for class in &classes {
            let (rate, way) = (FILL * class.rate, class.way_max(&path));
            let packet_bytes = (classes[classes.len() - 1].total_rate / PACKETS_PER_S) as usize - COST_BYTES_MIN;
            let packet_bytes = overhead_bytes(&path[..2]) + packet_bytes.min(class.full_bytes(&path[..2]));
            let (out, back) = ((SLACK + way + SLACK / 4 + clock_lag).as_secs_f64(), (way + SLACK).as_secs_f64());
            let per_packet = TRANSIT_BYTES as f64 * (out + back) + COST_BYTES_MIN as f64 * back;
            held_bytes += rate * out + rate / packet_bytes as f64 * per_packet;
            let full_bytes = class.full_bytes(&path) as f64;
            data_rate += rate * full_bytes / (full_bytes + overhead_bytes(&path) as f64);
        }
        assert!(held_bytes < HELD_BYTES_MAX as f64, "{held_bytes}");
        assert!(data_rate > 122.5 * MBIT_S, "{}", data_rate / MBIT_S);
    }
}
