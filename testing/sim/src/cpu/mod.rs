//! Threads, and the cores that they wait for.
//!
//! A machine has one queue, first come first served, and a thread keeps its core until its turn ends.

pub mod background;
mod machines;
pub mod meter;
pub mod prices;
mod steal;
mod usage;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use scree_base::NodeId;

use crate::Stage;
use crate::agenda::{Agenda, Alarm};
pub use machines::{Machines, Placement};
use steal::Steal;
pub use steal::exponential;
use usage::Books;
pub use usage::Usage;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Thread {
    /// All of a relay, or an endpoint's part of the mesh.
    Mesh(NodeId),
    /// An endpoint's transports.
    Links(NodeId),
    Stage(NodeId, Stage),
    /// Of the machine with this number, as is the next.
    Tunnel(usize, Way),
    Background(usize, usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    Out,
    In,
}

/// `wake` threads. At `next_at`, `poll` for one, play its turn and `finish` it.
pub struct Scheduler {
    /// Without one, no thread waits and work takes no time.
    placement: Option<Placement>,
    agenda: Agenda<Entry>,
    machines: Vec<Machine>,
    /// By [`NodeId::index`].
    mesh_threads: scree_faults::ByNode<State>,
    other_threads: BTreeMap<Thread, State>,
    books: Books,
    rng: ChaCha8Rng,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Entry {
    CoreFree(usize),
    Wake(Thread),
}

struct Machine {
    /// What its processor takes, as a multiple of the prices.
    slowness: f64,
    steal: Option<Steal>,
    /// For each core.
    free_at: Vec<Duration>,
    /// With the time since when each has waited.
    queue: VecDeque<(Thread, Duration)>,
    alarm: Alarm,
}

#[derive(Clone, Default)]
struct State {
    alarm: Alarm,
    busy_until: Duration,
    is_queued: bool,
}

impl Thread {
    pub fn node(self) -> Option<NodeId> {
        match self {
            Thread::Mesh(node) | Thread::Links(node) | Thread::Stage(node, _) => Some(node),
            Thread::Tunnel(..) | Thread::Background(..) => None,
        }
    }

    fn machine(self, placement: Placement) -> usize {
        match self {
            Thread::Mesh(node) | Thread::Links(node) | Thread::Stage(node, _) => placement.machine(node),
            Thread::Tunnel(machine, _) | Thread::Background(machine, _) => machine,
        }
    }
}

impl Scheduler {
    /// Only what is done in the `measured` span counts as [`Usage`].
    pub fn new(placement: Option<Placement>, nodes: usize, measured: [Duration; 2], seed: u64) -> Scheduler {
        let mut rng = ChaCha8Rng::seed_from_u64(seed.rotate_left(32));
        let machines = placement.into_iter().flat_map(|placement| (0..placement.count).map(move |it| (placement, it)));
        let machine = |(placement, number): (Placement, usize)| Machine {
            slowness: placement.draw_slowness(number, &mut rng),
            steal: placement.steal_share(number).map(Steal::new),
            free_at: vec![Duration::ZERO; placement.cores(number)],
            queue: VecDeque::new(),
            alarm: Alarm::default(),
        };
        Scheduler {
            placement,
            agenda: Agenda::new(),
            machines: machines.map(machine).collect(),
            rng,
            mesh_threads: scree_faults::ByNode::new(nodes, |_| State::default()),
            other_threads: BTreeMap::new(),
            books: Books::new(measured),
        }
    }

    /// A thread that is at work then goes straight on to its next turn. Each turn has to ask anew for the next.
    pub fn wake(&mut self, thread: Thread, at: Duration) {
        let latency = self.placement.map_or(Duration::ZERO, |_| prices::WAKE_LATENCY);
        let State { mut alarm, busy_until, is_queued } = *self.state(thread);
        if !is_queued {
            alarm.set(&mut self.agenda, if at <= busy_until { busy_until } else { at + latency }, Entry::Wake(thread));
            self.state(thread).alarm = alarm;
        }
    }

    /// For a process that has ended.
    pub fn forget_alarm(&mut self, thread: Thread) {
        self.state(thread).alarm = Alarm::default();
    }

    pub fn next_at(&self) -> Option<Duration> {
        self.agenda.next_at()
    }

    /// Does the one thing that is due. If that gives a thread a core, the meter runs for it.
    pub fn poll(&mut self, now: Duration) -> Option<Thread> {
        let thread = match (self.agenda.pop()?, self.placement) {
            (Entry::Wake(thread), _) if !self.state(thread).alarm.rings(now) => None,
            (Entry::Wake(thread), None) => Some(thread),
            (Entry::Wake(thread), Some(placement)) => self.enqueue(now, thread, thread.machine(placement)),
            (Entry::CoreFree(machine), _) if !self.machines[machine].alarm.rings(now) => None,
            (Entry::CoreFree(machine), _) => self.dispatch(now, machine),
        }?;
        meter::begin(now, self.placement.map_or(0.0, |placement| self.machines[thread.machine(placement)].slowness));
        Some(thread)
    }

    pub fn finish(&mut self, now: Duration, thread: Thread) {
        let end = meter::end(|work, nanos| self.books.note_work(now, work, nanos));
        self.state(thread).busy_until = end;
        let Some(placement) = self.placement else { return };
        self.books.note_turn(now, thread, end - now);
        let machine = &mut self.machines[thread.machine(placement)];
        *machine.first_free() = end;
        machine.steal.iter_mut().for_each(|steal| steal.note_work(end - now));
        self.await_core(now, thread.machine(placement));
    }

    pub fn usage(&self, now: Duration) -> Option<Usage> {
        self.placement.map(|_| self.books.usage(now))
    }

    fn enqueue(&mut self, now: Duration, thread: Thread, machine: usize) -> Option<Thread> {
        if let Some(stall) = self.machines[machine].steal.as_mut().and_then(|steal| steal.stall(now, &mut self.rng)) {
            self.state(thread).busy_until = now + stall;
            self.wake(thread, now);
            return None;
        }
        self.state(thread).is_queued = true;
        self.machines[machine].queue.push_back((thread, now));
        self.dispatch(now, machine)
    }

    fn dispatch(&mut self, now: Duration, machine: usize) -> Option<Thread> {
        if now < *self.machines[machine].first_free() {
            self.await_core(now, machine);
            return None;
        }
        let (thread, since) = self.machines[machine].queue.pop_front()?;
        self.state(thread).is_queued = false;
        self.books.note_wait(now, now - since);
        Some(thread)
    }

    fn await_core(&mut self, now: Duration, number: usize) {
        let machine = &mut self.machines[number];
        if !machine.queue.is_empty() {
            let at = now.max(*machine.first_free());
            machine.alarm.set(&mut self.agenda, at, Entry::CoreFree(number));
        }
    }

    fn state(&mut self, thread: Thread) -> &mut State {
        match thread {
            Thread::Mesh(node) => &mut self.mesh_threads[node.index()],
            _ => self.other_threads.entry(thread).or_default(),
        }
    }
}

impl Machine {
    fn first_free(&mut self) -> &mut Duration {
        self.free_at.iter_mut().min().expect("a machine has a core")
    }
}
