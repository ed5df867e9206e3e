//! Which intact records a simulated disk holds, and which ones the program has destroyed.

use super::SimDisk;
use crate::record::Scanner;
use crate::segment::{Segment, salt_of_unsealed_name};
use crate::{Disk, Offcut, Record};

impl SimDisk {
    /// Those that removals and truncations have taken since the last call. The first call begins the watch.
    pub fn take_destroyed(&self) -> Vec<Record> {
        self.state().destroyed.replace(Vec::new()).unwrap_or_default()
    }

    /// In the log, or set aside. What lies beyond the positions in a file's name does not count.
    pub fn holds(&self, record: &Record) -> bool {
        self.list().unwrap_or_default().iter().any(|name| self.records_in(name).contains(record))
    }

    /// Notes what `change` takes out of the file that `name` finds.
    pub(super) fn watching<T>(&self, name: impl FnOnce() -> Option<String>, change: impl FnOnce() -> T) -> T {
        let is_watched = self.state().destroyed.is_some();
        let Some(name) = is_watched.then(name).flatten() else { return change() };
        let (before, outcome, after) = (self.records_in(&name), change(), self.records_in(&name));
        self.state().destroyed.get_or_insert_default().extend(before.into_iter().filter(|it| !after.contains(it)));
        outcome
    }

    fn records_in(&self, name: &str) -> Vec<Record> {
        let named = Segment::from_sealed_name(name).or_else(|| Some(Offcut::from_name(name)?.segment));
        let salt = named.as_ref().map(|it| it.id.salt).or_else(|| salt_of_unsealed_name(name));
        let (Some(salt), Ok(file)) = (salt, self.open(name)) else { return Vec::new() };
        let (end, mut scanner) = (file.size().unwrap_or(0), Scanner::new(file, salt));
        let records = std::iter::from_fn(|| scanner.next(end).ok()?).map(|entry| entry.record);
        let is_named = |record: &Record| named.as_ref().is_none_or(|it| it.span().contains(record.span.last));
        records.filter(|record| !record.span.is_empty() && is_named(record)).collect()
    }
}
