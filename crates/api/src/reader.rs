//! Reads the stream in order, and picks up where it was when the receiver restarts.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::future::{BoxFuture, FutureExt, OptionFuture, ready};
use tokio::task::JoinSet;
use tokio::task::coop::unconstrained;
use tonic::{Code, Response, Status, Streaming};

use crate::boot_time::BootTime;
use crate::channel::RETRY_GAP;
use crate::control::{ANSWER_WAIT_MAX, Pulse, keep_connected, within};
use crate::lease::{Lease, generation_of, is_fenced};
use crate::reader_client::ReaderClient;
use crate::reply::{is_transient, root_cause};
use crate::silence::{self, Silence};
use crate::start::Locator;
use crate::v1::{
    ConfirmRequest, DescribeResponse, Heartbeat, LocateRequest, LocateResponse, Message, PollRequest, ReadRequest,
    ReadResponse,
};
use crate::{Channel, END_TRAILER, HEARTBEAT_MS, LEASE};

/// A receiver that loses its whole site can forget a confirmation. A full disk would wait for the next, and the next
/// for a new message. So each name's highest is repeated after this long without another.
const RECONFIRM_GAP: Duration = Duration::from_secs(5);
/// A successor begins with what the displaced reader had in hand.
const SUCCESSOR_WAIT_MAX: Duration = Duration::from_secs(5);
/// A path may carry renewals and no messages. After so many leases without those that are due, a standby gets its turn.
const BARREN_LEASES_MAX: u32 = 2;
const STANDBYS_TURN: Duration = LEASE.saturating_add(Duration::from_millis(250));
/// The warning of an outage is repeated, since its cause can change.
const WARNING_GAP: Duration = Duration::from_secs(10);

/// It fails rather than read on in a stream that lacks what it has had: see [`ReadRequest::after`].
pub struct Reader {
    feed: Feed,
    pulse: Option<Pulse>,
    /// A standby's, for the renewals to come.
    connection: Option<JoinSet<()>>,
    /// What is repeated for each name. The receiver takes only the names in its config.
    reminders: BTreeMap<String, (u64, JoinSet<()>)>,
}

/// One `Read` call after another.
struct Feed {
    client: ReaderClient,
    /// Its position and its mark move on with each batch. The mark never goes back, so it covers all that it once did.
    request: ReadRequest,
    call: Call,
    silence: Silence,
    warned: Option<Instant>,
    /// The last call has failed, so the next waits a moment.
    has_failed: bool,
    lease: Option<Lease>,
    /// Whether the present call came with that lease. If not, the lease lasts only while `keeps_lease`.
    is_appointed: bool,
    keeps_lease: bool,
    barren_leases: u32,
    /// The token of a lease that went to another, and the last position that was handed out before.
    displaced: Option<(String, u64)>,
    /// Messages that wait until the lease is known to be held.
    withheld: Option<Vec<Message>>,
    /// Where the batch begins that the program is working on, and since when.
    in_hand: Option<(u64, BootTime)>,
    /// The lease ran out while the program had this position in hand, and no receiver has said since who holds it.
    lapsed_at: Option<u64>,
    /// If it was not given a position.
    origin: Option<Origin>,
}

struct Origin {
    locator: Locator,
    /// It outlasts a wait that is dropped, as one is at each heartbeat.
    asking: Option<BoxFuture<'static, (Locator, Result<LocateResponse, Status>)>>,
    answer: Option<LocateResponse>,
}

enum Call {
    None,
    Opening(BoxFuture<'static, Result<Response<Streaming<ReadResponse>>, Status>>),
    Open(Box<Streaming<ReadResponse>>),
    Ended,
}

#[derive(Debug)]
pub enum Event {
    Messages(Vec<Message>),
    /// If [`ReadRequest::heartbeat_ms`] asks for them. Each is as of the moment at which it is returned, however
    /// many messages wait. None come while the receiver is away.
    Heartbeat(Heartbeat),
    /// An exclusive reader is the active one, and goes on from there. If it loses that, it is a standby again. Its
    /// next lease begins after what is confirmed, and so may bring messages that it has had before. So does a batch come
    /// again, as far as it is unconfirmed, if the lease ran out during the work on it and the receiver has restarted.
    Lease {
        fencing_token: String,
        from_position: u64,
    },
}

/// A confirmation that the receiver has synced, for [`Reader::note_confirmed`].
#[must_use]
pub struct Confirmed(ConfirmRequest);

impl Reader {
    /// An exclusive reader takes all before `from_position` for done, unless `done_through` says otherwise.
    /// Without a `stream` in the request, it reads [the channel's](Channel::for_stream).
    pub fn new(channel: impl Into<Channel>, mut request: ReadRequest) -> Reader {
        request.done_through.get_or_insert(request.from_position.saturating_sub(1));
        let channel: Channel = channel.into();
        let client =
            ReaderClient::new(if request.stream.is_empty() { channel } else { channel.for_stream(&request.stream) });
        let feed = Feed {
            client,
            request,
            call: Call::None,
            silence: Silence::default(),
            warned: None,
            has_failed: false,
            lease: None,
            is_appointed: false,
            keeps_lease: false,
            barren_leases: 0,
            displaced: None,
            withheld: None,
            in_hand: None,
            lapsed_at: None,
            origin: None,
        };
        Reader { feed, pulse: None, connection: None, reminders: BTreeMap::new() }
    }

    /// Has a new reader begin at a [`Start`], in place of its request's position and mark. One with a name
    /// never begins beyond the first message that the name has not confirmed, and it can confirm under no other.
    pub fn starting(mut self, start: impl Into<LocateRequest>) -> Reader {
        let ReadRequest { reader, allow_behind, done_through, after, .. } = &mut self.feed.request;
        (*done_through, *after) = (Some(0), None);
        let request = LocateRequest { reader: reader.clone(), allow_behind: *allow_behind, ..start.into() };
        self.feed.origin =
            Some(Origin { locator: Locator::new(self.feed.client.clone(), request), asking: None, answer: None });
        self
    }

    /// Finds that start, or else the first wait for an event does. It waits out any outage, also
    /// the sender's. `None` for a reader that was given a position.
    pub async fn locate(&mut self) -> Result<Option<LocateResponse>, Status> {
        self.feed.locate().await?;
        Ok(self.feed.origin.as_ref().and_then(|it| it.answer.clone()))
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
        let Reader { feed, pulse, connection, .. } = self;
        if let gap_ms @ 1.. = feed.request.heartbeat_ms {
            pulse.get_or_insert_with(|| Pulse::new(feed.client.clone(), gap_ms));
        }
        let is_standby = feed.request.exclusive && !feed.is_appointed;
        let connect = || JoinSet::from_iter([keep_connected(feed.client.clone())]);
        *connection = is_standby.then(|| connection.take().unwrap_or_else(connect));
        tokio::select! {
            Some(heartbeat) = OptionFuture::from(pulse.as_mut().map(Pulse::next)) => Ok(Some(Event::Heartbeat(heartbeat?))),
            event = feed.next() => event,
        }
    }

    /// Lets both endpoints prune through `position`, as far as the reader of this name is concerned. Call it only
    /// once those messages have had their effect. It waits out any outage, and succeeds once the receiver has synced
    /// the confirmation.
    ///
    /// It fails with `Aborted` if another exclusive reader has taken over, which then gets those messages again, and
    /// has not confirmed them within 5 s. This one may go on as a standby.
    pub async fn confirm(&mut self, name: &str, position: u64) -> Result<(), Status> {
        self.send_confirmation(self.feed.confirmation(name, position)).await
    }

    /// Like [`Reader::confirm`], if the token may be an earlier run's. It does not renew that run's lease, and also
    /// succeeds if the present holder has begun after `position`.
    pub async fn confirm_earlier(&mut self, name: &str, position: u64) -> Result<(), Status> {
        self.send_confirmation(ConfirmRequest { done_earlier: true, ..self.feed.confirmation(name, position) }).await
    }

    /// Like [`Reader::confirm`], for an operator: see [`ConfirmRequest::on_purpose`].
    pub async fn confirm_on_purpose(&mut self, name: &str, position: u64) -> Result<(), Status> {
        self.send_confirmation(ConfirmRequest { on_purpose: true, ..self.feed.confirmation(name, position) }).await
    }

    /// The first half of [`Reader::confirm`], for a program that reads on meanwhile.
    pub fn begin_confirm(&self, name: &str, position: u64) -> BoxFuture<'static, Result<Confirmed, Status>> {
        self.feed.begin_confirm(self.feed.confirmation(name, position))
    }

    async fn send_confirmation(&mut self, request: ConfirmRequest) -> Result<(), Status> {
        let confirmed = self.feed.begin_confirm(request).await?;
        self.note_confirmed(confirmed);
        Ok(())
    }

    /// The second half.
    pub fn note_confirmed(&mut self, Confirmed(request): Confirmed) {
        if request.reader == self.feed.request.reader {
            self.feed.request.done_through = self.feed.request.done_through.max(Some(request.position));
        }
        self.repeat(request);
    }

    /// The token under which the last messages came, if the read is exclusive. Whatever acts on them is to refuse one
    /// that is lower, as text, than any that it has seen.
    pub fn fencing_token(&self) -> Option<&str> {
        Some(self.feed.request.fencing_token.as_str()).filter(|token| !token.is_empty())
    }

    /// Whether no standby can have taken over by now. If not, [hand back](Reader::hand_back) the rest of the batch.
    pub fn has_lease(&self) -> bool {
        self.feed.lease.as_ref().is_some_and(Lease::is_running)
    }

    /// Until then [`Reader::has_lease`] is certain to hold, unless the read ends.
    pub fn leased_until(&self) -> Option<BootTime> {
        self.feed.lease.as_ref().map(Lease::certain_until)
    }

    /// Heartbeats apart from the events, for a program that wants them while it is busy with a message.
    pub fn pulse(&self) -> Pulse {
        Pulse::new(self.feed.client.clone(), HEARTBEAT_MS)
    }

    /// Takes back the last messages that came under the present lease. They come again once that is certain, unless
    /// another reader has confirmed them by then.
    pub fn hand_back(&mut self, mut rest: Vec<Message>) {
        let Some(first) = rest.first() else { return };
        self.feed.request.from_position = first.position;
        if self.feed.request.exclusive && !self.feed.is_appointed {
            return self.stand_down();
        }
        rest.extend(self.feed.withheld.take().unwrap_or_default());
        self.feed.withheld = Some(rest);
    }

    /// Keeps the last batch from coming again merely because the lease runs out and the receiver restarts. It is for a
    /// program that confirms through another client, whose confirmation would race the repeat.
    pub fn answer_for_batch(&mut self) {
        self.feed.in_hand = None;
    }

    /// The newest heartbeat that [`Reader::next_event`] has not given, for a program that has no room for messages.
    pub fn take_heartbeat(&mut self) -> Result<Option<Heartbeat>, Status> {
        self.pulse.as_mut().and_then(|pulse| unconstrained(pulse.next()).now_or_never()).transpose()
    }

    /// Lets the lease run out, for a program that cannot go on for now. It keeps its place if no standby has taken over
    /// by the time that it asks for the next event.
    pub fn stand_down(&mut self) {
        self.feed.end_call();
    }

    /// For a program that waits for events while it has a message in hand. As long as this is on, only a refused renewal
    /// ends the lease, and neither a failed read nor [`Reader::stand_down`] does. Turn it off whenever nothing is in hand,
    /// so that a reader which gets no messages makes way.
    pub fn keep_lease(&mut self, keeps: bool) {
        let feed = &mut self.feed;
        feed.keeps_lease = keeps;
        if !keeps && !feed.is_appointed {
            feed.lease = None;
        } else if feed.lease.is_none() && !feed.request.fencing_token.is_empty() {
            feed.begin_renewals();
        }
    }

    fn repeat(&mut self, ConfirmRequest { reader, position, after, .. }: ConfirmRequest) {
        // Only a mark shows that the positions are still of the history that was read.
        if after.is_some_and(|mark| mark.position >= position) {
            let (highest, reminder) = self.reminders.entry(reader.clone()).or_default();
            *highest = position.max(*highest);
            let mut request = self.feed.confirmation(&reader, *highest);
            // Or it would revive a lease whose read has ended.
            request.done_earlier |= !request.fencing_token.is_empty();
            *reminder = JoinSet::from_iter([remind(self.feed.client.clone(), request)]);
        }
    }
}

impl Feed {
    async fn next(&mut self) -> Result<Option<Event>, Status> {
        self.check_for_lapse();
        loop {
            self.locate().await?;
            // A call that has failed would pass for one that has ended.
            match self.receive().await.inspect_err(|_| self.end_call()) {
                Err(status) if is_transient(&status) => {
                    self.has_failed = true;
                    warn(&status, &mut self.warned);
                }
                Err(status) if status.code() == Code::OutOfRange && self.follow_pruning().await? => {}
                outcome => {
                    self.warned = None;
                    return outcome;
                }
            }
        }
    }

    /// A reader that cannot go on must not keep its standby waiting, unless its program has a message in hand.
    fn end_call(&mut self) {
        (self.call, self.withheld, self.is_appointed) = (Call::None, None, false);
        self.lease.take_if(|_| !self.keeps_lease);
    }

    async fn locate(&mut self) -> Result<(), Status> {
        if let Some(Origin { locator, asking, answer: answer @ None }) = &mut self.origin {
            let outcome;
            (*locator, outcome) = asking.get_or_insert_with(|| locate_with(locator.clone()).boxed()).await;
            *asking = None;
            let answer = answer.insert(outcome?);
            if answer.is_held_back {
                tracing::warn!("beginning at position {}, which this reader has yet to confirm", answer.from_position);
            }
            (self.request.from_position, self.request.after) = (answer.from_position, answer.after.clone());
        }
        Ok(())
    }

    /// Says whether it waits for the oldest message, and that has become another.
    async fn follow_pruning(&mut self) -> Result<bool, Status> {
        let position = self.request.from_position;
        let Some(origin) = self.origin.as_mut().filter(|it| it.locator.may_move()) else { return Ok(false) };
        origin.answer.take_if(|it| it.from_position == position);
        self.locate().await.map(|()| self.request.from_position > position)
    }

    fn begin_confirm(&self, request: ConfirmRequest) -> BoxFuture<'static, Result<Confirmed, Status>> {
        if self.origin.is_some() && request.reader != self.request.reader {
            let words =
                "this reader may have begun beyond what that name has confirmed; give it the name from the start";
            return ready(Err(Status::invalid_argument(words))).boxed();
        }
        confirm(self.client.clone(), request, self.request.exclusive).boxed()
    }

    /// The plant may have refused what the program did without a certain lease. A renewal does not rule that out, since
    /// a receiver that was restored has forgotten the successor. Only the token of a new call does.
    fn check_for_lapse(&mut self) {
        let Some((first, since)) = self.in_hand.take() else { return };
        if self.first_unconfirmed(first).is_some() && !self.lease.as_ref().is_some_and(|it| it.has_run_since(since)) {
            (self.lapsed_at, self.call, self.withheld) = (Some(first), Call::None, None);
        }
    }

    /// Among those from `first` on that have been handed out.
    fn first_unconfirmed(&self, first: u64) -> Option<u64> {
        let ReadRequest { done_through, from_position, .. } = self.request;
        Some(first.max(done_through.unwrap_or(0).saturating_add(1))).filter(|&first| first < from_position)
    }

    async fn receive(&mut self) -> Result<Option<Event>, Status> {
        while self.withheld.is_none() {
            let Some(ReadResponse { messages, fencing_token, from_position, is_at_end, .. }) =
                self.next_response().await?
            else {
                return Ok(None);
            };
            if self.request.exclusive && !fencing_token.is_empty() {
                let may_be_restored = generation_of(&fencing_token) != generation_of(&self.request.fencing_token);
                let lapsed_at = self.lapsed_at.take().filter(|_| may_be_restored);
                let again = lapsed_at.and_then(|it| self.first_unconfirmed(it)).filter(|&it| it < from_position);
                self.take_lease(fencing_token.clone(), again.unwrap_or(from_position));
                if again.is_some() {
                    self.call = Call::None;
                    continue;
                }
                self.barren_leases += u32::from(!is_at_end);
                return Ok(Some(Event::Lease { fencing_token, from_position }));
            }
            self.withheld = Some(messages);
        }
        if self.request.exclusive {
            let lease = self.lease.as_mut().ok_or_else(|| Status::unimplemented("it has no exclusive readers"))?;
            if !lease.is_held().await {
                return Err(Status::aborted("this reader's lease has ended"));
            }
            self.in_hand = Some((self.request.from_position, BootTime::now()));
        }
        self.barren_leases = 0;
        let messages = self.withheld.take().expect("it has just been set");
        self.advance(&messages).map(|()| Some(Event::Messages(messages)))
    }

    /// Status OK may be a proxy's. So the end counts only if the receiver has named it, and it has been reached.
    async fn next_response(&mut self) -> Result<Option<ReadResponse>, Status> {
        loop {
            self.call = match &mut self.call {
                Call::None => {
                    let wants_end_position = self.request.stop_at_end;
                    let request = ReadRequest { heartbeat_ms: 0, wants_end_position, ..self.request.clone() };
                    let mut client = self.client.clone();
                    let is_barren = self.barren_leases >= BARREN_LEASES_MAX;
                    self.barren_leases %= BARREN_LEASES_MAX;
                    // It is part of the call, so that a wait which is dropped does not cut it short.
                    let retry_gap = std::mem::take(&mut self.has_failed).then_some(RETRY_GAP);
                    let delay = is_barren.then_some(STANDBYS_TURN).or(retry_gap);
                    let delay = OptionFuture::from(delay.map(tokio::time::sleep));
                    Call::Opening(delay.then(async move |_| client.read(request).await).boxed())
                }
                Call::Opening(opening) => Call::Open(self.silence.open(opening).await?.into()),
                Call::Open(call) => {
                    let response = self.silence.next(call, |it| it.is_keepalive).await?;
                    response.iter().try_for_each(|it| self.client.stream.check_echo(&it.stream))?;
                    let end = match response {
                        Some(response @ ReadResponse { end_position: None, .. }) => return Ok(Some(response)),
                        Some(response) => response.end_position,
                        None => call.trailers().await?.and_then(|it| it.get(END_TRAILER)?.to_str().ok()?.parse().ok()),
                    };
                    let is_whole = self.request.stop_at_end && end.is_some_and(|end| end < self.request.from_position);
                    is_whole.then_some(Call::Ended).ok_or_else(|| Status::unavailable("the call was cut short"))?
                }
                Call::Ended => return Ok(None),
            }
        }
    }

    fn take_lease(&mut self, token: String, from_position: u64) {
        let last_token = std::mem::replace(&mut self.request.fencing_token, token);
        self.is_appointed = true;
        self.begin_renewals();
        let next = std::mem::replace(&mut self.request.from_position, from_position);
        if from_position < next {
            self.displaced = Some((last_token, self.displaced.as_ref().map_or(0, |it| it.1).max(next - 1)));
        }
    }

    fn begin_renewals(&mut self) {
        let ReadRequest { reader, fencing_token, .. } = &self.request;
        self.lease = Some(Lease::new(self.client.clone(), reader.clone(), fencing_token.clone()));
    }

    /// It has the token under which that position was handed out, since a later one would pass fenced work for done.
    fn confirmation(&self, name: &str, position: u64) -> ConfirmRequest {
        let ReadRequest { reader, exclusive, after, fencing_token, from_position, done_through, .. } = &self.request;
        let from_store = Some(position) <= *done_through;
        let done_earlier = *exclusive && name == reader && from_store;
        let token = match &self.displaced {
            _ if done_earlier || *exclusive && name != reader => "",
            Some((token, last)) if (*from_position..=*last).contains(&position) => token,
            _ => fencing_token,
        };
        ConfirmRequest {
            reader: name.into(),
            position,
            after: after.clone(),
            fencing_token: token.into(),
            done_earlier,
            from_store,
            ..ConfirmRequest::default()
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
}

/// Where the stream begins, and an end beyond which nothing was saved or read before this call. Waits out any outage,
/// also the sender's, and may then name a later end. So begin a read with [`Start::Now`](crate::Start), and not behind this.
pub async fn describe(channel: impl Into<Channel>) -> Result<DescribeResponse, Status> {
    let client = ReaderClient::new(channel.into());
    insist(|| async { client.clone().describe().await }).await
}

/// Where a [`Start`](crate::Start) is, as of this call. Waits out any outage, also the sender's.
pub async fn locate(channel: impl Into<Channel>, start: impl Into<LocateRequest>) -> Result<LocateResponse, Status> {
    locate_with(Locator::new(ReaderClient::new(channel.into()), start.into())).await.1
}

async fn locate_with(mut locator: Locator) -> (Locator, Result<LocateResponse, Status>) {
    let mut warned = None;
    loop {
        match locator.ask().await {
            Err(status) if is_transient(&status) => pause(&status, &mut warned).await,
            outcome => return (locator, outcome),
        }
    }
}

async fn insist<T, F: Future<Output = Result<Response<T>, Status>>>(call: impl Fn() -> F) -> Result<T, Status> {
    let mut warned = None;
    loop {
        match within(silence::WAIT_MIN, call()).await {
            Err(status) if is_transient(&status) => pause(&status, &mut warned).await,
            outcome => return outcome,
        }
    }
}

async fn confirm(mut client: ReaderClient, request: ConfirmRequest, is_exclusive: bool) -> Result<Confirmed, Status> {
    let mut warned = None;
    while let Err(status) = try_confirm(&mut client, &request, is_exclusive).await {
        if !is_transient(&status) || is_fenced(&status) && !request.fencing_token.is_empty() {
            return Err(status);
        }
        pause(&status, &mut warned).await;
    }
    Ok(Confirmed(request))
}

/// A displaced reader has nothing to report if its successor confirms that position.
async fn try_confirm(client: &mut ReaderClient, request: &ConfirmRequest, is_exclusive: bool) -> Result<(), Status> {
    let refusal = match within(ANSWER_WAIT_MAX, client.confirm(request.clone())).await {
        Err(status) if is_fenced(&status) && is_exclusive => status,
        outcome => return outcome.map(drop),
    };
    let deadline = Instant::now() + SUCCESSOR_WAIT_MAX;
    loop {
        let poll = client.poll(PollRequest { reader: request.reader.clone(), ..PollRequest::default() });
        match within(ANSWER_WAIT_MAX, poll).await {
            Ok(answer) if answer.confirmed_through >= request.position => return Ok(()),
            Ok(answer) if answer.is_leased && Instant::now() < deadline => tokio::time::sleep(RETRY_GAP).await,
            Err(status) if status.code() != Code::Unimplemented => return Err(status),
            _ => return Err(refusal),
        }
    }
}

/// A refusal ends it. The read reports that.
async fn remind(mut client: ReaderClient, request: ConfirmRequest) {
    loop {
        tokio::time::sleep(RECONFIRM_GAP).await;
        let outcome = within(ANSWER_WAIT_MAX, client.confirm(request.clone())).await;
        if outcome.is_err_and(|status| !is_transient(&status) || is_fenced(&status)) {
            return;
        }
    }
}

async fn pause(status: &Status, warned: &mut Option<Instant>) {
    warn(status, warned);
    tokio::time::sleep(RETRY_GAP).await;
}

fn warn(status: &Status, warned: &mut Option<Instant>) {
    if warned.is_none_or(|warned| warned.elapsed() >= WARNING_GAP) {
        *warned = Some(Instant::now());
        tracing::warn!("waiting for the receiver: {}", root_cause(status));
    }
}
