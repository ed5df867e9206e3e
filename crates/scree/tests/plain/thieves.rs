//! Thieves that have every node's key, and call from other addresses while the stream runs.

use std::collections::VecDeque;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use rustix::process::{Pid, Signal, kill_process};
use scree_base::{Instant, NodeId};
use scree_mesh::wire::Frame;
use scree_mesh::{Input, Machine, Output, Transmit};
use scree_net::{Dual, EventLoop, Identity, Tcp, TransportKind, Udp};

use crate::mesh::{Mesh, lines, wait_until};

const CHAIN: &str = r#"{"relays": 2, "links": [["sender", "r0"], ["r0", "r1"], ["r1", "receiver"]]}"#;
const NODES: [&str; 4] = ["r0", "r1", "receiver", "sender"];
/// Together they call twice as often, over each transport, as a neighbour may.
const THIEVES_PER_KEY: usize = 4;
const THIEF_LIFE: Duration = Duration::from_millis(50);

/// Links that lose nothing stay on TCP. Nodes that were set to it would not hear the thieves that call over QUIC.
#[test]
fn thieves_get_no_packet_and_do_not_stop_the_stream_over_tcp() {
    carry_past_thieves("auto");
}

#[test]
fn thieves_get_no_packet_and_do_not_stop_the_stream_over_quic() {
    carry_past_thieves("quic");
}

/// The thieves are there first, so each honest call has to get in past them.
fn carry_past_thieves(links: &'static str) {
    let (mut mesh, loot) = (Mesh::empty(links), Arc::<Loot>::default());
    std::fs::write(mesh.path("topology.json"), CHAIN).unwrap();
    mesh.succeed(&format!("init --topology topology.json --dir . --first-port {}", mesh.first_port), "");
    for (node, number) in NODES.into_iter().flat_map(|node| (0..THIEVES_PER_KEY).map(move |number| (node, number))) {
        let (identity, loot) = (mesh.config(node).identity().unwrap(), loot.clone());
        std::thread::spawn(move || steal(identity, number, loot));
    }
    for node in NODES {
        // Once the sender and its relay have vouched for themselves, no name is left in which a thief gets in.
        if node == "sender" {
            kill_process(Pid::from_child(mesh.process("r0")), Signal::STOP).unwrap();
        }
        let calls = loot.calls.load(Relaxed);
        mesh.start(node);
        wait_until("a thief has got in", || loot.calls.load(Relaxed) > calls);
    }
    kill_process(Pid::from_child(mesh.process("r0")), Signal::CONT).unwrap();
    let sent = lines(1..=100_000);
    mesh.succeed("send", &sent);
    loot.is_over.store(true, Relaxed);
    assert!(mesh.succeed("read", "") == sent);
    assert_eq!(loot.packets.load(Relaxed), 0);
}

#[derive(Default)]
struct Loot {
    calls: AtomicUsize,
    packets: AtomicUsize,
    is_over: AtomicBool,
}

fn steal(identity: Identity, number: usize, loot: Arc<Loot>) {
    let only = Some([TransportKind::Tcp, TransportKind::Quic][number % 2]);
    while !loot.is_over.load(Relaxed) {
        let wire = Tcp::new(TcpListener::bind("127.0.0.1:0").unwrap(), &identity).unwrap();
        let Ok(datagrams) = Udp::beside(&wire) else { continue };
        let outputs = identity.charter.neighbours.iter().map(|&peer: &NodeId| Output::Dial(peer)).collect();
        let thief = Thief { outputs, is_rude: number >= THIEVES_PER_KEY / 2, loot: loot.clone() };
        let event_loop = EventLoop::new(thief, Dual { wire, datagrams, only }, identity.clone());
        let handle = event_loop.handle();
        event_loop
            .run(|_, now| {
                if now.since_start() >= THIEF_LIFE {
                    handle.stop()
                }
            })
            .unwrap();
    }
}

/// Pings, and sends floods back. A rude one then sends garbage.
struct Thief {
    outputs: VecDeque<Output>,
    is_rude: bool,
    loot: Arc<Loot>,
}

impl Machine for Thief {
    fn handle_input(&mut self, _: Instant, input: Input) {
        match input {
            Input::Connected(to) => {
                self.loot.calls.fetch_add(1, Relaxed);
                self.outputs.extend((0..1000).map(|_| Output::Send(to, Frame::Ping(0).encode())));
                let garbage = Transmit { head: Bytes::from_static(&[99; 100]), ..Transmit::default() };
                self.outputs.extend(self.is_rude.then_some(Output::Send(to, garbage)));
            }
            Input::Frame(from, bytes) => match Frame::decode(bytes) {
                Ok(Frame::Offer { .. } | Frame::Ping(_)) => drop(self.loot.packets.fetch_add(1, Relaxed)),
                Ok(flood @ Frame::Flood { .. }) => self.outputs.push_back(Output::Send(from, flood.encode())),
                _ => {}
            },
            Input::Disconnected(_) | Input::Busy(_) => {}
        }
    }

    fn handle_timeout(&mut self, _: Instant) {}

    fn poll_output(&mut self, _: Instant) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn poll_timeout(&self) -> Option<Instant> {
        Some(Instant::START + THIEF_LIFE)
    }
}
