//! Random numbers with eight bytes of state, since a dense mesh has 359,400 directions of links.

use rand::{Rng, RngCore, SeedableRng};
use rand_xoshiro::SplitMix64;

#[derive(Clone, Debug)]
pub struct Dice(SplitMix64);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(SplitMix64::seed_from_u64(seed))
    }

    /// Dice that are unrelated to those for any other `label`.
    pub fn fork(mut self, label: u64) -> Dice {
        let mut mixer = Dice::new(self.0.next_u64() ^ label);
        Dice::new(mixer.0.next_u64())
    }

    /// Uniform in `[0, 1)`.
    pub fn share(&mut self) -> f64 {
        self.0.random()
    }

    pub fn between(&mut self, [low, high]: [f64; 2]) -> f64 {
        low + (high - low) * self.share()
    }
}
