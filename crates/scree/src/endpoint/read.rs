//! The receiver's gRPC service.

use std::sync::Arc;
use std::time::Duration;

use scree_api::v1::receiver_server::{self, ReceiverServer};
use scree_api::v1::{
    self, ConfirmRequest, ConfirmResponse, ReadRequest, ReadResponse, ResetReaderRequest, ResetReaderResponse,
};
use scree_base::Instant;
use scree_stream::{ConfirmError, Endpoint, Horizon, Message, ReadError, Reader, Receiver, Store};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio_stream::wrappers::ReceiverStream;
use tonic::service::Routes;
use tonic::{Request, Response, Status};

use super::driver::{Driver, Role};
use crate::access::{Right, Rights};

/// Further calls are turned away until one ends. A stalled one holds about three responses.
const CALLS_MAX: usize = 256;
/// A response ends with the message that fills this, so it is well within the 4 MiB that gRPC clients take by default.
const RESPONSE_BYTES_MAX: usize = 256 << 10;
/// The most that protobuf adds to a message's name and payload.
const FRAMING_BYTES_MAX: usize = 40;
/// A change of a reader's standing is answered once it is on disk. That is looked for this often, for 5 s.
const SYNC_CHECK_GAP: Duration = Duration::from_millis(10);
const SYNC_CHECKS_MAX: usize = 500;

pub struct Receiving {
    receiver: Receiver,
    horizon: watch::Sender<Horizon>,
}

impl Receiving {
    pub fn new(receiver: Receiver) -> Receiving {
        Receiving { horizon: watch::Sender::new(receiver.horizon()), receiver }
    }
}

impl Role for Receiving {
    const CLIENT_THREADS: usize = 1;

    fn machine(&mut self) -> &mut impl Endpoint {
        &mut self.receiver
    }

    fn publish(&mut self, _: Instant) {
        let horizon = self.receiver.horizon();
        if *self.horizon.borrow() != horizon {
            self.horizon.send_replace(horizon);
        }
    }
}

pub fn service(driver: Arc<Driver<Receiving>>, store: Store) -> Routes {
    Routes::new(ReceiverServer::new(Service { driver, store, seats: Arc::new(Semaphore::new(CALLS_MAX)) }))
}

struct Service {
    driver: Arc<Driver<Receiving>>,
    store: Store,
    seats: Arc<Semaphore>,
}

impl Service {
    /// Asks again for a while if the answer is one of `passing`.
    async fn once_past(
        &self,
        passing: &[ConfirmError],
        question: impl Fn(&mut Receiver) -> Result<(), ConfirmError>,
    ) -> Result<(), ConfirmError> {
        let ask = || self.driver.drive(|receiving, _| question(&mut receiving.receiver));
        for _ in 0..SYNC_CHECKS_MAX {
            match ask() {
                Err(error) if passing.contains(&error) => tokio::time::sleep(SYNC_CHECK_GAP).await,
                answer => return answer,
            }
        }
        ask()
    }
}

type Outcome = Result<ReadResponse, Status>;

#[tonic::async_trait]
impl receiver_server::Receiver for Service {
    type ReadStream = ReceiverStream<Outcome>;

    async fn read(&self, request: Request<ReadRequest>) -> Result<Response<Self::ReadStream>, Status> {
        let rights = Rights::of(&request);
        rights.require(Right::Read)?;
        let request = request.into_inner();
        if request.from_position == 0 {
            return Err(Status::invalid_argument("positions start at 1"));
        }
        if !request.reader.is_empty() {
            rights.require(Right::Confirm(&request.reader))?;
            let check = |receiver: &mut Receiver| receiver.check_reader(&request.reader, request.from_position - 1);
            match self.once_past(&[ConfirmError::Unsynced], check).await {
                // The read waits for that, and ends if the reader turns out to be ahead.
                Err(ConfirmError::CatchingUp) => {}
                checked => checked.map_err(encode_refusal)?,
            }
        }
        let seat = self.seats.clone().try_acquire_owned();
        let seat = seat.map_err(|_| Status::unavailable(format!("{CALLS_MAX} calls are already open")))?;
        let reader = self.store.reader(request.from_position, request.allow_behind);
        let horizon = self.driver.drive(|receiving, _| receiving.horizon.subscribe());
        let (responses, stream) = mpsc::channel(1);
        tokio::spawn(async move {
            tokio::select! {
                () = responses.closed() => {}
                outcome = follow(request, rights, reader, horizon, &responses) => {
                    if let Err(status) = outcome {
                        responses.send(Err(status)).await.ok();
                    }
                }
            }
            drop(seat);
        });
        Ok(Response::new(ReceiverStream::new(stream)))
    }

    async fn confirm(&self, request: Request<ConfirmRequest>) -> Result<Response<ConfirmResponse>, Status> {
        Rights::of(&request).require(Right::Confirm(&request.get_ref().reader))?;
        let ConfirmRequest { reader, position } = request.into_inner();
        let confirm = |receiver: &mut Receiver| receiver.handle_confirm(&reader, position);
        self.once_past(&[ConfirmError::Unsynced], confirm).await.map_err(encode_refusal)?;
        Ok(Response::new(ConfirmResponse {}))
    }

    async fn reset_reader(
        &self,
        request: Request<ResetReaderRequest>,
    ) -> Result<Response<ResetReaderResponse>, Status> {
        Rights::of(&request).require(Right::Admin)?;
        let reader = request.into_inner().reader;
        let passing = [ConfirmError::Unsynced, ConfirmError::CatchingUp];
        self.once_past(&passing, |receiver| receiver.reset_reader(&reader)).await.map_err(encode_refusal)?;
        tracing::info!(reader, "an operator has reset a reader");
        Ok(Response::new(ResetReaderResponse {}))
    }
}

/// Every reader is served from the log at its own pace, so the receiver buffers nothing for a slow one.
async fn follow(
    request: ReadRequest,
    rights: Rights,
    mut reader: Reader,
    mut horizons: watch::Receiver<Horizon>,
    responses: &mpsc::Sender<Outcome>,
) -> Result<(), Status> {
    let (mut end, gone) = (None, || Status::cancelled("the reader is gone"));
    loop {
        responses.reserve().await.map(drop).map_err(|_| gone())?;
        let horizon = horizons.borrow_and_update().clone();
        // A call that gives no name is known by its certificate.
        let is_caller = |name: &str| match request.reader.as_str() {
            "" => rights.spells_out(Right::Confirm(name)),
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
        let through = horizon.through;
        let messages;
        (reader, messages) = read_batch(reader, horizon).await?;
        let dry = messages.is_empty() || reader.position() > through;
        for response in split(messages) {
            responses.send(Ok(response)).await.map_err(|_| gone())?;
        }
        if end.is_some_and(|end| reader.position() > end) {
            return Ok(());
        }
        if dry {
            horizons.changed().await.map_err(|_| Status::unavailable("the receiver is stopping"))?;
        }
    }
}

async fn read_batch(mut reader: Reader, horizon: Horizon) -> Result<(Reader, Vec<Message>), Status> {
    let read = move || {
        let messages = reader.read(&horizon, RESPONSE_BYTES_MAX).map_err(encode_error)?;
        Ok((reader, messages))
    };
    tokio::task::spawn_blocking(read).await.map_err(|error| Status::internal(error.to_string()))?
}

/// A batch names its producer once and a response does so for each message, so one batch can fill many responses.
fn split(messages: Vec<Message>) -> impl Iterator<Item = ReadResponse> {
    let mut rest = messages.into_iter();
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let has_room = |message: &&Message| {
            let before = bytes;
            bytes += FRAMING_BYTES_MAX + message.producer.len() + message.payload.len();
            before < RESPONSE_BYTES_MAX
        };
        let count = rest.as_slice().iter().take_while(has_room).count();
        (count > 0).then(|| ReadResponse { messages: rest.by_ref().take(count).map(encode_message).collect() })
    })
}

fn encode_message(Message { position, producer, seq, payload }: Message) -> v1::Message {
    v1::Message { position, producer: String::from_utf8_lossy(&producer).into_owned(), seq, payload }
}

fn encode_error(error: ReadError) -> Status {
    let message = error.to_string();
    match error {
        ReadError::Pruned { .. } | ReadError::Ahead { .. } => Status::out_of_range(message),
        ReadError::Lost { .. } => Status::data_loss(message),
        ReadError::Stopped(..) => Status::failed_precondition(message),
        ReadError::Disk(..) => Status::unavailable(message),
    }
}

fn encode_refusal(error: ConfirmError) -> Status {
    let message = error.to_string();
    match error {
        ConfirmError::UnknownReader(_) => Status::not_found(message),
        ConfirmError::CatchingUp | ConfirmError::Unsynced => Status::unavailable(message),
        ConfirmError::Refused(_) | ConfirmError::Stopped(_) => Status::failed_precondition(message),
    }
}
