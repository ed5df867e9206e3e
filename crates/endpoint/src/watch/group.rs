//! The group as one of its members sees it.

use std::collections::BTreeMap;
use std::fmt;

use scree_base::NodeId;
use scree_group::{MemberReport, Report};
use serde::{Deserialize, Serialize};

use crate::leadership::member_at;
use crate::peers::Profile;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Group {
    pub leader: Option<NodeId>,
    pub term: u64,
    pub roster_serial: u64,
    /// How many more members may fail or restart before the group waits.
    pub may_fail: usize,
    /// The members without which no leader can be elected.
    pub waits_for: Vec<NodeId>,
    /// The others are a majority, so `scree group excuse` would end the wait.
    pub may_excuse: bool,
    pub members: Vec<Member>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    pub name: NodeId,
    pub state: MemberState,
    /// How many committed messages it had yet to sync when it last said. Absent if it never has.
    pub lag_messages: Option<u64>,
    /// Older messages that it has yet to be backfilled with. Absent if it has never said.
    pub missing_messages: Option<u64>,
    pub silent_s: Option<f64>,
    /// Whether it last said that it hears some neighbour.
    pub hears_mesh: Option<bool>,
    /// Its config names other readers than this member's.
    pub has_other_readers: bool,
}

/// See [`scree_group::Standing`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    Leading,
    Following,
    Recovering,
    Stalled,
    Silent,
    Excused,
    OtherRoster,
    NotConfigured,
    Retired,
}

impl Group {
    pub fn new(node: NodeId, report: Report, profiles: &BTreeMap<NodeId, Profile>) -> Group {
        let member = |(seat, it): (usize, &MemberReport)| {
            let name = member_at(node, seat);
            let profile = profiles.get(&name);
            Member {
                name,
                state: MemberState::new(it.standing, report.leader == Some(seat)),
                lag_messages: it.lag_messages,
                missing_messages: profile.map(|profile| profile.missing_messages),
                hears_mesh: profile.map(|profile| profile.hears_mesh),
                silent_s: it.silent_for.map(|span| span.as_secs_f64()),
                has_other_readers: profile
                    .zip(profiles.get(&node))
                    .is_some_and(|(its, own)| its.readers != own.readers),
            }
        };
        Group {
            leader: report.leader.map(|seat| member_at(node, seat)),
            term: report.term,
            roster_serial: report.roster_serial,
            may_fail: report.may_fail,
            waits_for: report.wait.iter().flat_map(|wait| &wait.absent).map(|&seat| member_at(node, seat)).collect(),
            may_excuse: report.wait.as_ref().is_some_and(|wait| wait.may_excuse),
            members: report.members.iter().enumerate().map(member).collect(),
        }
    }
}

impl MemberState {
    fn new(standing: scree_group::Standing, leads: bool) -> MemberState {
        use scree_group::Standing;
        match standing {
            Standing::Current if leads => MemberState::Leading,
            Standing::Current => MemberState::Following,
            Standing::Recovering => MemberState::Recovering,
            Standing::Stalled => MemberState::Stalled,
            Standing::Silent => MemberState::Silent,
            Standing::Excused => MemberState::Excused,
            Standing::OtherRoster(_) => MemberState::OtherRoster,
            Standing::NotConfigured => MemberState::NotConfigured,
            Standing::Retired => MemberState::Retired,
        }
    }

    /// Whether it counts towards a majority.
    pub fn is_current(self) -> bool {
        matches!(self, MemberState::Leading | MemberState::Following)
    }
}

/// What follows the member's name in a sentence.
impl fmt::Display for MemberState {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            MemberState::Leading => "leads",
            MemberState::Following => "follows",
            MemberState::Recovering => "has started, and is yet to catch up",
            MemberState::Stalled => "has a disk that hangs or fails",
            MemberState::Silent => "does not answer",
            MemberState::Excused => "is excused",
            MemberState::OtherRoster => "knows of other members: give all the newest charter, and restart them",
            MemberState::NotConfigured => {
                "has replaced another, and is not in this member's charter: install the new one"
            }
            MemberState::Retired => "has been replaced",
        })
    }
}
