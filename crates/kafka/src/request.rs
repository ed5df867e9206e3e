//! The calls that are served, and their framing.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use kafka_protocol::messages::{
    ApiKey, FetchRequest, FindCoordinatorRequest, HeartbeatRequest, InitProducerIdRequest, JoinGroupRequest,
    LeaveGroupRequest, ListOffsetsRequest, MetadataRequest, OffsetCommitRequest, OffsetFetchRequest, RequestHeader,
    SyncGroupRequest,
};
use kafka_protocol::protocol::{Decodable, Encodable, StrBytes};

use crate::fields::{take, take_nullable};
use crate::limits::{PARTITIONS_MAX, PRODUCE_BYTES_MAX, REQUEST_BYTES_MAX, REQUEST_GROWTH_MAX};

/// Each ends before the version that brought tagged fields, but for ApiVersions, whose request is not looked at.
pub(crate) const VERSIONS: [(ApiKey, RangeInclusive<i16>); 13] = [
    // Old librdkafka compresses only if 0 is offered. No client then uses less than 3.
    (ApiKey::Produce, 0..=8),
    (ApiKey::Fetch, 4..=11),
    (ApiKey::ListOffsets, 1..=5),
    (ApiKey::Metadata, 0..=8),
    (ApiKey::OffsetCommit, 2..=7),
    (ApiKey::OffsetFetch, 1..=5),
    (ApiKey::FindCoordinator, 0..=2),
    (ApiKey::JoinGroup, 0..=5),
    (ApiKey::Heartbeat, 0..=3),
    (ApiKey::LeaveGroup, 0..=3),
    (ApiKey::SyncGroup, 0..=3),
    (ApiKey::ApiVersions, 0..=3),
    (ApiKey::InitProducerId, 0..=1),
];
const PRODUCE_VERSION_MIN: i16 = 3;

#[derive(Debug)]
pub struct Request {
    pub reply: Reply,
    pub client_id: StrBytes,
    pub call: Call,
}

#[derive(Debug)]
pub enum Call {
    ApiVersions { is_too_new: bool },
    Metadata(MetadataRequest),
    InitProducerId(InitProducerIdRequest),
    Produce(ProduceRequest),
    Fetch(FetchRequest),
    ListOffsets(ListOffsetsRequest),
    FindCoordinator(FindCoordinatorRequest),
    JoinGroup(JoinGroupRequest),
    SyncGroup(SyncGroupRequest),
    Heartbeat(HeartbeatRequest),
    LeaveGroup(LeaveGroupRequest),
    OffsetCommit(OffsetCommitRequest),
    OffsetFetch(OffsetFetchRequest),
}

/// The library's would make a gigabyte of a long request that is all empty topics.
#[derive(Debug)]
pub struct ProduceRequest {
    pub is_transactional: bool,
    pub wants_answer: bool,
    pub timeout_ms: i32,
    /// Each with its partitions' numbers and record batches.
    pub topics: Vec<(StrBytes, Vec<(i32, Bytes)>)>,
}

/// How to answer one request.
#[derive(Clone, Copy, Debug)]
pub struct Reply {
    correlation_id: i32,
    pub(crate) version: i16,
}

/// The memory that a request of this length and API key takes, until it is answered. Fails if it is too long.
pub fn memory_bytes(length: usize, key: i16) -> Result<usize> {
    let is_produce = key == ApiKey::Produce as i16;
    let (bytes_max, growth) = if is_produce { (PRODUCE_BYTES_MAX, 2) } else { (REQUEST_BYTES_MAX, REQUEST_GROWTH_MAX) };
    ensure!((2..=bytes_max).contains(&length), "a request has {length} bytes, and the limit is {bytes_max}");
    Ok(length * growth)
}

impl Request {
    /// `frame` is without its length. Kafka has no answer for a request that cannot be read.
    pub fn decode(mut frame: Bytes) -> Result<Request> {
        let header = RequestHeader::decode(&mut frame, 1)?;
        let (key, mut version, body) = (header.request_api_key, header.request_api_version, &mut frame);
        let served = VERSIONS.iter().find(|(it, versions)| *it as i16 == key && versions.contains(&version));
        let call = match served.map(|(key, _)| key) {
            Some(ApiKey::ApiVersions) => Call::ApiVersions { is_too_new: false },
            Some(ApiKey::Metadata) => Call::Metadata(Decodable::decode(body, version)?),
            Some(ApiKey::InitProducerId) => Call::InitProducerId(Decodable::decode(body, version)?),
            Some(ApiKey::Produce) if version >= PRODUCE_VERSION_MIN => {
                Call::Produce(ProduceRequest::decode(body).context("a Produce is malformed, or for too many topics")?)
            }
            Some(ApiKey::Fetch) => Call::Fetch(Decodable::decode(body, version)?),
            Some(ApiKey::ListOffsets) => Call::ListOffsets(Decodable::decode(body, version)?),
            Some(ApiKey::FindCoordinator) => Call::FindCoordinator(Decodable::decode(body, version)?),
            Some(ApiKey::JoinGroup) => Call::JoinGroup(Decodable::decode(body, version)?),
            Some(ApiKey::SyncGroup) => Call::SyncGroup(Decodable::decode(body, version)?),
            Some(ApiKey::Heartbeat) => Call::Heartbeat(Decodable::decode(body, version)?),
            Some(ApiKey::LeaveGroup) => Call::LeaveGroup(Decodable::decode(body, version)?),
            Some(ApiKey::OffsetCommit) => Call::OffsetCommit(Decodable::decode(body, version)?),
            Some(ApiKey::OffsetFetch) => Call::OffsetFetch(Decodable::decode(body, version)?),
            None if key == ApiKey::ApiVersions as i16 => {
                version = 0;
                Call::ApiVersions { is_too_new: true }
            }
            _ => bail!(
                "version {version} of the call with API key {key} is not served; a client that does not ask for the versions must be set to Kafka 2.3"
            ),
        };
        let reply = Reply { correlation_id: header.correlation_id, version };
        Ok(Request { reply, client_id: header.client_id.unwrap_or_default(), call })
    }
}

impl ProduceRequest {
    fn decode(body: &mut Bytes) -> Option<ProduceRequest> {
        let mut entries_left = 2 * PARTITIONS_MAX;
        let mut take_count = |body: &mut Bytes| {
            let count = body.try_get_u32().ok()? as usize;
            entries_left = entries_left.checked_sub(count)?;
            Some(count)
        };
        let take_partition = |body: &mut Bytes| {
            let (index, length) = (body.try_get_i32().ok()?, body.try_get_i32().ok()?);
            Some((index, take_nullable(body, length.into()).ok()?.unwrap_or_default()))
        };
        let length = body.try_get_i16().ok()?;
        let is_transactional = take_nullable(body, length.into()).ok()?.is_some();
        let (acks, timeout_ms, mut topics) = (body.try_get_i16().ok()?, body.try_get_i32().ok()?, Vec::new());
        for _ in 0..take_count(body)? {
            let length = body.try_get_i16().ok()?;
            let name = StrBytes::from_utf8(take(body, length).ok()?).ok()?;
            topics.push((name, (0..take_count(body)?).map(|_| take_partition(body)).collect::<Option<_>>()?));
        }
        Some(ProduceRequest { is_transactional, wants_answer: acks != 0, timeout_ms, topics })
    }
}

impl Reply {
    /// With its length and its header.
    pub(crate) fn frame(self, response: &impl Encodable) -> Result<Bytes> {
        let length = 4 + response.compute_size(self.version)?;
        let mut frame = BytesMut::with_capacity(4 + length);
        frame.put_i32(length.try_into()?);
        frame.put_i32(self.correlation_id);
        response.encode(&mut frame, self.version)?;
        Ok(frame.freeze())
    }
}
