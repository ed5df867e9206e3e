//! Whether bulk may go without parity. That saves up to a third of a link, unless resends and stalls cost more.
//!
//! It does no IO, so the simulator makes the same choices. A time is a span since any one moment.

use std::time::Duration;

use crate::retreat::HEAVY_LOSS_ONE_IN;

/// Lost beyond the heavy share. It is eight frames or so, which light loss does not reach by chance.
const EXCESS_BYTES_MAX: u64 = 48 << 10;
/// Parity hides the loss, so only another try without it shows whether that is over.
const PARITY_TIME: Duration = Duration::from_secs(60);

/// Of one direction of a connection over QUIC.
#[derive(Default)]
pub struct Sparing {
    sent_bytes: u64,
    lost_bytes: u64,
    excess_bytes: u64,
    parity_until: Duration,
}

impl Sparing {
    /// The counts are of the connection's whole life.
    pub fn allows(&mut self, now: Duration, sent_bytes: u64, lost_bytes: u64) -> bool {
        let allowed = sent_bytes.saturating_sub(self.sent_bytes) / HEAVY_LOSS_ONE_IN;
        self.excess_bytes = (self.excess_bytes + lost_bytes.saturating_sub(self.lost_bytes)).saturating_sub(allowed);
        (self.sent_bytes, self.lost_bytes) = (sent_bytes, lost_bytes);
        if self.excess_bytes > EXCESS_BYTES_MAX {
            (self.excess_bytes, self.parity_until) = (0, now + PARITY_TIME);
        }
        now >= self.parity_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAME_BYTES: u64 = 6000;

    /// Of 10,000 frames in 100 s, of which one in so many is lost if it goes without parity.
    fn frames_spared(lost_one_in: u64) -> u64 {
        let (mut sparing, mut spared) = (Sparing::default(), 0);
        for frame in 0..10_000 {
            let (now, lost) = (Duration::from_millis(10 * frame), spared / lost_one_in);
            spared += u64::from(sparing.allows(now, frame * FRAME_BYTES, lost * FRAME_BYTES));
        }
        spared
    }

    #[test]
    fn bulk_has_parity_only_under_heavy_loss_and_is_tried_without_it_again() {
        assert_eq!(frames_spared(20), 10_000);
        assert!((100..150).contains(&frames_spared(4)), "{}", frames_spared(4));
    }
}
