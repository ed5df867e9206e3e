//! A member that has started on a damaged log gives a candidate what follows the damage, before it votes.
//!
//! It may have the only copy of that, if the others lag or are damaged further on. The digests show that its log has had
//! the candidate's end. So the candidate gets no other log than an undamaged voter could have won with.
//!
//! A candidate that has missed an election may end in entries that the voter's log has replaced. It drops those first.
//!
//! In the same way, a member that has long failed to be elected gives a candidate the end of its sound log. That one may
//! be alone in hearing all the others.

use std::iter::successors;

use super::Member;
use super::outbox::Outbox;
use crate::entry::{Entry, Kind, Point};
use crate::limits::{APPEND_BYTES, APPEND_ENTRIES_MAX};
use crate::roster::Seat;
use crate::stranded::Stranded;
use crate::terms::Terms;
use crate::wire::Body;

/// It lasts until this member is current.
#[derive(Default)]
pub struct Mending {
    stranded: Stranded,
    /// Of the best damaged log that it knows of.
    terms: Terms,
    /// By seat, the end of its log when it was last given entries, and whether it has taken none of them.
    offered: [Option<(Point, bool)>; 5],
}

impl Mending {
    pub fn new(stranded: Stranded, end: Point) -> Mending {
        Mending { terms: Terms::of(end, &stranded.registered), stranded, ..Mending::default() }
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

    pub(super) fn handle_filling(&mut self, seat: Seat, after: Point, mut entries: Vec<Entry>) {
        if !self.may_mend() || after != self.end() {
            return;
        }
        entries.extend(self.stranded_after(entries.last().map_or(after, |last| last.point)));
        let (term, terms) = (self.replica.term(), &self.mending.terms);
        if !self.replica.tail().is_adopting() {
            self.replica
                .restore(entries.into_iter().take_while(|it| may_be_given(it, term) && !terms.replace(it.point)));
        }
        self.send(seat, Body::Gap(self.end()), Vec::new());
    }

    /// What it drops is stranded in turn, since a still better log may have had that.
    pub(super) fn handle_replaced(&mut self, seat: Seat, terms: Terms) {
        if !self.may_mend() || terms.rank().term > self.replica.term() {
            return;
        }
        if terms.rank() > self.mending.terms.rank() {
            self.mending.terms = terms;
        }
        let (Mending { stranded, terms, .. }, tail) = (&mut self.mending, self.replica.tail());
        let dropped: Vec<Entry> = tail.entries().skip_while(|entry| !terms.replace(entry.point)).cloned().collect();
        let committed = self.replica.committed();
        let is_due = terms.replace(tail.end()) && !terms.replace(committed) && !tail.is_adopting();
        let may_cut = |first: &u64| is_due && *first > committed.index;
        if let Some(first) = dropped.first().map(|entry| entry.point.index).filter(may_cut) {
            dropped.into_iter().for_each(|entry| stranded.add(entry));
            self.replica.withdraw_after(first - 1);
            self.outbox = Outbox::default();
            self.take_own_stranded();
        }
        self.send(seat, Body::Gap(self.end()), Vec::new());
    }

    /// A current majority needs none of this, since it has all that was committed.
    fn may_mend(&self) -> bool {
        let is_warm = self.replica.is_current() && self.sound_members() >= self.config.roster.majority();
        !is_warm && self.leader().is_none() && !self.replica.writes.is_full()
    }

    /// Says whether it has anything to give.
    fn give_after(&mut self, seat: Seat, after: Point) -> bool {
        if self.mending.terms.replace(after) {
            self.mending.offered[seat] = Some((after, false));
            self.send(seat, Body::Replaced(self.mending.terms.clone()), Vec::new());
            return true;
        }
        let mut bytes = 0;
        let fits = |entry: &Entry| (bytes < APPEND_BYTES, bytes += entry.bytes()).0;
        let mut stranded = self.stranded_after(after).peekable();
        let sound = stranded.peek().is_none().then(|| self.sound_after(after)).into_iter().flatten();
        let given = stranded.chain(sound).take(APPEND_ENTRIES_MAX).take_while(fits);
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

    fn sound_after(&self, point: Point) -> impl Iterator<Item = Entry> {
        let tail = self.replica.tail();
        let is_due = self.is_deadlocked() && !self.replica.writes.is_stalled() && tail.holds(point);
        let entries = (point.index + 1..).map_while(move |index| tail.entry(index).filter(|_| is_due));
        entries.take_while(|entry| may_be_given(entry, self.replica.term())).cloned()
    }

    fn stranded_after(&self, point: Point) -> impl Iterator<Item = Entry> {
        let Mending { stranded, terms, .. } = &self.mending;
        let next = |point| stranded.entry_after(point, terms).filter(|it| may_be_given(it, self.replica.term()));
        successors(next(point), move |last| next(last.point))
    }
}

/// No batch follows an adoption in a stored log.
fn may_be_given(entry: &Entry, term: u64) -> bool {
    entry.point.term <= term && !matches!(entry.kind, Kind::Adopt { .. })
}
