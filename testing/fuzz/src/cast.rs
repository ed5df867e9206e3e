//! The keys, charters and signed material that all inputs share, so that none pays for making them.

use bytes::Bytes;
use scree_base::{
    Authority, Certificate, Charter, Incarnation, NodeId, PublicKey, SecretKey, Signed, Topology, Verified,
};
use scree_mesh::Transmit;
use scree_mesh::limits::PACKET_WEIGHT_BYTES_MIN;
use scree_mesh::wire::{Course, ForwardingGraph, Header, Micros, NextHop, Packet, Proof, VerifiedPacket};

const ROOT_SEED: [u8; 32] = [255; 32];
/// Of every packet that is made here.
pub const PROOF: Proof = Proof([1; 16]);

/// One mesh, with every key in it.
pub struct Cast {
    pub root: PublicKey,
    keys: Vec<SecretKey>,
    charters: Vec<Verified<Charter>>,
}

impl Cast {
    pub fn new(relays: u32, links: Vec<(NodeId, NodeId)>) -> Cast {
        let (topology, root_key) = (Topology { relays, links }, SecretKey::from_seed(ROOT_SEED));
        let (root, nodes) = (root_key.public().signing, topology.nodes());
        let keys: Vec<_> = topology.nodes().map(|node| SecretKey::from_seed([node.index() as u8; 32])).collect();
        let authority = Authority::new(root_key, topology, |node| keys[node.index()].public()).expect("it is valid");
        let charters = nodes.map(|node| authority.charter(node).verify(&root).expect("it was just signed")).collect();
        Cast { root, keys, charters }
    }

    pub fn key(&self, node: NodeId) -> &SecretKey {
        &self.keys[node.index()]
    }

    pub fn charter(&self, node: NodeId) -> &Verified<Charter> {
        &self.charters[node.index()]
    }

    /// As it is once `rekeyed` has had its key replaced.
    #[cfg(test)]
    pub fn charter_with_key(&self, node: NodeId, rekeyed: NodeId, key: &SecretKey) -> Verified<Charter> {
        let topology = self.charter(NodeId::SENDER).topology.clone().expect("an endpoint's charter has it");
        let keys = |node| if node == rekeyed { key } else { self.key(node) }.public();
        let authority = Authority::new(SecretKey::from_seed(ROOT_SEED), topology, keys).expect("it is valid");
        authority.charter(node).verify(&self.root).expect("it was just signed")
    }

    pub fn certificate(&self, node: NodeId) -> &Signed<Certificate> {
        self.charter(node).certificate(node).expect("a charter lists its own node")
    }

    pub fn packet(
        &self,
        (origin, incarnation): (NodeId, Incarnation),
        serial: u64,
        course: Course,
        body: Bytes,
    ) -> Packet {
        let (body_hash, proof_hash) = (blake3::hash(&body).into(), PROOF.hash());
        // Only a long packet has payload, so that its front may go ahead.
        let payload_bytes = body.len().saturating_sub(PACKET_WEIGHT_BYTES_MIN) as u32;
        let header = Header { origin, incarnation, serial, course, body_hash, proof_hash, payload_bytes };
        VerifiedPacket::sign(self.key(origin), header, body).packet().clone()
    }
}

pub fn incarnation(number: u8) -> Incarnation {
    scree_base::decode(&[number; 16]).expect("any 16 bytes are an incarnation")
}

/// Each next hop lies a little higher than the one before it.
pub fn forwarding_graph(goal: NodeId, links: impl IntoIterator<Item = (NodeId, NodeId)>) -> Course {
    let next_hop =
        |(rank, (from, to)): (u32, _)| NextHop { from, to, allowance: Micros(4000), elevation: Micros(3000 * rank) };
    let (rtt, slack, margin) = (Micros(20_000), Micros(1000), Micros(200_000));
    Course::ForwardingGraph(ForwardingGraph {
        goal,
        rtt,
        slack,
        margin,
        is_bulk: false,
        next_hops: (0..).zip(links).map(next_hop).collect(),
    })
}

/// In an allocation of its own, as a connection delivers it.
pub fn on_the_wire(transmit: &Transmit) -> Bytes {
    [&transmit.head[..], &transmit.body].concat().into()
}
