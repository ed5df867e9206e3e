//! What is usual in this mesh. It stands in for whatever has not been measured, and sets the scale of every penalty.

use std::time::Duration;

use scree_base::Instant;

use crate::limits::BUFFER_LINK_RTT;
use crate::slide::Rtt;

/// A guess, until links have been measured.
pub const FIRST_LINK_RTT_MS: f32 = 10.0;
/// Another, until a packet has come through.
const FIRST_ROUTE_LINKS: u32 = 5;
/// Only deliveries measure the round trip. One taken while machines were busy would otherwise slow the whole of a
/// search that follows. While anything at all gets through, samples are closer together than this.
const RTT_LIFE: Duration = Duration::from_millis(500);
/// How much one sample moves an average.
const GAIN: f32 = 1.0 / 32.0;
/// On a mesh without delays, losses still cost a timeout.
const PENALTY_UNIT_MIN: Duration = Duration::from_millis(10);
/// A link that takes this share of the usual time counts as fast, whatever the endpoint's own links are like.
const FAST_RTT_SHARE: f32 = 0.6;
/// Circumstantial evidence counts half once this share of the links is down.
const HALVING_DOWN_SHARE: f32 = 0.025;
/// However calm the mesh, a relay that has delivered is preferred to one that has not.
const DOUBT_MIN: f32 = 0.02;

#[derive(Debug)]
pub struct Norms {
    rtt: Option<Rtt>,
    rtt_sampled_at: Instant,
    /// Of the best route, which `rtt` follows.
    pub route_links: u32,
    pub link_rtt_ms: f32,
    slow_link_rtt_ms: f32,
    /// What a fifth of the endpoint's own links beat. No relay can talk it down.
    own_fast_rtt_ms: f32,
    /// The median link's.
    pub ms_per_mib: f32,
    /// Of the links that were looked at afresh.
    pub down_share: f32,
    /// How often a relay that was tried afresh lost the packet.
    pub doubt: f32,
    pub packet_bytes: f32,
    /// How much the stream would have under way if it could, to judge narrow links by.
    pub demand_bytes: f32,
}

impl Default for Norms {
    fn default() -> Norms {
        Norms {
            rtt: None,
            rtt_sampled_at: Instant::START,
            route_links: FIRST_ROUTE_LINKS,
            link_rtt_ms: FIRST_LINK_RTT_MS,
            slow_link_rtt_ms: FIRST_LINK_RTT_MS,
            own_fast_rtt_ms: FIRST_LINK_RTT_MS,
            ms_per_mib: 0.0,
            down_share: 0.0,
            doubt: 0.3,
            packet_bytes: 0.0,
            demand_bytes: 0.0,
        }
    }
}

impl Norms {
    /// From end to end. Unless it has been measured lately, that of a route of a few links.
    pub fn rtt(&self) -> Rtt {
        self.rtt.unwrap_or_else(|| Rtt::new(FIRST_ROUTE_LINKS * from_ms(self.link_rtt_ms)))
    }

    /// Every penalty is a multiple of the round trip, because that is what a lost packet costs.
    pub fn penalty_unit_ms(&self) -> f32 {
        to_ms(self.rtt().smoothed.max(PENALTY_UNIT_MIN))
    }

    /// What to allow for a link that has not been measured.
    pub fn slow_link_rtt(&self) -> Duration {
        from_ms(self.slow_link_rtt_ms)
    }

    /// The same as maps tell it, which also sizes the relays' buffers. Corrupt relays can make their own links slow,
    /// and not those of an honest route, so it grows no further than to twice the best route's average.
    pub fn mapped_link_rtt(&self) -> Duration {
        self.slow_link_rtt().min(BUFFER_LINK_RTT.max(2 * self.rtt().smoothed / self.route_links))
    }

    /// A relay's claim to a faster link counts only as far as packets have borne it out.
    pub fn fast_link_rtt_ms(&self) -> f32 {
        self.own_fast_rtt_ms.min(self.link_rtt_ms)
    }

    /// How much faster than usual a link that has not been measured may well turn out.
    pub fn hope_ms(&self) -> f32 {
        self.link_rtt_ms - self.own_fast_rtt_ms.min(FAST_RTT_SHARE * self.link_rtt_ms)
    }

    /// What it says against a relay that a mishap happened near it. Little, where links fail all the time.
    pub fn circumstance_weight(&self) -> f32 {
        HALVING_DOWN_SHARE / (HALVING_DOWN_SHARE + self.down_share)
    }

    pub fn sample_rtt(&mut self, now: Instant, sample: Duration) {
        self.rtt.get_or_insert(Rtt::new(sample)).update(sample);
        self.rtt_sampled_at = now;
    }

    pub fn forget_stale_rtt(&mut self, now: Instant) {
        self.rtt.take_if(|_| now - self.rtt_sampled_at > RTT_LIFE);
    }

    /// An endpoint's own links are the only ones that it can time before any packet has crossed. It does so often.
    pub fn sample_own_link(&mut self, rtt_ms: f32) {
        self.sample_link_rtt(rtt_ms, GAIN / 16.0);
        approach_quantile(&mut self.own_fast_rtt_ms, rtt_ms, 0.2, GAIN);
    }

    pub fn sample_scouted_link(&mut self, rtt_ms: f32, ms_per_mib: Option<f32>) {
        self.sample_link_rtt(rtt_ms, GAIN);
        if let Some(ms_per_mib) = ms_per_mib {
            approach_quantile(&mut self.ms_per_mib, ms_per_mib, 0.5, 8.0 * GAIN);
        }
    }

    pub fn sample_outage(&mut self, is_down: bool) {
        self.down_share += (f32::from(u8::from(is_down)) - self.down_share) * GAIN;
    }

    pub fn sample_doubt(&mut self, sample: f32) {
        self.doubt = (self.doubt + (sample - self.doubt) * GAIN).max(DOUBT_MIN);
    }

    pub fn sample_packet(&mut self, bytes: usize) {
        self.packet_bytes += (bytes as f32 - self.packet_bytes) * GAIN;
    }

    /// Capped, so that a few liars cannot stretch everybody's deadlines.
    fn sample_link_rtt(&mut self, sample_ms: f32, gain: f32) {
        let sample_ms = sample_ms.min(2.0 * self.slow_link_rtt_ms + 1.0);
        self.link_rtt_ms += (sample_ms - self.link_rtt_ms) * gain;
        let gain = if sample_ms > self.slow_link_rtt_ms { 8.0 * gain } else { gain / 4.0 };
        self.slow_link_rtt_ms += (sample_ms - self.slow_link_rtt_ms) * gain;
    }
}

/// Moves `estimate` toward the value that `share` of the samples lie below. No wild sample can move it far.
fn approach_quantile(estimate: &mut f32, sample: f32, share: f32, gain: f32) {
    let step = gain * (*estimate + 1.0);
    *estimate += (sample - *estimate).clamp(-step * (1.0 - share), step * share);
}

pub fn to_ms(span: Duration) -> f32 {
    span.as_secs_f32() * 1e3
}

pub fn from_ms(ms: f32) -> Duration {
    Duration::try_from_secs_f32(ms / 1e3).unwrap_or(Duration::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_trip_from_a_busy_moment_does_not_outlast_a_stall() {
        let (mut norms, busy) = (Norms::default(), Duration::from_millis(800));
        norms.sample_rtt(Instant::START, busy);
        let rtts = [RTT_LIFE, 2 * RTT_LIFE].map(|stall| {
            norms.forget_stale_rtt(Instant::START + stall);
            norms.rtt().smoothed
        });
        assert_eq!(rtts, [busy, Norms::default().rtt().smoothed]);
    }

    #[test]
    fn slow_links_raise_the_buffers_only_if_the_best_route_has_them_too() {
        let stretch = |route_ms| {
            let mut norms = Norms::default();
            norms.sample_rtt(Instant::START, Duration::from_millis(route_ms));
            (0..100).for_each(|_| norms.sample_scouted_link(90.0, None));
            crate::limits::buffer_stretch(norms.mapped_link_rtt())
        };
        assert_eq!([stretch(30), stretch(450)], [1.0, 3.0]);
    }
}
