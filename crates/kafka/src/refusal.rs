//! An error for a client.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use kafka_protocol::ResponseError;

/// Any client can earn a refusal, and must not be able to fill the log.
const WARNING_GAP: Duration = Duration::from_secs(1);

pub const CROWDED: &str = "there is no memory for another consumer";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub error: ResponseError,
    pub reason: String,
}

impl Refusal {
    pub(crate) fn new(error: ResponseError, reason: impl ToString) -> Refusal {
        Refusal { error, reason: reason.to_string() }
    }

    /// Most of Kafka's answers have no place for the reason, so it goes to the operator.
    pub(crate) fn logged(&self) -> ResponseError {
        static WARNED_AT: Mutex<Option<Instant>> = Mutex::new(None);
        let mut warned_at = WARNED_AT.lock().expect("nothing panics under this lock");
        if !self.error.is_retriable() && warned_at.is_none_or(|at| at.elapsed() >= WARNING_GAP) {
            *warned_at = Some(Instant::now());
            tracing::warn!(error = ?self.error, reason = self.reason, "refused a Kafka client");
        }
        self.error
    }
}

impl From<ResponseError> for Refusal {
    fn from(error: ResponseError) -> Refusal {
        Refusal::new(error, error)
    }
}

/// As Kafka's answers have it.
pub fn error_code<T>(outcome: &Result<T, Refusal>) -> i16 {
    outcome.as_ref().err().map_or(0, |refusal| refusal.logged().code())
}
