//! What the application is told. Events are worked out when they are polled, so none pile up.

use super::{Member, Refusal};
use crate::entry::{Entry, Point, Snapshot};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// Replaces the application's state. It is the first event of each start. Up to its position the segments may
    /// have holes, or batches of a history that was given up.
    Restore(Snapshot),
    /// The next entry. A majority has synced it, though perhaps not this member: see [`Member::stored`].
    Commit(Entry),
    /// This member leads, and has handed out all that any earlier leader committed.
    Lead { term: u64, needs_recovery_epoch: bool },
    /// It leads no longer, and its reads will not be confirmed.
    StepDown,
    /// This member still led after this read and all earlier ones began, and has handed out all that was committed.
    Read(Read),
}

/// Names a ReadIndex. Later ones are higher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Read(u64);

#[derive(Default)]
pub struct Told {
    index: Option<u64>,
    /// The term of the last [`Event::Lead`], until its [`Event::StepDown`].
    lead: Option<u64>,
    reads: Reads,
}

/// One round is under way at a time, and all who ask meanwhile share the next.
#[derive(Default)]
struct Reads {
    wanted: u64,
    begun: u64,
    confirmed: u64,
    told: u64,
}

impl Told {
    pub fn forget_log(&mut self) {
        self.index = None;
    }
}

impl Member {
    pub fn poll_event(&mut self) -> Option<Event> {
        if !self.is_serving() && self.told.lead.take().is_some() {
            let last = self.told.reads.wanted;
            self.told.reads = Reads { wanted: last, begun: last, confirmed: last, told: last };
            return Some(Event::StepDown);
        }
        let (replica, told) = (&self.replica, &mut self.told);
        let (tail, committed) = (replica.tail(), replica.committed());
        let Some(index) = told.index.filter(|&index| index >= tail.start().index) else {
            told.index = Some(tail.snapshot().point.index);
            return Some(Event::Restore(tail.snapshot().clone()));
        };
        if index < committed.index {
            told.index = Some(index + 1);
            return Some(Event::Commit(tail.entry(index + 1).expect("it is committed").clone()));
        }
        let needs_recovery_epoch = committed.granted == 0;
        let is_established = replica.leads() && replica.is_current() && committed.term == replica.term();
        if told.lead.is_none() && is_established && (needs_recovery_epoch || committed.is_renewed()) {
            told.lead = Some(committed.term);
            return Some(Event::Lead { term: committed.term, needs_recovery_epoch });
        }
        let confirmed = told.reads.confirmed;
        (std::mem::replace(&mut told.reads.told, confirmed) < confirmed).then_some(Event::Read(Read(confirmed)))
    }

    /// Asks a majority whether this member still leads. That takes a round trip and no sync, and trusts no clock.
    pub fn begin_read(&mut self) -> Result<Read, Refusal> {
        let read = Some(self.told.reads.begun + 1).filter(|_| self.is_serving()).ok_or(Refusal::NotLeader)?;
        self.told.reads.wanted = read;
        self.settle();
        Ok(Read(read))
    }

    /// The last point that is both committed and in this member's own segments. `None` while a snapshot is written.
    pub fn stored(&self) -> Option<Point> {
        let (synced, committed) = (self.replica.writes.synced(), self.replica.committed());
        self.replica.tail().holds(synced).then_some(if synced.index < committed.index { synced } else { committed })
    }

    /// It leads, and the application knows.
    pub(super) fn is_serving(&self) -> bool {
        self.replica.leads() && self.told.lead == Some(self.replica.term())
    }

    pub(super) fn advance_reads(&mut self) {
        while self.is_serving() {
            let reads = &mut self.told.reads;
            reads.confirmed = reads.confirmed.max(self.replica.poll_read().unwrap_or(0));
            if reads.confirmed < reads.begun || reads.begun == reads.wanted {
                break;
            }
            reads.begun = reads.wanted;
            self.replica.begin_read(reads.begun);
        }
    }
}
