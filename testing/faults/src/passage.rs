//! What the models of TCP and QUIC have in common.

use std::time::Duration;

/// On a link that loses everything, the search for the try that gets through has to end somewhere.
pub const RETRIES_MAX: u32 = 15;
/// With this many packets past it, a loss is certain and needs no timer (RFC 8985, RFC 9002).
pub const REORDERING_MAX: usize = 3;
const TIMEOUT_MAX: Duration = Duration::from_secs(120);

/// What the link and the protocol do to one write.
#[derive(Default)]
pub struct Passage {
    pub wire_bytes: usize,
    /// Congestion control holds the next write back for this long.
    pub pause: Duration,
    /// How long its unluckiest segment holds up it and all behind it, if no write follows.
    pub stall: Duration,
    /// The part of the stall that later writes can cut short.
    pub loss: Option<Loss>,
    /// How many of its packets arrive at the first try.
    pub delivered: usize,
}

/// A writer learns of a loss from the answer to a later packet. If it has none to send, it waits for a timeout.
#[derive(Clone, Copy, Debug)]
pub struct Loss {
    /// From the lost packet until what reveals it.
    pub wait: Duration,
    /// The least wait while the packets past it are so few that they may only have been reordered.
    pub reorder_wait: Duration,
    /// How many packets have passed it.
    pub passed: usize,
    /// How many times the wait counts in the stall.
    pub tries: u32,
}

impl Loss {
    /// `packets` pass the lost one, `gap` after it. Gives the time that this takes off the stall.
    pub fn pass(&mut self, gap: Duration, packets: usize) -> Duration {
        if packets == 0 {
            return Duration::ZERO;
        }
        self.passed += packets;
        let wait = if self.passed < REORDERING_MAX { gap.max(self.reorder_wait) } else { gap };
        let saved = self.wait.saturating_sub(wait);
        self.wait -= saved;
        saved * self.tries
    }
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
