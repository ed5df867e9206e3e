//! One reader follows the stream. Another reads it all again after each start of the receiver.

use std::collections::BTreeMap;
use std::time::Duration;

use scree_stream::{Horizon, Message, ProducerId, Reader, Store};

use super::producers::Producers;
use crate::Score;

const READ_BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub struct Readers {
    /// The follower, then the one that reads again.
    readers: Vec<Reader>,
    /// Producer and seq, by position.
    stream: Vec<(ProducerId, u64)>,
    last_seqs: BTreeMap<ProducerId, u64>,
}

impl Readers {
    pub fn reconnect(&mut self, store: &Store) {
        self.readers = [self.stream.len() as u64 + 1, 1].map(|position| store.reader(position, false)).into();
    }

    pub fn read(
        &mut self,
        now: Duration,
        horizon: &Horizon,
        producers: &Producers,
        score: &mut Score,
    ) -> Result<(), String> {
        for index in 0..self.readers.len() {
            loop {
                let first = self.readers[index].position();
                let messages = self.readers[index].read(horizon, READ_BYTES_MAX).map_err(|error| error.to_string())?;
                if messages.is_empty() {
                    break;
                }
                for (position, message) in (first..).zip(&messages) {
                    if self.check(position, message, producers)? {
                        score.note_output(now, message.payload.len() as u32);
                    }
                }
            }
        }
        Ok(())
    }

    pub fn have_read_all_twice(&self) -> bool {
        self.readers.iter().all(|reader| reader.position() > self.stream.len() as u64)
    }

    /// Returns whether the message is seen for the first time.
    fn check(&mut self, position: u64, message: &Message, producers: &Producers) -> Result<bool, String> {
        let (name, seq) = (String::from_utf8_lossy(&message.producer), message.seq);
        let id = ProducerId::of(&name);
        let broken = |what: &str| Err(format!("message {seq} of {name} at {} {what}", message.position));
        if message.position != position {
            return broken("leaves a gap");
        }
        if producers.payload(id, seq).is_none_or(|payload| payload != message.payload) {
            return broken("is altered or forged");
        }
        if let Some(&earlier) = self.stream.get(position as usize - 1) {
            return if earlier == (id, seq) { Ok(false) } else { broken("has taken the place of another") };
        }
        if self.last_seqs.insert(id, seq).unwrap_or(0) + 1 != seq {
            return broken("is repeated or out of order");
        }
        self.stream.push((id, seq));
        Ok(true)
    }
}
