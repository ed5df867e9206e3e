//! The sender's gRPC service.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use scree_api::REQUEST_BYTES_MAX;
use scree_api::v1::sender_server::{self, SenderServer};
use scree_api::v1::{self, SubmitRequest, SubmitResponse};
use scree_base::Instant;
use scree_stream::{Answer, Endpoint, ProducerId, Reason, Refusal, Sender, Settings};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_stream::Stream;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};

use super::driver::{Driver, Role};
use super::switchboard::{Mailbox, Switchboard};
use super::watch::Gauge;
use crate::access::{Right, Rights};

/// Further calls are turned away until one ends.
const CALLS_MAX: usize = 10_000;
/// Room for the framing of a full request of one-byte payloads. A longer request is not even decoded, and ends its
/// call.
const ENCODED_REQUEST_BYTES_MAX: usize = 4 * REQUEST_BYTES_MAX;

pub struct Sending {
    sender: Sender,
    switchboard: Switchboard,
    gauge: Gauge,
}

impl Sending {
    pub fn new(sender: Sender, settings: &Settings) -> Sending {
        Sending { sender, switchboard: Switchboard::default(), gauge: Gauge::new(settings) }
    }
}

impl Role for Sending {
    /// One receipt is answered on dozens of calls, and with one thread the last of them wait a millisecond or two.
    const CLIENT_THREADS: usize = 2;

    fn machine(&mut self) -> &mut impl Endpoint {
        &mut self.sender
    }

    fn publish(&mut self, now: Instant) {
        while let Some((producer, answer)) = self.sender.poll_answer() {
            self.switchboard.announce(producer, &answer);
        }
        self.gauge.handle_fill(now, self.sender.fill());
    }

    fn gauge(&mut self) -> Option<&mut Gauge> {
        Some(&mut self.gauge)
    }
}

pub fn service(driver: Arc<Driver<Sending>>) -> Routes {
    let service = Service { driver, seats: Arc::new(Semaphore::new(CALLS_MAX)) };
    Routes::new(SenderServer::new(service).max_decoding_message_size(ENCODED_REQUEST_BYTES_MAX))
}

struct Service {
    driver: Arc<Driver<Sending>>,
    seats: Arc<Semaphore>,
}

#[tonic::async_trait]
impl sender_server::Sender for Service {
    type SubmitStream = Call;

    async fn submit(&self, request: Request<Streaming<SubmitRequest>>) -> Result<Response<Call>, Status> {
        let seat = self.seats.clone().try_acquire_owned();
        Ok(Response::new(Call {
            _seat: seat.map_err(|_| Status::unavailable(format!("{CALLS_MAX} calls are already open")))?,
            driver: self.driver.clone(),
            rights: Rights::of(&request),
            requests: Some(request.into_inner()),
            mailbox: Arc::default(),
            producer: None,
            taken_through: 0,
            saved_through: 0,
        }))
    }
}

/// One producer's call. Requests are read only as answers are taken, so a client that stalls holds up itself alone.
struct Call {
    _seat: OwnedSemaphorePermit,
    driver: Arc<Driver<Sending>>,
    rights: Rights,
    /// `None` once the client has closed its side.
    requests: Option<Streaming<SubmitRequest>>,
    mailbox: Arc<Mailbox>,
    /// Set by the first request.
    producer: Option<String>,
    /// A client that closes its side is still answered until all that was taken from it is saved.
    taken_through: u64,
    saved_through: u64,
}

impl Stream for Call {
    type Item = Result<SubmitResponse, Status>;

    fn poll_next(mut self: Pin<&mut Call>, context: &mut Context) -> Poll<Option<Self::Item>> {
        loop {
            if let Poll::Ready(answer) = self.mailbox.poll_take(context) {
                self.saved_through = answer.saved_through;
                return Poll::Ready(Some(response(answer)));
            }
            let Some(requests) = &mut self.requests else {
                return if self.saved_through >= self.taken_through { Poll::Ready(None) } else { Poll::Pending };
            };
            match ready!(Pin::new(requests).poll_next(context)).transpose()? {
                Some(request) => self.submit(&request)?,
                None => self.requests = None,
            }
        }
    }
}

impl Call {
    fn submit(&mut self, SubmitRequest { producer, first_seq, payloads }: &SubmitRequest) -> Result<(), Status> {
        let first = self.producer.is_none();
        if first {
            self.rights.require(Right::Submit(producer))?;
        }
        let served = self.producer.get_or_insert_with(|| producer.clone());
        if served != producer {
            return Err(Status::invalid_argument("one call serves one producer: open another call for another name"));
        }
        let refused = self.driver.drive(|sending, now| {
            if first {
                sending.switchboard.connect(ProducerId::of(producer), self.mailbox.clone());
            }
            let answer = sending.sender.handle_submit(producer, *first_seq, payloads);
            let refusal = answer.as_ref().and_then(|answer| answer.refusal.as_ref());
            let refused = refusal.inspect(|refusal| sending.gauge.handle_refusal(now, refusal)).is_some();
            answer.into_iter().for_each(|answer| self.mailbox.put(answer));
            refused
        });
        if !refused && !payloads.is_empty() {
            self.taken_through = self.taken_through.max(first_seq + (payloads.len() as u64 - 1));
        }
        Ok(())
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        if let Some(producer) = &self.producer {
            self.driver.drive(|sending, _| sending.switchboard.disconnect(ProducerId::of(producer), &self.mailbox));
        }
    }
}

fn response(Answer { accepted_through, saved_through, refusal, receipt }: Answer) -> Result<SubmitResponse, Status> {
    Ok(SubmitResponse { accepted_through, saved_through, refusal: refusal.map(encode_refusal).transpose()?, receipt })
}

fn encode_refusal(Refusal { reason, next_seq, detail }: Refusal) -> Result<v1::Refusal, Status> {
    let reason = match reason {
        Reason::WindowFull => v1::refusal::Reason::WindowFull,
        Reason::OutOfSequence => v1::refusal::Reason::OutOfSequence,
        Reason::TooLarge => v1::refusal::Reason::TooLarge,
        Reason::CatchingUp => v1::refusal::Reason::CatchingUp,
        Reason::StorageFailed => v1::refusal::Reason::StorageFailed,
        Reason::Stopped => return Err(Status::failed_precondition(detail)),
    };
    Ok(v1::Refusal { reason: reason.into(), next_seq, detail })
}
