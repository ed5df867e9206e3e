//! Cuts what a call sends into requests, and finds room for each before it is gathered.

use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures_util::stream;
use h2::RecvStream;
use tokio::time::{Instant, Sleep, sleep};
use tonic::Status;

use super::arrivals::Arrivals;
use super::budget::{Allowance, Parked, Rent, SHORT_REQUEST_BYTES_MAX};
use crate::access::Lease;

/// gRPC's: whether the message is compressed, and its length.
pub const PREFIX_BYTES: usize = 5;
/// Then the answers so far go out, so that a client that takes none cannot pile them up.
const REQUESTS_PER_TURN: usize = 8;
/// The call then ends, so that its client learns what is in the way.
const ROOM_WAIT_MAX: Duration = Duration::from_secs(30);
const ROOM_CHECK_GAP: Duration = Duration::from_millis(20);

/// Shared by the call's task and whoever reads.
#[derive(Clone)]
pub struct Requests(Arc<Mutex<Cutter>>);

/// Ends the reading when it is dropped, in whichever task that goes on.
pub(super) struct CallGuard(Requests);

/// gRPC's buffer goes with it, which for a call of one request is long before the end.
struct GrpcReader(Requests);

pub struct Limit {
    pub bytes_max: usize,
    /// What a longer request earns.
    pub refusal: fn(String) -> Status,
}

struct Cutter {
    arrivals: Arrivals,
    /// Of the next request, as far as it has come.
    prefix: [u8; PREFIX_BYTES],
    prefix_bytes: usize,
    /// With its prefix. It is empty until there is room for the whole.
    gathered: Vec<u8>,
    /// For a short request that has come in part.
    rent: Option<Rent>,
    room: Option<Lease>,
    wait: Option<Box<RoomWait>>,
    turn_requests: usize,
    limit: Limit,
    allowance: Allowance,
}

struct RoomWait {
    deadline: Instant,
    gap: Pin<Box<Sleep>>,
    parked: Option<Parked>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Reader {
    /// It may run in any task, and keeps a buffer of the longest request for as long as it reads.
    Grpc,
    /// It runs in the call's task, and is done with each request before it next waits.
    Own,
}

impl Requests {
    pub fn new(body: RecvStream, allowance: Allowance, limit: Limit) -> Requests {
        Requests(Arc::new(Mutex::new(Cutter {
            arrivals: Arrivals::new(body),
            prefix: [0; PREFIX_BYTES],
            prefix_bytes: 0,
            gathered: Vec::new(),
            rent: None,
            room: None,
            wait: None,
            turn_requests: 0,
            limit,
            allowance,
        })))
    }

    /// For gRPC's own decoder.
    pub(super) fn into_body(self) -> axum::body::Body {
        let reader = GrpcReader(self);
        axum::body::Body::from_stream(stream::poll_fn(move |context| reader.poll_next(context)))
    }

    pub(super) fn guard(&self) -> CallGuard {
        CallGuard(self.clone())
    }

    /// Only for the call's own task. It is to be done with the request before it next waits.
    pub fn poll_decode<M: prost::Message + Default>(&self, context: &mut Context) -> Poll<Result<Option<M>, Status>> {
        let Some(mut request) = ready!(self.lock().poll_next(context, Reader::Own))? else {
            return Poll::Ready(Ok(None));
        };
        if request[0] != 0 {
            return Poll::Ready(Err(Status::internal("a request is compressed, though the call named no encoding")));
        }
        request.advance(PREFIX_BYTES);
        Poll::Ready(M::decode(request).map(Some).map_err(|why| Status::internal(why.to_string())))
    }

    /// Ends each turn of the call's task, whether that has read or not. It gives `None` if the call has broken.
    pub(super) fn end_turn(&self, context: &mut Context) -> Option<()> {
        let Cutter { arrivals, allowance, turn_requests, .. } = &mut *self.lock();
        *turn_requests = 0;
        arrivals.end_turn(context, allowance)
    }

    /// While they are, [`Requests::end_turn`] hears if the client leaves.
    pub(super) fn are_open(&self) -> bool {
        self.lock().arrivals.is_open()
    }

    fn lock(&self) -> MutexGuard<'_, Cutter> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        self.0.lock().arrivals.end_call();
    }
}

impl GrpcReader {
    fn poll_next(&self, context: &mut Context) -> Poll<Option<Result<Bytes, Status>>> {
        self.0.lock().poll_next(context, Reader::Grpc).map(Result::transpose)
    }
}

impl Drop for GrpcReader {
    fn drop(&mut self) {
        self.0.lock().room = None;
    }
}

impl Cutter {
    /// With its prefix.
    fn poll_next(&mut self, context: &mut Context, reader: Reader) -> Poll<Result<Option<Bytes>, Status>> {
        if self.turn_requests >= REQUESTS_PER_TURN {
            self.turn_requests = 0;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let request = ready!(self.poll_request(context, reader))?;
        (self.prefix_bytes, self.rent) = (0, None);
        self.room.take_if(|_| reader == Reader::Own);
        self.turn_requests += 1;
        Poll::Ready(Ok(request))
    }

    fn poll_request(&mut self, context: &mut Context, reader: Reader) -> Poll<Result<Option<Bytes>, Status>> {
        let (is_own_task, cut_short) = (reader == Reader::Own, || Status::internal("the call ended within a request"));
        if self.prefix_bytes == 0 {
            let unread = ready!(self.arrivals.poll_unread(context, is_own_task))?;
            if unread.is_empty() {
                return Poll::Ready(Ok(None));
            }
            let stated_bytes = unread.get(1..PREFIX_BYTES).map(|mut length| length.get_u32() as usize);
            // Nearly all have come whole, and the short ones then need no further room.
            if let Some(bytes) =
                stated_bytes.filter(|&it| it <= self.limit.bytes_max && PREFIX_BYTES + it <= unread.len())
            {
                ready!(self.poll_room(context, bytes, reader))?;
                let request = self.arrivals.take(PREFIX_BYTES + bytes);
                let is_lent = self.arrivals.is_lent();
                return Poll::Ready(Ok(Some(if is_lent { Bytes::copy_from_slice(&request) } else { request })));
            }
        }
        while self.prefix_bytes < PREFIX_BYTES {
            if ready!(self.arrivals.poll_unread(context, is_own_task))?.is_empty() {
                return Poll::Ready(Err(cut_short()));
            }
            let part = self.arrivals.take(PREFIX_BYTES - self.prefix_bytes);
            self.prefix[self.prefix_bytes..][..part.len()].copy_from_slice(&part);
            self.prefix_bytes += part.len();
        }
        let (bytes, Limit { bytes_max, refusal }) = ((&self.prefix[1..]).get_u32() as usize, &self.limit);
        if bytes > *bytes_max {
            let words = format!("a request has {bytes} bytes, and this client's limit here is {bytes_max}");
            return Poll::Ready(Err(refusal(words)));
        }
        if self.gathered.is_empty() {
            ready!(self.poll_room(context, bytes, reader))?;
            if self.room.is_none() {
                self.rent.insert(self.allowance.rent()).raise_to(bytes)?;
            }
            self.gathered.reserve_exact(PREFIX_BYTES + bytes);
            self.gathered.extend(self.prefix);
        }
        while self.gathered.len() < PREFIX_BYTES + bytes {
            if ready!(self.arrivals.poll_unread(context, is_own_task))?.is_empty() {
                return Poll::Ready(Err(cut_short()));
            }
            self.gathered.extend_from_slice(&self.arrivals.take(PREFIX_BYTES + bytes - self.gathered.len()));
        }
        Poll::Ready(Ok(Some(std::mem::take(&mut self.gathered).into())))
    }

    fn poll_room(&mut self, context: &mut Context, bytes: usize, reader: Reader) -> Poll<Result<(), Status>> {
        while bytes > SHORT_REQUEST_BYTES_MAX && self.room.is_none() {
            match self.allowance.bulk(if reader == Reader::Own { bytes } else { 3 * self.limit.bytes_max }) {
                Err(_) if self.wait.as_ref().is_none_or(|wait| Instant::now() < wait.deadline) => {
                    ready!(self.poll_wait(context))?
                }
                outcome => (self.room, self.wait) = (Some(outcome?), None),
            }
        }
        Poll::Ready(Ok(()))
    }

    fn poll_wait(&mut self, context: &mut Context) -> Poll<Result<(), Status>> {
        let wait = self.wait.get_or_insert_with(|| {
            let (deadline, gap) = (Instant::now() + ROOM_WAIT_MAX, Box::pin(sleep(ROOM_CHECK_GAP)));
            Box::new(RoomWait { deadline, gap, parked: None })
        });
        let arrived_bytes = self.arrivals.watch_bytes(context);
        if wait.parked.as_ref().map(Parked::bytes) != Some(arrived_bytes) {
            wait.parked = None;
            wait.parked = Some(self.allowance.park(arrived_bytes)?);
        }
        ready!(wait.gap.as_mut().poll(context));
        wait.gap.set(sleep(ROOM_CHECK_GAP));
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use futures_util::{FutureExt, StreamExt};
    use h2::SendStream;
    use tonic::codegen::http::Request;

    use super::*;
    use crate::access::Holder;

    const BYTES_MAX: usize = 256 << 10;

    /// Both ends of one call. Their connection runs whenever the test sleeps.
    async fn open_call(allowance: &Allowance) -> (SendStream<Bytes>, Requests) {
        let (near, far) = tokio::io::duplex(1 << 20);
        let (client, server) = tokio::join!(h2::client::handshake(near), h2::server::handshake::<_>(far));
        let ((mut client, connection), mut server) = (client.unwrap(), server.unwrap());
        let (answer, sent) = client.send_request(Request::post("http://scree/").body(()).unwrap(), false).unwrap();
        tokio::spawn(async move { (connection.await, client, answer) });
        let (request, reply) = server.accept().await.unwrap().unwrap();
        tokio::spawn(async move { (server.accept().await.is_none(), reply) });
        let limit = Limit { bytes_max: BYTES_MAX, refusal: Status::out_of_range };
        (sent, Requests::new(request.into_body(), allowance.clone(), limit))
    }

    async fn deliver(sent: &mut SendStream<Bytes>, bytes: u32, requests: &Requests) {
        sent.send_data([&[0], &bytes.to_be_bytes()[..], &vec![0; bytes as usize]].concat().into(), false).unwrap();
        for _ in 0..100 {
            tokio::task::yield_now().await;
        }
        poll_fn(|context| Poll::Ready(requests.end_turn(context))).await.unwrap();
    }

    fn allowance() -> Allowance {
        Allowance::new(Arc::default(), Holder::Anybody)
    }

    #[tokio::test]
    async fn the_room_for_a_long_request_goes_back_with_the_buffer_of_its_decoder() {
        let allowance = allowance();
        let free = || Vec::from_iter(std::iter::from_fn(|| allowance.bulk(BYTES_MAX).ok())).len();
        let ((mut sent, requests), before) = (open_call(&allowance).await, free());
        deliver(&mut sent, 5000, &requests).await;
        let mut body = requests.clone().into_body().into_data_stream();
        assert!(body.next().await.unwrap().is_ok() && free() < before);
        drop(body);
        assert_eq!(free(), before);
    }

    #[tokio::test]
    async fn a_reader_in_another_task_learns_that_the_call_has_ended() {
        let (_sent, requests) = open_call(&allowance()).await;
        let (guard, mut body) = (requests.guard(), requests.into_body().into_data_stream());
        assert!(body.next().now_or_never().is_none());
        drop(guard);
        assert!(body.next().now_or_never().is_some_and(|next| next.unwrap().is_err()));
    }

    #[tokio::test]
    async fn nothing_waits_unpaid_for_a_call_that_has_found_no_room() {
        let allowance = allowance();
        let (mut sent, requests) = open_call(&allowance).await;
        let _others = Vec::from_iter(std::iter::from_fn(|| allowance.call()));
        for _ in 0..2 {
            deliver(&mut sent, 20_000, &requests).await;
        }
        assert!(!requests.are_open() && !requests.lock().arrivals.has_queue());
    }
}
