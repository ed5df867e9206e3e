//! How far the searches by time have come. One can take longer than its client waits, and is then asked again.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use scree_log::{Span, Spans};
use scree_stream::{Message, Seen};
use tokio::sync::OwnedMutexGuard;

/// As many as there can be readers. The one that was asked longest ago makes way.
const SEARCHES_MAX: usize = 256;

/// A time, and whether its reader may be behind.
type Key = (u64, bool);

#[derive(Default)]
pub struct TimeSearches(Mutex<VecDeque<(Key, Arc<tokio::sync::Mutex<Passed>>)>>);

/// Messages that were read, and are of an earlier time.
#[derive(Default)]
pub struct Passed {
    pub positions: Spans,
    /// They count only while the log has this one, whose digest covers them all.
    pub last: Option<Seen>,
}

impl TimeSearches {
    /// Waits for any other call that searches for the same, since what that reads serves both.
    pub async fn resume(&self, unix_us: u64, allow_behind: bool) -> OwnedMutexGuard<Passed> {
        self.entry((unix_us, allow_behind)).lock_owned().await
    }

    fn entry(&self, key: Key) -> Arc<tokio::sync::Mutex<Passed>> {
        let mut searches = self.0.lock().expect("nothing panics under this lock");
        let known = searches.iter().position(|(of, _)| *of == key).and_then(|index| searches.remove(index));
        let (_, passed) = known.unwrap_or_default();
        searches.push_front((key, passed.clone()));
        searches.truncate(SEARCHES_MAX);
        passed
    }
}

impl Passed {
    /// They are consecutive.
    pub fn note_read(&mut self, messages: &[Message]) {
        let Some((first, &Message { position, digest, .. })) = messages.first().zip(messages.last()) else { return };
        self.positions.insert(Span::new(first.position, position));
        self.last = self.last.filter(|last| last.position > position).or(Some(Seen { position, digest }));
    }
}
