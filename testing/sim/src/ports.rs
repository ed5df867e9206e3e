//! Two bare ports with ideal disks behind them, for looking at the mesh layer alone.

use std::collections::VecDeque;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::{Instant, NodeId, decode, encode};
use scree_faults::{Disk, Due, Unsynced};
use scree_mesh::{Event, Machine, Port};
use scree_stream::Settings;

use crate::ends::exclude;
use crate::{Boot, Ends, Score};

/// An item is closed once it has reached this size.
const ITEM_BYTES_MAX: usize = 256 << 10;

/// Checks that items arrive unaltered, once and in order for as long as neither end restarts.
#[derive(Default)]
pub struct Ports {
    /// The sender's, then the receiver's, while they run.
    ports: [Option<Port>; 2],
    window: u64,
    /// From message number `saved` on.
    unsaved: VecDeque<Due>,
    saved: u64,
    sent: u64,
    under_way_bytes: u64,
    progress: Progress,
    /// The receiver's restarts that the sender has heard of.
    restarts_heard: u32,
    /// After a restart of either end, messages may come twice or out of turn, and are then skipped.
    restarted: bool,
}

/// The receiver's status.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Progress {
    restarts: u32,
    output: u64,
}

impl Ends for Ports {
    fn new(window: u64, _seed: u64) -> Ports {
        Ports { window, ..Ports::default() }
    }

    fn start(&mut self, boot: Boot, _: Disk) {
        let node = boot.charter.node;
        let mut port = Port::new(boot.charter, boot.key, boot.settings, boot.seed);
        match node {
            NodeId::SENDER => self.rewind(),
            _ => port.set_status(encode(&self.progress).into()),
        }
        self.ports[node.index()] = Some(port);
    }

    fn kill(&mut self, node: NodeId, _: Unsynced) {
        self.ports[node.index()] = None;
        self.progress.restarts += u32::from(node == NodeId::RECEIVER);
        self.restarted = true;
    }

    fn snapshot(&mut self, _: NodeId) {}

    fn offer(&mut self, due: Due) {
        self.unsaved.push_back(due);
    }

    fn tend(&mut self, node: NodeId, now: Duration, clock: Instant, score: &mut Score) {
        let Some(mut port) = self.ports[node.index()].take() else { return };
        let output_before = self.progress.output;
        while let Some(event) = port.poll_event() {
            match event {
                Event::Item(item) => self.receive(now, &item.join(), score),
                Event::Status(status) if node == NodeId::SENDER => self.hear(now, &status, &mut port, score),
                Event::Status(_) => {}
                Event::Convicted(conviction) => exclude(&mut port, &conviction, now, clock, score),
            }
        }
        if node == NodeId::SENDER {
            self.send(&mut port);
        } else if self.progress.output > output_before {
            port.set_status(encode(&self.progress).into());
        }
        self.ports[node.index()] = Some(port);
    }

    fn wake_at(&self, _: NodeId) -> Option<Duration> {
        None
    }

    fn machine(&mut self, node: NodeId) -> Option<&mut dyn Machine> {
        Some(self.ports[node.index()].as_mut()?)
    }

    fn port(&self, node: NodeId) -> Option<&Port> {
        self.ports[node.index()].as_ref()
    }
}

impl Ports {
    fn send(&mut self, port: &mut Port) {
        while let Some((item, payload_bytes)) = self.next_item() {
            port.send(item.into(), payload_bytes);
        }
    }

    /// A message is its number and size, and then the number's lowest byte over and over.
    fn next_item(&mut self) -> Option<(Vec<u8>, u32)> {
        let (mut item, mut payload_bytes) = (Vec::new(), 0);
        while item.len() < ITEM_BYTES_MAX
            && self.sent - self.saved < self.window
            && self.under_way_bytes < Settings::default().window_bytes
            && let Some(due) = self.unsaved.get((self.sent - self.saved) as usize)
        {
            item.extend(encode(&(self.sent, due.bytes)));
            item.resize(item.len() + due.bytes as usize, self.sent as u8);
            payload_bytes += due.bytes;
            self.under_way_bytes += u64::from(due.bytes);
            self.sent += 1;
        }
        (!item.is_empty()).then_some((item, payload_bytes))
    }

    fn receive(&mut self, now: Duration, mut item: &[u8], score: &mut Score) {
        while !item.is_empty() {
            let Some((number, bytes)) = take_message(&mut item) else {
                return score.note_violation(now, "an item was altered".to_owned());
            };
            if number == self.progress.output {
                self.progress.output += 1;
                score.note_output(now, bytes);
            } else if !self.restarted {
                return score
                    .note_violation(now, format!("message {number} came in place of {}", self.progress.output));
            }
        }
    }

    fn hear(&mut self, now: Duration, status: &[u8], port: &mut Port, score: &mut Score) {
        let Some(progress) = decode::<Progress>(status).ok().filter(|heard| heard.output <= self.progress.output)
        else {
            return score.note_violation(now, "a status was altered".to_owned());
        };
        while self.saved < progress.output {
            let due = self.unsaved.pop_front().expect("what was output had been offered");
            if self.saved < self.sent {
                self.under_way_bytes -= u64::from(due.bytes);
            }
            self.saved += 1;
            score.note_saved(now, due);
        }
        self.sent = self.sent.max(self.saved);
        if progress.restarts > self.restarts_heard {
            self.restarts_heard = progress.restarts;
            port.clear();
            self.rewind();
        }
    }

    fn rewind(&mut self) {
        (self.sent, self.under_way_bytes) = (self.saved, 0);
    }
}

/// The number and size of the next message, if its content fits its number.
fn take_message(item: &mut &[u8]) -> Option<(u64, u32)> {
    let (number, bytes) = <(u64, u32)>::deserialize(item).ok()?;
    let payload = item.split_off(..bytes as usize)?;
    let differing_bits = payload.iter().fold(0, |bits, &byte| bits | (byte ^ number as u8));
    (differing_bits == 0).then_some((number, bytes))
}
