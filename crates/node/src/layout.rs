//! Where the files of a mesh lie: the root key at the top, and a folder for each node.

use std::path::{Path, PathBuf};

use scree_base::NodeId;
use scree_stream::Declaration;

pub const ROOT_SECRET: &str = "root.key";
pub const ROOT_PUBLIC: &str = "root.pub";
pub const ROSTER: &str = "roster.json";
/// The log that `scree publish` takes.
pub const MEMBERSHIP: &str = "membership";
pub const CONFIG: &str = "config.toml";
pub const KEY: &str = "node.key";
pub const CHARTER: &str = "charter";
/// In an endpoint's folder, if the operator has named the nodes.
pub const LABELS: &str = "labels.json";
pub const DATA: &str = "data";
const STREAM_PREFIX: &str = "stream-";

/// In an endpoint's folder.
pub fn declaration(stream: &str) -> String {
    format!("{stream}.stream")
}

/// A further stream has this folder inside `main`'s data folder, and inside its anchor. If the config puts the stream
/// elsewhere they stay empty, and still show that the site has had it.
pub fn stream_folder(of_main: &Path, stream: &str) -> PathBuf {
    of_main.join(format!("{STREAM_PREFIX}{stream}"))
}

/// The stream that a folder with this name belongs to.
pub fn stream_of(name: &str) -> Option<&str> {
    name.strip_prefix(STREAM_PREFIX).filter(|stream| Declaration::check_name(stream).is_ok())
}

pub fn config_path(dir: &Path, node: NodeId) -> PathBuf {
    dir.join(node.to_string()).join(CONFIG)
}

pub fn key_path(dir: &Path, node: NodeId) -> PathBuf {
    config_path(dir, node).with_file_name(KEY)
}

pub fn charter_path(dir: &Path, node: NodeId) -> PathBuf {
    config_path(dir, node).with_file_name(CHARTER)
}

/// Only the endpoints have data.
pub fn data_path(dir: &Path, node: NodeId) -> PathBuf {
    config_path(dir, node).with_file_name(DATA)
}

/// The public half, which checks charters, receipts and evidence.
pub fn root_key_path(dir: &Path) -> PathBuf {
    dir.join(ROOT_PUBLIC)
}
