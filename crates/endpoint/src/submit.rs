//! The sender's gRPC service.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, SystemTime};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use futures_util::stream::BoxStream;
use prost::Message;
use scree_api::v1::sender_server::{self, SenderServer};
use scree_api::v1::{self, SubmitRequest, SubmitResponse};
use scree_base::Instant;
use scree_stream::{
    Answer, Bookmark, Endpoint, ProducerId, Reason, Refusal, Resend, Sender, Settings, Store, Verifier,
};
use tokio::sync::Semaphore;
use tokio::time::{Sleep, sleep};
use tokio_stream::Stream;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};

use super::driver::{Driven, Driver, Role};
use super::leadership::Leadership;
use super::service::{Allowance, Bypass};
use super::switchboard::{Mailbox, Switchboard};
use super::term::Term;
use super::watch::Gauge;
use crate::access::{Lease, Right, Rights};

/// A call keeps no more of a name. That is still too long, so it is refused all the same.
const NAME_BYTES_KEPT: usize = 1024;
/// Before each step of a lookup. Most calls go on sending meanwhile, and then need none.
const LOOKUP_GAP: Duration = Duration::from_millis(50);
/// Sending puts a lookup off for no longer. A standby may follow the first producer at a distance for ever.
const LOOKUP_DELAY_MAX: Duration = Duration::from_secs(2);
/// Steps under way at once, so that a crowd of restarted producers leaves the disk to the stream.
static LOOKUPS: Semaphore = Semaphore::const_new(2);
/// Before each try to correct a refusal that had no exact number. Most calls ask again sooner, and then need none.
const CORRECTION_GAP: Duration = Duration::from_secs(2);

pub struct Sending {
    leadership: Leadership<Sender>,
    switchboard: Switchboard,
    gauge: Gauge,
    has_logged_loss: bool,
}

impl Sending {
    /// Gives the refusal, if the answer is one.
    fn pass_on(&mut self, now: Instant, answer: Option<Answer>, to: &Mailbox, is_behind: bool) -> Option<Refusal> {
        let answer = answer?;
        let refusal = answer.refusal.clone().inspect(|refusal| self.gauge.handle_refusal(now, refusal, is_behind));
        to.put(answer);
        refusal
    }
}

impl Role for Sending {
    type End = Sender;
    /// One receipt is answered on dozens of calls, and with one thread the last of them wait a millisecond or two.
    const CLIENT_THREADS: usize = 2;

    fn new(leadership: Leadership<Sender>, settings: &Settings) -> Sending {
        Sending { leadership, switchboard: Switchboard::default(), gauge: Gauge::new(settings), has_logged_loss: false }
    }

    fn leadership(&mut self) -> &mut Leadership<Sender> {
        &mut self.leadership
    }

    fn gauge(&mut self) -> Option<&mut Gauge> {
        Some(&mut self.gauge)
    }
}

impl Driven for Sending {
    fn machine(&mut self) -> &mut impl Endpoint {
        &mut self.leadership.seated
    }

    fn set_packet_gap(&mut self, gap: Duration) {
        self.leadership.seated.leader_mut().into_iter().for_each(|sender| sender.set_packet_gap(gap));
    }

    fn publish(&mut self, now: Instant) {
        if self.leadership.publish() {
            (self.switchboard, self.has_logged_loss) = Default::default();
            self.gauge.handle_fill(now, Default::default());
        }
        let Some(sender) = self.leadership.seated.leader_mut() else { return };
        while let Some((producer, answer)) = sender.poll_answer() {
            self.switchboard.announce(producer, &answer);
        }
        self.has_logged_loss = self.has_logged_loss || log_loss(sender);
        self.gauge.handle_fill(now, sender.fill());
    }
}

/// Says whether there is one. It is logged a round trip before the anchors forget it, so no crash can hide it.
fn log_loss(sender: &Sender) -> bool {
    if !sender.has_given_up_messages() {
        return false;
    }
    let report = sender.report();
    for span in report.rolled_back.iter() {
        tracing::warn!(
            reason = "rolled_back",
            "Both data folders have gone back, and positions {span} will go to other messages. \
             What they held may have been saved and read."
        );
    }
    for span in report.unsaved_lost.iter() {
        tracing::warn!(
            reason = "unsaved_lost",
            "Positions {span} were written here and never saved, and have been given up. \
             Producers must resend what was accepted there."
        );
    }
    true
}

pub fn service(driver: Arc<Driver<Sending>>, store: Store) -> Routes {
    Routes::new(SenderServer::new(Service { driver, store }))
}

struct Service {
    driver: Arc<Driver<Sending>>,
    store: Store,
}

#[tonic::async_trait]
impl sender_server::Sender for Service {
    type SubmitStream = Call;

    async fn submit(&self, request: Request<Streaming<SubmitRequest>>) -> Result<Response<Call>, Status> {
        let term = Term::current(&self.driver)?;
        Ok(Response::new(Call {
            term_end: (!term.is_of_lone_end()).then(|| term.clone().await_end().boxed()),
            term,
            unconfirmed: None,
            driver: self.driver.clone(),
            store: self.store.clone(),
            rights: Rights::of(&request),
            allowance: request.extensions().get::<Allowance>().cloned().expect("each call is given one"),
            requests: Some(Bypass::decode(&request)),
            mailbox: Arc::default(),
            producer: None,
            verifier: None,
            held: None,
            has_had_counts: false,
            lookup_gap: None,
            needs_lookup_since: None,
            correction_gap: None,
            has_sent_payloads: false,
            is_behind_refusal: false,
            taken_through: 0,
            saved_through: 0,
        }))
    }
}

/// One producer's call. Requests are read only as answers are taken, so a client that stalls holds up itself alone.
struct Call {
    driver: Arc<Driver<Sending>>,
    store: Store,
    term: Term,
    term_end: Option<BoxFuture<'static, Status>>,
    /// A request that waits for the group to confirm the lead.
    unconfirmed: Option<BoxFuture<'static, Result<SubmitRequest, Status>>>,
    rights: Rights,
    allowance: Allowance,
    /// `None` once the client has closed its side.
    requests: Option<BoxStream<'static, Result<SubmitRequest, Status>>>,
    mailbox: Arc<Mailbox>,
    /// Set by the first request.
    producer: Option<String>,
    verifier: Option<Verifier>,
    held: Option<Held>,
    /// A producer without a bookmark takes them for its own, so from then on it is too late to compare its repeats.
    has_had_counts: bool,
    lookup_gap: Option<Pin<Box<Sleep>>>,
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
    resend: Resend,
    last_seq: u64,
    _room: Option<Lease>,
}

impl Stream for Call {
    type Item = Result<SubmitResponse, Status>;

    fn poll_next(mut self: Pin<&mut Call>, context: &mut Context) -> Poll<Option<Self::Item>> {
        if let Some(Poll::Ready(status)) = self.term_end.as_mut().map(|end| end.poll_unpin(context)) {
            self.term_end = None;
            return Poll::Ready(Some(Err(status)));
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
            if let Poll::Ready(answer) = self.mailbox.poll_take(context) {
                return Poll::Ready(Some(self.respond(answer)));
            }
            let verifier_is = |state: fn(&Verifier) -> bool| self.verifier.as_ref().is_some_and(state);
            let is_done = self.saved_through >= self.taken_through || verifier_is(Verifier::has_given_up);
            let (may_read, needs_lookup) = (!verifier_is(Verifier::needs_start), verifier_is(Verifier::needs_lookup));
            self.needs_lookup_since =
                needs_lookup.then(|| self.needs_lookup_since.unwrap_or_else(std::time::Instant::now));
            let next = match &mut self.requests {
                Some(requests) if may_read => Pin::new(requests).poll_next(context),
                None if is_done => return Poll::Ready(None),
                _ => Poll::Pending,
            };
            match next {
                Poll::Ready(Some(request)) => self.admit(request?)?,
                Poll::Ready(None) => self.requests = None,
                Poll::Pending if needs_lookup => ready!(self.poll_lookup(context))?,
                Poll::Pending => ready!(self.poll_correction(context)),
            }
        }
    }
}

impl Call {
    /// A deposed leader's counts are old, so a request that asks for the counts waits for the group.
    fn admit(&mut self, request: SubmitRequest) -> Result<(), Status> {
        let is_first = self.producer.is_none();
        if self.term.is_of_lone_end() || !(is_first || request.payloads.is_empty()) {
            return self.handle_request(request);
        }
        let room = self.allowance.hold(request.encoded_len() + size_of_val(&request.payloads[..]))?;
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

    fn handle_request(&mut self, request: SubmitRequest) -> Result<(), Status> {
        let SubmitRequest { producer, first_seq, payloads, after } = request;
        let producer = producer[..producer.floor_char_boundary(NAME_BYTES_KEPT)].to_owned();
        if after.is_some() && (self.producer.is_some() || !payloads.is_empty()) {
            return Err(Status::invalid_argument("`after` belongs in a call's first request, without payloads"));
        }
        let last_seq = match &after {
            None if !payloads.is_empty() => Some(first_seq.saturating_add(payloads.len() as u64 - 1)),
            after => after.as_ref().map(|bookmark| bookmark.seq),
        };
        match &self.producer {
            None => self.begin(producer, after)?,
            Some(served) if *served == producer => {}
            Some(_) => {
                return Err(Status::invalid_argument(
                    "one call serves one producer: open another call for another name",
                ));
            }
        }
        // The answer to a question does not tell that earlier payloads are to be sent again.
        self.correction_gap.take_if(|_| !payloads.is_empty() || !self.has_sent_payloads);
        self.has_sent_payloads |= !payloads.is_empty();
        if let Some(last_seq) = last_seq.filter(|_| self.verifier.is_none() && !self.has_had_counts) {
            let mut resend = Resend::new(self.producer.as_deref().expect("the call has begun"), first_seq, &payloads);
            if self.resend(&mut resend, last_seq)?.is_pending() {
                self.held = Some(Held { _room: self.allowance.hold(resend.bytes())?, resend, last_seq });
            }
        } else if self.submit(first_seq, &payloads)? {
            last_seq.into_iter().for_each(|last_seq| self.note_passed(last_seq));
        }
        Ok(())
    }

    fn note_passed(&mut self, last_seq: u64) {
        self.is_behind_refusal = false;
        self.taken_through = self.taken_through.max(last_seq);
        self.lookup_gap.take_if(|_| self.needs_lookup_since.is_none_or(|since| since.elapsed() < LOOKUP_DELAY_MAX));
    }

    fn begin(&mut self, producer: String, after: Option<v1::Bookmark>) -> Result<(), Status> {
        self.rights.require(Right::Submit(&producer))?;
        let after = after.map(decode_bookmark).transpose()?;
        self.driver.drive(|sending, _| {
            let sender = sending.leadership.machine(self.term.number)?;
            if after.is_some_and(|after| sender.may_be_behind(&producer, after.seq)) {
                return Err(Status::unavailable(
                    "this sender knows of fewer messages than the bookmark, and asks whether another has taken over",
                ));
            }
            sender.set_clock(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
            sending.switchboard.connect(ProducerId::of(&producer), self.mailbox.clone());
            Ok(())
        })?;
        self.verifier = after.map(|after| Verifier::new(&producer, after));
        self.producer = Some(producer);
        Ok(())
    }

    /// Says whether it got past without a refusal.
    fn submit(&mut self, first_seq: u64, payloads: &[impl AsRef<[u8]>]) -> Result<bool, Status> {
        let producer = self.producer.as_deref().expect("the call has begun");
        self.driver.drive(|sending, now| {
            let sender = sending.leadership.machine(self.term.number)?;
            let answer = match &mut self.verifier {
                Some(verifier) => sender.handle_verified_submit(verifier, first_seq, payloads),
                None => sender.handle_submit(producer, first_seq, payloads),
            };
            Ok(sending.pass_on(now, answer, &self.mailbox, self.is_behind_refusal).is_none())
        })
    }

    /// A difference ends the call ahead of the counts that wait in its mailbox.
    fn resend(&mut self, resend: &mut Resend, last_seq: u64) -> Result<Poll<()>, Status> {
        let refusal = self.driver.drive(|sending, now| {
            let answer = sending.leadership.machine(self.term.number)?.handle_resend(resend);
            Ok::<_, Status>(answer.map(|answer| sending.pass_on(now, answer, &self.mailbox, self.is_behind_refusal)))
        })?;
        match refusal {
            Poll::Pending => return Ok(Poll::Pending),
            Poll::Ready(Some(refusal)) if resend.differs() => {
                return Err(Status::unavailable(encode_refusal(refusal)?.detail));
            }
            Poll::Ready(Some(_)) => {}
            Poll::Ready(None) => self.note_passed(last_seq),
        }
        Ok(Poll::Ready(()))
    }

    fn poll_lookup(&mut self, context: &mut Context) -> Poll<Result<(), Status>> {
        ready!(self.lookup_gap.get_or_insert_with(|| Box::pin(sleep(LOOKUP_GAP))).as_mut().poll(context));
        self.lookup_gap = None;
        let Ok(_turn) = LOOKUPS.try_acquire() else { return Poll::Ready(Ok(())) };
        if let Some(mut held) = self.held.take() {
            read_log(&self.driver, || held.resend.look_up(&self.store))?;
            self.held = self.resend(&mut held.resend, held.last_seq)?.is_pending().then_some(held);
        } else if let Some(verifier) = &mut self.verifier {
            read_log(&self.driver, || verifier.look_up(&self.store))?;
            self.submit(1, &[[]; 0])?;
        }
        Poll::Ready(Ok(()))
    }

    /// Repeats the refusal with exact numbers, once the sender has them.
    fn poll_correction(&mut self, context: &mut Context) -> Poll<()> {
        let (Some(gap), Some(producer)) = (&mut self.correction_gap, &self.producer) else { return Poll::Pending };
        ready!(gap.as_mut().poll(context));
        self.correction_gap = self.driver.drive(|sending, _| {
            let sender = sending.leadership.machine(self.term.number).ok()?;
            let mut answer = sender.handle_submit(producer, Refusal::UNKNOWN_SEQ, &[[]])?;
            let refusal = answer.refusal.as_mut()?;
            match refusal.reason {
                Reason::CatchingUp => return Some(Box::pin(sleep(CORRECTION_GAP))),
                Reason::OutOfSequence => {
                    (refusal.reason, refusal.detail) = (Reason::CatchingUp, "the sender has caught up since".into());
                }
                _ => {}
            }
            self.mailbox.put(answer);
            None
        });
        Poll::Ready(())
    }

    fn respond(&mut self, mut answer: Answer) -> Result<SubmitResponse, Status> {
        let has_counts = answer.refusal.as_ref().is_none_or(|it| it.next_seq != Refusal::UNKNOWN_SEQ);
        self.has_had_counts |= has_counts;
        if self.verifier.is_none() && !has_counts {
            self.correction_gap = Some(Box::pin(sleep(CORRECTION_GAP)));
        }
        self.is_behind_refusal |= answer.refusal.as_ref().is_some_and(|it| it.reason != Reason::OutOfSequence);
        let verification = self.verifier.as_mut().map(|verifier| verifier.judge(&mut answer));
        let verified_through = verification.map(|verification| verification.verified_through);
        self.saved_through = verified_through.unwrap_or(answer.saved.seq);
        Ok(SubmitResponse {
            accepted_through: answer.accepted_through,
            saved_through: answer.saved.seq,
            refusal: answer.refusal.map(encode_refusal).transpose()?,
            receipt: answer.receipt,
            verified_through,
            bookmark: verification.and_then(|verification| verification.bookmark).map(encode_bookmark),
        })
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        if let Some(producer) = &self.producer {
            self.driver.drive(|sending, _| sending.switchboard.disconnect(ProducerId::of(producer), &self.mailbox));
        }
    }
}

fn read_log(driver: &Driver<Sending>, read: impl FnOnce() -> io::Result<()>) -> Result<(), Status> {
    let outcome = tokio::task::block_in_place(|| driver.time_read(read));
    outcome.map_err(|error| Status::unavailable(format!("the log cannot be read: {error}")))
}

fn decode_bookmark(v1::Bookmark { seq, checksum }: v1::Bookmark) -> Result<Bookmark, Status> {
    let checksum = (!checksum.is_empty()).then(|| checksum[..].try_into().map(u128::from_le_bytes)).transpose();
    Ok(Bookmark { seq, checksum: checksum.map_err(|_| Status::invalid_argument("the bookmark is not the sender's"))? })
}

fn encode_bookmark(Bookmark { seq, checksum }: Bookmark) -> v1::Bookmark {
    v1::Bookmark { seq, checksum: checksum.into_iter().flat_map(u128::to_le_bytes).collect() }
}

fn encode_refusal(Refusal { reason, next_seq, detail }: Refusal) -> Result<v1::Refusal, Status> {
    let reason = match reason {
        Reason::WindowFull => v1::refusal::Reason::WindowFull,
        Reason::OutOfSequence => v1::refusal::Reason::OutOfSequence,
        Reason::TooLarge => v1::refusal::Reason::TooLarge,
        Reason::CatchingUp => v1::refusal::Reason::CatchingUp,
        Reason::StorageFailed => v1::refusal::Reason::StorageFailed,
        Reason::Unverifiable => v1::refusal::Reason::Unverifiable,
        Reason::Conflict => return Err(Status::already_exists(detail)),
        Reason::Forgotten => return Err(Status::not_found(detail)),
        Reason::Stopped | Reason::NeedsBookmark => return Err(Status::failed_precondition(detail)),
    };
    Ok(v1::Refusal { reason: reason.into(), next_seq, detail })
}
