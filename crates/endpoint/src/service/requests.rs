//! Cuts what a call sends into requests, and finds room for each before it is gathered.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures_util::stream::{self, BoxStream, StreamExt};
use h2::{FlowControl, RecvStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tonic::{Request, Status};

use super::budget::{Allowance, Parked, Rent, SHORT_REQUEST_BYTES_MAX};
use crate::access::Lease;

/// gRPC's: whether the request is compressed, and its length.
const PREFIX_BYTES: usize = 5;
/// Then the answers so far go out, so that a client that takes none cannot pile them up.
const REQUESTS_PER_TURN: usize = 8;
/// The call then ends, so that its client learns what is in the way.
const ROOM_WAIT_MAX: Duration = Duration::from_secs(30);
const ROOM_CHECK_GAP: Duration = Duration::from_millis(20);

pub struct Requests {
    /// The window bounds these two, since it opens only for what has been used up.
    arrived: Arc<Mutex<Arrived>>,
    unread: Bytes,
    unreleased_bytes: usize,
    window: FlowControl,
    /// Rings for each arrival, and is closed at the end.
    bell: mpsc::Receiver<()>,
    allowance: Allowance,
    limit: Limit,
    room: Option<Lease>,
    count: usize,
}

struct Arrived {
    bytes: Vec<u8>,
    rent: Rent,
    /// There was no room, and so the call ends.
    refusal: Option<Status>,
}

pub struct Limit {
    pub bytes_max: usize,
    /// What a longer request earns.
    pub refusal: fn(String) -> Status,
}

/// Takes [`Requests`] past gRPC's own decoder, which keeps a buffer of the longest request for as long as a call lasts.
#[derive(Clone)]
pub struct Bypass(Arc<Mutex<Option<Requests>>>);

impl Requests {
    /// The future feeds them, and fails if the call breaks. It copies each frame at once, whether the call reads or
    /// not, since a few bytes that wait in HTTP/2's queue hold on to the whole buffer that they came in.
    pub fn new(
        mut body: RecvStream,
        allowance: Allowance,
        limit: Limit,
    ) -> (Requests, impl Future<Output = Result<(), h2::Error>>) {
        let (arrived, (ring, bell)) = (Arc::new(Mutex::new(Arrived::new(&allowance))), mpsc::channel(1));
        let requests = Requests {
            arrived: arrived.clone(),
            unread: Bytes::new(),
            unreleased_bytes: 0,
            window: body.flow_control().clone(),
            bell,
            allowance,
            limit,
            room: None,
            count: 0,
        };
        let feed = async move {
            while let Some(frame) = body.data().await {
                if !arrived.lock().expect("nothing panics under this lock").push(&frame?) {
                    break;
                }
                ring.try_send(()).ok();
            }
            Ok(())
        };
        (requests, feed)
    }

    /// For gRPC's own decoder. The room for a long request is kept, as that keeps its buffer.
    pub fn into_body(self) -> axum::body::Body {
        axum::body::Body::from_stream(stream::try_unfold(self, async |mut requests: Requests| {
            let request = requests.next(|_, bytes_max| 3 * bytes_max).await?;
            Ok::<_, Status>(request.map(|request| (request, requests)))
        }))
    }

    pub fn into_bypass(self) -> Bypass {
        Bypass(Arc::new(Mutex::new(Some(self))))
    }

    /// With its prefix. `room_bytes` is told its length and the limit.
    async fn next(&mut self, room_bytes: fn(usize, usize) -> usize) -> Result<Option<Bytes>, Status> {
        self.count += 1;
        if self.count.is_multiple_of(REQUESTS_PER_TURN) {
            tokio::task::yield_now().await;
        }
        if !self.await_unread().await? {
            return Ok(None);
        }
        // Nearly all have come whole and need no copy, and the short ones no further room.
        let stated_bytes = self.unread.get(1..PREFIX_BYTES).map(|mut length| length.get_u32() as usize);
        if let Some(bytes) = stated_bytes.filter(|&bytes| bytes <= self.limit.bytes_max)
            && PREFIX_BYTES + bytes <= self.unread.len()
        {
            self.make_room(bytes, room_bytes).await?;
            return Ok(Some(self.take_unread(PREFIX_BYTES + bytes)));
        }
        let mut request = Vec::with_capacity(PREFIX_BYTES);
        self.fill(&mut request, PREFIX_BYTES).await?;
        let (bytes, Limit { bytes_max, refusal }) = ((&request[1..]).get_u32() as usize, &self.limit);
        if bytes > *bytes_max {
            return Err(refusal(format!("a request has {bytes} bytes, and this client's limit here is {bytes_max}")));
        }
        self.make_room(bytes, room_bytes).await?;
        let mut rent = self.allowance.rent();
        if self.room.is_none() && bytes > self.unread.len() {
            rent.raise_to(bytes)?;
        }
        request.reserve_exact(bytes);
        self.fill(&mut request, PREFIX_BYTES + bytes).await?;
        Ok(Some(request.into()))
    }

    async fn make_room(&mut self, bytes: usize, room_bytes: fn(usize, usize) -> usize) -> Result<(), Status> {
        if bytes > SHORT_REQUEST_BYTES_MAX && self.room.is_none() {
            self.room = Some(self.await_room(room_bytes(bytes, self.limit.bytes_max)).await?);
        }
        Ok(())
    }

    async fn await_room(&mut self, bytes: usize) -> Result<Lease, Status> {
        let (deadline, mut parked) = (Instant::now() + ROOM_WAIT_MAX, None);
        loop {
            match self.allowance.bulk(bytes) {
                Err(_) if Instant::now() < deadline => {}
                outcome => return Ok(outcome?),
            }
            let arrived_bytes = self.window.used_capacity();
            if parked.as_ref().map(Parked::bytes) != Some(arrived_bytes) {
                drop(parked);
                parked = Some(self.allowance.park(arrived_bytes)?);
            }
            tokio::select! {
                Some(()) = self.bell.recv() => {}
                () = sleep(ROOM_CHECK_GAP) => {}
            }
        }
    }

    async fn fill(&mut self, request: &mut Vec<u8>, bytes: usize) -> Result<(), Status> {
        while request.len() < bytes {
            if !self.await_unread().await? {
                return Err(Status::internal("the call ended within a request"));
            }
            request.extend_from_slice(&self.take_unread(bytes - request.len()));
        }
        Ok(())
    }

    fn take_unread(&mut self, bytes_max: usize) -> Bytes {
        let taken = self.unread.split_to(self.unread.len().min(bytes_max));
        if self.unread.is_empty() {
            self.unread = Bytes::new();
            self.window.release_capacity(self.unreleased_bytes).ok();
        }
        taken
    }

    /// Says whether there is any, or the client has closed its side.
    async fn await_unread(&mut self) -> Result<bool, Status> {
        while !self.backfill_unread()? {
            if self.bell.recv().await.is_none() {
                return self.backfill_unread();
            }
        }
        Ok(true)
    }

    fn backfill_unread(&mut self) -> Result<bool, Status> {
        if self.unread.is_empty() {
            let arrived = &mut *self.arrived.lock().expect("nothing panics under this lock");
            arrived.refusal.take().map_or(Ok(()), Err)?;
            if !arrived.bytes.is_empty() {
                self.unread = Bytes::from_owner(std::mem::replace(arrived, Arrived::new(&self.allowance)));
                self.unreleased_bytes = self.unread.len();
            }
        }
        Ok(!self.unread.is_empty())
    }
}

impl Arrived {
    fn new(allowance: &Allowance) -> Arrived {
        Arrived { bytes: Vec::new(), rent: allowance.rent(), refusal: None }
    }

    /// Says whether there was room.
    fn push(&mut self, frame: &[u8]) -> bool {
        self.bytes.extend_from_slice(frame);
        if let Err(refusal) = self.rent.raise_to(self.bytes.capacity()) {
            (self.bytes, self.refusal) = (Vec::new(), Some(refusal.into()));
        }
        self.refusal.is_none()
    }
}

impl AsRef<[u8]> for Arrived {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Bypass {
    /// Whoever takes a request is to be done with it before it next waits.
    pub fn decode<T, M: prost::Message + Default + 'static>(
        call: &Request<T>,
    ) -> BoxStream<'static, Result<M, Status>> {
        let bypass = call.extensions().get::<Bypass>().and_then(|bypass| bypass.0.lock().ok()?.take());
        let next = async |mut requests: Requests| {
            let Some(request) = requests.next(|bytes, _| bytes).await? else { return Ok(None) };
            requests.room = None;
            if request[0] != 0 {
                return Err(Status::internal("a request is compressed, though the call named no encoding"));
            }
            let request = M::decode(request.slice(PREFIX_BYTES..)).map_err(|why| Status::internal(why.to_string()))?;
            Ok(Some((request, requests)))
        };
        stream::try_unfold(bypass.expect("this method's calls are given one"), next).boxed()
    }
}
