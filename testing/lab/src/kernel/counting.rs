//! The product's sockets as they are, but for counting what is written to them.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Waker;
use std::time::Instant;

use scree_base::NodeId;
use scree_net::{
    Batch, Cookie, Datagrams, Dual, Identity, Network, PREAMBLE_BYTES, Ready, Remote, SocketId, Tcp, TransportKind,
    Udp, Wire,
};

use super::Namespace;
use crate::board::{Board, Gauge};

struct CountedTcp {
    real: Tcp,
    board: Arc<Board>,
    namespace: Option<Namespace>,
    /// Dials whose first write, and so their preamble, is yet to come.
    unwritten: Vec<SocketId>,
}

struct CountedUdp {
    real: Udp,
    board: Arc<Board>,
}

/// An endpoint stays outside its namespace, where its clients are, and gives it here to dial from.
pub fn counted(
    (tcp, udp): (Tcp, Udp),
    board: Arc<Board>,
    namespace: Option<Namespace>,
    only: Option<TransportKind>,
) -> impl Network {
    let datagrams = CountedUdp { real: udp, board: board.clone() };
    Dual { wire: CountedTcp { real: tcp, board, namespace, unwritten: Vec::new() }, datagrams, only }
}

impl CountedTcp {
    fn take_unwritten(&mut self, socket: SocketId) -> bool {
        self.unwritten.extract_if(.., |other| *other == socket).next().is_some()
    }
}

impl Wire for CountedTcp {
    fn dial(&mut self, peer: NodeId, address: SocketAddr, cookie: Cookie) -> io::Result<SocketId> {
        let mut dial = || self.real.dial(peer, address, cookie).inspect(|&socket| self.unwritten.push(socket));
        match &self.namespace {
            Some(namespace) => namespace.visit(dial)?,
            None => dial(),
        }
    }

    fn read(&mut self, socket: SocketId, buffer: &mut [u8]) -> io::Result<usize> {
        self.real.read(socket, buffer)
    }

    fn write(&mut self, socket: SocketId, buffers: &[IoSlice]) -> io::Result<usize> {
        let count = self.real.write(socket, buffers)?;
        let preamble_bytes = if self.take_unwritten(socket) { PREAMBLE_BYTES } else { 0 };
        self.board.add(Gauge::BytesOut, (preamble_bytes + count) as u64);
        Ok(count)
    }

    fn close(&mut self, socket: SocketId) {
        self.take_unwritten(socket);
        self.real.close(socket);
    }

    fn reset(&mut self, socket: SocketId) {
        self.take_unwritten(socket);
        self.real.reset(socket);
    }

    fn set_muted(&mut self, socket: SocketId, is_muted: bool) {
        self.real.set_muted(socket, is_muted);
    }

    fn take_reset(&mut self, socket: SocketId) -> bool {
        self.real.take_reset(socket)
    }

    fn wait(&mut self, deadline: Option<Instant>, ready: &mut Vec<Ready>) -> io::Result<()> {
        self.real.wait(deadline, ready)
    }

    fn nap(&mut self, time: std::time::Duration) {
        self.real.nap(time);
    }

    fn waker(&self) -> Waker {
        self.real.waker()
    }

    fn reload(&mut self, identity: &Identity) {
        self.real.reload(identity);
    }

    fn note_payload(&mut self, bytes: u64) {
        self.board.add(Gauge::PayloadBytesOut, bytes);
    }
}

impl Datagrams for CountedUdp {
    fn send(&mut self, to: Remote, batch: Batch) -> io::Result<()> {
        self.real.send(to, batch).inspect(|()| self.board.add(Gauge::BytesOut, batch.bytes.len() as u64))
    }

    fn receive(&mut self, deliver: impl FnMut(Remote, Batch)) {
        self.real.receive(deliver);
    }

    fn receive_timed(&mut self, deliver: impl FnMut(Option<Instant>, Remote, Batch)) {
        self.real.receive_timed(deliver);
    }

    fn allow_quiet(&mut self, prefix_bytes: usize) {
        self.real.allow_quiet(prefix_bytes);
    }

    fn heed_quiet(&mut self, is_heeded: bool) {
        self.real.heed_quiet(is_heeded);
    }

    fn next_at(&self) -> Option<Instant> {
        self.real.next_at()
    }

    fn shed(&mut self, sources: &[std::net::SocketAddr]) {
        self.real.shed(sources);
    }

    fn close_spare_port(&mut self, number: u64) {
        self.real.close_spare_port(number);
    }

    fn note_payload(&mut self, bytes: u64) {
        self.board.add(Gauge::PayloadBytesOut, bytes);
    }
}
