//! Who runs a node, as far as its files show it.

use std::fmt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Result;
use rustix::process::{Gid, Uid};
use rustix::thread::{set_thread_gid, set_thread_groups, set_thread_uid};
use scree_node::Config;

/// Where the shipped units look for a node's folder, and whom they run it as.
const UNITS_FOLDER: &str = "/etc/scree";
const UNITS_USER: &str = "scree";

pub struct NodeUser {
    uid: u32,
    gid: u32,
    clue: &'static str,
}

impl NodeUser {
    /// None if that may be root. Root may well have made a key for another user, so the folder counts too.
    pub fn of(path: &Path, config: &Config) -> Option<NodeUser> {
        let (key, folder) = (config.key.metadata().ok()?, path.with_file_name(".").canonicalize().ok()?);
        if key.uid() != 0 {
            return Some(NodeUser { uid: key.uid(), gid: key.gid(), clue: "owns its key" });
        }
        let owner = folder.metadata().ok()?;
        let is_units = folder.parent() == Some(Path::new(UNITS_FOLDER));
        let ((uid, gid), clue) = match owner.uid() {
            0 => (account(UNITS_USER).filter(|_| is_units)?, "runs its unit"),
            uid => ((uid, owner.gid()), "owns its folder"),
        };
        // Root can hand a key to a group.
        let gid = [key.gid(), gid].into_iter().find(|&gid| gid != 0).unwrap_or(uid);
        Some(NodeUser { uid, gid, clue })
    }

    pub fn become_in_this_thread(&self) -> Result<()> {
        // A user namespace may forbid it.
        set_thread_groups(&[]).ok();
        set_thread_gid(Gid::from_raw(self.gid))?;
        Ok(set_thread_uid(Uid::from_raw(self.uid))?)
    }
}

impl fmt::Display for NodeUser {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "user {}, who {}", self.uid, self.clue)
    }
}

/// Its uid and gid.
fn account(name: &str) -> Option<(u32, u32)> {
    let accounts = std::fs::read_to_string("/etc/passwd").ok()?;
    let mut fields = accounts.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'))?.split(':').skip(1);
    Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
}
