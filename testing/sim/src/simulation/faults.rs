//! What each fault does to a simulated mesh.

use std::time::Duration;

use scree_base::NodeId;
use scree_faults::{Fault, Quarry, Timed, Unsynced};

use super::{Entry, Simulation, time_at};
use crate::Ends;
use crate::cpu::Thread;

/// From SIGTERM until a member has ended. It hands over meanwhile.
const STOP_TIME: Duration = Duration::from_millis(100);

impl<E: Ends> Simulation<E> {
    pub fn apply(&mut self, fault: &Fault) {
        self.relays.informer.handle_fault(fault, |relay| Some(self.papers.keys[relay.index()].clone()));
        if let Some((links, change)) = fault.link_change() {
            self.network.wires().change(self.now, links, change);
        }
        for &node in fault.nodes() {
            if let Fault::Start { .. } = fault {
                self.finish_stopping(node);
            }
            // While the lead moves, an end is deaf.
            if !self.is_sound(node)
                || matches!(fault, Fault::Isolate { .. } | Fault::Rejoin { .. } | Fault::Handover { .. })
            {
                self.unsound_until[node.index()] = self.now;
            }
            self.apply_to_node(fault, node);
            self.wake_process(node);
        }
    }

    pub fn schedule(&mut self, seconds: f64, fault: Fault) {
        self.add_to_timeline(Timed { at: seconds, fault, roles: Vec::new() });
    }

    pub(super) fn add_to_timeline(&mut self, timed: Timed) {
        self.agenda.add(time_at(timed.at), Entry::Fault(self.faults.len()));
        self.faults.push(timed);
    }

    pub(super) fn play(&mut self, timed: &Timed) {
        let is_away = |member: NodeId| self.processes[member.index()].as_ref().is_none_or(|process| process.paused);
        let fault = self.roles.resolve(timed, |end| self.ends.leader(end), is_away);
        self.apply(&fault);
    }

    pub(super) fn finish_stopping(&mut self, node: NodeId) {
        if self.stopping.remove(&node) {
            self.apply(&Fault::Kill { nodes: vec![node], unsynced: Unsynced::Kept });
        }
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

    pub(super) fn watch(&mut self) {
        let relays = self.nodes().filter(|node| node.is_relay());
        self.payload_at_last_watch = relays.map(|relay| (relay, self.network.traffic(relay).payload_bytes)).collect();
    }

    pub(super) fn reap(&mut self) {
        let Some(reaper) = self.load.reaper else { return };
        let since = |&(relay, before): &(NodeId, u64)| (relay, self.network.traffic(relay).payload_bytes - before);
        let [blow, cure] = reaper.strike(self.payload_at_last_watch.iter().map(since));
        self.apply(&blow);
        self.schedule((self.now - time_at(0.0)).as_secs_f64() + reaper.down_s, cure);
    }

    fn apply_to_node(&mut self, fault: &Fault, node: NodeId) {
        let running = self.processes[node.index()].is_some();
        if !node.is_relay() {
            self.ends.handle_fault(fault, node, self.clock(node));
        }
        match *fault {
            Fault::Corrupt { corruption, .. } => {
                self.relays.corrupt(node, self.now, self.clock(node), corruption);
                self.score.note_corrupt(node);
            }
            Fault::Heal { .. } if self.relays.corrupt_since(node).is_some() => self.relays.heal(node, self.clock(node)),
            Fault::Kill { unsynced, .. } if running => {
                self.processes[node.index()] = None;
                self.scheduled_seen_at.take_if(|_| node == self.ends.leader(NodeId::SENDER));
                self.scheduler.forget_alarm(Thread::Mesh(node));
                self.network.end_process(self.now, node);
                if node.is_relay() { self.relays.kill(node) } else { self.ends.kill(node, unsynced) }
            }
            Fault::Start { disk, .. } if !running => self.start(self.papers.charter(node), disk),
            Fault::Stop { .. } if running => {
                self.stopping.insert(node);
                self.agenda.add(self.now + STOP_TIME, Entry::NextHop(node));
            }
            Fault::Line { mbit_s, .. } => {
                self.members.on_lines(&[node]).for_each(|it| self.network.wires().lines.set(it, mbit_s))
            }
            Fault::Pause { .. } => self.set_paused(node, true),
            Fault::Resume { .. } => self.set_paused(node, false),
            Fault::Snapshot { .. } if !node.is_relay() => self.ends.snapshot(node),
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
