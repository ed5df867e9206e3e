//! What the backfiller does only at a member of a group. It lasts as long as the process, and a leader's machine
//! borrows it.
//!
//! Up to the stored snapshot, holes are backfilled from the peers. The leader asks the far end for what no peer offers,
//! and takes nothing for lost, or says that this end lacks it, before every peer has denied it. Beyond the snapshot all
//! is in memory, and damage is written again from there.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use scree_base::Instant;
use scree_group::{Member, Seat};
use scree_log::{Span, Spans};

use super::Backfiller;
use super::peers::{PeerJob, Peers};
use crate::Role;
use crate::checkpoint::Checkpoint;
use crate::job::{Inventory, Replacement, Yield};
use crate::limits::{PEER_PATIENCE, REWRITE_REST};
use crate::recovery::base::Base;
use crate::retention::{Consent, Leeway, Limits, Refusals, Retention};
use crate::wire::Backfill;

pub struct InGroup {
    pub peers: Peers,
    leads: bool,
    refusals: Refusals,
    /// The position of the last snapshot that has replaced the state. It may not be stored yet.
    pub restored: u64,
    /// How far the group's log is in the segments, now and when the job that is out began.
    stored: u64,
    stored_before_job: u64,
    /// What that job found missing beyond the snapshot.
    damaged: Spans,
    rewrite_at: Instant,
    /// The far end waits for this position.
    far_awaited: u64,
    /// What the receiver may lack, although it is below a low watermark or may come to be.
    owed: Spans,
    /// Since when peers that run have left it open whether they can fill a hole, and whether that has been too long.
    undecided_since: Option<Instant>,
    is_overdue: bool,
    unlisted: Option<Unlisted>,
}

/// The way from a cut of the log to the tending that reports what it has set aside.
#[derive(Clone, Copy, PartialEq)]
enum Unlisted {
    Cutting,
    Cut,
    Tending,
}

impl Backfiller {
    pub fn of_member(role: Role, retention: Retention, held: Spans, base: Arc<Base>) -> Backfiller {
        let restored = base.mark.position;
        let group = InGroup {
            restored,
            peers: Peers::new(base),
            leads: false,
            refusals: Refusals::default(),
            stored: 0,
            stored_before_job: 0,
            damaged: Spans::default(),
            rewrite_at: Instant::default(),
            far_awaited: 0,
            // Files may have been put back there.
            owed: Spans::from_iter([Span::new(1, retention.watermarks.sender)]),
            undecided_since: None,
            is_overdue: false,
            unlisted: None,
        };
        let mut backfiller =
            Backfiller { group: Some(group.into()), ..Backfiller::new(role, retention, held, Spans::default()) };
        backfiller.note_adopted(restored, None);
        backfiller
    }

    /// Precedes its use by a new machine.
    pub fn lead(&mut self) {
        self.group_mut().leads = true;
        self.schedule.hurry();
    }

    /// Forgets the machine, and all that the far end has said.
    pub fn follow(&mut self) {
        let new = Backfiller::new(self.role, Retention::default(), Spans::default(), Spans::default());
        let old = std::mem::replace(self, new);
        (self.retention, self.inventory, self.holes, self.group) = (old.retention, old.inventory, old.holes, old.group);
        (self.job, self.schedule, self.repeats, self.failure) = (old.job, old.schedule, old.repeats, old.failure);
        (self.surveyed_through, self.has_looked_for_holes) = (old.surveyed_through, old.has_looked_for_holes);
        (self.refilled_bytes, self.spare_is_unfinished) = (old.refilled_bytes, old.spare_is_unfinished);
        self.group_mut().leads = false;
    }

    /// Whether the group's log is to be compacted to `saved` now.
    pub fn take_checkpoint(&mut self, now: Instant, saved: &Checkpoint) -> bool {
        self.schedule.take_checkpoint(now, saved.counts.bytes())
    }

    pub fn note_cutting(&mut self) {
        self.group_mut().unlisted = Some(Unlisted::Cutting);
    }

    pub fn note_write_done(&mut self) {
        self.advance_cut(Unlisted::Cutting, Some(Unlisted::Cut));
    }

    pub(super) fn note_tending(&mut self) {
        self.advance_cut(Unlisted::Cut, Some(Unlisted::Tending));
    }

    pub(super) fn note_chore_done(&mut self) {
        self.advance_cut(Unlisted::Tending, None);
    }

    fn advance_cut(&mut self, from: Unlisted, to: Option<Unlisted>) {
        self.group.iter_mut().filter(|group| group.unlisted == Some(from)).for_each(|group| group.unlisted = to);
    }

    pub fn count_note(&mut self, bytes: usize) {
        self.schedule.count_note(bytes as u64);
    }

    /// Only these count as synced.
    pub fn note_refusals_committed(&mut self, refusals: Refusals) {
        if !self.group_mut().leads || refusals.version > self.retention.refusals.version {
            self.retention.refusals = refusals.clone();
        }
        (self.inventory.refusals, self.group_mut().refusals) = (refusals.clone(), refusals);
    }

    /// Ends every input.
    pub fn exchange_with_peers(&mut self, now: Instant, member: &mut Member) {
        let (watermark, is_far_pulled, returned) = (self.watermark(), self.pull().is_some(), self.returned());
        let group = self.group.as_deref_mut().expect("it is a member's");
        group.stored = member.stored().map_or(0, |point| point.position);
        let wanted: Spans = self.holes.iter().chain(returned.iter()).collect();
        group.peers.receive(now, self.role, member, &mut self.retention, &wanted);
        let is_undecided = !self.holes.is_empty() && group.peers.awaits_stock();
        group.undecided_since = is_undecided.then(|| group.undecided_since.unwrap_or(now));
        group.is_overdue = group.undecided_since.is_some_and(|since| now - since >= PEER_PATIENCE);
        if !wanted.is_empty() && !is_far_pulled {
            let hidden = self.inventory.last_hidden.iter().next_back().map_or(0, |span| span.first);
            let pruned = || returned.gaps_in(Span::new(1, watermark));
            let holes = || self.repeats.due(now, wanted.without(&pruned()));
            let asked = group.peers.ask(now, member.leader(), holes, [self.awaited, group.far_awaited, hidden]);
            asked.into_iter().for_each(|span| self.repeats.note_asked(now, span));
        }
        if !group.damaged.is_empty() && group.rewrite_at <= now {
            group.rewrite_at = now + REWRITE_REST;
            let due = self.repeats.due(now, group.damaged.clone()).iter().next();
            if let Some(span) = due.and_then(|span| member.rewrite(span)) {
                self.repeats.note_asked(now, span);
                self.repeats.note_written(span);
            }
        }
        if self.role == Role::Sender {
            group.peers.ask_for_checksums(now, self.inventory.missed_through);
        }
        group.peers.send(member);
    }

    /// How many positions before its snapshot a peer has yet to get. `None` unless it runs and has said.
    pub fn missing_at(&self, seat: Seat) -> Option<u64> {
        self.group.as_ref()?.peers.missing_at(seat)
    }

    /// How many positions this member has yet to get. `None` until its snapshot is stored, and the log before that has
    /// been synced and searched, and all that it has set aside is reported.
    pub fn missing_here(&self) -> Option<u64> {
        let group = self
            .group
            .as_ref()
            .filter(|it| it.unlisted.is_none() && self.has_looked_for_holes && !self.is_opening_files())?;
        (self.inventory.checkpoint_position >= group.restored)
            .then(|| self.holes.positions() + group.damaged.positions())
    }

    /// Some of this disk cannot be read, or its upkeep fails.
    pub fn is_impaired(&self) -> bool {
        !self.inventory.unreadable.is_empty() || self.failure.is_some()
    }

    pub(super) fn note_job_begun(&mut self) {
        self.group.iter_mut().for_each(|group| group.stored_before_job = group.stored);
    }

    /// Precedes the use of an inventory. Gives the chore that has ended, if it was for the peers.
    pub(super) fn survey(&mut self, inventory: &mut Inventory) -> Option<PeerJob> {
        let group = self.group.as_mut()?;
        inventory.refusals = group.refusals.clone();
        self.surveyed_through = inventory.checkpoint_position.max(group.restored);
        let damaged = inventory.held.gaps_in(Span::new(self.surveyed_through + 1, group.stored_before_job));
        if std::mem::replace(&mut group.damaged, damaged) != group.damaged {
            self.bypass.wake_readers();
        }
        group.peers.note_done(inventory.base.clone().expect("it is a member's"))
    }

    /// Gives back a failure.
    pub(super) fn handle_peers_yield(&mut self, job: PeerJob, result: io::Result<Yield>) -> io::Result<()> {
        let peers = &mut self.group.as_mut().expect("it has peers").peers;
        peers.set_resting(result.is_err());
        match (job, result?) {
            (_, Yield::Replaced(replacement)) => self.handle_replaced(replacement),
            (_, Yield::Fetched(found)) => peers.handle_fetched(job, found, &self.inventory.ages),
            (PeerJob::Fill(count), Yield::Filled { bytes }) => {
                self.refilled_bytes += bytes;
                peers.note_filled(count, true).iter().for_each(|span| self.repeats.note_written(span));
                self.exchange.iter_mut().for_each(|exchange| exchange.supply.allow_retry());
            }
            (PeerJob::Fill(count), _) => {
                let first = peers.note_filled(count, false).iter().next().map_or(0, |span| span.first);
                return Err(io::Error::other(format!(
                    "another member's batches from position {first} do not fit this log"
                )));
            }
            (PeerJob::GiveChecksums { seat, through }, Yield::Checksums(bytes)) => {
                peers.give_checksums(seat, through, bytes)
            }
            (PeerJob::TakeChecksums, _) => {}
            (PeerJob::Fetch { .. } | PeerJob::GiveChecksums { .. }, _) => unreachable!("they yield nothing else"),
        }
        Ok(())
    }

    pub(super) fn handle_replaced(&mut self, replacement: Replacement) {
        replacement.fork.into_iter().for_each(|position| self.retention.cut_after(position));
        let peers = &mut self.group_mut().peers;
        peers.forget_arrivals();
        peers.ages = None;
        self.schedule.hurry();
    }

    /// At each tending.
    pub(super) fn announce(&mut self) {
        let is_known = self.role == Role::Sender && self.may_prune && !self.is_receiver_short;
        let denied = is_known.then(|| self.denied());
        if let Some(group) = self.group.as_mut() {
            let owed = denied.clone().or(group.peers.owed.take()).unwrap_or_else(|| group.owed.clone());
            // An operator may vouch for those at any moment.
            group.owed = owed.iter().chain(self.inventory.untied.iter()).collect();
            group.peers.set_resting(false);
            self.far_ages = self.far_ages.take().or_else(|| group.peers.ages.take());
            if self.has_looked_for_holes {
                let missing = self.holes.positions() + group.damaged.positions();
                group.peers.announce(&self.inventory, &self.retention, missing, denied.as_ref());
            }
        }
    }

    /// A follower prunes only what a leader has let go, and only as far as its own limits say.
    pub(super) fn followers_consent(&self) -> Option<Consent> {
        let (receivers_limits, leeway, through) = (Limits::default(), Leeway::default(), self.watermark());
        let consent = Consent { confirmed: u64::MAX, receivers_limits, leeway, is_receiver_short: false, through };
        self.is_following().then_some(consent)
    }

    /// A sender's follower spares these files, so that its leader can still fetch them for the receiver.
    pub(super) fn owed_by_follower(&self) -> Option<Spans> {
        self.group.as_ref().filter(|group| !group.leads && self.role == Role::Sender).map(|group| group.owed.clone())
    }

    /// What the receiver lacks and a peer has, below the low watermark of this sender, which has no hole there to fill.
    fn returned(&self) -> Spans {
        let Some(group) = self.group.as_ref().filter(|_| self.exchange_with_lack().is_some()) else {
            return Spans::default();
        };
        let offered = group.peers.offered().within(&self.inventory.held.gaps_in(self.pruned_by_sender_alone()));
        let awaited = offered.around(group.far_awaited).map(|span| Span::new(group.far_awaited, span.last));
        offered.within(&self.denied()).iter().chain(awaited).collect()
    }

    /// It is empty at the receiver.
    fn pruned_by_sender_alone(&self) -> Span {
        Span::new(self.retention.watermarks.receiver + 1, self.watermark())
    }

    pub fn is_following(&self) -> bool {
        self.group.as_ref().is_some_and(|group| !group.leads)
    }

    /// What the peers can give.
    pub(super) fn offered(&self) -> Spans {
        self.group.as_ref().map(|group| group.peers.offered()).unwrap_or_default()
    }

    /// What this disk or a peer's may have, and fails to read.
    pub(super) fn unreadable_at_this_end(&self) -> Spans {
        let peers = self.group.iter().flat_map(|group| group.peers.unreadable());
        self.inventory.unreadable.iter().chain(peers).collect()
    }

    pub(super) fn untied_at_peers(&self) -> Spans {
        self.group.iter().flat_map(|group| group.peers.untied()).collect()
    }

    /// What the far end is known to lack. A follower cannot ask it, and goes by its peers alone.
    pub(super) fn denied_by_far_end(&self) -> Spans {
        let is_follower = self.group.as_ref().is_some_and(|group| !group.leads);
        let unasked = || if is_follower { self.holes.clone() } else { Spans::default() };
        self.exchange.as_ref().map_or_else(unasked, |exchange| exchange.answers.absent.clone())
    }

    /// Those of the positions that no peer can give.
    pub(super) fn denied_by_peers(&self, spans: Spans) -> Spans {
        match &self.group {
            Some(group) if !spans.is_empty() => spans.within(&group.peers.denied()),
            _ => spans,
        }
    }

    /// The far end is not asked while the peers can help, unless a reader waits for something that they cannot give. A full
    /// disk is left to the far end too, since only that backfill can pass it by.
    pub(super) fn is_left_to_peers(&self) -> bool {
        let Some(group) = self.group.as_ref().filter(|_| !self.holes.is_empty() && !self.is_cramped) else {
            return false;
        };
        let rest = self.holes.without(&group.peers.offered());
        group.peers.awaits_stock() && !group.is_overdue || rest != self.holes && rest.around(self.awaited).is_none()
    }

    /// Takes back the answer that this end lacks something, unless that is true of all members. Says whether it did.
    pub(super) fn withhold_denial(&mut self, found: &mut Vec<(Backfill, Bytes)>) -> bool {
        let (watermark, unexcused) = (self.inventory.watermarks.of(self.role), self.pruned_by_sender_alone());
        let Some(group) = &mut self.group else { return false };
        let Some((denial, _)) = found.last_mut().filter(|(_, body)| body.is_empty()) else { return false };
        let mut lacked = group.peers.denied();
        lacked.insert(Span::new(1, watermark));
        lacked = lacked.without(&group.peers.offered().within(&Spans::from_iter([unexcused])));
        if let Some(span) = lacked.around(denial.first) {
            denial.last = denial.last.min(span.last);
            let mut unreadable: Spans = group.peers.unreadable().collect();
            unreadable.remove(Span::new(0, watermark));
            denial.excuse_with(&unreadable, &group.peers.untied().collect());
            return false;
        }
        group.far_awaited = denial.first;
        found.pop().is_some()
    }

    fn group_mut(&mut self) -> &mut InGroup {
        self.group.as_mut().expect("it is a member's")
    }
}
