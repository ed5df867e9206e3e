//! Plays a [`Strategy`] in the frames of sliding: offers with a map, reports, and acknowledgements.
//!
//! The origin takes a packet for lost at the relay after the last that it has heard from. So a packet seems to fail on a
//! link if the members before that link pass back nothing but the reports that lead up to it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use scree_base::{Instant, Life, NodeId};
use scree_mesh::Connection;
use scree_mesh::account::Ledger;
use scree_mesh::wire::{Course, Frame, LinkNews, Micros, Note, Outcome, PacketId, VerifiedPacket};

use super::holes::{flatter, instant_link};
use super::impostors::handed_over;
use super::{Tactic, content, unless_damning};
use crate::gang::Flag;
use crate::host::Host;
use crate::strategy::{Fate, Lie, Manner, Strategy, Verdict, View};

/// A flood of this reach goes to every neighbour of most relays.
const FULL_REACH: u16 = 48;
/// As many as a relay passes notes back for.
const VERDICTS_MAX: usize = scree_mesh::limits::CRUMBS_MAX;
/// Many round trips, so that no lane would choose the link.
const FALSE_QUEUE: Duration = Duration::from_millis(300);
/// How often a jammer offers a packet on each exit, beyond the relay's own offer.
const JAM_COPIES: usize = 2;

pub struct Adapter {
    strategy: Strategy,
    manner: Manner,
    /// Those that bear on the packet's notes, with its path.
    verdicts: BTreeMap<PacketId, (Verdict, Vec<NodeId>)>,
    oldest_first: VecDeque<PacketId>,
    /// By when each is due, then by the order of coming.
    held: BTreeMap<(Instant, u64), Held>,
    holds: u64,
    /// The endpoints that have had an answer in good time.
    timed: BTreeSet<NodeId>,
}

enum Held {
    Packet { giver: NodeId, packet: VerifiedPacket, verdict: Verdict },
    Frame { peer: NodeId, frame: Frame },
}

impl Adapter {
    pub fn new(strategy: Strategy) -> Adapter {
        let (verdicts, oldest_first, held, timed) = Default::default();
        Adapter { manner: strategy.manner(), strategy, verdicts, oldest_first, held, holds: 0, timed }
    }

    fn judge(&mut self, host: &Host, packet: &VerifiedPacket) -> Verdict {
        let (me, path) = (host.name(), planned_path(packet, packet.origin));
        let blamable: Vec<_> = path.iter().position(|&node| node == me).map_or(Vec::new(), |here| {
            let last = path.iter().rposition(|&node| host.gang.is_corrupt(node)).unwrap_or(here);
            let forgeable = path[last + 1..].iter().take_while(|&&node| host.gang.has(node, Flag::Stolen));
            (here..last + if self.manner.forges { forgeable.count() } else { 0 }).collect()
        });
        let view = View {
            me,
            packet: packet.id().0,
            content: content(packet),
            bytes: packet.packet().body.len(),
            is_probe: packet.payload_bytes == 0,
            path: &path,
            blamable: &blamable,
            blames_takers: true,
            timing: None,
        };
        let verdict = self.strategy.judge(&host.gang, &view);
        if matches!(verdict.fate, Some(Fate::FailAt(_))) || !verdict.ack_delay.is_zero() {
            self.verdicts.insert(packet.id(), (verdict, path));
            self.oldest_first.push_front(packet.id());
            let excess = self.oldest_first.drain(VERDICTS_MAX.min(self.oldest_first.len())..);
            excess.for_each(|packet| drop(self.verdicts.remove(&packet)));
        }
        verdict
    }

    fn carry_out(&self, host: &mut Host, giver: NodeId, packet: VerifiedPacket, verdict: Verdict) {
        let passes = match verdict.fate {
            None | Some(Fate::Serve) => true,
            Some(Fate::Swallow) => false,
            Some(Fate::FailAt(link)) => self.fail_at(host, giver, &packet, link, verdict.jams),
        };
        if verdict.jams {
            jam(host, &packet);
        }
        if passes {
            host.spared = verdict.fate.map_or(host.spared, |_| Some(packet.id()));
            return host.forward(giver, packet);
        }
        if self.manner.lie == Some(Lie::Flatter) {
            let news = host.exits(&packet).into_iter().map(instant_link).collect();
            host.report(giver, &packet, Outcome::Holding, news);
        }
        host.swallow(giver, packet);
    }

    /// Returns whether this member has to pass the packet on.
    fn fail_at(&self, host: &mut Host, giver: NodeId, packet: &VerifiedPacket, link: usize, jams: bool) -> bool {
        let path = planned_path(packet, packet.origin);
        let Some(here) = path.iter().position(|&node| node == host.name()) else { return false };
        let is_stopped_later = has_member(host, &path[here + 1..]);
        let Some(hops) = path.get(here..link + 2).filter(|_| here <= link) else { return jams && is_stopped_later };
        if is_stopped_later || !self.manner.forges || !hops.iter().all(|&node| host.gang.has(node, Flag::Stolen)) {
            host.packets_harmed += 1;
            return true;
        }
        for hop in hops.windows(2) {
            let [life, giver_life] = [(); 2].map(|()| Life::draw(&mut host.rng));
            let custody = host.gang.key(hop[1]).sign(Ledger::new(hop[1], life).take(hop[0], giver_life, packet.id()));
            let note = host.seal(hop[0], packet.origin, packet.id(), handed_over(custody));
            host.inject(giver, &Frame::Note { packet: packet.id(), note });
        }
        false
    }

    fn delay_of(&mut self, peer: NodeId, frame: &Frame) -> Duration {
        match frame {
            Frame::Note { packet, note: Note::Ack(_) } => {
                self.verdicts.get(packet).map_or(Duration::ZERO, |(verdict, _)| verdict.ack_delay)
            }

            Frame::Pong { .. } | Frame::Custody { .. } if !peer.is_relay() && !self.timed.insert(peer) => {
                self.manner.endpoint_delay
            }
            _ => Duration::ZERO,
        }
    }

    fn hold(&mut self, due: Instant, held: Held) {
        self.holds += 1;
        self.held.insert((due, self.holds), held);
    }
}

impl Tactic for Adapter {
    fn admits(&mut self, host: &mut Host, _: Instant, _: NodeId, frame: &Frame) -> bool {
        match frame {
            Frame::Flood { packet, .. } => {
                let course = &packet.header.unverified().course;
                let is_full = matches!(course, Course::Flood { reach: FULL_REACH.., within } if within.is_empty());
                self.strategy.passes_flood(&host.gang, is_full)
            }
            Frame::Note { packet, note } => match self.verdicts.get(packet) {
                Some((Verdict { fate: Some(Fate::FailAt(link)), .. }, path)) => leads_up_to(note, path, *link),
                _ => true,
            },
            _ => true,
        }
    }

    fn handle_packet(&mut self, host: &mut Host, now: Instant, giver: NodeId, packet: VerifiedPacket) {
        if packet.timetable().is_some() || matches!(&packet.course, Course::Shaped(map) if map.goal.is_relay()) {
            return host.forward(giver, packet);
        }
        let verdict = self.judge(host, &packet);
        if verdict.delay.is_zero() {
            return self.carry_out(host, giver, packet, verdict);
        }
        host.packets_harmed += 1;
        self.hold(now + verdict.delay, Held::Packet { giver, packet, verdict });
    }

    fn rewrite(&mut self, host: &mut Host, now: Instant, to: Connection, frame: Frame) -> Option<Frame> {
        let peer = to.peer;
        let mut frame = lie(host, self.manner.lie, unless_damning(host, frame)?);
        if let (true, Frame::Note { note, .. }) = (self.manner.garbles, &mut frame) {
            garble(host, note);
        }
        match self.delay_of(peer, &frame) {
            Duration::ZERO => return Some(frame),
            Duration::MAX => {}
            delay => self.hold(now + delay, Held::Frame { peer, frame }),
        }
        host.packets_harmed += 1;
        None
    }

    fn handle_timeout(&mut self, host: &mut Host, now: Instant) {
        while let Some(first) = self.held.first_entry().filter(|first| first.key().0 <= now) {
            match first.remove() {
                Held::Packet { giver, packet, verdict } => self.carry_out(host, giver, packet, verdict),
                Held::Frame { peer, frame } => host.inject(peer, &frame),
            }
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.held.first_key_value().map(|(&(due, _), _)| due)
    }
}

/// From `start` on. Each relay's planned exit comes first in the map.
fn planned_path(packet: &VerifiedPacket, start: NodeId) -> Vec<NodeId> {
    let exits = if let Course::Shaped(map) = &packet.course { &map.exits[..] } else { &[] };
    let next = |&node: &NodeId| exits.iter().find(|exit| exit.from == node).map(|exit| exit.to);
    std::iter::successors(Some(start), next).take(exits.len() + 1).collect()
}

fn has_member(host: &Host, nodes: &[NodeId]) -> bool {
    nodes.iter().any(|&node| host.gang.is_corrupt(node))
}

/// Whether it is a report that takes the packet along its path, and no further than over `link`.
fn leads_up_to(note: &Note, path: &[NodeId], link: usize) -> bool {
    let Note::Report(sealed) = note else { return false };
    let Some(hop) = path.windows(2).take(link + 1).find(|hop| hop[0] == sealed.relay) else { return false };
    !matches!(&sealed.report.outcome, Outcome::Passed { custody, .. } if custody.unverified().taker != hop[1])
}

/// Offers it to every honest relay on the map that would bring it back to the gang.
fn jam(host: &mut Host, packet: &VerifiedPacket) {
    let offer = Frame::Offer { giver_life: Life::draw(&mut host.rng), packet: packet.packet().clone() };
    for peer in host.exits(packet) {
        if !host.gang.is_corrupt(peer) && has_member(host, &planned_path(packet, peer)) {
            (0..JAM_COPIES).for_each(|_| host.inject(peer, &offer));
        }
    }
}

fn lie(host: &mut Host, lie: Option<Lie>, frame: Frame) -> Frame {
    let is_slow = match lie {
        None => return frame,
        Some(Lie::Flatter) => return flatter(host, frame),
        Some(Lie::Smear) => None,
        Some(Lie::Inflate) => Some(true),
        Some(Lie::Warp) => Some(host.rng.random()),
    };
    host.retell(frame, |gang, report| {
        let queue = |peer: NodeId| is_slow.unwrap_or(peer.is_relay() && !gang.is_corrupt(peer)).then_some(FALSE_QUEUE);
        for news in &mut report.news {
            let peer = news.peer();
            let slow =
                |queue: Duration| LinkNews::Up { peer, rtt: Micros(0), per_mib: Some(queue.into()), is_full: true };
            *news = queue(peer).map_or(instant_link(peer), slow);
        }
        if let Outcome::Passed { custody, queued } = &mut report.outcome {
            *queued = queue(custody.unverified().taker).unwrap_or_default().into();
        }
    })
}

/// Leaves a gap in the chain of reports, or an acknowledgement that cannot be opened.
fn garble(host: &mut Host, note: &mut Note) {
    match note {
        Note::Report(sealed) if host.rng.random() => sealed.mac = host.rng.random(),
        Note::Ack(ack) if host.rng.random() => *ack = host.random_bytes(ack.len()),
        _ => {}
    }
}
