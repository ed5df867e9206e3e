//! Where a reader begins that has no position.

use std::time::{Instant, SystemTime};

use tonic::Status;

use crate::control::within;
use crate::message::unix_us;
use crate::reader_client::ReaderClient;
use crate::silence;
use crate::v1::{LocateRequest, LocateResponse, locate_request};

/// A search by time goes on where it was when it is asked again, but on a slow disk even that start may outlast the wait.
const SEARCH_DOUBLINGS_MAX: u32 = 3;

/// For [`Reader::starting`](crate::Reader::starting). Whatever is sent after that call arrives, or the reader fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// With the oldest message that the receiver keeps.
    Oldest,
    /// After all that is saved by now.
    Now,
    /// With the first message kept that the sender accepted then or later. If there is none, it is like `Now`.
    Time(SystemTime),
}

impl From<Start> for LocateRequest {
    fn from(start: Start) -> LocateRequest {
        let (start, unix_us) = match start {
            Start::Oldest => (locate_request::Start::Oldest, 0),
            Start::Now => (locate_request::Start::Now, 0),
            Start::Time(time) => (locate_request::Start::Time, unix_us(time)),
        };
        LocateRequest { start: start.into(), unix_us, ..LocateRequest::default() }
    }
}

/// Asks where a start is, always as of the moment at which this was made.
#[derive(Clone)]
pub(crate) struct Locator {
    client: ReaderClient,
    /// It has the last stamp.
    request: LocateRequest,
    began_at: Instant,
    doublings: u32,
}

impl Locator {
    /// The request may have an age already.
    pub fn new(client: ReaderClient, request: LocateRequest) -> Locator {
        Locator { client, request, began_at: Instant::now(), doublings: 0 }
    }

    /// Whether pruning can have moved the start. A receiver that gives no stamp would move it without a bound.
    pub fn may_move(&self) -> bool {
        self.request.start() == locate_request::Start::Oldest && !self.request.stamp.is_empty()
    }

    /// One try. The stamp outlasts an answer that never comes. Asking for it also makes the connection, for which the
    /// second call's age would otherwise wait.
    pub async fn ask(&mut self) -> Result<LocateResponse, Status> {
        match self.call(true).await? {
            // An earlier version has answered in full.
            answer if answer.from_position > 0 => Ok(answer),
            _ => self.call(false).await,
        }
    }

    async fn call(&mut self, wants_only_stamp: bool) -> Result<LocateResponse, Status> {
        let age_us = self.request.age_us.saturating_add(self.began_at.elapsed().as_micros() as u64);
        let is_search = !wants_only_stamp && self.request.start() == locate_request::Start::Time;
        let request = LocateRequest { wants_only_stamp, age_us, ..self.request.clone() };
        let (wait, asked_at) = (silence::WAIT_MIN * (1 << if is_search { self.doublings } else { 0 }), Instant::now());
        let answer = match within(wait, self.client.locate(request)).await {
            Err(_) if is_search && asked_at.elapsed() >= wait => {
                self.doublings = SEARCH_DOUBLINGS_MAX.min(self.doublings + 1);
                return Err(Status::unavailable("it has yet to find that time in its log"));
            }
            answer => answer?,
        };
        self.request.stamp = answer.stamp.clone();
        Ok(answer)
    }
}
