//! How many whole providers, or regions, have to fail before the stream stops.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::iter::successors;

use itertools::Itertools;
use scree_base::{Label, Labels, NodeId, Topology};

/// Links that the search may look at, which takes a few seconds. The problem is NP-hard.
const STEPS_MAX: usize = 200_000_000;
/// Of the sets that it keeps.
const SETS_MAX: usize = 200_000;

#[derive(Debug, PartialEq, Eq)]
pub enum Outage<'a> {
    /// One of the smallest sets without whose relays no path is left.
    Of(BTreeSet<&'a str>),
    AtLeast(usize),
    /// There is a path on which no relay belongs to any.
    Harmless,
}

impl<'a> Outage<'a> {
    /// `None` if no relay has an `owner`.
    pub fn find(topology: &Topology, labels: &'a Labels, owner: fn(&Label) -> &str) -> Option<Outage<'a>> {
        let relays = labels.0.iter().filter(|(node, label)| node.is_relay() && !owner(label).is_empty());
        let owners: BTreeMap<_, _> = relays.map(|(&node, label)| (node, owner(label))).collect();
        owners.first_key_value()?;
        let owners = topology.nodes().map(|node| owners.get(&node).copied()).collect_vec();
        let mesh = Mesh { neighbours: topology.neighbours(), owners };
        let mut searches_left = SETS_MAX.min(STEPS_MAX / (2 * topology.links.len() + topology.node_count()));

        // Whoever has a path to itself is in every cut. Beyond that, a cut has an owner of each path that is left.
        let all = mesh.owners.iter().flatten().copied().unique().take(searches_left);
        let first: BTreeSet<_> = all.filter(|&own| mesh.owners_of_a_path(|owner| owner == own).is_some()).collect();
        let (mut seen, mut open) = (BTreeSet::new(), VecDeque::from([first]));
        while let Some(failed) = open.pop_front() {
            let Some(left) = mesh.owners_of_a_path(|owner| !failed.contains(owner)) else {
                return Some(Outage::Of(failed));
            };
            if left.is_empty() {
                break;
            } else if searches_left < left.len() {
                return Some(Outage::AtLeast(failed.len().max(1)));
            }
            searches_left -= left.len();
            let larger = left.into_iter().map(|owner| BTreeSet::from_iter(failed.iter().copied().chain([owner])));
            open.extend(larger.filter(|set| seen.insert(set.clone())));
        }
        Some(Outage::Harmless)
    }
}

impl fmt::Display for Outage<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Outage::Of(owners) => write!(f, "{} ({})", owners.len(), owners.iter().join(", ")),
            Outage::AtLeast(count) => write!(f, "at least {count}"),
            Outage::Harmless => f.write_str("not even all of those that are named"),
        }
    }
}

/// Both go by [`NodeId::index`].
struct Mesh<'a> {
    neighbours: Vec<Vec<NodeId>>,
    owners: Vec<Option<&'a str>>,
}

impl<'a> Mesh<'a> {
    fn owners_of_a_path(&self, works: impl Fn(&str) -> bool) -> Option<BTreeSet<&'a str>> {
        let (mut givers, mut open) = (vec![None; self.owners.len()], VecDeque::from([NodeId::SENDER]));
        let mut is_open = self.owners.iter().map(|owner| owner.is_none_or(&works)).collect_vec();
        is_open[NodeId::SENDER.index()] = false;
        while is_open[NodeId::RECEIVER.index()] {
            let node = open.pop_front()?;
            for &peer in self.neighbours[node.index()].iter().filter(|it| std::mem::take(&mut is_open[it.index()])) {
                givers[peer.index()] = Some(node);
                open.push_back(peer);
            }
        }
        let path = successors(Some(NodeId::RECEIVER), |node| givers[node.index()]);
        Some(path.filter_map(|node| self.owners[node.index()]).collect())
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::membership::Paths;

    #[test]
    fn it_agrees_with_trying_every_set_of_providers() {
        let (mut rng, providers, mut sizes) =
            (ChaCha8Rng::seed_from_u64(1), ["a", "b", "c", "d", "e"], BTreeSet::new());
        for _ in 0..300 {
            let mut node = || NodeId::from_index(rng.random_range(0..14));
            let topology =
                Topology { relays: 12, links: (0..30).map(|_| (node(), node())).filter(|(a, b)| a != b).collect() };
            let label = |node| (node, Label { provider: providers[rng.random_range(0..5)].into(), ..Label::default() });
            let labels = Labels(topology.nodes().map(label).collect());
            let cuts = |failed: &Vec<&str>| {
                let works = |node: &NodeId| !node.is_relay() || !failed.contains(&labels.0[node].provider.as_str());
                let links = topology.links.iter().copied().filter(|(a, b)| works(a) && works(b)).collect();
                Paths::find(&Topology { links, ..topology }).disjoint.is_empty()
            };
            let least = providers.into_iter().powerset().find(cuts).map(|failed| failed.len());
            match Outage::find(&topology, &labels, |label| &label.provider).unwrap() {
                Outage::Of(failed) => assert!(Some(failed.len()) == least && cuts(&Vec::from_iter(failed))),
                other => assert_eq!((other, least), (Outage::Harmless, None)),
            }
            sizes.insert(least);
        }
        assert!(sizes.len() >= 5, "{sizes:?}");
    }
}
