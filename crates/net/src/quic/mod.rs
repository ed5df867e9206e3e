//! Links over QUIC, for networks that lose packets. Calls cross and connections make way as they do over TCP.

mod checks;
mod handshake;
mod held;
mod parity;
mod session;
#[cfg(test)]
mod tests;
mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::{Duration, Instant};
use std::{io, iter, mem};

use bytes::{Bytes, BytesMut};
use quinn_proto::{Connection, ConnectionHandle, DatagramEvent, Endpoint, EndpointEvent, Event, Incoming, VarInt};
use scree_base::NodeId;
use scree_mesh::limits::TIMED_BYTES_MIN;
use scree_mesh::{Input, Transmit};

use self::handshake::Handshakes;
pub use self::parity::{Arrival, GROUP_BYTES_MAX, HEADER_BYTES, Mender, Protector};
use self::session::{Broken, Outlet, Session};
use crate::crowd::{self, Peers};
use crate::hoard::held_bytes_max;
use crate::links::{HANDSHAKES_MAX, connections_max};
use crate::peer::{Direction, Peer};
use crate::rate::{RateLimit, Warnings};
use crate::{Datagrams, Identity, SocketId};

/// Anybody can send a handshake's first packets, and each takes a key derivation to open. Under a flood, calls use TCP.
const FIRST_PACKET_GAP: Duration = Duration::from_micros(500);
const FIRST_PACKET_BURST: u32 = 128;

/// Each turn: `receive`, `poll_input` until it is dry, the machine's outputs, `flush`, and sleep until `next_at`.
pub struct Quic<D> {
    outlet: Outlet<D>,
    mender: Mender,
    endpoint: Endpoint,
    handshakes: Handshakes,
    peers: Peers,
    /// By the number of their [`ConnectionHandle`].
    sessions: BTreeMap<SocketId, Box<Session>>,
    /// Sessions whose handshake is not done, oldest first.
    attempts: VecDeque<SocketId>,
    /// An idle session has none.
    timers: BTreeMap<SocketId, Instant>,
    unread: BTreeSet<SocketId>,
    unflushed: BTreeSet<SocketId>,
    /// By all sessions, as of each one's last turn.
    held: BTreeMap<SocketId, usize>,
    first_packets: RateLimit,
    inputs: VecDeque<Input>,
    warnings: Warnings,
}

impl<D: Datagrams> Quic<D> {
    pub fn new(datagrams: D, identity: Identity) -> Quic<D> {
        let handshakes = Handshakes::new(identity);
        Quic {
            outlet: Outlet { datagrams, protector: Default::default(), buffer: Vec::new() },
            mender: Mender::default(),
            endpoint: Endpoint::new(handshake::endpoint(), Some(handshakes.doorman()), false, None),
            handshakes,
            peers: BTreeMap::new(),
            sessions: BTreeMap::new(),
            attempts: VecDeque::new(),
            timers: BTreeMap::new(),
            unread: BTreeSet::new(),
            unflushed: BTreeSet::new(),
            held: BTreeMap::new(),
            first_packets: RateLimit::new(FIRST_PACKET_GAP, FIRST_PACKET_BURST),
            inputs: VecDeque::new(),
            warnings: Warnings::new(),
        }
    }

    pub fn next_at(&self) -> Option<Instant> {
        let at_once = (!self.inputs.is_empty() || !self.unread.is_empty()).then(Instant::now);
        self.timers.values().copied().chain(at_once).chain(self.outlet.datagrams.next_at()).min()
    }

    /// Returns the neighbours whose links were seen to lose packets.
    pub fn receive(&mut self, now: Instant) -> Vec<NodeId> {
        let mut arrivals = Vec::new();
        self.outlet.datagrams.receive(|from, batch| {
            let is_known = || self.sessions.values().any(|session| session.connection.remote_address() == from);
            self.mender.take(from, batch, is_known, &mut arrivals);
        });
        let mut lossy = Vec::new();
        for Arrival { from, packet, shows_loss } in arrivals {
            lossy.extend(self.handle_packet(now, from, packet).filter(|_| shows_loss));
        }
        for (id, _) in self.timers.extract_if(.., |_, due| *due <= now) {
            self.sessions.get_mut(&id).expect("a timer ends with its session").connection.handle_timeout(now);
            self.unread.insert(id);
        }
        self.close_stuck_attempts(now);
        for id in mem::take(&mut self.unread) {
            self.unflushed.insert(id);
            self.read(now, id);
        }
        lossy
    }

    pub fn poll_input(&mut self) -> Option<Input> {
        self.inputs.pop_front()
    }

    pub fn keep(&mut self, now: Instant, node: NodeId) {
        self.peer(now, node).keep(now);
    }

    pub fn is_connected(&self, node: NodeId) -> bool {
        self.connection(node).is_some()
    }

    pub fn dial(&mut self, now: Instant, node: NodeId) {
        if let Err(error) = self.call(now, node) {
            self.warnings.warn(format_args!("cannot dial {node} over QUIC: {error}"));
        }
    }

    pub fn send(&mut self, node: NodeId, transmit: Transmit) {
        let Some(id) = self.connection(node) else { return };
        let large = transmit.body.len() >= TIMED_BYTES_MIN;
        if large && self.unflushed.remove(&id) {
            self.transmit(id);
        }
        match self.sessions.get_mut(&id).expect("a peer's connection is open").write(transmit) {
            Ok(()) if large => self.transmit(id),
            Ok(()) => drop(self.unflushed.insert(id)),
            Err(broken) => self.fail(id, &broken),
        }
    }

    /// Closes the connection without telling the machine. Attempts go on.
    pub fn hang_up(&mut self, node: NodeId) {
        if let Some(id) = self.connection(node) {
            self.close(id);
        }
        self.inputs.retain(|input| !matches!(input, Input::Disconnected(lost) if *lost == node));
    }

    pub fn flush(&mut self) {
        while let Some(id) = self.unflushed.pop_first() {
            self.transmit(id);
        }
        let node = self.handshakes.identity.charter.node;
        while self.held.values().sum::<usize>() > held_bytes_max(node) {
            self.fail(self.worst_hoarder(Instant::now(), node), &Broken::Hoarding);
        }
    }

    pub fn reload(&mut self, identity: Identity) {
        let earlier = mem::replace(&mut self.handshakes, Handshakes::new(identity)).identity;
        let stale = self.sessions.iter().filter(|(_, session)| !self.handshakes.identity.keeps(&earlier, session.node));
        for id in stale.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.disconnect(id);
        }
    }
}

impl<D: Datagrams> Quic<D> {
    /// Returns the neighbour whose session it is for. Strangers get no answer of any kind.
    fn handle_packet(&mut self, now: Instant, from: SocketAddr, packet: BytesMut) -> Option<NodeId> {
        if is_first_packet(&packet) && !self.first_packets.allows(now) {
            return None;
        }
        self.outlet.buffer.clear();
        match self.endpoint.handle(now, from, None, None, packet, &mut self.outlet.buffer)? {
            DatagramEvent::ConnectionEvent(ConnectionHandle(number), event) => {
                let session = self.sessions.get_mut(&SocketId(number))?;
                session.connection.handle_event(event);
                self.unread.insert(SocketId(number));
                return Some(session.node);
            }
            DatagramEvent::NewConnection(call) => self.accept(now, call),
            DatagramEvent::Response(_) => {}
        }
        None
    }

    fn call(&mut self, now: Instant, node: NodeId) -> io::Result<()> {
        let address = self.handshakes.identity.addresses.get(&node).copied();
        let address = address.ok_or_else(|| io::Error::other("it has no address"))?;
        // A call and its answers take up to 10 KB. Ten a second would keep a narrow link too full for any to end.
        let peer = self.peer(now, node);
        if peer.has_backed_off(now) && peer.may_dial(now) {
            let config = self.handshakes.client(node)?;
            let call = self.endpoint.connect(now, config, address, "0.0.0.0").map_err(io::Error::other)?;
            self.begin(now, node, call, Direction::Dialled);
        }
        Ok(())
    }

    fn accept(&mut self, now: Instant, call: Incoming) {
        let caller = self.handshakes.caller(call.orig_dst_cid()).filter(|&node| self.admit_call(now, node));
        let Some((node, Ok(config))) = caller.map(|node| (node, self.handshakes.server(node))) else {
            return self.endpoint.ignore(call);
        };
        if let Ok(call) = self.endpoint.accept(call, now, &mut self.outlet.buffer, Some(config)) {
            self.begin(now, node, call, Direction::Accepted);
        }
    }

    fn admit_call(&mut self, now: Instant, node: NodeId) -> bool {
        self.peer(now, node);
        crowd::admit_call(&mut self.peers, now, node)
    }

    fn begin(&mut self, now: Instant, node: NodeId, call: (ConnectionHandle, Connection), direction: Direction) {
        let id = SocketId(call.0.0);
        self.sessions.insert(id, Box::new(Session::new(node, call.1)));
        self.unflushed.insert(id);
        self.attempts.push_back(id);
        let surplus = self.peer(now, node).begin(now, id, direction);
        let weakest = || (self.attempts.len() > HANDSHAKES_MAX).then(|| crowd::weakest_attempt(&self.peers, now))?;
        if let Some(id) = surplus.or_else(weakest) {
            self.close(id);
        }
    }

    /// It needs no timer: an attempt that repeats its packets has one, and a quiet one costs nothing until the next
    /// turn.
    fn close_stuck_attempts(&mut self, now: Instant) {
        while let Some(&oldest) = self.attempts.front()
            && self.peers[&self.sessions[&oldest].node].expired(now).any(|id| id == oldest)
        {
            self.close(oldest);
        }
    }

    fn read(&mut self, now: Instant, id: SocketId) {
        while let Some(session) = self.sessions.get_mut(&id) {
            let node = session.node;
            while let Some(event) = session.connection.poll_endpoint_events() {
                if let Some(answer) = self.endpoint.handle_event(ConnectionHandle(id.0), event) {
                    session.connection.handle_event(answer);
                }
            }
            match session.connection.poll() {
                Some(Event::Connected) => self.adopt(now, node, id),
                Some(Event::ConnectionLost { reason }) => {
                    tracing::debug!("lost a connection to {node}: {reason}");
                    self.disconnect(id);
                }
                Some(_) => {}
                None if session.connection.is_handshaking() => return,
                None => return self.read_frames(id),
            }
        }
    }

    fn read_frames(&mut self, id: SocketId) {
        let session = self.sessions.get_mut(&id).expect("it was just polled");
        let (node, mut frames) = (session.node, Vec::new());
        let outcome = session.read(&mut frames);
        session.turnover.add(Instant::now(), frames.iter().map(Bytes::len).sum());
        self.inputs.extend(frames.into_iter().map(|frame| Input::Frame(node, frame)));
        match outcome {
            Ok(more) => self.unread.extend(more.then_some(id)),
            Err(broken) => self.fail(id, &broken),
        }
    }

    fn adopt(&mut self, now: Instant, node: NodeId, id: SocketId) {
        for superseded in self.peer(now, node).adopt(id) {
            self.close(superseded);
        }
        tracing::debug!("connected to {node} over QUIC");
        self.inputs.push_back(Input::Connected(node));
        self.attempts.retain(|&attempt| attempt != id);
        if self.sessions.len() - self.attempts.len() > connections_max(self.handshakes.identity.charter.node)
            && let Some(weakest) = crowd::weakest_connection(&self.peers, id)
        {
            self.disconnect(weakest);
        }
    }

    fn transmit(&mut self, id: SocketId) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        session.transmit(&mut self.outlet);
        match session.connection.poll_timeout() {
            Some(due) => self.timers.insert(id, due),
            None => self.timers.remove(&id),
        };
        match session.held_bytes() {
            0 => self.held.remove(&id),
            bytes => self.held.insert(id, bytes),
        };
    }

    /// Strangers come first.
    fn worst_hoarder(&self, now: Instant, node: NodeId) -> SocketId {
        let rank = |&(id, &bytes): &(&SocketId, &usize)| {
            let session = &self.sessions[id];
            (!self.peers[&session.node].is_kept(now), session.turnover.staleness(now, node, bytes))
        };
        *self.held.iter().max_by_key(rank).expect("something is held").0
    }

    fn fail(&mut self, id: SocketId, broken: &Broken) {
        self.warnings.warn(format_args!("cut off {}: {broken}", self.sessions[&id].node));
        self.disconnect(id);
    }

    fn disconnect(&mut self, id: SocketId) {
        let lost = self.close(id);
        self.inputs.extend(lost.map(Input::Disconnected));
    }

    /// A connection says goodbye once, and an attempt not at all. Returns the neighbour that this leaves without one.
    fn close(&mut self, id: SocketId) -> Option<NodeId> {
        let mut session = self.sessions.remove(&id)?;
        if !session.connection.is_handshaking() {
            session.connection.close(Instant::now(), VarInt::from_u32(0), Bytes::new());
            session.transmit(&mut self.outlet);
        }
        self.timers.remove(&id);
        self.held.remove(&id);
        self.attempts.retain(|&attempt| attempt != id);
        let has_yet_to_say =
            iter::from_fn(|| session.connection.poll_endpoint_events()).any(|event| event.is_drained());
        if has_yet_to_say || !session.connection.is_drained() {
            self.endpoint.handle_event(ConnectionHandle(id.0), EndpointEvent::drained());
        }
        self.peers.get_mut(&session.node)?.forget(id).then_some(session.node)
    }

    fn connection(&self, node: NodeId) -> Option<SocketId> {
        self.peers.get(&node)?.connection
    }

    fn peer(&mut self, now: Instant, node: NodeId) -> &mut Peer {
        self.peers.entry(node).or_insert_with(|| Peer::new(now, self.handshakes.identity.charter.node < node))
    }
}

/// What QUIC calls an Initial: a long header of type 0.
fn is_first_packet(datagram: &[u8]) -> bool {
    datagram.first().is_some_and(|byte| byte & 0b1011_0000 == 0b1000_0000)
}
