//! The stream's output. A reader works on its own thread from the log, so a slow one holds up nobody.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use scree_log::{Cursor, Record, Span};

use crate::absence::{Absence, Absences};
use crate::backfill::Unwritten;
use crate::batch::{Batch, unpack, unpack_part};
use crate::store::invalid;
use crate::wire::Reused;
use crate::{Mark, Message, Overreach, ShortDigest, Stop, Store};

/// What a read's messages may take beside their batches, unless it asks for more. Empty ones take thirty times their bytes.
const UNPACKED_BYTES_MAX: usize = 768 << 10;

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
    /// No more was saved before this receiver heard the sender.
    pub saved_before: u64,
    /// Positions that were synced, and that damage among them has cut off from the log's end.
    pub cut_off: Option<Span>,
    /// The named readers that are refused.
    pub refusals: BTreeMap<String, Overreach>,
    /// The last [`Question`] that the sender has answered, and how far the stream had got before the receiver caught up.
    pub(crate) answered: u64,
    pub(crate) target: u64,
    /// The mark at `through`, which is known even if the batch before it is not held.
    pub(crate) head: Option<Mark>,
    pub(crate) stop: Option<Stop>,
    pub(crate) is_foreign: bool,
    /// Nothing from here on is read before a sender has agreed.
    pub(crate) unproven_from: Option<u64>,
    pub(crate) reused: Option<Reused>,
    pub(crate) pruned_through: u64,
    pub(crate) absences: Absences,
    pub refilled_bytes: u64,
    /// Backfills that have found no room, and batches that a group has committed ahead of its leader's disk.
    pub(crate) unwritten: [Unwritten; 2],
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
        Horizon { through, caught_up: self.caught_up && self.has_answered(question), ..self }
    }

    /// Whether the sender has been in a session with this receiver since the question was asked.
    pub fn has_answered(&self, question: Question) -> bool {
        self.answered >= question.number
    }

    /// Fails if the stream has stopped.
    pub fn check_running(&self) -> Result<(), ReadError> {
        self.stop.map_or(Ok(()), |stop| Err(ReadError::Stopped(stop)))
    }

    /// Whether there was nothing to catch up with, so that no reader can have had a message from an earlier process.
    pub fn began_empty(&self) -> bool {
        self.caught_up && self.target == 0
    }

    /// From here on nothing is pruned.
    pub fn first_kept(&self) -> u64 {
        self.pruned_through + 1
    }

    /// The positions after which a reader resumes only with a mark.
    pub fn needing_marks(&self) -> Option<Span> {
        self.reused.and_then(Reused::needing_marks)
    }

    /// A reader has had all up to `position`. If that has gone to another message, only a mark shows which one it had.
    pub(crate) fn check_unambiguous(&self, position: u64, seen: Option<Seen>) -> Result<(), NeedsMark> {
        match self.needing_marks() {
            Some(Span { first, last })
                if (first..=last).contains(&position) && seen.is_none_or(|seen| seen.position < position) =>
            {
                Err(NeedsMark { position, first })
            }
            _ => Ok(()),
        }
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
    #[error(
        "this reader has had a message at position {position} that the stream does not have: it has read another \
         stream, or both disks were rolled back"
    )]
    OtherHistory { position: u64 },
    #[error(
        "this data folder may have messages that were rolled back at position {position}, and no sender has agreed with it"
    )]
    Unproven { position: u64 },
    #[error(transparent)]
    NeedsMark(#[from] NeedsMark),
    #[error("positions {span} were saved, and are lost: neither end has them intact any more")]
    Lost { span: Span },
    #[error("positions {span} cannot be read for now: the only disk that may have them gives read errors")]
    Unreadable { span: Span },
    #[error(
        "positions {span} are unproven: their only copy is in files that a gap cuts off from the stream, and that may \
         be of an abandoned history; an operator may take them with `scree vouch {} {}`",
        span.first, span.last
    )]
    Unvouched { span: Span },
    #[error("the stream has stopped: {0}")]
    Stopped(Stop),
    #[error("the log cannot be read: {0}")]
    Disk(#[from] io::Error),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the stream was rolled back, so position {position} may have gone to another message; give the mark of the \
         message that was read there (`after`), or read from position {first}; once no reader is left from before, \
         an operator may stop the receiver and run `scree reinstate --allow-plain-clients`"
)]
pub struct NeedsMark {
    pub position: u64,
    pub first: u64,
}

/// The last message that a reader has had, from whichever receiver.
#[derive(Clone, Copy, Debug)]
pub struct Seen {
    pub position: u64,
    pub digest: ShortDigest,
}

pub struct Reader {
    store: Store,
    cursor: Cursor,
    /// A batch that the cursor has passed, and the first of its positions that has yet to be given.
    begun: Option<(Bytes, u64)>,
    allow_behind: bool,
    /// The position before its first, and the mark that it came with.
    resumed: (u64, Option<Seen>),
    unchecked: Option<Seen>,
    /// It begins after what its name has confirmed, and so needs nothing at its own mark.
    rests_on_confirmation: bool,
    /// The positions whose digest [`Reader::check`] found last, since a log is slow to go back in.
    checked: Option<(Span, ShortDigest)>,
    /// From when a catch-up has kept it waiting until it has got to the end.
    delay: Option<Arc<()>>,
}

impl Store {
    /// Blocks while it searches a segment. `None` if the log lacks that message, and `Some(None)` if it has no time.
    pub fn accepted_unix_us(&self, position: u64) -> Option<Option<u64>> {
        let (record, mut messages) = (Cursor::new(self.log(), position).read().ok()??, Vec::new());
        unpack(&record.body, position, &mut messages).ok()?;
        Some(messages.first()?.accepted_unix_us)
    }
}

impl Store {
    /// Position 0 is taken for 1.
    pub fn reader(&self, from_position: u64, allow_behind: bool) -> Reader {
        Reader::new(self.clone(), from_position.max(1), allow_behind)
    }
}

impl Reader {
    fn new(store: Store, position: u64, allow_behind: bool) -> Reader {
        let cursor = Cursor::new(store.log(), position);
        Reader {
            cursor,
            begun: None,
            store,
            allow_behind,
            resumed: (position - 1, None),
            unchecked: None,
            rests_on_confirmation: false,
            checked: None,
            delay: None,
        }
    }

    /// It then gives nothing until the stream is known to have that message.
    pub fn after(self, seen: Option<Seen>) -> Reader {
        Reader { resumed: (self.resumed.0, seen), unchecked: seen, ..self }
    }

    /// Passes over what another has confirmed under the same name. Its own mark is still checked, unless that is pruned
    /// or lost.
    pub fn skip_through(&mut self, confirmed: u64, horizon: &Horizon) {
        if confirmed >= self.position() {
            self.seek(confirmed + 1);
            self.unchecked.take_if(|seen| seen.position < horizon.pruned_through);
            self.rests_on_confirmation = true;
        }
    }

    /// The next position to be read.
    pub fn position(&self) -> u64 {
        self.begun.as_ref().map_or(self.cursor.position(), |&(_, next)| next)
    }

    /// The run of positions that are not held, from the next one that it needs and no further than `through`.
    pub fn hole(&self, through: u64) -> Option<Span> {
        let first = self.unchecked.map_or(self.position(), |seen| seen.position);
        let next_held = self.store.log().held().at_or_after(first).map_or(u64::MAX, |held| held.first);
        let last = through.min(next_held - 1);
        (first <= last).then(|| Span::new(first, last))
    }

    /// Whether it has given all up to `end`, and checked what it can by then.
    pub fn has_passed(&self, end: u64) -> bool {
        self.position() > end && self.unchecked.is_none_or(|seen| seen.position > end)
    }

    /// Reads batches until it has `bytes_max` or more, or as many messages as are fit to hold at once.
    /// If it gives nothing, wait for the horizon to change.
    pub fn read(&mut self, horizon: &Horizon, bytes_max: usize) -> Result<Vec<Message>, ReadError> {
        let messages = self.read_if_allowed(horizon, bytes_max);
        self.cursor.rest();
        let messages = messages?;
        if self.position() > horizon.through.max(horizon.target) {
            self.delay = None;
        } else if messages.is_empty() && self.position() <= horizon.target {
            self.delay = Some(self.store.note_delayed());
        }
        Ok(messages)
    }

    /// Fails unless the stream has that message. `false` if that cannot be told before the horizon has changed.
    /// It moves the reader.
    pub fn check(&mut self, horizon: &Horizon, Seen { position, digest }: Seen) -> Result<bool, ReadError> {
        let next = position.saturating_add(1);
        if !self.may_read(horizon, next)? || position > horizon.through {
            return Ok(false);
        }
        let own = self.digest_at(horizon, position);
        self.cursor.rest();
        match own? {
            Some(own) if own == digest => Ok(true),
            Some(_) => Err(ReadError::OtherHistory { position }),
            None => self.await_backfill(horizon, next.min(horizon.through)).map(|()| false),
        }
    }

    /// Of the message at `position`, if the log has what it takes. It moves the reader.
    pub fn mark(&mut self, horizon: &Horizon, position: u64) -> Result<Option<Seen>, ReadError> {
        Ok(self.digest_at(horizon, position)?.map(|digest| Seen { position, digest }))
    }

    fn read_if_allowed(&mut self, horizon: &Horizon, bytes_max: usize) -> Result<Vec<Message>, ReadError> {
        let start = self.position();
        if !self.may_read(horizon, start)? {
            return Ok(Vec::new());
        }
        if let Some(seen) = self.unchecked {
            let checked = self.check(horizon, seen);
            self.seek(start);
            let is_gone =
                matches!(checked, Err(ReadError::Pruned { .. } | ReadError::Lost { .. } | ReadError::Unvouched { .. }));
            let is_waived = is_gone && self.rests_on_confirmation;
            if !is_waived && !checked? {
                return Ok(Vec::new());
            }
            self.unchecked = None;
        }
        // One that may be beyond the end is left to hear that. One that begins with all that is kept skips nothing.
        let skips =
            || self.resumed.0 > horizon.pruned_through || self.store.log().segment_around(self.resumed.0).is_some();
        if start - 1 <= horizon.through && skips() {
            horizon.check_unambiguous(self.resumed.0, self.resumed.1)?;
        }
        let messages = self.read_through(horizon, bytes_max).inspect_err(|_| self.seek(start))?;
        if messages.is_empty() && start <= horizon.through {
            self.await_backfill(horizon, start)?;
        }
        Ok(messages)
    }

    /// The next batch tells it as well, so whatever can be read on from can also be checked.
    fn digest_at(&mut self, horizon: &Horizon, position: u64) -> io::Result<Option<ShortDigest>> {
        let head = horizon.head.map(|head| (Span::new(head.position, head.position), head.digest.short()));
        if let Some((_, digest)) = head.into_iter().chain(self.checked).find(|(span, _)| span.contains(position)) {
            return Ok(Some(digest));
        }
        for place in position..=horizon.through.min(position + 1) {
            self.seek(place);
            if let Some(record) = self.next_record(horizon)? {
                let batch = Batch::parse(record.body).map_err(invalid)?;
                self.checked = Some((batch.span(), batch.end.digest.short()));
                let mark = if batch.before.position == position { batch.before } else { batch.end };
                return Ok(Some(mark.digest.short()));
            }
        }
        Ok(None)
    }

    fn may_read(&self, horizon: &Horizon, position: u64) -> Result<bool, ReadError> {
        let head = horizon.through;
        match horizon.stop {
            Some(stop) if !self.allow_behind || position > head => Err(ReadError::Stopped(stop)),
            _ if horizon.is_foreign && self.allow_behind => Err(ReadError::Stopped(Stop::OtherStream)),
            _ if self.allow_behind && horizon.unproven_from.is_some_and(|first| first <= position) => {
                Err(ReadError::Unproven { position })
            }
            _ if horizon.caught_up && position - 1 > head => Err(ReadError::Ahead { position, head }),
            _ => Ok(horizon.is_serving || self.allow_behind),
        }
    }

    fn read_through(&mut self, horizon: &Horizon, bytes_max: usize) -> io::Result<Vec<Message>> {
        let (mut messages, mut bytes) = (Vec::new(), 0);
        let mut room_bytes = bytes_max.max(UNPACKED_BYTES_MAX);
        let through = horizon.unproven_from.map_or(horizon.through, |first| horizon.through.min(first - 1));
        while self.position() <= through && room_bytes > 0 && (bytes < bytes_max || messages.is_empty()) {
            let first = self.position();
            let batch = match self.begun.take() {
                Some((batch, _)) => Some(batch),
                None => self.next_record(horizon)?.map(|record| record.body),
            };
            let Some(batch) = batch else { break };
            bytes += batch.len();
            let left_out = unpack_part(&batch, first, &mut room_bytes, &mut messages).map_err(invalid)?;
            self.begun = left_out.map(|next| (batch, next));
        }
        Ok(messages)
    }

    fn seek(&mut self, position: u64) {
        self.begun = None;
        self.cursor.seek(position);
    }

    fn next_record(&mut self, horizon: &Horizon) -> io::Result<Option<Record>> {
        Ok(self.cursor.read()?.or_else(|| {
            let batch = horizon.unwritten.iter().find_map(|batches| batches.at(self.position()))?;
            self.cursor.seek(batch.end.position + 1);
            Some(batch.record())
        }))
    }

    /// Fails if no backfill will come.
    fn await_backfill(&self, horizon: &Horizon, position: u64) -> Result<(), ReadError> {
        let log = self.store.log();
        // The horizon has yet to hear of an error that this reader has just met.
        match (horizon.absences.at(position), log.unreadable().around(position)) {
            (Absence::Awaited, _) => self.store.note_awaited(position),
            (Absence::Unreadable(span), _) | (_, Some(span)) => return Err(ReadError::Unreadable { span }),
            (Absence::Lost(span), None) => return Err(ReadError::Lost { span }),
            (Absence::Unproven(span), None) => return Err(ReadError::Unvouched { span }),
            (Absence::Pruned, None) => {
                let kept = [log.held(), log.unreadable()].into_iter().filter_map(|it| it.at_or_after(position));
                let first_kept = kept.map(|span| span.first).fold(horizon.absences.watermark + 1, u64::min);
                return Err(ReadError::Pruned { position, first_kept });
            }
        }
        horizon.stop.map_or(Ok(()), |stop| Err(ReadError::Stopped(stop)))
    }
}
