//! Finds out whether the messages that the stream has under a name are the ones that a call has sent.

use std::io;

use super::answer::{Answer, Objection, Reason};
use super::lookup::Lookup;
use crate::Store;
use crate::message::Content;
use crate::producers::{Count, Lifetime, RequestEnd, checksum_after};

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
    pub(super) lookup: Lookup,
    /// All that the call has sent.
    sent: Bookmark,
    /// The checksums have matched here.
    matched: u64,
    saved: Count,
    /// What the stream remembered of the producer's requests when it was last asked.
    request_ends: Vec<RequestEnd>,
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
        let (lookup, saved) = (Lookup::new(producer), Count::default());
        Verifier { lookup, sent: after, matched: 0, saved, request_ends: Vec::new() }
    }

    /// Every answer for the producer passes through here on its way to the call.
    pub fn judge(&mut self, answer: &mut Answer) -> Verification {
        let Answer { saved, refusal, .. } = answer;
        if saved.seq > self.saved.seq {
            self.saved = *saved;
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
        self.is_unmatched() && self.lookup.is_gone(self.sent.seq)
    }

    /// See [`Lookup::look_up`].
    pub fn look_up(&mut self, store: &Store) -> io::Result<bool> {
        self.lookup.look_up(store)
    }

    pub(super) fn recall(&mut self, request_ends: &[RequestEnd]) {
        request_ends.clone_into(&mut self.request_ends);
    }

    /// Goes through those payloads that are repeats. If it passes, the rest follow on from the call's own messages.
    /// `recent` gives the stream's checksum at a seq, if that is in memory.
    pub(super) fn check(
        &mut self,
        (saved, taken): (Count, Count),
        first_seq: u64,
        payloads: &[impl Content],
        recent: impl Fn(u64) -> Option<u128>,
    ) -> Result<(), Objection> {
        self.saved = saved;
        self.compare_saved(&recent)?;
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
        self.compare_saved(&recent)?;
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

    /// Sets the lookup going if nothing in memory tells.
    fn compare_saved(&mut self, recent: impl Fn(u64) -> Option<u128>) -> Result<(), Objection> {
        let (seq, saved) = (self.sent.seq, self.saved);
        let origin = (saved.lifetime != Lifetime::Format1).then(Count::default);
        let end = self.request_ends.iter().find(|end| end.seq == seq).map(|end| end.checksum);
        let known = (seq < saved.seq).then(|| end.or_else(|| recent(seq)).or_else(|| self.lookup.get(seq))).flatten();
        let known = known.map(|checksum| Count { seq, checksum, ..saved });
        [origin, known, Some(saved)].into_iter().flatten().try_for_each(|count| self.compare(count))?;
        self.lookup.seek(self.needs_lookup().then_some(seq), saved);
        Ok(())
    }

    fn compare(&mut self, Count { seq, checksum, .. }: Count) -> Result<(), Objection> {
        if seq == self.sent.seq {
            if *self.sent.checksum.get_or_insert(checksum) != checksum {
                let numbers = format!("{} to {seq}", (self.matched + 1).min(seq));
                let cause = "another program uses this name, or this is no true resend";
                let detail =
                    format!("the stream has other messages from {}, within {numbers}: {cause}", self.lookup.name());
                return Err((Reason::Conflict, detail));
            }
            self.matched = seq;
        }
        Ok(())
    }
}
