//! A producer at a steady rate. It takes the sender at its word: what is accepted is not sent again on a new call.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};
use tokio_stream::wrappers::ReceiverStream;

use super::api::refusal::Reason;
use super::api::sender_client::SenderClient;
use super::api::{Attributes, Header, Placement, SubmitRequest, SubmitResponse};
use super::{KeptReceipt, RETRY_PAUSE, SILENCE_MAX, Shared, digest_of};
use crate::record::{Event, Name, Refusal, Run};

const TICK: Duration = Duration::from_millis(5);
/// With one payload of 64 KiB among them, this many stay well under the 1 MiB of a request.
const REQUEST_MESSAGES_MAX: u64 = 500;
/// Bounds what is sent in vain behind a refusal.
const UNACCEPTED_MESSAGES_MAX: u64 = 2000;
/// One receipt in this many is kept for checking.
const RECEIPT_STRIDE: u32 = 16;

pub struct Producer {
    shared: Arc<Shared>,
    name: Name,
    messages_per_s: f64,
    start: Instant,
    submitted: u64,
    accepted: u64,
    saved: u64,
    /// It has been told the positions up to here.
    placed: u64,
    /// Unknown until the sender has said, on this call, where it stands.
    next_seq: Option<u64>,
    quiet_until: Instant,
}

impl Producer {
    pub fn new(shared: Arc<Shared>, messages_per_s: f64) -> Producer {
        let (name, start) = (format!("w{:012x}", rand::random::<u64>() >> 16).into(), Instant::now());
        let (submitted, accepted, saved, placed) = (0, 0, 0, 0);
        Producer {
            shared,
            name,
            messages_per_s,
            start,
            submitted,
            accepted,
            saved,
            placed,
            next_seq: None,
            quiet_until: start,
        }
    }

    pub async fn run(mut self, senders: Vec<String>) {
        for sender in senders.iter().cycle() {
            if self.call(sender).await.is_ok() {
                break;
            }
            sleep(RETRY_PAUSE).await;
        }
        self.shared.producers_done.fetch_add(1, SeqCst);
    }

    async fn call(&mut self, sender: &str) -> Result<()> {
        let (requests, outgoing) = mpsc::channel(8);
        let mut client = SenderClient::new(self.shared.connect(sender).await?);
        let mut answers = timeout(SILENCE_MAX, client.submit(ReceiverStream::new(outgoing))).await??.into_inner();
        let (mut ticks, mut heard) = (interval(TICK), Instant::now());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        self.next_seq = None;
        while !(self.shared.draining.load(SeqCst) && self.saved.min(self.placed) >= self.submitted) {
            tokio::select! {
                answer = answers.message() => {
                    self.hear(answer?.context("the call ended")?);
                    heard = Instant::now();
                }
                _ = ticks.tick() => {
                    ensure!(heard.elapsed() < SILENCE_MAX, "the sender is silent");
                    while let Ok(slot) = requests.try_reserve() && let Some(request) = self.next_request() {
                        slot.send(SubmitRequest { stream: self.shared.stream_field(), ..request });
                    }
                }
            }
        }
        Ok(())
    }

    fn hear(&mut self, answer: SubmitResponse) {
        let refusal = note_answer(&self.shared, &self.name, &answer);
        if let Some(refusal) = refusal {
            (self.next_seq, self.quiet_until) = (refusal.next_seq(), Instant::now() + RETRY_PAUSE);
        }
        if refusal == Some(Refusal::CatchingUp) {
            return;
        }
        for &Placement { first_seq, count, first_position: position } in &answer.positions {
            self.shared.recorder.note(Event::Placed { producer: self.name.clone(), first_seq, count, position });
            self.placed = self.placed.max(first_seq + count - 1);
        }
        self.accepted = answer.accepted_through;
        self.next_seq.get_or_insert(self.accepted + 1);
        if answer.saved_through > self.saved {
            self.shared.saved_messages.fetch_add(answer.saved_through - self.saved, SeqCst);
            self.saved = answer.saved_through;
            if rand::random_ratio(1, RECEIPT_STRIDE) {
                let receipt = KeptReceipt { producer: self.name.clone(), saved: self.saved, bytes: answer.receipt };
                self.shared.receipts.lock().unwrap().push(receipt);
            }
        }
    }

    fn next_request(&mut self) -> Option<SubmitRequest> {
        if Instant::now() < self.quiet_until {
            return None;
        }
        let Some(next_seq) = self.next_seq else {
            self.quiet_until = Instant::now() + RETRY_PAUSE;
            // Now and then from further back than a restarted sender remembers.
            let back = if rand::random_ratio(1, 4) { rand::random_range(0..=self.placed.min(20_000)) } else { 0 };
            return Some(SubmitRequest { positions_from: self.placed + 1 - back, ..question(&self.name) });
        };
        let last = self.due().min(self.accepted + UNACCEPTED_MESSAGES_MAX).min(next_seq + REQUEST_MESSAGES_MAX - 1);
        if last < next_seq {
            return None;
        }
        // A resend must always be safe, so some requests overlap the one before.
        let first = if rand::random_ratio(1, 8) { next_seq.saturating_sub(3).max(1) } else { next_seq };
        (self.next_seq, self.submitted) = (Some(last + 1), self.submitted.max(last));
        Some(note_request(&self.shared, &self.name, first, last))
    }

    /// The last seq that should have been submitted by now.
    fn due(&self) -> u64 {
        let scheduled = (self.start.elapsed().as_secs_f64() * self.messages_per_s) as u64;
        if self.shared.draining.load(SeqCst) { self.submitted } else { scheduled }
    }
}

/// Only asks for progress.
pub fn question(producer: &str) -> SubmitRequest {
    SubmitRequest { producer: producer.to_owned(), first_seq: 1, payloads: Vec::new(), ..Default::default() }
}

pub fn note_request(shared: &Shared, producer: &Name, first_seq: u64, last_seq: u64) -> SubmitRequest {
    let payloads: Vec<_> = (first_seq..=last_seq).map(|seq| payload(producer, seq)).collect();
    let attributes: Vec<_> = (first_seq..=last_seq).map(attributes).collect();
    let digests = payloads.iter().zip(&attributes).map(|(payload, it)| digest_of(payload, it.as_ref())).collect();
    shared.recorder.note(Event::Submitted(Run { producer: producer.clone(), first_seq, digests }));
    let attributes = attributes.into_iter().map(Option::unwrap_or_default).collect();
    SubmitRequest { producer: producer.to_string(), first_seq, payloads, attributes, ..Default::default() }
}

pub fn note_answer(shared: &Shared, producer: &Name, answer: &SubmitResponse) -> Option<Refusal> {
    let refusal = answer.refusal.as_ref().map(|refusal| match (refusal.reason(), refusal.next_seq) {
        (Reason::WindowFull, next_seq) => Refusal::WindowFull { next_seq },
        (Reason::OutOfSequence, next_seq) => Refusal::OutOfSequence { next_seq },
        (Reason::StorageFailed, next_seq) => Refusal::StorageFailed { next_seq },
        (Reason::CatchingUp, _) => Refusal::CatchingUp,
        (Reason::TooLarge | Reason::Unverifiable | Reason::Unspecified, _) => Refusal::Other,
    });
    let (accepted, saved, has_receipt) = (answer.accepted_through, answer.saved_through, !answer.receipt.is_empty());
    shared.recorder.note(Event::Answered { producer: producer.clone(), accepted, saved, refusal, has_receipt });
    refusal
}

/// One message in seven has some, with every mixture of absent and empty parts.
fn attributes(seq: u64) -> Option<Attributes> {
    let bytes = |choice: u64| (choice > 0).then(|| seq.to_le_bytes().repeat(choice as usize - 1));
    seq.is_multiple_of(7).then(|| Attributes {
        deadline_unix_us: seq.is_multiple_of(2).then_some(seq),
        created_unix_us: (!seq.is_multiple_of(4)).then_some(seq),
        key: bytes(seq % 3),
        headers: (0..seq % 5)
            .map(|index| Header { name: "h".repeat(index as usize % 2), value: bytes(index) })
            .collect(),
        is_null: seq.is_multiple_of(2 * 61) && !seq.is_multiple_of(4001),
        is_time_of_attempt: false,
    })
}

/// Incompressible and the same at each resend. Most are 1,000 bytes; a few have the least and the greatest size.
fn payload(producer: &str, seq: u64) -> Vec<u8> {
    let bytes = match seq {
        1 => 16,
        _ if seq.is_multiple_of(4001) => 64 << 10,
        _ if seq.is_multiple_of(61) => 0,
        _ => 1000,
    };
    let mut payload = vec![0; bytes];
    blake3::Hasher::new().update(&seq.to_le_bytes()).update(producer.as_bytes()).finalize_xof().fill(&mut payload);
    payload
}
