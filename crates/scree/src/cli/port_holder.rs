//! Who listens on a port, as far as `/proc` shows this user.

use std::fs;
use std::path::{Path, PathBuf};

use scree_base::NodeId;
use scree_node::Config;

/// Whether every TCP listener on `port` is seen to belong to something else than that relay.
pub fn is_other_than(relay: NodeId, port: u16) -> bool {
    let sockets = listeners(port);
    let processes = || fs::read_dir("/proc").into_iter().flatten().flatten().map(|entry| entry.path());
    let is_others = |socket: &PathBuf| {
        let holders: Vec<_> = processes().filter(|process| holds(process, socket)).collect();
        !holders.is_empty() && !holders.iter().any(|process| may_run(process, relay))
    };
    !sockets.is_empty() && sockets.iter().all(is_others)
}

/// As the links in a process's `fd` name them.
fn listeners(port: u16) -> Vec<PathBuf> {
    let tables = ["/proc/net/tcp", "/proc/net/tcp6"].map(|path| fs::read_to_string(path).unwrap_or_default()).concat();
    let socket = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [_, local, _, "0A", _, _, _, _, _, inode, ..] if local.ends_with(&format!(":{port:04X}")) => {
            Some(format!("socket:[{inode}]").into())
        }
        _ => None,
    };
    tables.lines().filter_map(socket).collect()
}

fn holds(process: &Path, socket: &Path) -> bool {
    let mut files = fs::read_dir(process.join("fd")).into_iter().flatten().flatten();
    files.any(|file| fs::read_link(file.path()).is_ok_and(|target| target == socket))
}

fn may_run(process: &Path, relay: NodeId) -> bool {
    let Ok(command) = fs::read_to_string(process.join("cmdline")) else { return true };
    let words = || command.split(['\0', '=']);
    let config = words().skip_while(|&word| word != "--config").nth(1);
    let config = config.and_then(|path| Config::load(&process.join("cwd").join(path)).ok());
    words().any(|word| word == "relay") && config.is_none_or(|config| config.node == relay)
}
