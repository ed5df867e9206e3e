//! How long the sender has lately been without a leader, and so how long kafkajs's failed sends may still sleep.
//!
//! It doubles a send's sleep with each failure, and a send that is begun later does not wait for it.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use scree_log::{Disk, Register};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::FrontEnd;
use crate::replica::TICK;

/// When this member last led. It is a format: see `crates/stream/FORMATS.md`.
const FILE: &str = "kafka-led";
const STORE_GAP: Duration = Duration::from_secs(1);
/// kafkajs's default `maxRetryTime`.
const SLEEP_MAX: Duration = Duration::from_secs(30);
/// Each sleep is at most 2.4 times the one before, and so 1.4 times their sum.
const SLEEP_PER_OUTAGE: f64 = 1.4;

pub struct Outages {
    state: Mutex<State>,
    /// Nothing is stored until such a producer has come.
    is_needed: AtomicBool,
    disk: Arc<dyn Disk>,
}

struct State {
    /// When a leader was last known, and else when this process started.
    led_at: Instant,
    /// How long before that start this member last led. It counts for the first outage only.
    downtime: Duration,
    /// The one whose sends wake last.
    worst: Outage,
}

/// When all of a producer's failed sends have woken.
#[derive(Clone, Copy)]
pub struct Wakings {
    /// After the outages of this end.
    pub seen: Instant,
    /// After any that it can have had on the way here.
    pub unseen: Instant,
}

#[derive(Clone, Copy)]
struct Outage {
    end: Instant,
    length: Duration,
}

impl Outages {
    /// Without a sound file, the downtime may have been of any length.
    pub fn open(disk: Arc<dyn Disk>) -> Outages {
        let stored = Register::open(disk.clone(), FILE).ok().and_then(|(_, stored)| stored);
        let downtime = stored.and_then(|bytes| borsh::from_slice(&bytes).ok()).map_or(SLEEP_MAX, age_of);
        let now = Instant::now();
        let state = State { led_at: now, downtime, worst: Outage { end: now, length: Duration::ZERO } };
        Outages { state: state.into(), is_needed: false.into(), disk }
    }

    /// Never ends. A time that cannot be stored only makes the next outage seem longer.
    pub async fn run(&self, front_end: &FrontEnd) {
        let watch = async {
            loop {
                self.worst(front_end);
                sleep(TICK).await;
            }
        };
        let store = async {
            let mut register = None;
            loop {
                if self.is_needed.load(Ordering::Relaxed) && front_end.host.seat().leads() {
                    let disk = self.disk.clone();
                    register = spawn_blocking(move || store_time(register, disk).ok()).await.ok().flatten();
                }
                sleep(STORE_GAP).await;
            }
        };
        tokio::join!(watch, store);
    }

    /// Of a producer that got its id at that Unix second.
    pub fn wakings(&self, front_end: &FrontEnd, born_unix_s: u64) -> Wakings {
        self.is_needed.store(true, Ordering::Relaxed);
        let (Outage { end, length }, age) = (self.worst(front_end), age_of(born_unix_s * 1000));
        let seen = Outage { end, length: length.min(age.saturating_sub(end.elapsed())) }.awake_by();
        Wakings { seen, unseen: Outage { end: Instant::now(), length: age }.awake_by() }
    }

    fn worst(&self, front_end: &FrontEnd) -> Outage {
        let (leader, own) = (front_end.leading_seat(), front_end.host.seat().own);
        let State { led_at, downtime, worst } = &mut *self.state.lock().expect("nothing panics under this lock");
        if let Some(leader) = leader {
            let (now, downtime) = (Instant::now(), std::mem::take(downtime));
            // One that finds another leading has most likely been away alone.
            let length = now - std::mem::replace(led_at, now) + if leader == own { downtime } else { Duration::ZERO };
            *worst = std::cmp::max_by_key(*worst, Outage { end: now, length }, |it| it.awake_by());
        }
        *worst
    }
}

impl Outage {
    fn awake_by(self) -> Instant {
        self.end + self.length.mul_f64(SLEEP_PER_OUTAGE).min(SLEEP_MAX)
    }
}

fn store_time(register: Option<Register>, disk: Arc<dyn Disk>) -> io::Result<Register> {
    let open_anew = || Register::discard(&*disk, FILE).and_then(|()| Ok(Register::open(disk.clone(), FILE)?.0));
    let mut register = register.map_or_else(open_anew, Ok)?;
    register.store(&(unix_time().as_millis() as u64).to_le_bytes()).map(|()| register)
}

/// A time in the future may be of any age.
fn age_of(unix_ms: u64) -> Duration {
    unix_time().checked_sub(Duration::from_millis(unix_ms)).unwrap_or(Duration::from_secs(u32::MAX.into()))
}

fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
