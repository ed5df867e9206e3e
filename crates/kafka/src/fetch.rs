//! Fetch. Every request is a full one, since no fetch session is ever granted.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::fetch_request::FetchPartition;
use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use kafka_protocol::messages::{FetchRequest, FetchResponse};

use crate::Refusal;
use crate::connection::{Connection, deadline};
use crate::cursor::{Cursor, unreadable};
use crate::limits::{CURSOR_BYTES, FETCH_BYTES_MAX};
use crate::refusal::CROWDED;

impl Connection {
    pub async fn fetch(&self, request: FetchRequest, client: &str, cursor: &mut Option<Cursor>) -> FetchResponse {
        let (mut response, mut is_first) = (FetchResponse::default(), true);
        for topic in &request.topics {
            let mut answers = FetchableTopicResponse::default().with_topic(topic.topic.clone());
            for partition in &topic.partitions {
                let answer = match self.check_readable(&topic.topic, partition.partition) {
                    Ok(_) if std::mem::take(&mut is_first) => self.read(&request, partition, client, cursor).await,
                    Ok(_) => Err(Refusal::new(ResponseError::InvalidRequest, "the request names the partition twice")),
                    Err(refusal) => Err(refusal),
                };
                let refused = |refusal: Refusal| {
                    PartitionData::default().with_high_watermark(-1).with_error_code(refusal.logged().code())
                };
                answers.partitions.push(answer.unwrap_or_else(refused).with_partition_index(partition.partition));
            }
            response.responses.push(answers);
        }
        response
    }

    async fn read(
        &self,
        request: &FetchRequest,
        partition: &FetchPartition,
        client: &str,
        kept: &mut Option<Cursor>,
    ) -> Result<PartitionData, Refusal> {
        let offset = u64::try_from(partition.fetch_offset).map_err(|_| unreadable("the offset is negative"))?;
        let bytes = |wanted: i32| usize::try_from(wanted).unwrap_or(0).clamp(1, FETCH_BYTES_MAX);
        let bytes_max = bytes(request.max_bytes.min(partition.partition_max_bytes));
        let mut cursor = match kept.take() {
            Some(cursor) if cursor.offset == offset && cursor.batch_bytes_max <= bytes_max => cursor,
            // Its file may be there a moment longer, but ListOffsets already gives a later start.
            _ if self.front_end.host.extent().is_some_and(|it| it.is_serving && offset < it.start) => {
                return Err(unreadable(format!("offset {offset} is pruned")));
            }
            former => {
                let room = former.map(Cursor::into_room).or_else(|| self.caller.admit(CURSOR_BYTES));
                self.note_first_fetch(client, offset).await?;
                let room = room.ok_or_else(|| unreadable(CROWDED))?;
                Cursor::open(self.api.clone(), offset, bytes_max, room, self.front_end.furthest.clone())
            }
        };
        let records = cursor.take(bytes(request.min_bytes), bytes_max, deadline(request.max_wait_ms)).await?;
        // Clients take a high watermark at their own offset for the end of the stream, so none is given on a guess.
        let extent = self.front_end.host.extent();
        let end = cursor.end().zip(extent.and_then(|it| it.end)).map_or(-1, |(heard, held)| heard.max(held) as i64);
        *kept = Some(cursor);
        Ok(PartitionData::default()
            .with_high_watermark(end)
            .with_last_stable_offset(end)
            .with_log_start_offset(extent.map_or(-1, |extent| extent.start as i64))
            .with_records(Some(records)))
    }
}
