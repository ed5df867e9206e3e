//! Signed custody. A downstream node confirms each packet at once, and signs for them several at a time.
//!
//! A statement has to reach the upstream node before that reports a loss, and so does the next, since the sender
//! compares the two. It travels with a frame that goes that way anyhow, and needs a wake-up of its own only if there is
//! none.

use std::collections::BTreeMap;
use std::time::Duration;

use scree_base::{Instant, NodeId, Signed};

use super::{Slide, Upstream};
use crate::account::{Custody, Passes};
use crate::limits::UNSIGNED_PACKETS_MAX;
use crate::wire::{Frame, Misbehavior, PacketId};
use crate::{Connection, Output};

/// Shares of the upstream node's patience: between statements on a busy link, and the longest that a packet waits for
/// one.
const SIGNING_INTERVAL: f32 = 0.3;
const SIGNING_DELAY_MAX: f32 = 0.75;
/// An upstream node may state any patience.
const PATIENCE_MAX: Duration = Duration::from_secs(1);

/// The downstream node's side: statements that have yet to be signed, by the call that they go on.
#[derive(Debug, Default)]
pub(super) struct Owed {
    debts: BTreeMap<Connection, Debt>,
    signed_at: BTreeMap<Connection, Instant>,
}

#[derive(Debug)]
struct Debt {
    statement: Box<Custody>,
    packets: usize,
    /// From then on it goes with the next frame.
    ready_at: Instant,
    due_at: Instant,
}

/// The upstream node's side, for one downstream node.
#[derive(Debug, Default)]
pub(super) struct Awaited {
    pub passes: Passes,
    /// Confirmed on this connection since its latest statement, and between that and the one before.
    unsigned: Vec<PacketId>,
    signed: Vec<PacketId>,
}

impl Slide {
    pub(super) fn owe_custody(&mut self, now: Instant, upstream: Upstream, statement: Custody) {
        if self.owed.add(now, upstream, statement) == UNSIGNED_PACKETS_MAX
            && let Some(frame) = self.sign_custody(now, upstream.call)
        {
            self.links.send(upstream.call, &frame);
        }
    }

    /// Call it when nothing else is left to send, so that no packet waits for a signature.
    pub(super) fn poll_custody(&mut self, now: Instant) -> Option<Output> {
        let (&call, _) = self.owed.debts.iter().find(|(_, debt)| debt.due_at <= now)?;
        Some(Output::Send(call, self.sign_custody(now, call)?.encode()))
    }

    /// The downstream node has confirmed a packet that it was offered. If that `is_unbooked`, this sees to its booking.
    pub(super) fn await_custody(
        &mut self,
        downstream: NodeId,
        packet: PacketId,
        is_unbooked: bool,
    ) -> Result<(), Misbehavior> {
        let awaited = self.awaited.entry(downstream).or_default();
        if is_unbooked {
            awaited.passes.add(packet);
        }
        awaited.unsigned.push(packet);
        (awaited.unsigned.len() <= 2 * UNSIGNED_PACKETS_MAX).then_some(()).ok_or(Misbehavior::NoCustody)
    }

    pub(super) fn handle_custody(&mut self, downstream: NodeId, custody: Signed<Custody>) -> Result<(), Misbehavior> {
        let (claim, is_relay) = (custody.unverified(), self.node().is_relay());
        // Any other may be meant for an earlier incarnation on this connection.
        let is_expected = |awaited: &&mut Awaited| awaited.unsigned.last() == Some(&claim.packet);
        let Some(Awaited { passes, unsigned, signed }) = self.awaited.get_mut(&downstream).filter(is_expected) else {
            return Ok(());
        };
        // Each member has an account of its own, under its own certificate.
        self.ledger
            .check_address(claim, if claim.downstream.end() == downstream { claim.downstream } else { downstream })?;
        for packet in signed.drain(..).chain(unsigned.iter().copied()) {
            if let Some(transit) = self.transits.get_mut(packet)
                && !transit.is_reported
                && transit.is_with(downstream)
                && transit.custody.len() < 2
            {
                transit.custody.reserve_exact(1);
                transit.custody.push(custody.clone());
            }
        }
        std::mem::swap(signed, unsigned);
        // Nobody asks for an endpoint's books.
        if is_relay { passes.cover(&mut self.ledger, &self.charter, custody) } else { Ok(()) }
    }

    /// What was left unsigned on a connection is covered by the first statement on the next.
    pub(super) fn forget_custody(&mut self, connection: Connection) {
        self.owed.debts.remove(&connection);
        self.owed.signed_at.remove(&connection);
        if connection == Connection::dialled(connection.peer) {
            self.awaited.entry(connection.peer).and_modify(|awaited| awaited.unsigned.clear());
        }
    }

    pub(super) fn settle_custody(&mut self) {
        self.awaited.values_mut().for_each(|awaited| awaited.passes.settle(&mut self.ledger, &self.charter));
    }

    fn sign_custody(&mut self, now: Instant, call: Connection) -> Option<Frame> {
        let debt = self.owed.debts.remove(&call)?;
        self.owed.signed_at.insert(call, now);
        Some(Frame::Custody(self.key.sign(*debt.statement)))
    }
}

impl Owed {
    /// A report is going out on that call. No later frame is in sight if it is on the latest packet.
    pub fn handle_report(&mut self, now: Instant, call: Connection, packet: PacketId) {
        if let Some(debt) = self.debts.get_mut(&call).filter(|it| it.ready_at <= now || it.statement.packet == packet) {
            debt.due_at = now;
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.debts.values().map(|debt| debt.due_at).min()
    }

    /// Returns how many packets now wait for a signature on that call.
    fn add(&mut self, now: Instant, Upstream { call, patience }: Upstream, statement: Custody) -> usize {
        let patience = patience.min(PATIENCE_MAX);
        let ready_at = self.signed_at.get(&call).map_or(now, |&at| at + patience.mul_f32(SIGNING_INTERVAL));
        let due_at = if ready_at <= now { now } else { now + patience.mul_f32(SIGNING_DELAY_MAX) };
        let (packets, due_at) = self.debts.get(&call).map_or((1, due_at), |it| (it.packets + 1, it.due_at.min(due_at)));
        self.debts.insert(call, Debt { statement: statement.into(), packets, ready_at, due_at });
        packets
    }
}
