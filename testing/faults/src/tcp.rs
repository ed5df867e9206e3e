//! What TCP makes of a bad link, with the timers of Linux. Slow start is modelled on lossy links only.

use std::time::Duration;

use crate::Link;
use crate::passage::{Backoff, Loss, Passage, RETRIES_MAX};

/// A frame's length, and the header and tag of its TLS record.
pub const FRAMING_BYTES: usize = 26;
/// What Ethernet leaves of 1,500 bytes after IP, TCP and its timestamps.
pub const SEGMENT_BYTES: usize = 1448;
/// IP, TCP with timestamps, and Ethernet framing, which all take capacity.
const SEGMENT_OVERHEAD_BYTES: usize = 66;
/// Of the bytes on the wire, for frames of one segment.
pub(crate) const FRAME_SHARE: f64 =
    (SEGMENT_BYTES - FRAMING_BYTES) as f64 / (SEGMENT_BYTES + SEGMENT_OVERHEAD_BYTES) as f64;
pub(crate) const FIRST_WINDOW_SEGMENTS: usize = 10;
const TIMEOUT_MIN: Duration = Duration::from_millis(200);
/// About how late the kernel's timers were measured to fire, at 250 ticks a second.
const TIMER_SLACK: Duration = Duration::from_millis(6);
const SYN_TIMEOUT: Duration = Duration::from_secs(1);

/// TCP's handshake: one round trip, if the link lets it. The dialler decides when to give up.
#[derive(Clone, Copy, Debug)]
pub struct Dial {
    sent: Duration,
    round_trip: Duration,
    backoff: Backoff,
}

impl Dial {
    pub fn new(now: Duration, link: &Link) -> Dial {
        Dial::taking(now, link.round_trip() + link.queueing(now))
    }

    pub fn taking(now: Duration, round_trip: Duration) -> Dial {
        Dial { sent: now, round_trip, backoff: Backoff::new(now, SYN_TIMEOUT) }
    }

    /// True once the connection stands. Until then, call it again at `wake_at`.
    pub fn poll(&mut self, now: Duration, link: &mut Link) -> bool {
        while self.wake_at() <= now {
            // Either the call or its answer can be lost.
            if link.stayed_up(self.sent, now) && !link.loses() && !link.loses() {
                return true;
            }
            self.sent = self.backoff.retry_at;
            self.round_trip = link.round_trip() + link.queueing(now);
            self.backoff = self.backoff.doubled();
        }
        false
    }

    pub fn wake_at(&self) -> Duration {
        self.sent + self.round_trip
    }
}

pub(crate) fn first_timeout(link: &Link) -> Duration {
    TIMEOUT_MIN + link.round_trip()
}

pub(crate) fn passage(
    link: &mut Link,
    bytes: usize,
    segment_bytes: usize,
    slow_start_bytes: &mut Option<usize>,
) -> Passage {
    let segments = bytes.div_ceil(segment_bytes).max(1);
    let passage = draw_losses(link, segments);
    *slow_start_bytes = slow_start_bytes.filter(|_| passage.loss.is_none()).map(|window| window.saturating_add(bytes));
    Passage {
        wire_bytes: bytes + segments * SEGMENT_OVERHEAD_BYTES,
        pause: congestion_time(link, bytes, segment_bytes, *slow_start_bytes),
        ..passage
    }
}

/// Slow start doubles the window each round trip. After it, loss holds the window to about `sqrt(1.5 / loss)` segments
/// (Mathis and others, 1997).
fn congestion_time(link: &Link, bytes: usize, segment_bytes: usize, slow_start_bytes: Option<usize>) -> Duration {
    let round_trips = match (link.shape().loss, slow_start_bytes) {
        (0.0, _) => return Duration::ZERO,
        (_, Some(grown)) => (grown as f64 / (grown - bytes) as f64).log2(),
        (loss, None) => bytes as f64 / segment_bytes as f64 * (loss / 1.5).sqrt(),
    };
    link.round_trip().mul_f64(round_trips)
}

/// Draws which segments are lost. The last of them is the last to be noticed.
fn draw_losses(link: &mut Link, segments: usize) -> Passage {
    let mut passage = Passage { delivered: segments, ..Passage::default() };
    if link.shape().loss == 0.0 {
        return passage;
    }
    let (mut last_lost, mut repeats) = (None, Duration::ZERO);
    for segment in 1..=segments {
        if !link.loses() {
            continue;
        }
        // A retransmission that is lost too takes a timeout.
        let mut backoff = Backoff { retry_at: Duration::ZERO, timeout: first_timeout(link) / 2 };
        for _ in (0..RETRIES_MAX).take_while(|_| link.loses()) {
            backoff = backoff.doubled();
        }
        (last_lost, repeats) = (Some(segment), repeats.max(backoff.retry_at));
        passage.delivered -= 1;
    }
    let Some(last_lost) = last_lost else { return passage };
    // The answer to the rest of a write starts the timer anew. With one segment left out, the probe is no quicker.
    let round_trip = link.round_trip();
    let timeout = TIMER_SLACK + if segments == 1 { TIMEOUT_MIN } else { TIMEOUT_MIN + round_trip };
    let mut loss = Loss { wait: timeout, reorder_wait: TIMER_SLACK, passed: 0, tries: 1 };
    loss.pass(Duration::ZERO, segments - last_lost);
    Passage { stall: loss.wait + 5 * round_trip / 4 + repeats, loss: Some(loss), ..passage }
}

#[cfg(test)]
mod tests {
    use scree_base::NodeId;

    use super::*;
    use crate::{LinkChange, Shape};

    #[test]
    fn a_dial_into_an_outage_waits_a_second() {
        let (mut link, ms) = (Link::new(NodeId::SENDER, NodeId::RECEIVER, 1), Duration::from_millis);
        link.reshape(ms(0), Shape { delay_ms: 5.0, ..Shape::default() });
        assert!(Dial::new(ms(0), &link).poll(ms(10), &mut link));
        link.apply(ms(20), LinkChange::Down);
        let mut dial = Dial::new(ms(30), &link);
        link.apply(ms(35), LinkChange::Up);
        assert!(!dial.poll(dial.wake_at(), &mut link));
        assert_eq!(dial.wake_at(), ms(1040));
        assert!(dial.poll(ms(1040), &mut link));
    }
}
