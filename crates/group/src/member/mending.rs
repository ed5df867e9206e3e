//! A member that has started on a damaged log fills the gap from a candidate's before it votes in a cold election.
//!
//! It may have the only copy of what follows, if the others are damaged further on. It takes only entries that lead to
//! its own, so it gets back a log that it has had.

use std::iter::successors;

use super::Member;
use crate::entry::{Entry, Kind, Point};
use crate::limits::{APPEND_BYTES, APPEND_ENTRIES_MAX};
use crate::roster::Seat;
use crate::stranded::Stranded;
use crate::wire::Body;

/// It ends with the first order of a leader.
#[derive(Default)]
pub struct Mending {
    stranded: Stranded,
    /// They follow the log's end, and have yet to meet a stranded entry.
    fetched: Vec<Entry>,
    /// By seat, the last index of the log that is being asked, and whether that has turned out to be of no help.
    asked: [Option<(u64, bool)>; 5],
}

impl Mending {
    pub fn new(stranded: Stranded) -> Mending {
        Mending { stranded, ..Mending::default() }
    }
}

impl Member {
    /// Says whether the candidate must wait for its vote. Its next request repeats a question that is lost.
    pub(super) fn ask_for_gap(&mut self, seat: Seat, last_index: u64) -> bool {
        let (after, asked) = (self.fetched_end(), &mut self.mending.asked[seat]);
        let is_due = last_index > after.index && *asked != Some((last_index, true));
        if is_due && self.mending.stranded.has_batches_after(self.replica.tail().end()) {
            *asked = Some((last_index, false));
            self.send(seat, Body::Gap(after), Vec::new());
            return true;
        }
        false
    }

    pub(super) fn handle_gap(&mut self, seat: Seat, after: Point) {
        let (tail, mut bytes) = (self.replica.tail(), 0);
        let following =
            (after.index.saturating_add(1)..).map_while(|index| tail.entry(index).filter(|_| tail.holds(after)));
        let fits = |entry: &&Entry| (bytes < APPEND_BYTES && !is_adoption(entry), bytes += entry.bytes()).0;
        let taken = following.take(APPEND_ENTRIES_MAX).take_while(fits);
        let (entries, blobs) = taken.map(|entry| (entry.kind, entry.body.clone())).unzip();
        self.send(seat, Body::Filling { after, entries }, blobs);
    }

    pub(super) fn handle_filling(&mut self, seat: Seat, after: Point, entries: Vec<Entry>) {
        let Some((last_index, false)) = self.mending.asked[seat].filter(|_| after == self.fetched_end()) else {
            return;
        };
        let is_of_use = !entries.is_empty() && self.mending.stranded.has_batches_after(after);
        let term = self.replica.term();
        let may_follow = |entry: &Entry| entry.point.term <= term && !is_adoption(entry);
        for entry in entries.into_iter().take_while(may_follow) {
            let Mending { stranded, fetched, .. } = &mut self.mending;
            let next = |point| stranded.entry_after(point).filter(may_follow);
            let own: Vec<Entry> = successors(next(entry.point), |last| next(last.point)).collect();
            fetched.push(entry);
            if !own.is_empty() {
                self.replica.restore(fetched.drain(..).chain(own));
                break;
            }
        }
        if !is_of_use || self.fetched_end() == after || !self.ask_for_gap(seat, last_index) {
            (self.mending.asked[seat], self.mending.fetched) = (Some((last_index, true)), Vec::new());
        }
    }

    fn fetched_end(&self) -> Point {
        self.mending.fetched.last().map_or(self.replica.tail().end(), |last| last.point)
    }
}

/// No batch follows one in a stored log.
fn is_adoption(entry: &Entry) -> bool {
    matches!(entry.kind, Kind::Adopt { .. })
}
