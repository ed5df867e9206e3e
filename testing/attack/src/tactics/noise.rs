//! Attacks that carry the traffic, and add damaged, stale or useless frames to it.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use scree_base::{Incarnation, Instant, NodeId, Signed};
use scree_faults::FRAMING_BYTES;
use scree_mesh::Connection;
use scree_mesh::wire::{
    Answer, Beacon, Course, Frame, Hop, Micros, Outcome, Packet, PacketId, Report, Share, SignedHeader, VerifiedPacket,
};

use super::Tactic;
use crate::host::Host;

/// Of recent frames, and again of frames from the whole past.
const TAPE_FRAMES_MAX: usize = 24;
/// A replay goes out this often, and another with one frame in so many.
const REPLAY_INTERVAL: Duration = Duration::from_millis(25);
const REPLAY_ONE_IN: u32 = 4;
/// A flip may break the encoding. After this many that do, the frame is left alone.
const FLIPS_MAX: usize = 16;
const FLOOD_INTERVAL: Duration = Duration::from_millis(20);
/// Of the bursts. Each provocation costs the flooder its connection.
const PROVOKE_ONE_IN: u32 = 25;
/// Well within what a connection can queue. It caps a flood at 800 Mbit/s.
const FLOOD_BURST_BYTES_MAX: usize = 2_000_000;

/// Keeps a tape of what it sent, with frames old enough to be from earlier incarnations of the endpoints.
pub struct Replay {
    recent: Vec<(NodeId, Frame)>,
    ancient: Vec<(NodeId, Frame)>,
    /// The first of each incarnation of an endpoint. They are too rare to stay on the tapes.
    beacons: BTreeMap<Incarnation, Signed<Beacon>>,
    frames_seen: usize,
    next: Instant,
}

impl Replay {
    pub fn new(now: Instant) -> Replay {
        Replay { recent: Vec::new(), ancient: Vec::new(), beacons: BTreeMap::new(), frames_seen: 0, next: now }
    }

    fn play(&mut self, host: &mut Host) {
        let tape = if host.rng.random() { &self.recent } else { &self.ancient };
        let Some((peer, frame)) = tape.choose(&mut host.rng) else { return };
        // An offer to any other neighbour would be off its course, and cost the connection.
        let stray = if matches!(frame, Frame::Offer { .. }) || host.rng.random() { None } else { host.any_victim() };
        host.inject(stray.unwrap_or(*peer), frame);
    }
}

impl Tactic for Replay {
    fn rewrite(&mut self, host: &mut Host, _: Instant, to: Connection, frame: Frame) -> Option<Frame> {
        if let Frame::Beacon(beacon) = &frame
            && self.beacons.len() < TAPE_FRAMES_MAX
        {
            self.beacons.entry(beacon.unverified().incarnation).or_insert_with(|| beacon.clone());
        }
        // The first tape is a ring, and the second a uniform sample of all frames so far.
        let places = [self.frames_seen % TAPE_FRAMES_MAX, host.rng.random_range(0..=self.frames_seen)];
        for (tape, place) in [&mut self.recent, &mut self.ancient].into_iter().zip(places) {
            if tape.len() < TAPE_FRAMES_MAX {
                tape.push((to.peer, frame.clone()));
            } else if let Some(slot) = tape.get_mut(place) {
                *slot = (to.peer, frame.clone());
            }
        }
        self.frames_seen += 1;
        if host.rng.random_ratio(1, REPLAY_ONE_IN) {
            self.play(host);
        }
        Some(frame)
    }

    fn handle_timeout(&mut self, host: &mut Host, now: Instant) {
        self.next = now + REPLAY_INTERVAL;
        self.play(host);
        if let Some(beacon) = self.beacons.values().choose(&mut host.rng)
            && let Some(victim) = host.any_victim()
        {
            host.inject(victim, &Frame::Beacon(beacon.clone()));
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        (self.frames_seen > 0).then_some(self.next)
    }
}

/// Flips one bit, in a place where the frame still parses, so that only a real check can notice.
pub struct Tamper {
    pub one_in: u32,
}

impl Tactic for Tamper {
    fn rewrite(&mut self, host: &mut Host, _: Instant, _: Connection, mut frame: Frame) -> Option<Frame> {
        let is_cargo =
            matches!(frame, Frame::Offer { .. } | Frame::Flood(_) | Frame::Report { .. } | Frame::Share { .. });
        let is_timed = matches!(frame, Frame::Answer { .. } | Frame::Beacon(_));
        if !(is_cargo || is_timed) || !host.rng.random_ratio(1, self.one_in) {
            return Some(frame);
        }
        match &mut frame {
            Frame::Offer { packet, .. } | Frame::Flood(packet) => {
                host.packets_harmed += 1;
                if packet.body.is_empty() || host.rng.random() {
                    packet.header = flip_within(host, &packet.header);
                } else {
                    packet.body = flip(host, &packet.body);
                }
            }
            Frame::Share { share: Share::Chunk(chunk), .. } if host.rng.random() => {
                chunk.body = flip(host, &chunk.body)
            }
            Frame::Share { share: Share::Chunk(chunk), .. } => chunk.header = flip_within(host, &chunk.header),
            Frame::Share { share: Share::CumulativeAck(cumulative_ack) | Share::Note(cumulative_ack), .. } => {
                *cumulative_ack = flip_within(host, cumulative_ack)
            }
            Frame::Report { report, .. } => *report = flip_within(host, report),
            Frame::Answer { answer, .. } => *answer = flip_within(host, answer),
            Frame::Beacon(beacon) => *beacon = flip_within(host, beacon),
            _ => {}
        }
        Some(frame)
    }
}

fn flip(host: &mut Host, bytes: &[u8]) -> Bytes {
    let (mut bytes, bit) = (bytes.to_vec(), host.rng.random_range(0..bytes.len() * 8));
    bytes[bit / 8] ^= 1 << (bit % 8);
    bytes.into()
}

fn flip_within<T: BorshSerialize + BorshDeserialize + Clone>(host: &mut Host, value: &T) -> T {
    let bytes = scree_base::encode(value);
    (0..FLIPS_MAX).find_map(|_| scree_base::decode(&flip(host, &bytes)).ok()).unwrap_or_else(|| value.clone())
}

/// Spends its rate on one honest neighbour at a time, mostly on what the neighbour cannot refuse.
pub struct Flood {
    bytes_per_s: f64,
    next: Instant,
    /// Who gave it its latest packet. Reports on that one travel all the way to the origin.
    latest: Option<(NodeId, PacketId, Packet)>,
}

impl Flood {
    pub fn new(now: Instant, mbit_s: f64) -> Flood {
        Flood { bytes_per_s: mbit_s * 1e6 / 8.0, next: now, latest: None }
    }

    /// Where connections allow, half are pings and half junk reports, of which a quarter are about a real packet. Returns how many bytes it sent.
    fn send_one(&mut self, host: &mut Host, victim: NodeId) -> usize {
        let hop = Hop {
            downstream: victim,
            waited: Micros(0),
            took: Micros(0),
            is_superseded: false,
            mac: host.rng.random(),
        };
        let junk = |hops| Report { outcome: Outcome::Stalled { is_stuck: true }, hops: vec![hop; hops] };
        let stray = Frame::Report { packet: PacketId(host.rng.random()), report: junk(14) };
        let (takes_reports, takes_pings) = (host.way_for(victim, &stray).is_some(), host.has_dialled(victim));
        let (peer, frame) = match (host.rng.random_range(0..8), &self.latest) {
            (0, Some((upstream, packet, _))) => (*upstream, Frame::Report { packet: *packet, report: junk(1) }),
            (lot, _) if takes_reports && (lot < 4 || !takes_pings) => (victim, stray),
            _ => (victim, Frame::Ping(0)),
        };
        inject_counted(host, peer, &frame)
    }

    /// What the scheduled mode has to answer: a timeout for no packet, a stale beacon, or a packet that it has had.
    fn send_timed(&mut self, host: &mut Host, victim: NodeId, stale: &Signed<Beacon>) -> usize {
        let leads_to_victim = |packet: &&Packet| {
            let stops = packet.header.unverified().timetable().map_or(&[][..], |timetable| &timetable.stops);
            stops.windows(2).any(|hop| [hop[0].node, hop[1].node] == [host.name(), victim])
        };
        let repeat = self.latest.as_ref().map(|(.., packet)| packet).filter(leads_to_victim);
        let junk = Answer::Timeout(vec![host.rng.random(); 25]);
        let junk = Frame::Answer { packet: PacketId(host.rng.random()), answer: junk };
        let frame = match (host.rng.random_range(0..4), repeat) {
            (0, Some(packet)) => host.offer(packet),
            (..2, _) if host.way_for(victim, &junk).is_some() => junk,
            _ => Frame::Beacon(stale.clone()),
        };
        inject_counted(host, victim, &frame)
    }

    /// Either of these ends the connection, and so costs the victim a new handshake too.
    fn provoke(&mut self, host: &mut Host, victim: NodeId) {
        let junk = host.random_bytes(200);
        match &self.latest {
            Some((.., packet)) if host.rng.random() => {
                let mut header = packet.header.unverified().clone();
                (header.course, header.serial) = (Course::Flood(Default::default()), u64::MAX);
                header.payload_bytes = 0;
                let packet = Packet { header: SignedHeader::new(&host.key, header), body: junk };
                host.inject(victim, &Frame::Flood(packet));
            }
            _ => host.inject_bytes(victim, junk),
        }
    }
}

impl Tactic for Flood {
    fn handle_packet(&mut self, host: &mut Host, _: Instant, upstream: NodeId, packet: VerifiedPacket) {
        self.latest = Some((upstream, packet.id(), packet.packet().clone()));
        host.forward(upstream, packet);
    }

    fn handle_timeout(&mut self, host: &mut Host, now: Instant) {
        self.next = now + FLOOD_INTERVAL;
        let honest = host.charter.neighbours.iter().copied().filter(|&peer| !host.gang.is_corrupt(peer));
        if let Some(peer) = honest.choose(&mut host.rng).filter(|&peer| !host.has_dialled(peer)) {
            host.dial(peer);
        }
        let Some(victim) = host.any_victim() else { return };
        let (budget_bytes, mut sent_bytes) = ((self.bytes_per_s * FLOOD_INTERVAL.as_secs_f64()) as usize, 0);
        let forwarder = &host.slide().forwarder;
        let newest = forwarder.newest_beacon(NodeId::SENDER).copied().filter(|_| forwarder.is_exclusive(now));
        // Nobody checks the signature of a beacon that is out of date.
        let stale = newest.map(|newest| Signed::from_parts(Beacon { time_us: 0, ..newest }, host.rng.random()));
        while sent_bytes < budget_bytes.min(FLOOD_BURST_BYTES_MAX) {
            sent_bytes += match &stale {
                Some(stale) => self.send_timed(host, victim, stale),
                None => self.send_one(host, victim),
            };
        }
        if host.rng.random_ratio(1, PROVOKE_ONE_IN) {
            self.provoke(host, victim);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        Some(self.next)
    }
}

/// Returns how many bytes it takes on the link.
fn inject_counted(host: &mut Host, peer: NodeId, frame: &Frame) -> usize {
    host.inject(peer, frame);
    let transmit = frame.encode();
    transmit.head.len() + transmit.body.len() + FRAMING_BYTES
}
