//! A node's view of its links, kept up to date from the board.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use scree_base::NodeId;
use scree_faults::{Lines, Link};

use crate::board::Board;
use crate::clock;

pub struct Links {
    node: NodeId,
    neighbours: Vec<NodeId>,
    board: Arc<Board>,
    lines: Lines,
    /// Only those that were ever used, which in a dense mesh are few.
    known: BTreeMap<NodeId, Known>,
}

struct Known {
    link: Link,
    /// As for [`Board::link`].
    rank: usize,
    /// Of the cell, when it was last read.
    version: u64,
    abroad: bool,
}

impl Links {
    pub fn new(node: NodeId, neighbours: Vec<NodeId>, board: Arc<Board>, lines: Lines) -> Links {
        Links { node, neighbours, board, lines, known: BTreeMap::new() }
    }

    pub fn is_neighbour(&self, peer: NodeId) -> bool {
        self.neighbours.binary_search(&peer).is_ok()
    }

    /// The direction that leads from `peer` to this node.
    pub fn incoming(&mut self, peer: NodeId) -> &mut Link {
        &mut self.current(peer).link
    }

    pub fn is_abroad(&mut self, peer: NodeId) -> bool {
        self.current(peer).abroad
    }

    /// No write to this node is due sooner after it was made.
    pub fn least_delay(&self) -> Duration {
        (0..self.neighbours.len()).map(|rank| self.board.link(rank).get().stamped_delay()).min().unwrap_or_default()
    }

    fn current(&mut self, peer: NodeId) -> &mut Known {
        let known = self.known.entry(peer).or_insert_with(|| Known {
            link: Link::new(peer, self.node, rand::random()).on(&self.lines),
            rank: self.neighbours.binary_search(&peer).expect("connections follow the charter"),
            version: 0,
            abroad: false,
        });
        if let Some(condition) = self.board.link(known.rank).news(&mut known.version) {
            // `impose` knows no present time, from which a queue would have to drain faster.
            known.link.reshape(clock::now(), condition.shape());
            condition.impose(&mut known.link);
            known.abroad = condition.peer_abroad;
        }
        known
    }
}
