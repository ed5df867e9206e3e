//! Checks that the items of each lane of a session arrive in order, and that none is missing.

use std::cmp::Ordering;

use scree_base::PerLane;

use crate::wire::{Item, Kind};

#[derive(Default)]
pub struct Inbox {
    next: PerLane<u64>,
    probed: PerLane<u64>,
}

impl Inbox {
    /// Says whether the item is new, and fails on a gap.
    pub fn admit(&mut self, item: &Item) -> Result<bool, Broken> {
        let lane = item.kind.lane();
        match (item.number.cmp(&self.next[lane]), &item.kind) {
            (Ordering::Greater, Kind::Withdrawn) => self.next[lane] = item.number.saturating_add(1),
            (Ordering::Greater, _) => return Err(Broken),
            (Ordering::Less, _) => return Ok(false),
            (Ordering::Equal, Kind::Probe(_)) => self.probed[lane] = self.next[lane],
            (Ordering::Equal, _) => self.next[lane] += 1,
        }
        Ok(true)
    }

    /// How many items had arrived by the last probe. A count of all would change the status ahead of each receipt.
    pub fn probed(&self) -> PerLane<u64> {
        self.probed
    }
}

/// An item is missing, or is not what the far end sent. Only a new session helps.
#[derive(Debug, PartialEq, Eq)]
pub struct Broken;
