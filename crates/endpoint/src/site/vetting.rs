//! A member that starts takes no part in its group while it trusts a key of the other end that its peers have withdrawn.
//!
//! It may have been restored or deployed afresh, and hostile relays may keep the membership log from it. Any majority
//! that could elect it has a member that knows better.
//!
//! Nor does it wait for its neighbours' word if its group has had theirs, since it may be elected at any moment.
//!
//! One that runs on copies may have peers that were retired since, so it takes no part until its own wait is over.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::{Charter, PublicKey};

/// The keys of the other end that count under a charter.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Trust {
    serial: u64,
    keys: Vec<PublicKey>,
}

/// By the peers' keys.
#[derive(Default)]
pub struct Vetting {
    /// For good, so that a change that reaches the members one by one upsets no running group.
    heeded: BTreeSet<[u8; 32]>,
    /// With the serial that it has.
    ahead: BTreeMap<[u8; 32], u64>,
    /// It has had its neighbours' word, or has waited long enough.
    pub is_informed: bool,
    /// It runs on copies of its folders. The member that vouches may then be one that was retired since, so that word
    /// only ends its wait for silent neighbours.
    pub is_restored: bool,
    /// The peers that say that they have had their neighbours' word.
    informants: BTreeSet<[u8; 32]>,
    /// A leader has had that word, which has then admitted the other end.
    pub is_group_informed: bool,
    /// The other end has admitted a leader of this group, by the word of a process that still runs or that has told one.
    pub is_group_admitted: bool,
}

impl Trust {
    pub fn of(charter: &Charter) -> Trust {
        let certificates = charter.node.far_end().into_iter().flat_map(|end| charter.accepted_of_end(end));
        let keys = certificates.map(|it| it.unverified().keys.signing).collect();
        Trust { serial: charter.edition.serial, keys }
    }

    /// Whether it has a key that `other` knows to be withdrawn.
    pub fn is_behind(&self, other: &Trust) -> bool {
        self.serial < other.serial && !self.keys.iter().all(|key| other.keys.contains(key))
    }
}

impl Vetting {
    pub fn handle_trust(&mut self, peer: PublicKey, its: &Trust, own: &Trust) {
        if self.heeded.contains(&peer.0) || !own.is_behind(its) {
            self.heeded.insert(peer.0);
            self.ahead.remove(&peer.0);
        } else {
            self.ahead.insert(peer.0, its.serial);
        }
    }

    /// While this member leads.
    pub fn handle_lead(&mut self) {
        self.is_group_informed |= self.is_informed;
    }

    /// One of so many `peers` has had its own neighbours' word, which a retired machine can say too. More than half of
    /// them cannot have been retired from a group that went on, so they stand for a leader that cannot be elected yet.
    pub fn handle_informant(&mut self, peer: PublicKey, peers: usize) {
        self.informants.insert(peer.0);
        self.is_group_informed |= self.stays_out() && self.informants.len() > peers / 2;
    }

    /// Whether that peer's frames may reach the member.
    pub fn heeds(&self, peer: &PublicKey) -> bool {
        self.heeded.contains(&peer.0) && !self.stays_out()
    }

    pub fn stays_out(&self) -> bool {
        self.is_restored && !self.is_informed
    }

    /// The charter that the member waits for, if it has only `serial`.
    pub fn awaited_serial(&self, serial: u64) -> Option<u64> {
        self.ahead.values().copied().max().filter(|&awaited| awaited > serial)
    }
}
