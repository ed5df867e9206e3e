//! What an endpoint believes about one link of the mesh: whether it is up, how long it takes and how much it carries.

use std::time::Duration;

use scree_base::Instant;

use super::fading::{Fading, saturate, weight};
use super::norms::{Norms, from_ms, to_ms};
use super::window::{Window, queue_target};
use crate::limits::{HOLD_TIME_MAX, LINK_BUFFER_BYTES_MAX, TIMED_BYTES_MIN, buffer_stretch};
use crate::wire::LinkNews;

const MIB: f32 = (1 << 20) as f32;
/// From about 800 Gbit/s down to 0.1 Mbit/s. To believe in a slower link would put off every deadline after it.
const MS_PER_MIB_MIN: f32 = 0.01;
const MS_PER_MIB_MAX: f32 = 8e4;
/// A link is given more than its relay says that it carries, by these factors, so that too low an estimate can rise.
const PACE_GAIN: f32 = 1.25;
const CEILING_GAIN: f32 = 1.5;
/// The origin looks again at least this often, so a link that is given this much never runs dry.
const PACE_AHEAD_MAX: Duration = Duration::from_micros(2500);
/// An origin that is short of CPU looks far less often. In a famine a link that runs dry costs more than a queue does.
const FAMINE_PACE_AHEAD_MAX: Duration = Duration::from_millis(17);
/// Windows grow with the round trip, packets with windows, and the round trip with packets. This ends that circle.
const PACKET_TIME_MAX: Duration = Duration::from_millis(100);

/// What a link costs that has just been reported down.
const DOWN_RTTS: f32 = 3.0;
/// What it costs to run into a link that turns out to be down, and go round it.
const DETOUR_RTTS: f32 = 0.5;
/// For a link that is said to be up, and that a packet has had to go round.
const BYPASS_RTTS: f32 = 1.0;
/// A lane that is only a little too narrow still has to skip copies, and a liar can make any long link look so.
const NARROW_RTTS_MIN: f32 = 1.0;
/// One throttled link has to outweigh all the suspicion that a long honest path collects from its neighbours.
const NARROW_RTTS_MAX: f32 = 60.0;

/// Links fail for moments and work for seconds, so bad news goes stale before good.
const DOWN_HALF_LIFE: Duration = Duration::from_millis(700);
const UP_HALF_LIFE: Duration = Duration::from_millis(1500);
/// In a longer silence a link could have been down, and have to be dialled again.
const NEWS_GAP_MAX: Duration = Duration::from_millis(250);
const EXCESS_HALF_LIFE: Duration = Duration::from_secs(2);
const STRIKE_HALF_LIFE: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, Default)]
pub struct LinkBelief {
    /// What its relay says.
    rtt_ms: Option<f32>,
    ms_per_mib: Option<f32>,
    /// It has been down, and its relay has timed no packet since.
    pub is_untimed: bool,
    /// What packets have borne out, by the origin's own clock.
    fastest_seen_ms: Option<f32>,
    seen_ms_per_mib: Option<f32>,
    /// How much longer packets are seen to take. No relay can talk this down.
    excess_ms: Fading,
    up_at: Option<Instant>,
    /// When the present unbroken run of such news began.
    up_since: Instant,
    down_at: Option<Instant>,
    bypassed_at: Option<Instant>,
    strikes: Fading,
    pub scouted: Fading,
    pub window: Window,
}

impl LinkBelief {
    pub fn is_measured(&self) -> bool {
        self.rtt_ms.is_some()
    }

    pub fn has_width(&self) -> bool {
        self.ms_per_mib.is_some()
    }

    pub fn is_down(&self) -> bool {
        self.down_at > self.up_at
    }

    /// It is down, and that news is fresh.
    pub fn is_cut(&self, now: Instant) -> bool {
        self.is_down() && self.has_news_within(now, DOWN_HALF_LIFE)
    }

    pub fn was_down_since(&self, since: Instant) -> bool {
        self.down_at.is_some_and(|at| at >= since)
    }

    pub fn was_up_since(&self, since: Instant) -> bool {
        !self.is_down() && self.up_since <= since
    }

    pub fn has_news_within(&self, now: Instant, span: Duration) -> bool {
        self.up_at.max(self.down_at).is_some_and(|at| now - at <= span)
    }

    /// What is left of the latest news, good or bad.
    pub fn freshness(&self, now: Instant, half_life: Duration) -> f32 {
        self.up_at.max(self.down_at).map_or(0.0, |at| weight(now - at, half_life))
    }

    /// How long a packet should take to be signed for. If that is a guess, it is a generous one.
    pub fn transit(&self, now: Instant, norms: &Norms) -> Duration {
        if self.is_measured() { from_ms(self.transit_ms(now, norms)) } else { norms.slow_link_rtt() }
    }

    pub fn transit_ms(&self, now: Instant, norms: &Norms) -> f32 {
        self.idle_ms(norms) + self.excess_ms.get(now, EXCESS_HALF_LIFE)
    }

    /// As if it were up, and fast unless measured.
    pub fn hoped_ms(&self, now: Instant, norms: &Norms) -> f32 {
        self.transit_ms(now, norms) - if self.is_measured() { 0.0 } else { norms.hope_ms() }
    }

    /// For a packet of the usual size, with nothing queued.
    pub fn idle(&self, norms: &Norms) -> Duration {
        from_ms(self.idle_ms(norms))
    }

    /// Its transit, and what it may cost besides to rely on it.
    pub fn price_ms(&self, now: Instant, norms: &Norms) -> f32 {
        let down = if self.is_down() { DOWN_RTTS * self.freshness(now, DOWN_HALF_LIFE) } else { 0.0 };
        let outage = down + self.risk_rtts(now, norms);
        let bypass = self.bypassed_at.map_or(0.0, |at| BYPASS_RTTS * weight(now - at, DOWN_HALF_LIFE));
        let narrow = narrow_rtts(norms, self.limit_bytes(now, norms));
        let strikes = saturate(self.strikes.get(now, STRIKE_HALF_LIFE));
        self.transit_ms(now, norms) + norms.penalty_unit_ms() * (outage + bypass + narrow + strikes)
    }

    /// It may fail under the lane, and without fresh news it may have failed already. So short routes are preferred.
    fn risk_rtts(&self, now: Instant, norms: &Norms) -> f32 {
        let freshness = if self.is_down() { 0.0 } else { self.freshness(now, UP_HALF_LIFE) };
        DETOUR_RTTS * norms.down_share * (2.0 - freshness)
    }

    /// How much may be under way over it: what its queue has shown, or else what its relay says that it carries.
    pub fn limit_bytes(&self, now: Instant, norms: &Norms) -> f32 {
        self.window.limit_bytes(now).unwrap_or_else(|| {
            let rtt = norms.rtt().smoothed;
            CEILING_GAIN * to_ms(rtt + queue_target(rtt)) / self.pace_ms_per_mib(norms) * MIB
        })
    }

    /// The most that it passes in good time.
    pub fn packet_bytes_max(&self, norms: &Norms) -> f32 {
        to_ms(PACKET_TIME_MAX) / self.crossing_ms(norms, MIB) * MIB
    }

    pub fn has_room(&self, now: Instant, norms: &Norms, bytes: usize, is_famine: bool) -> bool {
        let in_flight_bytes = self.window.in_flight_bytes();
        let fits = in_flight_bytes == 0 || (in_flight_bytes + bytes) as f32 <= self.limit_bytes(now, norms);
        fits && self.window.backlog(now) <= if is_famine { FAMINE_PACE_AHEAD_MAX } else { PACE_AHEAD_MAX }
    }

    /// It is full, and will be for a while.
    pub fn is_crowded(&self, now: Instant, norms: &Norms) -> bool {
        self.explains(norms, PACKET_TIME_MAX) && !self.has_room(now, norms, TIMED_BYTES_MIN, false)
    }

    /// Whether it is slow enough for what is under way on it to explain a wait of `queued`. If not, the link or a relay
    /// only stalled for a moment, and sending less would not have helped.
    pub fn explains(&self, norms: &Norms, queued: Duration) -> bool {
        self.crossing_ms(norms, self.window.in_flight_bytes() as f32) > to_ms(queued)
    }

    pub fn handle_launch(&mut self, now: Instant, norms: &Norms, bytes: usize) {
        self.window.occupy(now, bytes, from_ms(self.pace_ms_per_mib(norms) * bytes as f32 / MIB / PACE_GAIN));
    }

    /// Returns whether the news is that it has just gone down.
    pub fn handle_news(&mut self, now: Instant, norms: &mut Norms, news: LinkNews) -> bool {
        let (was_down, is_stranger) = (self.is_down(), !self.has_news_within(now, UP_HALF_LIFE));
        match news {
            // Both claims are capped, since a slower link could carry nothing.
            LinkNews::Up { rtt, per_mib, .. } => {
                if was_down || !self.has_news_within(now, NEWS_GAP_MAX) {
                    self.up_since = now;
                }
                (self.up_at, self.rtt_ms) = (Some(now), Some(to_ms(HOLD_TIME_MAX.min(rtt.into()))));
                self.ms_per_mib = per_mib.map(|span| to_ms(span.into()).min(MS_PER_MIB_MAX));
                self.is_untimed &= per_mib.is_none();
                self.seen_ms_per_mib.take_if(|_| self.is_untimed);
            }
            LinkNews::Down { .. } => (self.down_at, self.is_untimed) = (Some(now), true),
        }
        let is_down = matches!(news, LinkNews::Down { .. });
        if is_stranger {
            norms.sample_outage(is_down);
        }
        is_down && (is_stranger || !was_down)
    }

    /// By the origin's own clock, a packet of `bytes` took `observed`. Only a lane's links are sure to have been
    /// connected, so only their slowness is held against them.
    pub fn handle_transit(
        &mut self,
        now: Instant,
        norms: &mut Norms,
        (observed, bytes): (Duration, usize),
        on_lane: bool,
    ) {
        if bytes >= TIMED_BYTES_MIN {
            let sample = (to_ms(observed) - self.ping_ms(norms)).max(0.0) * MIB / bytes as f32;
            self.seen_ms_per_mib = Some(self.seen_ms_per_mib.map_or(sample, |seen| seen + (sample - seen) / 4.0));
        }
        let observed_ms = (to_ms(observed) - self.crossing_ms(norms, bytes as f32)).max(0.0);
        let fastest_ms = self.fastest_seen_ms.map_or(observed_ms, |ms| observed_ms.min(ms));
        self.fastest_seen_ms = Some(if on_lane { fastest_ms + (observed_ms - fastest_ms) / 8.0 } else { fastest_ms });
        let ping_ms = self.ping_ms(norms);
        if on_lane {
            let excess_ms = self.excess_ms.get(now, EXCESS_HALF_LIFE);
            self.excess_ms.set(now, excess_ms + ((observed_ms - ping_ms).max(0.0) - excess_ms) / 8.0);
        } else {
            norms.sample_scouted_link(ping_ms.min(observed_ms), self.believed_ms_per_mib());
        }
    }

    /// It is said to be up, and yet a packet could not take it.
    pub fn handle_bypass(&mut self, now: Instant) {
        self.bypassed_at = Some(now);
    }

    pub fn strike(&mut self, now: Instant, share: f32) {
        self.strikes.add(now, STRIKE_HALF_LIFE, share);
    }

    fn idle_ms(&self, norms: &Norms) -> f32 {
        self.ping_ms(norms) + self.crossing_ms(norms, norms.packet_bytes)
    }

    fn ping_ms(&self, norms: &Norms) -> f32 {
        let plausible_ms = self.fastest_seen_ms.into_iter().fold(norms.fast_link_rtt_ms(), f32::min);
        self.rtt_ms.map_or(norms.link_rtt_ms, |claimed_ms| claimed_ms.max(plausible_ms))
    }

    fn crossing_ms(&self, norms: &Norms, bytes: f32) -> f32 {
        self.believed_ms_per_mib().unwrap_or(norms.ms_per_mib) * bytes / MIB
    }

    /// Or a relay could pass off its links to honest neighbours as narrow.
    fn believed_ms_per_mib(&self) -> Option<f32> {
        Some(self.seen_ms_per_mib.into_iter().fold(self.ms_per_mib?, f32::min))
    }

    /// A long link is narrow too, since a packet takes up buffer for a round trip on each side of a relay.
    fn pace_ms_per_mib(&self, norms: &Norms) -> f32 {
        let rtts = (2.0 / buffer_stretch(norms.mapped_link_rtt())).max(1.0);
        let buffer_ms_per_mib = rtts * self.rtt_ms.unwrap_or(norms.link_rtt_ms) * MIB / LINK_BUFFER_BYTES_MAX as f32;
        self.crossing_ms(norms, MIB).max(buffer_ms_per_mib).max(MS_PER_MIB_MIN)
    }
}

/// The penalty for something that takes no more than `limit_bytes` at a time.
pub fn narrow_rtts(norms: &Norms, limit_bytes: f32) -> f32 {
    let excess = norms.demand_bytes / limit_bytes - 1.0;
    if excess > 0.0 { (NARROW_RTTS_MIN + excess).min(NARROW_RTTS_MAX) } else { 0.0 }
}
