//! Open-loop load for a mesh that is already running, wherever it is: `load SENDER_API RATE WARM_UP_S SECONDS`.
//!
//! A wait runs from when a message was due until it is saved, and includes up to a millisecond of this program's timer.

use std::error::Error;
use std::time::Duration;

use bytes::Bytes;
use scree_api::{Producer, Progress};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout_at};

static PAYLOAD: [u8; 1000] = [0; 1000];
/// What is still unsaved this long after the load has ended counts as an endless wait.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
struct Schedule {
    start: Instant,
    rate: u32,
    /// Messages that are sent and not measured.
    warm_up: u32,
    total: u32,
}

impl Schedule {
    fn due(self, index: u32) -> Instant {
        self.start + Duration::from_secs(index.into()) / self.rate
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [address, rate, warm_up, seconds] = &arguments[..] else {
        return Err("usage: load SENDER_API RATE WARM_UP_S SECONDS".into());
    };
    let (rate, warm_up, seconds): (u32, u32, u32) = (rate.parse()?, warm_up.parse()?, seconds.parse()?);
    let channel = scree_api::connect(address).await?;
    let producer = Producer::start(channel, scree_api::dated_name("load"));
    let schedule = Schedule { start: Instant::now(), rate, warm_up: rate * warm_up, total: rate * (warm_up + seconds) };
    let progress = producer.progress();
    tokio::spawn(offer(producer, schedule));
    report(schedule, &times_saved(progress, schedule).await);
    Ok(())
}

async fn offer(producer: Producer, schedule: Schedule) {
    for due in (0..schedule.total).map(|index| schedule.due(index)) {
        if Instant::now() < due {
            sleep_until(due).await;
        }
        if producer.send(Bytes::from_static(&PAYLOAD)).await.is_err() {
            break;
        }
    }
    if let Err(error) = producer.finish().await {
        eprintln!("{error}");
    }
}

async fn times_saved(mut progress: watch::Receiver<Progress>, schedule: Schedule) -> Vec<Instant> {
    let mut times = Vec::with_capacity(schedule.total as usize);
    while let Ok(Ok(())) = timeout_at(schedule.due(schedule.total) + PATIENCE, progress.changed()).await {
        times.resize(progress.borrow().saved_through as usize, Instant::now());
    }
    times
}

fn report(schedule: Schedule, times_saved: &[Instant]) {
    let measured = schedule.warm_up..schedule.total;
    let span = schedule.due(measured.start)..schedule.due(measured.end);
    let saved = times_saved.iter().filter(|time| span.contains(time)).count();
    let wait = |index| times_saved.get(index as usize).map(|&time| time - schedule.due(index));
    let mut waits_ms: Vec<f64> =
        measured.map(|index| wait(index).map_or(f64::INFINITY, |wait| wait.as_secs_f64() * 1e3)).collect();
    waits_ms.sort_by(f64::total_cmp);
    let [p50, p99, p999] = [500, 990, 999].map(|thousandths| waits_ms[waits_ms.len() * thousandths / 1000]);
    let rate = saved as f64 / (span.end - span.start).as_secs_f64();
    println!("saved_per_s {rate:.0} p50_ms {p50:.1} p99_ms {p99:.1} p999_ms {p999:.1}");
}
