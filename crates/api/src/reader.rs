//! Reads the stream in order, and picks up where it was when the receiver restarts.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tokio::task::JoinSet;
use tonic::transport::Channel;
use tonic::{Status, Streaming};

use crate::END_TRAILER;
use crate::channel::RETRY_GAP;
use crate::reply::{Screened, is_transient, root_cause, screened};
use crate::v1::receiver_client::ReceiverClient;
use crate::v1::{ConfirmRequest, Mark, Message, ReadRequest, ReadResponse};

/// A receiver that crashes or loses its disk can forget a confirmation. A full disk would wait for the next, and the next
/// for a new message. So each name's highest is repeated after this long without another.
const RECONFIRM_GAP: Duration = Duration::from_secs(5);
/// The warning of an outage is repeated, since its cause can change.
const WARNING_GAP: Duration = Duration::from_secs(10);

/// It fails rather than read on in a stream that lacks what it has had: see [`ReadRequest::after`].
pub struct Reader {
    client: ReceiverClient<Screened>,
    /// Its position and its mark move on with each batch. The mark never goes back, so it covers all that it once did.
    request: ReadRequest,
    call: Option<Streaming<ReadResponse>>,
    /// The receiver has said that it names the end. Status OK without that is then a proxy's.
    is_end_named: bool,
    /// What is repeated for each name. The receiver takes only the names in its config.
    reminders: BTreeMap<String, (u64, JoinSet<()>)>,
}

impl Reader {
    pub fn new(channel: Channel, request: ReadRequest) -> Reader {
        Reader {
            client: ReceiverClient::new(screened(channel)),
            request,
            call: None,
            is_end_named: false,
            reminders: BTreeMap::new(),
        }
    }

    /// Waits out any outage. `None` is the end that `stop_at_end` asks for. Nothing is lost if the future is dropped.
    pub async fn next_batch(&mut self) -> Result<Option<Vec<Message>>, Status> {
        let mut warned = None;
        loop {
            // A call that has failed would pass for one that has ended.
            match self.receive().await.inspect_err(|_| self.call = None) {
                Err(status) if is_transient(&status) => pause(&status, &mut warned).await,
                result => return result,
            }
        }
    }

    /// Lets both endpoints prune through `position`, as far as the reader of this name is concerned. Call it only
    /// once those messages have had their effect. Waits out any outage. Each name's highest is repeated while this
    /// reader lasts, in case the receiver has forgotten it.
    pub async fn confirm(&mut self, name: &str, position: u64) -> Result<(), Status> {
        let request = ConfirmRequest { reader: name.to_owned(), position, after: self.request.after.clone() };
        let mut warned = None;
        while let Err(status) = self.client.confirm(request.clone()).await {
            if !is_transient(&status) {
                return Err(status);
            }
            pause(&status, &mut warned).await;
        }
        // Only a mark shows that the positions are still of the history that was read.
        if request.after.as_ref().is_some_and(|mark| mark.position >= position) {
            let (highest, reminder) = self.reminders.entry(name.to_owned()).or_default();
            (*highest, *reminder) = (position.max(*highest), JoinSet::new());
            reminder.spawn(remind(self.client.clone(), ConfirmRequest { position: *highest, ..request }));
        }
        Ok(())
    }

    async fn receive(&mut self) -> Result<Option<Vec<Message>>, Status> {
        let call = match &mut self.call {
            Some(call) => call,
            None => {
                let response = self.client.read(self.request.clone()).await?;
                self.is_end_named |= response.metadata().contains_key(END_TRAILER);
                self.call.insert(response.into_inner())
            }
        };
        match call.message().await? {
            Some(response) => {
                let due = |index| self.request.from_position.saturating_add(index);
                if let Some((index, stray)) =
                    (0..).zip(&response.messages).find(|(index, it)| it.position != due(*index))
                {
                    return Err(Status::data_loss(format!(
                        "position {} came in place of {}",
                        stray.position,
                        due(index)
                    )));
                }
                self.request.from_position = due(response.messages.len() as u64);
                if let Some(last) = response.messages.last()
                    && self.request.after.as_ref().is_none_or(|mark| mark.position < last.position)
                {
                    self.request.after = last.mark();
                }
                Ok(Some(response.messages))
            }
            None => {
                let is_whole =
                    !self.is_end_named || call.trailers().await?.is_some_and(|it| it.contains_key(END_TRAILER));
                if self.request.stop_at_end && is_whole {
                    Ok(None)
                } else {
                    Err(Status::unavailable("the call was cut short"))
                }
            }
        }
    }
}

/// A refusal ends it. The read reports that.
async fn remind(mut client: ReceiverClient<Screened>, request: ConfirmRequest) {
    loop {
        tokio::time::sleep(RECONFIRM_GAP).await;
        if client.confirm(request.clone()).await.is_err_and(|status| !is_transient(&status)) {
            return;
        }
    }
}

async fn pause(status: &Status, warned: &mut Option<Instant>) {
    if warned.is_none_or(|warned| warned.elapsed() >= WARNING_GAP) {
        *warned = Some(Instant::now());
        tracing::warn!("waiting for the receiver: {}", root_cause(status));
    }
    tokio::time::sleep(RETRY_GAP).await;
}

impl Message {
    /// To be kept with the message's effect, for a later reader's [`ReadRequest::after`]. Old receivers give none.
    pub fn mark(&self) -> Option<Mark> {
        // A copy, or the mark would hold on to the whole response.
        (!self.digest.is_empty()).then(|| Mark { position: self.position, digest: self.digest.to_vec().into() })
    }
}
