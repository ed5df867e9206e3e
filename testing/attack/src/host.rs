//! A captured relay, and the moves that tactics are made of.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use scree_base::{Charter, Instant, NodeId, SecretKey, Verified};
use scree_mesh::account::Discard;
use scree_mesh::slide::Slide;
use scree_mesh::wire::{Frame, Header, Hop, Micros, Outcome, Packet, PacketId, Report, ReportKey, VerifiedPacket};
use scree_mesh::{Connection, Input, Machine, Output, Relay, Transmit};

use crate::gang::{Flag, Gang};

pub struct Host {
    pub relay: Relay,
    pub charter: Verified<Charter>,
    pub key: SecretKey,
    pub gang: Gang,
    pub rng: ChaCha8Rng,
    pub packets_harmed: u64,
    /// Of the latest packet taken, and so most likely of the next report.
    pub origin: NodeId,
    /// When that came, and how soon its upstream node needs a report.
    pub taken: (Instant, Duration),
    /// A packet that one kind has chosen to serve, so that those which are joined after it do not pick it.
    pub spared: Option<PacketId>,
    /// With their upstream nodes. They go to the next tactic, and from the last to the relay.
    pub forwarded: Vec<(NodeId, VerifiedPacket)>,
    connected: BTreeSet<Connection>,
    /// Sent after what the relay itself has to say.
    injected: VecDeque<Output>,
    /// By when each is due, then by the order of coming.
    scheduled: BTreeMap<(Instant, u64), (Connection, Frame)>,
    scheduled_count: u64,
    /// The relay's answers that wait behind those which it sent while it was honest.
    unconfirmed: Vec<(Connection, PacketId)>,
    /// By the relay that speaks and the endpoint that listens.
    report_keys: BTreeMap<(NodeId, NodeId), ReportKey>,
}

impl Host {
    pub fn new(charter: Verified<Charter>, key: SecretKey, seed: [u8; 32], gang: Gang) -> Host {
        let mut rng = ChaCha8Rng::from_seed(seed);
        Host {
            relay: Relay::new(charter.clone(), key.clone(), rng.random()),
            charter,
            key,
            gang,
            rng,
            packets_harmed: 0,
            origin: NodeId::SENDER,
            taken: Default::default(),
            spared: None,
            forwarded: Vec::new(),
            connected: BTreeSet::new(),
            injected: VecDeque::new(),
            scheduled: BTreeMap::new(),
            scheduled_count: 0,
            unconfirmed: Vec::new(),
            report_keys: BTreeMap::new(),
        }
    }

    pub fn name(&self) -> NodeId {
        self.charter.node
    }

    pub fn slide(&mut self) -> &mut Slide {
        self.relay.slide_mut()
    }

    /// A new incarnation with empty books, which the neighbours are not told of.
    pub fn restart(&mut self, now: Instant) {
        self.relay = Relay::new(self.charter.clone(), self.key.clone(), self.rng.random());
        self.injected.clear();
        self.scheduled.clear();
        self.connected.iter().for_each(|&open| self.relay.handle_input(now, Input::Connected(open)));
    }

    /// Leaves the packet unharmed.
    pub fn forward(&mut self, upstream: NodeId, packet: VerifiedPacket) {
        self.forwarded.push((upstream, packet));
    }

    /// Whether the packet asks for this relay's record, rather than passing through.
    pub fn is_audit(&self, header: &Header) -> bool {
        header.forwarding_graph().is_some_and(|forwarding_graph| forwarding_graph.goal == self.name())
    }

    /// Decides whether a packet is one of the `one_in` that come to harm. An audit never is.
    pub fn picks(&mut self, packet: &VerifiedPacket, one_in: u32) -> bool {
        let picked = !self.is_audit(packet) && self.spared != Some(packet.id()) && self.rng.random_ratio(1, one_in);
        self.packets_harmed += u64::from(picked);
        picked
    }

    /// Keeps the books in balance for a packet that goes no further.
    pub fn write_off(&mut self, packet: &VerifiedPacket, reason: Discard) {
        self.slide().ledger.discard(packet.id(), reason);
    }

    /// Harms every packet but an audit, and keeps the books in balance.
    pub fn swallow(&mut self, upstream: NodeId, packet: VerifiedPacket) {
        if self.picks(&packet, 1) {
            self.write_off(&packet, Discard::Expired);
        } else {
            self.forward(upstream, packet);
        }
    }

    /// Where the packet may go from here, the best first.
    pub fn next_hops(&self, packet: &VerifiedPacket) -> Vec<NodeId> {
        let Some(forwarding_graph) = packet.forwarding_graph() else {
            let next = packet.timetable().and_then(|table| table.stops.get(table.position(self.name())? + 1));
            return next.map(|stop| stop.node).into_iter().collect();
        };
        forwarding_graph.next_hops_from(self.name()).map(|next_hop| next_hop.to).collect()
    }

    pub fn offer(&mut self, packet: &Packet) -> Frame {
        Frame::Offer {
            upstream_incarnation: self.slide().ledger.incarnation(),
            patience: Micros(0),
            packet: packet.clone(),
        }
    }

    /// Whether this member speaks for the relay. One that `forges` uses the keys of healed ones too.
    pub fn has_key(&self, forges: bool, relay: NodeId) -> bool {
        self.gang.has(relay, if forges { Flag::Stolen } else { Flag::Corrupt })
    }

    /// `speaker` is this relay, or one whose key the gang has.
    pub fn report_key(&mut self, speaker: NodeId, origin: NodeId) -> &ReportKey {
        self.report_keys.entry((speaker, origin)).or_insert_with(|| {
            let key = if speaker == self.charter.node { self.key.clone() } else { self.gang.key(speaker) };
            ReportKey::new(&key, self.charter.keys(origin).expect("every charter has the endpoints' keys"))
        })
    }

    /// A report of `outcome` on the last link of `path`, which starts here. It looks ordinary up to there.
    pub fn story(&mut self, upstream: NodeId, packet: &VerifiedPacket, path: &[NodeId], outcome: Outcome) -> Frame {
        self.wrap(upstream, packet, path, Report::new(outcome))
    }

    fn wrap(&mut self, upstream: NodeId, packet: &VerifiedPacket, path: &[NodeId], mut report: Report) -> Frame {
        for place in (0..path.len() - 1).rev() {
            let (speaker, upstream) = (path[place], place.checked_sub(1).map_or(upstream, |before| path[before]));
            let waited = packet
                .forwarding_graph()
                .map_or(Duration::ZERO, |forwarding_graph| forwarding_graph.patience(speaker))
                .into();
            let hop = Hop { downstream: path[place + 1], waited, took: waited, is_superseded: false, mac: [0; 16] };
            report.wrap(self.report_key(speaker, packet.origin), packet.id(), upstream, hop);
        }
        Frame::Report { packet: packet.id(), report }
    }

    /// When an honest relay would give up on the packet that it took last.
    pub fn deadline(&self, packet: &VerifiedPacket) -> Instant {
        let (taken_at, spared) = self.taken;
        taken_at
            + packet
                .forwarding_graph()
                .map_or(Duration::ZERO, |forwarding_graph| forwarding_graph.granted(self.name(), spared))
    }

    /// Tells that story then.
    pub fn accuse(&mut self, upstream: NodeId, packet: &VerifiedPacket, path: &[NodeId], outcome: Outcome) {
        self.relate(upstream, packet, path, Report::new(outcome));
    }

    /// The same for a report that is said to have come over the last link of `path`.
    pub fn relate(&mut self, upstream: NodeId, packet: &VerifiedPacket, path: &[NodeId], report: Report) {
        let story = self.wrap(upstream, packet, path, report);
        self.send_at(self.deadline(packet), self.latest_call(upstream), story);
    }

    /// If the frame is a report, changes what this relay has wrapped and its own hop.
    pub fn retell(
        &mut self,
        upstream: NodeId,
        mut frame: Frame,
        change: impl FnOnce(&Gang, &mut Report, &mut Hop),
    ) -> Frame {
        if let Frame::Report { packet, report } = &mut frame
            && let Some(mut hop) = report.hops.pop()
        {
            change(&self.gang, report, &mut hop);
            report.wrap(self.report_key(self.name(), self.origin), *packet, upstream, hop);
        }
        frame
    }

    /// Adds `delay` to the times of a report's outermost `hops`, whose relays' keys the gang must have.
    pub fn stretch(&mut self, upstream: NodeId, packet: PacketId, report: &mut Report, hops: usize, delay: Duration) {
        let outer = report.hops.split_off(report.hops.len() - hops);
        let nodes: Vec<_> = outer.iter().map(|hop| hop.downstream).chain([self.name(), upstream]).collect();
        let later = |time: Micros| (delay + time.into()).into();
        for (hop, nodes) in outer.into_iter().zip(nodes.windows(3)) {
            let hop = Hop { waited: later(hop.waited), took: later(hop.took), ..hop };
            report.wrap(self.report_key(nodes[1], self.origin), packet, nodes[2], hop);
        }
    }

    /// Where answers to this neighbour go. It need not be open.
    pub fn latest_call(&self, peer: NodeId) -> Connection {
        self.connected.range(Connection::calls(peer)).next_back().copied().unwrap_or(*Connection::calls(peer).start())
    }

    /// The connection on which the neighbour would take such a frame, if it is open.
    pub fn way_for(&self, peer: NodeId, frame: &Frame) -> Option<Connection> {
        let way = if frame.is_outward() != Some(false) { Connection::dialled(peer) } else { self.latest_call(peer) };
        self.connected.get(&way).copied()
    }

    /// With no connection for the frame, it dials one for the next time.
    pub fn inject(&mut self, peer: NodeId, frame: &Frame) {
        match self.way_for(peer, frame) {
            Some(way) => self.injected.push_back(Output::Send(way, frame.encode())),
            None if frame.is_outward() == Some(true) => self.dial(peer),
            None => {}
        }
    }

    pub fn inject_bytes(&mut self, peer: NodeId, head: Bytes) {
        let way = self.way_for(peer, &Frame::Ping(0)).unwrap_or(self.latest_call(peer));
        self.injected.push_back(Output::Send(way, Transmit { head, ..Transmit::default() }));
    }

    pub fn dial(&mut self, peer: NodeId) {
        self.injected.push_back(Output::Dial(peer));
    }

    /// Tactics drop and reorder answers, so the relay must not wait for the neighbour to confirm them.
    pub fn confirm_answer(&mut self, now: Instant, to: Connection, packet: PacketId) {
        let Host { relay, unconfirmed, connected, .. } = self;
        let forwarder = &mut relay.slide_mut().forwarder;
        unconfirmed.push((to, packet));
        unconfirmed.retain(|&(to, packet)| connected.contains(&to) && !forwarder.handle_confirmed(now, to, packet));
    }

    /// The frame is dropped if the connection has closed by then.
    pub fn send_at(&mut self, due: Instant, to: Connection, frame: Frame) {
        self.scheduled_count += 1;
        self.scheduled.insert((due, self.scheduled_count), (to, frame));
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.scheduled.first_key_value().map(|(&(due, _), _)| due)
    }

    pub fn poll_injected(&mut self, now: Instant) -> Option<Output> {
        while let Some(first) = self.scheduled.first_entry().filter(|first| first.key().0 <= now) {
            let (to, frame) = first.remove();
            self.injected.push_back(Output::Send(to, frame.encode()));
        }
        let deliverable = |output: &Output| match output {
            Output::Send(way, _) => self.connected.contains(way),
            _ => true,
        };
        std::iter::from_fn(|| self.injected.pop_front()).find(deliverable)
    }

    pub fn has_dialled(&self, peer: NodeId) -> bool {
        self.connected.contains(&Connection::dialled(peer))
    }

    /// A neighbour outside the gang, among those connected.
    pub fn any_victim(&mut self) -> Option<NodeId> {
        self.connected.iter().map(|open| open.peer).filter(|&peer| !self.gang.is_corrupt(peer)).choose(&mut self.rng)
    }

    pub fn random_bytes(&mut self, length: usize) -> Bytes {
        let mut bytes = vec![0; length];
        self.rng.fill(&mut bytes[..]);
        bytes.into()
    }

    pub fn note_connection(&mut self, input: &Input) {
        match input {
            Input::Connected(connection) => _ = self.connected.insert(*connection),
            Input::Disconnected(connection) => _ = self.connected.remove(connection),
            Input::Frame(..) | Input::Busy(_) => {}
        }
    }

    pub fn note_close(&mut self, output: &Output) {
        if let Output::Close(connection) = output {
            self.connected.remove(connection);
        }
    }
}
