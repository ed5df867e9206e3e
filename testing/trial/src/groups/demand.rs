//! When a sender's group may demand bookmarks although none of its members was replaced.
//!
//! That takes a new roster, a cold election and a receiver that forgets, with no session between them
//! (`journal/bugs/w17-forgotten-demand.md`). In the trial, a new seat at either end gives both ends new rosters.
//! A group that has yet to have any session cannot tell that it is no replacement, whatever its roster.

use scree_base::NodeId;

use super::World;

#[derive(Default)]
pub struct NeedlessDemand {
    /// Absent while the sender is a lone end.
    last_session: Option<Era>,
    /// The leader's era, and how far it had synced when that was first seen. A receipt beyond that proves a session.
    awaited: Option<(Era, u64)>,
    has_receiver_forgotten: bool,
    /// Once one has been made, a backup can bring it back.
    was_made: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Era {
    roster: u64,
    /// Each cold election begins another.
    recovery_epoch: Option<u32>,
}

impl NeedlessDemand {
    pub fn is_excused(&self) -> bool {
        self.was_made
    }

    pub fn observe(&mut self, world: &World, is_receiver_lost: bool) {
        self.has_receiver_forgotten |= is_receiver_lost;
        let first = || world.keys.roster(NodeId::SENDER).map(|it| Era { roster: it.serial, recovery_epoch: None });
        self.last_session = self.last_session.or_else(first);
        let (Some(last), Some(report), Some(era)) = (self.last_session, world.senders.report(), leaders_era(world))
        else {
            return;
        };
        let may_be_new = era.roster != last.roster || last.recovery_epoch.is_none();
        let has_cause = self.has_receiver_forgotten && may_be_new && era.recovery_epoch != last.recovery_epoch;
        self.was_made |= has_cause && report.refuses_plain_clients;
        self.awaited.take_if(|(awaited, _)| *awaited != era);
        if report.saved_through > self.awaited.get_or_insert((era, report.synced_through)).1 {
            (self.last_session, self.has_receiver_forgotten) = (Some(era), is_receiver_lost);
        }
    }
}

fn leaders_era(world: &World) -> Option<Era> {
    let report = world.senders.member(world.senders.leader()?)?.report();
    Some(Era { roster: report.roster_serial, recovery_epoch: Some(report.committed.granted) })
}
