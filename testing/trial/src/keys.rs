//! A mesh of nothing but the two ends. Throughout the trial an end is named for its role, whichever site plays that.

use std::net::SocketAddr;

use scree_base::{Authority, Charter, NodeId, PublicKey, Seat, SecretKey, Topology, Verified};
use scree_group::{Holder, Roster};
use scree_stream::{Role, Settings};

use crate::root::root_key;
use crate::switch;

const ENDS: [NodeId; 2] = [NodeId::SENDER, NodeId::RECEIVER];

#[derive(Clone)]
pub struct Keys {
    pub root: PublicKey,
    /// The site that sends.
    from: NodeId,
    /// Whose they are, in a group.
    seat: usize,
    /// By end, and then by seat.
    seeds: [Vec<u8>; 2],
    papers: [Vec<(Verified<Charter>, SecretKey)>; 2],
}

impl Keys {
    pub fn for_stream(settings: &Settings) -> Keys {
        Keys::from_seeds(switch::apply(settings).site_of(Role::Sender), [vec![1], vec![2]])
    }

    pub fn of(&self, end: NodeId) -> (&Verified<Charter>, SecretKey) {
        let (charter, key) = &self.papers[end.index()][self.seat];
        (charter, key.clone())
    }

    pub fn of_seat(&self, seat: usize) -> Keys {
        Keys { seat, ..self.clone() }
    }

    /// Gives that end a new key, and retires its old one.
    pub fn replace(&mut self, end: NodeId) {
        self.seeds[end.index()][0] += 2;
        *self = Keys::from_seeds(self.from, self.seeds.clone());
    }

    /// Gives each of these seats a new key. The end grows if it lacks them.
    pub fn seat_anew(&mut self, end: NodeId, seats: impl IntoIterator<Item = usize>) {
        for seat in seats {
            let (seed, seeds) = (self.serial() + 1, &mut self.seeds[end.index()]);
            seeds.resize(seeds.len().max(seat + 1), 0);
            seeds[seat] = seed;
        }
        *self = Keys::from_seeds(self.from, self.seeds.clone());
    }

    /// `None` for a lone end.
    pub fn roster(&self, end: NodeId) -> Option<Verified<Roster>> {
        let address = SocketAddr::from(([127, 0, 0, 1], 1));
        let papers = Some(&self.papers[end.index()]).filter(|papers| papers.len() > 1)?;
        let seats = papers.iter().map(|(_, key)| Holder { key: key.public().signing, address }).collect();
        root_key()
            .sign(Roster { end: site_of(end, self.from), serial: self.serial().into(), seats })
            .verify(&self.root)
            .ok()
    }

    /// Whether machines under these two sets of charters can open each other's packets.
    pub fn fit(&self, other: &Keys) -> bool {
        self.seeds == other.seeds
    }

    fn serial(&self) -> u8 {
        *self.seeds.iter().flatten().max().expect("each end has a key")
    }

    fn from_seeds(from: NodeId, seeds: [Vec<u8>; 2]) -> Keys {
        let root = root_key().public().signing;
        let keys = seeds.each_ref().map(|seeds| Vec::from_iter(seeds.iter().map(|&it| SecretKey::from_seed([it; 32]))));
        let topology = Topology { relays: 0, links: vec![(NodeId::SENDER, NodeId::RECEIVER)] };
        let mut authority = Authority::new(root_key(), topology, |site| keys[site_of(site, from).index()][0].public())
            .expect("it is valid");
        for (end, keys) in ENDS.into_iter().zip(&keys).filter(|(_, keys)| keys.len() > 1) {
            let further: Vec<Seat> = keys[1..].iter().map(|key| Seat { keys: key.public(), address: None }).collect();
            authority = authority.with_group(site_of(end, from), &further, Vec::new()).expect("it has 3 or 5 seats");
        }
        let charter = |node| authority.charter(node).verify(&root).expect("it was just signed");
        let of_end = |end: NodeId| {
            keys[end.index()].iter().zip(site_of(end, from).seats()).map(|(key, it)| (charter(it), key.clone()))
        };
        Keys { root, from, seat: 0, seeds, papers: ENDS.map(|end| of_end(end).collect()) }
    }
}

impl Default for Keys {
    fn default() -> Keys {
        Keys::for_stream(&Settings::default())
    }
}

/// It is its own inverse.
fn site_of(end: NodeId, from: NodeId) -> NodeId {
    Role::of(end, NodeId::SENDER).site(from)
}
