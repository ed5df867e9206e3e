//! What `/proc` tells of the processes that read this one's output pipe. Those of other users do not show.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io, iter};

use rustix::fs::Mode;

/// By a signal or a debugger.
pub fn is_stopped() -> bool {
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten().map(|entry| entry.path());
    processes
        .filter(|process| state_and_parent(process).is_some_and(|(state, _)| matches!(state, 'T' | 't')))
        .any(|process| reads_output(&process).unwrap_or(false))
}

/// A parent that does not show, such as `sudo`, may hide one.
pub fn may_be_ancestor() -> bool {
    let parent_of = |process: &PathBuf| state_and_parent(process).map(|(_, parent)| parent);
    let ancestors = iter::successors(parent_of(&"/proc/self".into()), parent_of);
    ancestors.enumerate().any(|(index, process)| reads_output(&process).unwrap_or(index == 0))
}

fn state_and_parent(process: &Path) -> Option<(char, PathBuf)> {
    let stat = fs::read_to_string(process.join("stat")).ok()?;
    let mut fields = stat.rsplit_once(") ")?.1.split(' ');
    Some((fields.next()?.parse().ok()?, Path::new("/proc").join(fields.next()?)))
}

fn reads_output(process: &Path) -> io::Result<bool> {
    let pipe = fs::read_link("/proc/self/fd/1")?;
    let descriptors = fs::read_dir(process.join("fd"))?.flatten();
    Ok(descriptors.filter(|descriptor| fs::read_link(descriptor.path()).is_ok_and(|it| it == pipe)).any(|descriptor| {
        descriptor.metadata().is_ok_and(|link| Mode::from_raw_mode(link.mode()).contains(Mode::RUSR))
    }))
}
