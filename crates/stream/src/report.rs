//! What an operator sees of one endpoint.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_log::Spans;
use serde::{Deserialize, Serialize};

use crate::Overreach;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Report {
    pub state: State,
    #[serde(skip)]
    pub stop: Option<Stop>,
    /// If another machine has taken its place.
    #[serde(skip)]
    pub fence: Option<Fence>,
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
    /// How many named readers are refused until an operator resets them.
    pub refused_readers: u32,
    /// Which, and why.
    pub refusals: BTreeMap<String, Overreach>,
    /// Names that are remembered, and those of them that can never be forgotten.
    pub producers: usize,
    pub permanent_producers: usize,
    pub log_bytes: u64,
    /// This end needs nothing up to here, since it or the receiver has pruned it.
    pub pruned_through: u64,
    /// Saved positions that this end lacks, and is refilling unless they are lost.
    pub missing: Spans,
    /// Saved positions that both ends lack, and that the receiver was to keep. Of those that only the far end
    /// misses, this has the first span.
    pub lost: Spans,
    pub lost_messages: u64,
    /// Positions that this machine's sender had written before this start, and that neither log then had. Messages that
    /// it had accepted there have gone with its data, and their producers must resend them.
    pub unsaved_lost: Spans,
    /// The same if both folders had gone back. Those messages may have been saved and read.
    pub rolled_back: Spans,
    /// One end lacks what it should have and the other may, or the far end has not been heard to deny that.
    pub only_one_copy: bool,
    pub refilled_bytes: u64,
}

impl Report {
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
}

/// Why carrying on could give a wrong answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Stop {
    #[error(
        "another sender has taken over this stream; to make this one take it back, stop it and run `scree reinstate`"
    )]
    Fenced,
    #[error("both data folders are empty, so where the stream stood is unknown; restore one of them")]
    BothEmpty,
    #[error("the two data folders belong to different streams, or an empty one has the anchor of another")]
    OtherStream,
    #[error("the two logs hold different histories at or before position {position}")]
    Forked { position: u64 },
    #[error("the receiver once held up to position {last}, but {first} is damaged there and the sender lacks it")]
    Lost { first: u64, last: u64 },
    #[error(
        "the sender's log is damaged {}, which the receiver lacks; if read errors were the cause, restart it; \
         to give them up, so that producers resend, see that the receiver misses nothing older, \
         and then empty the sender's data folder",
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
        "another receiver has taken over this stream; to make this one take it back, stop it and run `scree reinstate`"
    )]
    Displaced,
    #[error(
        "both data folders have missed a part of the stream, so saved positions could go to other messages; start \
         the endpoint that has the newest folder, or to give up what only that one holds, stop either end and run \
         `scree reinstate --overrule`"
    )]
    Outdated,
    #[error(
        "one data folder ends at position {position}, too long ago to tell whether it is of this history, and the \
         other log no longer holds that place; move that folder aside and start its endpoint on an empty one, or if \
         you know it to be of this history, stop the receiver and run `scree reinstate --overrule` there"
    )]
    TooOld { position: u64 },
    #[error(
        "another sender has served since this one, and may have the only copy of messages that the receiver lacks; \
         if it is running or can be started, stop this one, and only if it is gone for good, stop this one and run \
         `scree reinstate --overrule`"
    )]
    Stranding,
}

/// What is to become of a fenced endpoint. It refuses every request in any case.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Fence {
    /// Its log may yet be needed, so it must go on hearing the far end.
    #[default]
    Provisional,
    /// It is to leave the mesh.
    Final,
    /// It has saved messages that the stream lacks. It is to be started again, and will then take the stream back.
    Lifted,
}

fn extent_of_damage(first: u64, last: u64) -> String {
    match last {
        u64::MAX => format!("at its end, and may have held accepted messages from position {first} on"),
        _ => format!("within positions {first} to {last}"),
    }
}
