//! What is to happen, in order of virtual time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

/// Ties are broken by the order of `T`, so a run never depends on anything but its seed.
pub struct Agenda<T>(BinaryHeap<Reverse<(Duration, T)>>);

/// A timer whose owner keeps moving it. Only a move to an earlier time costs an entry in the agenda.
#[derive(Clone, Copy, Debug, Default)]
pub struct Alarm(Option<Duration>);

impl<T: Ord> Agenda<T> {
    pub fn new() -> Agenda<T> {
        Agenda(BinaryHeap::new())
    }

    pub fn add(&mut self, at: Duration, entry: T) {
        self.0.push(Reverse((at, entry)));
    }

    pub fn next_at(&self) -> Option<Duration> {
        self.0.peek().map(|Reverse((at, _))| *at)
    }

    pub fn pop(&mut self) -> Option<T> {
        self.0.pop().map(|Reverse((_, entry))| entry)
    }
}

impl Alarm {
    pub fn set<T: Ord>(&mut self, agenda: &mut Agenda<T>, at: Duration, entry: T) {
        if self.bring_forward(at) {
            agenda.add(at, entry);
        }
    }

    /// Returns whether it has moved, and so needs a new entry.
    pub fn bring_forward(&mut self, at: Duration) -> bool {
        let is_earlier = self.0.is_none_or(|set| at < set);
        if is_earlier {
            self.0 = Some(at);
        }
        is_earlier
    }

    /// False for an entry that an earlier one has overtaken.
    pub fn rings(&mut self, now: Duration) -> bool {
        self.0.take_if(|at| *at <= now).is_some()
    }
}
