//! One file under several of its names, as in a backup that was updated without deleting, or restored over a folder.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use crate::parity::files::{lacked_in, share_parity};
use crate::recovery::{Contents, contents};
use crate::segment::{Segment, split_version, with_version};
use crate::{Disk, Files, Spans};

/// Drops each version of a file that has nothing which cannot be read in a later one. Any others get names under which
/// the log can hold them side by side, since they agree wherever they overlap.
///
/// Gives the files that are left.
pub fn drop_earlier_versions(disk: &dyn Disk) -> io::Result<Files> {
    let files = Files::list(disk)?;
    let mut salts: Vec<u64> =
        files.sealed.iter().map(|it| it.id.salt).chain(files.unsealed.iter().map(|it| it.1)).collect();
    salts.sort_unstable();
    let repeated = salts.windows(2).filter(|pair| pair[0] == pair[1]);
    let mut names: BTreeMap<u64, Vec<String>> = repeated.map(|pair| (pair[0], Vec::new())).collect();
    if names.is_empty() {
        return Ok(files);
    }
    for (name, salt) in files.sealed.iter().map(|it| (it.sealed_name(), it.id.salt)).chain(files.unsealed) {
        names.entry(salt).and_modify(|alike| alike.push(name));
    }
    names.into_iter().try_for_each(|(salt, names)| sift(disk, salt, &names))?;
    Files::list(disk)
}

fn sift(disk: &dyn Disk, salt: u64, names: &[String]) -> io::Result<()> {
    let versions = names.iter().map(|name| Ok((read(disk, name, salt)?, name)));
    let mut versions = versions.collect::<io::Result<Vec<_>>>()?;
    // The latest first. A file grows, is sealed, and may then be cut. Being sealed is not enough, since a start on a
    // backup seals a file that the original went on to write.
    versions.sort_by_key(|(Contents { intact, .. }, name)| {
        let last = Segment::from_sealed_name(name).map_or(u64::MAX, |segment| segment.last);
        (Reverse(intact.positions()), last, *name)
    });
    let mut taken: BTreeSet<u32> = names.iter().map(|name| split_version(name).0).collect();
    let (mut held, mut kept) = (Spans::default(), BTreeSet::new());
    for (Contents { claimed, intact }, name) in versions {
        if !kept.is_empty() && claimed.is_some_and(|claimed| held.gaps_in(claimed).is_empty()) {
            disk.remove(name)?;
            continue;
        }
        // It may have been copied in a moment ago.
        disk.open_to_read(name)?.sync()?;
        intact.iter().for_each(|span| held.insert(span));
        let (version, plain) = split_version(name);
        if !kept.insert(version) {
            let free = (1..).find(|&version| taken.insert(version)).expect("a folder has fewer files");
            let renamed = with_version(free, plain);
            if let Some((old, new)) = Segment::from_sealed_name(name).zip(Segment::from_sealed_name(&renamed)) {
                share_parity(disk, &old, &new)?;
            }
            disk.rename(name, &renamed)?;
        }
        disk.sync()?;
    }
    Ok(())
}

fn read(disk: &dyn Disk, name: &str, salt: u64) -> io::Result<Contents> {
    let Some(segment) = Segment::from_sealed_name(name) else { return contents(disk.open_to_read(name)?, salt) };
    let intact = lacked_in(disk.open_uncached(name)?, &segment)?.gaps_in(segment.span());
    Ok(Contents { claimed: Some(segment.span()), intact })
}
