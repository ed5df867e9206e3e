//! An operator's order that a sender group take no new messages. It is a note in the log, so no lost or old disk undoes it.

use scree_group::Refusal;

use super::Seated;
use crate::endpoint::Machine;

/// An order that the leader of one term has proposed.
#[derive(Clone, Copy, Debug)]
pub struct Proposed {
    term: u64,
    index: u64,
}

impl<E: Machine> Seated<E> {
    /// As far as this member has applied the log. `None` for a lone end, whose anchor has the file [`crate::DRAINED`].
    pub fn is_drained(&self) -> Option<bool> {
        Some(self.replica()?.is_drained())
    }

    pub fn propose_drain(&mut self, is_drained: bool) -> Result<Proposed, Refusal> {
        let (term, index) = self.replica_mut().ok_or(Refusal::NotLeader)?.propose_drain(is_drained)?;
        Ok(Proposed { term, index })
    }

    /// Fails if the term has ended, since the next leader may or may not have the order.
    pub fn is_committed(&self, Proposed { term, index }: Proposed) -> Result<bool, Refusal> {
        let replica = self.replica().filter(|it| it.reign().is_some_and(|reign| reign.term == term));
        Ok(replica.ok_or(Refusal::NotLeader)?.applied_index() >= index)
    }
}
