//! Finds out whether what a call without a bookmark repeats is what the stream has.
//!
//! Its producer may have taken its numbers from a displaced sender, and would take the name's counts for its own.

use std::io;

use scree_log::{Cursor, Span, Spans};

use super::backlog::Backlog;
use crate::absence::Absences;
use crate::batch::contents_of;
use crate::limits::LOOKUP_BYTES;
use crate::message::{Attributes, Content, Draft};
use crate::producers::{Count, Lifetime, checksum_after};
use crate::store::invalid;
use crate::{ProducerId, Store};

/// One request. Alternate [`Sender::handle_resend`](crate::Sender::handle_resend) with [`Resend::look_up`].
///
/// Repeats that are pruned or lost are skipped by their numbers alone, since they must not be doubled. It waits for
/// any others that the log lacks.
pub struct Resend {
    pub(super) producer: String,
    pub(super) first_seq: u64,
    /// Copies, since a slice would keep whatever else came in its buffer.
    pub(super) payloads: Vec<Draft>,
    /// The stream's messages up to this seq are compared, or left to the log.
    seen: u64,
    /// The first seq that only the log can tell, and the position from which to look back.
    unread: Option<(u64, u64)>,
    /// The seqs that the log has yet to show, and the position where the search for them began.
    sought: Spans,
    origin: u64,
    /// The end of the first hole that was stepped over, and that may yet be filled.
    hole: Option<u64>,
    /// What is held has not had all that is sought. So the search has gone back to that hole, and now waits at each.
    waits: bool,
    pub(super) absences: Absences,
    /// The stream is known to have another message at this seq or before.
    pub(super) difference: Option<u64>,
}

impl Resend {
    pub fn new(producer: &str, first_seq: u64, payloads: &[impl Content]) -> Resend {
        let payloads = payloads.iter().map(|it| Draft::new(it.payload(), it.attributes().cloned())).collect();
        // A request from 0 is refused whole.
        let seen = first_seq.wrapping_sub(1);
        Resend {
            producer: producer.to_owned(),
            first_seq,
            payloads,
            seen,
            unread: None,
            sought: Spans::default(),
            origin: 0,
            hole: None,
            waits: false,
            absences: Absences::default(),
            difference: None,
        }
    }

    /// What it holds in memory.
    pub fn bytes(&self) -> usize {
        self.payloads
            .iter()
            .map(|it| size_of_val(it) + it.payload.len() + it.attributes().map_or(0, Attributes::bytes))
            .sum()
    }

    pub fn differs(&self) -> bool {
        self.difference.is_some()
    }

    /// Blocks while it reads about [`LOOKUP_BYTES`] of the sender's log, from the producer's last message back.
    pub fn look_up(&mut self, store: &Store) -> io::Result<()> {
        let (log, mut bytes) = (store.log(), 0);
        if let Some(end) = self.hole.take_if(|&mut end| log.held().around(end).is_some()) {
            self.unread = self.unread.map(|(goal, _)| (goal, end));
        }
        while let Some((goal, last)) = self.unread.filter(|_| !self.differs() && bytes < LOOKUP_BYTES) {
            let held = log.held().iter().rfind(|span| span.first <= last).map_or(0, |span| span.last.min(last));
            match self.absences.last_pending(Span::new(held + 1, last)) {
                Some(pending) if self.waits => {
                    store.note_awaited_back(pending, self.origin);
                    break;
                }
                pending => self.hole = self.hole.or(pending),
            }
            let span = Span::new(log.segment_around(held).map_or(held.max(1), |segment| segment.first), held);
            let (mut lowest, mut read) = (u64::MAX, Spans::default());
            Cursor::new(log, span.first).survey(span, |record| {
                bytes += record.body.len();
                read.insert(record.span);
                lowest = lowest.min(self.compare(&record.body)?);
                Ok(())
            })?;
            // Damage that has just turned up is a hole the next time.
            if !read.gaps_in(span).is_empty() {
                break;
            }
            self.unread = (goal < lowest && held > 0).then_some((goal, span.first - 1));
            if self.unread.is_none() && !self.sought.is_empty() {
                (self.unread, self.waits) = (self.hole.take().map(|end| (goal, end)), true);
            }
        }
        Ok(())
    }

    pub(super) fn needs_lookup(&self) -> bool {
        self.unread.is_some() && !self.differs()
    }

    pub(super) fn seqs(&self) -> Span {
        Span::new(self.first_seq, self.first_seq.saturating_add(self.payloads.len() as u64).saturating_sub(1))
    }

    /// Compares all that takes no disk. The backlog must have all up to `taken`.
    pub(super) fn compare_in_memory(&mut self, backlog: &Backlog, saved: Count, taken: Count) {
        let seqs = Span::new(self.seen.saturating_add(1), taken.seq.min(self.seqs().last));
        if seqs.is_empty() || self.unread.is_some() {
            return;
        }
        (self.seen, self.origin, self.hole, self.waits) = (seqs.last, saved.position, None, false);
        self.sought = Spans::from_iter([Span::new(seqs.first, seqs.last.min(saved.seq))]);
        for batch in backlog.batches_of(ProducerId::of(&self.producer), seqs) {
            self.compare(&batch.bytes).expect("this sender has packed it");
        }
        let from_first = self.payloads.get(..saved.seq as usize).filter(|_| self.first_seq == 1);
        match from_first.filter(|_| saved.lifetime != Lifetime::Format1) {
            Some(all) if all.iter().fold(0, checksum_after) == saved.checksum => {}
            Some(_) => self.difference = Some(saved.seq),
            None => self.unread = (seqs.first <= saved.seq).then_some((seqs.first, saved.position)),
        }
    }

    /// Gives the producer's lowest seq in the batch.
    fn compare(&mut self, batch: &[u8]) -> io::Result<u64> {
        let mut lowest = u64::MAX;
        let visit = |seq: u64, kept: &dyn Content| {
            let sent = seq.checked_sub(self.first_seq).and_then(|index| self.payloads.get(index as usize));
            self.difference = self.difference.or(sent.filter(|sent| !sent.repeats(kept)).map(|_| seq));
            if sent.is_some() {
                self.sought.remove(Span::new(seq, seq));
            }
            lowest = lowest.min(seq);
        };
        contents_of(batch, &self.producer, visit).map_err(invalid)?;
        Ok(lowest)
    }
}
