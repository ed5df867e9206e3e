//! An endpoint that starts may have been restored from before a withdrawal, and cannot tell. So it first asks every
//! neighbour how far the membership log goes. Any number of them may lie, so no majority ends the wait.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::{Either, Itertools};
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

/// Whom an endpoint that has started still waits for.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Wait {
    /// They say that they have a later change.
    pub ahead: Vec<NodeId>,
    pub silent: Vec<NodeId>,
    /// Silence alone does not explain it.
    pub is_long: bool,
}

/// It counts steps and not the clock's time, so that a pause of this process does not use up the wait.
#[derive(Debug)]
pub(super) struct Inquiry {
    pub step_at: Instant,
    /// The endpoint is known to have been restored. It then takes no silence for consent, and also leaves time for the
    /// call of a neighbour that it has gained since.
    pub is_strict: bool,
    age: Duration,
    /// The age at the last block, and for each neighbour at its last step without a call. Its time runs from the later
    /// of the two, whatever it says meanwhile, so liars gain nothing by taking turns.
    block_age: Duration,
    uncalled_ages: BTreeMap<NodeId, Duration>,
}

impl Inquiry {
    pub fn new(now: Instant) -> Inquiry {
        let (step_at, (is_strict, age, block_age, uncalled_ages)) = (now + INQUIRY_STEP, Default::default());
        Inquiry { step_at, is_strict, age, block_age, uncalled_ages }
    }

    pub fn step(&mut self, now: Instant, awaited: &[(NodeId, Awaited)]) {
        (self.step_at, self.age) = (now + INQUIRY_STEP, self.age + INQUIRY_STEP);
        let uncalled = awaited.iter().filter(|(_, state)| *state == Awaited::Uncalled);
        self.uncalled_ages.extend(uncalled.map(|&(peer, _)| (peer, self.age)));
    }

    /// A block that the root has signed proves that the node was behind, and a long log takes its time.
    pub fn handle_block(&mut self) {
        self.block_age = self.age;
    }

    pub fn is_overdue(&self) -> bool {
        self.is_strict && self.age >= SILENCE_WAIT
    }

    pub fn is_over(&self, awaited: &[(NodeId, Awaited)]) -> bool {
        if self.is_strict {
            return self.is_overdue() && awaited.is_empty();
        }
        awaited.iter().all(|it| self.has_had_its_time(it))
    }

    pub fn wait(&self, awaited: &[(NodeId, Awaited)]) -> Wait {
        let open = awaited.iter().filter(|it| self.is_strict || !self.has_had_its_time(it));
        let (ahead, silent) = open.partition_map(|&(peer, state)| match state {
            Awaited::Ahead => Either::Left(peer),
            Awaited::Silent | Awaited::Uncalled => Either::Right(peer),
        });
        Wait { ahead, silent, is_long: self.age > SILENCE_WAIT + 10 * INQUIRY_STEP }
    }

    /// Those whose dials are to make way for the first calls of others.
    pub fn displaced(&self, awaited: &[(NodeId, Awaited)]) -> Vec<NodeId> {
        let is_crowded = awaited.iter().any(|(_, state)| *state == Awaited::Uncalled);
        awaited.iter().filter(|it| is_crowded && self.has_had_its_time(it)).map(|&(peer, _)| peer).collect()
    }

    fn has_had_its_time(&self, (peer, state): &(NodeId, Awaited)) -> bool {
        let waited = self.age - self.uncalled_ages.get(peer).map_or(self.block_age, |&age| age.max(self.block_age));
        match state {
            Awaited::Uncalled => false,
            Awaited::Silent => waited >= SILENCE_WAIT,
            Awaited::Ahead => waited >= LOG_WAIT,
        }
    }
}
