//! The promises, checked against one slow and obvious record of the run.

use std::collections::BTreeMap;

use bytes::Bytes;
use scree_base::PublicKey;
use scree_stream::{Answer, Horizon, MAIN, Message, Settings, verify_receipt_of};

use super::{TWIN_PREFIX, payload, producer_name};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{check}: {detail}")]
pub struct Violation {
    pub check: &'static str,
    pub detail: String,
}

/// Returns a [`Violation`] of `$check` unless `$holds`.
macro_rules! require {
    ($holds:expr, $check:literal, $($detail:tt)+) => {
        if !$holds {
            return Err($crate::clients::Violation { check: $check, detail: format!($($detail)+) });
        }
    };
}
pub(crate) use require;

pub struct Checker {
    root: PublicKey,
    stream_name: String,
    window: u64,
    producers: Vec<Producer>,
    /// Producer and seq, by position. The twins' messages are in `twin_stream`.
    stream: Vec<Option<(usize, u64)>>,
    twin_stream: BTreeMap<u64, Message>,
    /// The payloads under each of the twins' names.
    pub twin_output: BTreeMap<Bytes, Vec<Bytes>>,
    /// The highest position that the receiver has really signed for.
    signed: u64,
    /// The last receipt that was verified, and its position. That spares verifying it again for each producer.
    receipt: (Bytes, u64),
    /// Orders submissions and acceptances.
    tick: u64,
}

#[derive(Default)]
struct Producer {
    /// The tick at which each message was first submitted.
    submitted: Vec<u64>,
    /// For each disk that a sender has run on, when each message was first answered as accepted.
    accepted: BTreeMap<u32, Vec<u64>>,
    /// For each saved message, the position of the receipt that it first came with.
    saved: Vec<u64>,
    /// The last seq that any reader has seen.
    output: u64,
}

impl Checker {
    pub fn new(root: PublicKey, producers: usize, settings: &Settings) -> Checker {
        let producers = (0..producers).map(|_| Producer::default()).collect();
        let (twin_stream, twin_output) = Default::default();
        Checker {
            root,
            stream_name: crate::switch::apply(settings).declaration.as_ref().map_or(MAIN, |it| &it.name).to_owned(),
            window: settings.window_messages,
            producers,
            stream: Vec::new(),
            twin_stream,
            twin_output,
            signed: 0,
            receipt: (Bytes::new(), 0),
            tick: 0,
        }
    }

    pub fn producers(&self) -> usize {
        self.producers.len()
    }

    pub fn submitted(&self, producer: usize) -> u64 {
        self.producers[producer].submitted.len() as u64
    }

    pub fn saved(&self, producer: usize) -> u64 {
        self.producers[producer].saved.len() as u64
    }

    /// The last position that any reader has seen.
    pub fn output(&self) -> u64 {
        self.stream.len() as u64
    }

    pub fn signed(&self) -> u64 {
        self.signed
    }

    /// The position of the highest receipt with which a message was reported saved.
    pub fn saved_position(&self) -> u64 {
        self.producers.iter().filter_map(|producer| producer.saved.last().copied()).max().unwrap_or(0)
    }

    /// All that was ever submitted is saved and output.
    pub fn is_drained(&self) -> bool {
        (0..self.producers()).all(|id| [self.saved(id), self.producers[id].output] == [self.submitted(id); 2])
    }

    /// It is saved, output or accepted under `disk`, and the stream does not have it at or before `expendable`.
    pub fn is_owed(&self, message: &Message, disk: Option<u32>, expendable: u64) -> bool {
        let Ok(id) = self.check_authentic(message) else {
            return message.position > expendable && self.twin_stream.get(&message.position) == Some(message);
        };
        let producer = &self.producers[id];
        let accepted = disk.and_then(|disk| producer.accepted.get(&disk)).map_or(0, Vec::len) as u64;
        message.seq <= accepted.max(self.saved(id)).max(producer.output)
            && !self.stream.iter().take(expendable as usize).any(|&it| it == Some((id, message.seq)))
    }

    pub fn note_submitted(&mut self, producer: usize, through: u64) {
        self.tick += 1;
        extend_to(&mut self.producers[producer].submitted, through, self.tick);
    }

    /// Tell it whenever the receiver may have given a receipt, before the sender can have heard of it.
    pub fn note_signed(&mut self, position: u64) {
        self.signed = self.signed.max(position);
    }

    /// `disk` changes whenever the sender's is replaced. `saved_watermark` is the least that this process may report.
    pub fn check_answer(
        &mut self,
        disk: u32,
        id: usize,
        saved_watermark: u64,
        answer: &Answer,
    ) -> Result<(), Violation> {
        let (accepted, saved) = (answer.accepted_through, answer.saved.seq);
        let position = self.check_receipt(&answer.receipt)?;
        let producer = &mut self.producers[id];
        let acceptances = producer.accepted.entry(disk).or_default();
        let was_accepted = acceptances.len() as u64;
        require!(accepted >= was_accepted, "accepted went back", "p{id} from {was_accepted} to {accepted}");
        require!(accepted <= producer.submitted.len() as u64, "accepted unsubmitted", "p{id} #{accepted}");
        require!(saved >= saved_watermark, "saved went back", "p{id} from {saved_watermark} to {saved}");
        require!(saved <= accepted, "saved over accepted", "p{id} has {saved} and {accepted}");
        require!(accepted - saved <= self.window, "window", "p{id} has {saved} saved and {accepted} accepted");
        require!(answer.refusal.as_ref().is_none_or(|refusal| refusal.next_seq > accepted), "refusal", "{answer:?}");
        self.tick += 1;
        extend_to(acceptances, accepted, self.tick);
        extend_to(&mut producer.saved, saved, position);
        Ok(())
    }

    pub fn check_horizon(&self, horizon: &Horizon) -> Result<(), Violation> {
        let (through, output) = (horizon.through, self.output());
        require!(!horizon.caught_up || through >= output, "answered behind", "at {through}, after output of {output}");
        let saved = self.saved_position();
        require!(!horizon.is_serving || through >= saved, "served behind", "at {through}, after {saved} were saved");
        Ok(())
    }

    /// A message that any reader got, for the first time or again.
    pub fn check_message(&mut self, message: &Message) -> Result<(), Violation> {
        let Message { position, seq, .. } = *message;
        if message.producer.starts_with(TWIN_PREFIX.as_bytes()) {
            return self.check_twin_message(message);
        }
        let id = self.check_authentic(message)?;
        if let Some(&earlier) = self.stream.get(position as usize - 1) {
            require!(
                earlier == Some((id, seq)),
                "position changed",
                "{position} was {earlier:?}, and is now p{id} #{seq}"
            );
            return Ok(());
        }
        let last = self.producers[id].output;
        require!(position == self.output() + 1, "gap", "position {position} follows {}", self.output());
        require!(seq == last + 1, "not once and in order", "p{id} #{seq} follows #{last}, at {position}");
        self.producers[id].output = seq;
        self.stream.push(Some((id, seq)));
        Ok(())
    }

    fn check_twin_message(&mut self, message: &Message) -> Result<(), Violation> {
        let (position, output) = (message.position, self.output());
        if position <= output {
            let earlier = self.twin_stream.get(&position);
            require!(earlier == Some(message), "position changed", "{earlier:?} is now {message:?}");
            return Ok(());
        }
        let payloads = self.twin_output.entry(message.producer.clone()).or_default();
        require!(position == output + 1, "gap", "position {position} follows {output}");
        require!(message.seq == payloads.len() as u64 + 1, "not once and in order", "{message:?} after {payloads:?}");
        payloads.push(message.payload.clone());
        self.twin_stream.insert(position, message.clone());
        self.stream.push(None);
        Ok(())
    }

    /// A producer really submitted this message. Says which.
    fn check_authentic(&self, message: &Message) -> Result<usize, Violation> {
        let Message { position, seq, .. } = *message;
        let id = (0..self.producers.len()).find(|&id| producer_name(id).as_bytes() == message.producer);
        let id = id.filter(|&id| (1..=self.submitted(id)).contains(&seq));
        let id = id.ok_or_else(|| Violation { check: "forged", detail: format!("{message:?}") })?;
        require!(message.payload == payload(id, seq), "altered", "p{id} #{seq} at {position}");
        Ok(id)
    }

    /// What can be judged only once positions are known. `disk` is the sender's last.
    pub fn check_stream(&self, disk: u32) -> Result<(), Violation> {
        let mut latest_submission = 0;
        for (position, &message) in (1..).zip(&self.stream) {
            let Some((id, seq)) = message else { continue };
            let (producer, index) = (&self.producers[id], seq as usize - 1);
            let is_covered = producer.saved.get(index).is_none_or(|&receipt| receipt >= position);
            require!(is_covered, "receipt too short", "p{id} #{seq} was reported saved, and is at {position}");
            let accepted = producer.accepted.get(&disk).and_then(|ticks| ticks.get(index));
            let is_in_time = accepted.is_none_or(|&accepted| accepted > latest_submission);
            require!(is_in_time, "overtaken", "p{id} #{seq} follows one that was submitted after it was accepted");
            latest_submission = latest_submission.max(producer.submitted[index]);
        }
        Ok(())
    }

    fn check_receipt(&mut self, receipt: &Bytes) -> Result<u64, Violation> {
        if receipt.is_empty() || *receipt != self.receipt.0 {
            let invalid = |error| Violation { check: "invalid receipt", detail: format!("{error}") };
            self.receipt = (
                receipt.clone(),
                verify_receipt_of(&self.stream_name, receipt, &self.root).map_err(invalid)?.mark.position,
            );
        }
        let position = self.receipt.1;
        require!(position <= self.signed, "saved early", "through {position}; the receiver signed {}", self.signed);
        Ok(position)
    }
}

fn extend_to(list: &mut Vec<u64>, length: u64, value: u64) {
    list.resize(list.len().max(length as usize), value);
}
