//! Switches for experiments.
#[macro_export]
macro_rules! xc {
    ($name:literal, $default:expr) => {{
        static V: std::sync::LazyLock<f64> =
            std::sync::LazyLock::new(|| std::env::var($name).ok().and_then(|it| it.parse().ok()).unwrap_or($default));
        *V
    }};
}
pub static N: [std::sync::atomic::AtomicU64; 8] = [const { std::sync::atomic::AtomicU64::new(0) }; 8];
pub fn count(i: usize) {
    N[i].fetch_add(1, std::sync::atomic::Ordering::Relaxed);
}
pub fn log(line: impl FnOnce() -> String) {
    use std::io::Write;
    if let Ok(path) = std::env::var("X_LOG") {
        let n: Vec<_> = N.iter().map(|it| it.swap(0, std::sync::atomic::Ordering::Relaxed)).collect();
        let stat = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
        let stat: Vec<_> = stat.split(' ').take(2).map(|it| it.parse::<u64>().unwrap() / 1000000).collect();
        let line = format!("{} {n:?} {stat:?}\n", line());
        std::fs::File::options().append(true).create(true).open(path).unwrap().write_all(line.as_bytes()).unwrap();
    }
}
