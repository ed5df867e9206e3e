//! Lends the Rust reader's batches to Python, which takes one message at a time, and confirms from any thread.

use std::collections::VecDeque;

use futures_util::stream::{FuturesUnordered, StreamExt};
use prost::Message as _;
use scree_api::v1::{LocateResponse, Message, ReadResponse};
use scree_api::{BootTime, Event, Reader};
use tokio::sync::{mpsc, oneshot, watch};
use tonic::Status;

/// Python decodes this much at once. What an exclusive reader has not taken by its next confirmation is decoded again.
const PORTION_MESSAGES_MAX: usize = 128;
const PORTION_BYTES_MAX: usize = 64 << 10;

#[derive(Default)]
pub struct Inbox {
    pub messages: VecDeque<Message>,
    /// That of the messages, or else of the last lease.
    pub fencing_token: Option<String>,
    /// After this, an exclusive reader's messages must go back, and come again once the lease is certain.
    leased_until: Option<BootTime>,
    /// What follows the messages. A refusal is raised once, and the next request tries again.
    pub end: Option<Result<(), Status>>,
    /// The last message that was taken, with its token.
    pub last: Option<(Message, Option<String>)>,
    /// A request is under way.
    pub is_asked: bool,
}

pub enum Command {
    /// Fills the inbox.
    Read,
    Locate(oneshot::Sender<Result<Option<LocateResponse>, Status>>),
    Confirm {
        name: String,
        position: u64,
        outcome: oneshot::Sender<Result<(), Status>>,
    },
}

impl Inbox {
    /// The message that may be taken now.
    pub fn due(&self) -> Option<&Message> {
        self.messages.front().filter(|_| self.leased_until.is_none_or(|until| BootTime::now() < until))
    }

    pub fn encode_portion(&self) -> Option<Vec<u8>> {
        self.due()?;
        let mut bytes = 0;
        let fits = |message: &&Message| {
            let has_room = bytes < PORTION_BYTES_MAX;
            bytes += message.encoded_len();
            has_room
        };
        let messages = self.messages.iter().take(PORTION_MESSAGES_MAX).take_while(fits).cloned().collect();
        Some(ReadResponse { messages, ..ReadResponse::default() }.encode_to_vec())
    }

    pub fn take(&mut self, position: u64) -> bool {
        let is_due = self.due().is_some_and(|message| message.position == position);
        if is_due {
            self.last = self.messages.pop_front().map(|message| (message, self.fencing_token.clone()));
        }
        is_due
    }
}

/// Runs until the client stops.
pub async fn serve(mut reader: Reader, inbox: watch::Sender<Inbox>, mut commands: mpsc::UnboundedReceiver<Command>) {
    let (mut is_reading, mut confirmations) = (false, FuturesUnordered::new());
    loop {
        tokio::select! {
            command = commands.recv() => {
                // The Rust reader judges by what its program has really had, as when it picks a confirmation's token.
                inbox.send_modify(|inbox| {
                    if inbox.leased_until.is_some() {
                        reader.hand_back(std::mem::take(&mut inbox.messages).into());
                    }
                });
                match command {
                    None => return,
                    Some(Command::Read) => is_reading = true,
                    Some(Command::Locate(outcome)) => _ = outcome.send(reader.locate().await),
                    Some(Command::Confirm { name, position, outcome }) => {
                        let confirmation = reader.begin_confirm(&name, position);
                        confirmations.push(async { (confirmation.await, outcome) });
                    }
                }
            }
            Some((confirmed, outcome)) = confirmations.next() => {
                outcome.send(confirmed.map(|confirmed| reader.note_confirmed(confirmed))).ok();
            }
            event = reader.next_event(), if is_reading => inbox.send_modify(|inbox| {
                inbox.fencing_token = reader.fencing_token().map(str::to_owned);
                match event {
                    Ok(Some(Event::Lease { .. } | Event::Heartbeat(_))) => return,
                    Ok(Some(Event::Messages(messages))) => {
                        (inbox.messages, inbox.leased_until) = (messages.into(), reader.leased_until());
                    }
                    Ok(None) => inbox.end = Some(Ok(())),
                    Err(status) => inbox.end = Some(Err(status)),
                }
                (is_reading, inbox.is_asked) = (false, false);
            }),
        }
    }
}
