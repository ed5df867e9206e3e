//! What a receiver sends of its own accord, such as its list of evidence.

use scree_base::{Lane, NodeId};

use super::Simulation;
use crate::MeshEndpoints;

impl Simulation<MeshEndpoints> {
    pub fn send_note(&mut self, bytes: usize) {
        let receiver = self.ends.mesh_endpoint_mut(NodeId::RECEIVER).expect("a running receiver");
        receiver.send_if_idle(Lane::Bulk.into(), bytes::Bytes::from(vec![0; bytes]).into());
        self.ends.notes += 1;
        self.wake_process(NodeId::RECEIVER);
    }
}
