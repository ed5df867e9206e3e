//! One reader's session with the receiver.

use std::future::pending;
use std::time::{Duration, Instant};

use scree_api::BootTime;
use scree_log::Span;
use scree_stream::{
    Applicant, Appointment, Attributes, ConfirmError, Content, FencingToken, Horizon, Message, Question, Reader,
    Receiver, Seen,
};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, sleep_until, timeout};

use super::leases::{STANDBY_CHECK_GAP, fenced, taken};
use super::liveness::Heartbeat;
use super::readers::{Call, Service};
use crate::access::{Right, Rights};
use crate::call_error::{CallError, Cause};
use crate::leadership::stepped_down;

/// A response ends with the message that fills this, so it is well within the 4 MiB that clients take by default.
const RESPONSE_BYTES_MAX: usize = 256 << 10;
/// A call's responses double from this, so that a line too narrow for a client's pings carries some before it is cut.
const FIRST_RESPONSE_BYTES_MAX: usize = 4 << 10;
/// The most that the API's encoding adds to a message's name, payload and attributes.
const FRAMING_BYTES_MAX: usize = 72;
/// A reader that may be behind does not count on a sender. It waits at a hole only while backfills come this often.
const BACKFILL_WAIT_MAX: Duration = Duration::from_secs(10);
const VERDICT_WAIT_MAX: Duration = Duration::from_secs(5);
const HEARTBEAT_GAP_MIN: Duration = Duration::from_millis(50);

pub struct Request {
    pub from_position: u64,
    pub allow_behind: bool,
    pub stop_at_end: bool,
    /// May be empty.
    pub reader: String,
    pub after: Option<Seen>,
    pub heartbeat_gap: Option<Duration>,
    pub is_exclusive: bool,
    pub token: Option<String>,
    pub done_through: Option<u64>,
    /// The token that was in the mark.
    pub marked_token: Option<FencingToken>,
}

pub enum Event {
    Messages(Vec<Message>),
    Heartbeat(Heartbeat),
    Lease {
        token: String,
        from_position: u64,
        /// The marks up to here are to carry the token. Nothing else would tell this reader from a displaced one.
        marks_through: u64,
        is_at_end: bool,
    },
    /// The last, if the read was to stop at the end.
    End(u64),
}

type Outcome = Result<Event, CallError>;

/// The read lasts until the result is dropped.
pub async fn open(service: &Service, rights: Rights, request: Request) -> Result<mpsc::Receiver<Outcome>, CallError> {
    rights.require(Right::Read)?;
    if request.from_position == 0 {
        return Err(Cause::BadRequest.with("positions start at 1"));
    }
    if request.is_exclusive && (request.reader.is_empty() || request.allow_behind) {
        return Err(Cause::BadRequest.with("an exclusive read needs a reader's name, and cannot allow being behind"));
    }
    let call = Call::begin(service).await?;
    let mut displaced = None;
    if !request.reader.is_empty() {
        rights.require(Right::Confirm(&request.reader))?;
        check_standing(&call, &request).await?;
        if !request.is_exclusive {
            let (position, stored) = (request.from_position - 1, request.done_through.unwrap_or(u64::MAX));
            call.drive(|receiver| receiver.begin_shared_read(&request.reader, position, stored))??;
            displaced = Some(call.with_leases(|leases, _| leases.share(Instant::now(), &request.reader))??);
        }
    }
    let (subscription, (responses, events)) = (call.subscribe()?, mpsc::channel(1));
    tokio::spawn(async move {
        let last = tokio::select! {
            () = responses.closed() => return,
            error = call.term.clone().await_end() => Err(error),
            Err(error) = beat(&call, request.heartbeat_gap, &responses) => Err(error),
            end = take_turn(&call, &request, rights, displaced, subscription, &responses) => end,
        };
        responses.send(last.map(Event::End)).await.ok();
    });
    Ok(events)
}

async fn check_standing(call: &Call, request: &Request) -> Result<(), CallError> {
    let claimed = (request.from_position - 1).max(request.after.map_or(0, |seen| seen.position));
    let check = |receiver: &mut Receiver| receiver.check_reader(&request.reader, claimed);
    match call.once_past(&[ConfirmError::Unsynced], check).await? {
        // The read waits for that, and ends if the reader turns out to be ahead.
        Err(ConfirmError::CatchingUp) => Ok(()),
        Err(error @ ConfirmError::Unsynced) if request.allow_behind => {
            let advice = "if it has begun beyond the end, and the sender is gone, run `scree reset-reader`";
            Err(Cause::Refused.with(format!("{error}; {advice}")))
        }
        checked => Ok(checked?),
    }
}

/// Goes on while the reader is held, or is a standby.
async fn beat(call: &Call, gap: Option<Duration>, responses: &mpsc::Sender<Outcome>) -> Result<(), CallError> {
    let Some(gap) = gap.map(|gap| gap.max(HEARTBEAT_GAP_MIN)) else { return Ok(()) };
    // The questions go on while a heartbeat waits for room behind the messages.
    let ask = async {
        loop {
            let ask_at = call.service.driver.drive(|it, _| {
                let receiver = it.leadership.machine(call.term.number)?;
                Ok::<_, CallError>(it.liveness.ask_if_due(BootTime::now(), Duration::ZERO, receiver))
            })?;
            sleep(ask_at - BootTime::now()).await;
        }
    };
    let tell = async {
        // The first may wait for the sender, and must not keep the messages' room meanwhile.
        call.heartbeat().await?;
        loop {
            let next_at = Instant::now() + gap;
            responses.reserve().await.map_err(|_| gone())?.send(Ok(Event::Heartbeat(call.heartbeat().await?)));
            sleep_until(next_at.into()).await;
        }
    };
    tokio::select! {
        outcome = ask => outcome,
        outcome = tell => outcome,
    }
}

/// Waits for the lease if it needs one, and reads until another call gets that.
async fn take_turn(
    call: &Call,
    request: &Request,
    rights: Rights,
    mut displaced: Option<watch::Receiver<()>>,
    (horizons, question): (watch::Receiver<Horizon>, Question),
    responses: &mpsc::Sender<Outcome>,
) -> Result<u64, CallError> {
    let reader_from = |position| call.service.store.reader(position, request.allow_behind).after(request.after);
    let mut reader = reader_from(request.from_position);
    if request.is_exclusive {
        let (Appointment { token, from_position, confirmed, contested_through }, grants) =
            await_lease(call, request).await?;
        // A start right after the confirmation rests on that, and not on where the reader has been.
        reader = reader_from(if from_position > confirmed + 1 { from_position } else { 1 });
        reader.skip_through(confirmed, &horizons.borrow());
        let marks_through = if request.done_through.is_none() { contested_through } else { 0 };
        let is_at_end = from_position > horizons.borrow().through;
        let lease = Event::Lease { token: token.to_string(), from_position, marks_through, is_at_end };
        responses.send(Ok(lease)).await.map_err(|_| gone())?;
        displaced = Some(grants);
    }
    let displacement = async {
        match &mut displaced {
            Some(displaced) => displaced.changed().await.map_err(|_| stepped_down())?,
            None => pending().await,
        }
        Err(if request.is_exclusive { fenced() } else { taken() })
    };
    tokio::select! {
        biased;
        error = displacement => error,
        end = follow(call, request, rights, reader, horizons, question, responses) => end,
    }
}

/// Also gives what changes at the next grant.
async fn await_lease(call: &Call, request: &Request) -> Result<(Appointment, watch::Receiver<()>), CallError> {
    let (name, token) = (&request.reader, request.token.as_deref().and_then(FencingToken::parse));
    let Request { from_position, done_through, after, marked_token, .. } = *request;
    let given_under = marked_token.filter(|_| after.is_some_and(|mark| mark.position >= from_position - 1));
    let applicant = Applicant { token, from_position, done_through, given_under };
    let (appointment, is_new, grants) = loop {
        let granted = call.with_leases(|leases, receiver| {
            receiver.check_running()?;
            // The holder on record must not go on renewing while this call waits for its lease.
            token.into_iter().chain(given_under).for_each(|token| receiver.note_token(name, token));
            let is_new = !receiver.keeps_place(name, applicant);
            // The holder can renew only at a receiver that is ready, so its lease is timed from then.
            let is_free =
                receiver.may_appoint(name) && leases.is_free(Instant::now(), name) && receiver.is_holder_synced(name);
            if is_new && !is_free {
                return Ok(None);
            }
            let Some(appointment) = receiver.appoint(name, applicant)? else { return Ok(None) };
            Ok::<_, ConfirmError>(Some((appointment, is_new, leases.displace(Instant::now(), name))))
        })??;
        match granted {
            Some(granted) => break granted,
            None => sleep(STANDBY_CHECK_GAP).await,
        }
    };
    call.await_sync(|receiver| receiver.is_holder_synced(name)).await?;
    // A deposed leader's token may be lower than one that its successor has given.
    call.term.confirm(&call.service.driver).await?;
    call.with_leases(|leases, _| match grants.has_changed() {
        Ok(false) if is_new => leases.begin(Instant::now(), name),
        Ok(false) => leases.renew(Instant::now(), name),
        _ => {}
    })?;
    if token != Some(appointment.token) {
        let (token, confirmed) = (appointment.token.to_string(), appointment.confirmed);
        tracing::info!(reader = name, token, confirmed, "an exclusive reader has the lease");
    }
    Ok((appointment, grants))
}

/// Every reader is served from the log at its own pace, so the receiver buffers nothing for a slow one.
async fn follow(
    call: &Call,
    request: &Request,
    rights: Rights,
    mut reader: Reader,
    mut horizons: watch::Receiver<Horizon>,
    question: Question,
    responses: &mpsc::Sender<Outcome>,
) -> Result<u64, CallError> {
    if request.allow_behind {
        await_verdict(&mut horizons, question, request.from_position).await;
    }
    let (mut end, mut stuck, mut response_bytes_max) = (None, None, FIRST_RESPONSE_BYTES_MAX);
    loop {
        responses.reserve().await.map(drop).map_err(|_| gone())?;
        let horizon = horizons.borrow_and_update().clone().since(question, request.from_position);
        // A call that gives no name is known by its certificate.
        let is_caller = |name: &str| match request.reader.as_str() {
            "" => rights.may_be_reader(name),
            given => given == name,
        };
        if let Some((_, &overreach)) = horizon.refusals.iter().find(|(name, _)| is_caller(name)) {
            // An old disk may list a refusal that has been ended since. Other reads are held until that is known.
            if horizon.is_serving || request.allow_behind {
                let error =
                    if horizon.is_serving { ConfirmError::Refused(overreach) } else { ConfirmError::CatchingUp };
                return Err(error.into());
            }
        }
        if request.stop_at_end && (horizon.caught_up || request.allow_behind) {
            end.get_or_insert(horizon.through);
        }
        let Horizon { through, cut_off, refilled_bytes, .. } = horizon;
        let outcome;
        (outcome, reader) = call.off_thread(move || (reader.read(&horizon, RESPONSE_BYTES_MAX), reader)).await?;
        let messages = match outcome {
            Ok(messages) => messages,
            Err(error) => return Err(call.turn_away(&request.reader, error).await),
        };
        let dry = messages.is_empty() || reader.position() > through;
        for response in split(messages, &mut response_bytes_max) {
            responses.send(Ok(response)).await.map_err(|_| gone())?;
        }
        if let Some(end) = end.filter(|&end| request.after.as_ref().is_some_and(|mark| mark.position > end)) {
            return Err(Cause::Refused.with(format!("the mark cannot be checked: this receiver ends at {end}")));
        }
        if let Some(end) = end.filter(|&end| reader.has_passed(end)) {
            let damage = |span| format!("this is not the end: damage keeps positions {span} from being read here");
            return cut_off.map_or(Ok(end), |span| Err(Cause::Refused.with(damage(span))));
        }
        if dry {
            let hole = request.allow_behind.then(|| reader.hole(through)).flatten();
            stuck = hole.map(|hole| Stuck::at(hole, refilled_bytes, stuck));
            await_change(&mut horizons, stuck).await?;
        }
    }
}

/// A reader that may be behind needs no sender. But if it seems to be ahead, only the sender can say that it is.
async fn await_verdict(horizons: &mut watch::Receiver<Horizon>, question: Question, position: u64) {
    let is_pending = |it: &Horizon| it.caught_up && !it.clone().since(question, position).caught_up;
    let verdict = horizons.wait_for(|horizon| position - 1 <= horizon.through || !is_pending(horizon));
    timeout(VERDICT_WAIT_MAX, verdict).await.ok();
}

/// A reader's wait at a hole.
#[derive(Clone, Copy)]
struct Stuck {
    hole: Span,
    refilled_bytes: u64,
    until: tokio::time::Instant,
}

impl Stuck {
    fn at(hole: Span, refilled_bytes: u64, before: Option<Stuck>) -> Stuck {
        let same = before.filter(|before| (before.hole.first, before.refilled_bytes) == (hole.first, refilled_bytes));
        let until = same.map_or(tokio::time::Instant::now() + BACKFILL_WAIT_MAX, |same| same.until);
        Stuck { hole, refilled_bytes, until }
    }
}

async fn await_change(horizons: &mut watch::Receiver<Horizon>, stuck: Option<Stuck>) -> Result<(), CallError> {
    let change = async { horizons.changed().await.map_err(|_| stepped_down()) };
    let Some(Stuck { hole, until, .. }) = stuck else { return change.await };
    tokio::time::timeout_at(until, change).await.map_err(|_| {
        Cause::Refused.with(format!(
            "positions {hole} are missing or damaged here, and no sender has backfilled them for {BACKFILL_WAIT_MAX:?}; \
             the stream can be read on from {}",
            hole.last + 1
        ))
    })?
}

/// A batch names its producer once and a response does so for each message, so one batch can fill many responses.
fn split(messages: Vec<Message>, bytes_max: &mut usize) -> impl Iterator<Item = Event> {
    let mut rest = messages.into_iter();
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let has_room = |message: &&Message| {
            let before = bytes;
            bytes += FRAMING_BYTES_MAX + message.producer.len() + message.payload.len();
            bytes += message.attributes().map_or(0, Attributes::bytes);
            before < *bytes_max
        };
        let count = rest.as_slice().iter().take_while(has_room).count();
        if bytes >= *bytes_max {
            *bytes_max = RESPONSE_BYTES_MAX.min(2 * *bytes_max);
        }
        (count > 0).then(|| Event::Messages(rest.by_ref().take(count).collect()))
    })
}

fn gone() -> CallError {
    Cause::ClientGone.with("the reader is gone")
}
