//! What bounds a tunnel's memory, connections and waits.

use std::ops::RangeInclusive;
use std::time::Duration;

/// A further one is reset, unless one of these is ending. As many may wait for their opening.
/// The connecting tunnel takes twice as many, since it may still be ending some.
pub const CONNECTIONS_MAX: usize = 256;
/// Of all connections together: what is sent and not yet written at the far side, beyond [`WINDOW_BYTES_MIN`] each.
pub const POOL_BYTES: usize = 64 << 20;
/// A connection may take this part of what is free in the pool, so that those with stuck readers leave room.
pub const POOL_SHARES: usize = 8;
/// Each connection has this, whatever the others do.
pub const WINDOW_BYTES_MIN: usize = 16 << 10;
/// The least that is worth a credit, or a wait for room.
pub const CREDIT_BYTES_MIN: usize = WINDOW_BYTES_MIN / 4;
/// A connection that has no more than this waiting goes before the transfers.
pub const COMMAND_BYTES_MAX: usize = 2 << 10;
pub const PIECE_BYTES_MAX: usize = scree_api::PAYLOAD_BYTES_MAX - 64;
/// What a piece counts besides its bytes, so that many short ones are bounded too.
pub const PIECE_COST: usize = 128;
/// What waits for the programs here. A far tunnel that keeps to its windows reaches half. Beyond it, connections are reset.
pub const UNWRITTEN_BYTES_MAX: usize = 2 * (POOL_BYTES + CONNECTIONS_MAX * WINDOW_BYTES_MIN);
/// Of the stream that is read.
pub const READ_AHEAD_BYTES: u32 = 8 << 20;

pub const NAME_BYTES_MAX: usize = 64;
pub const MAX_DELAYS: RangeInclusive<Duration> = Duration::from_millis(200)..=Duration::from_secs(86_400);
/// How often each socket is looked at. Its next bytes may count as that much older than they are.
pub const LOOK_GAP: Duration = Duration::from_millis(50);
/// Between greetings while there are connections, and while there are none.
pub const BUSY_GREETING_GAP: Duration = Duration::from_secs(1);
pub const IDLE_GREETING_GAP: Duration = Duration::from_secs(30);
/// A connection is reset when the far tunnel has been silent for this much more than the greatest delay.
pub const SILENCE_MARGIN: Duration = BUSY_GREETING_GAP.saturating_mul(2);

/// What has come after an opening waits so long at most for the target's answer, and then goes ahead of it.
pub fn order_wait_max(max_delay: Duration) -> Duration {
    (max_delay / 10).min(Duration::from_millis(200))
}

/// No shorter wait for a sign of progress is an outage, which ages the bytes that are pushed back.
pub fn stall_min(max_delay: Duration) -> Duration {
    (max_delay / 4).max(3 * LOOK_GAP)
}

/// Between greetings while a program reads slowly, which show the far tunnel that this is no outage.
pub fn pushback_greeting_gap(max_delay: Duration) -> Duration {
    (stall_min(max_delay) / 5).min(BUSY_GREETING_GAP)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_that_the_target_ignores_leaves_other_connections_most_of_their_time() {
        for max_delay in [*MAX_DELAYS.start(), Duration::from_secs(5), *MAX_DELAYS.end()] {
            assert!(order_wait_max(max_delay) + LOOK_GAP < max_delay / 2);
        }
    }
}
