//! What an endpoint believes about one relay.
//!
//! *Doubt* is the chance that the relay loses the next packet. One delivery clears it, and without news it drifts to
//! the mesh's average, since corruption moves. *Strikes* count losses, and no delivery clears them, so there is no
//! rate of loss low enough to hide under. Both fade, and neither accuses anybody.

use std::time::Duration;

use scree_base::Instant;
use serde::Serialize;

use super::fading::{Fading, weight};

/// Of the gap between a relay's doubt and the mesh's average.
const DOUBT_HALF_LIFE: Duration = Duration::from_secs(8);
/// Above this a relay has to carry a scout before it is given a lane again.
const PROVEN_DOUBT_MAX: f32 = 0.6;
/// A relay that has delivered this many packets for lanes is half a novice.
const NOVICE_DELIVERIES: f32 = 60.0;
const DELIVERY_HALF_LIFE: Duration = Duration::from_secs(20);
/// For a complete novice that fails a lane.
const NOVICE_STRIKES: f32 = 3.0;
/// Each offence adds this much again to the time that strikes take to halve.
const STRIKE_HALF_LIFE: Duration = Duration::from_secs(4);
const STRIKE_HALF_LIVES_MAX: f32 = 12.0;
const OFFENCE_HALF_LIFE: Duration = Duration::from_secs(300);
/// An excluded relay that has been tried and delivers stays in use, until it has been idle for this long.
const PAROLE_TIME: Duration = Duration::from_secs(5);
/// From here on a relay is shown as avoided.
const AVOIDED_STRIKES_MIN: f32 = 0.1;

#[derive(Clone, Debug, Default)]
pub struct Trust {
    /// The doubt that the latest news left, and when.
    judged: Option<(f32, Instant)>,
    deliveries: Fading,
    /// When the youngest packet was sent that it has delivered for a lane.
    lane_delivered_through: Instant,
    lane_failed_at: Instant,
    strikes: Fading,
    offences: Fading,
    /// Packets that were already under way then are part of the same mishap.
    struck_at: Option<Instant>,
    excluded_until: Instant,
    parole_until: Instant,
    pub intake: Option<Intake>,
    pub scouted: Fading,
    pub sounded: Fading,
    /// Recent ones, for its toll.
    pub scouts: Fading,
    pub counts: Counts,
}

/// The limit last found on a link into a relay.
#[derive(Clone, Copy, Debug)]
pub struct Intake {
    pub limit_bytes: f32,
    pub found_at: Instant,
    pub half_life: Duration,
}

/// Packets, as reports and acknowledgements have shown them.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Counts {
    pub taken: u64,
    pub passed: u64,
    pub delivered: u64,
    pub late: u64,
    /// It was the last to sign for them and gave no reason.
    pub lost: u64,
    /// They were lost at one of its links, which was said to be down or full.
    pub excused: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    Untried,
    Trusted,
    Avoided,
    Excluded,
    /// Excluded, but needed and delivering.
    OnParole,
}

impl Trust {
    pub fn doubt(&self, now: Instant, average: f32) -> f32 {
        self.judged.map_or(average, |(doubt, at)| average + (doubt - average) * weight(now - at, DOUBT_HALF_LIFE))
    }

    /// Whether the last news is so old that the next is a fair sample of the mesh.
    pub fn is_stranger(&self, now: Instant) -> bool {
        self.judged.is_none_or(|(_, at)| now - at > DOUBT_HALF_LIFE / 2)
    }

    pub fn is_doubted_since(&self, since: Instant) -> bool {
        self.judged.is_some_and(|(doubt, at)| doubt > 0.0 && at >= since)
    }

    /// For a lane, a packet that was sent later than this.
    pub fn has_delivered_after(&self, sent_at: Instant) -> bool {
        self.lane_delivered_through >= sent_at
    }

    pub fn is_proven(&self) -> bool {
        self.counts.delivered > 0 && self.judged.is_some_and(|(doubt, _)| doubt < PROVEN_DOUBT_MAX)
    }

    /// 1 for a relay that has carried only scouts lately, and near 0 for one that has carried a lane.
    pub fn novelty(&self, now: Instant) -> f32 {
        1.0 / (1.0 + self.deliveries.get(now, DELIVERY_HALF_LIFE) / NOVICE_DELIVERIES)
    }

    pub fn strikes(&self, now: Instant) -> f32 {
        self.strikes.get(now, self.strike_half_life(now))
    }

    pub fn is_excluded(&self, now: Instant) -> bool {
        now < self.excluded_until
    }

    pub fn is_barred(&self, now: Instant) -> bool {
        self.is_excluded(now) && now >= self.parole_until
    }

    pub fn standing(&self, now: Instant) -> Standing {
        match self.judged {
            _ if self.is_barred(now) => Standing::Excluded,
            _ if self.is_excluded(now) => Standing::OnParole,
            _ if self.strikes(now) >= AVOIDED_STRIKES_MIN => Standing::Avoided,
            _ if self.is_proven() => Standing::Trusted,
            _ => Standing::Untried,
        }
    }

    /// `on_trial` says that the packet was sent over this relay in spite of its exclusion.
    pub fn credit(&mut self, now: Instant, on_trial: bool) {
        self.judged = Some((0.0, now));
        if on_trial {
            self.parole_until = now + PAROLE_TIME;
        }
        self.counts.delivered += 1;
    }

    pub fn credit_lane(&mut self, now: Instant, sent_at: Instant) {
        self.deliveries.add(now, DELIVERY_HALF_LIFE, 1.0);
        self.lane_delivered_through = self.lane_delivered_through.max(sent_at);
    }

    pub fn raise_doubt(&mut self, now: Instant, average: f32, share: f32) {
        let doubt = self.doubt(now, average);
        self.judged = Some((doubt + (1.0 - doubt) * share, now));
    }

    /// Returns false if the loss of a packet sent then has been counted with an earlier one.
    pub fn strike(&mut self, now: Instant, sent_at: Instant, share: f32) -> bool {
        let repeat = self.struck_at.is_some_and(|at| sent_at < at) && self.strikes(now) >= share / 2.0;
        if !repeat {
            self.strikes.add(now, self.strike_half_life(now), share);
            self.offences.add(now, OFFENCE_HALF_LIFE, share);
            self.struck_at = Some(now);
        }
        !repeat
    }

    /// A relay that was good to scouts and fails the first lane it gets would fool the next scout too. One that has
    /// delivered later packets of the lane was more likely stuck behind a bad neighbour. Returns false
    /// for that, and for the further losses of one failure.
    pub fn fail_lane(&mut self, now: Instant, sent_at: Instant) -> bool {
        let is_failure = !self.has_delivered_after(sent_at) && self.lane_failed_at < sent_at;
        if is_failure {
            let strikes = NOVICE_STRIKES * self.novelty(now);
            self.strikes.add(now, self.strike_half_life(now), strikes);
            self.offences.add(now, OFFENCE_HALF_LIFE, strikes);
            (self.lane_failed_at, self.deliveries) = (now, Fading::default());
        }
        is_failure
    }

    pub fn exclude(&mut self, until: Instant) {
        self.excluded_until = self.excluded_until.max(until);
    }

    pub fn end_parole(&mut self) {
        self.parole_until = Instant::START;
    }

    fn strike_half_life(&self, now: Instant) -> Duration {
        let lives = (1.0 + self.offences.get(now, OFFENCE_HALF_LIFE)).min(STRIKE_HALF_LIVES_MAX);
        Duration::from_millis((STRIKE_HALF_LIFE.as_millis() as f32 * lives) as u64)
    }
}
