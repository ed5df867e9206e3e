//! A table with an entry for each machine of a mesh.

use std::ops::{Index, IndexMut};

use scree_base::{NodeId, SEATS_MAX};

use crate::ENDS;

/// Beyond the first of each end.
pub(crate) const FURTHER_MEMBERS: usize = ENDS.len() * (SEATS_MAX as usize - 1);

/// Indexed by [`NodeId::index`], also for further members, whose indices lie far beyond the topology's.
#[derive(Clone, Debug)]
pub struct ByNode<T>(Vec<T>);

impl<T> ByNode<T> {
    /// `entry` is called for all further members that there could be, and then for the topology's `nodes` in order.
    pub fn new(nodes: usize, entry: impl FnMut(NodeId) -> T) -> ByNode<T> {
        let further = (1..SEATS_MAX).rev().flat_map(|seat| ENDS.into_iter().filter_map(move |end| end.member(seat)));
        ByNode(further.chain((0..nodes).map(NodeId::from_index)).map(entry).collect())
    }

    pub fn get(&self, node: NodeId) -> Option<&T> {
        self.0.get(place(node))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.0.iter()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.0.iter_mut()
    }
}

impl<T> Index<usize> for ByNode<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        &self.0[place(NodeId::from_index(index))]
    }
}

impl<T> IndexMut<usize> for ByNode<T> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut self.0[place(NodeId::from_index(index))]
    }
}

/// Numbers all machines without holes. The further members come first, so that it need not know the mesh's size.
pub(crate) fn place(node: NodeId) -> usize {
    FURTHER_MEMBERS + node.end().index() - ENDS.len() * usize::from(node.seat())
}

#[cfg(test)]
mod tests {
    use scree_base::Topology;

    use super::*;
    use crate::Members;

    #[test]
    fn each_machine_finds_its_own_entry() {
        let (topology, table) = (Topology { relays: 3, links: Vec::new() }, ByNode::new(5, |node| node));
        assert!(Members::FIVE.and_relays(&topology).all(|node| table[node.index()] == node));
        assert_eq!(table.get(NodeId::relay(3)), None);
    }
}
