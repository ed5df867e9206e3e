//! Calls on their way to the mesh endpoint, and the numbering of a session's items.

use std::collections::VecDeque;

use borsh::BorshSerialize;
use bytes::Bytes;
use scree_base::{Instant, Lane, PerLane, Rope, encode};

use crate::limits::PROBE_PERIOD;
use crate::wire::{Item, Kind, Session};

/// No item is given up for being late. A lost one shows as a gap at the far end, at the next item or at a probe.
#[derive(Default)]
pub struct Outbox {
    calls: VecDeque<MeshCall>,
    status: Vec<u8>,
    lanes: PerLane<Numbering>,
}

/// To be made in order.
#[derive(Clone, Debug)]
pub enum MeshCall {
    Send {
        lane: Lane,
        item: Rope,
        payload_bytes: u32,
    },
    /// Send this item only if all others of its lane are delivered, so that nothing piles up during an outage.
    SendIfIdle(Lane, Rope),
    /// Forget the items that are not yet delivered.
    Clear,
    /// Forget those of the bulk lane.
    ClearBulk,
    /// Items are for the far end that has joined this session too, and not for another machine with its key. 0 is none.
    Join(u16),
    SetStatus(Bytes),
    /// This member of a group has been elected in that term, which is above 0. To the mesh that is a new incarnation.
    Lead(u64),
    /// It has stepped down, so its items and its status are void.
    Follow,
}

#[derive(Default)]
struct Numbering {
    /// How many items this lane has had in this session.
    sent: u64,
    /// The session, until the far end has said that it has all of those.
    unconfirmed: Option<Session>,
    probe_at: Option<Instant>,
}

impl Outbox {
    pub fn send(&mut self, session: Session, kind: Kind, body: Bytes, payload_bytes: u32) {
        let lane = kind.lane();
        let number = self.lanes[lane].sent;
        let item = Item { session, number, kind, body }.encode();
        self.calls.push_back(MeshCall::Send { lane, item, payload_bytes });
        self.lanes[lane] = Numbering { sent: number + 1, unconfirmed: Some(session), probe_at: None };
    }

    pub fn withdraw_backfills(&mut self, session: Session) {
        self.calls.push_back(MeshCall::ClearBulk);
        self.send(session, Kind::Withdrawn, Bytes::new(), 0);
    }

    /// Ends the session.
    pub fn clear(&mut self) {
        let calls = [MeshCall::Clear, MeshCall::Join(0)].into();
        *self = Outbox { calls, status: std::mem::take(&mut self.status), ..Outbox::default() };
    }

    pub fn begin(&mut self, session: Session) {
        self.calls.push_back(MeshCall::Join((session.0 as u16).max(1)));
    }

    pub fn handle_probed(&mut self, items: PerLane<u64>) {
        for (numbering, _) in self.lanes.0.iter_mut().zip(items.0).filter(|(it, items)| *items >= it.sent) {
            (numbering.unconfirmed, numbering.probe_at) = (None, None);
        }
    }

    /// To be called after sending, and at [`Outbox::probe_at`].
    pub fn probe_if_due(&mut self, now: Instant) {
        for lane in Lane::BOTH {
            let Numbering { sent, unconfirmed: Some(session), probe_at } = &mut self.lanes[lane] else { continue };
            if probe_at.take_if(|at| *at <= now).is_some() {
                let probe = Item { session: *session, number: *sent, kind: Kind::Probe(lane), body: Bytes::new() };
                self.calls.push_back(MeshCall::SendIfIdle(lane, probe.encode()));
            }
            probe_at.get_or_insert(now + PROBE_PERIOD);
        }
    }

    pub fn probe_at(&self) -> Option<Instant> {
        self.lanes.0.iter().filter_map(|numbering| numbering.probe_at).min()
    }

    pub fn pop(&mut self) -> Option<MeshCall> {
        self.calls.pop_front()
    }

    /// The call that publishes `status`, unless the mesh endpoint has it already.
    pub fn publish(&mut self, status: &impl BorshSerialize) -> Option<MeshCall> {
        let status = encode(status);
        (status != self.status).then(|| {
            self.status.clone_from(&status);
            MeshCall::SetStatus(status.into())
        })
    }
}
