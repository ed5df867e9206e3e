//! Goes for the links of a healed relay, from elsewhere and with its stolen key.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::seq::IteratorRandom;
use scree_base::{Charter, Instant, NodeId};
use scree_mesh::limits::CHATTER_PER_S_MAX;
use scree_mesh::wire::Frame;
use scree_mesh::{Connection, Input, Machine, Output, Transmit};

use crate::Gang;

/// Five times as often as a node takes calls from one neighbour.
const CALL_INTERVAL: Duration = Duration::from_millis(10);
/// In a mesh that is mostly honest, calls to all neighbours would only use up the lab's CPU.
const TARGETS_MAX: usize = 3;
/// A few turns of these use up what a connection may have answered, and then what it may send.
const PINGS_PER_TURN: usize = (CHATTER_PER_S_MAX / 16.0) as usize;

/// Run it over connections that are made with the victim's identity. It calls the victim's honest neighbours, and calls
/// again whenever it loses one. It would answer pings, so that they saw no reason to redial. On each call it spends
/// the allowance for answers, and then sends garbage to have the victim's name muted.
pub struct Squatter {
    /// For those that are connected, how many turns that has lasted.
    targets: BTreeMap<NodeId, Option<u32>>,
    outputs: VecDeque<Output>,
    turn_at: Instant,
}

impl Squatter {
    pub fn new(victim: &Charter, gang: &Gang) -> Squatter {
        let honest = victim.neighbours.iter().filter(|&&peer| !gang.is_corrupt(peer));
        let targets = honest.map(|&peer| (peer, None)).choose_multiple(&mut rand::rng(), TARGETS_MAX);
        Squatter { targets: targets.into_iter().collect(), outputs: VecDeque::new(), turn_at: Instant::START }
    }
}

impl Machine for Squatter {
    fn handle_input(&mut self, _: Instant, input: Input) {
        match input {
            Input::Connected(to) => _ = self.targets.insert(to.peer, Some(0)),
            Input::Disconnected(to) => _ = self.targets.insert(to.peer, None),
            Input::Busy(_) => {}
            Input::Frame(from, bytes) => {
                if let Ok(Frame::Ping(number)) = Frame::decode(bytes) {
                    self.outputs.push_back(Output::Send(from, Frame::Pong(number).encode()));
                }
            }
        }
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.turn_at = now + CALL_INTERVAL;
        for (&peer, turns) in &mut self.targets {
            let send = |transmit| Output::Send(Connection::dialled(peer), transmit);
            let garbage = Transmit { head: Bytes::from_static(&[99; 99]), ..Transmit::default() };
            match turns {
                None => self.outputs.push_back(Output::Dial(peer)),
                Some(0..3) => self.outputs.extend(std::iter::repeat_n(send(Frame::Ping(0).encode()), PINGS_PER_TURN)),
                Some(_) => self.outputs.push_back(send(garbage)),
            }
            *turns = turns.map(|turns| turns + 1);
        }
    }

    fn poll_output(&mut self, _: Instant) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn poll_timeout(&self) -> Option<Instant> {
        Some(self.turn_at)
    }
}
