//! An endpoint that starts may have been restored from before a withdrawal, and cannot tell. So it first asks every
//! neighbour how far the membership log goes. Any number of them may lie, so no majority ends the wait, and only the
//! root's signature lengthens it.

use std::collections::BTreeMap;
use std::time::Duration;

use scree_base::{Instant, NodeId, Position};

use super::tuning::{INQUIRY_STEP, LOG_WAIT, SILENCE_WAIT};

/// What a neighbour that is waited for has done so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Awaited {
    /// The node has too many dials under way.
    Uncalled,
    Silent,
    /// It says that it has more of the log, which only a call of its own can bring.
    Ahead,
}

/// It counts steps and not the clock's time, so that a pause of this process does not use up the wait.
#[derive(Debug)]
pub(super) struct Inquiry {
    pub step_at: Instant,
    /// The furthest block that the root is known to have signed, until the node runs under its change.
    pub proven: Option<Position>,
    waited: BTreeMap<NodeId, Duration>,
}

impl Inquiry {
    pub fn new(now: Instant) -> Inquiry {
        Inquiry { step_at: now + INQUIRY_STEP, proven: None, waited: BTreeMap::new() }
    }

    pub fn step(&mut self, now: Instant, awaited: &[(NodeId, Awaited)]) {
        self.step_at = now + INQUIRY_STEP;
        for &(peer, _) in awaited.iter().filter(|(_, state)| *state != Awaited::Uncalled) {
            *self.waited.entry(peer).or_default() += INQUIRY_STEP;
        }
    }

    /// For a block of a later change, shown or taken. A long log takes its time, so each starts the wait again.
    pub fn handle_block(&mut self, position: Position) {
        self.proven = self.proven.filter(|proven| proven.extends(position)).or(Some(position));
        self.waited.clear();
    }

    pub fn is_over(&self, awaited: &[(NodeId, Awaited)]) -> bool {
        awaited.iter().all(|(peer, state)| {
            let bound = if *state == Awaited::Ahead && self.proven.is_some() { LOG_WAIT } else { SILENCE_WAIT };
            self.waited.get(peer).is_some_and(|&waited| waited >= bound)
        })
    }
}
