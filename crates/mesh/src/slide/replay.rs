//! Tells new packets from ones seen before.

use std::collections::{BTreeMap, VecDeque};

use scree_base::Incarnation;

use crate::limits::{INCARNATIONS_MAX, RETIRED_INCARNATIONS_MAX};
use crate::wire::{Header, VerifiedPacket};

/// Several seconds of packets at the highest rate, which is longer than any is of use.
const WINDOW_SERIALS: u64 = 16_384;

/// Forgetting costs only bandwidth: the far end drops what it already has.
#[derive(Debug, Default)]
pub struct Seen {
    /// The most recently heard first.
    incarnations: VecDeque<(Incarnation, SerialWindow)>,
    /// The highest serial of each incarnation that has lost its window. Nothing up to it counts as new again.
    retired: BTreeMap<Incarnation, u64>,
}

impl Seen {
    /// Cheap, and so asked before the signature is checked.
    pub fn is_new(&self, header: &Header) -> bool {
        self.retired.get(&header.incarnation).is_none_or(|&highest| header.serial > highest)
            && self.window(header.incarnation).is_none_or(|window| window.is_new(header.serial))
    }

    pub fn insert(&mut self, packet: &VerifiedPacket) {
        self.insert_header(packet);
    }

    /// Its signature must have held.
    pub(super) fn insert_header(&mut self, header: &Header) {
        let known = self.incarnations.iter().position(|(incarnation, _)| *incarnation == header.incarnation);
        let mut entry = known
            .and_then(|at| self.incarnations.remove(at))
            .unwrap_or_else(|| (header.incarnation, SerialWindow::new()));
        entry.1.insert(header.serial);
        self.incarnations.push_front(entry);
        if self.incarnations.len() > 2 * INCARNATIONS_MAX {
            self.retire_last();
        }
    }

    fn window(&self, incarnation: Incarnation) -> Option<&SerialWindow> {
        self.incarnations.iter().find(|(known, _)| *known == incarnation).map(|(_, window)| window)
    }

    fn retire_last(&mut self) {
        let Some((incarnation, window)) = self.incarnations.pop_back() else { return };
        if self.retired.len() == RETIRED_INCARNATIONS_MAX {
            // Incarnations are drawn at random, so the lowest is as good as any.
            self.retired.pop_first();
        }
        let highest = self.retired.entry(incarnation).or_default();
        *highest = window.highest.max(*highest);
    }
}

/// A ring of words. Each knows which 64 serials it stands for, so nothing has to be cleared as the window moves.
#[derive(Debug)]
struct SerialWindow {
    highest: u64,
    words: Vec<(u64, u64)>,
}

impl SerialWindow {
    fn new() -> SerialWindow {
        SerialWindow { highest: 0, words: vec![(0, 0); (WINDOW_SERIALS / 64 + 1) as usize] }
    }

    /// Bit `i` is set if serial `64 * number + i` was seen.
    fn word(&self, number: u64) -> u64 {
        let (stands_for, bits) = self.words[number as usize % self.words.len()];
        if stands_for == number { bits } else { 0 }
    }

    fn is_new(&self, serial: u64) -> bool {
        self.highest.saturating_sub(serial) < WINDOW_SERIALS && self.word(serial / 64) >> (serial % 64) & 1 == 0
    }

    fn insert(&mut self, serial: u64) {
        if self.is_new(serial) {
            let (number, slots) = (serial / 64, self.words.len());
            self.words[number as usize % slots] = (number, self.word(number) | 1 << (serial % 64));
            self.highest = self.highest.max(serial);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_a_plain_set(steps in prop::collection::vec(prop_oneof![-70i64..70, -20_000i64..20_000], 0..300)) {
            let (mut window, mut set, mut serial) = (SerialWindow::new(), BTreeSet::new(), 0u64);
            for step in steps {
                serial = serial.saturating_add_signed(step);
                let recent = set.last().is_none_or(|&highest| serial + WINDOW_SERIALS > highest);
                prop_assert_eq!(window.is_new(serial), recent && set.insert(serial));
                window.insert(serial);
            }
        }
    }
}
