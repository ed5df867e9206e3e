//! Each acknowledgement also tells of the packets round its own. That makes up for acknowledgements that are lost, and
//! lets the origin tell a packet that was lost on the way there from one whose report was.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::outbox::Pieces;

/// Of the 64 serials that an acknowledgement covers, so many come before its own. They are about a round trip's.
const EARLIER: u64 = 48;
/// A packet that is overtaken by more than so many has long been sent again.
const REMEMBERED_MAX: usize = 4096;

/// A bit for each serial.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Arrivals {
    packets: u64,
    /// With these, all pieces that they name are there.
    blocks: u64,
}

/// The far end's: by serial, the pieces that the packet names and does not hold.
#[derive(Debug, Default)]
pub struct ArrivalLog(BTreeMap<u64, Pieces>);

impl Arrivals {
    /// For the acknowledgement of `serial`: each that has arrived, and whether its block has.
    pub fn iter(self, serial: u64) -> impl Iterator<Item = (u64, bool)> {
        let bits = (0..u64::from(u64::BITS)).filter(move |bit| self.packets >> bit & 1 == 1);
        bits.map(move |bit| (serial.saturating_sub(EARLIER) + bit, self.blocks >> bit & 1 == 1))
    }
}

impl ArrivalLog {
    pub fn insert(&mut self, serial: u64, named: Pieces) {
        if self.0.len() == REMEMBERED_MAX {
            self.0.pop_first();
        }
        self.0.insert(serial, named);
    }

    pub fn around(&self, serial: u64, has: impl Fn(&Pieces) -> bool) -> Arrivals {
        let first = serial.saturating_sub(EARLIER);
        let covered = self.0.range(first..first.saturating_add(u64::BITS.into()));
        covered.fold(Arrivals::default(), |Arrivals { packets, blocks }, (serial, named)| Arrivals {
            packets: packets | 1 << (serial - first),
            blocks: blocks | u64::from(has(named)) << (serial - first),
        })
    }
}
