//! An end that only answers keeps no paths ready. But the far end's packets show some that work just now.

use std::collections::VecDeque;

use scree_base::{Instant, NodeId};

use crate::limits::SHARDS_MAX;
use crate::link_tuning::DOWN_MEMORY;
use crate::wire::ForwardingGraph;

/// The relays of each, from this end on, and when it last brought a packet. The latest comes last.
#[derive(Debug, Default)]
pub struct WaysBack(VecDeque<(Vec<NodeId>, Instant)>);

impl WaysBack {
    /// Of a packet that `upstream` has brought. One that has left its plan shows no whole path.
    pub fn note(&mut self, now: Instant, far_end: NodeId, graph: &ForwardingGraph, upstream: NodeId) {
        let mut relays = Vec::from_iter(graph.plan(far_end).skip(1).map(|hop| hop.from));
        relays.reverse();
        if relays.first() == Some(&upstream) {
            self.0.retain(|(known, _)| *known != relays);
            self.0.push_back((relays, now));
            self.0.drain(..self.0.len().saturating_sub(SHARDS_MAX));
        }
    }

    pub fn take(&mut self, now: Instant) -> impl Iterator<Item = Vec<NodeId>> {
        self.0.drain(..).filter(move |&(_, at)| now - at < DOWN_MEMORY).map(|(relays, _)| relays)
    }
}
