//! The relay's neighbours, and the signed packets that the hostile ones have to work with.

use std::sync::LazyLock;

use bytes::Bytes;
use scree_base::NodeId;
use scree_mesh::limits::{DELIVERY_BYTES_MAX, INCARNATIONS_MAX, PACKET_DATA_BYTES_MAX, PACKET_WEIGHT_BYTES_MIN};
use scree_mesh::wire::{Course, Flood, Packet};

use crate::cast::{Cast, forwarding_graph, incarnation};

pub const RELAY: NodeId = NodeId::relay(0);
pub const HOSTILE: [NodeId; 4] = [NodeId::relay(1), NodeId::relay(2), NodeId::relay(3), NodeId::RECEIVER];
/// Two honest neighbours. The downstream node keeps out of it until the end.
pub const UPSTREAM: NodeId = NodeId::relay(4);
pub const DOWNSTREAM: NodeId = NodeId::relay(5);
/// Relays further on, which the bench does not play.
pub const BEYOND: [NodeId; 2] = [NodeId::relay(97), NodeId::relay(98)];

/// Enough to overfill the buffer several times.
const PACKETS: u64 = 4096;
/// More than a relay keeps a window for.
const INCARNATIONS: u64 = 2 * INCARNATIONS_MAX as u64 + 3;

pub static CAST: LazyLock<Cast> = LazyLock::new(|| {
    Cast::new(6, HOSTILE.into_iter().chain([UPSTREAM, DOWNSTREAM]).map(|peer| (RELAY, peer)).collect())
});

pub static STOCK: LazyLock<Stock> = LazyLock::new(|| made_elsewhere(Stock::new));

pub struct Stock {
    /// Runs of 256 are alike in size.
    pub packets: Vec<Packet>,
    pub floods: Vec<Packet>,
    /// From the honest upstream node to the honest downstream node.
    pub probe: Packet,
    /// From the honest upstream node, for the relay's record.
    pub audits: [Packet; 2],
    /// From the honest upstream node to the receiver, over hostile downstream nodes. No path has more than four links
    /// from the relay on.
    pub entrusted: Vec<Packet>,
}

impl Stock {
    fn new() -> Stock {
        let bodies = [64, PACKET_DATA_BYTES_MAX, PACKET_WEIGHT_BYTES_MIN, 64].map(|bytes| Bytes::from(vec![0; bytes]));
        let origin = |index: u64| (NodeId::from_index(index as usize % 2), incarnation((index % INCARNATIONS) as u8));
        let packet = |index: u64| {
            // Some serials leap far ahead of any replay window.
            let serial = if index % 61 == 60 { index << 52 } else { index };
            CAST.packet(origin(index), serial, course(index), bodies[index as usize / 256 % bodies.len()].clone())
        };
        let flood = |index: u64| {
            let course = Course::Flood(Flood { dials: [0, 2, u8::MAX][index as usize % 3], ..Flood::default() });
            CAST.packet(origin(index), PACKETS + index, course, vec![0; DELIVERY_BYTES_MAX].into())
        };
        let honest =
            |serial, course| CAST.packet((NodeId::SENDER, incarnation(u8::MAX)), serial, course, bodies[0].clone());
        Stock {
            packets: (0..PACKETS).map(packet).collect(),
            floods: (0..1024).map(flood).collect(),
            probe: honest(256, forwarding_graph(NodeId::RECEIVER, [(RELAY, DOWNSTREAM), (UPSTREAM, RELAY)])),
            audits: [257, 258].map(|serial| honest(serial, forwarding_graph(RELAY, [(UPSTREAM, RELAY)]))),
            entrusted: (0..256).map(|index| honest(index, entrusted_course(index as usize))).collect(),
        }
    }
}

/// Most may come from any hostile neighbour, and go on to some of the others.
fn course(index: u64) -> Course {
    let ways_in = HOSTILE.map(|peer| (peer, RELAY));
    let ways_out = HOSTILE.into_iter().enumerate().filter(|(bit, _)| index >> bit & 1 == 1).map(|(_, to)| (RELAY, to));
    match index / 16 % 16 {
        13 => forwarding_graph(RELAY, ways_in),
        14 => forwarding_graph(BEYOND[0], ways_out.chain(ways_in)),
        15 => forwarding_graph(NodeId::RECEIVER, ways_out.chain([ways_in[0], (RELAY, NodeId::relay(99))])),
        _ => forwarding_graph(NodeId::RECEIVER, ways_out.chain(ways_in)),
    }
}

fn entrusted_course(index: usize) -> Course {
    let downstreams = [index % 3, (index + 1) % 3].map(|place| HOSTILE[place]);
    let ways = downstreams.into_iter().flat_map(|downstream| [(RELAY, downstream), (downstream, BEYOND[0])]);
    forwarding_graph(NodeId::RECEIVER, ways.chain([(UPSTREAM, RELAY), BEYOND.into(), (BEYOND[1], NodeId::RECEIVER)]))
}

/// The heap is counted by thread, so this keeps the stock off the account of the input that happens to come first.
fn made_elsewhere(make: fn() -> Stock) -> Stock {
    std::thread::spawn(make).join().expect("making the stock does not panic")
}
