//! What a member checks before Raft sees a message.

use bytes::Bytes;
use scree_base::{Malformed, PublicKey};

use super::Member;
use super::outbox::Outbox;
use super::peer::Peer;
use crate::entry::{Entry, Kind, Point, Snapshot};
use crate::replica::{Cargo, Id};
use crate::roster::{BadRoster, Seat};
use crate::wire::{Body, Header, Message, Status};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFrame {
    #[error("its author's key is not another member's")]
    Stranger,
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error(transparent)]
    Roster(#[from] BadRoster),
}

impl Member {
    /// The transport must have proved that the frame is from the holder of this key.
    pub fn handle_frame(&mut self, from: &PublicKey, frame: &Bytes) -> Result<(), BadFrame> {
        if self.is_retired() {
            return Ok(());
        }
        let seat = self.config.roster.seat_of(from).filter(|&seat| seat != self.seat).ok_or(BadFrame::Stranger)?;
        let result = self.handle_message(seat, Message::decode(frame)?);
        self.settle();
        result
    }

    /// Under which identity Raft hears a seat's answers. Only a voter's count.
    pub(super) fn id_of(&self, seat: Seat) -> Id {
        let peer = &self.peers[seat];
        Id { seat, is_voter: peer.is_current || peer.elected_in == Some(self.replica.term()) }
    }

    fn handle_message(&mut self, seat: Seat, Message { header, body, blobs }: Message) -> Result<(), BadFrame> {
        if let Body::Roster(roster) = body {
            return Ok(self.handle_signed_roster(roster)?);
        }
        if !self.shares_roster(seat, header, &body) || !self.has_in_config(seat) {
            return Ok(());
        }
        if !self.admits_stream(seat, header, &body) {
            return Ok(());
        }
        self.check_recovery_epoch(header.term);
        self.meet(seat, header);
        match body {
            Body::Status(status) => self.handle_status(seat, status, &blobs[0]),
            _ if header.to != Some(self.replica.incarnation()) => {}
            Body::Direct => self.handle_direct(seat, blobs),
            Body::Gap(after) => self.handle_gap(seat, after),
            Body::Filling { after, entries } => self.handle_filling(seat, after, chain(after, &entries, blobs)?),
            Body::VoteRequest { .. } | Body::Vote { .. } => self.handle_election(seat, header, &body),
            Body::Ack(_) | Body::Reject { .. } | Body::Diverged | Body::HeartbeatReply { .. } => {
                self.handle_answer(seat, header, &body);
            }
            Body::Replaced(terms) => self.handle_replaced(seat, terms),
            Body::Crossing(crossing) => self.handle_crossing(seat, crossing),
            _ => self.handle_order(seat, header.term, &body, blobs)?,
        }
        Ok(())
    }

    /// A folder of another stream may follow a group that the far end has agreed with, and has no say otherwise.
    fn admits_stream(&mut self, seat: Seat, header: Header, body: &Body) -> bool {
        let is_other = |status: &Status| self.stream.zip(status.stream).is_some_and(|(own, other)| own != other);
        match body {
            Body::Status(status) => {
                let is_agreed = self.leader().is_some() && self.replica.is_current() && self.end().is_renewed();
                if !is_other(status) || is_agreed || header.is_current && status.synced.is_renewed() {
                    self.peers[seat].other_stream_at = None;
                } else {
                    self.peers[seat] = Peer { other_stream_at: Some(self.tick), ..Peer::default() };
                }
            }
            Body::VoteRequest { .. } if self.peers[seat].status.as_ref().is_some_and(is_other) => return false,
            _ => {}
        }
        self.peers[seat].other_stream_at.is_none()
    }

    fn meet(&mut self, seat: Seat, header: Header) {
        let (id, is_new) = (self.id_of(seat), self.peers[seat].incarnation != Some(header.incarnation));
        let peer = &mut self.peers[seat];
        if is_new {
            *peer = Peer { incarnation: Some(header.incarnation), ..Peer::default() };
        }
        if let Some(heard_at) = peer.heard_at.filter(|_| peer.has_led) {
            self.election.timeout.handle_silence(self.tick, self.tick - heard_at);
        }
        (peer.heard_at, peer.is_current) = (Some(self.tick), peer.is_current || header.is_current);
        self.election.withdraw_excuse(seat);
        if is_new || id != self.id_of(seat) {
            self.replica.probe(self.id_of(seat));
            self.send_outgoing();
        }
    }

    fn handle_status(&mut self, seat: Seat, status: Status, soft_state: &Bytes) {
        let peer = &mut self.peers[seat];
        if peer.status.is_none_or(|known| known.number < status.number) {
            (peer.status, peer.soft_state) = (Some(status), soft_state.clone());
            status.to_vouch.into_iter().for_each(|(point, label)| self.handle_call_to_vouch(seat, point, label));
        }
    }

    /// From a follower.
    fn handle_answer(&mut self, seat: Seat, header: Header, body: &Body) {
        let (id, tail) = (self.id_of(seat), self.replica.tail());
        if self.replica.leads() && header.term == self.replica.term() {
            let peer = &mut self.peers[seat];
            // What an incarnation has said while it was recovering does not count because it is current now.
            if id.is_voter && !header.is_current && peer.elected_in != Some(header.term) {
                return;
            }
            peer.follower.answered_at = Some(self.tick).filter(|_| id.is_voter);
            // Raft has a follower acknowledge all that it takes for committed, without comparing.
            let is_foreign = |point: Point| point.index >= tail.start().index && !tail.holds(point);
            if *body == Body::Diverged || matches!(*body, Body::Ack(point) if is_foreign(point)) {
                peer.follower.has_diverged = true;
                return;
            }
        }
        self.replica.handle_answer(id, header.term, body, self.peers[seat].passage.has_order());
    }

    /// From a leader.
    fn handle_order(&mut self, seat: Seat, term: u64, body: &Body, blobs: Vec<Bytes>) -> Result<(), Malformed> {
        if term < self.replica.term() {
            self.replica.handle(Id::voter(seat), term, body, Cargo::None);
            return Ok(());
        }
        self.note_leader(seat);
        let snapshot = |point| Snapshot { point, state: blobs[0].clone() };
        let (cargo, has_diverged) = match *body {
            Body::Append { .. } | Body::Snapshot(_) | Body::Reset(_) if self.is_full() => return Ok(()),
            Body::Append { after, entries: ref kinds, .. } => {
                let entries = chain(after, kinds, blobs)?;
                let mut points = entries.iter().map(|entry| entry.point).chain([after]);
                let has_diverged = points.any(|point| self.replica.contradicts(point));
                (Cargo::Entries(entries), has_diverged)
            }
            Body::Snapshot(point) => (Cargo::Snapshot(snapshot(point)), self.replica.contradicts(point)),
            Body::Reset(point) => {
                self.replica.reset(term, snapshot(point));
                self.outbox = Outbox::default();
                self.told.forget_log();
                return Ok(());
            }
            _ => (Cargo::None, false),
        };
        if has_diverged {
            self.send(seat, Body::Diverged, Vec::new());
        } else {
            self.replica.handle(Id::voter(seat), term, body, cargo);
        }
        Ok(())
    }
}

fn chain(mut end: Point, kinds: &[Kind], bodies: Vec<Bytes>) -> Result<Vec<Entry>, Malformed> {
    let next = |(&kind, body)| end.next(kind, body).inspect(|entry| end = entry.point).ok_or(Malformed);
    kinds.iter().zip(bodies).map(next).collect()
}
