//! Where a read begins that is to begin with the oldest message, now, or at a time.

use std::time::Duration;

use scree_log::Span;
use scree_stream::{Horizon, ReadError, Seen};
use tokio::sync::watch;

use super::readers::{Call, Service};
use crate::access::{Right, Rights};
use crate::call_error::{CallError, Cause};
use crate::leadership::stepped_down;

/// Read at once by a search. Other readers get their turn in between.
const STEP_BYTES: usize = 256 << 10;
/// At positions that have yet to be backfilled, without any change of the horizon.
const HOLE_WAIT_MAX: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Start {
    Oldest,
    Now,
    Time { unix_us: u64 },
}

#[derive(Default)]
pub struct Location {
    pub position: u64,
    pub after: Option<Seen>,
    /// Of the message that a search by time has found. One of an old format has no time, and counts as of 1970.
    pub accepted_unix_us: Option<u64>,
    pub is_held_back: bool,
}

/// `reader` may be empty.
pub async fn locate(
    service: &Service,
    rights: &Rights,
    start: Start,
    reader: &str,
    allow_behind: bool,
) -> Result<Location, CallError> {
    rights.require(Right::Read)?;
    let confirmed = if reader.is_empty() { None } else { Some(service.poll(rights, false, reader).await?.1) };
    let call = Call::begin(service).await?;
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
    let found = match start {
        Start::Oldest => Some((horizon.first_kept(), None)),
        Start::Now => None,
        Start::Time { unix_us } => search(&call, &horizon, horizons, unix_us, allow_behind).await?,
    };
    let (position, accepted_unix_us) = found.unwrap_or((horizon.through + 1, None));
    Ok(match confirmed {
        Some(confirmed) if position > confirmed + 1 => {
            Location { position: confirmed + 1, is_held_back: true, ..Location::default() }
        }
        // A mark would vouch that the name's confirmations are of this history.
        Some(_) => Location { position, accepted_unix_us, ..Location::default() },
        None if position <= horizon.first_kept() => Location { position, accepted_unix_us, ..Location::default() },
        None => {
            let mut reader = service.store.reader(position - 1, allow_behind);
            let after = call.off_thread(move || reader.mark(&horizon, position - 1)).await??;
            Location { position, after, accepted_unix_us, is_held_back: false }
        }
    })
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
    let service = call.service.clone();
    let earlier = call.off_thread(move || service.timeline().map(|it| it.before(unix_us))).await?;
    let mut unread = earlier.map_err(ReadError::Disk)?.gaps_in(Span::new(kept.first_kept(), kept.through));
    let (mut reader, mut loss) = (call.service.store.reader(1, allow_behind), None);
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
                None => reader.position() - 1,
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
