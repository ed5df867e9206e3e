//! Checks that the items of a session arrive in order, and that none is missing.

use std::cmp::Ordering;

use crate::checkpoint::Broken;
use crate::wire::{Item, Kind};

#[derive(Default)]
pub struct Inbox {
    next: u64,
    probed: u64,
}

impl Inbox {
    /// Says whether the item is new, and fails on a gap.
    pub fn admit(&mut self, item: &Item) -> Result<bool, Broken> {
        match (item.number.cmp(&self.next), &item.kind) {
            (Ordering::Greater, _) => return Err(Broken),
            (Ordering::Less, _) => return Ok(false),
            (Ordering::Equal, Kind::Probe) => self.probed = self.next,
            (Ordering::Equal, _) => self.next += 1,
        }
        Ok(true)
    }

    /// How many items had arrived by the last probe. A count of all would change the status ahead of each receipt.
    pub fn probed(&self) -> u64 {
        self.probed
    }
}
