//! What named readers say that they have got to.

use std::collections::BTreeMap;
use std::io;

use scree_base::Instant;
use scree_log::Span;

use super::Receiver;
use crate::backfill::Backfiller;
use crate::job::{Commit, Task};
use crate::limits::UNLISTED_REFUSALS_MAX;
use crate::progress::Record;
use crate::retention::Overreach;
use crate::token::FencingToken;
use crate::wire::{Extent, FarAnchor, Generation, Reused};
use crate::{Job, Question};

/// How [`ConfirmError::Undone`] begins, which is all that a client has to tell it by.
pub const UNDONE: &str = "the stream was rolled back, and this reader would pass over new messages";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfirmError {
    /// The name is cut short, since gRPC carries errors in headers of a few KiB.
    #[error("the receiver's settings name no reader \"{0:.255}\"")]
    UnknownReader(String),
    #[error("the receiver has yet to catch up with the sender")]
    CatchingUp,
    #[error("the receiver is stopping")]
    Leaving,
    /// Ask again in a moment.
    #[error("the receiver has yet to settle this reader's standing with the sender, and to write it to its disk")]
    Unsynced,
    #[error(
        "this reader {0}, so it has a bug or both disks were rolled back; it is refused until an operator runs \
         `scree reset-reader`"
    )]
    Refused(Overreach),
    #[error("the stream has stopped: {0}")]
    Stopped(crate::Stop),
    #[error(
        "the stream was rolled back, so this name's consumers may have carried out messages that are gone; set their \
         store back as the receiver's status says, and run `scree reset-reader`"
    )]
    RolledBack,
    #[error(
        "{UNDONE} {} give `scree confirm` the mark of the last that it has truly carried out, as an argument",
        if *is_exact {
            format!("from position {first} on; set it back to position {}, or", first - 1)
        } else {
            "unless it has had all that the stream has up to its mark;".to_owned()
        }
    )]
    Undone { first: u64, is_exact: bool },
    #[error(
        "the receiver's site was lost or restored, so positions {first} to {last} may have been confirmed already; \
         `scree confirm` what is done, or run `scree reset-reader` to have them delivered again"
    )]
    Forgotten { first: u64, last: u64 },
    #[error(
        "the lease has changed hands, so what this reader was given after position {confirmed} may never have been \
         carried out; say in `done_through` how far it was, confirm that, or read from the first that is unconfirmed"
    )]
    MayBeFenced { confirmed: u64 },
    #[error(transparent)]
    NeedsMark(#[from] crate::NeedsMark),
}

/// A reader that claims more than the stream has is refused from then on. The positions that it claims will be given
/// to other messages, and it would skip those.
#[derive(Default)]
pub struct Readers {
    /// The highest of each reader, until the sender has answered. The stream may grow past one before the reader asks
    /// again.
    unjudged: BTreeMap<String, (u64, Question)>,
    /// How many questions there have been, and the last that the sender has answered.
    pub asked: u64,
    pub answered: u64,
    /// This incarnation or term has taken in the sender's copy of the confirmations.
    pub has_recalled: bool,
    pub has_inherited: bool,
    /// The records are final, since the sender is being given them for the next receiver.
    pub is_leaving: bool,
    /// Why each name's last reader was not served, since its last reset or new holder.
    pub turned_away: BTreeMap<String, ConfirmError>,
}

/// Where a named reader goes on that keeps no place of its own.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub confirmed: u64,
    /// No later confirmation can have been lost, and no rollback or false claim awaits an operator.
    pub is_certain: bool,
    /// The last receiver has stopped in good order, and this one has begun with its records.
    pub is_handed_over: bool,
}

/// How far the stream goes.
#[derive(Clone, Copy)]
pub struct Bounds {
    pub synced: u64,
    /// No reader can have seen more. `None` until a sender has said so.
    pub end: Option<u64>,
}

impl Receiver {
    /// How far each named reader has confirmed.
    pub fn confirmations(&self) -> &BTreeMap<String, u64> {
        &self.backfiller.retention.confirmations
    }

    /// How far that reader has confirmed. `None` until the sender has made up for what this disk may have forgotten.
    pub fn recalled_confirmation(&self, reader: &str) -> Option<u64> {
        let is_known = self.readers.has_recalled && self.confirmations().contains_key(reader);
        Some(self.progress.latest(reader).confirmed).filter(|&it| is_known && it <= self.ledger.position())
    }

    /// `None` as for [`Receiver::recalled_confirmation`].
    pub fn place(&self, reader: &str) -> Option<Place> {
        let is_in_doubt = self.is_set_back(reader)
            || self.forgotten_confirmations(reader).is_some()
            || self.backfiller.retention.refusals.readers.contains_key(reader);
        let confirmed = self.recalled_confirmation(reader)?;
        Some(Place { confirmed, is_certain: !is_in_doubt, is_handed_over: self.readers.has_inherited })
    }

    /// How far that reader's confirmations outlast a crash, a failover and the loss of a data folder.
    pub fn synced_confirmation(&self, reader: &str) -> u64 {
        let [synced, latest] = [self.progress.synced(reader), self.progress.latest(reader)];
        if self.progress.is_judged { synced.confirmed.min(latest.confirmed) } else { 0 }
    }

    pub fn is_reset_synced(&self, reader: &str) -> bool {
        let synced = self.progress.synced(reader);
        !synced.is_rolled_back && synced.forgotten_through == self.progress.latest(reader).forgotten_through
    }

    /// The positions that count as unconfirmed, although their confirmation may have been answered.
    pub fn forgotten_confirmations(&self, reader: &str) -> Option<Span> {
        let Record { confirmed, forgotten_through, .. } = self.progress.latest(reader);
        (confirmed < forgotten_through).then(|| Span::new(confirmed + 1, forgotten_through))
    }

    /// Has those delivered again, and gives them. It is to be called once for each reset, before
    /// [`Receiver::reset_reader`]. It does nothing while another refusal hides this one, since the operator means that.
    pub fn repeat_forgotten(&mut self, reader: &str) -> Result<Option<Span>, ConfirmError> {
        self.check_staying()?;
        if !self.readers.has_recalled || self.backfiller.awaits_refusals() {
            return Err(ConfirmError::CatchingUp);
        }
        let is_hidden = [self.progress.latest(reader), self.progress.synced(reader)].iter().any(|it| it.is_rolled_back)
            || self.backfiller.retention.refusals.readers.contains_key(reader);
        let forgotten = self.forgotten_confirmations(reader).filter(|_| !is_hidden);
        if !is_hidden {
            self.progress.change(reader, |record| record.forgotten_through = 0);
        }
        Ok(forgotten)
    }

    /// Takes no further confirmation and grants no lease, and leaves the records with the sender. A receiver on another
    /// machine then has nothing to doubt. Call it until it says that there is nothing left to wait for, and then stop.
    pub fn leave(&mut self) -> bool {
        self.readers.is_leaving = true;
        self.backfiller.has_sender_taken_farewell() != Some(false)
    }

    pub(super) fn check_staying(&self) -> Result<(), ConfirmError> {
        self.check_running()?;
        if self.readers.is_leaving { Err(ConfirmError::Leaving) } else { Ok(()) }
    }

    /// Changes whenever a confirmation or a holder has been synced.
    pub fn reader_syncs(&self) -> u64 {
        self.progress.syncs
    }

    /// Comes before the anchor takes in a session. `is_new` unless it has had that one already.
    pub(super) fn judge_progress(&mut self, generation: Generation, extent: Extent, is_new: bool) {
        let fence = FencingToken { generation, term: 0, count: 0 };
        if let Some(reused) = extent.reused.filter(|it| is_new && it.is_news_after(self.anchoring.state.reused)) {
            let first = if let FarAnchor::SoundBefore(first) = extent.far_anchor { first } else { reused.first };
            self.progress.note_rollback(first, extent.head, fence);
        }
        if is_new && extent.has_far_forgotten() || self.progress.are_lost() {
            self.progress.note_forgotten(extent.head, fence);
        }
        if !self.progress.is_judged && self.tenure.is_none() && !extent.is_far_old {
            self.doubt_records_behind_the_folder(extent);
        }
        self.progress.is_judged = true;
        self.issuer.since.get_or_insert(generation);
    }

    /// Where a rollback has reached, a current folder's higher confirmation proves nothing. But the anchor may be old.
    fn doubt_records_behind_the_folder(&mut self, Extent { head, reused, .. }: Extent) {
        for (name, &confirmed) in &self.backfiller.retention.confirmations {
            self.progress.change(name, |record| {
                if record.holder.is_some() && confirmed > record.confirmed.max(Reused::untouched_through(reused)) {
                    record.forgotten_through = record.forgotten_through.max(confirmed.min(head));
                }
            });
        }
    }

    /// A restore that has missed only confirmations and leases shows in nothing but the sender's copy.
    pub(super) fn judge_by_senders_copy(&mut self, Extent { head, reused, far_anchor, .. }: Extent) {
        if std::mem::replace(&mut self.readers.has_recalled, true) {
            return;
        }
        let fence = self.token(0);
        if self.progress.began_behind(|name| self.backfiller.senders_confirmation_and_holder(name)) {
            self.progress.note_forgotten(head, fence);
        }
        self.backfiller.senders_exclusive_names().for_each(|name| self.progress.add_forgotten(name, head, fence));
        for (name, &confirmed) in &self.backfiller.retention.confirmations {
            let (_, holder) = self.backfiller.senders_confirmation_and_holder(name);
            let was_reset = reused.is_some_and(|it| self.backfiller.was_reset_after(name, it));
            self.progress.change(name, |record| {
                record.confirmed = confirmed.max(record.confirmed);
                record.is_rolled_back &= !(was_reset && matches!(far_anchor, FarAnchor::FollowsRollbacks(_)));
                // Its record was lost while the name was not listed.
                if holder.is_some() && record.holder.is_none() {
                    record.note_forgotten(head, fence);
                }
            });
        }
        if let FarAnchor::FollowsRollbacks(Some(last_session)) = far_anchor
            && let Some(records) = self.backfiller.farewell_of(last_session)
        {
            self.progress.inherit(&records);
            self.readers.has_inherited = true;
        }
    }

    /// Brings the data folder's confirmations in line with the records. It may have forgotten some. It may also have
    /// some from before a rollback, out of a backup or from another member, and nothing in it tells those apart.
    pub(super) fn recount_confirmed(&mut self) {
        let confirmations = &mut self.backfiller.retention.confirmations;
        if self.progress.is_judged {
            let untouched = Reused::untouched_through(self.anchoring.state.reused);
            for (name, confirmed) in &mut *confirmations {
                let record = self.progress.latest(name);
                // A rollback leaves a fence. A record without one is from after format 4, which had only the folder's.
                let credible = if record.holder.is_some() { untouched.min(*confirmed) } else { *confirmed };
                *confirmed = record.confirmed.min(self.ledger.position()).max(credible);
            }
        }
        self.backfiller.confirmed = confirmations.values().copied().min().unwrap_or(u64::MAX);
    }

    /// The records take turns with the stream's commits.
    pub(super) fn poll_commit(&mut self) -> Option<Job> {
        let is_urgent = self.progress.has_unsynced_verdict();
        if self.progress.is_writing && (is_urgent || self.tenure.is_none()) {
            return None;
        }
        let may_write = if self.progress.is_failing { self.commits.is_free() } else { self.commits.has_idle_worker() };
        let records = |it: &mut Receiver| {
            Some(Job(Task::Commit(Commit::Readers(may_write.then(|| it.progress.begin_commit())??))))
        };
        let stream = |it: &mut Receiver| it.poll_stream_commit().inspect(|_| it.progress.has_had_turn = false);
        match (is_urgent, self.progress.has_had_turn) {
            (true, _) => records(self),
            (false, true) => stream(self).or_else(|| records(self)),
            (false, false) => records(self).or_else(|| stream(self)),
        }
    }

    /// Gives the commit if it has succeeded. A failure to write the records is the disk's like any other.
    pub(super) fn end_commit(&mut self, now: Instant, result: io::Result<Commit>) -> Option<Commit> {
        let is_of_records = result.as_ref().map_or(self.progress.is_writing, |it| matches!(it, Commit::Readers(_)));
        if is_of_records {
            self.progress.is_writing = false;
            if !std::mem::replace(&mut self.progress.is_failing, result.is_err()) && result.is_ok() {
                return result.ok();
            }
        }
        self.commits.end(now, result)
    }

    /// Of the last session that this machine has had, once both ends are sure to remember it. No other incarnation of a
    /// lone receiver has the same, and all later sessions have higher ones.
    pub fn generation(&self) -> Option<Generation> {
        self.target.filter(|_| self.anchoring.is_synced()).map(|_| self.anchoring.state.generation)
    }
}

impl Readers {
    pub fn ask(&mut self, through: u64) -> Question {
        self.asked += 1;
        Question { number: self.asked, through }
    }

    /// The reader says that it has had all up to `position`.
    pub fn check(
        &mut self,
        backfiller: &mut Backfiller,
        name: &str,
        position: u64,
        bounds: Bounds,
    ) -> Result<(), ConfirmError> {
        if !backfiller.retention.confirmations.contains_key(name) {
            return Err(ConfirmError::UnknownReader(name.to_owned()));
        }
        let is_highest = self.unjudged.get(name).is_none_or(|&(highest, _)| position > highest);
        let is_beyond = position > bounds.end.unwrap_or(bounds.synced);
        if is_beyond && is_highest && !backfiller.retention.refusals.readers.contains_key(name) {
            let question = self.ask(bounds.synced);
            self.unjudged.insert(name.to_owned(), (position, question));
        }
        match backfiller.retention.refusals.readers.get(name) {
            _ if backfiller.awaits_refusals() => Err(ConfirmError::CatchingUp),
            refusal if refusal != backfiller.synced_refusal(name) => Err(ConfirmError::Unsynced),
            Some(&overreach) => Err(ConfirmError::Refused(overreach)),
            None if bounds.end.is_some() && self.unjudged.contains_key(name) => Err(ConfirmError::Unsynced),
            None if position > bounds.synced => Err(ConfirmError::CatchingUp),
            None => Ok(()),
        }
    }

    pub fn judge(&mut self, backfiller: &mut Backfiller, end: Option<u64>) {
        let Some(head) = end.filter(|_| !backfiller.awaits_refusals()) else { return };
        let is_unnamed = |name: &&String| !backfiller.retention.confirmations.contains_key(*name);
        for name in backfiller
            .retention
            .refusals
            .readers
            .keys()
            .filter(is_unnamed)
            .skip(UNLISTED_REFUSALS_MAX)
            .cloned()
            .collect::<Vec<_>>()
        {
            backfiller.set_refusal(&name, None);
        }
        for (name, (position, question)) in std::mem::take(&mut self.unjudged) {
            let head = head.max(question.through);
            if position > head && question.number > self.answered {
                self.unjudged.insert(name, (position, question));
            } else if position > head && !backfiller.retention.refusals.readers.contains_key(&name) {
                backfiller.set_refusal(&name, Some(Overreach { position, head }));
            }
        }
    }

    pub fn reset(&mut self, backfiller: &mut Backfiller, name: &str) -> Result<(), ConfirmError> {
        if !backfiller.awaits_refusals() {
            let retention = &backfiller.retention;
            let is_unlisted =
                retention.refusals.readers.contains_key(name) && !retention.confirmations.contains_key(name);
            self.unjudged.remove(name);
            backfiller.set_refusal(name, None);
            if is_unlisted {
                return Ok(());
            }
        }
        self.check(backfiller, name, 0, Bounds { synced: 0, end: None })?;
        // Or the refusal would come back with the loss of this disk.
        if backfiller.are_refusals_shared() { Ok(()) } else { Err(ConfirmError::Unsynced) }
    }
}
