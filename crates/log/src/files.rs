//! The segment files in one listing of a folder. A start makes do with one, since it can take seconds.

use std::io;

use crate::Disk;
use crate::segment::{Segment, salt_of_unsealed_name};

pub struct Files {
    /// In order of their ids.
    pub(crate) sealed: Vec<Segment>,
    /// Open or set aside, each with its salt.
    pub(crate) unsealed: Vec<(String, u64)>,
}

impl Files {
    pub fn list(disk: &dyn Disk) -> io::Result<Files> {
        let (mut sealed, mut unsealed) = (Vec::new(), Vec::new());
        for name in disk.list()? {
            match Segment::from_sealed_name(&name) {
                Some(segment) => sealed.push(segment),
                None => unsealed.extend(salt_of_unsealed_name(&name).map(|salt| (name, salt))),
            }
        }
        sealed.sort_unstable_by_key(Segment::name_parts);
        unsealed.sort_unstable();
        Ok(Files { sealed, unsealed })
    }

    pub(crate) fn has(&self, segment: &Segment) -> bool {
        match segment.is_aside {
            true => self.unsealed.contains(&(segment.sealed_name(), segment.id.salt)),
            false => self.sealed.binary_search_by_key(&segment.name_parts(), Segment::name_parts).is_ok(),
        }
    }
}
