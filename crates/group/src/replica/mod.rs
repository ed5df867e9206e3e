//! Plain Raft: the library, the log in memory, and the writes that follow from both. It knows nothing of time.

mod library;
mod tail;
mod writes;

use std::collections::VecDeque;

use bytes::Bytes;
use raft::eraftpb::{self, Message, MessageType, MessageType::*};
use raft::{Progress, ProgressState, Raft, StateRole};
use rand::Rng;
use rand_chacha::ChaCha20Rng;
use scree_base::Incarnation;
use scree_log::Cut;

pub use self::library::Id;
use self::library::View;
use self::tail::Tail;
pub use self::writes::{Barrier, Writes};
use crate::entry::{Entry, Kind, Point, Snapshot};
use crate::job::{Done, Step};
use crate::limits::{APPENDS_IN_FLIGHT_MAX, LONG_APPENDS_IN_FLIGHT_MAX, UNCOMMITTED_BYTES_MAX};
use crate::roster::Seat;
use crate::store::Recovered;
use crate::wire::Body;

/// Invariant between calls: the tail has every entry that the library has, and `writes` leads the disk to the same.
pub struct Replica {
    raft: Raft<View>,
    pub writes: Writes,
    pub rng: ChaCha20Rng,
    incarnation: Incarnation,
    /// The index of the first entry that names this incarnation.
    join: Option<u64>,
    is_current: bool,
    stored_term: u64,
    /// How the election that is being won is logged. A lone member's are all cold.
    is_cold: bool,
    outgoing: VecDeque<Outgoing>,
}

pub struct Outgoing {
    pub to: Id,
    pub term: u64,
    pub body: Body,
    pub blobs: Vec<Bytes>,
}

/// One call for votes.
#[derive(Clone, Copy, PartialEq)]
pub struct Round {
    pub term: u64,
    pub is_pre_vote: bool,
}

/// The bodies that belong to a message.
pub enum Cargo {
    None,
    Entries(Vec<Entry>),
    Snapshot(Snapshot),
}

impl Replica {
    pub fn new(seat: Seat, seats: usize, recovered: Recovered, mut rng: ChaCha20Rng) -> Replica {
        let mut tail = Tail::new(recovered.snapshot);
        recovered.entries.into_iter().for_each(|entry| tail.push(entry));
        let term = recovered.term;
        Replica {
            writes: Writes::new(tail.end(), recovered.vouched),
            raft: library::start(seat, seats, term, tail),
            incarnation: Incarnation::draw(&mut rng),
            rng,
            join: None,
            is_current: false,
            stored_term: term,
            is_cold: true,
            outgoing: VecDeque::new(),
        }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    pub fn is_current(&self) -> bool {
        self.is_current
    }

    pub fn tail(&self) -> &Tail {
        &self.raft.store().tail
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    pub fn committed(&self) -> Point {
        self.tail().point(self.raft.raft_log.committed).expect("only what is committed is compacted")
    }

    /// The others have committed what this disk has yet to sync.
    pub fn is_overtaken(&self) -> bool {
        self.raft.raft_log.committed > self.raft.raft_log.persisted
    }

    pub fn leads(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    pub fn leader(&self) -> Option<Seat> {
        Id::from_number(self.raft.leader_id).map(|id| id.seat)
    }

    pub fn is_handing_over(&self) -> bool {
        self.raft.lead_transferee.is_some()
    }

    /// How far the leader knows a voter's log to be its own.
    pub fn matched(&self, seat: Seat) -> u64 {
        self.raft.prs().get(Id::voter(seat).number()).expect("each seat has a voter").matched
    }

    pub fn round(&self) -> Option<Round> {
        match self.raft.state {
            StateRole::PreCandidate => Some(Round { term: self.term() + 1, is_pre_vote: true }),
            StateRole::Candidate => Some(Round { term: self.term(), is_pre_vote: false }),
            StateRole::Follower | StateRole::Leader => None,
        }
    }

    /// Whether the leader's log has a point that Raft would take for this log's, or could not make it so.
    pub fn contradicts(&self, point: Point) -> bool {
        let is_beyond_repair = |own: Point| own.term == point.term || own.index <= self.raft.raft_log.committed;
        self.tail().point(point.index).is_some_and(|own| own != point && is_beyond_repair(own))
    }

    pub fn handle(&mut self, from: Id, term: u64, body: &Body, cargo: Cargo) {
        let entries = if let Cargo::Entries(entries) = &cargo { &entries[..] } else { &[] };
        if let Some(message) = self.raft.store().incoming(body, entries) {
            self.step(Message { from: from.number(), term, ..message }, cargo);
        }
    }

    /// From a follower. `is_awaited` says that what it was sent may still be on its way.
    pub fn handle_answer(&mut self, from: Id, term: u64, body: &Body, is_awaited: bool) {
        let Progress { state, paused, matched, .. } = *self.progress(from);
        let lack = self.tail().bytes_after(matched);
        let appends = if lack > UNCOMMITTED_BYTES_MAX { LONG_APPENDS_IN_FLIGHT_MAX } else { APPENDS_IN_FLIGHT_MAX };
        self.progress(from).ins.set_cap(appends);
        if !(is_awaited && matches!(body, Body::HeartbeatReply { .. }) && term == self.term()) {
            return self.handle(from, term, body, Cargo::None);
        }
        // The library takes each such reply for a sign that the last append is lost, except in this state.
        self.progress(from).state = ProgressState::Snapshot;
        self.handle(from, term, body, Cargo::None);
        (self.progress(from).state, self.progress(from).paused) = (state, paused);
    }

    /// Says whether more of the log is synced.
    pub fn handle_done(&mut self, done: Done) -> bool {
        let Some(end) = self.writes.handle_done(done) else { return false };
        if self.tail().holds(end) {
            self.drive(Cargo::None, |raft| raft.on_persist_entries(end.index, end.term));
        }
        true
    }

    pub fn poll_outgoing(&mut self) -> Option<Outgoing> {
        self.outgoing.pop_front()
    }

    /// The newest ReadIndex that a majority has confirmed since the last call.
    pub fn poll_read(&mut self) -> Option<u64> {
        self.raft.read_states.drain(..).next_back().map(|state| library::read_number(&state.request_ctx))
    }

    pub fn campaign(&mut self) {
        assert!(self.writes.is_idle(), "a lone member wins at once, and a new leader's log must be synced");
        self.prompt(MsgHup, 0);
    }

    /// Shows the library the grants that were kept from it until there were enough.
    pub fn win(&mut self, round: Round, voters: &[Seat], is_cold: bool) {
        self.is_cold = is_cold;
        let grant = Body::vote(round.is_pre_vote, true);
        voters.iter().for_each(|&seat| self.handle(Id::voter(seat), round.term, &grant, Cargo::None));
    }

    /// Stops leading, campaigning or following anybody.
    pub fn stand_down(&mut self) {
        self.drive(Cargo::None, |raft| raft.become_follower(raft.term, raft::INVALID_ID));
    }

    /// Has the leader stand for the first term of a recovery epoch.
    pub fn campaign_in(&mut self, recovery_epoch: u32) {
        let term = u64::from(recovery_epoch) << 32;
        assert!(term > self.term() && self.writes.is_idle());
        self.raft.become_follower(term, raft::INVALID_ID);
        self.is_cold = false;
        self.prompt(MsgTimeoutNow, 0);
    }

    pub fn propose(&mut self, entry: Entry) {
        let point = entry.point;
        let message =
            Message { msg_type: MsgPropose, entries: vec![library::outline(point)].into(), ..Message::default() };
        self.step(message, Cargo::Entries(vec![entry]));
        assert_eq!(self.tail().end(), point, "a leader that is not handing over takes every proposal");
    }

    pub fn heartbeat(&mut self) {
        self.prompt(MsgBeat, 0);
    }

    pub fn begin_read(&mut self, read: u64) {
        let entries = vec![eraftpb::Entry { data: library::read_context(read), ..Default::default() }].into();
        self.step(Message { msg_type: MsgReadIndex, entries, ..Message::default() }, Cargo::None);
    }

    pub fn hand_over(&mut self, to: Seat) {
        self.prompt(MsgTransferLeader, Id::voter(to).number());
    }

    pub fn give_up_handover(&mut self) {
        self.raft.abort_leader_transfer();
    }

    /// Has the leader find out anew what a seat holds. Raft believes that a follower keeps what it has acknowledged.
    pub fn probe(&mut self, id: Id) {
        if !self.leads() {
            return;
        }
        let next = self.tail().end().index + 1;
        for is_voter in [false, true] {
            *self.progress(Id { is_voter, ..id }) = Progress::new(next, APPENDS_IN_FLIGHT_MAX);
        }
        self.drive(Cargo::None, |raft| raft.send_append(id.number()));
    }

    pub fn compact(&mut self, snapshot: Snapshot, slack_bytes: usize) {
        assert!(snapshot.point.index <= self.raft.raft_log.committed, "a snapshot holds only what is committed");
        let synced = self.raft.raft_log.persisted;
        self.raft.mut_store().tail.compact(snapshot.clone(), synced, slack_bytes);
        self.writes.compact(snapshot);
    }

    /// Replaces the whole log. Raft has not ordered that loss, so a new incarnation begins.
    pub fn reset(&mut self, term: u64, snapshot: Snapshot) {
        assert!(term >= self.term());
        self.writes.push(Step::Term(term));
        self.writes.reset(snapshot.clone());
        self.start_anew(term, Tail::new(snapshot));
        self.stored_term = term;
        self.begin_incarnation();
    }

    /// Appends entries that have followed this log's end in one that was damaged. It must know of no leader.
    pub fn restore(&mut self, entries: impl Iterator<Item = Entry>) {
        let (committed, persisted) = (self.raft.raft_log.committed, self.raft.raft_log.persisted);
        let mut tail = std::mem::replace(&mut self.raft.mut_store().tail, Tail::new(Snapshot::default()));
        for entry in entries {
            self.writes.append(&entry);
            tail.push(entry);
        }
        self.start_anew(self.term(), tail);
        (self.raft.raft_log.committed, self.raft.raft_log.persisted) = (committed, persisted);
    }

    /// Sets aside what follows `index`, none of which is committed. Raft has not ordered that, so a new incarnation begins.
    pub fn withdraw_after(&mut self, index: u64) {
        let (committed, persisted) = (self.raft.raft_log.committed, self.raft.raft_log.persisted.min(index));
        self.cut_after(index, Point::default(), Cut::Doubtful);
        let tail = std::mem::replace(&mut self.raft.mut_store().tail, Tail::new(Snapshot::default()));
        self.start_anew(self.term(), tail);
        (self.raft.raft_log.committed, self.raft.raft_log.persisted) = (committed, persisted);
        self.begin_incarnation();
    }

    fn start_anew(&mut self, term: u64, tail: Tail) {
        let own = Id::from_number(self.raft.id).expect("it has a seat");
        self.raft = library::start(own.seat, self.raft.store().members.voters.len(), term, tail);
    }

    /// It is recovering again, as after a start.
    pub fn begin_incarnation(&mut self) {
        self.stand_down();
        (self.incarnation, self.join, self.is_current) = (Incarnation::draw(&mut self.rng), None, false);
    }

    fn progress(&mut self, id: Id) -> &mut Progress {
        self.raft.mut_prs().get_mut(id.number()).expect("each peer has both")
    }

    fn prompt(&mut self, msg_type: MessageType, from: u64) {
        self.step(Message { msg_type, from, ..Message::default() }, Cargo::None);
    }

    fn step(&mut self, message: Message, cargo: Cargo) {
        self.drive(cargo, |raft| raft.step(message).expect("only a proposal can be refused"));
    }

    /// Calls the library, and restores the invariant.
    fn drive(&mut self, cargo: Cargo, call: impl FnOnce(&mut Raft<View>)) {
        let committed = self.raft.raft_log.committed;
        call(&mut self.raft);
        // The vote needs no storing, since no member grants one in a term that it has reached.
        if std::mem::replace(&mut self.stored_term, self.raft.term) != self.raft.term {
            self.writes.push(Step::Term(self.raft.term));
        }
        match cargo {
            Cargo::Snapshot(snapshot) if self.raft.snap().is_some() => self.install(committed, snapshot),
            Cargo::Entries(entries) => self.take_entries(entries),
            _ => self.take_entries(Vec::new()),
        }
        self.take_messages();
        self.adopt_if_committed();
        // The library would look among unapplied entries for changes of its configuration, of which there are none.
        let log = &mut self.raft.raft_log;
        log.applied = log.committed;
        self.is_current |= self.join.is_some_and(|join| join <= log.committed.min(log.persisted));
    }

    fn install(&mut self, committed: u64, snapshot: Snapshot) {
        // It covers batches that it does not bring.
        self.cut_after(committed, snapshot.point, Cut::Superseded);
        self.raft.raft_log.stable_snap(snapshot.point.index);
        self.raft.mut_store().tail = Tail::new(snapshot.clone());
        self.writes.install(snapshot);
    }

    /// The library has appended the last of those that were `offered`, or the first entry of a term that it has won.
    fn take_entries(&mut self, mut offered: Vec<Entry>) {
        let Some(first) = self.raft.raft_log.unstable_entries().first().map(|entry| entry.index) else { return };
        if offered.is_empty() {
            let (term, id) = (self.term(), self.rng.random());
            let kind =
                if self.is_cold { Kind::ElectedCold { term, id } } else { Kind::Elected { term, id, is_cold: false } };
            offered.push(self.tail().end().next(kind, Bytes::new()).expect("the term is new"));
        }
        offered.retain(|entry| entry.point.index >= first);
        self.cut_after(first - 1, offered[0].point, Cut::Void);
        for entry in offered {
            self.adopt_if_committed();
            self.join = self.join.or((entry.kind == Kind::Join(self.incarnation)).then_some(entry.point.index));
            self.writes.append(&entry);
            self.raft.mut_store().tail.push(entry);
        }
        let end = self.tail().end();
        self.raft.raft_log.stable_entries(end.index, end.term);
    }

    fn take_messages(&mut self) {
        for message in std::mem::take(&mut self.raft.msgs) {
            if message.msg_type == MsgSnapshot {
                // The append that follows shows whether it has arrived.
                let sent = Message { msg_type: MsgSnapStatus, from: message.to, ..Message::default() };
                self.raft.step(sent).expect("it is no proposal");
            }
            let (to, term) = (Id::from_number(message.to).expect("it is for a peer"), message.term);
            let translated = self.raft.store().outgoing(&message);
            self.outgoing.extend(translated.map(|(body, blobs)| Outgoing { to, term, body, blobs }));
        }
    }

    fn cut_after(&mut self, index: u64, successor: Point, cut: Cut) {
        if index < self.tail().end().index {
            self.join.take_if(|join| *join > index);
            self.writes.push(self.raft.mut_store().tail.cut_after(index, successor, cut));
        }
    }

    fn adopt_if_committed(&mut self) {
        let committed = self.raft.raft_log.committed;
        if let Some(snapshot) = self.raft.mut_store().tail.adopt(committed) {
            self.writes.adopt(snapshot);
        }
    }
}
