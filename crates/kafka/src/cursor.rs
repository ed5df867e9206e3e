//! A consumer's place in the stream. It lasts from one Fetch to the next, and reads a little ahead.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use kafka_protocol::ResponseError;
use scree_api::v1::{Mark, ReadRequest};
use scree_api::{Channel, Event, HEARTBEAT_MS, Reader};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};
use tonic::Status;

use crate::{Refusal, Room, records};

/// The mark of the furthest record that any cursor has read.
pub type Furthest = Arc<Mutex<Mark>>;

pub struct Cursor {
    /// Of the next record to be given.
    pub offset: u64,
    /// Only a batch of one record is longer.
    pub batch_bytes_max: usize,
    /// Known once the receiver has caught up, and the sender has answered it since this cursor was opened.
    end: Option<u64>,
    items: mpsc::Receiver<Result<Item, Status>>,
    /// What did not fit the last answer.
    held: Option<Result<Item, Status>>,
    _reading: JoinSet<Option<()>>,
    room: Room,
}

enum Item {
    Batch { bytes: Bytes, count: u64 },
    End(Option<u64>),
}

impl Cursor {
    pub fn open(api: Channel, offset: u64, batch_bytes_max: usize, room: Room, furthest: Furthest) -> Cursor {
        let request = ReadRequest { from_position: offset + 1, heartbeat_ms: HEARTBEAT_MS, ..ReadRequest::default() };
        let ((sender, items), mut reading) = (mpsc::channel(2), JoinSet::new());
        reading.spawn(read(Reader::new(api, request), batch_bytes_max, sender, furthest));
        Cursor { offset, batch_bytes_max, end: None, items, held: None, _reading: reading, room }
    }

    pub fn into_room(self) -> Room {
        self.room
    }

    /// Waits for `bytes_min` of record batches until the deadline. Only the first batch may go beyond `bytes_max`.
    pub async fn take(&mut self, bytes_min: usize, bytes_max: usize, deadline: Instant) -> Result<Bytes, Refusal> {
        let (mut batches, mut total) = (Vec::new(), 0);
        while let Some(item) = self.next((total < bytes_min).then_some(deadline)).await {
            match item {
                Ok(Item::End(end)) => self.end = end,
                Ok(Item::Batch { bytes, count }) if total == 0 || total + bytes.len() <= bytes_max => {
                    (total, self.offset) = (total + bytes.len(), self.offset + count);
                    batches.push(bytes);
                }
                Err(status) if total == 0 => return Err(unreadable(status.message())),
                item => {
                    self.held = Some(item);
                    break;
                }
            }
        }
        Ok(if let [only] = &batches[..] { only.clone() } else { batches.concat().into() })
    }

    pub fn end(&self) -> Option<u64> {
        self.end.map(|end| end.max(self.offset))
    }

    async fn next(&mut self, deadline: Option<Instant>) -> Option<Result<Item, Status>> {
        match self.held.take().or_else(|| self.items.try_recv().ok()) {
            None => timeout_at(deadline?, self.items.recv()).await.ok()?,
            ready => ready,
        }
    }
}

/// The reader waits while the receiver catches up, and at a hole.
async fn read(
    mut reader: Reader,
    bytes_max: usize,
    items: mpsc::Sender<Result<Item, Status>>,
    furthest: Furthest,
) -> Option<()> {
    let opened_at = Instant::now();
    loop {
        match reader.next_event().await {
            Ok(Some(Event::Messages(messages))) => {
                if let Some(last) = messages.last()
                    && let mut furthest = furthest.lock().expect("nothing panics under this lock")
                    && furthest.position < last.position
                {
                    // A slice would keep the whole response.
                    *furthest = Mark { position: last.position, digest: Bytes::copy_from_slice(&last.digest) };
                }
                let (mut rest, mut batches) = (&messages[..], Vec::new());
                while !rest.is_empty() {
                    let (bytes, count) = records::encode_front(rest, bytes_max);
                    batches.push(Item::Batch { bytes, count: count as u64 });
                    rest = &rest[count..];
                }
                drop(messages);
                for batch in batches {
                    items.send(Ok(batch)).await.ok()?;
                }
            }
            Ok(Some(Event::Heartbeat(it))) => {
                let is_heard =
                    it.sender_heard_ms_ago.is_some_and(|ms| u128::from(ms) <= opened_at.elapsed().as_millis());
                let end = (!it.catching_up && is_heard).then_some(it.end_position);
                items.send(Ok(Item::End(end))).await.ok()?;
            }
            Ok(_) => {}
            Err(status) => return items.send(Err(status)).await.ok(),
        }
    }
}

/// For an offset that cannot be read, whatever the cause. Kafka has OFFSET_OUT_OF_RANGE for some, at which a consumer
/// jumps to an end in silence. Of a Fetch's other errors, this is the one that every client reports.
pub fn unreadable(reason: impl ToString) -> Refusal {
    Refusal::new(ResponseError::TopicAuthorizationFailed, reason)
}
