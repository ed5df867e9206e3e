//! The wire that the product uses.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use nix::sys::socket::{setsockopt, sockopt};
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType};
use scree_base::NodeId;

use crate::listen::BACKLOG;
use crate::peer::address::{Origin, can_call_from, canonical, own_address};
use crate::peer::preamble::{PREAMBLE_BYTES, Preambles};
use crate::peer::warnings::Warnings;
use crate::runtime::alarm::Alarm;
use crate::tcp::black_hole::{BlackHoles, Progress, Segment};
use crate::tcp::info::progress;
use crate::tcp::regrowth::Regrowth;
use crate::{Cookie, Identity, Ready, SocketId, Wire};

/// Callers that have not said who they are. The oldest makes way; a neighbour says so in its first packet.
const CALLERS_MAX: usize = 128;
/// So that a flood of calls leaves time for the connections that exist.
const ACCEPTS_PER_WAIT_MAX: usize = 16;
const EVENTS_PER_WAIT_MAX: usize = 512;
/// A socket that is closed with more unsent is reset. The kernel would keep that for minutes, and a neighbour that does
/// not read could leave megabytes there with each call.
const LINGERING_BYTES_MAX: u64 = 1 << 10;
/// An answer is overdue after this long, and so many times what the far end's kernel took to accept the call.
const PATIENCE_MIN: Duration = Duration::from_secs(1);
const PATIENCE_RTTS: u32 = 3;

const LISTENER: Token = Token(0);
const WAKER: Token = Token(1);
const ALARM: Token = Token(2);
const DATAGRAMS: Token = Token(3);
const FIRST_SOCKET: SocketId = SocketId(4);

/// TCP without Nagle's delay. A call starts with a preamble, which the layers above never see.
pub struct Tcp {
    poll: Poll,
    events: Events,
    waker: Waker,
    alarm: Alarm,
    listener: TcpListener,
    /// The listener's, in canonical form.
    address: SocketAddr,
    /// Which of this host's addresses a neighbour has last called.
    called_at: Option<SocketAddr>,
    black_holes: BlackHoles<NodeId>,
    regrowths: BTreeMap<NodeId, Regrowth>,
    /// For each neighbour, the dials since one was last accepted or refused.
    silent_dials: BTreeMap<NodeId, u64>,
    calls_waiting: bool,
    datagrams_waiting: Arc<AtomicBool>,
    preambles: Preambles,
    callers: BTreeMap<SocketId, Caller>,
    sockets: BTreeMap<SocketId, Socket>,
    next_socket: SocketId,
    warnings: Warnings,
    diversion: Option<([u8; 8], Diversion)>,
}

/// Takes a call of another protocol, which does not block, and the bytes that have been read from it.
type Diversion = Box<dyn FnMut(std::net::TcpStream, Vec<u8>) + Send>;

/// Lets UDP sockets end a [`Wire::wait`].
pub(crate) struct DatagramWatch {
    registry: Registry,
    /// Set when one of them may have datagrams.
    pub is_readable: Arc<AtomicBool>,
}

struct Caller {
    socket: Socket,
    address: SocketAddr,
    preamble: Vec<u8>,
}

struct Socket {
    stream: TcpStream,
    dial: Option<Dial>,
    /// Goes out with the first write.
    unsent_preamble: Vec<u8>,
    /// The last read came up short, so asking the kernel again before its next event would waste a system call.
    drained: bool,
    hung_up: bool,
}

struct Dial {
    callee: NodeId,
    segment: Segment,
    at: Instant,
    /// Known once the call has got through.
    patience: Option<Duration>,
    is_answered: bool,
}

impl Tcp {
    pub fn new(listener: std::net::TcpListener, identity: &Identity) -> io::Result<Tcp> {
        listener.set_nonblocking(true)?;
        rustix::net::listen(&listener, BACKLOG)?;
        // Accepted sockets inherit it.
        rustix::net::sockopt::set_tcp_nodelay(&listener, true)?;
        avoid_bbr(&listener);
        let (poll, mut listener) = (Poll::new()?, TcpListener::from_std(listener));
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        Ok(Tcp {
            events: Events::with_capacity(EVENTS_PER_WAIT_MAX),
            waker: Arc::new(PollWaker(mio::Waker::new(poll.registry(), WAKER)?)).into(),
            alarm: Alarm::new(poll.registry(), ALARM)?,
            poll,
            address: canonical(listener.local_addr()?),
            called_at: None,
            black_holes: BlackHoles::default(),
            regrowths: BTreeMap::new(),
            silent_dials: BTreeMap::new(),
            listener,
            calls_waiting: false,
            datagrams_waiting: Arc::default(),
            preambles: Preambles::new(identity.clone()),
            callers: BTreeMap::new(),
            sockets: BTreeMap::new(),
            next_socket: FIRST_SOCKET,
            warnings: Warnings::new(),
            diversion: None,
        })
    }

    /// Shares the port: calls that begin with `magic` go to `take`.
    pub fn divert(&mut self, magic: [u8; 8], take: impl FnMut(std::net::TcpStream, Vec<u8>) + Send + 'static) {
        self.diversion = Some((magic, Box::new(take)));
    }

    /// Also ends a `wait` each time that `doorbell` is written to. The caller keeps it open.
    pub fn wake_on(&self, doorbell: &impl AsRawFd) -> io::Result<()> {
        self.poll.registry().register(&mut SourceFd(&doorbell.as_raw_fd()), WAKER, Interest::READABLE)
    }

    pub(crate) fn datagram_watch(&self) -> io::Result<DatagramWatch> {
        Ok(DatagramWatch { registry: self.poll.registry().try_clone()?, is_readable: self.datagrams_waiting.clone() })
    }

    pub(crate) fn address(&self) -> SocketAddr {
        self.address
    }

    fn connect(&mut self, peer: NodeId, address: SocketAddr, segment: Segment) -> io::Result<TcpStream> {
        let dials = self.silent_dials.entry(peer).or_default();
        *dials += 1;
        let own = own_address(self.address, self.called_at, *dials);
        call(own, address, *dials, segment.bytes_max()).map(TcpStream::from_std)
    }

    /// A black hole can be too small even for the handshake. So dials ask for ever less while an earlier one is overdue.
    fn segment_for(&self, now: Instant, peer: NodeId) -> Segment {
        let dials = self.sockets.values().filter_map(|socket| socket.dial.as_ref());
        let overdue = dials
            .filter(|dial| dial.callee == peer && !dial.is_answered)
            .filter_map(|dial| Some(dial.segment.smaller((now - dial.at).div_duration_f64(dial.patience?) as usize)));
        overdue.fold(self.black_holes.segment(&peer), Ord::min)
    }

    /// Fails if the connection should make way for one with larger segments.
    fn regrow(&mut self, id: SocketId) -> io::Result<()> {
        let Some(Socket { stream, dial, .. }) = self.sockets.get_mut(&id) else { return Ok(()) };
        let small = dial.as_ref().filter(|dial| dial.segment < Segment::FULL && dial.is_answered);
        let Some(&Dial { callee, segment, patience: Some(patience), .. }) = small else { return Ok(()) };
        let probe = |segment: Segment| {
            let preamble = self.preambles.write(callee, Cookie::INQUIRY).map_err(io::Error::other)?;
            Ok((call(stream.local_addr()?, stream.peer_addr()?, 1, segment.bytes_max())?, preamble))
        };
        let now = Instant::now();
        let regrowth = self.regrowths.entry(callee).or_insert_with(|| Regrowth::new(now));
        let Some(larger) = regrowth.poll(now, (segment, patience), probe) else { return Ok(()) };
        self.black_holes.set(callee, larger);
        *dial = None;
        Err(io::Error::other("larger segments cross the link again"))
    }

    fn remove(&mut self, id: SocketId) -> Option<TcpStream> {
        let Socket { stream, dial, .. } = self.sockets.remove(&id)?;
        if let Some(Dial { callee, segment, is_answered: true, .. }) = dial {
            self.black_holes.set(callee, segment.min(self.black_holes.segment(&callee)));
            let progress = progress(&stream);
            self.black_holes.handle_end(callee, progress);
            if progress.has_seen_gap && self.black_holes.segment(&callee) < segment {
                self.regrowths.entry(callee).and_modify(|it| it.handle_stalled_answers(Instant::now(), segment));
            }
            self.black_holes.set(callee, segment.min(self.black_holes.segment(&callee)));
        }
        Some(stream)
    }

    fn register(&mut self, mut stream: TcpStream, unsent_preamble: Vec<u8>) -> io::Result<(SocketId, Socket)> {
        let id = self.next_socket;
        self.next_socket.0 += 1;
        self.poll.registry().register(&mut stream, Token(id.0), Interest::READABLE | Interest::WRITABLE)?;
        Ok((id, Socket { stream, dial: None, unsent_preamble, drained: false, hung_up: false }))
    }

    fn socket(&mut self, id: SocketId) -> io::Result<&mut Socket> {
        self.sockets.get_mut(&id).ok_or(ErrorKind::NotConnected.into())
    }

    /// A process that is stopped and continued is interrupted here. It looks again, to find what arrived meanwhile.
    fn sleep(&mut self, deadline: Option<Instant>) -> io::Result<()> {
        loop {
            let now = Instant::now();
            let busy = self.calls_waiting || deadline.is_some_and(|deadline| deadline <= now);
            if let Some(deadline) = deadline.filter(|_| !busy) {
                self.alarm.ring_by(now, deadline)?;
            }
            match self.poll.poll(&mut self.events, busy.then_some(Duration::ZERO)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => return result,
            }
        }
    }

    fn accept_calls(&mut self) {
        for _ in 0..ACCEPTS_PER_WAIT_MAX {
            if let Err(error) = self.accept_call() {
                if error.kind() != ErrorKind::WouldBlock {
                    self.warnings.warn(format_args!("cannot accept a connection: {error}"));
                }
                self.calls_waiting = error.kind() == ErrorKind::ConnectionAborted;
                return;
            }
        }
    }

    fn accept_call(&mut self) -> io::Result<()> {
        let (stream, address) = self.listener.accept()?;
        let (id, socket) = self.register(stream, Vec::new())?;
        if self.callers.len() == CALLERS_MAX {
            self.callers.pop_first();
        }
        self.callers.insert(id, Caller { socket, address, preamble: Vec::new() });
        Ok(())
    }

    fn hear_caller(&mut self, id: SocketId) -> Option<Ready> {
        let mut caller = self.callers.remove(&id)?;
        let missing = (PREAMBLE_BYTES - caller.preamble.len()) as u64;
        let outcome = (&caller.socket.stream).take(missing).read_to_end(&mut caller.preamble);
        if let Some((_, take)) = self.diversion.as_mut().filter(|(magic, _)| caller.preamble.starts_with(magic)) {
            self.poll.registry().deregister(&mut caller.socket.stream).ok()?;
            take(caller.socket.stream.into(), caller.preamble);
            return None;
        }
        match outcome {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.callers.insert(id, caller);
                None
            }
            // Neighbours hang up on their spare attempts, which is not worth a warning.
            _ if caller.preamble.is_empty() => None,
            _ => self.admit(id, caller),
        }
    }

    fn admit(&mut self, id: SocketId, caller: Caller) -> Option<Ready> {
        match self.preambles.check(&caller.preamble) {
            Ok((peer, cookie)) => {
                self.called_at = caller.socket.stream.local_addr().ok();
                self.sockets.insert(id, caller.socket);
                Some(Ready::Accepted(id, peer, cookie))
            }
            Err(stranger) => {
                self.warnings.warn(format_args!("refused a connection from {}: {stranger}", caller.address));
                None
            }
        }
    }
}

impl Wire for Tcp {
    fn dial(&mut self, peer: NodeId, address: SocketAddr, cookie: Cookie) -> io::Result<SocketId> {
        let preamble = self.preambles.write(peer, cookie).map_err(io::Error::other)?;
        let now = Instant::now();
        let segment = self.segment_for(now, peer);
        let stream = self.connect(peer, address, segment)?;
        let (id, socket) = self.register(stream, preamble)?;
        let dial = Dial { callee: peer, segment, at: now, patience: None, is_answered: false };
        self.sockets.insert(id, Socket { dial: Some(dial), ..socket });
        Ok(id)
    }

    fn read(&mut self, socket: SocketId, buffer: &mut [u8]) -> io::Result<usize> {
        let socket = self.socket(socket)?;
        if socket.drained && !socket.hung_up {
            return Err(ErrorKind::WouldBlock.into());
        }
        let count = socket.stream.read(buffer)?;
        socket.drained = count < buffer.len();
        socket.dial.iter_mut().for_each(|dial| dial.is_answered |= count > 0);
        Ok(count)
    }

    fn write(&mut self, socket: SocketId, buffers: &[IoSlice]) -> io::Result<usize> {
        self.regrow(socket)?;
        let Socket { stream, unsent_preamble, .. } = self.socket(socket)?;
        while !unsent_preamble.is_empty() {
            let count = stream.write_vectored(&[&[IoSlice::new(unsent_preamble)], buffers].concat())?;
            let of_preamble = unsent_preamble.drain(..count.min(unsent_preamble.len())).len();
            if count > of_preamble {
                return Ok(count - of_preamble);
            }
        }
        stream.write_vectored(buffers)
    }

    fn close(&mut self, socket: SocketId) {
        if self.progress(socket).unsent_bytes > LINGERING_BYTES_MAX {
            self.reset(socket);
        }
        self.remove(socket);
    }

    fn reset(&mut self, socket: SocketId) {
        if let Some(stream) = self.remove(socket) {
            rustix::net::sockopt::set_socket_linger(&stream, Some(Duration::ZERO)).ok();
        }
    }

    fn set_muted(&mut self, id: SocketId, is_muted: bool) {
        let Some(Socket { stream, .. }) = self.sockets.get_mut(&id) else { return };
        let interest = if is_muted { Interest::WRITABLE } else { Interest::READABLE | Interest::WRITABLE };
        if let Err(error) = self.poll.registry().reregister(stream, Token(id.0), interest) {
            self.warnings.warn(format_args!("cannot change what a connection wakes for: {error}"));
        }
    }

    fn progress(&self, socket: SocketId) -> Progress {
        self.sockets.get(&socket).map(|socket| progress(&socket.stream)).unwrap_or_default()
    }

    fn take_reset(&mut self, socket: SocketId) -> bool {
        let socket = self.sockets.get(&socket).filter(|socket| socket.hung_up);
        let error = socket.and_then(|socket| socket.stream.take_error().ok()?);
        error.is_some_and(|error| error.kind() == ErrorKind::ConnectionReset)
    }

    fn wait(&mut self, deadline: Option<Instant>, ready: &mut Vec<Ready>) -> io::Result<()> {
        self.sleep(deadline)?;
        let mut speaking = Vec::new();
        for event in &self.events {
            let id = SocketId(event.token().0);
            let hung_up = event.is_read_closed() || event.is_error();
            self.calls_waiting |= event.token() == LISTENER;
            if event.token() == DATAGRAMS {
                self.datagrams_waiting.store(true, Relaxed);
            }
            if let Some(socket) = self.sockets.get_mut(&id) {
                if let Some(dial) = socket.dial.as_mut().filter(|dial| dial.patience.is_none()) {
                    dial.patience = Some(PATIENCE_MIN + PATIENCE_RTTS * dial.at.elapsed());
                    self.silent_dials.remove(&dial.callee);
                }
                socket.hung_up |= hung_up;
                if event.is_readable() || hung_up {
                    socket.drained = false;
                    ready.push(Ready::Readable(id));
                }
                ready.extend(event.is_writable().then_some(Ready::Writable(id)));
            } else if let Some(caller) = self.callers.get_mut(&id) {
                caller.socket.hung_up |= hung_up;
                speaking.push(id);
            }
        }
        ready.extend(speaking.into_iter().filter_map(|id| self.hear_caller(id)));
        if self.calls_waiting {
            self.accept_calls();
        }
        Ok(())
    }

    fn nap(&mut self, time: Duration) {
        if !self.calls_waiting {
            std::thread::sleep(time);
        }
    }

    fn waker(&self) -> Waker {
        self.waker.clone()
    }

    fn reload(&mut self, identity: &Identity) {
        self.preambles = Preambles::new(identity.clone());
    }
}

impl DatagramWatch {
    pub fn add(&self, socket: &impl AsRawFd) -> io::Result<()> {
        self.registry.register(&mut SourceFd(&socket.as_raw_fd()), DATAGRAMS, Interest::READABLE)
    }

    pub fn remove(&self, socket: &impl AsRawFd) -> io::Result<()> {
        self.registry.deregister(&mut SourceFd(&socket.as_raw_fd()))
    }

    /// Whether room to send should end a wait too. If it always did, each send would bring a wake.
    pub fn await_room(&self, socket: &impl AsRawFd, is_wanted: bool) -> io::Result<()> {
        let interest = if is_wanted { Interest::READABLE | Interest::WRITABLE } else { Interest::READABLE };
        self.registry.reregister(&mut SourceFd(&socket.as_raw_fd()), DATAGRAMS, interest)
    }
}

/// Begins a call from a node that listens on `own`, without blocking. It is the last of so many `dials` in a row.
pub fn call(
    own: SocketAddr,
    callee: SocketAddr,
    dials: u64,
    segment_bytes_max: Option<u32>,
) -> io::Result<std::net::TcpStream> {
    let (mut source, address) = (canonical(own), canonical(callee));
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = rustix::net::socket_with(family, SocketType::STREAM, flags, None)?;
    rustix::net::sockopt::set_tcp_nodelay(&socket, true)?;
    avoid_bbr(&socket);
    if let Some(bytes) = segment_bytes_max {
        setsockopt(&socket, sockopt::TcpMaxSeg, &bytes)?;
    }
    if can_call_from(source, address) && Origin::of(dials) != Origin::Routed {
        source.set_port(0);
        // Otherwise each connection would take a port for itself, and a busy host would run out of them.
        setsockopt(&socket, sockopt::IpBindAddressNoPort, &true)?;
        rustix::net::bind(&socket, &source)?;
    }
    match rustix::net::connect(&socket, &address) {
        Ok(()) | Err(Errno::INPROGRESS) => Ok(socket.into()),
        Err(error) => Err(error.into()),
    }
}

/// Where BBR is the system's default, it stalls a busy link for 200 ms now and then to time the round trip. Only
/// Reno is sure to be allowed without privileges.
fn avoid_bbr(socket: &impl AsFd) {
    use rustix::net::sockopt::set_tcp_congestion;
    set_tcp_congestion(socket, "cubic").or_else(|_| set_tcp_congestion(socket, "reno")).ok();
}

struct PollWaker(mio::Waker);

impl Wake for PollWaker {
    fn wake(self: Arc<Self>) {
        self.0.wake().expect("an open eventfd can be written");
    }
}
