//! The intact entries that follow damage in a member's log. Their digests show which logs they can follow.

use std::collections::BTreeMap;

use scree_log::{Record, Tag};

use crate::entry::{Entry, Kind, Point};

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

    /// The entry that this log had after that point, if it had the point.
    pub(crate) fn entry_after(&self, point: Point) -> Option<Entry> {
        let follows = |it: &&Entry| point.next(it.kind, it.body.clone()).as_ref() == Some(it);
        let registered = self.registered.iter().filter(|it| it.point.index == point.index + 1).find(follows);
        let mut batches = self.batches.range((point.position + 1, Tag::MIN)..=(point.position + 1, Tag::MAX));
        registered.cloned().or_else(|| {
            batches.find_map(|(&(_, tag), it)| batch_after(point, it.clone()).filter(|next| next.point.digest == tag))
        })
    }
}

pub fn batch_after(point: Point, Record { span, body }: Record) -> Option<Entry> {
    (span.first == point.position + 1).then_some(())?;
    point.next(Kind::Batch { count: (span.last - point.position).try_into().ok()? }, body)
}
