//! Experiment only: each thread's CPU time by section, and counts of what it did, written to `$PROBE_DIR` each second.
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::Write;
#[derive(Default)]
struct State { sums: BTreeMap<&'static str, u64>, current: &'static str, since: u64, dumped: u64 }
thread_local! { static STATE: RefCell<State> = RefCell::default(); }
fn read(id: rustix::time::ClockId) -> u64 { let t = rustix::time::clock_gettime(id); t.tv_sec as u64 * 1_000_000_000 + t.tv_nsec as u64 }
fn switch(to: &'static str) -> &'static str {
    STATE.with_borrow_mut(|s| {
        let now = read(rustix::time::ClockId::ThreadCPUTime);
        *s.sums.entry(s.current).or_default() += now - s.since;
        *s.sums.entry("n_switch").or_default() += 1;
        s.since = now;
        std::mem::replace(&mut s.current, to)
    })
}
pub fn time<T>(section: &'static str, work: impl FnOnce() -> T) -> T { let outer = switch(section); let it = work(); switch(outer); it }
pub fn count(what: &'static str, n: usize) { STATE.with_borrow_mut(|s| *s.sums.entry(what).or_default() += n as u64) }
pub fn dump() {
    let second = read(rustix::time::ClockId::Monotonic) / 1_000_000_000;
    if STATE.with_borrow_mut(|s| std::mem::replace(&mut s.dumped, second)) == second { return; }
    let Ok(dir) = std::env::var("PROBE_DIR") else { return };
    time("t_dump", || {
        let name = format!("{dir}/{}-{}", std::env::args().last().unwrap(), std::thread::current().name().unwrap_or(""));
        let line = STATE.with_borrow(|s| format!("{second} {:?}\n", s.sums));
        std::fs::File::options().create(true).append(true).open(name).unwrap().write_all(line.as_bytes()).unwrap();
    });
}
