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
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CaseId([u8; 12], u32);

pub struct CaseExchange {
    /// Names this start, since the disk may have gone back before it.
    life: u64,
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
    life: u64,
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
    life: u64,
    total: usize,
    /// How far the author has read the list of that life of the addressee.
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
    pub fn new(life: u64) -> CaseExchange {
        let (stored, known, unshared, peers) = Default::default();
        CaseExchange { life, stored, known, unshared, peers }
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
        let Update { life, total, read: (read_life, has_read), ids: (first, ids), cases } = update;
        let peer = self.peers.entry(from.0).or_default();
        if peer.life != life {
            *peer = Peer { life, ..Peer::default() };
        }
        (peer.total, peer.has_read) = (total, if read_life == self.life { has_read } else { 0 });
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
        let is_known = peer.life != 0 && peer.read == peer.total;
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
        let (read, ids, cases) = ((peer.life, peer.read), (peer.has_read, ids), cases.collect());
        // Until it answers, so that nothing is read for a member that is down.
        peer.total = usize::MAX;
        Update { life: self.life, total: self.stored.len(), read, ids, cases }
    }
}
