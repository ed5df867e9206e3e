//! One packet in a node's custody, and the rule by which it slides.

use std::time::Duration;

use scree_base::{Charter, Instant, NodeId};

use super::link::JITTER;
use super::{Links, STANDBY_PING_INTERVAL};
use crate::Connection;
use crate::account::Discard;
use crate::limits::HOLD_TIME_MAX;
use crate::trace::ExitChoice;
use crate::wire::{Course, LinkNews, VerifiedPacket};

/// What one waiting packet adds to a height: about the time between two packets at full rate.
const PACKET_HEIGHT: Duration = Duration::from_millis(1);
/// How far a relay on shaped ground stands above its lowest live exit, so that jitter does not stop a packet.
const SLOPE: Duration = JITTER;

#[derive(Debug)]
pub struct Held {
    pub packet: VerifiedPacket,
    /// `None` at the origin.
    pub giver: Option<Connection>,
    pub exits: Vec<Way>,
    taken_at: Instant,
    /// Since when it has been waiting for room rather than for a link to exist.
    pub queued_since: Instant,
    patience: Duration,
    slope: Duration,
    /// When to tell the origin that it is held up. `None` once told.
    pub report_at: Option<Instant>,
}

#[derive(Debug)]
pub struct Way {
    pub peer: NodeId,
    elevation: Duration,
    pub state: WayState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WayState {
    Open,
    /// Sent on the present connection, and not answered yet.
    Offered,
    Refused,
}

impl Held {
    pub fn new(now: Instant, charter: &Charter, packet: VerifiedPacket, giver: Option<Connection>) -> Held {
        let back = giver.map(|giver| giver.peer);
        let way = |peer, elevation| Way { peer, elevation, state: WayState::Open };
        let (exits, patience, slope) = match &packet.course {
            Course::Shaped(map) => {
                let mine = map.exits.iter().filter(|exit| exit.from == charter.node && Some(exit.to) != back);
                let real = mine.filter(|exit| charter.is_neighbour(exit.to));
                let exits = real.map(|exit| way(exit.to, exit.elevation.into())).collect();
                (exits, HOLD_TIME_MAX.min(map.patience.into()), SLOPE)
            }
            Course::Flat { barred } => {
                let open = charter.neighbours.iter().filter(|&peer| *peer != packet.origin && !barred.contains(peer));
                let exits = open.map(|&peer| way(peer, tie_break(now, &packet, peer, back))).collect();
                (exits, HOLD_TIME_MAX, Duration::ZERO)
            }
            Course::Flood { .. } | Course::Timed(_) => (Vec::new(), Duration::ZERO, Duration::ZERO),
        };
        Held { packet, giver, exits, taken_at: now, queued_since: now, patience, slope, report_at: None }
    }

    /// Gets every exit ready, and sets the time by which the lowest should have signed.
    pub fn prepare(&mut self, now: Instant, links: &mut Links) {
        if let Course::Shaped(map) = &self.packet.course {
            self.exits.iter().for_each(|way| links.entry(way.peer).guess_rtt(map.link_rtt.into()));
            self.exits.iter().for_each(|way| links.keep(now, Connection::dialled(way.peer)));
            let lowest = self.exits.iter().min_by_key(|way| way.elevation);
            self.report_at = lowest.map(|way| now + 2 * links.entry(way.peer).idle_time(self.bytes()) + JITTER);
        }
        self.exits.iter().for_each(|way| links.poke(now, way.peer, STANDBY_PING_INTERVAL));
    }

    pub fn bytes(&self) -> usize {
        self.packet.packet().body.len()
    }

    pub fn weight_bytes(&self) -> usize {
        self.packet.packet().weight_bytes()
    }

    /// False while it is on its way over a link that still answers.
    pub fn is_waiting(&self, links: &Links) -> bool {
        !self.exits.iter().any(|way| way.state == WayState::Offered && is_live(links, way.peer))
    }

    /// The lowest neighbour that has room and is lower than this node.
    ///
    /// A height is elevation, plus backlog, plus time spent waiting. This node's elevation follows its lowest live
    /// exit, so a dead link raises it at once. A slow link raises it bit by bit, until the packet spills over a higher
    /// exit.
    pub fn lower_exit(&self, now: Instant, links: &Links, backlog: u32) -> Option<NodeId> {
        let live = || self.exits.iter().filter(|way| way.state == WayState::Open && is_live(links, way.peer));
        let elevation = live().map(|way| way.elevation).min()? + self.slope;
        let own_height = elevation + PACKET_HEIGHT * backlog + (now - self.queued_since);
        let heights = live().filter_map(|way| {
            let link = links.get(way.peer).filter(|link| link.has_room(now, self.weight_bytes()))?;
            Some((way.elevation + PACKET_HEIGHT * link.backlog() + link.lag(now), way.peer))
        });
        heights.min_by_key(|&(height, _)| height).filter(|&(height, _)| height < own_height).map(|(_, peer)| peer)
    }

    /// Why `peer`, which [`Held::lower_exit`] has just chosen, comes first.
    pub fn choice(&self, links: &Links, peer: NodeId) -> ExitChoice {
        let elevation = self.exits.iter().find(|way| way.peer == peer).map(|way| way.elevation);
        let lower = self.exits.iter().filter(|way| Some(way.elevation) < elevation);
        match lower.map(|way| way.state == WayState::Open && is_live(links, way.peer)).max() {
            None => ExitChoice::Planned,
            Some(false) => ExitChoice::Detour,
            Some(true) => ExitChoice::ByHeight,
        }
    }

    /// Whether an exit could take it without a link coming back first.
    pub fn has_live_exit(&self, links: &Links) -> bool {
        self.exits.iter().any(|way| way.state == WayState::Open && is_live(links, way.peer))
    }

    /// Whether a link that it was offered on has gone quiet.
    pub fn is_stranded(&self, links: &Links) -> bool {
        self.exits.iter().any(|way| way.state == WayState::Offered && !is_live(links, way.peer))
    }

    /// Changes the state of the exit to `peer`, if it is in state `from`.
    pub fn mark(&mut self, peer: NodeId, from: WayState, to: WayState) {
        self.exits.iter_mut().filter(|way| way.peer == peer && way.state == from).for_each(|way| way.state = to);
    }

    pub fn expires_at(&self, waiting: bool) -> Instant {
        self.taken_at + if waiting { self.patience } else { HOLD_TIME_MAX }
    }

    pub fn discard_reason(&self, now: Instant, waiting: bool) -> Option<Discard> {
        if self.exits.iter().all(|way| way.state == WayState::Refused) {
            return Some(Discard::Refused);
        }
        (self.expires_at(waiting) <= now).then_some(Discard::Expired)
    }

    /// An exit that has had the packet before is left out, since it is neither down nor slow.
    pub fn news(&self, now: Instant, links: &Links) -> Vec<LinkNews> {
        self.exits
            .iter()
            .filter(|way| way.state != WayState::Refused)
            .filter_map(|way| links.get(way.peer)?.news(now, way.peer))
            .collect()
    }
}

/// An elevation too small to outweigh any backlog. Among equals a packet goes to the far end, or else to a neighbour
/// picked by lot, and back the way it came only as a last resort. Any fixed order would send it round in circles.
fn tie_break(now: Instant, packet: &VerifiedPacket, peer: NodeId, giver: Option<NodeId>) -> Duration {
    let lot = blake3::hash(&scree_base::encode(&(packet.id(), peer, now.since_start().as_nanos()))).as_bytes()[0];
    Duration::from_nanos(match peer {
        _ if !peer.is_relay() => 0,
        _ if Some(peer) == giver => 257,
        _ => 1 + u64::from(lot),
    })
}

fn is_live(links: &Links, peer: NodeId) -> bool {
    links.get(peer).is_none_or(|link| !link.is_down())
}
