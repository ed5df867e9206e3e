//! A producer that may share its name with another, written from the recipe in `crates/api/PROTOCOL.md`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{sleep, timeout};
use tokio_stream::StreamExt;
use tonic::{Code, Status};

use super::api::sender_client::SenderClient;
use super::api::{Bookmark, SubmitRequest};
use super::producer::question;
use super::{RETRY_PAUSE, SILENCE_MAX, Shared};

const REQUEST_MESSAGES: usize = 25;
const REQUEST_GAP: Duration = Duration::from_millis(20);

/// Gives how many of the messages it was told are saved: all, unless the sender has named a conflict.
pub async fn submit(shared: &Shared, sender: &str, name: &str, payloads: &[Vec<u8>]) -> u64 {
    let mut producer = Namesake { name, payloads, bookmark: Bookmark::default(), verified: 0 };
    while let Err(error) = producer.call(shared, sender).await
        && error.downcast_ref::<Status>().is_none_or(|status| status.code() != Code::AlreadyExists)
    {
        sleep(RETRY_PAUSE).await;
    }
    producer.verified
}

struct Namesake<'a> {
    name: &'a str,
    payloads: &'a [Vec<u8>],
    bookmark: Bookmark,
    verified: u64,
}

impl Namesake<'_> {
    async fn call(&mut self, shared: &Shared, sender: &str) -> Result<()> {
        let mut requests = vec![SubmitRequest { after: Some(self.bookmark.clone()), ..question(self.name) }];
        let chunks = self.payloads[self.bookmark.seq as usize..].chunks(REQUEST_MESSAGES);
        for (first_seq, chunk) in (self.bookmark.seq + 1..).step_by(REQUEST_MESSAGES).zip(chunks) {
            requests.push(SubmitRequest { first_seq, payloads: chunk.to_vec(), ..question(self.name) });
        }
        let mut client = SenderClient::new(shared.connect(sender).await?);
        let call = client.submit(tokio_stream::iter(requests).throttle(REQUEST_GAP));
        let mut answers = timeout(SILENCE_MAX, call).await??.into_inner();
        while self.verified < self.payloads.len() as u64 {
            let answer = timeout(SILENCE_MAX, answers.message()).await??.context("the call ended")?;
            self.verified = self.verified.max(answer.verified_through());
            if let Some(bookmark) = answer.bookmark.filter(|bookmark| bookmark.seq >= self.bookmark.seq) {
                self.bookmark = bookmark;
            }
            ensure!(answer.refusal.is_none(), "refused");
        }
        Ok(())
    }
}
