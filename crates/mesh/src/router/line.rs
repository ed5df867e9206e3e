//! An endpoint gauges its own line. That is full when a queue stands before all its links at once, so no single
//! neighbour can fake it. A lack of CPU shows in the same way, and has the same cure.

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::NodeId;

use super::tuning::*;

#[derive(Debug, Default)]
pub struct Line {
    pub state: LineState,
    /// What passed when it was last full, or the most that has clearly fitted since.
    width: Option<f64>,
    full_at: f64,
    /// When this round began, the bytes that passed in it, its pings, and the shortest queue that they met.
    since: f64,
    bytes: f64,
    pings: usize,
    least_queue: Option<f64>,
    /// The first neighbour that answered in it, and whether another has. One link alone says nothing of the line.
    witnesses: (Option<NodeId>, bool),
    turn: usize,
    /// What passed in the last round.
    passed: f64,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct LineState {
    /// That it is held to.
    pub rate: f32,
    /// The shortest of the last round.
    pub queue: f32,
}

impl Default for LineState {
    fn default() -> LineState {
        LineState { rate: RATE_MAX as f32, queue: 0.0 }
    }
}

impl Line {
    pub fn handle_passed(&mut self, bytes: usize) {
        self.bytes += bytes as f64;
    }

    pub fn handle_pong(&mut self, neighbour: NodeId, queue: f64) {
        self.witnesses.1 |= *self.witnesses.0.get_or_insert(neighbour) != neighbour;
        self.least_queue = Some(self.least_queue.map_or(queue, |least| least.min(queue)));
    }

    /// The neighbour that is to be pinged now. Pings are spread over the round, and take a small share of what passes.
    pub fn poll_ping(&mut self, now: f64, rtt: f64, neighbours: &[NodeId]) -> Option<NodeId> {
        let neighbours = &neighbours[..neighbours.len().min(*ROUND_PINGS.end())];
        let pings = neighbours.len().max(*ROUND_PINGS.start());
        let scale = rtt.min(ROUND_MAX).max(pings as f64);
        let round = scale.max(pings as f64 * PING_BYTES / (SIDE_SHARE * self.passed.max(RATE_MIN)));
        if now >= self.since + round {
            self.judge(now, scale);
        }
        if neighbours.is_empty() || now < self.since + round * self.pings as f64 / pings as f64 {
            return None;
        }
        (self.pings, self.turn) = (self.pings + 1, (self.turn + 1) % neighbours.len());
        Some(neighbours[self.turn])
    }

    fn judge(&mut self, now: f64, rtt: f64) {
        let passed = std::mem::take(&mut self.bytes) / (now - self.since);
        let (queue, full_queue) = (self.least_queue.take().filter(|_| std::mem::take(&mut self.witnesses).1).unwrap_or(0.0), LINE_QUEUE_RTTS * rtt);
        // A deep cut needs two rounds.
        let is_confirmed = f64::from(self.state.queue) > full_queue || f64::from(self.state.rate) < 2.0 * passed;
        let rate = if queue > full_queue && is_confirmed {
            let width = *self.width.insert(passed.max(self.width.unwrap_or(0.0) * LINE_SHARE));
            self.full_at = now;
            width * (LINE_SHARE - (queue / rtt).min(1.0) / 4.0)
        } else {
            // The limit is left slowly at first, and has doubled by the time that the line may have changed.
            
            self.width = self.width.map(|width| width.max(SPARE_SHARE * passed));
            let growth = ((now - self.full_at) / knob("lr", SHORT_MEMORY)).powi(3).exp2();
            self.width.map_or(RATE_MAX, |width| width.max(RATE_MIN) * LINE_SHARE * growth)
        };
        (self.since, self.pings, self.passed) = (now, 0, passed);
        self.state = LineState { rate: rate.clamp(RATE_MIN, RATE_MAX) as f32, queue: queue as f32 };
    }
}
