//! Passes on the newest flood of each endpoint, at a bounded pace.

use std::collections::BTreeMap;
use std::time::Duration;

use scree_base::{Charter, Instant, Life, NodeId, encode};

use super::Links;
use crate::wire::{Course, Frame, VerifiedPacket};
use crate::{Connection, Side};

/// A node with more links than this reaches them in steps, so a dense mesh is not all dialled at once.
const STEP_LINKS_MAX: usize = 48;
const STEP_INTERVAL: Duration = Duration::from_millis(250);
/// How long a flood waits for a link that is being dialled.
const LINGER: Duration = Duration::from_secs(2);
/// Pings and pongs would be two thirds of a flood's frames. Floods of full reach are further apart, so each has them.
const PING_INTERVAL: Duration = Duration::from_millis(1500);
/// A neighbour's call saves a dial. It may be a thief's, or dead, so after this many floods the neighbour is dialled.
const FLOODS_ON_CALLS_MAX: u32 = 3;

#[derive(Debug, Default)]
pub struct Flooder {
    floods: BTreeMap<NodeId, Flood>,
}

#[derive(Debug)]
struct Flood {
    frame: Frame,
    /// A narrow flood does not go back to it. A wide one does, since a thief may have brought it in that name.
    giver: Option<NodeId>,
    peers: Vec<NodeId>,
    links_left: usize,
    /// A newer wide flood goes on from here, so every neighbour gets its turn however often the flood is replaced.
    cursor: usize,
    stepped_at: Instant,
    awaiting_dial: Vec<NodeId>,
}

impl Flooder {
    pub fn spread(
        &mut self,
        now: Instant,
        (charter, links): (&Charter, &mut Links),
        packet: &VerifiedPacket,
        trail: Vec<NodeId>,
        giver: Option<NodeId>,
    ) {
        let Course::Flood { reach, within } = &packet.course else { return };
        let is_within = |peer: &NodeId| within.is_empty() || within.binary_search(peer).is_ok();
        let peers: Vec<_> = charter.neighbours.iter().copied().filter(is_within).collect();
        let is_wide = usize::from(*reach) >= STEP_LINKS_MAX;
        // A narrow flood takes the same links as the last one, or each would wait for thousands of new dials.
        let older = self.floods.get(&packet.origin).filter(|_| is_wide);
        let mut flood = Flood {
            frame: Frame::Flood { trail, packet: packet.packet().clone() },
            giver: giver.filter(|_| !is_wide),
            links_left: peers.len().min((*reach).into()),
            peers,
            cursor: older.map_or_else(|| lot(packet.life, charter.node), |older| older.cursor),
            stepped_at: now,
            awaiting_dial: Vec::new(),
        };
        if let Some(goal) = packet.origin.far_end().filter(|&goal| charter.is_neighbour(goal)) {
            flood.send(now, links, goal);
        }
        flood.step(now, links);
        self.floods.insert(packet.origin, flood);
    }

    /// Where a flood meets itself, both ends dial. The one whose neighbour gets through first spares the handshake.
    pub fn handle_connected(&mut self, now: Instant, links: &mut Links, connection: Connection) {
        let peer = connection.peer;
        for flood in self.floods.values_mut().filter(|flood| now - flood.stepped_at < LINGER) {
            if flood.awaiting_dial.contains(&peer) && (connection.side == Side::Dialled || may_use_call(links, peer)) {
                flood.awaiting_dial.retain(|&awaited| awaited != peer);
                links.send_control(now, connection, &flood.frame);
                if links.entry(peer).withdraw_dial() {
                    links.close(Connection::dialled(peer));
                }
            }
        }
    }

    pub fn handle_timeout(&mut self, now: Instant, links: &mut Links) {
        for flood in self.floods.values_mut().filter(|flood| flood.step_at().is_some_and(|due| due <= now)) {
            flood.step(now, links);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.floods.values().filter_map(Flood::step_at).min()
    }
}

impl Flood {
    fn step_at(&self) -> Option<Instant> {
        (self.links_left > 0).then(|| self.stepped_at + STEP_INTERVAL)
    }

    fn step(&mut self, now: Instant, links: &mut Links) {
        for _ in 0..self.links_left.min(STEP_LINKS_MAX) {
            self.cursor = (self.cursor + 1) % self.peers.len();
            self.links_left -= 1;
            let peer = self.peers[self.cursor];
            if peer.is_relay() && Some(peer) != self.giver {
                self.send(now, links, peer);
            }
        }
        self.stepped_at = now;
    }

    fn send(&mut self, now: Instant, links: &mut Links, peer: NodeId) {
        let calls = links.calls(peer);
        if links.entry(peer).is_connected() {
            links.entry(peer).floods_on_calls = 0;
            links.send_control(now, Connection::dialled(peer), &self.frame);
        } else if !calls.is_empty() && may_use_call(links, peer) {
            return calls.into_iter().for_each(|call| links.send_control(now, call, &self.frame));
        } else {
            self.awaiting_dial.push(peer);
        }
        // The ping finds a connection that is stuck in back-off, so that a later flood gets a new one.
        links.poke_for_flood(now, peer, PING_INTERVAL);
    }
}

/// If so, it counts as used.
fn may_use_call(links: &mut Links, peer: NodeId) -> bool {
    let link = links.entry(peer);
    link.floods_on_calls = link.floods_on_calls.saturating_add(1);
    link.floods_on_calls <= FLOODS_ON_CALLS_MAX
}

/// Where among its neighbours a node begins.
fn lot(life: Life, node: NodeId) -> usize {
    let [high, low, ..] = *blake3::hash(&encode(&(life, node))).as_bytes();
    u16::from_be_bytes([high, low]).into()
}
