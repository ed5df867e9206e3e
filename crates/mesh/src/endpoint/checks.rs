//! Checks: empty packets on paths that the operator's watch chooses. Neither the router nor its budgets know of them.
//!
//! The router gives a packet up as soon as that pays, so a busy core looks like a loss to it. A check is waited for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use scree_base::{Instant, NodeId};

use super::MeshEndpoint;
use crate::erasure::Shard;
use crate::router::{Feedback, Plan, Verdict};
use crate::wire::{Course, ForwardingGraph, Micros, NextHop};

/// For each link, beyond the round trip of a whole path. It covers a dial, and a wait for a core.
const LINK_PATIENCE: Duration = Duration::from_millis(400);
/// Under way or not yet taken. No further one is sent.
const CHECKS_MAX: usize = 256;
/// Between two takings. Further relays are not noted.
const HEARD_MAX: usize = 4096;

/// What has been seen since the last taking.
#[derive(Debug, Default)]
pub struct Sightings {
    pub checks: Vec<Check>,
    /// The relays whose keys have answered for any packet of the fast router, or for a check.
    pub heard: BTreeSet<NodeId>,
    /// Those whose exclusions keep the stream off them. Old ones among many do not.
    pub convicted: BTreeSet<NodeId>,
}

#[derive(Clone, Debug)]
pub struct Check {
    /// From this end to the other, with both.
    pub path: Vec<NodeId>,
    /// Of each link that it is said to have crossed. If those are not all, it was lost on the next.
    pub round_trips: Vec<Duration>,
}

#[derive(Default)]
pub(super) struct Checks {
    /// By serial.
    under_way: BTreeMap<u64, Vec<NodeId>>,
    /// `None` while nobody takes them.
    seen: Option<Sightings>,
}

impl MeshEndpoint {
    /// While another layer sends, relays may refuse everything else, and so no check leaves.
    pub fn send_check(&mut self, now: Instant, relays: &[NodeId]) {
        let count = self.checks.under_way.len() + self.checks.seen.as_ref().map_or(0, |seen| seen.checks.len());
        if !self.is_leading() || !self.is_routing() || count >= CHECKS_MAX {
            return;
        }
        let [origin, goal] = self.ends();
        let path = [&[origin], relays, &[goal]].concat();
        // Relays time all their links by the latest packet, so this one says what the last one did.
        let (rtt, slack) = (self.slide.links.leeway.path_rtt, self.slide.links.leeway.slack);
        let allowance = Micros::from(LINK_PATIENCE + rtt);
        let next_hops =
            path.iter().tuple_windows().map(|(&from, &to)| NextHop { from, to, allowance, elevation: Micros(0) });
        let graph = ForwardingGraph {
            goal,
            rtt: rtt.into(),
            slack: slack.into(),
            margin: allowance,
            is_bulk: self.slide.is_bulk(),
            next_hops: next_hops.collect(),
        };
        self.checks.under_way.insert(self.serial + 1, path);
        let plan = Plan { pieces: Vec::new(), first: Shard::PLAIN, courses: vec![Course::ForwardingGraph(graph)] };
        self.prepare(now, vec![plan]).run().0.into_iter().for_each(|packet| self.slide.hold(now, packet, None));
    }

    /// `None` at a follower.
    pub fn take_sightings(&mut self, now: Instant) -> Option<Sightings> {
        // A report can be missing, if its packet was pushed out of the table.
        while self.checks.under_way.len() > CHECKS_MAX / 2 {
            self.checks.under_way.pop_first();
        }
        let seen = self.is_leading().then(|| self.checks.seen.replace(Sightings::default()).unwrap_or_default())?;
        Some(Sightings { convicted: self.router.convicted(now).collect(), ..seen })
    }
}

impl Checks {
    pub fn handle_feedback(&mut self, serial: u64, Feedback { verdict, hops }: &Feedback) {
        let Some(seen) = &mut self.seen else { return };
        // Each hop is under the MAC of the node that the hop before it names.
        if seen.heard.len() < HEARD_MAX {
            seen.heard.extend(hops.iter().rev().skip(1).map(|hop| hop.downstream));
        }
        if matches!(verdict, Verdict::Stalled { .. }) {
            return;
        }
        let Some(path) = self.under_way.remove(&serial) else { return };
        let lawful = hops.iter().zip(&path[1..]).take_while(|(hop, next)| hop.downstream == **next).count();
        let held = match *verdict {
            Verdict::Delivered { held } if lawful + 1 == path.len() => Some(Duration::from_secs_f64(held / 1e3)),
            _ => None,
        };
        let inner = hops[..lawful].iter().skip(1).map(|hop| hop.waited.into()).chain(held);
        let round_trips = hops.iter().zip(inner).map(|(hop, inner)| Duration::from(hop.took).saturating_sub(inner));
        seen.checks.push(Check { path, round_trips: round_trips.collect() });
    }

    /// Another layer has the mesh, or the charter has changed. So what becomes of them says nothing of the relays.
    pub fn abandon(&mut self) {
        self.under_way.clear();
    }
}
