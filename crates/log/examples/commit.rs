//! Times commits on a real disk, into pre-written files and into growing ones, turn about.
//!
//!     cargo run --release -p scree-log --example commit -- SCRATCH_FOLDER

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, io, thread};

use bytes::Bytes;
use scree_log::{Appender, Folder, Log, Record, Span};

const RUN: Duration = Duration::from_secs(5);
const SEGMENT_BYTES: u64 = 64 << 20;

fn main() -> io::Result<()> {
    let folder = Path::new(&env::args().nth(1).expect("name a scratch folder")).join("scree-commit");
    for (commit_bytes, period) in [(20_000, Duration::from_micros(500)), (1 << 20, Duration::ZERO)] {
        for has_spares in [true, false].repeat(3) {
            let log = Log::open(Arc::new(Folder::lock(&folder)?), SEGMENT_BYTES, rand::random())?;
            let mut waits = measure(&log, has_spares, commit_bytes, period)?;
            fs::remove_dir_all(&folder)?;
            waits.sort_unstable();
            let [p50, p99, p999] = [500, 990, 999].map(|rank| waits[waits.len() * rank / 1000]);
            let mb_s = waits.len() * commit_bytes / RUN.as_micros() as usize;
            println!(
                "{commit_bytes} B, spares {has_spares}: {mb_s} MB/s, p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}"
            );
        }
    }
    Ok(())
}

fn measure(log: &Log, has_spares: bool, commit_bytes: usize, period: Duration) -> io::Result<Vec<Duration>> {
    let is_over = AtomicBool::new(false);
    let appender = if has_spares { Appender::urgent(log) } else { Appender::background(log) };
    while log.tend()? {}
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                if !log.tend().unwrap_or(false) {
                    thread::sleep(Duration::from_millis(20));
                }
            }
        });
        let waits = commit(appender, vec![7; commit_bytes].into(), period);
        is_over.store(true, Ordering::Relaxed);
        waits
    })
}

fn commit(mut appender: Appender, body: Bytes, period: Duration) -> io::Result<Vec<Duration>> {
    let (start, mut waits) = (Instant::now(), Vec::new());
    while start.elapsed() < RUN {
        thread::sleep((period * waits.len() as u32).saturating_sub(start.elapsed()));
        let (position, began) = (waits.len() as u64 + 1, Instant::now());
        appender.append(&[Record { span: Span::new(position, position), body: body.clone() }])?;
        waits.push(began.elapsed());
    }
    Ok(waits)
}
