//! What relays and endpoints have in common: links, a bounded buffer, signed custody, and handing packets downhill.

mod flood;
mod giving;
mod held;
mod link;
mod links;
mod rate;
mod replay;
mod rtt;
mod taking;
mod timed;
mod watch;
mod width;

use std::collections::VecDeque;
use std::time::Duration;

use flood::Flooder;
use held::Held;
pub use link::JITTER;
pub use links::Links;
pub use rate::RateCap;
pub use replay::{Seen, SerialWindow};
pub use rtt::Rtt;
use scree_base::{Charter, Instant, Life, NodeId, PublicKeys, SecretKey, Verified};
pub use watch::WATCH_LEASE;
use watch::Watch;

use crate::account::Ledger;
use crate::guarantee::{Custodian, Forwarder};
use crate::wire::{Course, Frame, Misbehavior, Note, PacketId, Report, VerifiedPacket};
use crate::{Connection, Input, Output, Side};

/// A spare exit is pinged this often while packets name it, so that its state is known before it is needed.
pub const STANDBY_PING_INTERVAL: Duration = Duration::from_millis(40);
/// Limits the signature checks that a dialled neighbour can waste, and is over soon for one that has been cleaned. A
/// caller is limited by the handshakes that it is allowed.
const MUTE_TIME: Duration = Duration::from_millis(100);

/// The part of a node that faces its neighbours. Its owner decides what becomes of each [`Arrival`].
pub struct Slide {
    pub charter: Verified<Charter>,
    pub key: SecretKey,
    pub ledger: Ledger,
    pub links: Links,
    pub seen: Seen,
    pub forwarder: Forwarder,
    /// Until then neighbours are told that there is no room, so that the buffer runs empty.
    pub paused_until: Instant,
    /// Oldest first.
    buffer: VecDeque<Held>,
    /// It follows the latest map, and so the links of the origin's best route.
    stretch: f32,
    flooder: Flooder,
    watch: Watch,
    reports: VecDeque<Progress>,
    slide_at: Option<Instant>,
}

pub enum Arrival {
    /// Verified and signed for. It must be given to [`Slide::hold`] or booked as discarded.
    Packet { giver: Connection, packet: VerifiedPacket },
    /// Verified, and seen for the first time.
    Flood { giver: NodeId, trail: Vec<NodeId>, packet: VerifiedPacket },
    /// It came on the connection that we dialled.
    Note { from: NodeId, packet: PacketId, note: Note },
}

/// A report that is owed to a packet's origin.
pub struct Progress {
    pub packet: PacketId,
    pub origin: PublicKeys,
    pub report: Report,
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
            paused_until: Instant::START,
            buffer: VecDeque::new(),
            stretch: 1.0,
            flooder: Flooder::default(),
            watch: Watch::default(),
            reports: VecDeque::new(),
            slide_at: None,
        }
    }

    /// Keeps the books, the buffer and the links that remain. Returns the charter that it replaces.
    pub fn reload(&mut self, now: Instant, charter: Verified<Charter>, key: SecretKey) -> Verified<Charter> {
        let earlier = std::mem::replace(&mut self.charter, charter);
        self.key = key;
        self.forwarder.reload(&self.charter);
        for &peer in &earlier.neighbours {
            if !self.charter.is_neighbour(peer) {
                self.links.calls(peer).into_iter().for_each(|call| self.links.close(call));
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
                self.links.entry(from.peer).muted_until = now + MUTE_TIME;
            }
            self.close(now, from);
            None
        })
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        for peer in self.links.handle_timeout(now) {
            self.take_back(now, peer);
        }
        self.flooder.handle_timeout(now, &mut self.links);
        self.watch.handle_timeout(now, &mut self.links);
        self.slide(now);
        self.forwarder.handle_timeout(now, &mut Custodian { charter: &self.charter, ledger: &mut self.ledger });
    }

    /// Keeps a packet until a lower neighbour signs for it.
    pub fn hold(&mut self, now: Instant, packet: VerifiedPacket, giver: Option<Connection>) {
        if let Course::Shaped(map) = &packet.course {
            let is_mine =
                |&&(relay, peer): &&(NodeId, NodeId)| relay == self.charter.node && self.charter.is_neighbour(peer);
            for &(_, peer) in map.watch.iter().filter(is_mine) {
                self.links.entry(peer).guess_rtt(map.link_rtt.into());
                self.watch.renew(now, peer);
            }
        }
        let mut held = Held::new(now, &self.charter, packet, giver);
        held.prepare(now, &mut self.links);
        self.buffer.push_back(held);
        self.slide(now);
    }

    /// Takes a packet out of the buffer. Booking it is left to the caller.
    pub fn release(&mut self, packet: PacketId) -> Option<VerifiedPacket> {
        self.buffer.remove(self.find(packet)?).map(|held| held.packet)
    }

    pub fn spread(&mut self, now: Instant, packet: &VerifiedPacket, trail: Vec<NodeId>, giver: Option<NodeId>) {
        self.flooder.spread(now, (&self.charter, &mut self.links), packet, trail, giver);
    }

    pub fn is_empty(&self) -> bool {
        self.buffer.is_empty() && self.forwarder.is_booked()
    }

    pub fn poll_progress(&mut self) -> Option<Progress> {
        self.reports.pop_front()
    }

    /// A connection that either layer closes is gone for both.
    pub fn poll_output(&mut self, now: Instant) -> Option<Output> {
        let mut output = match self.links.poll_output() {
            Some(output) => output,
            None => match self.forwarder.poll_output()? {
                Output::Close(connection) => {
                    self.close(now, connection);
                    return self.poll_output(now);
                }
                output => output,
            },
        };
        match &mut output {
            Output::Close(connection) => self.forwarder.handle_connection(now, *connection, false),
            Output::Send(_, transmit) => transmit.is_bulk = self.forwarder.is_exclusive(now),
            Output::Dial(_) | Output::Keep(_) => {}
        }
        Some(output)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        [self.slide_at, self.links.poll_timeout(), self.flooder.poll_timeout(), self.watch.poll_timeout()]
            .into_iter()
            .flatten()
            .chain(self.forwarder.poll_timeout())
            .min()
    }

    fn handle_connection(&mut self, now: Instant, connection: Connection, connected: bool) {
        self.forwarder.handle_connection(now, connection, connected);
        let Connection { peer, side: Side::Dialled } = connection else {
            self.links.set_connected(connection, connected);
            if connected {
                self.flooder.handle_connected(now, &mut self.links, connection);
            }
            return;
        };
        if connected {
            self.links.entry(peer).note_dial_through(now);
        } else {
            self.links.entry(peer).handle_hang_up(now);
        }
        self.links.set_connected(connection, connected);
        if connected && now < self.links.entry(peer).muted_until {
            self.links.close(connection);
        } else if connected {
            self.flooder.handle_connected(now, &mut self.links, connection);
        }
        self.take_back(now, peer);
        self.slide(now);
    }

    fn handle_frame(&mut self, now: Instant, from: Connection, frame: Frame) -> Result<Option<Arrival>, Misbehavior> {
        if frame.is_outward() == Some(from.side == Side::Dialled) {
            return Err(Misbehavior::WrongWay);
        }
        let is_chatter = matches!(frame, Frame::Ping | Frame::Pong { .. } | Frame::Refusal { .. });
        if is_chatter && !self.links.allowance(from).is_some_and(|allowance| allowance.chatter.allow(now, 1)) {
            return Err(Misbehavior::Chatter);
        }
        let peer = from.peer;
        match frame {
            Frame::Offer { giver_life, packet } if packet.header.unverified().timetable().is_some() => {
                return self.handle_timed_offer(now, from, giver_life, packet);
            }
            Frame::Custody { custody, .. }
                if self.forwarder.handle_confirmed(now, from, custody.unverified().packet) =>
            {
                self.handle_timed_custody(from, &custody)?;
            }
            Frame::Answer { packet, answer } => self.handle_timed_answer(now, from, packet, answer)?,
            Frame::Received { packet } => _ = self.forwarder.handle_confirmed(now, from, packet),
            Frame::Beacon(beacon) => self.handle_beacon(now, Some(from), beacon)?,
            Frame::Flood { .. } | Frame::Note { .. } if self.forwarder.is_exclusive(now) => {}
            Frame::Offer { giver_life, packet } => return self.handle_offer(now, from, giver_life, packet),
            Frame::Flood { trail, packet } => return self.handle_flood(now, from, trail, packet),
            Frame::Note { packet, note } => return Ok(Some(Arrival::Note { from: peer, packet, note })),
            Frame::Custody { custody, level } => self.handle_custody(now, peer, custody, level)?,
            Frame::Refusal { packet, reason, level } => self.handle_refusal(now, peer, packet, reason, level),
            Frame::Ping => self.answer(now, from, |level| Frame::Pong { level }),
            Frame::Pong { level } => {
                if self.links.entry(peer).handle_answer(now, None, level) {
                    self.slide(now);
                }
            }
        }
        Ok(None)
    }

    fn close(&mut self, now: Instant, connection: Connection) {
        self.links.close(connection);
        if connection.side == Side::Dialled {
            self.take_back(now, connection.peer);
            self.slide(now);
        }
    }

    fn backlog(&self) -> u32 {
        self.buffer.iter().filter(|held| held.is_waiting(&self.links)).count() as u32
    }

    fn find(&self, packet: PacketId) -> Option<usize> {
        self.buffer.iter().position(|held| held.packet.id() == packet)
    }
}
