//! ListOffsets: where the stream begins and ends, and where it was at some time.

use std::ops::Range;
use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::list_offsets_response::{ListOffsetsPartitionResponse, ListOffsetsTopicResponse};
use kafka_protocol::messages::{ListOffsetsRequest, ListOffsetsResponse};
use scree_api::v1::ReadRequest;
use scree_api::{Reader, describe};
use tokio::time::{Instant, timeout_at};
use tonic::Code;

use crate::Refusal;
use crate::connection::Connection;
use crate::cursor::unreadable;

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
/// Stands for no offset, and for no time.
const NONE: i64 = -1;
/// The request has no limit of its own. After this one, the client is told to ask again.
const WAIT_MAX: Duration = Duration::from_secs(3);

impl Connection {
    pub async fn list_offsets(&self, request: ListOffsetsRequest) -> ListOffsetsResponse {
        let (mut response, deadline) = (ListOffsetsResponse::default(), Instant::now() + WAIT_MAX);
        for topic in request.topics {
            let mut answers = ListOffsetsTopicResponse::default().with_name(topic.name.clone());
            for asked in topic.partitions {
                let answer = ListOffsetsPartitionResponse::default().with_partition_index(asked.partition_index);
                let search = self.find_offset(&topic.name, asked.partition_index, asked.timestamp);
                answers.partitions.push(match timeout_at(deadline, search).await {
                    Ok(Ok((offset, unix_ms))) => answer.with_offset(offset).with_timestamp(unix_ms),
                    Ok(Err(refusal)) => answer.with_error_code(refusal.logged().code()),
                    Err(_) => answer.with_error_code(ResponseError::LeaderNotAvailable.code()),
                });
            }
            response.topics.push(answers);
        }
        response
    }

    /// Also gives the record's time, if the search was by time.
    async fn find_offset(&self, topic: &str, partition: i32, unix_ms: i64) -> Result<(i64, i64), Refusal> {
        self.check_readable(topic, partition)?;
        let caught_up = self.front_end.host.extent().filter(|extent| extent.end.is_some());
        match (unix_ms, caught_up) {
            // That needs no sender, so what has arrived can be read while the mesh is down.
            (EARLIEST, Some(extent)) => Ok((extent.start as i64, NONE)),
            (EARLIEST, None) => Ok((self.kept_offsets().await?.start as i64, NONE)),
            (LATEST, _) => Ok((self.kept_offsets().await?.end as i64, NONE)),
            (0.., _) => self.bisect(unix_ms).await,
            _ => Err(ResponseError::UnsupportedVersion.into()),
        }
    }

    async fn kept_offsets(&self) -> Result<Range<u64>, Refusal> {
        let described = describe(self.api.clone()).await.map_err(|status| unreadable(status.message()))?;
        Ok(described.first_position - 1..described.end_position)
    }

    /// Goes by the times of acceptance. Producers' own times have no order, and would take a scan of the whole log.
    async fn bisect(&self, unix_ms: i64) -> Result<(i64, i64), Refusal> {
        let (Range { mut start, mut end }, mut found) = (self.kept_offsets().await?, (NONE, NONE));
        while start < end {
            let middle = start.midpoint(end);
            match self.accepted_unix_ms(middle).await? {
                accepted if accepted >= unix_ms => (end, found) = (middle, (middle as i64, accepted)),
                _ => start = middle + 1,
            }
        }
        Ok(found)
    }

    async fn accepted_unix_ms(&self, offset: u64) -> Result<i64, Refusal> {
        let request = ReadRequest { from_position: offset + 1, ..ReadRequest::default() };
        let messages = match Reader::new(self.api.clone(), request).next_batch().await {
            // It has just been pruned.
            Err(status) if status.code() == Code::OutOfRange => Err(ResponseError::LeaderNotAvailable.into()),
            messages => messages.map_err(|status| unreadable(status.message())),
        }?;
        let unix_us = messages.iter().flatten().next().and_then(|message| message.accepted_unix_us);
        Ok((unix_us.unwrap_or(0) / 1000) as i64)
    }
}
