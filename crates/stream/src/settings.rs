//! What an operator may choose.

use scree_base::{NodeId, Verified};
use serde::{Deserialize, Serialize};

use crate::declaration::{admits, sending_site};
use crate::limits::REPLAY_BYTES_MAX;
use crate::{Declaration, Role, StreamId};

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
    // Both limits are off by default, since deleting cannot be undone. They gain a log of bounded size, which otherwise
    // grows by 3.5 TB a day at the full rate. Set one at each end for any stream that could fill its disk. Their effect
    // on speed was not measured. See journal/losses.md and journal/bugs/w3-clock-step.md.
    /// Prunes the oldest of the log beyond this much of saved messages. With neither limit, all is kept.
    pub keep_bytes: Option<u64>,
    /// Prunes what was saved longer ago, by the time that this end has run.
    pub keep_seconds: Option<u64>,
    // Empty by default, since a reader that stops then fills both disks. A name gains that nothing is pruned before
    // that reader has confirmed it, which was not measured. Name each reader that must miss nothing, once a limit above
    // is set. See "Confirming" in journal/losses.md.
    /// At the receiver: the readers whose confirmation both ends wait for before they prune.
    /// They are named here and not in the data folder, so that the loss of a disk cannot release what they need.
    pub readers: Vec<String>,
    /// The status warns once a named reader has left a message unconfirmed for this long.
    pub reader_lag_seconds: u64,
    // It gains a stream that goes on when a stopped reader would fill the disk, which was not measured. It is off
    // because that reader then loses messages for good. Turn it on only where new messages matter more than those. No
    // journal entry is about it; "Confirming" in journal/losses.md is about the readers.
    /// Lets this end prune without waiting for those readers.
    pub drop_unconfirmed: bool,
    // It gains gRPC producers that resume from their name's counts, without a bookmark. It is off because two programs
    // under one name can then take each other's messages for their own. Turn it on where each name has one program,
    // which has no bookmarks yet. Nothing was measured. See journal/bugs/plain-counts-pass-for-the-callers-own.md.
    /// At the sender: tells a call without a bookmark how far its name has got. Earlier versions refuse the word.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub allow_plain_counts: bool,
    /// Of the stream, unless that is `main`.
    #[serde(skip)]
    pub declaration: Option<Verified<Declaration>>,
    /// Keeps 3% of parity beside each closed log file, from which this end mends rot by itself. It is needless on a file
    /// system that does so. Earlier versions refuse the word, so it is not written into configs.
    #[serde(skip_serializing_if = "bool::clone")]
    pub parity: bool,
}

impl Settings {
    /// What `node`'s site does in this stream.
    pub fn role_of(&self, node: NodeId) -> Role {
        Role::of(node, sending_site(self.declaration.as_deref()))
    }

    pub fn site_of(&self, role: Role) -> NodeId {
        role.site(sending_site(self.declaration.as_deref()))
    }

    /// Whether a folder with that id can be this stream's.
    pub(crate) fn admits(&self, id: StreamId) -> bool {
        admits(self.declaration.as_deref(), id)
    }

    /// A leader appends nothing while this much follows its snapshot. That is more than a full window and what is saved
    /// between two checkpoints, even if each message is an entry of its own.
    pub(crate) fn group_log_bytes_max(&self) -> usize {
        let window = self.window_bytes.saturating_add(self.window_messages.saturating_mul(512));
        usize::try_from(window.saturating_add(2 * REPLAY_BYTES_MAX)).unwrap_or(usize::MAX)
    }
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
            reader_lag_seconds: 30,
            drop_unconfirmed: false,
            allow_plain_counts: false,
            declaration: None,
            parity: true,
        }
    }
}
