//! A node's sockets over TCP: turns frames into bytes and back, and makes and answers inquiries.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{ErrorKind, IoSlice};
use std::task::Waker;
use std::time::Instant;
use std::{io, mem};

use scree_base::NodeId;
use scree_mesh::{Input, Transmit};

use crate::TransportKind::Tcp;
use crate::frame::{FrameError, OUTBOX_BYTES_MAX};
use crate::peer::buffer_budget::{SHARES_ONE_IN, Staleness, Turnover, Way, kernel_bytes_max, strangers_bytes_max};
use crate::peer::cookie::Voucher;
use crate::peer::peers::RELAY_CONNECTIONS_MAX;
use crate::peer::sockets::{Purpose, Socket};
use crate::peer::tls::Tls;
use crate::peer::turns::Turns;
use crate::peer::warnings::Warnings;
use crate::tcp::connection::{Broken, Connection};
use crate::{Cookie, Identity, Peers, Ready, SocketId, System, Wire};

/// What all strangers together can make a relay hold, in half-sent frames and unread answers.
const STRANGERS_BYTES_MAX: usize = 1 << 20;
/// When they hold more, the one that has been above this share the longest makes way.
const STRANGER_SHARE_BYTES: usize = STRANGERS_BYTES_MAX / SHARES_ONE_IN / RELAY_CONNECTIONS_MAX;
/// What connections hold is added up once it has grown by this much. That takes a look at each, which is too dear for
/// every short answer that a neighbour can ask for.
const UNCHECKED_BYTES_MAX: usize = 64 << 10;
/// Likewise what the kernel holds for them, which takes a system call for each.
const KERNEL_UNCHECKED_BYTES_MAX: usize = 4 << 20;
/// Of a frame that has a TLS record to itself.
const FRAME_OVERHEAD_BYTES: usize = 26;
/// What one connection may deliver before the others have had their turn: two packets.
const READ_BYTES_PER_TURN: usize = 192 << 10;

thread_local! {
    /// The thread's and not the node's, since a simulator has 200,000 nodes on one.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES_PER_TURN]);
}

pub(crate) struct Links<W> {
    pub wire: W,
    system: System,
    pub identity: Identity,
    tls: Tls,
    sockets: BTreeMap<SocketId, (NodeId, Box<Connection>)>,
    inquiries: BTreeMap<SocketId, Inquiry>,
    turns: Turns,
    unflushed: BTreeSet<SocketId>,
    /// Those that held anything after their latest flush. Each read is followed by one.
    holding: BTreeSet<SocketId>,
    /// Those that are shed, as of the latest flush.
    muted: BTreeSet<SocketId>,
    unchecked_bytes: usize,
    kernel_unchecked_bytes: usize,
    kernel_bytes_max: usize,
    ready: Vec<Ready>,
    warnings: Warnings,
}

struct Inquiry {
    node: NodeId,
    is_sent: bool,
    answer: Vec<u8>,
}

impl<W: Wire> Links<W> {
    pub fn new(wire: W, identity: Identity, connection_bytes: usize) -> Links<W> {
        let system = wire.system();
        Links {
            wire,
            tls: Tls::new(&identity.key),
            kernel_bytes_max: kernel_bytes_max(identity.charter.node, connection_bytes),
            identity,
            sockets: BTreeMap::new(),
            inquiries: BTreeMap::new(),
            turns: Turns::new(system.clone()),
            system,
            unflushed: BTreeSet::new(),
            holding: BTreeSet::new(),
            muted: BTreeSet::new(),
            unchecked_bytes: 0,
            kernel_unchecked_bytes: 0,
            ready: Vec::new(),
            warnings: Warnings::new(),
        }
    }

    pub fn waker(&self) -> Waker {
        self.wire.waker()
    }

    pub fn next_at(&self) -> Option<Instant> {
        self.turns.next_at()
    }

    pub fn wait(&mut self, peers: &mut Peers, deadline: Option<Instant>) -> io::Result<Instant> {
        let mut ready = mem::take(&mut self.ready);
        self.wire.wait(self.next_at().or(deadline), &mut ready)?;
        let now = self.system.now();
        ready.drain(..).for_each(|ready| self.handle_ready(peers, now, ready));
        self.ready = ready;
        Ok(now)
    }

    /// Reads each socket that has something to say once, while the turn lasts.
    pub fn receive(&mut self, peers: &mut Peers, now: Instant, mut deliver: impl FnMut(Input)) {
        self.close_unwanted(peers);
        self.turns.begin(now);
        while let Some(socket) = self.turns.poll() {
            if self.muted.contains(&socket) {
                continue;
            }
            self.read(peers, now, socket);
            self.close_unwanted(peers);
            std::iter::from_fn(|| peers.poll_input()).for_each(&mut deliver);
        }
    }

    pub fn dial(&mut self, peers: &mut Peers, now: Instant, node: NodeId) {
        if let Err(error) = self.call(peers, now, node) {
            self.warnings.warn(format_args!("cannot dial {node}: {error}"));
        }
    }

    pub fn send(&mut self, peers: &mut Peers, now: Instant, socket: SocketId, transmit: Transmit) {
        let (_, connection) = self.sockets.get_mut(&socket).expect("a peer's connection is open");
        connection.sent.add(now, transmit.head.len() + transmit.body.len());
        self.kernel_unchecked_bytes += transmit.head.len() + transmit.body.len() + FRAME_OVERHEAD_BYTES;
        connection.taken.add(now, transmit.taken_bytes as usize);
        let held_bytes = connection.held_bytes();
        // The others have a bound in common with QUIC.
        let bytes_max = if peers.was_kept((Tcp, socket)) { usize::MAX } else { OUTBOX_BYTES_MAX };
        match connection.send(&mut self.wire, transmit, bytes_max) {
            Ok(()) => drop(self.unflushed.insert(socket)),
            Err(broken) => return self.fail(peers, socket, &broken),
        }
        self.check_hoard(peers, now, socket, held_bytes);
    }

    /// After a mere close the kernel would go on sending it all, and keep a narrow link from the next connection.
    pub fn reset(&mut self, socket: SocketId) {
        if self.sockets.remove(&socket).is_some() {
            self.turns.remove(socket);
            self.wire.reset(socket);
        }
    }

    pub fn flush(&mut self, peers: &mut Peers) {
        while let Some(node) = peers.poll_inquiry(self.system.now()) {
            if let Ok(socket) = self.open(node, Cookie::INQUIRY) {
                self.inquiries.insert(socket, Inquiry { node, is_sent: false, answer: Vec::new() });
                peers.begin(self.system.now(), node, (Tcp, socket), Purpose::Inquiry);
            }
        }
        self.close_unwanted(peers);
        while let Some(socket) = self.unflushed.pop_first() {
            let Some((_, connection)) = self.sockets.get_mut(&socket) else { continue };
            match connection.flush(&mut self.wire) {
                Ok(()) => self.holding.extend((connection.held_bytes() > 0).then_some(socket)),
                Err(broken) => self.fail(peers, socket, &broken),
            }
        }
        let shed = BTreeSet::from_iter(peers.shed(Tcp));
        for &socket in shed.symmetric_difference(&self.muted).filter(|socket| self.sockets.contains_key(socket)) {
            self.wire.set_muted(socket, shed.contains(&socket));
            self.turns.wake(socket);
        }
        self.muted = shed;
        self.holding.retain(|socket| self.sockets.get(socket).is_some_and(|(_, it)| it.held_bytes() > 0));
        if self.kernel_unchecked_bytes >= KERNEL_UNCHECKED_BYTES_MAX {
            self.kernel_unchecked_bytes = 0;
            self.check_kernel(peers);
        }
    }

    /// On connections that have been kept, as of the latest flush.
    pub fn held_bytes(&self, peers: &Peers, way: Way) -> usize {
        self.holders(peers, way).map(|(_, _, bytes)| bytes).sum()
    }

    pub fn stalest_holder(&self, peers: &Peers, way: Way) -> Option<(Staleness, Socket)> {
        let (now, node) = (self.system.now(), self.identity.charter.node);
        self.holders(peers, way).map(|(socket, it, bytes)| (it.staleness(now, node, bytes), (Tcp, socket))).max()
    }

    pub fn cut_off(&mut self, peers: &mut Peers, socket: SocketId) {
        self.fail(peers, socket, &FrameError::Hoarding.into());
    }

    pub fn reload(&mut self, identity: Identity) {
        self.wire.reload(&identity);
        (self.tls, self.identity) = (Tls::new(&identity.key), identity);
    }
}

impl<W: Wire> Links<W> {
    fn handle_ready(&mut self, peers: &mut Peers, now: Instant, ready: Ready) {
        match ready {
            Ready::Accepted(socket, node, Cookie::INQUIRY) => self.answer_inquiry(socket, &peers.voucher(now, node)),
            Ready::Accepted(socket, node, cookie) => self.accept(peers, now, socket, node, cookie),
            Ready::Readable(socket) => self.turns.wake(socket),
            Ready::Writable(socket) => {
                if self.inquiries.get_mut(&socket).is_some_and(|inquiry| !mem::replace(&mut inquiry.is_sent, true)) {
                    // The preamble says it all, but goes only with a first write.
                    self.wire.write(socket, &[IoSlice::new(&[0])]).ok();
                } else if let Some((_, connection)) = self.sockets.get_mut(&socket)
                    && !mem::replace(&mut connection.writable, true)
                {
                    self.unflushed.insert(socket);
                    peers.note_writable(now, (Tcp, socket));
                }
            }
        }
    }

    fn call(&mut self, peers: &mut Peers, now: Instant, node: NodeId) -> io::Result<()> {
        let keys = self.identity.neighbour_keys(node).ok_or_else(|| io::Error::other("it is no neighbour"))?;
        if let Some(cookie) = peers.admit_dial(now, node, Tcp) {
            let tls = self.tls.client(&keys).map_err(io::Error::other)?;
            let socket = self.open(node, cookie)?;
            self.sockets.insert(socket, (node, Box::new(Connection::new(socket, tls, false))));
            peers.begin(now, node, (Tcp, socket), Purpose::Dial);
        }
        Ok(())
    }

    fn open(&mut self, node: NodeId, cookie: Cookie) -> io::Result<SocketId> {
        let address = self.identity.address(node)?;
        self.wire.dial(node, address, cookie).inspect(|&socket| self.turns.add(self.system.now(), socket))
    }

    fn accept(&mut self, peers: &mut Peers, now: Instant, socket: SocketId, node: NodeId, cookie: Cookie) {
        let keys = self.identity.neighbour_keys(node).filter(|_| peers.admit_call(now, node, Tcp, cookie));
        let Some(tls) = keys.and_then(|keys| self.tls.server(&keys).ok()) else {
            self.warnings.warn(format_args!("refused a call as {node}: it calls too often, or another has its key"));
            return self.wire.close(socket);
        };
        self.turns.add(now, socket);
        self.turns.wake(socket);
        self.sockets.insert(socket, (node, Box::new(Connection::new(socket, tls, true))));
        peers.begin(now, node, (Tcp, socket), Purpose::Call(cookie));
    }

    /// Bytes left unread would turn the close into a reset, which could overtake the answer.
    fn answer_inquiry(&mut self, socket: SocketId, voucher: &Voucher) {
        self.wire.read(socket, &mut [0; 64]).ok();
        self.wire.write(socket, &[IoSlice::new(voucher)]).ok();
        self.wire.close(socket);
    }

    fn read_voucher(&mut self, peers: &mut Peers, now: Instant, socket: SocketId) {
        while let Some(Inquiry { node, answer, .. }) = self.inquiries.get_mut(&socket) {
            if let Ok(voucher) = answer[..].try_into() {
                return peers.handle_voucher(now, *node, voucher);
            }
            let mut piece = Voucher::default();
            match self.wire.read(socket, &mut piece[..size_of::<Voucher>() - answer.len()]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Ok(0) | Err(_) => self.close(peers, socket),
                Ok(count) => answer.extend_from_slice(&piece[..count]),
            }
        }
    }

    fn read(&mut self, peers: &mut Peers, now: Instant, socket: SocketId) {
        let Some((_, connection)) = self.sockets.get_mut(&socket) else { return self.read_voucher(peers, now, socket) };
        let (mut frames, held_bytes) = (Vec::new(), connection.held_bytes());
        let outcome = SCRATCH.with_borrow_mut(|scratch| connection.read(&mut self.wire, scratch, &mut frames));
        // An attempt that the caller has already given up must not replace a connection that works.
        if connection.is_authenticated() && outcome.is_ok() {
            peers.adopt(now, (Tcp, socket));
        }
        self.turns.charge(socket, &frames, peers.is_kept(now, (Tcp, socket)));
        peers.handle_frames((Tcp, socket), frames);
        self.unflushed.insert(socket);
        match outcome {
            Ok(true) => self.turns.wake(socket),
            Ok(false) => {}
            Err(broken) => return self.fail(peers, socket, &broken),
        }
        self.check_hoard(peers, now, socket, held_bytes);
    }

    fn check_hoard(&mut self, peers: &mut Peers, now: Instant, socket: SocketId, bytes_before: usize) {
        let Some((_, connection)) = self.sockets.get_mut(&socket) else { return };
        let hoards = connection.held_bytes() > STRANGER_SHARE_BYTES && self.identity.charter.node.is_relay();
        connection.hoarding_since = hoards.then(|| connection.hoarding_since.unwrap_or(now));
        self.unchecked_bytes += connection.held_bytes().saturating_sub(bytes_before);
        if self.unchecked_bytes < UNCHECKED_BYTES_MAX {
            return;
        }
        self.unchecked_bytes = 0;
        while let Some(oldest) = self.oldest_hoarder(peers, now) {
            self.fail(peers, oldest, &FrameError::Hoarding.into());
        }
        while let Some(stalest) = self.stalest_stranger(peers, now) {
            self.cut_off(peers, stalest);
        }
    }

    fn check_kernel(&mut self, peers: &mut Peers) {
        let (now, node) = (self.system.now(), self.identity.charter.node);
        let mut holders = Vec::from_iter(self.sockets.iter().map(|(&socket, (_, connection))| {
            let progress = self.wire.progress(socket);
            let bytes = (progress.in_flight_bytes + progress.unsent_bytes) as usize;
            (connection.sent.staleness(now, node, bytes), socket, bytes)
        }));
        holders.sort_unstable();
        let mut all_bytes = 0;
        for (_, socket, bytes) in holders {
            all_bytes += bytes;
            if all_bytes > self.kernel_bytes_max {
                self.cut_off(peers, socket);
            }
        }
    }

    /// Among a relay's strangers, if they hold too much.
    fn oldest_hoarder(&self, peers: &Peers, now: Instant) -> Option<SocketId> {
        let strangers = self.sockets.iter().filter(|&(&socket, _)| !peers.is_kept(now, (Tcp, socket)));
        let strangers = strangers.map(|(&socket, (_, it))| {
            let is_draining = it.queued_bytes() > 0 && peers.was_kept((Tcp, socket));
            (socket, if is_draining { it.incoming_bytes() } else { it.held_bytes() }, it.hoarding_since)
        });
        let is_full = self.identity.charter.node.is_relay()
            && strangers.clone().map(|(_, bytes, _)| bytes).sum::<usize>() > STRANGERS_BYTES_MAX;
        let hoarders = is_full.then_some(strangers)?.filter(|&(_, bytes, _)| bytes > STRANGER_SHARE_BYTES);
        hoarders.min_by_key(|&(.., since)| since).map(|(socket, ..)| socket)
    }

    fn holders(&self, peers: &Peers, way: Way) -> impl Iterator<Item = (SocketId, &Turnover, usize)> {
        let kept = self.holding.iter().filter(|&&socket| peers.was_kept((Tcp, socket)));
        kept.filter_map(|socket| Some((*socket, &self.sockets.get(socket)?.1))).map(move |(socket, it)| match way {
            Way::Sending => (socket, &it.sent, it.outgoing_bytes()),
            Way::Receiving => (socket, &it.taken, it.incoming_bytes()),
        })
    }

    /// If too much is queued for those that have never been kept.
    fn stalest_stranger(&self, peers: &Peers, now: Instant) -> Option<SocketId> {
        let node = self.identity.charter.node;
        let queues = self.sockets.iter().map(|(&socket, (_, it))| (socket, it.queued_bytes(), &it.sent));
        let queues = queues.filter(|&(socket, bytes, _)| bytes > 0 && !peers.was_kept((Tcp, socket)));
        let is_full = queues.clone().map(|(_, bytes, _)| bytes).sum::<usize>() > strangers_bytes_max(node);
        let stalest = is_full.then_some(queues)?.max_by_key(|&(_, bytes, it)| it.staleness(now, node, bytes));
        stalest.map(|(socket, ..)| socket)
    }

    fn fail(&mut self, peers: &mut Peers, socket: SocketId, broken: &Broken) {
        let (node, _) = self.sockets[&socket];
        match broken {
            Broken::Wire(error) => tracing::debug!("lost a connection to {node}: {error}"),
            _ => self.warnings.warn(format_args!("cut off {node}: {broken}")),
        }
        if matches!(broken, Broken::Frame(FrameError::OutboxFull | FrameError::Hoarding)) {
            self.reset(socket);
        }
        self.close(peers, socket);
    }

    fn close_unwanted(&mut self, peers: &mut Peers) {
        while let Some(socket) = peers.poll_unwanted(Tcp) {
            self.close(peers, socket);
        }
    }

    fn close(&mut self, peers: &mut Peers, socket: SocketId) {
        if self.sockets.remove(&socket).is_some() || self.inquiries.remove(&socket).is_some() {
            self.turns.remove(socket);
            self.wire.close(socket);
        }
        peers.forget((Tcp, socket));
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::time::Duration;

    use scree_base::{Authority, SecretKey, Topology};

    use super::*;
    use crate::runtime::system::thread_time;

    /// The median time that the thread takes to queue 3,000 short answers for one of so many strangers.
    fn time_of_answers(strangers: usize) -> Duration {
        let (key, node) = (SecretKey::from_seed([1; 32]), NodeId::relay(0));
        let topology = Topology { relays: 1, links: vec![(NodeId::SENDER, node)] };
        let charter = Authority::new(key.clone(), topology, |_| key.public()).unwrap().charter(node);
        let charter = charter.verify(&key.public().signing).unwrap();
        let identity = Identity { charter, key, addresses: BTreeMap::new() };
        let wire = crate::Tcp::new(TcpListener::bind("127.0.0.1:0").unwrap(), &identity).unwrap();
        let (mut links, mut peers, now) = (Links::new(wire, identity, 0), Peers::new(node), Instant::now());
        let round = |_| {
            for socket in (0..strangers).map(SocketId) {
                let connection = Connection::new(socket, links.tls.server(&[]).unwrap(), false);
                links.sockets.insert(socket, (NodeId::SENDER, connection.into()));
            }
            let before = thread_time();
            (0..3000).for_each(|_| links.send(&mut peers, now, SocketId(0), Transmit::default()));
            thread_time() - before
        };
        *Vec::from_iter((0..20).map(round)).select_nth_unstable(10).1
    }

    /// Nobody is charged for this time, and any neighbour can ask for answers.
    #[test]
    fn an_answer_costs_no_more_in_a_crowd() {
        let [alone, in_a_crowd] = [1, RELAY_CONNECTIONS_MAX].map(time_of_answers);
        assert!(in_a_crowd < 5 * alone, "{alone:?} alone, and {in_a_crowd:?} in a crowd");
    }
}
