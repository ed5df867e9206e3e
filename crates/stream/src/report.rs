//! What an operator sees of one endpoint.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_log::Spans;
use serde::{Deserialize, Serialize};

use crate::Overreach;
use crate::recovery::overrule::{Shown, StopId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Report {
    pub state: State,
    #[serde(skip)]
    pub stop: Option<Stop>,
    /// Of a stop that an overrule must name, since it gives up messages or vouches for a folder.
    #[serde(skip_deserializing)]
    pub stop_id: Option<StopId>,
    /// Why it is not running, or else the latest failure of background work.
    pub detail: Option<String>,
    pub stream: Option<String>,
    /// Rises with each start of a sender.
    pub epoch: u64,
    /// How many handshakes this process has completed.
    pub sessions: u64,
    /// The last position on this end's disk.
    pub synced_through: u64,
    pub saved_through: u64,
    /// Every named reader has confirmed this position. Absent if there are none.
    pub confirmed_through: Option<u64>,
    /// How many named readers are refused until an operator steps in.
    pub refused_readers: u32,
    /// Those that have claimed a message that the stream lacks. Both ends know them.
    pub refusals: BTreeMap<String, Overreach>,
    /// At the receiver: each of its `readers` that is refused, for whatever reason.
    pub setbacks: BTreeMap<String, Setback>,
    /// Names that are remembered, and those of them that can never be forgotten.
    pub producers: usize,
    pub permanent_producers: usize,
    pub log_bytes: u64,
    /// The part of that in which this end could not mend rot by itself. The file that is being written always counts.
    pub bytes_without_parity: u64,
    /// That is over two files, and stays so until the disk has more room.
    pub lacks_room_for_parity: bool,
    /// The positions of the files that have rotted, and that are whole only with their parity until they are written anew.
    pub flawed: Spans,
    /// How many damaged files this process has mended from their parity.
    pub mended_files: u64,
    /// This end needs nothing up to here, since it or the receiver has pruned it.
    pub pruned_through: u64,
    /// The sender has pruned these positions, and the receiver keeps them.
    pub only_at_receiver: Spans,
    /// Of running time since the whole log was last read from the device, in whole hours.
    pub unscanned_hours: u64,
    /// Saved positions that this end lacks, and is backfilling unless they are lost.
    pub missing: Spans,
    /// Those of them whose only copy, if there is one, is on a disk that fails to read it.
    pub unreadable: Spans,
    /// Saved positions that only files have which nothing ties to the stream. They wait for an operator.
    pub unproven: Spans,
    /// Saved positions that both ends lack, and that the receiver was to keep. Of those that only the far end
    /// misses, this has the first span.
    pub lost: Spans,
    pub lost_messages: u64,
    /// Positions at which this machine had accepted messages that have been given up. Producers must resend them.
    pub unsaved_lost: Spans,
    /// The same if both folders had gone back. Those messages may have been saved and read.
    pub rolled_back: Spans,
    /// Positions at which this disk keeps messages that may have been accepted, and that the stream may lack.
    pub set_aside: Spans,
    /// One end lacks what it should have and the other may, or the far end has not been heard to deny that.
    pub only_one_copy: bool,
    /// The last that was heard of the far end came from a machine that has its key, and not its anchor.
    pub has_refused_far_end: bool,
    /// It was a group under a roster that has been replaced.
    #[serde(skip)]
    pub is_far_roster_old: bool,
    /// A sender demands bookmarks, or a receiver demands marks at positions that were rolled back.
    pub refuses_plain_clients: bool,
    pub refilled_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setback {
    pub reason: String,
    /// If the trouble is what the reader's store counts as done.
    pub way_back: Option<WayBack>,
}

/// Where a reader's store is to go back to, if it is further.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WayBack {
    /// A store that goes back to here skips nothing.
    pub earliest: u64,
    /// Nor does it repeat anything. Otherwise only its own marks show how much more it has had of this history.
    pub is_exact: bool,
}

impl Report {
    /// `shown` is what the anchor has of the last stop.
    pub(crate) fn with_loss(self, shown: Option<Shown>) -> Report {
        let Some(stop) = self.stop.filter(|stop| stop.needs_id()) else { return self };
        Report { stop_id: shown.map(Shown::id), detail: Some(stop.words(shown)), ..self }
    }

    /// Sets the state, from the gravest thing that is true.
    pub(crate) fn in_state(self, stop: Option<Stop>, failure: Option<&str>, caught_up: bool) -> Report {
        let (state, detail) = match (stop, failure) {
            (Some(stop), _) => (State::Stopped, Some(stop.to_string())),
            (None, Some(failure)) => (State::StorageFailed, Some(failure.to_owned())),
            (None, None) => (if caught_up { State::Running } else { State::CatchingUp }, self.detail),
        };
        Report { state, stop, detail, only_one_copy: self.only_one_copy || !caught_up, ..self }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// It has yet to compare its disk with the far end's, or to make up the difference.
    #[default]
    CatchingUp,
    Running,
    /// It goes on trying, and resumes by itself.
    StorageFailed,
    Stopped,
    /// It is a member of a group, and does not lead.
    Following,
}

/// Why carrying on could give a wrong answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Stop {
    #[error(
        "another sender has taken over this stream; to make this one take it back, stop both, run \
         `scree reinstate --overrule` here, and start it"
    )]
    Fenced,
    #[error("both data folders are empty, so where the stream stood is unknown; restore one of them")]
    BothEmpty,
    #[error(
        "the two data folders belong to different streams, or one has the anchor of another; empty or restore \
         the wrong one"
    )]
    OtherStream,
    #[error(
        "the two logs hold different histories at or before position {position}; empty or restore the wrong data folder, and restart both ends"
    )]
    Forked { position: u64 },
    #[error(
        "the receiver once held up to position {last}, but {first} is damaged there and the sender lacks it; \
         restore the sender's data folder, or to give up just those positions, stop either end and run \
         `scree reinstate --overrule`; see \"Saved messages lost\" in docs/recovery.md"
    )]
    Lost { first: u64, last: u64 },
    #[error(
        "the sender's log is damaged {}, which the receiver lacks; if read errors were the cause, restart it; \
         put back any file that is missing, or to give up its messages from there on, so that producers resend, stop it \
         and run `scree reinstate --overrule` there",
        extent_of_damage(*first, *last)
    )]
    Damaged { first: u64, last: u64 },
    #[error(
        "the sender's log is damaged {}, and the receiver's disk is old or empty; keep the sender's data folder, \
         which may be the only copy of saved messages, and restore a later folder of either end",
        extent_of_damage(*first, *last)
    )]
    OnlyCopyDamaged { first: u64, last: u64 },
    #[error(
        "another receiver has taken over this stream; to make this one take it back, stop both, run \
         `scree reinstate --overrule` here, and start it"
    )]
    Displaced,
    #[error(
        "both data folders have missed a part of the stream, so saved positions could go to other messages; restore \
         the newest folder of either end, or to give up what only that one holds, stop either end and run \
         `scree reinstate --overrule`"
    )]
    Outdated,
    #[error(
        "one data folder ends at position {position}, too long ago to tell whether it is of this history, and the \
         other log no longer holds that place; move that folder aside and start its endpoint on an empty one, or if \
         you know it to be of this history, its last write included, stop the receiver and run `scree reinstate --overrule` there"
    )]
    TooOld { position: u64 },
    #[error(
        "this endpoint's key has served with another anchor, which was lost or is on another machine; start the \
         machine that has that anchor, or give this one a new key with `scree member replace` and start it again; \
         if no other machine can ever run with this key, stop this one and run `scree reinstate --overrule` instead"
    )]
    OtherAnchor,
    #[error(
        "one end's anchor has seen less of the stream than there has been, and the other end has restarted too, so \
         neither can tell that the stream went no further; an anchor may be new or put back, or a sender group on old \
         data folders may have lost power before its anchors noted its last messages; bring back the newest anchor or \
         that group's newest data folders, or to go on from what the two ends have, stop either and run \
         `scree reinstate --overrule`"
    )]
    Unvouched,
    #[error(
        "the sender has accepted messages within positions {first} to {last} that do not follow on from \
         either log; start it on its newest data folder, or move this one aside and start it on \
         an empty one; if it stops again, then to go on without them, stop it and run \
         `scree reinstate --overrule`; those that it still has are set aside, and `scree salvage` is their way in"
    )]
    AcceptedMissing { first: u64, last: u64 },
    #[error(
        "the {}'s disk gave read errors at its start, which may hide the only copy of saved messages from position \
         {first} on; mend that disk and restart it; see \"Saved messages unreadable\" in docs/recovery.md",
        if *is_senders { "sender" } else { "receiver" }
    )]
    Unreadable { is_senders: bool, first: u64 },
}

impl Stop {
    /// Whether it says that no disk has some saved messages. Only logs that were read to their ends can prove that.
    pub(crate) fn denies_saved(self) -> bool {
        matches!(self, Stop::Outdated | Stop::Lost { .. })
    }

    /// With the id for an overrule, and the loss where the stop does not name that itself.
    pub(crate) fn words(self, shown: Option<Shown>) -> String {
        let Some(shown) = shown.filter(|_| self.needs_id()) else { return self.to_string() };
        let words = match self.to_string().split_once("--overrule") {
            Some((before, after)) => format!("{before}--overrule --stop {}{after}", shown.id()),
            None => format!("{self} (stop {})", shown.id()),
        };
        match (self, shown) {
            (Stop::Outdated, Shown::Loss(loss)) => {
                format!("{words}, which keeps what the two folders hold up to position {}", loss.kept_through)
            }
            _ if self.is_dismissal() => {
                format!("{words}; it had stopped before too, and by that order you would {shown}")
            }
            _ => words,
        }
    }

    /// Beside any other, what the anchor has is of an earlier stop, and is not being shown.
    fn needs_id(self) -> bool {
        !matches!(self, Stop::BothEmpty | Stop::Forked { .. } | Stop::Unreadable { .. })
    }

    /// Another machine has this end. Relays cannot tell two holders of one key apart, so this one is to leave the mesh.
    pub fn is_dismissal(self) -> bool {
        matches!(self, Stop::Fenced | Stop::Displaced | Stop::OtherAnchor)
    }
}

fn extent_of_damage(first: u64, last: u64) -> String {
    match last {
        u64::MAX => format!("at its end, and may have held accepted messages from position {first} on"),
        _ => format!("within positions {first} to {last}"),
    }
}
