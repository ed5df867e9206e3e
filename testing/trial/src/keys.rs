//! A mesh of nothing but the two ends.

use scree_base::{Authority, Charter, NodeId, PublicKey, SecretKey, Topology, Verified};

pub struct Keys {
    pub root: PublicKey,
    charters: [Verified<Charter>; 2],
    keys: [SecretKey; 2],
}

impl Keys {
    pub fn of(&self, end: NodeId) -> (&Verified<Charter>, SecretKey) {
        (&self.charters[end.index()], self.keys[end.index()].clone())
    }
}

impl Default for Keys {
    fn default() -> Keys {
        let (root_key, keys) = (SecretKey::from_seed([0; 32]), [[1; 32], [2; 32]].map(SecretKey::from_seed));
        let root = root_key.public().signing;
        let topology = Topology { relays: 0, links: vec![(NodeId::SENDER, NodeId::RECEIVER)] };
        let authority = Authority::new(root_key, topology, |end| keys[end.index()].public()).expect("it is valid");
        let charter = |end| authority.charter(end).verify(&root).expect("it was just signed");
        Keys { root, charters: [NodeId::SENDER, NodeId::RECEIVER].map(charter), keys }
    }
}
