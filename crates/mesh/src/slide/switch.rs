//! Makes a group look like one node to all the layers above.
//!
//! Below the switch, connections are to members. Above it they are to ends, and a change of leader looks like a new
//! connection. A follower's layers are shown no connection at all.
//!
//! A member states its own term, on the connection that was dialled to it, and that is forgotten with the connection.
//! So nobody can replay a term, and a group that has lost its disks may count from 1 again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use scree_base::{Charter, Instant, NodeId, RateLimit};

use crate::limits::{ANSWERS_PER_S_MAX, KEEP_TIME, LINK_ROUND_TRIP_MAX, WARM_LINKS_MAX};
use crate::link_tuning::{HEARTBEAT_INTERVAL, HEARTBEAT_PATIENCE, REDIAL_INTERVAL};
use crate::wire::Frame;
use crate::{Connection, Input, Output, Side};

/// Of a heartbeat or a role. Longer frames pass undecoded.
const OWN_FRAME_BYTES_MAX: usize = 10;
/// Of a leader, once a neighbour has called anew. It must have dialled again before it takes the link for dead, and yields.
const DOUBTED_PATIENCE_MAX: Duration = Duration::from_millis(1500);
/// A relay or a lone end always speaks for itself, and yields to any elected member.
pub const LONE_TERM: Option<u64> = Some(0);

#[derive(Debug)]
pub struct Switch {
    /// In which this node leads. `None` while it follows.
    term: Option<u64>,
    /// The members of each neighbouring group.
    groups: BTreeMap<NodeId, Vec<NodeId>>,
    open: BTreeMap<Connection, Open>,
    /// By end or relay: whose dialled connection the layers have, and in which term.
    leaders: BTreeMap<NodeId, (u64, NodeId)>,
    /// The links that a follower keeps up.
    warm: Vec<NodeId>,
    wanted: BTreeMap<NodeId, Wanted>,
    tick_at: Option<Instant>,
    inputs: VecDeque<Input>,
    outputs: VecDeque<Output>,
}

#[derive(Debug)]
struct Open {
    /// A call is shown to the layers with its first frame for them, so that no answer goes to a follower's.
    is_shown: bool,
    /// The peer's, on a dialled connection.
    term: Option<u64>,
    heartbeat_at: Instant,
    /// By when the last heartbeat has to be answered, and how long each has.
    answer_by: Option<Instant>,
    patience: Duration,
    /// The layers have sent nothing since the last heartbeat.
    is_idle: bool,
    /// For the frames that end here.
    allowance: RateLimit<Instant>,
}

/// A member or relay to which a connection is kept up.
#[derive(Debug, Default)]
struct Wanted {
    until: Instant,
    dialled_at: Option<Instant>,
    keep_again_at: Instant,
}

impl Switch {
    /// `open` are the connections that the layers already have.
    pub fn new(charter: &Charter, term: Option<u64>, open: impl Iterator<Item = Connection>) -> Switch {
        let shown = |connection| (connection, Open { is_shown: true, ..Open::new(connection, LINK_ROUND_TRIP_MAX) });
        let open: BTreeMap<_, _> = open.map(shown).collect();
        let leaders = open.keys().filter(|it| it.side == Side::Dialled).map(|it| (it.peer, (0, it.peer))).collect();
        let (groups, warm, wanted, tick_at, inputs, outputs) = Default::default();
        let mut switch = Switch { term, groups, open, leaders, warm, wanted, tick_at, inputs, outputs };
        switch.reload(charter);
        switch
    }

    pub fn term(&self) -> Option<u64> {
        self.term
    }

    pub fn reload(&mut self, charter: &Charter) {
        let ends = [NodeId::SENDER, NodeId::RECEIVER].into_iter();
        let groups = ends.filter(|&end| charter.is_neighbour(end) && charter.is_group(end));
        self.groups = groups.map(|end| (end, charter.members(end).collect())).collect();
        self.wanted.retain(|&peer, _| charter.is_neighbour(peer));
        for connection in self.open.keys().copied().filter(|it| !charter.is_neighbour(it.peer)).collect_vec() {
            self.close(connection);
        }
        self.prefer(charter, std::iter::empty());
        self.tick_at = Some(Instant::START);
    }

    /// A follower that has too many links to keep all up keeps these first, and then those that it had.
    pub fn prefer(&mut self, charter: &Charter, links: impl Iterator<Item = NodeId>) {
        let all = links.chain(std::mem::take(&mut self.warm)).chain(charter.links().iter().copied());
        self.warm = all.filter(|&peer| charter.is_neighbour(peer)).unique().take(WARM_LINKS_MAX).collect();
    }

    /// The layers above must be new ones, which have no connection yet.
    pub fn set_term(&mut self, now: Instant, term: Option<u64>) {
        (self.term, self.tick_at) = (term, Some(now));
        self.leaders.clear();
        self.open.values_mut().for_each(|open| open.is_shown = false);
        for connection in self.open.keys().copied().collect_vec() {
            match connection.side {
                Side::Dialled => self.choose_leader(connection.peer.end()),
                Side::Accepted(_) => self.announce(connection),
            }
        }
    }

    pub fn handle_input(&mut self, now: Instant, input: Input) {
        match input {
            Input::Connected(connection) => self.handle_connected(now, connection),
            Input::Disconnected(connection) => self.forget(connection),
            Input::Frame(from, bytes) => self.handle_frame(now, from, bytes),
            Input::Busy(to) => self.inputs.extend(self.is_leader(to.peer).then(|| Input::Busy(above(to)))),
        }
    }

    /// For the layers. Drain it after every other call.
    pub fn poll_input(&mut self) -> Option<Input> {
        self.inputs.pop_front()
    }

    /// From the layers.
    pub fn handle_output(&mut self, now: Instant, output: Output) {
        match output {
            Output::Dial(end) if self.groups.contains_key(&end) => self.want(now, end),
            Output::Keep(it) if it.side == Side::Dialled && self.groups.contains_key(&it.peer) => {
                self.want(now, it.peer)
            }
            Output::Dial(_) | Output::Keep(Connection { side: Side::Dialled, .. }) => self.outputs.push_back(output),
            Output::Keep(call) => self.outputs.extend(self.below(call).map(Output::Keep)),
            Output::Send(to, transmit) => {
                if let Some(to) = self.below(to) {
                    self.open.entry(to).and_modify(|open| open.is_idle = false);
                    self.outputs.push_back(Output::Send(to, transmit));
                }
            }
            Output::Close(connection) => {
                if let Some(connection) = self.below(connection) {
                    self.hide(connection);
                    self.close(connection);
                }
            }
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if self.tick_at.is_none_or(|at| now < at) {
            return;
        }
        if self.term.is_none() {
            self.warm.clone().into_iter().for_each(|link| self.want(now, link));
        }
        self.wanted.retain(|_, wanted| now < wanted.until);
        self.wanted.keys().copied().collect_vec().into_iter().for_each(|peer| self.tend(now, peer));
        self.tick_at = (!self.wanted.is_empty()).then_some(now + REDIAL_INTERVAL);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.tick_at
    }

    fn handle_connected(&mut self, now: Instant, connection: Connection) {
        self.hide(connection);
        self.drop_outputs(connection);
        let wanted = self.wanted.get_mut(&connection.peer).filter(|_| connection.side == Side::Dialled);
        let dial_time = wanted.and_then(|it| it.dialled_at.take()).map_or(Duration::MAX, |at| now - at);
        self.open.insert(connection, Open::new(connection, dial_time));
        // A peer that calls anew may have restarted, and then the connection to it is dead.
        self.open.entry(Connection::dialled(connection.peer)).and_modify(|open| open.heartbeat_at = Instant::START);
        if connection.side != Side::Dialled
            && self.term > LONE_TERM
            && !self.groups.contains_key(&connection.peer.end())
            && let Some(open) = self.open.get_mut(&Connection::dialled(connection.peer))
        {
            open.patience = open.patience.min(DOUBTED_PATIENCE_MAX);
            open.answer_by = open.answer_by.min(Some(now + open.patience));
        }
        match connection.side {
            Side::Dialled => self.choose_leader(connection.peer.end()),
            Side::Accepted(_) if self.term != LONE_TERM => self.announce(connection),
            Side::Accepted(_) => {}
        }
    }

    fn handle_frame(&mut self, now: Instant, from: Connection, bytes: Bytes) {
        let is_heard = if from.side == Side::Dialled { self.is_leader(from.peer) } else { self.term.is_some() };
        let Some(open) = self.open.get_mut(&from) else { return };
        let frame = (bytes.len() <= OWN_FRAME_BYTES_MAX).then(|| Frame::decode(bytes.clone()).ok()).flatten();
        if is_heard && !matches!(frame, Some(Frame::Heartbeat | Frame::Role { .. })) {
            if from.side != Side::Dialled && !std::mem::replace(&mut open.is_shown, true) {
                self.inputs.push_back(Input::Connected(above(from)));
            }
            return self.inputs.push_back(Input::Frame(above(from), bytes));
        }
        let is_member = self.groups.contains_key(&from.peer.end());
        match (frame, from.side) {
            _ if !open.allowance.allow(now, 1) => self.close(from),
            (Some(Frame::Role { term }), Side::Dialled) => {
                (open.answer_by, open.term) = (None, if is_member { term } else { LONE_TERM });
                self.choose_leader(from.peer.end());
            }
            (Some(Frame::Heartbeat), Side::Accepted(_)) => {
                self.announce(from);
                if is_member {
                    self.want(now, from.peer.end());
                }
            }
            _ => {}
        }
    }

    /// Keeps up connections to all its members for a while.
    pub fn want(&mut self, now: Instant, link: NodeId) {
        for &peer in self.groups.get(&link).map_or(&[link][..], Vec::as_slice) {
            self.wanted.entry(peer).or_default().until = now + KEEP_TIME;
        }
        self.tick_at.get_or_insert(now);
    }

    fn tend(&mut self, now: Instant, peer: NodeId) {
        let (connection, is_leader) = (Connection::dialled(peer), self.is_leader(peer));
        let is_member = self.groups.contains_key(&peer.end());
        let is_left_to_layers = |open: &Open| is_leader && (is_member || !open.is_idle);
        let wanted = self.wanted.entry(peer).or_default();
        if now >= wanted.keep_again_at {
            wanted.keep_again_at = now + KEEP_TIME / 3;
            self.outputs.push_back(Output::Keep(connection));
        }
        match self.open.get_mut(&connection) {
            None => {
                wanted.dialled_at.get_or_insert(now);
                self.outputs.push_back(Output::Dial(peer));
            }
            // The layers time the leader's connection while they use it, and a heartbeat may wait behind their packets.
            Some(open) if !is_left_to_layers(open) && open.answer_by.is_some_and(|by| now >= by) => {
                self.close(connection)
            }
            Some(open) if open.answer_by.is_none() && now >= open.heartbeat_at => {
                (open.heartbeat_at, open.answer_by) = (now + HEARTBEAT_INTERVAL, Some(now + open.patience));
                open.is_idle = true;
                self.outputs.push_back(Output::Send(connection, Frame::Heartbeat.encode()));
            }
            Some(_) => {}
        }
    }

    /// A member that is elected again counts as another, since it has forgotten what it was given.
    fn choose_leader(&mut self, link: NodeId) {
        let claim = |member| Some((self.open.get(&Connection::dialled(member))?.term?, member));
        let leader = link.seats().filter_map(claim).max().filter(|_| self.term.is_some());
        let connection = Connection::dialled(link);
        self.inputs.extend(match leader {
            Some(leader) => (self.leaders.insert(link, leader) != Some(leader)).then_some(Input::Connected(connection)),
            None => self.leaders.remove(&link).map(|_| Input::Disconnected(connection)),
        });
    }

    fn is_leader(&self, peer: NodeId) -> bool {
        self.leaders.get(&peer.end()).is_some_and(|&(_, leader)| leader == peer)
    }

    fn announce(&mut self, call: Connection) {
        self.outputs.push_back(Output::Send(call, Frame::Role { term: self.term }.encode()));
    }

    /// The connection that one of the layers' stands for.
    pub fn below(&self, connection @ Connection { peer, side }: Connection) -> Option<Connection> {
        match side {
            _ if !self.groups.contains_key(&peer) => Some(connection),
            Side::Dialled => self.leaders.get(&peer).map(|&(_, leader)| Connection::dialled(leader)),
            Side::Accepted(_) => {
                peer.seats().map(|peer| Connection { peer, side }).find(|it| self.open.contains_key(it))
            }
        }
    }

    /// Takes it from the layers without telling them. Returns whether they had it.
    fn hide(&mut self, connection: Connection) -> bool {
        match connection.side {
            Side::Dialled => self.is_leader(connection.peer) && self.leaders.remove(&connection.peer.end()).is_some(),
            Side::Accepted(_) => self.open.get_mut(&connection).is_some_and(|open| std::mem::take(&mut open.is_shown)),
        }
    }

    fn close(&mut self, connection: Connection) {
        self.forget(connection);
        self.outputs.push_back(Output::Close(connection));
    }

    fn forget(&mut self, connection: Connection) {
        if self.hide(connection) {
            self.inputs.push_back(Input::Disconnected(above(connection)));
        }
        self.open.remove(&connection);
        self.drop_outputs(connection);
        self.choose_leader(connection.peer.end());
    }

    fn drop_outputs(&mut self, connection: Connection) {
        self.outputs.retain(|output| !output.ends_with(connection));
    }
}

impl Open {
    /// A first member that has said nothing may still run as a lone end, under an earlier charter.
    fn new(connection: Connection, dial_time: Duration) -> Open {
        Open {
            is_shown: false,
            term: LONE_TERM.filter(|_| connection.peer.seat() == 0),
            heartbeat_at: Instant::START,
            answer_by: None,
            is_idle: false,
            patience: HEARTBEAT_PATIENCE + dial_time.min(LINK_ROUND_TRIP_MAX),
            allowance: RateLimit::per_second(ANSWERS_PER_S_MAX),
        }
    }
}

fn above(connection: Connection) -> Connection {
    Connection { peer: connection.peer.end(), ..connection }
}
