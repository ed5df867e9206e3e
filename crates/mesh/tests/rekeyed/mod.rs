//! Endpoints and relays in a row, while a change of keys has reached only the sender.

use std::time::Duration;

use bytes::Bytes;
use scree_base::{Authority, Charter, Instant, NodeId, SecretKey, Topology, Verified};
use scree_mesh::mode::Layer;
use scree_mesh::wire::{Beacon, Frame, Mode};
use scree_mesh::{Connection, Event, Input, Machine, MeshEndpoint, Output, Relay, Settings, Side};

const ROW: [NodeId; 4] = [NodeId::SENDER, NodeId::relay(0), NodeId::relay(1), NodeId::RECEIVER];
const STEP: Duration = Duration::from_millis(2);
const NEW_KEY_SEED: [u8; 32] = [9; 32];

struct Row {
    now: Instant,
    endpoints: [MeshEndpoint; 2],
    relays: [Relay; 2],
    under_way: Vec<(NodeId, Input)>,
    /// The second relay gets no packets, so only flooding delivers.
    loses_packets: bool,
}

impl Row {
    fn new(authority: &Authority, sender: MeshEndpoint) -> Row {
        let receiver = MeshEndpoint::new(charter(authority, ROW[3]), key(ROW[3]), Settings::default(), [1; 32]);
        let relays = [ROW[1], ROW[2]].map(|it| Relay::new(charter(authority, it), key(it), [it.index() as u8; 32]));
        Row { now: Instant::START, endpoints: [sender, receiver], relays, under_way: Vec::new(), loses_packets: false }
    }

    /// Whether an item crosses within so many seconds.
    fn delivers(&mut self, seconds: u64) -> bool {
        self.endpoints[0].send(vec![7; 1000].into(), 1000);
        let deadline = self.now + Duration::from_secs(seconds);
        while self.now < deadline {
            self.step();
            if std::iter::from_fn(|| self.endpoints[1].poll_event()).any(|event| matches!(event, Event::Item(_))) {
                return true;
            }
        }
        false
    }

    fn restart_sender(&mut self, sender: MeshEndpoint) {
        self.endpoints[0] = sender;
        let ended = [Connection::dialled(ROW[0]), call(ROW[0])].map(|it| (ROW[1], Input::Disconnected(it)));
        self.under_way = ended.into();
    }

    fn step(&mut self) {
        self.now += STEP;
        let now = self.now;
        for (node, input) in std::mem::take(&mut self.under_way) {
            let is_packet =
                |bytes: &Bytes| matches!(Frame::decode(bytes.clone()), Ok(Frame::Offer { .. } | Frame::Flood(_)));
            if !(self.loses_packets && node == ROW[2] && matches!(&input, Input::Frame(_, bytes) if is_packet(bytes))) {
                self.machine(node).handle_input(now, input);
            }
        }
        for node in ROW {
            self.machine(node).handle_timeout(now);
            while let Some(output) = self.machine(node).poll_output(now) {
                let mirror =
                    |it: Connection| if it.side == Side::Dialled { call(node) } else { Connection::dialled(node) };
                self.under_way.extend(match output {
                    Output::Dial(peer) => {
                        vec![(peer, Input::Connected(call(node))), (node, Input::Connected(Connection::dialled(peer)))]
                    }
                    Output::Send(to, frame) => {
                        vec![(to.peer, Input::Frame(mirror(to), [frame.head, frame.body].concat().into()))]
                    }
                    Output::Close(to) => vec![(to.peer, Input::Disconnected(mirror(to)))],
                    Output::Keep(_) => Vec::new(),
                });
            }
        }
    }

    fn machine(&mut self, node: NodeId) -> &mut dyn Machine {
        if node.is_relay() { &mut self.relays[node.index() - 2] } else { &mut self.endpoints[node.index()] }
    }
}

fn call(peer: NodeId) -> Connection {
    Connection { peer, side: Side::Accepted(0) }
}

fn key(node: NodeId) -> SecretKey {
    SecretKey::from_seed([node.index() as u8; 32])
}

fn root() -> SecretKey {
    SecretKey::from_seed([255; 32])
}

fn authority(rekeyed: Option<NodeId>) -> Authority {
    let topology = Topology { relays: 2, links: ROW.windows(2).map(|hop| (hop[0], hop[1])).collect() };
    let key = |node| if Some(node) == rekeyed { SecretKey::from_seed(NEW_KEY_SEED) } else { key(node) }.public();
    Authority::new(root(), topology, key).unwrap()
}

fn charter(authority: &Authority, node: NodeId) -> Verified<Charter> {
    authority.charter(node).verify(&root().public().signing).unwrap()
}

#[test]
fn the_fast_router_delivers_past_a_relay_whose_macs_it_cannot_check() {
    let sender =
        MeshEndpoint::new(charter(&authority(Some(ROW[2])), ROW[0]), key(ROW[0]), Settings::default(), [0; 32]);
    let mut row = Row::new(&authority(None), sender);
    assert!(row.delivers(5) && row.endpoints[0].layer() == Layer::Fast);
}

/// Each restart under the old key has raised the epoch of the beacons that the relays hold.
#[test]
fn the_scheduled_mode_uses_relays_that_have_not_retired_the_senders_old_key() {
    let new_key = SecretKey::from_seed(NEW_KEY_SEED);
    let (rotating, retired) = (authority(None).with_successor(ROW[0], new_key.public()), authority(Some(ROW[0])));
    let settings = Settings { fast_router: false, flooding: false, ..Settings::default() };
    let sender = |authority, key, incarnation| {
        MeshEndpoint::new(charter(authority, ROW[0]), key, settings.clone(), [incarnation; 32])
    };
    let mut row = Row::new(&rotating, sender(&rotating, key(ROW[0]), 10));
    for next in [sender(&rotating, key(ROW[0]), 11), sender(&retired, new_key.clone(), 12)] {
        assert!(row.delivers(10));
        row.restart_sender(next);
    }
    assert!(row.delivers(10));
}

#[test]
fn flooding_goes_on_through_each_step_of_either_ends_rotation() {
    let new_key = SecretKey::from_seed(NEW_KEY_SEED);
    for end in [ROW[0], ROW[3]] {
        let sender = MeshEndpoint::new(charter(&authority(None), ROW[0]), key(ROW[0]), Settings::default(), [0; 32]);
        let mut row = Row { loses_packets: true, ..Row::new(&authority(None), sender) };
        assert!(row.delivers(30));
        let rotating = authority(None).with_successor(end, new_key.public());
        for (authority, end_key) in
            [(&rotating, key(end)), (&rotating, new_key.clone()), (&authority(Some(end)), new_key.clone())]
        {
            let (now, key) = (row.now, |node| if node == end { end_key.clone() } else { key(node) });
            row.endpoints
                .iter_mut()
                .zip([ROW[0], ROW[3]])
                .for_each(|(it, node)| it.reload(now, charter(authority, node), key(node)));
            row.relays
                .iter_mut()
                .zip([ROW[1], ROW[2]])
                .for_each(|(it, node)| it.reload(now, charter(authority, node), key(node)));
            assert!(row.delivers(2) && row.endpoints[0].layer() == Layer::Flooding);
        }
    }
}

/// Doled out one by one, such beacons could keep a sender flooding for as long as the receiver's earlier incarnation
/// did.
#[test]
fn the_sender_is_told_that_a_beacon_of_the_receivers_is_a_replay() {
    let sender = MeshEndpoint::new(charter(&authority(None), ROW[0]), key(ROW[0]), Settings::default(), [0; 32]);
    let mut row = Row::new(&authority(None), sender);
    assert!(row.delivers(5));
    let (incarnation, mode) = (scree_base::decode(&[7; 16]).unwrap(), Mode::Flooding { round: 1, is_exclusive: true });
    let beacon = key(ROW[3]).sign(Beacon { origin: ROW[3], epoch: 0, incarnation, time_us: 0, mode });
    row.under_way.push((ROW[0], Input::Frame(Connection::dialled(ROW[1]), Frame::Beacon(beacon).encode().head)));
    (0..500).for_each(|_| row.step());
    assert_eq!(row.endpoints[0].layer(), Layer::Fast);
}
