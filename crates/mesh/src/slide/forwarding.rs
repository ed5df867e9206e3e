//! The upstream node's side of a hand-over: a packet slides to the lowest next hop, and to another if that one stalls.

use std::time::Duration;

use itertools::Itertools;
use scree_base::{Instant, NodeId};

use super::link::{Leeway, Subject};
use super::transit::Transit;
use super::{Chore, Rank, Slide, Upstream};
use crate::Connection;
use crate::account::Discard;
use crate::limits::{
    BUFFER_BYTES_MAX, FLOOD_LINKS_MAX, FLOODS_HELD_MAX, LINK_BUFFER_BYTES_MAX, ORIGIN_TRANSITS_MAX, PING_GAP_MIN,
    TRANSITS_MAX, buffer_stretch,
};
use crate::link_tuning::*;
use crate::trace::{self, Decision, NextHopChoice};
use crate::wire::{
    Course, Flood, ForwardingGraph, Frame, Micros, Misbehavior, NextHop, Outcome, PacketId, VerifiedPacket,
};

/// A packet that no neighbour has taken yet.
#[derive(Debug)]
pub(super) struct Held {
    pub packet: VerifiedPacket,
    /// It is in the books as taken, and not yet as passed on or discarded.
    pub is_unbooked: bool,
    /// The next hop that it has been given. A flood has none.
    next_hop: Option<NodeId>,
}

impl Slide {
    /// Takes charge of a packet with a forwarding graph, or of a flood. `upstream` is `None` at the origin.
    pub fn hold(&mut self, now: Instant, packet: VerifiedPacket, upstream: Option<Upstream>) {
        let (id, node) = (packet.id(), self.node());
        scree_base::stamp!("hold {} {} {}", packet.origin, packet.serial, upstream.map_or(node, |it| it.call.peer));
        let patience = packet.forwarding_graph().map_or(FLOOD_LINGER, |forwarding_graph| {
            forwarding_graph.granted(node, upstream.map_or(Duration::MAX, |upstream| upstream.patience))
        });
        let key = node.is_relay().then(|| self.report_key(packet.signer()).clone());
        let mut transit = Transit::new(now, node, &packet, key, now + patience);
        transit.upstreams.extend(upstream.map(|upstream| (upstream.call, now)));
        let count_max = if upstream.is_some() { TRANSITS_MAX } else { ORIGIN_TRANSITS_MAX };
        self.transits.insert(id, transit, count_max).into_iter().for_each(|oldest| self.release(oldest));

        let is_goal = packet
            .forwarding_graph()
            .map_or(!node.is_relay() && upstream.is_some(), |forwarding_graph| forwarding_graph.goal == node);
        let is_unbooked = node.is_relay() && packet.forwarding_graph().is_some();
        if is_goal {
            is_unbooked.then(|| self.ledger.discard(id, Discard::Arrived));
            return self.transits.cancel_deadline(id);
        }
        self.buffer.push_back(Held { packet: packet.clone(), is_unbooked, next_hop: None });
        match &packet.course {
            Course::ForwardingGraph(forwarding_graph) => self.enter_forwarding_graph(now, id, forwarding_graph),
            Course::Flood(flood) => self.spread(now, id, flood),
            Course::Timed(_) => self.release(id),
        }
    }

    /// This node's for a packet that it is taking: that of its lowest next hop that works.
    pub(super) fn height(&self, now: Instant, forwarding_graph: &ForwardingGraph) -> Option<Duration> {
        let lowest = self.lowest_next_hop(now, forwarding_graph, |_| true).map(|(height, _)| height);
        lowest.or((forwarding_graph.goal == self.node()).then_some(Duration::ZERO))
    }

    pub(super) fn handle_taken(
        &mut self,
        came_at: Instant,
        downstream: NodeId,
        packet: PacketId,
        height: Option<Micros>,
    ) -> Result<(), Misbehavior> {
        if self.links.handle_reply(came_at, downstream, Subject::Packet(packet)).is_none() {
            return Ok(());
        }
        let Some(index) = self.find(packet) else { return self.await_custody(downstream, packet, false) };
        let is_unbooked = std::mem::take(&mut self.buffer[index].is_unbooked);
        self.signed_bytes += self.buffer[index].packet.packet().wire_bytes();
        // A packet on a fixed path shows only that path's next link, and not how low the neighbour lies.
        if let Some(forwarding_graph) =
            self.buffer[index].packet.forwarding_graph().filter(|forwarding_graph| forwarding_graph.has_detours())
        {
            let (rtt, height) = (Duration::from(forwarding_graph.rtt), height.map_or(Duration::MAX, Duration::from));
            self.links.entry(downstream).height = (height.min(rtt.mul_f64(ELEVATION_RTTS_MAX)), came_at + rtt / 2);
        }
        self.leave_to(packet, downstream);
        self.await_custody(downstream, packet, is_unbooked)
    }

    pub(super) fn leave_to(&mut self, packet: PacketId, downstream: NodeId) {
        if self.transits.get(packet).is_some_and(|transit| transit.is_with(downstream)) {
            self.release(packet);
        }
    }

    /// The link has gone down, or has a new connection or none.
    pub(super) fn handle_link_change(&mut self, now: Instant, peer: NodeId) {
        let link = self.links.entry(peer);
        let (is_down, is_connected) = (link.is_down(now), link.is_connected);
        for packet in self.buffer.iter().map(|held| held.packet.id()).collect_vec() {
            let Some(transit) = self.transits.get_mut(packet) else { continue };
            let (is_flood, is_with) = (transit.is_flood(), transit.is_with(peer));
            let Some(downstream) = transit.downstreams.iter_mut().find(|downstream| downstream.peer == peer) else {
                continue;
            };
            downstream.is_sent &= is_down && is_connected || is_flood;
            if is_down && !is_flood {
                self.repair(now, packet, peer);
            } else if !is_down && !downstream.is_sent && (is_flood || is_with && !self.links.entry(peer).is_choking()) {
                self.send_on(now, packet, peer);
            }
        }
    }

    pub(super) fn release(&mut self, packet: PacketId) {
        if self.find(packet).and_then(|index| self.buffer.remove(index)).is_some_and(|held| held.is_unbooked) {
            self.ledger.discard(packet, Discard::Expired);
        }
    }

    fn enter_forwarding_graph(&mut self, now: Instant, packet: PacketId, forwarding_graph: &ForwardingGraph) {
        let next_hops =
            forwarding_graph.next_hops_from(self.node()).filter(|next_hop| self.charter.is_neighbour(next_hop.to));
        let next_hops = next_hops.copied().collect_vec();
        let ForwardingGraph { slack, rtt, is_bulk, .. } = *forwarding_graph;
        self.links.leeway = Leeway { slack: slack.into(), path_rtt: rtt.into(), is_bulk, ..self.links.leeway };
        for next_hop in &next_hops {
            self.links.entry(next_hop.to).rtt_guess = Some(next_hop.allowance.into());
            self.links.keep(now, Connection::dialled(next_hop.to));
        }
        let Some(planned) = next_hops.first() else { return self.release(packet) };
        self.slide(now, packet, planned.to);
        // Spare next hops are kept ready, so that their state is known before it is needed.
        let interval = Duration::from(forwarding_graph.rtt).mul_f64(PING_RTTS).max(PING_GAP_MIN);
        next_hops.iter().for_each(|next_hop| self.links.poke(now, next_hop.to, interval));
    }

    fn repair(&mut self, now: Instant, packet: PacketId, downstream: NodeId) {
        if self.transits.get(packet).is_some_and(|transit| transit.is_with(downstream)) {
            self.slide(now, packet, downstream);
        }
    }

    /// Hands a packet to the lowest next hop that works and has not had it. `tried` is the planned one, or the last.
    fn slide(&mut self, now: Instant, packet: PacketId, tried: NodeId) {
        let Some((index, transit)) = self.find(packet).zip(self.transits.get(packet)) else { return };
        let (Some(forwarding_graph), is_first) =
            (self.buffer[index].packet.forwarding_graph(), transit.downstreams.is_empty())
        else {
            return;
        };
        let has_room = is_first || self.repeated_bytes < self.repeated_bytes_max;
        let lowest = self.lowest_next_hop(now, forwarding_graph, |peer| has_room && !transit.has_downstream(peer));
        let (lowest, is_down) = (lowest.map(|(_, next_hop)| next_hop.to), self.links.entry(tried).is_down(now));
        if is_down {
            self.report_own(now, packet, tried, Outcome::Stalled { is_stuck: lowest.is_none() });
        }
        // A link may only seem down, so a packet with no other next hop still takes the planned one.
        let Some(peer) = lowest.or(is_first.then_some(tried)) else { return };
        let next_hop = match () {
            _ if peer == tried => NextHopChoice::Planned,
            _ if is_first && !is_down => NextHopChoice::ByHeight,
            _ => NextHopChoice::Detour,
        };
        trace::note(|| Decision::HandOver { next_hop });
        self.transits.get_mut(packet).into_iter().for_each(|transit| transit.add_downstream(now, peer));
        // With a full buffer the packet is discarded, and the report at its deadline names this next hop.
        self.buffer[index].next_hop = Some(peer);
        self.repeated_bytes += if is_first { 0 } else { self.buffer[index].packet.packet().wire_bytes() };
        if self.has_room(index, peer) { self.send_on(now, packet, peer) } else { self.release(packet) }
    }

    /// A next hop's height is its elevation, the backlog on its link, and the neighbour's own height.
    pub(super) fn lowest_next_hop(
        &self,
        now: Instant,
        forwarding_graph: &ForwardingGraph,
        may: impl Fn(NodeId) -> bool,
    ) -> Option<(Duration, NextHop)> {
        let next_hops = forwarding_graph.next_hops_from(self.node());
        let heights = next_hops
            .filter(|next_hop| may(next_hop.to) && self.charter.is_neighbour(next_hop.to))
            .filter_map(|&next_hop| {
                let level = match self.links.get(next_hop.to) {
                    Some(link) if link.is_down(now) || !link.has_room(link_bytes_max(&next_hop)) => return None,
                    Some(link) => link.level(now, forwarding_graph.slack.into()),
                    None => DIAL_RTTS * Duration::from(next_hop.allowance),
                };
                Some((level + next_hop.elevation.into(), next_hop))
            });
        heights.min_by_key(|&(height, _)| height)
    }

    /// An origin is bounded by its own window, and each of its links by what a connection takes.
    /// A link is charged for what is held for it, or else queued on it.
    fn has_room(&self, index: usize, peer: NodeId) -> bool {
        let (node, packet) = (self.node(), &self.buffer[index].packet);
        let Some(next_hop) =
            packet.forwarding_graph().and_then(|forwarding_graph| forwarding_graph.next_hop(node, peer))
        else {
            return false;
        };
        let has_room = |bytes_max| self.links.get(peer).is_none_or(|link| link.has_room(bytes_max));
        if !node.is_relay() {
            return has_room(self.forwarder.connection_bytes_max());
        }
        let weight = |held: &Held| held.next_hop.map_or(0, |_| held.packet.packet().weight_bytes());
        let held_for = |peer| self.buffer.iter().filter(|held| held.next_hop == Some(peer)).map(weight).sum::<usize>();
        let (mut all, mut own) = (self.buffer.iter().map(weight).sum::<usize>(), held_for(peer));
        for (link, offered) in self.links.offered_bytes() {
            let stranded = offered.saturating_sub(held_for(link));
            (all, own) = (all + stranded, own + if link == peer { stranded } else { 0 });
        }
        let bytes_max = (buffer_stretch(next_hop.allowance.into()) * BUFFER_BYTES_MAX as f32) as usize;
        has_room(link_bytes_max(next_hop)) && all + own / 2 <= bytes_max
    }

    /// If the link has no connection, this is called again when it gets one.
    fn send_on(&mut self, now: Instant, id: PacketId, peer: NodeId) {
        // A neighbour takes no packet until it has heard that the other layers' turn is over.
        if self.chores.take(peer, Chore::Beacons) {
            self.do_chore(now, peer, Chore::Beacons);
        }
        let node = self.node();
        let Some((index, transit)) = self.find(id).zip(self.transits.get_mut(id)) else { return };
        let (link, packet) = (self.links.entry(peer), &self.buffer[index].packet);
        let Some(downstream) =
            transit.downstreams.iter_mut().find(|downstream| downstream.peer == peer && link.is_connected)
        else {
            return self.links.poke(now, peer, Duration::MAX);
        };
        (downstream.since, downstream.is_sent) = (now, true);
        let Some(next_hop) =
            packet.forwarding_graph().and_then(|forwarding_graph| forwarding_graph.next_hop(node, peer))
        else {
            self.links.send_control(
                now,
                Connection::dialled(peer),
                &Frame::Flood(packet.packet().clone()),
                Rank::First,
            );
            // The ping finds a connection that is stuck in back-off, so that a later flood gets a new one.
            return self.links.poke(now, peer, FLOOD_LINGER);
        };
        let rtt = link.rtt(now).unwrap_or(Duration::MAX);
        link.ask(now, Subject::Packet(id), packet.packet().weight_bytes());
        let crossing = rtt.saturating_add(self.links.leeway.slack).max(next_hop.allowance.into());
        let (upstream_incarnation, patience) =
            (self.ledger.incarnation(), (transit.due_at - now).saturating_sub(crossing).into());
        let offer = Frame::Offer { upstream_incarnation, patience, packet: packet.packet().clone() };
        self.links.send(Connection::dialled(peer), &offer);
    }

    /// It goes back to its upstream node too. That may have had it from a corrupt relay, which will keep the report to
    /// itself.
    fn spread(&mut self, now: Instant, packet: PacketId, flood: &Flood) {
        let Some(origin) = self.find(packet).map(|index| self.buffer[index].packet.origin.end()) else { return };
        let stale =
            self.buffer.iter().rev().filter(|held| held.packet.forwarding_graph().is_none()).nth(FLOODS_HELD_MAX);
        stale.map(|held| held.packet.id()).into_iter().for_each(|stale| self.release(stale));
        let (node, mut peers) = (self.node(), self.charter.links().to_vec());
        peers.retain(|&peer| peer != origin && flood.may_cross(node, peer));
        let lot = |peer: NodeId| blake3::hash(&scree_base::encode(&(packet, node, peer))).as_bytes()[0];
        peers.sort_by_cached_key(|&peer| (peer.is_relay(), lot(peer)));
        let is_ready = |peer: &NodeId| !peer.is_relay() || self.links.get(*peer).is_some_and(|link| link.is_known());
        let (ready, others): (Vec<_>, Vec<_>) = peers.into_iter().partition(is_ready);
        let dials = if node.is_relay() { flood.dials.into() } else { FLOOD_LINKS_MAX };
        let peers = ready.into_iter().take(FLOOD_LINKS_MAX).chain(others.into_iter().take(dials)).collect_vec();
        if let Some(transit) = self.transits.get_mut(packet) {
            peers.iter().for_each(|&peer| transit.add_downstream(now, peer));
        }
        self.tell_all(now, peers, Chore::Floods);
    }

    /// Those that this neighbour has yet to get.
    pub(super) fn pass_floods(&mut self, now: Instant, peer: NodeId) {
        let is_due = |it: &Transit| it.is_flood() && it.downstreams.iter().any(|it| it.peer == peer && !it.is_sent);
        let due =
            self.buffer.iter().map(|held| held.packet.id()).filter(|&id| self.transits.get(id).is_some_and(is_due));
        due.collect_vec().into_iter().for_each(|packet| self.send_on(now, packet, peer));
    }

    pub(super) fn find(&self, packet: PacketId) -> Option<usize> {
        self.buffer.iter().position(|held| held.packet.id() == packet)
    }
}

fn link_bytes_max(next_hop: &NextHop) -> usize {
    (buffer_stretch(next_hop.allowance.into()) * LINK_BUFFER_BYTES_MAX as f32) as usize
}
