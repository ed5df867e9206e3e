//! The group as one of its members sees it.

use std::fmt;

use itertools::Itertools;
use scree_base::NodeId;
use scree_group::{MemberReport, Report};
use scree_stream::wire::Condition;
use serde::{Deserialize, Serialize};

use super::condition::condition_of;
use super::roll_call::Roll;
use crate::finding::Finding;
use crate::leadership::member_at;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Group {
    pub leader: Option<NodeId>,
    pub term: u64,
    pub roster_serial: u64,
    /// How many more members may fail or restart, whichever they are, and leave the end serving.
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
    /// Older messages that it has yet to be backfilled with. Absent unless it knows, and has said so.
    pub missing_messages: Option<u64>,
    pub silent_s: Option<f64>,
    /// Whether it last said that it hears some neighbour.
    pub hears_mesh: Option<bool>,
    /// Its config names other readers than this member's.
    pub has_other_readers: bool,
    /// It knows of other streams than this member.
    #[serde(default)]
    pub has_other_streams: bool,
    /// It has another `revoked` or `client_ca` than this member.
    #[serde(default)]
    pub has_other_access: bool,
    /// It lacks what was committed seconds ago.
    #[serde(default)]
    pub is_behind: bool,
    /// What it says is wrong with itself.
    #[serde(default)]
    pub findings: Vec<Finding>,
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
    OtherStream,
    NotConfigured,
    Retired,
}

impl Group {
    pub(super) fn new(node: NodeId, report: Report, Roll { profiles, due }: &Roll, has_readers: bool) -> Group {
        let leader = report.leader.map(|seat| member_at(node, seat));
        let lost = leader.and_then(|leader| profiles.get(&leader)).map_or(0, |profile| profile.lost_messages);
        let member = |(seat, it): (usize, &MemberReport)| {
            let name = member_at(node, seat);
            let profile = profiles.get(&name);
            let pair = profile.zip(profiles.get(&node));
            Member {
                name,
                state: MemberState::new(it.standing, report.leader == Some(seat)),
                lag_messages: it.lag_messages,
                missing_messages: profile.and_then(|profile| Some(profile.missing_messages?.saturating_sub(lost))),
                hears_mesh: profile.map(|profile| !profile.lines.is_empty()),
                silent_s: it.silent_for.map(|span| span.as_secs_f64()),
                has_other_readers: has_readers && pair.is_some_and(|(its, own)| its.has_other_readers_than(own)),
                has_other_streams: pair.is_some_and(|(its, own)| its.streams != own.streams),
                has_other_access: pair
                    .and_then(|(its, own)| its.access.as_ref().zip(own.access.as_ref()))
                    .is_some_and(|(its, own)| its != own),
                is_behind: profile.is_some_and(|profile| profile.synced_through < *due),
                findings: profile.map(|profile| profile.findings.clone()).unwrap_or_default(),
            }
        };
        let mut members: Vec<Member> = report.members.iter().enumerate().map(member).collect();
        // It is no news that the others miss a member too.
        if members.iter().any(|member| !member.state.is_current()) {
            members.iter_mut().for_each(|member| member.findings.retain(|finding| !is_of_absence(finding)));
        }
        Group {
            leader,
            term: report.term,
            roster_serial: report.roster_serial,
            may_fail: may_fail(&members),
            waits_for: report.wait.iter().flat_map(|wait| &wait.absent).map(|&seat| member_at(node, seat)).collect(),
            may_excuse: report.wait.as_ref().is_some_and(|wait| wait.may_excuse),
            members,
        }
    }
}

impl Group {
    /// Makes the margin and the wait those of the whole site. `None` is a stream that is not open here.
    pub fn include(&mut self, of_stream: Option<&Group>) {
        self.may_fail = self.may_fail.min(of_stream.map_or(0, |it| it.may_fail));
        if let Some(other) = of_stream.filter(|it| !it.waits_for.is_empty()) {
            self.may_excuse = other.may_excuse && (self.may_excuse || self.waits_for.is_empty());
            self.waits_for = self.waits_for.iter().chain(&other.waits_for).copied().sorted().dedup().collect();
        }
    }
}

/// A majority must be left that keeps up, and in it one member that has the whole log and reaches the mesh.
fn may_fail(members: &[Member]) -> usize {
    let voters = || members.iter().filter(|member| member.keeps_up());
    // Of those that do not hear each other, only one counts.
    let parted = voters().filter(|member| member.findings.iter().any(is_of_absence)).skip(1).count();
    // A mesh that is down for all takes nothing from any of them.
    let hears_mesh = voters().filter_map(|member| member.hears_mesh).max();
    let heirs = voters().filter(|member| member.missing_messages == Some(0) && member.hears_mesh == hears_mesh);
    voters().count().saturating_sub(parted + members.len() / 2 + 1).min(heirs.count().saturating_sub(1))
}

fn is_of_absence(finding: &Finding) -> bool {
    finding.reason == "member_absent"
}

impl Member {
    pub(super) fn has_answered(&self) -> bool {
        self.hears_mesh.is_some()
    }

    fn keeps_up(&self) -> bool {
        let is_grave = |it: &Finding| condition_of(it) == Condition::DiskFails || it.reason == "stuck";
        self.state.is_current() && self.has_answered() && !self.is_behind && !self.findings.iter().any(is_grave)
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
            Standing::OtherStream => MemberState::OtherStream,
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
            MemberState::OtherStream => {
                "has a data folder of another stream. Move the wrong folder aside, and start its member on an empty one"
            }
            MemberState::NotConfigured => {
                "has replaced another, and is not in this member's charter: install the new one"
            }
            MemberState::Retired => "has been replaced",
        })
    }
}
