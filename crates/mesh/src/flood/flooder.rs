//! Holds the rounds that the beacons name, and feeds them to the neighbours. Every node has one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use itertools::Itertools;
use scree_base::{Charter, Instant, NodeId, Signed, Verified};

use super::feed::Feed;
use super::rota::{Merit, Rota, hub};
use super::store::{Held, Store};
use super::successor::Successor;
use super::tuning::{REDIAL_INTERVAL, ROUND_LEASE, TICK};
use crate::limits::{DELIVERY_BYTES_MAX, KEEP_TIME};
use crate::scheduled::ClockName;
use crate::wire::label::sealer;
use crate::wire::{Beacon, Chunk, CumulativeAck, Extent, Frame, Misbehavior, Part, RoundId, Share, verify_endpoint};
use crate::{Connection, Output, Side};

#[derive(Debug, Default)]
pub struct Flooder {
    /// One for each [`ClockName`] that has had a round.
    lanes: Vec<Lane>,
    /// The neighbours that any of their rounds is for.
    reached: Vec<NodeId>,
    dialled: BTreeSet<NodeId>,
    rota: Rota,
    /// `None` outside a round.
    tick_at: Option<Instant>,
    dial_at: Instant,
    keep_at: Instant,
    outputs: VecDeque<Output>,
}

/// What has come for an endpoint.
#[derive(Debug)]
pub enum News {
    /// The next of the far end's round.
    Chunk(Chunk),
    /// A later one, in that round.
    Note(CumulativeAck),
    /// A higher one, for this node's own round.
    CumulativeAck(CumulativeAck),
}

#[derive(Debug)]
struct Lane {
    beacon: Verified<Beacon>,
    heard_at: Instant,
    /// The latest, which may be of an earlier round.
    part: Option<Signed<Part>>,
    store: Option<Store>,
    feeds: BTreeMap<NodeId, Feed>,
    successor: Successor,
}

impl Flooder {
    /// `beacon` is the newest of its clock. It begins, renews or ends a round.
    pub fn handle_beacon(&mut self, now: Instant, charter: &Charter, beacon: &Verified<Beacon>) {
        let is_its = |lane: &&mut Lane| ClockName::of(charter, &lane.beacon) == ClockName::of(charter, beacon);
        match self.lanes.iter_mut().find(is_its) {
            Some(lane) if *lane.beacon == **beacon => return,
            Some(lane) => (lane.beacon, lane.heard_at) = (beacon.clone(), now),
            None if beacon.round().is_none() => return,
            None => {
                let (part, store, feeds, successor) = Default::default();
                self.lanes.push(Lane { beacon: beacon.clone(), heard_at: now, part, store, feeds, successor })
            }
        }
        self.follow_beacons(now, charter);
    }

    /// Only the first of a round costs a signature check.
    pub fn handle_part(&mut self, now: Instant, charter: &Charter, part: Signed<Part>) -> Result<(), Misbehavior> {
        let Some(lane) = self.lanes.iter_mut().find(|lane| lane.lacks_part(part.unverified().round)) else {
            return Ok(());
        };
        verify_endpoint(charter, lane.beacon.origin, part.clone()).ok_or(Misbehavior::ForgedBeacon)?;
        lane.part = Some(part);
        (self.tick_at, self.dial_at, self.keep_at) = (None, now, now);
        self.follow_beacons(now, charter);
        Ok(())
    }

    /// Whether this node is in the round, and does not know the part that it keeps to.
    pub fn lacks_part(&self, round: RoundId) -> bool {
        self.lanes.iter().any(|lane| lane.lacks_part(round))
    }

    /// What is held may be under a retired key, and neighbours would take it for a forgery. They bring the rest again,
    /// and an origin begins a new round.
    pub fn reload(&mut self, now: Instant, charter: &Charter) {
        self.lanes.retain(|lane| verify_endpoint(charter, lane.beacon.origin, lane.beacon.signed().clone()).is_some());
        self.lanes = self.lanes.drain(..).unique_by(|lane| ClockName::of(charter, &lane.beacon)).collect();
        for lane in &mut self.lanes {
            lane.feeds.retain(|&peer, _| charter.is_neighbour(peer));
            lane.part.take_if(|part| verify_endpoint(charter, lane.beacon.origin, part.clone()).is_none());
            lane.hold(now, None);
        }
        self.follow_beacons(now, charter);
    }

    pub fn handle_connection(&mut self, now: Instant, connection: Connection, is_open: bool) {
        self.outputs.retain(|output| !output.ends_with(connection));
        if connection.side == Side::Dialled {
            _ = if is_open { self.dialled.insert(connection.peer) } else { self.dialled.remove(&connection.peer) };
            let feeds = self.lanes.iter_mut().filter_map(|lane| lane.feeds.get_mut(&connection.peer));
            feeds.for_each(|feed| feed.reconnect(now));
        }
    }

    /// `None` unless this node is in the round.
    pub fn extent(&self, round: RoundId) -> Option<Extent> {
        self.store(round).map(Store::extent)
    }

    /// The member that floods it, if this node is in the round.
    pub fn signer(&self, round: RoundId) -> Option<NodeId> {
        self.lanes.iter().find(|lane| lane.round() == Some(round)).map(|lane| lane.beacon.origin)
    }

    /// Of the latest note in that round, or 0.
    pub fn note_number(&self, round: RoundId) -> u64 {
        self.store(round).map_or(0, Store::note_number)
    }

    pub fn held_bytes(&self) -> usize {
        self.lanes.iter().filter_map(|lane| lane.store.as_ref()).map(Store::bytes).sum()
    }

    /// Whether the neighbour has answered on its present connection that it is in a round.
    pub fn is_feeding(&self, peer: NodeId) -> bool {
        self.lanes.iter().any(|lane| lane.feeds.get(&peer).is_some_and(Feed::is_joined))
    }

    /// Takes what is new from anybody. Nothing else costs a signature check. `upstream` is this node for its own.
    pub fn handle_share(
        &mut self,
        now: Instant,
        charter: &Charter,
        (upstream, round): (NodeId, RoundId),
        share: Share,
    ) -> Result<Option<News>, Misbehavior> {
        let Some(lane) = self.lanes.iter_mut().find(|lane| lane.round() == Some(round)) else { return Ok(None) };
        let (store, is_own) = (lane.store.as_mut().expect("it has a round"), upstream == charter.node.end());
        let news = match share {
            Share::CumulativeAck(item) if item.unverified().number > store.extent().cumulative_ack => {
                if !is_own {
                    let signer = round.origin.far_end().and_then(|end| sealer(charter, end, &item.unverified().sealed));
                    check_cumulative_ack(charter, round, signer, &item)?;
                }
                let news = (round.origin == charter.node.end()).then(|| News::CumulativeAck(item.unverified().clone()));
                store.raise(Held { item, upstream });
                lane.successor.handle_cumulative_ack(now, upstream);
                self.rota.handle_merit(upstream, Merit::BroughtCumulativeAck);
                news
            }
            Share::Chunk(item) if store.wants(&item) => {
                if !is_own {
                    check_chunk(charter, round, lane.beacon.origin, &item)?;
                }
                let news = (round.origin.far_end() == Some(charter.node.end())).then(|| News::Chunk(item.clone()));
                store.push(Held { item, upstream });
                self.rota.handle_merit(upstream, Merit::BroughtChunk);
                news
            }
            Share::Note(item) if item.unverified().number > store.note_number() => {
                if !is_own {
                    check_cumulative_ack(charter, round, Some(lane.beacon.origin), &item)?;
                }
                let note = store.note.insert(item).unverified();
                (round.origin.far_end() == Some(charter.node.end())).then(|| News::Note(note.clone()))
            }
            _ => return Ok(None),
        };
        for &peer in self.dialled.iter().filter(|&&peer| self.rota.serves(hub(charter, &self.reached), peer)) {
            lane.write(now, [charter.node.end(), peer], &mut self.outputs);
        }
        Ok(news)
    }

    pub fn handle_answer(
        &mut self,
        now: Instant,
        [node, peer]: [NodeId; 2],
        (round, serial): (RoundId, u64),
        has: Option<Extent>,
    ) {
        if let Some(lane) = self.lanes.iter_mut().find(|lane| lane.round() == Some(round))
            && let Some(feed) = lane.feeds.get_mut(&peer)
        {
            if feed.handle_answer(now, serial, has) {
                self.rota.handle_merit(peer, Merit::TookChunk);
            }
            lane.write(now, [node, peer], &mut self.outputs);
        }
    }

    /// A connection is kept while it `is_moving` with the last turn's packets, behind which a feed has to wait.
    pub fn handle_timeout(&mut self, now: Instant, charter: &Charter, is_moving: impl Fn(NodeId) -> bool) {
        if self.tick_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        self.follow_beacons(now, charter);
        self.tick_at = self.tick_at.map(|_| now + TICK);
        let (dials, keeps) = (now >= self.dial_at, now >= self.keep_at);
        self.dial_at = if dials { now + REDIAL_INTERVAL } else { self.dial_at };
        self.keep_at = if keeps { now + KEEP_TIME / 3 } else { self.keep_at };
        if self.tick_at.is_none() {
            return;
        }
        self.outputs
            .extend(self.rota.turn(now, hub(charter, &self.reached), &self.dialled).into_iter().map(Output::Dial));
        for &peer in self.reached.iter().filter(|&&peer| self.rota.serves(hub(charter, &self.reached), peer)) {
            let connection = Connection::dialled(peer);
            let is_stuck = |lane: &Lane| lane.feeds.get(&peer).is_some_and(|feed| feed.is_stuck(now));
            self.outputs.extend(keeps.then_some(Output::Keep(connection)));
            if !self.dialled.contains(&peer) {
                self.outputs.extend(dials.then_some(Output::Dial(peer)));
            } else if self.lanes.iter().any(is_stuck) && !is_moving(peer) {
                self.outputs.push_back(Output::Close(connection));
            } else {
                self.lanes.iter_mut().for_each(|lane| lane.write(now, [charter.node.end(), peer], &mut self.outputs));
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.tick_at
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn store(&self, round: RoundId) -> Option<&Store> {
        self.lanes.iter().filter_map(|lane| lane.store.as_ref()).find(|store| store.round == round)
    }

    fn follow_beacons(&mut self, now: Instant, charter: &Charter) {
        for lane in &mut self.lanes {
            let round = lane.beacon.round().filter(|_| now < lane.heard_at + ROUND_LEASE);
            if round != lane.round() {
                lane.hold(now, round);
                self.tick_at = None;
            }
        }
        self.reached.clear();
        self.reached.extend(charter.links().iter().filter(|&&peer| self.lanes.iter().any(|lane| lane.reaches(peer))));
        let is_in_round = self.lanes.iter().any(|lane| lane.store.is_some());
        self.tick_at = is_in_round.then(|| self.tick_at.unwrap_or(now));
    }
}

impl Lane {
    fn round(&self) -> Option<RoundId> {
        self.store.as_ref().map(|store| store.round)
    }

    fn part(&self) -> Option<&Signed<Part>> {
        self.part.as_ref().filter(|part| Some(part.unverified().round) == self.round())
    }

    fn lacks_part(&self, round: RoundId) -> bool {
        self.round() == Some(round) && self.beacon.is_confined() && self.part().is_none()
    }

    /// To withhold the part widens nothing. An end is fed without it, since a relay of an earlier version passes none on.
    fn reaches(&self, peer: NodeId) -> bool {
        let is_named = |part: &Signed<Part>| part.unverified().relays.binary_search(&peer).is_ok();
        self.store.is_some() && (!self.beacon.is_confined() || !peer.is_relay() || self.part().is_some_and(is_named))
    }

    fn hold(&mut self, now: Instant, round: Option<RoundId>) {
        (self.store, self.successor) = (round.map(Store::new), Successor::default());
        self.feeds.values_mut().for_each(|feed| feed.restart(now));
    }

    fn write(&mut self, now: Instant, [node, peer]: [NodeId; 2], outputs: &mut VecDeque<Output>) {
        let Some(store) = self.store.as_ref().filter(|_| self.reaches(peer)) else { return };
        let part = self.part.as_ref().filter(|part| part.unverified().round == store.round);
        let (feed, to) = (self.feeds.entry(peer).or_default(), Connection::dialled(peer));
        if feed.needs_beacon(now) {
            outputs.push_back(Output::Send(to, Frame::Beacon(self.beacon.signed().clone()).encode()));
        }
        if let Some(part) = part.filter(|_| feed.is_new() || feed.needs_beacon(now)) {
            outputs.push_back(Output::Send(to, Frame::Part(part.clone()).encode()));
        }
        let is_onward = peer != store.round.origin && Some(node) != store.round.origin.far_end();
        let is_pruned = store.round.is_pruned() && peer.is_relay();
        let chunks_max = is_onward.then(|| if is_pruned { self.successor.chunks_max(now, peer) } else { u64::MAX });
        while let Some(transmit) = feed.poll_transmit(now, store, peer, chunks_max) {
            outputs.push_back(Output::Send(to, transmit));
        }
    }
}

fn check_cumulative_ack(
    charter: &Charter,
    round: RoundId,
    signer: Option<NodeId>,
    cumulative_ack: &Signed<CumulativeAck>,
) -> Result<(), Misbehavior> {
    let is_sound =
        cumulative_ack.unverified().round == round && cumulative_ack.unverified().sealed.len() <= DELIVERY_BYTES_MAX;
    let verified =
        signer.filter(|_| is_sound).and_then(|signer| verify_endpoint(charter, signer, cumulative_ack.clone()));
    verified.map(drop).ok_or(Misbehavior::ForgedDelivery)
}

fn check_chunk(charter: &Charter, round: RoundId, signer: NodeId, chunk: &Chunk) -> Result<(), Misbehavior> {
    let header = Some(chunk.header.clone()).filter(|header| header.unverified().round == round);
    let header = header.and_then(|it| verify_endpoint(charter, signer, it)).ok_or(Misbehavior::ForgedPacket)?;
    if blake3::hash(&chunk.body) == header.body_hash { Ok(()) } else { Err(Misbehavior::AlteredBody) }
}
