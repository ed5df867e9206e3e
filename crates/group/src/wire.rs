//! What members say to each other. A frame is a header, a body and the blobs' lengths in Borsh, and then the blobs.
//!
//! Blobs are never copied, in either direction.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{Incarnation, Lane, Malformed, Rope, Signed};

use crate::entry::{Kind, Label, Point, Rank};
use crate::limits::{APPEND_ENTRIES_MAX, DIRECT_BYTES_MAX, NUMBER_MAX, SOFT_STATE_BYTES_MAX, STATE_BYTES_MAX};
use crate::roster::Roster;
pub use crate::roster::RosterId;
pub use crate::terms::Terms;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    pub header: Header,
    pub body: Body,
    pub blobs: Vec<Bytes>,
}

/// The author as it was when the message was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub roster: RosterId,
    pub incarnation: Incarnation,
    pub is_current: bool,
    /// In a pre-vote and its grant, the term that the candidate would have.
    pub term: u64,
    /// Any other incarnation takes only a status or a roster.
    pub to: Option<Incarnation>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "none is kept, and statuses are the most frequent")]
pub enum Body {
    /// From each member to each other, as often as heartbeats and for each commit marker. The blob is its soft state.
    Status(Status),
    /// For a member that has an older one.
    Roster(Signed<Roster>),
    VoteRequest {
        campaign: Campaign,
        rank: Rank,
        last_index: u64,
        last_term: u64,
    },
    /// `excused` has a bit for each seat that the voter was told to do without, and its own if it stands aside. It
    /// `is_configured` if its config has all of the roster's keys.
    Vote {
        is_pre_vote: bool,
        is_granted: bool,
        excused: u8,
        is_configured: bool,
    },
    /// Each entry has a blob.
    Append {
        after: Point,
        committed: u64,
        entries: Vec<Kind>,
    },
    /// The follower has synced all up to here.
    Ack(Point),
    /// The follower lacks what an append was to follow.
    Reject {
        index: u64,
        hint_index: u64,
        hint_term: u64,
    },
    /// The follower's log is of another history, which Raft cannot repair.
    Diverged,
    /// `read` is the newest ReadIndex under way, or 0.
    Heartbeat {
        committed: Point,
        read: u64,
    },
    HeartbeatReply {
        read: u64,
    },
    /// The blob is the state.
    Snapshot(Point),
    /// A snapshot for a follower that has diverged. It replaces all that the follower has.
    Reset(Point),
    /// Ends a handover: the follower campaigns at once.
    TakeOver,
    /// The blobs are the application's, and no part of the log.
    Direct,
    Crossing(Crossing),
    /// Answers a filling: the author's log now ends here.
    Gap(Point),
    /// In place of a vote: some of what has followed that point in the author's damaged log. Each entry has a blob.
    Filling {
        after: Point,
        entries: Vec<Kind>,
    },
    /// In place of a vote: the author's damaged log has replaced the candidate's end. It is answered like a filling.
    Replaced(Terms),
}

/// How far frames have got on the bulk lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Crossing {
    /// Follows so many on that lane.
    Marker(u64),
    Echo(u64),
    /// Rises while a long one arrives.
    Parts(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Campaign {
    /// Asks whether an election could be won, and changes no term.
    PreVote,
    Election,
    /// An election that the leader has asked for.
    Handover,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    /// Orders the statuses of one incarnation.
    pub number: u64,
    pub stream: Option<[u8; 16]>,
    pub synced: Point,
    /// The commit marker that the author has synced, and the one that it asks for as the leader.
    pub vouched: Point,
    pub to_vouch: Option<(Point, Label)>,
    pub is_stalled: bool,
    /// That has lasted so long that it votes without a sync, which counts only towards unanimity.
    pub stands_aside: bool,
    /// Its disk is so far behind that it takes no entries.
    pub is_full: bool,
    pub fitness: Fitness,
}

/// How well a member's disk would serve a leader, the worst first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Fitness {
    /// Writes fail or hang.
    Unwritable,
    /// A job in the background does not end, and so the log is not compacted.
    Hung,
    /// Some reads fail or hang, or upkeep fails.
    Impaired,
    #[default]
    Fit,
}

impl Message {
    pub fn encode(self) -> Rope {
        let lengths: Vec<u32> = self.blobs.iter().map(|blob| blob.len() as u32).collect();
        let front = scree_base::encode(&(self.header, self.body, lengths));
        std::iter::once(front.into()).chain(self.blobs).collect()
    }

    pub fn decode(frame: &Bytes) -> Result<Message, Malformed> {
        let mut rest = &frame[..];
        let (header, body, lengths) = <(Header, Body, Vec<u32>)>::deserialize(&mut rest).map_err(|_| Malformed)?;
        if !body.is_valid(header.term, &lengths) {
            return Err(Malformed);
        }
        let blob = |&length| rest.split_off(..length as usize).map(|blob| frame.slice_ref(blob)).ok_or(Malformed);
        let blobs = lengths.iter().map(blob).collect::<Result<_, _>>()?;
        rest.is_empty().then_some(Message { header, body, blobs }).ok_or(Malformed)
    }
}

impl Body {
    /// The member fills in the rest as it sends it.
    pub(crate) fn vote(is_pre_vote: bool, is_granted: bool) -> Body {
        Body::Vote { is_pre_vote, is_granted, excused: 0, is_configured: false }
    }

    pub fn lane(&self) -> Lane {
        if self.carries_log()
            || matches!(self, Body::Direct | Body::Filling { .. } | Body::Crossing(Crossing::Marker(_)))
        {
            Lane::Bulk
        } else {
            Lane::Live
        }
    }

    pub(crate) fn carries_log(&self) -> bool {
        matches!(self, Body::Append { .. } | Body::Snapshot(_) | Body::Reset(_))
    }

    fn is_valid(&self, term: u64, blobs: &[u32]) -> bool {
        let fits = |point: &Point| point.is_valid() && point.term <= term;
        let has_one_blob = |bytes_max| matches!(*blobs, [bytes] if bytes as usize <= bytes_max);
        let has_shape = match self {
            Body::Status(_) => has_one_blob(SOFT_STATE_BYTES_MAX),
            Body::Gap(after) => after.is_valid() && blobs.is_empty(),
            Body::Append { after, entries, .. } | Body::Filling { after, entries } => {
                let is_later = |kind: &Kind| matches!(*kind, Kind::Elected { term: won, .. } | Kind::ElectedCold { term: won, .. } if won > term);
                let has_blobs = entries.len() == blobs.len() && entries.len() <= APPEND_ENTRIES_MAX;
                fits(after) && has_blobs && !entries.iter().any(is_later)
            }
            Body::Snapshot(point) => fits(point) && point.index > 0 && has_one_blob(STATE_BYTES_MAX),
            Body::Reset(point) => fits(point) && has_one_blob(STATE_BYTES_MAX),
            Body::Direct => blobs.iter().map(|&bytes| u64::from(bytes).max(1)).sum::<u64>() <= DIRECT_BYTES_MAX as u64,
            Body::Reject { hint_index, .. } => *hint_index <= NUMBER_MAX && blobs.is_empty(),
            _ => blobs.is_empty(),
        };
        // Raft takes a message of term 0 for one of its own.
        has_shape
            && term <= NUMBER_MAX
            && (term > 0 || matches!(self, Body::Status(_) | Body::Roster(_) | Body::Direct | Body::Crossing(_)))
    }
}
