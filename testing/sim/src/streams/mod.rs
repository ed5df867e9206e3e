//! The whole system: the product's sender and receiver on simulated disks, with their ports and their clients.

mod producers;
mod readers;
mod site;

use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use scree_base::{Instant, NodeId};
use scree_faults::{Disk, Due, Unsynced};
use scree_log::SimDisk;
use scree_mesh::{Machine, Port};
use scree_stream::{Endpoint, Receiver, Report, Sender, Settings, found};

use crate::{Boot, Ends, Score};
use producers::Producers;
use readers::Readers;
use site::Site;

/// Small, so that short runs cross the ends of segments too.
const SEGMENT_BYTES: u64 = 256 << 10;

pub struct Streams {
    settings: Settings,
    rng: ChaCha8Rng,
    sender: Site<Sender>,
    receiver: Site<Receiver>,
    /// The sender's and the receiver's, which outlast their data.
    anchors: [SimDisk; 2],
    producers: Producers,
    readers: Readers,
}

impl Streams {
    /// What the sender has given its port in this life.
    pub fn sent_bytes(&self) -> usize {
        self.sender.running.as_ref().map_or(0, |sender| sender.item_bytes)
    }

    pub fn sender_report(&self) -> Option<Report> {
        self.sender.running.as_ref().map(|sender| sender.endpoint.report())
    }

    pub fn receiver_report(&self) -> Option<Report> {
        self.receiver.running.as_ref().map(|receiver| receiver.endpoint.report())
    }
}

impl Ends for Streams {
    fn new(window: u64, seed: u64) -> Streams {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let [sender, receiver] = [SimDisk::default(), SimDisk::default()];
        found([Arc::new(sender.clone()), Arc::new(receiver.clone())], rng.random()).expect("the disks are new");
        Streams {
            settings: Settings { window_messages: window, segment_bytes: SEGMENT_BYTES, ..Settings::default() },
            rng,
            sender: Site::new(sender),
            receiver: Site::new(receiver),
            anchors: Default::default(),
            producers: Producers::new(window),
            readers: Readers::default(),
        }
    }

    fn start(&mut self, boot: Boot, disk: Disk) {
        let (settings, seed) = (self.settings.clone(), self.rng.random());
        let anchor = Arc::new(self.anchors[usize::from(boot.charter.node == NodeId::RECEIVER)].clone());
        if boot.charter.node == NodeId::SENDER {
            self.sender
                .start(boot, disk, |disk, charter, key| Sender::open(disk, anchor, charter, key, settings, seed));
            self.producers.reconnect();
        } else {
            self.receiver
                .start(boot, disk, |disk, charter, key| Receiver::open(disk, anchor, charter, key, settings, seed));
            self.readers.reconnect(&self.receiver.running.as_ref().expect("it has just started").store);
        }
    }

    fn kill(&mut self, node: NodeId, unsynced: Unsynced) {
        match node {
            NodeId::SENDER => self.sender.kill(unsynced, &mut self.rng),
            _ => self.receiver.kill(unsynced, &mut self.rng),
        }
    }

    fn port_mut(&mut self, node: NodeId) -> &mut Port {
        match node {
            NodeId::SENDER => &mut self.sender.running.as_mut().unwrap().port,
            _ => &mut self.receiver.running.as_mut().unwrap().port,
        }
    }

    fn snapshot(&mut self, node: NodeId) {
        match node {
            NodeId::SENDER => self.sender.snapshot(),
            _ => self.receiver.snapshot(),
        }
    }

    fn offer(&mut self, due: Due) {
        self.producers.offer(due);
    }

    fn tend(&mut self, node: NodeId, now: Duration, clock: Instant, score: &mut Score) {
        let outcome = match (node, &mut self.sender.running, &mut self.receiver.running) {
            (NodeId::SENDER, Some(sender), _) => {
                sender.take_inputs(now, clock, score);
                let outcome = self.producers.call(now, &mut sender.endpoint, score);
                sender.give_outputs(now, clock, &mut self.rng);
                outcome
            }
            (NodeId::RECEIVER, _, Some(receiver)) => {
                receiver.take_inputs(now, clock, score);
                receiver.give_outputs(now, clock, &mut self.rng);
                self.readers.read(now, &receiver.endpoint.horizon(), &self.producers, score)
            }
            _ => Ok(()),
        };
        if let Err(violation) = outcome {
            score.note_violation(now, violation);
        }
    }

    fn wake_at(&self, node: NodeId) -> Option<Duration> {
        match node {
            NodeId::SENDER => self.sender.running.as_ref()?.wake_at.into_iter().chain(self.producers.retry_at).min(),
            _ => self.receiver.running.as_ref()?.wake_at,
        }
    }

    fn is_settled(&self) -> bool {
        self.readers.have_read_all_twice()
    }

    fn machine(&mut self, node: NodeId) -> Option<&mut dyn Machine> {
        Some(match node {
            NodeId::SENDER => &mut self.sender.running.as_mut()?.port,
            _ => &mut self.receiver.running.as_mut()?.port,
        })
    }

    fn port(&self, node: NodeId) -> Option<&Port> {
        Some(match node {
            NodeId::SENDER => &self.sender.running.as_ref()?.port,
            _ => &self.receiver.running.as_ref()?.port,
        })
    }
}
