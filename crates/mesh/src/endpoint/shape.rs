//! What the choice of a mode needs to know of the topology.

use scree_base::{NodeId, Topology};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Shape {
    pub relays: usize,
    /// A mesh without a loop has one path, from which nobody can lead the scheduled mode away.
    pub has_choice_of_paths: bool,
    pub is_chain: bool,
}

impl Shape {
    pub fn of(topology: &Topology) -> Shape {
        let relays = topology.linked_relays().count();
        if topology.links.len() >= relays + 2 {
            return Shape { relays, has_choice_of_paths: true, is_chain: false };
        }
        // Removals can leave relays that are linked only to each other.
        let neighbours = topology.neighbours();
        let hops = [NodeId::SENDER, NodeId::RECEIVER].map(|end| Topology::hops_from(end, &neighbours));
        let is_reached = |node: &NodeId| hops.iter().any(|hops| hops[node.index()].is_some());
        let mut nodes = topology.nodes().filter(is_reached);
        let links = topology.links.iter().filter(|(one, _)| is_reached(one)).count();
        let has_choice_of_paths = links >= topology.nodes().filter(is_reached).count();
        let is_in_row = |node: NodeId| neighbours[node.index()].len() <= 1 + usize::from(node.is_relay());
        Shape { relays, has_choice_of_paths, is_chain: !has_choice_of_paths && nodes.all(is_in_row) }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use scree_base::{Authority, Instant, SecretKey};

    use super::*;
    use crate::limits::WORKING_NODES_MAX;
    use crate::{MeshEndpoint, Settings};

    /// Paths from end to end, among so many numbers.
    fn topology(relays: u32, paths: &[&[u32]]) -> Topology {
        let links = paths.iter().flat_map(|path| {
            let relays = path.iter().copied().map(NodeId::relay);
            [NodeId::SENDER].into_iter().chain(relays).chain([NodeId::RECEIVER]).tuple_windows()
        });
        Topology { relays, links: links.collect() }
    }

    #[test]
    fn removed_relays_and_those_that_they_have_cut_off_change_no_shape() {
        for (paths, is_chain) in [(&[&[0, 1][..]][..], true), (&[&[0], &[1]], false)] {
            let mut topology = topology(9, paths);
            assert_eq!(Shape::of(&topology), Shape { relays: 2, has_choice_of_paths: !is_chain, is_chain });
            topology.links.push((NodeId::relay(4), NodeId::relay(5)));
            assert_eq!(Shape::of(&topology), Shape { relays: 4, has_choice_of_paths: !is_chain, is_chain });
        }
    }

    #[test]
    fn a_mesh_is_vast_only_while_it_has_so_many_relays() {
        let (key, numbers) = (SecretKey::from_seed([1; 32]), (0..2 * WORKING_NODES_MAX as u32).collect_vec());
        let charter = |relays: usize| {
            let topology = topology(numbers.len() as u32, &numbers[..relays].chunks(4).collect_vec());
            let authority = Authority::new(key.clone(), topology, |_| key.public()).unwrap();
            authority.charter(NodeId::SENDER).verify(&key.public().signing).unwrap()
        };
        let mut endpoint = MeshEndpoint::new(charter(600), key.clone(), Settings::default(), [0; 32]);
        assert!(!endpoint.is_confined());
        for (relays, is_vast) in [(1100, true), (600, false)] {
            endpoint.reload(Instant::START, charter(relays), key.clone());
            assert_eq!(endpoint.is_confined(), is_vast);
        }
    }
}
