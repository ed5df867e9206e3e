//! Readers. All that they are told goes into the record, except where a read with `allow_behind` ends: that may be stale.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::Result;
use tokio::time::{sleep, timeout};
use tonic::{Code, Status};

use super::api::receiver_client::ReceiverClient;
use super::api::{ConfirmRequest, DescribeRequest, Message, ReadRequest};
use super::{RETRY_PAUSE, SILENCE_MAX, Shared, digest_of};
use crate::record::{Event, ReadEnd, Run};

/// How far behind the follower a probe begins, so that it rereads what a restart puts most at risk.
const PROBE_OVERLAP: u64 = 100;

pub async fn follow(shared: Arc<Shared>) {
    loop {
        let from = shared.followed_through.load(SeqCst) + 1;
        let request = ReadRequest { from_position: from, ..ReadRequest::default() };
        read(&shared, request, |last| shared.followed_through.store(last, SeqCst)).await;
        sleep(RETRY_PAUSE).await;
    }
}

/// A receiver that answers before it has caught up ends one of these reads too early.
pub async fn probe(shared: Arc<Shared>, first: u64) {
    loop {
        read_to_end(&shared, shared.followed_through.load(SeqCst).saturating_sub(PROBE_OVERLAP).max(first)).await;
        sleep(RETRY_PAUSE).await;
    }
}

pub async fn keep_describing(shared: Arc<Shared>) {
    loop {
        shared.recorder.note(Event::DescribeAsked);
        let describe = async {
            let mut client = ReceiverClient::new(shared.connect(&shared.receiver).await?);
            anyhow::Ok(client.describe(DescribeRequest::default()).await?.into_inner().end_position)
        };
        if let Ok(Ok(end)) = timeout(SILENCE_MAX, describe).await {
            shared.recorder.note(Event::Described { end });
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// How long the receiver keeps a reader that may be behind at a hole, before it refuses.
const HOLE_WAIT: std::time::Duration = std::time::Duration::from_secs(10);

pub async fn read_to_end(shared: &Shared, from: u64) -> (ReadEnd, u64) {
    read_once(shared, ReadRequest { from_position: from, stop_at_end: true, ..ReadRequest::default() }).await
}

pub async fn read_behind(shared: &Shared) -> (ReadEnd, u64) {
    read_once(shared, ReadRequest { from_position: 1, stop_at_end: true, allow_behind: true, ..ReadRequest::default() })
        .await
}

pub async fn stall(shared: Arc<Shared>) -> Result<()> {
    let request = ReadRequest { from_position: 1, ..ReadRequest::default() };
    let _unread = ReceiverClient::new(shared.connect(&shared.receiver).await?).read(request).await?;
    std::future::pending().await
}

pub async fn confirm(shared: &Shared, reader: &str, position: u64) -> Result<()> {
    let request = ConfirmRequest { reader: reader.to_owned(), position, ..Default::default() };
    ReceiverClient::new(shared.connect(&shared.receiver).await?).confirm(request).await?;
    Ok(())
}

/// Takes one response under that name, and notes nothing.
pub async fn begin_read(shared: &Shared, reader: &str, from: u64) -> Result<()> {
    let request = ReadRequest { from_position: from, reader: reader.to_owned(), ..ReadRequest::default() };
    let mut client = ReceiverClient::new(shared.connect(&shared.receiver).await?);
    timeout(SILENCE_MAX, async { client.read(request).await?.into_inner().message().await }).await??;
    Ok(())
}

async fn read_once(shared: &Shared, request: ReadRequest) -> (ReadEnd, u64) {
    let mut next = request.from_position;
    (read(shared, request, |last| next = last + 1).await, next)
}

async fn read(shared: &Shared, request: ReadRequest, on_progress: impl FnMut(u64)) -> ReadEnd {
    let call = shared.read_calls.fetch_add(1, SeqCst);
    shared.recorder.note(Event::ReadAsked { call, from: request.from_position });
    let end = match take_output(shared, call, request.clone(), on_progress).await {
        Ok(()) => ReadEnd::Complete,
        Err(error) => error.downcast().map_or(ReadEnd::Broken, end_of),
    };
    if !request.allow_behind {
        shared.recorder.note(Event::ReadEnded { call, end: end.clone() });
    }
    end
}

async fn take_output(shared: &Shared, call: u64, request: ReadRequest, mut on_progress: impl FnMut(u64)) -> Result<()> {
    let mut client = ReceiverClient::new(shared.connect(&shared.receiver).await?);
    let patience = if request.allow_behind { SILENCE_MAX + HOLE_WAIT } else { SILENCE_MAX };
    let mut responses = timeout(SILENCE_MAX, client.read(ReadRequest { stream: shared.stream_field(), ..request }))
        .await??
        .into_inner();
    while let Some(response) = timeout(patience, responses.message()).await?? {
        note_output(shared, call, &response.messages);
        if let Some(last) = response.messages.last() {
            on_progress(last.position);
        }
    }
    Ok(())
}

fn end_of(status: Status) -> ReadEnd {
    match status.code() {
        Code::OutOfRange => ReadEnd::OutOfRange(status.message().to_owned()),
        Code::DataLoss | Code::FailedPrecondition => ReadEnd::Fatal(status.message().to_owned()),
        _ => ReadEnd::Broken,
    }
}

pub fn note_output(shared: &Shared, call: u64, messages: &[Message]) {
    let continues =
        |a: &Message, b: &Message| (a.position + 1, &a.producer, a.seq + 1) == (b.position, &b.producer, b.seq);
    for run in messages.chunk_by(continues) {
        let (first, digests) =
            (&run[0], run.iter().map(|message| digest_of(&message.payload, message.attributes.as_ref())).collect());
        let run = Run { producer: first.producer.as_str().into(), first_seq: first.seq, digests };
        let (producer, accepted_at_s) =
            (run.producer.clone(), first.accepted_unix_us.map(|it| shared.recorder.at_s(it)));
        shared.recorder.note(Event::Output { call, position: first.position, run });
        shared.recorder.note(Event::Dated { producer, seq: first.seq, accepted_at_s });
    }
}
