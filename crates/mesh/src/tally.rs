//! A multiset of packets in 24 bytes.

use std::iter::Sum;
use std::ops::{Add, AddAssign};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ids::PacketId;

/// How many packets, and which: the digest is the sum of their ids, so order does not matter and tallies add up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tally {
    pub count: u64,
    pub digest: u128,
}

impl Tally {
    pub const EMPTY: Tally = Tally { count: 0, digest: 0 };

    /// Whether `part` could be some or all of these packets.
    pub fn covers(self, part: Tally) -> bool {
        self.count > part.count || self == part
    }

    /// What has been added since `earlier`, if this counts more.
    pub fn since(self, earlier: Tally) -> Option<Tally> {
        let count = self.count.checked_sub(earlier.count).filter(|&count| count > 0)?;
        Some(Tally { count, digest: self.digest.wrapping_sub(earlier.digest) })
    }
}

impl From<PacketId> for Tally {
    fn from(packet: PacketId) -> Tally {
        Tally { count: 1, digest: packet.0 }
    }
}

/// The count saturates, since the numbers may be a liar's.
impl Add for Tally {
    type Output = Tally;

    fn add(self, other: Tally) -> Tally {
        Tally { count: self.count.saturating_add(other.count), digest: self.digest.wrapping_add(other.digest) }
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Tally) {
        *self = *self + other;
    }
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Tally>>(tallies: I) -> Tally {
        tallies.fold(Tally::EMPTY, Add::add)
    }
}
