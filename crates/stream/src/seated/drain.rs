//! An operator's order that a sender group take no new messages. It is a note in the log, and part of each label in the
//! members' anchors. So no lost or old data folders undo it.

use borsh::{BorshDeserialize, BorshSerialize};
use scree_group::{Rank, Refusal};

use super::Seated;
use crate::endpoint::Machine;
use crate::recovery::reach::Recollection;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Drain {
    pub is_drained: bool,
    /// Of the furthest label when it was given. A log that has gone back stays below that until the far end answers.
    follows: Rank,
}

impl Drain {
    pub fn new(is_drained: bool, recollection: Option<Recollection>) -> Drain {
        Drain { is_drained, follows: recollection.map(|it| it.furthest.rank).unwrap_or_default() }
    }

    /// The order that a new leader must give again, since its log lacks it. Format 4 kept `was_drained` in a file, which
    /// any label outdates.
    pub fn forgotten(logged: Option<Drain>, recollection: Option<Recollection>, was_drained: bool) -> Option<bool> {
        let Some(Recollection { furthest, is_log_old, .. }) = recollection else {
            return (was_drained && logged.is_none()).then_some(true);
        };
        let own = logged.unwrap_or(Drain::new(false, None));
        let is_lost = is_log_old && own.follows < furthest.rank && own.is_drained != furthest.is_drained;
        is_lost.then_some(furthest.is_drained)
    }
}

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
        Ok(self.replica().and_then(|it| it.lasting_index(term)).ok_or(Refusal::NotLeader)? >= index)
    }
}
