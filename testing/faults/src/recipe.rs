//! Workloads from a seed.

use std::collections::BTreeSet;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use scree_base::{NodeId, Topology};

use crate::layout::Plan;
use crate::{
    Attack, Corruption, Disk, Fault, Flap, Hunter, Layout, Links, Load, Members, Role, Shape, Spread, Unsynced,
    Workload,
};

/// A siege spares this many separate paths, so that flapping seldom cuts all of them at once.
const SPARED_PATHS: usize = 6;
/// An open siege spares this many neighbours of each endpoint, and nothing between them.
const SPARED_DOORS: usize = 8;
/// In an open siege relays change sides in batches, since each batch may have to reach a thousand machines.
const SWAP_BATCHES_PER_S: f64 = 5.0;
/// A sleeper is a corrupt relay that behaves for its first packets.
const SLEEPER_SHARE: f64 = 0.2;
const SLEEPER_PACKETS_MAX: u64 = 2000;

/// Builds a workload step by step. The same calls on the same seed give the same workload.
#[derive(Clone, Debug)]
pub struct Recipe {
    rng: ChaCha8Rng,
    plan: Plan,
    workload: Workload,
    /// Never corrupted.
    spared: BTreeSet<NodeId>,
}

impl Recipe {
    /// A calm mesh with link delays.
    pub fn new(seed: u64, layout: Layout, relays: u32, load: Load) -> Recipe {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        Recipe::on(layout.draw(relays, &mut rng), rng, load)
    }

    /// A calm mesh whose every link joins two machines.
    pub fn across(seed: u64, spread: Spread, load: Load) -> Recipe {
        Recipe::across_with_doors(seed, spread, Spread::DOORS, load)
    }

    /// The same with so many neighbours at each end, or all that its rank has.
    pub fn across_with_doors(seed: u64, spread: Spread, doors: usize, load: Load) -> Recipe {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        Recipe::on(spread.draw(doors, &mut rng), rng, load)
    }

    fn on(plan: Plan, rng: ChaCha8Rng, load: Load) -> Recipe {
        let mut workload = Workload::new(plan.topology(), load);
        plan.shapes(Shape::default()).for_each(|shape| workload.add(0.0, shape));
        Recipe { rng, plan, workload, spared: BTreeSet::new() }
    }

    /// Every link is down about a quarter of the time.
    pub fn flap(mut self) -> Recipe {
        let flap = Flap { up_s: [1.5, 6.0], down_s: [0.4, 2.0], seed: self.rng.random::<u32>().into() };
        self.workload.add(0.0, Fault::Flap { links: Links::All, flap });
        self
    }

    /// Gives every link jitter and loss, in place of any other shape so far but its delay.
    pub fn rough_links(mut self, jitter_ms: f64, loss: f64) -> Recipe {
        self.plan.shapes(Shape { jitter_ms, loss, ..Shape::default() }).for_each(|shape| self.workload.add(0.0, shape));
        self
    }

    /// Puts every node behind a line of its own.
    pub fn lines(mut self, mbit_s: f64) -> Recipe {
        self.workload.add(0.0, Fault::Line { nodes: self.topology().nodes().collect(), mbit_s: Some(mbit_s) });
        self
    }

    /// Corrupts `count` relays, or as many as leaves a few honest paths. `swaps_per_s` of them change sides,
    /// unless those paths take up all honest relays.
    pub fn siege(mut self, count: usize, swaps_per_s: f64, attacks: &[Attack]) -> Recipe {
        self.spare_paths(SPARED_PATHS, (self.workload.topology.relays as usize).saturating_sub(count));
        self.besiege(count, swaps_per_s, attacks, |swap| swap / swaps_per_s)
    }

    /// A siege that spares no path, so that the honest ways through the mesh keep changing.
    pub fn open_siege(mut self, count: usize, swaps_per_s: f64, attacks: &[Attack]) -> Recipe {
        for end in [NodeId::SENDER, NodeId::RECEIVER] {
            let links = self.workload.topology.links.iter();
            let doors: Vec<NodeId> = links.filter(|link| link.0 == end).map(|link| link.1).collect();
            self.spared.extend(doors.choose_multiple(&mut self.rng, SPARED_DOORS));
        }
        let time_of = |swap: f64| (swap / swaps_per_s * SWAP_BATCHES_PER_S).ceil() / SWAP_BATCHES_PER_S;
        self.besiege(count, swaps_per_s, attacks, time_of)
    }

    /// `time_of` is given the number of a swap, from 1.
    fn besiege(mut self, count: usize, swaps_per_s: f64, attacks: &[Attack], time_of: impl Fn(f64) -> f64) -> Recipe {
        let mut honest = self.shuffled_unspared();
        let mut corrupt = honest.split_off(honest.len().saturating_sub(count));
        corrupt.iter().for_each(|&relay| self.corrupt(0.0, relay, attacks));
        if honest.is_empty() || corrupt.is_empty() {
            return self;
        }
        for swap in 1..(self.workload.load.seconds * swaps_per_s) as u32 {
            let at = time_of(f64::from(swap));
            let (freed, taken) = (self.rng.random_range(0..corrupt.len()), self.rng.random_range(0..honest.len()));
            self.workload.add(at, Fault::Heal { relays: vec![corrupt[freed]] });
            self.corrupt(at, honest[taken], attacks);
            std::mem::swap(&mut corrupt[freed], &mut honest[taken]);
        }
        self
    }

    /// Corrupts every relay off one random path, and narrows that path's middle link to `mbit_s`.
    pub fn lone_path(mut self, mbit_s: f64, attacks: &[Attack]) -> Recipe {
        let path = self.spare_path();
        let (a, b) = (path[path.len() / 2 - 1], path[path.len() / 2]);
        let shape = Shape { delay_ms: self.plan.delay_ms(a, b), mbit_s: Some(mbit_s), ..Shape::default() };
        self.workload.add(0.0, Fault::Shape { links: Links::Pairs(vec![(a, b)]), shape });
        self.workload.load.honest_capacity_mbit_s = Some(mbit_s);
        self.shuffled_unspared().into_iter().for_each(|relay| self.corrupt(0.0, relay, attacks));
        self
    }

    /// Each relay in turn is corrupt for `hold_s`, and all are healed by `until_s`.
    pub fn sweep(mut self, hold_s: f64, until_s: f64, attacks: &[Attack]) -> Recipe {
        let relays = self.shuffled_unspared();
        let step_s = (until_s - hold_s) / relays.len() as f64;
        for (turn, relay) in relays.into_iter().enumerate() {
            let at = (turn + 1) as f64 * step_s;
            self.corrupt(at, relay, attacks);
            self.workload.add(at + hold_s, Fault::Heal { relays: vec![relay] });
        }
        self
    }

    /// Each second the `count` busiest relays become sinkholes. Call it after a siege, whose paths it spares.
    pub fn hunter(mut self, count: usize, max_corrupt: usize) -> Recipe {
        let (spare, corruption) = (self.spared().collect(), Attack::Sinkhole.into());
        self.workload.load.hunter = Some(Hunter { every_s: 1.0, count, max_corrupt, spare, corruption });
        self
    }

    /// Cuts the power of `node` at `at`, and starts it on `disk` a second later. A snapshot is taken a second before the cut.
    pub fn power_cut(mut self, at: f64, node: NodeId, disk: Disk) -> Recipe {
        if disk == Disk::Snapshot {
            self.workload.add(at - 1.0, Fault::Snapshot { nodes: vec![node] });
        }
        self.workload.add(at, Fault::Kill { nodes: vec![node], unsynced: Unsynced::Lost });
        self.workload.add(at + 1.0, Fault::Start { nodes: vec![node], disk });
        if !node.is_relay() {
            // The endpoint is down for one second, and has another to find its way back.
            let spans = std::mem::take(&mut self.workload.load.connected).into_iter();
            let split = spans.flat_map(|(from, to)| [(from, to.min(at)), (from.max(at + 2.0), to)]);
            self.workload.load.connected = split.filter(|(from, to)| from < to).collect();
        }
        self
    }

    /// Makes each end a group.
    pub fn members(mut self, members: Members) -> Recipe {
        self.workload.members = members;
        self
    }

    /// Cuts the power of whichever member leads `end` at `at`, and starts it on `disk` after `down_s`.
    pub fn failover(mut self, at: f64, end: NodeId, down_s: f64, disk: Disk) -> Recipe {
        if disk == Disk::Snapshot {
            self.workload.add(at - 1.0, Fault::Snapshot { nodes: self.workload.members.of(end).collect() });
        }
        self.workload.add_for_roles(at, &Fault::Kill { nodes: vec![Role::Leader(end)], unsynced: Unsynced::Lost });
        self.workload.add_for_roles(at + down_s, &Fault::Start { nodes: vec![Role::Victim(end)], disk });
        self
    }

    /// Draws a path from sender to receiver, which later steps keep honest. It must be the first step to spare any.
    pub fn spare_path(&mut self) -> Vec<NodeId> {
        self.spare_paths(1, usize::MAX).pop().expect("every layout is connected")
    }

    /// The relays that the steps so far have kept honest.
    pub fn spared(&self) -> impl Iterator<Item = NodeId> {
        self.spared.iter().copied()
    }

    pub fn topology(&self) -> &Topology {
        &self.workload.topology
    }

    pub fn build(mut self) -> Workload {
        let before_load = self.workload.faults.iter().filter(|timed| timed.at <= 0.0);
        let corruptions = before_load.filter(|timed| matches!(timed.fault, Fault::Corrupt { .. }));
        let corrupt: BTreeSet<&NodeId> = corruptions.flat_map(|timed| timed.fault.nodes()).collect();
        let best = self.plan.path(|node, ticks| (!corrupt.contains(&node)).then_some(ticks));
        let round_trip = |path: Vec<NodeId>| path.windows(2).map(|hop| 2.0 * self.plan.delay_ms(hop[0], hop[1])).sum();
        self.workload.load.honest_rtt_ms = best.map(round_trip);
        self.workload
    }

    /// Spares one random path, and more that share no relay while at most `relays_max` are spared.
    fn spare_paths(&mut self, count: usize, relays_max: usize) -> Vec<Vec<NodeId>> {
        let mut paths = Vec::new();
        while paths.len() < count {
            let toll = |node, _| (!self.spared.contains(&node)).then(|| self.rng.random_range(1..100));
            let Some(path) = self.plan.path(toll) else { break };
            let relays = &path[1..path.len() - 1];
            if !paths.is_empty() && self.spared.len() + relays.len() > relays_max {
                break;
            }
            self.spared.extend(relays);
            paths.push(path);
        }
        paths
    }

    fn shuffled_unspared(&mut self) -> Vec<NodeId> {
        let relays = self.workload.topology.nodes().filter(|node| node.is_relay() && !self.spared.contains(node));
        let mut relays: Vec<NodeId> = relays.collect();
        relays.shuffle(&mut self.rng);
        relays
    }

    fn corrupt(&mut self, at: f64, relay: NodeId, attacks: &[Attack]) {
        let attack = *attacks.choose(&mut self.rng).expect("there is an attack to choose");
        let sleeps = self.rng.random_bool(SLEEPER_SHARE);
        let after_packets = if sleeps { self.rng.random_range(0..SLEEPER_PACKETS_MAX) } else { 0 };
        self.workload
            .add(at, Fault::Corrupt { relays: vec![relay], corruption: Corruption::sleeper(attack, after_packets) });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn besieged(seed: u64, layout: Layout, relays: u32) -> Workload {
        let (recipe, count) = (Recipe::new(seed, layout, relays, Load::steady(5.0, 100.0)), relays as usize * 2 / 3);
        let recipe = recipe.flap().siege(count, 10.0, &Attack::catalogue(50)).hunter(2, count);
        recipe.power_cut(2.0, NodeId::SENDER, Disk::Snapshot).build()
    }

    #[test]
    fn every_siege_leaves_an_honest_path() {
        for layout in Layout::ALL {
            for (seed, relays) in (1..40).chain([600]).enumerate() {
                let workload = besieged(seed as u64, layout, relays);
                assert!(workload.load.honest_rtt_ms.is_some(), "{layout:?} of {relays}");
            }
        }
    }

    #[test]
    fn a_workload_survives_its_folder_and_follows_from_its_seed() {
        let dir = tempfile::tempdir().unwrap();
        besieged(7, Layout::WideArea, 50).write(dir.path()).unwrap();
        assert_eq!(Workload::read(dir.path()).unwrap(), besieged(7, Layout::WideArea, 50));
        assert_ne!(besieged(8, Layout::WideArea, 50), besieged(7, Layout::WideArea, 50));
    }

    #[test]
    fn groups_and_roles_survive_the_folder_unless_a_role_stands_for_nobody() {
        let (dir, recipe) = (tempfile::tempdir().unwrap(), Recipe::new(1, Layout::Long, 6, Load::steady(5.0, 1.0)));
        let mut workload = recipe.members(Members::THREE).failover(2.0, NodeId::SENDER, 1.0, Disk::Snapshot).build();
        workload.write(dir.path()).unwrap();
        assert_eq!(Workload::read(dir.path()).unwrap(), workload);

        workload.add_for_roles(4.0, &Fault::Pause { nodes: vec![Role::Victim(NodeId::RECEIVER)] });
        workload.write(dir.path()).unwrap();
        assert!(Workload::read(dir.path()).unwrap_err().to_string().contains("receiver.victim comes before"));
    }
}
