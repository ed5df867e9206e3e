//! One UDP socket for all neighbours, with segmentation offload in both directions.

use std::io::{self, ErrorKind, IoSliceMut};
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token};
use quinn_udp::{RecvMeta, UdpSocketState};

use crate::alarm::Alarm;
use crate::tcp::PollWaker;

/// As far as TCP's own buffers grow. The system's `rmem_max` and `wmem_max` may allow less.
const KERNEL_BUFFER_BYTES: usize = 4 << 20;
/// The kernel joins datagrams up to this size.
const SLOT_BYTES: usize = 64 << 10;
const SLOTS: usize = 16;
/// Full datagrams that fit one slot.
const SEGMENTS_MAX: usize = 44;

const SOCKET: Token = Token(0);
const WAKER: Token = Token(1);
const ALARM: Token = Token(2);

pub(super) struct Socket {
    pub waker: Waker,
    udp: UdpSocket,
    state: UdpSocketState,
    poll: Poll,
    events: Events,
    alarm: Alarm,
    slots: Box<[u8]>,
    readable: bool,
}

impl Socket {
    pub fn bind(address: SocketAddr) -> io::Result<Socket> {
        let (poll, mut udp) = (Poll::new()?, UdpSocket::bind(address)?);
        poll.registry().register(&mut udp, SOCKET, Interest::READABLE)?;
        let state = UdpSocketState::new((&udp).into())?;
        state.set_recv_buffer_size((&udp).into(), KERNEL_BUFFER_BYTES)?;
        state.set_send_buffer_size((&udp).into(), KERNEL_BUFFER_BYTES)?;
        Ok(Socket {
            waker: Arc::new(PollWaker(mio::Waker::new(poll.registry(), WAKER)?)).into(),
            alarm: Alarm::new(poll.registry(), ALARM)?,
            events: Events::with_capacity(3),
            slots: vec![0; SLOTS * SLOT_BYTES].into(),
            readable: false,
            udp,
            state,
            poll,
        })
    }

    pub fn wait(&mut self, deadline: Option<Instant>) -> io::Result<()> {
        let now = Instant::now();
        let busy = self.readable || deadline.is_some_and(|deadline| deadline <= now);
        if let Some(deadline) = deadline.filter(|_| !busy) {
            self.alarm.ring_by(now, deadline)?;
        }
        match self.poll.poll(&mut self.events, busy.then_some(Duration::ZERO)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => self.readable = true,
            result => result?,
        }
        self.readable |= self.events.iter().any(|event| event.token() == SOCKET);
        Ok(())
    }

    /// What one system call brings.
    pub fn receive(&mut self) -> Vec<(SocketAddr, BytesMut)> {
        let mut datagrams = Vec::new();
        if !self.readable {
            return datagrams;
        }
        let mut slots: Vec<_> = self.slots.chunks_mut(SLOT_BYTES).map(IoSliceMut::new).collect();
        let mut metas = [RecvMeta::default(); SLOTS];
        let count = self.state.recv((&self.udp).into(), &mut slots, &mut metas).unwrap_or(0);
        self.readable = count == SLOTS;
        for (slot, meta) in slots.iter().zip(&metas).take(count) {
            let mut joined = BytesMut::from(&slot[..meta.len]);
            while !joined.is_empty() {
                datagrams.push((meta.addr, joined.split_to(meta.stride.min(joined.len()))));
            }
        }
        datagrams
    }

    pub fn segments_max(&self) -> usize {
        self.state.max_gso_segments().min(SEGMENTS_MAX)
    }

    /// What the kernel refuses is lost, as it could be further on.
    pub fn send(&self, transmit: &quinn_proto::Transmit, buffer: &[u8]) {
        let &quinn_proto::Transmit { destination, size, segment_size, src_ip, .. } = transmit;
        let datagrams = quinn_udp::Transmit { destination, ecn: None, contents: &buffer[..size], segment_size, src_ip };
        self.state.try_send((&self.udp).into(), &datagrams).ok();
    }
}
