//! One file under several of its names, as in a backup that was updated without deleting, or restored over a folder.

use std::collections::BTreeMap;
use std::io;

use crate::Disk;
use crate::segment::{Segment, salt_of_unsealed_name};

/// Keeps the latest version of each file. They agree wherever they overlap, and a file is first sealed and then only
/// ever cut shorter, so an earlier version adds nothing but what the log has since given up.
pub fn drop_earlier_versions(disk: &dyn Disk) -> io::Result<()> {
    let mut files = BTreeMap::<u64, Vec<(u64, String)>>::new();
    for name in disk.list()? {
        let sealed = Segment::from_sealed_name(&name).map(|segment| (segment.id.salt, segment.last));
        if let Some((salt, last)) = sealed.or(salt_of_unsealed_name(&name).map(|salt| (salt, u64::MAX))) {
            files.entry(salt).or_default().push((last, name));
        }
    }
    for mut versions in files.into_values() {
        versions.sort_unstable();
        versions.iter().skip(1).try_for_each(|(_, name)| disk.remove(name))?;
    }
    Ok(())
}
