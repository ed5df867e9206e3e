//! Submits one producer's consecutive batches, and learns their offsets.
//!
//! Kafka's answer has only a batch's first offset. So each batch is one request, which the sender takes whole or not at
//! all. The call has a bookmark, so the sender compares whatever it has under the same numbers.

use std::collections::VecDeque;
use std::sync::Arc;

use futures_util::future::OptionFuture;
use kafka_protocol::ResponseError;
use scree_api::Channel;
use scree_api::v1::refusal::Reason;
use scree_api::v1::sender_client::SenderClient;
use scree_api::v1::{self, Bookmark, Placement, SubmitRequest, SubmitResponse};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Code, Status, Streaming};

use crate::connection::Connection;
use crate::limits::RETRY_GAP;
use crate::records::Batch;
use crate::{Host, Refusal, Room};

/// Kafka's sequence numbers wrap here.
const SEQUENCES: u64 = 1 << 31;
const NO_RECEIPT: &str = "the receiver's receipt has not come";

/// The first failure ends it, and is given to all its batches.
pub struct Pipeline {
    name: String,
    /// Absent unless the producer is idempotent.
    next_sequence: Option<u64>,
    /// The connection's unanswered requests bound it.
    queue: mpsc::UnboundedSender<Job>,
}

pub struct Receipt(oneshot::Receiver<Result<Option<u64>, Refusal>>);

struct Job {
    batch: Batch,
    deadline: Instant,
    outcome: oneshot::Sender<Result<Option<u64>, Refusal>>,
    _room: Room,
}

struct Submitter {
    client: SenderClient<Channel>,
    stream: String,
    host: Arc<dyn Host>,
    name: String,
    queue: mpsc::UnboundedReceiver<Job>,
    jobs: VecDeque<Job>,
    /// The seq before the first job's, once it is known.
    done_through: Option<u64>,
    /// What was last in the way.
    obstacle: String,
}

struct Call {
    requests: mpsc::Sender<SubmitRequest>,
    answers: Streaming<SubmitResponse>,
    sent_through: u64,
    accepted_through: u64,
    /// Since the window was full, each batch waits until the one before it is accepted.
    is_congested: bool,
    /// How many of the first job's records have their positions, and the first one's while they are consecutive.
    placed: (u64, Option<u64>),
}

enum Interruption {
    Passing(String),
    Final(Refusal),
}

impl Pipeline {
    /// It ends with `client`. A batch that was taken later could land behind those of the program's next run.
    pub fn start(connection: &Connection, name: String, client: Option<watch::Receiver<()>>) -> Pipeline {
        let (api, host) = (SenderClient::new(connection.api.clone()), connection.front_end.host.clone());
        let ((sender, queue), jobs, obstacle) = (mpsc::unbounded_channel(), VecDeque::new(), String::new());
        let stream = connection.front_end.settings.stream.clone();
        let submitter =
            Submitter { client: api, stream, host, name: name.clone(), queue, jobs, done_through: None, obstacle };
        tokio::spawn(async move {
            let departure = OptionFuture::from(client.map(async |mut client| client.changed().await));
            tokio::select! {
                biased;
                Some(_) = departure => {}
                () = submitter.run() => {}
            }
        });
        Pipeline { name, next_sequence: None, queue: sender }
    }

    /// Only an idempotent producer has a name.
    pub fn is_followed_by(&self, name: Option<&str>, batch: &Batch) -> bool {
        let sequence = batch.origin.map(|origin| origin.sequence.into());
        !self.queue.is_closed() && sequence == self.next_sequence && name.is_none_or(|name| name == self.name)
    }

    pub fn push(&mut self, batch: Batch, deadline: Instant, room: Room) -> Receipt {
        let (outcome, receipt) = oneshot::channel();
        let job = Job { batch, deadline, outcome, _room: room };
        self.next_sequence = job.batch.origin.map(|origin| (u64::from(origin.sequence) + job.count()) % SEQUENCES);
        self.queue.send(job).ok();
        Receipt(receipt)
    }
}

impl Receipt {
    /// Waits until the batch is saved. It has no offset if the sender's log has it no longer.
    pub async fn offset(self) -> Result<Option<u64>, Refusal> {
        self.0.await.unwrap_or_else(|_| Err(out_of_turn()))
    }
}

impl Job {
    fn count(&self) -> u64 {
        self.batch.payloads.len() as u64
    }
}

impl Submitter {
    async fn run(mut self) {
        let Err(refusal) = self.submit_all().await else { return };
        self.queue.close();
        for job in self.jobs.into_iter().chain(std::iter::from_fn(|| self.queue.try_recv().ok())) {
            job.outcome.send(Err(refusal.clone())).ok();
        }
    }

    async fn submit_all(&mut self) -> Result<(), Refusal> {
        loop {
            if self.jobs.is_empty() {
                let Some(job) = self.queue.recv().await else { return Ok(()) };
                self.jobs.push_back(job);
            }
            match self.submit_on_one_call().await {
                Ok(()) => return Ok(()),
                Err(Interruption::Final(refusal)) => return Err(refusal),
                Err(_) if !self.host.seat().leads() => return Err(ResponseError::NotLeaderOrFollower.into()),
                Err(Interruption::Passing(obstacle)) => self.obstacle = obstacle,
            }
            sleep(RETRY_GAP).await;
        }
    }

    async fn submit_on_one_call(&mut self) -> Result<(), Interruption> {
        let opened = timeout_at(self.jobs[0].deadline, self.open()).await;
        let (mut call, mut is_given_more) = (opened.map_err(|_| self.timed_out())??, true);
        while is_given_more || !self.jobs.is_empty() {
            let deadline = self.jobs.front().map(|job| job.deadline);
            let is_held = call.is_congested && call.accepted_through < call.sent_through;
            let unsent = self.find(call.sent_through + 1).filter(|_| !is_held);
            let requests = call.requests.clone();
            tokio::select! {
                biased;
                () = sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => {
                    return Err(self.timed_out());
                }
                answer = call.answers.message() => self.handle_answer(answer?.ok_or_else(ended)?, &mut call).await?,
                Ok(place) = requests.reserve(), if unsent.is_some() => {
                    let request = self.request(call.sent_through + 1, unsent.expect("the branch has checked that"));
                    call.sent_through += request.payloads.len() as u64;
                    place.send(request);
                }
                job = self.queue.recv(), if is_given_more => {
                    is_given_more = job.is_some();
                    self.jobs.extend(job);
                }
            }
        }
        Ok(())
    }

    async fn open(&mut self) -> Result<Call, Interruption> {
        let seq = match (self.done_through, self.jobs[0].batch.origin) {
            (Some(seq), _) => seq,
            (None, Some(origin)) => unwrap_sequence(origin.sequence, self.begin(0, 0).await?.accepted_through),
            (None, None) => 0,
        };
        self.done_through = Some(seq);
        let call = self.begin(seq, seq + 1).await?;
        (call.accepted_through >= seq).then_some(call).ok_or_else(|| Interruption::Final(out_of_turn()))
    }

    /// Makes a call that goes on after `seq`, and waits for the counts.
    async fn begin(&mut self, seq: u64, positions_from: u64) -> Result<Call, Interruption> {
        let ((requests, outgoing), after) = (mpsc::channel(1), Some(Bookmark { seq, ..Bookmark::default() }));
        let (producer, stream) = (self.name.clone(), self.stream.clone());
        let first = SubmitRequest { producer, after, positions_from, stream, ..SubmitRequest::default() };
        requests.try_send(first).expect("a new channel has room");
        let mut answers = self.client.submit(ReceiverStream::new(outgoing)).await?.into_inner();
        let SubmitResponse { accepted_through, refusal, .. } = answers.message().await?.ok_or_else(ended)?;
        refusal.into_iter().try_for_each(check_passing)?;
        self.obstacle = NO_RECEIPT.to_owned();
        Ok(Call { requests, answers, sent_through: seq, accepted_through, is_congested: false, placed: (0, None) })
    }

    async fn handle_answer(&mut self, answer: SubmitResponse, call: &mut Call) -> Result<(), Interruption> {
        if answer.accepted_through > call.accepted_through {
            call.accepted_through = answer.accepted_through;
            NO_RECEIPT.clone_into(&mut self.obstacle);
        }
        answer.positions.into_iter().for_each(|placement| self.place(placement, call));
        call.is_congested &= !self.jobs.is_empty();
        match answer.refusal {
            Some(refusal) if refusal.reason() == Reason::WindowFull => {
                call.sent_through = call.sent_through.min(refusal.next_seq - 1).max(self.done_through.unwrap_or(0));
                (call.is_congested, self.obstacle) = (true, format!("the window is full: {}", refusal.detail));
                sleep(RETRY_GAP).await;
                Ok(())
            }
            Some(refusal) if refusal.reason() == Reason::TooLarge => {
                // The batches before it are under way, and are seen through.
                let (index, _) = self.find(refusal.next_seq).unwrap_or_default();
                let too_large = Refusal::new(ResponseError::MessageTooLarge, refusal.detail);
                self.jobs.drain(index..).next().and_then(|job| job.outcome.send(Err(too_large)).ok());
                self.queue = mpsc::unbounded_channel().1;
                Ok(())
            }
            refusal => refusal.into_iter().try_for_each(check_passing),
        }
    }

    /// The sender gives each seq's position once and in order, when the message is saved and known to be this call's.
    fn place(&mut self, Placement { mut count, mut first_position, .. }: Placement, call: &mut Call) {
        while let Some(job) = self.jobs.front().filter(|_| count > 0) {
            let ((placed, first), size) = (call.placed, job.count());
            let first =
                if placed == 0 { first_position } else { first.filter(|it| Some(it + placed) == first_position) };
            let taken = count.min(size - placed);
            (count, first_position) = (count - taken, first_position.map(|position| position + taken));
            call.placed = (placed + taken, first);
            if let Some(job) = self.jobs.pop_front_if(|_| placed + taken == size) {
                job.outcome.send(Ok(first.map(|position| position - 1))).ok();
                (self.done_through, call.placed) = (self.done_through.map(|seq| seq + size), (0, None));
            }
        }
    }

    /// Which job has this seq, and as which of its records.
    fn find(&self, seq: u64) -> Option<(usize, usize)> {
        let mut skipped = seq.checked_sub(self.done_through? + 1)?;
        for (index, job) in self.jobs.iter().enumerate() {
            match skipped.checked_sub(job.count()) {
                Some(rest) => skipped = rest,
                None => return Some((index, skipped as usize)),
            }
        }
        None
    }

    fn request(&self, first_seq: u64, (index, skipped): (usize, usize)) -> SubmitRequest {
        let Batch { payloads, attributes, .. } = &self.jobs[index].batch;
        let (payloads, attributes) = (payloads[skipped..].to_vec(), attributes[skipped..].to_vec());
        SubmitRequest { producer: self.name.clone(), first_seq, payloads, attributes, ..SubmitRequest::default() }
    }

    fn timed_out(&self) -> Interruption {
        let reason = format!("the records are not saved yet, and may still be: {}", self.obstacle);
        Interruption::Final(Refusal::new(ResponseError::RequestTimedOut, reason))
    }
}

/// How many records come before the one with this sequence number. Of all that it may stand for, it is the nearest to
/// the producer's count, since no client is a billion records ahead or behind.
fn unwrap_sequence(sequence: u32, accepted: u64) -> u64 {
    let wraps = (accepted + SEQUENCES / 2).saturating_sub(sequence.into()) / SEQUENCES;
    wraps * SEQUENCES + u64::from(sequence)
}

/// Fails if the call cannot go on after this refusal.
fn check_passing(refusal: v1::Refusal) -> Result<(), Interruption> {
    match refusal.reason() {
        // The last is how the requests behind a refused one fare.
        Reason::WindowFull | Reason::TooLarge | Reason::OutOfSequence => Ok(()),
        Reason::CatchingUp | Reason::StorageFailed | Reason::Unspecified => Err(Interruption::Passing(refusal.detail)),
        Reason::Unverifiable => {
            let reason = "the stream has records under these numbers, and the sender's log to compare them is pruned";
            Err(Interruption::Final(Refusal::new(ResponseError::ProducerFenced, reason)))
        }
    }
}

/// Kafka has OUT_OF_ORDER_SEQUENCE_NUMBER for this, at which clients number their records anew. At this error they
/// send the same again, in order.
pub fn out_of_turn() -> Refusal {
    Refusal::new(ResponseError::NotEnoughReplicas, "the stream lacks earlier records of this producer")
}

fn ended() -> Interruption {
    Interruption::Passing("the sender has ended the call".to_owned())
}

impl From<Status> for Interruption {
    fn from(status: Status) -> Interruption {
        let error = match status.code() {
            Code::AlreadyExists | Code::NotFound => ResponseError::ProducerFenced,
            Code::PermissionDenied => ResponseError::TopicAuthorizationFailed,
            Code::FailedPrecondition => ResponseError::PolicyViolation,
            Code::OutOfRange => ResponseError::MessageTooLarge,
            Code::InvalidArgument => ResponseError::InvalidRecord,
            _ => return Interruption::Passing(status.message().to_owned()),
        };
        Interruption::Final(Refusal::new(error, status.message()))
    }
}
