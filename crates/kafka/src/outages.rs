//! How long the sender has lately been without a leader, and so how long kafkajs's failed sends may still sleep.
//!
//! While no broker can be reached, all its sends wait for one shared connection. Only while one answers and knows no
//! leader does each fail again and again, and double its own sleep.

use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use tokio::time::{Instant, sleep};

use crate::replica::TICK;
use crate::{FrontEnd, Seat};

/// kafkajs's default `maxRetryTime`.
const SLEEP_MAX: Duration = Duration::from_secs(30);
/// Each sleep is at most 2.4 times the one before, and so 1.4 times their sum.
const SLEEP_PER_OUTAGE: f64 = 1.4;

pub struct Outages(Mutex<State>);

struct State {
    /// When a leader was last known. A member that has just started cannot tell.
    led_at: Option<Instant>,
    /// The one whose sends wake last.
    worst: Outage,
}

#[derive(Clone, Copy)]
struct Outage {
    end: Instant,
    length: Duration,
}

impl Outages {
    pub fn new(seat: Seat) -> Outages {
        let now = Instant::now();
        let (led_at, worst) = ((seat.members == 1).then_some(now), Outage { end: now, length: Duration::ZERO });
        Outages(State { led_at, worst }.into())
    }

    /// Never ends.
    pub async fn run(&self, front_end: &FrontEnd) {
        loop {
            self.worst(front_end);
            sleep(TICK).await;
        }
    }

    /// When all sends have woken, of a producer that got its id at that Unix second.
    pub fn awake_by(&self, front_end: &FrontEnd, born_unix_s: u64) -> Instant {
        let Outage { end, length } = self.worst(front_end);
        // A date in the future says nothing of its age.
        let age = (SystemTime::UNIX_EPOCH + Duration::from_secs(born_unix_s)).elapsed().unwrap_or(Duration::MAX);
        Outage { end, length: length.min(age.saturating_sub(end.elapsed())) }.awake_by()
    }

    fn worst(&self, front_end: &FrontEnd) -> Outage {
        let (leader, own) = (front_end.leading_seat(), front_end.host.seat().own);
        let (State { led_at, worst }, now) =
            (&mut *self.0.lock().expect("nothing panics under this lock"), Instant::now());
        if let Some(leader) = leader {
            // One that finds another leading has most likely been away alone.
            let unseen = if leader == own { SLEEP_MAX } else { Duration::ZERO };
            let latest = Outage { end: now, length: led_at.replace(now).map_or(unseen, |it| now.duration_since(it)) };
            *worst = std::cmp::max_by_key(*worst, latest, |it| it.awake_by());
        }
        *worst
    }
}

impl Outage {
    fn awake_by(self) -> Instant {
        self.end + self.length.mul_f64(SLEEP_PER_OUTAGE).min(SLEEP_MAX)
    }
}
