//! What `/proc` tells of the processes that read this one's output pipe. Those of other users do not show.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::Mode;

/// By a signal or a debugger.
pub fn is_stopped() -> bool {
    let Ok(pipe) = fs::read_link("/proc/self/fd/1") else { return false };
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten().map(|entry| entry.path());
    processes.filter(|process| matches!(state_of(process), Some('T' | 't'))).any(|process| reads(&process, &pipe))
}

pub fn state_of(process: &Path) -> Option<char> {
    fs::read_to_string(process.join("stat")).ok()?.rsplit_once(") ")?.1.chars().next()
}

fn reads(process: &Path, pipe: &Path) -> bool {
    let descriptors = fs::read_dir(process.join("fd")).into_iter().flatten().flatten();
    descriptors
        .filter(|descriptor| fs::read_link(descriptor.path()).is_ok_and(|it| it == pipe))
        .any(|descriptor| descriptor.metadata().is_ok_and(|link| Mode::from_raw_mode(link.mode()).contains(Mode::RUSR)))
}
