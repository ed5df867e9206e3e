//! An exclusive reader with heartbeats. On request it hangs until it is displaced, and then confirms under its old token.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{Instant, sleep, timeout};

use super::api::receiver_client::ReceiverClient;
use super::api::{ConfirmRequest, Heartbeat, ReadRequest, ResetReaderRequest};
use super::reader::note_output;
use super::{RETRY_PAUSE, SILENCE_MAX, Shared};
use crate::record::Event;

const LEASE: Duration = Duration::from_millis(1500);
const RENEWAL_GAP: Duration = Duration::from_millis(100);

struct Gateway {
    shared: Arc<Shared>,
    reader: &'static str,
    number: u32,
    /// Its last token, and when it sent the last confirmation that succeeded.
    held: Option<(String, Instant)>,
    position: u64,
}

pub async fn run(shared: Arc<Shared>, reader: &'static str, number: u32) {
    let mut gateway = Gateway { shared, reader, number, held: None, position: 0 };
    loop {
        let is_refused =
            gateway.call().await.is_err_and(|it| it.to_string().contains("may have been confirmed already"));
        if is_refused && gateway.shared.is_site_restored.load(SeqCst) {
            gateway.reset().await.ok();
        }
        sleep(RETRY_PAUSE).await;
    }
}

impl Gateway {
    /// As an operator does once the receiver's site is lost.
    async fn reset(&self) -> Result<()> {
        let mut client = ReceiverClient::new(self.shared.connect(&self.shared.receiver).await?);
        timeout(
            SILENCE_MAX,
            client.reset_reader(ResetReaderRequest { reader: self.reader.into(), ..Default::default() }),
        )
        .await??;
        Ok(())
    }

    async fn call(&mut self) -> Result<()> {
        let (shared, gateway, reader) = (self.shared.clone(), self.number, self.reader);
        let mut client = ReceiverClient::new(shared.connect(&shared.receiver).await?);
        self.held.take_if(|(_, renewed_at)| renewed_at.elapsed() >= LEASE);
        let request = ReadRequest {
            from_position: self.position + 1,
            reader: reader.into(),
            exclusive: true,
            done_through: Some(self.position),
            heartbeat_ms: RENEWAL_GAP.as_millis() as u32,
            fencing_token: self.held.clone().map(|(token, _)| token).unwrap_or_default(),
            ..ReadRequest::default()
        };
        shared.recorder.note(Event::LeaseAsked { gateway, from: self.position + 1 });
        let mut responses = timeout(SILENCE_MAX, client.read(request)).await??.into_inner();
        let (call, mut token, mut renewal_at) = (shared.read_calls.fetch_add(1, SeqCst), None, Instant::now());
        loop {
            let response = timeout(SILENCE_MAX, responses.message()).await??.context("the call ended")?;
            if let Some(Heartbeat { end_position: end, sender_heard_ms_ago, .. }) = response.heartbeat {
                shared.recorder.note(Event::Heartbeat { end, sender_heard_ms_ago });
            }
            if !response.fencing_token.is_empty() {
                let from = response.from_position;
                shared.recorder.note(Event::Granted { gateway, token: response.fencing_token.as_str().into(), from });
                shared.recorder.note(Event::ReadAsked { call, from });
                shared.takeovers.fetch_add((shared.holder.swap(gateway, SeqCst) != gateway).into(), SeqCst);
                token = Some(response.fencing_token);
            }
            // Before a grant, the judge takes any output for a gap.
            note_output(&shared, call, &response.messages);
            self.position = response.messages.last().map_or(self.position, |last| last.position);
            if let Some(token) = token.as_deref().filter(|_| Instant::now() >= renewal_at) {
                if self.held.is_some() && shared.is_hang_due.swap(false, SeqCst) {
                    while shared.holder.load(SeqCst) == gateway {
                        sleep(RETRY_PAUSE).await;
                    }
                }
                let (position, sent_at) = (self.position, Instant::now());
                shared.recorder.note(Event::ConfirmAsked { gateway, position });
                let request = ConfirmRequest {
                    reader: reader.into(),
                    position,
                    fencing_token: token.into(),
                    ..Default::default()
                };
                timeout(SILENCE_MAX, client.confirm(request)).await??;
                shared.recorder.note(Event::Confirmed { gateway, token: token.into() });
                (self.held, renewal_at) = (Some((token.into(), sent_at)), sent_at + RENEWAL_GAP);
            }
        }
    }
}
