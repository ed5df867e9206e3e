//! A mesh of nothing but the two ends.

use scree_base::{Authority, Charter, NodeId, PublicKey, SecretKey, Topology, Verified};

#[derive(Clone)]
pub struct Keys {
    pub root: PublicKey,
    seeds: [u8; 2],
    charters: [Verified<Charter>; 2],
    keys: [SecretKey; 2],
}

impl Keys {
    pub fn of(&self, end: NodeId) -> (&Verified<Charter>, SecretKey) {
        (&self.charters[end.index()], self.keys[end.index()].clone())
    }

    /// Gives that end a new key, and retires its old one.
    pub fn replace(&mut self, end: NodeId) {
        self.seeds[end.index()] += 2;
        *self = Keys::from_seeds(self.seeds);
    }

    /// Whether machines under these two sets of charters can open each other's packets.
    pub fn fit(&self, other: &Keys) -> bool {
        self.seeds == other.seeds
    }

    fn from_seeds(seeds: [u8; 2]) -> Keys {
        let (root_key, keys) = (SecretKey::from_seed([0; 32]), seeds.map(|seed| SecretKey::from_seed([seed; 32])));
        let root = root_key.public().signing;
        let topology = Topology { relays: 0, links: vec![(NodeId::SENDER, NodeId::RECEIVER)] };
        let authority = Authority::new(root_key, topology, |end| keys[end.index()].public()).expect("it is valid");
        let charter = |end| authority.charter(end).verify(&root).expect("it was just signed");
        Keys { root, seeds, charters: [NodeId::SENDER, NodeId::RECEIVER].map(charter), keys }
    }
}

impl Default for Keys {
    fn default() -> Keys {
        Keys::from_seeds([1, 2])
    }
}
