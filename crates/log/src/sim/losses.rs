//! Which intact records a simulated disk holds, and which ones the program has destroyed.
//!
//! Read errors may pass, so they hide nothing here. What parity gives back counts as intact, so its removal can destroy too.

use super::SimDisk;
use crate::lock::lock;
use crate::record::Scanner;
use crate::segment::{PARITY, Segment, salt_of_unsealed_name};
use crate::{Disk, LooseFile, Offcut, Record, Ring, Spans};

impl SimDisk {
    /// Those that removals, renames and truncations have taken since the last call. The first call begins the watch.
    pub fn take_destroyed(&self) -> Vec<Record> {
        self.state().destroyed.replace(Vec::new()).unwrap_or_default()
    }

    /// In the log, or set aside. What lies beyond the positions in a file's name does not count.
    pub fn records(&self) -> impl Iterator<Item = Record> {
        self.list().unwrap_or_default().into_iter().flat_map(|name| self.records_in(&name))
    }

    /// Released ones too.
    pub fn records_in_ring(&self) -> Vec<Record> {
        self.scan(Ring::NAME, |bytes| bytes.first_chunk().copied().map(u64::from_le_bytes))
    }

    pub fn holds(&self, record: &Record) -> bool {
        self.records().any(|held| held == *record)
    }

    /// Notes what `change` takes out of the files that `names` finds.
    pub(super) fn watching<T>(&self, names: impl FnOnce() -> Vec<String>, change: impl FnOnce() -> T) -> T {
        let is_watched = self.state().destroyed.is_some();
        let Some(names) = is_watched.then(names) else { return change() };
        let has_parity_there = |name: &String| parity_of(name).is_some_and(|parity| names.contains(&parity));
        let mut owners =
            if names.iter().any(|it| it.ends_with(PARITY)) { self.list().unwrap_or_default() } else { Vec::new() };
        owners.retain(has_parity_there);
        let records = || names.iter().chain(&owners).flat_map(|name| self.records_in(name)).collect::<Vec<_>>();
        let (before, outcome, after) = (records(), change(), records());
        self.state().destroyed.get_or_insert_default().extend(before.into_iter().filter(|it| !after.contains(it)));
        outcome
    }

    fn records_in(&self, name: &str) -> Vec<Record> {
        let named = Segment::from_sealed_name(name).or_else(|| Some(Offcut::from_name(name)?.segment));
        let salt = named.as_ref().map(|it| it.id.salt).or_else(|| salt_of_unsealed_name(name));
        let is_named = |record: &Record| named.as_ref().is_none_or(|it| it.span().contains(record.span.last));
        let intact = Vec::from_iter(self.scan(name, |_| salt).into_iter().filter(is_named));
        let lacks =
            |it: &Segment| !Spans::from_iter(intact.iter().map(|record| record.span)).gaps_in(it.span()).is_empty();
        named.filter(lacks).and_then(|_| self.mend(name)).unwrap_or(intact)
    }

    /// What the file gives with the help of its parity.
    fn mend(&self, name: &str) -> Option<Vec<Record>> {
        let copy = SimDisk::default();
        for name in [name, &parity_of(name)?] {
            let content = self.state().find(name).ok()?;
            copy.create(name).and_then(|file| file.write_at(0, lock(&content).bytes())).ok()?;
        }
        Some(LooseFile::from_name(name)?.read(&copy).ok()?.intact)
    }

    fn scan(&self, name: &str, salt: impl FnOnce(&[u8]) -> Option<u64>) -> Vec<Record> {
        let Ok(content) = self.state().find(name) else { return Vec::new() };
        let Some(salt) = salt(lock(&content).bytes()) else { return Vec::new() };
        let file = SimDisk::default().create(name).expect("a new disk has no faults");
        file.write_at(0, lock(&content).bytes()).expect("a new disk has no faults");
        let (end, mut scanner) = (file.size().unwrap_or(0), Scanner::new(file, salt));
        let records = std::iter::from_fn(|| scanner.next(end).ok()?).map(|entry| entry.record);
        records.filter(|record| !record.span.is_empty()).collect()
    }
}

fn parity_of(name: &str) -> Option<String> {
    LooseFile::from_name(name)?.parity_name()
}
