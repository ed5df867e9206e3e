//! The whole system: the product's sender and receiver on simulated disks, with the mesh and their clients.

mod group;
mod producers;
mod readers;
mod site;

use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use scree_base::{Instant, NodeId};
use scree_faults::{Disk, Due, Fault, Unsynced};
use scree_log::SimDisk;
use scree_mesh::{Machine, MeshEndpoint};
use scree_stream::{Endpoint, Receiver, Report, Sender, Settings, found};

use crate::{Boot, Ends, Score};
use group::Group;
use producers::Producers;
use readers::Readers;

/// Small, so that short runs cross the ends of segments too.
const SEGMENT_BYTES: u64 = 256 << 10;

/// The same code for either end, whose groups differ in type.
macro_rules! at_end {
    ($node:expr, $streams:ident, $($binding:ident)+ => $code:expr) => {
        if $node.end() == NodeId::SENDER {
            let Streams { sender: ref $($binding)+, .. } = *$streams;
            $code
        } else {
            let Streams { receiver: ref $($binding)+, .. } = *$streams;
            $code
        }
    };
}

pub struct Streams {
    settings: Settings,
    rng: ChaCha8Rng,
    sender: Group<Sender>,
    receiver: Group<Receiver>,
    producers: Producers,
    readers: Readers,
}

impl Streams {
    /// What the sender has given the mesh in this incarnation.
    pub fn sent_bytes(&self) -> usize {
        self.sender.running(self.sender.leader()).map_or(0, |sender| sender.item_bytes)
    }

    pub fn sender_report(&self) -> Option<Report> {
        self.sender.running(self.sender.leader()).map(|sender| sender.endpoint.report())
    }

    pub fn receiver_report(&self) -> Option<Report> {
        self.receiver.running(self.receiver.leader()).map(|receiver| receiver.endpoint.report())
    }

    fn produce(&mut self, member: NodeId, now: Duration, score: &mut Score) -> Result<(), String> {
        self.producers.retry_at.take_if(|at| *at <= now && member == self.sender.leader());
        let Some(service) = self.sender.serve(member) else { return Ok(()) };
        if service.is_new {
            self.producers.reconnect();
        }
        self.producers.call(now, service.machine, score)
    }

    fn read(&mut self, member: NodeId, now: Duration, score: &mut Score) -> Result<(), String> {
        let Some(service) = self.receiver.serve(member) else { return Ok(()) };
        if service.is_new {
            self.readers.reconnect(service.store);
        }
        self.readers.read(now, &service.machine.horizon(), &self.producers, score)
    }
}

impl Ends for Streams {
    const PLAYS_GROUPS: bool = true;

    fn new(window: u64, seed: u64) -> Streams {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let [sender, receiver] = [SimDisk::default(), SimDisk::default()];
        found([Arc::new(sender.clone()), Arc::new(receiver.clone())], rng.random()).expect("the disks are new");
        Streams {
            settings: Settings { window_messages: window, segment_bytes: SEGMENT_BYTES, ..Settings::default() },
            rng,
            sender: Group::new(NodeId::SENDER, sender),
            receiver: Group::new(NodeId::RECEIVER, receiver),
            producers: Producers::new(window),
            readers: Readers::default(),
        }
    }

    fn start(&mut self, boot: Boot, disk: Disk) {
        let (node, settings, seed) = (boot.charter.node, self.settings.clone(), self.rng.random());
        match node.end() {
            NodeId::SENDER => self.sender.site(node).start(boot, disk, settings, seed, Sender::open),
            _ => self.receiver.site(node).start(boot, disk, settings, seed, Receiver::open),
        }
    }

    fn kill(&mut self, node: NodeId, unsynced: Unsynced) {
        at_end!(node, self, mut group => group.kill(node, unsynced, &mut self.rng));
    }

    fn snapshot(&mut self, node: NodeId) {
        at_end!(node, self, mut group => group.site(node).snapshot());
    }

    fn offer(&mut self, due: Due) {
        self.producers.offer(due);
    }

    fn tend(&mut self, node: NodeId, now: Duration, clock: Instant, score: &mut Score) {
        at_end!(node, self, mut group => group.take_inputs(node, now, clock, score));
        let outcome = match node.end() {
            NodeId::SENDER => self.produce(node, now, score),
            _ => self.read(node, now, score),
        };
        if let Err(violation) = outcome {
            score.note_violation(now, violation);
        }
        at_end!(node, self, mut group => group.give_outputs(node, now, clock, &mut self.rng));
    }

    fn wake_at(&self, node: NodeId) -> Option<Duration> {
        let retry_at = self.producers.retry_at.filter(|_| node == self.sender.leader());
        at_end!(node, self, group => group.running(node)?.wake_at).into_iter().chain(retry_at).min()
    }

    fn is_settled(&self) -> bool {
        self.readers.have_read_all_twice()
    }

    fn leader(&self, end: NodeId) -> NodeId {
        at_end!(end, self, group => group.leader())
    }

    fn handle_fault(&mut self, fault: &Fault, node: NodeId, clock: Instant) {
        at_end!(node, self, mut group => group.site(node).handle_fault(fault, clock));
    }

    fn poll_wake(&mut self) -> Option<(NodeId, Duration)> {
        self.sender.wakes.pop_front().or_else(|| self.receiver.wakes.pop_front())
    }

    fn machine(&mut self, node: NodeId) -> Option<&mut dyn Machine> {
        Some(at_end!(node, self, mut group => &mut group.site(node).running.as_mut()?.mesh_endpoint))
    }

    fn mesh_endpoint(&self, node: NodeId) -> Option<&MeshEndpoint> {
        Some(at_end!(node, self, group => &group.running(node)?.mesh_endpoint))
    }
}
