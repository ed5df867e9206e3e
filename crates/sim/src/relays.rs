//! The relays, and the adversary's hold on them.

use std::time::Duration;

use scree_attack::{Corruptible, Member};
use scree_base::{Instant, NodeId};
use scree_faults::Corruption;

/// By [`NodeId::index`]. The endpoints' places stay empty.
pub struct Relays(Vec<Slot>);

#[derive(Default)]
struct Slot {
    machine: Option<Corruptible>,
    /// The adversary's hold outlasts a restart.
    held: Option<(Duration, Corruption)>,
    /// What the adversary knows of it, once it has been corrupt.
    member: Option<Member>,
}

impl Relays {
    pub fn new(nodes: usize) -> Relays {
        Relays(std::iter::repeat_with(Slot::default).take(nodes).collect())
    }

    pub fn start(&mut self, relay: NodeId, mut machine: Corruptible) {
        self.0.iter().filter_map(|slot| slot.member.clone()).for_each(|member| machine.learn(member));
        let slot = &mut self.0[relay.index()];
        if let Some((_, corruption)) = slot.held {
            machine.corrupt(Instant::START, corruption);
        }
        slot.machine = Some(machine);
    }

    pub fn kill(&mut self, relay: NodeId) {
        self.0[relay.index()].machine = None;
    }

    pub fn corrupt(&mut self, relay: NodeId, now: Duration, clock: Instant, corruption: Corruption) {
        let slot = &mut self.0[relay.index()];
        slot.held = Some((slot.held.map_or(now, |(since, _)| since), corruption));
        if let Some(machine) = &mut slot.machine {
            machine.corrupt(clock, corruption);
        }
    }

    pub fn heal(&mut self, relay: NodeId, clock: Instant) {
        let slot = &mut self.0[relay.index()];
        slot.held = None;
        if let Some(machine) = &mut slot.machine {
            machine.heal(clock);
        }
    }

    pub fn spread(&mut self, member: Member) {
        self.0.iter_mut().filter_map(|slot| slot.machine.as_mut()).for_each(|machine| machine.learn(member.clone()));
        let place = member.relay.index();
        self.0[place].member = Some(member);
    }

    pub fn corrupt_since(&self, relay: NodeId) -> Option<Duration> {
        self.0[relay.index()].held.map(|(since, _)| since)
    }

    pub fn get(&self, relay: NodeId) -> Option<&Corruptible> {
        self.0[relay.index()].machine.as_ref()
    }

    pub fn get_mut(&mut self, relay: NodeId) -> Option<&mut Corruptible> {
        self.0[relay.index()].machine.as_mut()
    }
}
