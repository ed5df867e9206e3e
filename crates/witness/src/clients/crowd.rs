//! Producers that are a burden by their number or their manners.

use std::sync::Arc;

use anyhow::{Result, ensure};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tonic::transport::Channel;

use super::Shared;
use super::api::sender_client::SenderClient;
use super::producer::{note_answer, note_request, question};
use crate::record::Name;
use crate::system::PATIENCE;

const CONNECTIONS: usize = 16;
/// Under the 10,000 calls that a sender takes at once.
const CALLS_MAX: usize = 2000;

pub async fn submit_once_each(shared: &Arc<Shared>, sender: &str, numbers: impl Iterator<Item = u64>) -> Result<()> {
    let mut channels = Vec::new();
    for _ in 0..CONNECTIONS {
        channels.push(shared.connect(sender).await?);
    }
    let mut calls = JoinSet::new();
    for (number, channel) in numbers.zip(channels.iter().cycle()) {
        if calls.len() >= CALLS_MAX {
            calls.join_next().await.expect("calls are open")??;
        }
        let call = submit_once(shared.clone(), channel.clone(), format!("crowd-{number}").into());
        calls.spawn(async { timeout(PATIENCE, call).await? });
    }
    calls.join_all().await.into_iter().collect()
}

/// Closes its side at once, after which the sender owes it answers until the message is saved.
async fn submit_once(shared: Arc<Shared>, channel: Channel, name: Name) -> Result<()> {
    let request = tokio_stream::once(note_request(&shared, &name, 1, 1));
    let mut answers = SenderClient::new(channel).submit(request).await?.into_inner();
    let mut is_saved = false;
    while let Some(answer) = answers.message().await? {
        let refusal = note_answer(&shared, &name, &answer);
        ensure!(refusal.is_none(), "{name} was refused: {refusal:?}");
        is_saved = answer.saved_through > 0;
    }
    ensure!(is_saved, "the call of {name} ended before its message was saved");
    Ok(())
}

/// Asks without end, and never takes an answer.
pub async fn stall(shared: Arc<Shared>, sender: String) -> Result<()> {
    let questions = tokio_stream::iter(std::iter::repeat(question("stalled")));
    let _unread = SenderClient::new(shared.connect(&sender).await?).submit(questions).await?;
    std::future::pending().await
}
