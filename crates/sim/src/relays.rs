//! The relays, and the adversary's hold on them.

use std::time::Duration;

use scree_attack::{Corruptible, Gang};
use scree_base::{Instant, NodeId};
use scree_faults::Corruption;

pub struct Relays {
    /// By [`NodeId::index`]. The endpoints' places stay empty.
    slots: Vec<Slot>,
    pub gang: Gang,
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
    pub fn new(nodes: usize) -> Relays {
        Relays { slots: std::iter::repeat_with(Slot::default).take(nodes).collect(), gang: Gang::default() }
    }

    pub fn start(&mut self, relay: NodeId, clock: Instant, mut machine: Corruptible) {
        machine.join(self.gang.clone());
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
        self.slots[relay.index()].hold.map(|hold| hold.since)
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
