//! The one neighbour that gets a node's chunks in a pruned round.
//!
//! It is the neighbour that brought the first cumulative ACK after a silence. All nodes go by the same ACK, so their
//! successors form the tree on which it spread from the far end. They keep to that tree while ACKs come, since a new
//! successor would need every chunk that is under way. In a silence all neighbours get the oldest chunk, which is enough
//! for a new ACK.

use scree_base::{Instant, NodeId};

use super::tuning::SUCCESSOR_PATIENCE;

/// With the time of the latest cumulative ACK.
#[derive(Debug, Default)]
pub struct Successor(Option<(NodeId, Instant)>);

impl Successor {
    pub fn handle_cumulative_ack(&mut self, now: Instant, upstream: NodeId) {
        self.0 = Some((self.get(now).unwrap_or(upstream), now));
    }

    /// How many that neighbour gets beyond the cumulative ACK.
    pub fn chunks_max(&self, now: Instant, peer: NodeId) -> u64 {
        match self.0 {
            Some((successor, _)) if successor == peer => u64::MAX,
            _ => self.get(now).is_none().into(),
        }
    }

    fn get(&self, now: Instant) -> Option<NodeId> {
        self.0.filter(|&(_, heard_at)| now - heard_at < SUCCESSOR_PATIENCE).map(|(peer, _)| peer)
    }
}
