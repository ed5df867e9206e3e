//! What it takes to learn whether every copy of the stream is sound.

use scree_log::Spans;

use super::{Place, Seated};
use crate::backfill::{Backfiller, Query};
use crate::endpoint::Machine;
use crate::wire::Condition;

impl<E: Machine> Seated<E> {
    /// Asks the far end, and gives what that has said since the first call with this `query`, which begins as `None`.
    /// A follower gets no answer.
    pub fn poll_far_condition(&mut self, query: &mut Option<Query>) -> Option<Condition> {
        self.backfiller_mut().poll_far_condition(query)
    }

    /// The far end's.
    pub fn unanswered_query(&self) -> Option<Query> {
        self.leader()?.backfiller().unanswered_query()
    }

    /// `condition` must have been found after `query` had come.
    pub fn answer_query(&mut self, query: Query, condition: Condition) {
        self.backfiller_mut().answer_query(query, condition);
    }

    /// How many saved messages this member has yet to be backfilled with. `None` until it knows.
    pub fn missing_here(&self) -> Option<u64> {
        self.replica()?.backfiller().missing_here()
    }

    /// Whether the report takes any of these positions for held.
    pub fn counts_on(&mut self, spans: &Spans) -> bool {
        self.backfiller_mut().counts_on(spans)
    }

    fn backfiller_mut(&mut self) -> &mut Backfiller {
        match &mut self.0 {
            Place::Lone(machine) => machine.backfiller_mut(),
            Place::Member(replica) => replica.backfiller_mut(),
        }
    }
}
