//! How long a link takes over each byte, from the times at which packets are answered.
//!
//! One packet is enough to measure it, so a narrow link is known as such before anything is piled onto it.

use std::time::Duration;

use scree_base::Instant;

use super::JITTER;
use crate::limits::TIMED_BYTES_MIN;
use crate::wire::Micros;

/// What checking and signing for a packet take. Only large packets are timed that finely.
const HANDLING: Duration = Duration::from_millis(1);
const LARGE_BYTES_MIN: usize = 16 << 10;
/// What is left of the earlier packets' weight with each new one.
const DECAY: f32 = 7.0 / 8.0;
/// One stall says little, so a packet counts as at most this many times slower than was expected.
const SURPRISE_MAX: u32 = 4;
/// More than a busy machine is likely to add twice in a row. After two such packets the link's past counts no more.
const STALL_MIN: Duration = Duration::from_millis(100);
/// Or a link that was once thought narrow, and is avoided for it, would be for ever.
const MEMORY: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub struct Width {
    seconds: f32,
    bytes: f32,
    timed_at: Option<Instant>,
    /// The last packet took more than [`STALL_MIN`] longer than it counted for.
    has_stalled: bool,
}

impl Width {
    /// A packet of `bytes` had the link for `taken`. If it was `queued` behind another, the neighbour handled that one
    /// meanwhile, and the time is the link's alone.
    pub fn update(&mut self, now: Instant, bytes: usize, taken: Duration, queued: bool) {
        if bytes < TIMED_BYTES_MIN {
            return;
        }
        let handling = if bytes < LARGE_BYTES_MIN { JITTER } else { HANDLING };
        let taken = if queued { taken } else { taken.saturating_sub(handling) };
        let plausible = SURPRISE_MAX * self.crossing(bytes) + JITTER;
        let had_stalled = std::mem::replace(&mut self.has_stalled, taken > plausible + STALL_MIN);
        let (taken, decay) = match self.is_known(now) && !(had_stalled && self.has_stalled) {
            true => (taken.min(plausible), DECAY),
            false => (taken, 0.0),
        };
        self.seconds = self.seconds * decay + taken.as_secs_f32();
        self.bytes = self.bytes * decay + bytes as f32;
        self.timed_at = Some(now);
    }

    pub fn crossing(&self, bytes: usize) -> Duration {
        Duration::from_secs_f32(self.seconds * bytes as f32 / self.bytes.max(1.0))
    }

    pub fn per_mib(&self, now: Instant) -> Option<Micros> {
        self.is_known(now).then(|| self.crossing(1 << 20).into())
    }

    pub fn is_known(&self, now: Instant) -> bool {
        self.timed_at.is_some_and(|at| now - at < MEMORY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACKET_BYTES: usize = 64 << 10;

    #[test]
    fn one_packet_shows_a_narrow_link_and_one_stall_does_not() {
        let now = Instant::START;
        let (mut narrow, mut wide) = (Width::default(), Width::default());
        narrow.update(now, PACKET_BYTES, Duration::from_millis(51), false);
        assert!(narrow.crossing(PACKET_BYTES).abs_diff(Duration::from_millis(50)) < Duration::from_micros(10));

        (0..20).for_each(|_| wide.update(now, PACKET_BYTES, HANDLING, false));
        wide.update(now, PACKET_BYTES, Duration::from_millis(200), false);
        assert!(wide.crossing(PACKET_BYTES) < HANDLING);
    }
}
