//! Every exclusion ever made, on disk with its evidence.
//!
//! The adversary decides how fast they come. So they are kept in volumes, and all but the last two are *shelved*:
//! memory has only their running terms, and the rest is read when somebody asks.

use std::io;
use std::sync::Arc;

use itertools::Itertools;
use scree_base::{decode, encode};
use scree_log::{Archive, Archived, Disk};
use scree_mesh::account::TERM_S_MAX;
use scree_mesh::{Evidence, Exclusion};

/// Some 20 MB of evidence, and hours of the worst attack seen.
pub const VOLUME_CASES_MAX: usize = 16_384;
const VOLUMES_IN_MEMORY: usize = 2;

/// One value in an archive.
pub type Case = (Exclusion, Evidence);
pub type Entry = (Exclusion, Archived);

pub struct Casebook {
    /// Of the last volume.
    archive: Archive,
    index: Index,
    volume_cases_max: usize,
}

/// Where the cases lie. A copy stays true while more are added.
#[derive(Clone)]
pub struct Index {
    disk: Arc<dyn Disk>,
    shelved_volumes: usize,
    /// Shelved terms that were running when last looked at. A key serves one at a time.
    running: Vec<Entry>,
    /// The volumes after the shelved ones. Never empty.
    recent: Vec<Vec<Entry>>,
}

impl Casebook {
    pub fn open(disk: Arc<dyn Disk>, volume_cases_max: usize, now_unix_s: u64) -> io::Result<Casebook> {
        let last = last_volume(&disk.list_unsealed()?);
        let shelved_volumes = (last + 1).saturating_sub(VOLUMES_IN_MEMORY);
        let mut index = Index { disk, shelved_volumes, running: Vec::new(), recent: Vec::new() };
        for number in shelved_volumes..last {
            index.recent.push(open_volume(&index.disk, number)?.1);
        }
        let (archive, entries) = open_volume(&index.disk, last)?;
        index.recent.push(entries);
        index.find_running(now_unix_s)?;
        Ok(Casebook { archive, index, volume_cases_max })
    }

    pub fn index(&self) -> &Index {
        &self.index
    }

    /// Returns once the cases are safe.
    pub fn add(&mut self, cases: &[Case], now_unix_s: u64) -> io::Result<&[Entry]> {
        if self.index.last_volume().len() >= self.volume_cases_max {
            self.archive = open_volume(&self.index.disk, self.index.volumes())?.0;
            self.index.begin_volume(now_unix_s);
        }
        let places = self.archive.append(&cases.iter().map(encode).collect_vec())?;
        let volume = self.index.last_volume();
        volume.extend(cases.iter().map(|&(exclusion, _)| exclusion).zip(places));
        Ok(&volume[volume.len() - cases.len()..])
    }
}

impl Index {
    /// What memory holds, oldest first. Every running term is among it.
    pub fn at_hand(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        self.running.iter().chain(self.recent.iter().flatten())
    }

    pub fn volumes(&self) -> usize {
        self.shelved_volumes + self.recent.len()
    }

    /// Oldest first. It reads the disk for a volume that is shelved.
    pub fn volume(&self, number: usize) -> io::Result<Vec<Entry>> {
        match number.checked_sub(self.shelved_volumes) {
            Some(recent) => Ok(self.recent[recent].clone()),
            None => Ok(open_volume(&self.disk, number)?.1),
        }
    }

    /// It reads the shelved volumes, newest first, for a case that is not at hand.
    pub fn evidence(&self, id: &str) -> io::Result<Option<Evidence>> {
        let is_wanted = |(exclusion, _): &Entry| exclusion.id() == id;
        let shelved = (0..self.shelved_volumes).rev().map(|number| self.volume(number)).flatten_ok();
        let mut found = self.at_hand().cloned().map(Ok).chain(shelved).filter_ok(is_wanted);
        found.next().map(|entry| Ok(decode_case(&entry?.1.read()?)?.1)).transpose()
    }

    /// Goes back only as far as the longest term reaches.
    fn find_running(&mut self, now_unix_s: u64) -> io::Result<()> {
        let is_out_of_reach = |(oldest, _): &Entry| oldest.since_unix_s.saturating_add(TERM_S_MAX) <= now_unix_s;
        let mut oldest = self.recent[0].first().cloned();
        for number in (0..self.shelved_volumes).rev() {
            if oldest.as_ref().is_some_and(is_out_of_reach) {
                break;
            }
            let entries = self.volume(number)?;
            oldest = entries.first().cloned();
            self.running.splice(..0, entries.into_iter().filter(|(exclusion, _)| exclusion.is_running(now_unix_s)));
        }
        Ok(())
    }

    fn begin_volume(&mut self, now_unix_s: u64) {
        self.recent.push(Vec::new());
        if self.recent.len() > VOLUMES_IN_MEMORY {
            self.shelved_volumes += 1;
            self.running.extend(self.recent.remove(0));
            self.running.retain(|(exclusion, _)| exclusion.is_running(now_unix_s));
        }
    }

    fn last_volume(&mut self) -> &mut Vec<Entry> {
        self.recent.last_mut().expect("there is always a volume")
    }
}

/// The archives are named `exclusions`, `exclusions-1`, `exclusions-2`...
fn open_volume(disk: &Arc<dyn Disk>, number: usize) -> io::Result<(Archive, Vec<Entry>)> {
    let name = if number == 0 { "exclusions".to_owned() } else { format!("exclusions-{number}") };
    let mut entries = Vec::new();
    let archive = Archive::open(disk.clone(), &name, |value, place| {
        entries.push((decode_case(value)?.0, place));
        Ok(())
    })?;
    Ok((archive, entries))
}

fn last_volume(files: &[String]) -> usize {
    let number = |file: &String| file.strip_prefix("exclusions-")?.split_once('.')?.0.parse().ok();
    files.iter().filter_map(number).max().unwrap_or(0)
}

pub fn decode_case(value: &[u8]) -> io::Result<Case> {
    decode(value).map_err(io::Error::other)
}

#[cfg(test)]
pub(crate) mod tests {
    use scree_base::{Certificate, Incarnation, NodeId, SecretKey};
    use scree_log::Folder;
    use scree_mesh::account::{Ledger, Proof};

    use super::*;

    pub fn case(since_unix_s: u64, term_s: u64) -> Case {
        let (relay, key) = (NodeId::relay(0), SecretKey::from_seed([1; 32]));
        let record = Ledger::new(relay, Incarnation::draw(&mut rand::rng())).record(key.public().signing);
        let accused = key.sign(Certificate { node: relay, keys: key.public() });
        let (until_unix_s, offence_id) = (since_unix_s + term_s, rand::random());
        let exclusion = Exclusion { relay, key: key.public().signing, since_unix_s, until_unix_s, offence_id };
        (exclusion, Evidence { accused, proof: Proof::Record(Box::new(key.sign(record))) })
    }

    pub fn starts<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Vec<u64> {
        entries.into_iter().map(|(exclusion, _)| exclusion.since_unix_s).collect()
    }

    #[test]
    fn every_case_keeps_its_evidence_while_memory_holds_only_the_newest_and_the_running() {
        for restart_every in [1, 7, 100] {
            let dir = tempfile::tempdir().unwrap();
            let disk = Arc::new(Folder::lock(dir.path()).unwrap());
            let mut casebook = Casebook::open(disk.clone(), 4, 0).unwrap();
            casebook.add(&[case(0, 1000)], 0).unwrap();
            for now in 1..30 {
                casebook.add(&[case(now, 1)], now).unwrap();
                if now % restart_every == 0 {
                    casebook = Casebook::open(disk.clone(), 4, now).unwrap();
                }
                let (index, at_hand) = (casebook.index(), starts(casebook.index().at_hand()));
                assert!(at_hand[0] == 0 && at_hand.ends_with(&[now]) && at_hand.len() <= 9, "{at_hand:?}");
                let all = (0..index.volumes()).flat_map(|number| index.volume(number).unwrap()).collect_vec();
                assert_eq!(starts(&all), (0..=now).collect_vec());
                assert!(all.iter().all(|(exclusion, _)| index.evidence(&exclusion.id()).unwrap().is_some()));
            }
            assert!(casebook.index().evidence("unknown").unwrap().is_none());
        }
    }

    #[test]
    fn a_start_leaves_alone_the_volumes_whose_terms_must_have_ended() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Arc::new(Folder::lock(dir.path()).unwrap());
        let mut casebook = Casebook::open(disk.clone(), 1, 0).unwrap();
        (0..4).for_each(|now| _ = casebook.add(&[case(now, 1)], now).unwrap());
        for copy in ["exclusions.0", "exclusions.1"] {
            std::fs::write(dir.path().join(copy), [7; 100]).unwrap();
        }
        assert!(Casebook::open(disk.clone(), 1, 4).is_err());
        assert_eq!(starts(Casebook::open(disk, 1, TERM_S_MAX + 1).unwrap().index().at_hand()), [2, 3]);
    }
}
