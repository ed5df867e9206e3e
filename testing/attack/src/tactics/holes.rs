//! Attacks that stop or starve whatever comes their way.

use std::time::Duration;

use scree_base::{Instant, NodeId};
use scree_mesh::Connection;
use scree_mesh::wire::{Frame, Micros, Outcome, Packet, Report, VerifiedPacket};

use super::Tactic;
use crate::host::Host;
use crate::visit::blame_next_link;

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
        !matches!(frame, Frame::Flood(_))
    }

    fn handle_packet(&mut self, host: &mut Host, _: Instant, upstream: NodeId, packet: VerifiedPacket) {
        host.swallow(upstream, packet);
    }
}

/// A blackhole that claims the lowest height, and blames each loss on its next link. It passes on floods that bear no
/// payload: a height draws no packet to a link that no report has crossed.
pub struct Sinkhole;

impl Tactic for Sinkhole {
    fn admits(&mut self, _: &mut Host, _: Instant, _: NodeId, frame: &Frame) -> bool {
        !matches!(frame, Frame::Flood(packet) if bears_payload(packet))
    }

    fn handle_packet(&mut self, host: &mut Host, _: Instant, upstream: NodeId, packet: VerifiedPacket) {
        blame_next_link(host, upstream, &packet);
        host.swallow(upstream, packet);
    }

    fn rewrite(&mut self, host: &mut Host, _: Instant, to: Connection, frame: Frame) -> Option<Frame> {
        flatter(host, to.peer, frame)
    }
}

/// Claims the lowest height, and books what exceeds its rate as lost on its next link. Since it signs at once, the link
/// to it never looks slow.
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
    fn handle_packet(&mut self, host: &mut Host, now: Instant, upstream: NodeId, packet: VerifiedPacket) {
        if host.is_audit(&packet) || host.spared == Some(packet.id()) || self.takes(now, packet.packet()) {
            return host.forward(upstream, packet);
        }
        blame_next_link(host, upstream, &packet);
        host.swallow(upstream, packet);
    }

    fn rewrite(&mut self, host: &mut Host, _: Instant, to: Connection, frame: Frame) -> Option<Frame> {
        flatter(host, to.peer, frame)
    }
}

/// It signs for packets and answers pings, since nobody would hand it data otherwise.
pub struct Censor;

impl Tactic for Censor {
    fn handle_packet(&mut self, host: &mut Host, _: Instant, upstream: NodeId, packet: VerifiedPacket) {
        if bears_payload(packet.packet()) {
            host.forward(upstream, packet);
        } else {
            host.swallow(upstream, packet);
        }
    }

    fn rewrite(&mut self, _: &mut Host, _: Instant, _: Connection, frame: Frame) -> Option<Frame> {
        match &frame {
            Frame::Report { .. } | Frame::Answer { .. } | Frame::Beacon(_) | Frame::Flood(_) => None,
            _ => Some(frame),
        }
    }
}

fn bears_payload(packet: &Packet) -> bool {
    packet.header.unverified().payload_bytes > 0
}

/// Makes the relay look lowest and keeps quiet about its outages. It leaves honest downstream nodes no time for
/// repairs.
pub fn flatter(host: &mut Host, peer: NodeId, mut frame: Frame) -> Option<Frame> {
    match &mut frame {
        Frame::Taken { height, .. } => *height = Some(Micros(0)),
        Frame::Offer { patience, .. } if !host.gang.is_corrupt(peer) => *patience = Micros(0),
        Frame::Report { report: Report { outcome: Outcome::Stalled { .. }, .. }, .. } => return None,
        _ => {}
    }
    Some(frame)
}
