//! When a link gives up QUIC, whose handshake gets through a firewall or a flood that the stream does not.
//!
//! Only a try shows whether TCP does better. If it does not, its losses soon move the link again, so each try waits
//! twice as long as the last.

use std::mem;
use std::time::{Duration, Instant};

use crate::select::overrun::Overrun;

const LOOK_GAP: Duration = Duration::from_secs(1);
/// Of the bytes sent, after parity has mended what it can. Bulk that goes without it stays below this at 1% loss.
pub(crate) const HEAVY_LOSS_ONE_IN: u64 = 10;
/// A firewall may hold datagrams back and drop none. A queue of this length stands once this many more looks have found
/// it than have not. A short one needs many, since a busy machine looks the same.
const STANDING_QUEUES: [(Duration, u32); 2] = [(Duration::from_millis(40), 10), (Duration::from_millis(5), 120)];
/// A look that finds heavy loss or a standing queue is one strike, and one that finds the link well takes one back.
const STRIKES_MIN: u32 = 4;
const STRIKES_PER_END: u32 = 2;
const DOUBLINGS_MAX: u32 = 5;
/// A try that is this long ago no longer puts off the next.
const MEMORY: Duration = Duration::from_secs(600);

/// Of one connection over QUIC, since it began.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tally {
    pub sent_bytes: u64,
    pub lost_bytes: u64,
    /// More parity may yet mend what it loses.
    pub is_adapting: bool,
    /// The link loses so much with no queue that TCP would carry next to nothing. Its queue is then no reason to try.
    pub has_extra_checks: bool,
    pub highest_acknowledged: u64,
    /// By how much its round trip now exceeds its shortest.
    pub queue: Duration,
}

/// For the connections that we dial to one neighbour. What returns true asks for a retreat.
#[derive(Default)]
pub(crate) struct Retreat {
    /// None while there is no connection over QUIC.
    last_look: Option<(Instant, Tally)>,
    queued_looks: [u32; STANDING_QUEUES.len()],
    strikes: u32,
    doublings: u32,
    last_retreat: Option<Instant>,
    /// The neighbour has yet to be told, and would ask for QUIC again.
    pub is_untold: bool,
    pub overrun: Overrun,
}

impl Retreat {
    pub fn handle_connected(&mut self, now: Instant) {
        (self.is_untold, self.queued_looks) = Default::default();
        self.last_look = Some((now, Tally::default()));
    }

    /// A silent spell counts for nothing: it is an outage, or the connection is soon given up.
    pub fn look(&mut self, now: Instant, tally: impl FnOnce() -> Tally) -> bool {
        let Some((_, before)) = self.last_look.filter(|&(at, _)| now >= at + LOOK_GAP) else { return false };
        let (_, after) = *self.last_look.insert((now, tally()));
        let lost_bytes = after.lost_bytes.saturating_sub(before.lost_bytes);
        let sent_bytes = after.sent_bytes.saturating_sub(before.sent_bytes);
        if self.overrun.look(now, sent_bytes, lost_bytes) {
            (self.last_look, self.strikes, self.is_untold) = (None, 0, true);
            return true;
        }
        let is_lossy = lost_bytes * HEAVY_LOSS_ONE_IN > sent_bytes;
        let is_heard = after.highest_acknowledged > before.highest_acknowledged;
        let is_queued = is_heard && self.note_queue(after.queue);
        if is_lossy && !after.is_adapting || is_queued && !after.has_extra_checks {
            return self.strike(now, 1);
        }
        self.strikes = self.strikes.saturating_sub(is_heard.into());
        false
    }

    /// Whichever end has given it up.
    pub fn handle_end(&mut self, now: Instant) -> bool {
        self.last_look.take().is_some() && self.strike(now, STRIKES_PER_END)
    }

    /// Returns whether one stands.
    fn note_queue(&mut self, queue: Duration) -> bool {
        let mut stands = false;
        for (looks, (length, looks_max)) in self.queued_looks.iter_mut().zip(STANDING_QUEUES) {
            *looks = if queue > length { *looks + 1 } else { looks.saturating_sub(1) };
            stands |= *looks > looks_max;
        }
        stands
    }

    fn strike(&mut self, now: Instant, strikes: u32) -> bool {
        self.strikes += strikes;
        let doublings = if self.last_retreat.is_some_and(|at| now < at + MEMORY) { self.doublings } else { 0 };
        let is_due = self.strikes >= STRIKES_MIN << doublings;
        if is_due {
            let doublings = DOUBLINGS_MAX.min(doublings + 1);
            let overrun = mem::take(&mut self.overrun);
            *self = Retreat { doublings, last_retreat: Some(now), is_untold: true, overrun, ..Retreat::default() };
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn retreats(lost_percent: impl Fn(u32) -> u64) -> Vec<u32> {
        retreats_with_queue(lost_percent, |_| 0)
    }

    /// The seconds of five minutes in which it retreats, if the link comes back to QUIC at once.
    fn retreats_with_queue(lost_percent: impl Fn(u32) -> u64, queue_ms: impl Fn(u32) -> u64) -> Vec<u32> {
        let (start, mut retreat, mut tally) = (Instant::now(), Retreat::default(), Tally::default());
        retreat.handle_connected(start);
        let is_retreat = |&second: &u32| {
            let Tally { sent_bytes, lost_bytes, highest_acknowledged, queue, .. } = &mut tally;
            *queue = Duration::from_millis(queue_ms(second));
            (*sent_bytes, *highest_acknowledged) = (*sent_bytes + 100, second.into());
            *lost_bytes += lost_percent(second);
            let is_retreat = retreat.look(start + second * LOOK_GAP, || tally);
            if is_retreat {
                retreat.handle_connected(start + second * LOOK_GAP);
                tally = Tally::default();
            }
            is_retreat
        };
        (1..300).filter(is_retreat).collect()
    }

    #[test]
    fn lasting_heavy_loss_brings_ever_rarer_tries() {
        assert_eq!(retreats(|_| 30), [4, 12, 28, 60, 124, 252]);
    }

    #[test]
    fn a_standing_queue_brings_tries_and_a_passing_one_none() {
        assert_eq!(retreats_with_queue(|_| 0, |_| 60), [14, 32, 58, 100, 174]);
        assert_eq!(retreats_with_queue(|_| 0, |_| 10), [124, 252]);
        assert_eq!(retreats_with_queue(|_| 0, |second| if second % 20 < 10 { 500 } else { 4 }), []);
    }

    #[test]
    fn a_lossy_link_stays_while_its_parity_rises_and_for_its_queue() {
        let retreats = |lost_bytes: u64, queue_ms, is_adapting, has_extra_checks| {
            let (start, mut retreat, queue) = (Instant::now(), Retreat::default(), Duration::from_millis(queue_ms));
            retreat.handle_connected(start);
            (1..60).any(|second: u64| {
                let (sent_bytes, lost_bytes, highest_acknowledged) = (100 * second, lost_bytes * second, second);
                let tally =
                    Tally { sent_bytes, lost_bytes, is_adapting, has_extra_checks, highest_acknowledged, queue };
                retreat.look(start + second as u32 * LOOK_GAP, || tally)
            })
        };
        assert_eq!([retreats(30, 0, true, true), retreats(30, 0, false, true)], [false, true]);
        assert_eq!([retreats(2, 60, false, true), retreats(2, 60, false, false)], [false, true]);
    }

    #[test]
    fn light_loss_and_bad_moments_bring_none() {
        assert_eq!([retreats(|_| 9), retreats(|second| if second % 10 < 3 { 90 } else { 0 })], [[]; 2]);
    }

    #[test]
    fn the_second_connection_in_a_row_that_carries_nothing_brings_one() {
        let (now, mut retreat) = (Instant::now(), Retreat::default());
        let ends = [(); 2].map(|()| {
            retreat.handle_connected(now);
            retreat.look(now + LOOK_GAP, || Tally { sent_bytes: 1000, ..Tally::default() }) || retreat.handle_end(now)
        });
        assert_eq!(ends, [false, true]);
    }
}
