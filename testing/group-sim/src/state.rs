//! What the members must agree on: a chain of hashes over all that they have applied.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct State {
    /// Of batches and notes.
    pub count: u64,
    pub position: u64,
    hash: u64,
}

impl State {
    pub(crate) fn after(self, messages: u32, body: &[u8]) -> State {
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one((self.hash, body));
        State { count: self.count + 1, position: self.position + u64::from(messages), hash }
    }
}
