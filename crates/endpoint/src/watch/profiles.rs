//! What the members of a group say of themselves unasked, ten times a second.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use scree_base::{Incarnation, NodeId};
use scree_group::{Fitness, Seat};
use scree_mesh::Line;
use scree_stream::Endpoint;

use super::findings::{PROBE_S_MAX, READ_S_MAX};
use super::roll_call::Roll;
use super::{Watch, members};
use crate::driver::Role;
use crate::site::peers::{Gossip, Profile};

/// A member that has not said more in that time may have a thread that hangs.
const PROFILE_AGE_MAX: Duration = Duration::from_secs(3);
/// A member is behind if it lacks what was committed at the first of so many samples, which is three seconds ago.
const COMMITTED_SAMPLES: usize = 4;

#[derive(Default)]
pub struct Profiles {
    latest: BTreeMap<NodeId, Heard>,
    /// See [`Profile::access`].
    access: BTreeMap<NodeId, String>,
    drops_unconfirmed: BTreeMap<NodeId, bool>,
    way: (Vec<Line>, Option<f32>, u32),
    /// The group's position at the last few samples, oldest first.
    committed: VecDeque<u64>,
}

struct Heard {
    profile: Profile,
    incarnation: Option<Incarnation>,
    at: Instant,
}

impl<R: Role> Watch<R> {
    pub fn own_profile(&self) -> Profile {
        let findings = self.status().summary.findings.into_iter().filter(members::is_own).collect();
        // Before the holes, since a snapshot that comes in between raises the position and makes one.
        let synced_through = self.synced_through();
        let (missing_messages, report) = self.driver.inspect(|role, _| {
            let seated = &role.leadership().seated;
            (seated.missing_here(), seated.report())
        });
        let (lines, crawl_rate, ability) = self.samples().profiles.way.clone();
        Profile {
            readers: self.readers.clone(),
            drops_unconfirmed: Some(self.drops_unconfirmed),
            streams: if self.is_of_main() { self.papers.known.names().clone() } else { BTreeSet::new() },
            ability,
            synced_through,
            missing_messages,
            lost_messages: report.missing.within(&report.lost).positions(),
            lines,
            crawl_rate,
            findings,
            access: self.is_of_main().then(|| self.papers.access.as_ref().map(|it| it.digest()).unwrap_or_default()),
        }
    }

    /// Call it before that profile is sent.
    pub fn tell_ahead(&self, own: &Profile) {
        self.peers.iter().for_each(|it| it.gossip_to_all(&Gossip::DropsUnconfirmed(self.node, self.drops_unconfirmed)));
        if let Some((peers, digest)) = self.peers.as_ref().zip(own.access.clone()) {
            peers.gossip_to_all(&Gossip::Access(self.node, digest));
        }
    }

    pub fn note_access(&self, member: NodeId, digest: String) {
        if self.node.seats().any(|it| it == member) {
            self.samples().profiles.access.insert(member, digest);
        }
    }

    pub fn note_drops_unconfirmed(&self, member: NodeId, drops: bool) {
        if self.node.seats().any(|it| it == member) {
            self.samples().profiles.drops_unconfirmed.insert(member, drops);
        }
    }

    /// Adds what the member has told ahead of it.
    pub(super) fn complete(&self, member: NodeId, profile: Profile) -> Profile {
        let told = &self.samples().profiles;
        let drops_unconfirmed = told.drops_unconfirmed.get(&member).copied().or(profile.drops_unconfirmed);
        Profile { access: told.access.get(&member).cloned().or(profile.access), drops_unconfirmed, ..profile }
    }

    pub fn set_way(&self, lines: Vec<Line>, crawl_rate: Option<f32>, ability: u32) {
        self.samples().profiles.way = (lines, crawl_rate, ability);
    }

    /// As far as the probe and the clients' reads show it.
    pub fn fitness(&self) -> Fitness {
        let (probe, [_, _, read_age]) = (self.probe.read(), self.driver.job_ages());
        if probe.failure.is_some() || probe.taken_at.elapsed().as_secs_f64() > PROBE_S_MAX {
            Fitness::Unwritable
        } else if read_age.as_secs_f64() > READ_S_MAX {
            Fitness::Impaired
        } else {
            Fitness::Fit
        }
    }

    pub fn note_profile(&self, member: NodeId, profile: Profile) {
        if let Some(&incarnation) = self.incarnations().get(&member) {
            let profile = self.complete(member, profile);
            self.samples().profiles.latest.insert(member, Heard { profile, incarnation, at: Instant::now() });
        }
    }

    pub fn profiles_of_others(&self) -> impl Iterator<Item = (Seat, Profile)> {
        let others = self.last_roll().profiles.into_iter().filter(|&(member, _)| member != self.node);
        others.map(|(member, profile)| (member.seat().into(), profile))
    }

    /// Unless a majority has been heard, and all that were have this member's `readers` and `drop_unconfirmed`.
    pub fn are_readers_disputed(&self, own: &Profile) -> bool {
        let others = Vec::from_iter(self.profiles_of_others());
        others.len() < self.incarnations().len() / 2 || others.iter().any(|(_, it)| it.has_other_readers_than(own))
    }

    /// What an earlier incarnation has said was of a disk that may be gone.
    pub(super) fn last_roll(&self) -> Roll {
        let incarnations = self.incarnations();
        let Profiles { latest, committed, .. } = &self.samples().profiles;
        let holds = |(member, heard): &(&NodeId, &Heard)| {
            incarnations.get(member) == Some(&heard.incarnation) && heard.at.elapsed() < PROFILE_AGE_MAX
        };
        Roll {
            profiles: latest.iter().filter(holds).map(|(&member, heard)| (member, heard.profile.clone())).collect(),
            // A rollback lowers the position.
            due: committed.iter().copied().min().filter(|_| committed.len() == COMMITTED_SAMPLES).unwrap_or(0),
        }
    }

    /// At each sample.
    pub(super) fn note_committed(&self) {
        let Some(report) = self.group_report() else { return };
        let committed = &mut self.samples().profiles.committed;
        if committed.len() == COMMITTED_SAMPLES {
            committed.pop_front();
        }
        committed.push_back(report.committed.position);
    }

    /// The last committed position on this member's disk.
    pub(super) fn synced_through(&self) -> u64 {
        let synced = |report: scree_group::Report| {
            Some(report.committed.position - report.members[usize::from(self.node.seat())].lag_messages?)
        };
        self.group_report().and_then(synced).unwrap_or(0)
    }

    fn incarnations(&self) -> BTreeMap<NodeId, Option<Incarnation>> {
        self.driver.inspect(|role, _| {
            let Some(member) = role.leadership().seated.member() else { return BTreeMap::new() };
            let of = |(name, seat)| (name, member.incarnation_of(seat).filter(|_| name != self.node));
            self.node.seats().zip(0..member.roster().seats.len()).map(of).collect()
        })
    }
}
