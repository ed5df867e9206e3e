//! ListOffsets: where the stream begins and ends, and where it was at some time.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::list_offsets_response::{ListOffsetsPartitionResponse, ListOffsetsTopicResponse};
use kafka_protocol::messages::{ListOffsetsRequest, ListOffsetsResponse};
use scree_api::v1::ReadRequest;
use scree_api::{Reader, describe};
use scree_log::Span;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, timeout_at};
use tonic::Code;
use tonic::transport::Channel;

use crate::Refusal;
use crate::connection::Connection;
use crate::cursor::unreadable;
use crate::groups::End;
use crate::limits::RETRY_WAIT_MAX;
use crate::timeline::Timeline;

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
/// Stands for no offset, and for no time.
const NONE: i64 = -1;
/// The request has no limit of its own. After this one, the client is told to ask again. Java hangs up after 30 s.
const WAIT_MAX: Duration = Duration::from_secs(20);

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
        client: &str,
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
                    (Ok(timeline), unix_ms @ 0..) => self.find_time(timeline, unix_ms, search, deadline).await,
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

    async fn find_end(&self, end: End, client: &str, deadline: Instant) -> Result<(i64, i64), Refusal> {
        let _question = self.note_question(client);
        let offset = match self.front_end.host.extent().filter(|extent| extent.end.is_some()) {
            // That needs no sender, so what has arrived can be read while the mesh is down.
            Some(extent) if end == End::Earliest => extent.start,
            _ => {
                let kept = timeout_at(deadline, kept_offsets(&self.api)).await.map_err(|_| not_yet())??;
                if end == End::Earliest { kept.start } else { kept.end }
            }
        };
        self.note_told(client, end, offset).await?;
        Ok((offset as i64, NONE))
    }

    /// Also gives the record's time.
    async fn find_time(
        &self,
        timeline: &Arc<Timeline>,
        unix_ms: i64,
        kept: &mut Option<Search>,
        deadline: Instant,
    ) -> Result<(i64, i64), Refusal> {
        let earlier = kept.take().filter(|it| it.unix_ms == unix_ms && it.asked_at.elapsed() < RETRY_WAIT_MAX);
        let start = || JoinSet::from_iter([search(self.api.clone(), timeline.clone(), unix_ms)]);
        let mut task = earlier.map_or_else(start, |it| it.task);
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

/// The first record that was accepted at that time or later. Lost ones are passed over if an earlier time follows them.
async fn search(api: Channel, timeline: Arc<Timeline>, unix_ms: i64) -> Result<(i64, i64), Refusal> {
    let (kept, unix_us, own) = (kept_offsets(&api).await?, (unix_ms as u64).saturating_mul(1000), timeline.clone());
    let earlier = spawn_blocking(move || own.before(unix_us)).await.map_err(|_| not_yet())?;
    let mut unread = earlier.gaps_in(Span::new(kept.start + 1, kept.end));
    let mut loss = None;
    'spans: while let Some(Span { first: mut position, last }) = unread.at_or_after(0) {
        let mut reader = Reader::new(api.clone(), ReadRequest { from_position: position, ..ReadRequest::default() });
        while position <= last {
            let messages = match reader.next_batch().await {
                Ok(messages) => messages.ok_or_else(not_yet)?,
                Err(status) if matches!(status.code(), Code::OutOfRange | Code::DataLoss) => {
                    let next = timeline.next_held(position).filter(|&next| next > position).ok_or_else(not_yet)?;
                    loss = (status.code() == Code::DataLoss).then(|| (next, unreadable(status.message())));
                    unread.remove(Span::new(1, next - 1));
                    continue 'spans;
                }
                Err(status) => return Err(unreadable(status.message())),
            };
            let mut times = messages.iter().map(|it| (it.position, it.accepted_unix_us.unwrap_or(0)));
            if let Some((found, accepted)) = times.find(|&(_, accepted)| accepted >= unix_us) {
                let doubt = loss.filter(|&(next, _)| next == found);
                return doubt.map_or(Ok((found as i64 - 1, (accepted / 1000) as i64)), |(_, refusal)| Err(refusal));
            }
            position += messages.len() as u64;
        }
        unread.remove(Span::new(1, last));
    }
    Ok((NONE, NONE))
}

/// At LEADER_NOT_AVAILABLE, librdkafka asks again but hands its program the first answer's -1, which means "the end".
fn not_yet() -> Refusal {
    ResponseError::OffsetNotAvailable.into()
}
