//! Changes of membership, as far as the endpoints' routing is concerned.

use scree_base::{Authority, NodeId, SecretKey, Topology};

use super::Simulation;
use crate::MeshEndpoints;

impl Simulation<MeshEndpoints> {
    /// Tells both ends of these links, and of a new key of one relay. The relays are not told. The charters have another
    /// root, so nobody can be convicted afterwards.
    pub fn reload_ends(&mut self, topology: Topology, rekeyed: NodeId) {
        let [root, new_key] = [(); 2].map(|()| SecretKey::generate(&mut self.rng));
        let keys = |node: NodeId| if node == rekeyed { &new_key } else { &self.papers.keys[node.index()] }.public();
        let authority = Authority::new(root.clone(), topology, keys).expect("a checked topology");
        for end in [NodeId::SENDER, NodeId::RECEIVER] {
            let (now, key) = (self.clock(end), self.papers.keys[end.index()].clone());
            if let Some(mesh_endpoint) = self.ends.mesh_endpoint_mut(end) {
                mesh_endpoint.reload(
                    now,
                    authority.charter(end).verify(&root.public().signing).expect("it was just signed"),
                    key,
                );
            }
            self.wake_process(end);
        }
    }
}
