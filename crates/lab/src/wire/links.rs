//! A node's view of its links, kept up to date from the board.

use std::collections::BTreeMap;
use std::sync::Arc;

use scree_base::NodeId;
use scree_faults::Link;

use crate::board::Board;

pub struct Links {
    node: NodeId,
    neighbours: Vec<NodeId>,
    board: Arc<Board>,
    /// Only those that were ever used, which in a dense mesh are few.
    known: BTreeMap<NodeId, Known>,
}

struct Known {
    link: Link,
    rank: usize,
    version: u64,
}

impl Links {
    pub fn new(node: NodeId, neighbours: Vec<NodeId>, board: Arc<Board>) -> Links {
        Links { node, neighbours, board, known: BTreeMap::new() }
    }

    /// The direction that leads from `peer` to this node.
    pub fn from(&mut self, peer: NodeId) -> &mut Link {
        let known = self.known.entry(peer).or_insert_with(|| Known {
            link: Link::new(peer, self.node, rand::random()),
            rank: self.neighbours.binary_search(&peer).expect("connections follow the charter"),
            version: 0,
        });
        if let Some(condition) = self.board.link(known.rank).news(&mut known.version) {
            condition.impose(&mut known.link);
        }
        &mut known.link
    }
}
