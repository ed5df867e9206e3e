//! Keeps a way open for confirmations when a receiver group's disks are full.
//!
//! Only confirmations cure that, and each is a note in the log, behind the batches that have found no room. Those are then
//! written into the members' reserves. So the leader has no more under way than a reserve takes, and proposes none while
//! no majority has its reserve.

use std::time::Duration;

use scree_base::Instant;
use scree_group::{Member, Seat, Standing};

use crate::Role;
use crate::Settings;
use crate::limits::BACKFILL_ROOM_SEGMENTS;

/// A write that had failed may have spent the reserve, which shows only at a later tending.
const DOUBT_PERIOD: Duration = Duration::from_millis(500);

pub struct Headroom {
    /// `None` if pruning waits for no reader.
    bytes: Option<usize>,
    doubted_until: Instant,
    pub is_lacking: bool,
}

impl Headroom {
    pub fn new(end: Role, settings: &Settings) -> Headroom {
        let waits = end == Role::Receiver && !settings.readers.is_empty() && !settings.drop_unconfirmed;
        let bytes = settings.segment_bytes.saturating_mul(BACKFILL_ROOM_SEGMENTS - 1) as usize;
        Headroom { bytes: waits.then_some(bytes), doubted_until: Instant::START, is_lacking: false }
    }

    pub fn review(&mut self, now: Instant, member: &Member, is_reserve_short: bool) {
        if self.bytes.is_some() && member.report().disk_failure.is_some() {
            self.doubted_until = now + DOUBT_PERIOD;
        }
        self.is_lacking = self.bytes.is_some() && (is_reserve_short || now < self.doubted_until);
    }

    /// How many bytes of batches the leader may have under way.
    pub fn bytes(&self, member: &Member, is_lacking_at: impl Fn(Seat) -> bool) -> usize {
        let Some(bytes) = self.bytes else { return usize::MAX };
        let lacks = |seat| if member.leader() == Some(seat) { self.is_lacking } else { is_lacking_at(seat) };
        let members = member.report().members;
        let whole = (0..members.len()).filter(|&seat| members[seat].standing == Standing::Current && !lacks(seat));
        if (0..members.len()).any(lacks) && whole.count() < member.roster().majority() { 0 } else { bytes }
    }
}
