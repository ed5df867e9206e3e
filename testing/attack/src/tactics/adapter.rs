//! Plays a [`Strategy`] in the fast router's frames: offers with a forwarding graph, heights, and nested reports.
//!
//! The origin blames the link after the last relay whose MAC is on a timeout. So a packet travels to the first member
//! that has the keys up to the chosen link, which writes that timeout, or to the member at the link's far end, which is
//! silent.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use scree_base::{Incarnation, Instant, NodeId};
use scree_mesh::Connection;
use scree_mesh::limits::{ACK_BYTES_MAX, ACKS_PER_PACKET_MAX, TRANSITS_MAX};
use scree_mesh::router::tuning::LINK_RTT_MAX;
use scree_mesh::wire::{Course, ForwardingGraph, Frame, Hop, Micros, Outcome, PacketId, Report, VerifiedPacket};

use super::holes::flatter;
use super::{Tactic, content, unless_damning};
use crate::gang::hash;
use crate::host::Host;
use crate::strategy::{Fate, HOARD_PERIOD, Lie, Manner, Strategy, Verdict, View, until_next};
use crate::visit::{blamable, planned_path};

/// Many round trips, so that no plan would choose the link.
const FALSE_QUEUE: Duration = Duration::from_secs(10);
/// How often a jammer offers a packet on each next hop, beyond the relay's own offer.
const JAM_COPIES: usize = 2;
/// Of its time, a member that lags leaves this share unused. A report that came late would blame its own link.
const SPARE_SHARE: f64 = 0.1;

pub struct Adapter {
    strategy: Strategy,
    manner: Manner,
    /// How long the acknowledgement of each recent packet is held, and the latest that a report on it is in time.
    ack_delays: BTreeMap<PacketId, (Duration, Instant)>,
    oldest_first: VecDeque<PacketId>,
    /// By when each is due, then by the order of coming.
    held: BTreeMap<(Instant, u64), Held>,
    holds: u64,
    /// The endpoints that have had an answer in good time.
    timed: BTreeSet<NodeId>,
}

struct Held {
    upstream: NodeId,
    packet: VerifiedPacket,
    verdict: Verdict,
    taken: (Instant, Duration),
}

impl Adapter {
    pub fn new(strategy: Strategy) -> Adapter {
        let (ack_delays, oldest_first, held, timed) = Default::default();
        Adapter { manner: strategy.manner(), strategy, ack_delays, oldest_first, held, holds: 0, timed }
    }

    fn judge(&mut self, host: &Host, packet: &VerifiedPacket) -> Verdict {
        let (me, path) = (host.name(), planned_path(packet, packet.origin));
        let here = path.iter().position(|&node| node == me);
        let view = View {
            me,
            packet: packet.id().0,
            content: content(packet),
            bytes: packet.packet().body.len(),
            is_probe: packet.payload_bytes == 0,
            has_detours: packet.forwarding_graph().is_some_and(ForwardingGraph::has_detours),
            path: &path,
            blamable: &here.map_or(Vec::new(), |here| blamable(host, self.manner.forges, &path, here)),
            blames_downstreams: true,
            timing: None,
        };
        let verdict = self.strategy.judge(&host.gang, &view);
        if !verdict.ack_delay.is_zero() || self.manner.lags || self.manner.lie == Some(Lie::Slander) {
            let latest = host.taken.0 + (host.deadline(packet) - host.taken.0).mul_f64(1.0 - SPARE_SHARE);
            self.ack_delays.insert(packet.id(), (verdict.ack_delay, latest));
            self.oldest_first.push_front(packet.id());
            let excess = self.oldest_first.drain(TRANSITS_MAX.min(self.oldest_first.len())..);
            excess.for_each(|packet| _ = self.ack_delays.remove(&packet));
        }
        verdict
    }

    fn carry_out(&self, host: &mut Host, upstream: NodeId, packet: VerifiedPacket, verdict: Verdict) {
        let passes = match verdict.fate {
            None | Some(Fate::Serve) => true,
            Some(Fate::Swallow) => false,
            Some(Fate::FailAt(link)) => self.fail_at(host, upstream, &packet, link, verdict.jams),
        };
        if verdict.jams {
            jam(host, &packet, Duration::ZERO, JAM_COPIES);
        }
        if self.manner.hoards && !passes {
            jam(host, &packet, until_next(host.gang.now(), HOARD_PERIOD), 1);
        }
        if passes {
            host.spared = verdict.fate.map_or(host.spared, |_| Some(packet.id()));
            return host.forward(upstream, packet);
        }
        host.swallow(upstream, packet);
    }

    /// Returns whether this member has to pass the packet on. A member on a detour blames its own next link.
    fn fail_at(&self, host: &mut Host, upstream: NodeId, packet: &VerifiedPacket, link: usize, jams: bool) -> bool {
        let (path, onward) = (planned_path(packet, packet.origin), planned_path(packet, host.name()));
        let links = path.iter().position(|&node| node == host.name()).map_or(1, |here| (link + 1).saturating_sub(here));
        let can_speak = onward.iter().take(links).all(|&node| host.has_key(self.manner.forges, node));
        if !can_speak {
            host.packets_harmed += 1;
            return true;
        }
        if self.manner.falters || self.manner.perjures {
            // Silence would count against the member itself.
            self.tell_of_detour(host, upstream, packet, &onward[..=links.max(1)]);
        } else if links > 0 {
            if self.manner.hints {
                host.accuse(upstream, packet, &onward[..=links], Outcome::Stalled { is_stuck: false });
            }
            // An outage costs the gang less, a plain loss costs the downstream node more, and a slow link is given more
            // time.
            let slow = self.manner.lags.then_some(Micros(LINK_RTT_MAX as u32 * 1000));
            let rtt = slow.or_else(|| host.rng.random::<bool>().then_some(Micros(0)));
            host.accuse(upstream, packet, &onward[..=links], Outcome::Timeout { rtt, custody: Vec::new() });
        }
        jams && has_member(host, &onward[1..])
    }

    /// Puts the loss beside the last link of `way`, where the origin has the fewest packets to check the story by.
    fn tell_of_detour(&self, host: &mut Host, upstream: NodeId, packet: &VerifiedPacket, way: &[NodeId]) {
        let (&[.., speaker, planned], Some(graph)) = (way, packet.forwarding_graph()) else { return };
        let is_honest = |node: NodeId| node.is_relay() && !host.gang.is_corrupt(node);
        let next_hops = graph.next_hops_from(speaker).map(|it| it.to);
        let downstream = scene(next_hops, is_honest, self.manner.perjures, packet.id()).unwrap_or(planned);
        let way = [&way[..way.len() - 1], &[downstream]].concat();
        let mut report = Report::new(Outcome::Timeout { rtt: Some(Outcome::DOWN_SINCE_TAKEN), custody: Vec::new() });
        if self.manner.perjures && (is_honest(downstream) || !self.manner.falters) {
            let (waited, took) = (Micros(0), Micros(0));
            report.hops.push(Hop { downstream: graph.goal, waited, took, is_superseded: false, mac: [0; 16] });
        } else if self.manner.hints {
            host.accuse(upstream, packet, &way, Outcome::Stalled { is_stuck: false });
        }
        host.relate(upstream, packet, &way, report);
    }

    fn delay_of(&mut self, host: &mut Host, now: Instant, peer: NodeId, frame: &mut Frame) -> Duration {
        match frame {
            Frame::Report { .. } if !self.strategy.passes_reports(&host.gang) => Duration::MAX,
            Frame::Report { packet, report } => {
                let (ack_delay, latest) = self.ack_delays.get(packet).copied().unwrap_or((Duration::ZERO, now));
                let lag = if self.manner.lags { latest - now } else { Duration::ZERO };
                match report.outcome {
                    Outcome::Delivered { .. } if self.manner.lie == Some(Lie::Slander) => {
                        slander(host, peer, *packet, report, latest - now).max(ack_delay)
                    }
                    Outcome::Delivered { .. } => lag.max(ack_delay),
                    _ => lag,
                }
            }
            Frame::Pong(_) | Frame::Taken { .. } | Frame::Custody(_)
                if !peer.is_relay() && !self.timed.insert(peer) =>
            {
                self.manner.endpoint_delay
            }
            _ => Duration::ZERO,
        }
    }
}

impl Tactic for Adapter {
    fn admits(&mut self, host: &mut Host, _: Instant, _: NodeId, frame: &Frame) -> bool {
        let Frame::Flood(packet) = frame else { return true };
        let is_full =
            matches!(&packet.header.unverified().course, Course::Flood(flood) if flood.barred_nodes.is_empty());
        let is_load = self.manner.hoards && packet.header.unverified().payload_bytes > 0;
        !is_load && self.strategy.passes_flood(&host.gang, is_full)
    }

    fn handle_packet(&mut self, host: &mut Host, now: Instant, upstream: NodeId, packet: VerifiedPacket) {
        if packet.forwarding_graph().is_none_or(|ForwardingGraph { goal, .. }| goal.is_relay()) {
            return host.forward(upstream, packet);
        }
        let verdict = self.judge(host, &packet);
        if verdict.delay.is_zero() {
            return self.carry_out(host, upstream, packet, verdict);
        }
        (host.packets_harmed, self.holds) = (host.packets_harmed + 1, self.holds + 1);
        self.held.insert((now + verdict.delay, self.holds), Held { upstream, packet, verdict, taken: host.taken });
    }

    fn rewrite(&mut self, host: &mut Host, now: Instant, to: Connection, frame: Frame) -> Option<Frame> {
        let mut frame = lie(host, self.manner.lie, to.peer, unless_damning(host, frame)?)?;
        if self.manner.garbles {
            frame = garble(host, to.peer, frame);
        }
        if self.manner.echoes && !host.gang.is_corrupt(to.peer) {
            echo(host, now, to, frame.clone());
        }
        match self.delay_of(host, now, to.peer, &mut frame) {
            Duration::ZERO => return Some(frame),
            Duration::MAX => {}
            delay => host.send_at(now + delay, to, frame),
        }
        host.packets_harmed += 1;
        None
    }

    fn handle_timeout(&mut self, host: &mut Host, now: Instant) {
        while let Some(first) = self.held.first_entry().filter(|first| first.key().0 <= now) {
            let Held { upstream, packet, verdict, taken } = first.remove();
            host.taken = taken;
            self.carry_out(host, upstream, packet, verdict);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.held.first_key_value().map(|(&(due, _), _)| due)
    }
}

/// The next hop that a story is about, of those of which the first is planned. One that `frames` needs an honest one.
fn scene(
    next_hops: impl Iterator<Item = NodeId>,
    is_honest: impl Fn(NodeId) -> bool,
    frames: bool,
    packet: PacketId,
) -> Option<NodeId> {
    let worth = |&(rank, node): &(usize, NodeId)| {
        (frames && is_honest(node), rank > 0, is_honest(node), hash((node, packet.0)))
    };
    next_hops.enumerate().max_by_key(worth).map(|(_, node)| node)
}

fn has_member(host: &Host, nodes: &[NodeId]) -> bool {
    nodes.iter().any(|&node| host.gang.is_corrupt(node))
}

/// Offers it to every honest relay of the forwarding graph that would bring it back to the gang.
fn jam(host: &mut Host, packet: &VerifiedPacket, delay: Duration, copies: usize) {
    let (upstream_incarnation, patience) = (Incarnation::draw(&mut host.rng), Micros(u32::MAX));
    let offer = Frame::Offer { upstream_incarnation, patience, packet: packet.packet().clone() };
    for peer in host.next_hops(packet) {
        if !host.gang.is_corrupt(peer) && has_member(host, &planned_path(packet, peer)) {
            if !host.has_dialled(peer) {
                host.dial(peer);
            }
            (0..copies).for_each(|_| host.send_at(host.taken.0 + delay, Connection::dialled(peer), offer.clone()));
        }
    }
}

/// No relay can tell an acknowledgement from junk, if the proof is right.
fn echo(host: &mut Host, now: Instant, to: Connection, mut frame: Frame) {
    if let Frame::Report { report: Report { outcome: Outcome::Delivered { ack, .. }, .. }, .. } = &mut frame {
        *ack = vec![0; ACK_BYTES_MAX].into();
        let due = now + until_next(host.gang.now(), HOARD_PERIOD);
        (1..ACKS_PER_PACKET_MAX).for_each(|_| host.send_at(due, to, frame.clone()));
    }
}

/// Shows `delay` on the furthest link that the member can speak for and that ends outside the gang, if it can between two
/// honest nodes. Returns how long the report is to be held. One member does it for all.
fn slander(host: &mut Host, upstream: NodeId, packet: PacketId, report: &mut Report, delay: Duration) -> Duration {
    let (gang, me) = (&host.gang, host.name());
    let nodes: Vec<_> = [me].into_iter().chain(report.hops.iter().rev().map(|hop| hop.downstream)).collect();
    let links = nodes.windows(2).take_while(|link| host.has_key(true, link[0])).zip(1..);
    let outward = links.filter(|(link, _)| !gang.is_corrupt(link[1]));
    let best = outward.map(|(link, hops)| (!gang.is_corrupt(link[0]), hops)).max();
    let is_first = || gang.agree(("slander", packet.0), || me.index() as u64) == me.index() as u64;
    let Some((_, hops)) = best.filter(|_| is_first()) else { return Duration::ZERO };
    host.stretch(upstream, packet, report, hops, delay);
    delay
}

fn lie(host: &mut Host, lie: Option<Lie>, peer: NodeId, mut frame: Frame) -> Option<Frame> {
    let is_slow = match lie {
        None | Some(Lie::Slander) => return Some(frame),
        Some(Lie::Flatter) => return flatter(host, peer, frame),
        Some(Lie::Smear) => None,
        Some(Lie::Inflate) => Some(true),
        Some(Lie::Warp) => Some(host.rng.random()),
    };
    if let (Frame::Taken { height, .. }, None) = (&mut frame, is_slow) {
        *height = height.filter(|_| host.gang.is_corrupt(peer));
    }
    Some(host.retell(peer, frame, |gang, _, hop| {
        let time = |true_time: Micros| match is_slow {
            Some(true) => (FALSE_QUEUE + true_time.into()).into(),
            Some(false) => Micros(0),
            None if hop.downstream.is_relay() && !gang.is_corrupt(hop.downstream) => {
                Micros(true_time.0.saturating_mul(2))
            }
            None => true_time,
        };
        (hop.waited, hop.took) = (time(hop.waited), time(hop.took));
    }))
}

/// Cuts the hops short, names a downstream node that was none, or leaves an acknowledgement that cannot be opened.
fn garble(host: &mut Host, peer: NodeId, frame: Frame) -> Frame {
    let (lot, junk) = (host.rng.random_range(0..6), host.random_bytes(120));
    host.retell(peer, frame, |_, inside, hop| match (lot, &mut inside.outcome) {
        (0, _) => inside.hops.clear(),
        (1, _) => hop.downstream = peer,
        (2, Outcome::Delivered { ack, .. }) => *ack = junk,
        _ => {}
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_story_is_about_a_detour_unless_only_the_plan_has_a_relay_to_frame() {
        let [planned, honest, member] = [0, 1, 2].map(NodeId::relay);
        let of =
            |next_hops: &[NodeId], frames| scene(next_hops.iter().copied(), |it| it != member, frames, PacketId(1));
        assert_eq!([false, true].map(|frames| of(&[planned, honest, member], frames)), [Some(honest); 2]);
        assert_eq!([false, true].map(|frames| of(&[planned, member], frames)), [Some(member), Some(planned)]);
    }
}
