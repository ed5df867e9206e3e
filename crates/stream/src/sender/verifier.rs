//! Finds out whether the messages that the stream has under a name are the ones that a call has sent.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use scree_log::{Cursor, Span};

use super::answer::{Answer, Objection, Reason};
use crate::Store;
use crate::batch::unpack;
use crate::limits::{LOOKUP_BYTES, LOOKUP_STEPS_MAX};
use crate::message::Content;
use crate::producers::{Count, Lifetime, RequestEnd, Step, checksum_after};
use crate::store::invalid;

/// A producer's own messages up to `seq`, in short.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bookmark {
    pub seq: u64,
    /// Without it, whatever the stream has up to `seq` is taken for the producer's own.
    pub checksum: Option<u128>,
}

/// Belongs to one call, which sends every message after its bookmark in order, also those that the sender has.
///
/// The call's checksum is compared with the stream's wherever both are known, and nothing new is taken before they have
/// matched. That needs no disk, unless the call starts without a checksum, or stops, in the midst of what is saved.
pub struct Verifier {
    producer: Arc<str>,
    /// All that the call has sent.
    sent: Bookmark,
    /// The checksums have matched here.
    matched: u64,
    saved: Count,
    /// What the stream remembered of the producer's requests when it was last asked.
    request_ends: Vec<RequestEnd>,
    /// More has been saved since.
    has_news: bool,
    /// How far a lookup has come.
    found: Option<Count>,
    /// The position that the last lookup could not read.
    pub(super) missing: Option<u64>,
    /// The seq whose checksum the log can no longer tell.
    unverifiable: Option<u64>,
}

/// What only a call with a [`Verifier`] is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Verification {
    /// The call's own messages up to here are saved.
    pub verified_through: u64,
    /// Where the next call may start. The messages before it need not be kept, but only `verified_through` says that
    /// they are in the stream.
    pub bookmark: Option<Bookmark>,
}

impl Verifier {
    pub fn new(producer: &str, after: Bookmark) -> Verifier {
        let (producer, saved) = (producer.into(), Count::default());
        Verifier {
            producer,
            sent: after,
            matched: 0,
            saved,
            request_ends: Vec::new(),
            has_news: false,
            found: None,
            missing: None,
            unverifiable: None,
        }
    }

    /// Every answer for the producer passes through here on its way to the call.
    pub fn judge(&mut self, answer: &mut Answer) -> Verification {
        let Answer { saved, refusal, .. } = answer;
        if saved.seq > self.saved.seq {
            (self.saved, self.has_news) = (*saved, true);
        }
        if let Some(refusal) = refusal.as_mut().filter(|refusal| refusal.reason != Reason::CatchingUp) {
            refusal.next_seq = refusal.next_seq.min(self.sent.seq.saturating_add(1));
        }
        let bookmark = if saved.seq >= self.sent.seq {
            self.sent.checksum.map(|_| self.sent)
        } else {
            (1..=self.matched)
                .contains(&saved.seq)
                .then_some(Bookmark { seq: saved.seq, checksum: Some(saved.checksum) })
        };
        Verification { verified_through: self.matched.min(saved.seq), bookmark }
    }

    /// Only the log can verify what has been sent. Alternate [`Verifier::look_up`] with requests without payloads.
    pub fn needs_lookup(&self) -> bool {
        self.is_unmatched() && self.sent.seq <= self.saved.seq && self.saved.seq > 0 && !self.has_given_up()
    }

    /// The call's bookmark had no checksum, and payloads are refused until that is looked up.
    pub fn needs_start(&self) -> bool {
        self.sent.checksum.is_none() && self.needs_lookup()
    }

    pub fn has_given_up(&self) -> bool {
        self.is_unmatched() && self.unverifiable == Some(self.sent.seq)
    }

    /// Blocks while it reads about [`LOOKUP_BYTES`] of the sender's log, from the producer's last message back.
    pub fn look_up(&mut self, store: &Store) -> io::Result<()> {
        // The next request may settle it from memory.
        if self.has_news && self.saved.lifetime.keeps_request_ends() {
            return Ok(());
        }
        let (mut found, mut bytes) = (self.found.unwrap_or(self.saved), 0);
        while found.seq != self.sent.seq && bytes < LOOKUP_BYTES && self.missing.is_none() {
            found = self.walk_segment(store, found, &mut bytes)?;
            self.found = Some(found);
        }
        Ok(())
    }

    /// Takes the place of a lookup, if the caller has kept the name's saved count at that seq.
    pub fn take_known(&mut self, count_at: impl FnOnce(u64) -> Option<Count>) {
        self.found = count_at(self.sent.seq).or(self.found);
    }

    pub(super) fn producer(&self) -> Arc<str> {
        self.producer.clone()
    }

    /// What the last lookup missed will not come back. If it was heading forwards, the way back may still be whole.
    pub(super) fn note_gone(&mut self) {
        if self.found.take_if(|found| found.seq < self.sent.seq).is_none() {
            self.unverifiable = Some(self.sent.seq);
        }
    }

    pub(super) fn recall(&mut self, request_ends: &[RequestEnd]) {
        request_ends.clone_into(&mut self.request_ends);
        self.has_news = false;
    }

    /// Goes through those payloads that are repeats. If it passes, the rest follow on from the call's own messages.
    pub(super) fn check(
        &mut self,
        (saved, taken): (Count, Count),
        first_seq: u64,
        payloads: &[impl Content],
    ) -> Result<(), Objection> {
        self.saved = saved;
        self.compare_saved()?;
        let Bookmark { seq, checksum } = self.sent;
        if seq > taken.seq {
            return Err((Reason::OutOfSequence, format!("the sender has {} messages, not {seq}", taken.seq)));
        }
        if !payloads.is_empty() {
            let mut sum = checksum.ok_or((Reason::CatchingUp, format!("message {seq} has yet to be looked up")))?;
            if first_seq != seq + 1 {
                return Err((Reason::OutOfSequence, format!("this call's next is {}, not {first_seq}", seq + 1)));
            }
            for (repeat, payload) in (first_seq..=taken.seq).zip(payloads) {
                sum = checksum_after(sum, payload);
                self.sent = Bookmark { seq: repeat, checksum: Some(sum) };
                self.compare(saved)?;
            }
        }
        self.compare_saved()?;
        // What is only taken may never be in the stream, and is not if another sender has taken over.
        if self.sent.checksum.is_some() && self.compare(taken).is_err() {
            let detail = "another program's messages under this name and these numbers are waiting to be saved";
            return Err((Reason::CatchingUp, detail.to_owned()));
        }
        if self.has_given_up() {
            return Err((Reason::Unverifiable, self.advice(taken.seq)));
        }
        Ok(())
    }

    pub(super) fn note_taken(&mut self, taken: Count) {
        (self.sent, self.matched) = (Bookmark { seq: taken.seq, checksum: Some(taken.checksum) }, taken.seq);
    }

    fn advice(&self, last: u64) -> String {
        let remedy = if self.saved.lifetime == Lifetime::Format1 && self.sent.checksum.is_none() {
            format!(
                "this name is older than checksums, so send only what follows its {last} messages, under a new name"
            )
        } else {
            format!("send all {last}, from the first or from a bookmark that the sender gave")
        };
        format!("the log no longer has the messages after {}, which a comparison needs; {remedy}", self.sent.seq)
    }

    fn is_unmatched(&self) -> bool {
        self.matched < self.sent.seq || self.sent.checksum.is_none()
    }

    fn compare_saved(&mut self) -> Result<(), Objection> {
        let origin = (self.saved.lifetime != Lifetime::Format1).then(Count::default);
        let end = self.request_ends.iter().find(|end| end.seq == self.sent.seq);
        let end = end.map(|&RequestEnd { seq, checksum, position }| Count { seq, checksum, position, ..self.saved });
        [origin, end, self.found, Some(self.saved)].into_iter().flatten().try_for_each(|count| self.compare(count))
    }

    fn compare(&mut self, Count { seq, checksum, .. }: Count) -> Result<(), Objection> {
        if seq == self.sent.seq {
            if *self.sent.checksum.get_or_insert(checksum) != checksum {
                let numbers = format!("{} to {seq}", (self.matched + 1).min(seq));
                let cause = "another program uses this name, or this is no true resend";
                let detail = format!("the stream has other messages from {}, within {numbers}: {cause}", self.producer);
                return Err((Reason::Conflict, detail));
            }
            self.matched = seq;
        }
        Ok(())
    }

    /// Moves `from` towards the call's last message. The log can be searched only by the segment, and only forwards.
    fn walk_segment(&mut self, store: &Store, from: Count, bytes: &mut usize) -> io::Result<Count> {
        let (goal, is_back) = (self.sent.seq, self.sent.seq < from.seq);
        let (log, next) = (store.log(), from.position + u64::from(!is_back));
        let Some(segment) = log.segment_around(next) else {
            if is_back {
                store.note_awaited_back(next, self.saved.position)
            } else {
                store.note_awaited(next)
            }
            self.missing = Some(next);
            return Ok(from);
        };
        let span = if is_back { Span::new(segment.first, next) } else { Span::new(next, segment.last) };
        let mut to = Count { position: if is_back { span.first - 1 } else { span.last }, ..from };
        let (mut cursor, mut steps, mut messages) = (Cursor::new(log, span.first), VecDeque::new(), Vec::new());
        while span.contains(cursor.position()) {
            let first = cursor.position();
            let Some(record) = cursor.read()? else { return Ok(from) };
            *bytes += record.body.len();
            unpack(&record.body, first, &mut messages).map_err(invalid)?;
            for message in messages.drain(..).filter(|message| message.producer == *self.producer) {
                if (goal + 1..=from.seq).contains(&message.seq) {
                    steps.push_back((message.position, Step::of(&message)));
                } else if (from.seq + 1..=goal).contains(&message.seq) {
                    (to.seq, to.checksum) = (to.seq + 1, checksum_after(to.checksum, &message));
                }
                if message.seq == goal {
                    to.position = message.position;
                }
                // The next walk begins there.
                if steps.len() > LOOKUP_STEPS_MAX {
                    steps.pop_front().into_iter().for_each(|(position, _)| to.position = position);
                }
            }
        }
        for (_, step) in steps.iter().rev() {
            (to.seq, to.checksum) = (to.seq - 1, step.undo(to.checksum));
        }
        Ok(to)
    }
}
