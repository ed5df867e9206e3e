//! What leaves a member, and what must be synced before it may.

use std::collections::VecDeque;

use bytes::Bytes;
use scree_base::{Lane, PublicKey, Rope};

use super::Member;
use crate::limits::MESSAGES_QUEUED_MAX;
use crate::replica::{Barrier, Outgoing, Writes};
use crate::roster::{RosterId, Seat};
use crate::wire::{Body, Header, Message, Status};

/// A frame may be lost, repeated or overtaken. Speed needs order within a lane, and that [`Lane::Live`] does not
/// wait behind [`Lane::Bulk`].
pub struct Transmit {
    pub to: PublicKey,
    pub lane: Lane,
    pub frame: Rope,
}

#[derive(Default)]
pub struct Outbox {
    ready: VecDeque<(PublicKey, Message)>,
    held: VecDeque<(Barrier, PublicKey, Message)>,
}

impl Outbox {
    pub fn release(&mut self, writes: &Writes) {
        while let Some((_, to, message)) = self.held.pop_front_if(|(barrier, ..)| writes.has_passed(*barrier)) {
            self.push(to, message);
        }
    }

    fn push(&mut self, to: PublicKey, message: Message) {
        if self.ready.len() < MESSAGES_QUEUED_MAX {
            self.ready.push_back((to, message));
        }
    }

    /// Of the acknowledgements that wait for one sync, the highest says it all.
    fn hold(&mut self, barrier: Barrier, to: PublicKey, message: Message) {
        self.held.pop_back_if(|(last_barrier, _, last)| {
            let is_covered =
                matches!((&last.body, &message.body), (Body::Ack(old), Body::Ack(new)) if old.index <= new.index);
            is_covered && *last_barrier == barrier && last.header == message.header
        });
        if self.held.len() < MESSAGES_QUEUED_MAX {
            self.held.push_back((barrier, to, message));
        }
    }
}

impl Member {
    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        let (to, message) = self.outbox.ready.pop_front()?;
        Some(Transmit { to, lane: message.body.lane(), frame: message.encode() })
    }

    pub(super) fn send_status(&mut self, seat: Seat) {
        self.statuses_sent += 1;
        let writes = &self.replica.writes;
        let status = Status {
            number: self.statuses_sent,
            stream: self.stream,
            vouched: writes.vouched(),
            to_vouch: self.reign.as_ref().and_then(|reign| reign.to_vouch),
            synced: writes.synced(),
            is_stalled: writes.is_stalled(),
            stands_aside: writes.is_long_stalled(),
            is_full: self.is_full(),
            fitness: self.fitness(),
        };
        self.send(seat, Body::Status(status), vec![self.soft_state.clone()]);
    }

    pub(super) fn send(&mut self, seat: Seat, body: Body, blobs: Vec<Bytes>) {
        self.send_in(self.replica.term(), seat, body, blobs);
    }

    /// All of a campaign's requests are addressed here at once, so each goes to an incarnation that ran when it began.
    pub(super) fn send_outgoing(&mut self) {
        while let Some(Outgoing { to, term, mut body, blobs }) = self.replica.poll_outgoing() {
            let is_in_use = to == self.id_of(to.seat);
            let may_overwrite = self.may_overwrite(to.seat);
            let peer = &mut self.peers[to.seat];
            let takes_entries = is_in_use && !peer.follower.has_diverged && !peer.status.is_some_and(|it| it.is_full);
            match &mut body {
                Body::Heartbeat { .. } if !is_in_use => continue,
                Body::Append { .. } | Body::Snapshot(_) if !takes_entries || !may_overwrite => continue,
                // It may cover the entry that names the peer's incarnation, which the peer would then never see.
                Body::Snapshot(point) => peer.follower.join = peer.follower.join.filter(|&join| join > point.index),
                Body::Vote { excused, is_configured, .. } => {
                    let own = u8::from(self.replica.writes.is_long_stalled()) << self.seat;
                    (*excused, *is_configured) = (self.election.excused() | own, self.is_configured());
                }
                _ => {}
            }
            if self.peers[to.seat].incarnation.is_some() {
                self.send_in(term, to.seat, body, blobs);
            }
        }
    }

    /// Votes and answers to appends wait for all writes so far. A leader or a candidate asks while it syncs, since it
    /// counts itself only afterwards. A heartbeat's reply promises nothing of a disk, so a slow one does not look dead.
    fn send_in(&mut self, term: u64, seat: Seat, body: Body, blobs: Vec<Bytes>) {
        if body.carries_log() {
            self.peers[seat].passage.note_order();
        }
        let (replica, roster) = (&self.replica, &self.config.roster);
        let (incarnation, is_current, to) = (replica.incarnation(), replica.is_current(), self.peers[seat].incarnation);
        let must_wait = matches!(body, Body::Vote { .. } | Body::Ack(_) | Body::Reject { .. });
        let must_wait = must_wait && !matches!(body, Body::Vote { excused, .. } if excused & 1 << self.seat != 0);
        let message =
            Message { header: Header { roster: RosterId::of(roster), incarnation, is_current, term, to }, body, blobs };
        if must_wait && !replica.writes.is_idle() {
            self.outbox.hold(replica.writes.barrier(), roster.seats[seat].key, message);
        } else {
            self.outbox.push(roster.seats[seat].key, message);
        }
    }
}
