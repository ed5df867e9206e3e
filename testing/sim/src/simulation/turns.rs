//! What each kind of thread does with its turn.

use std::time::Duration;

use scree_base::{Instant, NodeId};
use scree_faults::ByNode;
use scree_mesh::trace::Decision;
use scree_mesh::{Input, Machine, Output, Side, trace};

use super::{Network, Simulation};
use crate::cores::output_work;
use crate::costs::processor_time;
use crate::cpu::{Thread, exponential, meter, prices};
use crate::process::Process;
use crate::relays::Relays;
use crate::stages::{Batch, STAGES};
use crate::{Ends, Stage};

/// Threads to wake once the turn is over, and when.
type Wakes = Vec<(Thread, Duration)>;

impl<E: Ends> Simulation<E> {
    pub(super) fn take_turn(&mut self, thread: Thread) {
        let mut wakes = Wakes::new();
        let runs = |node: NodeId| self.processes[node.index()].as_ref().is_some_and(|process| !process.paused);
        match thread {
            _ if !thread.node().is_none_or(runs) => {}
            Thread::Mesh(node) => {
                let before = (node.end() == NodeId::SENDER).then(processor_time);
                let decisions = trace::listen(|| self.run_mesh(node, &mut wakes));
                self.sender_time += before.map_or(Duration::ZERO, |before| processor_time() - before);
                decisions.iter().for_each(charge_decision);
                decisions.into_iter().for_each(|decision| self.judge(node, decision));
            }
            Thread::Links(node) => self.run_links(node, &mut wakes),
            Thread::Stage(node, stage) => self.run_stage(node, stage, &mut wakes),
            Thread::Tunnel(..) => {
                let Network::Real(sockets) = &mut self.network else { unreachable!("only sockets have tunnels") };
                wakes.extend(sockets.serve_tunnel(thread).then_some((thread, self.now)));
            }
            Thread::Background(_, number) => {
                wakes.push((thread, self.background[number].take_turn(self.now, &mut self.rng)));
            }
        }
        self.scheduler.finish(self.now, thread);
        if thread == Thread::Mesh(self.ends.leader(NodeId::SENDER)) {
            self.time_scheduled();
        }
        if let (Network::Real(sockets), Some(node)) = (&mut self.network, thread.node()) {
            sockets.collect_calls(node);
        }
        wakes.into_iter().for_each(|(thread, at)| self.wake(thread, at.max(self.now)));
    }

    /// [`crate::Options::jitter`] is drawn from an exponential distribution.
    pub(super) fn wake(&mut self, thread: Thread, at: Duration) {
        if thread.node().is_some_and(|node| self.processes[node.index()].is_none()) {
            return;
        }
        let wait = match self.options.jitter {
            mean if mean.is_zero() || !matches!(thread, Thread::Mesh(_)) => Duration::ZERO,
            mean => mean.mul_f64(exponential(&mut self.rng)),
        };
        self.scheduler.wake(thread, at + wait);
    }

    pub(super) fn wake_process(&mut self, node: NodeId) {
        self.wake(Thread::Mesh(node), self.now);
        if self.has_threads(node) {
            self.wake(Thread::Links(node), self.now);
            STAGES.into_iter().for_each(|stage| self.wake(Thread::Stage(node, stage), self.now));
        }
    }

    /// Where work takes no time, one thread does as well as several.
    pub(super) fn has_threads(&self, node: NodeId) -> bool {
        self.options.machines.is_some() && !node.is_relay()
    }

    /// In the order of the product's event loop.
    fn run_mesh(&mut self, node: NodeId, wakes: &mut Wakes) {
        let (now, process) = (self.now, running(&mut self.processes, node));
        if let Some(start) = process.wait_for_core(now, &mut self.cores) {
            return self.scheduler.wake(Thread::Mesh(node), start);
        }
        assert!(!process.count_turn(now), "{node} spins at {now:?}");
        prices::TURN.charge(1);
        if let Some(tray) = &mut process.tray {
            let timeout = self.ends.mesh_endpoint(node).and_then(Machine::poll_timeout);
            if tray.wants_look(now, timeout.is_some_and(|deadline| deadline <= process.clock.read(now))) {
                return wakes.push((Thread::Links(node), meter::now()));
            }
        }
        self.relays.brief_gang(now);
        self.hear(node, wakes);
        let clock = running(&mut self.processes, node).clock.read(meter::now());
        if !node.is_relay() {
            self.ends.tend(node, now, clock, &mut self.score);
            self.rouse_stages(node, wakes);
        }
        self.speak(node, clock, wakes);
    }

    fn hear(&mut self, node: NodeId, wakes: &mut Wakes) {
        let (process, machine) = (running(&mut self.processes, node), machine(&mut self.relays, &mut self.ends, node));
        let clock = process.clock.read(self.now);
        let mut deliver_at = |at: Instant, input: Input| {
            if let Input::Frame(_, frame) = &input {
                charge_frame(node, frame.len());
            }
            machine.handle_late_input(clock, at.min(clock), input);
        };
        match (&mut process.tray, &mut process.transports) {
            (Some(tray), _) => {
                wakes.extend(tray.is_full().then_some((Thread::Links(node), self.now)));
                std::iter::from_fn(|| tray.pop_input(self.now)).for_each(|input| deliver_at(clock, input));
            }
            (None, Some(transports)) => transports.receive(|at, input| {
                note_connection(&input, &mut self.connections_made);
                deliver_at(at, input);
            }),
            (None, None) => process.inbox.drain(..).for_each(|input| deliver_at(clock, input)),
        }
        if machine.poll_timeout().is_some_and(|deadline| deadline <= clock) {
            machine.handle_timeout(clock);
        }
    }

    fn speak(&mut self, node: NodeId, clock: Instant, wakes: &mut Wakes) {
        let (process, machine) = (running(&mut self.processes, node), machine(&mut self.relays, &mut self.ends, node));
        while let Some(output) = machine.poll_output(clock) {
            if let Output::Send(_, transmit) = &output {
                charge_frame(node, transmit.head.len() + transmit.body.len());
            }
            match (&mut process.tray, &mut process.transports, &mut self.network) {
                (Some(tray), ..) => tray.push_output(meter::now(), output),
                (_, Some(transports), _) => transports.handle_output(output),
                (.., Network::Model(model)) => {
                    process.unpaid_work += output_work(&output);
                    model.handle_output(self.now, node, output);
                }
                (.., Network::Real(_)) => unreachable!("a process on sockets has transports"),
            }
        }
        self.cores.queue(self.now, std::mem::take(&mut process.unpaid_work));
        let links_due = match (&process.tray, &mut process.transports) {
            (Some(tray), _) => {
                wakes.extend(tray.next_output_at().map(|at| (Thread::Links(node), at)));
                tray.next_input_at()
            }
            (None, transports) => transports.as_mut().and_then(|transports| {
                transports.pass_fronts(|from, front| {
                    charge_frame(node, 0);
                    machine.foresee(clock, from, front)
                });
                transports.flush()
            }),
        };
        let timeout = machine.poll_timeout().map(|deadline| process.clock.when(deadline));
        let chores = if node.is_relay() { None } else { self.ends.wake_at(node) };
        wakes.extend([timeout, chores, links_due].into_iter().flatten().min().map(|at| (Thread::Mesh(node), at)));
    }

    fn run_links(&mut self, node: NodeId, wakes: &mut Wakes) {
        let Process { tray: Some(tray), transports: Some(transports), .. } = running(&mut self.processes, node) else {
            unreachable!("only an endpoint on machines has this thread")
        };
        prices::TURN.charge(1);
        if !tray.is_full() {
            let mut inputs = Vec::new();
            transports.receive(|_, input| inputs.push(input));
            inputs.iter().for_each(|input| note_connection(input, &mut self.connections_made));
            inputs.into_iter().for_each(|input| tray.push_input(meter::now(), input));
            wakes.extend(tray.note_look(self.now).then(|| (Thread::Mesh(node), meter::now())));
        }
        std::iter::from_fn(|| tray.pop_output(meter::now())).for_each(|output| transports.handle_output(output));
        let due = transports.flush().filter(|_| !tray.is_full()).into_iter().chain(tray.next_output_at()).min();
        wakes.extend(due.map(|at| (Thread::Links(node), at)));
        wakes.extend(tray.next_input_at().map(|at| (Thread::Mesh(node), at)));
    }

    fn run_stage(&mut self, node: NodeId, stage: Stage, wakes: &mut Wakes) {
        let (now, batch) = (self.now, &mut running(&mut self.processes, node).batches[stage as usize]);
        if batch.take_if(|batch| batch.is_done(now)).is_some() && self.ends.end_batch(node, stage, now, &mut self.score)
        {
            wakes.push((Thread::Mesh(node), now));
        }
        if batch.is_none() && self.ends.awaits(node, stage) {
            *batch = Some(Batch::new(node, stage, self.ends.begin_batch(node, stage)));
        }
        if let Some(batch) = batch {
            batch.advance(now, stage, &mut self.rng);
            wakes.push((Thread::Stage(node, stage), batch.step_ends));
        }
        self.rouse_stages(node, wakes);
    }

    /// Those that are idle, and have been given something.
    pub(super) fn rouse_stages(&mut self, node: NodeId, wakes: &mut Wakes) {
        let Some(process) = &self.processes[node.index()] else { return };
        let is_due = |&stage: &Stage| process.batches[stage as usize].is_none() && self.ends.awaits(node, stage);
        wakes.extend(STAGES.into_iter().filter(is_due).map(|stage| (Thread::Stage(node, stage), meter::now())));
    }
}

fn charge_frame(node: NodeId, bytes: usize) {
    let (frame, byte) = match node.is_relay() {
        true => (prices::RELAY_FRAME, prices::RELAY_BYTE),
        false => (prices::MESH_ENDPOINT_FRAME, prices::MESH_ENDPOINT_BYTE),
    };
    frame.charge(1);
    byte.charge(bytes);
}

fn charge_decision(decision: &Decision) {
    match decision {
        Decision::HandOver { .. } => prices::HAND_OVER.charge(1),
        Decision::Send { .. } => prices::PLAN.charge(1),
        Decision::Charge { .. } | Decision::Strike { .. } => {}
    }
}

fn note_connection(input: &Input, made: &mut u64) {
    if let Input::Connected(connection) = input {
        prices::CONNECTION.charge(1);
        *made += u64::from(connection.side == Side::Dialled);
    }
}

fn running(processes: &mut ByNode<Option<Process>>, node: NodeId) -> &mut Process {
    processes[node.index()].as_mut().expect("only a running process has a turn")
}

fn machine<'a>(relays: &'a mut Relays, ends: &'a mut impl Ends, node: NodeId) -> &'a mut dyn Machine {
    let machine = if node.is_relay() { relays.get_mut(node).map(|relay| relay as _) } else { ends.machine(node) };
    machine.expect("a process has a machine")
}
