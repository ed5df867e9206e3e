//! Steal time: a rented machine shares its host, which now and then gives its cores to somebody else.

use std::io;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::thread::{CpuSet, sched_setaffinity};

use super::settings::{list, set};
use crate::clock;

const STALL_MEAN: Duration = Duration::from_millis(5);
/// How long a machine keeps its luck.
const SPELL: Duration = Duration::from_secs(10);
/// The most that real machines showed. It also leaves other programs more than half of each core.
const RATIO_MAX: f64 = 0.8;

/// Stalls all of a machine's cores together, or its threads would just move to another. `ratio_mean` is the stalled
/// time for each second of running.
pub fn start(cores: &CpuSet, ratio_mean: f64) -> io::Result<()> {
    let (seed, began) = (rand::random(), clock::now());
    list(cores).into_iter().try_for_each(|core| {
        super::spawn(format!("steal {core}"), move || {
            sched_setaffinity(None, &set(&[core]))?;
            preempt_others()?;
            for (start, end) in stalls(StdRng::seed_from_u64(seed), ratio_mean) {
                std::thread::sleep((began + start).saturating_sub(clock::now()));
                while clock::now() < began + end {}
            }
            Ok(())
        })
    })
}

/// The start and the end of each, for ever.
fn stalls(mut rng: StdRng, ratio_mean: f64) -> impl Iterator<Item = (Duration, Duration)> {
    let mut exponential = move || -(1.0 - rng.random::<f64>()).ln();
    let (mut now, mut spell_ends, mut ratio) = (Duration::ZERO, Duration::ZERO, 0.0);
    std::iter::repeat_with(move || {
        if spell_ends <= now {
            (ratio, spell_ends) = ((ratio_mean * exponential()).clamp(f64::EPSILON, RATIO_MAX), now + SPELL);
        }
        let start = now + STALL_MEAN.mul_f64(exponential() / ratio).min(SPELL);
        now = start + STALL_MEAN.mul_f64(exponential());
        (start, now)
    })
}

/// Lets the calling thread go before all ordinary ones.
#[expect(unsafe_code, reason = "neither rustix nor nix sets a scheduling policy")]
fn preempt_others() -> io::Result<()> {
    // SAFETY: the call only reads its parameter, which outlives it.
    let outcome = unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &libc::sched_param { sched_priority: 1 }) };
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalls_take_about_their_share() {
        let hour = Duration::from_secs(3600);
        let stalls = stalls(StdRng::seed_from_u64(1), 0.1).take_while(|&(start, _)| start < hour);
        let stalled: Duration = stalls.map(|(start, end)| end - start).sum();
        assert!((0.07..0.12).contains(&stalled.div_duration_f64(hour - stalled)), "{stalled:?}");
    }
}
