//! What a program gives its messages to.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use tokio::sync::{oneshot, watch};

use crate::channel::Channel;
use crate::intake::{Intake, Queued};
use crate::submitter::{Options, Submitter};
use crate::ticket::Ticket;
use crate::v1::Bookmark;
use crate::{ATTRIBUTES_BYTES_MAX, Draft, PAYLOAD_BYTES_MAX, ProducerError, Progress};

/// A name for one run of a program. It is random, and shows its date so that the stream can forget it in time.
pub fn dated_name(label: &str) -> String {
    let unix_s = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs());
    format!("{label}-{:032x}@{unix_s:010}", rand::random::<u128>())
}

/// Numbers its messages from 1. The sender skips those that it already has under this name, and if it has others under
/// the same numbers, the producer fails with [`ProducerError::Conflict`].
pub struct Producer {
    input: Input,
    progress: watch::Receiver<Progress>,
    /// The task's own handle would keep the file descriptors of its runtime open after that has ended.
    outcome: oneshot::Receiver<Result<(), ProducerError>>,
}

/// The input ends when this is dropped.
struct Input(Arc<Intake>);

impl Producer {
    /// Must be called within a Tokio runtime.
    pub fn start(channel: impl Into<Channel>, name: String) -> Producer {
        Producer::start_after(channel, name, 0)
    }

    /// Like [`Producer::resume`], for a program that has kept only the number. To compare the messages that follow it,
    /// the sender needs them in its log, so after pruning this can fail with [`ProducerError::Unverifiable`].
    pub fn start_after(channel: impl Into<Channel>, name: String, saved_through: u64) -> Producer {
        Producer::resume(channel, name, Bookmark { seq: saved_through, checksum: Bytes::new() })
    }

    /// For a program that has restarted. It gives the messages after the bookmark again in the same order, and the
    /// sender skips those that it has.
    pub fn resume(channel: impl Into<Channel>, name: String, bookmark: Bookmark) -> Producer {
        Producer::with_options(channel, name, Options { after: bookmark, ..Options::default() })
    }

    /// The same for a program that may pause for up to `patience` among those messages. After pruning they are verified
    /// only as a whole, and a longer pause is taken to be a wait for a ticket, which must fail.
    pub fn resume_with_patience(
        channel: impl Into<Channel>,
        name: String,
        bookmark: Bookmark,
        patience: Duration,
    ) -> Producer {
        Producer::with_options(channel, name, Options { after: bookmark, patience, ..Options::default() })
    }

    pub fn with_options(channel: impl Into<Channel>, name: String, options: Options) -> Producer {
        let intake = Arc::new(Intake::new(options.after.seq, options.unsaved_max, options.unsaved_bytes_max));
        let (submitter, progress) = Submitter::new(channel.into(), name, options, intake.clone());
        let (report, outcome) = oneshot::channel();
        tokio::spawn(async { report.send(submitter.run().await).ok() });
        Producer { input: Input(intake), progress, outcome }
    }

    /// Waits while too much is unsaved. That it returns says nothing about the message's fate.
    pub async fn send(&self, payload: Bytes) -> Result<(), ProducerError> {
        self.send_draft(Draft::new(payload)).await
    }

    /// The same for a message that may have attributes.
    pub async fn send_draft(&self, draft: Draft) -> Result<(), ProducerError> {
        self.enqueue((draft, None)).await
    }

    /// The same, and the ticket tells when the message is saved, and where.
    pub async fn submit(&self, draft: Draft) -> Result<Ticket, ProducerError> {
        let (ticket, stub) = Ticket::new();
        self.enqueue((draft, Some(stub))).await.map(|()| ticket)
    }

    /// Returns the message's number. `None` says that it was not taken, for want of [room](Producer::room).
    pub fn try_send(&self, draft: Draft) -> Result<Option<u64>, ProducerError> {
        Ok(self.try_enqueue((draft, None))?.ok())
    }

    /// The same with a ticket.
    pub fn try_submit(&self, draft: Draft) -> Result<Option<(u64, Ticket)>, ProducerError> {
        let (ticket, stub) = Ticket::new();
        Ok(self.try_enqueue((draft, Some(stub)))?.ok().map(|seq| (seq, ticket)))
    }

    /// Waits while too much is unsaved, unless the producer has stopped.
    pub fn room(&self) -> impl Future<Output = ()> + use<> {
        let intake = self.input.0.clone();
        async move { intake.room().await }
    }

    /// Waits until the messages through `seq`, or else all that were given, are saved and their tickets answered.
    ///
    /// It fails with [`ProducerError::Unverifiable`] in the midst of a resend that can be verified only as a whole. The
    /// producer then goes on if it is given the rest.
    pub fn flush(&self, seq: Option<u64>) -> impl Future<Output = Result<(), ProducerError>> + use<> {
        let (intake, mut progress) = (self.input.0.clone(), self.progress());
        let goal = seq.unwrap_or_else(|| intake.last_seq());
        async move {
            loop {
                {
                    let now = progress.borrow_and_update();
                    if now.has_proof_of(goal) {
                        if now.first_unanswered.is_none_or(|first| first > goal) {
                            return Ok(());
                        }
                    } else if let Some(stuck) = now.unverifiable.as_ref().filter(|it| it.next_seq > intake.last_seq()) {
                        return Err(ProducerError::Unverifiable(stuck.detail.clone()));
                    }
                }
                progress.changed().await.map_err(|_| intake.failure().unwrap_or(ProducerError::Stopped))?;
            }
        }
    }

    pub fn progress(&self) -> watch::Receiver<Progress> {
        self.progress.clone()
    }

    /// Why it has stopped, if it has.
    pub fn failure(&self) -> Option<ProducerError> {
        self.input.0.failure()
    }

    /// Waits until every message is saved, and every ticket that is kept has its answer.
    pub async fn finish(self) -> Result<Progress, ProducerError> {
        drop(self.input);
        self.outcome.await.map_err(|_| ProducerError::Stopped)??;
        Ok(self.progress.borrow().clone())
    }

    async fn enqueue(&self, mut queued: Queued) -> Result<(), ProducerError> {
        // A program that never has to wait must still let the messages leave.
        tokio::task::coop::consume_budget().await;
        while let Err(unqueued) = self.try_enqueue(queued)? {
            queued = unqueued;
            self.input.0.room().await;
        }
        Ok(())
    }

    fn try_enqueue(&self, queued: Queued) -> Result<Result<u64, Queued>, ProducerError> {
        // The sender would end the producer, with the sound messages of the same request.
        let checked = queued.0.attributes.as_ref().map_or(Ok(()), |it| it.check(&queued.0.payload));
        checked.map_err(|why| ProducerError::Refused(tonic::Code::InvalidArgument, why))?;
        match (queued.0.payload.len(), queued.0.attributes_bytes()) {
            (bytes, _) if bytes > PAYLOAD_BYTES_MAX => Err(ProducerError::PayloadTooLarge(bytes)),
            (_, bytes) if bytes > ATTRIBUTES_BYTES_MAX => Err(ProducerError::AttributesTooLarge(bytes)),
            _ => self.input.0.push(queued),
        }
    }
}

impl Drop for Input {
    fn drop(&mut self) {
        self.0.end();
    }
}
