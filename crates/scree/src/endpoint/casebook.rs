//! The exclusions on disk, with their evidence. The adversary decides how fast they come, so old ones are let go.

use std::io;
use std::sync::Arc;

use itertools::Itertools;
use scree_base::{decode, encode};
use scree_log::{Archive, Archived, Disk};
use scree_mesh::{Evidence, Exclusion};

const VOLUMES: [&str; 2] = ["exclusions", "exclusions.other"];
/// Some 20 MB of evidence, and hours of the worst attack seen. A term that has ended stays until this many have
/// followed.
pub const VOLUME_CASES_MAX: usize = 16_384;

/// One value in an archive.
pub type Case = (Exclusion, Evidence);
pub type Entry = (Exclusion, Archived);

/// Two volumes, written in turn. When one is full it takes over the other's running terms, and the other starts afresh.
pub struct Casebook {
    current: Volume,
    former: Volume,
    volume_cases_max: usize,
}

struct Volume {
    archive: Archive,
    entries: Vec<Entry>,
}

impl Casebook {
    pub fn open(disk: Arc<dyn Disk>, volume_cases_max: usize) -> io::Result<Casebook> {
        let mut volumes = [Volume::open(disk.clone(), VOLUMES[1])?, Volume::open(disk, VOLUMES[0])?];
        volumes.sort_by_key(|volume| volume.entries.iter().map(|(exclusion, _)| exclusion.since_unix_s).max());
        let [former, current] = volumes;
        Ok(Casebook { current, former, volume_cases_max })
    }

    /// Oldest first. A crash while volumes are changed can leave a case in both.
    pub fn entries(&self) -> Vec<Entry> {
        let all = self.former.entries.iter().chain(&self.current.entries).cloned();
        let distinct = all.unique_by(|(exclusion, _)| (exclusion.offence_id, exclusion.since_unix_s));
        distinct.sorted_by_key(|(exclusion, _)| exclusion.since_unix_s).collect()
    }

    /// Returns once the cases are safe.
    pub fn add(&mut self, cases: &[Case], now_unix_s: u64) -> io::Result<()> {
        if self.current.entries.len() >= self.volume_cases_max {
            self.change_volumes(now_unix_s)?;
        }
        self.current.append(cases)
    }

    fn change_volumes(&mut self, now_unix_s: u64) -> io::Result<()> {
        let running = self.former.entries.iter().filter(|(exclusion, _)| exclusion.is_running(now_unix_s));
        self.current.append(&running.map(|(_, place)| read(place)).collect::<io::Result<Vec<_>>>()?)?;
        self.former.entries.clear();
        self.former.archive.clear()?;
        std::mem::swap(&mut self.current, &mut self.former);
        Ok(())
    }
}

pub fn read(place: &Archived) -> io::Result<Case> {
    decode(&place.read()?).map_err(io::Error::other)
}

impl Volume {
    fn open(disk: Arc<dyn Disk>, name: &str) -> io::Result<Volume> {
        let mut entries = Vec::new();
        let archive = Archive::open(disk, name, |value, place| {
            let (exclusion, _): Case = decode(value).map_err(io::Error::other)?;
            entries.push((exclusion, place));
            Ok(())
        })?;
        Ok(Volume { archive, entries })
    }

    fn append(&mut self, cases: &[Case]) -> io::Result<()> {
        let places = self.archive.append(&cases.iter().map(encode).collect_vec())?;
        self.entries.extend(cases.iter().map(|&(exclusion, _)| exclusion).zip(places));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use scree_base::{Certificate, Life, NodeId, SecretKey};
    use scree_log::Folder;
    use scree_mesh::account::{Ledger, Proof};

    use super::*;

    fn case(since_unix_s: u64, term_s: u64) -> Case {
        let (relay, key) = (NodeId::relay(0), SecretKey::from_seed([1; 32]));
        let record = Ledger::new(relay, Life::draw(&mut rand::rng())).record(key.public().signing);
        let accused = key.sign(Certificate { node: relay, keys: key.public() });
        let (until_unix_s, offence_id) = (since_unix_s + term_s, rand::random());
        let exclusion = Exclusion { relay, key: key.public().signing, since_unix_s, until_unix_s, offence_id };
        (exclusion, Evidence { accused, proof: Proof::Record(Box::new(key.sign(record))) })
    }

    #[test]
    fn old_cases_go_and_a_running_term_keeps_its_evidence_across_restarts() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Casebook::open(Arc::new(Folder::lock(dir.path()).unwrap()), 4).unwrap();
        open().add(&[case(0, 1000)], 0).unwrap();
        for now in 1..30 {
            open().add(&[case(now, 1)], now).unwrap();
            let kept = open().entries().iter().map(|(_, place)| read(place).unwrap().0.since_unix_s).collect_vec();
            let newest = (now.saturating_sub(4).max(1)..=now).collect_vec();
            assert!(kept[0] == 0 && kept.ends_with(&newest) && kept.len() <= 9, "{kept:?}");
        }
    }
}
