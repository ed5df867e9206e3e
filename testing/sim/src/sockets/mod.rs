//! The network below the product's own TLS, QUIC and choice between the two: a model of the kernel's TCP, and
//! datagrams that meet their fate one by one.
//!
//! What a process sends passes its machine's tunnel if there is one, the link, and the far machine's tunnel.

mod kernel;
mod tcp;
mod tunnel;
mod udp;

use std::collections::BTreeMap;
use std::time::Duration;

use scree_base::NodeId;

use crate::Traffic;
use crate::cpu::{Placement, Thread, Way, meter};
use crate::wires::Wires;
use kernel::Call;
pub use kernel::{Kernel, address};
use tcp::{End, Flow, Piece};
use tunnel::Tunnel;
use udp::Volley;

pub struct Sockets {
    pub wires: Wires,
    placement: Option<Placement>,
    /// By [`NodeId::index`].
    kernels: scree_faults::ByNode<Kernel>,
    /// By time, and then in the order of their coming.
    events: BTreeMap<(Duration, u64), Event>,
    events_made: u64,
    flows: BTreeMap<End, Flow>,
    /// When each link's latest datagrams reach the reader's line. Jitter keeps the order.
    reached: BTreeMap<[NodeId; 2], Duration>,
    tunnels: BTreeMap<Thread, Tunnel>,
    woken: Vec<Woken>,
}

/// Who has been given something to do.
pub enum Woken {
    Node(NodeId),
    Tunnel(Thread),
}

/// In the order in which they befall what is sent.
enum Event {
    Called(NodeId, Call),
    Departed(NodeId, Call),
    FlowDue(End),
    AtLine(Volley),
    AtMachine(Volley),
    Delivered(Delivery),
    Acknowledged(End, usize),
}

enum Delivery {
    Piece(End, Piece),
    Volley(Volley),
}

impl Sockets {
    pub fn new(nodes: usize, wires: Wires, placement: Option<Placement>, seed: u64) -> Sockets {
        let has_offload = !placement.is_some_and(Placement::is_rented);
        let kernels =
            scree_faults::ByNode::new(nodes, |node| Kernel::new(node, has_offload, segment_bytes(placement), seed));
        let (events, events_made, flows, reached, tunnels, woken) = Default::default();
        Sockets { wires, placement, kernels, events, events_made, flows, reached, tunnels, woken }
    }

    pub fn kernel(&self, node: NodeId) -> &Kernel {
        &self.kernels[node.index()]
    }

    /// Call it after each turn of the node's transports.
    pub fn collect_calls(&mut self, node: NodeId) {
        let calls = std::mem::take(&mut self.kernel(node).lock().calls);
        calls.into_iter().for_each(|(at, call)| self.schedule(at, Event::Called(node, call)));
    }

    pub fn end_process(&mut self, now: Duration, node: NodeId) {
        self.events.retain(|_, event| !matches!(event, Event::Called(by, Call::Dial(..)) if *by == node));
        self.kernel(node).lock().end_process(now);
        self.collect_calls(node);
    }

    pub fn next_at(&self) -> Option<Duration> {
        self.events.first_key_value().map(|(&(at, _), _)| at)
    }

    /// Does the one thing that is due at [`Sockets::next_at`].
    pub fn handle_timeout(&mut self, now: Duration) {
        if let Some((_, event)) = self.events.pop_first() {
            self.handle(now, event);
        }
    }

    pub fn poll_woken(&mut self) -> Option<Woken> {
        self.woken.pop()
    }

    /// One turn of a tunnel's thread. Returns whether more waits.
    pub fn serve_tunnel(&mut self, thread: Thread) -> bool {
        let tunnel = self.tunnels.entry(thread).or_default();
        let (passed, has_more) = (tunnel.pop(), !tunnel.is_empty());
        passed.into_iter().for_each(|event| self.schedule(meter::now(), event));
        has_more
    }

    pub fn traffic(&self, node: NodeId) -> Traffic {
        self.kernel(node).lock().traffic
    }

    fn handle(&mut self, now: Duration, event: Event) {
        match event {
            Event::Called(node, call) => {
                let peer = match &call {
                    Call::Send(volley) => volley.link[1],
                    // A dial passes no tunnel, so nothing that follows it can find its flow missing.
                    Call::Dial(..) => node,
                    &(Call::Write(socket, _) | Call::Close(socket) | Call::Reset(socket)) => {
                        self.flows.get(&(node, socket)).map_or(node, |flow| flow.peer)
                    }
                };
                self.pass_tunnel(now, [node, peer], Way::Out, Event::Departed(node, call));
            }
            Event::Departed(node, Call::Dial(socket, peer, cookie)) => self.dial(now, (node, socket), peer, cookie),
            Event::Departed(node, Call::Write(socket, bytes)) => self.write(now, (node, socket), bytes),
            Event::Departed(node, Call::Close(socket)) => self.close(now, (node, socket)),
            Event::Departed(node, Call::Reset(socket)) => self.reset(now, (node, socket)),
            Event::Departed(_, Call::Send(volley)) => self.launch(now, volley),
            Event::FlowDue(end) => self.advance(now, end),
            Event::AtLine(volley) => self.land(now, volley),
            Event::AtMachine(volley) => self.arrive(now, volley.link, Delivery::Volley(volley)),
            Event::Delivered(Delivery::Piece(end, piece)) => self.deliver(now, end, piece),
            Event::Delivered(Delivery::Volley(Volley { link: [from, to], .. }))
                if self.kernel(to).lock().shed.contains(&from) => {}
            Event::Delivered(Delivery::Volley(volley)) => {
                let to = volley.link[1];
                let wakes = self.kernel(to).lock().take_volley(now, volley);
                self.woken.extend(wakes.then_some(Woken::Node(to)));
            }
            Event::Acknowledged(end, bytes) => self.acknowledge(end, bytes),
        }
    }

    fn arrive(&mut self, now: Duration, [from, to]: [NodeId; 2], delivery: Delivery) {
        self.pass_tunnel(now, [to, from], Way::In, Event::Delivered(delivery));
    }

    /// `event` happens once it has passed the tunnel of the first node's machine, or at once if both share that.
    fn pass_tunnel(&mut self, now: Duration, nodes: [NodeId; 2], way: Way, event: Event) {
        let [here, there] = nodes.map(|node| self.placement.map_or(0, |placement| placement.machine(node)));
        if here == there {
            return self.handle(now, event);
        }
        let back = if way == Way::Out { Way::In } else { Way::Out };
        let ([forth, back], segment_bytes) = ([way, back].map(|way| Thread::Tunnel(here, way)), self.segment_bytes());
        let acknowledgements = self.tunnels.entry(forth).or_default().push(event, segment_bytes);
        self.woken.push(Woken::Tunnel(forth));
        if acknowledgements > 0 {
            self.tunnels.entry(back).or_default().push_acknowledgements(acknowledgements);
            self.woken.push(Woken::Tunnel(back));
        }
    }

    fn segment_bytes(&self) -> usize {
        segment_bytes(self.placement)
    }

    fn schedule(&mut self, at: Duration, event: Event) {
        self.events_made += 1;
        self.events.insert((at, self.events_made), event);
    }
}

fn segment_bytes(placement: Option<Placement>) -> usize {
    placement.and_then(Placement::segment_bytes).unwrap_or(scree_faults::SEGMENT_BYTES)
}
