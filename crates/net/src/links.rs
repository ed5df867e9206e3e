//! A node's connections over TCP: turns the machine's outputs into bytes, and bytes into its inputs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::task::Waker;
use std::time::{Duration, Instant};
use std::{io, mem};

use scree_base::NodeId;
use scree_mesh::{Input, Output, Transmit};

use crate::connection::{Broken, Connection};
use crate::crowd::{self, Peers};
use crate::frame::FrameError;
use crate::hoard::held_bytes_max;
use crate::network::Transport;
use crate::peer::{Direction, Peer};
use crate::rate::Warnings;
use crate::tls::Tls;
use crate::{Disorder, Identity, Ready, SocketId, Wire};

/// Keeps a relay's memory apart from its degree. `crowd` says which connection makes way.
pub const RELAY_CONNECTIONS_MAX: usize = 64;
/// An endpoint keeps many routes warm, and stays within the usual limit of 1,024 open files.
const ENDPOINT_CONNECTIONS_MAX: usize = 640;
/// What all strangers together can make a relay hold, in half-sent frames and unread answers.
const STRANGERS_BYTES_MAX: usize = 1 << 20;
/// When they hold more, the one that has been above this share the longest makes way.
const STRANGER_SHARE_BYTES: usize = STRANGERS_BYTES_MAX / RELAY_CONNECTIONS_MAX;
/// Short queues are the usual case, and all of them together come to a few MiB.
const QUEUE_UNCHECKED_BYTES: usize = 64 << 10;
/// Of all neighbours together.
pub(crate) const HANDSHAKES_MAX: usize = 192;
/// What one connection may deliver before the others have had their turn: two packets.
pub(crate) const READ_BYTES_PER_TURN: usize = 192 << 10;
/// How often stuck handshakes are looked for, while there are any.
const SWEEP_GAP: Duration = Duration::from_secs(1);

pub(crate) fn connections_max(node: NodeId) -> usize {
    if node.is_relay() { RELAY_CONNECTIONS_MAX } else { ENDPOINT_CONNECTIONS_MAX }
}

pub struct Links<W> {
    wire: W,
    identity: Identity,
    tls: Tls,
    peers: Peers,
    sockets: BTreeMap<SocketId, (NodeId, Box<Connection>)>,
    handshakes: BTreeSet<SocketId>,
    unread: BTreeSet<SocketId>,
    unflushed: BTreeSet<SocketId>,
    inputs: VecDeque<Input>,
    next_sweep: Instant,
    ready: Vec<Ready>,
    scratch: Box<[u8]>,
    warnings: Warnings,
}

impl<W: Wire> Links<W> {
    pub fn new(wire: W, identity: Identity) -> Links<W> {
        Links {
            wire,
            tls: Tls::new(&identity.key),
            identity,
            peers: BTreeMap::new(),
            sockets: BTreeMap::new(),
            handshakes: BTreeSet::new(),
            unread: BTreeSet::new(),
            unflushed: BTreeSet::new(),
            inputs: VecDeque::new(),
            next_sweep: Instant::now(),
            ready: Vec::new(),
            scratch: vec![0; READ_BYTES_PER_TURN].into(),
            warnings: Warnings::new(),
        }
    }

    /// Closes the connection and all attempts, without telling the machine.
    pub(crate) fn abandon(&mut self, node: NodeId) {
        let sockets = self.sockets.iter().filter(|(_, (peer, _))| *peer == node).map(|(&socket, _)| socket);
        for socket in sockets.collect::<Vec<_>>() {
            self.close(socket);
        }
        self.inputs.retain(|input| !matches!(input, Input::Disconnected(lost) if *lost == node));
    }

    pub(crate) fn disorder(&self, node: NodeId) -> Option<Disorder> {
        self.wire.disorder(self.peers.get(&node)?.connection?)
    }
}

impl<W: Wire> Transport for Links<W> {
    fn waker(&self) -> Waker {
        self.wire.waker()
    }

    fn wait(&mut self, deadline: Option<Instant>) -> io::Result<Instant> {
        let at_once = (!self.unread.is_empty() || !self.inputs.is_empty()).then(Instant::now);
        let sweep = (!self.handshakes.is_empty()).then_some(self.next_sweep);
        let mut ready = mem::take(&mut self.ready);
        self.wire.wait([at_once, sweep, deadline].into_iter().flatten().min(), &mut ready)?;
        let now = Instant::now();
        ready.drain(..).for_each(|ready| self.handle_ready(now, ready));
        self.ready = ready;
        if sweep.is_some_and(|sweep| sweep <= now) {
            self.sweep(now);
        }
        Ok(now)
    }

    /// Gives each socket that has something to say one turn.
    fn receive(&mut self, now: Instant, mut deliver: impl FnMut(Input)) {
        self.inputs.drain(..).for_each(&mut deliver);
        for socket in mem::take(&mut self.unread) {
            self.read(now, socket);
            self.inputs.drain(..).for_each(&mut deliver);
        }
    }

    fn handle_output(&mut self, now: Instant, output: Output) {
        match output {
            Output::Send(node, transmit) => self.send(now, node, transmit),
            Output::Dial(node) => {
                if let Err(error) = self.dial(now, node) {
                    self.warnings.warn(format_args!("cannot dial {node}: {error}"));
                }
            }
            Output::Keep(node) => self.peer(now, node).keep(now),
            Output::Close(node) => {
                tracing::debug!("gave up the connection to {node}");
                if let Some(socket) = self.peers.get(&node).and_then(|peer| peer.connection) {
                    // Or the kernel would go on sending it all, and keep a narrow link from the next connection.
                    self.wire.reset(socket);
                    self.forget(socket);
                }
                self.inputs.retain(|input| !matches!(input, Input::Disconnected(lost) if *lost == node));
            }
        }
    }

    fn flush(&mut self) {
        while let Some(socket) = self.unflushed.pop_first() {
            if let Some((_, connection)) = self.sockets.get_mut(&socket)
                && let Err(broken) = connection.flush(&mut self.wire)
            {
                self.fail(socket, &broken);
            }
        }
    }

    fn reload(&mut self, identity: Identity) {
        self.wire.reload(&identity);
        self.tls = Tls::new(&identity.key);
        let earlier = mem::replace(&mut self.identity, identity);
        let stale = self.sockets.iter().filter(|(_, (node, _))| !self.identity.keeps(&earlier, *node));
        for socket in stale.map(|(&socket, _)| socket).collect::<Vec<_>>() {
            self.disconnect(socket);
        }
    }
}

impl<W: Wire> Links<W> {
    fn handle_ready(&mut self, now: Instant, ready: Ready) {
        match ready {
            Ready::Accepted(socket, node) => self.accept(now, socket, node),
            Ready::Readable(socket) => drop(self.unread.insert(socket)),
            Ready::Writable(socket) => {
                let Some((node, connection)) = self.sockets.get_mut(&socket) else { return };
                if !mem::replace(&mut connection.writable, true) {
                    self.unflushed.insert(socket);
                    self.peers.entry(*node).and_modify(|peer| peer.note_writable(now, socket));
                }
            }
        }
    }

    fn dial(&mut self, now: Instant, node: NodeId) -> io::Result<()> {
        let keys = self.identity.neighbour_keys(node).ok_or_else(|| io::Error::other("it is no neighbour"))?;
        let address = *self.identity.addresses.get(&node).ok_or_else(|| io::Error::other("it has no address"))?;
        if self.peer(now, node).may_dial(now) {
            let tls = self.tls.client(&keys).map_err(io::Error::other)?;
            let socket = self.wire.dial(node, address)?;
            self.begin(now, node, socket, tls, Direction::Dialled);
        }
        Ok(())
    }

    fn accept(&mut self, now: Instant, socket: SocketId, node: NodeId) {
        let keys = self.identity.neighbour_keys(node);
        match keys.filter(|_| self.admit_call(now, node)).and_then(|keys| self.tls.server(&keys).ok()) {
            Some(tls) => {
                self.unread.insert(socket);
                self.begin(now, node, socket, tls, Direction::Accepted);
            }
            None => {
                self.warnings.warn(format_args!("refused a connection from {node}: it calls too often"));
                self.wire.close(socket);
            }
        }
    }

    fn admit_call(&mut self, now: Instant, node: NodeId) -> bool {
        self.peer(now, node);
        crowd::admit_call(&mut self.peers, now, node)
    }

    fn begin(&mut self, now: Instant, node: NodeId, socket: SocketId, tls: rustls::Connection, direction: Direction) {
        let connection = Connection::new(socket, tls, direction == Direction::Accepted);
        self.sockets.insert(socket, (node, Box::new(connection)));
        self.handshakes.insert(socket);
        let surplus = self.peer(now, node).begin(now, socket, direction);
        let weakest = || (self.handshakes.len() > HANDSHAKES_MAX).then(|| crowd::weakest_attempt(&self.peers, now))?;
        if let Some(socket) = surplus.or_else(weakest) {
            self.close(socket);
        }
    }

    fn read(&mut self, now: Instant, socket: SocketId) {
        let Some((node, connection)) = self.sockets.get_mut(&socket) else { return };
        let (node, mut frames) = (*node, Vec::new());
        let outcome = connection.read(&mut self.wire, &mut self.scratch, &mut frames);
        // An attempt that the caller has already given up must not replace a connection that works.
        if connection.is_authenticated() && outcome.is_ok() && self.handshakes.remove(&socket) {
            self.adopt(now, node, socket);
        }
        if !self.handshakes.contains(&socket) {
            self.inputs.extend(frames.into_iter().map(|frame| Input::Frame(node, frame)));
        }
        self.unflushed.insert(socket);
        match outcome {
            Ok(more) => self.unread.extend(more.then_some(socket)),
            Err(broken) => return self.fail(socket, &broken),
        }
        self.check_hoard(now, socket);
    }

    fn adopt(&mut self, now: Instant, node: NodeId, socket: SocketId) {
        for superseded in self.peer(now, node).adopt(socket) {
            self.close(superseded);
        }
        tracing::debug!("connected to {node}");
        self.inputs.push_back(Input::Connected(node));
        if self.sockets.len() - self.handshakes.len() > connections_max(self.identity.charter.node)
            && let Some(weakest) = crowd::weakest_connection(&self.peers, socket)
        {
            self.disconnect(weakest);
        }
    }

    fn send(&mut self, now: Instant, node: NodeId, transmit: Transmit) {
        let Some(socket) = self.peers.get(&node).and_then(|peer| peer.connection) else { return };
        let (_, connection) = self.sockets.get_mut(&socket).expect("a peer's connection is open");
        connection.turnover.add(now, transmit.head.len() + transmit.body.len());
        match connection.send(&mut self.wire, transmit) {
            Ok(()) => drop(self.unflushed.insert(socket)),
            Err(broken) => return self.fail(socket, &broken),
        }
        if connection.queued_bytes() > QUEUE_UNCHECKED_BYTES {
            self.shed_stalest_queue(now);
        }
        self.check_hoard(now, socket);
    }

    fn check_hoard(&mut self, now: Instant, socket: SocketId) {
        let Some((node, connection)) = self.sockets.get_mut(&socket) else { return };
        let is_stranger = |node: &NodeId| !self.peers[node].is_kept(now);
        let hoards = connection.held_bytes() > STRANGER_SHARE_BYTES && self.identity.charter.node.is_relay();
        connection.hoarding_since = hoards.then(|| connection.hoarding_since.unwrap_or(now));
        if !hoards || !is_stranger(node) {
            return;
        }
        let strangers = self.sockets.iter().filter(|(_, (node, _))| is_stranger(node));
        let hoards = strangers.map(|(&socket, (_, it))| (it.hoarding_since, socket, it.held_bytes()));
        if hoards.clone().map(|(.., bytes)| bytes).sum::<usize>() > STRANGERS_BYTES_MAX
            && let Some((_, oldest, _)) = hoards.filter(|&(.., bytes)| bytes > STRANGER_SHARE_BYTES).min()
        {
            self.fail(oldest, &FrameError::Hoarding.into());
        }
    }

    fn shed_stalest_queue(&mut self, now: Instant) {
        let node = self.identity.charter.node;
        let queues = self.sockets.iter().map(|(&socket, (_, it))| (socket, it.queued_bytes(), &it.turnover));
        if queues.clone().map(|(_, bytes, _)| bytes).sum::<usize>() > held_bytes_max(node)
            && let Some((stalest, ..)) = queues.max_by_key(|&(_, bytes, turnover)| turnover.staleness(now, node, bytes))
        {
            self.fail(stalest, &FrameError::OutboxFull.into());
        }
    }

    fn sweep(&mut self, now: Instant) {
        self.next_sweep = now + SWEEP_GAP;
        let expired: Vec<SocketId> = self.peers.values().flat_map(|peer| peer.expired(now)).collect();
        for socket in expired {
            self.close(socket);
        }
    }

    fn fail(&mut self, socket: SocketId, broken: &Broken) {
        let (node, _) = self.sockets[&socket];
        match broken {
            Broken::Wire(error) => tracing::debug!("lost a connection to {node}: {error}"),
            _ => self.warnings.warn(format_args!("cut off {node}: {broken}")),
        }
        self.disconnect(socket);
    }

    fn disconnect(&mut self, socket: SocketId) {
        let lost = self.close(socket);
        self.inputs.extend(lost.map(Input::Disconnected));
    }

    /// Returns the neighbour that this leaves without a connection.
    fn close(&mut self, socket: SocketId) -> Option<NodeId> {
        self.sockets.contains_key(&socket).then(|| self.wire.close(socket))?;
        self.forget(socket)
    }

    fn forget(&mut self, socket: SocketId) -> Option<NodeId> {
        let (node, _) = self.sockets.remove(&socket)?;
        self.handshakes.remove(&socket);
        self.peers.get_mut(&node)?.forget(socket).then_some(node)
    }

    fn peer(&mut self, now: Instant, node: NodeId) -> &mut Peer {
        self.peers.entry(node).or_insert_with(|| Peer::new(now, self.identity.charter.node < node))
    }
}
