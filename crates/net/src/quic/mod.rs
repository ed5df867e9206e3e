//! Links over QUIC, to be measured against TCP. Unlike those, they have no bound on the number of connections.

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

pub use self::handshake::Congestion;
use self::handshake::Handshakes;
use self::session::{Broken, Session};
use self::socket::Socket;
use crate::network::Transport;
use crate::peer::{Direction, Peer};
use crate::{Identity, SocketId};

/// As over TCP, a packet does not wait for the next to be signed.
const SEND_AT_ONCE_BYTES: usize = 16 << 10;

pub struct Quic {
    socket: Socket,
    endpoint: Endpoint,
    handshakes: Handshakes,
    peers: BTreeMap<NodeId, Peer>,
    /// By the number of their [`ConnectionHandle`].
    sessions: BTreeMap<SocketId, Box<Session>>,
    unflushed: BTreeSet<SocketId>,
    inputs: VecDeque<Input>,
    buffer: Vec<u8>,
}

impl Quic {
    pub fn bind(address: SocketAddr, identity: Identity, congestion: Congestion) -> io::Result<Quic> {
        let node = identity.charter.node;
        let handshakes = Handshakes::new(identity, congestion);
        // Only opens first packets. Each call is then accepted with its own caller's key pinned.
        let doorman = handshakes.server(node)?;
        Ok(Quic {
            socket: Socket::bind(address)?,
            endpoint: Endpoint::new(Default::default(), Some(doorman), true, None),
            handshakes,
            peers: BTreeMap::new(),
            sessions: BTreeMap::new(),
            unflushed: BTreeSet::new(),
            inputs: VecDeque::new(),
            buffer: Vec::new(),
        })
    }
}

impl Transport for Quic {
    fn waker(&self) -> Waker {
        self.socket.waker.clone()
    }

    fn wait(&mut self, deadline: Option<Instant>) -> io::Result<Instant> {
        let at_once = (!self.inputs.is_empty()).then(Instant::now);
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
                self.unflushed.insert(id);
            }
        }
        for id in self.unflushed.clone() {
            self.read(now, id);
        }
        self.inputs.drain(..).for_each(deliver);
    }

    fn handle_output(&mut self, now: Instant, output: Output) {
        match output {
            Output::Send(node, transmit) => self.send(now, node, transmit),
            Output::Dial(node) => {
                self.dial(now, node).unwrap_or_else(|why| tracing::debug!("cannot dial {node}: {why}"))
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
                    self.unflushed.insert(SocketId(number));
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
        self.peer(now, node).expired(now).collect::<Vec<_>>().into_iter().for_each(|id| self.disconnect(id));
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
        if let Some(surplus) = self.peer(now, node).begin(now, id, direction) {
            self.close(surplus);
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
                None => {
                    let outcome = session.read(&mut |frame| self.inputs.push_back(Input::Frame(node, frame)));
                    return outcome.unwrap_or_else(|broken| self.fail(id, &broken));
                }
            }
        }
    }

    fn adopt(&mut self, now: Instant, node: NodeId, id: SocketId) {
        for superseded in self.peer(now, node).adopt(id) {
            self.close(superseded);
        }
        tracing::debug!("connected to {node}");
        self.inputs.push_back(Input::Connected(node));
    }

    fn send(&mut self, now: Instant, node: NodeId, transmit: Transmit) {
        let Some(id) = self.peer(now, node).connection else { return };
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
        tracing::debug!("cut off {}: {broken}", self.sessions[&id].node);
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
        if !session.connection.is_drained() {
            self.endpoint.handle_event(ConnectionHandle(id.0), EndpointEvent::drained());
        }
        self.peers.get_mut(&session.node)?.forget(id).then_some(session.node)
    }

    fn peer(&mut self, now: Instant, node: NodeId) -> &mut Peer {
        self.peers.entry(node).or_insert_with(|| Peer::new(now, self.handshakes.identity.charter.node < node))
    }
}
