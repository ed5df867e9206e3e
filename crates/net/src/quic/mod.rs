//! Links over QUIC, for networks that lose packets. Calls cross and connections make way as they do over TCP.

mod handshake;
mod session;
mod socket;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::task::Waker;
use std::time::Instant;
use std::{io, mem};

use bytes::{Bytes, BytesMut};
use quinn_proto::{Connection, ConnectionHandle, DatagramEvent, Endpoint, EndpointEvent, Event, Incoming, VarInt};
use scree_base::NodeId;
use scree_mesh::{Input, Output, Transmit};

use self::handshake::Handshakes;
use self::session::{Broken, Session};
use self::socket::Socket;
use crate::connection::SEND_AT_ONCE_BYTES;
use crate::links::{HANDSHAKES_MAX, connections_max};
use crate::network::Transport;
use crate::peer::{Direction, Peer};
use crate::rate::Warnings;
use crate::{Identity, SocketId};

pub struct Quic {
    socket: Socket,
    endpoint: Endpoint,
    handshakes: Handshakes,
    peers: BTreeMap<NodeId, Peer>,
    /// By the number of their [`ConnectionHandle`].
    sessions: BTreeMap<SocketId, Box<Session>>,
    /// Sessions whose handshake is not done, oldest first.
    attempts: VecDeque<SocketId>,
    unread: BTreeSet<SocketId>,
    unflushed: BTreeSet<SocketId>,
    inputs: VecDeque<Input>,
    buffer: Vec<u8>,
    warnings: Warnings,
}

impl Quic {
    pub fn bind(address: SocketAddr, identity: Identity) -> io::Result<Quic> {
        let node = identity.charter.node;
        let handshakes = Handshakes::new(identity);
        // Only opens first packets. Each call is then accepted with its own caller's key pinned.
        let doorman = handshakes.server(node)?;
        Ok(Quic {
            socket: Socket::bind(address)?,
            endpoint: Endpoint::new(Default::default(), Some(doorman), true, None),
            handshakes,
            peers: BTreeMap::new(),
            sessions: BTreeMap::new(),
            attempts: VecDeque::new(),
            unread: BTreeSet::new(),
            unflushed: BTreeSet::new(),
            inputs: VecDeque::new(),
            buffer: Vec::new(),
            warnings: Warnings::new(),
        })
    }
}

impl Transport for Quic {
    fn waker(&self) -> Waker {
        self.socket.waker.clone()
    }

    fn wait(&mut self, deadline: Option<Instant>) -> io::Result<Instant> {
        let at_once = (!self.unread.is_empty() || !self.inputs.is_empty()).then(Instant::now);
        let timers = self.sessions.values_mut().filter_map(|session| session.connection.poll_timeout());
        self.socket.wait(timers.chain(at_once).chain(deadline).min())?;
        Ok(Instant::now())
    }

    fn receive(&mut self, now: Instant, deliver: impl FnMut(Input)) {
        for (from, datagram) in self.socket.receive() {
            self.handle_datagram(now, from, datagram);
        }
        for (&id, session) in &mut self.sessions {
            if session.connection.poll_timeout().is_some_and(|due| due <= now) {
                session.connection.handle_timeout(now);
                self.unread.insert(id);
            }
        }
        self.close_stuck_attempts(now);
        for id in mem::take(&mut self.unread) {
            self.unflushed.insert(id);
            self.read(now, id);
        }
        self.inputs.drain(..).for_each(deliver);
    }

    fn handle_output(&mut self, now: Instant, output: Output) {
        match output {
            Output::Send(node, transmit) => self.send(now, node, transmit),
            Output::Dial(node) => {
                self.dial(now, node).unwrap_or_else(|why| self.warnings.warn(format_args!("cannot dial {node}: {why}")))
            }
            Output::Close(node) => {
                if let Some(id) = self.peer(now, node).connection {
                    self.close(id);
                }
                self.inputs.retain(|input| !matches!(input, Input::Disconnected(lost) if *lost == node));
            }
        }
    }

    fn flush(&mut self) {
        for id in mem::take(&mut self.unflushed) {
            self.write(id);
        }
    }
}

impl Quic {
    fn handle_datagram(&mut self, now: Instant, from: SocketAddr, datagram: BytesMut) {
        self.buffer.clear();
        match self.endpoint.handle(now, from, None, None, datagram, &mut self.buffer) {
            Some(DatagramEvent::ConnectionEvent(ConnectionHandle(number), event)) => {
                if let Some(session) = self.sessions.get_mut(&SocketId(number)) {
                    session.connection.handle_event(event);
                    self.unread.insert(SocketId(number));
                }
            }
            Some(DatagramEvent::NewConnection(call)) => self.accept(now, call),
            Some(DatagramEvent::Response(transmit)) => self.socket.send(&transmit, &self.buffer),
            None => {}
        }
    }

    fn dial(&mut self, now: Instant, node: NodeId) -> io::Result<()> {
        let address = self.handshakes.identity.addresses.get(&node).copied();
        let address = address.ok_or_else(|| io::Error::other("it has no address"))?;
        if self.peer(now, node).may_dial(now) {
            let config = self.handshakes.client(node)?;
            let call = self.endpoint.connect(now, config, address, "0.0.0.0").map_err(io::Error::other)?;
            self.begin(now, node, call, Direction::Dialled);
        }
        Ok(())
    }

    fn accept(&mut self, now: Instant, call: Incoming) {
        let caller = self.handshakes.caller(call.orig_dst_cid()).filter(|&node| self.peer(now, node).may_call(now));
        let Some((node, Ok(config))) = caller.map(|node| (node, self.handshakes.server(node))) else {
            return self.endpoint.ignore(call);
        };
        if let Ok(call) = self.endpoint.accept(call, now, &mut self.buffer, Some(config)) {
            self.begin(now, node, call, Direction::Accepted);
        }
    }

    fn begin(&mut self, now: Instant, node: NodeId, call: (ConnectionHandle, Connection), direction: Direction) {
        let id = SocketId(call.0.0);
        self.sessions.insert(id, Box::new(Session::new(node, call.1)));
        self.unflushed.insert(id);
        self.attempts.push_back(id);
        let surplus = self.peer(now, node).begin(now, id, direction);
        let oldest = self.attempts.front().copied().filter(|_| self.attempts.len() > HANDSHAKES_MAX);
        if let Some(id) = surplus.or(oldest) {
            self.close(id);
        }
    }

    /// It needs no timer: an attempt that repeats its packets has one, and a quiet one costs nothing until the next turn.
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
                None => return self.read_frames(now, id),
            }
        }
    }

    fn read_frames(&mut self, now: Instant, id: SocketId) {
        let session = self.sessions.get_mut(&id).expect("it was just polled");
        let (node, mut frames) = (session.node, Vec::new());
        let outcome = session.read(&mut frames);
        // QUIC's own acknowledgements and probes do not count as use.
        if !frames.is_empty() {
            self.peer(now, node).last_used = now;
        }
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
        tracing::debug!("connected to {node}");
        self.inputs.push_back(Input::Connected(node));
        self.attempts.retain(|&attempt| attempt != id);
        self.peer(now, node).last_used = now;
        if self.sessions.len() - self.attempts.len() > connections_max(self.handshakes.identity.charter.node) {
            let connections = self.peers.values().filter_map(|peer| Some((peer.last_used, peer.connection?)));
            if let Some((_, idlest)) = connections.filter(|&(_, other)| other != id).min() {
                self.disconnect(idlest);
            }
        }
    }

    fn send(&mut self, now: Instant, node: NodeId, transmit: Transmit) {
        let Some(id) = self.peer(now, node).connection else { return };
        self.peer(now, node).last_used = now;
        let large = transmit.body.len() >= SEND_AT_ONCE_BYTES;
        match self.sessions.get_mut(&id).expect("a peer's connection is open").outbox.push(transmit) {
            Ok(()) if large => self.write(id),
            Ok(()) => drop(self.unflushed.insert(id)),
            Err(full) => self.fail(id, &full.into()),
        }
    }

    fn write(&mut self, id: SocketId) {
        match self.sessions.get_mut(&id).map(|session| session.write()) {
            Some(Err(broken)) => self.fail(id, &broken),
            _ => self.transmit(id),
        }
    }

    fn transmit(&mut self, id: SocketId) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let segments = self.socket.segments_max();
        self.buffer.clear();
        while let Some(transmit) = session.connection.poll_transmit(Instant::now(), segments, &mut self.buffer) {
            self.socket.send(&transmit, &self.buffer);
            self.buffer.clear();
        }
    }

    fn fail(&mut self, id: SocketId, broken: &Broken) {
        self.warnings.warn(format_args!("cut off {}: {broken}", self.sessions[&id].node));
        self.disconnect(id);
    }

    fn disconnect(&mut self, id: SocketId) {
        let lost = self.close(id);
        self.inputs.extend(lost.map(Input::Disconnected));
    }

    /// Says goodbye once; if that is lost, a stateless reset answers the next packet. Returns the neighbour that this
    /// leaves without a connection.
    fn close(&mut self, id: SocketId) -> Option<NodeId> {
        self.sessions.get_mut(&id)?.connection.close(Instant::now(), VarInt::from_u32(0), Bytes::new());
        self.transmit(id);
        let session = self.sessions.remove(&id)?;
        self.attempts.retain(|&attempt| attempt != id);
        if !session.connection.is_drained() {
            self.endpoint.handle_event(ConnectionHandle(id.0), EndpointEvent::drained());
        }
        self.peers.get_mut(&session.node)?.forget(id).then_some(session.node)
    }

    fn peer(&mut self, now: Instant, node: NodeId) -> &mut Peer {
        self.peers.entry(node).or_insert_with(|| Peer::new(now, self.handshakes.identity.charter.node < node))
    }
}
