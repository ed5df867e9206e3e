//! Attacks that are aimed at this design, each against one thing that its routing relies on.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::{Instant, NodeId};
use scree_mesh::wire::{Frame, LinkNews, Micros, Outcome, VerifiedPacket};

use super::blame::Delay;
use super::holes::{Sinkhole, flatter, instant_link};
use super::{Tactic, unless_damning};
use crate::host::Host;

/// Scouts never come as thickly as this many packets in this time, and a busy lane always does.
const LANE_PACKETS: usize = 10;
const LANE_TIME: Duration = Duration::from_millis(30);
/// Many round trips, so that no lane would choose the link.
const SMEARED_QUEUE: Duration = Duration::from_millis(300);

/// Against copies, which help only if they are lost independently. All copies of a packet show the same hash of their
/// body, so every corrupt relay can pick the same ones without a word to the others.
pub struct Volley {
    pub one_in: u32,
}

impl Tactic for Volley {
    fn handle_packet(&mut self, host: &mut Host, now: Instant, giver: NodeId, packet: VerifiedPacket) {
        let lot = u64::from_le_bytes(*packet.body_hash.first_chunk().expect("a hash has 32 bytes"));
        if lot.is_multiple_of(self.one_in.into()) {
            host.swallow(now, giver, packet);
        } else {
            host.forward(now, giver, packet);
        }
    }

    fn rewrite(&mut self, host: &mut Host, _: Instant, _: NodeId, frame: Frame) -> Option<Frame> {
        Some(flatter(host, frame))
    }
}

/// Against scouts, which vouch for a relay by a few packets. It carries those perfectly, and turns on a lane.
pub struct Turncoat {
    on_lane: Box<dyn Tactic>,
    arrivals: VecDeque<Instant>,
}

impl Turncoat {
    pub fn swallowing() -> Turncoat {
        Turncoat { on_lane: Box::new(Sinkhole), arrivals: VecDeque::new() }
    }

    /// A packet that is late but moving is nobody's fault.
    pub fn dawdling(ms: u64) -> Turncoat {
        Turncoat { on_lane: Box::new(Delay::new(ms, 1)), arrivals: VecDeque::new() }
    }
}

impl Tactic for Turncoat {
    fn handle_packet(&mut self, host: &mut Host, now: Instant, giver: NodeId, packet: VerifiedPacket) {
        self.arrivals.push_front(now);
        self.arrivals.truncate(LANE_PACKETS);
        if self.arrivals.get(LANE_PACKETS - 1).is_some_and(|&earlier| now - earlier < LANE_TIME) {
            self.on_lane.handle_packet(host, now, giver, packet);
        } else {
            host.forward(now, giver, packet);
        }
    }

    fn rewrite(&mut self, host: &mut Host, _: Instant, _: NodeId, frame: Frame) -> Option<Frame> {
        unless_damning(host, frame).map(|frame| flatter(host, frame))
    }

    fn handle_timeout(&mut self, host: &mut Host, now: Instant) {
        self.on_lane.handle_timeout(host, now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.on_lane.poll_timeout()
    }
}

/// Against reports, which are taken on trust. It delivers all, and says that honest neighbours are slow and full.
pub struct Smear;

impl Tactic for Smear {
    fn rewrite(&mut self, host: &mut Host, _: Instant, _: NodeId, frame: Frame) -> Option<Frame> {
        Some(host.retell(frame, |gang, report| {
            let is_victim = |peer: NodeId| peer.is_relay() && !gang.is_corrupt(peer);
            for news in &mut report.news {
                *news = if is_victim(news.peer()) { choked_link(news.peer()) } else { instant_link(news.peer()) };
            }
            if let Outcome::Passed { custody, queued } = &mut report.outcome
                && is_victim(custody.unverified().taker)
            {
                *queued = SMEARED_QUEUE.into();
            }
        }))
    }
}

fn choked_link(peer: NodeId) -> LinkNews {
    LinkNews::Up { peer, rtt: Micros(0), per_mib: Some(SMEARED_QUEUE.into()), is_full: true }
}
