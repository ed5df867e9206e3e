//! A clock that stands still while this process is held up. No renewal can be heard then, so no lease may run out.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::task::JoinSet;
use tokio::time::sleep;

const TICK: Duration = Duration::from_millis(100);
/// A holder renews often enough to outlast a shorter one.
const STALL_MIN: Duration = Duration::from_millis(400);

/// It is the ordinary clock until it is started.
#[derive(Default)]
pub struct Uptime(Option<(Arc<Mutex<Stalls>>, JoinSet<()>)>);

struct Stalls {
    awake_at: Instant,
    total: Duration,
}

impl Uptime {
    pub fn start(&mut self) {
        self.0.get_or_insert_with(|| {
            let stalls = Arc::new(Mutex::new(Stalls { awake_at: Instant::now(), total: Duration::ZERO }));
            (stalls.clone(), JoinSet::from_iter([tick(stalls)]))
        });
    }

    pub fn at(&self, now: Instant) -> Instant {
        self.0.as_ref().map_or(now, |(stalls, _)| note_awake(stalls, now))
    }
}

async fn tick(stalls: Arc<Mutex<Stalls>>) {
    loop {
        sleep(TICK).await;
        note_awake(&stalls, Instant::now());
    }
}

fn note_awake(stalls: &Mutex<Stalls>, now: Instant) -> Instant {
    let Stalls { awake_at, total } = &mut *stalls.lock().expect("nothing panics under this lock");
    let gap = now.saturating_duration_since(*awake_at);
    if gap > STALL_MIN {
        *total += gap;
    }
    *awake_at += gap;
    *awake_at - *total
}
