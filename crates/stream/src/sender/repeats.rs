//! Compares what a call without a bookmark repeats with what the stream has.
//!
//! The repeats are the stream's if they lead from its checksum before the first of them to its checksum at the last.

use std::task::{Poll, ready};

use super::answer::{Answer, Reason};
use super::backlog::Backlog;
use super::intake::{Intake, Progress};
use super::lookup::Lookup;
use super::refused::Refused;
use crate::producers::{Lifetime, checksum_after};
use crate::{Content, Count};

/// Nothing of the request is taken. Its call must end, since it would take any later counts for its own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unmatched {
    /// [`Reason::Conflict`], [`Reason::Unverifiable`], or [`Reason::CatchingUp`] if the other message is not yet saved.
    pub reason: Reason,
    pub detail: String,
    /// The messages were compared, and differ.
    pub is_other: bool,
}

impl From<Unmatched> for Answer {
    fn from(Unmatched { reason, detail, .. }: Unmatched) -> Answer {
        Answer::without_counts(reason, detail)
    }
}

impl Intake {
    /// Afterwards `refused` has only numbers that the stream lacks.
    pub(super) fn compare_refused(
        &mut self,
        backlog: &mut Backlog,
        lookup: &mut Lookup,
        refused: &mut Refused,
    ) -> Poll<Result<(), Unmatched>> {
        let taken = self.known(backlog, lookup.producer()).map_or(0, |it| it.taken.seq);
        ready!(self.compare_repeats(backlog, lookup, refused.first_seq, refused.steps.make_contiguous()))?;
        if let Some((seq, _)) = refused.numbers.filter(|&(lowest, _)| lowest <= taken) {
            let detail = format!(
                "this call's message {seq} was refused, and another call has sent one under that number: send yours \
                 again, so that they are compared"
            );
            return Poll::Ready(Err(Unmatched { reason: Reason::CatchingUp, detail, is_other: false }));
        }
        refused.handle_passed(taken);
        Poll::Ready(Ok(()))
    }

    /// It is pending while the lookup has steps to take.
    pub(super) fn compare_repeats(
        &mut self,
        backlog: &mut Backlog,
        lookup: &mut Lookup,
        first_seq: u64,
        payloads: &[impl Content],
    ) -> Poll<Result<(), Unmatched>> {
        let progress = self.known(backlog, lookup.producer()).filter(|it| (1..=it.taken.seq).contains(&first_seq));
        let Some(progress @ Progress { taken, saved, .. }) = progress.filter(|_| !payloads.is_empty()) else {
            return Poll::Ready(Ok(()));
        };
        let (name, last_seq) = (lookup.name(), taken.seq.min(first_seq - 1 + payloads.len() as u64));
        let mut checksum_at = |seq| {
            self.checksum_at(backlog, lookup, progress, seq).map(|checksum| {
                let detail = format!(
                    "UNVERIFIABLE: this sender can no longer compare messages {first_seq} to {last_seq} from {name} \
                     with the stream's; begin with a bookmark (`after`), or with the message after the last that was saved"
                );
                checksum.ok_or(Unmatched { reason: Reason::Unverifiable, detail, is_other: false })
            })
        };
        let last = ready!(checksum_at(last_seq))?;
        let mut checksum = ready!(checksum_at(first_seq - 1))?;
        let mut is_saved_other = false;
        for (seq, payload) in (first_seq..=last_seq).zip(payloads) {
            checksum = checksum_after(checksum, payload);
            is_saved_other |= seq == saved.seq && checksum != saved.checksum;
        }
        let (reason, detail) = if checksum == last {
            return Poll::Ready(Ok(()));
        } else if is_saved_other || last_seq <= saved.seq {
            let cause = "another program uses this name, or the numbers came from a displaced sender";
            let detail =
                format!("the stream has other messages from {name}, within {first_seq} to {last_seq}: {cause}");
            (Reason::Conflict, detail)
        } else {
            // This sender may have been displaced, and then the stream never gets that message.
            (Reason::CatchingUp, format!("this sender has another message from {name}, which is not yet saved"))
        };
        Poll::Ready(Err(Unmatched { reason, detail, is_other: true }))
    }

    /// `None` if nothing can tell it any more.
    fn checksum_at(
        &mut self,
        backlog: &mut Backlog,
        lookup: &mut Lookup,
        Progress { taken, saved, .. }: Progress,
        seq: u64,
    ) -> Poll<Option<u128>> {
        let origin = (taken.lifetime != Lifetime::Format1).then(Count::default);
        let count = [taken, saved].into_iter().chain(origin).find(|count| count.seq == seq);
        let known = count.map(|count| count.checksum).or_else(|| self.recent_checksum(lookup.producer(), seq));
        match known.or_else(|| lookup.hold(seq)) {
            None if seq > saved.seq => {
                self.seal(backlog);
                Poll::Ready(lookup.find_unsaved(backlog, seq))
            }
            None if !lookup.is_gone(seq) => {
                lookup.seek(Some(seq), saved);
                Poll::Pending
            }
            known => Poll::Ready(known),
        }
    }
}
