//! The best ways from the origin to everywhere and from everywhere to the goal.
//!
//! In a vast mesh they serve several scouts in a row. Working them out for each took a quarter of the sender's time.

use std::time::Duration;

use itertools::Itertools;
use scree_base::{Instant, NodeId};

use super::graph::{Costs, Graph, Tree};

/// Good news can go unused for this long, which is less than it takes a scout to bring any.
const LIFE: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub struct Bearings {
    pub costs: Costs,
    pub outward: Tree,
    pub onward: Tree,
    /// The nodes that lie on any route, by the best such route without their own cost, cheapest first.
    pub ranking: Vec<(f32, NodeId)>,
    pub taken_at: Instant,
}

impl Bearings {
    pub fn take(now: Instant, graph: &Graph, [origin, goal]: [NodeId; 2], costs: Costs) -> Bearings {
        let (outward, onward) = (graph.tree(origin, &costs), graph.tree(goal, &costs));
        let open = graph.nodes().filter(|&node| node != origin && costs.nodes[node.index()].is_finite());
        let ranking = open
            .map(|node| (outward.distance(node) + onward.distance(node), node))
            .filter(|(through_ms, _)| through_ms.is_finite())
            .sorted_unstable_by_key(|&(through_ms, node)| (through_ms.to_bits(), node))
            .collect();
        Bearings { costs, outward, onward, ranking, taken_at: now }
    }

    /// In a smaller mesh scouts are fewer, and fresh bearings for each are worth their price.
    pub fn serve_again(&self, now: Instant, graph: &Graph) -> bool {
        graph.is_vast() && now - self.taken_at < LIFE
    }

    /// From the origin to the goal, over the link between `from` and `to`. It may have a loop.
    pub fn spine_over(&self, from: NodeId, to: NodeId) -> Vec<NodeId> {
        let mut spine: Vec<_> = self.outward.walk(from).collect();
        spine.reverse();
        spine.extend(self.onward.walk(to));
        spine
    }
}
