//! Measures what parity costs on a real disk: the time to make it, and commits at the rated load with and without it.
//!
//!     cargo run --release -p scree-log --example parity -- SCRATCH_FOLDER

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, io, thread};

use bytes::Bytes;
use scree_log::{Appender, Folder, Log, ParityKeeper, Record, Span};

const RUN: Duration = Duration::from_secs(13);
const COMMIT_BYTES: usize = 41_000;
const COMMIT_PERIOD: Duration = Duration::from_millis(1);
const TEND_PERIOD: Duration = Duration::from_millis(100);

fn main() -> io::Result<()> {
    let folder = Path::new(&env::args().nth(1).expect("name a scratch folder")).join("scree-parity");
    for has_parity in [false, true].repeat(3) {
        let log = Log::open(Arc::new(Folder::lock(&folder)?), 64 << 20, rand::random())?;
        let is_over = AtomicBool::new(false);
        let (mut waits, cpu) = thread::scope(|scope| {
            let tending = scope.spawn(|| tend(&log, has_parity, &is_over));
            let waits = commit(&log);
            is_over.store(true, Ordering::Relaxed);
            io::Result::Ok((waits?, tending.join().expect("it does not panic")?))
        })?;
        waits.sort_unstable();
        let [p50, p99, p999] = [500, 990, 999].map(|rank| waits[waits.len() * rank / 1000]);
        print!("parity {has_parity}: p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}, upkeep {cpu:.0?} of CPU");
        let covered = (log.bytes() - log.bytes_without_parity()) as f64;
        println!(" for {:.2} GB, {:.2}% more room", covered / 1e9, 100.0 * parity_bytes(&folder)? / covered.max(1.0));
        fs::remove_dir_all(&folder)?;
    }
    Ok(())
}

fn commit(log: &Log) -> io::Result<Vec<Duration>> {
    let body = Bytes::from_iter((0..COMMIT_BYTES).map(|_| rand::random::<u8>()));
    let (mut appender, start, mut waits) = (Appender::background(log), Instant::now(), Vec::new());
    while start.elapsed() < RUN {
        thread::sleep((COMMIT_PERIOD * waits.len() as u32).saturating_sub(start.elapsed()));
        let (position, began) = (waits.len() as u64 + 1, Instant::now());
        appender.append(&[Record { span: Span::new(position, position), body: body.clone() }])?;
        waits.push(began.elapsed());
    }
    Ok(waits)
}

/// Gives the CPU time that it has taken.
fn tend(log: &Log, has_parity: bool, is_over: &AtomicBool) -> io::Result<Duration> {
    let (mut keeper, mut tended_bytes) = (ParityKeeper::new(log, true, None), 0);
    while !is_over.load(Ordering::Relaxed) {
        thread::sleep(TEND_PERIOD);
        log.tend()?;
        let bytes = log.bytes();
        if has_parity {
            keeper.step(bytes - std::mem::replace(&mut tended_bytes, bytes));
        }
    }
    let times = fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(Duration::from_nanos(times.split(' ').next().and_then(|it| it.parse().ok()).unwrap_or(0)))
}

fn parity_bytes(folder: &Path) -> io::Result<f64> {
    let files = fs::read_dir(folder)?.flatten().filter(|it| it.path().extension().is_some_and(|it| it == "parity"));
    files.map(|file| Ok(file.metadata()?.len() as f64)).sum()
}
