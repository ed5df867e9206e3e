//! Keeps a producer from going on behind a record that has failed.
//!
//! The stream takes no number before the one below it, so it is enough to guard the failed one. kafkajs gives that to
//! its next record, and librdkafka comes round to it again. Java and kafka-python rightly use it for the first half of a
//! batch that was too large.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use kafka_protocol::ResponseError;

use crate::Refusal;
use crate::limits::FENCES_MAX;
use crate::records::{Origin, first_record};

/// The latest is last.
#[derive(Default)]
pub struct Fences(Mutex<VecDeque<Fence>>);

struct Fence {
    producer: String,
    sequence: u32,
    /// The only record that may have this number, if any may.
    record: Option<u64>,
}

impl Fences {
    /// That batch has been refused for good.
    pub fn raise(&self, producer: &str, origin: Origin, batch: Bytes) {
        let record = first_record(batch).filter(|_| origin.epoch == 0);
        let mut fences = self.lock();
        let earlier = find(&fences, producer, origin).and_then(|index| fences.remove(index));
        let record = earlier.map_or(record, |earlier| earlier.record).filter(|_| origin.epoch == 0);
        if fences.len() == FENCES_MAX {
            fences.pop_front();
        }
        fences.push_back(Fence { producer: producer.to_owned(), sequence: origin.sequence, record });
    }

    pub fn check(&self, producer: &str, origin: Origin, batch: Bytes) -> Result<(), Refusal> {
        // It has given up on some records, and numbers the rest anew. The stream may have those already.
        if origin.epoch != 0 {
            return Err(fenced());
        }
        let mut fences = self.lock();
        let Some(index) = find(&fences, producer, origin) else { return Ok(()) };
        fences[index].record.filter(|&record| Some(record) == first_record(batch)).ok_or_else(fenced)?;
        fences.remove(index);
        Ok(())
    }

    fn lock(&self) -> MutexGuard<'_, VecDeque<Fence>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

fn fenced() -> Refusal {
    let reason =
        "an earlier record of this producer has failed, so going on could skip or double some; start a new one";
    Refusal::new(ResponseError::ProducerFenced, reason)
}

fn find(fences: &VecDeque<Fence>, producer: &str, origin: Origin) -> Option<usize> {
    fences.iter().rposition(|fence| fence.sequence == origin.sequence && fence.producer == producer)
}
