//! Real gossip on a virtual clock, over links that hold bytes back while they are down.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use scree_base::{Authority, Change, ChangeLog, Charter, Edition, Instant, NodeId, SecretKey, Topology, Verified};
use scree_mesh::fleet::tuning::{PROBE_GAP, PROBES};
use scree_mesh::fleet::{Action, Call, Gossip, Message, Summary};

/// All calls come from one address, so that no limit for each can help.
const SOURCE: IpAddr = IpAddr::V4(std::net::Ipv4Addr::LOCALHOST);
const DELAY: Duration = Duration::from_millis(20);
const STEP: Duration = Duration::from_millis(10);

/// How a corrupt relay answers calls. It passes nothing on.
#[derive(Clone, Copy, PartialEq)]
pub enum Lie {
    Silence,
    HasNothing,
    /// It seems to take one block of each batch.
    Trickle,
    /// It promises to call back.
    Promise,
    /// It has a later volume, it says.
    Ahead,
    /// It has just what its caller has, it says, and forges a `Holding`.
    Agrees,
}

pub struct World {
    pub now: Instant,
    pub topology: Topology,
    pub nodes: Vec<Gossip>,
    pub corrupt: BTreeMap<NodeId, Lie>,
    /// Each link is down for 2 s of every 4 to 8.
    pub flaps: bool,
    /// Calls to it get no answer.
    pub unreachable: Option<NodeId>,
    /// Calls to it fail at once.
    pub refusing: Option<NodeId>,
    /// Its own calls get none.
    pub mute: Option<NodeId>,
    pub log: ChangeLog,
    /// Nothing crosses this link, either way.
    pub cut: Option<[NodeId; 2]>,
    /// Callees skip a `Hold`, as earlier versions do.
    pub is_old: bool,
    /// By caller and callee.
    pub sent_bytes: BTreeMap<(NodeId, NodeId), usize>,
    /// By caller.
    pub dials: BTreeMap<NodeId, usize>,
    /// How often each node has been given a new key.
    generations: Vec<u8>,
    statement: Change,
    installed: Vec<Verified<Charter>>,
    applied: Vec<u64>,
    /// Each open end, with its connection's number and the other end.
    open: BTreeMap<End, (u64, End)>,
    /// How long each end that is held may be silent before it is probed.
    silences: BTreeMap<End, Duration>,
    agenda: BTreeMap<(Instant, u64), Delivery>,
    count: u64,
}

type End = (NodeId, Call);
/// To which end of which connection. `None` ends the call.
type Delivery = (End, u64, Option<Vec<u8>>);

pub fn root() -> SecretKey {
    SecretKey::from_seed([255; 32])
}

fn key(node: NodeId, generation: u8) -> SecretKey {
    SecretKey::from_seed(blake3::hash(&scree_base::encode(&(node, generation))).into())
}

fn authority(topology: &Topology, generations: &[u8], serial: u64) -> Authority {
    let authority = Authority::new(root(), topology.clone(), |node| key(node, generations[node.index()]).public());
    let addresses = topology.nodes().map(|node| (SOURCE, node.index() as u16).into()).collect();
    authority.unwrap().with_addresses(addresses).with_edition(Edition { serial, expires_unix_s: u64::MAX })
}

impl World {
    pub fn new(topology: Topology) -> World {
        let generations = vec![0; topology.node_count()];
        let first = authority(&topology, &generations, 1);
        let verify = |node| first.charter(node).verify(&root().public().signing).unwrap();
        let installed: Vec<_> = topology.nodes().map(verify).collect();
        let start =
            |it: &Verified<Charter>| Gossip::new(Instant::START, it, vec![key(it.node, 0)], ChangeLog::default());
        let (corrupt, log, sent_bytes, open, agenda) = Default::default();
        World {
            now: Instant::START,
            nodes: installed.iter().map(start).collect(),
            applied: vec![0; topology.node_count()],
            statement: first.statement(),
            flaps: false,
            unreachable: None,
            refusing: None,
            mute: None,
            cut: None,
            is_old: false,
            dials: BTreeMap::new(),
            silences: BTreeMap::new(),
            count: 0,
            topology,
            generations,
            installed,
            corrupt,
            log,
            sent_bytes,
            open,
            agenda,
        }
    }

    pub fn key(&self, node: NodeId) -> SecretKey {
        key(node, self.generations[node.index()])
    }

    /// Signs new keys for these nodes, publishes that at the sender, and calls the roll.
    pub fn rekey(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        nodes.into_iter().for_each(|node| self.generations[node.index()] += 1);
        let statement = authority(&self.topology, &self.generations, self.statement.edition.serial + 1).statement();
        let change = statement.clone().since(&self.statement);
        self.statement = statement;
        self.publish(&change);
    }

    /// The same with a new volume, which states the whole mesh.
    pub fn restate(&mut self) {
        (self.log, self.statement.edition.serial) = (ChangeLog::default(), self.statement.edition.serial + 1);
        self.publish(&self.statement.clone());
    }

    fn publish(&mut self, change: &Change) {
        self.log.sign(change, &root());
        self.nodes[0].publish(self.log.clone());
        self.apply(NodeId::SENDER);
        self.call_roll(false);
    }

    pub fn call_roll(&mut self, tests_links: bool) {
        let names = self.topology.nodes().map(|node| (node, self.key(node).public().signing)).collect();
        let key = self.key(NodeId::SENDER);
        self.nodes[0].handle_timeout(self.now);
        self.nodes[0].call_roll(&key, 1, names, tests_links);
    }

    pub fn restart_on_empty_disk(&mut self, node: NodeId) {
        let calls: Vec<_> = self.open.keys().copied().filter(|end| end.0 == node).collect();
        calls.into_iter().for_each(|end| self.close(end));
        self.nodes[node.index()] =
            Gossip::new(self.now, &self.installed[node.index()], Vec::new(), ChangeLog::default());
        self.applied[node.index()] = 0;
    }

    /// As if it had been given a charter with that serial, and no log.
    pub fn restart_with_serial(&mut self, node: NodeId, serial: u64) {
        self.restart_with_charter(node, serial, &[]);
    }

    /// The same with a charter that gives new keys to those that are `replaced`.
    pub fn restart_with_charter(&mut self, node: NodeId, serial: u64, replaced: &[NodeId]) {
        self.restart_on_empty_disk(node);
        let generations = Vec::from_iter(self.topology.nodes().map(|it| u8::from(replaced.contains(&it))));
        let fork = authority(&self.topology, &generations, serial);
        let charter = fork.charter(node).verify(&root().public().signing).unwrap();
        self.nodes[node.index()] = Gossip::new(self.now, &charter, Vec::new(), ChangeLog::default());
    }

    /// As it was before it had its link to `gained`.
    pub fn restore_without(&mut self, node: NodeId, gained: NodeId) {
        let mut topology = self.topology.clone();
        topology.links.retain(|&link| link != (node, gained) && link != (gained, node));
        let old = authority(&topology, &vec![0; topology.node_count()], 1).charter(node);
        self.installed[node.index()] = old.verify(&root().public().signing).unwrap();
        self.restart_on_empty_disk(node);
        self.nodes[node.index()].set_restored(true);
    }

    /// Puts the node back to what it is in `earlier`. The other ends of its calls learn of that only by their probes, and
    /// as late as they can.
    pub fn resume(&mut self, node: NodeId, mut earlier: World) {
        std::mem::swap(&mut self.nodes[node.index()], &mut earlier.nodes[node.index()]);
        self.applied[node.index()] = earlier.applied[node.index()];
        for (_, (number, other)) in self.open.extract_if(.., |end, _| end.0 == node) {
            if let Some(&silence) = self.silences.get(&other) {
                self.count += 1;
                self.agenda.insert((self.now + silence + PROBES * PROBE_GAP, self.count), (other, number, None));
            }
        }
    }

    pub fn honest(&self) -> impl Iterator<Item = NodeId> {
        self.topology.nodes().filter(|node| !self.corrupt.contains_key(node))
    }

    pub fn has_log(&self, node: NodeId) -> bool {
        self.nodes[node.index()].log().digest() == self.log.digest()
    }

    /// Those whose replies have reached the sender.
    pub fn present(&self) -> impl Iterator<Item = NodeId> {
        self.nodes[0].roll().into_iter().flat_map(|roll| roll.present()).map(|(node, _)| node)
    }

    /// A stranger calls, says this, and stays on the line.
    pub fn intrude(&mut self, node: NodeId, messages: &[Message]) -> Call {
        let gossip = &mut self.nodes[node.index()];
        let call = gossip.handle_accepted(self.now, SOURCE);
        gossip.handle_bytes(self.now, call, &Vec::from_iter(messages.iter().flat_map(Message::encode)));
        call
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn run_until(&mut self, seconds_max: u64, mut is_done: impl FnMut(&mut World) -> bool) -> Duration {
        let start = self.now;
        while !is_done(self) {
            assert!(self.now - start < Duration::from_secs(seconds_max), "it takes over {seconds_max} s");
            self.step();
        }
        self.now - start
    }

    pub fn run(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        self.run_until(seconds + 1, |world| world.now >= end);
    }

    fn step(&mut self) {
        self.now += STEP;
        let now = self.now;
        while let Some(due) = self.agenda.first_entry().filter(|due| due.key().0 <= now) {
            let ((node, call), number, bytes) = due.remove();
            if self.open.get(&(node, call)).is_some_and(|&(open, _)| open == number) {
                match bytes {
                    Some(bytes) => self.nodes[node.index()].handle_bytes(now, call, &bytes),
                    None => {
                        self.open.remove(&(node, call));
                        self.nodes[node.index()].handle_closed(now, call);
                    }
                }
                self.apply(node);
            }
        }
        for node in Vec::from_iter(self.honest()) {
            if self.nodes[node.index()].poll_timeout().is_some_and(|at| at <= now) {
                self.nodes[node.index()].handle_timeout(now);
            }
            while let Some(action) = self.nodes[node.index()].poll_action() {
                match action {
                    Action::Dial(peer) => self.dial(node, peer),
                    Action::Send(call, bytes) => self.send((node, call), bytes),
                    Action::Hold(call, silence) => drop(self.silences.insert((node, call), silence)),
                    Action::Close(call) => self.close((node, call)),
                }
            }
        }
    }

    fn apply(&mut self, node: NodeId) {
        let (index, gossip) = (node.index(), &self.nodes[node.index()]);
        if gossip.log().serial() > self.applied[index] {
            let (charter, keys) = (gossip.log().amend(self.installed[index].clone()), vec![self.key(node)]);
            self.applied[index] = charter.edition.serial;
            self.nodes[index].reload(&charter, keys);
        }
    }

    fn dial(&mut self, node: NodeId, peer: NodeId) {
        self.count += 1;
        *self.dials.entry(node).or_default() += 1;
        if self.refusing == Some(peer) {
            return self.nodes[node.index()].handle_closed(self.now, Call::Dialled(peer));
        }
        let is_cut = self.cut.is_some_and(|cut| cut == [node, peer] || cut == [peer, node]);
        if self.unreachable == Some(peer) || self.mute == Some(node) || is_cut {
            return;
        }
        let is_honest = !self.corrupt.contains_key(&peer);
        let call =
            if is_honest { self.nodes[peer.index()].handle_accepted(self.now, SOURCE) } else { Call::Accepted(0) };
        let (own, other) = ((node, Call::Dialled(peer)), (peer, call));
        self.open.insert(own, (self.count, other));
        self.open.extend(is_honest.then_some((other, (self.count, own))));
    }

    fn send(&mut self, from: End, mut bytes: Vec<u8>) {
        let hold = &Message::Hold(0).encode()[..=size_of::<u32>()];
        if let Some(place) = bytes.windows(hold.len()).position(|it| self.is_old && it == hold) {
            bytes[place + size_of::<u32>()] = u8::MAX;
        }
        let Some(&(number, to)) = self.open.get(&from) else { return };
        let sent_bytes = self.sent_bytes.entry((from.0, to.0)).or_default();
        *sent_bytes += bytes.len();
        let with_blocks = |blocks| scree_base::Position { blocks, ..self.log.position() };
        let log = match self.corrupt.get(&to.0) {
            None => return self.post(from.0, to, number, Some(bytes)),
            Some(Lie::Silence) => return,
            Some(Lie::Promise) => return self.post(to.0, from, number, Some(Message::WillCall.encode())),
            Some(Lie::HasNothing) => with_blocks(0),
            Some(Lie::Trickle) => with_blocks((*sent_bytes % 3) as u32),
            Some(Lie::Ahead) => scree_base::Position { volume: 99, serial: 99, blocks: 1 },
            Some(Lie::Agrees) => self.nodes[from.0.index()].log().position(),
        };
        let mut has = Summary { log, ..Summary::default() };
        if self.corrupt[&to.0] == Lie::Agrees {
            let roll = self.nodes[from.0.index()].roll().map(|roll| roll.id()).unwrap_or_default();
            (has.roll, has.replies) = (roll, vec![u8::MAX; 128]);
            self.post(to.0, from, number, Some(Message::Holding([0; 64]).encode()));
        }
        self.post(to.0, from, number, Some(Message::Has { has, hears_more: true }.encode()));
    }

    fn close(&mut self, end: End) {
        if let Some((number, other)) = self.open.remove(&end) {
            self.post(end.0, other, number, None);
        }
    }

    fn post(&mut self, from: NodeId, to: End, number: u64, bytes: Option<Vec<u8>>) {
        let link = ((from.index() + 7) * (to.0.index() + 7)) as u64 * 2_654_435_761;
        let phase_ms = (self.now.since_start().as_millis() as u64 + link / 4000) % (4000 + link % 4000);
        let down = Duration::from_millis(if self.flaps { 2000_u64.saturating_sub(phase_ms) } else { 0 });
        self.count += 1;
        self.agenda.insert((self.now + down + DELAY, self.count), (to, number, bytes));
    }
}
