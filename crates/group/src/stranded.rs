//! The intact entries that follow damage in a member's log. Their digests show which logs they can follow.

use std::collections::BTreeMap;

use scree_log::{Record, Tag};

use crate::entry::{Entry, Kind, Point};
use crate::terms::Terms;

#[derive(Default)]
pub struct Stranded {
    /// By their first position and their tag.
    pub(crate) batches: BTreeMap<(u64, Tag), Record>,
    /// All other entries.
    pub(crate) registered: Vec<Entry>,
}

impl Stranded {
    pub(crate) fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub(crate) fn add(&mut self, entry: Entry) {
        match entry.span() {
            Some(span) => {
                drop(self.batches.insert((span.first, entry.point.digest), Record { span, body: entry.body }))
            }
            None => self.registered.push(entry),
        }
    }

    /// The entry that this log had after that point, if it had the point and `terms` have not replaced the entry.
    pub(crate) fn entry_after(&self, point: Point, terms: &Terms) -> Option<Entry> {
        let follows = |it: &&Entry| point.next(it.kind, it.body.clone()).as_ref() == Some(it);
        let registered = self.registered.iter().filter(|it| it.point.index == point.index + 1).filter(follows);
        let batches = self.batches.range((point.position + 1, Tag::MIN)..=(point.position + 1, Tag::MAX));
        let batches = batches
            .filter_map(|(&(_, tag), it)| batch_after(point, it.clone()).filter(|next| next.point.digest == tag));
        registered.cloned().chain(batches).find(|entry| !terms.replace(entry.point))
    }
}

pub fn batch_after(point: Point, Record { span, body }: Record) -> Option<Entry> {
    (span.first == point.position + 1).then_some(())?;
    point.next(Kind::Batch { count: (span.last - point.position).try_into().ok()? }, body)
}
