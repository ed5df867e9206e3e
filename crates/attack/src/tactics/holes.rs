//! Attacks that stop or starve whatever comes their way.

use std::time::Duration;

use scree_base::{Instant, NodeId};
use scree_mesh::Connection;
use scree_mesh::limits::LINK_BUFFER_BYTES_MAX;
use scree_mesh::wire::{Frame, Level, LinkNews, Micros, Outcome, Packet, Refusal, VerifiedPacket};

use super::Tactic;
use crate::host::Host;
use crate::visit::blame_next_link;

/// What an empty relay advertises.
pub const LOWEST: Level = Level { backlog: 0, room_bytes: LINK_BUFFER_BYTES_MAX as u32 };

/// Keeps its connections open, so that nobody can tell it from a link that is down.
pub struct Silent;

impl Tactic for Silent {
    fn admits(&mut self, host: &mut Host, _: Instant, _: NodeId, frame: &Frame) -> bool {
        host.packets_harmed += u64::from(matches!(frame, Frame::Offer { .. }));
        false
    }

    fn rewrite(&mut self, _: &mut Host, _: Instant, _: Connection, _: Frame) -> Option<Frame> {
        None
    }
}

/// Says nothing of what it swallows, so that the origin has to wait. Its books balance, so nothing can be proved.
pub struct Blackhole;

impl Tactic for Blackhole {
    fn admits(&mut self, _: &mut Host, _: Instant, _: NodeId, frame: &Frame) -> bool {
        !matches!(frame, Frame::Flood { .. })
    }

    fn handle_packet(&mut self, host: &mut Host, _: Instant, giver: NodeId, packet: VerifiedPacket) {
        host.swallow(giver, packet);
    }
}

/// Claims an empty buffer and instant links. It also passes on floods that bear no payload: their trails show the
/// endpoints the way, and this one leads here. Under a timetable it keeps its own link free of strikes.
pub struct Sinkhole;

impl Tactic for Sinkhole {
    fn admits(&mut self, _: &mut Host, _: Instant, _: NodeId, frame: &Frame) -> bool {
        !matches!(frame, Frame::Flood { packet, .. } if bears_payload(packet))
    }

    fn handle_packet(&mut self, host: &mut Host, _: Instant, giver: NodeId, packet: VerifiedPacket) {
        let news: Vec<_> = host.exits(&packet).into_iter().map(instant_link).collect();
        if packet.timetable().is_some() {
            blame_next_link(host, &packet);
        } else if !news.is_empty() {
            host.report(giver, &packet, Outcome::Holding, news);
        }
        host.swallow(giver, packet);
    }

    fn rewrite(&mut self, _: &mut Host, _: Instant, _: Connection, frame: Frame) -> Option<Frame> {
        Some(at_lowest_level(frame))
    }
}

/// Turns away what exceeds its rate, and a moment later claims to be empty again. Since it answers at once, its
/// links never look slow. A packet with a timetable cannot be turned away, so it is lost on the next link.
pub struct Throttle {
    bytes_per_s: f64,
    busy_until: Instant,
}

impl Throttle {
    pub fn new(mbit_s: f64) -> Throttle {
        Throttle { bytes_per_s: mbit_s * 1e6 / 8.0, busy_until: Instant::START }
    }

    fn takes(&mut self, now: Instant, packet: &Packet) -> bool {
        let has_room = self.busy_until <= now;
        if has_room {
            let busy = Duration::try_from_secs_f64(packet.body.len() as f64 / self.bytes_per_s);
            self.busy_until = now + busy.unwrap_or(Duration::MAX);
        }
        has_room
    }
}

impl Tactic for Throttle {
    fn admits(&mut self, host: &mut Host, now: Instant, peer: NodeId, frame: &Frame) -> bool {
        let Frame::Offer { packet, .. } = frame else { return true };
        if packet.header.unverified().timetable().is_some() || self.takes(now, packet) {
            return true;
        }
        let refusal = Frame::Refusal { packet: packet.header.unverified().id(), reason: Refusal::Full, level: LOWEST };
        let call = host.latest_call(peer);
        host.slide().links.send(call, &refusal);
        host.packets_harmed += 1;
        false
    }

    fn handle_packet(&mut self, host: &mut Host, now: Instant, giver: NodeId, packet: VerifiedPacket) {
        if packet.timetable().is_none() || host.spared == Some(packet.id()) || self.takes(now, packet.packet()) {
            return host.forward(giver, packet);
        }
        blame_next_link(host, &packet);
        host.swallow(giver, packet);
    }

    fn rewrite(&mut self, host: &mut Host, _: Instant, _: Connection, frame: Frame) -> Option<Frame> {
        Some(flatter(host, frame))
    }
}

/// It signs for packets and answers pings, since nobody would hand it data otherwise.
pub struct Censor;

impl Tactic for Censor {
    fn handle_packet(&mut self, host: &mut Host, _: Instant, giver: NodeId, packet: VerifiedPacket) {
        if bears_payload(packet.packet()) {
            host.forward(giver, packet);
        } else {
            host.swallow(giver, packet);
        }
    }

    fn rewrite(&mut self, _: &mut Host, _: Instant, _: Connection, frame: Frame) -> Option<Frame> {
        match &frame {
            Frame::Note { .. } | Frame::Answer { .. } | Frame::Beacon(_) => None,
            Frame::Flood { packet, .. } if !bears_payload(packet) => None,
            _ => Some(frame),
        }
    }
}

fn bears_payload(packet: &Packet) -> bool {
    packet.header.unverified().payload_bytes > 0
}

/// Makes the relay look empty, and its links instant.
pub fn flatter(host: &mut Host, frame: Frame) -> Frame {
    host.retell(at_lowest_level(frame), |_, report| {
        report.news.iter_mut().for_each(|news| *news = instant_link(news.peer()));
        if let Outcome::Passed { queued, .. } = &mut report.outcome {
            *queued = Micros(0);
        }
    })
}

pub fn instant_link(peer: NodeId) -> LinkNews {
    LinkNews::Up { peer, rtt: Micros(0), per_mib: Some(Micros(0)), is_full: false }
}

fn at_lowest_level(mut frame: Frame) -> Frame {
    if let Frame::Custody { level, .. } | Frame::Refusal { level, .. } | Frame::Pong { level } = &mut frame {
        *level = LOWEST;
    }
    frame
}
