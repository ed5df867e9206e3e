//! What an operator may choose.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How many messages may be accepted and not yet saved.
    pub window_messages: u64,
    /// The same in bytes. The sender keeps its window in memory as well as on disk, and the receiver may have to keep
    /// as much to put it in order.
    pub window_bytes: u64,
    /// The size of a log file, which is the unit of pruning.
    pub segment_bytes: u64,
    /// Prunes the oldest of the log beyond this much of saved messages. With neither limit, all is kept.
    pub keep_bytes: Option<u64>,
    /// Prunes what was saved longer ago, by the time that this end has run.
    pub keep_seconds: Option<u64>,
    /// At the receiver: the readers whose confirmation both ends wait for before they prune.
    /// They are named here and not in the data folder, so that the loss of a disk cannot release what they need.
    pub readers: Vec<String>,
    /// Lets this end prune without waiting for those readers.
    pub drop_unconfirmed: bool,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            window_messages: 200_000,
            window_bytes: 256 << 20,
            segment_bytes: 64 << 20,
            keep_bytes: None,
            keep_seconds: None,
            readers: Vec::new(),
            drop_unconfirmed: false,
        }
    }
}
