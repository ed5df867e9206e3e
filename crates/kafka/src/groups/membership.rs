//! One consumer group's members, by Kafka's classic protocol: all join, the first assigns, and all sync. It does no IO.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::join_group_response::JoinGroupResponseMember;
use kafka_protocol::messages::{JoinGroupRequest, JoinGroupResponse, SyncGroupRequest};
use kafka_protocol::protocol::StrBytes;
use tokio::sync::oneshot;

use super::starts::is_naming;
use super::table::{Profile, Roster};
use crate::Room;
use crate::connection::millis;
use crate::limits::{MEMBERS_MAX, NAME_BYTES_MAX, PROTOCOLS_MAX};

/// The longest is Kafka's.
const SESSION_TIMEOUTS_MS: RangeInclusive<i32> = 1000..=30 * 60 * 1000;
/// Like Kafka's `group.initial.rebalance.delay.ms`.
const GATHERING_TIME: Duration = Duration::from_secs(1);
/// From an assignment until its member has asked for its offset and for an end, and has fetched.
const SETTLING_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Group {
    generation: i32,
    phase: Phase,
    gathers_until: Option<Instant>,
    settles_until: Option<Instant>,
    /// The first leads.
    members: Vec<Member>,
}

/// A rebalance goes on without the members that miss a phase's deadline.
#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Stable,
    Joining(Instant),
    Syncing(Instant),
}

struct Member {
    profile: Profile,
    heard_at: Instant,
    /// Without that it can neither come back nor leave.
    knows_id: bool,
    /// Empty until it has joined at this coordinator.
    protocols: Vec<JoinGroupRequestProtocol>,
    assignment: Option<Bytes>,
    joining: Option<oneshot::Sender<JoinGroupResponse>>,
    syncing: Option<oneshot::Sender<Bytes>>,
    room: Option<Room>,
}

/// Who a request says that it comes from.
#[derive(Clone, Copy)]
pub struct Claim<'a> {
    pub id: &'a str,
    pub instance: Option<&'a str>,
    pub generation: i32,
}

impl Group {
    pub fn restore(now: Instant, Roster { generation, is_stable, members }: Roster) -> Group {
        let members = members.into_iter().map(|profile| Member::new(now, profile)).collect();
        let mut group = Group { generation, members, ..Group::default() };
        if !is_stable {
            group.rebalance(now);
        }
        group
    }

    /// `None` if it has no members.
    pub fn roster(&self) -> Option<Roster> {
        let members = Vec::from_iter(self.members.iter().map(|member| member.profile.clone()));
        let is_stable = self.phase == Phase::Stable;
        (!members.is_empty()).then_some(Roster { generation: self.generation, is_stable, members })
    }

    /// Has consumers that start together share the first generation. It is for a group without an offset: if librdkafka
    /// loses the partition while it looks up where to begin, it goes on to read it all the same (`journal/kafka.md`).
    pub fn gather_if_empty(&mut self, now: Instant) {
        if self.members.is_empty() {
            self.gathers_until = Some(now + GATHERING_TIME);
        }
    }

    /// The answer comes once all have joined. If it is dropped, the member is to join again.
    pub fn handle_join(
        &mut self,
        now: Instant,
        request: JoinGroupRequest,
        client: &str,
        room: Room,
    ) -> Result<oneshot::Receiver<JoinGroupResponse>, ResponseError> {
        let (profile, is_new) = (Profile::of(&request, client)?, request.member_id.is_empty());
        let index = match &profile.instance {
            _ if !is_new => self.find(&profile.id, profile.instance.as_deref())?,
            Some(instance) => self.find_instance(instance).unwrap_or(self.members.len()),
            None => self.members.len(),
        };
        if index >= MEMBERS_MAX {
            return Err(ResponseError::GroupMaxSizeReached);
        }
        let others = self.members.iter().enumerate().filter(|(other, _)| *other != index).map(|(_, member)| member);
        common_protocol(&request.protocols, others).ok_or(ResponseError::InconsistentGroupProtocol)?;
        let ((answer, answered), mut member) = (oneshot::channel(), Member::new(now, profile));
        (member.protocols, member.joining, member.room) = (request.protocols, Some(answer), Some(room));
        member.knows_id = !is_new;
        match self.members.get_mut(index) {
            Some(former) => *former = member,
            None => self.members.push(member),
        }
        self.rebalance(now);
        Ok(answered)
    }

    /// The assignment comes once the leader has made it. If it is dropped, the member is to join again.
    pub fn handle_sync(
        &mut self,
        now: Instant,
        request: &SyncGroupRequest,
    ) -> Result<oneshot::Receiver<Bytes>, ResponseError> {
        let (id, instance) = (&request.member_id, request.group_instance_id.as_deref());
        let index = self.check(now, Claim { id, instance, generation: request.generation_id })?;
        match self.phase {
            Phase::Syncing(_) if index == 0 => self.assign(now, request),
            Phase::Syncing(_) => {}
            Phase::Stable if self.members[index].assignment.is_some() => {}
            _ => return Err(ResponseError::RebalanceInProgress),
        }
        let (answer, answered) = oneshot::channel();
        self.members[index].syncing = Some(answer);
        for member in &mut self.members {
            if let Some(assignment) = &member.assignment
                && let Some(answer) = member.syncing.take()
            {
                member.heard_at = now;
                answer.send(assignment.clone()).ok();
            }
        }
        Ok(answered)
    }

    pub fn handle_heartbeat(&mut self, now: Instant, claim: Claim) -> Result<(), ResponseError> {
        self.check(now, claim)?;
        if matches!(self.phase, Phase::Joining(_)) { Err(ResponseError::RebalanceInProgress) } else { Ok(()) }
    }

    /// Whether the last assignment is so recent that its member may be about to ask where to begin.
    pub fn is_settling(&self, now: Instant) -> bool {
        self.settles_until.is_some_and(|until| now < until)
    }

    /// A member that has an instance may be named by that alone.
    pub fn handle_leave(&mut self, now: Instant, id: &str, instance: Option<&str>) -> Result<(), ResponseError> {
        let by_instance = instance.filter(|_| id.is_empty()).and_then(|instance| self.find_instance(instance));
        self.members.remove(by_instance.map_or_else(|| self.find(id, instance), Ok)?);
        self.rebalance(now);
        Ok(())
    }

    /// A member may commit until the partition can be another's. An outsider may while there are no members.
    pub fn check_commit(&mut self, now: Instant, claim: Claim) -> Result<(), ResponseError> {
        if claim.generation < 0 && self.members.is_empty() {
            return Ok(());
        }
        self.check(now, claim)?;
        if matches!(self.phase, Phase::Syncing(_)) { Err(ResponseError::RebalanceInProgress) } else { Ok(()) }
    }

    /// Says whether the roster may have changed.
    pub fn handle_timeout(&mut self, now: Instant) -> bool {
        let is_overdue = matches!(self.phase, Phase::Joining(deadline) | Phase::Syncing(deadline) if now >= deadline);
        let count = self.members.len();
        self.members.retain_mut(|member| {
            if member.is_waiting() {
                member.heard_at = now;
            }
            let is_in_session = now < member.heard_at + millis(member.profile.session_timeout_ms);
            member.is_waiting() || (member.knows_id && !is_overdue && is_in_session)
        });
        let is_due = self.gathers_until.take_if(|until| now >= *until).is_some() || self.members.len() < count;
        if is_due {
            self.rebalance(now);
        }
        is_due
    }

    /// Begins one, unless it has begun, and goes on to its second phase if all have joined.
    fn rebalance(&mut self, now: Instant) {
        let deadline = now + millis(self.members.iter().map(|it| it.profile.rebalance_timeout_ms).fold(0, i32::max));
        if !matches!(self.phase, Phase::Joining(_)) {
            self.phase = Phase::Joining(deadline);
            self.members.iter_mut().for_each(|member| (member.assignment, member.syncing) = (None, None));
        }
        let have_all_joined = self.gathers_until.is_none() && self.members.iter().all(Member::is_waiting);
        let Some(leader) = self.members.first().filter(|_| have_all_joined) else { return };
        let protocol = common_protocol(&leader.protocols, self.members.iter()).expect("each join has checked that");
        self.generation = self.generation.checked_add(1).unwrap_or(1);
        self.phase = Phase::Syncing(deadline);
        let mut for_leader = Vec::from_iter(self.members.iter().map(|member| member.describe(&protocol)));
        let joined = JoinGroupResponse::default()
            .with_generation_id(self.generation)
            .with_leader(leader.profile.id.clone().into())
            .with_protocol_name(Some(protocol));
        for Member { profile, joining, heard_at, knows_id, .. } in &mut self.members {
            let own = joined.clone().with_member_id(profile.id.clone().into());
            joining.take().and_then(|answer| answer.send(own.with_members(std::mem::take(&mut for_leader))).ok());
            (*heard_at, *knows_id) = (now, true);
        }
    }

    fn assign(&mut self, now: Instant, request: &SyncGroupRequest) {
        self.phase = Phase::Stable;
        // Each must still have the time to join again.
        let limits = self.members.iter().map(|it| millis(it.profile.rebalance_timeout_ms) / 2);
        self.settles_until = Some(now + limits.fold(SETTLING_TIME, Duration::min));
        for member in &mut self.members {
            let given = request.assignments.iter().find(|it| *it.member_id == member.profile.id);
            member.assignment = Some(given.map(|it| it.assignment.clone()).unwrap_or_default());
        }
    }

    fn check(&mut self, now: Instant, claim: Claim) -> Result<usize, ResponseError> {
        let index = self.find(claim.id, claim.instance)?;
        if claim.generation != self.generation {
            return Err(ResponseError::IllegalGeneration);
        }
        self.members[index].heard_at = now;
        Ok(index)
    }

    fn find(&self, id: &str, instance: Option<&str>) -> Result<usize, ResponseError> {
        let is_replaced = instance.is_some_and(|instance| self.find_instance(instance).is_some());
        let error = if is_replaced { ResponseError::FencedInstanceId } else { ResponseError::UnknownMemberId };
        self.members.iter().position(|member| member.profile.id == id).ok_or(error)
    }

    fn find_instance(&self, instance: &str) -> Option<usize> {
        self.members.iter().position(|member| member.profile.instance.as_deref() == Some(instance))
    }
}

impl Member {
    fn new(now: Instant, profile: Profile) -> Member {
        let (protocols, assignment, joining, syncing, room) = Default::default();
        Member { profile, heard_at: now, knows_id: true, protocols, assignment, joining, syncing, room }
    }

    /// It sends no heartbeats meanwhile.
    fn is_waiting(&self) -> bool {
        self.joining.as_ref().is_some_and(|it| !it.is_closed())
            || self.syncing.as_ref().is_some_and(|it| !it.is_closed())
    }

    fn metadata(&self, protocol: &str) -> Option<&Bytes> {
        self.protocols.iter().find(|it| *it.name == *protocol).map(|it| &it.metadata)
    }

    fn describe(&self, protocol: &str) -> JoinGroupResponseMember {
        JoinGroupResponseMember::default()
            .with_member_id(self.profile.id.clone().into())
            .with_group_instance_id(self.profile.instance.clone().map(StrBytes::from))
            .with_metadata(self.metadata(protocol).cloned().unwrap_or_default())
    }
}

impl Profile {
    fn of(request: &JoinGroupRequest, client: &str) -> Result<Profile, ResponseError> {
        let &JoinGroupRequest { session_timeout_ms, rebalance_timeout_ms, .. } = request;
        let instance = request.group_instance_id.as_deref().map(str::to_owned);
        if !SESSION_TIMEOUTS_MS.contains(&session_timeout_ms) {
            return Err(ResponseError::InvalidSessionTimeout);
        }
        if instance.as_ref().is_some_and(|it| it.len() > NAME_BYTES_MAX) || request.protocols.len() > PROTOCOLS_MAX {
            return Err(ResponseError::InvalidRequest);
        }
        let id = match request.member_id.as_str() {
            "" if is_naming(client) => format!("{client}-{:032x}", rand::random::<u128>()),
            "" => format!("{:032x}", rand::random::<u128>()),
            id => id.to_owned(),
        };
        // Version 0 has only the one timeout.
        let rebalance_timeout_ms = rebalance_timeout_ms.max(session_timeout_ms);
        Ok(Profile { id, instance, session_timeout_ms, rebalance_timeout_ms })
    }
}

/// The first of these that no member is known to lack.
fn common_protocol<'a>(
    offered: &[JoinGroupRequestProtocol],
    members: impl Iterator<Item = &'a Member> + Clone,
) -> Option<StrBytes> {
    let is_common = |name: &&StrBytes| members.clone().all(|it| it.protocols.is_empty() || it.metadata(name).is_some());
    offered.iter().map(|protocol| &protocol.name).find(is_common).cloned()
}

#[cfg(test)]
mod tests {
    use super::*;

    const SESSION: Duration = Duration::from_secs(10);

    fn join(group: &mut Group, now: Instant, id: &str, instance: &'static str) -> oneshot::Receiver<JoinGroupResponse> {
        let request = JoinGroupRequest::default()
            .with_member_id(id.to_owned().into())
            .with_group_instance_id(Some(instance.into()))
            .with_session_timeout_ms(SESSION.as_millis() as i32)
            .with_protocols(vec![JoinGroupRequestProtocol::default()]);
        group.handle_join(now, request, "", Box::new(())).unwrap()
    }

    fn sync(group: &mut Group, now: Instant, joined: &JoinGroupResponse) {
        let request = SyncGroupRequest::default().with_member_id(joined.member_id.clone());
        group.handle_sync(now, &request.with_generation_id(joined.generation_id)).unwrap().try_recv().unwrap();
    }

    fn claim(joined: &JoinGroupResponse) -> Claim<'_> {
        Claim { id: &joined.member_id, instance: None, generation: joined.generation_id }
    }

    fn with_one_member(now: Instant) -> (Group, JoinGroupResponse) {
        let mut group = Group::default();
        let joined = join(&mut group, now, "", "a").try_recv().unwrap();
        sync(&mut group, now, &joined);
        (group, joined)
    }

    #[test]
    fn a_newcomer_that_hangs_up_is_not_waited_for() {
        let now = Instant::now();
        let (mut group, first) = with_one_member(now);
        drop(join(&mut group, now, "", "b"));
        let mut again = join(&mut group, now, &first.member_id, "a");
        assert!(group.handle_timeout(now));
        assert_eq!(again.try_recv().unwrap().members.len(), 1);
    }

    #[test]
    fn members_that_start_together_share_the_first_generation() {
        let (start, mut group) = (Instant::now(), Group::default());
        let answers = [(start, "a"), (start + GATHERING_TIME / 2, "b")].map(|(now, instance)| {
            group.handle_timeout(now);
            group.gather_if_empty(now);
            join(&mut group, now, "", instance)
        });
        assert!(group.handle_timeout(start + GATHERING_TIME));
        assert_eq!(answers.map(|mut answer| answer.try_recv().unwrap().generation_id), [1, 1]);
    }

    #[test]
    fn a_member_may_commit_until_a_rebalance_goes_on_without_it() {
        let start = Instant::now();
        let (mut group, first) = with_one_member(start);
        let mut second = join(&mut group, start, "", "b");
        let (early, late) = (start + SESSION / 2, start + SESSION);
        assert_eq!(group.handle_heartbeat(early, claim(&first)), Err(ResponseError::RebalanceInProgress));
        assert_eq!((group.handle_timeout(early), group.check_commit(early, claim(&first))), (false, Ok(())));
        assert!(second.try_recv().is_err() && group.handle_timeout(late));
        let second = second.try_recv().unwrap();
        assert_eq!((&second.leader, second.members.len()), (&second.member_id, 1));
        sync(&mut group, late, &second);
        assert_eq!(group.check_commit(late, claim(&first)), Err(ResponseError::UnknownMemberId));
        let outdated = Claim { generation: first.generation_id, ..claim(&second) };
        assert_eq!(group.check_commit(late, outdated), Err(ResponseError::IllegalGeneration));
    }

    #[test]
    fn a_member_outlasts_its_coordinator_by_one_session() {
        let start = Instant::now();
        let (group, member) = with_one_member(start);
        let later = start + 9 * SESSION;
        let mut group = Group::restore(later, group.roster().unwrap());
        assert_eq!(group.handle_heartbeat(later, claim(&member)), Ok(()));
        assert!(!group.handle_timeout(later + SESSION / 2) && group.handle_timeout(later + SESSION));
        assert_eq!(group.roster(), None);
    }

    #[test]
    fn an_instance_that_starts_again_takes_its_place_at_once() {
        let now = Instant::now();
        let (mut group, former) = with_one_member(now);
        assert_eq!(join(&mut group, now, "", "a").try_recv().unwrap().members.len(), 1);
        let former = Claim { instance: Some("a"), ..claim(&former) };
        assert_eq!(group.handle_heartbeat(now, former), Err(ResponseError::FencedInstanceId));
    }
}
