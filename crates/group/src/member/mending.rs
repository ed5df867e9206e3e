//! A member that has started on a damaged log gives a candidate what follows the damage, before it votes.
//!
//! It may have the only copy of that, if the others lag or are damaged further on. The digests show that its log has had
//! the candidate's end. So the candidate gets no other log than an undamaged voter could have won with.

use std::iter::successors;

use super::Member;
use crate::entry::{Entry, Kind, Point};
use crate::limits::{APPEND_BYTES, APPEND_ENTRIES_MAX};
use crate::roster::Seat;
use crate::stranded::Stranded;
use crate::wire::Body;

/// It lasts until this member is current.
#[derive(Default)]
pub struct Mending {
    stranded: Stranded,
    /// By seat, the end of its log when it was last given entries, and whether it has taken none of them.
    offered: [Option<(Point, bool)>; 5],
}

impl Mending {
    pub fn new(stranded: Stranded) -> Mending {
        Mending { stranded, ..Mending::default() }
    }
}

impl Member {
    /// Says whether the candidate must wait for its vote. Its next request makes up for a frame that is lost.
    pub(super) fn offer_stranded(&mut self, seat: Seat, last_index: u64) -> bool {
        match self.peers[seat].end().filter(|end| end.index == last_index) {
            Some(end) => self.mending.offered[seat] != Some((end, true)) && self.give_after(seat, end),
            None => !self.mending.stranded.is_empty(),
        }
    }

    pub(super) fn handle_gap(&mut self, seat: Seat, end: Point) {
        match &mut self.mending.offered[seat] {
            Some((after, is_refused)) if *after == end => *is_refused = true,
            _ => drop(self.give_after(seat, end)),
        }
    }

    /// A current majority needs none of this, since it has all that was committed.
    pub(super) fn handle_filling(&mut self, seat: Seat, after: Point, mut entries: Vec<Entry>) {
        let is_warm = self.replica.is_current() && self.sound_members() >= self.config.roster.majority();
        if is_warm || self.leader().is_some() || self.replica.writes.is_full() || after != self.end() {
            return;
        }
        entries.extend(self.stranded_after(entries.last().map_or(after, |last| last.point)));
        let term = self.replica.term();
        if !self.replica.tail().is_adopting() {
            self.replica.restore(entries.into_iter().take_while(|entry| may_be_given(entry, term)));
        }
        self.send(seat, Body::Gap(self.end()), Vec::new());
    }

    /// Says whether it has any.
    fn give_after(&mut self, seat: Seat, after: Point) -> bool {
        let mut bytes = 0;
        let fits = |entry: &Entry| (bytes < APPEND_BYTES, bytes += entry.bytes()).0;
        let given = self.stranded_after(after).take(APPEND_ENTRIES_MAX).take_while(fits);
        let (entries, blobs): (Vec<_>, _) = given.map(|entry| (entry.kind, entry.body)).unzip();
        let has_any = !entries.is_empty();
        if has_any {
            self.mending.offered[seat] = Some((after, false));
            self.send(seat, Body::Filling { after, entries }, blobs);
        }
        has_any
    }

    /// At a start. A crash may have come after the gap was filled, and before the rest was written again.
    pub(super) fn take_own_stranded(&mut self) {
        let entries: Vec<Entry> = self.stranded_after(self.end()).collect();
        if !entries.is_empty() && !self.replica.tail().is_adopting() {
            self.replica.restore(entries.into_iter());
        }
    }

    fn stranded_after(&self, point: Point) -> impl Iterator<Item = Entry> {
        let next = |point| self.mending.stranded.entry_after(point).filter(|it| may_be_given(it, self.replica.term()));
        successors(next(point), move |last| next(last.point))
    }
}

/// No batch follows an adoption in a stored log.
fn may_be_given(entry: &Entry, term: u64) -> bool {
    entry.point.term <= term && !matches!(entry.kind, Kind::Adopt { .. })
}
