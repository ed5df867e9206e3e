//! Taking requests, and telling producers where they stand.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::backlog::Backlog;
use crate::batch::{Batch, Packer, Run};
use crate::{Mark, PAYLOAD_BYTES_MAX, PRODUCER_NAME_BYTES_MAX, PRODUCERS_MAX, ProducerId, Settings};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    pub accepted_through: u64,
    pub saved_through: u64,
    pub refusal: Option<Refusal>,
    /// Covers `saved_through`, and passes [`verify_receipt`](crate::verify_receipt).
    pub receipt: Bytes,
}

/// Nothing from `next_seq` on was taken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub reason: Reason,
    pub next_seq: u64,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    WindowFull,
    OutOfSequence,
    TooLarge,
    /// The counts mean nothing. Ask again.
    CatchingUp,
    /// What was taken before the failure is accepted once the disk recovers.
    StorageFailed,
    /// The counts mean nothing, and an operator is needed. See [`Stop`](crate::Stop).
    Stopped,
}

impl Answer {
    pub(super) fn without_counts(reason: Reason, detail: String) -> Answer {
        let refusal = Some(Refusal { reason, next_seq: 1, detail });
        Answer { accepted_through: 0, saved_through: 0, refusal, receipt: Bytes::new() }
    }
}

pub struct Intake {
    window_messages: u64,
    window_bytes: u64,
    packer: Packer,
    /// Only the producers with unsaved messages, so the window bounds it.
    active: BTreeMap<ProducerId, Progress>,
    /// The unsaved batches of the last commit, until the disk vouches for it.
    unvouched: Option<Vec<Batch>>,
    /// Those that are owed an answer.
    moved: BTreeSet<ProducerId>,
    receipt: Bytes,
}

#[derive(Clone, Copy)]
struct Progress {
    /// Has a place in the stream, but may not be synced.
    taken: u64,
    accepted: u64,
}

type Objection = (Reason, String);

impl Intake {
    pub fn new(settings: &Settings, head: Mark, receipt: Bytes) -> Intake {
        let Settings { window_messages, window_bytes, .. } = *settings;
        let (packer, active, moved) = (Packer::after(head), BTreeMap::new(), BTreeSet::new());
        Intake { window_messages, window_bytes, packer, active, unvouched: None, moved, receipt }
    }

    pub fn submit<P: AsRef<[u8]>>(
        &mut self,
        backlog: &mut Backlog,
        failure: Option<&str>,
        name: &str,
        first_seq: u64,
        payloads: &[P],
    ) -> Option<Answer> {
        let producer = ProducerId::of(name);
        let progress = self.progress(backlog, producer);
        let run = match new_part(Run { name, producer, first_seq, payloads }, progress.taken) {
            Ok(run) if !run.payloads.is_empty() => run,
            nothing => return Some(self.answer(backlog, producer, nothing.err())),
        };
        if let Err(objection) = self.check_room(backlog, &run).and(failure.map(storage_failed).map_or(Ok(()), Err)) {
            return Some(self.answer(backlog, producer, Some(objection)));
        }
        self.active.insert(producer, Progress { taken: progress.taken + run.payloads.len() as u64, ..progress });
        self.packer.pack(run, |batch| backlog.push(batch));
        None
    }

    /// Of the last message taken.
    pub fn position(&self) -> u64 {
        self.packer.position()
    }

    /// Closes the batch being packed, because the disk is ready for it.
    pub fn seal(&mut self, backlog: &mut Backlog) {
        self.packer.seal().into_iter().for_each(|batch| backlog.push(batch));
    }

    /// Each commit vouches for the one before it.
    pub fn note_synced(&mut self, batches: Vec<Batch>) {
        self.note_vouched();
        self.unvouched = Some(batches);
    }

    pub fn is_vouch_due(&self) -> bool {
        self.unvouched.is_some()
    }

    pub fn note_vouched(&mut self) {
        for &(producer, seq) in self.unvouched.take().iter().flatten().flat_map(|batch| batch.counts.iter()) {
            self.active.get_mut(&producer).expect("its messages are unsaved").accepted = seq;
            self.moved.insert(producer);
        }
    }

    pub fn note_saved(&mut self, batches: &[Batch], receipt: Bytes) {
        self.receipt = receipt;
        if let (Some(unvouched), Some(last)) = (&mut self.unvouched, batches.last()) {
            unvouched.retain(|batch| batch.end.position > last.end.position);
        }
        for &(producer, seq) in batches.iter().flat_map(|batch| batch.counts.iter()) {
            let progress = self.active.get_mut(&producer).expect("its messages were unsaved");
            progress.accepted = progress.accepted.max(seq);
            if progress.taken == seq {
                self.active.remove(&producer);
            }
            self.moved.insert(producer);
        }
    }

    /// Owes an answer to every producer that is waiting for one.
    pub fn alert_all(&mut self) {
        self.moved.extend(self.active.keys());
    }

    pub fn poll_answer(&mut self, backlog: &Backlog, failure: Option<&str>) -> Option<(ProducerId, Answer)> {
        let producer = self.moved.pop_first()?;
        let is_held_up =
            |_: &&str| self.active.get(&producer).is_some_and(|progress| progress.accepted < progress.taken);
        Some((producer, self.answer(backlog, producer, failure.filter(is_held_up).map(storage_failed))))
    }

    fn progress(&self, backlog: &Backlog, producer: ProducerId) -> Progress {
        self.active.get(&producer).copied().unwrap_or_else(|| {
            let saved = backlog.saved_seq(producer);
            Progress { taken: saved, accepted: saved }
        })
    }

    fn answer(&self, backlog: &Backlog, producer: ProducerId, objection: Option<Objection>) -> Answer {
        let Progress { taken, accepted } = self.progress(backlog, producer);
        Answer {
            accepted_through: accepted,
            saved_through: backlog.saved_seq(producer),
            refusal: objection.map(|(reason, detail)| Refusal { reason, next_seq: taken + 1, detail }),
            receipt: self.receipt.clone(),
        }
    }

    fn check_room<P: AsRef<[u8]>>(&self, backlog: &Backlog, run: &Run<P>) -> Result<(), Objection> {
        let (messages, bytes) = (run.payloads.len() as u64, run.bytes() as u64);
        let unsaved = self.packer.position() - backlog.saved_position();
        let unsaved_bytes = (backlog.bytes() + self.packer.unsealed_bytes()) as u64;
        let producers = backlog.saved().map_or(0, |saved| saved.counts.producers()) + self.active.len();
        if messages > self.window_messages || bytes > self.window_bytes {
            Err((Reason::TooLarge, "the request is larger than the whole window".to_owned()))
        } else if run.first_seq == 1 && producers >= PRODUCERS_MAX {
            Err((Reason::TooLarge, format!("the stream has its limit of {PRODUCERS_MAX} producers; reuse a name")))
        } else if unsaved + messages > self.window_messages || unsaved_bytes + bytes > self.window_bytes {
            Err((Reason::WindowFull, format!("{unsaved} messages, {unsaved_bytes} bytes, are waiting to be saved")))
        } else {
            Ok(())
        }
    }
}

/// The part of a request that comes after `taken`.
fn new_part<P: AsRef<[u8]>>(run: Run<P>, taken: u64) -> Result<Run<P>, Objection> {
    if run.name.len() > PRODUCER_NAME_BYTES_MAX {
        return Err((Reason::TooLarge, format!("a producer's name may have {PRODUCER_NAME_BYTES_MAX} bytes")));
    }
    if run.payloads.iter().any(|payload| payload.as_ref().len() > PAYLOAD_BYTES_MAX) {
        return Err((Reason::TooLarge, format!("a payload may have {PAYLOAD_BYTES_MAX} bytes")));
    }
    if !run.payloads.is_empty() && !(1..=taken + 1).contains(&run.first_seq) {
        return Err((Reason::OutOfSequence, format!("the next message is {}, not {}", taken + 1, run.first_seq)));
    }
    let repeats = (taken + 1).saturating_sub(run.first_seq);
    Ok(Run { first_seq: taken + 1, payloads: run.payloads.get(repeats as usize..).unwrap_or_default(), ..run })
}

fn storage_failed(failure: &str) -> Objection {
    (Reason::StorageFailed, failure.to_owned())
}
