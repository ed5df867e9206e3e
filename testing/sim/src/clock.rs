//! A node's monotonic clock, which agrees with no other in its reading or its rate.

use std::time::Duration;

use rand::Rng;
use scree_base::Instant;

/// How long the mesh runs before the load starts. All times that go in or come out count from the load's start.
pub const LEAD_IN: Duration = Duration::from_millis(200);
const FIRST_READING_MAX: Duration = Duration::from_secs(1000 * 3600);
const DRIFT_PPB_MAX: u128 = 100_000;
const BILLION: u128 = 1_000_000_000;

#[derive(Clone, Copy)]
pub struct Clock {
    /// The simulator's time at which it was started.
    started: Duration,
    /// What it read then, and all its jumps since.
    ahead: Duration,
    /// How far it advances in a true second.
    nanos_per_s: u128,
}

impl Clock {
    pub fn draw(now: Duration, rng: &mut impl Rng) -> Clock {
        let nanos_per_s = rng.random_range(BILLION - DRIFT_PPB_MAX..=BILLION + DRIFT_PPB_MAX);
        Clock { started: now, ahead: rng.random_range(Duration::ZERO..FIRST_READING_MAX), nanos_per_s }
    }

    pub fn read(&self, now: Duration) -> Instant {
        let nanos = (now - self.started).as_nanos() * self.nanos_per_s / BILLION;
        Instant::START + self.ahead + Duration::from_nanos_u128(nanos)
    }

    /// The simulator's first time at which the clock has reached `reading`.
    pub fn when(&self, reading: Instant) -> Duration {
        let nanos = reading.since_start().saturating_sub(self.ahead).as_nanos();
        self.started + Duration::from_nanos_u128((nanos * BILLION).div_ceil(self.nanos_per_s))
    }

    pub fn jump(&mut self, by: Duration) {
        self.ahead += by;
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn clocks_stand_hours_apart_and_drift_and_no_alarm_rings_early() {
        let (mut rng, hour) = (ChaCha8Rng::seed_from_u64(1), Duration::from_secs(3600));
        let clocks: Vec<_> = (0..100).map(|_| Clock::draw(hour, &mut rng)).collect();
        assert!(clocks.iter().any(|clock| clock.read(hour) - clocks[0].read(hour) > 10 * hour));
        let gains_ms = clocks.iter().map(|it| (it.read(2 * hour) - it.read(hour)).as_millis() as i64 - 3_600_000);
        assert!(
            (-360..-300).contains(&gains_ms.clone().min().unwrap()) && (300..=360).contains(&gains_ms.max().unwrap())
        );
        for clock in clocks {
            let deadline = clock.read(hour) + Duration::from_nanos(rng.random_range(1..1 << 40));
            let at = clock.when(deadline);
            assert!(clock.read(at - Duration::from_nanos(1)) < deadline && deadline <= clock.read(at));
        }
    }
}
