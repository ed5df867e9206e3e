//! Tells loss that TCP cannot live with from the stray loss that every network has.

use std::time::Duration;

/// An overflowing queue drops many packets at once, and TCP slows down but once for them all.
const BURST_TIME: Duration = Duration::from_millis(20);
/// What Ethernet leaves of a packet for TCP's data.
pub(crate) const SEGMENT_BYTES: usize = 1448;
/// Three quarters of the stream, which is all that busy machines got from QUIC. TCP that carries as much should stay.
const ENOUGH_BYTES_PER_S: f64 = 30e6;
/// What a lone path should still carry. On a long one even stray loss holds TCP below that.
const LONE_PATH_BYTES_PER_S: f64 = 8.5e6;
/// Above 0.2% even a short path waits often for TCP's timer, which takes 200 ms whatever the round trip.
const WEIGHT_MIN: f64 = 1.0 / 6.0;
/// A loss of full weight is made up for by this many segments: 0.03%, between a busy machine's 0.01% and the 0.1% of a
/// bad link.
const SEGMENTS_PER_LOSS: f64 = 3000.0;
/// It takes this long as well. With more losses than that, the window of a long, busy link never regains its size.
const TIME_PER_LOSS: Duration = Duration::from_secs(1);
/// One loss gives no rate. A second is not excused, since commands wait for as long as a new link is in doubt.
const FIRST_CREDIT: f64 = 1.0;
/// On a path of some 35 ms or more even the first is not: TCP would need many seconds to regain its window.
const FIRST_WEIGHT_MAX: f64 = 10.0;
/// A clean past excuses a bad moment, but must not hide for long that the link has changed.
const CREDIT_MAX: f64 = 5.0;

/// What decides how much a loss costs TCP.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path {
    /// The least that was seen.
    pub round_trip: Duration,
    /// What queues have lately added to it.
    pub queue: Duration,
    pub segment_bytes: usize,
}

/// Of what one neighbour sends.
pub(crate) struct LossRate {
    /// How many more losses would count as stray.
    credit: f64,
    last_loss: Option<Duration>,
    segments_since: usize,
    pub segment_bytes: usize,
}

impl Path {
    pub fn over_ethernet(round_trip: Duration) -> Path {
        Path { round_trip, queue: Duration::ZERO, segment_bytes: SEGMENT_BYTES }
    }

    /// The share of a whole loss that one on this path counts for. TCP needs `window² / 1.5` segments between losses
    /// to keep a window (Mathis and others, 1997), so it shrugs them off where the way is short or segments are large.
    /// Where the wait in queues outlasts the way, a link or a machine is full, and QUIC would only add to its load.
    pub(crate) fn weight(self) -> f64 {
        if self.queue > self.round_trip {
            return WEIGHT_MIN;
        }
        let weight_at = |bytes_per_s: f64| {
            let window = bytes_per_s * self.round_trip.as_secs_f64() / self.segment_bytes.max(1) as f64;
            window * window / 1.5 / SEGMENTS_PER_LOSS
        };
        weight_at(ENOUGH_BYTES_PER_S).clamp(WEIGHT_MIN, weight_at(LONE_PATH_BYTES_PER_S).max(1.0))
    }
}

impl Default for LossRate {
    fn default() -> LossRate {
        LossRate { credit: FIRST_CREDIT, last_loss: None, segments_since: 0, segment_bytes: SEGMENT_BYTES }
    }
}

impl LossRate {
    pub fn add_frame(&mut self, bytes: usize) {
        self.segments_since += bytes.div_ceil(self.segment_bytes.max(1));
    }

    /// Returns whether this loss is one too many. One of more than full weight takes longer to make up for.
    pub fn add_loss(&mut self, now: Duration, weight: f64) -> bool {
        let pause = self.last_loss.map_or(Duration::MAX, |last| now - last);
        if pause < BURST_TIME {
            return false;
        }
        if self.last_loss.is_none() && weight > FIRST_WEIGHT_MAX {
            self.credit = 0.0;
        }
        let earned_max = if weight < 1.0 { CREDIT_MAX } else { pause.div_duration_f64(TIME_PER_LOSS) };
        let earned = (self.segments_since as f64 / SEGMENTS_PER_LOSS / weight.max(1.0)).min(earned_max);
        let credit = (self.credit + earned).min(CREDIT_MAX) - weight.min(1.0);
        *self = LossRate { credit: credit.max(0.0), last_loss: Some(now), segments_since: 0, ..*self };
        credit < 0.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The number of the first loss that is too many, if `burst` segments in a row are lost of `every`.
    fn first_excess(rate: &mut LossRate, segments_per_s: u32, burst: u32, every: u32) -> Option<usize> {
        let start = rate.last_loss.unwrap_or_default();
        let losses = (1..=1_000_000).filter_map(|segment| {
            rate.add_frame(SEGMENT_BYTES);
            let now = start + Duration::from_secs(segment.into()) / segments_per_s;
            (segment >= every && segment % every < burst).then(|| rate.add_loss(now, 1.0))
        });
        (1..).zip(losses).find_map(|(number, excess)| excess.then_some(number))
    }

    #[test]
    fn stray_loss_is_never_too_much() {
        for (segments_per_s, burst, every) in [(10, 1, 10_000), (5000, 1, 10_000), (30_000, 10, 100_000)] {
            assert_eq!(first_excess(&mut LossRate::default(), segments_per_s, burst, every), None);
        }
    }

    #[test]
    fn steady_loss_on_a_new_link_shows_the_second_time() {
        for (segments_per_s, every) in [(10, 1000), (5000, 1000), (1500, 100)] {
            assert_eq!(first_excess(&mut LossRate::default(), segments_per_s, 1, every), Some(2));
        }
    }

    #[test]
    fn light_loss_shows_where_it_keeps_a_busy_window_small() {
        assert!(first_excess(&mut LossRate::default(), 30_000, 1, 10_000).is_some());
    }

    #[test]
    fn a_loss_weighs_less_on_a_short_path_or_among_large_segments() {
        let weight =
            |ms, segment_bytes| Path { segment_bytes, ..Path::over_ethernet(Duration::from_millis(ms)) }.weight();
        assert_eq!([weight(4, 1448), weight(150, 60_000)], [1.0; 2]);
        assert_eq!([weight(0, 1448), weight(2, 9000), weight(20, 60_000)], [WEIGHT_MIN; 3]);
    }

    #[test]
    fn stray_loss_is_too_much_only_for_a_long_path() {
        let is_too_much = |round_trip_ms| {
            let (mut rate, path) = (LossRate::default(), Path::over_ethernet(Duration::from_millis(round_trip_ms)));
            (1..10).any(|loss| {
                rate.add_frame(10_000 * SEGMENT_BYTES);
                rate.add_loss(Duration::from_secs(20 * loss), path.weight())
            })
        };
        assert_eq!([10, 240].map(is_too_much), [false, true]);
    }

    #[test]
    fn a_long_path_is_not_excused_its_first_loss() {
        let weight = |round_trip_ms| Path::over_ethernet(Duration::from_millis(round_trip_ms)).weight();
        assert_eq!([20, 240].map(|ms| LossRate::default().add_loss(Duration::ZERO, weight(ms))), [false, true]);
    }

    #[test]
    fn a_loss_behind_a_long_queue_weighs_least() {
        let path = Path::over_ethernet(Duration::from_millis(5));
        assert_eq!([2, 10].map(|ms| Path { queue: Duration::from_millis(ms), ..path }.weight()), [1.0, WEIGHT_MIN]);
    }

    #[test]
    fn a_clean_past_excuses_a_few_losses_and_no_more() {
        let mut rate = LossRate::default();
        rate.add_frame(1 << 30);
        assert_eq!(first_excess(&mut rate, 1500, 1, 100), Some(6));
    }
}
