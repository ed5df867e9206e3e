//! For a limit that the router meets on most seeds but not on all. Any change to the mesh draws each run anew, so a
//! test that demands it of a few seeds passes or fails by luck. Such a test counts the misses instead.
//!
//! `journal/changed-tests/counted-misses.md` says how the counts were set.

use std::fmt::Debug;

use rayon::prelude::*;

/// What came of a run on each of the first seeds.
pub struct Draws<T>(Vec<(u64, T)>);

impl<T: Debug + Send> Draws<T> {
    pub fn play(seeds: u64, run: impl Fn(u64) -> T + Sync) -> Draws<T> {
        Draws((1..=seeds).into_par_iter().map(|seed| (seed, run(seed))).collect())
    }

    #[track_caller]
    pub fn assert_all(&self, holds: impl Fn(&T) -> bool) {
        self.assert_all_but(0, holds);
    }

    #[track_caller]
    pub fn assert_all_but(&self, misses_max: usize, holds: impl Fn(&T) -> bool) {
        let misses = Vec::from_iter(self.0.iter().filter(|(_, outcome)| !holds(outcome)));
        let verdict = format!("{} of {} seeds miss, and {misses_max} may: {misses:?}", misses.len(), self.0.len());
        assert!(misses.len() <= misses_max, "{verdict}");
        println!("{verdict}");
    }
}
