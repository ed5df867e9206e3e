//! The loop that advances the virtual clock.

mod decisions;
mod faults;

use std::iter::Peekable;
use std::num::NonZeroUsize;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use scree_attack::Corruptible;
use scree_base::{Authority, Charter, Instant, NodeId, PublicKey, SecretKey, Verified};
use scree_faults::{Disk, Fault, Hunter, Load, Schedule, Timed, Workload};
use scree_mesh::{Machine, Settings, Survey, trace};

use crate::agenda::Agenda;
use crate::clock::Clock;
use crate::cores::{Cores, input_work, output_work};
use crate::costs::processor_time;
use crate::network::Network;
use crate::process::Process;
use crate::relays::Relays;
use crate::{Boot, Costs, Decisions, Ends, Figures, Score, TraceLine, Traffic};

/// How long the mesh runs before the load starts. All times that go in or come out count from the load's start.
pub(crate) const LEAD_IN: Duration = Duration::from_millis(200);
/// How finely the end of a drain is timed.
const DRAIN_STEP_S: f64 = 0.01;
/// Messages that fall due this close together reach the sender together.
const CLIENT_BATCH: Duration = Duration::from_micros(500);

#[derive(Clone, Debug)]
pub struct Options {
    pub seed: u64,
    pub settings: Settings,
    /// The mean of the random wait for a core before each of a node's turns.
    pub jitter: Duration,
    /// How many cores all nodes share. By default work takes no time.
    pub cores: Option<NonZeroUsize>,
    /// Keeps the sender's decisions for [`Simulation::take_trace`].
    pub trace: bool,
}

impl Options {
    pub fn new(seed: u64) -> Options {
        Options { seed, settings: Settings::default(), jitter: Duration::ZERO, cores: None, trace: false }
    }
}

/// A mesh under a workload. Between calls of `run_until` it can be looked at and given further faults.
pub struct Simulation<E> {
    options: Options,
    rng: ChaCha8Rng,
    clock_rng: ChaCha8Rng,
    now: Duration,
    agenda: Agenda<Entry>,
    network: Network,
    cores: Cores,
    authority: Authority,
    root: PublicKey,
    keys: Vec<SecretKey>,
    /// `None` while the node is down.
    processes: Vec<Option<Process>>,
    relays: Relays,
    ends: E,
    load: Load,
    messages: Peekable<Schedule>,
    /// All that were ever scheduled.
    faults: Vec<Fault>,
    /// By [`NodeId::index`], as are `keys` and `processes`.
    payload_at_last_hunt: Vec<u64>,
    /// When each node was last corrupt, dead or paused, if it is none of these now.
    unsound_until: Vec<Duration>,
    score: Score,
    decisions: Decisions,
    /// The sender's latest turn, if it left the guarantee layer sending.
    guarantee_seen_at: Option<Duration>,
    trace: Vec<TraceLine>,
    /// Of the real processor.
    sender_time: Duration,
}

/// What is due at the same time happens in this order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Entry {
    Fault(usize),
    Hunt,
    Load,
    Turn(NodeId),
}

impl<E: Ends> Simulation<E> {
    pub fn new(workload: Workload, mut options: Options) -> Simulation<E> {
        options.settings.line_kbit_s = options.settings.line_kbit_s.or(workload.line_kbit_s());
        let Workload { topology, faults, load } = workload;
        let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
        let root = SecretKey::generate(&mut rng);
        let keys: Vec<SecretKey> = topology.nodes().map(|_| SecretKey::generate(&mut rng)).collect();
        let mut simulation = Simulation {
            now: Duration::ZERO,
            agenda: Agenda::new(),
            network: Network::new(&topology, rng.random()),
            cores: Cores::new(options.cores.map_or(0, NonZeroUsize::get)),
            processes: topology.nodes().map(|_| None).collect(),
            relays: Relays::new(&topology, &load),
            ends: E::new(load.window(), rng.random()),
            messages: load.schedule(rng.random()).peekable(),
            faults: Vec::new(),
            sender_time: Duration::ZERO,
            payload_at_last_hunt: vec![0; keys.len()],
            unsound_until: vec![Duration::ZERO; keys.len()],
            decisions: Decisions::default(),
            guarantee_seen_at: None,
            trace: Vec::new(),
            clock_rng: ChaCha8Rng::seed_from_u64(!options.seed),
            score: Score::new(&load, root.public().signing),
            root: root.public().signing,
            authority: Authority::new(root, topology, |node| keys[node.index()].public()).expect("a checked topology"),
            keys,
            load,
            rng,
            options,
        };
        simulation.begin(faults);
        simulation
    }

    /// Plays the whole load, then drains for at most `drain_s`.
    pub fn run(&mut self, drain_s: f64) -> Figures {
        self.run_until(self.load.seconds);
        self.drain(drain_s);
        self.figures()
    }

    pub fn run_until(&mut self, seconds: f64) {
        let end = time_at(seconds);
        loop {
            let (own, network) = (self.agenda.next_at(), self.network.next_at());
            let Some(at) = own.into_iter().chain(network).min().filter(|&at| at <= end) else { break };
            self.now = self.now.max(at);
            scree_base::x::NOW_MS.set(self.seconds() * 1e3);
            if network == Some(at) {
                self.network.handle_timeout(self.now);
            } else if let Some(entry) = self.agenda.pop() {
                self.handle(entry);
            }
            self.collect_inputs();
        }
        self.now = self.now.max(end);
    }

    /// Runs until all that is due has been saved and output, and returns whether that came about within `seconds_max`.
    pub fn drain(&mut self, seconds_max: f64) -> bool {
        let deadline = self.seconds() + seconds_max;
        while !self.is_drained() && self.seconds() < deadline {
            self.run_until(self.seconds() + DRAIN_STEP_S);
        }
        self.is_drained()
    }

    pub fn seconds(&self) -> f64 {
        self.now.as_secs_f64() - LEAD_IN.as_secs_f64()
    }

    pub fn figures(&self) -> Figures {
        let traffic = self.nodes().map(|node| self.traffic(node)).sum();
        self.score.figures(self.now, traffic, self.network.connections_made())
    }

    pub fn costs(&self) -> Costs {
        let packets =
            self.survey().map_or(0, |survey| survey.traffic.data + survey.traffic.probes + survey.traffic.trials);
        Costs::new(self.seconds(), self.sender_time, packets, self.nodes().map(|node| self.traffic(node)).collect())
    }

    /// Ends the run, and hands over the relays that are honest now.
    pub fn into_honest_relays(self) -> impl Iterator<Item = Corruptible> {
        self.relays.into_machines().filter(|relay| !relay.is_corrupt())
    }

    pub fn score(&self) -> &Score {
        &self.score
    }

    pub fn ends(&self) -> &E {
        &self.ends
    }

    /// The sender's view of the mesh, while it runs.
    pub fn survey(&self) -> Option<Survey> {
        self.survey_at(NodeId::SENDER)
    }

    pub fn survey_at(&self, end: NodeId) -> Option<Survey> {
        Some(self.ends.port(end)?.survey(self.clock(end)))
    }

    pub fn traffic(&self, node: NodeId) -> Traffic {
        self.network.traffic(node)
    }

    pub fn relay(&self, relay: NodeId) -> Option<&Corruptible> {
        self.relays.get(relay)
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<E> {
        (0..self.keys.len()).map(NodeId::from_index)
    }

    /// Charters are checked on all cores, since a vast mesh has 200,000.
    fn begin(&mut self, timeline: Vec<Timed>) {
        let (authority, root) = (&self.authority, &self.root);
        let nodes = (0..self.keys.len()).into_par_iter().map(NodeId::from_index);
        for charter in nodes.map(|node| charter(authority, root, node)).collect::<Vec<_>>() {
            let node = charter.node;
            self.start(charter, Disk::Kept);
            self.wake(node, self.now);
        }
        for Timed { at, fault } in timeline {
            if at <= 0.0 { self.apply(&fault) } else { self.schedule(at, fault) }
        }
        if let Some(Hunter { every_s, .. }) = self.load.hunter {
            for at in self.load.turns_s(every_s) {
                self.agenda.add(time_at(at), Entry::Hunt);
            }
        }
        self.agenda.add(LEAD_IN, Entry::Load);
    }

    fn handle(&mut self, entry: Entry) {
        match entry {
            Entry::Fault(number) => self.apply(&self.faults[number].clone()),
            Entry::Hunt => self.hunt(),
            Entry::Load => self.offer_load(),
            Entry::Turn(node) => {
                let before = (node == NodeId::SENDER).then(processor_time);
                let decisions = trace::listen(|| self.take_turn(node));
                self.sender_time += before.map_or(Duration::ZERO, |before| processor_time() - before);
                decisions.into_iter().for_each(|decision| self.judge(node, decision));
                if node == NodeId::SENDER {
                    self.time_guarantee();
                }
            }
        }
    }

    fn offer_load(&mut self) {
        while let Some(due) = self.messages.next_if(|due| LEAD_IN + due.at <= self.now) {
            self.score.note_due(due);
            self.ends.offer(due);
        }
        if let Some(next) = self.messages.peek() {
            self.agenda.add((LEAD_IN + next.at).max(self.now + CLIENT_BATCH), Entry::Load);
        }
        self.wake(NodeId::SENDER, self.now);
    }

    fn take_turn(&mut self, node: NodeId) {
        let Some(process) = &mut self.processes[node.index()] else { return };
        if !process.alarm.rings(self.now) || process.paused {
            return;
        }
        if let Some(start) = process.wait_for_core(self.now, &mut self.cores) {
            return process.alarm.set(&mut self.agenda, start, Entry::Turn(node));
        }
        assert!(!process.count_turn(self.now), "{node} spins at {:?}", self.now);
        let (now, clock) = (self.now, process.clock.read(self.now));
        self.relays.brief_gang(now);
        let running = machine(&mut self.relays, &mut self.ends, node);
        process.inbox.drain(..).for_each(|input| running.handle_input(clock, input));
        if running.poll_timeout().is_some_and(|deadline| deadline <= clock) {
            running.handle_timeout(clock);
        }
        if !node.is_relay() {
            self.ends.tend(node, now, clock, &mut self.score);
        }
        let running = machine(&mut self.relays, &mut self.ends, node);
        while let Some(output) = running.poll_output(clock) {
            process.unpaid_work += output_work(&output);
            self.network.handle_output(now, node, output);
        }
        self.cores.queue(now, std::mem::take(&mut process.unpaid_work));
        let timeout = running.poll_timeout().map(|deadline| process.clock.when(deadline));
        let chores = if node.is_relay() { None } else { self.ends.wake_at(node) };
        if let Some(at) = timeout.into_iter().chain(chores).min() {
            self.wake(node, at.max(now));
        }
    }

    fn collect_inputs(&mut self) {
        while let Some((node, input)) = self.network.poll_input() {
            let Some(process) = &mut self.processes[node.index()] else { continue };
            process.unpaid_work += input_work(&input);
            process.inbox.push(input);
            if process.inbox.len() == 1 {
                self.wake(node, self.now);
            }
        }
    }

    /// The wait for a core is drawn from an exponential distribution.
    fn wake(&mut self, node: NodeId, at: Duration) {
        let Some(process) = &mut self.processes[node.index()] else { return };
        let wait = match self.options.jitter {
            Duration::ZERO => Duration::ZERO,
            mean => mean.mul_f64(-(1.0 - self.rng.random::<f64>()).ln()),
        };
        process.alarm.set(&mut self.agenda, at + wait, Entry::Turn(node));
    }

    /// A relay keeps nothing on its disk, so all disks are alike to it.
    fn start(&mut self, charter: Verified<Charter>, disk: Disk) {
        let node = charter.node;
        let (key, seed) = (self.keys[node.index()].clone(), self.rng.random());
        let clock = Clock::draw(self.now, &mut self.clock_rng);
        if node.is_relay() {
            self.relays.start(clock.read(self.now), charter, key, seed);
        } else {
            self.ends.start(Boot { charter, key, settings: self.options.settings.clone(), seed }, disk);
        }
        self.processes[node.index()] = Some(Process::start(self.now, clock));
        self.network.set_answering(self.now, node, true);
    }

    fn is_drained(&self) -> bool {
        self.score.is_complete() && self.ends.is_settled()
    }

    fn clock(&self, node: NodeId) -> Instant {
        self.processes[node.index()].as_ref().map_or(Instant::START, |process| process.clock.read(self.now))
    }
}

/// The simulator's time, so many seconds into the load.
fn time_at(seconds: f64) -> Duration {
    LEAD_IN + Duration::from_secs_f64(seconds.max(0.0))
}

fn charter(authority: &Authority, root: &PublicKey, node: NodeId) -> Verified<Charter> {
    authority.charter(node).verify(root).expect("the root has just signed it")
}

fn machine<'a>(relays: &'a mut Relays, ends: &'a mut impl Ends, node: NodeId) -> &'a mut dyn Machine {
    let machine = if node.is_relay() { relays.get_mut(node).map(|relay| relay as _) } else { ends.machine(node) };
    machine.expect("a process has a machine")
}
