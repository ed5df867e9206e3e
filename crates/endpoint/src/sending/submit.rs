//! One producer's session with the sender.

use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use scree_stream::{
    Answer, Attributes, Bookmark, Content, Draft, Hashed, Locator, Lookup, Placement, ProducerId, Reason, Refusal,
    Refused, Sender, Store, Unmatched, Verification, Verifier,
};
use tokio::sync::Semaphore;
use tokio::time::{Sleep, sleep};

use super::Sending;
use super::count_gate::{CountGate, has_counts};
use super::own_counts::OwnCounts;
use super::switchboard::Mailbox;
use crate::access::{Lease, Right, Rights};
use crate::call_error::{CallError, Cause};
use crate::driver::Driver;
use crate::intake_switch::IntakeSwitch;
use crate::seldom::Seldom;
use crate::service::Allowance;
use crate::term::Term;

/// A call keeps no more of a name. That is still too long, so it is refused all the same.
const NAME_BYTES_KEPT: usize = 1024;
/// Messages of one request, whose hashes are held meanwhile.
const HASHED_AHEAD_MAX: usize = 16_384;
/// Before each step of a lookup. Most calls go on sending meanwhile, and then need none.
const LOOKUP_GAP: Duration = Duration::from_millis(50);
/// Before each step of a search for positions, and of a lookup that a request waits for while that gets further.
const SEARCH_GAP: Duration = Duration::from_millis(10);
/// Sending puts a lookup off for no longer. A standby may follow the first producer at a distance for ever.
const LOOKUP_DELAY_MAX: Duration = Duration::from_secs(2);
/// Steps under way at once, so that a crowd of restarted producers leaves the disk to the stream.
const LOOKUPS_MAX: usize = 2;
/// Before each try to correct a refusal that had no exact number. Most calls ask again sooner, and then need none.
const CORRECTION_GAP: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Service {
    pub driver: Arc<Driver<Sending>>,
    pub store: Store,
    pub intake: Arc<IntakeSwitch>,
    /// Each stream has its own, since its disk may hang.
    lookups: Arc<Semaphore>,
}

impl Service {
    pub fn new(driver: Arc<Driver<Sending>>, store: Store, intake: Arc<IntakeSwitch>) -> Service {
        Service { driver, store, intake, lookups: Semaphore::new(LOOKUPS_MAX).into() }
    }
}

pub struct Request {
    pub producer: String,
    pub first_seq: u64,
    pub messages: Vec<Submitted>,
    pub after: Option<Bookmark>,
    /// The seq from which the call is to be told positions.
    pub positions_from: Option<u64>,
    /// Of the buffer that it came in.
    pub buffer_bytes: usize,
}

/// Its bytes are slices of the buffer that it came in.
pub struct Submitted {
    pub payload: Bytes,
    pub attributes: Option<Box<Attributes>>,
}

/// Any refusal in it leaves the call open.
#[derive(Clone)]
pub struct Response {
    pub answer: Answer,
    pub verification: Option<Verification>,
    pub positions: Vec<Placement>,
    /// The call is told no higher counts.
    count_max: u64,
}

impl Request {
    /// What it holds in memory.
    fn bytes(&self) -> usize {
        self.buffer_bytes + self.messages.iter().map(Submitted::overhead_bytes).sum::<usize>()
    }
}

impl Submitted {
    /// What it holds in memory beside its payload.
    fn overhead_bytes(&self) -> usize {
        size_of_val(self) + self.attributes().map_or(0, Attributes::memory_bytes)
    }
}

impl Content for Submitted {
    fn payload(&self) -> &[u8] {
        &self.payload
    }

    fn attributes(&self) -> Option<&Attributes> {
        self.attributes.as_deref()
    }
}

impl Response {
    /// How far the call is told that its name's messages are accepted, and saved.
    pub fn counts(&self) -> (u64, u64) {
        (self.answer.accepted_through.min(self.count_max), self.answer.saved.seq.min(self.count_max))
    }

    /// As far as this call may take it for its own.
    fn saved_through(&self) -> u64 {
        self.verification.map_or(self.counts().1, |verification| verification.verified_through)
    }
}

/// One producer's call. Requests are read only as answers are taken, so a client that stalls holds up itself alone.
pub struct Call {
    driver: Arc<Driver<Sending>>,
    store: Store,
    intake: Arc<IntakeSwitch>,
    lookups: Arc<Semaphore>,
    term: Term,
    term_end: Option<Seldom<BoxFuture<'static, CallError>>>,
    /// A request that waits for the group to confirm the lead.
    unconfirmed: Option<BoxFuture<'static, Result<Request, CallError>>>,
    rights: Rights,
    allowance: Allowance,
    has_client_closed: bool,
    mailbox: Arc<Mailbox>,
    /// Set by the first request.
    producer: Option<String>,
    /// That request gives the call one of these, by whether it has a bookmark.
    verifier: Option<Verifier>,
    lookup: Option<Lookup>,
    refused: Refused,
    refused_room: Option<Lease>,
    held: Option<Held>,
    locator: Option<Locator>,
    locator_room: Option<Lease>,
    /// The last counts, while positions are owed for them.
    unplaced: Option<Response>,
    own_counts: OwnCounts,
    count_gate: CountGate,
    lookup_gap: Option<Pin<Box<Sleep>>>,
    search_gap: Option<Pin<Box<Sleep>>>,
    needs_lookup_since: Option<std::time::Instant>,
    /// The call was given [`Refusal::UNKNOWN_SEQ`]. A producer that goes on from there would never send again.
    correction_gap: Option<Pin<Box<Sleep>>>,
    has_sent_payloads: bool,
    /// Requests that were under way behind a refused one skip numbers through no mistake of the producer's.
    is_behind_refusal: bool,
    /// A client that closes its side is still answered until its bookmark and all that was taken from it are saved.
    taken_through: u64,
    saved_through: u64,
}

/// A request that waits for a lookup. Its call gets no answer meanwhile.
struct Held {
    first_seq: u64,
    /// Copies, since a slice would keep whatever else came in its buffer.
    payloads: Vec<Draft>,
    _room: Option<Lease>,
}

impl Call {
    /// Gives `None` at the end of the call, as `requests` does once the client has closed its side.
    pub fn poll_response(
        &mut self,
        context: &mut Context,
        mut requests: impl FnMut(&mut Context) -> Poll<Result<Option<Request>, CallError>>,
    ) -> Poll<Result<Option<Response>, CallError>> {
        if let Some(Poll::Ready(error)) = self.term_end.as_mut().map(|end| end.poll_unpin(context)) {
            self.term_end = None;
            return Poll::Ready(Err(error));
        }
        loop {
            if let Some(request) = &mut self.unconfirmed {
                let request = ready!(request.poll_unpin(context));
                self.unconfirmed = None;
                self.handle_request(request?)?;
            }
            while self.held.is_some() {
                ready!(self.poll_lookup(context))?;
            }
            if let Poll::Ready(answer) = self.poll_answer(context) {
                return Poll::Ready(self.respond(answer).map(Some));
            }
            if let Poll::Ready(response) = self.poll_positions(context) {
                return Poll::Ready(response.map(Some));
            }
            let verifier_is = |state: fn(&Verifier) -> bool| self.verifier.as_ref().is_some_and(state);
            let is_settled = self.saved_through >= self.taken_through || verifier_is(Verifier::has_given_up);
            let is_done = is_settled && self.unplaced.is_none() && !self.count_gate.is_withholding();
            let (may_read, needs_lookup) = (!verifier_is(Verifier::needs_start), verifier_is(Verifier::needs_lookup));
            self.needs_lookup_since =
                needs_lookup.then(|| self.needs_lookup_since.unwrap_or_else(std::time::Instant::now));
            let next = match self.has_client_closed {
                false if may_read && self.driver.poll_lull(context).is_ready() => requests(context)?,
                true if is_done => return Poll::Ready(Ok(None)),
                _ => Poll::Pending,
            };
            match next {
                Poll::Ready(Some(request)) => self.admit(request)?,
                Poll::Ready(None) => self.has_client_closed = true,
                Poll::Pending if needs_lookup => ready!(self.poll_lookup(context))?,
                Poll::Pending => ready!(self.poll_correction(context))?,
            }
        }
    }

    pub fn open(
        Service { driver, store, intake, lookups }: Service,
        (rights, allowance): (Rights, Allowance),
    ) -> Result<Call, CallError> {
        let term = Term::current(&driver)?;
        Ok(Call {
            term_end: Some(Seldom::new(term.clone().await_end().boxed())),
            term,
            unconfirmed: None,
            driver,
            store,
            intake,
            lookups,
            rights,
            allowance,
            has_client_closed: false,
            mailbox: Arc::default(),
            producer: None,
            verifier: None,
            lookup: None,
            refused: Refused::default(),
            refused_room: None,
            held: None,
            locator: None,
            locator_room: None,
            unplaced: None,
            own_counts: OwnCounts::default(),
            count_gate: CountGate::closed(),
            lookup_gap: None,
            search_gap: None,
            needs_lookup_since: None,
            correction_gap: None,
            has_sent_payloads: false,
            is_behind_refusal: false,
            taken_through: 0,
            saved_through: 0,
        })
    }

    /// A deposed leader's counts are old, so a request that asks for the counts waits for the group.
    fn admit(&mut self, request: Request) -> Result<(), CallError> {
        let is_first = self.producer.is_none();
        if self.term.is_of_lone_end() || !(is_first || request.messages.is_empty()) {
            return self.handle_request(request);
        }
        let room = self.allowance.hold(request.bytes())?;
        let (mut term, driver) = (self.term.clone(), self.driver.clone());
        self.unconfirmed = Some(Box::pin(async move {
            term.confirm(&driver).await?;
            if is_first {
                term.await_catch_up().await;
            }
            drop(room);
            Ok(request)
        }));
        Ok(())
    }

    fn handle_request(&mut self, request: Request) -> Result<(), CallError> {
        let Request { mut producer, first_seq, messages: payloads, after, positions_from, .. } = request;
        producer.truncate(producer.floor_char_boundary(NAME_BYTES_KEPT));
        if after.is_some() && (self.producer.is_some() || !payloads.is_empty()) {
            return Err(Cause::BadRequest.with("`after` belongs in a call's first request, without payloads"));
        }
        match &self.producer {
            None => self.begin(producer.as_str().into(), after, after.is_none() && payloads.is_empty())?,
            Some(served) if *served == producer => {}
            Some(_) => {
                return Err(Cause::BadRequest.with("one call serves one producer: open another call for another name"));
            }
        }
        if let Some((producer, seq)) = self.producer.as_ref().zip(positions_from) {
            (self.locator, self.locator_room) = (Some(Locator::new(producer, seq)), None);
        }
        // The answer to a question does not tell that earlier payloads are to be sent again.
        self.correction_gap.take_if(|_| !payloads.is_empty() || !self.has_sent_payloads);
        self.has_sent_payloads |= !payloads.is_empty();
        let last_seq = after.map(|bookmark| bookmark.seq).or(last_seq_of(first_seq, &payloads));
        match self.hash_and_submit(first_seq, &payloads)? {
            Poll::Ready(has_passed) => {
                last_seq.filter(|_| has_passed).into_iter().for_each(|seq| self.note_passed(seq))
            }
            Poll::Pending => {
                let copy = |it: &Submitted| Draft::new(it.payload(), it.attributes().cloned());
                let bytes = payloads.iter().map(|it| it.payload.len() + it.overhead_bytes()).sum();
                let _room = self.allowance.hold(bytes)?;
                self.held = Some(Held { first_seq, payloads: payloads.iter().map(copy).collect(), _room });
                self.lookup_gap = Some(Box::pin(sleep(SEARCH_GAP)));
            }
        }
        Ok(())
    }

    fn note_passed(&mut self, last_seq: u64) {
        self.is_behind_refusal = false;
        self.taken_through = self.taken_through.max(last_seq);
        self.lookup_gap.take_if(|_| self.needs_lookup_since.is_none_or(|since| since.elapsed() < LOOKUP_DELAY_MAX));
    }

    fn begin(&mut self, producer: String, after: Option<Bookmark>, is_question: bool) -> Result<(), CallError> {
        self.rights.require(Right::Submit(&producer))?;
        self.driver.drive(|sending, _| {
            let sender = sending.leadership.machine(self.term.number)?;
            if is_question {
                sending.shared_names.check_question(&producer)?;
            }
            if after.is_some_and(|after| sender.may_be_behind(&producer, after.seq)) {
                return Err(Cause::Unavailable.with(
                    "this sender knows of fewer messages than the bookmark, and asks whether another has taken over",
                ));
            }
            sending.switchboard.connect(ProducerId::of(&producer), self.mailbox.clone());
            self.own_counts = OwnCounts::new(sending.allows_plain_counts);
            Ok(())
        })?;
        self.verifier = after.map(|after| Verifier::new(&producer, after));
        self.lookup = after.is_none().then(|| Lookup::new(&producer));
        self.producer = Some(producer);
        Ok(())
    }

    /// Hashes before it takes the sender's lock, unless the request is likely to be refused.
    fn hash_and_submit(&mut self, first_seq: u64, payloads: &[Submitted]) -> Result<Poll<bool>, CallError> {
        if self.is_behind_refusal || payloads.len() > HASHED_AHEAD_MAX {
            return self.submit(first_seq, payloads);
        }
        self.submit(first_seq, &Vec::from_iter(payloads.iter().map(Hashed::new)))
    }

    /// Says whether it got past without a refusal. Repeats that are not the stream's end the call, ahead of the counts
    /// that wait in its mailbox.
    fn submit(&mut self, first_seq: u64, payloads: &[impl Content]) -> Result<Poll<bool>, CallError> {
        let outcome = self.driver.drive_briefly(|sending, now| {
            let sender = sender_now(sending, &self.term, &self.intake)?;
            let outcome = match (&mut self.verifier, &mut self.lookup) {
                (Some(verifier), _) => Poll::Ready(Ok(sender.handle_verified_submit(verifier, first_seq, payloads))),
                (None, lookup) => {
                    let lookup = lookup.as_mut().expect("the call has begun");
                    match sender.compare_refused(lookup, &mut self.refused) {
                        Poll::Ready(Ok(())) => sender.handle_plain_submit(lookup, first_seq, payloads),
                        unfinished => unfinished.map_ok(|()| None),
                    }
                }
            };
            let answer = match outcome {
                Poll::Pending => return Ok(Poll::Pending),
                Poll::Ready(Ok(answer)) => answer,
                Poll::Ready(Err(unmatched)) => {
                    sending.note_unmatched(now, self.producer.as_deref().unwrap_or_default(), &unmatched);
                    return Err(end_of_call(unmatched));
                }
            };
            let has_passed = answer.as_ref().is_none_or(|answer| answer.refusal.is_none());
            last_seq_of(first_seq, payloads)
                .into_iter()
                .for_each(|last_seq| self.own_counts.note_sent(first_seq, last_seq));
            self.own_counts.handle_request(answer.as_ref(), last_seq_of(first_seq, payloads).filter(|_| has_passed));
            self.count_gate.handle_request(seqs_of(first_seq, payloads), answer.as_ref(), self.is_behind_refusal);
            Ok(Poll::Ready(sending.pass_on(now, answer, &self.mailbox, self.is_behind_refusal)))
        })?;
        if let (Poll::Ready(refusal), None) = (&outcome, &self.verifier) {
            let bytes_before = self.refused.bytes();
            match refusal {
                Some(refusal) => self.refused.handle_refusal(first_seq, payloads, refusal.next_seq),
                None => self.refused.handle_passed(last_seq_of(first_seq, payloads).unwrap_or(0)),
            }
            if self.refused.bytes() != bytes_before || self.refused.is_empty() {
                self.refused_room = None;
                self.refused_room = self.allowance.hold(self.refused.bytes())?;
            }
        }
        Ok(outcome.map(|refusal| refusal.is_none()))
    }

    /// An answer that ends the call has no counts to withhold.
    fn poll_answer(&mut self, context: &mut Context) -> Poll<Answer> {
        loop {
            let released = self.count_gate.poll_answer(context, |question| {
                self.driver.drive(|sending, _| {
                    sending.leadership.machine(self.term.number).is_ok_and(|sender| sender.is_confirmed(question))
                })
            });
            if released.is_ready() {
                return released;
            }
            let answer = ready!(self.mailbox.poll_take(context));
            let ends_call = answer.refusal.iter().try_for_each(check_passing).is_err();
            if self.verifier.is_some() || ends_call || !has_counts(&answer) {
                return Poll::Ready(answer);
            }
            if self.own_counts.admit(&answer, self.count_gate.is_withholding().then(|| self.refused.count_max())) {
                self.count_gate.handle_answer(answer);
            }
        }
    }

    fn poll_lookup(&mut self, context: &mut Context) -> Poll<Result<(), CallError>> {
        ready!(self.lookup_gap.get_or_insert_with(|| Box::pin(sleep(LOOKUP_GAP))).as_mut().poll(context));
        self.lookup_gap = None;
        let Ok(_turn) = self.lookups.clone().try_acquire_owned() else {
            self.lookup_gap = self.held.is_some().then(|| Box::pin(sleep(SEARCH_GAP)));
            return Poll::Ready(Ok(()));
        };
        if let Some((lookup, held)) = self.lookup.as_mut().zip(self.held.take()) {
            let has_got_further = read_log(&self.driver, || lookup.look_up(&self.store))?;
            match self.submit(held.first_seq, &held.payloads)? {
                Poll::Ready(true) => {
                    last_seq_of(held.first_seq, &held.payloads).into_iter().for_each(|seq| self.note_passed(seq))
                }
                Poll::Ready(false) => {}
                Poll::Pending => {
                    self.held = Some(held);
                    self.lookup_gap = has_got_further.then(|| Box::pin(sleep(SEARCH_GAP)));
                }
            }
        } else if let Some(verifier) = &mut self.verifier {
            read_log(&self.driver, || verifier.look_up(&self.store))?;
            self.hash_and_submit(1, &[]).map(drop)?;
        }
        Poll::Ready(Ok(()))
    }

    /// Repeats the refusal with exact numbers, once the sender has them and has compared what it refused.
    fn poll_correction(&mut self, context: &mut Context) -> Poll<Result<(), CallError>> {
        let (Some(gap), Some(producer), Some(lookup)) = (&mut self.correction_gap, &self.producer, &mut self.lookup)
        else {
            return Poll::Pending;
        };
        ready!(gap.as_mut().poll(context));
        let mut compared = Poll::Ready(Ok(()));
        self.correction_gap = self.driver.drive(|sending, now| {
            let sender = sending.leadership.machine(self.term.number).ok()?;
            compared = sender.compare_refused(lookup, &mut self.refused);
            if compared != Poll::Ready(Ok(())) {
                if let Poll::Ready(Err(unmatched)) = &compared {
                    sending.note_unmatched(now, producer, unmatched);
                }
                return Some(Box::pin(sleep(LOOKUP_GAP)));
            }
            let mut answer = sender.handle_submit(producer, Refusal::UNKNOWN_SEQ, &[[]])?;
            let refusal = answer.refusal.as_mut()?;
            match refusal.reason {
                Reason::CatchingUp => return Some(Box::pin(sleep(CORRECTION_GAP))),
                Reason::OutOfSequence => {
                    (refusal.reason, refusal.detail) = (Reason::CatchingUp, "the sender has caught up since".into());
                }
                _ => {}
            }
            self.own_counts.handle_request(Some(&answer), None);
            self.mailbox.put(answer);
            None
        });
        if compared.map_err(end_of_call)?.is_pending()
            && let Ok(_turn) = self.lookups.clone().try_acquire_owned()
        {
            read_log(&self.driver, || lookup.look_up(&self.store))?;
        }
        Poll::Ready(Ok(()))
    }

    fn respond(&mut self, mut answer: Answer) -> Result<Response, CallError> {
        let needs_correction = self.has_sent_payloads || !self.count_gate.is_withholding();
        if self.verifier.is_none() && !has_counts(&answer) && needs_correction {
            self.correction_gap = Some(Box::pin(sleep(CORRECTION_GAP)));
        }
        self.is_behind_refusal |= answer.refusal.as_ref().is_some_and(|it| it.reason != Reason::OutOfSequence);
        let verification = self.verifier.as_mut().map(|verifier| verifier.judge(&mut answer));
        answer.refusal.iter().try_for_each(check_passing)?;
        let count_max = if verification.is_some() { u64::MAX } else { self.own_counts.limit(&mut answer)? };
        let response = Response { answer, verification, positions: Vec::new(), count_max };
        self.saved_through = response.saved_through();
        self.add_positions(response)
    }

    /// Those that take no disk, and no more than fit an answer.
    fn add_positions(&mut self, mut response: Response) -> Result<Response, CallError> {
        let (saved, last_seq) = (response.answer.saved, response.saved_through());
        let Some(locator) = self.locator.as_mut().filter(|it| !it.has_passed(last_seq)) else { return Ok(response) };
        let positions = self.driver.inspect(|sending, _| {
            sending.leadership.machine(self.term.number).map(|sender| sender.locate(locator, saved, last_seq))
        })?;
        self.locator_room.take_if(|_| locator.bytes() == 0);
        self.unplaced = (!locator.has_passed(last_seq)).then(|| response.clone());
        self.unplaced.iter_mut().for_each(|counts| counts.answer.refusal = None);
        response.positions = positions;
        Ok(response)
    }

    /// Repeats the last counts, with more of their positions.
    fn poll_positions(&mut self, context: &mut Context) -> Poll<Result<Response, CallError>> {
        while self.unplaced.is_some() {
            if let Some((gap, locator)) = self.search_gap.as_mut().zip(self.locator.as_mut()) {
                ready!(gap.as_mut().poll(context));
                self.search_gap = None;
                if let Ok(_turn) = self.lookups.clone().try_acquire_owned() {
                    read_log(&self.driver, || locator.look_up(&self.store))?;
                }
                self.locator_room = self.allowance.hold(locator.bytes())?;
            }
            let counts = self.unplaced.take().expect("the loop has checked that");
            match self.add_positions(counts)? {
                response if response.positions.is_empty() => self.search_gap = Some(Box::pin(sleep(SEARCH_GAP))),
                response => return Poll::Ready(Ok(response)),
            }
        }
        Poll::Pending
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        if let Some(producer) = &self.producer {
            self.driver.drive(|sending, _| sending.switchboard.disconnect(ProducerId::of(producer), &self.mailbox));
        }
    }
}

fn seqs_of<T>(first_seq: u64, payloads: &[T]) -> Range<u64> {
    first_seq..first_seq.saturating_add(payloads.len() as u64)
}

fn last_seq_of<T>(first_seq: u64, payloads: &[T]) -> Option<u64> {
    payloads.len().checked_sub(1).map(|later| first_seq.saturating_add(later as u64))
}

fn read_log<T>(driver: &Driver<Sending>, read: impl FnOnce() -> io::Result<T>) -> Result<T, CallError> {
    let outcome = tokio::task::block_in_place(|| driver.time_read(read));
    outcome.map_err(|error| Cause::Unavailable.with(format!("the log cannot be read: {error}")))
}

/// The sender of this term, told the time and whether it is closed.
fn sender_now<'a>(sending: &'a mut Sending, term: &Term, intake: &IntakeSwitch) -> Result<&'a mut Sender, CallError> {
    sending.is_closed = intake.is_closed(&sending.leadership.seated);
    let sender = sending.leadership.machine(term.number)?;
    sender.set_clock(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
    sender.set_closed(sending.is_closed);
    Ok(sender)
}

fn end_of_call(Unmatched { reason, detail, .. }: Unmatched) -> CallError {
    match reason {
        Reason::Conflict => Cause::Conflict.with(detail),
        Reason::Unverifiable => Cause::Refused.with(detail),
        _ => Cause::Unavailable.with(detail),
    }
}

/// Fails if the refusal ends the call.
fn check_passing(refusal: &Refusal) -> Result<(), CallError> {
    let cause = match refusal.reason {
        Reason::Conflict => Cause::Conflict,
        Reason::Forgotten => Cause::UnknownName,
        Reason::Stopped | Reason::NeedsBookmark => Cause::Refused,
        _ => return Ok(()),
    };
    Err(cause.with(&refusal.detail))
}
