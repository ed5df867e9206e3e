//! What every request of one client may use, and how long it may wait.

use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use kafka_protocol::ResponseError;
use scree_api::Channel;
use tokio::time::{Instant, sleep};

use crate::groups::ticket::Overdue;
use crate::limits::{REQUEST_WAIT_MAX, RETRY_GAP};
use crate::{Caller, FrontEnd, Refusal, Side};

pub struct Connection {
    pub front_end: Arc<FrontEnd>,
    pub caller: Arc<dyn Caller>,
    pub api: Channel,
    pub opened_at: std::time::Instant,
    /// The consumer group for which it has spoken as a member.
    pub member_of: OnceLock<String>,
    /// Others may hold it weakly, to know this connection again and to see that it has ended.
    pub token: Arc<()>,
    pub overdue: Mutex<Option<Overdue>>,
}

impl Connection {
    /// Whether this client may read that partition here.
    pub fn check_readable(&self, topic: &str, partition: i32) -> Result<(), Refusal> {
        self.front_end.check_partition(topic, partition)?;
        let reason = match &self.front_end.side {
            Side::Sender(..) => "this is the sender; consume at the receiver",
            _ if !self.caller.may_read() => "the certificate lacks the right to read this stream",
            Side::Receiver(_) => return Ok(()),
        };
        Err(Refusal::new(ResponseError::TopicAuthorizationFailed, reason))
    }
}

/// For a request that may wait so long.
pub fn deadline(wait_ms: i32) -> Instant {
    Instant::now() + millis(wait_ms).min(REQUEST_WAIT_MAX)
}

pub fn millis(span_ms: i32) -> Duration {
    Duration::from_millis(span_ms.try_into().unwrap_or(0))
}

pub async fn retry_for<T>(patience: Duration, mut attempt: impl FnMut() -> Option<T>) -> Option<T> {
    let deadline = Instant::now() + patience;
    loop {
        match attempt() {
            None if Instant::now() < deadline => {}
            outcome => return outcome,
        }
        sleep(RETRY_GAP).await;
    }
}
