//! Attacks that leave no proof, and steer suspicion to bad luck or to others.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use scree_base::{Incarnation, Instant, NodeId};
use scree_mesh::Connection;
use scree_mesh::account::{Discard, Ledger};
use scree_mesh::wire::{Frame, Micros, Outcome, PacketId, Report, VerifiedPacket};

use super::{Tactic, unless_damning};
use crate::host::Host;
use crate::visit::{Visit, blame_next_link, blame_next_link_with};

/// A corrupt relay has a memory budget too. Beyond it, the oldest packet is let go early.
const DELAYED_PACKETS_MAX: usize = 256;
/// Beyond this, word of the oldest gets through again.
const GAGGED_PACKETS_MAX: usize = 64;

/// Each loss gets one of the stories that an honest relay might tell.
pub struct Alibi {
    one_in: u32,
    /// It has lost a packet without booking it, and so has to "restart" before it shows a record.
    books_are_short: bool,
    /// Until when each upstream node gets no statement.
    unsigned: BTreeMap<NodeId, Instant>,
}

enum Excuse {
    LinksWereDown,
    BufferWasFull,
    Restarted,
    /// The same, and before it could sign for the packet.
    NeverSigned,
}

impl Alibi {
    pub fn new(one_in: u32) -> Alibi {
        Alibi { one_in, books_are_short: false, unsigned: BTreeMap::new() }
    }
}

impl Tactic for Alibi {
    fn handle_packet(&mut self, host: &mut Host, now: Instant, upstream: NodeId, packet: VerifiedPacket) {
        if !host.picks(&packet, self.one_in) {
            return host.forward(upstream, packet);
        }
        let excuses = [Excuse::LinksWereDown, Excuse::BufferWasFull, Excuse::Restarted, Excuse::NeverSigned];
        match excuses.choose(&mut host.rng).expect("there are four") {
            Excuse::LinksWereDown => {
                blame_next_link(host, upstream, &packet);
                host.write_off(&packet, Discard::Expired);
            }
            Excuse::BufferWasFull => {
                let outcome = Outcome::Timeout { rtt: Some(Duration::from_millis(300).into()), custody: Vec::new() };
                blame_next_link_with(host, upstream, &packet, outcome);
                host.write_off(&packet, Discard::Refused);
            }
            Excuse::Restarted => self.books_are_short = true,
            Excuse::NeverSigned => {
                self.books_are_short = true;
                self.unsigned.insert(upstream, now + host.taken.1);
            }
        }
    }

    fn admits(&mut self, host: &mut Host, now: Instant, _: NodeId, frame: &Frame) -> bool {
        if let Frame::Offer { packet, .. } = frame
            && self.books_are_short
            && host.is_audit(packet.header.unverified())
        {
            self.books_are_short = false;
            host.restart(now);
        }
        true
    }

    fn rewrite(&mut self, host: &mut Host, now: Instant, to: Connection, frame: Frame) -> Option<Frame> {
        let is_withheld = matches!(frame, Frame::Custody(_)) && self.unsigned.get(&to.peer) >= Some(&now);
        unless_damning(host, frame).filter(|_| !is_withheld)
    }
}

/// It signs for each lost packet in the name of a corrupt neighbour, in an incarnation that the neighbour never had, so
/// that neither one's real books show anything. Corrupt relays further along a timetable put their MACs to its timeout.
pub struct Collude {
    one_in: u32,
    invented: BTreeMap<NodeId, Ledger>,
}

impl Collude {
    pub fn new(one_in: u32) -> Collude {
        Collude { one_in, invented: BTreeMap::new() }
    }
}

impl Tactic for Collude {
    fn handle_packet(&mut self, host: &mut Host, _: Instant, upstream: NodeId, packet: VerifiedPacket) {
        if !host.picks(&packet, self.one_in) {
            return host.forward(upstream, packet);
        }
        if let Some(visit) = Visit::of(host, &packet) {
            let link = visit.reach(|relay| host.gang.is_corrupt(relay));
            visit.blame(host, link);
        }
        let mut neighbours = host.next_hops(&packet).into_iter().chain(host.charter.neighbours.iter().copied());
        let accomplice = neighbours.find(|&peer| peer != upstream && host.gang.is_corrupt(peer));
        let Some(certificate) = accomplice.and_then(|peer| host.charter.certificate(peer)).cloned() else {
            return host.write_off(&packet, Discard::Expired);
        };
        let accomplice = certificate.unverified().node;
        let books = self
            .invented
            .entry(accomplice)
            .or_insert_with(|| Ledger::new(accomplice, Incarnation::draw(&mut host.rng)));
        let statement = books.take(host.name(), host.slide().ledger.incarnation(), packet.id());
        let custody = host.gang.key(accomplice).sign(statement);
        if host.slide().ledger.pass(&custody, &certificate).is_err() {
            host.write_off(&packet, Discard::Expired);
        } else if packet.forwarding_graph().is_some() {
            let outcome = Outcome::Timeout { rtt: Some(Micros(0)), custody: vec![custody] };
            host.accuse(upstream, &packet, &[host.name(), accomplice], outcome);
        }
    }
}

/// An honest neighbour signs only for what it really got. So each loss is booked as that neighbour's refusal, and the
/// next packet is handed over for a true signature, after which all word of it is suppressed. It never calls the link
/// down, since that would excuse the neighbour. Under a timetable the most that it can blame is its link to one.
pub struct Framer {
    one_in: u32,
    gag_next: bool,
    gagged: VecDeque<PacketId>,
}

impl Framer {
    pub fn new(one_in: u32) -> Framer {
        Framer { one_in, gag_next: false, gagged: VecDeque::new() }
    }
}

impl Tactic for Framer {
    fn admits(&mut self, host: &mut Host, _: Instant, peer: NodeId, frame: &Frame) -> bool {
        match frame {
            Frame::Report { report: Report { outcome: Outcome::Record(record), .. }, .. } => {
                host.gang.is_corrupt(record.unverified().relay)
            }
            Frame::Report { packet, .. } => host.gang.is_corrupt(peer) || !self.gagged.contains(packet),
            _ => true,
        }
    }

    fn handle_packet(&mut self, host: &mut Host, _: Instant, upstream: NodeId, packet: VerifiedPacket) {
        if host.picks(&packet, self.one_in) {
            self.gag_next = true;
            blame_next_link_with(
                host,
                upstream,
                &packet,
                Outcome::Timeout { rtt: Some(Micros(0)), custody: Vec::new() },
            );
            return host.write_off(&packet, Discard::Refused);
        }
        if std::mem::take(&mut self.gag_next) {
            self.gagged.push_front(packet.id());
            self.gagged.truncate(GAGGED_PACKETS_MAX);
        }
        host.forward(upstream, packet);
    }

    /// It also misstates what the upstream node has passed to it, so that the upstream node's record may seem to claim
    /// too much.
    fn rewrite(&mut self, host: &mut Host, _: Instant, _: Connection, mut frame: Frame) -> Option<Frame> {
        if let Frame::Custody(custody) = &mut frame
            && host.rng.random_ratio(1, self.one_in)
        {
            let mut statement = custody.unverified().clone();
            // Far too few, somewhat too few, or far too many.
            statement.link.count = [2, statement.link.count / 2 + 2, u64::MAX][host.rng.random_range(0..3)];
            statement.link.digest = host.rng.random();
            *custody = host.key.sign(statement);
        }
        Some(frame)
    }
}

/// The relay proper sees the packet only when its time is up, so its report shows no wait.
pub struct Delay {
    by: Duration,
    one_in: u32,
    held: VecDeque<Held>,
}

struct Held {
    due: Instant,
    upstream: NodeId,
    packet: VerifiedPacket,
}

impl Delay {
    pub fn new(ms: u64, one_in: u32) -> Delay {
        Delay { by: Duration::from_millis(ms), one_in, held: VecDeque::new() }
    }
}

impl Tactic for Delay {
    fn handle_packet(&mut self, host: &mut Host, now: Instant, upstream: NodeId, packet: VerifiedPacket) {
        if !host.picks(&packet, self.one_in) {
            return host.forward(upstream, packet);
        }
        self.held.push_back(Held { due: now + self.by, upstream, packet });
        if self.held.len() > DELAYED_PACKETS_MAX {
            self.handle_timeout(host, now);
        }
    }

    fn rewrite(&mut self, host: &mut Host, _: Instant, _: Connection, frame: Frame) -> Option<Frame> {
        unless_damning(host, frame)
    }

    fn handle_timeout(&mut self, host: &mut Host, _: Instant) {
        if let Some(Held { upstream, packet, .. }) = self.held.pop_front() {
            host.forward(upstream, packet);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.held.front().map(|held| held.due)
    }
}
