//! Link faults, below TLS.
//!
//! Bytes cross loopback at once, each write with a stamp of its time. The reading end holds them until the link would
//! have delivered them. So what is under way does not depend on the writer's process, and the time that loopback takes
//! is part of the delay instead of an addition to it. Between hosts the time counts from the arrival of the bytes,
//! so there the real network's delay is an addition. The reader also books each write on the lines of both ends, which
//! all processes of a host share.

mod datagrams;
mod doze;
mod links;
mod socket;
mod stamp;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, IoSlice};
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use scree_base::{Charter, NodeId};
use scree_faults::{Dial, Lines};
use scree_net::{Cookie, PREAMBLE_BYTES, Ready, SocketId, Wire};

use crate::board::{Board, Gauge};
use crate::clock;
pub use datagrams::FaultyDatagrams;
use doze::Doze;
pub use links::Links;
use socket::Socket;
use stamp::STAMP_BYTES;

/// Takes a full packet from the kernel in one call.
const SCRATCH_BYTES: usize = 96 << 10;
/// A time that has always passed.
const AT_ONCE: Duration = Duration::ZERO;

pub struct FaultyWire<W> {
    real: W,
    board: Arc<Board>,
    links: Links,
    /// By the ids that the node knows, which a dial has before there is a real socket.
    connections: BTreeMap<SocketId, Connection>,
    by_real_id: BTreeMap<SocketId, SocketId>,
    /// When each connection that has something under way needs attention. An idle node has no timer.
    alarms: BTreeMap<SocketId, Duration>,
    /// Not for an endpoint, whose other threads must be able to wake it.
    doze: Option<Doze>,
    next_id: SocketId,
    real_ready: Vec<Ready>,
    scratch: Box<[u8]>,
}

struct Connection {
    peer: NodeId,
    cookie: Cookie,
    phase: Phase,
    /// The real wire sends a preamble with a dialler's first write.
    uncounted_bytes: usize,
    /// The node learns of a call only when the caller's first bytes have crossed the link.
    unannounced: bool,
}

enum Phase {
    /// The real dial, which takes no time, is put off until this one has got through.
    Dialling(Dial, SocketAddr),
    Open(Box<Socket>),
    Failed,
}

impl<W: Wire> FaultyWire<W> {
    pub fn new(real: W, charter: &Charter, board: Arc<Board>, lines: Lines) -> FaultyWire<W> {
        FaultyWire {
            real,
            links: Links::new(charter.node, charter.neighbours.clone(), board.clone(), lines),
            board,
            connections: BTreeMap::new(),
            by_real_id: BTreeMap::new(),
            alarms: BTreeMap::new(),
            doze: charter.node.is_relay().then(Doze::new),
            next_id: SocketId(0),
            real_ready: Vec::new(),
            scratch: vec![0; SCRATCH_BYTES].into(),
        }
    }

    fn add(&mut self, connection: Connection) -> SocketId {
        self.next_id.0 += 1;
        self.connections.insert(self.next_id, connection);
        self.alarms.insert(self.next_id, AT_ONCE);
        self.next_id
    }

    /// Returns the real socket, which is still open.
    fn remove(&mut self, id: SocketId) -> Option<SocketId> {
        self.alarms.remove(&id);
        let Connection { peer, phase: Phase::Open(socket), .. } = self.connections.remove(&id)? else { return None };
        let real = socket.real;
        socket.abandon(self.links.incoming(peer), clock::now());
        self.by_real_id.remove(&real);
        Some(real)
    }

    fn handle_real(&mut self, event: Ready, ready: &mut Vec<Ready>) {
        let (Ready::Accepted(real, ..) | Ready::Readable(real) | Ready::Writable(real)) = event;
        if let Ready::Accepted(_, peer, cookie) = event {
            let phase = Phase::Open(Box::new(Socket::new(real, self.links.is_abroad(peer))));
            let id = self.add(Connection { peer, cookie, phase, uncounted_bytes: 0, unannounced: true });
            self.by_real_id.insert(real, id);
            return;
        }
        let Some(&id) = self.by_real_id.get(&real) else { return };
        let Some(Connection { phase: Phase::Open(socket), unannounced, .. }) = self.connections.get_mut(&id) else {
            return;
        };
        if let Ready::Readable(_) = event {
            socket.note_readable();
            self.alarms.insert(id, AT_ONCE);
        } else if socket.flush(&mut self.real) && !*unannounced {
            ready.push(Ready::Writable(id));
        }
    }

    fn ring_alarms(&mut self, ready: &mut Vec<Ready>) {
        if self.alarms.is_empty() {
            return;
        }
        let (now, mut alarms) = (clock::now(), std::mem::take(&mut self.alarms));
        alarms.retain(|&id, alarm| *alarm > now || self.advance(id, now, ready).map(|next| *alarm = next).is_some());
        self.alarms = alarms;
    }

    /// Returns when the connection next needs attention.
    fn advance(&mut self, id: SocketId, now: Duration, ready: &mut Vec<Ready>) -> Option<Duration> {
        let connection = self.connections.get_mut(&id)?;
        let abroad = self.links.is_abroad(connection.peer);
        let link = self.links.incoming(connection.peer);
        match &mut connection.phase {
            Phase::Dialling(dial, address) => {
                if !dial.poll(now, link) {
                    return Some(dial.wake_at());
                }
                match self.real.dial(connection.peer, *address, connection.cookie) {
                    Ok(real) => {
                        self.by_real_id.insert(real, id);
                        connection.phase = Phase::Open(Box::new(Socket::new(real, abroad)));
                    }
                    Err(_) => {
                        connection.phase = Phase::Failed;
                        ready.push(Ready::Readable(id));
                    }
                }
                None
            }
            Phase::Open(socket) => {
                if socket.advance(&mut self.real, link, now, &mut self.scratch) {
                    let call = std::mem::take(&mut connection.unannounced);
                    ready.push(if call {
                        Ready::Accepted(id, connection.peer, connection.cookie)
                    } else {
                        Ready::Readable(id)
                    });
                }
                socket.wake_at(link)
            }
            Phase::Failed => None,
        }
    }
}

impl<W: Wire> Wire for FaultyWire<W> {
    fn dial(&mut self, peer: NodeId, address: SocketAddr, cookie: Cookie) -> io::Result<SocketId> {
        let phase = Phase::Dialling(Dial::new(clock::now(), self.links.incoming(peer)), address);
        Ok(self.add(Connection { peer, cookie, phase, uncounted_bytes: PREAMBLE_BYTES, unannounced: false }))
    }

    fn read(&mut self, id: SocketId, buffer: &mut [u8]) -> io::Result<usize> {
        let socket = self.connections.get_mut(&id).ok_or(ErrorKind::NotConnected)?.socket()?;
        let count = socket.read(buffer)?;
        if socket.wants_input() {
            self.alarms.insert(id, AT_ONCE);
        }
        Ok(count)
    }

    fn write(&mut self, id: SocketId, buffers: &[IoSlice]) -> io::Result<usize> {
        let connection = self.connections.get_mut(&id).ok_or(ErrorKind::NotConnected)?;
        let (peer, socket) = (connection.peer, connection.socket()?);
        let count = socket.write(&mut self.real, buffers)?;
        if socket.provoke_reset(|| clock::now() + self.links.incoming(peer).delay()) {
            self.alarms.insert(id, AT_ONCE);
        }
        self.board.add(Gauge::BytesOut, (count + std::mem::take(&mut connection.uncounted_bytes)) as u64);
        self.board.add(Gauge::StampBytesOut, STAMP_BYTES as u64);
        Ok(count)
    }

    fn close(&mut self, id: SocketId) {
        if let Some(real) = self.remove(id) {
            self.real.close(real);
        }
    }

    fn reset(&mut self, id: SocketId) {
        if let Some(real) = self.remove(id) {
            self.real.reset(real);
        }
    }

    fn set_muted(&mut self, id: SocketId, is_muted: bool) {
        if let Some(Connection { phase: Phase::Open(socket), .. }) = self.connections.get(&id) {
            self.real.set_muted(socket.real, is_muted);
        }
    }

    fn wait(&mut self, deadline: Option<Instant>, ready: &mut Vec<Ready>) -> io::Result<()> {
        let alarm = self.alarms.values().min().copied().map(clock::instant);
        let mut events = std::mem::take(&mut self.real_ready);
        let deadline = alarm.into_iter().chain(deadline).min();
        if let (Some(doze), Some(deadline)) = (&mut self.doze, deadline) {
            doze.until(deadline, &self.links);
        }
        self.real.wait(deadline, &mut events)?;
        self.doze.iter_mut().for_each(Doze::note_look);
        for event in events.drain(..) {
            self.handle_real(event, ready);
        }
        self.real_ready = events;
        self.ring_alarms(ready);
        Ok(())
    }

    fn waker(&self) -> Waker {
        self.real.waker()
    }

    /// The board has a cell for each link, so under the lab only keys may change.
    fn reload(&mut self, identity: &scree_net::Identity) {
        self.real.reload(identity);
    }

    fn note_payload(&mut self, bytes: u64) {
        self.board.add(Gauge::PayloadBytesOut, bytes);
    }
}

impl Connection {
    fn socket(&mut self) -> io::Result<&mut Socket> {
        match &mut self.phase {
            Phase::Dialling(..) => Err(ErrorKind::WouldBlock.into()),
            Phase::Open(socket) => Ok(socket),
            Phase::Failed => Err(ErrorKind::ConnectionRefused.into()),
        }
    }
}
