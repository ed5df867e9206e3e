//! What a member knows of another's incarnation. A new incarnation starts with a blank record.

use bytes::Bytes;
use scree_base::Incarnation;

use super::passage::Passage;
use crate::entry::Point;
use crate::limits::{HEARTBEAT_TICKS, SILENCE_TICKS, STARVATION_TICKS};
use crate::replica::Round;
use crate::wire::{Fitness, Status};

#[derive(Clone, Default)]
pub struct Peer {
    pub incarnation: Option<Incarnation>,
    pub is_current: bool,
    /// The tick of its last message under this member's roster.
    pub heard_at: Option<u64>,
    /// The tick of its last sign of life that has come during a silence in this log.
    pub starved_at: Option<u64>,
    /// This member has followed it.
    pub has_led: bool,
    /// The serial in its last message, if that was under another roster.
    pub other_roster: Option<u64>,
    /// The tick of its last status, if that named another stream.
    pub other_stream_at: Option<u64>,
    pub status: Option<Status>,
    pub soft_state: Bytes,
    pub passage: Passage,
    pub grant: Option<Grant>,
    /// The last term that it has helped this member to win in a cold election.
    pub elected_in: Option<u64>,
    /// Kept by a leader, and blank at the start of each term.
    pub follower: Follower,
}

#[derive(Clone, Copy)]
pub struct Grant {
    pub round: Round,
    pub is_synced: bool,
    pub was_current: bool,
    pub excused: u8,
    pub is_configured: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Follower {
    /// The index of the entry that names its incarnation.
    pub join: Option<u64>,
    /// The tick of its last answer that counted.
    pub answered_at: Option<u64>,
    pub has_diverged: bool,
    pub reset_at: Option<u64>,
}

impl Peer {
    /// Of the log on its disk.
    pub fn end(&self) -> Option<Point> {
        self.status.map(|status| status.synced)
    }

    pub fn fitness(&self) -> Fitness {
        self.status.map(|status| status.fitness).unwrap_or_default()
    }

    pub fn has_other_stream(&self, tick: u64) -> bool {
        is_within(self.other_stream_at, SILENCE_TICKS, tick)
    }

    pub fn is_heard(&self, tick: u64) -> bool {
        is_within(self.heard_at, SILENCE_TICKS, tick)
    }

    /// It has missed a heartbeat, and may yet be only slow.
    pub fn may_be_starved(&self, tick: u64) -> bool {
        !is_within(self.heard_at, 2 * HEARTBEAT_TICKS, tick) && is_within(self.heard_at, STARVATION_TICKS, tick)
    }

    /// It can vote and acknowledge, for all that this member knows.
    pub fn is_working(&self, tick: u64) -> bool {
        self.is_heard(tick) && !self.status.is_some_and(|status| status.is_stalled)
    }

    pub fn stands_aside(&self, tick: u64) -> bool {
        self.is_heard(tick) && self.status.is_some_and(|status| status.stands_aside)
    }

    pub fn may_vote(&self, tick: u64) -> bool {
        self.is_working(tick) || self.stands_aside(tick)
    }

    pub fn is_sound(&self, tick: u64) -> bool {
        self.is_current && self.is_working(tick)
    }
}

pub fn is_within(then: Option<u64>, ticks: u64, now: u64) -> bool {
    then.is_some_and(|then| now - then < ticks)
}
