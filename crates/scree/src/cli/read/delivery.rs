//! Hands lines to a program, and answers for each until the program has it.
//!
//! A verdict of freshness, a lease and a heartbeat hold only for a while. A line that rests on one is *offered*: it is
//! put in the pipe with no more others than the program acts on at once, and taken back when it ceases to hold.

use std::convert::Infallible;
use std::io::Write;
use std::os::fd::AsFd;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use futures_util::FutureExt;
use scree_api::v1::{Heartbeat, Message};
use scree_api::{BootTime, Event, Reader};
use scree_node::process::{await_log, is_log_behind};
use tokio::task::coop::unconstrained;
use tokio::time::{sleep, timeout};
use tonic::Status;

use super::claim::Claim;
use super::format::time_of;
use super::ledger::{Ledger, Line, Recall};
use super::pipe::Output;
use super::sentry::Sentry;
use super::shared::{SharedLedger, now};
use super::withdrawal::may_follow;
use super::{HINT_AFTER, Read, both, refused};
use crate::cli::json_lines;
use crate::cli::say;
use crate::cli::whole_lines::LOOK_GAP_MAX;

const HEARTBEAT_WAIT_MAX: Duration = Duration::from_secs(2);
/// A terminal can hold up a write, so the lines for a record are judged in pieces.
const JUDGED_AHEAD_BYTES_MAX: usize = 4 << 10;
/// A message with less time than this was too late for any program, as the oldest within `--max-age` are.
const USEFUL_LIFE_MIN: Duration = Duration::from_millis(100);
const CLOSE_CHECK_GAP: Duration = Duration::from_millis(100);

/// The [`Ledger`] decides, and this does the I/O.
pub struct Delivery<'a> {
    options: &'a Read,
    reader: &'a mut Reader,
    output: &'a mut Output,
    ledger: SharedLedger,
    is_sender_alive: bool,
    /// Why no more messages come. It counts once the earlier ones are delivered.
    end: Option<Result<()>>,
    /// Whether the program has got any message.
    has_begun: bool,
    is_withdrawal_checked: bool,
    sentry: Option<Sentry>,
    stay: Option<Stay>,
    /// When the program first emptied the pipe while more lines were waiting, if some have waited ever since.
    held_back_since: Option<SystemTime>,
}

/// The lines of one write.
#[derive(Default)]
struct Portion {
    lines: Vec<u8>,
    /// The bytes that the output takes without a wait.
    room: usize,
    is_paced: bool,
    /// How many offers are in the pipe already.
    earlier: usize,
    /// The next line may not follow those, so all are to be written anew.
    needs_empty_pipe: bool,
}

/// A wait for the program to make room.
struct Stay {
    since: Instant,
    is_explained: bool,
}

impl<'a> Delivery<'a> {
    pub fn new(
        options: &'a Read,
        reader: &'a mut Reader,
        output: &'a mut Output,
        ledger: SharedLedger,
    ) -> Result<Self> {
        let mut delivery = Delivery {
            options,
            reader,
            output,
            ledger,
            is_sender_alive: true,
            end: None,
            has_begun: false,
            is_withdrawal_checked: false,
            sentry: None,
            stay: None,
            held_back_since: None,
        };
        // A later child would count as one of the program's.
        if !options.exec.is_empty() {
            delivery.prepare_withdrawals()?;
        }
        Ok(delivery)
    }

    /// Says whether it has ended with the stream, and not with the program, as in `scree read | head`.
    pub async fn run(mut self) -> Result<bool> {
        let outcome = self.deliver().await;
        let is_whole = matches!(outcome, Ok(true));
        let withdrawn = self.withdraw();
        self.ledger.edit(Ledger::take_waiting);
        // A refusal that the program's end has overtaken is still worth knowing.
        both(both(outcome.map(drop), self.end.take().unwrap_or(Ok(()))), withdrawn).map(|()| is_whole)
    }

    async fn deliver(&mut self) -> Result<bool> {
        while !self.ledger.ask(Ledger::is_over) {
            self.note_taken()?;
            if self.offered() == 0 && is_log_behind() {
                self.retire()?;
                await_log();
            }
            self.review()?;
            let is_open = if let Some(lines) = self.next_lines()? {
                self.stay = None;
                self.output.print(&lines)?
            } else if self.end.is_some() && !self.ledger.ask(Ledger::has_messages) {
                return Ok(true);
            } else {
                self.poll_reader()? || self.await_change().await?
            };
            if !is_open {
                break;
            }
        }
        Ok(false)
    }

    fn offered(&self) -> usize {
        self.ledger.ask(|ledger| ledger.offered_lines().len())
    }

    fn note_taken(&mut self) -> Result<()> {
        if self.offered() == 0 && self.stay.is_none() {
            return Ok(());
        }
        let held = self.output.held_bytes()?;
        self.has_begun |= self.ledger.edit(|ledger| ledger.handle_held(held));
        if held == 0 {
            self.held_back_since.get_or_insert_with(SystemTime::now);
        }
        Ok(())
    }

    /// Takes back what no longer holds.
    fn review(&mut self) -> Result<()> {
        self.sentry.as_mut().map(Sentry::check).transpose()?;
        match self.reader.take_heartbeat() {
            Ok(heartbeat) => heartbeat.into_iter().for_each(|heartbeat| self.note_heartbeat(heartbeat)),
            Err(status) => _ = self.end.get_or_insert(Err(refused(status))),
        }
        settle_lease(&self.ledger, self.reader);
        match self.ledger.edit(|ledger| ledger.recall(now(), self.reader.has_lease())) {
            Some(Recall::All) => {
                self.withdraw()?;
                let messages = self.ledger.edit(Ledger::take_waiting);
                self.hand_back(messages);
            }
            Some(Recall::Offers) => self.withdraw()?,
            None if self.output.has_signal() => self.withdraw()?,
            None => {}
        }
        Ok(())
    }

    fn prepare_withdrawals(&mut self) -> Result<()> {
        if !self.is_withdrawal_checked {
            self.output.check_withdrawal()?;
            self.sentry = self.output.claim().map(|claim| Sentry::start(claim.as_fd())).transpose()?;
            self.is_withdrawal_checked = true;
        }
        Ok(())
    }

    /// A line that the program has begun to read counts as given.
    fn withdraw(&mut self) -> Result<()> {
        let (has_stderr, has_offers) = (self.output.has_stderr(), self.offered() > 0);
        let Some((sentry, pipe)) = self.sentry.as_mut().zip(self.output.claim()).filter(|_| has_offers) else {
            return Ok(());
        };
        // No warning may come before the rest of a line.
        let silence = has_stderr.then(|| std::io::stderr().lock());
        let (count, rest) = self.ledger.ask(|ledger| sentry.withdraw(pipe.as_fd(), ledger.offered_lines()))?;
        drop(silence);
        self.output.print(&rest)?;
        self.has_begun |= self.ledger.edit(|ledger| {
            ledger.handle_taken_back(count);
            ledger.handle_held(0)
        });
        self.stay = None;
        self.retire()
    }

    /// Once nothing is on offer. No signal may end the read before the sentry knows, or that could take an equal line of
    /// whatever program writes to the pipe next.
    fn retire(&mut self) -> Result<()> {
        self.brief_sentry(0)?;
        let has_next = self.ledger.ask(|ledger| ledger.next().is_some());
        self.output.claim().into_iter().for_each(|claim| claim.release(has_next));
        Ok(self.output.hold_signals(false)?)
    }

    fn hand_back(&mut self, messages: Vec<Message>) {
        self.end.take_if(|end| end.is_ok() && !messages.is_empty());
        self.reader.hand_back(messages);
    }

    /// What is to be printed now, if anything.
    fn next_lines(&mut self) -> Result<Option<Vec<u8>>> {
        let portion = self.ledger.clone().edit(|ledger| self.compose(ledger));
        if portion.needs_empty_pipe && portion.lines.is_empty() {
            return self.withdraw().and_then(|()| self.next_lines());
        }
        if self.offered() > 0 {
            let unwritten = self.offered() - portion.earlier;
            self.output.hold_signals(true)?;
            let briefed = self.brief_sentry(unwritten);
            // The sentry answers for a stop from here on. One since the verdicts shows on the clock.
            if briefed.is_err() || unwritten > 0 && self.certain_for().is_zero() {
                self.ledger.edit(|ledger| ledger.handle_taken_back(unwritten));
                briefed.and_then(|()| self.brief_sentry(0))?;
                return self.withdraw().and_then(|()| self.retire()).map(|()| None);
            }
        } else if portion.lines.is_empty() {
            self.retire()?;
        } else {
            self.brief_sentry(0)?;
            self.output.hold_signals(false)?;
        }
        Ok(Some(portion.lines).filter(|lines| !lines.is_empty()))
    }

    fn compose(&mut self, ledger: &mut Ledger) -> Portion {
        let mut portion = Portion { earlier: ledger.offered_lines().len(), ..Portion::default() };
        // Nothing is written behind a full batch.
        let is_full = portion.earlier >= self.options.batch();
        let mut goes_on = ledger.next().is_some() && (is_full || self.output.claim().is_none_or(Claim::ask));
        while goes_on {
            goes_on = self.add(ledger, &mut portion).unwrap_or_else(|error| {
                // The lines before this one are still delivered.
                ledger.take_waiting();
                self.end = Some(Err(error));
                false
            });
        }
        portion
    }

    fn certain_for(&self) -> Duration {
        self.ledger.ask(|ledger| ledger.certain_for(now(), self.reader.leased_until()))
    }

    fn brief_sentry(&mut self, unwritten: usize) -> Result<()> {
        let left = self.certain_for();
        let Some(sentry) = &mut self.sentry else { return Ok(()) };
        Ok(self.ledger.ask(|ledger| sentry.brief(left, ledger.offered_lines(), unwritten))?)
    }

    /// Says whether there was a next line, and room for it. Those that last go as fast as the output takes them.
    fn add(&mut self, ledger: &mut Ledger, portion: &mut Portion) -> Result<bool> {
        let Some(line) = ledger.next() else { return Ok(false) };
        let message = if let Line::Message(message) = line { Some(message) } else { None };
        let is_stale = message.is_some_and(|it| it.is_stale(self.options.max_age));
        if is_stale && self.options.is_plain() {
            return ledger.leave_out().map(|message| self.explain_gap(&message)).transpose().map(|_| true);
        }
        let (expiry, offered) =
            (message.and_then(|it| self.options.expiry(it)).filter(|_| !is_stale), ledger.offered_lines().len());
        let is_paced = expiry.is_some() || self.options.is_all_paced() || offered > 0;
        if is_paced {
            self.prepare_withdrawals()?;
        }
        portion.is_paced |= is_paced;
        let is_offer = is_paced && self.output.is_pipe();
        let has_room = match is_offer {
            // A first offer waits for an empty pipe, or the program would take it together with lines that are not counted.
            true => {
                ledger.has_room_for_offer()
                    && (offered > 0 || portion.lines.is_empty() && self.output.held_bytes()? == 0)
            }
            false => !portion.is_paced || portion.lines.len() < JUDGED_AHEAD_BYTES_MAX,
        };
        if !has_room {
            return Ok(false);
        }
        let start = portion.lines.len();
        if start == 0 {
            portion.room = self.output.make_room(is_offer.then(|| self.options.batch()))?;
        }
        match line {
            Line::Heartbeat(heartbeat) => writeln!(portion.lines, "{}", json_lines::of_heartbeat(heartbeat))?,
            Line::Message(message) => self.options.add_line(&mut portion.lines, message, ledger.token(), is_stale)?,
        }
        // An offer must not wait in a write, where it cannot be taken back. An empty pipe grows to fit one line.
        let is_too_long = offered > 0 && portion.lines.len() > portion.room;
        let last = portion.earlier.checked_sub(1).and_then(|index| ledger.offered_lines().nth(index));
        portion.needs_empty_pipe = !is_too_long && last.is_some_and(|it| !may_follow(it, &portion.lines[start..]));
        if is_too_long || portion.needs_empty_pipe {
            portion.lines.truncate(start);
            return Ok(false);
        }
        self.has_begun |= message.is_some() && !is_offer;
        ledger.give(is_offer.then_some((&portion.lines[start..], expiry)));
        Ok(true)
    }

    /// Nothing shows whether a program is slow over each line, or reads in cycles and would have been in time for this one.
    fn explain_gap(&self, message: &Message) -> Result<()> {
        let (position, accepted) = (message.position, message.accepted_unix_us.and_then(time_of));
        let held_back_at =
            self.held_back_since.filter(|_| self.options.batch.is_none()).map(|it| it.max(accepted.unwrap_or(it)));
        ensure!(
            held_back_at.is_none_or(|at| self.options.expiry(message) < Some(at + USEFUL_LIFE_MIN)),
            "the message at position {position} went stale while the program was given one line at a time, so the read \
             stops there. Say with `--batch` how many lines it acts on at once; with `--batch 1` such messages are left out"
        );
        say(&format!("the message at position {position} is stale, and is left out; `--long` prints it"));
        Ok(())
    }

    /// Says whether anything has come. The reader gets its lease back only while it is asked.
    fn poll_reader(&mut self) -> Result<bool> {
        let is_wanted = self.end.is_none() && self.ledger.ask(Ledger::wants_events) && !is_log_behind();
        let next = is_wanted.then(|| unconstrained(self.reader.next_event()).now_or_never()).flatten();
        next.map(|next| self.note_event(next)).transpose().map(|noted| noted.is_some())
    }

    /// Says whether the program is still there.
    async fn await_change(&mut self) -> Result<bool> {
        match self.ledger.ask(|ledger| ledger.is_idle() && ledger.wants_events()) {
            true => self.await_event().await,
            false => self.await_program().await,
        }
    }

    async fn await_program(&mut self) -> Result<bool> {
        let stay = self.stay.get_or_insert(Stay { since: Instant::now(), is_explained: false });
        if stay.since.elapsed() > HINT_AFTER && !self.has_begun && !std::mem::replace(&mut stay.is_explained, true) {
            say(if self.output.claim().is_some_and(|claim| claim.is_refused()) {
                "waiting for another read to be done with this pipe"
            } else {
                "waiting for the program to read, since these lines can go out of date"
            });
        }
        if self.options.exec.is_empty() || self.offered() > 0 || self.output.held_bytes()? > 0 {
            return Ok(self.output.pause(self.ledger.ask(|ledger| ledger.certain_for(now(), None))));
        }
        let open = self.ledger.ask(Ledger::open);
        let has_changed = |it: &Ledger| it.is_over() || it.open() < open || !it.awaits_mark() && !it.makes_way();
        timeout(LOOK_GAP_MAX, self.ledger.until(has_changed)).await.ok();
        Ok(true)
    }

    async fn await_event(&mut self) -> Result<bool> {
        (self.stay, self.held_back_since) = (None, None);
        let (output, sentry, lease) = (&*self.output, &mut self.sentry, settle_lease(&self.ledger, self.reader));
        let closed = async {
            while !output.is_closed() {
                sleep(CLOSE_CHECK_GAP).await;
                sentry.as_mut().map(Sentry::check).transpose()?;
            }
            Ok(false)
        };
        let next = tokio::select! {
            next = next_event(self.options, self.reader), if !lease.makes_way => next,
            closed = closed => return closed,
            () = self.ledger.until(|ledger| ledger.is_over() || Tenure::of(ledger) != lease) => return Ok(true),
        };
        self.note_event(next).map(|()| true)
    }

    fn note_event(&mut self, next: Result<Option<Event>, Status>) -> Result<()> {
        match next {
            Ok(Some(Event::Messages(messages))) => {
                self.reader.answer_for_batch();
                self.ledger.edit(|ledger| ledger.handle_messages(BootTime::now(), messages));
            }
            Ok(Some(Event::Heartbeat(heartbeat))) => self.note_heartbeat(heartbeat),
            Ok(Some(Event::Lease { fencing_token, from_position })) => self.note_lease(fencing_token, from_position)?,
            end => self.end = Some(end.map(drop).map_err(refused)),
        }
        Ok(())
    }

    fn note_lease(&mut self, token: String, from_position: u64) -> Result<()> {
        // What is still in the pipe came under the last lease. This one brings it again, or has to be asked to.
        self.withdraw()?;
        let passed = self.ledger.edit(|ledger| ledger.handle_lease(token, from_position));
        if !passed.is_empty() {
            self.reader.stand_down();
            self.hand_back(passed);
            return Ok(());
        }
        if let Some(position) = self.ledger.ask(Ledger::doubt).map(|place| place.position) {
            say(&format!("the receiver has restarted, so further lines wait for the mark of position {position}"));
        }
        say(&format!("this is the active reader, from position {from_position}"));
        Ok(())
    }

    fn note_heartbeat(&mut self, heartbeat: Heartbeat) {
        let is_alive = heartbeat.is_sender_alive();
        if std::mem::replace(&mut self.is_sender_alive, is_alive) != is_alive {
            say(if is_alive { "the sender is heard again" } else { "the sender is dead or cut off" });
        }
        if self.options.json {
            self.ledger.edit(|ledger| ledger.handle_heartbeat(BootTime::now(), heartbeat));
        }
    }
}

/// What the ledger wants done with the lease.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Tenure {
    keeps_lease: bool,
    makes_way: bool,
}

impl Tenure {
    fn of(ledger: &Ledger) -> Tenure {
        Tenure { keeps_lease: ledger.keeps_lease(), makes_way: ledger.makes_way() }
    }
}

/// For the time between the last line and the program's exit.
pub async fn tend_lease(ledger: &SharedLedger, reader: &mut Reader) -> Infallible {
    loop {
        let tenure = settle_lease(ledger, reader);
        ledger.until(|ledger| Tenure::of(ledger) != tenure).await;
    }
}

fn settle_lease(ledger: &SharedLedger, reader: &mut Reader) -> Tenure {
    let tenure = ledger.ask(Tenure::of);
    reader.keep_lease(tenure.keeps_lease);
    if tenure.makes_way {
        reader.stand_down();
    }
    tenure
}

async fn next_event(options: &Read, reader: &mut Reader) -> Result<Option<Event>, Status> {
    let (patience, hint) = match options {
        Read { heartbeats: true, .. } => (HEARTBEAT_WAIT_MAX, "no heartbeat has come from the receiver"),
        Read { exclusive: true, .. } if reader.fencing_token().is_none() => (HINT_AFTER, "standing by"),
        Read { follow: false, allow_behind: false, .. } => {
            (HINT_AFTER, "waiting for the receiver, which may be waiting for the sender; see --allow-behind")
        }
        _ => return reader.next_event().await,
    };
    match timeout(patience, reader.next_event()).await {
        Ok(event) => return event,
        Err(_) => say(hint),
    }
    reader.next_event().await
}
