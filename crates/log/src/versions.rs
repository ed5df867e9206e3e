//! One file under several of its names, as in a backup that was updated without deleting, or restored over a folder.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;

use crate::Disk;
use crate::recovery::vouched_bytes;
use crate::segment::{Segment, salt_of_unsealed_name};

/// Keeps the latest version of each file. They agree wherever they overlap, so the others add nothing but what was
/// never vouched for, or what the log has since given up.
pub fn drop_earlier_versions(disk: &dyn Disk) -> io::Result<()> {
    let mut files = BTreeMap::<u64, Vec<String>>::new();
    for name in disk.list()? {
        let sealed = Segment::from_sealed_name(&name).map(|segment| segment.id.salt);
        if let Some(salt) = sealed.or(salt_of_unsealed_name(&name)) {
            files.entry(salt).or_default().push(name);
        }
    }
    for (salt, names) in files.into_iter().filter(|(_, names)| names.len() > 1) {
        let ranked = names.into_iter().map(|name| Ok((rank(disk, &name, salt)?, name)));
        let mut versions = ranked.collect::<io::Result<Vec<_>>>()?;
        versions.sort_unstable();
        versions.iter().skip(1).try_for_each(|(_, name)| disk.remove(name))?;
    }
    Ok(())
}

/// The lowest is the latest. A file grows, is sealed, and may then be cut, which leaves the bytes in its name as they are.
/// Being sealed is not enough, since a start on a backup seals a file that the original went on to write. Nor is the
/// name, since a copy may have broken off.
fn rank(disk: &dyn Disk, name: &str, salt: u64) -> io::Result<(Reverse<u64>, u64)> {
    Ok(match Segment::from_sealed_name(name) {
        Some(segment) => (Reverse(segment.bytes.min(disk.open(name)?.size()?)), segment.last),
        None => (Reverse(vouched_bytes(disk.open(name)?, salt)?), u64::MAX),
    })
}
