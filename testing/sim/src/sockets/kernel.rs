//! What the product's transports take for the operating system.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind, IoSlice};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Waker;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use scree_base::NodeId;
use scree_faults::SEND_BUFFER_BYTES_MAX;
use scree_net::{Batch, Cookie, Datagrams, Identity, Progress, Ready, Remote, Simulated, SocketId, System, Wire};

use super::udp::Volley;
use crate::Traffic;
use crate::clock::Clock;
use crate::cpu::{meter, prices};

/// What the product asks the kernel for.
const DATAGRAM_BUFFER_BYTES: usize = 4 << 20;
/// As the product's socket gives.
const DATAGRAM_BYTES_PER_TURN: usize = 512 << 10;
/// By how much the header of TCP is longer.
const TCP_OVER_UDP_BYTES: usize = 24;

/// One node's. It outlasts the node's processes.
#[derive(Clone)]
pub struct Kernel(Arc<Mutex<State>>);

pub(super) struct State {
    node: NodeId,
    /// Whether a batch of datagrams passes the kernel in one piece.
    has_offload: bool,
    datagram_bytes_max: usize,
    clock: Option<Clock>,
    /// The standard library's time at which the node's clock reads zero. Only differences from it are ever used.
    epoch: Instant,
    rng: ChaCha8Rng,
    /// That of the latest `wait`.
    deadline: Option<Instant>,
    pub streams: BTreeMap<SocketId, Stream>,
    streams_made: usize,
    pub ready: Vec<Ready>,
    /// Each with the time when it came, if it has not woken the process.
    volleys: VecDeque<(Option<Duration>, Volley)>,
    allows_quiet: bool,
    heeds_quiet: bool,
    volley_bytes: usize,
    /// Whose datagrams the socket's filter drops.
    pub shed: Vec<NodeId>,
    /// With the time at which the process made each.
    pub calls: Vec<(Duration, Call)>,
    pub traffic: Traffic,
}

/// What a process has asked of the network.
pub(super) enum Call {
    Dial(SocketId, NodeId, Cookie),
    Write(SocketId, Bytes),
    Close(SocketId),
    Reset(SocketId),
    Send(Volley),
}

/// One end of a TCP connection.
#[derive(Default)]
pub(super) struct Stream {
    pub unread: VecDeque<Bytes>,
    pub is_ended: bool,
    pub unacknowledged_bytes: usize,
    /// Only what has been acknowledged, and the resends that this takes on average.
    pub progress: Progress,
    pub is_blocked: bool,
    /// Until its first bytes have come, and the process is told of it.
    pub caller: Option<(NodeId, Cookie)>,
}

pub fn address(node: NodeId) -> SocketAddr {
    (Ipv4Addr::from_bits(node.index() as u32 + 1), 1).into()
}

fn node_at(address: SocketAddr) -> NodeId {
    let SocketAddr::V4(address) = address else { unreachable!("no node has such an address") };
    NodeId::from_index(address.ip().to_bits() as usize - 1)
}

impl Kernel {
    pub(super) fn new(node: NodeId, has_offload: bool, segment_bytes: usize, seed: u64) -> Kernel {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(node.index() as u64);
        Kernel(Arc::new(Mutex::new(State {
            node,
            has_offload,
            datagram_bytes_max: segment_bytes + TCP_OVER_UDP_BYTES,
            clock: None,
            epoch: Instant::now(),
            rng,
            deadline: None,
            streams: BTreeMap::new(),
            streams_made: 0,
            ready: Vec::new(),
            volleys: VecDeque::new(),
            allows_quiet: false,
            heeds_quiet: false,
            volley_bytes: 0,
            shed: Vec::new(),
            calls: Vec::new(),
            traffic: Traffic::default(),
        })))
    }

    /// For a process that starts, and whenever its clock jumps.
    pub fn set_clock(&self, clock: Clock) {
        self.lock().clock = Some(clock);
    }

    pub fn has_news(&self) -> bool {
        let state = self.lock();
        !state.ready.is_empty() || !state.volleys.is_empty()
    }

    /// The simulator's time until which the latest `wait` would have slept.
    pub fn deadline(&self) -> Option<Duration> {
        let state = self.lock();
        Some(state.clock?.when(scree_base::Instant::START + (state.deadline? - state.epoch)))
    }

    /// What the node's clock read at that time of the standard library's.
    pub fn reading(&self, at: Instant) -> scree_base::Instant {
        scree_base::Instant::START + (at - self.lock().epoch)
    }

    pub fn count_frame(&self) {
        self.lock().traffic.frames += 1;
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic ends the run")
    }
}

impl State {
    pub fn is_listening(&self) -> bool {
        self.clock.is_some()
    }

    pub fn open(&mut self, stream: Stream) -> SocketId {
        self.streams_made += 1;
        self.streams.insert(SocketId(self.streams_made), stream);
        SocketId(self.streams_made)
    }

    /// Returns whether it wakes the process.
    pub fn take_volley(&mut self, now: Duration, volley: Volley) -> bool {
        let is_quiet = self.allows_quiet && Batch { bytes: &volley.bytes, stride: volley.stride }.is_quiet();
        if self.is_listening() && self.volley_bytes < DATAGRAM_BUFFER_BYTES {
            self.volley_bytes += volley.bytes.len();
            self.volleys.push_back((is_quiet.then_some(now), volley));
        }
        !is_quiet || self.heeds_quiet
    }

    pub fn end_process(&mut self, now: Duration) {
        self.calls.extend(std::mem::take(&mut self.streams).into_keys().map(|socket| (now, Call::Close(socket))));
        (self.allows_quiet, self.heeds_quiet) = (false, false);
        (self.clock, self.deadline, self.ready, self.volleys, self.volley_bytes, self.shed) = Default::default();
    }

    fn instant(&self, at: Duration) -> Instant {
        self.epoch + self.clock.expect("only a running process asks").read(at).since_start()
    }

    fn call(&mut self, call: Call) {
        self.calls.push((meter::now(), call));
    }

    fn stream(&mut self, socket: SocketId) -> io::Result<&mut Stream> {
        self.streams.get_mut(&socket).ok_or(ErrorKind::NotConnected.into())
    }
}

impl Simulated for Kernel {
    fn now(&self) -> Instant {
        self.lock().instant(meter::now())
    }

    /// Only differences within one turn are taken.
    fn thread_time(&self) -> Duration {
        meter::now()
    }

    fn note_quic_session(&self) {
        prices::QUIC_SESSION.charge(1);
    }

    fn seed(&self) -> [u8; 32] {
        self.lock().rng.random()
    }
}

impl Wire for Kernel {
    fn dial(&mut self, peer: NodeId, _: SocketAddr, cookie: Cookie) -> io::Result<SocketId> {
        prices::TCP_SOCKET.charge(1);
        let mut state = self.lock();
        let socket = state.open(Stream::default());
        state.call(Call::Dial(socket, peer, cookie));
        Ok(socket)
    }

    fn read(&mut self, socket: SocketId, buffer: &mut [u8]) -> io::Result<usize> {
        let mut state = self.lock();
        let stream = state.stream(socket)?;
        let Some(first) = stream.unread.front_mut() else {
            return if stream.is_ended { Ok(0) } else { Err(ErrorKind::WouldBlock.into()) };
        };
        let count = first.len().min(buffer.len());
        first.copy_to_slice(&mut buffer[..count]);
        stream.unread.pop_front_if(|first| first.is_empty());
        prices::TCP_READ_BYTE.charge(count);
        prices::TLS_BYTE.charge(count);
        Ok(count)
    }

    fn write(&mut self, socket: SocketId, buffers: &[IoSlice]) -> io::Result<usize> {
        let mut state = self.lock();
        let stream = state.stream(socket)?;
        stream.is_blocked = stream.unacknowledged_bytes >= SEND_BUFFER_BYTES_MAX;
        if stream.is_blocked {
            return Err(ErrorKind::WouldBlock.into());
        }
        let bytes = Vec::from_iter(buffers.iter().map(|buffer| &buffer[..])).concat();
        let count = bytes.len();
        stream.unacknowledged_bytes += count;
        prices::TLS_CALL.charge(1);
        prices::TLS_BYTE.charge(count);
        prices::TCP_WRITE.charge(1);
        prices::TCP_WRITE_BYTE.charge(count);
        state.traffic.bytes += count as u64;
        state.call(Call::Write(socket, bytes.into()));
        Ok(count)
    }

    fn close(&mut self, socket: SocketId) {
        let mut state = self.lock();
        state.streams.remove(&socket);
        state.call(Call::Close(socket));
    }

    fn reset(&mut self, socket: SocketId) {
        let mut state = self.lock();
        state.streams.remove(&socket);
        state.call(Call::Reset(socket));
    }

    fn progress(&self, socket: SocketId) -> Progress {
        self.lock().streams.get(&socket).map(|stream| stream.progress).unwrap_or_default()
    }

    /// Returns at once, and leaves the sleeping to the simulator.
    fn wait(&mut self, deadline: Option<Instant>, ready: &mut Vec<Ready>) -> io::Result<()> {
        let mut state = self.lock();
        state.deadline = deadline;
        for news in state.ready.iter().filter(|news| !matches!(news, Ready::Writable(_))) {
            prices::TCP_SOCKET.charge(matches!(news, Ready::Accepted(..)).into());
            prices::TCP_READ.charge(1);
            prices::TLS_CALL.charge(1);
        }
        ready.append(&mut state.ready);
        Ok(())
    }

    fn waker(&self) -> Waker {
        Waker::noop().clone()
    }

    fn reload(&mut self, _: &Identity) {}

    fn system(&self) -> System {
        System::simulated(Arc::new(self.clone()))
    }

    fn note_payload(&mut self, bytes: u64) {
        self.lock().traffic.payload_bytes += bytes;
    }
}

impl Datagrams for Kernel {
    fn send(&mut self, to: Remote, batch: Batch) -> io::Result<()> {
        if batch.stride > self.lock().datagram_bytes_max {
            return Err(io::Error::other("it exceeds the MTU"));
        }
        prices::QUIC_BATCH.charge(1);
        prices::QUIC_BYTE.charge(batch.bytes.len());
        prices::UDP_SEND.charge(1);
        let mut state = self.lock();
        let price = if state.has_offload { prices::UDP_SEND_DATAGRAM } else { prices::UDP_SEND_LONE_DATAGRAM };
        price.charge(batch.datagrams().len());
        state.traffic.bytes += batch.bytes.len() as u64;
        let link = [state.node, node_at(to.address)];
        state.call(Call::Send(Volley { link, sent: meter::now(), bytes: batch.bytes.into(), stride: batch.stride }));
        Ok(())
    }

    fn receive(&mut self, mut deliver: impl FnMut(Remote, Batch)) {
        self.receive_timed(|_, from, batch| deliver(from, batch));
    }

    fn receive_timed(&mut self, mut deliver: impl FnMut(Option<Instant>, Remote, Batch)) {
        let mut turn_bytes = 0;
        let price =
            if self.lock().has_offload { prices::UDP_RECEIVE_DATAGRAM } else { prices::UDP_RECEIVE_LONE_DATAGRAM };
        while turn_bytes < DATAGRAM_BYTES_PER_TURN {
            let Some((came, volley)) = self.lock().volleys.pop_front() else { break };
            turn_bytes += volley.bytes.len();
            prices::UDP_RECEIVE.charge(1);
            price.charge(volley.datagrams());
            prices::QUIC_BATCH.charge(1);
            prices::QUIC_BYTE.charge(volley.bytes.len());
            let came = came.map(|at| self.lock().instant(at));
            deliver(came, address(volley.link[0]).into(), Batch { bytes: &volley.bytes, stride: volley.stride });
        }
        self.lock().volley_bytes -= turn_bytes;
    }

    fn allow_quiet(&mut self, _: usize) {
        self.lock().allows_quiet = true;
    }

    fn heed_quiet(&mut self, is_heeded: bool) {
        self.lock().heeds_quiet = is_heeded;
    }

    fn next_at(&self) -> Option<Instant> {
        let heeds_quiet = self.lock().heeds_quiet;
        let has_more = self.lock().volleys.iter().any(|(came, _)| came.is_none() || heeds_quiet);
        has_more.then(|| self.now())
    }

    fn note_payload(&mut self, bytes: u64) {
        Wire::note_payload(self, bytes);
    }

    fn shed(&mut self, sources: &[std::net::SocketAddr]) {
        self.lock().shed = sources.iter().map(|&source| node_at(source)).collect();
    }
}
