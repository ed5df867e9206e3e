//! Submits a producer's messages and sends them again, across refusals and restarts, until they are saved.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::OptionFuture;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Code, Status};

use crate::backlog::Backlog;
use crate::channel::{Channel, RETRY_GAP};
use crate::chosen_stream::{ChosenStream, NO_SUCH_STREAM};
use crate::flight::Flight;
use crate::intake::{Intake, Load};
use crate::reply::{Screened, is_transient, root_cause, screened};
use crate::silence::{Silence, with_keepalives};
use crate::ticket::Tickets;
use crate::v1::refusal::Reason;
use crate::v1::sender_client::SenderClient;
use crate::v1::{Bookmark, Refusal, SubmitRequest, SubmitResponse};
use crate::{Draft, ProducerError, Progress};

/// For [`Producer::with_options`](crate::Producer::with_options).
#[derive(Clone, Debug)]
pub struct Options {
    /// As for [`Producer::resume`](crate::Producer::resume).
    pub after: Bookmark,
    /// Whether to fail with [`ProducerError::NameUsed`], rather than skip what the sender has under this name.
    pub must_be_new: bool,
    /// For the rest of a resend that can be verified only as a whole. Then the program is taken to wait for a ticket.
    pub patience: Duration,
    /// The producer takes no more while so many messages, or so many bytes, wait to be saved.
    pub unsaved_max: usize,
    pub unsaved_bytes_max: usize,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            after: Bookmark::default(),
            must_be_new: false,
            patience: Duration::from_secs(10),
            // Enough for 40,000 messages of 1 KB a second over a round trip of a second.
            unsaved_max: 64 << 10,
            unsaved_bytes_max: 64 << 20,
        }
    }
}

pub(crate) struct Submitter {
    client: SenderClient<Screened<Channel>>,
    stream: Arc<ChosenStream>,
    name: String,
    must_be_new: bool,
    intake: Arc<Intake>,
    is_all_given: bool,
    /// Where the backlog and each call start. It runs ahead of what is saved while repeats wait to be verified.
    bookmark: Bookmark,
    backlog: Backlog,
    tickets: Tickets,
    /// For the rest of a resend.
    patience: Duration,
    /// Shrinks if the sender's window turns out to be smaller than a request.
    batch_max: usize,
    flight: Flight,
    /// The highest that any call has sent.
    sent_through: u64,
    /// The highest that any call has been told.
    accepted_through: u64,
    /// The last call has ended for want of a sender.
    was_cut: bool,
    report: watch::Sender<Progress>,
}

/// Why a call ended early.
enum Interruption {
    Passing(String),
    /// By the line, or by a proxy.
    Cut(String),
    Final(ProducerError),
}

impl From<Status> for Interruption {
    fn from(status: Status) -> Interruption {
        let words = root_cause(&status);
        match status.code() {
            _ if is_transient(&status) => Interruption::Cut(format!("the sender does not answer: {words}")),
            Code::AlreadyExists => Interruption::Final(ProducerError::Conflict(words)),
            Code::NotFound if !words.starts_with(NO_SUCH_STREAM) => {
                Interruption::Final(ProducerError::Forgotten(words))
            }
            code => Interruption::Final(ProducerError::Refused(code, words)),
        }
    }
}

#[derive(Default)]
struct Call {
    sent_through: u64,
    accepted_through: u64,
    /// How many may be sent beyond `accepted_through`, once the window has been full. It halves with each such refusal
    /// and grows with each message accepted, so that other producers cannot keep a request from ever fitting.
    allowance: Option<u64>,
    batch_largest: usize,
    has_asked_for_positions: bool,
    /// The sender cannot verify the messages before `next_seq`, unless more follow. It has said so then.
    unverifiable: Option<(Refusal, Instant)>,
}

impl Call {
    /// How many more may be sent.
    fn room(&self) -> usize {
        let room =
            |allowance: u64| self.accepted_through.saturating_add(allowance).saturating_sub(self.sent_through) as usize;
        self.allowance.map_or(usize::MAX, room)
    }

    fn note_accepted(&mut self, seq: u64) {
        let count = seq.saturating_sub(self.accepted_through);
        self.accepted_through += count;
        self.allowance = self.allowance.map(|allowance| allowance.saturating_add(count));
    }

    fn note_window_full(&mut self, next_seq: u64) {
        let refused = self.sent_through.saturating_sub(next_seq.saturating_sub(1));
        (self.sent_through, self.allowance) = (self.sent_through - refused, Some((refused / 2).max(1)));
    }
}

impl Submitter {
    pub fn new(
        channel: Channel,
        name: String,
        options: Options,
        intake: Arc<Intake>,
    ) -> (Submitter, watch::Receiver<Progress>) {
        let Options { after: bookmark, must_be_new, patience, .. } = options;
        let (given, saved_through) = (bookmark.seq, bookmark.seq);
        let (report, progress) =
            watch::channel(Progress { given, saved_through, bookmark: bookmark.clone(), ..Progress::default() });
        let submitter = Submitter {
            stream: channel.stream.clone(),
            client: SenderClient::new(screened(channel)),
            name,
            must_be_new,
            intake,
            is_all_given: false,
            bookmark,
            backlog: Backlog::after(saved_through),
            tickets: Tickets::default(),
            patience,
            batch_max: usize::MAX,
            flight: Flight::default(),
            sent_through: 0,
            accepted_through: 0,
            was_cut: false,
            report,
        };
        (submitter, progress)
    }

    pub async fn run(mut self) -> Result<(), ProducerError> {
        let mut silence = Silence::default();
        loop {
            let (mut call, start) = (Call { sent_through: self.bookmark.seq, ..Call::default() }, self.bookmark.seq);
            match self.call(&mut call, &mut silence).await {
                Ok(()) => return Ok(()),
                Err(Interruption::Final(error)) => {
                    self.intake.fail(error.clone());
                    return Err(error);
                }
                Err(Interruption::Passing(why)) => self.pause(why).await,
                Err(Interruption::Cut(why)) => {
                    self.was_cut = true;
                    self.flight.note_cut(call.sent_through.saturating_sub(start), self.bookmark.seq - start);
                    self.pause(why).await;
                }
            }
        }
    }

    async fn pause(&self, why: String) {
        self.report.send_modify(|progress| progress.obstacle = Some(why));
        tokio::time::sleep(RETRY_GAP).await;
    }

    async fn call(&mut self, call: &mut Call, silence: &mut Silence) -> Result<(), Interruption> {
        let (requests, outgoing) = mpsc::channel(1);
        let first = SubmitRequest { after: Some(self.bookmark.clone()), ..self.request(1, Vec::new(), call) };
        requests.try_send(first).expect("a new channel has room");
        let mut client = self.client.clone();
        let opening = async {
            let mut answers = silence.open(client.submit(with_keepalives(ReceiverStream::new(outgoing)))).await?;
            Ok::<_, Status>((silence.next(&mut answers, |it| it.is_keepalive).await?, answers))
        };
        let Some((first, mut answers)) = self.take_input_during(opening).await.transpose()? else { return Ok(()) };
        self.handle_answer(first, call).await?;
        while !self.is_finished(call)? {
            // Whatever an answer has asked for, the backlog begins after the bookmark.
            call.sent_through = call.sent_through.max(self.bookmark.seq);
            let flight_room = self.flight.room(call.sent_through - self.bookmark.seq);
            let (room, stall) = (call.room().min(flight_room), (flight_room == 0).then(|| self.flight.stall()));
            tokio::select! {
                biased;
                answer = silence.next(&mut answers, |it| it.is_keepalive) => self.handle_answer(answer?, call).await?,
                Ok(slot) = requests.reserve(), if call.sent_through < self.backlog.last_seq() && room > 0 => {
                    let drafts = self.backlog.batch(call.sent_through + 1, self.batch_max.min(room));
                    let count = drafts.len();
                    slot.send(self.request(call.sent_through + 1, drafts, call));
                    call.sent_through += count as u64;
                    self.sent_through = self.sent_through.max(call.sent_through);
                    call.batch_largest = call.batch_largest.max(count);
                }
                Some(()) = OptionFuture::from(stall) => self.flight = Flight::default(),
                Some(()) = OptionFuture::from(self.stuck_at(call).map(sleep_until)) => {}
                () = self.take_input(), if !self.is_all_given => {}
            }
        }
        Ok(())
    }

    /// `None` if the input ends with all saved, for which no sender is needed.
    async fn take_input_during<T>(&mut self, wait: impl Future<Output = T>) -> Option<T> {
        let mut wait = pin!(wait);
        while !self.is_all_saved() {
            tokio::select! {
                biased;
                () = self.take_input(), if !self.is_all_given => {}
                outcome = &mut wait => return Some(outcome),
            }
        }
        None
    }

    fn is_all_saved(&self) -> bool {
        let progress = self.report.borrow();
        let is_saved = progress.saved_through >= self.backlog.last_seq() && !progress.receipt.is_empty();
        self.is_all_given && is_saved && self.tickets.first_seq().is_none()
    }

    fn is_finished(&self, call: &Call) -> Result<bool, Interruption> {
        let (last_seq, is_finished) = (self.backlog.last_seq(), self.is_all_saved());
        let is_waiting = self.is_all_given || self.stuck_at(call).is_some_and(|at| at <= Instant::now());
        let is_stuck = |(refusal, _): &&(Refusal, _)| match self.bookmark.checksum.is_empty() {
            true => last_seq > self.bookmark.seq,
            false => is_waiting && !is_finished && refusal.next_seq > last_seq,
        };
        match call.unverifiable.as_ref().filter(is_stuck) {
            Some((refusal, _)) => Err(Interruption::Final(ProducerError::Unverifiable(refusal.detail.clone()))),
            None => Ok(is_finished),
        }
    }

    /// When the tickets are to fail, unless more is given.
    fn stuck_at(&self, call: &Call) -> Option<Instant> {
        let (refusal, since) = call.unverifiable.as_ref()?;
        (refusal.next_seq > self.backlog.last_seq() && self.tickets.first_seq().is_some())
            .then(|| since.checked_add(self.patience))?
    }

    async fn take_input(&mut self) {
        let queued = self.intake.take().await;
        self.is_all_given = queued.is_none();
        for (draft, stub) in queued.unwrap_or_default() {
            self.backlog.push(draft);
            stub.into_iter().for_each(|stub| self.tickets.push(self.backlog.last_seq(), stub));
        }
        self.report.send_modify(|progress| {
            (progress.given, progress.first_unanswered) = (self.backlog.last_seq(), self.tickets.first_seq())
        });
        self.report_load();
    }

    fn report_load(&self) {
        let held = Load { messages: self.backlog.len(), bytes: self.backlog.bytes(), tickets: self.tickets.len() };
        let repeats_through = self.report.borrow().skipped.unwrap_or(0);
        self.intake.note_held(held, repeats_through);
    }

    async fn handle_answer(&mut self, answer: Option<SubmitResponse>, call: &mut Call) -> Result<(), Interruption> {
        let mut answer = answer.ok_or_else(|| Status::unavailable("it ended the call"))?;
        // A call sends no message before its first answer.
        self.stream.check_echo(&answer.stream)?;
        let passed = answer.bookmark.as_ref().map_or(0, |bookmark| bookmark.seq);
        let placed = answer.positions.iter().map(|run| run.first_seq.saturating_sub(1).saturating_add(run.count)).max();
        if passed.max(answer.verified_through()) > self.backlog.last_seq() || placed > answer.verified_through {
            return Err(Interruption::Final(ProducerError::BadAnswer));
        }
        call.note_accepted(answer.accepted_through);
        let is_way_clear = self.note_acceptance(answer.accepted_through) && call.unverifiable.is_none();
        let Some(refusal) = answer.refusal.take() else {
            self.report.send_if_modified(|progress| progress.obstacle.take_if(|_| is_way_clear).is_some());
            return self.handle_counts(answer);
        };
        let why = format!("{}: {}", refusal.reason().as_str_name(), refusal.detail);
        if refusal.reason() != Reason::CatchingUp {
            self.handle_counts(answer)?;
        }
        match refusal.reason() {
            // A new call would have to send the whole window again.
            Reason::WindowFull => {
                call.note_window_full(refusal.next_seq);
                self.pause(why).await;
            }
            // That is how the requests behind a refused one fare.
            Reason::OutOfSequence => {}
            Reason::Unverifiable => {
                self.report.send_modify(|progress| progress.unverifiable = Some(refusal.clone()));
                call.unverifiable = Some((refusal, Instant::now()));
                self.pause(why).await;
            }
            Reason::TooLarge if call.batch_largest < 2 => {
                return Err(Interruption::Final(ProducerError::ExceedsWindow(refusal.detail)));
            }
            Reason::TooLarge => {
                self.batch_max = call.batch_largest / 2;
                return Err(Interruption::Passing(why));
            }
            Reason::CatchingUp | Reason::StorageFailed | Reason::Unspecified => return Err(Interruption::Passing(why)),
        }
        Ok(())
    }

    /// Says whether an answer without a refusal shows that the last obstacle is gone. A sender that refuses all
    /// messages still answers a call's first request.
    fn note_acceptance(&mut self, seq: u64) -> bool {
        let has_advanced = seq > self.accepted_through;
        self.accepted_through = self.accepted_through.max(seq);
        std::mem::take(&mut self.was_cut) || has_advanced || seq >= self.backlog.last_seq()
    }

    fn handle_counts(&mut self, answer: SubmitResponse) -> Result<(), Interruption> {
        let too_old = || Status::unimplemented("it is too old to tell whose messages it has saved");
        let verified = answer.verified_through.ok_or_else(too_old)?;
        let (saved, accepted) = (self.report.borrow().saved_through.max(self.bookmark.seq), answer.accepted_through);
        if self.must_be_new && accepted > self.sent_through {
            return Err(Interruption::Final(ProducerError::NameUsed { name: self.name.clone(), accepted }));
        }
        if accepted < saved {
            return Err(Interruption::Final(ProducerError::SavedWentBack { saved, accepted }));
        }
        self.tickets.answer(&answer.positions);
        if let Some(bookmark) = answer.bookmark.filter(|bookmark| bookmark.seq >= self.bookmark.seq) {
            self.backlog.release_through(bookmark.seq);
            self.flight.note_passed(bookmark.seq - self.bookmark.seq);
            self.bookmark = bookmark;
        }
        self.report.send_modify(|progress| {
            progress.skipped = progress.skipped.filter(|_| accepted <= self.sent_through).or(Some(accepted));
            (progress.passed_through, progress.first_unanswered) = (self.bookmark.seq, self.tickets.first_seq());
            // A number alone claims only that so many are saved. A checksum also says which.
            let proven = if progress.bookmark.checksum.is_empty() { answer.saved_through } else { verified };
            if verified > progress.saved_through {
                (progress.saved_through, progress.receipt, progress.obstacle) = (verified, answer.receipt, None);
            } else if progress.receipt.is_empty() && proven >= progress.saved_through {
                progress.receipt = answer.receipt;
            }
            if self.bookmark.seq <= progress.saved_through {
                progress.bookmark = self.bookmark.clone();
            }
        });
        self.report_load();
        Ok(())
    }

    fn request(&self, first_seq: u64, mut drafts: Vec<Draft>, call: &mut Call) -> SubmitRequest {
        let positions_from = self.tickets.first_seq().filter(|_| !call.has_asked_for_positions).unwrap_or(0);
        call.has_asked_for_positions |= positions_from > 0;
        let mut attributes = Vec::new();
        if drafts.iter().any(|draft| draft.attributes.is_some()) {
            attributes.extend(drafts.iter_mut().map(|draft| draft.attributes.take().map(|it| *it).unwrap_or_default()));
        }
        let payloads = drafts.into_iter().map(|draft| draft.payload).collect();
        SubmitRequest {
            producer: self.name.clone(),
            first_seq,
            payloads,
            attributes,
            positions_from,
            stream: self.stream.name.clone(),
            ..SubmitRequest::default()
        }
    }
}

/// Also if its task is cancelled or panics, nobody waits for room any longer.
impl Drop for Submitter {
    fn drop(&mut self) {
        self.intake.fail(ProducerError::Stopped);
    }
}
