//! Standard error, which may be full or hung, and which quotes strangers.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{env, mem, panic, thread};

use tracing::Level;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

/// A few hundred lines. Those that find no room are skipped, and counted.
const WAITING_BYTES_MAX: usize = 64 << 10;
/// How long a node that has failed waits for its log, before it ends all the same.
const LAST_WORDS_WAIT_MAX: Duration = Duration::from_secs(2);

static QUEUE: Mutex<Option<Queue>> = Mutex::new(None);
static CHANGED: Condvar = Condvar::new();

#[derive(Default)]
struct Queue {
    waiting: Vec<u8>,
    skipped_lines: u64,
    is_writing: bool,
}

/// At the level in `SCREE_LOG`, or else `info`; as one JSON object a line if `SCREE_LOG_FORMAT` is `json`. Does nothing
/// if the process already has a logger.
pub fn log_to_stderr() {
    let [named_level, format] = ["SCREE_LOG", "SCREE_LOG_FORMAT"]
        .map(|name| env::var_os(name).unwrap_or_default().to_string_lossy().trim().to_lowercase());
    let known_level = match &*named_level {
        "" => Some(LevelFilter::INFO),
        "warning" => Some(LevelFilter::WARN),
        name => name.parse().ok(),
    };
    let level = known_level.unwrap_or(LevelFilter::INFO);
    // Libraries warn of each bad packet, so a peer would decide how much they say.
    let of_libraries = if level >= Level::DEBUG { level } else { LevelFilter::OFF };
    let filter = Targets::new().with_target("scree", level).with_default(of_libraries);
    let logger = tracing_subscriber::fmt().with_max_level(level).with_target(false).with_writer(|| Line);
    // JSON gains fields that a collector can parse. It is off because a person usually reads the log; turn it on for a
    // collector. Nothing was measured, and it has no journal entry.
    match &*format {
        "json" => logger.json().flatten_event(true).finish().with(filter).try_init().ok(),
        _ => logger.finish().with(filter).try_init().ok(),
    };
    // Neither is worth keeping a node from starting.
    if known_level.is_none() {
        tracing::warn!("SCREE_LOG={named_level:?} is ignored: expected off, error, warn, info, debug or trace");
    }
    if !["", "text", "json"].contains(&&*format) {
        tracing::warn!("SCREE_LOG_FORMAT={format:?} is ignored: expected text or json");
    }
}

/// Says why the process is about to end. A node does not wait long for that, since only its end gets it restarted.
pub fn last_words(words: &str) {
    write_or_queue(format!("{words}\n").as_bytes(), 2 * WAITING_BYTES_MAX);
    flush();
}

/// These are never skipped, so a caller with many must heed [`is_log_behind`]. A failure to write them is ignored.
pub fn say(words: &str) {
    write_or_queue(format!("{words}\n").as_bytes(), usize::MAX);
}

pub fn is_log_behind() -> bool {
    is_busy(&mut lock())
}

/// However long standard error takes.
pub fn await_log() {
    drop(CHANGED.wait_while(lock(), is_busy));
}

/// For a process that is about to end, and must do so even if standard error hangs.
pub fn flush() {
    drop(CHANGED.wait_timeout_while(lock(), LAST_WORDS_WAIT_MAX, is_busy));
}

fn is_busy(queue: &mut Option<Queue>) -> bool {
    queue.as_ref().is_some_and(|it| it.is_writing || !it.waiting.is_empty())
}

/// Spells out whatever would end a line, steer a terminal or turn the text round, in the way of JSON.
pub fn printable(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}') {
            shown += &format!("\\u{:04x}", u32::from(character));
        } else {
            shown.push(character);
        }
    }
    shown
}

/// From now on only a thread of its own waits for standard error.
pub fn write_in_background() -> io::Result<()> {
    thread::Builder::new().name("log".into()).spawn(drain)?;
    *lock() = Some(Queue::default());
    panic::set_hook(Box::new(|panic| {
        let trace = Some(Backtrace::capture()).filter(|trace| trace.status() == BacktraceStatus::Captured);
        let trace = trace.map_or(String::new(), |trace| format!("\n{trace}"));
        last_words(&format!("thread '{}' {panic}{trace}", thread::current().name().unwrap_or_default()));
    }));
    Ok(())
}

/// The logger hands over each event in one write.
struct Line;

impl Write for Line {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let line = super::advice::for_this_thread(printable(&String::from_utf8_lossy(event.trim_ascii_end()))) + "\n";
        write_or_queue(line.as_bytes(), WAITING_BYTES_MAX);
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_or_queue(line: &[u8], waiting_bytes_max: usize) {
    match &mut *lock() {
        None => drop(io::stderr().write_all(line)),
        Some(queue) if queue.waiting.len() + line.len() > waiting_bytes_max => queue.skipped_lines += 1,
        Some(queue) => queue.waiting.extend(line),
    }
    CHANGED.notify_all();
}

fn drain() {
    loop {
        let (lines, skipped_lines) = next_lines();
        // One at a time, so that they stay whole in a pipe that several nodes share.
        lines.split_inclusive(|&byte| byte == b'\n').for_each(|line| drop(io::stderr().write_all(line)));
        if skipped_lines > 0 {
            tracing::warn!(lines = skipped_lines, "the log had no room, and skipped some");
        }
    }
}

fn next_lines() -> (Vec<u8>, u64) {
    let mut guard = lock();
    loop {
        if let Some(queue) = &mut *guard {
            queue.is_writing = !queue.waiting.is_empty();
            if queue.is_writing {
                return (mem::take(&mut queue.waiting), mem::take(&mut queue.skipped_lines));
            }
        }
        CHANGED.notify_all();
        guard = CHANGED.wait(guard).unwrap_or_else(PoisonError::into_inner);
    }
}

fn lock() -> MutexGuard<'static, Option<Queue>> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}
