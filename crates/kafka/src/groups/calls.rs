//! The six calls that go to a group's coordinator.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::future::OptionFuture;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::leave_group_response::MemberResponse;
use kafka_protocol::messages::offset_commit_request::OffsetCommitRequestPartition;
use kafka_protocol::messages::offset_commit_response::{OffsetCommitResponsePartition, OffsetCommitResponseTopic};
use kafka_protocol::messages::offset_fetch_response::{OffsetFetchResponsePartition, OffsetFetchResponseTopic};
use kafka_protocol::messages::{
    HeartbeatRequest, HeartbeatResponse, JoinGroupRequest, JoinGroupResponse, LeaveGroupRequest, LeaveGroupResponse,
    OffsetCommitRequest, OffsetCommitResponse, OffsetFetchRequest, OffsetFetchResponse, SyncGroupRequest,
    SyncGroupResponse, TopicName,
};
use scree_api::v1::receiver_client::ReceiverClient;
use scree_api::v1::{ConfirmRequest, LocateRequest, Mark};
use scree_api::{Start, locate};
use tokio::time::timeout;
use tonic::Code;

use super::choosers::End;
use super::client::Client;
use super::coordinator::{Coordinator, SENDER_WAIT_MAX, State};
use super::membership::Claim;
use super::starts::UNKNOWN_END;
use super::table::Commit;
use super::ticket::Overdue;
use crate::connection::Connection;
use crate::cursor::unreadable;
use crate::limits::{METADATA_BYTES_MAX, NAME_BYTES_MAX, REQUEST_BYTES_MAX, RETRY_WAIT_MAX, TABLE_BYTES_MAX};
use crate::metadata::no_groups_here;
use crate::refusal::{CROWDED, error_code};
use crate::{Caller, Refusal};

/// A confirmation that fails is made again with the next heartbeat.
const CONFIRM_WAIT_MAX: Duration = Duration::from_millis(500);
/// Beyond any client's patience. One that is told to try again may do so behind its next commit.
const COMMIT_WAIT_MAX: Duration = Duration::from_secs(600);
/// Of OffsetFetch. Before it only a partition can have an error.
const VERSION_WITH_GROUPS_ERROR: i16 = 2;
/// Of LeaveGroup.
const VERSION_WITH_SEVERAL_LEAVERS: i16 = 3;

impl Connection {
    pub async fn join_group(&self, request: JoinGroupRequest, client: &str) -> JoinGroupResponse {
        let refused = JoinGroupResponse::default().with_member_id(request.member_id.clone());
        self.join(request, client).await.unwrap_or_else(|refusal| refused.with_error_code(refusal.logged().code()))
    }

    pub async fn sync_group(&self, request: SyncGroupRequest) -> SyncGroupResponse {
        self.note_member(&request.group_id);
        let assignment = self.sync(&request).await;
        let response = SyncGroupResponse::default().with_error_code(error_code(&assignment));
        response.with_assignment(assignment.unwrap_or_default())
    }

    /// A new group's member hears of no rebalance while it asks for an end, or may be about to. If the answer came
    /// afterwards, librdkafka would ask anew, and jump there from wherever it had got to.
    pub async fn heartbeat(&self, request: HeartbeatRequest, client: &str) -> HeartbeatResponse {
        let (name, instance) = (request.group_id.as_str(), request.group_instance_id.as_deref());
        let claim = Claim { id: &request.member_id, instance, generation: request.generation_id };
        self.note_member(name);
        let beat = |state: &mut State| match state.with_group(name, |it, now| it.handle_heartbeat(now, claim)) {
            Err(ResponseError::RebalanceInProgress) if may_be_asking(state, name, client) => Ok(()),
            outcome => Ok(outcome?),
        };
        let outcome = async { self.coordinator(name)?.visit(beat).await }.await;
        timeout(CONFIRM_WAIT_MAX, self.confirm(name, None)).await.ok();
        HeartbeatResponse::default().with_error_code(error_code(&outcome))
    }

    pub async fn leave_group(&self, request: LeaveGroupRequest, version: i16) -> LeaveGroupResponse {
        let name = request.group_id.as_str();
        let leave = |state: &mut State| {
            let mut leave = |id: &str, instance| state.with_group(name, |it, now| it.handle_leave(now, id, instance));
            if version < VERSION_WITH_SEVERAL_LEAVERS {
                leave(&request.member_id, None)?;
            }
            let answers = Vec::from_iter(request.members.iter().map(|member| {
                let error = leave(&member.member_id, member.group_instance_id.as_deref()).err();
                MemberResponse::default()
                    .with_member_id(member.member_id.clone())
                    .with_group_instance_id(member.group_instance_id.clone())
                    .with_error_code(error.map_or(0, |it| it.code()))
            }));
            if state.unread.contains(name) && !state.table.rosters.contains_key(name) {
                state.table.starts.forget(name);
                state.arrivals.forget(name);
            }
            Ok(answers)
        };
        let answers = async { self.coordinator(name)?.change(leave).await }.await;
        LeaveGroupResponse::default().with_error_code(error_code(&answers)).with_members(answers.unwrap_or_default())
    }

    /// The first poll applies it. It fails if it may be older than an operator's order, and a client that is still
    /// there then sends it again on a new connection.
    pub async fn offset_commit(&self, request: OffsetCommitRequest) -> Result<OffsetCommitResponse> {
        let (name, instance) = (request.group_id.as_str(), request.group_instance_id.as_deref());
        let claim = Claim { id: &request.member_id, instance, generation: request.generation_id_or_member_epoch };
        let mut response = OffsetCommitResponse::default();
        for topic in &request.topics {
            let mut answers = OffsetCommitResponseTopic::default().with_name(topic.name.clone());
            for partition in &topic.partitions {
                let mut outcome = self.commit(name, claim, &topic.name, partition).await;
                ensure!(
                    !matches!(outcome, Ok(false)),
                    "the offset of the group {name:?} may have been set since this commit was sent"
                );
                if outcome.is_ok() {
                    // A consumer with `assign` has no heartbeats, so only its retry would confirm again.
                    let confirmed =
                        timeout(SENDER_WAIT_MAX, self.confirm(name, Some(partition.committed_offset as u64))).await;
                    outcome = confirmed.unwrap_or_else(|_| Err(ResponseError::NotCoordinator.into())).and(outcome);
                }
                let answer = OffsetCommitResponsePartition::default().with_partition_index(partition.partition_index);
                answers.partitions.push(answer.with_error_code(error_code(&outcome)));
            }
            response.topics.push(answers);
        }
        Ok(response)
    }

    /// At NOT_COORDINATOR, librdkafka never asks again and never reads. So a leader says that it is not ready, and any
    /// other member fails, which ends the connection.
    pub async fn offset_fetch(
        &self,
        request: OffsetFetchRequest,
        version: i16,
        client: &str,
    ) -> Result<OffsetFetchResponse> {
        let name = request.group_id.as_str();
        let mut outcome = self.look_up(name, client).await;
        if outcome.as_ref().is_err_and(|refusal| refusal.error == ResponseError::NotCoordinator) {
            ensure!(self.front_end.host.seat().leads(), "an offset was asked of a member that does not lead");
            outcome = Err(ResponseError::CoordinatorLoadInProgress.into());
        }
        let (error_code, mut commit) = (error_code(&outcome), outcome.ok().flatten());
        let asked = match request.topics {
            // librdkafka would give the partition up, even if it has asked again for a later assignment.
            _ if error_code != 0 && version >= VERSION_WITH_GROUPS_ERROR => Vec::new(),
            Some(topics) => topics.into_iter().map(|topic| (topic.name, topic.partition_indexes)).collect(),
            None => Vec::from_iter(commit.iter().map(|_| (self.front_end.topic_name(), vec![0]))),
        };
        let mut answer = |topic: &str, index| {
            let answer = OffsetFetchResponsePartition::default().with_partition_index(index);
            match commit.as_mut().filter(|_| self.front_end.check_name(topic, index).is_ok()) {
                // The text goes once, however often the request names the partition.
                Some(Commit { offset, metadata }) => {
                    answer.with_committed_offset(*offset as i64).with_metadata(Some(std::mem::take(metadata).into()))
                }
                None => answer.with_committed_offset(-1).with_error_code(error_code),
            }
        };
        let topics = asked.into_iter().map(|(topic, indices): (TopicName, Vec<i32>)| {
            let partitions = indices.into_iter().map(|index| answer(&topic, index)).collect();
            OffsetFetchResponseTopic::default().with_partitions(partitions).with_name(topic)
        });
        Ok(OffsetFetchResponse::default().with_topics(topics.collect()).with_error_code(error_code))
    }

    /// The client counts as asking for an end until the result is dropped.
    pub fn note_question(&self, client: &str) -> Option<Arc<Arc<dyn Caller>>> {
        let question = Arc::new(self.caller.clone());
        self.front_end.coordinator()?.watch(|it| it.questions.push((client.to_owned(), Arc::downgrade(&question))));
        Some(question)
    }

    /// The latest offset for a member of a new group that has yet to begin.
    pub fn claim_end_at_arrival(&self, id: &str) -> Option<u64> {
        let client = Client { id, may_confirm: &|group| self.caller.may_confirm(group) };
        self.front_end.coordinator()?.with_arrivals(|it| it.handle_question(Instant::now(), client, &self.token))
    }

    /// Precedes the answer that `offset` is that end of the stream.
    pub async fn note_told(&self, client: &str, end: End, offset: u64) -> Result<(), Refusal> {
        let Some(coordinator) = self.front_end.coordinator() else { return Ok(()) };
        let client = Client { id: client, may_confirm: &|group| self.caller.may_confirm(group) };
        coordinator.watch(|state| state.unread.handle_reader(client));
        if coordinator.with_choosers(|choosers| choosers.handle_answer(client, end, offset)).await {
            let stored = coordinator.change(|state| Ok(state.table.choosers.handle_answer(client, end, offset))).await;
            stored.map_err(|_| ResponseError::NotLeaderOrFollower)?;
        }
        Ok(())
    }

    /// Precedes the first records from `offset`.
    pub async fn note_first_fetch(&self, id: &str, offset: u64) -> Result<(), Refusal> {
        let Some(coordinator) = self.front_end.coordinator() else { return Ok(()) };
        let client = Client { id, may_confirm: &|group| self.caller.may_confirm(group) };
        if !coordinator.with_choosers(|choosers| choosers.admit_reader(client, offset)).await {
            return Err(unreadable(format!(
                "a group without a commit has chosen its start again under the `client.id` {id:?}, and would skip \
                 what has come meanwhile; see `scree offsets`"
            )));
        }
        coordinator.note_reader(client, offset).await
    }

    fn is_member(&self, name: &str) -> bool {
        self.member_of.get().is_some_and(|it| it == name)
    }

    fn note_member(&self, name: &str) {
        self.member_of.get_or_init(|| name[..name.floor_char_boundary(NAME_BYTES_MAX)].to_owned());
    }

    async fn look_up(&self, name: &str, client: &str) -> Result<Option<Commit>, Refusal> {
        let (coordinator, is_member) = (self.coordinator(name)?, self.is_member(name));
        if is_member {
            coordinator.note_asker(name);
        }
        // A group that only waits for the sender has not begun, and must not be refused for that later.
        coordinator.with_arrivals(|arrivals| {
            if is_member || arrivals.lacks_clients(name) {
                arrivals.handle_call(Instant::now(), name, client);
            }
        });
        let (mut commit, needs_offer) = self.look_up_once(name, None).await?;
        let mut first_end = None;
        if needs_offer {
            let age = coordinator.with_arrivals(|it| it.age(Instant::now(), name));
            first_end = OptionFuture::from(age.map(|age| self.end_before(name, age))).await.transpose()?;
        }
        if is_member || needs_offer {
            coordinator.with_arrivals(|it| it.handle_offer(name, first_end));
        }
        if needs_offer {
            (commit, _) = self.look_up_once(name, Some(first_end.unwrap_or(UNKNOWN_END))).await?;
        }
        let watch = |state: &mut State| {
            let Some((offered, has_chosen)) = state.table.starts.open_offer(name) else { return Ok(()) };
            let has_room = state.shrink_to(TABLE_BYTES_MAX);
            let choosers = Some(&mut state.table.choosers).filter(|_| has_room);
            choosers.and_then(|it| it.handle_no_offset(Instant::now(), (client, name), offered, has_chosen)).ok_or_else(
                || {
                    let why = format!(
                        "too many consumers have asked where the group {name:?} is to begin; see `scree offsets`"
                    );
                    Refusal::new(ResponseError::GroupAuthorizationFailed, why)
                },
            )
        };
        let may_choose = |state: &mut State| state.table.starts.open_offer(name).is_some();
        if commit.is_none() && coordinator.watch(may_choose).ok_or(ResponseError::NotCoordinator)? {
            coordinator.change(watch).await?;
            coordinator.with_arrivals(|it| it.handle_no_offset(name, client));
        }
        Ok(commit)
    }

    /// The latest offset, as it was so long ago.
    async fn end_before(&self, name: &str, age: Duration) -> Result<u64, Refusal> {
        let request = LocateRequest { age_us: age.as_micros() as u64, ..Start::Now.into() };
        match timeout(SENDER_WAIT_MAX, locate(self.api.clone(), request)).await {
            Ok(Ok(found)) => Ok(found.from_position - 1),
            Ok(Err(status)) => {
                self.coordinator(name)?.with_arrivals(|it| it.forget(name));
                Err(match status.code() {
                    Code::PermissionDenied => unreadable(status.message()),
                    _ => Refusal::new(ResponseError::GroupAuthorizationFailed, status.message()),
                })
            }
            Err(_) => Err(ResponseError::CoordinatorLoadInProgress.into()),
        }
    }

    /// Also says whether the group lacked a start. With `end_max`, it is then offered the ends.
    async fn look_up_once(&self, name: &str, end_max: Option<u64>) -> Result<(Option<Commit>, bool), Refusal> {
        let overdue = || self.overdue.lock().expect("nothing panics under this lock");
        let earlier = overdue().take().filter(|it| it.group == name && it.since.elapsed() < RETRY_WAIT_MAX);
        let look_up = |state: &mut State| {
            self.follow_confirmation(state, name)?;
            check_offset(state, name)?;
            let (present, table) = (state.present(), &mut state.table);
            let commit = table.offset(name, &present);
            let commit = commit.map_err(|why| Refusal::new(ResponseError::GroupAuthorizationFailed, why))?;
            // A member whose session has run out meanwhile reads all the same.
            let needs_offer =
                table.needs_offer(name) || self.is_member(name) && commit.is_none() && table.starts.needs_offer(name);
            if let Some(end_max) = end_max.filter(|_| needs_offer) {
                self.check_room(state, name, !state.table.knows(name))?;
                state.table.starts.offer(name, present.start.min(end_max)..present.end.min(end_max));
            }
            let ticket = earlier.filter(|it| it.commit == commit).map_or_else(|| state.ticket(), |it| it.ticket);
            Ok((commit, needs_offer, ticket))
        };
        let coordinator = self.coordinator(name)?;
        let (commit, needs_offer, ticket) = coordinator.change(look_up).await?;
        let outcome = coordinator.redeem(SENDER_WAIT_MAX, ticket).await;
        if outcome.as_ref().is_err_and(|refusal| refusal.error == ResponseError::CoordinatorLoadInProgress) {
            *overdue() =
                Some(Overdue { group: name.to_owned(), commit: commit.clone(), ticket, since: Instant::now() });
        }
        outcome.map(|()| (commit, needs_offer))
    }

    async fn join(&self, request: JoinGroupRequest, client: &str) -> Result<JoinGroupResponse, Refusal> {
        let name = request.group_id.clone();
        let coordinator = self.coordinator(&name)?;
        coordinator.with_arrivals(|it| it.handle_call(Instant::now(), &name, client));
        // A member holds on to its request, and to the one that brought its assignment.
        let room = match request.member_id.as_str() {
            "" => self
                .caller
                .admit(2 * REQUEST_BYTES_MAX)
                .ok_or_else(|| Refusal::new(ResponseError::GroupMaxSizeReached, CROWDED)),
            _ => self.caller.reserve(2 * REQUEST_BYTES_MAX).ok_or(ResponseError::CoordinatorNotAvailable.into()),
        }?;
        let join = |state: &mut State| {
            self.follow_confirmation(state, &name)?;
            // A member that keeps its own offset never asks for the group's, so pruning that does not concern it.
            if state.table.commits.get(name.as_str()).is_none_or(|it| it.offset >= state.present().start) {
                check_offset(state, &name)?;
            }
            self.check_room(state, &name, request.member_id.is_empty())?;
            state.unread.handle_join(&name, client, !state.table.knows(&name));
            let has_offset = state.table.commits.contains_key(name.as_str());
            Ok(state.with_group(&name, |group, now| {
                if !has_offset {
                    group.gather_if_empty(now);
                }
                group.handle_join(now, request, client, room)
            })?)
        };
        let (joined, _) = coordinator.visit(join).await?;
        Ok(joined.await.map_err(|_| ResponseError::RebalanceInProgress)?)
    }

    async fn sync(&self, request: &SyncGroupRequest) -> Result<Bytes, Refusal> {
        let (name, coordinator) = (&request.group_id, self.coordinator(&request.group_id)?);
        let sync = |state: &mut State| Ok(state.with_group(name, |group, now| group.handle_sync(now, request))?);
        let (assignment, term) = coordinator.visit(sync).await?;
        let assignment = assignment.await.map_err(|_| ResponseError::RebalanceInProgress)?;
        // Or the next coordinator could still take the partition for an earlier generation's.
        coordinator.change(|state| state.check_term(term).map(|()| assignment)).await
    }

    /// Gives false if an operator's order may have overtaken it.
    async fn commit(
        &self,
        name: &str,
        claim: Claim<'_>,
        topic: &str,
        partition: &OffsetCommitRequestPartition,
    ) -> Result<bool, Refusal> {
        self.front_end.check_name(topic, partition.partition_index)?;
        let offset = u64::try_from(partition.committed_offset).map_err(|_| ResponseError::OffsetOutOfRange)?;
        let metadata = partition.committed_metadata.as_deref().unwrap_or_default().to_owned();
        if metadata.len() > METADATA_BYTES_MAX {
            return Err(ResponseError::OffsetMetadataTooLarge.into());
        }
        let commit = |state: &mut State| {
            self.follow_confirmation(state, name)?;
            self.vouch(state, name, offset)?;
            // A member has joined since the rollback. Nothing shows that of a consumer with `assign`.
            let is_news = state.table.commits.get(name).is_none_or(|it| it.offset < offset);
            if claim.generation < 0 && is_news && is_rolled_back(state, offset) {
                let why = format!(
                    "the stream was rolled back, so this commit for {name:?} may be of records that are gone; see `scree offsets`"
                );
                return Err(Refusal::new(ResponseError::GroupAuthorizationFailed, why));
            }
            let before = state.table.commits.get(name);
            // A member that pruning has not overtaken may commit, even if it has overtaken the last commit.
            if before.is_none() || claim.generation < 0 {
                check_offset(state, name)?;
            }
            self.check_room(state, name, before.is_none_or(|before| before.metadata.len() < metadata.len()))?;
            state.with_group(name, |group, now| group.check_commit(now, claim))?;
            // An order ends the members' generation. An outsider has none, and a kernel goes on resending what a
            // client has long given up, so all that is known of its commit's age is the connection's.
            if claim.generation < 0 && state.may_be_set_since(name, self.opened_at) {
                return Ok(false);
            }
            let before = state.table.commits.get(name).cloned();
            let advanced = state.table.advance(name, Commit { offset, metadata }, state.extent);
            if advanced.is_ok() && self.front_end.settings.readers.contains(name) {
                state.fallbacks.entry(name.to_owned()).or_insert(before);
            }
            advanced.map(|()| true).map_err(|reason| Refusal::new(ResponseError::OffsetOutOfRange, reason))
        };
        self.coordinator(name)?.revise(COMMIT_WAIT_MAX, commit).await
    }

    /// Lets the stream be pruned as far as a named reader's group has committed, once a majority has that commit.
    async fn confirm(&self, name: &str, stored: Option<u64>) -> Result<(), Refusal> {
        if !self.front_end.settings.readers.contains(name) {
            return Ok(());
        }
        let look_up = |state: &mut State| {
            let position = stored.or(state.table.commits.get(name).filter(|_| state.is_settled()).map(|it| it.offset));
            let Some(position) = position else { return Ok(None) };
            // Without a mark it is confirmed already, as by an operator's order.
            let after = self.vouch(state, name, position)?;
            Ok((after.is_some() || !is_rolled_back(state, position)).then_some((position, after)))
        };
        // The offset of the next record is the position of the last.
        let Some((position, after)) = self.coordinator(name)?.visit(look_up).await?.0 else { return Ok(()) };
        let stream = self.front_end.settings.stream.clone();
        let request = ConfirmRequest {
            reader: name.to_owned(),
            position,
            after,
            on_purpose: true,
            stream,
            ..ConfirmRequest::default()
        };
        let coordinator = self.coordinator(name)?;
        match ReceiverClient::new(self.api.clone()).confirm(request).await {
            Ok(_) => {
                let is_latest = |state: &State| state.table.commits.get(name).is_some_and(|it| it.offset <= position);
                coordinator.watch(|state| is_latest(state).then(|| state.fallbacks.remove(name)));
                Ok(())
            }
            Err(status) if status.code() == Code::Unavailable => Err(ResponseError::NotCoordinator.into()),
            Err(status) => {
                // Or a heartbeat would confirm it as soon as nothing is in the way, such as another reader's lease.
                if coordinator.watch(|state| state.fallbacks.contains_key(name)) != Some(false) {
                    coordinator
                        .revise(SENDER_WAIT_MAX, |state| {
                            state.take_back_commits(name);
                            Ok(())
                        })
                        .await?;
                }
                Err(Refusal::new(ResponseError::GroupAuthorizationFailed, status.message()))
            }
        }
    }

    /// Gives the mark that a named group's confirmation needs after a rollback. Each fetch since then has begun before
    /// the rollback, so a commit beyond all of them is of the history that was given up.
    fn vouch(&self, state: &State, name: &str, offset: u64) -> Result<Option<Mark>, Refusal> {
        if !is_rolled_back(state, offset) || !self.front_end.settings.readers.contains(name) {
            return Ok(None);
        }
        let furthest = self.front_end.furthest.lock().expect("nothing panics under this lock").clone();
        let is_confirmed = self.front_end.host.place(name).is_some_and(|place| place.confirmed >= offset);
        if furthest.position < offset && !is_confirmed {
            let why = format!("the group {name:?} commits offset {offset}, which nobody has read since the rollback");
            return Err(Refusal::new(ResponseError::GroupAuthorizationFailed, why));
        }
        Ok(Some(furthest).filter(|mark| mark.position >= offset))
    }

    fn follow_confirmation(&self, state: &mut State, name: &str) -> Result<(), Refusal> {
        match self.front_end.settings.readers.contains(name) {
            true => state.follow_confirmation(name, self.front_end.host.place(name)),
            false => Ok(()),
        }
    }

    fn check_room(&self, state: &mut State, name: &str, grows: bool) -> Result<(), Refusal> {
        let bytes_max = if state.table.knows(name) { TABLE_BYTES_MAX } else { TABLE_BYTES_MAX / 2 };
        let reason = match grows {
            true if !state.shrink_to(bytes_max) => {
                self.caller.note_refusal();
                "there are too many consumer groups; see `scree offsets`"
            }
            true if state.is_cramped && !self.front_end.settings.readers.contains(name) => {
                "the disk is full, and what is left is for the groups in `readers`"
            }
            _ => return Ok(()),
        };
        Err(Refusal::new(ResponseError::GroupMaxSizeReached, reason))
    }

    fn coordinator(&self, group: &str) -> Result<&Coordinator, Refusal> {
        let coordinator = self.front_end.coordinator().ok_or_else(no_groups_here)?;
        if !(1..=NAME_BYTES_MAX).contains(&group.len()) {
            return Err(ResponseError::InvalidGroupId.into());
        }
        if !self.caller.may_confirm(group) {
            let reason = format!("the certificate lacks scree:confirm:{group}");
            return Err(Refusal::new(ResponseError::GroupAuthorizationFailed, reason));
        }
        Ok(coordinator)
    }
}

fn may_be_asking(state: &mut State, name: &str, client: &str) -> bool {
    let has_no_start = state.table.offset(name, &state.present()) == Ok(None);
    let mut own = state.questions.iter().filter(|(asker, _)| asker == client);
    let is_asking = own.any(|(_, question)| question.upgrade().is_some_and(|caller| caller.may_confirm(name)));
    has_no_start && state.with_group(name, |group, now| group.is_settling(now))
        || !state.table.commits.contains_key(name) && is_asking
}

fn is_rolled_back(state: &State, offset: u64) -> bool {
    state.extent.and_then(|extent| extent.rolled_back).is_some_and(|span| span.contains(offset))
}

/// Refuses a group whose consumers would start again from an end.
fn check_offset(state: &State, name: &str) -> Result<(), Refusal> {
    let fault = state.table.find_fault(name, state.extent);
    fault.map_or(Ok(()), |fault| Err(Refusal::new(ResponseError::GroupAuthorizationFailed, fault)))
}
