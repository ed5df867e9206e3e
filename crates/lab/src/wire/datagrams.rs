//! Link faults, below QUIC. As with streams, the writer stamps and the reader holds, but what is lost here stays lost.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use scree_base::{Charter, NodeId, decode, encode};
use scree_net::{Batch, Datagrams};

use super::links::Links;
use crate::board::{Board, Gauge};
use crate::clock;

/// When a datagram was sent, and by whom.
type Stamp = (u64, NodeId);
const STAMP_BYTES: usize = size_of::<u64>() + size_of::<NodeId>();
/// Each datagram meets its fate as one network packet, so it has to fit 1,500 bytes with the headers of IP and UDP.
const DATAGRAM_BYTES_MAX: usize = 1472;
/// The rest waits in the kernel, which drops what it has no room for.
const HELD_BYTES_MAX: usize = 8 << 20;

pub struct FaultyDatagrams<D> {
    real: D,
    node: NodeId,
    board: Arc<Board>,
    links: Links,
    /// By the time of arrival, then by the order of coming.
    travelling: BTreeMap<(Duration, u64), Volley>,
    volleys: u64,
    held_bytes: usize,
    stamped: Vec<u8>,
}

/// What the link has left of datagrams that were sent together. They arrive with the last.
struct Volley {
    peer: NodeId,
    from: SocketAddr,
    sent: Duration,
    bytes: Vec<u8>,
    stride: usize,
}

impl<D: Datagrams> FaultyDatagrams<D> {
    pub fn new(real: D, charter: &Charter, board: Arc<Board>) -> FaultyDatagrams<D> {
        FaultyDatagrams {
            real,
            node: charter.node,
            links: Links::new(charter.node, charter.neighbours.clone(), board.clone()),
            board,
            travelling: BTreeMap::new(),
            volleys: 0,
            held_bytes: 0,
            stamped: Vec::new(),
        }
    }

    fn take_input(&mut self) {
        self.real.receive(|from, batch| {
            let datagrams: Vec<_> = batch.datagrams().filter_map(<[u8]>::split_first_chunk::<STAMP_BYTES>).collect();
            for together in datagrams.chunk_by(|(a, _), (b, _)| a == b) {
                if let Some((arrives, volley)) = Volley::launch(&mut self.links, from, together) {
                    self.volleys += 1;
                    self.held_bytes += volley.bytes.len();
                    self.travelling.insert((arrives, self.volleys), volley);
                }
            }
        });
    }
}

impl<D: Datagrams> Datagrams for FaultyDatagrams<D> {
    fn send(&mut self, to: SocketAddr, batch: Batch) {
        assert!(batch.stride <= DATAGRAM_BYTES_MAX, "a real link would not carry it");
        let stamp = encode(&(clock::to_nanos(clock::now()), self.node));
        self.stamped.clear();
        for part in batch.datagrams().flat_map(|datagram| [&stamp[..], datagram]) {
            self.stamped.extend_from_slice(part);
        }
        self.real.send(to, Batch { bytes: &self.stamped, stride: STAMP_BYTES + batch.stride });
        self.board.add(Gauge::BytesOut, batch.bytes.len() as u64);
        self.board.add(Gauge::StampBytesOut, (self.stamped.len() - batch.bytes.len()) as u64);
    }

    fn receive(&mut self, mut deliver: impl FnMut(SocketAddr, Batch)) {
        if self.held_bytes < HELD_BYTES_MAX {
            self.take_input();
        }
        let now = clock::now();
        while let Some(first) = self.travelling.first_entry().filter(|first| first.key().0 <= now) {
            let volley = first.remove();
            self.held_bytes -= volley.bytes.len();
            if self.links.from(volley.peer).stayed_up(volley.sent, now) {
                deliver(volley.from, Batch { bytes: &volley.bytes, stride: volley.stride });
            }
        }
    }

    fn next_at(&self) -> Option<Instant> {
        let arrival = self.travelling.first_key_value().map(|(&(arrives, _), _)| clock::instant(arrives));
        arrival.into_iter().chain(self.real.next_at().filter(|_| self.held_bytes < HELD_BYTES_MAX)).min()
    }

    fn note_payload(&mut self, bytes: u64) {
        self.board.add(Gauge::PayloadBytesOut, bytes);
    }
}

impl Volley {
    /// Returns it with its time of arrival, unless nothing is left of it.
    fn launch(
        links: &mut Links,
        from: SocketAddr,
        datagrams: &[(&[u8; STAMP_BYTES], &[u8])],
    ) -> Option<(Duration, Volley)> {
        let (stamp, first) = datagrams[0];
        let (sent_ns, peer) = decode::<Stamp>(stamp).ok().filter(|&(_, peer)| links.is_neighbour(peer))?;
        let now = clock::now();
        let sent = if links.is_abroad(peer) { now } else { Duration::from_nanos(sent_ns).min(now) };
        let link = links.from(peer);
        let (mut bytes, mut arrives) = (Vec::with_capacity(datagrams.len() * first.len()), None);
        for (_, datagram) in datagrams {
            if let Some(time) = link.carry_datagram(sent, datagram.len()) {
                bytes.extend_from_slice(datagram);
                arrives = Some(time);
            }
        }
        Some((arrives?, Volley { peer, from, sent, bytes, stride: first.len() }))
    }
}
