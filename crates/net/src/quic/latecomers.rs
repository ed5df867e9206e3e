//! Tells the pieces that one address has lost from those that were only late, or came twice.
//!
//! A check that overtakes a piece mends its group as if the piece were lost. The packet does not wait to find out. If the
//! piece comes after all, it is taken off the next losses.

/// A group stays until another takes its slot. Forgetting one loses no data: its late pieces count as lost.
const SLOTS: usize = 128;
/// Headers can be forged. Only a piece that has counted as lost is taken off, once, and only so many are saved up.
const REFUNDS_MAX: usize = 64;

/// Its number and its packet's bytes.
pub(super) type GroupId = (u16, u16);

pub(super) struct Latecomers {
    /// The latest that were made whole.
    groups: [GroupId; SLOTS],
    /// For each of them, a bit for each piece that has counted as lost and has not come since.
    missing: [u64; SLOTS],
    refunds: usize,
}

impl Default for Latecomers {
    fn default() -> Latecomers {
        Latecomers { groups: [(0, 0); SLOTS], missing: [0; SLOTS], refunds: 0 }
    }
}

impl Latecomers {
    pub fn note_piece(&mut self, group: GroupId, place: usize) {
        let slot = slot(group);
        if self.groups[slot] == group && self.missing[slot] & 1 << place != 0 {
            self.missing[slot] ^= 1 << place;
            self.refunds = REFUNDS_MAX.min(self.refunds + 1);
        }
    }

    /// For a group that was made whole without these pieces. Returns how many count as lost, or `None` for a repeat.
    pub fn note_whole(&mut self, group: GroupId, missing: u64) -> Option<usize> {
        let slot = slot(group);
        if std::mem::replace(&mut self.groups[slot], group) == group {
            return None;
        }
        self.missing[slot] = missing;
        let lost = missing.count_ones() as usize;
        let refunded = self.refunds.min(lost);
        self.refunds -= refunded;
        Some(lost - refunded)
    }
}

fn slot((number, _): GroupId) -> usize {
    usize::from(number) % SLOTS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forged_pieces_excuse_only_losses_that_have_counted_and_only_so_many() {
        let mut latecomers = Latecomers::default();
        let mut lost_after_forgeries = |numbers: std::ops::Range<u16>, missing| {
            numbers.clone().for_each(|number| _ = latecomers.note_whole((number, 1), missing));
            for number in (0..300).chain(0..300) {
                (0..64).for_each(|place| latecomers.note_piece((number, 1), place));
            }
            [1, 2].map(|later| latecomers.note_whole((numbers.end + later, 1), u64::MAX))
        };
        assert_eq!(lost_after_forgeries(0..3, 0b11), [Some(58), Some(64)]);
        assert_eq!(lost_after_forgeries(100..200, u64::MAX), [Some(0), Some(64)]);
    }
}
