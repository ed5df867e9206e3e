//! One gRPC call, from its headers to the last of its answers.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::Poll;

use bytes::Bytes;
use h2::server::SendResponse;
use h2::{RecvStream, SendStream};
use scree_api::REQUEST_BYTES_MAX;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::{HeaderMap, HeaderValue, Request, Response};
use tonic::codegen::{Body as _, Service};
use tonic::service::Routes;

use super::budget::{Allowance, Budget, CALL_BYTES, FLOWING_CALL_BYTES, SHORT_REQUEST_BYTES_MAX};
use super::bypass::Bypass;
use super::requests::{Limit, Requests};
use crate::access::{Lease, Quota, Right, Rights};

const SUBMIT: &str = "/scree.v1.Sender/Submit";
const WATCH: &str = "/grpc.health.v1.Health/Watch";
/// Room for the framing of a full request of one-byte payloads. A longer request is not even decoded, and ends its
/// call.
const SUBMIT_BYTES_MAX: usize = 4 * REQUEST_BYTES_MAX;
/// Of a request to the receiver, which holds little but a name.
const READER_BYTES_MAX: usize = 256 << 10;

pub struct Call {
    pub api: Routes,
    pub rights: Rights,
    pub allowance: Allowance,
    pub submit_bytes_max: Option<usize>,
    pub leases: Vec<Lease>,
}

/// The last headers of a call, which hold its leases until they are written. A client that takes no answers thus goes
/// on paying for calls that have ended.
struct Farewell {
    status: HeaderValue,
    _leases: Vec<Lease>,
}

impl Call {
    pub async fn run(mut self, request: Request<RecvStream>, mut reply: SendResponse<Bytes>) {
        let (seats, limit) = terms(request.uri().path(), &self.rights, self.submit_bytes_max, &self.allowance.budget);
        match seats.map(|seats| seats.take(&self.allowance.holder, 1)) {
            Some(None) => {
                let refusal = Status::unavailable("too many calls are already open").into_http();
                self.respond(refusal, &mut reply, CALL_BYTES, || false).await;
                return;
            }
            seat => self.leases.extend(seat.flatten()),
        }
        let (mut head, body) = request.into_parts();
        // Each producer keeps these two open, and their answers are short.
        let is_light = head.uri.path() == WATCH || head.uri.path() == SUBMIT && seats.is_some();
        let flowing_bytes = if is_light { FLOWING_CALL_BYTES } else { CALL_BYTES };
        let requests = Requests::new(body, self.allowance.clone(), limit);
        let _guard = requests.guard();
        head.extensions.insert(self.rights.clone());
        head.extensions.insert(self.allowance.clone());
        let body = if head.uri.path() == SUBMIT {
            head.extensions.insert(Bypass::new(requests.clone()));
            Body::empty()
        } else {
            Body::new(requests.clone().into_body())
        };
        // A call that is cancelled already is not looked at.
        if poll_fn(|context| Poll::Ready(requests.end_turn(context))).await.is_none() {
            return;
        }
        let mut answer = pin!(self.answer(Request::from_parts(head, body), &mut reply, flowing_bytes, &requests));
        poll_fn(|context| match answer.as_mut().poll(context) {
            Poll::Pending if requests.end_turn(context).is_some() => Poll::Pending,
            _ => Poll::Ready(()),
        })
        .await
    }

    /// This and those below give `None` if the client has left.
    async fn answer(
        mut self,
        request: Request<Body>,
        reply: &mut SendResponse<Bytes>,
        flowing_bytes: usize,
        requests: &Requests,
    ) -> Option<()> {
        let bypass = request.extensions().get::<Bypass>().cloned();
        let Ok(mut response) = tokio::select! {
            response = self.api.call(request) => response,
            _ = poll_fn(|context| reply.poll_reset(context)) => return None,
        };
        bypass.and_then(Bypass::into_answers).into_iter().for_each(|answers| *response.body_mut() = answers);
        self.respond(response, reply, flowing_bytes, || requests.are_open()).await
    }

    /// The call pays `flowing_bytes` while no answer waits for the client. Whoever watches for a reset is also woken by
    /// each answer that it sends, so that is left to the requests while they `are_open`.
    async fn respond(
        mut self,
        response: Response<Body>,
        reply: &mut SendResponse<Bytes>,
        flowing_bytes: usize,
        are_open: impl Fn() -> bool,
    ) -> Option<()> {
        let (mut head, mut body) = response.into_parts();
        if body.is_end_stream() {
            head.headers = self.farewell(head.headers);
            return reply.send_response(Response::from_parts(head, ()), true).ok().map(drop);
        }
        let mut stream = reply.send_response(Response::from_parts(head, ()), false).ok()?;
        self.leases[0].resize(flowing_bytes)?;
        loop {
            let next = poll_fn(|context| match Pin::new(&mut body).poll_frame(context) {
                Poll::Pending if !are_open() => stream.poll_reset(context).map(|_| None),
                frame => frame,
            });
            let frame = next.await?.ok()?;
            match frame.into_data() {
                Ok(data) => self.send(&mut stream, data, flowing_bytes).await?,
                Err(frame) => return stream.send_trailers(self.farewell(frame.into_trailers().ok()?)).ok(),
            }
        }
    }

    /// Waits until nearly all before it is written. A call that cannot pay for that is reset.
    async fn send(&mut self, stream: &mut SendStream<Bytes>, data: Bytes, flowing_bytes: usize) -> Option<()> {
        stream.reserve_capacity(1);
        if stream.capacity() == 0 {
            self.leases[0].resize(CALL_BYTES)?;
            while stream.capacity() == 0 {
                poll_fn(|context| stream.poll_capacity(context)).await?.ok()?;
            }
        } else {
            self.leases[0].resize(flowing_bytes)?;
        }
        stream.send_data(data, false).ok()
    }

    fn farewell(self, mut headers: HeaderMap) -> HeaderMap {
        if let Some(status) = headers.get_mut(Status::GRPC_STATUS) {
            let farewell = Bytes::from_owner(Farewell { status: status.clone(), _leases: self.leases });
            *status = HeaderValue::from_maybe_shared(farewell).expect("it was a header before");
            // Or the connection's table of headers would keep it.
            status.set_sensitive(true);
        }
        headers
    }
}

impl AsRef<[u8]> for Farewell {
    fn as_ref(&self) -> &[u8] {
        self.status.as_bytes()
    }
}

/// Which seat a call needs, and how long its requests may be. A client without the right gets no seat, and only a short
/// request is decoded, to tell it which right it lacks.
fn terms<'a>(
    path: &str,
    rights: &Rights,
    submit_bytes_max: Option<usize>,
    budget: &'a Budget,
) -> (Option<&'a Quota>, Limit) {
    let limit = |bytes_max| Limit { bytes_max, refusal: Status::out_of_range };
    let (right, seats, bytes_max) = match path {
        SUBMIT => (Right::Submit(""), Some(&budget.submits), submit_bytes_max.unwrap_or(SUBMIT_BYTES_MAX)),
        "/scree.v1.Receiver/Read" => (Right::Read, Some(&budget.reads), READER_BYTES_MAX),
        "/scree.v1.Receiver/Describe" => (Right::Read, None, SHORT_REQUEST_BYTES_MAX),
        "/scree.v1.Receiver/Locate" => (Right::Read, Some(&budget.reads), READER_BYTES_MAX),
        "/scree.v1.Receiver/Confirm" => (Right::Confirm(""), None, READER_BYTES_MAX),
        "/scree.v1.Receiver/ResetReader" => (Right::Admin, None, READER_BYTES_MAX),
        _ => {
            return (
                path.starts_with("/grpc.reflection.").then_some(&budget.reflections),
                limit(SHORT_REQUEST_BYTES_MAX),
            );
        }
    };
    if rights.has_any(right) {
        (seats, limit(bytes_max))
    } else {
        (None, Limit { refusal: Status::permission_denied, ..limit(SHORT_REQUEST_BYTES_MAX) })
    }
}
