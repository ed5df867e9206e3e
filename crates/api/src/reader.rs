//! Reads the stream in order, and picks up where it was when the receiver restarts.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tokio::task::JoinSet;
use tonic::transport::Channel;
use tonic::{Status, Streaming};

use crate::channel::RETRY_GAP;
use crate::lease::{Lease, is_fenced};
use crate::reply::{Screened, is_transient, root_cause, screened};
use crate::v1::receiver_client::ReceiverClient;
use crate::v1::{ConfirmRequest, DescribeRequest, DescribeResponse, Heartbeat, Message, ReadRequest, ReadResponse};
use crate::{END_TRAILER, LEASE};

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
    lease: Option<Lease>,
    /// Messages that wait until the lease is known to be held.
    withheld: Option<Vec<Message>>,
}

#[derive(Debug)]
pub enum Event {
    Messages(Vec<Message>),
    /// If [`ReadRequest::heartbeat_ms`] asks for them. None come while the receiver is away.
    Heartbeat(Heartbeat),
    /// An exclusive reader is the active one, and goes on from there. If it loses that, it is a standby again.
    Lease {
        fencing_token: String,
        from_position: u64,
    },
}

impl Reader {
    pub fn new(channel: Channel, request: ReadRequest) -> Reader {
        Reader {
            client: ReceiverClient::new(screened(channel)),
            request,
            call: None,
            is_end_named: false,
            reminders: BTreeMap::new(),
            lease: None,
            withheld: None,
        }
    }

    /// Waits out any outage. `None` is the end that `stop_at_end` asks for. Nothing is lost if the future is dropped.
    pub async fn next_batch(&mut self) -> Result<Option<Vec<Message>>, Status> {
        while let Some(event) = self.next_event().await? {
            if let Event::Messages(messages) = event {
                return Ok(Some(messages));
            }
        }
        Ok(None)
    }

    /// Like [`Reader::next_batch`], with heartbeats and leases too.
    pub async fn next_event(&mut self) -> Result<Option<Event>, Status> {
        let mut warned = None;
        loop {
            // A call that has failed would pass for one that has ended.
            match self.receive().await.inspect_err(|_| (self.call, self.withheld) = (None, None)) {
                Err(status) if is_transient(&status) => pause(&status, &mut warned).await,
                result => return result,
            }
        }
    }

    /// Lets both endpoints prune through `position`, as far as the reader of this name is concerned. Call it only
    /// once those messages have had their effect. Waits out any outage. Each name's highest is repeated while this
    /// reader lasts, in case the receiver has forgotten it. An exclusive reader that is without its lease keeps
    /// the confirmation until it has that again.
    pub async fn confirm(&mut self, name: &str, position: u64) -> Result<(), Status> {
        let (request, mut warned) = (self.confirmation(name, position), None);
        let is_exclusive = self.request.exclusive && name == self.request.reader;
        while !(is_exclusive && self.lease.is_none())
            && let Err(status) = self.client.confirm(request.clone()).await
        {
            match is_fenced(&status) && !request.fencing_token.is_empty() {
                true if is_exclusive => break,
                false if is_transient(&status) => pause(&status, &mut warned).await,
                _ => return Err(status),
            }
        }
        self.repeat(request, RECONFIRM_GAP);
        Ok(())
    }

    /// The token under which the last messages came, if the read is exclusive. Whatever acts on them is to refuse one
    /// that is lower, as text, than any that it has seen.
    pub fn fencing_token(&self) -> Option<&str> {
        self.lease.as_ref().map(|lease| lease.token.as_str())
    }

    /// Whether no standby can have taken over by now. If not, give up the rest of the batch, and make a new reader.
    pub fn has_lease(&self) -> bool {
        self.lease.as_ref().is_some_and(Lease::is_running)
    }

    async fn receive(&mut self) -> Result<Option<Event>, Status> {
        if self.withheld.is_none() {
            let Some(ReadResponse { messages, heartbeat, fencing_token, from_position }) = self.next_response().await?
            else {
                return Ok(None);
            };
            if let Some(heartbeat) = heartbeat {
                return Ok(Some(Event::Heartbeat(heartbeat)));
            }
            if self.request.exclusive && !fencing_token.is_empty() {
                self.take_lease(fencing_token.clone(), from_position);
                return Ok(Some(Event::Lease { fencing_token, from_position }));
            }
            self.withheld = Some(messages);
        }
        if self.request.exclusive {
            let lease = self.lease.as_mut().ok_or_else(|| Status::unimplemented("it has no exclusive readers"))?;
            if !lease.is_held().await {
                return Err(Status::aborted("this reader's lease has ended"));
            }
        }
        let messages = self.withheld.take().expect("it has just been set");
        self.advance(&messages).map(|()| Some(Event::Messages(messages)))
    }

    async fn next_response(&mut self) -> Result<Option<ReadResponse>, Status> {
        let call = match &mut self.call {
            Some(call) => call,
            None => {
                let held = self.lease.as_ref().filter(|lease| lease.is_running());
                let fencing_token = held.map(|lease| lease.token.clone()).unwrap_or_default();
                // Or it would stand by for itself.
                self.lease.take_if(|_| fencing_token.is_empty());
                let response = self.client.read(ReadRequest { fencing_token, ..self.request.clone() }).await?;
                self.is_end_named |= response.metadata().contains_key(END_TRAILER);
                self.call.insert(response.into_inner())
            }
        };
        let response = call.message().await?;
        if response.is_none() {
            let is_whole = !self.is_end_named || call.trailers().await?.is_some_and(|it| it.contains_key(END_TRAILER));
            if !(self.request.stop_at_end && is_whole) {
                return Err(Status::unavailable("the call was cut short"));
            }
        }
        Ok(response)
    }

    fn take_lease(&mut self, token: String, from_position: u64) {
        self.request.from_position = self.request.from_position.max(from_position);
        // After a failover the receiver takes a call's token on trust. If that ran out on the way, another may be active.
        let is_late = self.lease.as_ref().is_some_and(|given| given.token != token && !given.is_running());
        let delay = if is_late { LEASE } else { Duration::ZERO };
        self.lease = Some(Lease::new(self.client.clone(), self.request.reader.clone(), token, delay));
        if let Some(&(highest, _)) = self.reminders.get(&self.request.reader) {
            self.repeat(self.confirmation(&self.request.reader, highest), Duration::ZERO);
        }
    }

    fn advance(&mut self, messages: &[Message]) -> Result<(), Status> {
        let due = |index| self.request.from_position.saturating_add(index);
        if let Some((index, stray)) = (0..).zip(messages).find(|(index, it)| it.position != due(*index)) {
            return Err(Status::data_loss(format!("position {} came in place of {}", stray.position, due(index))));
        }
        self.request.from_position = due(messages.len() as u64);
        if let Some(last) = messages.last()
            && self.request.after.as_ref().is_none_or(|mark| mark.position < last.position)
        {
            self.request.after = last.mark();
        }
        Ok(())
    }

    fn confirmation(&self, name: &str, position: u64) -> ConfirmRequest {
        let token = self.fencing_token().filter(|_| name == self.request.reader).unwrap_or(&self.request.fencing_token);
        ConfirmRequest { reader: name.into(), position, after: self.request.after.clone(), fencing_token: token.into() }
    }

    fn repeat(&mut self, request: ConfirmRequest, delay: Duration) {
        // Only a mark shows that the positions are still of the history that was read.
        if request.after.as_ref().is_some_and(|mark| mark.position >= request.position) {
            let (highest, reminder) = self.reminders.entry(request.reader.clone()).or_default();
            (*highest, *reminder) = (request.position.max(*highest), JoinSet::new());
            reminder.spawn(remind(self.client.clone(), ConfirmRequest { position: *highest, ..request }, delay));
        }
    }
}

/// Where the stream begins and ends. Waits out any outage, also the sender's.
pub async fn describe(channel: Channel) -> Result<DescribeResponse, Status> {
    let (mut client, mut warned) = (ReceiverClient::new(screened(channel)), None);
    loop {
        match client.describe(DescribeRequest {}).await {
            Err(status) if is_transient(&status) => pause(&status, &mut warned).await,
            outcome => return outcome.map(tonic::Response::into_inner),
        }
    }
}

/// A refusal ends it. The read reports that.
async fn remind(mut client: ReceiverClient<Screened>, request: ConfirmRequest, mut delay: Duration) {
    loop {
        tokio::time::sleep(std::mem::replace(&mut delay, RECONFIRM_GAP)).await;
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
