//! What relays and endpoints have in common: links, a bounded buffer, signed custody, and handing packets downhill.

mod chores;
mod custody;
mod flooding;
mod foresight;
mod forwarding;
mod link;
mod links;
mod receiving;
mod replay;
mod reporting;
mod switch;
mod timed;
mod transit;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chores::{Chore, Chores, PROMPT_LINKS};
use custody::{Awaited, Owed};
use forwarding::Held;
use link::Subject;
pub use links::{Links, Rank};
pub use replay::Seen;
pub use reporting::Returned;
use scree_base::{Charter, Incarnation, Instant, NodeId, PublicKeys, RateLimit, SecretKey, Signed, Verified};
use switch::{LONE_TERM, Switch};
use transit::Transits;

use crate::account::{Discard, Ledger, Record};
use crate::flood::{Flooder, News};
use crate::limits::{CHATTER_BYTES, MUTE_TIME};
use crate::scheduled::{Custodian, Forwarder};
use crate::wire::{Frame, KnownSignatures, Misbehavior, ReportKey, VerifiedPacket};
use crate::{Connection, Input, Output, Side};

/// The part of a node that faces its neighbours. Its owner decides what becomes of each [`Arrival`].
pub struct Slide {
    pub charter: Verified<Charter>,
    pub key: SecretKey,
    pub ledger: Ledger,
    pub links: Links,
    pub seen: Seen,
    pub forwarder: Forwarder,
    pub flooder: Flooder,
    /// What neighbours have taken, until the owner resets it.
    pub signed_bytes: usize,
    /// The same for what has gone to a further next hop, after the first had stalled.
    pub repeated_bytes: usize,
    /// Beyond this a packet stays at its stalled next hop. The origin's router then sends its data again, at the line's
    /// pace.
    pub repeated_bytes_max: usize,
    /// Oldest first.
    buffer: VecDeque<Held>,
    transits: Transits,
    /// The packets whose fronts have had their chance.
    foreseen: Seen,
    /// By the neighbours that have brought any.
    forged_fronts: BTreeMap<NodeId, RateLimit<Instant>>,
    known_signatures: KnownSignatures,
    owed: Owed,
    chores: Chores,
    /// By downstream node.
    awaited: BTreeMap<NodeId, Awaited>,
    /// By the other side's exchange key.
    report_keys: BTreeMap<[u8; 32], ReportKey>,
    /// An endpoint's, by [`NodeId::index`]. It needs one for each hop of each report.
    relays_report_keys: Vec<Option<ReportKey>>,
    returned: VecDeque<Returned>,
    /// Only at a member of a group, and at a group's neighbours.
    switch: Option<Switch>,
}

pub enum Arrival {
    /// Verified, and new here. Unless it is a flood it is in the books, and must be held or booked as discarded.
    Packet {
        upstream: Upstream,
        packet: VerifiedPacket,
    },
    Pong {
        peer: NodeId,
        rtt: Duration,
        queue: Option<Duration>,
    },
    /// Only at an endpoint.
    Flooded(News),
}

/// Who brought a packet.
#[derive(Clone, Copy, Debug)]
pub struct Upstream {
    pub call: Connection,
    /// How soon it needs a report.
    pub patience: Duration,
}

impl Slide {
    pub fn new(charter: Verified<Charter>, key: SecretKey, incarnation: Incarnation) -> Slide {
        let term = LONE_TERM.filter(|_| !charter.is_group(charter.node));
        Slide {
            switch: (term.is_none() || is_beside_group(&charter)).then(|| Switch::new(&charter, term, [].into_iter())),
            ledger: Ledger::new(charter.node, incarnation),
            charter,
            key,
            links: Links::default(),
            seen: Seen::default(),
            forwarder: Forwarder::default(),
            flooder: Flooder::default(),
            signed_bytes: 0,
            repeated_bytes: 0,
            repeated_bytes_max: usize::MAX,
            buffer: VecDeque::new(),
            transits: Transits::default(),
            foreseen: Seen::default(),
            forged_fronts: BTreeMap::new(),
            known_signatures: KnownSignatures::default(),
            owed: Owed::default(),
            chores: Chores::default(),
            awaited: BTreeMap::new(),
            report_keys: BTreeMap::new(),
            relays_report_keys: Vec::new(),
            returned: VecDeque::new(),
        }
    }

    /// Keeps the books, the buffer and the links that remain. Returns the charter that it replaces.
    pub fn reload(&mut self, now: Instant, charter: Verified<Charter>, key: SecretKey) -> Verified<Charter> {
        // The new one may lack the keys under which downstream nodes have signed.
        self.settle_custody();
        self.forged_fronts.retain(|&peer, _| charter.is_neighbour(peer));
        self.awaited.retain(|&downstream, _| charter.is_neighbour(downstream));
        let earlier = std::mem::replace(&mut self.charter, charter);
        self.key = key;
        self.report_keys.clear();
        self.relays_report_keys.clear();
        self.known_signatures = KnownSignatures::default();
        self.forwarder.reload(&self.charter);
        self.flooder.reload(now, &self.charter);
        match &mut self.switch {
            Some(switch) => switch.reload(&self.charter),
            None if is_beside_group(&self.charter) => {
                self.switch = Some(Switch::new(&self.charter, LONE_TERM, self.links.connections()));
            }
            None => {}
        }
        self.drain_switch(now);
        for &peer in earlier.links() {
            if !self.charter.is_neighbour(peer) {
                self.links.calls(peer).into_iter().for_each(|call| self.links.close(now, call));
                self.close(now, Connection::dialled(peer));
            }
        }
        earlier
    }

    /// From the latest forwarding graph.
    pub fn is_bulk(&self) -> bool {
        self.links.leeway.is_bulk
    }

    /// In which this node leads. `None` at a follower.
    pub fn term(&self) -> Option<u64> {
        self.switch.as_ref().map_or(LONE_TERM, Switch::term)
    }

    /// For a follower.
    pub fn lead(&mut self, now: Instant, term: u64, incarnation: Incarnation) {
        self.ledger = Ledger::new(self.charter.node, incarnation);
        self.switch.iter_mut().for_each(|switch| switch.set_term(now, Some(term)));
        self.drain_switch(now);
    }

    /// For a new one, which takes over the connections of a `leader` that steps down.
    pub fn follow_after(&mut self, now: Instant, leader: &mut Slide) {
        (self.switch, self.links) = (leader.switch.take(), leader.links.successor());
        self.forwarder.held_bytes_max = leader.forwarder.held_bytes_max;
        self.switch.iter_mut().for_each(|switch| switch.set_term(now, None));
    }

    /// Has a member keep up that link for a while, as a follower would.
    pub fn try_link(&mut self, now: Instant, link: NodeId) {
        if let Some(switch) = self.switch.as_mut().filter(|_| self.charter.is_neighbour(link)) {
            switch.want(now, link);
        }
    }

    /// The links that a follower is to keep up before any others.
    pub fn prefer(&mut self, links: impl Iterator<Item = NodeId>) {
        if let Some(switch) = &mut self.switch {
            switch.prefer(&self.charter, links);
        }
    }

    pub fn handle_input(&mut self, now: Instant, input: Input) -> Option<Arrival> {
        self.handle_late_input(now, now, input)
    }

    /// See [`Machine::handle_late_input`](crate::Machine::handle_late_input).
    pub fn handle_late_input(&mut self, now: Instant, came_at: Instant, input: Input) -> Option<Arrival> {
        if !self.charter.is_neighbour(input.connection().peer) {
            return None;
        }
        let Some(switch) = &mut self.switch else { return self.handle_link_input(now, came_at, input) };
        switch.handle_input(now, input);
        self.drain_switch_as_of(now, came_at)
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        self.switch.iter_mut().for_each(|switch| switch.handle_timeout(now));
        self.drain_switch(now);
        for peer in self.links.handle_timeout(now) {
            self.handle_link_change(now, peer);
        }
        while let Some(packet) = self.transits.poll_due(now) {
            self.handle_deadline(now, packet);
        }
        for (peer, chore) in self.chores.handle_timeout(now, |peer| self.links.is_connected(peer)) {
            self.do_chore(now, peer, chore);
        }
        let mut custodian = Custodian { charter: &self.charter, ledger: &mut self.ledger };
        self.forwarder.handle_timeout(now, &mut custodian);
        self.flooder.handle_timeout(now, &self.charter, |peer| self.forwarder.is_moving(now, peer));
        self.forwarder.lend(&mut custodian, self.flooder.held_bytes());
    }

    /// Shared with the node that has these keys.
    pub fn report_key(&mut self, other: PublicKeys) -> &ReportKey {
        self.report_keys.entry(other.exchange).or_insert_with(|| ReportKey::new(&self.key, &other))
    }

    /// `None` unless the charter has such a relay.
    pub fn relay_report_key(&mut self, relay: NodeId) -> Option<&ReportKey> {
        let (known, index) = (&mut self.relays_report_keys, relay.index());
        if known.get(index).is_none_or(Option::is_none) {
            let keys = self.charter.keys(relay).filter(|_| relay.is_relay())?;
            known.resize(known.len().max(index + 1), None);
            known[index] = Some(ReportKey::new(&self.key, keys));
        }
        known[index].as_ref()
    }

    /// A record has no allowance for packets under way. So those that nobody has signed for yet are booked as
    /// discarded, and travel on. `None` while the scheduled mode has any.
    pub fn sign_record(&mut self) -> Option<Signed<Record>> {
        self.forwarder.is_booked().then(|| {
            for held in self.buffer.iter_mut().filter(|held| held.is_unbooked) {
                held.is_unbooked = false;
                self.ledger.discard(held.packet.id(), Discard::Expired);
            }
            self.settle_custody();
            self.key.sign(self.ledger.record(*self.charter.signer()))
        })
    }

    pub fn poll_output(&mut self, now: Instant) -> Option<Output> {
        loop {
            let Some(switch) = &mut self.switch else { return self.poll_link_output(now) };
            if let Some(output) = switch.poll_output() {
                return Some(output);
            }
            let output = self.poll_link_output(now)?;
            self.switch.as_mut()?.handle_output(now, output);
            self.drain_switch(now);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        [
            self.transits.poll_timeout(),
            self.links.poll_timeout(),
            self.owed.poll_timeout(),
            self.chores.poll_timeout(),
            self.forwarder.poll_timeout(),
            self.flooder.poll_timeout(),
            self.switch.as_ref().and_then(Switch::poll_timeout),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// As routes name it.
    fn node(&self) -> NodeId {
        self.charter.node.end()
    }

    /// `peers` come in a random order. The links of the ends are few, and every path needs them.
    fn tell_all(&mut self, now: Instant, peers: impl IntoIterator<Item = NodeId>, chore: Chore) {
        let mut prompt = 0..PROMPT_LINKS;
        for peer in peers {
            if !self.node().is_relay() || !peer.is_relay() || self.links.is_up(now, peer) && prompt.next().is_some() {
                self.do_chore(now, peer, chore);
            } else {
                self.chores.add(now, peer, chore);
            }
        }
    }

    fn do_chore(&mut self, now: Instant, peer: NodeId, chore: Chore) {
        match chore {
            _ if !self.charter.is_neighbour(peer) => {}
            Chore::Floods => self.pass_floods(now, peer),
            Chore::Beacons => self.forwarder.pass_beacons(now, &self.charter, peer),
        }
    }

    fn drain_switch(&mut self, now: Instant) {
        self.drain_switch_as_of(now, now);
    }

    /// Only the last input can be a frame.
    fn drain_switch_as_of(&mut self, now: Instant, came_at: Instant) -> Option<Arrival> {
        let mut arrival = None;
        while let Some(input) = self.switch.as_mut().and_then(Switch::poll_input) {
            arrival = self.handle_link_input(now, came_at, input);
        }
        arrival
    }

    fn handle_link_input(&mut self, now: Instant, came_at: Instant, input: Input) -> Option<Arrival> {
        let from = input.connection();
        let Input::Frame(_, bytes) = input else {
            match input {
                Input::Busy(_) => self.links.entry(from.peer).busy_at = came_at,
                _ => self.handle_connection(now, from, matches!(input, Input::Connected(_))),
            }
            return None;
        };
        let (allowance, pings) = (self.links.allowance(from)?, bytes.len().div_ceil(CHATTER_BYTES));
        let handled = match Frame::decode(bytes) {
            Err(Misbehavior::UnknownKind) if allowance.chatter.allow(now, pings) => Ok(None),
            decoded => decoded.and_then(|frame| self.handle_frame(now, came_at, from, frame)),
        };
        handled.unwrap_or_else(|_| {
            if from.side == Side::Dialled {
                self.links.entry(from.peer).dial_again_at = now + MUTE_TIME;
            }
            self.close(now, from);
            None
        })
    }

    /// A connection that any layer closes is gone for all.
    fn poll_link_output(&mut self, now: Instant) -> Option<Output> {
        let mut output = match self.links.poll_output() {
            Some(output) => output,
            None => match self
                .forwarder
                .poll_output()
                .or_else(|| self.flooder.poll_output())
                .or_else(|| self.poll_custody(now))?
            {
                Output::Close(connection) => {
                    self.close(now, connection);
                    return self.poll_link_output(now);
                }
                output => output,
            },
        };
        match &mut output {
            Output::Close(connection) => {
                self.forget_custody(*connection);
                self.forwarder.handle_connection(now, *connection, false);
                self.flooder.handle_connection(now, *connection, false);
            }
            Output::Send(to, transmit) => {
                transmit.is_bulk =
                    self.links.leeway.is_bulk && to.side == Side::Dialled || self.forwarder.is_exclusive(now)
            }
            Output::Dial(_) | Output::Keep(_) => {}
        }
        Some(output)
    }

    fn handle_connection(&mut self, now: Instant, connection: Connection, connected: bool) {
        self.forget_custody(connection);
        self.forwarder.handle_connection(now, connection, connected);
        self.flooder.handle_connection(now, connection, connected);
        self.links.set_connected(now, connection, connected);
        if connection.side == Side::Dialled {
            self.handle_link_change(now, connection.peer);
        }
    }

    fn handle_frame(
        &mut self,
        now: Instant,
        came_at: Instant,
        from: Connection,
        frame: Frame,
    ) -> Result<Option<Arrival>, Misbehavior> {
        if frame.is_outward() == Some(from.side == Side::Dialled) {
            return Err(Misbehavior::WrongWay);
        }
        let is_chatter = matches!(frame, Frame::Ping(_) | Frame::Pong(_));
        if is_chatter && !self.links.allowance(from).is_some_and(|allowance| allowance.chatter.allow(now, 1)) {
            return Err(Misbehavior::Chatter);
        }
        let peer = from.peer;
        match frame {
            Frame::Offer { upstream_incarnation, packet, .. } if packet.header.unverified().timetable().is_some() => {
                return self.handle_timed_offer(now, from, upstream_incarnation, packet);
            }
            Frame::Taken { packet, .. } if self.forwarder.handle_confirmed(now, from, packet) => {
                let is_unbooked = self.forwarder.take_unbooked(packet);
                self.await_custody(peer, packet, is_unbooked)?;
            }
            Frame::Answer { packet, answer } => self.handle_timed_answer(now, from, packet, answer)?,
            Frame::Received { packet } if self.forwarder.handle_confirmed(now, from, packet) => {}
            Frame::Beacon(beacon) => self.handle_beacon(now, Some(from), beacon)?,
            Frame::Part(part) => self.flooder.handle_part(now, &self.charter, part)?,
            Frame::Share { round, serial, share } => return self.handle_share(now, from, (round, serial), share),
            Frame::Has { round, serial, has } => {
                self.flooder.handle_answer(now, [self.node(), peer], (round, serial), has);
            }
            Frame::Flood(_) if self.forwarder.is_exclusive(now) => {}

            Frame::Offer { upstream_incarnation, patience, packet } => {
                return self.handle_offer(
                    now,
                    (Upstream { call: from, patience: patience.into() }, upstream_incarnation),
                    packet,
                );
            }
            Frame::Flood(packet) => return self.handle_flood(now, from, packet),
            Frame::Taken { packet, height } => self.handle_taken(came_at, peer, packet, height)?,
            Frame::Custody(custody) => self.handle_custody(peer, custody)?,
            Frame::Received { packet } => {
                if from.side == Side::Dialled && self.links.handle_reply(now, peer, Subject::Packet(packet)).is_some() {
                    self.leave_to(packet, peer);
                }
            }
            Frame::Report { packet, report } => self.handle_report(now, peer, packet, report)?,
            Frame::Ping(number) => _ = self.reply(now, from, &Frame::Pong(number)),
            // This node's charter is older than the neighbour's, and has no group yet.
            Frame::Heartbeat => _ = self.reply(now, from, &Frame::Role { term: LONE_TERM }),
            Frame::Role { .. } => {}
            Frame::Pong(number) => {
                let reply = self.links.handle_reply(came_at, peer, Subject::Ping(number));
                return Ok(reply.map(|reply| Arrival::Pong { peer, rtt: reply.rtt, queue: reply.queue }));
            }
        }
        Ok(None)
    }

    fn close(&mut self, now: Instant, connection: Connection) {
        self.links.close(now, connection);
        if connection.side == Side::Dialled {
            self.handle_link_change(now, connection.peer);
        }
    }

    fn forget_all(&mut self) {
        while let Some(held) = self.buffer.front() {
            self.release(held.packet.id());
        }
        self.transits = Transits::default();
    }
}

fn is_beside_group(charter: &Charter) -> bool {
    charter.links().len() < charter.neighbours.len()
}
