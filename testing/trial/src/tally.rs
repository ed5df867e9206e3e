//! How often each thing happened, to show that the rare ones did.

use std::collections::BTreeMap;
use std::fmt;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally(BTreeMap<&'static str, u64>);

impl Tally {
    /// Plays four shares of the seeds side by side.
    pub fn of_seeds(seeds: u64, play: fn(u64) -> Tally) -> Tally {
        let share = |first| std::thread::spawn(move || Vec::from_iter((first..seeds).step_by(4).map(play)));
        let mut total = Tally::default();
        for thread in [0, 1, 2, 3].map(share) {
            thread.join().expect("a seed has failed").iter().for_each(|tally| total.merge(tally));
        }
        total
    }

    pub fn note(&mut self, event: &'static str) {
        self.add(event, 1);
    }

    pub fn add(&mut self, event: &'static str, count: u64) {
        *self.0.entry(event).or_default() += count;
    }

    pub fn merge(&mut self, other: &Tally) {
        other.0.iter().for_each(|(event, &count)| self.add(event, count));
    }

    pub fn get(&self, event: &str) -> u64 {
        self.0.get(event).copied().unwrap_or(0)
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|(event, count)| writeln!(f, "{count:>12}  {event}"))
    }
}
