//! Keeps the members' lists of exclusions the same.
//!
//! The list only grows, and its order is free. So it needs no consensus: each member tells the others which cases it has
//! stored, and sends them those that they lack. A case is shown only once a majority has it, so any later leader finds it.

use std::collections::{BTreeMap, HashSet};

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::PublicKey;
use scree_log::Archived;
use scree_mesh::Exclusion;

/// Of one update. The rest goes with the next.
const IDS_MAX: usize = 1 << 14;
const CASE_BYTES: usize = 1 << 20;

/// The offence, and when its term began, since two leaders may each have sentenced it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct CaseId([u8; 12], u32);

pub struct CaseExchange {
    /// Names this start, since the disk may have gone back before it.
    incarnation: u64,
    /// In the order in which they were stored.
    stored: Vec<(CaseId, Archived)>,
    known: HashSet<CaseId>,
    /// Stored here, and not yet seen on a majority.
    unshared: HashSet<CaseId>,
    /// By key.
    peers: BTreeMap<[u8; 32], Peer>,
}

#[derive(Default)]
struct Peer {
    incarnation: u64,
    has: HashSet<CaseId>,
    /// How far this member has read the peer's list, of how many, and how far the peer has read this member's.
    read: usize,
    total: usize,
    has_read: usize,
    /// The peer has the first so many of this member's.
    settled: usize,
}

/// Each says all that its addressee is not known to have, so any may be lost.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Update {
    incarnation: u64,
    total: usize,
    /// How far the author has read the list of that incarnation of the addressee.
    read: (u64, usize),
    /// A stretch of the author's list, from that index on.
    ids: (usize, Vec<CaseId>),
    /// As they are stored.
    cases: Vec<Vec<u8>>,
}

impl CaseId {
    pub fn of(exclusion: &Exclusion) -> CaseId {
        CaseId(*exclusion.offence_id.first_chunk().expect("it has 32"), exclusion.since_unix_s as u32)
    }
}

impl CaseExchange {
    pub fn new(incarnation: u64) -> CaseExchange {
        let (stored, known, unshared, peers) = Default::default();
        CaseExchange { incarnation, stored, known, unshared, peers }
    }

    pub fn has(&self, id: CaseId) -> bool {
        self.known.contains(&id)
    }

    pub fn unshared(&self) -> &HashSet<CaseId> {
        &self.unshared
    }

    pub fn handle_stored(&mut self, id: CaseId, place: Archived) {
        if self.known.insert(id) {
            self.stored.push((id, place));
            self.unshared.insert(id);
        }
    }

    /// Returns the cases in it, which may be here already.
    pub fn handle_update(&mut self, from: PublicKey, update: Update) -> Vec<Vec<u8>> {
        let Update { incarnation, total, read: (read_incarnation, has_read), ids: (first, ids), cases } = update;
        let peer = self.peers.entry(from.0).or_default();
        if peer.incarnation != incarnation {
            *peer = Peer { incarnation, ..Peer::default() };
        }
        (peer.total, peer.has_read) = (total, if read_incarnation == self.incarnation { has_read } else { 0 });
        if first <= peer.read {
            peer.read = peer.read.max(first + ids.len());
            peer.has.extend(ids);
        }
        cases
    }

    /// Notes what a majority has, where `keys` are those of the other members. Returns whether that is more than before.
    pub fn tally(&mut self, keys: &[PublicKey]) -> bool {
        self.peers.retain(|key, _| keys.contains(&PublicKey(*key)));
        let (before, needed) = (self.unshared.len(), (keys.len() / 2).max(1));
        self.unshared.retain(|id| self.peers.values().filter(|peer| peer.has.contains(id)).count() < needed);
        self.unshared.len() < before
    }

    /// Reads the disk for the cases that the peer lacks.
    pub fn update_for(&mut self, key: PublicKey) -> Update {
        let peer = self.peers.entry(key.0).or_default();
        peer.settled += self.stored[peer.settled..].iter().take_while(|(id, _)| peer.has.contains(id)).count();
        let is_known = peer.incarnation != 0 && peer.read == peer.total;
        let lacking =
            self.stored[peer.settled..].iter().take_while(|_| is_known).filter(|it| !peer.has.contains(&it.0));
        let mut bytes = 0;
        // One that cannot be read here may come from another member.
        let cases = lacking.filter_map(|(_, place)| place.read().ok()).take_while(|case| {
            let has_room = bytes < CASE_BYTES;
            bytes += case.len();
            has_room
        });
        let ids = self.stored.iter().skip(peer.has_read).take(IDS_MAX).map(|&(id, _)| id).collect();
        let (read, ids, cases) = ((peer.incarnation, peer.read), (peer.has_read, ids), cases.collect());
        // Until it answers, so that nothing is read for a member that is down.
        peer.total = usize::MAX;
        Update { incarnation: self.incarnation, total: self.stored.len(), read, ids, cases }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use scree_base::{decode, encode};
    use scree_log::{Archive, SimDisk};

    use super::*;

    /// Its cases are just their ids.
    struct Member {
        exchange: CaseExchange,
        archive: Archive,
    }

    impl Member {
        fn start(incarnation: u64, disk: impl Iterator<Item = CaseId>) -> Member {
            let archive = Archive::open(Arc::new(SimDisk::default()), "cases", |_, _| Ok(())).unwrap();
            let mut member = Member { exchange: CaseExchange::new(incarnation), archive };
            disk.for_each(|id| member.store(id));
            member
        }

        fn store(&mut self, id: CaseId) {
            self.exchange.handle_stored(id, self.archive.append(&[encode(&id)]).unwrap().remove(0));
        }

        fn shown(&self) -> HashSet<CaseId> {
            &self.exchange.known - &self.exchange.unshared
        }
    }

    fn tell(members: &mut [Member], from: usize, to: usize, is_lost: bool) {
        let key = |seat: usize| PublicKey([seat as u8; 32]);
        let update = members[from].exchange.update_for(key(to));
        if !is_lost {
            let keys: Vec<_> = (0..members.len()).filter(|&seat| seat != to).map(key).collect();
            for case in members[to].exchange.handle_update(key(from), update) {
                members[to].store(decode(&case).unwrap());
            }
            members[to].exchange.tally(&keys);
        }
    }

    #[test]
    fn a_case_is_shown_only_once_a_majority_has_stored_it_and_in_the_end_by_all() {
        for seed in 0..200 {
            let (mut rng, seats) = (StdRng::seed_from_u64(seed), 3 + 2 * (seed as usize % 2));
            let mut members: Vec<_> = (0..seats).map(|_| Member::start(rng.random(), [].into_iter())).collect();
            let mut ever_stored = vec![HashSet::new(); seats];
            for step in 0..300 {
                let from = rng.random_range(0..seats);
                match rng.random_range(0..20) {
                    0 => {
                        let stored = std::mem::take(&mut members[from].exchange.stored);
                        let backup = stored[..rng.random_range(0..=stored.len())].iter().map(|&(id, _)| id);
                        members[from] = Member::start(rng.random(), backup);
                    }
                    1..4 => members[from].store(CaseId([0; 12], step)),
                    _ => tell(&mut members, from, (from + rng.random_range(1..seats)) % seats, rng.random()),
                }
                ever_stored.iter_mut().zip(&members).for_each(|(ever, it)| ever.extend(it.exchange.known.clone()));
                let holders = |id| ever_stored.iter().filter(|ever| ever.contains(&id)).count();
                assert!(members.iter().flat_map(Member::shown).all(|id| holders(id) > seats / 2), "seed {seed}");
            }
            let all: HashSet<_> = members.iter().flat_map(|member| member.exchange.known.clone()).collect();
            for (_, from, offset) in itertools::iproduct!(0..5, 0..seats, 1..seats) {
                tell(&mut members, from, (from + offset) % seats, false);
            }
            assert!(!all.is_empty() && members.iter().all(|member| member.shown() == all), "seed {seed}");
        }
    }
}
