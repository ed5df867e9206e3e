//! The second pass: with the whole stream known, each answer must have been true when it was given.

use std::collections::{HashMap, VecDeque};

use super::output::Stream;
use super::{Breach, Verdict};
use crate::record::{Entry, Event, Name, ReadEnd, Refusal, Run};

pub fn check<'a>(record: &'a [Entry], stream: &'a Stream<'a>, verdict: &'a mut Verdict) {
    let (producers, reads, known) = Default::default();
    let mut replay = Replay { stream, verdict, producers, reads, known, survivors: survivors_of_disk_losses(record) };
    record.iter().for_each(|entry| replay.step(entry));
}

/// For each time that the sender's disk came into doubt, how far each producer was saved by then.
fn survivors_of_disk_losses(record: &[Entry]) -> VecDeque<HashMap<&Name, u64>> {
    let (mut survivors, mut saved_so_far) = (VecDeque::new(), HashMap::new());
    for entry in record {
        match &entry.event {
            Event::Answered { producer, saved, refusal: None, .. } => _ = saved_so_far.insert(producer, *saved),
            Event::SenderDiskDoubted(true) => survivors.push_back(saved_so_far.clone()),
            _ => {}
        }
    }
    survivors
}

struct Replay<'a> {
    stream: &'a Stream<'a>,
    verdict: &'a mut Verdict,
    producers: HashMap<&'a Name, Counts>,
    reads: HashMap<u64, Read>,
    known: Known,
    /// For the losses still to come. What one of them takes is resent, and gets a later place than it was accepted at.
    survivors: VecDeque<HashMap<&'a Name, u64>>,
}

/// What the clients knew at this point of the record.
#[derive(Default)]
struct Known {
    /// The highest position that was saved or output.
    settled_through: u64,
    /// The highest position that was accepted on a disk still trusted.
    accepted_through: u64,
    released_through: u64,
    window: Option<u64>,
    sender_disk_doubted: bool,
    receiver_away: bool,
    both_copies_harmed: bool,
    stop_allowed: bool,
}

#[derive(Default)]
struct Counts {
    submitted: u64,
    accepted: u64,
    saved: u64,
    /// What was submitted when the receiver was last within reach.
    savable: u64,
}

struct Read {
    next: u64,
    /// All up to here was settled before the call began.
    owed_through: u64,
}

impl<'a> Replay<'a> {
    fn step(&mut self, entry: &'a Entry) {
        match &entry.event {
            Event::Submitted(run) => self.submit(run, entry),
            Event::Answered { refusal: Some(Refusal::CatchingUp), .. } => self.verdict.count("refusals", 1),
            Event::Answered { producer, accepted, saved, refusal, has_receipt } => {
                self.check_counts(producer, *accepted, *saved, *has_receipt, entry);
                self.believe(producer, *accepted, *saved, entry);
                refusal.iter().for_each(|&refusal| self.check_refusal(refusal, *accepted, entry));
            }
            Event::ToldSaved(run) => {
                for (seq, &digest) in (run.first_seq..).zip(&run.digests) {
                    let output = self.stream.digest_of(&run.producer, seq);
                    self.verdict.require(output.is_some(), Breach::Lost, entry);
                    self.verdict.require(output.is_none_or(|output| output == digest), Breach::Mistaken, entry);
                }
            }
            Event::ReceiptChecked { producer, saved, covers } => {
                let needed = self.stream.position_of(producer, *saved);
                self.verdict.require(covers.is_some() && *covers >= needed, Breach::BadReceipt, entry);
                self.verdict.count("receipts", 1);
            }
            Event::ReadAsked { call, from } => {
                self.reads.insert(*call, Read { next: *from, owed_through: self.known.settled_through });
            }
            Event::Output { call, position, run } => {
                let next = position + run.digests.len() as u64;
                self.reads.entry(*call).and_modify(|read| read.next = next);
                self.known.settled_through = self.known.settled_through.max(next - 1);
            }
            Event::ReadEnded { call, end } => self.end_read(*call, end, entry),
            Event::Released { through } => self.known.released_through = *through,
            Event::SenderDiskDoubted(doubted) => self.doubt_sender_disk(*doubted),
            Event::ReceiverAway(away) => self.set_receiver_away(*away),
            Event::BothCopiesHarmed => self.known.both_copies_harmed = true,
            Event::StopAllowed(allowed) => self.known.stop_allowed = *allowed,
            Event::Window { messages } => self.known.window = Some(*messages),
            _ => {}
        }
    }

    fn submit(&mut self, run: &'a Run, entry: &Entry) {
        let counts = self.producers.entry(&run.producer).or_default();
        let last = run.first_seq + run.digests.len() as u64 - 1;
        if last > counts.submitted {
            let position = self.stream.position_of(&run.producer, counts.submitted + 1);
            let taken = self.known.accepted_through.max(self.known.settled_through);
            self.verdict.require(position.is_none_or(|position| position > taken), Breach::Overtaken, entry);
            counts.submitted = last;
        }
    }

    fn check_counts(&mut self, producer: &'a Name, accepted: u64, saved: u64, has_receipt: bool, entry: &Entry) {
        let (before, known) = (self.producers.entry(producer).or_default(), &self.known);
        let mut require = |holds, breach| self.verdict.require(holds, breach, entry);
        require(saved <= accepted && accepted <= before.submitted, Breach::ImpossibleCounts);
        require(accepted >= before.accepted, Breach::AcceptedWentBack);
        require(saved >= before.saved, Breach::SavedWentBack);
        require(saved <= before.saved || has_receipt, Breach::BadReceipt);
        require(!known.receiver_away || saved <= before.savable, Breach::SavedEarly);
        require(known.window.is_none_or(|window| accepted <= saved + window), Breach::WindowExceeded);
        self.verdict.count("answers", 1);
    }

    /// Adds an answer to what the clients know.
    fn believe(&mut self, producer: &'a Name, accepted: u64, saved: u64, entry: &Entry) {
        let (counts, known) = (self.producers.entry(producer).or_default(), &mut self.known);
        let position_of = |seq| self.stream.position_of(producer, seq);
        self.verdict.require(saved == 0 || position_of(saved).is_some(), Breach::Lost, entry);
        counts.saved = counts.saved.max(saved);
        known.settled_through = known.settled_through.max(position_of(saved).unwrap_or(0));
        if !known.sender_disk_doubted {
            counts.accepted = counts.accepted.max(accepted);
            let survives = self.survivors.front().map_or(accepted, |saved| saved.get(producer).copied().unwrap_or(0));
            known.accepted_through = known.accepted_through.max(position_of(accepted.min(survives)).unwrap_or(0));
        }
    }

    fn check_refusal(&mut self, refusal: Refusal, accepted: u64, entry: &Entry) {
        self.verdict.require(refusal.next_seq().is_some_and(|next| next > accepted), Breach::FalseRefusal, entry);
        self.verdict.count("refusals", 1);
    }

    fn end_read(&mut self, call: u64, end: &ReadEnd, entry: &Entry) {
        let Some(read) = self.reads.remove(&call) else { return };
        let known = &self.known;
        match end {
            ReadEnd::Complete => {
                self.verdict.require(read.next > read.owed_through, Breach::StaleRead, entry);
                self.verdict.count("reads to the end", 1);
            }
            ReadEnd::OutOfRange(_) => {
                let is_excused = read.next <= known.released_through || known.both_copies_harmed;
                self.verdict.require(is_excused, Breach::Unreadable, entry);
            }
            ReadEnd::Fatal(_) => {
                self.verdict.require(known.both_copies_harmed || known.stop_allowed, Breach::Unreadable, entry)
            }
            ReadEnd::Broken => {}
        }
    }

    #[expect(clippy::iter_over_hash_type, reason = "each producer is treated alike")]
    fn doubt_sender_disk(&mut self, doubted: bool) {
        self.known.sender_disk_doubted = doubted;
        self.survivors.pop_front_if(|_| doubted);
        for counts in self.producers.values_mut() {
            counts.accepted = 0;
        }
    }

    #[expect(clippy::iter_over_hash_type, reason = "each producer is treated alike")]
    fn set_receiver_away(&mut self, away: bool) {
        self.known.receiver_away = away;
        for counts in self.producers.values_mut() {
            counts.savable = counts.submitted;
        }
    }
}
