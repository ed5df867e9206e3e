//! Which sockets a node keeps, over both transports, and who makes way when more neighbours call than there is room
//! for.
//!
//! Traffic earns no place, since a corrupt neighbour can send any amount. Only a place in a packet does, and only an
//! endpoint can bring that about. The others, *strangers*, take turns: the newest come first, and calls are spaced so
//! that each stays long enough to hand over a packet.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use scree_base::NodeId;
use scree_mesh::limits::KEEP_TIME;
use scree_mesh::{Connection, Input, Side};

use crate::peer::call_budget::HANDSHAKE_GAP;
use crate::peer::cookie::Voucher;
use crate::peer::frame_budget::{Excuse, SHED_TIME};
use crate::peer::sockets::{CALLS_MAX, Class, Peer, Purpose, Socket};
use crate::peer::warnings::Warnings;
use crate::runtime::network::Inputs;
use crate::{Cookie, SocketId, System, TransportKind};

/// Keeps a relay's memory apart from its degree. Each of them may have a dialled connection, and calls beside it.
pub const RELAY_NEIGHBOURS_MAX: usize = 64;
pub(crate) const RELAY_CONNECTIONS_MAX: usize = RELAY_NEIGHBOURS_MAX * (1 + CALLS_MAX);
/// An endpoint keeps many routes warm, and stays within the usual limit of 1,024 open files.
pub(crate) const CONNECTIONS_MAX: usize = 640;
/// Of all neighbours together, on each transport.
const HANDSHAKES_MAX: usize = 192;
/// Between the calls of all strangers together. They can claim a quarter of a core, however many they are.
const STRANGER_CALL_GAP: Duration = Duration::from_micros(2500);
/// A neighbour is part of the crowd for this long after it came.
const CROWD_MEMORY: Duration = Duration::from_secs(5);
/// How often stuck handshakes are looked for, while there are any.
const SWEEP_GAP: Duration = Duration::from_secs(1);

fn neighbours_max(node: NodeId) -> usize {
    if node.is_relay() { RELAY_NEIGHBOURS_MAX } else { CONNECTIONS_MAX }
}

/// It does no IO. A transport tells it of each socket, and closes those that it no longer wants.
pub struct Peers {
    system: System,
    node: NodeId,
    peers: BTreeMap<NodeId, Peer>,
    attempts: BTreeMap<Socket, NodeId>,
    connections: BTreeMap<Socket, Connection>,
    next_number: u32,
    sweep_at: Instant,
    /// Of the link that was kept last.
    kept_until: Instant,
    /// While any name is guarded, every call that is not vouched for is inquired about. It is heard meanwhile.
    wary_until: Option<Instant>,
    unwanted: Vec<Socket>,
    /// By when each may be made.
    inquiries: BTreeSet<(Instant, NodeId)>,
    inputs: VecDeque<Input>,
    /// Connections whose frames have yet to be set against their budgets.
    unsettled: BTreeSet<Socket>,
    /// Those that have overdrawn, unless the machine keeps them once it has answered so many inputs.
    overdrawn: BTreeMap<Socket, u64>,
    /// Calls that are not read, and until when.
    shed: BTreeMap<Socket, Instant>,
    warnings: Warnings,
}

impl Peers {
    pub fn new(node: NodeId) -> Peers {
        Peers::on(System::default(), node)
    }

    pub(crate) fn on(system: System, node: NodeId) -> Peers {
        let (peers, attempts, connections, unwanted, inquiries, inputs) = Default::default();
        let (next_number, sweep_at, wary_until) = (0, system.now(), None);
        Peers {
            system,
            node,
            peers,
            attempts,
            connections,
            next_number,
            sweep_at,
            kept_until: sweep_at,
            wary_until,
            unwanted,
            inquiries,
            inputs,
            unsettled: BTreeSet::new(),
            overdrawn: BTreeMap::new(),
            shed: BTreeMap::new(),
            warnings: Warnings::new(),
        }
    }

    pub fn poll_input(&mut self) -> Option<Input> {
        self.inputs.pop_front()
    }

    /// On either side.
    pub fn is_connected(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| !peer.connections.is_empty())
    }

    /// Ends a connection without telling the machine, and with a dialled one the dials that are under way.
    pub fn hang_up(&mut self, connection: Connection) {
        let dialler = self.peers.get(&connection.peer).filter(|_| connection.side == Side::Dialled);
        let dials = dialler.into_iter().flat_map(|peer| &peer.attempts).filter(|it| it.purpose == Purpose::Dial);
        let sockets: Vec<_> = dials.map(|dial| dial.socket).chain(self.socket(connection)).collect();
        sockets.into_iter().for_each(|socket| self.close(socket));
        self.inputs.retain(|input| !matches!(input, Input::Disconnected(lost) if *lost == connection));
    }

    pub(crate) fn next_at(&self) -> Option<Instant> {
        let has_work = !self.inputs.is_empty() || !self.unwanted.is_empty();
        let timers = [(!self.attempts.is_empty()).then_some(self.sweep_at), self.inquiries.first().map(|&(at, _)| at)];
        has_work.then(|| self.system.now()).or(timers.into_iter().flatten().chain(self.shed.values().copied()).min())
    }

    /// Ends the attempts that have taken too long.
    pub fn sweep(&mut self, now: Instant) {
        if now >= self.sweep_at && !self.attempts.is_empty() {
            self.sweep_at = now + SWEEP_GAP;
            let expired: Vec<_> = self.peers.values_mut().flat_map(|peer| peer.expire(now)).collect();
            expired.into_iter().for_each(|socket| self.close(socket));
        }
    }

    pub(crate) fn poll_unwanted(&mut self, transport: TransportKind) -> Option<SocketId> {
        self.unwanted.extract_if(.., |socket| socket.0 == transport).next().map(|(_, id)| id)
    }

    /// A neighbour whose voucher is wanted. Each comes half as often as it may call, which is as often as an honest one dials.
    pub(crate) fn poll_inquiry(&mut self, now: Instant) -> Option<NodeId> {
        let &(at, node) = self.inquiries.first().filter(|&&(at, _)| at <= now)?;
        self.inquiries.remove(&(at, node));
        self.peer(now, node).inquire_again_at = now + 2 * self.take_turn(now, node);
        Some(node)
    }

    pub(crate) fn socket(&self, Connection { peer, side }: Connection) -> Option<Socket> {
        self.peers.get(&peer)?.connection(side).map(|open| open.socket)
    }

    pub(crate) fn connection(&self, socket: Socket) -> Option<Connection> {
        self.connections.get(&socket).copied()
    }

    pub(crate) fn keep(&mut self, now: Instant, connection: Connection) {
        let (peer, until) = (self.peer(now, connection.peer), now + KEEP_TIME);
        (peer.rank, peer.kept_until, peer.excuse) = (until, until, Excuse::full(now));
        peer.connections
            .iter_mut()
            .filter(|open| open.side == connection.side)
            .for_each(|open| (open.kept_until, open.was_kept) = (until, true));
        self.kept_until = until;
        self.shed.retain(|socket, _| self.connections[socket].peer != connection.peer);
        self.overdrawn.retain(|socket, _| self.connections[socket].peer != connection.peer);
    }

    /// For each frame that is sent.
    pub(crate) fn invite(&mut self, Connection { peer, side }: Connection, frames: u8) {
        self.peers.get_mut(&peer).and_then(|peer| peer.budget(side)).into_iter().for_each(|it| it.invite(frames));
    }

    /// Holds connections to their [budgets](super::frame_budget), once the machine has answered their frames.
    ///
    /// Any connection that is in use excuses all in that name, since a thief who delivers each packet first leaves the
    /// true neighbour only copies to bring. A caller that has overdrawn is shed, as a close would only buy it a handshake.
    /// Our own dial is just closed, and made again when it is needed.
    pub(crate) fn settle(&mut self, now: Instant, Inputs { told, answered }: Inputs) {
        self.shed.retain(|_, until| now < *until);
        while let Some(socket) = self.unsettled.pop_first() {
            let Connection { peer: node, side } = self.connections[&socket];
            let peer = self.peer(now, node);
            let is_excused = peer.excuse.hear(now);
            if !peer.budget(side).expect("it is open").settle(now) && !is_excused {
                self.overdrawn.entry(socket).or_insert(told);
            }
        }
        for (socket, _) in Vec::from_iter(self.overdrawn.extract_if(.., |_, told| *told <= answered)) {
            let Connection { peer: node, side } = self.connections[&socket];
            if side == Side::Dialled {
                self.close(socket);
            } else {
                self.peer(now, node).budget(side).expect("it is open").shed_until = Some(now + SHED_TIME);
                self.shed.insert(socket, now + SHED_TIME);
            }
            self.warnings.warn(format_args!("shed {node}: it sends too many frames on a link that is not in use"));
        }
    }

    /// Those that the transport is not to read, nor to wake for.
    pub(crate) fn shed(&self, transport: TransportKind) -> impl Iterator<Item = SocketId> {
        self.shed.keys().filter(move |socket| socket.0 == transport).map(|&(_, id)| id)
    }

    pub(crate) fn is_any_kept(&self, now: Instant) -> bool {
        now < self.kept_until
    }

    /// A call does not share in what its name has earned.
    pub(crate) fn is_kept(&self, now: Instant, socket: Socket) -> bool {
        self.connections.get(&socket).is_some_and(|&Connection { peer, side }| match side {
            Side::Dialled => now < self.peers[&peer].kept_until,
            Side::Accepted(_) => self.peers[&peer].connection(side).is_some_and(|call| now < call.kept_until),
        })
    }

    /// At any time. What it was given then can take longer to drain than it is kept for.
    pub(crate) fn was_kept(&self, socket: Socket) -> bool {
        let open = self.connections.get(&socket).and_then(|it| self.peers[&it.peer].connection(it.side));
        open.is_some_and(|open| open.was_kept)
    }

    /// Whether our latest handshake with it was.
    pub(crate) fn is_quick(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(Peer::is_quick)
    }

    /// The cookie to dial with, if a dial is due.
    pub(crate) fn admit_dial(&mut self, now: Instant, node: NodeId, transport: TransportKind) -> Option<Cookie> {
        let peer = self.peer(now, node);
        peer.may_dial(now, transport).then(|| peer.cookie(now))
    }

    /// Whether a call gets a handshake. Each stranger has an equal share of them, so one that has kept quiet gets in at
    /// its first try. Calls that the neighbour has vouched for have a share to themselves.
    pub(crate) fn admit_call(&mut self, now: Instant, node: NodeId, transport: TransportKind, cookie: Cookie) -> bool {
        let peer = self.peer(now, node);
        if peer.is_shed(now, cookie) {
            return false;
        }
        let (is_vouched, is_contested) = (peer.is_vouched(cookie), peer.rivals(cookie).next().is_some());
        let (is_hasty, is_guarded) = (peer.note_call(now, cookie), Some(now) < peer.guarded_until);
        let is_admitted = (is_vouched || !is_guarded) && peer.allowance(transport, is_vouched).is_due(now);
        if is_admitted && is_vouched && now < peer.kept_until {
            peer.allowance(transport, is_vouched).spend(now);
        } else if is_admitted {
            let turn = self.take_turn(now, node);
            self.peer(now, node).allowance(transport, is_vouched).spend_as_stranger(now, turn);
        }
        if is_contested || !is_vouched && (!is_admitted || is_hasty || Some(now) < self.wary_until) {
            self.inquire(now, node);
        }
        is_admitted
    }

    /// As `admit_call`, while a flood leaves no room for calls that nobody has vouched for.
    pub(crate) fn admit_vouched(
        &mut self,
        now: Instant,
        node: NodeId,
        transport: TransportKind,
        cookie: Cookie,
    ) -> bool {
        if !self.peer(now, node).is_vouched(cookie) {
            self.inquire(now, node);
            return false;
        }
        self.admit_call(now, node, transport, cookie)
    }

    /// Our answer to an inquiry in this neighbour's name.
    pub(crate) fn voucher(&mut self, now: Instant, node: NodeId) -> Voucher {
        self.peer(now, node).cookie(now).voucher()
    }

    pub(crate) fn handle_voucher(&mut self, now: Instant, node: NodeId, voucher: Voucher) {
        self.peer(now, node).handle_voucher(now, voucher).into_iter().for_each(|socket| self.close(socket));
        self.wary_until = self.wary_until.max(self.peers[&node].guarded_until);
        self.inquiries.remove(&(self.peers[&node].inquire_again_at, node));
    }

    pub(crate) fn begin(&mut self, now: Instant, node: NodeId, socket: Socket, purpose: Purpose) {
        self.attempts.insert(socket, node);
        let is_crowded = self.attempts.keys().filter(|other| other.0 == socket.0).count() > HANDSHAKES_MAX;
        let surplus = self.peer(now, node).begin(now, socket, purpose);
        if let Some(weakest) = surplus.or_else(|| is_crowded.then(|| self.weakest_attempt(now, socket.0))?) {
            self.close(weakest);
        }
    }

    pub(crate) fn note_writable(&mut self, now: Instant, socket: Socket) {
        if let Some(&node) = self.attempts.get(&socket) {
            self.peer(now, node).note_writable(now, socket);
        }
    }

    /// For a socket whose handshake is done. Nothing happens unless it is still an attempt.
    pub(crate) fn adopt(&mut self, now: Instant, socket: Socket) {
        let Some(&node) = self.attempts.get(&socket) else { return };
        let number = self.next_number;
        self.next_number = number.wrapping_add(1);
        let losers = self.peer(now, node).adopt(now, socket, number);
        losers.into_iter().for_each(|loser| self.close(loser));
        let Some(open) = self.peers[&node].connections.last().filter(|open| open.socket == socket) else { return };
        let connection = Connection { peer: node, side: open.side };
        tracing::debug!("connected to {node}: {:?} over {:?}", connection.side, socket.0);
        // A dialled connection replaces the last by itself.
        self.inputs.retain(|input| !matches!(input, Input::Disconnected(lost) if *lost == connection));
        self.inputs.push_back(Input::Connected(connection));
        self.attempts.remove(&socket);
        self.connections.insert(socket, connection);
        self.make_room(node);
    }

    /// As `adopt`, for an attempt that needed no handshake. It may have waited out an outage, so its time tells nothing.
    pub(crate) fn resume(&mut self, now: Instant, socket: Socket) {
        let Some(&node) = self.attempts.get(&socket) else { return };
        let handshake_time = self.peer(now, node).handshake_time;
        self.adopt(now, socket);
        self.peer(now, node).handshake_time = handshake_time;
    }

    /// The neighbour has answered over QUIC, so the next dial need not wait.
    pub(crate) fn note_refusal(&mut self, now: Instant, node: NodeId) {
        self.peer(now, node).quic_dials.0 = 0;
    }

    /// They are dropped unless the socket is a connection.
    pub(crate) fn handle_frames(&mut self, socket: Socket, frames: Vec<Bytes>) {
        let Some(&connection) = self.connections.get(&socket).filter(|_| !frames.is_empty()) else { return };
        let relay = self.peers.get_mut(&connection.peer).filter(|_| connection.peer.is_relay());
        if let Some(budget) = relay.and_then(|peer| peer.budget(connection.side)) {
            budget.frames = budget.frames.saturating_add(frames.len() as u32);
            self.unsettled.insert(socket);
        }
        self.inputs.extend(frames.into_iter().map(|frame| Input::Frame(connection, frame)));
    }

    pub(crate) fn handle_busy(&mut self, socket: Socket) {
        self.inputs.extend(self.connection(socket).filter(|it| it.side == Side::Dialled).map(Input::Busy));
    }

    /// For a socket that its transport has closed.
    pub(crate) fn forget(&mut self, socket: Socket) {
        self.unwanted.retain(|&unwanted| unwanted != socket);
        self.unsettled.remove(&socket);
        self.overdrawn.remove(&socket);
        self.shed.remove(&socket);
        let lost = self.connections.remove(&socket);
        if let Some(node) = self.attempts.remove(&socket).or(lost.map(|lost| lost.peer)) {
            self.peers.entry(node).and_modify(|peer| peer.forget(socket));
        }
        self.inputs.extend(lost.map(Input::Disconnected));
    }

    /// Ends the connections and attempts of these neighbours.
    pub(crate) fn close_all(&mut self, is_ended: impl Fn(NodeId) -> bool) {
        let connections = self.connections.iter().map(|(socket, connection)| (socket, &connection.peer));
        let sockets = connections.chain(&self.attempts).filter(|&(_, &node)| is_ended(node));
        sockets.map(|(&socket, _)| socket).collect::<Vec<_>>().into_iter().for_each(|socket| self.close(socket));
    }

    pub(crate) fn close(&mut self, socket: Socket) {
        self.forget(socket);
        self.unwanted.push(socket);
    }

    /// One that is too early waits: the call that it is about may be let in, and be the last.
    fn inquire(&mut self, now: Instant, node: NodeId) {
        let at = self.peer(now, node).inquire_again_at;
        self.inquiries.insert((at, node));
    }

    /// Returns the time until the stranger's next turn.
    fn take_turn(&mut self, now: Instant, node: NodeId) -> Duration {
        let crowd = self.peers.values().filter(|peer| now < peer.rank + CROWD_MEMORY).count() as u32;
        let peer = self.peer(now, node);
        peer.rank = peer.rank.max(now);
        HANDSHAKE_GAP.max(STRANGER_CALL_GAP * crowd)
    }

    fn make_room(&mut self, newcomer: NodeId) {
        let connected = self.peers.iter().filter(|(_, peer)| !peer.connections.is_empty());
        // An end counts once, or a group would push out links that the guarantee relies on.
        let neighbours = connected.clone().filter(|(node, _)| node.seat() == 0).count();
        if neighbours > neighbours_max(self.node) || self.connections.len() > CONNECTIONS_MAX {
            let weakest = connected
                .filter(|&(&node, _)| node != newcomer)
                .min_by_key(|(node, peer)| (node.seat() > 0, peer.rank));
            let sockets = weakest.into_iter().flat_map(|(_, peer)| &peer.connections).map(|open| open.socket);
            sockets.collect::<Vec<_>>().into_iter().for_each(|socket| self.close(socket));
        }
    }

    /// Of the neighbour and class with the most, so that one which stalls many loses its own first. It is the newest
    /// of them, since the oldest may be the one that its dialler has just kept.
    fn weakest_attempt(&self, now: Instant, transport: TransportKind) -> Option<Socket> {
        let attempts = self.peers.values().flat_map(|peer| peer.attempts.iter().map(move |attempt| (peer, attempt)));
        let weakest =
            attempts.rev().filter(|(_, attempt)| attempt.socket.0 == transport).min_by_key(|(peer, attempt)| {
                let is_kept = now < peer.kept_until && attempt.class != Class::Call { is_vouched: false };
                (is_kept, Reverse(peer.alike(transport, attempt.class).count()), peer.rank)
            });
        weakest.map(|(_, attempt)| attempt.socket)
    }

    fn peer(&mut self, now: Instant, node: NodeId) -> &mut Peer {
        self.peers.entry(node).or_insert_with(|| Peer::new(now))
    }
}

#[cfg(test)]
mod tests {
    use super::TransportKind::Tcp;
    use super::*;

    const NEIGHBOUR: NodeId = NodeId::relay(599);

    #[test]
    fn a_crowd_shares_one_rate_and_does_not_keep_a_quiet_neighbour_out() {
        let (start, mut peers, cookie) = (Instant::now(), Peers::new(NodeId::relay(600)), Cookie::draw());
        (0..600).for_each(|number| _ = peers.peer(start, NodeId::relay(number)));
        let mut admitted = 0;
        for now in (0..1000).map(|tick| start + tick * Duration::from_millis(10)) {
            admitted += (0..599).filter(|&number| peers.admit_call(now, NodeId::relay(number), Tcp, cookie)).count();
        }
        assert!((4000..5000).contains(&admitted), "{admitted} calls in 10 s");
        assert!(peers.admit_call(start + Duration::from_secs(10), NEIGHBOUR, Tcp, cookie));
    }

    #[test]
    fn thieves_that_stall_handshakes_in_every_name_take_nothing_from_a_call_that_is_vouched_for() {
        let (start, mut peers, cookie) = (Instant::now(), Peers::new(NodeId::relay(600)), Cookie::draw());
        peers.handle_voucher(start, NEIGHBOUR, cookie.voucher());
        let (now, mut sockets) = (start + CROWD_MEMORY, (0..).map(|number| (Tcp, SocketId(number))));
        let mut call = |node, cookie| {
            let socket = sockets.next().filter(|_| peers.admit_call(now, node, Tcp, cookie))?;
            peers.begin(now, node, socket, Purpose::Call(cookie));
            Some(socket)
        };
        let mut honest = None;
        for round in 0..100 {
            (536..600).rev().for_each(|number| _ = call(NodeId::relay(number), Cookie::draw()));
            honest = honest.or_else(|| (round == 1).then(|| call(NEIGHBOUR, cookie))?);
        }
        assert!(call(NEIGHBOUR, Cookie::draw()).is_none() && call(NEIGHBOUR, cookie).is_some());
        assert_eq!(peers.attempts.len(), HANDSHAKES_MAX);
        assert!(peers.attempts.contains_key(&honest.unwrap()));
    }

    /// Its dialler tries again before the first answer is back, so it has more calls of one class than any staller.
    #[test]
    fn stalled_handshakes_do_not_end_the_call_that_a_long_link_is_about_to_keep() {
        let (now, mut peers, cookie) = (Instant::now(), Peers::new(NodeId::relay(600)), Cookie::draw());
        for number in 1..HANDSHAKES_MAX {
            peers.begin(now, NodeId::relay(number as u32), (Tcp, SocketId(number)), Purpose::Call(Cookie::draw()));
        }
        let calls = [1000, 1001].map(|number| (Tcp, SocketId(number)));
        calls.into_iter().for_each(|socket| peers.begin(now, NEIGHBOUR, socket, Purpose::Call(cookie)));
        assert_eq!(calls.map(|socket| peers.attempts.contains_key(&socket)), [true, false]);
    }

    #[test]
    fn further_members_take_no_other_neighbours_place() {
        let (now, mut peers) = (Instant::now(), Peers::new(NodeId::relay(600)));
        let nodes: Vec<_> = NodeId::SENDER.seats().chain((0..RELAY_NEIGHBOURS_MAX as u32).map(NodeId::relay)).collect();
        for (number, &node) in nodes.iter().enumerate() {
            assert_eq!(peers.connections.len(), number);
            peers.begin(now, node, (Tcp, SocketId(number)), Purpose::Call(Cookie::draw()));
            peers.adopt(now, (Tcp, SocketId(number)));
        }
        assert_eq!(peers.connections.len(), nodes.len() - 1);
    }

    /// Calls once, and answers the inquiry with the voucher of the `own` cookie.
    fn call(peers: &mut Peers, now: Instant, node: NodeId, cookie: Cookie, own: Cookie) -> bool {
        let is_admitted = peers.admit_call(now, node, Tcp, cookie);
        if let Some(node) = peers.poll_inquiry(now) {
            peers.handle_voucher(now, node, own.voucher());
        }
        is_admitted
    }

    #[test]
    fn a_thief_that_pauses_between_bursts_gets_no_more_handshakes() {
        let (start, mut peers, own) = (Instant::now(), Peers::new(NodeId::relay(600)), Cookie::draw());
        let mut admitted = 0;
        for tenths in (0..3000).filter(|tenths| tenths % 100 < 20) {
            let now = start + tenths * Duration::from_millis(100);
            admitted += (0..10).filter(|&name| call(&mut peers, now, NodeId::relay(name), Cookie::draw(), own)).count();
        }
        assert_eq!(admitted, 20);
        let (now, new_name) = (start + Duration::from_secs(300), NodeId::relay(10));
        let tries = [0, 2].map(|s| call(&mut peers, now + Duration::from_secs(s), new_name, Cookie::draw(), own));
        assert_eq!(tries, [true, false]);
    }

    #[test]
    fn in_a_guarded_name_a_new_cookie_waits_for_one_inquiry() {
        let (start, mut peers) = (Instant::now(), Peers::new(NodeId::relay(600)));
        let (at, [old, new, thief]) = (|ms| start + Duration::from_millis(ms), [(); 3].map(|()| Cookie::draw()));
        assert_eq!([0, 100, 200].map(|ms| call(&mut peers, at(ms), NEIGHBOUR, thief, old)), [true, true, false]);
        assert!(call(&mut peers, at(200), NEIGHBOUR, old, old));
        assert_eq!([9000, 9100].map(|ms| call(&mut peers, at(ms), NEIGHBOUR, new, new)), [false, true]);
    }

    #[test]
    fn a_thief_that_calls_just_after_an_inquiry_is_found_out_by_the_next() {
        let (start, mut peers) = (Instant::now(), Peers::new(NodeId::relay(600)));
        let [own, thief] = [(); 2].map(|()| Cookie::draw());
        for (number, cookie) in [thief, own, thief].into_iter().enumerate() {
            let (now, socket) = (start + number as u32 * Duration::from_millis(10), (Tcp, SocketId(number)));
            assert!(peers.admit_call(now, NEIGHBOUR, Tcp, cookie));
            peers.begin(now, NEIGHBOUR, socket, Purpose::Call(cookie));
            peers.adopt(now, socket);
            peers.poll_inquiry(now).into_iter().for_each(|node| peers.handle_voucher(now, node, own.voucher()));
        }
        while peers.poll_input().is_some() || peers.poll_unwanted(Tcp).is_some() {}
        assert_eq!(peers.connections.len(), 2);
        let due = peers.next_at().expect("an inquiry waits");
        assert_eq!((due - start, peers.poll_inquiry(due)), (Duration::from_millis(110), Some(NEIGHBOUR)));
        peers.handle_voucher(due, NEIGHBOUR, own.voucher());
        assert_eq!(Vec::from_iter(peers.connections.keys()), [&(Tcp, SocketId(1))]);
        assert!(!peers.admit_call(due, NEIGHBOUR, Tcp, thief));
    }

    /// It copies the pass and the cookie, which cross the link in the clear.
    #[test]
    #[should_panic(expected = "no call gets in")]
    fn an_eavesdropper_that_repeats_a_call_keeps_no_neighbour_out() {
        let (start, mut peers, own) = (Instant::now(), Peers::new(NodeId::relay(600)), Cookie::draw());
        let mut is_admitted = |ms: u64| {
            let now = start + Duration::from_millis(ms);
            call(&mut peers, now, NEIGHBOUR, own, own);
            ms >= 1000 && ms.is_multiple_of(100) && call(&mut peers, now, NEIGHBOUR, own, own)
        };
        assert!((0..10_000).any(&mut is_admitted), "no call gets in");
    }

    /// A relay, and a clock that goes by in steps of a millisecond.
    struct Victim(Peers, Instant);

    impl Victim {
        fn new() -> Victim {
            Victim(Peers::new(NodeId::relay(600)), Instant::now())
        }

        fn open(&mut self, number: usize, purpose: Purpose) -> Connection {
            self.0.begin(self.1, NEIGHBOUR, (Tcp, SocketId(number)), purpose);
            self.0.adopt(self.1, (Tcp, SocketId(number)));
            self.0.connections[&(Tcp, SocketId(number))]
        }

        /// Returns which sockets are shed.
        fn hear(&mut self, number: usize, frames: usize, after_ms: u64) -> Vec<usize> {
            self.1 += Duration::from_millis(after_ms);
            self.0.handle_frames((Tcp, SocketId(number)), vec![Bytes::new(); frames]);
            self.0.settle(self.1, Inputs::default());
            self.0.shed(Tcp).map(|id| id.0).collect()
        }
    }

    #[test]
    fn a_thief_that_floods_is_shed_and_its_neighbour_is_heard_at_the_pace_of_pings() {
        let (mut victim, [own, thief]) = (Victim::new(), [(); 2].map(|()| Cookie::draw()));
        victim.open(0, Purpose::Call(own));
        victim.open(1, Purpose::Call(thief));
        assert_eq!(victim.hear(1, 200, 0), [1]);
        assert_eq!([thief, own].map(|cookie| victim.0.admit_call(victim.1, NEIGHBOUR, Tcp, cookie)), [false, true]);
        for step in 1..2000 {
            assert_eq!(victim.hear(0, 1, 8), &[1][..usize::from(step < 500)]);
        }
    }

    #[test]
    fn calling_anew_does_not_refill_a_budget() {
        let (mut victim, call) = (Victim::new(), Purpose::Call(Cookie::draw()));
        let shed = [0, 1].map(|number| {
            victim.open(number, call);
            victim.hear(number, 100, 1)
        });
        assert_eq!(shed, [vec![], vec![1]]);
    }

    #[test]
    fn a_link_in_use_is_not_shed_whichever_connection_brings_its_packets() {
        let mut victim = Victim::new();
        let [_, thief] = [0, 1].map(|number| victim.open(number, Purpose::Call(Cookie::draw())));
        assert_eq!(victim.hear(0, 10_000, 0), [0]);
        victim.0.keep(victim.1, thief);
        assert_eq!(victim.hear(0, 10_000, 2999), []);
    }

    #[test]
    fn what_has_piled_up_in_a_pause_is_excused_and_a_flood_no_longer_than_without_one() {
        let mut victim = Victim::new();
        let call = victim.open(0, Purpose::Call(Cookie::draw()));
        victim.0.keep(victim.1, call);
        assert_eq!(victim.hear(0, 1000, 14_000), []);
        let heard_ms = (0..).step_by(10).find(|_| !victim.hear(0, 1000, 10).is_empty());
        assert!((Some(2500)..Some(3000)).contains(&heard_ms), "{heard_ms:?}");
    }

    /// One packet in each second keeps it in use.
    #[test]
    #[should_panic(expected = "it is not shed")]
    fn a_flooder_is_shed_on_a_link_in_use_too() {
        let mut victim = Victim::new();
        let call = victim.open(0, Purpose::Call(Cookie::draw()));
        let mut is_shed = |_| {
            victim.0.keep(victim.1, call);
            (0..100).any(|_| !victim.hear(0, 1000, 10).is_empty())
        };
        assert!((0..10).any(&mut is_shed), "it is not shed");
    }

    #[test]
    fn a_dialled_connection_takes_what_was_invited_however_late_and_is_closed_for_more() {
        let mut victim = Victim::new();
        let dialled = victim.open(0, Purpose::Dial);
        (0..100).for_each(|_| victim.0.invite(dialled, 16));
        let is_open =
            [1600, 100].map(|frames| victim.hear(0, frames, 60_000).is_empty() && victim.0.is_connected(NEIGHBOUR));
        assert_eq!(is_open, [true, false]);
    }

    #[test]
    fn a_call_that_a_restart_left_behind_raises_no_guard() {
        let (now, mut peers) = (Instant::now(), Peers::new(NodeId::relay(600)));
        for (number, cookie) in (0..3).map(|number| (number, Cookie::draw())) {
            assert!(call(&mut peers, now + number as u32 * Duration::from_millis(500), NEIGHBOUR, cookie, cookie));
            peers.begin(now, NEIGHBOUR, (Tcp, SocketId(number)), Purpose::Call(cookie));
        }
    }
}
