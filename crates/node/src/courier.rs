//! The sockets of a node's [`Gossip`]. They share its ports, and nothing else with its links.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use rustix::net::sockopt;
use scree_base::{Instant, NodeId};
use scree_mesh::fleet::tuning::{CALLERS_MAX, PROBE_GAP, PROBES};
use scree_mesh::fleet::{Action, Call, Gossip, MAGIC, Message};
use scree_net::{BlackHoles, Tcp, TransportKind, Udp, own_address, progress};

use crate::call_limit::CallLimit;

const WAKER: Token = Token(0);
/// How often a courier that is alone looks for callers.
const DOOR_GAP: Duration = Duration::from_millis(10);
const EVENTS_PER_WAIT_MAX: usize = 64;
/// What one socket may bring before the others have had their turn.
const READ_BYTES: usize = 8 << 10;
/// Nearly any path carries so much. These calls are too rare to find out soon about one that silently drops more.
const SEGMENT_BYTES: u32 = 536;
/// A firewall may forget a connection that is silent for minutes.
const SILENCE_MAX: Duration = Duration::from_secs(60);

/// The way to the neighbours. A test rig puts its faults here.
pub trait Route: Send + 'static {
    /// `dial` begins the call.
    fn call(&mut self, _peer: NodeId, dial: &dyn Fn() -> Dialled) -> Dialled {
        dial()
    }

    fn takes_calls(&mut self) -> bool {
        true
    }
}

pub type Dialled = io::Result<std::net::TcpStream>;

pub struct Direct;

impl Route for Direct {}

pub struct Courier {
    poll: Poll,
    events: Events,
    waker: Arc<Waker>,
    route: Box<dyn Route>,
    listen: SocketAddr,
    called_at: Option<SocketAddr>,
    /// From which address each neighbour last answered a call, if the node listens on all.
    sources: BTreeMap<NodeId, SocketAddr>,
    black_holes: BlackHoles<NodeId>,
    arrivals: mpsc::Receiver<Arrival>,
    /// Of a courier that has the port to itself, with the calls that are yet to say what they are.
    door: Option<(TcpListener, VecDeque<std::net::TcpStream>)>,
    limit: CallLimit,
    sockets: BTreeMap<Call, Socket>,
    calls: BTreeMap<Token, Call>,
    /// Those that may have bytes to read, or room to write.
    ready: BTreeSet<Call>,
    next_token: Token,
    /// For each neighbour, the dials since one was answered.
    silent_dials: BTreeMap<NodeId, u64>,
    /// Of a node that dials its links only from this. See [`Message::NeedsUdp`].
    link_socket: Option<UdpSocket>,
    has_datagram: Arc<AtomicBool>,
}

/// With the bytes that the listener has read.
type Arrival = (std::net::TcpStream, Vec<u8>);

struct Socket {
    stream: TcpStream,
    token: Token,
    unsent: Vec<u8>,
}

impl Courier {
    pub fn beside(tcp: &mut Tcp, listen: SocketAddr, route: impl Route) -> io::Result<Courier> {
        let (arrived, arrivals) = mpsc::sync_channel(CALLERS_MAX);
        let courier = Courier::new(listen, route, arrivals)?;
        let bell = courier.waker();
        tcp.divert(MAGIC, move |stream, bytes| _ = arrived.try_send((stream, bytes)).map(|()| bell.wake()));
        Ok(courier)
    }

    /// For a node that has a UDP port, and dials its links over `only`.
    pub fn share(&mut self, udp: &mut Udp, only: Option<TransportKind>) -> io::Result<()> {
        udp.divert(&MAGIC, self.has_datagram.clone());
        self.link_socket = (only == Some(TransportKind::Quic)).then(|| udp.listening_socket()).transpose()?;
        Ok(())
    }

    /// For a node that has no links yet. It hangs up on those.
    pub(crate) fn alone(listener: TcpListener, listen: SocketAddr) -> io::Result<Courier> {
        listener.set_nonblocking(true)?;
        Ok(Courier { door: Some((listener, VecDeque::new())), ..Courier::new(listen, Direct, mpsc::channel().1)? })
    }

    fn new(listen: SocketAddr, route: impl Route, arrivals: mpsc::Receiver<Arrival>) -> io::Result<Courier> {
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        let (sockets, calls, ready, silent_dials) = Default::default();
        let (events, route, next_token) = (Events::with_capacity(EVENTS_PER_WAIT_MAX), Box::new(route), WAKER);
        Ok(Courier {
            poll,
            events,
            waker,
            route,
            listen,
            called_at: None,
            sources: BTreeMap::new(),
            black_holes: BlackHoles::default(),
            arrivals,
            door: None,
            limit: CallLimit::new(),
            sockets,
            calls,
            ready,
            next_token,
            silent_dials,
            link_socket: None,
            has_datagram: Arc::default(),
        })
    }

    pub(crate) fn waker(&self) -> Arc<Waker> {
        self.waker.clone()
    }

    pub(crate) fn wake_on(&self, source: &impl AsRawFd) -> io::Result<()> {
        self.poll.registry().register(&mut SourceFd(&source.as_raw_fd()), WAKER, Interest::READABLE)
    }

    /// It may return early.
    pub(crate) fn wait(&mut self, patience: Duration) {
        let patience = if self.door.is_some() { patience.min(DOOR_GAP) } else { patience };
        self.poll.poll(&mut self.events, Some(if self.ready.is_empty() { patience } else { Duration::ZERO })).ok();
        self.ready.extend(self.events.iter().filter_map(|event| self.calls.get(&event.token())));
    }

    pub(crate) fn receive(&mut self, now: Instant, gossip: &mut Gossip, addresses: &BTreeMap<NodeId, SocketAddr>) {
        if self.has_datagram.swap(false, Relaxed) {
            gossip.handle_datagram();
        }
        for (stream, bytes) in self.take_arrivals() {
            let is_taken = |at: &SocketAddr| self.route.takes_calls() && self.limit.allow(now, at.ip(), addresses);
            let Some(source) = stream.peer_addr().ok().filter(is_taken) else { continue };
            self.called_at = stream.local_addr().ok();
            let call = gossip.handle_accepted(now, source.ip());
            let opened = self.open(call, stream, Vec::new());
            self.check(now, gossip, call, opened);
            gossip.handle_bytes(now, call, &bytes[MAGIC.len()..]);
            self.ready.insert(call);
        }
        let mut buffer = [0; READ_BYTES];
        for call in std::mem::take(&mut self.ready) {
            let Some(socket) = self.sockets.get_mut(&call) else { continue };
            let outcome = socket.read(&mut buffer).and_then(|count| {
                if count > 0 {
                    self.ready.insert(call);
                    if let Call::Dialled(peer) = call
                        && self.silent_dials.remove(&peer).is_some()
                        && self.listen.ip().is_unspecified()
                    {
                        self.sources.insert(peer, socket.stream.local_addr()?);
                    }
                    gossip.handle_bytes(now, call, &buffer[..count]);
                }
                socket.flush()
            });
            self.check(now, gossip, call, outcome);
        }
    }

    pub(crate) fn transmit(&mut self, now: Instant, gossip: &mut Gossip, addresses: &BTreeMap<NodeId, SocketAddr>) {
        while let Some(action) = gossip.poll_action() {
            match action {
                Action::Dial(peer) => {
                    let dialled = self.dial(peer, addresses);
                    self.check(now, gossip, Call::Dialled(peer), dialled);
                }
                Action::Send(call, bytes) => {
                    let Some(socket) = self.sockets.get_mut(&call) else { continue };
                    socket.unsent.extend(bytes);
                    let flushed = socket.flush();
                    self.check(now, gossip, call, flushed);
                }
                Action::Hold(call, silence) => {
                    let held = self.sockets.get(&call).map_or(Ok(()), |socket| socket.probe_after(silence));
                    self.check(now, gossip, call, held);
                }
                Action::Close(call) => self.close(call),
            }
        }
    }

    fn take_arrivals(&mut self) -> Vec<Arrival> {
        let Some((listener, unknown)) = &mut self.door else {
            return self.arrivals.try_iter().take(CALLERS_MAX).collect();
        };
        let callers = listener.incoming().take(CALLERS_MAX).map_while(Result::ok);
        unknown.extend(callers.filter(|stream| stream.set_nonblocking(true).is_ok()));
        unknown.drain(..unknown.len().saturating_sub(CALLERS_MAX));
        let (mut arrivals, mut start) = (Vec::new(), [0; MAGIC.len()]);
        for mut stream in std::mem::take(unknown) {
            match unless_blocked(stream.peek(&mut start)) {
                Ok(count) if count < MAGIC.len() => unknown.push_back(stream),
                Ok(_) if start == MAGIC && stream.read_exact(&mut start).is_ok() => {
                    arrivals.push((stream, MAGIC.into()))
                }
                _ => {}
            }
        }
        arrivals
    }

    fn dial(&mut self, peer: NodeId, addresses: &BTreeMap<NodeId, SocketAddr>) -> io::Result<()> {
        let address = *addresses.get(&peer).ok_or(ErrorKind::NotFound)?;
        let dials = *self.silent_dials.entry(peer).and_modify(|dials| *dials += 1).or_insert(1);
        let own = own_address(*self.sources.get(&peer).unwrap_or(&self.listen), self.called_at, dials);
        let segment_bytes = SEGMENT_BYTES.min(self.black_holes.segment_bytes_max(peer).unwrap_or(SEGMENT_BYTES));
        let stream = self.route.call(peer, &|| scree_net::call(own, address, dials, Some(segment_bytes)))?;
        let mut opening = MAGIC.to_vec();
        if let Some(socket) = self.link_socket.as_ref().filter(|_| !peer.is_relay()) {
            opening.extend(Message::NeedsUdp.encode());
            // If it cannot leave, nor can a link's, and the endpoint is to notice that.
            send_datagram(socket, &stream, address).ok();
        }
        self.open(Call::Dialled(peer), stream, opening)
    }

    fn open(&mut self, call: Call, stream: std::net::TcpStream, unsent: Vec<u8>) -> io::Result<()> {
        self.next_token.0 += 1;
        let (mut stream, token) = (TcpStream::from_std(stream), self.next_token);
        self.poll.registry().register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        self.calls.insert(token, call);
        self.sockets.insert(call, Socket { stream, token, unsent });
        Ok(())
    }

    fn check(&mut self, now: Instant, gossip: &mut Gossip, call: Call, outcome: io::Result<()>) {
        if outcome.is_err() {
            self.close(call);
            gossip.handle_closed(now, call);
        }
    }

    /// A caller resets, or the kernel would go on sending what has been given up.
    fn close(&mut self, call: Call) {
        let Some(socket) = self.sockets.remove(&call) else { return };
        self.calls.remove(&socket.token);
        if let Call::Dialled(peer) = call {
            self.black_holes.handle_end(peer, progress(&socket.stream));
            sockopt::set_socket_linger(&socket.stream, Some(Duration::ZERO)).ok();
        }
    }
}

impl Socket {
    /// 0 if nothing has come. The end of the stream is an error.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.stream.read(buffer) {
            Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
            outcome => unless_blocked(outcome),
        }
    }

    fn probe_after(&self, silence: Duration) -> io::Result<()> {
        sockopt::set_tcp_keepidle(&self.stream, silence.min(SILENCE_MAX))?;
        sockopt::set_tcp_keepintvl(&self.stream, PROBE_GAP)?;
        sockopt::set_tcp_keepcnt(&self.stream, PROBES)?;
        Ok(sockopt::set_socket_keepalive(&self.stream, true)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        if !self.unsent.is_empty() {
            let count = unless_blocked(self.stream.write(&self.unsent))?;
            self.unsent = self.unsent.split_off(count);
        }
        Ok(())
    }
}

/// As a link would leave, so that any firewall treats both alike: from the `listen` port if that can reach `to`, and
/// otherwise from a new one at the address that `call` leaves from.
fn send_datagram(listening: &UdpSocket, call: &std::net::TcpStream, to: SocketAddr) -> io::Result<usize> {
    let (mut own, to) = (call.local_addr()?, (to.ip().to_canonical(), to.port()));
    let listen_ip = listening.local_addr()?.ip();
    let from_new_port = |_| {
        own.set_port(0);
        UdpSocket::bind(own)?.send_to(&MAGIC, to)
    };
    let fits = listen_ip.is_unspecified() || listen_ip.to_canonical() == call.local_addr()?.ip().to_canonical();
    if fits { listening.send_to(&MAGIC, to) } else { Err(ErrorKind::AddrNotAvailable.into()) }.or_else(from_new_port)
}

fn unless_blocked(outcome: io::Result<usize>) -> io::Result<usize> {
    outcome.or_else(|error| if error.kind() == ErrorKind::WouldBlock { Ok(0) } else { Err(error) })
}
