//! Temporary: a log of each packet's way, and knobs.
#![allow(clippy::all, clippy::pedantic, missing_docs)]
use std::io::Write;
use std::sync::{LazyLock, Mutex};

static LOG: LazyLock<Option<Mutex<std::io::BufWriter<std::fs::File>>>> = LazyLock::new(|| {
    let name = format!("{}.{}", std::env::var("X_LOG").ok()?, std::process::id());
    Some(Mutex::new(std::io::BufWriter::new(std::fs::File::create(name).unwrap())))
});

pub fn log(now: scree_base::Instant, line: impl FnOnce() -> String) {
    if let Some(log) = &*LOG {
        let real = std::time::UNIX_EPOCH.elapsed().unwrap();
        let at = if crate::k!(REAL, 0.0) > 0.0 { real } else { now.since_start() };
        writeln!(log.lock().unwrap(), "{:.3} {}", at.as_secs_f64() * 1e3, line()).unwrap();
    }
}

#[macro_export]
macro_rules! k {
    ($name:ident, $default:expr) => {{
        static VALUE: std::sync::LazyLock<Option<f64>> = std::sync::LazyLock::new(|| {
            std::env::var(concat!("X_", stringify!($name))).ok().map(|it| it.parse().unwrap())
        });
        VALUE.unwrap_or($default)
    }};
}

static LATER: Mutex<Vec<String>> = Mutex::new(Vec::new());

pub fn later(line: impl FnOnce() -> String) {
    if LOG.is_some() {
        LATER.lock().unwrap().push(line());
    }
}

pub fn flush(now: scree_base::Instant) {
    if LOG.is_some() {
        std::mem::take(&mut *LATER.lock().unwrap()).into_iter().for_each(|line| log(now, || line));
    }
}
