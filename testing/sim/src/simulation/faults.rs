//! What each fault does to a simulated mesh.

use std::time::Duration;

use scree_base::NodeId;
use scree_faults::{Fault, Quarry};

use super::{Entry, Simulation, charter, time_at};
use crate::Ends;
use crate::cpu::Thread;

impl<E: Ends> Simulation<E> {
    pub fn apply(&mut self, fault: &Fault) {
        self.relays.informer.handle_fault(fault, |relay| Some(self.keys[relay.index()].clone()));
        if let Some((links, change)) = fault.link_change() {
            self.network.wires().change(self.now, links, change);
        }
        for &node in fault.nodes() {
            if !self.is_sound(node) {
                self.unsound_until[node.index()] = self.now;
            }
            self.apply_to_node(fault, node);
            self.wake_process(node);
        }
    }

    pub fn schedule(&mut self, seconds: f64, fault: Fault) {
        self.agenda.add(time_at(seconds), Entry::Fault(self.faults.len()));
        self.faults.push(fault);
    }

    /// Moves a node's clock forward, as waking from suspension can.
    pub fn jump_clock(&mut self, node: NodeId, by: Duration) {
        if let Some(process) = &mut self.processes[node.index()] {
            process.clock.jump(by);
            process.transports.iter().for_each(|transports| transports.kernel.set_clock(process.clock));
            self.wake_process(node);
        }
    }

    pub(super) fn hunt(&mut self) {
        let mut seen = Vec::new();
        for relay in self.nodes().filter(|&node| self.relays.get(node).is_some()) {
            let total = self.network.traffic(relay).payload_bytes;
            let payload_bytes = total - std::mem::replace(&mut self.payload_at_last_hunt[relay.index()], total);
            seen.push(Quarry { relay, payload_bytes, corrupt_since: self.relays.corrupt_since(relay) });
        }
        let faults = self.load.hunter.as_ref().map(|hunter| hunter.strike(seen));
        faults.iter().flatten().for_each(|fault| self.apply(fault));
    }

    fn apply_to_node(&mut self, fault: &Fault, node: NodeId) {
        let running = self.processes[node.index()].is_some();
        match *fault {
            Fault::Corrupt { corruption, .. } => {
                self.relays.corrupt(node, self.now, self.clock(node), corruption);
                self.score.note_corrupt(node);
            }
            Fault::Heal { .. } if self.relays.corrupt_since(node).is_some() => self.relays.heal(node, self.clock(node)),
            Fault::Kill { unsynced, .. } if running => {
                self.processes[node.index()] = None;
                self.guarantee_seen_at.take_if(|_| node == NodeId::SENDER);
                self.scheduler.forget_alarm(Thread::Mesh(node));
                self.network.end_process(self.now, node);
                if node.is_relay() { self.relays.kill(node) } else { self.ends.kill(node, unsynced) }
            }
            Fault::Start { disk, .. } if !running => self.start(charter(&self.authority, &self.root, node), disk),
            Fault::Line { mbit_s, .. } => self.network.wires().lines.set(node, mbit_s),
            Fault::Pause { .. } => self.set_paused(node, true),
            Fault::Resume { .. } => self.set_paused(node, false),
            // One snapshot makes the end follow. The next restarts its stream, and has it lead.
            Fault::Snapshot { .. } if !node.is_relay() => {
                let clock = self.clock(node);
                if self.ends.port_mut(node).is_leading() {
                    return self.ends.port_mut(node).follow(clock);
                }
                let (charter, key) = (charter(&self.authority, &self.root, node), self.keys[node.index()].clone());
                let spare = scree_mesh::Port::new(charter.clone(), key.clone(), Default::default(), [0; 32]);
                let mut port = std::mem::replace(self.ends.port_mut(node), spare);
                self.ends.kill(node, scree_faults::Unsynced::Lost);
                let boot = crate::Boot { charter, key, settings: Default::default(), seed: [0; 32] };
                self.ends.start(boot, scree_faults::Disk::Kept);
                port.lead(clock, 2 + self.now.as_secs());
                *self.ends.port_mut(node) = port;
            }
            _ => {}
        }
    }

    fn set_paused(&mut self, node: NodeId, paused: bool) {
        if let Some(process) = self.processes[node.index()].as_mut().filter(|process| process.paused != paused) {
            process.paused = paused;
            self.network.set_answering(self.now, node, !paused);
        }
    }
}
