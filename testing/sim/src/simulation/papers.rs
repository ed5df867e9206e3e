//! The keys of a simulated mesh, and what its root key signs.

use std::collections::BTreeMap;

use rand::Rng;
use scree_base::{Authority, Charter, NodeId, PublicKey, Seat, SecretKey, Topology, Verified};
use scree_faults::{ByNode, ENDS, Members};
use scree_group::{Holder, Roster};

use crate::sockets::address;

const JUST_SIGNED: &str = "the root has just signed it";

pub struct Papers {
    pub root: PublicKey,
    pub secret: SecretKey,
    pub keys: ByNode<SecretKey>,
    authority: Authority,
    /// Of the ends that are groups.
    rosters: BTreeMap<NodeId, Verified<Roster>>,
}

impl Papers {
    /// Further members take nothing from `rng`, so a seed gives the same load and links whatever their number.
    pub fn draw(topology: Topology, members: Members, rng: &mut (impl Rng + rand::CryptoRng)) -> Papers {
        let secret = SecretKey::generate(rng);
        let keys = ByNode::new(topology.node_count(), |node| match node.seat() {
            0 => SecretKey::generate(rng),
            _ => SecretKey::from_seed(blake3::hash(node.to_string().as_bytes()).into()),
        });
        let (root, public) = (secret.public().signing, |node: NodeId| keys[node.index()].public());
        let mut authority = Authority::new(secret.clone(), topology, public).expect("a checked topology");
        let mut rosters = BTreeMap::new();
        for end in ENDS.into_iter().filter(|_| !members.is_lone()) {
            let further = Vec::from_iter(members.of(end).skip(1).map(|it| Seat { keys: public(it), address: None }));
            authority = authority.with_group(end, &further, Vec::new()).expect("a checked number of members");
            let seats = members.of(end).map(|it| Holder { key: public(it).signing, address: address(it) }).collect();
            rosters.insert(end, secret.sign(Roster { end, serial: 1, seats }).verify(&root).expect(JUST_SIGNED));
        }
        Papers { root, secret, keys, authority, rosters }
    }

    pub fn charter(&self, node: NodeId) -> Verified<Charter> {
        self.authority.charter(node).verify(&self.root).expect(JUST_SIGNED)
    }

    pub fn roster(&self, node: NodeId) -> Option<Verified<Roster>> {
        self.rosters.get(&node.end()).cloned()
    }
}
