//! Translation to and from the `raft` crate.
//!
//! The library sees only indices and terms. It gets no body and parses no byte, so its protobuf decoder is never run.
//!
//! Its configuration never changes. It has each peer twice, as a voter and as a learner, and a peer whose answers must
//! not count is fed to it as the learner.

use std::cmp::Ordering;

use bytes::Bytes;
use raft::eraftpb::{self, ConfState, HardState, Message, MessageType::*};
use raft::{CAMPAIGN_TRANSFER, GetEntriesContext, Raft, RaftState, Storage, StorageError};

use super::tail::Tail;
use crate::entry::{Entry, Point};
use crate::limits::{APPEND_BYTES, APPENDS_IN_FLIGHT_MAX};
use crate::roster::Seat;
use crate::wire::{Body, Campaign};

const LEARNER: u64 = 8;

/// One of a seat's two identities in the library.
#[derive(Clone, Copy, PartialEq)]
pub struct Id {
    pub seat: Seat,
    pub is_voter: bool,
}

pub struct View {
    pub tail: Tail,
    pub members: ConfState,
}

impl Id {
    pub fn voter(seat: Seat) -> Id {
        Id { seat, is_voter: true }
    }

    pub fn from_number(number: u64) -> Option<Id> {
        Some(Id { seat: (number % LEARNER).checked_sub(1)? as Seat, is_voter: number < LEARNER })
    }

    pub fn number(self) -> u64 {
        self.seat as u64 + 1 + if self.is_voter { 0 } else { LEARNER }
    }
}

/// It is never ticked, since its election timer cannot be seeded. The member keeps all time.
pub fn start(own: Seat, seats: usize, term: u64, tail: Tail) -> Raft<View> {
    let learners = (0..seats).filter(|&seat| seat != own).map(|seat| Id { seat, is_voter: false }.number());
    let members = ConfState::from(((0..seats).map(|seat| Id::voter(seat).number()), learners));
    let config = raft::Config {
        id: Id::voter(own).number(),
        pre_vote: true,
        skip_bcast_commit: true,
        max_size_per_msg: APPEND_BYTES as u64,
        max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
        ..raft::Config::default()
    };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    let mut raft = Raft::new(&config, View { tail, members }, &logger).expect("the config is valid");
    raft.become_follower(term, raft::INVALID_ID);
    raft
}

pub fn outline(point: Point) -> eraftpb::Entry {
    eraftpb::Entry { index: point.index, term: point.term, ..Default::default() }
}

pub fn read_context(read: u64) -> Bytes {
    if read == 0 { Bytes::new() } else { Bytes::copy_from_slice(&read.to_le_bytes()) }
}

pub fn read_number(context: &[u8]) -> u64 {
    context.try_into().map_or(0, u64::from_le_bytes)
}

impl View {
    /// Without its author and term.
    pub fn incoming(&self, body: &Body, entries: &[Entry]) -> Option<Message> {
        let blank = Message::default();
        Some(match *body {
            Body::VoteRequest { campaign, rank, last_index, last_term } => {
                // The library's own comparison only breaks ties.
                let (log_term, index) = match rank.cmp(&self.tail.end().rank()) {
                    Ordering::Less => (0, 0),
                    Ordering::Equal => (last_term, last_index),
                    Ordering::Greater => (u64::MAX, u64::MAX),
                };
                let msg_type = if campaign == Campaign::PreVote { MsgRequestPreVote } else { MsgRequestVote };
                Message { msg_type, index, log_term, ..blank }
            }
            Body::Vote { is_pre_vote, is_granted, .. } => {
                let msg_type = if is_pre_vote { MsgRequestPreVoteResponse } else { MsgRequestVoteResponse };
                Message { msg_type, reject: !is_granted, ..blank }
            }
            Body::Append { after, committed: commit, .. } => {
                let entries = entries.iter().map(|entry| outline(entry.point)).collect();
                Message { msg_type: MsgAppend, index: after.index, log_term: after.term, commit, entries, ..blank }
            }
            Body::Ack(point) => Message { msg_type: MsgAppendResponse, index: point.index, ..blank },
            Body::Reject { index, hint_index: reject_hint, hint_term: log_term } => {
                Message { msg_type: MsgAppendResponse, reject: true, index, reject_hint, log_term, ..blank }
            }
            Body::Heartbeat { committed, read } => {
                let commit = if self.tail.holds(committed) { committed.index } else { 0 };
                Message { msg_type: MsgHeartbeat, commit, context: read_context(read), ..blank }
            }
            Body::HeartbeatReply { read } => {
                Message { msg_type: MsgHeartbeatResponse, context: read_context(read), ..blank }
            }
            Body::Snapshot(point) => {
                Message { msg_type: MsgSnapshot, snapshot: Some(self.snapshot_at(point)).into(), ..blank }
            }
            Body::TakeOver => Message { msg_type: MsgTimeoutNow, ..blank },
            Body::Status(_) | Body::Roster(_) | Body::Diverged | Body::Reset(_) | Body::Direct | Body::Crossing(_) => {
                return None;
            }
            Body::Gap(_) | Body::Filling { .. } | Body::Replaced(_) => return None,
        })
    }

    /// `None` if the entries that it names have since gone into a snapshot.
    pub fn outgoing(&self, message: &Message) -> Option<(Body, Vec<Bytes>)> {
        let &Message { msg_type, index, log_term, commit, reject, reject_hint, .. } = message;
        let (tail, mut blobs) = (&self.tail, Vec::new());
        let request =
            |campaign| Body::VoteRequest { campaign, rank: tail.end().rank(), last_index: index, last_term: log_term };
        let body = match msg_type {
            MsgRequestPreVote => request(Campaign::PreVote),
            MsgRequestVote if message.context == CAMPAIGN_TRANSFER => request(Campaign::Handover),
            MsgRequestVote => request(Campaign::Election),
            MsgRequestPreVoteResponse | MsgRequestVoteResponse => {
                Body::vote(msg_type == MsgRequestPreVoteResponse, !reject)
            }
            MsgAppend => {
                let parts = |outline: &eraftpb::Entry| tail.entry(outline.index).map(|it| (it.kind, it.body.clone()));
                let entries;
                (entries, blobs) = message.entries.iter().map(parts).collect::<Option<_>>()?;
                Body::Append { after: tail.point(index)?, committed: commit, entries }
            }
            MsgAppendResponse if reject => Body::Reject { index, hint_index: reject_hint, hint_term: log_term },
            MsgAppendResponse => Body::Ack(tail.point(index).unwrap_or_default()),
            MsgHeartbeat => Body::Heartbeat {
                committed: tail.point(commit).unwrap_or_default(),
                read: read_number(&message.context),
            },
            MsgHeartbeatResponse => Body::HeartbeatReply { read: read_number(&message.context) },
            MsgSnapshot => {
                blobs.push(tail.snapshot().state.clone());
                Body::Snapshot(tail.snapshot().point)
            }
            MsgTimeoutNow => Body::TakeOver,
            other => unreachable!("nothing is forwarded to a leader, and so no {other:?}"),
        };
        Some((body, blobs))
    }

    fn snapshot_at(&self, point: Point) -> eraftpb::Snapshot {
        let mut snapshot = eraftpb::Snapshot::default();
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (point.index, point.term);
        metadata.set_conf_state(self.members.clone());
        snapshot
    }
}

impl Storage for View {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(HardState::default(), self.members.clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        bytes_max: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let (bytes_max, all) = (bytes_max.into().unwrap_or(u64::MAX), self.tail.bytes_after(low - 1));
        let fits = |index: &u64| ((all - self.tail.bytes_after(index - 1)) as u64) < bytes_max;
        let find = |index| self.tail.entry(index).map(|it| outline(it.point)).ok_or(StorageError::Compacted.into());
        (low..high).take_while(fits).map(find).collect()
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let missing = if index < self.tail.start().index { StorageError::Compacted } else { StorageError::Unavailable };
        Ok(self.tail.point(index).ok_or(missing)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.tail.start().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.tail.end().index)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Ok(self.snapshot_at(self.tail.snapshot().point))
    }
}
