//! ListOffsets: where the stream begins and ends, and where it was at some time.

use std::time::{Duration, SystemTime};

use kafka_protocol::ResponseError;
use kafka_protocol::messages::list_offsets_response::{ListOffsetsPartitionResponse, ListOffsetsTopicResponse};
use kafka_protocol::messages::{ListOffsetsRequest, ListOffsetsResponse};
use scree_api::{Channel, Start, locate};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use crate::Refusal;
use crate::connection::Connection;
use crate::cursor::unreadable;
use crate::groups::End;
use crate::limits::RETRY_WAIT_MAX;

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
/// Stands for no offset, and for no time.
const NONE: i64 = -1;
/// The first that has OFFSET_NOT_AVAILABLE.
const VERSION_WITH_NOT_YET: i16 = 5;
/// The request has no limit of its own. After this one, the client is told to ask again. Java hangs up after 30 s.
const WAIT_MAX: Duration = Duration::from_secs(20);

/// A search for an end or a time. It goes on while its client is told to ask again, so the answer is to the first question.
pub struct Search {
    timestamp: i64,
    asked_at: Instant,
    task: JoinSet<Result<(i64, i64), Refusal>>,
}

impl Connection {
    pub async fn list_offsets(
        &self,
        request: ListOffsetsRequest,
        (client, version): (&str, i16),
        search: &mut Option<Search>,
    ) -> ListOffsetsResponse {
        let (mut response, deadline) = (ListOffsetsResponse::default(), Instant::now() + WAIT_MAX);
        for topic in request.topics {
            let mut answers = ListOffsetsTopicResponse::default().with_name(topic.name.clone());
            for asked in topic.partitions {
                let answer = ListOffsetsPartitionResponse::default().with_partition_index(asked.partition_index);
                let found = match (self.check_readable(&topic.name, asked.partition_index), asked.timestamp) {
                    (Err(refusal), _) => Err(refusal),
                    (_, EARLIEST) => self.find_end(End::Earliest, client, search, deadline).await,
                    (_, LATEST) => self.find_end(End::Latest, client, search, deadline).await,
                    (_, unix_ms @ 0..) => self.find(unix_ms, search, deadline).await,
                    _ => Err(ResponseError::UnsupportedVersion.into()),
                };
                answers.partitions.push(match found {
                    Ok((offset, unix_ms)) => answer.with_offset(offset).with_timestamp(unix_ms),
                    // librdkafka takes this one in the same way.
                    Err(refusal) if refusal == not_yet() && version < VERSION_WITH_NOT_YET => {
                        answer.with_error_code(ResponseError::NetworkException.code())
                    }
                    Err(refusal) => answer.with_error_code(refusal.logged().code()),
                });
            }
            response.topics.push(answers);
        }
        response
    }

    async fn find_end(
        &self,
        end: End,
        client: &str,
        search: &mut Option<Search>,
        deadline: Instant,
    ) -> Result<(i64, i64), Refusal> {
        let (_question, end_at_arrival) = (self.note_question(client), self.claim_end_at_arrival(client));
        let offset = match (end, self.front_end.host.extent().filter(|extent| extent.end.is_some())) {
            // That needs no sender, so what has arrived can be read while the mesh is down.
            (End::Earliest, Some(extent)) => extent.start,
            (End::Earliest, None) => self.find(EARLIEST, search, deadline).await?.0 as u64,
            (End::Latest, _) if let Some(end) = end_at_arrival => end,
            (End::Latest, _) => self.find(LATEST, search, deadline).await?.0 as u64,
        };
        self.note_told(client, end, offset).await?;
        Ok((offset as i64, NONE))
    }

    /// Also gives the record's time, if it is a time that is asked for.
    async fn find(&self, timestamp: i64, kept: &mut Option<Search>, deadline: Instant) -> Result<(i64, i64), Refusal> {
        let earlier = kept.take().filter(|it| it.timestamp == timestamp && it.asked_at.elapsed() < RETRY_WAIT_MAX);
        let start = || JoinSet::from_iter([search(self.api.clone(), timestamp)]);
        let mut task = earlier.map_or_else(start, |it| it.task);
        match timeout_at(deadline, task.join_next()).await {
            Ok(Some(Ok(found))) => found,
            _ => {
                *kept = Some(Search { timestamp, asked_at: Instant::now(), task }).filter(|it| !it.task.is_empty());
                Err(not_yet())
            }
        }
    }
}

async fn search(api: Channel, timestamp: i64) -> Result<(i64, i64), Refusal> {
    let start = match timestamp {
        EARLIEST => Start::Oldest,
        LATEST => Start::Now,
        unix_ms => Start::Time(SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms as u64)),
    };
    let ask = async || locate(api.clone(), start).await.map_err(|status| unreadable(status.message()));
    let mut found = ask().await?;
    // That may be the end of before an outage, with the record in its backlog. No offset would send the client beyond.
    if timestamp >= 0 && found.accepted_unix_us.is_none() {
        found = ask().await?;
    }
    let offset = found.from_position as i64 - 1;
    Ok(match (start, found.accepted_unix_us) {
        (Start::Time(_), Some(unix_us)) => (offset, (unix_us / 1000) as i64),
        (Start::Time(_), None) => (NONE, NONE),
        _ => (offset, NONE),
    })
}

/// At LEADER_NOT_AVAILABLE, librdkafka asks again but hands its program the first answer's -1, which means "the end".
fn not_yet() -> Refusal {
    ResponseError::OffsetNotAvailable.into()
}
