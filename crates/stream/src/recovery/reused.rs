//! What both anchors remember of the stream's rollbacks (`journal/named-rollbacks-and-holders.md`).

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::encode;
use scree_log::Span;

use crate::Digest;

/// Positions at which a reader may have had other messages, before an operator gave those up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reused {
    /// No rollback has touched an earlier position.
    pub first: u64,
    /// `u64::MAX` if nobody knew where the stream had ended.
    pub last: u64,
    pub latest: RollbackId,
    /// How many rollbacks there have been. It only says which of two records is the later.
    pub count: u8,
    /// An operator has said that no reader from before the latest one is left.
    pub allows_plain_clients: bool,
}

/// Random, since a count comes again when the disks that hold it are restored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RollbackId(pub u32);

impl Reused {
    /// Whether there has been a rollback since `known`.
    pub fn is_news_after(self, known: Option<Reused>) -> bool {
        known.is_none_or(|known| known.latest != self.latest)
    }

    /// The positions after which a reader resumes only with a mark.
    pub fn needing_marks(self) -> Option<Span> {
        (!self.allows_plain_clients && self.first <= self.last).then(|| Span::new(self.first, self.last))
    }

    /// Every history has had the same messages up to here.
    pub fn untouched_through(reused: Option<Reused>) -> u64 {
        reused.map_or(u64::MAX, |reused| reused.first.saturating_sub(1))
    }

    /// Adds the rollback `id`, which gives up `span`.
    pub fn after_rollback(known: Option<Reused>, span: Span, id: RollbackId) -> Reused {
        Reused {
            // A later rollback may go back to the abandoned side of an earlier one, so no leave moves this.
            first: known.map_or(span.first, |known| known.first.min(span.first)),
            last: known.and_then(Reused::needing_marks).map_or(span.last, |known| known.last.max(span.last)),
            latest: id,
            count: known.map_or(0, |known| known.count).saturating_add(1),
            allows_plain_clients: false,
        }
    }

    /// Takes in a record that is no later. A leave holds for the rollback that it was given after, wherever it is kept.
    pub fn including(self, other: Reused) -> Reused {
        let allows_plain_clients =
            self.allows_plain_clients || other.allows_plain_clients && other.latest == self.latest;
        Reused {
            first: self.first.min(other.first),
            last: other.needing_marks().map_or(self.last, |other| self.last.max(other.last)),
            latest: self.latest,
            count: self.count.max(other.count),
            allows_plain_clients,
        }
    }

    pub(crate) fn write_stored(reused: &Option<Reused>, writer: &mut impl Write) -> io::Result<()> {
        reused.map_or(Stored::None, Stored::Named).serialize(writer)
    }

    pub(crate) fn read_stored(reader: &mut impl Read) -> io::Result<Option<Reused>> {
        Ok(match Stored::deserialize_reader(reader)? {
            Stored::None => None,
            Stored::Named(reused) => Some(reused),
            Stored::Unnamed { first, last } => {
                // Each disk converts its own copy, and all must come to the same id.
                let id = Digest::of(&encode(&(first, last))).0.first_chunk().copied().expect("a digest is longer");
                Some(Reused {
                    first,
                    last: if last >= 1 << 63 { u64::MAX } else { last },
                    latest: RollbackId(u32::from_le_bytes(id)),
                    count: 1,
                    allows_plain_clients: last == 0,
                })
            }
        })
    }
}

/// In an anchor or a label.
#[derive(BorshSerialize, BorshDeserialize)]
enum Stored {
    None,
    /// Formats 4 and 5. Each rollback changed `last`, down from `u64::MAX` if there was none, and the leave made it 0.
    Unnamed {
        first: u64,
        last: u64,
    },
    Named(Reused),
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of_format_5(first: u64, last: u64) -> Reused {
        Reused::read_stored(&mut &encode(&Some((first, last)))[..]).unwrap().unwrap()
    }

    #[test]
    fn the_conversion_from_format_5_is_no_rollback_and_hides_none() {
        let known = Some(of_format_5(4, u64::MAX));
        assert!(!of_format_5(4, u64::MAX).is_news_after(known) && of_format_5(4, u64::MAX - 1).is_news_after(known));
        let marks = [9, u64::MAX - 1, 0].map(|last| of_format_5(4, last).needing_marks());
        assert_eq!(marks, [Some(Span::new(4, 9)), Some(Span::new(4, u64::MAX)), None]);
    }

    #[test]
    fn a_leave_outlasts_other_copies_of_its_rollback_and_ends_with_the_next() {
        let first = Reused::after_rollback(None, Span::new(4, 20), RollbackId(1));
        let allowed = Reused { allows_plain_clients: true, ..first };
        assert_eq!([first.including(allowed), allowed.including(first)], [allowed; 2]);
        let second = Reused::after_rollback(Some(allowed), Span::new(7, 9), RollbackId(2));
        assert_eq!(second.including(allowed).needing_marks(), Some(Span::new(4, 9)));
    }
}
