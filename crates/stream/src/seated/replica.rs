//! One member of a group. It applies the log, and runs a sender or a receiver while it leads.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use scree_base::{Charter, Incarnation, Instant, SecretKey, Signed, Verified, decode, encode};
use scree_group::{Config, Event, Fitness, Member, Rank, Refusal, Roster, TICK};
use scree_log::Disk;

use super::applied::{Applied, Notes};
use super::drain::Drain;
use super::headroom::Headroom;
use super::reign::Reign;
use crate::backfill::Backfiller;
use crate::endpoint::{Machine, Parts};
use crate::given_up::GivenUp;
use crate::identity::Identity;
use crate::job::{GroupState, Outcome, Purpose, Task};
use crate::limits::{CHORE_PATIENCE, GROUP_SLACK_BYTES};
use crate::outbox::Outbox;
use crate::recovery::reach::{GroupReach, Recollection, Seating};
use crate::recovery::tenure::Tenure;
use crate::store::retire_if_left_over;
use crate::wire::Ballot;
use crate::{DRAINED, Done, Endpoint, Job, MeshCall, OpenError, Receipt, Report, Settings, State, Store, Worker};

pub struct Replica<E> {
    pub member: Member,
    /// `None` only while it changes.
    role: Option<Role<E>>,
    applied: Applied,
    /// The index of the member's snapshot.
    compacted: u64,
    /// How far a leader has said that the log is saved, while this member was applying that one's entries.
    told_saved: u64,
    /// Of the last term in which this member led.
    farewell: Option<Farewell>,
    headroom: Headroom,
    /// What the start has found in the anchor.
    anchored: Option<GroupReach>,
    /// All that the log has named since this process started.
    given_up: GivenUp,
    /// Format 4 kept that order in each member's folder. It counts until a group of this format has been seen to go on.
    was_drained: bool,
    /// Whether the commit worker has a job, and for how many ticks the other has had its own.
    is_writing: bool,
    tending_ticks: Option<u32>,
    /// That of the first leader that this process has known.
    pub first_recovery_epoch: Option<u32>,
    /// What the process has found of the disk, outside those jobs.
    pub fitness: Fitness,
    /// For each term's machine.
    is_served: bool,
    are_readers_disputed: bool,
    /// They go ahead of the machine's.
    calls: VecDeque<MeshCall>,
    /// Of the last input.
    now: Instant,
    identity: Identity,
    settings: Settings,
    rng: ChaCha20Rng,
}

/// What each member tells the others with its heartbeats.
#[derive(BorshSerialize, BorshDeserialize)]
struct SoftState {
    /// In which it leads, or 0.
    term: u64,
    saved_position: u64,
    lacks_headroom: bool,
    is_receiver_away: bool,
    farewell: Option<Farewell>,
    anchored: Option<GroupReach>,
}

/// A term that is over, and its last receipt.
type Farewell = (u64, Signed<Receipt>);

enum Role<E> {
    Follower(Box<Backfiller>),
    /// Its machine has the backfiller.
    Leader(Box<Reign<E>>),
}

impl<E: Machine> Replica<E> {
    pub fn open(
        now: Instant,
        (disk, anchor): (Arc<dyn Disk>, Option<Arc<dyn Disk>>),
        identity: Identity,
        roster: Verified<Roster>,
        settings: Settings,
        seed: [u8; 32],
    ) -> Result<(Replica<E>, Store), OpenError> {
        let mut rng = ChaCha20Rng::from_seed(seed);
        let was_drained = disk.list_unsealed()?.iter().any(|name| name == DRAINED);
        if roster.seat_of(&identity.key.public().signing) > Some(0) {
            anchor.iter().try_for_each(|anchor| retire_if_left_over(&*disk, anchor.clone()))?;
        }
        let (store, recovered, backfiller) =
            Store::open_member(E::ROLE, disk, anchor, &settings, rng.random(), |lone| {
                encode(&Notes::of(lone, &roster))
            })?;
        let (key, log_bytes_max) = (identity.key.public().signing, settings.group_log_bytes_max());
        let config = Config { key, roster, log_bytes_max, slack_bytes: GROUP_SLACK_BYTES };
        let mut replica = Replica {
            member: Member::new(now, config, recovered, rng.random())?,
            role: Some(Role::Follower(backfiller.into())),
            applied: Applied::default(),
            compacted: 0,
            told_saved: 0,
            farewell: None,
            headroom: Headroom::new(E::ROLE, &settings),
            anchored: store.anchored_reach(),
            given_up: GivenUp::default(),
            was_drained,
            is_writing: false,
            tending_ticks: None,
            first_recovery_epoch: None,
            fitness: Fitness::Fit,
            is_served: false,
            are_readers_disputed: false,
            calls: VecDeque::new(),
            now,
            identity,
            settings,
            rng,
        };
        let seating = Seating::of(replica.member.roster());
        if let Some(later) = replica.anchored.filter(|it| it.seating.retires_keys_of(seating)) {
            replica.member.await_roster(later.seating.serial);
        }
        replica.settle(now);
        replica.renew_soft_state();
        Ok((replica, store))
    }

    pub fn reign(&self) -> Option<&Reign<E>> {
        if let Some(Role::Leader(reign)) = &self.role { Some(reign) } else { None }
    }

    pub fn reign_mut(&mut self) -> Option<&mut Reign<E>> {
        if let Some(Role::Leader(reign)) = &mut self.role { Some(reign) } else { None }
    }

    pub fn backfiller(&self) -> &Backfiller {
        match self.role.as_ref().expect("it has a role") {
            Role::Follower(backfiller) => backfiller,
            Role::Leader(reign) => reign.machine.backfiller(),
        }
    }

    pub fn backfiller_mut(&mut self) -> &mut Backfiller {
        backfiller_of(&mut self.role)
    }

    /// How far the log is committed, and noted in the anchors unless the group is cold. `None` once that term is over.
    pub fn lasting_index(&self, term: u64) -> Option<u64> {
        self.reign().filter(|reign| reign.term == term)?;
        let is_cold = self.member.introduction().needs_recovery_epoch;
        Some(if is_cold { self.applied.point().index } else { self.member.vouched_by_majority() })
    }

    pub fn is_drained(&self) -> bool {
        self.applied.notes.drain.map_or(self.was_drained, |drain| drain.is_drained)
    }

    /// Gives the term, and the index of the note.
    pub fn propose_drain(&mut self, is_drained: bool) -> Result<(u64, u64), Refusal> {
        let Some(Role::Leader(reign)) = &mut self.role else { return Err(Refusal::NotLeader) };
        reign.propose_drain(&mut self.member, is_drained)?;
        Ok((reign.term, self.member.end().index))
    }

    /// Ends every input.
    pub fn settle(&mut self, now: Instant) {
        self.now = now;
        if self.first_recovery_epoch.is_none() && self.member.leader().is_some() {
            self.first_recovery_epoch = Some(Rank { term: self.member.report().term, index: 0 }.recovery_epoch());
        }
        while let Some(event) = self.member.poll_event() {
            self.handle_event(event);
        }
        if let Some(Role::Leader(reign)) = &mut self.role {
            reign.settle(now, &mut self.member, &self.applied);
        }
        self.inherit_receipt();
        self.hear_saved();
        self.applied.save_through(self.saved_position());
        backfiller_of(&mut self.role).exchange_with_peers(now, &mut self.member);
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Restore(snapshot) => {
                (self.applied, self.compacted) = (Applied::restore(&snapshot), snapshot.point.index);
                self.told_saved = 0;
                self.member.set_stream(self.applied.saved().map(|saved| saved.stream.0));
                backfiller_of(&mut self.role).note_adopted(snapshot.point.position, None);
                self.take_notes();
            }
            Event::Commit(entry) if entry.span().is_some() => {
                let parsed = self.reign_mut().and_then(|reign| reign.proposals.take_batch(entry.point));
                if parsed.is_none() {
                    backfiller_of(&mut self.role).note_appended(entry.body.len());
                }
                self.applied.apply(entry, parsed);
            }
            Event::Commit(entry) => {
                backfiller_of(&mut self.role).count_note(entry.body.len());
                self.applied.apply(entry, None);
                self.take_notes();
            }
            Event::Lead { term, .. } => self.lead(term),
            Event::StepDown => {
                self.farewell = self.reign().and_then(|reign| Some((reign.term, reign.machine.last_receipt()?)));
                let mut backfiller = self.take_backfiller();
                backfiller.follow();
                self.role = Some(Role::Follower(backfiller.into()));
                self.take_notes();
                self.calls.push_back(MeshCall::Follow);
                self.renew_soft_state();
                self.member.send_soft_state();
            }
            Event::Read(read) => self.reign_mut().expect("only a leader reads").confirmed = Some(read),
        }
    }

    fn lead(&mut self, term: u64) {
        let mut backfiller = self.take_backfiller();
        backfiller.lead();
        let needs_confirming = E::ROLE == crate::Role::Receiver && self.member.introduction().needs_recovery_epoch;
        self.applied.save_through(if needs_confirming { self.member.vouched_by_any() } else { 0 });
        let (recollection, mut recovered) = (self.recollect(), self.applied.recovered(needs_confirming));
        if let Some(Recollection { furthest, is_log_old: true, .. }) = recollection {
            // No epoch may come twice, since fencing tokens begin with it.
            let last = Ballot { epoch: furthest.epoch, incarnation: Incarnation::draw(&mut self.rng) };
            recovered.term.ballot = recovered.term.ballot.filter(|own| own.epoch >= last.epoch).or(Some(last));
            recovered.anchored_stream = Some(furthest.stream);
        }
        let mut tenure = Tenure::new(term, &self.member, self.applied.notes.handoff, recollection);
        tenure.has_torn_request = self.applied.is_inside_request();
        tenure.has_caught_up = self.applied.notes.has_caught_up;
        let machine = E::new(Parts {
            identity: self.identity.clone(),
            settings: self.settings.clone(),
            recovered,
            backfiller,
            tenure: Some(tenure),
            rng: ChaCha20Rng::from_seed(self.rng.random()),
        });
        let forgotten_drain = Drain::forgotten(self.applied.notes.drain, recollection, self.was_drained);
        self.role = Some(Role::Leader(Reign::new(term, machine, forgotten_drain).into()));
        self.set_served(self.is_served);
        self.set_readers_disputed(self.are_readers_disputed);
        self.calls.push_back(MeshCall::Lead(term));
    }

    fn recollect(&self) -> Option<Recollection> {
        let (roster, stream) = (self.member.roster(), self.applied.saved().map(|saved| saved.stream));
        let of_peer = |seat| decode::<SoftState>(self.member.soft_state(seat)).ok()?.anchored;
        let anchors = (0..roster.seats.len()).filter_map(of_peer).chain(self.anchored).collect();
        let session = self.applied.notes.anchor.generation.max(self.applied.notes.anchor.confirmed);
        let cold = self.member.introduction().needs_recovery_epoch.then(|| (self.member.end().rank(), session));
        Recollection::of(anchors, roster.majority(), stream, cold)
    }

    fn take_backfiller(&mut self) -> Backfiller {
        match self.role.take().expect("it has a role") {
            Role::Follower(backfiller) => *backfiller,
            Role::Leader(reign) => reign.machine.into_backfiller(),
        }
    }

    fn take_notes(&mut self) {
        let point = self.applied.point();
        if self.was_drained && self.member.leader().is_some() && point.is_renewed() {
            self.was_drained = point.term != self.member.report().term;
        }
        self.given_up.add(&self.applied.notes.given_up);
        backfiller_of(&mut self.role).note_refusals_committed(self.applied.notes.refusals.clone());
    }

    /// It lasts beyond that leader's term, since a full disk may need a snapshot before it takes the next one's entries.
    fn hear_saved(&mut self) {
        let told = || {
            let SoftState { term, saved_position, .. } = decode(self.member.soft_state(self.member.leader()?)).ok()?;
            (term == self.applied.point().term).then_some(saved_position.min(self.applied.point().position))
        };
        self.told_saved = told().unwrap_or(0).max(self.told_saved);
    }

    /// A follower's goes no further than its own disk, so that it can store a snapshot while that is full.
    fn saved_position(&self) -> u64 {
        let stored = || self.member.stored().map_or(0, |point| point.position);
        self.reign().map_or_else(|| self.told_saved.min(stored()), |reign| reign.machine.saved_position())
    }

    /// A term has one leader. So if the terms follow on, nobody has had a higher receipt in between.
    fn inherit_receipt(&mut self) {
        let Some(Role::Leader(reign)) = &mut self.role else { return };
        if E::ROLE != crate::Role::Sender || reign.has_inherited {
            return;
        }
        let farewell_of = |seat| decode::<SoftState>(self.member.soft_state(seat)).ok()?.farewell;
        let mut farewells = (0..self.member.roster().seats.len()).filter_map(farewell_of);
        let last = farewells.find(|&(term, _)| term == reign.term - 1);
        reign.has_inherited = last.is_some() || reign.machine.last_receipt().is_some();
        last.into_iter().for_each(|(_, receipt)| reign.machine.inherit_receipt(self.now, receipt));
    }

    fn renew_soft_state(&mut self) {
        let (term, saved_position) = (self.reign().map_or(0, |reign| reign.term), self.applied.saved_point().position);
        let state = SoftState {
            term,
            saved_position,
            is_receiver_away: !self.backfiller().is_ageing(),
            lacks_headroom: self.headroom.is_lacking,
            farewell: self.farewell.clone(),
            anchored: self.anchored,
        };
        self.member.set_soft_state(encode(&state).into()).expect("it is short");
    }

    fn review_headroom(&mut self, now: Instant) {
        self.headroom.review(now, &self.member, self.backfiller().is_reserve_short());
        if let Some(Role::Leader(reign)) = &mut self.role {
            let lacks = |seat| decode::<SoftState>(self.member.soft_state(seat)).is_ok_and(|it| it.lacks_headroom);
            reign.machine.shared().tenure.headroom_bytes = self.headroom.bytes(&self.member, lacks);
        }
    }

    fn review_fitness(&mut self) {
        self.tending_ticks.iter_mut().for_each(|ticks| *ticks = ticks.saturating_add(1));
        let of_upkeep = match self.tending_ticks {
            Some(ticks) if TICK * ticks >= CHORE_PATIENCE => Fitness::Hung,
            _ if self.backfiller().is_impaired() => Fitness::Impaired,
            _ => Fitness::Fit,
        };
        self.member.set_fitness(of_upkeep.min(self.fitness));
    }

    /// A follower's ages count once it leads.
    fn follow_ageing(&mut self, now: Instant) {
        if let Some(Role::Follower(backfiller)) = &mut self.role {
            let leaders = self.member.leader().and_then(|it| decode::<SoftState>(self.member.soft_state(it)).ok());
            backfiller.note_awake(now);
            backfiller.set_ageing(now, leaders.is_some_and(|it| !it.is_receiver_away));
        }
    }

    fn tick(&mut self, now: Instant) {
        self.follow_ageing(now);
        self.review_fitness();
        self.review_headroom(now);
        self.renew_soft_state();
        self.member.handle_timeout(now);
        if let Some(Role::Leader(reign)) = &mut self.role {
            reign.tick(&mut self.member);
        }
    }

    /// The next batch gathers until this member's disk is free, or until the others have committed all without it.
    fn propose(&mut self) {
        if let Some(Role::Leader(reign)) = &mut self.role
            && (!self.is_writing || reign.proposals.is_idle())
        {
            reign.propose(self.now, &mut self.member, &self.applied);
            reign.settle(self.now, &mut self.member, &self.applied);
        }
    }

    fn poll_state(&mut self, now: Instant) -> Option<GroupState> {
        if let Some(adoption) = self.reign_mut().and_then(|reign| reign.proposals.to_encode.take()) {
            return Some(adoption);
        }
        let index = self.applied.saved_point().index;
        let saved = self.applied.saved().filter(|_| index > self.compacted)?;
        self.compacted = backfiller_of(&mut self.role).take_checkpoint(now, saved).then_some(index)?;
        self.applied.compaction()
    }

    fn poll_chore(&mut self, now: Instant) -> Option<Job> {
        match self.role.as_mut()? {
            Role::Follower(backfiller) => {
                backfiller.note_awake(now);
                backfiller.poll_job(now, None)
            }
            Role::Leader(reign) => reign.machine.poll_job(now, Worker::Background),
        }
    }

    fn followers_report(&self) -> Report {
        let saved = self.applied.saved();
        Report {
            stream: saved.map(|saved| saved.stream.to_string()),
            synced_through: self.applied.whole_tip().position,
            saved_through: self.applied.saved_point().position,
            producers: saved.map_or(0, |saved| saved.counts.producers()),
            permanent_producers: saved.map_or(0, |saved| saved.counts.permanent()),
            state: State::Following,
            // Only the leader hears of the far end's copy.
            only_one_copy: false,
            ..self.backfiller().report()
        }
    }
}

fn backfiller_of<E: Machine>(role: &mut Option<Role<E>>) -> &mut Backfiller {
    match role.as_mut().expect("it has a role") {
        Role::Follower(backfiller) => backfiller,
        Role::Leader(reign) => reign.machine.shared().backfiller,
    }
}

impl<E: Machine> Endpoint for Replica<E> {
    fn handle_item(&mut self, now: Instant, item: Bytes) {
        self.reign_mut().into_iter().for_each(|reign| reign.machine.handle_item(now, item.clone()));
        self.settle(now);
    }

    fn handle_status(&mut self, now: Instant, status: Bytes) {
        if let Some(Role::Leader(reign)) = &mut self.role {
            reign.handle_status(now, status, &mut self.member);
        }
        self.settle(now);
    }

    fn handle_done(&mut self, now: Instant, done: Done) {
        let is_write = matches!(&done.0, Outcome::Group(done) if done.worker() == scree_group::Worker::Commit);
        if is_write {
            self.is_writing = false;
            backfiller_of(&mut self.role).note_write_done();
        } else {
            self.tending_ticks = None;
        }
        match (done.0, self.role.as_mut().expect("it has a role")) {
            (Outcome::Group(done), _) => self.member.handle_done(done),
            // The log may have been reset meanwhile.
            (Outcome::Encoded(Purpose::Compaction, snapshot), _) if snapshot.point.index == self.compacted => {
                self.member.compact(snapshot)
            }
            (Outcome::Encoded(Purpose::Adoption, state), Role::Leader(reign)) => reign.proposals.encoded = Some(state),
            (Outcome::Encoded(..), _) => {}
            (chore, Role::Leader(reign)) => reign.machine.handle_done(now, Done(chore)),
            (Outcome::Chore(result, inventory), Role::Follower(backfiller)) => {
                backfiller.handle_done(now, result, *inventory, &mut Outbox::default());
            }
            (Outcome::Commit(_), _) => unreachable!("a member's commits are proposals"),
        }
        self.settle(now);
    }

    fn handle_timeout(&mut self, now: Instant) {
        if self.member.poll_timeout() <= now {
            self.tick(now);
        }
        self.reign_mut().into_iter().for_each(|reign| reign.machine.handle_timeout(now));
        self.settle(now);
    }

    fn poll_job(&mut self, now: Instant, worker: Worker) -> Option<Job> {
        match worker {
            Worker::Commit if !self.is_writing => {
                self.propose();
                let job = self.member.poll_job(scree_group::Worker::Commit)?;
                if job.cuts() {
                    backfiller_of(&mut self.role).note_cutting();
                }
                self.is_writing = true;
                Some(Job(Task::Group(job)))
            }
            Worker::Background if self.tending_ticks.is_none() => {
                let job = self
                    .member
                    .poll_job(scree_group::Worker::Background)
                    .map(|job| Job(Task::Group(job)))
                    .or_else(|| Some(Job(Task::Encode(self.poll_state(now)?.into()))))
                    .or_else(|| self.poll_chore(now));
                job.inspect(|_| self.tending_ticks = Some(0))
            }
            _ => None,
        }
    }

    fn poll_mesh(&mut self) -> Option<MeshCall> {
        // A busy worker is asked for no job.
        if self.is_writing {
            self.propose();
        }
        self.calls.pop_front().or_else(|| match self.role.as_mut()? {
            Role::Leader(reign) => reign.poll_mesh(&mut self.member),
            Role::Follower(_) => None,
        })
    }

    /// The member ticks so often that only a commit needs a wake-up of its own.
    fn poll_timeout(&self) -> Option<Instant> {
        self.reign().and_then(|it| it.machine.commit_due_at()).into_iter().chain([self.member.poll_timeout()]).min()
    }

    fn reload(&mut self, charter: &Verified<Charter>, key: SecretKey) {
        self.reign_mut().into_iter().for_each(|reign| reign.machine.reload(charter, key.clone()));
        self.identity.reload(charter, key);
    }

    fn set_served(&mut self, is_served: bool) {
        self.is_served = is_served;
        self.reign_mut().into_iter().for_each(|reign| reign.machine.set_served(is_served));
    }

    fn set_readers_disputed(&mut self, are_disputed: bool) {
        self.are_readers_disputed = are_disputed;
        self.reign_mut().into_iter().for_each(|reign| reign.machine.set_readers_disputed(are_disputed));
    }

    fn set_disk_dead(&mut self, is_dead: bool) {
        self.reign_mut().into_iter().for_each(|reign| reign.machine.set_disk_dead(is_dead));
    }

    fn check_invariants(&self) {
        let (saved, applied) = (self.applied.saved_point(), self.applied.point());
        assert!(self.compacted <= saved.index, "a snapshot has only what is saved");
        assert!(saved.index <= applied.index && applied.index <= self.member.end().index, "only the log is applied");
        assert!(self.applied.saved().is_none_or(|it| it.mark.position == saved.position), "the checkpoint is saved");
        assert!(self.told_saved <= applied.position, "a leader's word counts only for entries that are applied");
        assert_eq!(self.backfiller().is_following(), self.reign().is_none(), "the backfiller has this member's role");
        let Some(Reign { term, machine, .. }) = self.reign() else { return self.backfiller().check_invariants() };
        assert_eq!(self.member.leader(), Some(self.member.seat()), "only the leader runs a machine");
        assert!(self.farewell.as_ref().is_none_or(|(last, _)| last < term), "a farewell is of a term that is over");
        assert!(machine.synced_position() <= applied.position, "the machine takes only committed batches for synced");
        machine.check_invariants();
    }

    fn report(&self) -> Report {
        let report = match self.reign() {
            Some(reign) if reign.may_answer() => reign.machine.report(),
            _ => self.followers_report(),
        };
        let mut given_up = self.given_up.clone();
        self.reign().and_then(|reign| reign.machine.given_up()).into_iter().for_each(|own| given_up.add(own));
        let report = Report { rolled_back: given_up.rolled_back, unsaved_lost: given_up.unsaved_lost, ..report };
        match self.member.report().disk_failure.filter(|_| report.stop.is_none()) {
            Some(failure) => report.in_state(None, Some(&format!("the disk failed: {failure}")), true),
            None => report,
        }
    }
}
