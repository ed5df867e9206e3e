//! TCP and QUIC side by side. To the machine, a link that moves from one to the other has been dialled anew.
//!
//! Only the dialler can move a connection, and it is mostly the callee that sees the loss. So the callee asks for it.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Waker;
use std::time::{Duration, Instant};
use std::{io, mem};

use scree_base::NodeId;
use scree_mesh::{Connection, Input, Output, Side, Transmit};

use crate::peer::bodies::Bodies;
use crate::peer::hoard::{Bounds, Way};
use crate::quic::Quic;
use crate::runtime::network::Transport;
use crate::select::retreat::Retreat;
use crate::tcp::links::Links;
use crate::{Carrier, Choice, Datagrams, Disorder, Identity, Network, Peers, SocketId, Wire};

/// The frame by which a callee asks to be called over QUIC. None of the machine's begins with this byte.
const MOVE_REQUEST: &[u8] = b"\xffquic";
/// The frame by which a dialler says that it has given up QUIC, so that it is not asked to move for old losses.
const RETREAT_NOTICE: &[u8] = b"\xfftcp";
/// How often the kernel is asked about a connection that is in use.
const LOOK_GAP: Duration = Duration::from_millis(10);

pub struct Dual<W, D> {
    pub wire: W,
    pub datagrams: D,
    /// Call neighbours over this alone, whatever the links lose. Calls are answered over both, if there are datagrams.
    pub only: Option<Carrier>,
}

pub struct DualLinks<W, D> {
    peers: Peers,
    tcp: Links<W>,
    quic: Quic<D>,
    bounds: Bounds,
    /// Those on connections that have been kept.
    bodies: Bodies,
    only: Option<Carrier>,
    choice: Choice,
    start: Instant,
    looks: BTreeMap<Connection, Look>,
    speakers: Vec<Connection>,
    /// Neighbours that have asked for QUIC, or whose links need it.
    requests: BTreeSet<NodeId>,
    retreats: BTreeMap<NodeId, Retreat>,
}

/// What the kernel last said of a TCP connection.
struct Look {
    early_segments: u32,
    next_at: Instant,
}

impl<W: Wire, D: Datagrams> Network for Dual<W, D> {
    type Links = DualLinks<W, D>;

    fn into_links(self, identity: Identity, connection_bytes: usize) -> DualLinks<W, D> {
        let system = self.wire.system();
        DualLinks {
            bounds: Bounds::new(identity.charter.node, connection_bytes),
            bodies: Bodies::default(),
            peers: Peers::on(system.clone(), identity.charter.node),
            tcp: Links::new(self.wire, identity.clone()),
            quic: Quic::on(system.clone(), self.datagrams, identity),
            only: self.only,
            choice: Choice::default(),
            start: system.now(),
            looks: BTreeMap::new(),
            speakers: Vec::new(),
            requests: BTreeSet::new(),
            retreats: BTreeMap::new(),
        }
    }
}

impl<W: Wire> Network for W {
    type Links = DualLinks<W, ()>;

    fn into_links(self, identity: Identity, connection_bytes: usize) -> DualLinks<W, ()> {
        Dual { wire: self, datagrams: (), only: Some(Carrier::Tcp) }.into_links(identity, connection_bytes)
    }
}

impl<W: Wire, D: Datagrams> Transport for DualLinks<W, D> {
    fn waker(&self) -> Waker {
        self.tcp.waker()
    }

    fn wait(&mut self, deadline: Option<Instant>) -> io::Result<Instant> {
        let deadline = [deadline, self.peers.next_at(), self.quic.next_at()].into_iter().flatten().min();
        self.tcp.wait(&mut self.peers, deadline)
    }

    fn receive(&mut self, now: Instant, mut deliver: impl FnMut(Input)) {
        self.peers.sweep(now);
        self.receive_quic(now, &mut deliver);
        self.receive_tcp(now, &mut deliver);
    }

    fn handle_output(&mut self, now: Instant, output: Output) {
        match output {
            Output::Send(connection, transmit) => self.send(now, connection, transmit),
            Output::Dial(node) => self.dial(now, node),
            Output::Keep(connection) => self.peers.keep(now, connection),
            Output::Close(connection) => {
                tracing::debug!("gave up a connection to {}", connection.peer);
                if let Some((Carrier::Tcp, socket)) = self.peers.socket(connection) {
                    self.tcp.reset(socket);
                    if connection.side == Side::Dialled && self.is_held_to_tcp(now, connection.peer) {
                        self.retreats.entry(connection.peer).or_default().overrun.handle_tcp_stall(now);
                    }
                }
                self.peers.hang_up(connection);
                self.handle_end(now, connection);
            }
        }
    }

    fn flush(&mut self) {
        self.tcp.flush(&mut self.peers);
        self.quic.flush(&mut self.peers);
        self.bound(Way::Receiving, |it| it.bounds.receiving_bytes);
        let sending_bytes = self.bounds.sending_bytes(self.held_bytes(Way::Receiving));
        self.bound(Way::Sending, |it| sending_bytes + it.bodies.repeated_bytes());
    }

    fn reload(&mut self, identity: Identity) {
        self.peers.close_all(|node| !identity.keeps(&self.tcp.identity, node));
        self.tcp.reload(identity.clone());
        self.quic.reload(identity);
    }
}

impl<W: Wire, D: Datagrams> DualLinks<W, D> {
    fn receive_quic(&mut self, now: Instant, deliver: &mut impl FnMut(Input)) {
        for node in self.quic.receive(&mut self.peers, now) {
            self.choice.handle_loss(now - self.start, node);
        }
        while let Some(input) = self.peers.poll_input() {
            match input {
                Input::Connected(connection) => {
                    self.choice.handle_connected(now - self.start, connection, Carrier::Quic);
                    if connection.side == Side::Dialled && self.only.is_none() {
                        self.retreats.entry(connection.peer).or_default().handle_connected(now);
                    }
                }
                Input::Frame(from, ref frame) => self.choice.handle_frame(from.peer, frame.len()),
                Input::Disconnected(connection) => self.handle_end(now, connection),
            }
            deliver(input);
        }
    }

    fn receive_tcp(&mut self, now: Instant, deliver: &mut impl FnMut(Input)) {
        let mut dialled = Vec::new();
        self.tcp.receive(&mut self.peers, now, |input| {
            match input {
                Input::Connected(connection) => {
                    self.choice.handle_connected(now - self.start, connection, Carrier::Tcp);
                    self.looks.remove(&connection);
                    dialled.extend((connection.side == Side::Dialled).then_some(connection));
                }
                Input::Frame(Connection { peer, side: Side::Accepted(_) }, frame) if frame == RETREAT_NOTICE => {
                    return self.choice.handle_retreat(now - self.start, peer);
                }
                Input::Frame(Connection { peer, side: Side::Dialled }, frame) if frame == MOVE_REQUEST => {
                    return self.requests.extend([peer]);
                }
                Input::Frame(from, ref frame) => {
                    self.choice.handle_frame(from.peer, frame.len());
                    self.speakers.push(from);
                }
                Input::Disconnected(connection) => drop(self.looks.remove(&connection)),
            }
            deliver(input);
        });
        dialled.into_iter().for_each(|connection| self.tell_of_retreat(now, connection));
        self.speakers.dedup();
        while let Some(connection) = self.speakers.pop() {
            self.look_for_loss(now, connection);
        }
        for node in mem::take(&mut self.requests).into_iter().filter(|_| self.only.is_none()) {
            if !self.is_held_to_tcp(now, node) {
                self.choice.handle_request(now - self.start, node);
                self.quic.dial(&mut self.peers, now, node);
            }
        }
    }

    /// Segments that arrive early show loss, and unlike retransmissions they do not come of an outage.
    /// How many there are tells only how much was under way, so any rise counts as one loss.
    fn look_for_loss(&mut self, now: Instant, connection: Connection) {
        let (None, Some((Carrier::Tcp, socket))) = (self.only, self.peers.socket(connection)) else { return };
        let look = self.looks.entry(connection).or_insert(Look { early_segments: 0, next_at: now });
        if now < look.next_at {
            return;
        }
        let Some(Disorder { early_segments, path }) = self.tcp.disorder(socket) else { return };
        if early_segments > look.early_segments {
            self.choice.handle_tcp_loss(now - self.start, connection.peer, path);
        }
        *look = Look { early_segments, next_at: now + LOOK_GAP };
        if !self.is_held_to_tcp(now, connection.peer) && self.choice.start_move(now - self.start, connection) {
            let request = Transmit { head: MOVE_REQUEST.into(), ..Transmit::default() };
            match connection.side {
                Side::Dialled => self.quic.dial(&mut self.peers, now, connection.peer),
                Side::Accepted(_) => self.send(now, connection, request),
            }
        }
    }

    /// The machine hears that the connection has ended, and dials again.
    fn look_for_retreat(&mut self, now: Instant, connection: Connection, socket: SocketId) {
        if self.retreats.get_mut(&connection.peer).is_some_and(|it| it.look(now, || self.quic.tally(socket))) {
            self.retreat(now, connection.peer);
            self.peers.close((Carrier::Quic, socket));
        }
    }

    fn handle_end(&mut self, now: Instant, connection @ Connection { peer, side }: Connection) {
        self.looks.remove(&connection);
        if side == Side::Dialled && self.retreats.get_mut(&peer).is_some_and(|retreat| retreat.handle_end(now)) {
            self.retreat(now, peer);
        }
    }

    fn retreat(&mut self, now: Instant, peer: NodeId) {
        if self.is_held_to_tcp(now, peer) {
            tracing::info!("QUIC overruns the line to {peer}, so that link is held to TCP");
        } else {
            tracing::debug!("QUIC carries little to {peer}, so TCP is tried again");
        }
        self.choice.handle_retreat(now - self.start, peer);
    }

    fn is_held_to_tcp(&self, now: Instant, peer: NodeId) -> bool {
        self.retreats.get(&peer).is_some_and(|retreat| retreat.overrun.holds(now))
    }

    /// Ahead of all other frames, since the first of those could bring a request.
    fn tell_of_retreat(&mut self, now: Instant, connection: Connection) {
        if self.retreats.get_mut(&connection.peer).is_some_and(|retreat| mem::take(&mut retreat.is_untold)) {
            self.send(now, connection, Transmit { head: RETREAT_NOTICE.into(), ..Transmit::default() });
        }
    }

    fn send(&mut self, now: Instant, connection: Connection, mut transmit: Transmit) {
        let socket = self.peers.socket(connection);
        if socket.is_some_and(|socket| self.peers.was_kept(socket)) {
            transmit.body = self.bodies.lend(transmit.body);
        }
        match socket {
            Some((Carrier::Tcp, socket)) => {
                self.tcp.send(&mut self.peers, now, socket, transmit);
                if connection.side == Side::Dialled && self.tcp.is_cramped(now, socket) {
                    self.requests.insert(connection.peer);
                }
            }
            Some((Carrier::Quic, socket)) => {
                if connection.side == Side::Dialled {
                    self.look_for_retreat(now, connection, socket);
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
                (_, (Carrier::Tcp, socket)) => self.tcp.cut_off(&mut self.peers, socket),
                (_, (Carrier::Quic, socket)) => self.quic.cut_off(&mut self.peers, socket),
            }
        }
    }

    fn dial(&mut self, now: Instant, node: NodeId) {
        if self.peers.socket(Connection::dialled(node)).is_some() {
            return;
        }
        let only = if self.is_held_to_tcp(now, node) { Some(Carrier::Tcp) } else { self.only };
        for carrier in only.as_ref().map_or(self.choice.dial(now - self.start, node), std::slice::from_ref) {
            match carrier {
                Carrier::Tcp => self.tcp.dial(&mut self.peers, now, node),
                Carrier::Quic => self.quic.dial(&mut self.peers, now, node),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::sync::mpsc;

    use scree_base::{Authority, SecretKey, Topology};
    use scree_mesh::limits::CONNECTION_BYTES_MAX;

    use super::*;
    use crate::select::retreat::Tally;
    use crate::{Batch, Path, Remote, Tcp};

    const NEAR: NodeId = NodeId::SENDER;
    const FAR: NodeId = NodeId::RECEIVER;
    const SECOND: Duration = Duration::from_secs(1);

    /// Tells of each batch, and delivers none.
    struct Watched(mpsc::Sender<()>);

    impl Datagrams for Watched {
        fn send(&mut self, _: Remote, _: Batch) -> io::Result<()> {
            self.0.send(()).unwrap();
            Ok(())
        }

        fn receive(&mut self, _: impl FnMut(Remote, Batch)) {}

        fn next_at(&self) -> Option<Instant> {
            None
        }
    }

    /// QUIC loses this share until the link retreats. Then TCP loses segments, and the neighbour asks
    /// for a move.
    fn is_quic_dialled_again(lost_percent: u64, after: Duration) -> bool {
        let key = |node: NodeId| SecretKey::from_seed([node.index() as u8; 32]);
        let (root, topology) = (SecretKey::from_seed([255; 32]), Topology { relays: 0, links: vec![(NEAR, FAR)] });
        let authority = Authority::new(root.clone(), topology, |node| key(node).public()).unwrap();
        let charter = authority.charter(NEAR).verify(&root.public().signing).unwrap();
        let [near, far] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let identity = Identity { charter, key: key(NEAR), addresses: [(FAR, far.local_addr().unwrap())].into() };
        let (wire, (watcher, batches)) = (Tcp::new(near, &identity).unwrap(), mpsc::channel());
        let mut links =
            Dual { wire, datagrams: Watched(watcher), only: None }.into_links(identity, CONNECTION_BYTES_MAX);

        let (mut now, mut tally) = (links.start, Tally::default());
        let retreat = links.retreats.entry(FAR).or_default();
        retreat.handle_connected(now);
        while !retreat.look(now, || tally) {
            now += SECOND;
            tally.sent_bytes += 300_000;
            tally.lost_bytes += 3000 * lost_percent;
        }
        links.retreat(now, FAR);

        now += after;
        for _ in 0..10 {
            now += SECOND / 10;
            links.choice.handle_tcp_loss(now - links.start, FAR, Path::over_ethernet(SECOND / 20));
        }
        links.handle_output(now, Output::Dial(FAR));
        links.requests.insert(FAR);
        links.receive(now, drop);
        links.flush();
        batches.try_recv().is_ok()
    }

    #[test]
    fn a_link_that_quic_has_overrun_stays_on_tcp_for_a_time_and_a_lossy_one_does_not() {
        assert!(!is_quic_dialled_again(80, 300 * SECOND), "the line is overrun again");
        assert!(is_quic_dialled_again(80, 600 * SECOND));
        assert!(is_quic_dialled_again(20, SECOND));
    }
}
