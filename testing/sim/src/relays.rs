//! The relays, and the adversary's hold on them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use scree_attack::{Corruptible, Gang, Informer, Memory};
use scree_base::{Charter, Instant, NodeId, SecretKey, Topology, Verified};
use scree_faults::{Attack, Corruption, Load};

pub struct Relays {
    /// By [`NodeId::index`]. The endpoints' places stay empty.
    slots: Vec<Slot>,
    pub informer: Informer,
    memory: Arc<Heap>,
}

/// The gang's memory, with the simulator's time.
struct Heap {
    words: Vec<AtomicU64>,
    now_ns: AtomicU64,
}

#[derive(Default)]
struct Slot {
    machine: Option<Corruptible>,
    /// The adversary's hold outlasts a restart.
    hold: Option<Hold>,
}

#[derive(Clone, Copy)]
struct Hold {
    since: Duration,
    corruption: Corruption,
}

impl Relays {
    pub fn new(topology: &Topology, load: &Load) -> Relays {
        let slots: Vec<_> = topology.nodes().map(|_| Slot::default()).collect();
        let words = std::iter::repeat_with(AtomicU64::default).take(Gang::words(slots.len())).collect();
        let memory = Arc::new(Heap { words, now_ns: AtomicU64::new(0) });
        let informer = Informer::new(Gang::new(memory.clone()), topology.neighbours(), load.peak_mbit_s());
        Relays { slots, informer, memory }
    }

    /// Brings the gang up to date, before a relay's turn.
    pub fn brief_gang(&mut self, now: Duration) {
        self.memory.now_ns.store(now.as_nanos() as u64, Relaxed);
        self.informer.flush();
    }

    pub fn start(&mut self, clock: Instant, charter: Verified<Charter>, key: SecretKey, seed: [u8; 32]) {
        let relay = charter.node;
        let mut machine = Corruptible::new(charter, key, seed, Gang::new(self.memory.clone()));
        let slot = &mut self.slots[relay.index()];
        if let Some(Hold { corruption, .. }) = slot.hold {
            machine.corrupt(clock, corruption);
        }
        slot.machine = Some(machine);
    }

    pub fn kill(&mut self, relay: NodeId) {
        self.slots[relay.index()].machine = None;
    }

    pub fn corrupt(&mut self, relay: NodeId, now: Duration, clock: Instant, corruption: Corruption) {
        let slot = &mut self.slots[relay.index()];
        slot.hold = Some(Hold { since: slot.hold.map_or(now, |hold| hold.since), corruption });
        if let Some(machine) = &mut slot.machine {
            machine.corrupt(clock, corruption);
        }
    }

    pub fn heal(&mut self, relay: NodeId, clock: Instant) {
        let slot = &mut self.slots[relay.index()];
        slot.hold = None;
        if let Some(machine) = &mut slot.machine {
            machine.heal(clock);
        }
    }

    pub fn corrupt_since(&self, relay: NodeId) -> Option<Duration> {
        self.slots[relay.end().index()].hold.map(|hold| hold.since)
    }

    /// The most that the relay floods any one neighbour with.
    pub fn flood_mbit_s(&self, relay: NodeId) -> f64 {
        let attacks = self.slots[relay.end().index()].hold.into_iter().flat_map(|hold| hold.corruption.attacks());
        attacks.map(|attack| if let Attack::Flood { mbit_s } = attack { mbit_s } else { 0.0 }).sum()
    }

    pub fn into_machines(self) -> impl Iterator<Item = Corruptible> {
        self.slots.into_iter().filter_map(|slot| slot.machine)
    }

    pub fn get(&self, relay: NodeId) -> Option<&Corruptible> {
        self.slots[relay.index()].machine.as_ref()
    }

    pub fn get_mut(&mut self, relay: NodeId) -> Option<&mut Corruptible> {
        self.slots[relay.index()].machine.as_mut()
    }
}

impl Memory for Heap {
    fn words(&self) -> &[AtomicU64] {
        &self.words
    }

    fn now(&self) -> Duration {
        Duration::from_nanos(self.now_ns.load(Relaxed))
    }
}
