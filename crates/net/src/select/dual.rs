//! QUIC, with TCP beside it for [some links](super::fallback). To the machine, a link that moves from one to the other
//! has been dialled anew.

use std::collections::BTreeMap;
use std::io;
use std::task::Waker;
use std::time::Instant;

use bytes::Bytes;
use scree_base::NodeId;
use scree_mesh::{Connection, Foresight, Input, Output, Side, Transmit};

use crate::peer::bodies::Bodies;
use crate::peer::buffer_budget::{Bounds, Way};
use crate::quic::Quic;
use crate::runtime::naps::Naps;
use crate::runtime::network::{Inputs, Transport};
use crate::select::fallback::Fallback;
use crate::tcp::links::Links;
use crate::{Datagrams, Identity, Network, Peers, System, TransportKind, Wire};

pub struct Dual<W, D> {
    pub wire: W,
    pub datagrams: D,
    /// Call neighbours over this alone. Calls are answered over both, if there are datagrams.
    pub only: Option<TransportKind>,
}

pub struct DualLinks<W, D> {
    system: System,
    peers: Peers,
    tcp: Links<W>,
    quic: Quic<D>,
    bounds: Bounds,
    naps: Naps,
    /// Those on connections that have been kept.
    bodies: Bodies,
    only: Option<TransportKind>,
    /// For each link that has been dialled, unless its transport is set.
    fallbacks: BTreeMap<NodeId, Fallback>,
}

impl<W: Wire, D: Datagrams> Network for Dual<W, D> {
    type Links = DualLinks<W, D>;

    fn into_links(self, identity: Identity, connection_bytes: usize) -> DualLinks<W, D> {
        let system = self.wire.system();
        let mut quic = Quic::on(system.clone(), self.datagrams, identity.clone());
        quic.is_alone = self.only == Some(TransportKind::Quic);
        DualLinks {
            bounds: Bounds::new(identity.charter.node, connection_bytes),
            naps: Naps::default(),
            bodies: Bodies::default(),
            peers: Peers::on(system.clone(), identity.charter.node),
            system,
            tcp: Links::new(self.wire, identity, connection_bytes),
            quic,
            only: self.only,
            fallbacks: BTreeMap::new(),
        }
    }
}

impl<W: Wire> Network for W {
    type Links = DualLinks<W, ()>;

    fn into_links(self, identity: Identity, connection_bytes: usize) -> DualLinks<W, ()> {
        Dual { wire: self, datagrams: (), only: Some(TransportKind::Tcp) }.into_links(identity, connection_bytes)
    }
}

impl<W: Wire, D: Datagrams> Transport for DualLinks<W, D> {
    fn waker(&self) -> Waker {
        self.tcp.waker()
    }

    fn wait(&mut self, deadline: Option<Instant>) -> io::Result<Instant> {
        let deadline = [deadline, self.peers.next_at(), self.quic.next_at()].into_iter().flatten().min();
        let now = self.system.now();
        if !self.peers.is_any_kept(now)
            && let Some(nap) = self.naps.due(now, self.tcp.next_at().or(deadline))
        {
            self.tcp.wire.nap(nap);
        }
        self.tcp.wait(&mut self.peers, deadline)
    }

    fn receive(&mut self, now: Instant, mut deliver: impl FnMut(Instant, Input)) {
        self.peers.sweep(now);
        let mut is_vain = !self.peers.is_any_kept(now);
        let mut hear = |transport, at, input| {
            is_vain &= !matches!(input, Input::Frame(..));
            match input {
                Input::Connected(Connection { peer, side: Side::Dialled }) => {
                    self.fallbacks.entry(peer).and_modify(|it| it.handle_connected(now, transport));
                }
                Input::Frame(Connection { peer, side: Side::Dialled }, _) => {
                    self.fallbacks.entry(peer).and_modify(Fallback::handle_answer);
                }
                _ => {}
            }
            deliver(at, input);
        };
        let mut hear_quic = |peers: &mut Peers, at| {
            std::iter::from_fn(|| peers.poll_input()).for_each(|input| hear(TransportKind::Quic, at, input));
        };
        self.quic.catch_up_and_receive(&mut self.peers, now, &mut hear_quic);
        hear_quic(&mut self.peers, now);
        self.tcp.receive(&mut self.peers, now, |input| hear(TransportKind::Tcp, now, input));
        is_vain.then(|| self.naps.note_vain_turn(now));
    }

    fn handle_output(&mut self, now: Instant, output: Output) {
        match output {
            Output::Send(connection, transmit) => self.send(now, connection, transmit),
            Output::Dial(node) => self.dial(now, node),
            Output::Keep(connection) => self.peers.keep(now, connection),
            Output::Close(connection) => {
                tracing::debug!("gave up a connection to {}", connection.peer);
                match self.peers.socket(connection) {
                    Some((TransportKind::Tcp, socket)) => self.tcp.reset(socket),
                    Some((TransportKind::Quic, id)) if connection.side == Side::Dialled => {
                        self.quic.park(&mut self.peers, id)
                    }
                    _ => {}
                }
                self.peers.hang_up(connection);
            }
        }
    }

    fn pass_fronts(&mut self, foresee: impl FnMut(Connection, Bytes) -> Option<Foresight>) {
        self.quic.pass_fronts(&mut self.peers, foresee);
    }

    fn flush(&mut self) {
        self.flush_ahead(Inputs::default());
    }

    fn flush_ahead(&mut self, inputs: Inputs) {
        self.peers.settle(self.system.now(), inputs);
        self.tcp.flush(&mut self.peers);
        self.quic.flush(&mut self.peers);
        let over_tcp =
            self.tcp.held_bytes(&self.peers, Way::Sending) + self.tcp.held_bytes(&self.peers, Way::Receiving);
        if over_tcp + self.quic.all_held_bytes() <= self.bounds.least_bytes() {
            return;
        }
        self.bound(Way::Receiving, |it| it.bounds.receiving_bytes);
        let sending_bytes = self.bounds.sending_bytes(self.held_bytes(Way::Receiving));
        self.bound(Way::Sending, |it| sending_bytes + it.bodies.repeated_bytes());
    }

    fn reload(&mut self, identity: Identity) {
        self.peers.close_all(|node| !identity.keeps(&self.tcp.identity, node));
        self.fallbacks.retain(|node, _| identity.addresses.get(node) == self.tcp.identity.addresses.get(node));
        self.tcp.reload(identity.clone());
        self.quic.reload(&mut self.peers, identity);
    }
}

impl<W: Wire, D: Datagrams> DualLinks<W, D> {
    fn send(&mut self, now: Instant, connection: Connection, mut transmit: Transmit) {
        if transmit.invited_frames > 0 {
            self.peers.invite(connection, transmit.invited_frames);
        }
        let socket = self.peers.socket(connection);
        if socket.is_some_and(|socket| self.peers.was_kept(socket)) {
            transmit.body = self.bodies.lend(transmit.body);
        }
        let fallback = self.fallbacks.get_mut(&connection.peer).filter(|_| connection.side == Side::Dialled);
        match socket {
            Some((TransportKind::Tcp, socket)) => {
                self.tcp.send(&mut self.peers, now, socket, transmit);
                if fallback.is_some_and(|it| it.handle_tcp_send(now, || self.tcp.wire.progress(socket))) {
                    self.quic.dial(&mut self.peers, now, connection.peer);
                }
            }
            Some((TransportKind::Quic, socket)) => {
                let totals = self.quic.totals(socket);
                if fallback.is_some_and(|it| it.handle_quic_send(now, totals)) {
                    tracing::info!("the link to {} is full over UDP, so TCP is tried", connection.peer);
                    // The machine hears that the connection has ended, and dials again.
                    return self.peers.close((TransportKind::Quic, socket));
                }
                self.quic.send(&mut self.peers, connection, transmit);
            }
            None => {}
        }
    }

    fn held_bytes(&self, way: Way) -> usize {
        self.tcp.held_bytes(&self.peers, way) + self.quic.held_bytes(&self.peers, way)
    }

    fn bound(&mut self, way: Way, bytes_max: impl Fn(&Self) -> usize) {
        while self.held_bytes(way) > bytes_max(self) {
            let stalest = self.tcp.stalest_holder(&self.peers, way).max(self.quic.stalest_holder(&self.peers, way));
            match stalest.expect("something is held") {
                (_, (TransportKind::Tcp, socket)) => self.tcp.cut_off(&mut self.peers, socket),
                (_, (TransportKind::Quic, socket)) => self.quic.cut_off(&mut self.peers, socket),
            }
        }
    }

    fn dial(&mut self, now: Instant, node: NodeId) {
        if self.peers.socket(Connection::dialled(node)).is_some() {
            return;
        }
        let transports = match &self.only {
            Some(only) => std::slice::from_ref(only),
            None => self.fallbacks.entry(node).or_default().dial(now),
        };
        // TCP takes a round trip longer, so after an outage QUIC comes first as long as both start together.
        let is_due = !transports.contains(&TransportKind::Quic) || self.quic.dial(&mut self.peers, now, node);
        if (is_due || !self.peers.is_quick(node)) && transports.contains(&TransportKind::Tcp) {
            self.tcp.dial(&mut self.peers, now, node);
        }
    }
}
