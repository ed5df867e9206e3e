//! Submits messages and sends them again, across refusals and restarts, until they are saved.

use bytes::Bytes;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;
use tonic::transport::Channel;

use crate::PAYLOAD_BYTES_MAX;
use crate::backlog::Backlog;
use crate::channel::{RETRY_GAP, is_transient};
use crate::v1::refusal::Reason;
use crate::v1::sender_client::SenderClient;
use crate::v1::{Refusal, SubmitRequest, SubmitResponse};

/// Between [`Producer::send`] and the task that submits.
const QUEUED_MESSAGES_MAX: usize = 1024;

/// Numbers its messages from 1. The sender skips those that it already has under this name, so a name must never be
/// used again for different messages.
pub struct Producer {
    payloads: mpsc::Sender<Bytes>,
    progress: watch::Receiver<Progress>,
    task: JoinHandle<Result<(), ProducerError>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The number of the last message that the producer has taken on.
    pub given: u64,
    /// How many the sender already had under this name when it first answered.
    pub skipped: Option<u64>,
    pub saved_through: u64,
    /// The receipt behind `saved_through`.
    pub receipt: Bytes,
    /// Why the last call ended, until more is saved.
    pub obstacle: Option<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum ProducerError {
    #[error("a message has {0} bytes, and the limit is {PAYLOAD_BYTES_MAX}")]
    PayloadTooLarge(usize),
    #[error("the sender refused: {0}")]
    Refused(String),
    #[error("the sender reported {saved} messages saved, and now knows of only {accepted}")]
    SavedWentBack { saved: u64, accepted: u64 },
    #[error("the producer has stopped, and `finish` tells why")]
    Stopped,
}

impl Producer {
    /// Must be called within a Tokio runtime.
    pub fn start(channel: Channel, name: String) -> Producer {
        Producer::start_after(channel, name, 0)
    }

    /// For a program that has restarted, and knows that its first `saved_through` messages are saved. It gives the rest
    /// again in the same order, and the sender skips those that it has.
    pub fn start_after(channel: Channel, name: String, saved_through: u64) -> Producer {
        let (payloads, input) = mpsc::channel(QUEUED_MESSAGES_MAX);
        let (report, progress) =
            watch::channel(Progress { given: saved_through, saved_through, ..Progress::default() });
        let (client, backlog) = (SenderClient::new(channel), Backlog::after(saved_through));
        let submitter = Submitter { client, name, input: Some(input), backlog, batch_max: usize::MAX, report };
        Producer { payloads, progress, task: tokio::spawn(submitter.run()) }
    }

    /// Waits while too much is unsaved. That it returns says nothing about the message's fate.
    pub async fn send(&self, payload: Bytes) -> Result<(), ProducerError> {
        if payload.len() > PAYLOAD_BYTES_MAX {
            return Err(ProducerError::PayloadTooLarge(payload.len()));
        }
        self.payloads.send(payload).await.map_err(|_| ProducerError::Stopped)
    }

    pub fn progress(&self) -> watch::Receiver<Progress> {
        self.progress.clone()
    }

    /// Waits until every message is saved.
    pub async fn finish(self) -> Result<Progress, ProducerError> {
        drop(self.payloads);
        self.task.await.map_err(|_| ProducerError::Stopped)??;
        Ok(self.progress.borrow().clone())
    }
}

struct Submitter {
    client: SenderClient<Channel>,
    name: String,
    /// `None` once the producer has finished giving.
    input: Option<mpsc::Receiver<Bytes>>,
    backlog: Backlog,
    /// Shrinks if the sender's window turns out to be smaller than a request.
    batch_max: usize,
    report: watch::Sender<Progress>,
}

/// Why a call ended early.
enum Interruption {
    Passing(String),
    Final(ProducerError),
}

impl From<Status> for Interruption {
    fn from(status: Status) -> Interruption {
        if is_transient(&status) {
            Interruption::Passing(format!("the sender does not answer: {}", status.message()))
        } else {
            Interruption::Final(ProducerError::Refused(status.message().to_owned()))
        }
    }
}

impl Submitter {
    /// A refusal ends the call. The requests behind the refused one would all be refused too, and a new call is the
    /// simplest way to tell their answers from fresh ones.
    async fn run(mut self) -> Result<(), ProducerError> {
        loop {
            match self.call().await {
                Ok(()) => return Ok(()),
                Err(Interruption::Final(error)) => return Err(error),
                Err(Interruption::Passing(why)) => self.report.send_modify(|progress| progress.obstacle = Some(why)),
            }
            tokio::time::sleep(RETRY_GAP).await;
        }
    }

    async fn call(&mut self) -> Result<(), Interruption> {
        let (requests, outgoing) = mpsc::channel(1);
        requests.try_send(self.request(1, Vec::new())).expect("a new channel has room");
        let mut answers = self.client.submit(ReceiverStream::new(outgoing)).await?.into_inner();
        let mut sent_through = self.handle_answer(answers.message().await?, 0)?;
        let mut batch_largest = 0;
        while self.input.is_some() || !self.backlog.is_empty() {
            tokio::select! {
                biased;
                answer = answers.message() => {
                    sent_through = sent_through.max(self.handle_answer(answer?, batch_largest)?);
                }
                Ok(slot) = requests.reserve(), if sent_through < self.backlog.last_seq() => {
                    let payloads = self.backlog.batch(sent_through + 1, self.batch_max);
                    let count = payloads.len();
                    slot.send(self.request(sent_through + 1, payloads));
                    (sent_through, batch_largest) = (sent_through + count as u64, batch_largest.max(count));
                }
                () = self.take_input(), if self.input.is_some() && self.backlog.has_room() => {}
            }
        }
        Ok(())
    }

    async fn take_input(&mut self) {
        let mut payloads = Vec::new();
        if let Some(input) = &mut self.input
            && input.recv_many(&mut payloads, QUEUED_MESSAGES_MAX).await == 0
        {
            self.input = None;
        }
        payloads.into_iter().for_each(|payload| self.backlog.push(payload));
        self.backlog.release_through(self.report.borrow().saved_through);
        self.report.send_modify(|progress| progress.given = self.backlog.last_seq());
    }

    /// Returns how far the sender has accepted.
    fn handle_answer(&mut self, answer: Option<SubmitResponse>, batch_largest: usize) -> Result<u64, Interruption> {
        let answer = answer.ok_or_else(|| Status::unavailable("it ended the call"))?;
        if let Some(refusal) = answer.refusal {
            return Err(self.handle_refusal(refusal, batch_largest));
        }
        let (saved, accepted) = (self.report.borrow().saved_through, answer.accepted_through);
        if accepted < saved {
            return Err(Interruption::Final(ProducerError::SavedWentBack { saved, accepted }));
        }
        self.backlog.release_through(answer.saved_through);
        self.report.send_modify(|progress| {
            progress.skipped.get_or_insert(accepted);
            if answer.saved_through > saved {
                (progress.saved_through, progress.receipt) = (answer.saved_through, answer.receipt);
                progress.obstacle = None;
            }
        });
        Ok(accepted)
    }

    fn handle_refusal(&mut self, refusal: Refusal, batch_largest: usize) -> Interruption {
        if refusal.reason() == Reason::TooLarge {
            self.batch_max = batch_largest / 2;
        }
        match self.batch_max {
            0 => Interruption::Final(ProducerError::Refused(refusal.detail)),
            _ => Interruption::Passing(format!("{}: {}", refusal.reason().as_str_name(), refusal.detail)),
        }
    }

    fn request(&self, first_seq: u64, payloads: Vec<Bytes>) -> SubmitRequest {
        SubmitRequest { producer: self.name.clone(), first_seq, payloads }
    }
}
