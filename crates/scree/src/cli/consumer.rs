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
        .any(|process| holds_output(&process, Mode::RUSR).unwrap_or(false))
}

/// One that does not show, such as `sudo`, counts if its child has the pipe.
pub fn may_be_ancestor() -> bool {
    let parent_of = |process: &PathBuf| state_and_parent(process).map(|(_, parent)| parent);
    let family: Vec<_> = iter::successors(Some("/proc/self".into()), parent_of).collect();
    family
        .windows(2)
        .any(|pair| holds_output(&pair[1], Mode::RUSR).or_else(|_| holds_output(&pair[0], Mode::WUSR)).unwrap_or(false))
}

fn state_and_parent(process: &Path) -> Option<(char, PathBuf)> {
    let stat = fs::read_to_string(process.join("stat")).ok()?;
    let mut fields = stat.rsplit_once(") ")?.1.split(' ');
    Some((fields.next()?.parse().ok()?, Path::new("/proc").join(fields.next()?)))
}

fn holds_output(process: &Path, mode: Mode) -> io::Result<bool> {
    let pipe = fs::read_link("/proc/self/fd/1")?;
    let descriptors = fs::read_dir(process.join("fd"))?.flatten();
    Ok(descriptors
        .filter(|descriptor| fs::read_link(descriptor.path()).is_ok_and(|it| it == pipe))
        .any(|descriptor| descriptor.metadata().is_ok_and(|link| Mode::from_raw_mode(link.mode()).contains(mode))))
}
