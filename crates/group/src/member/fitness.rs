//! When a leader makes way for a member that may do better. Its peers still hear it, so no election would.
//!
//! This only ever begins a handover. So it bears on no rule of safety, and a leader without an heir stays.

use rand::Rng;

use super::Member;
use crate::limits::{
    PATIENCE_DISK, PATIENCE_MEMORY, PATIENCE_OVERTAKEN, PATIENCE_SHORTFALL, PATIENCE_SILENCE, PATIENCE_TRICKLE,
    Patience,
};
use crate::roster::Seat;
use crate::wire::Fitness;

/// How a leader fails its end, with a disk that may be sound.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stranding {
    Silence,
    Trickle,
    /// It cannot serve all of the site's other streams.
    Shortfall,
}

#[derive(Default)]
pub struct Yielding {
    /// As the application has found it.
    fitness: Fitness,
    stranding: Option<(Stranding, Vec<Seat>)>,
    /// For the disk, and for each kind of stranding.
    timers: [Timer; 4],
    /// How often it has lately made way for being overtaken, and when last.
    overtaken: (u32, u64),
}

/// Runs up while a cause lasts, and down while it does not, so that a fault that flickers is found too.
#[derive(Default)]
struct Timer {
    ticks: u64,
    /// What earlier handovers have added to the patience, and when the last began.
    backoff: u64,
    expired_at: u64,
}

impl Member {
    /// What the application finds of the disk, beyond this member's own writes. It holds until the next call.
    pub fn set_fitness(&mut self, fitness: Fitness) {
        self.yielding.fitness = fitness;
    }

    /// Says that this leader fails its end, and which members have what it lacks. It holds until the
    /// next call, or the end of the term.
    pub fn set_stranding(&mut self, stranding: Option<(Stranding, Vec<Seat>)>) {
        self.yielding.stranding = stranding;
    }

    pub fn fitness(&self) -> Fitness {
        let writes = &self.replica.writes;
        if writes.is_stalled() || writes.failure().is_some() { Fitness::Unwritable } else { self.yielding.fitness }
    }

    /// It takes no entries. They stay in memory until they are synced, and until the log is compacted.
    pub(super) fn is_full(&self) -> bool {
        let cannot_compact = self.fitness() <= Fitness::Hung;
        self.replica.writes.is_full() || cannot_compact && self.log_bytes() >= self.config.log_bytes_max
    }

    pub(super) fn yield_if_overtaken(&mut self, ticks: u64) {
        let (Patience { min, max }, (count, last)) = (PATIENCE_OVERTAKEN, self.yielding.overtaken);
        let patience = |count: u32| max.min(min << count.min(u8::BITS));
        let count = if self.tick - last > PATIENCE_MEMORY * patience(count) { 0 } else { count };
        if ticks >= patience(count) && self.hand_over(None).is_ok() {
            self.yielding.overtaken = (count.saturating_add(1), self.tick);
        }
    }

    pub(super) fn yield_if_due(&mut self) {
        let (own, stranding) = (self.fitness(), self.yielding.stranding.clone());
        let causes = [
            (None, PATIENCE_DISK),
            (Some(Stranding::Silence), PATIENCE_SILENCE),
            (Some(Stranding::Trickle), PATIENCE_TRICKLE),
            (Some(Stranding::Shortfall), PATIENCE_SHORTFALL),
        ];
        for (index, (cause, patience)) in causes.into_iter().enumerate() {
            let may_do_better = |&seat: &Seat| {
                let fitness = self.peers[seat].fitness();
                let has_way = stranding.as_ref().is_some_and(|(it, seats)| Some(*it) == cause && seats.contains(&seat));
                let is_better = match cause {
                    None => fitness > own,
                    Some(Stranding::Shortfall) => has_way && fitness >= own,
                    Some(_) => has_way && fitness > Fitness::Hung,
                };
                is_better && self.peers[seat].is_sound(self.tick)
            };
            let heirs: Vec<Seat> = self.others().filter(may_do_better).collect();
            let (timer, rng) = (&mut self.yielding.timers[index], &mut self.replica.rng);
            if timer.tick(self.tick, !heirs.is_empty(), patience, rng) {
                // By chance, or the lead might go back and forth between two members that both fail.
                let heir = heirs[rng.random_range(0..heirs.len())];
                self.hand_over(Some(heir)).ok();
            }
        }
    }
}

impl Yielding {
    pub fn note_new_role(&mut self) {
        self.stranding = None;
        self.timers.iter_mut().for_each(|timer| timer.ticks = 0);
    }
}

impl Timer {
    /// Says whether the patience is spent. It then about doubles, since a new leader may only need more time. Chance
    /// keeps the leaders of the two ends from changing in step.
    fn tick(&mut self, now: u64, has_cause: bool, Patience { min, max }: Patience, rng: &mut impl Rng) -> bool {
        if now - self.expired_at > PATIENCE_MEMORY * (min + self.backoff) {
            self.backoff = 0;
        }
        self.ticks = if has_cause { self.ticks + 1 } else { self.ticks.saturating_sub(1) };
        let patience = min + self.backoff;
        let is_spent = has_cause && self.ticks >= patience;
        if is_spent {
            let doubled = (2 * patience).min(max);
            *self = Timer { ticks: 0, backoff: rng.random_range(doubled * 3 / 4..=doubled) - min, expired_at: now };
        }
        is_spent
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;

    fn expiries(has_cause: impl Fn(u64) -> bool) -> Vec<u64> {
        let (mut timer, mut rng) = (Timer::default(), ChaCha20Rng::seed_from_u64(0));
        (1..100_000).filter(|&at| timer.tick(at, has_cause(at), Patience { min: 100, max: 800 }, &mut rng)).collect()
    }

    #[test]
    fn brief_faults_cost_no_handover_and_one_that_flickers_does() {
        assert_eq!(expiries(|at| at % 200 < 99), [0; 0]);
        assert!(expiries(|at| at % 10 != 0)[0] < 130);
    }

    #[test]
    fn repeated_handovers_get_rarer_up_to_a_bound_and_are_forgotten() {
        let all = expiries(|at| at < 10_000 || (90_001..90_120).contains(&at));
        let gaps: Vec<u64> = all.windows(2).map(|pair| pair[1] - pair[0]).collect();
        assert!(all[0] == 100 && (150..=200).contains(&gaps[0]), "{all:?}");
        assert!(gaps[5..gaps.len() - 1].iter().all(|gap| (600..=800).contains(gap)), "{all:?}");
        assert_eq!(all.last(), Some(&90_100));
    }
}
