//! What the note says.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Mark;
use crate::recovery::lineage::Generation;
use crate::recovery::writer_epochs::Saved;

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Note {
    /// A position up to which all is synced.
    pub written: (Generation, u64),
    pub saved: Option<(Generation, Saved)>,
    /// The last that the folder has joined on this machine. A receiver's does so before its anchor.
    pub joined: Generation,
    pub ring: Option<RingMarks>,
}

/// Which batches in the sender's ring count: those that lead from `base` to `synced`, and on to `head` if all are there.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct RingMarks {
    pub salt: u64,
    pub base: Mark,
    pub synced: Mark,
    /// The end of the commit that was synced side by side with this note. It may be torn.
    pub head: Mark,
    pub standing: Standing,
}

/// Of the batches in the ring.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Standing {
    /// They are only what a start has found in some folder.
    Found,
    /// A receiver has agreed with this history.
    Agreed,
    /// And the sender may have called them saved, on credit.
    MayBeSaved,
}

impl Note {
    pub fn set_saved(&mut self, generation: Generation, saved: Saved) {
        self.saved = Some((generation, saved));
        self.ring.iter_mut().for_each(|ring| ring.base = saved.mark);
    }
}
