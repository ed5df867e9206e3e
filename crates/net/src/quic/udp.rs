//! One UDP socket for all neighbours, with segmentation offload in both directions.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};

use crate::Tcp;

/// As far as TCP's own buffers grow. The system's `rmem_max` and `wmem_max` may allow less.
const KERNEL_BUFFER_BYTES: usize = 4 << 20;
/// The kernel joins datagrams up to this size.
const SLOT_BYTES: usize = 64 << 10;
/// It takes no more in one call, since that with its headers has to pass for one datagram.
const SEND_BYTES_MAX: usize = 63 << 10;
const SLOTS: usize = 8;
/// For all neighbours together. An endpoint's turn brings hundreds of short answers, and none should wait for the next.
const BYTES_PER_TURN: usize = 512 << 10;
/// Each datagram can open a group of parity however short it is, and the kernel hands over dozens as one batch.
const DATAGRAM_WEIGHT_BYTES_MIN: usize = 256;
const BATCH_WEIGHT_BYTES_MIN: usize = 2 * DATAGRAM_WEIGHT_BYTES_MIN;

/// Datagrams laid end to end. All but the last are `stride` bytes long.
#[derive(Clone, Copy, Debug)]
pub struct Batch<'a> {
    pub bytes: &'a [u8],
    pub stride: usize,
}

/// The layer below QUIC. It never blocks: the [`crate::Wire`] beside it does the sleeping for both.
pub trait Datagrams: Send + 'static {
    /// What cannot be sent is lost, as it could be further on.
    fn send(&mut self, to: SocketAddr, batch: Batch);

    /// One turn's worth.
    fn receive(&mut self, deliver: impl FnMut(SocketAddr, Batch));

    /// When `receive` is known to have something. Other arrivals wake the wire.
    fn next_at(&self) -> Option<Instant>;

    /// For a layer that keeps accounts: this much of what was just sent is client payload, or its parity.
    fn note_payload(&mut self, _bytes: u64) {}
}

pub struct Udp {
    socket: UdpSocket,
    state: UdpSocketState,
    /// Empty until the first datagram comes, which on clean links is never.
    slots: Vec<u8>,
    readable: Arc<AtomicBool>,
}

impl<'a> Batch<'a> {
    pub fn datagrams(self) -> std::slice::Chunks<'a, u8> {
        self.bytes.chunks(self.stride.max(1))
    }

    fn weight_bytes(self) -> usize {
        self.bytes.len().max(BATCH_WEIGHT_BYTES_MIN).max(self.datagrams().len() * DATAGRAM_WEIGHT_BYTES_MIN)
    }
}

impl Udp {
    /// Takes the port that `tcp` listens on.
    pub fn beside(tcp: &Tcp) -> io::Result<Udp> {
        let socket = UdpSocket::bind(tcp.address()?)?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES)?;
        Ok(Udp { readable: tcp.watch_datagrams(&socket)?, socket, state, slots: Vec::new() })
    }
}

/// For a node that has TCP alone.
impl Datagrams for () {
    fn send(&mut self, _: SocketAddr, _: Batch) {}

    fn receive(&mut self, _: impl FnMut(SocketAddr, Batch)) {}

    fn next_at(&self) -> Option<Instant> {
        None
    }
}

/// For a node whose settings decide.
impl Datagrams for Option<Udp> {
    fn send(&mut self, to: SocketAddr, batch: Batch) {
        self.iter_mut().for_each(|datagrams| datagrams.send(to, batch));
    }

    fn receive(&mut self, mut deliver: impl FnMut(SocketAddr, Batch)) {
        self.iter_mut().for_each(|datagrams| datagrams.receive(&mut deliver));
    }

    fn next_at(&self) -> Option<Instant> {
        self.as_ref()?.next_at()
    }
}

impl Datagrams for Udp {
    fn send(&mut self, destination: SocketAddr, batch: Batch) {
        let together = self.state.max_gso_segments().min(SEND_BYTES_MAX / batch.stride).max(1);
        for contents in batch.bytes.chunks(batch.stride * together) {
            let segment_size = Some(batch.stride).filter(|&stride| stride < contents.len());
            let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            self.state.try_send((&self.socket).into(), &transmit).ok();
        }
    }

    fn receive(&mut self, mut deliver: impl FnMut(SocketAddr, Batch)) {
        let mut turn_bytes = 0;
        while turn_bytes < BYTES_PER_TURN && self.readable.load(Relaxed) {
            if self.slots.is_empty() {
                self.slots = vec![0; SLOTS * SLOT_BYTES];
            }
            let mut slots: Vec<_> = self.slots.chunks_mut(SLOT_BYTES).map(IoSliceMut::new).collect();
            let mut metas = [RecvMeta::default(); SLOTS];
            let count = self.state.recv((&self.socket).into(), &mut slots, &mut metas).unwrap_or(0);
            self.readable.store(count == SLOTS, Relaxed);
            for (slot, meta) in slots.iter().zip(&metas).take(count) {
                let batch = Batch { bytes: &slot[..meta.len], stride: meta.stride };
                turn_bytes += batch.weight_bytes();
                deliver(meta.addr, batch);
            }
        }
    }

    fn next_at(&self) -> Option<Instant> {
        self.readable.load(Relaxed).then(Instant::now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_of_tiny_datagrams_do_not_stretch_a_turn() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let (address, state) = (socket.local_addr().unwrap(), UdpSocketState::new((&socket).into()).unwrap());
        let mut udp = Udp { socket, state, slots: Vec::new(), readable: Arc::new(true.into()) };
        (0..100).for_each(|_| udp.send(address, Batch { bytes: &[0; 64 * 8], stride: 8 }));
        let mut datagrams = 0;
        udp.receive(|_, batch| datagrams += batch.datagrams().len());
        assert!((1..=BYTES_PER_TURN / DATAGRAM_WEIGHT_BYTES_MIN + SLOTS * 64).contains(&datagrams), "{datagrams}");
    }
}
