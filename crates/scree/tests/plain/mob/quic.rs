//! A hostile neighbour on QUIC. It runs the product's own, on a socket that withholds what suits it.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Instant;

use scree_mesh::Connection;
use scree_mesh::wire::Frame;
use scree_net::quic::Quic;
use scree_net::{Batch, Datagrams, Identity, Peers, Remote};

use super::{HUB, PAUSE, junk};

const TURNS_PER_PAUSE: u32 = 10;
/// Enough for a handshake: in all, and in one group.
const HANDSHAKE_DATAGRAMS: usize = 12;
const SMALL_GROUP_DATAGRAMS: usize = 4;

#[derive(Clone, Copy, PartialEq)]
enum Trick {
    Redial,
    /// Never hears an answer.
    StallHandshakes,
    /// Sends too little of every other group for it to be mended, which also leaves gaps in the stream.
    LeaveGaps,
    PingAndNeverAcknowledge,
    SendJunk,
}

struct Socket {
    udp: UdpSocket,
    trick: Trick,
    batches_sent: usize,
    datagrams_heard: usize,
    refusals: Arc<AtomicUsize>,
}

/// Until the hub is gone.
pub fn riot(identity: Identity, calls: Arc<AtomicUsize>) {
    let tricks =
        [Trick::Redial, Trick::StallHandshakes, Trick::LeaveGaps, Trick::PingAndNeverAcknowledge, Trick::SendJunk];
    let (trick, refusals) = (tricks[identity.charter.node.index() % tricks.len()], Arc::<AtomicUsize>::default());
    let (mut peers, hub) = (Peers::new(identity.charter.node), Connection::dialled(HUB));
    let mut quic = Quic::new(Socket::new(identity.addresses[&HUB], trick, &refusals), identity);
    while refusals.load(Relaxed) == 0 {
        if trick == Trick::Redial {
            peers.hang_up(hub);
        }
        if !peers.is_connected(HUB) {
            calls.fetch_add(1, Relaxed);
            quic.dial(&mut peers, Instant::now(), HUB);
        }
        match trick {
            Trick::Redial | Trick::StallHandshakes => {}
            Trick::LeaveGaps | Trick::SendJunk => quic.send(&mut peers, hub, junk().encode()),
            Trick::PingAndNeverAcknowledge => {
                (0..500).for_each(|_| quic.send(&mut peers, hub, Frame::Ping(0).encode()))
            }
        }
        for _ in 0..TURNS_PER_PAUSE {
            quic.flush(&mut peers);
            sleep(PAUSE / TURNS_PER_PAUSE);
            peers.sweep(Instant::now());
            quic.receive(&mut peers, Instant::now());
            while peers.poll_input().is_some() {}
        }
    }
}

impl Socket {
    fn new(hub: SocketAddr, trick: Trick, refusals: &Arc<AtomicUsize>) -> Socket {
        let udp = UdpSocket::bind("127.0.0.1:0").unwrap();
        udp.connect(hub).and_then(|()| udp.set_nonblocking(true)).unwrap();
        Socket { udp, trick, batches_sent: 0, datagrams_heard: 0, refusals: refusals.clone() }
    }

    fn is_deaf(&self) -> bool {
        self.trick == Trick::StallHandshakes
            || self.trick == Trick::PingAndNeverAcknowledge && self.datagrams_heard > HANDSHAKE_DATAGRAMS
    }

    fn note(&self, outcome: std::io::Result<usize>) -> Option<usize> {
        let is_refused = outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused);
        self.refusals.fetch_add(is_refused.into(), Relaxed);
        outcome.ok()
    }
}

impl Datagrams for Socket {
    fn send(&mut self, _: Remote, batch: Batch) -> io::Result<()> {
        self.batches_sent += 1;
        let is_cut = self.trick == Trick::LeaveGaps && self.batches_sent.is_multiple_of(2);
        for datagram in batch.datagrams().take(if is_cut { SMALL_GROUP_DATAGRAMS } else { usize::MAX }) {
            self.note(self.udp.send(datagram));
        }
        Ok(())
    }

    fn receive(&mut self, mut deliver: impl FnMut(Remote, Batch)) {
        let mut buffer = [0; 1500];
        while let Some(bytes) = self.note(self.udp.recv(&mut buffer)) {
            self.datagrams_heard += 1;
            if !self.is_deaf() {
                deliver(self.udp.peer_addr().unwrap().into(), Batch { bytes: &buffer[..bytes], stride: bytes });
            }
        }
    }

    fn next_at(&self) -> Option<Instant> {
        None
    }
}
