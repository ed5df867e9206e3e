//! The intact entries that follow damage in a member's log. Their digests show which entries belong in the gap.

use std::collections::BTreeMap;

use scree_log::{Record, Tag};

use crate::entry::{Entry, Kind, Point};

#[derive(Default)]
pub struct Stranded {
    /// By their first position.
    pub(crate) batches: BTreeMap<u64, (Record, Tag)>,
    /// All other entries, by index.
    pub(crate) registered: BTreeMap<u64, Entry>,
}

impl Stranded {
    pub(crate) fn has_batches_after(&self, point: Point) -> bool {
        self.batches.range(point.position + 1..).next().is_some()
    }

    /// The entry that this log had after that point, if it had the point.
    pub(crate) fn entry_after(&self, point: Point) -> Option<Entry> {
        if let Some(stored) = self.registered.get(&(point.index + 1)) {
            return point.next(stored.kind, stored.body.clone()).filter(|next| next == stored);
        }
        let (record, tag) = self.batches.get(&(point.position + 1))?;
        batch_after(point, record.clone()).filter(|next| next.point.digest == *tag)
    }
}

pub fn batch_after(point: Point, Record { span, body }: Record) -> Option<Entry> {
    (span.first == point.position + 1).then_some(())?;
    point.next(Kind::Batch { count: (span.last - point.position).try_into().ok()? }, body)
}
