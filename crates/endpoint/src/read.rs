//! The receiver's gRPC service.

use std::sync::Arc;
use std::time::Duration;

use scree_api::END_TRAILER;
use scree_api::v1::receiver_server::{self, ReceiverServer};
use scree_api::v1::{
    self, ConfirmRequest, ConfirmResponse, ReadRequest, ReadResponse, ResetReaderRequest, ResetReaderResponse,
};
use scree_base::Instant;
use scree_log::Span;
use scree_stream::{
    ConfirmError, Endpoint, Horizon, Message, Question, ReadError, Reader, Receiver, Seen, Settings, Store,
};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio_stream::wrappers::ReceiverStream;
use tonic::metadata::MetadataValue;
use tonic::service::Routes;
use tonic::{Request, Response, Status};

use super::driver::{Driven, Driver, Role};
use super::history::{History, decode_mark};
use super::leadership::{Leadership, stepped_down};
use super::service::Allowance;
use super::term::Term;
use crate::access::{Right, Rights};

/// A response ends with the message that fills this, so it is well within the 4 MiB that gRPC clients take by default.
const RESPONSE_BYTES_MAX: usize = 256 << 10;
/// A call's responses double from this, so that a line too narrow for a client's pings carries some before it is cut.
const FIRST_RESPONSE_BYTES_MAX: usize = 4 << 10;
/// The most that protobuf adds to a message's name and payload.
const FRAMING_BYTES_MAX: usize = 58;
/// A reader that holds more while it takes a batch, as one of very many short messages, needs room for it.
const BATCH_BYTES_FREE: usize = 3 << 19;
/// Reads of the log under way at once, which bounds what is unpacked and not yet counted.
static LOG_READS: Semaphore = Semaphore::const_new(8);
/// A change of a reader's standing is answered once it is on disk. That is looked for this often, for 5 s.
const SYNC_CHECK_GAP: Duration = Duration::from_millis(10);
const SYNC_CHECKS_MAX: usize = 500;
/// A reader that may be behind does not count on a sender. It waits at a hole only while refills come this often.
const REFILL_WAIT_MAX: Duration = Duration::from_secs(10);
const VERDICT_WAIT_MAX: Duration = Duration::from_secs(5);

pub struct Receiving {
    leadership: Leadership<Receiver>,
    /// Of this term, once it has had a reader.
    horizon: Option<watch::Sender<Horizon>>,
}

impl Role for Receiving {
    type End = Receiver;
    const CLIENT_THREADS: usize = 1;

    fn new(leadership: Leadership<Receiver>, _: &Settings) -> Receiving {
        Receiving { leadership, horizon: None }
    }

    fn leadership(&mut self) -> &mut Leadership<Receiver> {
        &mut self.leadership
    }
}

impl Driven for Receiving {
    fn machine(&mut self) -> &mut impl Endpoint {
        &mut self.leadership.seated
    }

    fn publish(&mut self, _: Instant) {
        if self.leadership.publish() {
            self.horizon = None;
        }
        if let Some((published, receiver)) = self.horizon.as_ref().zip(self.leadership.seated.leader()) {
            let horizon = receiver.horizon();
            if *published.borrow() != horizon {
                published.send_replace(horizon);
            }
        }
    }
}

pub fn service(driver: Arc<Driver<Receiving>>, store: Store) -> Routes {
    let history = Arc::new(History::new(store.clone()));
    Routes::new(ReceiverServer::new(Service { driver, store, history }))
}

#[derive(Clone)]
struct Service {
    driver: Arc<Driver<Receiving>>,
    store: Store,
    history: Arc<History>,
}

/// The service for one call.
struct Call {
    service: Service,
    term: Term,
}

impl Call {
    async fn begin(service: &Service) -> Result<Call, Status> {
        let term = Term::current(&service.driver)?;
        term.confirm(&service.driver).await?;
        Ok(Call { service: service.clone(), term })
    }

    fn drive<T>(&self, feed: impl FnOnce(&mut Receiver) -> T) -> Result<T, Status> {
        self.service.driver.drive(|receiving, _| receiving.leadership.machine(self.term.number).map(feed))
    }

    /// Asks again for a while if the answer is one of `passing`.
    async fn once_past(
        &self,
        passing: &[ConfirmError],
        question: impl Fn(&mut Receiver) -> Result<(), ConfirmError>,
    ) -> Result<Result<(), ConfirmError>, Status> {
        for _ in 0..SYNC_CHECKS_MAX {
            match self.drive(&question)? {
                Err(error) if passing.contains(&error) => tokio::time::sleep(SYNC_CHECK_GAP).await,
                answer => return Ok(answer),
            }
        }
        self.drive(question)
    }

    fn subscribe(&self) -> Result<(watch::Receiver<Horizon>, Question), Status> {
        self.service.driver.drive(|Receiving { leadership, horizon }, _| {
            let receiver = leadership.machine(self.term.number)?;
            Ok((horizon.get_or_insert_with(|| watch::Sender::new(receiver.horizon())).subscribe(), receiver.ask()))
        })
    }

    async fn check_confirm(&self, name: &str, position: u64, seen: Seen) -> Result<(), Status> {
        let claimed = position.max(seen.position);
        let check =
            |receiver: &mut Receiver| receiver.check_running().and_then(|()| receiver.check_reader(name, claimed));
        self.once_past(&[ConfirmError::Unsynced], check).await?.map_err(encode_refusal)?;
        let horizon = self.drive(|receiver| receiver.horizon())?;
        let (history, own_name) = (self.service.history.clone(), name.to_owned());
        match off_thread(&self.service, move || history.check(&own_name, seen, &horizon)).await? {
            Ok(true) => Ok(()),
            // There is nothing left to compare with, and nothing left to prune.
            Err(ReadError::Pruned { position: pruned, .. }) if position <= pruned => Ok(()),
            Ok(false) => Err(encode_refusal(ConfirmError::CatchingUp)),
            Err(error) => Err(self.turn_away(name, error).await),
        }
    }

    /// A named reader from another history stays refused, whatever it says next.
    async fn turn_away(&self, name: &str, error: ReadError) -> Status {
        let ReadError::OtherHistory { position } = error else { return encode_error(error) };
        match self.once_past(&[ConfirmError::Unsynced], |receiver| receiver.refuse_reader(name, position)).await {
            Ok(Err(refusal @ ConfirmError::Refused(_))) => encode_refusal(refusal),
            Ok(_) => encode_error(error),
            Err(deposed) => deposed,
        }
    }
}

type Outcome = Result<ReadResponse, Status>;

#[tonic::async_trait]
impl receiver_server::Receiver for Service {
    type ReadStream = ReceiverStream<Outcome>;

    async fn read(&self, request: Request<ReadRequest>) -> Result<Response<Self::ReadStream>, Status> {
        let rights = Rights::of(&request);
        rights.require(Right::Read)?;
        let allowance = request.extensions().get::<Allowance>().expect("every call is given one").clone();
        let request = request.into_inner();
        if request.from_position == 0 {
            return Err(Status::invalid_argument("positions start at 1"));
        }
        let seen = request.after.clone().map(decode_mark).transpose()?;
        let call = Call::begin(self).await?;
        if !request.reader.is_empty() {
            rights.require(Right::Confirm(&request.reader))?;
            let claimed = (request.from_position - 1).max(seen.map_or(0, |seen| seen.position));
            let check = |receiver: &mut Receiver| receiver.check_reader(&request.reader, claimed);
            match call.once_past(&[ConfirmError::Unsynced], check).await? {
                // The read waits for that, and ends if the reader turns out to be ahead.
                Err(ConfirmError::CatchingUp) => {}
                Err(error @ ConfirmError::Unsynced) if request.allow_behind => {
                    let advice = "if it has begun beyond the end, and the sender is gone, run `scree reset-reader`";
                    return Err(Status::failed_precondition(format!("{error}; {advice}")));
                }
                checked => checked.map_err(encode_refusal)?,
            }
        }
        let reader = self.store.reader(request.from_position, request.allow_behind).after(seen);
        let ((horizon, question), (responses, stream)) = (call.subscribe()?, mpsc::channel(1));
        tokio::spawn(async move {
            let outcome = tokio::select! {
                () = responses.closed() => Ok(()),
                status = call.term.clone().await_end() => Err(status),
                outcome = follow(&call, request, (rights, allowance), reader, horizon, question, &responses) => outcome,
            };
            if let Err(status) = outcome {
                responses.send(Err(status)).await.ok();
            }
        });
        let mut response = Response::new(ReceiverStream::new(stream));
        response.metadata_mut().insert(END_TRAILER, MetadataValue::from_static("follows"));
        Ok(response)
    }

    async fn confirm(&self, request: Request<ConfirmRequest>) -> Result<Response<ConfirmResponse>, Status> {
        Rights::of(&request).require(Right::Confirm(&request.get_ref().reader))?;
        let ConfirmRequest { reader, position, after } = request.into_inner();
        let seen = after.map(decode_mark).transpose()?;
        let call = Call::begin(self).await?;
        if let Some(seen) = seen {
            call.check_confirm(&reader, position, seen).await?;
        }
        let confirm = |receiver: &mut Receiver| receiver.handle_confirm_after(&reader, position, seen);
        call.once_past(&[ConfirmError::Unsynced], confirm).await?.map_err(encode_refusal)?;
        Ok(Response::new(ConfirmResponse {}))
    }

    async fn reset_reader(
        &self,
        request: Request<ResetReaderRequest>,
    ) -> Result<Response<ResetReaderResponse>, Status> {
        Rights::of(&request).require(Right::Admin)?;
        let reader = request.into_inner().reader;
        let passing = [ConfirmError::Unsynced, ConfirmError::CatchingUp];
        let call = Call::begin(self).await?;
        let outcome = call.once_past(&passing, |receiver| receiver.reset_reader(&reader)).await?;
        let is_unshared = outcome == Err(ConfirmError::Unsynced)
            && call.drive(|receiver| receiver.check_reader(&reader, 0).is_ok())?;
        if !is_unshared {
            outcome.map_err(encode_refusal)?;
        }
        tracing::info!(reader, "an operator has reset a reader");
        if is_unshared {
            return Err(Status::unavailable(
                "the reset is in effect, but the sender has yet to take it; until then, the refusal would come back \
                 with the loss of the receiver's disk",
            ));
        }
        Ok(Response::new(ResetReaderResponse {}))
    }
}

/// Status OK, with a trailer by which a client can tell that it has had all.
fn clean_end(position: u64) -> Status {
    let mut status = Status::ok("");
    status.metadata_mut().insert(END_TRAILER, position.into());
    status
}

/// Every reader is served from the log at its own pace, so the receiver buffers nothing for a slow one.
async fn follow(
    call: &Call,
    request: ReadRequest,
    (rights, allowance): (Rights, Allowance),
    mut reader: Reader,
    mut horizons: watch::Receiver<Horizon>,
    question: Question,
    responses: &mpsc::Sender<Outcome>,
) -> Result<(), Status> {
    if request.allow_behind {
        await_verdict(&mut horizons, question, request.from_position).await;
    }
    let (mut end, gone) = (None, || Status::cancelled("the reader is gone"));
    let (mut stuck, mut response_bytes_max) = (None, FIRST_RESPONSE_BYTES_MAX);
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
                return Err(encode_refusal(error));
            }
        }
        if request.stop_at_end && (horizon.caught_up || request.allow_behind) {
            end.get_or_insert(horizon.through);
        }
        let Horizon { through, cut_off, refilled_bytes, .. } = horizon;
        let outcome;
        (outcome, reader) =
            off_thread(&call.service, move || (reader.read(&horizon, RESPONSE_BYTES_MAX), reader)).await?;
        let messages = match outcome {
            Ok(messages) => messages,
            Err(error) => return Err(call.turn_away(&request.reader, error).await),
        };
        let dry = messages.is_empty() || reader.position() > through;
        send_batch(messages, &mut response_bytes_max, &allowance, responses).await?;
        if let Some(end) = end.filter(|&end| request.after.as_ref().is_some_and(|mark| mark.position > end)) {
            return Err(Status::failed_precondition(format!(
                "the mark cannot be checked: this receiver ends at {end}"
            )));
        }
        if let Some(end) = end.filter(|&end| reader.has_passed(end)) {
            let damage = |span| format!("this is not the end: damage keeps positions {span} from being read here");
            return Err(cut_off.map(damage).map_or_else(|| clean_end(end), Status::failed_precondition));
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
    tokio::time::timeout(VERDICT_WAIT_MAX, verdict).await.ok();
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
        let until = same.map_or(tokio::time::Instant::now() + REFILL_WAIT_MAX, |same| same.until);
        Stuck { hole, refilled_bytes, until }
    }
}

async fn await_change(horizons: &mut watch::Receiver<Horizon>, stuck: Option<Stuck>) -> Result<(), Status> {
    let change = async { horizons.changed().await.map_err(|_| stepped_down()) };
    let Some(Stuck { hole, until, .. }) = stuck else { return change.await };
    tokio::time::timeout_at(until, change).await.map_err(|_| {
        Status::failed_precondition(format!(
            "positions {hole} are missing or damaged here, and no sender has refilled them for {REFILL_WAIT_MAX:?}; \
             the stream can be read on from {}",
            hole.last + 1
        ))
    })?
}

async fn off_thread<T: Send + 'static>(
    service: &Service,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Status> {
    let (turn, driver) = (LOG_READS.acquire().await, service.driver.clone());
    let done = tokio::task::spawn_blocking(move || (driver.time_read(work), turn)).await;
    done.map(|(outcome, _)| outcome).map_err(|error| Status::internal(error.to_string()))
}

/// Without room for all, the call ends after those that need none, so that a reader that calls again still gets on.
async fn send_batch(
    mut messages: Vec<Message>,
    response_bytes_max: &mut usize,
    allowance: &Allowance,
    responses: &mpsc::Sender<Outcome>,
) -> Result<(), Status> {
    let (mut bytes, mut free_count) = (0, 0);
    for message in &messages {
        bytes += size_of::<Message>() + message.payload.len();
        free_count += usize::from(bytes <= BATCH_BYTES_FREE);
    }
    let room = (free_count < messages.len()).then(|| allowance.bulk(bytes)).transpose();
    if room.is_err() {
        messages = messages.drain(..free_count).collect();
    }
    for response in split(messages, response_bytes_max) {
        responses.send(Ok(response)).await.map_err(|_| Status::cancelled("the reader is gone"))?;
    }
    room.map(drop)
}

/// A batch names its producer once and a response does so for each message, so one batch can fill many responses.
fn split(messages: Vec<Message>, bytes_max: &mut usize) -> impl Iterator<Item = ReadResponse> {
    let mut rest = messages.into_iter();
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let has_room = |message: &&Message| {
            let before = bytes;
            bytes += FRAMING_BYTES_MAX + message.producer.len() + message.payload.len();
            before < *bytes_max
        };
        let count = rest.as_slice().iter().take_while(has_room).count();
        if bytes >= *bytes_max {
            *bytes_max = RESPONSE_BYTES_MAX.min(2 * *bytes_max);
        }
        (count > 0).then(|| ReadResponse { messages: rest.by_ref().take(count).map(encode_message).collect() })
    })
}

fn encode_message(Message { position, producer, seq, payload, digest, .. }: Message) -> v1::Message {
    let (producer, digest) = (String::from_utf8_lossy(&producer).into_owned(), digest.0.to_vec().into());
    v1::Message { position, producer, seq, payload, digest }
}

fn encode_error(error: ReadError) -> Status {
    let message = error.to_string();
    match error {
        ReadError::Pruned { .. } | ReadError::Ahead { .. } => Status::out_of_range(message),
        ReadError::Lost { .. } => Status::data_loss(message),
        ReadError::Stopped(..)
        | ReadError::OtherHistory { .. }
        | ReadError::NeedsMark(_)
        | ReadError::Unproven { .. } => Status::failed_precondition(message),
        ReadError::Disk(..) => Status::unavailable(message),
    }
}

fn encode_refusal(error: ConfirmError) -> Status {
    let message = error.to_string();
    match error {
        ConfirmError::UnknownReader(_) => Status::not_found(message),
        ConfirmError::CatchingUp | ConfirmError::Unsynced => Status::unavailable(message),
        ConfirmError::Refused(_) | ConfirmError::Stopped(_) | ConfirmError::NeedsMark(_) => {
            Status::failed_precondition(message)
        }
    }
}
