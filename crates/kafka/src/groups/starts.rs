//! Where the groups began that have committed nothing. These types are a format: see `crates/stream/FORMATS.md`.
//!
//! A client that is told of no offset chooses an end of the stream, and may commit nothing for days. If it chose again
//! at its next start, it would skip what has come or gone meanwhile. So both ends are stored before it can choose, and
//! once they have moved, the group gets the offset at which it began, or else a refusal. That offset is known only from
//! a Fetch whose `client.id` names the group, since nothing else in a Fetch does.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use crc_fast::crc32_iscsi;

use super::choosers::End;

/// Of a receiver that is catching up.
pub const UNKNOWN_END: u64 = u64::MAX;
/// Java's default `client.id` is this, the group, a hyphen, and the consumer's number or instance.
const NAMING_PREFIX: &str = "consumer-";

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Starts {
    kept: BTreeMap<String, Start>,
    /// The CRC-32C of each name whose start has made way for others.
    shed: BTreeSet<u32>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Start {
    /// The stream's ends, before the group could choose. The later one may be [`UNKNOWN_END`].
    offered: Range<u64>,
    choice: Choice,
    /// The generation that may choose still lasts.
    is_choosing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Choice {
    /// None has been seen.
    Open,
    /// Only format 5 has these. It may have been a neighbour's, and so counts as doubtful.
    Inferred(End, u64),
    /// Its `client.id` is also that of another group's member.
    Doubtful,
    /// The lowest offset at which a member has begun to read.
    Fetched(u64),
}

impl Starts {
    /// Where a group without a commit is to go on. `None` lets it choose between the `present` ends.
    pub fn offset(&self, group: &str, present: &Range<u64>) -> Result<Option<u64>, String> {
        let refusal = |why| format!("the group {group:?} has committed nothing, and {why}; see `scree offsets --help`");
        let Some(start) = self.kept.get(group) else {
            let why = "it may be one of the old ones whose starts have made way for others";
            return if self.is_shed(group) { Err(refusal(why)) } else { Ok(None) };
        };
        let offset = match start.offset() {
            Some(offset) => offset,
            None if start.is_choosing || start.may_choose_again(present) => return Ok(None),
            // Both ends were the same, so it makes no difference which it chose.
            None if start.offered.is_empty() => start.offered.start,
            None => return Err(refusal(&start.describe(group))),
        };
        // Some clients would compare it with the stream's start, and go on there.
        if offset < present.start {
            Err(refusal(&format!("offset {offset}, where it began, is pruned")))
        } else {
            Ok(Some(offset))
        }
    }

    /// Whether the group could now choose without leaving a trace.
    pub fn needs_offer(&self, group: &str) -> bool {
        !self.has_begun(group)
    }

    /// Whether it has had a choice.
    pub fn has_begun(&self, group: &str) -> bool {
        self.contains(group) || self.is_shed(group)
    }

    /// The ends that a group without a known start was offered, and whether that was in an earlier generation.
    pub fn open_offer(&self, group: &str) -> Option<(Range<u64>, bool)> {
        self.kept.get(group).filter(|it| it.offset().is_none()).map(|it| (it.offered.clone(), !it.is_choosing))
    }

    pub fn offer(&mut self, group: &str, offered: Range<u64>) {
        self.kept.insert(group.to_owned(), Start { offered, choice: Choice::Open, is_choosing: true });
    }

    /// A member has begun to read at `offset`, or else somebody has who cannot be told from it.
    pub fn note_reader(&mut self, group: &str, offset: Option<u64>) {
        let Some(start) = self.kept.get_mut(group) else { return };
        start.choice = match (start.choice, offset) {
            (Choice::Open, Some(offset)) => Choice::Fetched(offset),
            (Choice::Fetched(before), Some(offset)) => Choice::Fetched(offset.min(before)),
            (Choice::Open | Choice::Fetched(_), None) => Choice::Doubtful,
            (doubt, _) => doubt,
        };
    }

    pub fn end_generation(&mut self, group: &str) {
        if let Some(start) = self.kept.get_mut(group) {
            start.is_choosing = false;
        }
    }

    /// Frees about `bytes`, if it can, by keeping only a trace of the oldest groups that are idle.
    pub fn shed(&mut self, mut bytes: usize, is_idle: impl Fn(&str) -> bool) {
        let idle = self.kept.iter().filter(|(group, _)| is_idle(group));
        for (_, group) in BTreeSet::from_iter(idle.map(|(group, start)| (start.offered.end, group.clone()))) {
            if bytes == 0 {
                break;
            }
            bytes = bytes.saturating_sub(group.len() + size_of::<Range<u64>>());
            self.kept.remove(&group);
            self.shed.insert(crc32_iscsi(group.as_bytes()));
        }
    }

    pub fn contains(&self, group: &str) -> bool {
        self.kept.contains_key(group)
    }

    pub fn is_empty(&self) -> bool {
        self.kept.is_empty() && self.shed.is_empty()
    }

    pub fn forget(&mut self, group: &str) {
        self.kept.remove(group);
    }

    pub fn forget_shed(&mut self) {
        self.shed.clear();
    }

    /// Lines for an operator.
    pub fn report(&self, present: &Range<u64>) -> impl Iterator<Item = String> {
        let kept = self.kept.iter().map(|(group, start)| {
            let fault = self.offset(group, present).map_or(", REFUSED", |_| "");
            format!("{group:?}: has committed nothing{fault}, and {}", start.describe(group))
        });
        let shed = self.shed.len();
        kept.chain((shed > 0).then(|| {
            format!("{shed} old groups that never committed are REFUSED, until --allow-new-groups forgets them.")
        }))
    }

    fn is_shed(&self, group: &str) -> bool {
        self.shed.contains(&crc32_iscsi(group.as_bytes()))
    }
}

impl Start {
    fn offset(&self) -> Option<u64> {
        match self.choice {
            Choice::Fetched(offset) => Some(offset.min(self.offered.end)),
            Choice::Open | Choice::Inferred(..) | Choice::Doubtful => None,
        }
    }

    fn may_choose_again(&self, present: &Range<u64>) -> bool {
        self.choice == Choice::Open && self.offered == *present && present.end != UNKNOWN_END
    }

    fn describe(&self, group: &str) -> String {
        let Range { start, end } = self.offered;
        let span = match self.offset().or((start == end).then_some(start)) {
            Some(offset) => return format!("began at offset {offset}"),
            None if end == UNKNOWN_END => format!("from offset {start} on"),
            None => format!("when the stream went from offset {start} to {end}"),
        };
        let id = format!("{NAMING_PREFIX}{group}-1");
        format!("it is not known where it began, {span} (a `client.id` of its own, such as {id:?}, avoids that)")
    }
}

/// Whether that `client.id` names any group.
pub fn is_naming(client: &str) -> bool {
    client.starts_with(NAMING_PREFIX)
}

pub fn names(client: &str, group: &str) -> bool {
    client.strip_prefix(NAMING_PREFIX).and_then(|rest| rest.strip_prefix(group)).is_some_and(|it| it.starts_with('-'))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_that_begins_during_a_catch_up_gets_the_end_that_it_was_told_or_none() {
        let (mut starts, present) = (Starts::default(), 0..UNKNOWN_END);
        starts.offer("g", present.clone());
        starts.end_generation("g");
        assert!(starts.offset("g", &present).is_err());
        starts.note_reader("g", Some(70));
        starts.note_reader("g", Some(90));
        assert_eq!(starts.offset("g", &present), Ok(Some(70)));
        assert!(starts.offset("g", &(71..90)).unwrap_err().contains("pruned"));
    }

    #[test]
    fn a_start_that_format_5_inferred_is_read_but_not_trusted() {
        let stored = (1u32, "g", 0u64..5, (1u8, 1u8, 5u64), false, 0u32);
        let starts: Starts = borsh::from_slice(&borsh::to_vec(&stored).unwrap()).unwrap();
        assert!(starts.offset("g", &(0..9)).unwrap_err().contains("from offset 0 to 5"));
    }
}
