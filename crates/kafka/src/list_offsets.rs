//! ListOffsets: where the stream begins and ends, and where it was at some time.

use std::ops::Range;
use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::list_offsets_response::{ListOffsetsPartitionResponse, ListOffsetsTopicResponse};
use kafka_protocol::messages::{ListOffsetsRequest, ListOffsetsResponse};
use scree_api::v1::ReadRequest;
use scree_api::{Reader, describe};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};
use tonic::Code;
use tonic::transport::Channel;

use crate::Refusal;
use crate::connection::Connection;
use crate::cursor::unreadable;
use crate::groups::{Client, End};

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
/// Stands for no offset, and for no time.
const NONE: i64 = -1;
/// The request has no limit of its own. After this one, the client is told to ask again. Java hangs up after 30 s.
const WAIT_MAX: Duration = Duration::from_secs(20);
/// A client that asks later than this is not asking again, and wants a fresh answer.
const RETRY_WAIT_MAX: Duration = Duration::from_secs(3);

/// A search by time, which goes on while its client is told to ask again.
pub struct Search {
    unix_ms: i64,
    asked_at: Instant,
    task: JoinSet<Result<(i64, i64), Refusal>>,
}

impl Connection {
    pub async fn list_offsets(
        &self,
        request: ListOffsetsRequest,
        client: &Client,
        search: &mut Option<Search>,
    ) -> ListOffsetsResponse {
        let (mut response, deadline) = (ListOffsetsResponse::default(), Instant::now() + WAIT_MAX);
        for topic in request.topics {
            let mut answers = ListOffsetsTopicResponse::default().with_name(topic.name.clone());
            for asked in topic.partitions {
                let answer = ListOffsetsPartitionResponse::default().with_partition_index(asked.partition_index);
                let found = match (self.check_readable(&topic.name, asked.partition_index), asked.timestamp) {
                    (Err(refusal), _) => Err(refusal),
                    (_, EARLIEST) => self.find_end(End::Earliest, client, deadline).await,
                    (_, LATEST) => self.find_end(End::Latest, client, deadline).await,
                    (_, unix_ms @ 0..) => self.find_time(unix_ms, search, deadline).await,
                    _ => Err(ResponseError::UnsupportedVersion.into()),
                };
                answers.partitions.push(match found {
                    Ok((offset, unix_ms)) => answer.with_offset(offset).with_timestamp(unix_ms),
                    Err(refusal) => answer.with_error_code(refusal.logged().code()),
                });
            }
            response.topics.push(answers);
        }
        response
    }

    async fn find_end(&self, end: End, client: &Client, deadline: Instant) -> Result<(i64, i64), Refusal> {
        let asked_at = std::time::Instant::now();
        let offset = match self.front_end.host.extent().filter(|extent| extent.end.is_some()) {
            // That needs no sender, so what has arrived can be read while the mesh is down.
            Some(extent) if end == End::Earliest => extent.start,
            _ => {
                let kept = timeout_at(deadline, kept_offsets(&self.api)).await.map_err(|_| not_yet())??;
                if end == End::Earliest { kept.start } else { kept.end }
            }
        };
        Ok((self.note_told(asked_at, client, end, offset).await as i64, NONE))
    }

    /// Also gives the record's time.
    async fn find_time(
        &self,
        unix_ms: i64,
        kept: &mut Option<Search>,
        deadline: Instant,
    ) -> Result<(i64, i64), Refusal> {
        let earlier = kept.take().filter(|it| it.unix_ms == unix_ms && it.asked_at.elapsed() < RETRY_WAIT_MAX);
        let mut task = earlier.map_or_else(|| JoinSet::from_iter([bisect(self.api.clone(), unix_ms)]), |it| it.task);
        match timeout_at(deadline, task.join_next()).await {
            Ok(Some(Ok(found))) => found,
            _ => {
                *kept = Some(Search { unix_ms, asked_at: Instant::now(), task }).filter(|it| !it.task.is_empty());
                Err(not_yet())
            }
        }
    }
}

async fn kept_offsets(api: &Channel) -> Result<Range<u64>, Refusal> {
    let described = describe(api.clone()).await.map_err(|status| unreadable(status.message()))?;
    Ok(described.first_position - 1..described.end_position)
}

/// Goes by the times of acceptance. Producers' own times have no order, and would take a scan of the whole log.
async fn bisect(api: Channel, unix_ms: i64) -> Result<(i64, i64), Refusal> {
    let (Range { mut start, mut end }, mut found) = (kept_offsets(&api).await?, (NONE, NONE));
    while start < end {
        let middle = start.midpoint(end);
        match accepted_unix_ms(&api, middle).await? {
            accepted if accepted >= unix_ms => (end, found) = (middle, (middle as i64, accepted)),
            _ => start = middle + 1,
        }
    }
    Ok(found)
}

async fn accepted_unix_ms(api: &Channel, offset: u64) -> Result<i64, Refusal> {
    let request = ReadRequest { from_position: offset + 1, ..ReadRequest::default() };
    let messages = match Reader::new(api.clone(), request).next_batch().await {
        // It has just been pruned.
        Err(status) if status.code() == Code::OutOfRange => Err(not_yet()),
        messages => messages.map_err(|status| unreadable(status.message())),
    }?;
    let unix_us = messages.iter().flatten().next().and_then(|message| message.accepted_unix_us);
    Ok((unix_us.unwrap_or(0) / 1000) as i64)
}

/// At LEADER_NOT_AVAILABLE, librdkafka asks again but hands its program the first answer's -1, which means "the end".
fn not_yet() -> Refusal {
    ResponseError::OffsetNotAvailable.into()
}
