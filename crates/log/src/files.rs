//! The segment files in one listing of a folder. A start makes do with one, since it can take seconds.

use std::collections::BTreeSet;
use std::io;

use crate::Disk;
use crate::segment::{DRAFT, PARITY, Segment, salt_of_unsealed_name};

pub struct Files {
    /// In order of their ids.
    pub(crate) sealed: Vec<Segment>,
    /// Open or set aside, each with its salt.
    pub(crate) unsealed: Vec<(String, u64)>,
    /// Copies that a crash has cut short. They may hold what has been pruned.
    pub(crate) strays: Vec<String>,
    /// Parity without a sealed segment.
    pub(crate) orphans: Vec<String>,
}

impl Files {
    pub fn list(disk: &dyn Disk) -> io::Result<Files> {
        let (mut sealed, mut unsealed) = (Vec::new(), Vec::new());
        let (mut strays, mut parity) = (Vec::new(), BTreeSet::new());
        for name in disk.list()? {
            match Segment::from_sealed_name(&name) {
                Some(segment) => sealed.push(segment),
                None if name.ends_with(PARITY) => _ = parity.insert(name),
                None if [DRAFT, ".open.new", ".aside.new", ".parity.new"].iter().any(|it| name.ends_with(it)) => {
                    strays.push(name);
                }
                None => unsealed.extend(salt_of_unsealed_name(&name).map(|salt| (name, salt))),
            }
        }
        sealed.sort_unstable_by_key(Segment::name_parts);
        unsealed.sort_unstable();
        sealed.iter_mut().for_each(|segment| segment.has_parity = parity.remove(&segment.parity_name()));
        Ok(Files { sealed, unsealed, strays, orphans: parity.into_iter().collect() })
    }

    pub(crate) fn has_parity(&self, segment: &Segment) -> bool {
        self.find(segment).is_some_and(|found| found.has_parity)
    }

    pub(crate) fn has(&self, segment: &Segment) -> bool {
        match segment.is_aside {
            true => self.unsealed.contains(&(segment.sealed_name(), segment.id.salt)),
            false => self.find(segment).is_some(),
        }
    }

    fn find(&self, segment: &Segment) -> Option<&Segment> {
        self.sealed.binary_search_by_key(&segment.name_parts(), Segment::name_parts).ok().map(|it| &self.sealed[it])
    }
}
