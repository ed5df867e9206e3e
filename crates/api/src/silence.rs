//! Ends a long call on which nothing comes. A gRPC proxy answers pings, even if the endpoint behind it is dead.

use std::pin::pin;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use tonic::metadata::MetadataValue;
use tonic::{Request, Response, Status, Streaming};

use crate::reply::Frames;

/// A `Submit` or `Read` with this header is never silent for more than a few seconds.
pub const KEEPALIVE_HEADER: &str = "scree-keepalive";

pub const WAIT_MIN: Duration = Duration::from_secs(15);
/// On the narrowest lines one frame takes longer. So each silence doubles the wait, until a keepalive has got through.
const DOUBLINGS_MAX: u32 = 5;

#[derive(Default)]
pub struct Silence {
    frames: Frames,
    /// Unless more than so many frames have come by then. It outlasts a wait that is dropped.
    ends_at: Option<(Instant, u64)>,
    doublings: u32,
}

impl Silence {
    pub async fn open<T>(&mut self, call: impl Future<Output = Result<Response<T>, Status>>) -> Result<T, Status> {
        let response = self.limit(call).await?;
        self.frames = response.extensions().get().cloned().unwrap_or_default();
        Ok(response.into_inner())
    }

    /// Passes over the keepalives.
    pub async fn next<T>(
        &mut self,
        call: &mut Streaming<T>,
        is_keepalive: fn(&T) -> bool,
    ) -> Result<Option<T>, Status> {
        loop {
            match self.limit(call.message()).await? {
                Some(response) if is_keepalive(&response) => self.doublings = 0,
                response => return Ok(response),
            }
        }
    }

    async fn limit<T>(&mut self, response: impl Future<Output = Result<T, Status>>) -> Result<T, Status> {
        let mut response = pin!(response);
        loop {
            let anew = || (Instant::now() + WAIT_MIN * (1 << self.doublings), self.frames.count());
            let (ends_at, frames) = *self.ends_at.get_or_insert_with(anew);
            let outcome = timeout_at(ends_at, &mut response).await;
            self.ends_at = None;
            match outcome {
                Ok(outcome) => return outcome,
                Err(_) if self.frames.count() > frames => {}
                Err(_) => {
                    self.doublings = DOUBLINGS_MAX.min(self.doublings + 1);
                    return Err(Status::unavailable("it has fallen silent"));
                }
            }
        }
    }
}

pub fn with_keepalives<T>(body: T) -> Request<T> {
    let mut request = Request::new(body);
    request.metadata_mut().insert(KEEPALIVE_HEADER, MetadataValue::from_static("1"));
    request
}
