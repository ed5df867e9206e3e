//! Finds out whether what a call without a bookmark repeats is what the stream has.
//!
//! Its producer may have taken its numbers from a displaced sender, and would take the name's counts for its own.

use std::io;

use scree_log::{Cursor, Span};

use super::backlog::Backlog;
use crate::batch::contents_of;
use crate::limits::LOOKUP_BYTES;
use crate::message::{Attributes, Content, Draft};
use crate::producers::{Count, Lifetime, checksum_after};
use crate::store::invalid;
use crate::{ProducerId, Store};

/// One request. Alternate [`Sender::handle_resend`](crate::Sender::handle_resend) with [`Resend::look_up`].
///
/// Repeats that the sender's log does not hold are skipped by their numbers alone, since they must not be doubled.
pub struct Resend {
    pub(super) producer: String,
    pub(super) first_seq: u64,
    /// Copies, since a slice would keep whatever else came in its buffer.
    pub(super) payloads: Vec<Draft>,
    /// The stream's messages up to this seq are compared, or left to the log.
    seen: u64,
    /// The first seq that only the log can tell, and the position from which to look back.
    unread: Option<(u64, u64)>,
    /// The end of the first hole that was stepped over. What is sought may be in it, so it is read once it is
    /// backfilled.
    hole: Option<u64>,
    /// The stream is known to have another message at this seq or before.
    pub(super) difference: Option<u64>,
}

impl Resend {
    pub fn new(producer: &str, first_seq: u64, payloads: &[impl Content]) -> Resend {
        let payloads = payloads.iter().map(|it| Draft::new(it.payload(), it.attributes().cloned())).collect();
        // A request from 0 is refused whole.
        let seen = first_seq.wrapping_sub(1);
        Resend { producer: producer.to_owned(), first_seq, payloads, seen, unread: None, hole: None, difference: None }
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
        if let Some(end) = self.hole.take_if(|&mut end| store.log().held().around(end).is_some()) {
            self.unread = self.unread.map(|(goal, _)| (goal, end));
        }
        let mut bytes = 0;
        while let Some((goal, last)) = self.unread.filter(|_| !self.differs() && bytes < LOOKUP_BYTES) {
            let held = store.log().held().iter().rfind(|span| span.first <= last).map(|span| span.last.min(last));
            self.hole = self.hole.or((held != Some(last)).then_some(last));
            let Some(last) = held else {
                self.unread = None;
                break;
            };
            let first = store.log().segment_around(last).map_or(last, |segment| segment.first);
            let mut lowest = u64::MAX;
            Cursor::new(store.log(), first).survey(Span::new(first, last), |record| {
                bytes += record.body.len();
                lowest = lowest.min(self.compare(&record.body)?);
                Ok(())
            })?;
            self.unread = (goal < lowest).then_some((goal, first - 1));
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
        (self.seen, self.hole) = (seqs.last, None);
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
            lowest = lowest.min(seq);
        };
        contents_of(batch, &self.producer, visit).map_err(invalid)?;
        Ok(lowest)
    }
}
