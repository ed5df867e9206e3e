//! Groups at both ends and a relay between them, on real sockets.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use scree_base::{Authority, NodeId, Seat, SecretKey, Topology};
use scree_mesh::{Event, MeshEndpoint, Relay, Settings};
use scree_net::{Dual, EventLoop, Handle, Identity, Tcp, TransportKind, Udp};

const RELAY: NodeId = NodeId::relay(0);
const ENDS: [NodeId; 2] = [NodeId::SENDER, NodeId::RECEIVER];
const PATIENCE: Duration = Duration::from_secs(60);

#[test]
fn items_cross_between_the_leaders_of_each_term_over_either_transport() {
    for transport in [TransportKind::Tcp, TransportKind::Quic] {
        let mut networks = std::iter::repeat_with(|| bind(transport)).flatten().next().unwrap();
        let (network, identity) = networks.remove(&RELAY).unwrap();
        let relay = EventLoop::new(Relay::new(identity.charter.clone(), key(RELAY), seed(RELAY)), network, identity);
        let (relay_handle, (items, arrivals)) = (relay.handle(), mpsc::channel());
        thread::spawn(|| relay.run(|_, _| {}));
        let endpoints: BTreeMap<_, _> =
            networks.into_iter().map(|(node, it)| (node, start(it, items.clone()))).collect();
        for seat in 0..3 {
            let [sender, receiver] = ENDS.map(|end| end.member(seat).unwrap());
            let leaders = [&endpoints[&sender], &endpoints[&receiver]];
            leaders.iter().for_each(|leader| leader.call(move |endpoint, now| endpoint.lead(now, u64::from(seat) + 1)));
            endpoints[&sender].call(move |endpoint, _| endpoint.send(vec![seat; 300_000].into(), 0));
            assert!(arrivals.recv_timeout(PATIENCE) == Ok((receiver, vec![seat; 300_000])), "{transport:?}, {sender}");
            leaders.into_iter().for_each(Handle::stop);
        }
        relay_handle.stop();
    }
}

type Node = (Dual<Tcp, Udp>, Identity);

/// `None` if the UDP port beside one of the listeners is taken.
fn bind(transport: TransportKind) -> Option<BTreeMap<NodeId, Node>> {
    let nodes = ENDS.into_iter().flat_map(|end| end.seats().take(3)).chain([RELAY]);
    let listeners: BTreeMap<_, _> = nodes.map(|node| (node, TcpListener::bind("127.0.0.1:0").unwrap())).collect();
    let address = |node| listeners[&node].local_addr().unwrap();
    let (root, topology) =
        (SecretKey::from_seed([255; 32]), Topology { relays: 1, links: ENDS.map(|end| (end, RELAY)).into() });
    let addresses = topology.nodes().map(address).collect();
    let mut authority =
        Authority::new(root.clone(), topology, |node| key(node).public()).unwrap().with_addresses(addresses);
    for end in ENDS {
        let further = end.seats().take(3).skip(1).map(|it| Seat { keys: key(it).public(), address: Some(address(it)) });
        authority = authority.with_group(end, &Vec::from_iter(further), Vec::new()).unwrap();
    }
    let connect = |(node, listener)| {
        let charter = authority.charter(node).verify(&root.public().signing).unwrap();
        let addresses = charter.neighbours.iter().copied().zip(charter.addresses.iter().copied()).collect();
        let identity = Identity { charter, key: key(node), addresses };
        let wire = Tcp::new(listener, &identity).unwrap();
        Some((node, (Dual { datagrams: Udp::beside(&wire).ok()?, wire, only: Some(transport) }, identity)))
    };
    listeners.into_iter().map(connect).collect()
}

fn start((network, identity): Node, items: mpsc::Sender<(NodeId, Vec<u8>)>) -> Handle<MeshEndpoint> {
    let node = identity.charter.node;
    let endpoint = MeshEndpoint::new(identity.charter.clone(), key(node), Settings::default(), seed(node));
    let event_loop = EventLoop::new(endpoint, network, identity);
    let handle = event_loop.handle();
    let tend = move |endpoint: &mut MeshEndpoint, _| {
        while let Some(event) = endpoint.poll_event() {
            if let Event::Item(item) = event {
                _ = items.send((node, item.join().to_vec()));
            }
        }
    };
    thread::spawn(|| event_loop.run(tend));
    handle
}

fn seed(node: NodeId) -> [u8; 32] {
    [10 * node.seat() + node.end().index() as u8; 32]
}

fn key(node: NodeId) -> SecretKey {
    SecretKey::from_seed(seed(node))
}
