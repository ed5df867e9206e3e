//! The stream's output. A reader works on its own thread from the log, so a slow one holds up nobody.

use std::collections::BTreeMap;
use std::io;

use scree_log::{Cursor, Span, Spans};

use crate::batch::unpack;
use crate::store::invalid;
use crate::{Message, Overreach, Stop, Store};

/// How far readers may go. It comes from [`Receiver::horizon`](crate::Receiver::horizon), and changes whenever a
/// reader that found nothing should try again.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Horizon {
    /// The last position that is synced.
    pub through: u64,
    /// The receiver has heard afresh from the sender, and has all that was ever saved. Readers are held until then.
    pub is_serving: bool,
    /// It also has all that any reader can have seen before. Only then, and [`Horizon::since`] a question, does
    /// it say where the stream ends.
    pub caught_up: bool,
    /// The named readers that are refused.
    pub refusals: BTreeMap<String, Overreach>,
    /// The last [`Question`] that the sender has answered, and how far the stream had got before the receiver caught up.
    pub(crate) answered: u64,
    pub(crate) target: u64,
    pub(crate) stop: Option<Stop>,
    pub(crate) floor: u64,
    pub(crate) lost: Spans,
    pub(crate) refilled_bytes: u64,
}

/// Asks the sender whether this is still its receiver. One that has been displaced cannot tell by itself.
#[derive(Clone, Copy, Debug)]
pub struct Question {
    pub(crate) number: u64,
    /// The last position that was synced when it was asked.
    pub(crate) through: u64,
}

impl Horizon {
    /// For a reader that came with `question`, to begin at `position`. It is told of no end before the answer has come,
    /// and if it was beyond the end then, the stream's growth does not make up for that.
    pub fn since(self, question: Question, position: u64) -> Horizon {
        let end = question.through.max(self.target);
        let through = if position.saturating_sub(1) > end { self.through.min(end) } else { self.through };
        Horizon { through, caught_up: self.caught_up && self.answered >= question.number, ..self }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("position {position} is no longer kept; the stream can be read from {first_kept}")]
    Pruned { position: u64, first_kept: u64 },
    #[error(
        "position {position} was asked for, but the stream ends at {head}; if a reader saw more, both ends lost it"
    )]
    Ahead { position: u64, head: u64 },
    #[error("positions {span} were saved, and are lost: neither end has them intact any more")]
    Lost { span: Span },
    #[error("the stream has stopped: {0}")]
    Stopped(Stop),
    #[error("the log cannot be read: {0}")]
    Disk(#[from] io::Error),
}

pub struct Reader {
    store: Store,
    cursor: Cursor,
    allow_behind: bool,
}

impl Reader {
    pub(crate) fn new(store: Store, position: u64, allow_behind: bool) -> Reader {
        Reader { cursor: Cursor::new(store.log(), position), store, allow_behind }
    }

    /// The next position to be read.
    pub fn position(&self) -> u64 {
        self.cursor.position()
    }

    /// Reads whole batches until it has `bytes_max` or more. If it gives nothing, wait for the horizon to change.
    pub fn read(&mut self, horizon: &Horizon, bytes_max: usize) -> Result<Vec<Message>, ReadError> {
        if !self.may_read(horizon)? {
            return Ok(Vec::new());
        }
        let start = self.position();
        let messages = self.read_through(horizon.through, bytes_max).inspect_err(|_| self.cursor.seek(start))?;
        if messages.is_empty() && start <= horizon.through {
            self.await_refill(horizon)?;
        }
        Ok(messages)
    }

    fn may_read(&self, horizon: &Horizon) -> Result<bool, ReadError> {
        let (position, head) = (self.position(), horizon.through);
        match horizon.stop {
            Some(stop) if !self.allow_behind || position > head => Err(ReadError::Stopped(stop)),
            _ if horizon.caught_up && position - 1 > head => Err(ReadError::Ahead { position, head }),
            _ => Ok(horizon.is_serving || self.allow_behind),
        }
    }

    fn read_through(&mut self, last: u64, bytes_max: usize) -> io::Result<Vec<Message>> {
        let (mut messages, mut bytes) = (Vec::new(), 0);
        while self.position() <= last && (bytes < bytes_max || messages.is_empty()) {
            let first = self.position();
            let Some(record) = self.cursor.read()? else { break };
            unpack(&record.body, first, &mut messages).map_err(invalid)?;
            bytes += record.body.len();
        }
        Ok(messages)
    }

    /// Fails if no refill will come.
    fn await_refill(&self, horizon: &Horizon) -> Result<(), ReadError> {
        let position = self.position();
        if position <= horizon.floor {
            let next_held = self.store.log().held().at_or_after(position).map_or(u64::MAX, |held| held.first);
            return Err(ReadError::Pruned { position, first_kept: next_held.min(horizon.floor + 1) });
        }
        if let Some(span) = horizon.lost.around(position) {
            return Err(ReadError::Lost { span });
        }
        self.store.note_awaited(position);
        horizon.stop.map_or(Ok(()), |stop| Err(ReadError::Stopped(stop)))
    }
}
