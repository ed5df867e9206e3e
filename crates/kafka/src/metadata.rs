//! The calls by which a client finds out what is served, and by whom. Each member of an end is a broker.

use std::time::Duration;

use anyhow::{Context, Result};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::metadata_response::{
    MetadataResponseBroker, MetadataResponsePartition, MetadataResponseTopic,
};
use kafka_protocol::messages::{
    ApiVersionsResponse, BrokerId, FindCoordinatorRequest, FindCoordinatorResponse, MetadataRequest, MetadataResponse,
    TopicName,
};

use crate::connection::retry_for;
use crate::records::no_transactions;
use crate::request::VERSIONS;
use crate::{FrontEnd, Refusal, Seat};

/// An election is over sooner.
const ELECTION_WAIT_MAX: Duration = Duration::from_secs(1);
/// The other kinds of coordinator are for transactions and share groups.
const OF_CONSUMER_GROUP: i8 = 0;

pub fn api_versions(is_too_new: bool) -> ApiVersionsResponse {
    let served = VERSIONS.map(|(key, versions)| {
        let (oldest, newest) = versions.into_inner();
        ApiVersion::default().with_api_key(key as i16).with_min_version(oldest).with_max_version(newest)
    });
    let error_code = if is_too_new { ResponseError::UnsupportedVersion.code() } else { 0 };
    ApiVersionsResponse::default().with_api_keys(served.into()).with_error_code(error_code)
}

impl FrontEnd {
    pub(crate) async fn metadata(&self, request: MetadataRequest, version: i16) -> Result<MetadataResponse> {
        let leader = self.leader().await?.node_id;
        let replicas = Vec::from_iter(self.brokers().map(|broker| broker.node_id));
        let partition = MetadataResponsePartition::default()
            .with_leader_id(leader)
            .with_replica_nodes(replicas.clone())
            .with_isr_nodes(replicas);
        let names = match request.topics.filter(|topics| version > 0 || !topics.is_empty()) {
            Some(topics) => topics.into_iter().filter_map(|topic| topic.name).collect(),
            None => vec![self.topic_name()],
        };
        let describe = |name: TopicName| {
            let topic = MetadataResponseTopic::default();
            match self.check_name(&name, 0) {
                Ok(()) => topic.with_name(Some(name)).with_partitions(vec![partition.clone()]),
                Err(error) => topic.with_name(Some(name)).with_error_code(error.code()),
            }
        };
        Ok(MetadataResponse::default()
            .with_brokers(self.brokers().collect())
            .with_cluster_id(Some(if self.coordinator().is_some() { "scree-receiver" } else { "scree-sender" }.into()))
            .with_controller_id(leader)
            .with_topics(names.into_iter().map(describe).collect()))
    }

    pub(crate) async fn find_coordinator(&self, request: &FindCoordinatorRequest) -> Result<FindCoordinatorResponse> {
        let leader = match request.key_type {
            OF_CONSUMER_GROUP if self.coordinator().is_none() => Err(no_groups_here()),
            OF_CONSUMER_GROUP => Ok(self.leader().await?),
            _ => Err(no_transactions()),
        };
        let response = FindCoordinatorResponse::default();
        Ok(match leader {
            Ok(broker) => response.with_node_id(broker.node_id).with_host(broker.host).with_port(broker.port),
            Err(refusal) => response
                .with_node_id(BrokerId(-1))
                .with_port(-1)
                .with_error_code(refusal.logged().code())
                .with_error_message(Some(refusal.reason.into())),
        })
    }

    pub(crate) fn topic_name(&self) -> TopicName {
        TopicName(self.settings.topic.clone().into())
    }

    /// The leader's, as clients are told.
    pub(crate) fn leading_seat(&self) -> Option<usize> {
        // An end that lists a spare may have been retired for it, and must then draw no clients.
        let may_be_retired = |seat: &Seat| self.settings.brokers.len() > seat.members && !self.host.is_admitted();
        Some(self.host.seat()).filter(|seat| !may_be_retired(seat))?.leader
    }

    /// Its error ends the connection. Told that there is no leader, a client would keep asking a member that is cut off.
    async fn leader(&self) -> Result<MetadataResponseBroker> {
        let seat = retry_for(ELECTION_WAIT_MAX, || self.leading_seat()).await.context("no leader is known")?;
        self.brokers()
            .find(|it| it.node_id == BrokerId(seat as i32))
            .context("`brokers` in [endpoint.kafka] lacks the member that leads")
    }

    fn brokers(&self) -> impl Iterator<Item = MetadataResponseBroker> {
        self.brokers.all().into_iter().map(|(seat, (host, port))| {
            let broker = MetadataResponseBroker::default().with_node_id(BrokerId(seat.into()));
            broker.with_host(host.into()).with_port(port.into())
        })
    }
}

pub fn no_groups_here() -> Refusal {
    Refusal::new(ResponseError::GroupAuthorizationFailed, "this is the sender; consume at the receiver")
}
