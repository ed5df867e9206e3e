//! A value in shared memory that one process writes and another reads, without a lock.
//!
//! A lock would not do: the reader may be paused or killed at any instant.

use std::marker::PhantomData;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, fence};

use borsh::{BorshDeserialize, BorshSerialize};

/// A version, then room for the largest value on the board.
pub const CELL_WORDS: usize = 16;
const VALUE_BYTES_MAX: usize = (CELL_WORDS - 1) * 8;

/// A sequence lock. The version is odd during a write, and zero while the value is the default.
pub struct Cell<'a, T> {
    version: &'a AtomicU64,
    words: &'a [AtomicU64],
    value: PhantomData<T>,
}

impl<'a, T: BorshSerialize + BorshDeserialize + Default> Cell<'a, T> {
    pub fn new(words: &'a [AtomicU64]) -> Cell<'a, T> {
        Cell { version: &words[0], words: &words[1..CELL_WORDS], value: PhantomData }
    }

    /// The value, if it was written since the version `seen`, which is brought up to date.
    pub fn news(&self, seen: &mut u64) -> Option<T> {
        loop {
            let version = self.version.load(Acquire);
            if version == *seen {
                return None;
            }
            let mut bytes = [0; VALUE_BYTES_MAX];
            for (bytes, word) in bytes.chunks_exact_mut(8).zip(self.words) {
                bytes.copy_from_slice(&word.load(Relaxed).to_le_bytes());
            }
            fence(Acquire);
            if version.is_multiple_of(2) && self.version.load(Relaxed) == version {
                *seen = version;
                return Some(T::deserialize(&mut &bytes[..]).expect("the writer stored a value of this type"));
            }
            std::thread::yield_now();
        }
    }

    pub fn get(&self) -> T {
        self.news(&mut 0).unwrap_or_default()
    }

    /// For the one writer only.
    pub fn update(&self, change: impl FnOnce(&mut T)) {
        let (mut value, mut bytes) = (self.get(), [0; VALUE_BYTES_MAX]);
        change(&mut value);
        value.serialize(&mut &mut bytes[..]).expect("the value fits its cell");
        let version = self.version.load(Relaxed);
        self.version.store(version + 1, Relaxed);
        fence(Release);
        for (bytes, word) in bytes.as_chunks().0.iter().zip(self.words) {
            word.store(u64::from_le_bytes(*bytes), Relaxed);
        }
        self.version.store(version + 2, Release);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_never_sees_half_a_write() {
        const LAST: u64 = 200_000;
        let words = [const { AtomicU64::new(0) }; CELL_WORDS];
        let cell = Cell::<[u64; 15]>::new(&words);
        std::thread::scope(|scope| {
            scope.spawn(|| (1..=LAST).for_each(|round| cell.update(|value| *value = [round; 15])));
            let (mut seen, mut round) = (0, 0);
            while round < LAST {
                if let Some(value) = cell.news(&mut seen) {
                    assert!(value[0] > round && value == [value[0]; 15]);
                    round = value[0];
                }
            }
        });
    }
}
