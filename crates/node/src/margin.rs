//! Counts the paths that have lately worked, and have no relay in common.
//!
//! Only a whole path counts, once the far end has acknowledged a probe on it. A probe can leave its path only at a
//! corrupt relay on that path. So whatever keys are stolen, a count of k means that it takes k relays to stop them all.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use scree_base::{NodeId, Topology};
use scree_mesh::router::SpareProbe;

use crate::membership::Paths;

/// No more are counted.
pub const PATHS_MAX: usize = 8;
/// Under attack the stream wants so many.
pub const PATHS_WANTED: usize = 3;
/// For which a path counts. It is probed again after the second number.
const MEMORY_ROUNDS: u64 = 10;
const FRESH_ROUNDS: u64 = 3;
/// For which further paths are sought before the count is called low.
const PATIENCE_ROUNDS: u64 = 15;
const SEARCHES_PER_ROUND: usize = 4;

/// Its relays, from the sender on.
type Path = Vec<NodeId>;

/// Time goes in rounds of probes. One takes a second, or longer where there is little bandwidth for them.
#[derive(Debug, Default)]
pub struct Margin {
    round: u64,
    /// With the round in which each last did.
    worked: BTreeMap<Path, u64>,
    disjoint: Vec<Path>,
    /// A larger set that is pieced together from links that have worked. Relays can invent those, so it has to be tried.
    proposed: Vec<Path>,
    /// The last round with at least 1, 2... paths.
    reached_in: [u64; PATHS_WANTED],
}

impl Margin {
    /// Takes the paths that have worked in this round, and gives the probes of the next.
    pub fn next_round(&mut self, worked: Vec<Path>) -> Vec<SpareProbe> {
        self.round += 1;
        self.worked.extend(worked.into_iter().map(|path| (path, self.round)));
        self.worked.retain(|_, round| self.round - *round < MEMORY_ROUNDS);
        self.disjoint = self.largest_set();
        self.reached_in.iter_mut().take(self.disjoint.len()).for_each(|round| *round = self.round);

        let mut probes = Vec::new();
        self.proposed.clear();
        if self.paths() < PATHS_MAX {
            probes.resize(SEARCHES_PER_ROUND, SpareProbe::Around(self.disjoint.concat()));
            self.proposed = Some(self.propose()).filter(|paths| paths.len() > self.paths()).unwrap_or_default();
        }
        let is_due = |path: &&Path| self.worked.get(*path).is_none_or(|round| self.round - round >= FRESH_ROUNDS);
        probes.extend(self.disjoint.iter().chain(&self.proposed).filter(is_due).cloned().map(SpareProbe::Along));
        probes
    }

    pub fn paths(&self) -> usize {
        self.disjoint.len()
    }

    /// Whether so many have been sought in vain. `paths` is from 1 to [`PATHS_WANTED`].
    pub fn lacks(&self, paths: usize) -> bool {
        self.round - self.reached_in[paths - 1] > PATIENCE_ROUNDS
    }

    /// The best of three greedy choices, since the exact answer is hard.
    fn largest_set(&self) -> Vec<Path> {
        let uses = self.worked.keys().flatten().counts();
        let rank = |&(path, &round): &(&Path, &u64)| (path.iter().map(|it| uses[it]).sum::<usize>(), Reverse(round));
        let rarest_first = self.worked.iter().sorted_by_cached_key(rank).map(|(path, _)| path).collect_vec();
        let complete = |first: &[Path]| {
            let mut taken = BTreeSet::<NodeId>::new();
            let take = |path: &&Path| path.iter().all(|it| !taken.contains(it)).then(|| taken.extend(*path)).is_some();
            let paths = first.iter().filter(|&path| self.worked.contains_key(path)).chain(rarest_first.iter().copied());
            paths.filter(take).unique().take(PATHS_MAX).cloned().collect_vec()
        };
        [&[][..], &self.proposed, &self.disjoint].map(complete).into_iter().max_by_key(Vec::len).unwrap_or_default()
    }

    fn propose(&self) -> Vec<Path> {
        let links = self.worked.keys().flat_map(|path| {
            [NodeId::SENDER].into_iter().chain(path.iter().copied()).chain([NodeId::RECEIVER]).tuple_windows()
        });
        // Numbered afresh, so that the work does not grow with the mesh.
        let nodes = [NodeId::SENDER, NodeId::RECEIVER].iter().chain(self.worked.keys().flatten());
        let nodes = nodes.copied().sorted().dedup().collect_vec();
        let number = |node| NodeId::from_index(nodes.partition_point(|&other| other < node));
        let links = links.map(|(one, other)| (number(one), number(other))).collect();
        let paths = Paths::find(&Topology { relays: nodes.len() as u32 - 2, links }).disjoint;
        paths.iter().take(PATHS_MAX).map(|path| path.iter().map(|it| nodes[it.index()]).collect()).collect()
    }
}
