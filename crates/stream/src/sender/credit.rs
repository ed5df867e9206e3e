//! Lets a lone sender say *saved* without first noting the receipt (`journal/saved-on-credit.md`).
//!
//! A restart must never give a lower count. So the anchor notes beforehand that all which is accepted *may* have been
//! called saved, and a start that finds this gives no count until all that is saved. That is quick only while receipts
//! are, so the credit is withdrawn once one is late.

use scree_base::Instant;

use crate::limits::CREDIT_ROUND_TRIP_MAX;

#[derive(Default)]
pub struct Credit {
    /// What the anchor's note says. `None` while a change may or may not be on disk.
    is_noted: Option<bool>,
    /// The positions that this note calls accepted, and saved.
    accepted: u64,
    saved: u64,
    /// The last receipt that was timed came soon, and the next is not late.
    is_wanted: bool,
    /// The position whose receipt is being timed, and when that is late.
    timed: Option<(u64, Instant)>,
}

impl Credit {
    pub fn new(is_noted: bool) -> Credit {
        Credit { is_noted: Some(is_noted), is_wanted: is_noted, ..Credit::default() }
    }

    pub fn covers(&self, position: u64) -> bool {
        self.is_noted == Some(true) && position <= self.accepted
    }

    pub fn may_be_noted(&self) -> bool {
        self.is_noted != Some(false)
    }

    pub fn is_change_due(&self) -> bool {
        self.is_noted != Some(self.is_wanted)
    }

    /// Whether the note has yet to hear that this much is saved.
    pub fn lags(&self, saved: u64) -> bool {
        self.may_be_noted() && self.saved < saved
    }

    pub fn time_receipts(&mut self, now: Instant, saved: u64, synced: u64) {
        if let Some((_, late_at)) = self.timed.filter(|&(position, late_at)| position <= saved || late_at <= now) {
            self.is_wanted = now < late_at;
        }
        let next = (saved < synced).then_some((synced, now + CREDIT_ROUND_TRIP_MAX));
        self.timed = self.timed.filter(|&(position, _)| saved < position).or(next);
    }

    /// Gives what a note by itself is to say. One beside batches leaves that as it is.
    pub fn begin_note(&mut self) -> bool {
        self.is_noted.take_if(|is_noted| *is_noted != self.is_wanted);
        self.is_wanted
    }

    pub fn note_changed(&mut self, is_noted: bool) {
        self.is_noted = Some(is_noted);
    }

    pub fn note_synced(&mut self, accepted: u64, saved: Option<u64>) {
        (self.accepted, self.saved) = (accepted, saved.unwrap_or(self.saved));
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.timed.filter(|_| self.is_wanted).map(|(_, late_at)| late_at)
    }
}
