//! Where the groups began that have committed nothing. These types are a format: see `crates/stream/FORMATS.md`.
//!
//! A client that is told of no offset chooses an end of the stream, and may commit nothing for days. If it chose again
//! at its next start, it would skip what has come or gone meanwhile. So both ends are stored before it can choose, and
//! once they have moved, the group gets the one that it chose, or else a refusal.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use crc_fast::crc32_iscsi;

/// Of a receiver that is catching up.
pub const UNKNOWN_END: u64 = u64::MAX;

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
pub enum Choice {
    /// None has been seen.
    Open,
    /// With the lowest offset at which it was seen to begin.
    Made(End, u64),
    /// Consumers that cannot be told apart have chosen both ends.
    Doubtful,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum End {
    Earliest,
    Latest,
}

impl Starts {
    /// Where a group without a commit is to go on. `None` lets it choose between the `present` ends.
    pub fn offset(&self, group: &str, present: &Range<u64>) -> Result<Option<u64>, String> {
        let refusal = |why| format!("the group {group:?} has committed nothing, and {why}; see `scree offsets --help`");
        let Some(start) = self.kept.get(group) else {
            let why = "it may be one of the old ones whose starts have made way for others";
            return if self.is_shed(group) { Err(refusal(why)) } else { Ok(None) };
        };
        match start.offset() {
            Some(offset) => Ok(Some(offset)),
            None if start.is_choosing || start.may_choose_again(present) => Ok(None),
            // Both ends were the same, so it makes no difference which it chose.
            None if start.offered.is_empty() => Ok(Some(start.offered.start)),
            None => Err(refusal(&start.describe())),
        }
    }

    /// Whether the group could now choose without leaving a trace.
    pub fn needs_offer(&self, group: &str) -> bool {
        !self.contains(group) && !self.is_shed(group)
    }

    /// The latest end that a group may choose, if an earlier generation has had the choice.
    pub fn ceiling(&self, group: &str) -> Option<u64> {
        self.kept.get(group).filter(|it| !it.is_choosing).map(|it| it.offered.end)
    }

    pub fn offer(&mut self, group: &str, offered: Range<u64>) {
        self.kept.insert(group.to_owned(), Start { offered, choice: Choice::Open, is_choosing: true });
    }

    /// Says whether that was news.
    pub fn note_choice(&mut self, group: &str, seen: Choice) -> bool {
        let Some(start) = self.kept.get_mut(group) else { return false };
        let choice = match (start.choice, seen) {
            (Choice::Doubtful, _) => Choice::Doubtful,
            (Choice::Made(before, _), Choice::Made(end, _)) if before != end => Choice::Doubtful,
            (Choice::Made(_, before), Choice::Made(end, offset)) => Choice::Made(end, offset.min(before)),
            _ => seen,
        };
        std::mem::replace(&mut start.choice, choice) != choice
    }

    /// The reader of one of these groups has moved to `offset`. Says whether that is before where any of them began.
    pub fn note_seek(&mut self, groups: &[String], offset: u64) -> bool {
        let mut is_news = false;
        for group in groups {
            if let Some(Choice::Made(end, began)) = self.kept.get(group).map(|start| start.choice)
                && offset < began
            {
                let choice = if groups.len() == 1 { Choice::Made(end, offset) } else { Choice::Doubtful };
                is_news |= self.note_choice(group, choice);
            }
        }
        is_news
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
            format!("{group:?}: has committed nothing{fault}, and {}", start.describe())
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
            Choice::Made(_, offset) => Some(offset.min(self.offered.end)),
            Choice::Open | Choice::Doubtful => None,
        }
    }

    fn may_choose_again(&self, present: &Range<u64>) -> bool {
        self.choice == Choice::Open && self.offered == *present && present.end != UNKNOWN_END
    }

    fn describe(&self) -> String {
        let Range { start, end } = self.offered;
        match self.offset().or((start == end).then_some(start)) {
            Some(offset) => format!("began at offset {offset}"),
            None if end == UNKNOWN_END => format!("it is not known where it began, from offset {start} on"),
            None => format!("it is not known where it began, when the stream went from offset {start} to {end}"),
        }
    }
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
        starts.note_choice("g", Choice::Made(End::Latest, 70));
        starts.note_choice("g", Choice::Made(End::Latest, 90));
        assert_eq!(starts.offset("g", &present), Ok(Some(70)));
    }
}
