//! Whether a session may open. It may if the anchors can be believed, and the log has all that they have seen.

use borsh::{BorshDeserialize, BorshSerialize};
use scree_log::Span;

use super::lineage::{Generation, Lineage};
use super::overrule::{Loss, Order, Pairing, Release, Shown};
use super::reused::{Reused, RollbackId};
use super::writer_epochs::{Saved, WriterEpoch, WriterEpochs};
use crate::Role;
use crate::Stop;
use crate::limits::ANCHORED_INCARNATIONS_MAX;

/// The end of a history. An incarnation writes one chain, so any log in which the same incarnation wrote that position
/// has all of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Tip {
    pub position: u64,
    /// Of the incarnation that wrote it, if that is known.
    pub writer_epoch: Option<WriterEpoch>,
}

impl From<Saved> for Tip {
    fn from(Saved { mark, writer_epoch }: Saved) -> Tip {
        Tip { position: mark.position, writer_epoch }
    }
}

/// The last position of each of the latest incarnations in a history.
pub type Ancestry = [Tip; ANCHORED_INCARNATIONS_MAX];

/// Why an end can tell that the stream went no further than it says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Assurance {
    #[default]
    None,
    /// The process, or a majority of the group, has run since it last had the whole stream. So it needs no disk to know.
    HasCaughtUp,
    /// A group's log may be old, but its members' anchors have seen no more than the logs must have.
    Anchored,
}

impl Assurance {
    pub fn of(has_caught_up: bool, is_anchored: bool) -> Assurance {
        match (has_caught_up, is_anchored) {
            (true, _) => Assurance::HasCaughtUp,
            (false, true) => Assurance::Anchored,
            (false, false) => Assurance::None,
        }
    }
}

/// What one end knows of the stream's past, apart from its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Testimony {
    pub lineage: Lineage,
    /// All up to here may have been saved or output.
    pub output: Tip,
    /// Its own data folder has shown the anchor to be new or old.
    pub has_missed_sessions: bool,
    pub assurance: Assurance,
    pub overrule: Option<Order>,
    pub reused: Option<Reused>,
}

/// The two ends as a session begins.
#[derive(Clone, Copy, Debug, Default)]
pub struct Meeting {
    pub sender: Testimony,
    pub receiver: Testimony,
    /// How far the sender's anchor has seen it accept.
    pub accepted: Tip,
    /// Of that history, as it was when its last session began.
    pub ancestry: Ancestry,
    /// The last generation that it knows the receiver's anchor to have noted.
    pub confirmed: Generation,
    /// If the sender is a group that has started cold.
    pub cold_tail: Option<ColdTail>,
    /// An earlier incarnation of the sender's may have called all that it had accepted saved.
    pub has_credit: bool,
    /// How far the files of the longer log go, damage aside.
    pub logs_end: u64,
    pub pairing: Pairing,
    /// Names the rollback, if this session makes one.
    pub rollback_id: RollbackId,
}

/// Such a log may end in batches that a backup caught before they were committed, and that the stream went on without.
/// Those are named if they are given up, but stop nothing.
#[derive(Clone, Copy, Debug)]
pub struct ColdTail {
    pub end: Tip,
    /// How far the members' anchors show it to have been accepted.
    pub committed: Tip,
    /// The last that they have seen. It tells one restore of a backup from the next.
    pub generation: Generation,
}

/// The log that a session would go on from.
pub struct Outline {
    pub writer_epochs: WriterEpochs,
    /// Beyond this are the sender's unsaved batches, which the receiver lacks.
    pub shared_through: u64,
    pub head: u64,
}

/// What the anchors are to remember of a session, and what has been given up for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    pub output: Tip,
    pub accepted: Tip,
    pub ancestry: Ancestry,
    pub reused: Option<Reused>,
    /// These may have been saved and read.
    pub rolled_back: Option<Span>,
    /// These were only accepted.
    pub unsaved_lost: Option<Span>,
}

/// What the sender finds of the receiver's anchor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FarAnchor {
    Current,
    /// It is new or old, or the sender cannot rule that out as it rolls back.
    HasForgotten,
    /// It is new or old, but the receiver had heard of every rollback before that. With the stream's last session,
    /// unless the sender may have forgotten a later one.
    FollowsRollbacks(Option<Generation>),
    /// It is current. This session rolls back only from here, though an earlier one has gone further.
    SoundBefore(u64),
}

impl Meeting {
    /// A group's labels do not say how much was saved. So all that they have seen may have been, unless the receiver
    /// can be believed.
    pub fn having_lost(mut self, labelled: Option<Tip>) -> Meeting {
        if let Some(tip) = labelled.filter(|_| !self.is_end_known()) {
            self.sender.output = self.sender.output.max(tip);
        }
        self
    }

    /// An anchor has gone back only if it lacks what it has confirmed. The sender's notes each generation first, and
    /// each batch before that is sent.
    pub fn has_sender_forgotten(&self) -> bool {
        let Meeting { sender, receiver, accepted, .. } = self;
        let known = (sender.lineage.anchor, accepted.position.max(sender.output.position));
        sender.has_missed_sessions || known < (receiver.lineage.anchor, receiver.output.position)
    }

    pub fn has_receiver_forgotten(&self) -> bool {
        let Meeting { sender, receiver, confirmed, .. } = *self;
        let is_short =
            receiver.lineage.anchor == sender.lineage.anchor && receiver.output.position < sender.output.position;
        receiver.has_missed_sessions
            || receiver.lineage.anchor < confirmed
            || confirmed == sender.lineage.anchor && is_short
    }

    pub fn far_anchor(&self, terms: &Terms) -> FarAnchor {
        let is_news_to = |end: Testimony, it: Option<Reused>| it.is_some_and(|it| it.is_news_after(end.reused));
        let is_rollback = terms.rolled_back.is_some() || !self.is_end_known();
        let is_told = self.confirmed == self.sender.lineage.anchor && !is_news_to(self.sender, terms.reused);
        let later = terms.rolled_back.filter(|span| terms.reused.is_some_and(|all| all.first < span.first));
        // A rollback that only the sender has anchored has taken back the output that may have shown it.
        let has_missed_rollback =
            self.receiver.lineage.anchor < self.sender.lineage.anchor && is_news_to(self.receiver, self.sender.reused);
        let last_session = Some(self.sender.lineage.anchor).filter(|_| !self.has_sender_forgotten());
        match self.has_receiver_forgotten() || has_missed_rollback || is_rollback && !self.is_vouched_for() {
            false => later.map_or(FarAnchor::Current, |it| FarAnchor::SoundBefore(it.first)),
            true if is_told && !is_rollback => FarAnchor::FollowsRollbacks(last_session),
            true => FarAnchor::HasForgotten,
        }
    }

    pub fn is_overruled(&self) -> bool {
        self.orders().next().is_some()
    }

    /// Whether an operator has been shown this very pairing, and has said that it is right.
    pub fn is_pairing_chosen(&self) -> bool {
        self.orders().any(|order| order.pairing == self.pairing)
    }

    /// Whether an operator has given up the damaged end of the receiver's log, from `first` on.
    pub fn gives_up_from(&self, first: u64) -> bool {
        self.orders().any(|order| order.kept_through < first && order.releases == [Release::Saved; 2])
    }

    /// The same for the sender's unsaved messages.
    pub fn gives_up_unsaved_from(&self, first: u64) -> bool {
        let covers = |order: Order| order.kept_through < first && order.releases == [Release::Accepted; 2];
        self.output_through() < first && self.orders().any(covers)
    }

    /// What an overrule of `stop` would accept, if anything.
    pub fn shown_by(&self, stop: Stop) -> Option<Shown> {
        let kept = self.logs_end.min(self.output_through());
        let before = |first: u64| kept.min(first.saturating_sub(1));
        let (release, kept_through) = match stop {
            Stop::Outdated => (Release::Saved, kept),
            Stop::Unreadable { .. } => (Release::Nothing, kept),
            Stop::Unvouched => (Release::Unseen, self.logs_end),
            Stop::AcceptedMissing { first, .. } => {
                (Release::Accepted, first.saturating_sub(1).clamp(kept, self.logs_end))
            }
            Stop::Damaged { first, .. } if first > self.output_through() => (Release::Accepted, kept),
            Stop::Lost { first, .. } | Stop::Damaged { first, .. } | Stop::OnlyCopyDamaged { first, .. } => {
                (Release::Saved, before(first))
            }
            Stop::TooOld { .. } | Stop::OtherStream => return Some(Shown::Pairing(self.pairing)),
            Stop::Fenced | Stop::Displaced | Stop::OtherAnchor | Stop::BothEmpty | Stop::Forked { .. } => return None,
        };
        let labelled = self.cold_tail.map(|tail| tail.generation).unwrap_or_default();
        let generation = self.sender.lineage.anchor.max(self.receiver.lineage.anchor).max(labelled);
        Some(Shown::Loss(Loss { generation, kept_through, release }))
    }

    /// The last position that may have been saved or output.
    pub fn output_through(&self) -> u64 {
        self.sender.output.position.max(self.receiver.output.position)
    }

    /// Whether a lone sender is known to have called nothing saved beyond `position`. Its anchor notes that first.
    pub fn covers_all_saved(&self, position: u64) -> bool {
        let are_sound = !self.has_sender_forgotten() && !self.has_receiver_forgotten() && !self.is_overruled();
        are_sound && self.output_through() <= position && !self.has_credit
    }

    /// The rule. `first_lacked` gives the first position up to a tip that the log lacks, or has another message at.
    pub fn check(&self, first_lacked: impl Fn(Tip) -> Option<u64>) -> Result<(), Stop> {
        let ends = [(Role::Sender, self.sender), (Role::Receiver, self.receiver)];
        if ends
            .iter()
            .any(|(end, testimony)| !self.releases(*end, Release::Saved) && first_lacked(testimony.output).is_some())
        {
            return Err(Stop::Outdated);
        }
        if !self.is_end_known() && !self.is_end_chosen() {
            return Err(Stop::Unvouched);
        }
        let is_owed = self.cold_tail.is_none_or(|tail| first_lacked(tail.committed).is_some());
        let unsaved = self
            .lacked_of_accepted(first_lacked)
            .filter(|_| is_owed && !self.releases(Role::Sender, Release::Accepted));
        unsaved.map_or(Ok(()), |Span { first, last }| Err(Stop::AcceptedMissing { first, last }))
    }

    pub fn admit(&self, log: &Outline) -> Result<Terms, Stop> {
        self.check(|tip| log.first_lacked(tip))?;
        let is_lacked = |tip: &Tip| log.first_lacked(*tip).is_some();
        // A receiver that has forgotten may have output all that was sent. Credit can hide that it has.
        let may_hide = self.has_credit && self.receiver.lineage.anchor == self.sender.lineage.anchor;
        let sent = Some(self.accepted).filter(|_| self.has_receiver_forgotten() || may_hide);
        let outputs = [self.sender.output, self.receiver.output];
        let is_ancestor = |it: &Tip| it.writer_epoch.is_some() && it.writer_epoch == self.receiver.output.writer_epoch;
        // The ancestry lacks the last incarnation. A cold group's log may end in another history than its labels.
        let is_one_history = !self.has_sender_forgotten() && !self.has_receiver_forgotten()
            || self.ancestry.iter().any(is_ancestor)
            || self.cold_tail.is_none() && is_ancestor(&self.accepted);
        let own =
            [self.sender.output].into_iter().chain(sent).filter_map(|tip| log.first_unproven(tip, &self.ancestry));
        // Each later history has what was once saved, unless an anchor remembers a rollback or is another stream's.
        let is_unbroken = !self.has_receiver_forgotten()
            && self.receiver.reused.or(self.sender.reused).is_none()
            && !self.is_pairing_chosen();
        let saved = is_unbroken.then_some(self.sender.output);
        let far =
            log.first_unproven(self.receiver.output, if is_one_history { &self.ancestry } else { saved.as_slice() });
        let first_gone = own.chain(far).min();
        let last_gone = outputs.into_iter().chain([self.accepted]).filter(is_lacked).max();
        let rolled_back = first_gone.zip(last_gone).map(|(first, last)| Span::new(first, last.position));
        let unseen = (!self.is_end_known()).then(|| Span::new(log.shared_through + 1, u64::MAX));
        let given_up = rolled_back.into_iter().chain(unseen).reduce(cover);
        let known = self.earlier_rollbacks();
        let reused = given_up.map(|span| Reused::after_rollback(known, span, self.rollback_id)).or(known);
        let output = outputs.into_iter().filter(|tip| !is_lacked(tip)).fold(log.tip(log.shared_through), Tip::max);
        // A group's last leader may have had nothing saved. What its predecessors have brought to the receiver stays.
        let received =
            self.ancestry.iter().any(is_ancestor).then_some(self.receiver.output).filter(|it| !is_lacked(it));
        let first_unsaved = |tip| match self.cold_tail {
            Some(_) if tip == self.accepted => {
                Some(log.first_unproven(tip, &self.ancestry)?.max(received.map_or(0, |it| it.position + 1)))
            }
            _ => log.first_lacked(tip),
        };
        Ok(Terms {
            output,
            accepted: if is_lacked(&self.accepted) { output } else { self.accepted.max(output) },
            reused,
            ancestry: log.ancestry(),
            rolled_back,
            unsaved_lost: self.lacked_of_accepted(first_unsaved).filter(|_| rolled_back.is_none()),
        })
    }

    /// What a group's labels have seen up to `tip`, and may have been saved, if the log has other messages there. A backup
    /// of an abandoned history can be the longer one, and then no end's output shows that.
    pub fn replaced(&self, log: &Outline, terms: &Terms, tip: Tip) -> Option<Span> {
        let first = log.first_lacked(tip)?.max(terms.reused?.first);
        (!self.is_end_known() && first <= tip.position).then(|| Span::new(first, tip.position))
    }

    /// Beside an anchor that has forgotten, the other may have been put back too. Only a running process rules that out.
    pub fn is_vouched_for(&self) -> bool {
        match (self.has_sender_forgotten(), self.has_receiver_forgotten()) {
            (false, false) => true,
            (true, false) => self.receiver.assurance == Assurance::HasCaughtUp,
            (false, true) => self.sender.assurance == Assurance::HasCaughtUp,
            (true, true) => false,
        }
    }

    /// Whether the anchors of a receiver's group know all that it has output.
    pub fn is_receiver_anchored(&self) -> bool {
        self.receiver.assurance == Assurance::Anchored && self.receiver.output.position >= self.sender.output.position
    }

    /// A group that has forgotten still knows where the stream ended, if its members have kept their anchors.
    pub fn is_end_known(&self) -> bool {
        let is_sender_sure = !self.has_sender_forgotten() || self.sender.assurance == Assurance::Anchored;
        self.is_vouched_for() || is_sender_sure && (!self.has_receiver_forgotten() || self.is_receiver_anchored())
    }

    /// The sender anchors each rollback first. So its latest is the stream's, unless it has forgotten a later one.
    fn earlier_rollbacks(&self) -> Option<Reused> {
        let (Some(senders), Some(receivers)) = (self.sender.reused, self.receiver.reused) else {
            return self.sender.reused.or(self.receiver.reused);
        };
        let may_be_untold = self.has_receiver_forgotten() || self.confirmed < self.sender.lineage.anchor;
        match senders.count > receivers.count || may_be_untold && !self.has_sender_forgotten() {
            true => Some(senders.including(receivers)),
            false => Some(receivers.including(senders)),
        }
    }

    fn orders(&self) -> impl Iterator<Item = Order> {
        self.sender.overrule.into_iter().chain(self.receiver.overrule)
    }

    /// Whether an operator has been shown where the logs end, and has given up whatever may have followed.
    fn is_end_chosen(&self) -> bool {
        self.releases(Role::Sender, Release::Unseen) && self.releases(Role::Receiver, Release::Unseen)
    }

    /// Whether the log may lack that much of what this end's anchor stands for.
    fn releases(&self, end: Role, release: Release) -> bool {
        self.orders().any(|order| order.releases[end.index()] >= release && order.kept_through <= self.logs_end)
    }

    fn lacked_of_accepted(&self, first_lacked: impl Fn(Tip) -> Option<u64>) -> Option<Span> {
        let lacked = |tip: Tip| Some(Span::new(first_lacked(tip)?.max(self.sender.output.position + 1), tip.position));
        let tips = self.cold_tail.map(|tail| tail.end).into_iter().chain([self.accepted]);
        tips.filter_map(lacked).filter(|span| !span.is_empty()).reduce(cover)
    }
}

fn cover(one: Span, other: Span) -> Span {
    Span::new(one.first.min(other.first), one.last.max(other.last))
}

impl Outline {
    fn tip(&self, position: u64) -> Tip {
        Tip { position, writer_epoch: self.writer_epochs.at(position) }
    }

    /// The two histories are one for as long as the tip's incarnation wrote this log. If it wrote none of it, they may
    /// have parted anywhere.
    fn first_lacked(&self, tip: Tip) -> Option<u64> {
        let is_alike = tip.writer_epoch.is_none()
            || self.writer_epochs.has_forgotten(tip.position)
            || self.tip(tip.position) == tip;
        if tip.position <= self.head && is_alike {
            return None;
        }
        let shared = tip
            .writer_epoch
            .map_or(Some(self.head), |writer_epoch| self.writer_epochs.last_written_by(writer_epoch, self.head));
        Some(shared.unwrap_or(0) + 1)
    }

    /// The same, by the earlier incarnations of the tip's history too.
    fn first_unproven(&self, tip: Tip, ancestry: &[Tip]) -> Option<u64> {
        let earlier = ancestry.iter().filter(|it| it.writer_epoch.is_some() && it.position < tip.position);
        let proven = earlier.map(|&it| self.first_lacked(it).unwrap_or(it.position + 1));
        self.first_lacked(tip).map(|first| proven.fold(first, u64::max))
    }

    pub fn ancestry(&self) -> Ancestry {
        let mut ends: Vec<u64> = self.writer_epochs.iter().map(|(position, _)| position).chain([self.head]).collect();
        std::array::from_fn(|_| self.tip(ends.pop().unwrap_or(0)))
    }
}
