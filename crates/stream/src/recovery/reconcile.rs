//! What to do about the difference between the two logs. Neither end can tell on its own that its disk is old.

use scree_log::{Span, Spans};

use crate::batch::{Batch, chain};
use crate::checkpoint::Checkpoint;
use crate::job::Kinship;
use crate::recovery::admission::{Meeting, Outline};
use crate::recovery::writer_epochs::{WriterEpoch, WriterEpochs};
use crate::{Mark, Receipt, Stop};

/// The sender's log, from its saved mark on.
#[derive(Clone, Copy)]
pub struct History<'a> {
    /// `None` on an empty disk.
    pub saved: Option<Receipt>,
    pub writer_epochs: Option<&'a WriterEpochs>,
    /// Synced and in order, with gaps where the start found damage.
    pub batches: &'a [Batch],
    /// The highest position that the start found to have been synced, or `u64::MAX` if bad sectors hide that.
    pub reach: u64,
}

/// The receiver's log, as its grant describes it.
#[derive(Clone, Copy, Default)]
pub struct Far {
    pub receipt: Option<Receipt>,
    /// The last position in its files.
    pub reach: u64,
    pub has_unconfirmed_tail: bool,
    /// Of the incarnation that wrote the receipt's position.
    pub writer_epoch: Option<WriterEpoch>,
    /// What the sender's log says of the receipt's mark, if that lies before its saved one.
    pub kinship: Option<Kinship>,
    /// It has forgotten an agreement that the sender remembers.
    pub has_gone_back: bool,
    /// Its folder is current, and the sender's is seen to be a backup.
    pub is_newer: bool,
}

impl Far {
    pub fn mark(self) -> Option<Mark> {
        self.receipt.map(|receipt| receipt.mark)
    }

    pub fn position(self) -> u64 {
        self.mark().map_or(0, |mark| mark.position)
    }

    /// Damage aside.
    pub fn end(self) -> u64 {
        self.position().max(self.reach)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plan {
    /// Have the receiver drop its unconfirmed tail, and compare again.
    Rewind,
    /// The same for its damaged end, which an operator has given up.
    GiveUp,
    /// The receiver stands within the unsaved batches. Send it the rest.
    Resume,
    /// The receiver has lost saved data. Send it the checkpoint, then the unsaved batches.
    Offer,
    /// The sender cannot work out the counts at the receiver's mark. Take its checkpoint.
    Adopt { cut_after: Option<u64> },
    /// Both logs are damaged. Send the receiver what it may lack, and compare again unless it stops.
    Bridge { is_offered: bool, stop: Stop },
}

/// The next step of a handshake. No log is touched unless the two together go as far as the anchors demand. Whether
/// they have the same *messages* is for [`Meeting::admit`] to say, once the log to go on from is known.
pub fn plan(own: History, far: Far, meeting: &Meeting) -> Result<Plan, Stop> {
    let position = far.position();
    let is_too_old = far.kinship == Some(Kinship::Unknown)
        && own.writer_epochs.is_some_and(|writer_epochs| writer_epochs.are_silent_on(position));
    // Only an operator can vouch for such a log, and does so for its last write too, which may be the only copy.
    let is_vouched_for = is_too_old && far.reach <= position;
    let plan =
        reconcile(own, Far { has_unconfirmed_tail: far.has_unconfirmed_tail && !is_vouched_for, ..far }, meeting);
    if let Err(Stop::BothEmpty | Stop::OtherStream) = plan {
        return plan;
    }
    if is_too_old && !meeting.is_pairing_chosen() {
        return Err(Stop::TooOld { position });
    }
    // What was only accepted may follow on from the receiver's log, in a lone sender's ring.
    let end = own.end().max(far.end());
    let is_short = end < meeting.sender.output.position;
    let end = if is_short || meeting.cold_tail.is_some() { end } else { end.max(meeting.accepted.position) };
    meeting.check(|tip| (tip.position > end).then(|| end + 1))?;
    let plan = match plan {
        Err(Stop::Lost { first, .. }) | Ok(Plan::Bridge { stop: Stop::Lost { first, .. }, .. })
            if far.receipt.is_some() && first == position + 1 && meeting.gives_up_from(first) =>
        {
            Plan::GiveUp
        }
        plan => plan?,
    };
    match (plan, far.kinship) {
        (Plan::Rewind, _) => Ok(Plan::Rewind),
        (_, Some(Kinship::Forked)) if far.has_unconfirmed_tail => Ok(Plan::Rewind),
        (_, Some(Kinship::Forked)) => Err(Stop::Forked { position }),
        (plan, _) => Ok(plan),
    }
}

/// Of the log that has `checkpoint`, and those of `batches` that follow on from it.
pub fn outline(checkpoint: &Checkpoint, batches: &[Batch], far: Far) -> Outline {
    let (writer_epochs, head) = extend(checkpoint.counts.writer_epochs.clone(), checkpoint.mark, batches);
    Outline { writer_epochs, shared_through: checkpoint.mark.position.max(far.position()).min(head), head }
}

fn extend(mut writer_epochs: WriterEpochs, start: Mark, batches: &[Batch]) -> (WriterEpochs, u64) {
    let mut end = start.position;
    for batch in chain(batches, start) {
        batch.writer_epoch.into_iter().for_each(|writer_epoch| writer_epochs.insert(end, writer_epoch));
        end = batch.end.position;
    }
    (writer_epochs, end)
}

fn reconcile(own: History, far: Far, meeting: &Meeting) -> Result<Plan, Stop> {
    let (start, plan) = match (own.saved, far.receipt) {
        (None, None) => return Err(Stop::BothEmpty),
        (None, Some(receipt)) => (receipt.mark, Plan::Adopt { cut_after: None }),
        (Some(saved), None) => (saved.mark, Plan::Offer),
        (Some(saved), Some(receipt)) if saved.stream != receipt.stream => return Err(Stop::OtherStream),
        _ if far.has_unconfirmed_tail && far.has_gone_back && !own.covers(far) => return Ok(Plan::Rewind),
        (Some(saved), Some(receipt)) if receipt.mark.position < saved.mark.position => (saved.mark, Plan::Offer),
        (Some(saved), Some(receipt)) => (receipt.mark, own.plan_to_reach(saved.mark, receipt.mark)?),
    };
    match own.check_whole(start, far.reach) {
        Err(Stop::Damaged { first, last }) if plan == Plan::Offer || far.has_gone_back => {
            Err(Stop::OnlyCopyDamaged { first, last })
        }
        // A backup can miss a file that is being sealed. It is no worse than an empty folder for that.
        Err(Stop::Damaged { first, .. }) if far.is_newer || meeting.gives_up_unsaved_from(first) => Ok(match plan {
            Plan::Adopt { cut_after: Some(_) } => plan,
            _ => Plan::Adopt { cut_after: Some(own.end_from(start)) },
        }),
        Err(stop @ Stop::Lost { .. })
            if far.receipt.is_some() && (plan == Plan::Offer || own.bridge(far).next().is_some()) =>
        {
            Ok(Plan::Bridge { is_offered: plan == Plan::Offer, stop })
        }
        checked => checked.map(|()| plan),
    }
}

impl<'a> History<'a> {
    /// The batches between the receiver's mark and its reach.
    pub fn bridge(self, far: Far) -> impl Iterator<Item = &'a Batch> {
        let lacked = Span::new(far.position() + 1, far.reach);
        self.batches.iter().filter(move |batch| lacked.contains(batch.end.position))
    }

    /// The receiver's, if it lies in the saved part of this log.
    pub fn passed_mark(self, far: Far) -> Option<Mark> {
        let (saved, Receipt { stream, mark }) = (self.saved?, far.receipt?);
        (stream == saved.stream && mark.position < saved.mark.position).then_some(mark)
    }

    /// Damage aside.
    pub fn end(self) -> u64 {
        let last = self.batches.last().map(|batch| batch.end).or(self.saved.map(|saved| saved.mark));
        last.map_or(0, |mark| mark.position).max(self.reach)
    }

    /// What it may have had after `position`. Of an end that read errors hide, only the first position can be named.
    pub fn beyond(self, position: u64) -> Span {
        let reach = if self.reach == u64::MAX { position + 1 } else { self.reach };
        Span::new(position + 1, History { reach, ..self }.end())
    }

    /// Whether the batches that follow on from the saved mark are seen to be of another history than `far`.
    pub fn parts_from(&self, far: &Checkpoint) -> bool {
        let (Some(saved), Some(writer_epochs)) = (self.saved, self.writer_epochs.cloned()) else { return false };
        let (writer_epochs, end) = extend(writer_epochs, saved.mark, self.batches);
        writer_epochs.differ(&far.counts.writer_epochs, end.min(far.mark.position))
    }

    /// How far those batches are seen to be of the history that leads to `far`. An incarnation writes one chain, so it
    /// is enough that the same one wrote a position in both.
    pub fn last_shared_with(&self, far: &Checkpoint) -> Option<Mark> {
        let start = self.saved?.mark;
        let mut writer_epoch = self.writer_epochs?.at(start.position);
        let is_shared = |batch: &&Batch| {
            writer_epoch = batch.writer_epoch.or(writer_epoch);
            batch.end.position <= far.mark.position
                && writer_epoch.is_some()
                && writer_epoch == far.counts.writer_epochs.at(batch.end.position)
        };
        chain(self.batches, start).filter(is_shared).last().map(|batch| batch.end)
    }

    /// The end of the last batch up to `far` that the writer epochs cannot judge: damage before it may have taken its
    /// own, or `far` has none for it. Only the hash chain can tell whose those batches are.
    pub fn last_unjudged(&self, far: &Checkpoint) -> Option<Mark> {
        let chained = self.end_from(self.saved?.mark);
        let is_unjudged =
            |at: u64| at <= far.mark.position && (at > chained || far.counts.writer_epochs.are_silent_on(at));
        self.batches.iter().map(|batch| batch.end).rfind(|end| is_unjudged(end.position))
    }

    /// The end of the last batch that begins at or before the mark at `position`.
    pub fn mark_near(self, position: u64) -> Option<Mark> {
        self.batches.iter().rfind(|batch| batch.before.position <= position).map(|batch| batch.end)
    }

    /// Whether the start found the log to go as far as `mark`, which is saved, and yet does not count it so.
    pub fn hides(self, mark: Mark) -> bool {
        self.saved.is_some_and(|saved| saved.mark.position < mark.position) && mark.position <= self.reach
    }

    /// All that the receiver holds is known to be of this history.
    fn covers(&self, far: Far) -> bool {
        let (Some(saved), Some(Receipt { mark, .. })) = (self.saved, far.receipt) else { return false };
        // An incarnation writes one chain. So its writer epoch vouches for a saved position, even if that has been
        // pruned.
        let writer_epoch = self
            .writer_epochs
            .filter(|_| mark.position < saved.mark.position)
            .and_then(|writer_epochs| writer_epochs.at(mark.position));
        let is_known = far.kinship == Some(Kinship::Same)
            || self.leads_to(saved.mark, mark)
            || writer_epoch.is_some() && writer_epoch == far.writer_epoch;
        far.reach <= mark.position && is_known
    }

    fn leads_to(&self, saved: Mark, far: Mark) -> bool {
        far == saved || self.chain(saved).any(|mark| mark == far)
    }

    fn plan_to_reach(&self, saved: Mark, far: Mark) -> Result<Plan, Stop> {
        if self.leads_to(saved, far) {
            return Ok(Plan::Resume);
        }
        if far.position == saved.position {
            return Err(Stop::Forked { position: far.position });
        }
        // Unless they lead to the receiver's mark, the unsaved batches may be ones that a later incarnation has
        // replaced.
        let is_same_history = self.batches.iter().any(|batch| batch.before == far || batch.end == far);
        Ok(Plan::Adopt { cut_after: (!is_same_history).then_some(saved.position) })
    }

    /// Fails if carrying on from `start` would drop something that either end has synced.
    fn check_whole(&self, start: Mark, far_reach: u64) -> Result<(), Stop> {
        let end = self.end_from(start);
        if far_reach > end {
            return Err(Stop::Lost { first: end + 1, last: far_reach });
        }
        let held: Spans = self.batches.iter().map(Batch::span).collect();
        let damage = held.gaps_in(Span::new(start.position + 1, self.reach));
        match (damage.iter().next(), damage.iter().next_back()) {
            (Some(first), Some(last)) => Err(Stop::Damaged { first: first.first, last: last.last }),
            _ => Ok(()),
        }
    }

    fn end_from(&self, start: Mark) -> u64 {
        self.chain(start).last().unwrap_or(start).position
    }

    fn chain(&self, start: Mark) -> impl Iterator<Item = Mark> {
        chain(self.batches, start).map(|batch| batch.end)
    }
}
