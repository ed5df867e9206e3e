//! A group in `readers` has the receiver's confirmation for its place, as any other client of that name does.
//!
//! Its commit is ahead of that only until it is confirmed. So such a group never chooses an end of the stream.

use std::collections::BTreeSet;
use std::ops::Range;

use scree_stream::Place;

use super::table::{Commit, Table};
use crate::Host;

impl Table {
    /// Precedes each call about that group, and says whether the table has changed. It fails if nothing tells the place.
    pub fn follow_confirmation(&mut self, group: &str, place: Place) -> Result<bool, String> {
        match self.commits.get(group) {
            Some(commit) if commit.offset >= place.confirmed => return Ok(false),
            Some(_) => {}
            // It is refused like any other, or it chose an end before it was in `readers`.
            None if !self.is_complete || self.starts.has_begun(group) && place.confirmed == 0 => return Ok(false),
            None if !place.is_certain => {
                return Err(format!(
                    "the group {group:?} is in `readers`, and what it has confirmed may be lost or rolled back; see \
                     `scree offsets --help`"
                ));
            }
            None => {}
        }
        self.set(group, Commit::at(place.confirmed));
        Ok(true)
    }

    /// Once in each term. A planned move brings the confirmations, and no table. So each start that is known is
    /// confirmed too, or the next move would lose it.
    pub fn adopt(&mut self, names: &BTreeSet<String>, present: &Range<u64>, host: &dyn Host) -> Option<()> {
        for group in names {
            let place = host.place(group)?;
            if self.commits.contains_key(group) {
                continue;
            }
            if let Ok(Some(start)) = self.starts.offset(group, present) {
                self.set(group, Commit::at(start.max(place.confirmed)));
                host.set_place(group, start).ok();
            } else if !self.is_complete && place.is_handed_over && place.is_certain {
                self.set(group, Commit::at(place.confirmed));
            }
        }
        Some(())
    }
}
