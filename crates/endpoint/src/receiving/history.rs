//! Whether what a reader has had is part of this stream's history.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};

use scree_stream::{Horizon, ReadError, Reader, Seen, Store};

/// Checks the marks that come with confirmations.
pub struct History {
    store: Store,
    /// One for each of the config's named readers. Its marks move forwards, so none takes a search of a segment.
    places: Mutex<HashMap<String, Reader>>,
}

impl History {
    pub fn new(store: Store) -> History {
        History { store, places: Mutex::default() }
    }

    /// Blocks on the disk. `false` if the answer has to wait for a backfill.
    pub fn check(&self, name: &str, seen: Seen, horizon: &Horizon) -> Result<bool, ReadError> {
        // What a reader that may be behind has had can be confirmed too, which may be the only cure for a full disk.
        let mut place = self.places().remove(name).unwrap_or_else(|| self.store.reader(seen.position, true));
        let outcome = place.check(horizon, seen);
        self.places().insert(name.to_owned(), place);
        outcome
    }

    fn places(&self) -> MutexGuard<'_, HashMap<String, Reader>> {
        self.places.lock().expect("nothing panics under this lock")
    }
}
