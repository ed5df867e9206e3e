//! Keeps a connection's own queue short, so that what waits can still be reordered by class.
//!
//! It goes by the neighbour's confirmations alone, so a corrupt neighbour can spoil only its own link. As in FAST TCP,
//! the window steers the round trip toward a target. A lost segment makes confirmations late too, but those come in
//! bunches after a *stall*, and those of a queue come evenly. So stalls raise the target.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::Instant;

use super::tuning::{
    CLOG_BYTES_MIN, CLOG_RATIO, CLOG_RTTS, CLOG_TIME, JITTER_MAX, RATE_MIN, SILENCE_MAX, STALL_LENGTHS, STALL_MAX,
    STALL_MEMORY, STALL_ROUND_TRIPS, WINDOW_BYTES_CARRIED, WINDOW_BYTES_FIRST, WINDOW_DELAY, WINDOW_DELAY_MAX,
    WINDOW_FRAME_BYTES_MIN, WINDOW_QUEUE_BYTES, WINDOW_SHRINK,
};
use crate::limits::{CONNECTION_BYTES_MAX, LINK_ROUND_TRIP_MAX};
use crate::link_tuning::WAIT_DOUBLINGS_MAX;

#[derive(Debug)]
pub struct Window<T, const BEARS_JITTER: bool = false> {
    /// It grows no further, however long and wide the link is.
    pub limit_bytes: usize,
    /// Oldest first.
    unconfirmed: VecDeque<Sent<T>>,
    bytes: usize,
    bytes_max: usize,
    idle_rtt: Option<Duration>,
    /// A frame that is alone on its link may still wait for others on a shared line.
    least_rtt: Option<Duration>,
    /// Connections in a row that were stuck before they had confirmed anything.
    unanswered: u32,
    confirmed_at: Instant,
    /// Moving averages over time: how much of it was spent in stalls, and how long the stall was at each moment.
    stalled_share: f64,
    mean_stall: Duration,
    /// Since when all confirmations have been later than a stall explains, and the bytes that they were for.
    late: Option<(Instant, usize)>,
    /// Until then frames leave in bursts, which on a long link wait for longer than a standing queue may.
    has_shrunk: bool,
}

#[derive(Debug)]
struct Sent<T> {
    name: T,
    bytes: usize,
    at: Instant,
    was_alone: bool,
    /// The window at that time.
    bytes_max: usize,
}

impl<T, const BEARS_JITTER: bool> Default for Window<T, BEARS_JITTER> {
    fn default() -> Self {
        Window {
            limit_bytes: CONNECTION_BYTES_MAX,
            unconfirmed: VecDeque::new(),
            bytes: 0,
            bytes_max: WINDOW_BYTES_FIRST,
            idle_rtt: None,
            least_rtt: None,
            unanswered: 0,
            confirmed_at: Instant::START,
            stalled_share: 0.0,
            mean_stall: Duration::ZERO,
            late: None,
            has_shrunk: false,
        }
    }
}

impl<T, const BEARS_JITTER: bool> Window<T, BEARS_JITTER> {
    /// While confirmations fail to come, it goes on at the same rate for a moment. One lost segment holds them all up.
    pub fn has_room(&self, now: Instant) -> bool {
        let Some(oldest) = self.unconfirmed.front() else { return true };
        let round_trips =
            self.idle_rtt.map_or(0.0, |idle| self.silence(now, oldest.at, idle).div_duration_f64(self.target(idle)));
        let extra_bytes = (self.bytes_max.saturating_sub(WINDOW_QUEUE_BYTES) as f64 * round_trips) as usize;
        self.bytes <= self.limit_bytes.min(self.bytes_max + extra_bytes)
            && self.unconfirmed.len() < self.limit_bytes / WINDOW_FRAME_BYTES_MIN
    }

    /// Whether the oldest frame has met a queue, on the link or on a line.
    pub fn is_queued(&self, now: Instant) -> bool {
        let target = self.target(self.least_rtt.unwrap_or_default());
        self.unconfirmed.front().is_some_and(|oldest| now - oldest.at > target)
    }

    /// How much is unconfirmed, and for how long the oldest has been.
    pub fn backlog(&self, now: Instant) -> (usize, Duration) {
        (self.bytes, self.unconfirmed.front().map_or(Duration::ZERO, |oldest| now - oldest.at))
    }

    pub fn is_empty(&self) -> bool {
        self.unconfirmed.is_empty()
    }

    pub fn handle_sent(&mut self, now: Instant, name: T, bytes: usize) {
        self.unconfirmed.push_back(Sent {
            name,
            bytes,
            at: now,
            was_alone: self.is_empty(),
            bytes_max: self.bytes_max,
        });
        self.bytes += bytes;
    }

    /// Data has come the other way, and a confirmation may wait behind it. A window that took that queue for the link's
    /// length would keep as long a one of its own.
    pub fn handle_oncoming(&mut self) {
        self.unconfirmed.front_mut().into_iter().for_each(|oldest| oldest.was_alone = false);
    }

    /// Confirmations come in order. Returns the oldest frame's name, unless the confirmation is not for that.
    pub fn handle_confirmed(&mut self, now: Instant, is_for: impl FnOnce(&T) -> bool) -> Option<T> {
        let sent = self.unconfirmed.pop_front_if(|sent| is_for(&sent.name))?;
        let rtt = (now - sent.at).max(Duration::from_micros(1));
        let idle = self.idle_rtt.filter(|_| !sent.was_alone).map_or(rtt, |idle| idle.min(rtt));
        self.least_rtt = Some(self.least_rtt.map_or(rtt, |least| least.min(rtt)));
        self.note_stall(now, &sent, idle);
        let (late_since, late_bytes) = self.late.unwrap_or((now, 0));
        self.late = (rtt > self.target(idle) + STALL_MAX).then_some((late_since, late_bytes + sent.bytes));

        let headroom = self.target(idle).div_duration_f64(rtt) - 1.0;
        if -headroom * self.bytes as f64 > WINDOW_QUEUE_BYTES as f64 {
            let shrinkage = WINDOW_SHRINK * headroom.powi(2) * sent.bytes as f64;
            // On a short link, one stall makes many windows of frames late.
            let least = self.bytes_max.min(sent.bytes_max * 2 / 3);
            self.bytes_max = self.bytes_max.saturating_sub(shrinkage as usize).max(least);
            self.has_shrunk = true;
        } else if self.bytes > self.bytes_max {
            let growth = if rtt < idle * 9 / 8 { 1.0 } else { headroom.clamp(0.0, 1.0) } * sent.bytes as f64;
            self.bytes_max = (self.bytes_max + growth as usize).min(self.limit_bytes);
        }
        (self.bytes, self.idle_rtt, self.confirmed_at) = (self.bytes - sent.bytes, Some(idle), now);
        Some(sent.name)
    }

    /// The next connection crosses the same link, so it keeps the window of one that was working.
    pub fn handle_reconnect(&mut self, now: Instant) {
        if self.is_stuck(now) {
            self.start_over();
        }
        (self.unconfirmed, self.bytes, self.late) = (VecDeque::new(), 0, None);
        self.bytes_max = self.bytes_max.min(WINDOW_BYTES_CARRIED);
    }

    /// For the successor of a connection that was stuck.
    pub fn start_over(&mut self) {
        let unanswered = if self.least_rtt.is_none() { WAIT_DOUBLINGS_MAX.min(self.unanswered + 1) } else { 0 };
        *self = Window { limit_bytes: self.limit_bytes, unanswered, ..Window::default() };
    }

    /// The shortest round trip may have been feigned by a neighbour that was corrupt, and would keep the window shut.
    pub fn forget_round_trip(&mut self) {
        self.idle_rtt = None;
    }

    /// Without a queue. Zero while it is not known.
    pub fn round_trip(&self) -> Duration {
        self.idle_rtt.unwrap_or_default()
    }

    /// Over all of the link's connections since one was stuck.
    pub fn least_round_trip(&self) -> Duration {
        self.least_rtt.unwrap_or_default()
    }

    pub fn confirmed_at(&self) -> Option<Instant> {
        self.idle_rtt.and(Some(self.confirmed_at))
    }

    pub fn is_moving(&self, now: Instant) -> bool {
        self.confirmed_at().is_some_and(|at| now - at < SILENCE_MAX)
    }

    pub fn is_stuck(&self, now: Instant) -> bool {
        self.is_clogged()
            || self.unconfirmed.front().is_some_and(|oldest| {
                let crossing = Duration::from_secs_f64(oldest.bytes as f64 / RATE_MIN);
                let first_wait = (LINK_ROUND_TRIP_MAX * (1 << self.unanswered)).max(2 * self.least_round_trip());
                let patience = self.idle_rtt.map_or(first_wait, |idle| SILENCE_MAX.max(2 * idle));
                now > oldest.at.max(self.confirmed_at) + patience + crossing
            })
    }

    /// The link has narrowed. It confirms steadily, and so slowly that the lowest class would wait for many seconds.
    fn is_clogged(&self) -> bool {
        self.late.zip(self.idle_rtt).is_some_and(|((since, bytes), idle)| {
            self.confirmed_at - since > CLOG_TIME.max(CLOG_RTTS * idle)
                && self.bytes > CLOG_BYTES_MIN.max(CLOG_RATIO * bytes)
        })
    }

    fn note_stall(&mut self, now: Instant, sent: &Sent<T>, idle: Duration) {
        let frame_time = (now - sent.at).mul_f64(sent.bytes as f64 / self.bytes.max(1) as f64);
        let stall = self.silence(now, sent.at, idle).saturating_sub(2 * frame_time);
        let gap = (now - self.confirmed_at.max(sent.at)).max(Duration::from_micros(1));
        let weight = gap.div_duration_f64(STALL_MEMORY).min(1.0);
        self.stalled_share += weight * (stall.div_duration_f64(gap) - self.stalled_share);
        self.mean_stall = self.mean_stall.mul_f64(1.0 - weight) + stall.mul_f64(weight);
    }

    /// For how long the confirmation of a frame has been the next, and overdue. Beyond a stall it is an outage.
    fn silence(&self, now: Instant, sent_at: Instant, idle: Duration) -> Duration {
        (now - self.confirmed_at.max(sent_at + idle)).min(STALL_MAX + idle)
    }

    fn target(&self, idle: Duration) -> Duration {
        let (longest, round_trips) = (STALL_LENGTHS * self.mean_stall, STALL_ROUND_TRIPS * self.stalled_share);
        let jitter = if BEARS_JITTER { JITTER_MAX.min(longest.mul_f64(round_trips)) } else { Duration::ZERO };
        let stalls = longest.min(idle.mul_f64(round_trips).max(jitter));
        let bursts = if self.has_shrunk { Duration::ZERO } else { idle / 8 };
        idle + idle.min(WINDOW_DELAY_MAX).max(bursts) + WINDOW_DELAY + stalls
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAME_BYTES: usize = 6000;

    /// Keeps a link's window full for a minute. Returns the share of the link that was used in the second half, and the
    /// longest wait in its queue then.
    fn saturate(bytes_per_s: f64, round_trip: Duration) -> (f64, Duration) {
        let (frame_time, half) = (Duration::from_secs_f64(FRAME_BYTES as f64 / bytes_per_s), Duration::from_secs(30));
        let (mut window, mut confirmations) = (Window::<()>::default(), VecDeque::new());
        let (mut now, mut free_at, mut busy, mut wait) =
            (Instant::START, Instant::START, Duration::ZERO, Duration::ZERO);
        while now.since_start() < 2 * half {
            while window.has_room(now) {
                window.handle_sent(now, (), FRAME_BYTES);
                if now.since_start() > half {
                    (busy, wait) = (busy + frame_time, wait.max(free_at.max(now) - now));
                }
                free_at = free_at.max(now) + frame_time;
                confirmations.push_back(free_at + round_trip);
            }
            now = confirmations.pop_front().unwrap();
            window.handle_confirmed(now, |()| true).unwrap();
        }
        (busy.div_duration_f64(half), wait)
    }

    #[test]
    fn its_patience_follows_the_links_round_trip() {
        let at = |s| Instant::START + Duration::from_secs(s);
        for (round_trip_s, patience_s) in [(0, 3), (4, 8)] {
            let mut window = Window::<()>::default();
            window.handle_sent(at(0), (), 1);
            assert!(!window.is_stuck(at(round_trip_s)));
            window.handle_confirmed(at(round_trip_s), |()| true).unwrap();
            window.handle_sent(at(10), (), 0);
            assert!(!window.is_stuck(at(10 + patience_s)) && window.is_stuck(at(11 + patience_s)));
        }
    }

    #[test]
    fn a_new_connection_is_not_given_the_whole_window_of_a_wide_long_link() {
        let mut window = Window::<()> { bytes_max: CONNECTION_BYTES_MAX, ..Window::default() };
        window.handle_reconnect(Instant::START);
        window.handle_sent(Instant::START, (), 2 << 20);
        assert!(!window.has_room(Instant::START));
    }

    #[test]
    fn it_fills_any_link_and_keeps_its_queue_short() {
        for (bytes_per_s, round_trip_ms, wait_ms_max) in [(25e3, 20, 750), (2e6, 240, 300), (25e6, 8, 60)] {
            let (share, wait) = saturate(bytes_per_s, Duration::from_millis(round_trip_ms));
            assert!(share > 0.9 && wait.as_millis() < wait_ms_max, "{bytes_per_s}: {share}, {wait:?}");
        }
    }
}
