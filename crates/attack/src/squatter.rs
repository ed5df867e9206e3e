//! Takes the links of a healed relay, from elsewhere and with its stolen key.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use scree_base::{Charter, Instant, NodeId};
use scree_mesh::wire::Frame;
use scree_mesh::{Input, Machine, Output};

use crate::Gang;
use crate::tactics::LOWEST;

/// As often as a node takes calls from one neighbour.
const CALL_INTERVAL: Duration = Duration::from_millis(50);
/// Of each turn. In a mesh that is mostly honest, calls to all neighbours would only use up the lab's CPU.
const CALLS_MAX: usize = 2;

/// Run it over connections that are made with the victim's identity. It calls the victim's honest neighbours, and calls
/// again whenever it loses one. It answers pings, so that they see no reason to redial, and nothing else.
pub struct Squatter {
    /// The next to be called comes first.
    targets: VecDeque<NodeId>,
    connected: BTreeSet<NodeId>,
    outputs: VecDeque<Output>,
    call_at: Instant,
}

impl Squatter {
    pub fn new(victim: &Charter, gang: &Gang) -> Squatter {
        let targets = victim.neighbours.iter().copied().filter(|&peer| !gang.is_corrupt(peer)).collect();
        Squatter { targets, connected: BTreeSet::new(), outputs: VecDeque::new(), call_at: Instant::START }
    }
}

impl Machine for Squatter {
    fn handle_input(&mut self, _: Instant, input: Input) {
        match input {
            Input::Connected(peer) => {
                self.connected.insert(peer);
                self.outputs.push_back(Output::Keep(peer));
            }
            Input::Disconnected(peer) => _ = self.connected.remove(&peer),
            Input::Frame(peer, bytes) => {
                if let Ok(Frame::Ping) = Frame::decode(bytes) {
                    self.outputs.push_back(Output::Send(peer, Frame::Pong { level: LOWEST }.encode()));
                }
            }
        }
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.call_at = now + CALL_INTERVAL;
        for _ in 0..CALLS_MAX.min(self.targets.len() - self.connected.len().min(self.targets.len())) {
            let Some(rank) = self.targets.iter().position(|peer| !self.connected.contains(peer)) else { break };
            self.outputs.push_back(Output::Dial(self.targets[rank]));
            self.targets.rotate_left(rank + 1);
        }
    }

    fn poll_output(&mut self, _: Instant) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn poll_timeout(&self) -> Option<Instant> {
        Some(self.call_at)
    }
}
