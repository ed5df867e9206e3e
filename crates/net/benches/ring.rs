//! What a hop costs below the protocol: frames circle a ring of event loops that do nothing but pass them on.
//!
//!     cargo bench -p scree-net

use std::collections::VecDeque;
use std::net::TcpListener;
use std::time::Duration;
use std::{fs, thread};

use bytes::Bytes;
use scree_base::{Authority, Instant, NodeId, SecretKey, Topology};
use scree_mesh::{Connection, Input, Machine, Output, Transmit};
use scree_net::{EventLoop, Handle, Identity, Tcp};

const RELAYS: u32 = 6;
const RUN: Duration = Duration::from_secs(2);

fn main() {
    println!("frame bytes  frames in the ring  wall µs a hop  CPU µs a hop  page faults a hop");
    for (bytes, frames) in [(200, 1), (20_000, 1), (80_000, 1), (80_000, 24)] {
        let ring = start_ring();
        thread::sleep(RUN / 10);
        let frame = Bytes::from(vec![7; bytes]);
        let before = usage();
        ring[0].call(move |forwarder, _| (0..frames).for_each(|_| forwarder.pass(frame.clone())));
        thread::sleep(RUN);
        let (after, (count, passed)) = (usage(), std::sync::mpsc::channel());
        ring[0].call(move |forwarder, _| count.send(forwarder.passed).unwrap());
        let hops = f64::from(passed.recv().unwrap() * RELAYS);
        ring.iter().for_each(Handle::stop);
        let wall = RUN.as_secs_f64() * 1e6 * f64::from(frames) / hops;
        let (cpu, faults) = ((after.0 - before.0) / hops, (after.1 - before.1) / hops);
        println!("{bytes:>11} {frames:>19} {wall:>14.1} {cpu:>13.1} {faults:>18.2}");
    }
}

/// This process's CPU time in microseconds, and its minor page faults.
fn usage() -> (f64, f64) {
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let faults = fs::read_to_string("/proc/self/stat").unwrap().split(' ').nth(9).unwrap().parse().unwrap();
    (Duration::try_from(cpu).unwrap().as_secs_f64() * 1e6, faults)
}

fn start_ring() -> Vec<Handle<Forwarder>> {
    let (root, key) = (SecretKey::from_seed([255; 32]), |node: NodeId| SecretKey::from_seed([node.index() as u8; 32]));
    let links: Vec<_> =
        (0..RELAYS).map(|number| (NodeId::relay(number), NodeId::relay((number + 1) % RELAYS))).collect();
    let topology = Topology { relays: RELAYS, links: links.clone() };
    let listeners: Vec<_> = topology.nodes().map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
    let authority = Authority::new(root.clone(), topology, |node| key(node).public()).unwrap();
    let start = |(node, next): (NodeId, NodeId)| {
        let charter = authority.charter(node).verify(&root.public().signing).unwrap();
        let addresses = [(next, listeners[next.index()].local_addr().unwrap())].into();
        let identity = Identity { charter, key: key(node), addresses };
        let wire = Tcp::new(listeners[node.index()].try_clone().unwrap(), &identity).unwrap();
        let forwarder = Forwarder { next, outputs: [Output::Dial(next)].into(), passed: 0 };
        let event_loop = EventLoop::new(forwarder, wire, identity);
        let handle = event_loop.handle();
        thread::spawn(|| event_loop.run(|_, _| {}).unwrap());
        handle
    };
    links.into_iter().map(start).collect()
}

struct Forwarder {
    next: NodeId,
    outputs: VecDeque<Output>,
    passed: u32,
}

impl Forwarder {
    fn pass(&mut self, body: Bytes) {
        self.passed += 1;
        self.outputs.push_back(Output::Send(
            Connection::dialled(self.next),
            Transmit { head: Bytes::new(), body, ..Transmit::default() },
        ));
    }
}

impl Machine for Forwarder {
    fn handle_input(&mut self, _: Instant, input: Input) {
        if let Input::Frame(_, frame) = input {
            self.pass(frame);
        }
    }

    fn handle_timeout(&mut self, _: Instant) {}

    fn poll_output(&mut self, _: Instant) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}
