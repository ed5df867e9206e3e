//! The producers and the reader. They use the bare protocol, because a checker has to see every answer.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use scree_api::v1::receiver_client::ReceiverClient;
use scree_api::v1::refusal::Reason;
use scree_api::v1::sender_client::SenderClient;
use scree_api::v1::{ReadRequest, ReadResponse, SubmitRequest, SubmitResponse};
use scree_base::NodeId;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Streaming;

use super::Stage;
use super::payload::producer_name;
use super::trail::Mark;

/// After a refusal or a broken call.
const RETRY_GAP: Duration = Duration::from_millis(20);
/// Well within the API's limit, and still room for the largest payload.
const REQUEST_BYTES_MAX: u32 = 256 << 10;
const REQUEST_MESSAGES_MAX: u64 = 256;
/// A refusal wastes all that was sent behind it.
const UNACCEPTED_MESSAGES_MAX: u64 = 4096;
const QUEUED_REQUESTS_MAX: usize = 4;

/// Submits each message as it falls due, and again until it is saved.
pub async fn produce(stage: Arc<Stage>, producer: usize) {
    loop {
        let call = Call { stage: &stage, producer, accepted: 0, next_seq: 1, held_until: None };
        attempt(&stage, NodeId::SENDER, |sender| call.run(sender)).await;
    }
}

/// Follows the stream, across the receiver's restarts and failovers.
pub async fn follow(stage: Arc<Stage>) {
    loop {
        attempt(&stage, NodeId::RECEIVER, |receiver| read_on(&stage, receiver)).await;
    }
}

/// After a call that ends by itself the next has to wait a moment, unless another member leads by then.
async fn attempt<F: Future>(stage: &Stage, end: NodeId, call: impl FnOnce(SocketAddr) -> F) {
    let call_and_wait = |address| async move {
        call(address).await;
        sleep(RETRY_GAP).await;
    };
    stage.leaders.call(end, call_and_wait).await.ok();
}

async fn read_on(stage: &Stage, receiver: SocketAddr) -> Result<()> {
    let from_position = stage.ledger().position() + 1;
    let mut responses = read(receiver, from_position).await?;
    while let Some(response) = responses.message().await? {
        let outputs: Vec<_> = response.messages.iter().map(|message| stage.payloads.inspect(message)).collect();
        let (mut ledger, now) = (stage.ledger(), stage.now());
        outputs.into_iter().for_each(|output| ledger.handle_output(now, output));
    }
    Ok(())
}

/// Where a fresh read from `mark` up to position `last` leads.
pub async fn reread(
    stage: &Stage,
    receiver: SocketAddr,
    mut mark: Mark,
    last: u64,
    patience: Duration,
) -> Result<Mark> {
    let mut responses = read(receiver, mark.messages + 1).await?;
    while mark.messages < last {
        let response = tokio::time::timeout(patience, responses.message()).await??.context("the stream ended early")?;
        response.messages.iter().for_each(|message| mark.advance(&stage.payloads.inspect(message)));
    }
    Ok(mark)
}

async fn read(receiver: SocketAddr, from_position: u64) -> Result<Streaming<ReadResponse>> {
    let mut client = ReceiverClient::new(scree_api::connect(&receiver.to_string()).await?);
    Ok(client.read(ReadRequest { from_position, ..ReadRequest::default() }).await?.into_inner())
}

/// One producer's call.
struct Call<'a> {
    stage: &'a Stage,
    producer: usize,
    accepted: u64,
    next_seq: u64,
    /// After a refusal.
    held_until: Option<Instant>,
}

impl Call<'_> {
    /// Ends only when the call breaks.
    async fn run(mut self, sender: SocketAddr) -> Result<()> {
        let (requests, queue) = mpsc::channel(QUEUED_REQUESTS_MAX);
        let mut client = SenderClient::new(scree_api::connect(&sender.to_string()).await?);
        let mut answers = client.submit(ReceiverStream::new(queue)).await?.into_inner();
        self.open(&requests, &mut answers).await?;
        let mut maybe_more = true;
        loop {
            tokio::select! {
                answer = answers.message() => {
                    self.handle_answer(&answer?.context("the sender ended the call")?, false);
                    maybe_more = true;
                }
                room = requests.reserve(), if maybe_more && self.held_until.is_none() => match self.next_request() {
                    Some(request) => room?.send(request),
                    None => maybe_more = false,
                },
                () = self.stage.doorbells[self.producer].notified() => maybe_more = true,
                () = sleep_until(self.held_until.unwrap_or_else(Instant::now)), if self.held_until.is_some() => {
                    self.held_until = None;
                }
            }
        }
    }

    /// Asks where this producer stands, until the sender knows.
    async fn open(
        &mut self,
        requests: &mpsc::Sender<SubmitRequest>,
        answers: &mut Streaming<SubmitResponse>,
    ) -> Result<()> {
        loop {
            let question = SubmitRequest {
                producer: producer_name(self.producer),
                first_seq: 1,
                payloads: Vec::new(),
                ..Default::default()
            };
            requests.send(question).await?;
            let answer = answers.message().await?.context("the sender ended the call")?;
            if !is_catching_up(&answer) {
                self.handle_answer(&answer, true);
                return Ok(());
            }
            sleep(RETRY_GAP).await;
        }
    }

    fn handle_answer(&mut self, answer: &SubmitResponse, opens_call: bool) {
        if !is_catching_up(answer) {
            self.stage.ledger().handle_answer(self.stage.now(), self.producer, answer, opens_call);
            self.accepted = answer.accepted_through;
        }
        self.next_seq = self.next_seq.max(self.accepted + 1);
        if answer.refusal.is_some() {
            self.next_seq = self.accepted + 1;
            self.held_until.get_or_insert(Instant::now() + RETRY_GAP);
        }
    }

    fn next_request(&mut self) -> Option<SubmitRequest> {
        let (stage, producer, first_seq) = (self.stage, self.producer, self.next_seq);
        let room = (self.accepted + 1 + UNACCEPTED_MESSAGES_MAX).saturating_sub(first_seq);
        // A request for the whole window would be refused until all other producers had drained.
        let count_max = room.min(REQUEST_MESSAGES_MAX).min(stage.window.div_ceil(4));
        let (mut count, mut total_bytes) = (0, 0);
        let sizes = stage.ledger().submit(stage.now(), producer, first_seq, |bytes| {
            (count, total_bytes) = (count + 1, total_bytes + bytes);
            count <= count_max && total_bytes <= REQUEST_BYTES_MAX
        });
        self.next_seq += sizes.len() as u64;
        let payloads = (first_seq..).zip(&sizes).map(|(seq, &bytes)| stage.payloads.make(producer, seq, bytes));
        (!sizes.is_empty()).then(|| SubmitRequest {
            producer: producer_name(producer),
            first_seq,
            payloads: payloads.collect(),
            ..Default::default()
        })
    }
}

/// The counts in such an answer mean nothing.
fn is_catching_up(answer: &SubmitResponse) -> bool {
    answer.refusal.as_ref().is_some_and(|refusal| refusal.reason() == Reason::CatchingUp)
}
