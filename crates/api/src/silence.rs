//! Ends a long call on which nothing comes. A gRPC proxy answers pings, even if the endpoint behind it is dead.

use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use tonic::metadata::MetadataValue;
use tonic::{Request, Status};

/// A `Submit` or `Read` with this header is never silent for more than a few seconds.
pub const KEEPALIVE_HEADER: &str = "scree-keepalive";

pub const WAIT_MIN: Duration = Duration::from_secs(15);
/// On a narrow line one response takes longer. So each silence doubles the wait, until a keepalive has got through.
const DOUBLINGS_MAX: u32 = 5;

#[derive(Default)]
pub struct Silence {
    /// It outlasts a wait that is dropped.
    ends_at: Option<Instant>,
    doublings: u32,
}

impl Silence {
    pub async fn limit<T>(&mut self, response: impl Future<Output = Result<T, Status>>) -> Result<T, Status> {
        let ends_at = self.ends_at.get_or_insert_with(|| Instant::now() + WAIT_MIN * (1 << self.doublings));
        let outcome = timeout_at(*ends_at, response).await;
        self.ends_at = None;
        outcome.unwrap_or_else(|_| {
            self.doublings = DOUBLINGS_MAX.min(self.doublings + 1);
            Err(Status::unavailable("it has fallen silent"))
        })
    }

    /// Passes over the keepalives.
    pub async fn next<T>(
        &mut self,
        responses: &mut tonic::Streaming<T>,
        is_keepalive: fn(&T) -> bool,
    ) -> Result<Option<T>, Status> {
        loop {
            match self.limit(responses.message()).await? {
                Some(response) if is_keepalive(&response) => self.doublings = 0,
                response => return Ok(response),
            }
        }
    }
}

pub fn with_keepalives<T>(body: T) -> Request<T> {
    let mut request = Request::new(body);
    request.metadata_mut().insert(KEEPALIVE_HEADER, MetadataValue::from_static("1"));
    request
}
