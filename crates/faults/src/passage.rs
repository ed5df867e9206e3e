//! What the models of TCP and QUIC have in common.

use std::time::Duration;

/// On a link that loses everything, the search for the try that gets through has to end somewhere.
pub const RETRIES_MAX: u32 = 15;
const TIMEOUT_MAX: Duration = Duration::from_secs(120);

/// What the link and the protocol do to one write.
#[derive(Default)]
pub struct Passage {
    pub wire_bytes: usize,
    /// Congestion control holds the next write back for this long.
    pub pause: Duration,
    /// How long its unluckiest segment holds up it and all behind it.
    pub stall: Duration,
    /// One of its segments arrives ahead of a lost one.
    pub overtaken: bool,
}

/// A retransmission timer that doubles.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    pub retry_at: Duration,
    pub timeout: Duration,
}

impl Backoff {
    pub fn new(sent: Duration, timeout: Duration) -> Backoff {
        Backoff { retry_at: sent + timeout, timeout }
    }

    pub fn doubled(self) -> Backoff {
        Backoff::new(self.retry_at, TIMEOUT_MAX.min(2 * self.timeout))
    }
}
