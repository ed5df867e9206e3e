//! Attacks that carry the traffic, and add damaged, stale or useless frames to it.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use scree_base::{Instant, NodeId};
use scree_faults::FRAMING_BYTES;
use scree_mesh::wire::{Course, Frame, Note, Packet, PacketId, VerifiedPacket};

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

/// Keeps a tape of what it sent, with frames old enough to be from earlier lives of the endpoints.
pub struct Replay {
    recent: Vec<(NodeId, Frame)>,
    ancient: Vec<(NodeId, Frame)>,
    frames_seen: usize,
    next: Instant,
}

impl Replay {
    pub fn new(now: Instant) -> Replay {
        Replay { recent: Vec::new(), ancient: Vec::new(), frames_seen: 0, next: now }
    }

    fn play(&mut self, host: &mut Host) {
        let tape = if host.rng.random() { &self.recent } else { &self.ancient };
        let Some((peer, frame)) = tape.choose(&mut host.rng) else { return };
        // An offer to any other neighbour would be off its map, and cost the connection.
        let stray = if matches!(frame, Frame::Offer { .. }) || host.rng.random() { None } else { host.any_victim() };
        host.inject(stray.unwrap_or(*peer), frame);
    }
}

impl Tactic for Replay {
    fn rewrite(&mut self, host: &mut Host, _: Instant, peer: NodeId, frame: Frame) -> Option<Frame> {
        // The first tape is a ring, and the second a uniform sample of all frames so far.
        let places = [self.frames_seen % TAPE_FRAMES_MAX, host.rng.random_range(0..=self.frames_seen)];
        for (tape, place) in [&mut self.recent, &mut self.ancient].into_iter().zip(places) {
            if tape.len() < TAPE_FRAMES_MAX {
                tape.push((peer, frame.clone()));
            } else if let Some(slot) = tape.get_mut(place) {
                *slot = (peer, frame.clone());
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
    fn rewrite(&mut self, host: &mut Host, _: Instant, _: NodeId, mut frame: Frame) -> Option<Frame> {
        let is_cargo = matches!(frame, Frame::Offer { .. } | Frame::Flood { .. } | Frame::Note { .. });
        if !is_cargo || !host.rng.random_ratio(1, self.one_in) {
            return Some(frame);
        }
        match &mut frame {
            Frame::Offer { packet, .. } | Frame::Flood { packet, .. } => {
                host.packets_harmed += 1;
                if packet.body.is_empty() || host.rng.random() {
                    packet.header = flip_within(host, &packet.header);
                } else {
                    packet.body = flip(host, &packet.body);
                }
            }
            Frame::Note { note, .. } => *note = flip_within(host, note),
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
    /// Who gave it its latest packet. Notes about that one travel all the way to the origin.
    latest: Option<(NodeId, PacketId, Packet)>,
}

impl Flood {
    pub fn new(now: Instant, mbit_s: f64) -> Flood {
        Flood { bytes_per_s: mbit_s * 1e6 / 8.0, next: now, latest: None }
    }

    /// Where connections allow, half are pings and half junk notes, of which a quarter are about a real packet. Returns how many bytes it sent.
    fn send_one(&mut self, host: &mut Host, victim: NodeId) -> usize {
        let junk = Note::Ack(host.random_bytes(400));
        let stray = Frame::Note { packet: PacketId(host.rng.random()), note: junk.clone() };
        let (takes_notes, takes_pings) = (host.way_for(victim, &stray).is_some(), host.has_dialled(victim));
        let (peer, frame) = match (host.rng.random_range(0..8), &self.latest) {
            (0, Some((giver, packet, _))) => (*giver, Frame::Note { packet: *packet, note: junk }),
            (lot, _) if takes_notes && (lot < 4 || !takes_pings) => (victim, stray),
            _ => (victim, Frame::Ping),
        };
        host.inject(peer, &frame);
        frame.encode().head.len() + FRAMING_BYTES
    }

    /// Either of these ends the connection, and so costs the victim a new handshake too.
    fn provoke(&mut self, host: &mut Host, victim: NodeId) {
        let junk = host.random_bytes(200);
        match &self.latest {
            Some((.., packet)) if host.rng.random() => {
                let mut header = packet.header.unverified().clone();
                (header.course, header.serial) = (Course::Flood { reach: u16::MAX, within: Vec::new() }, u64::MAX);
                header.payload_bytes = 0;
                let packet = Packet { header: host.key.sign(header), body: junk };
                host.inject(victim, &Frame::Flood { trail: Vec::new(), packet });
            }
            _ => host.inject_bytes(victim, junk),
        }
    }
}

impl Tactic for Flood {
    fn handle_packet(&mut self, host: &mut Host, _: Instant, giver: NodeId, packet: VerifiedPacket) {
        self.latest = Some((giver, packet.id(), packet.packet().clone()));
        host.forward(giver, packet);
    }

    fn handle_timeout(&mut self, host: &mut Host, now: Instant) {
        self.next = now + FLOOD_INTERVAL;
        let honest = host.charter.neighbours.iter().copied().filter(|&peer| !host.gang.is_corrupt(peer));
        if let Some(peer) = honest.choose(&mut host.rng).filter(|&peer| !host.has_dialled(peer)) {
            host.dial(peer);
        }
        let Some(victim) = host.any_victim() else { return };
        let (budget_bytes, mut sent_bytes) = ((self.bytes_per_s * FLOOD_INTERVAL.as_secs_f64()) as usize, 0);
        while sent_bytes < budget_bytes.min(FLOOD_BURST_BYTES_MAX) {
            sent_bytes += self.send_one(host, victim);
        }
        if host.rng.random_ratio(1, PROVOKE_ONE_IN) {
            self.provoke(host, victim);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        Some(self.next)
    }
}
