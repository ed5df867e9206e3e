//! The group as one member sees it, for the operator.

use std::fmt;
use std::time::Duration;

use super::Member;
use crate::entry::Point;
use crate::limits::TICK;
use crate::roster::Seat;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    pub leader: Option<Seat>,
    pub term: u64,
    pub roster_serial: u64,
    pub committed: Point,
    /// By seat.
    pub members: Vec<MemberReport>,
    /// How many more members may fail or restart before the group waits.
    pub may_fail: usize,
    pub wait: Option<Wait>,
    /// The group has started cold, and takes no batch before the far end has answered.
    pub needs_recovery_epoch: bool,
    /// Of this member's own disk.
    pub disk_failure: Option<String>,
    /// Of the entries in this member's memory.
    pub memory_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemberReport {
    pub standing: Standing,
    /// How many committed messages it had yet to sync when it last said. `None` if it never has.
    pub lag_messages: Option<u64>,
    pub silent_for: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Current,
    /// It has started, and counts for nothing until it has caught up.
    Recovering,
    /// It answers, but its disk hangs or fails.
    Stalled,
    Silent,
    Excused,
    /// It runs under the roster with this serial. If that lasts, the one with the older roster needs a restart.
    OtherRoster(u64),
    /// Its data folder is of another stream than this member's.
    OtherStream,
    /// It has replaced another, and this member's config has yet to get that roster.
    NotConfigured,
    /// Only ever this member itself.
    Retired,
}

/// Too few members are current to elect a leader, so all are needed. An absent one may have the only copy of
/// accepted messages, and nothing that the others hold can show that it has not.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wait {
    pub absent: Vec<Seat>,
    /// The others are a majority.
    pub may_excuse: bool,
}

impl Member {
    pub fn report(&self) -> Report {
        let (committed, tail) = (self.replica.committed(), self.replica.tail());
        let member = |seat: Seat| {
            let (peer, own) = (&self.peers[seat], Some(self.replica.writes.synced()).filter(|_| seat == self.seat));
            let synced = own.or(peer.status.map(|status| status.synced));
            // A leader has fresher news than the last status.
            let acknowledged = tail.point(self.replica.matched(seat)).filter(|it| self.replica.leads() && it.index > 0);
            MemberReport {
                standing: self.standing(seat),
                lag_messages: acknowledged.or(synced).map(|it| committed.position.saturating_sub(it.position)),
                silent_for: peer.heard_at.map(|then| TICK * u32::try_from(self.tick - then).unwrap_or(u32::MAX)),
            }
        };
        Report {
            leader: self.leader(),
            term: self.replica.term(),
            roster_serial: self.config.roster.serial,
            committed,
            members: (0..self.peers.len()).map(member).collect(),
            may_fail: self.sound_members().saturating_sub(self.config.roster.majority()),
            wait: self.wait(),
            needs_recovery_epoch: self.leader().is_some()
                && committed.term == self.replica.term()
                && committed.granted == 0,
            disk_failure: self.replica.writes.failure().map(str::to_owned),
            memory_bytes: tail.bytes_after(0),
        }
    }

    pub(super) fn sound_members(&self) -> usize {
        (0..self.peers.len()).filter(|&seat| self.standing(seat) == Standing::Current).count()
    }

    pub(super) fn wait(&self) -> Option<Wait> {
        let is_absent = |&seat: &Seat| !matches!(self.standing(seat), Standing::Current | Standing::Recovering);
        let absent: Vec<Seat> = (0..self.peers.len()).filter(is_absent).collect();
        let majority = self.config.roster.majority();
        let waits = self.leader().is_none() && self.sound_members() < majority && !absent.is_empty();
        (waits && !self.is_retired())
            .then_some(Wait { may_excuse: self.peers.len() - absent.len() >= majority, absent })
    }

    fn standing(&self, seat: Seat) -> Standing {
        let peer = &self.peers[seat];
        let (is_stalled, is_current) = match peer.other_roster {
            _ if seat == self.seat && self.is_retired() => return Standing::Retired,
            _ if seat == self.seat && self.awaits_roster() => return Standing::OtherRoster(self.awaited_roster),
            _ if seat == self.seat => (self.replica.writes.is_stalled(), self.replica.is_current()),
            _ if !self.has_in_config(seat) => return Standing::NotConfigured,
            _ if peer.is_heard(self.tick) => (!peer.is_working(self.tick), peer.is_current),
            _ if self.election.is_excused(seat) => return Standing::Excused,
            _ if peer.has_other_stream(self.tick) => return Standing::OtherStream,
            Some(serial) => return Standing::OtherRoster(serial),
            None => return Standing::Silent,
        };
        match (is_stalled, is_current) {
            (true, _) => Standing::Stalled,
            (false, true) => Standing::Current,
            (false, false) => Standing::Recovering,
        }
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let seats: Vec<String> = self.absent.iter().map(|seat| format!("seat {seat}")).collect();
        write!(f, "the group waits for {}, which may have the only copy of accepted messages. ", seats.join(" and "))?;
        let other_way = if self.may_excuse { "replaced or excused" } else { "replaced" };
        write!(f, "It goes on once each runs on a working disk, or, at the risk of those messages, is {other_way}")
    }
}
