//! What relays and endpoints have in common: links, a bounded buffer, signed custody, and handing packets downhill.

mod giving;
mod link;
mod links;
mod rate;
mod replay;
mod reporting;
mod spreading;
mod taking;
mod timed;
mod transit;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use giving::Held;
use link::Subject;
pub use links::{Links, Rank};
pub use rate::RateCap;
pub use replay::Seen;
pub use reporting::Returned;
use scree_base::{Charter, Instant, Life, NodeId, PublicKeys, SecretKey, Signed, Verified};
use transit::Transits;

use crate::account::{Discard, Ledger, Record};
use crate::flood::{News, Spreader};
use crate::limits::MUTE_TIME;
use crate::scheduled::{Custodian, Forwarder};
use crate::wire::{Frame, Misbehavior, PacketId, ReportKey, VerifiedPacket};
use crate::{Connection, Input, Output, Side};

/// The part of a node that faces its neighbours. Its owner decides what becomes of each [`Arrival`].
pub struct Slide {
    pub charter: Verified<Charter>,
    pub key: SecretKey,
    pub ledger: Ledger,
    pub links: Links,
    pub seen: Seen,
    pub forwarder: Forwarder,
    pub spreader: Spreader,
    /// What neighbours have signed for, until the owner resets it.
    pub signed_bytes: usize,
    /// From the latest corridor.
    is_bulk: bool,
    /// Oldest first.
    buffer: VecDeque<Held>,
    transits: Transits,
    /// By neighbour.
    last_signed: BTreeMap<NodeId, PacketId>,
    /// By the other side's exchange key.
    report_keys: BTreeMap<[u8; 32], ReportKey>,
    returned: VecDeque<Returned>,
}

pub enum Arrival {
    /// Verified, and new here. Unless it is a flood it is signed for, and must be held or booked as discarded.
    Packet {
        giver: Giver,
        packet: VerifiedPacket,
    },
    Pong {
        peer: NodeId,
        rtt: Duration,
        queue: Option<Duration>,
    },
    /// Only at an endpoint.
    Spread(News),
}

/// Who brought a packet.
#[derive(Clone, Copy, Debug)]
pub struct Giver {
    pub call: Connection,
    /// How soon it needs a report.
    pub patience: Duration,
}

impl Slide {
    pub fn new(charter: Verified<Charter>, key: SecretKey, life: Life) -> Slide {
        Slide {
            ledger: Ledger::new(charter.node, life),
            charter,
            key,
            links: Links::default(),
            seen: Seen::default(),
            forwarder: Forwarder::default(),
            spreader: Spreader::default(),
            signed_bytes: 0,
            is_bulk: false,
            buffer: VecDeque::new(),
            transits: Transits::default(),
            last_signed: BTreeMap::new(),
            report_keys: BTreeMap::new(),
            returned: VecDeque::new(),
        }
    }

    /// Keeps the books, the buffer and the links that remain. Returns the charter that it replaces.
    pub fn reload(&mut self, now: Instant, charter: Verified<Charter>, key: SecretKey) -> Verified<Charter> {
        let earlier = std::mem::replace(&mut self.charter, charter);
        self.key = key;
        self.report_keys.clear();
        self.forwarder.reload(&self.charter);
        self.spreader.reload(now, &self.charter);
        for &peer in &earlier.neighbours {
            if !self.charter.is_neighbour(peer) {
                self.links.calls(peer).into_iter().for_each(|call| self.links.close(now, call));
                self.close(now, Connection::dialled(peer));
            }
        }
        earlier
    }

    pub fn handle_input(&mut self, now: Instant, input: Input) -> Option<Arrival> {
        let (Input::Connected(from) | Input::Disconnected(from) | Input::Frame(from, _)) = input;
        if !self.charter.is_neighbour(from.peer) {
            return None;
        }
        let Input::Frame(_, bytes) = input else {
            self.handle_connection(now, from, matches!(input, Input::Connected(_)));
            return None;
        };
        self.links.allowance(from)?;
        let handled = Frame::decode(bytes).and_then(|frame| self.handle_frame(now, from, frame));
        handled.unwrap_or_else(|_| {
            if from.side == Side::Dialled {
                self.links.entry(from.peer).dial_again_at = now + MUTE_TIME;
            }
            self.close(now, from);
            None
        })
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        for peer in self.links.handle_timeout(now) {
            self.handle_link_change(now, peer);
        }
        while let Some(packet) = self.transits.poll_due(now) {
            self.handle_deadline(now, packet);
        }
        let mut custodian = Custodian { charter: &self.charter, ledger: &mut self.ledger };
        self.forwarder.handle_timeout(now, &mut custodian);
        self.spreader.handle_timeout(now, &self.charter);
        self.forwarder.lend(&mut custodian, self.spreader.held_bytes());
    }

    /// Shared with the node that has these keys.
    pub fn report_key(&mut self, other: PublicKeys) -> &ReportKey {
        self.report_keys.entry(other.exchange).or_insert_with(|| ReportKey::new(&self.key, &other))
    }

    /// A record has no allowance for packets under way. So those that nobody has signed for yet are booked as
    /// discarded, and travel on. `None` while the guarantee layer has any.
    pub fn sign_record(&mut self) -> Option<Signed<Record>> {
        self.forwarder.is_booked().then(|| {
            for held in self.buffer.iter_mut().filter(|held| held.is_unbooked) {
                held.is_unbooked = false;
                self.ledger.discard(held.packet.id(), Discard::Expired);
            }
            self.key.sign(self.ledger.record(*self.charter.signer()))
        })
    }

    /// A connection that any layer closes is gone for all.
    pub fn poll_output(&mut self, now: Instant) -> Option<Output> {
        let mut output = match self.links.poll_output() {
            Some(output) => output,
            None => match self.forwarder.poll_output().or_else(|| self.spreader.poll_output())? {
                Output::Close(connection) => {
                    self.close(now, connection);
                    return self.poll_output(now);
                }
                output => output,
            },
        };
        match &mut output {
            Output::Close(connection) => {
                self.forwarder.handle_connection(now, *connection, false);
                self.spreader.handle_connection(now, *connection, false);
            }
            Output::Send(to, transmit) => {
                transmit.is_bulk = self.is_bulk && to.side == Side::Dialled || self.forwarder.is_exclusive(now)
            }
            Output::Dial(_) | Output::Keep(_) => {}
        }
        Some(output)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        [
            self.transits.poll_timeout(),
            self.links.poll_timeout(),
            self.forwarder.poll_timeout(),
            self.spreader.poll_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    fn handle_connection(&mut self, now: Instant, connection: Connection, connected: bool) {
        self.forwarder.handle_connection(now, connection, connected);
        self.spreader.handle_connection(now, connection, connected);
        self.links.set_connected(now, connection, connected);
        if connection.side == Side::Dialled {
            self.handle_link_change(now, connection.peer);
        }
    }

    fn handle_frame(&mut self, now: Instant, from: Connection, frame: Frame) -> Result<Option<Arrival>, Misbehavior> {
        if frame.is_outward() == Some(from.side == Side::Dialled) {
            return Err(Misbehavior::WrongWay);
        }
        let is_chatter = matches!(frame, Frame::Ping(_) | Frame::Pong(_));
        if is_chatter && !self.links.allowance(from).is_some_and(|allowance| allowance.chatter.allow(now, 1)) {
            return Err(Misbehavior::Chatter);
        }
        let peer = from.peer;
        match frame {
            Frame::Offer { giver_life, packet, .. } if packet.header.unverified().timetable().is_some() => {
                return self.handle_timed_offer(now, from, giver_life, packet);
            }
            Frame::Custody { custody, .. }
                if self.forwarder.handle_confirmed(now, from, custody.unverified().packet) =>
            {
                self.handle_timed_custody(from, &custody)?;
            }
            Frame::Answer { packet, answer } => self.handle_timed_answer(now, from, packet, answer)?,
            Frame::Received { packet } if self.forwarder.handle_confirmed(now, from, packet) => {}
            Frame::Beacon(beacon) => self.handle_beacon(now, Some(from), beacon)?,
            Frame::Share { round, serial, share } => return self.handle_share(now, from, (round, serial), share),
            Frame::Has { round, serial, has } => {
                self.spreader.handle_answer(now, [self.charter.node, peer], (round, serial), has);
            }
            Frame::Flood(_) if self.forwarder.is_exclusive(now) => {}

            Frame::Offer { giver_life, patience, packet } => {
                return self.handle_offer(now, (Giver { call: from, patience: patience.into() }, giver_life), packet);
            }
            Frame::Flood(packet) => return self.handle_flood(now, from, packet),
            Frame::Custody { custody, height } => self.handle_custody(now, peer, custody, height)?,
            Frame::Received { packet } => {
                if from.side == Side::Dialled && self.links.handle_reply(now, peer, Subject::Packet(packet)).is_some() {
                    self.handle_taken(packet, peer);
                }
            }
            Frame::Report { packet, report } => self.handle_report(now, peer, packet, report)?,
            Frame::Ping(number) => _ = self.reply(now, from, &Frame::Pong(number)),
            Frame::Pong(number) => {
                let reply = self.links.handle_reply(now, peer, Subject::Ping(number));
                return Ok(reply.map(|reply| Arrival::Pong { peer, rtt: reply.rtt, queue: reply.queue }));
            }
        }
        Ok(None)
    }

    fn close(&mut self, now: Instant, connection: Connection) {
        self.links.close(now, connection);
        if connection.side == Side::Dialled {
            self.handle_link_change(now, connection.peer);
        }
    }

    fn forget_all(&mut self) {
        while let Some(held) = self.buffer.front() {
            self.release(held.packet.id());
        }
        self.transits = Transits::default();
    }
}
