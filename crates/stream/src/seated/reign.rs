//! One term as leader: the machine, and what waits for a majority to confirm that it still leads.
//!
//! A leader that was deposed may not know. Its batches and receipts are true all the same, since they are committed.
//! What could be stale is a claim, a verdict, an echo or a stop. The first three are all in the sender's status, or in
//! answer to it. So that status waits for a ReadIndex before it leaves a group, and after it has reached one.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use scree_base::Instant;
use scree_group::{Introduction, Member, Read, Refusal};

use super::applied::{Applied, Note};
use super::drain::Drain;
use super::proposals::{Proposals, note};
use crate::endpoint::Machine;
use crate::job::{Outcome, Task};
use crate::recovery::anchored::Holder;
use crate::{Done, Job, MeshCall, Role, Worker};

/// Between a sender's commit markers, while further batches follow. Only the answer "accepted" waits for them.
const SENDERS_MARKER_GAP: Duration = Duration::from_millis(20);

pub struct Reign<E> {
    pub term: u64,
    pub machine: E,
    pub proposals: Proposals,
    pub confirmed: Option<Read>,
    statuses: Held<Bytes>,
    /// The far end refuses all earlier rosters for good, so it hears only of one that a majority has.
    introductions: Held<Introduction>,
    last_introduction: Introduction,
    /// Began after the machine had stopped.
    stop_check: Option<Read>,
    has_proposed_recovery_epoch: bool,
    /// The index and the last whole position of a sender's commit marker, until a majority has it.
    marker: Option<(u64, u64)>,
    vouch_at: Instant,
    /// That position of the last which a majority has. Before the first, no count may be given.
    vouched: Option<u64>,
    forgotten_drain: Option<bool>,
    pub has_inherited: bool,
    /// Only a new machine acts on an operator's order, or asks again for a recovery epoch that a new roster has voided.
    pub is_resigning: bool,
}

/// Values of which only the newest matters, each until a ReadIndex has ended that began after it came.
struct Held<T>(VecDeque<(Read, T)>);

impl<E: Machine> Reign<E> {
    pub fn new(term: u64, mut machine: E, forgotten_drain: Option<bool>) -> Reign<E> {
        Reign {
            term,
            last_introduction: machine.shared().tenure.introduction,
            vouched: (E::ROLE != Role::Sender || machine.shared().tenure.is_cold()).then_some(0),
            machine,
            proposals: Proposals::default(),
            confirmed: None,
            statuses: Held(VecDeque::new()),
            introductions: Held(VecDeque::new()),
            stop_check: None,
            has_proposed_recovery_epoch: false,
            marker: None,
            vouch_at: Instant::START,
            forgotten_drain,
            has_inherited: false,
            is_resigning: false,
        }
    }

    /// A deposed leader takes its successor for a rival, and stops. Clients must not hear of that.
    pub fn may_answer(&self) -> bool {
        let is_stop_checked = self.stop_check.is_some() && self.stop_check <= self.confirmed;
        if self.machine.is_stopped() { is_stop_checked } else { self.vouched.is_some() }
    }

    pub fn propose_drain(&mut self, member: &mut Member, is_drained: bool) -> Result<(), Refusal> {
        let drain = Drain::new(is_drained, self.machine.shared().tenure.recollection);
        note(member, Note::Drain(drain)).map(|()| self.forgotten_drain = None)
    }

    pub fn handle_status(&mut self, now: Instant, status: Bytes, member: &mut Member) {
        match E::ROLE {
            Role::Sender => self.machine.handle_status(now, status),
            _ => self.statuses.push(member, status),
        }
    }

    pub fn poll_mesh(&mut self, member: &mut Member) -> Option<MeshCall> {
        match (E::ROLE, self.machine.poll_mesh()) {
            (Role::Sender, Some(MeshCall::SetStatus(status))) => self.statuses.push(member, status),
            (Role::Sender, None) => {}
            (_, call) => return call,
        }
        self.statuses.pop(self.confirmed).map(MeshCall::SetStatus)
    }

    /// Tells the machine what the group has done.
    pub fn settle(&mut self, now: Instant, member: &mut Member, applied: &Applied) {
        self.machine.shared().tenure.stored = member.stored().map_or(0, |point| point.position);
        if E::ROLE == Role::Receiver && !self.machine.shared().tenure.is_cold() {
            // A cold start shows readers no more than that, and a restored group must know all that it has answered.
            self.proposals.vouch(member, applied, None);
            self.proposals.await_vouching(member);
        }
        while let Some(commit) = self.proposals.poll_done(member, applied) {
            self.machine.handle_done(now, Done(Outcome::Commit(Ok(commit))));
        }
        if E::ROLE == Role::Sender && !self.machine.shared().tenure.is_cold() {
            self.vouch_for_sender(now, member, applied);
        }
        while E::ROLE == Role::Receiver
            && let Some(status) = self.statuses.pop(self.confirmed)
        {
            self.machine.handle_status(now, status);
        }
        while let Some(introduction) = self.introductions.pop(self.confirmed) {
            self.machine.shared().tenure.introduction = introduction;
        }
        let is_stopped = self.machine.is_stopped();
        self.stop_check = if is_stopped { self.stop_check.or_else(|| member.begin_read().ok()) } else { None };
    }

    pub fn tick(&mut self, member: &mut Member) {
        self.machine.set_disk_failure(member.report().disk_failure);
        if self.is_resigning && self.machine.shared().anchoring.is_synced() {
            member.hand_over(None).ok();
        }
        let Introduction { root, roster, .. } = member.introduction();
        let tenure = self.machine.shared().tenure;
        if tenure.introduction.roster == roster {
            tenure.holder = Holder::of_group(member.roster(), tenure.introduction.recovery_epoch);
        }
        let introduction = Introduction { root, roster, ..self.last_introduction };
        if std::mem::replace(&mut self.last_introduction, introduction) != introduction {
            self.introductions.push(member, introduction);
        }
    }

    /// Hands the group what the machine has to commit.
    pub fn propose(&mut self, now: Instant, member: &mut Member, applied: &Applied) {
        if self.machine.given_up().is_some_and(|it| self.proposals.propose_given_up(member, it).is_err())
            || self.forgotten_drain.is_some_and(|is_drained| self.propose_drain(member, is_drained).is_err())
        {
            return;
        }
        self.proposals.propose(member, applied, || match self.machine.poll_job(now, Worker::Commit)? {
            Job(Task::Commit(commit)) => Some(commit),
            _ => unreachable!("that worker gets only commits"),
        });
        self.proposals.propose_refusals(member, applied, &self.machine.shared().backfiller.retention.refusals);
        if let Some(recovery_epoch) = self.machine.shared().tenure.granted.filter(|_| !self.has_proposed_recovery_epoch)
        {
            self.has_proposed_recovery_epoch = member.propose_recovery_epoch(recovery_epoch).is_ok();
            self.is_resigning |= !self.has_proposed_recovery_epoch && recovery_epoch.roster != member.roster().serial;
        }
    }

    /// A message is accepted once most anchors have its position, so that it is named if the data folders lose it.
    fn vouch_for_sender(&mut self, now: Instant, member: &mut Member, applied: &Applied) {
        if let Some((_, position)) = self.marker.take_if(|(index, _)| *index <= member.vouched_by_majority()) {
            self.vouched = Some(position);
        }
        let is_awaited = self.machine.note_vouched(self.vouched.unwrap_or(0));
        if self.marker.is_none()
            && (is_awaited || now >= self.vouch_at)
            && self.proposals.vouch(member, applied, self.machine.writer_epoch())
        {
            self.marker = Some((applied.point().index, applied.whole_tip().position));
            self.vouch_at = now + SENDERS_MARKER_GAP;
        }
    }
}

impl<T> Held<T> {
    fn push(&mut self, member: &mut Member, value: T) {
        if let Ok(read) = member.begin_read() {
            self.0.pop_back_if(|(last, _)| *last == read);
            self.0.push_back((read, value));
        }
    }

    fn pop(&mut self, confirmed: Option<Read>) -> Option<T> {
        self.0.pop_front_if(|(read, _)| Some(*read) <= confirmed).map(|(_, value)| value)
    }
}
