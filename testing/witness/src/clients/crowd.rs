//! Producers that are a burden by their number or their manners.

use std::sync::Arc;

use anyhow::{Result, ensure};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tonic::transport::Channel;
use tonic::{Code, Status};

use super::Shared;
use super::api::sender_client::SenderClient;
use super::producer::{note_answer, note_request, question};
use crate::record::Name;
use crate::system::PATIENCE;

const CONNECTIONS: usize = 16;
/// Under the 10,000 calls that a sender takes at once.
const CALLS_MAX: usize = 2000;

/// Gives how many of the names were refused as forgotten.
pub async fn submit_once_each(shared: &Arc<Shared>, sender: &str, names: impl Iterator<Item = String>) -> Result<u64> {
    let mut channels = Vec::new();
    for _ in 0..CONNECTIONS {
        channels.push(shared.connect(sender).await?);
    }
    let (mut calls, mut forgotten) = (JoinSet::new(), 0);
    for (name, channel) in names.zip(channels.iter().cycle()) {
        if calls.len() >= CALLS_MAX {
            forgotten += calls.join_next().await.expect("calls are open")??;
        }
        let call = submit_once(shared.clone(), channel.clone(), name.into());
        calls.spawn(async {
            match timeout(PATIENCE, call).await? {
                Err(error) if error.downcast_ref().is_some_and(|status: &Status| status.code() == Code::NotFound) => {
                    Ok(1)
                }
                outcome => outcome.map(|()| 0),
            }
        });
    }
    calls.join_all().await.into_iter().chain([Ok(forgotten)]).sum()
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
