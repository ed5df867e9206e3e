//! What relays and endpoints have in common: links, a bounded buffer, signed custody, and handing packets downhill.

mod flood;
mod held;
mod link;
mod links;
mod rate;
mod replay;
mod rtt;
mod watch;
mod width;

use std::collections::VecDeque;
use std::time::Duration;

use flood::Flooder;
use held::{Held, WayState};
pub use link::JITTER;
pub use links::Links;
pub use rate::RateCap;
pub use replay::{Seen, SerialWindow};
pub use rtt::Rtt;
use scree_base::{Charter, Instant, Life, NodeId, PublicKeys, SecretKey, Signed, Verified};
pub use watch::WATCH_LEASE;
use watch::Watch;
pub use width::TIMED_BYTES_MIN;

use crate::account::{Custody, Ledger};
use crate::limits::{BUFFER_BYTES_MAX, LINK_BUFFER_BYTES_MAX};
use crate::wire::{
    Course, Frame, Level, Misbehavior, Note, Outcome, Packet, PacketId, Refusal, Report, VerifiedPacket,
};
use crate::{Input, Output};

/// A spare exit is pinged this often while packets name it, so that its state is known before it is needed.
pub const STANDBY_PING_INTERVAL: Duration = Duration::from_millis(40);
/// How often waiting packets, which rise with time, are looked at again.
const SLIDE_INTERVAL: Duration = Duration::from_millis(1);
/// Limits the signature checks that a neighbour can waste, and is over soon for one that has been cleaned.
const MUTE_TIME: Duration = Duration::from_millis(100);
/// What quiet links can never take from the room, or neighbours could close a relay to all others by not answering.
const UNSTRANDED_BYTES_MIN: usize = 512 << 10;

/// The part of a node that faces its neighbours. Its owner decides what becomes of each [`Arrival`].
pub struct Slide {
    pub charter: Verified<Charter>,
    pub key: SecretKey,
    pub ledger: Ledger,
    pub links: Links,
    pub seen: Seen,
    /// While set, neighbours are told that there is no room, so that the buffer runs empty.
    pub draining: bool,
    /// Oldest first.
    buffer: VecDeque<Held>,
    flooder: Flooder,
    watch: Watch,
    reports: VecDeque<Progress>,
    slide_at: Option<Instant>,
}

pub enum Arrival {
    /// Verified and signed for. It must be given to [`Slide::hold`] or booked as discarded.
    Packet {
        giver: NodeId,
        packet: VerifiedPacket,
    },
    /// Verified, and seen for the first time.
    Flood {
        giver: NodeId,
        trail: Vec<NodeId>,
        packet: VerifiedPacket,
    },
    Note {
        from: NodeId,
        packet: PacketId,
        note: Note,
    },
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
            draining: false,
            buffer: VecDeque::new(),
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
        for &peer in &earlier.neighbours {
            if !self.charter.is_neighbour(peer) {
                self.close(now, peer);
            }
        }
        earlier
    }

    pub fn handle_input(&mut self, now: Instant, input: Input) -> Option<Arrival> {
        let (Input::Connected(peer) | Input::Disconnected(peer) | Input::Frame(peer, _)) = input;
        if !self.charter.is_neighbour(peer) {
            return None;
        }
        let Input::Frame(_, bytes) = input else {
            self.handle_connection(now, peer, matches!(input, Input::Connected(_)));
            return None;
        };
        if self.links.get(peer).is_none_or(|link| !link.is_connected()) {
            return None;
        }
        let handled = Frame::decode(bytes).and_then(|frame| self.handle_frame(now, peer, frame));
        handled.unwrap_or_else(|_| {
            self.links.entry(peer).muted_until = now + MUTE_TIME;
            self.close(now, peer);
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
    }

    /// Keeps a packet until a lower neighbour signs for it.
    pub fn hold(&mut self, now: Instant, packet: VerifiedPacket, giver: Option<NodeId>) {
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
        self.buffer.is_empty()
    }

    pub fn poll_progress(&mut self) -> Option<Progress> {
        self.reports.pop_front()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.links.poll_output()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        [self.slide_at, self.links.poll_timeout(), self.flooder.poll_timeout(), self.watch.poll_timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    fn handle_connection(&mut self, now: Instant, peer: NodeId, connected: bool) {
        self.links.set_connected(peer, connected);
        if connected && now < self.links.entry(peer).muted_until {
            self.links.close(peer);
        } else if connected {
            self.flooder.handle_connected(now, &mut self.links, peer);
        }
        self.take_back(now, peer);
        self.slide(now);
    }

    fn handle_frame(&mut self, now: Instant, peer: NodeId, frame: Frame) -> Result<Option<Arrival>, Misbehavior> {
        let is_chatter = matches!(frame, Frame::Ping | Frame::Pong { .. } | Frame::Refusal { .. });
        if is_chatter && !self.links.entry(peer).chatter.allow(now, 1) {
            return Err(Misbehavior::Chatter);
        }
        match frame {
            Frame::Offer { giver_life, packet } => return self.handle_offer(now, peer, giver_life, packet),
            Frame::Flood { trail, packet } => return self.handle_flood(now, peer, trail, packet),
            Frame::Note { packet, note } => return Ok(Some(Arrival::Note { from: peer, packet, note })),
            Frame::Custody { custody, level } => self.handle_custody(now, peer, custody, level)?,
            Frame::Refusal { packet, reason, level } => self.handle_refusal(now, peer, packet, reason, level),
            Frame::Ping => self.answer(now, peer, |level| Frame::Pong { level }),
            Frame::Pong { level } => {
                if self.links.entry(peer).handle_answer(now, None, level) {
                    self.slide(now);
                }
            }
        }
        Ok(None)
    }

    fn handle_offer(
        &mut self,
        now: Instant,
        giver: NodeId,
        giver_life: Life,
        packet: Packet,
    ) -> Result<Option<Arrival>, Misbehavior> {
        if let Some(reason) = self.refusal(giver, &packet)? {
            self.answer(now, giver, |level| Frame::Refusal { packet: packet.header.unverified().id(), reason, level });
            return Ok(None);
        }
        let mut level = self.level(giver);
        level.room_bytes = level.room_bytes.saturating_sub(packet.weight_bytes() as u32);
        let packet = packet.verify(&self.charter)?;
        self.seen.insert(&packet);
        self.links.keep(now, giver);
        let custody = self.key.sign(self.ledger.take(giver, giver_life, packet.id()));
        self.links.send(giver, &Frame::Custody { custody, level });
        Ok(Some(Arrival::Packet { giver, packet }))
    }

    /// The checks that come before any signature.
    fn refusal(&self, giver: NodeId, packet: &Packet) -> Result<Option<Refusal>, Misbehavior> {
        let (header, node) = (packet.header.unverified(), self.charter.node);
        let is_new = match &header.course {
            Course::Shaped(map) if map.exits.iter().any(|exit| (exit.from, exit.to) == (giver, node)) => {
                self.seen.is_new(header)
            }
            Course::Flat { .. } if header.origin != node => self.seen.is_new(header) || self.seen.may_return(header),
            _ => return Err(Misbehavior::OffMap),
        };
        if !is_new || self.find(header.id()).is_some() {
            return Ok(Some(Refusal::Duplicate));
        }
        Ok((packet.weight_bytes() > self.room_bytes(giver)).then_some(Refusal::Full))
    }

    fn handle_flood(
        &mut self,
        now: Instant,
        giver: NodeId,
        trail: Vec<NodeId>,
        packet: Packet,
    ) -> Result<Option<Arrival>, Misbehavior> {
        let header = packet.header.unverified();
        if !matches!(header.course, Course::Flood { .. }) {
            return Err(Misbehavior::OffMap);
        }
        if !self.seen.is_new(header) || !self.links.entry(giver).floods.allow(now, 1) {
            return Ok(None);
        }
        let packet = packet.verify(&self.charter)?;
        self.seen.insert(&packet);
        Ok(Some(Arrival::Flood { giver, trail, packet }))
    }

    fn handle_custody(
        &mut self,
        now: Instant,
        taker: NodeId,
        custody: Signed<Custody>,
        level: Level,
    ) -> Result<(), Misbehavior> {
        let (packet, link) = (custody.unverified().packet, self.links.entry(taker));
        if !link.handle_answer(now, Some(packet), level) {
            return Ok(());
        }
        // It is gone if another neighbour signed first, or if it expired.
        if let Some(index) = self.find(packet) {
            self.book_passed(taker, &custody)?;
            let (held, link) = (&self.buffer[index], self.links.entry(taker));
            link.handle_taken(held.weight_bytes());
            let queued = (now - (held.queued_since + link.idle_time(held.bytes()))).into();
            self.report(now, index, Outcome::Passed { custody, queued });
            self.buffer.remove(index);
        }
        self.slide(now);
        Ok(())
    }

    fn book_passed(&mut self, taker: NodeId, custody: &Signed<Custody>) -> Result<(), Misbehavior> {
        let untried = Err(Misbehavior::ForgedCustody);
        self.charter.accepted(taker).fold(untried, |booked, key| booked.or_else(|_| self.ledger.pass(custody, key)))
    }

    fn handle_refusal(&mut self, now: Instant, peer: NodeId, packet: PacketId, reason: Refusal, level: Level) {
        if !self.links.entry(peer).handle_answer(now, Some(packet), level) {
            return;
        }
        if reason == Refusal::Full {
            self.links.entry(peer).handle_full(now);
        }
        if let Some(index) = self.find(packet) {
            let state = if reason == Refusal::Full { WayState::Open } else { WayState::Refused };
            self.buffer[index].mark(peer, WayState::Offered, state);
        }
        self.slide(now);
    }

    /// Hands on, reports or discards each held packet, as is due.
    fn slide(&mut self, now: Instant) {
        let mut backlog = self.backlog();
        let (mut index, mut slide_at) = (0, None);
        while let Some(held) = self.buffer.get(index) {
            let mut waiting = held.is_waiting(&self.links);
            if let Some(reason) = held.discard_reason(now, waiting) {
                self.ledger.discard(held.packet.id(), reason);
                self.report(now, index, Outcome::Discarded(reason));
                self.buffer.remove(index);
                backlog -= u32::from(waiting);
                continue;
            }
            self.report_if_held_up(now, index, waiting);
            if waiting && self.hand_over(now, index, backlog) {
                (backlog, waiting) = (backlog - 1, false);
            }
            slide_at = slide_at.into_iter().chain([self.next_look(now, index, waiting)]).min();
            index += 1;
        }
        self.slide_at = slide_at;
    }

    fn hand_over(&mut self, now: Instant, index: usize, backlog: u32) -> bool {
        let held = &mut self.buffer[index];
        let Some(peer) = held.lower_exit(now, &self.links, backlog) else {
            // Levels come only with answers, so a blocked node has to ask.
            held.exits.iter().for_each(|way| self.links.poke(now, way.peer, JITTER));
            return false;
        };
        if held.is_stranded(&self.links) {
            held.queued_since = now;
        }
        held.mark(peer, WayState::Open, WayState::Offered);
        self.links.keep(now, peer);
        self.links.poke(now, peer, STANDBY_PING_INTERVAL);
        self.links.entry(peer).ask(now, Some(held.packet.id()), held.bytes());
        self.links.send(peer, &Frame::Offer { giver_life: self.ledger.life(), packet: held.packet.packet().clone() });
        true
    }

    fn next_look(&self, now: Instant, index: usize, waiting: bool) -> Instant {
        let held = &self.buffer[index];
        let due = held.report_at.into_iter().fold(held.expires_at(waiting), Instant::min);
        match (waiting, held.has_live_exit(&self.links)) {
            (false, _) => due,
            (true, true) => due.min(now + SLIDE_INTERVAL),
            (true, false) => due.min(now + STANDBY_PING_INTERVAL),
        }
    }

    fn report_if_held_up(&mut self, now: Instant, index: usize, waiting: bool) {
        let held = &mut self.buffer[index];
        let blocked = || waiting && (held.is_stranded(&self.links) || !held.has_live_exit(&self.links));
        if held.report_at.is_some_and(|due| due <= now || blocked()) {
            held.report_at = None;
            self.report(now, index, Outcome::Holding);
        }
    }

    fn report(&mut self, now: Instant, index: usize, outcome: Outcome) {
        let held = &self.buffer[index];
        if let Course::Shaped(_) = held.packet.course {
            let mut report = Report { outcome, news: held.news(now, &self.links) };
            self.watch.tell(now, &self.links, &mut report.news);
            self.reports.push_back(Progress { packet: held.packet.id(), origin: held.packet.signer(), report });
        }
    }

    /// The level takes a walk through the buffer, so it is worked out only for an answer that may be sent.
    fn answer(&mut self, now: Instant, peer: NodeId, frame: impl FnOnce(Level) -> Frame) {
        if self.links.entry(peer).answers.allow(now, 1) {
            self.links.send(peer, &frame(self.level(peer)));
        }
    }

    fn close(&mut self, now: Instant, peer: NodeId) {
        self.links.close(peer);
        self.take_back(now, peer);
        self.slide(now);
    }

    /// What was offered on a connection that has ended may be offered again on the next.
    fn take_back(&mut self, now: Instant, peer: NodeId) {
        for held in self.buffer.iter_mut().filter(|held| held.exits.iter().any(|way| way.peer == peer)) {
            held.mark(peer, WayState::Offered, WayState::Open);
            if held.is_waiting(&self.links) {
                held.queued_since = now;
            }
        }
    }

    fn level(&self, giver: NodeId) -> Level {
        let backlog = if self.charter.node.is_relay() { self.backlog() } else { 0 };
        Level { backlog, room_bytes: if self.draining { 0 } else { self.room_bytes(giver) as u32 } }
    }

    /// A link may fill no more than is left free, so there is always room for another. The one that has brought most of
    /// what is held may fill twice that.
    fn room_bytes(&self, giver: NodeId) -> usize {
        let weight = |of: &dyn Fn(&&Held) -> bool| self.buffer.iter().filter(of).map(Held::weight_bytes).sum::<usize>();
        let stranded = if self.charter.node.is_relay() { self.links.stranded_bytes() } else { 0 };
        let (all, own) = (weight(&|held| held.giver.is_some()), weight(&|held| held.giver == Some(giver)));
        let unheld = BUFFER_BYTES_MAX.saturating_sub(all);
        let free = unheld.saturating_sub(stranded).max(unheld.min(UNSTRANDED_BYTES_MIN));
        let share = if 2 * own >= all { 2 * free } else { free };
        share.min(LINK_BUFFER_BYTES_MAX).saturating_sub(own).min(free)
    }

    fn backlog(&self) -> u32 {
        self.buffer.iter().filter(|held| held.is_waiting(&self.links)).count() as u32
    }

    fn find(&self, packet: PacketId) -> Option<usize> {
        self.buffer.iter().position(|held| held.packet.id() == packet)
    }
}
