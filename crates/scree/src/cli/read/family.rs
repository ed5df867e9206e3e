//! All that the program of `--exec` has started, also what has left its process group, as `timeout` and `sudo` do.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::{
    Pid, Signal, WaitOptions, getpid, kill_process, kill_process_group, set_child_subreaper, waitpid,
};

/// The children that this process gets from now on, and their descendants.
pub struct Family {
    strangers: Vec<Pid>,
}

impl Family {
    /// An orphan then becomes this process's child, so none of them can slip away.
    pub fn found() -> io::Result<Family> {
        set_child_subreaper(Some(getpid()))?;
        Ok(Family { strangers: children_of(getpid()) })
    }

    /// Parents come first.
    pub fn members(&self) -> Vec<Pid> {
        let mut members = children_of(getpid());
        members.retain(|child| !self.strangers.contains(child));
        let mut index = 0;
        while let Some(&member) = members.get(index) {
            members.extend(children_of(member));
            index += 1;
        }
        members
    }

    /// Kills all that it may, and says whether none was left. Whoever `spared` is must be waited for by the caller.
    ///
    /// Parents and whole groups go first, or a script would take the death of one step for the cue to its next.
    pub fn sweep(&self, spared: Option<Pid>) -> bool {
        let members = Vec::from_iter(self.members().into_iter().filter(|&member| Some(member) != spared));
        for &member in &members {
            kill_process_group(member, Signal::KILL).ok();
            kill_process(member, Signal::KILL).ok();
        }
        for &member in &members {
            waitpid(Some(member), WaitOptions::NOHANG).ok();
        }
        members.is_empty()
    }

    /// Changes whenever one that is stopped now has run, as one does that a tracer stops at each system call.
    pub fn activity_of_stopped(&self) -> Vec<String> {
        let status = |member: Pid| fs::read(format!("/proc/{}/status", member.as_raw_pid())).unwrap_or_default();
        let switches =
            |status: Vec<u8>| String::from_utf8_lossy(&status).lines().filter(|it| it.contains("ctxt")).collect();
        self.members()
            .into_iter()
            .filter(|&member| matches!(state_of(member), Some('T' | 't')))
            .map(status)
            .map(switches)
            .collect()
    }
}

/// Whether it and all that it has started are stopped, by a signal or a debugger, or only wait for children that are.
pub fn is_stopped(process: Pid) -> bool {
    let children = children_of(process);
    let are_children_stopped = || children.iter().all(|&child| is_stopped(child));
    match state_of(process) {
        Some('T' | 't') => are_children_stopped(),
        Some('Z') => has_one_thread(process),
        _ => !children.is_empty() && waits_in(process, &["do_wait"]) && are_children_stopped(),
    }
}

/// Whether it can take no line from the pipe with that inode. A wrapper cannot, if the children that have that pipe for
/// their input are stopped. One that waits for a signal may have a timer, which matters only with a line in hand.
pub fn is_intake_stopped(process: Pid, pipe: u64) -> bool {
    let has_input = |it: &Pid| fs::metadata(format!("/proc/{}/fd/0", it.as_raw_pid())).is_ok_and(|it| it.ino() == pipe);
    let mut children = children_of(process);
    if children.iter().any(has_input) {
        children.retain(has_input);
    }
    matches!(state_of(process), Some('T' | 't'))
        || !children.is_empty()
            && waits_in(process, &["do_wait", "sigsuspend", "sigtimedwait"])
            && children.iter().all(|&child| is_intake_stopped(child, pipe))
}

/// Whether its only thread sleeps in one of those functions of the kernel.
fn waits_in(process: Pid, functions: &[&str]) -> bool {
    let function = fs::read_to_string(format!("/proc/{}/wchan", process.as_raw_pid())).unwrap_or_default();
    has_one_thread(process) && functions.iter().any(|it| function.contains(it))
}

/// Oldest first.
pub fn children_of(parent: Pid) -> Vec<Pid> {
    let parse = |word: &str| Pid::from_raw(word.parse().ok()?);
    let entries = |path: &str| fs::read_dir(path).into_iter().flatten().flatten();
    // Some small kernels are built without these lists.
    if !Path::new("/proc/thread-self/children").exists() {
        let all = entries("/proc").filter_map(|entry| parse(entry.file_name().to_str()?));
        return all.filter(|&process| parent_of(process) == Some(parent)).collect();
    }
    let threads = entries(&format!("/proc/{}/task", parent.as_raw_pid()));
    let lists: String = threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok()).collect();
    lists.split_whitespace().filter_map(parse).collect()
}

pub fn parent_of(process: Pid) -> Option<Pid> {
    Pid::from_raw(field_of(process, 1)?.parse().ok().filter(|&id| id > 0)?)
}

/// A group from another namespace has no id here.
pub fn group_of(process: Pid) -> Option<Pid> {
    Pid::from_raw(field_of(process, 2)?.parse().ok().filter(|&id| id > 0)?)
}

pub fn state_of(process: Pid) -> Option<char> {
    field_of(process, 0)?.chars().next()
}

/// Counted from the one after the name, which may have spaces.
fn field_of(process: Pid, index: usize) -> Option<String> {
    let stat = fs::read(format!("/proc/{}/stat", process.as_raw_pid())).ok()?;
    String::from_utf8_lossy(&stat).rsplit_once(") ")?.1.split(' ').nth(index).map(str::to_owned)
}

fn has_one_thread(process: Pid) -> bool {
    field_of(process, 17).is_some_and(|threads| threads == "1")
}
