//! An endpoint that starts may have been restored from before a withdrawal, and cannot tell. So it first asks every
//! neighbour how far the membership log goes. Any number of them may lie, so no majority ends the wait.

use std::collections::BTreeMap;
use std::time::Duration;

use scree_base::{Instant, NodeId};

use super::tuning::{INQUIRY_STEP, LOG_WAIT, SILENCE_WAIT};

/// What a neighbour that is waited for has done so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Awaited {
    /// The node has too many dials under way.
    Uncalled,
    Silent,
    /// It says that it has more of the log or a later charter, which only a call of its own can bring.
    Ahead,
}

/// It counts steps and not the clock's time, so that a pause of this process does not use up the wait.
#[derive(Debug)]
pub(super) struct Inquiry {
    pub step_at: Instant,
    /// The endpoint is known to have been restored. It then takes no silence for consent, and also leaves time for the
    /// call of a neighbour that it has gained since.
    pub is_strict: bool,
    age: Duration,
    waited: BTreeMap<NodeId, Duration>,
}

impl Inquiry {
    pub fn new(now: Instant) -> Inquiry {
        Inquiry { step_at: now + INQUIRY_STEP, is_strict: false, age: Duration::ZERO, waited: BTreeMap::new() }
    }

    pub fn step(&mut self, now: Instant, awaited: &[(NodeId, Awaited)]) {
        (self.step_at, self.age) = (now + INQUIRY_STEP, self.age + INQUIRY_STEP);
        for &(peer, _) in awaited.iter().filter(|(_, state)| *state != Awaited::Uncalled) {
            *self.waited.entry(peer).or_default() += INQUIRY_STEP;
        }
    }

    /// A block that the root has signed proves that the node was behind, and a long log takes its time.
    pub fn handle_block(&mut self) {
        self.waited.clear();
    }

    pub fn is_overdue(&self) -> bool {
        self.is_strict && self.age >= SILENCE_WAIT
    }

    pub fn is_over(&self, awaited: &[(NodeId, Awaited)]) -> bool {
        if self.is_strict {
            return self.is_overdue() && awaited.is_empty();
        }
        awaited.iter().all(|(peer, state)| {
            let bound = if *state == Awaited::Ahead { LOG_WAIT } else { SILENCE_WAIT };
            self.waited.get(peer).is_some_and(|&waited| waited >= bound)
        })
    }
}
