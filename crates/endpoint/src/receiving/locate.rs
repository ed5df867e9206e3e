//! Where a read begins that is to begin with the oldest message, now, or at a time.
//!
//! Each start is as of the moment at which the reader began. Whatever was sent since is to be read, or the reader refused.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant, SystemTime};

use scree_log::Span;
use scree_stream::{ConfirmError, Horizon, ReadError, Seen};
use tokio::sync::watch;

use super::ends::{Past, Stamp};
use super::readers::{Call, Service, recall};
use super::time_searches::Passed;
use crate::access::{Right, Rights};
use crate::call_error::{CallError, Cause};
use crate::leadership::stepped_down;

/// Read at once by a search. Other readers get their turn in between.
const STEP_BYTES: usize = 256 << 10;
/// At positions that have yet to be backfilled, without any change of the horizon.
const HOLE_WAIT_MAX: Duration = Duration::from_secs(10);
const UNKNOWN_END: &str = "the receiver was away or catching up when this reader began, and cannot tell which messages \
    have come since; begin at a past time or a position, or start the reader again to pass over all that is there";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Start {
    Oldest,
    Now,
    Time { unix_us: u64 },
}

pub struct Request {
    pub start: Start,
    /// May be empty.
    pub reader: String,
    pub allow_behind: bool,
    pub beginning: Beginning,
}

/// When the reader began.
#[derive(Clone, Copy)]
pub struct Beginning {
    at: Option<Instant>,
    unix_us: u64,
    stamp: Option<Stamp>,
}

#[derive(Default)]
pub struct Location {
    pub position: u64,
    pub after: Option<Seen>,
    /// Of the message that a search by time has found. One of an old format has no time, and counts as of 1970.
    pub accepted_unix_us: Option<u64>,
    pub is_held_back: bool,
    pub stamp: Option<Stamp>,
}

impl Beginning {
    pub fn ago(age: Duration, stamp: Option<Stamp>) -> Beginning {
        let unix_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(age).as_micros() as u64;
        Beginning { at: Instant::now().checked_sub(age), unix_us, stamp }
    }

    fn past(self, call: &Call) -> Result<Past, CallError> {
        call.service.driver.inspect(|it, _| {
            it.leadership.machine(call.term.number)?;
            Ok(it.ends.as_ref().ok_or(ConfirmError::CatchingUp)?.at(self.at, self.stamp))
        })
    }

    /// The last position that was saved by then. `None` if messages that were sent since could be before that.
    async fn end(self, call: &Call, horizon: &Horizon) -> Result<Option<u64>, CallError> {
        let past = self.past(call)?;
        let (end, store) = (past.end.min(horizon.through), call.service.store.clone());
        if past.lowest_end() < end || past.end < horizon.saved_before {
            return Ok(None);
        }
        // An earlier term may have gone on while the reader could not reach it. Only the sender's clock tells of that.
        let accepted = move || store.accepted_unix_us(end).flatten();
        let is_later = past.is_before_term && end > 0 && call.off_thread(accepted).await? > Some(self.unix_us);
        Ok((!is_later).then_some(end))
    }

    /// Whether all that is pruned is older, although the receiver did not know of it then. Only the times tell that.
    async fn follows_pruning(
        self,
        call: &Call,
        kept: &Horizon,
        horizons: watch::Receiver<Horizon>,
        allow_behind: bool,
    ) -> Result<bool, CallError> {
        if kept.first_kept() > self.past(call)?.end.max(kept.saved_before) {
            return Ok(false);
        }
        let oldest = search(call, kept, horizons, 0, allow_behind).await?;
        Ok(oldest.is_some_and(|(_, accepted_unix_us)| accepted_unix_us <= Some(self.unix_us)))
    }
}

/// It needs no sender.
pub async fn stamp(service: &Service, rights: &Rights, beginning: Beginning) -> Result<Location, CallError> {
    rights.require(Right::Read)?;
    Ok(Location { stamp: Some(beginning.past(&Call::begin(service).await?)?.stamp), ..Location::default() })
}

/// As they were at this call, or else later: a receiver that is catching up may lack what readers have had. It waits
/// until the sender has shown that the stream went no further.
pub async fn kept_positions(service: &Service, rights: &Rights) -> Result<RangeInclusive<u64>, CallError> {
    rights.require(Right::Read)?;
    let call = Call::begin(service).await?;
    let at_call = Some(call.subscribe()?.0.borrow().clone()).filter(|it| it.caught_up);
    let (horizon, _) = settle(&call, Start::Now, false).await?;
    let end = at_call.map_or(horizon.through, |it| it.through.min(horizon.through));
    Ok(horizon.first_kept().min(end + 1)..=end)
}

pub async fn locate(service: &Service, rights: &Rights, request: Request) -> Result<Location, CallError> {
    let Request { start, reader, allow_behind, beginning } = request;
    rights.require(Right::Read)?;
    let call = Call::begin(service).await?;
    let confirmed = if reader.is_empty() { None } else { Some(confirmed(&call, rights, &reader, allow_behind).await?) };
    let (horizon, horizons) = settle(&call, start, allow_behind).await?;
    let found = match start {
        Start::Oldest => Some((horizon.first_kept(), None)),
        Start::Now => None,
        Start::Time { unix_us } => search(&call, &horizon, horizons.clone(), unix_us, allow_behind).await?,
    };
    let past = beginning.past(&call)?;
    let is_past_time = matches!(start, Start::Time { unix_us } if unix_us <= beginning.unix_us);
    let (position, accepted_unix_us) = match found {
        Some(found) if start == Start::Oldest || found.0 <= past.lowest_end() + 1 => found,
        _ => match beginning.end(&call, &horizon).await? {
            Some(end) => found.filter(|&(position, _)| position <= end + 1).unwrap_or((end + 1, None)),
            // Whichever the end was, all that has come since is of a later time, or the confirmation holds the reader back.
            None if is_past_time || confirmed.is_some() => found.unwrap_or((horizon.through + 1, None)),
            None => return Err(Cause::Refused.with(UNKNOWN_END)),
        },
    };
    let mut location = match confirmed.map(|confirmed| confirmed + 1) {
        Some(next) if position > next => Location { position: next, is_held_back: true, ..Location::default() },
        _ => Location { position, accepted_unix_us, ..Location::default() },
    };
    // What the name has confirmed is done, whenever it was sent.
    let (first_kept, first_new) = (horizon.first_kept(), past.lowest_end().max(confirmed.unwrap_or(0)) + 1);
    if first_kept > first_new
        && !location.is_held_back
        && !beginning.follows_pruning(&call, &horizon, horizons, allow_behind).await?
    {
        return Err(Cause::OutOfRange.with(format!(
            "position {first_new} may have come since this reader began, and is no longer kept; the stream can be \
             read from {first_kept}"
        )));
    }
    if location.position > first_kept {
        let last = location.position - 1;
        let mut reader = service.store.reader(last, allow_behind);
        location.after = call.off_thread(move || reader.mark(&horizon, last)).await??;
    }
    Ok(Location { stamp: Some(past.stamp), ..location })
}

/// What the receiver alone has of it could be too low, or from before a rollback.
async fn confirmed(call: &Call, rights: &Rights, reader: &str, allow_behind: bool) -> Result<u64, CallError> {
    if allow_behind {
        rights.require(Right::Confirm(reader))?;
        let recalled = call.once_past(&[ConfirmError::CatchingUp], |receiver| recall(receiver, reader)).await?;
        if recalled == Err(ConfirmError::CatchingUp) {
            return Err(Cause::Refused.with(
                "how far this reader has confirmed is not known until the receiver has heard the sender; give it a \
                 position or a mark to begin at, or leave its name out",
            ));
        }
    }
    Ok(call.service.poll(rights, false, reader).await?.1)
}

/// Waits until the receiver knows enough for that start.
async fn settle(
    call: &Call,
    start: Start,
    allow_behind: bool,
) -> Result<(Horizon, watch::Receiver<Horizon>), CallError> {
    let (mut horizons, question) = call.subscribe()?;
    let is_settled = |it: &Horizon| match start {
        _ if allow_behind || it.check_running().is_err() => true,
        Start::Oldest => it.is_serving,
        Start::Now | Start::Time { .. } => it.caught_up && it.has_answered(question),
    };
    let horizon = horizons.wait_for(is_settled).await.map_err(|_| stepped_down())?.clone();
    if !allow_behind {
        horizon.check_running()?;
    }
    Ok((horizon, horizons))
}

/// The first message within `kept` that was accepted at that time or later, with its time. Lost ones are passed over if
/// an earlier time follows them.
async fn search(
    call: &Call,
    kept: &Horizon,
    mut horizons: watch::Receiver<Horizon>,
    unix_us: u64,
    allow_behind: bool,
) -> Result<Option<(u64, Option<u64>)>, CallError> {
    if kept.first_kept() > kept.through {
        return Ok(None);
    }
    let mut passed = call.service.time_searches.resume(unix_us, allow_behind).await;
    let service = call.service.clone();
    let earlier = call.off_thread(move || service.timeline().map(|it| it.before(unix_us))).await?;
    let mut unread = earlier.map_err(ReadError::Disk)?.gaps_in(Span::new(kept.first_kept(), kept.through));
    let (mut reader, mut loss) = (call.service.store.reader(1, allow_behind), None);
    if let Some(last) = passed.last {
        let (horizon, outcome);
        horizon = kept.clone();
        (outcome, reader) = call.off_thread(move || (reader.check(&horizon, last), reader)).await?;
        if !outcome.is_ok_and(|is_same_history| is_same_history) {
            *passed = Passed::default();
        }
        unread = unread.without(&passed.positions);
        if unread.at_or_after(0).is_some_and(|span| span.first < reader.position()) {
            reader = call.service.store.reader(1, allow_behind);
        }
    }
    while let Some(Span { first, .. }) = unread.at_or_after(0) {
        let (horizon, outcome);
        horizon = horizons.borrow_and_update().clone();
        reader.skip_through(first - 1, &horizon);
        (outcome, reader) = call.off_thread(move || (reader.read(&horizon, STEP_BYTES), reader)).await?;
        let passed_through = match outcome {
            Ok(messages) if messages.is_empty() => {
                await_backfill(&mut horizons, first, allow_behind).await?;
                continue;
            }
            Ok(messages) => match messages.iter().find(|it| it.accepted_unix_us.unwrap_or(0) >= unix_us) {
                Some(found) => match loss.filter(|span: &Span| span.last + 1 == found.position) {
                    Some(span) => return Err(ReadError::Lost { span }.into()),
                    None => return Ok(Some((found.position, found.accepted_unix_us.or(Some(0))))),
                },
                None => {
                    passed.note_read(&messages);
                    reader.position() - 1
                }
            },
            Err(ReadError::Pruned { first_kept, .. }) => first_kept - 1,
            Err(ReadError::Lost { span }) => loss.insert(span).last,
            Err(error) => return Err(error.into()),
        };
        unread.remove(Span::new(1, passed_through.max(first)));
    }
    loss.filter(|span| span.last >= kept.through).map_or(Ok(None), |span| Err(ReadError::Lost { span }.into()))
}

async fn await_backfill(
    horizons: &mut watch::Receiver<Horizon>,
    position: u64,
    allow_behind: bool,
) -> Result<(), CallError> {
    // One that may be behind does not count on a sender.
    let cause = if allow_behind { Cause::Refused } else { Cause::Unavailable };
    let missing = |_| cause.with(format!("the search needs position {position}, which is missing or damaged here"));
    tokio::time::timeout(HOLE_WAIT_MAX, horizons.changed()).await.map_err(missing)?.map_err(|_| stepped_down())
}
