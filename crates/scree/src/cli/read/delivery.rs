//! Hands lines to a program, and answers for each until the program has it.
//!
//! A verdict of freshness, a lease and a heartbeat hold only for a while. A line that rests on one is *offered*: it is
//! put in the pipe with no more others than the program acts on at once, and taken back when it ceases to hold.

use std::collections::VecDeque;
use std::io::Write;
use std::os::fd::AsFd;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use scree_api::v1::{Heartbeat, Message};
use scree_api::{Channel, Event, Reader, generation_of};
use scree_node::process::{await_log, is_log_behind};
use tokio::task::coop::unconstrained;
use tokio::time::{sleep, timeout};
use tonic::Status;

use super::claim::Claim;
use super::doubt::Doubt;
use super::format::{place_of, time_of};
use super::pipe::Output;
use super::program::{Answers, UNANSWERED_MAX};
use super::sentry::Sentry;
use super::withdrawal::may_follow;
use super::{HINT_AFTER, Read, consumer, refused};
use crate::cli::json_lines;
use crate::cli::say;
use crate::cli::whole_lines::LOOK_GAP_MAX;

const HEARTBEAT_WAIT_MAX: Duration = Duration::from_secs(2);
/// A newer one takes its place sooner, unless the receiver is away.
const HEARTBEAT_LIFE: Duration = Duration::from_millis(500);
/// A terminal can hold up a write, so the lines for a record are judged in pieces.
const JUDGED_AHEAD_BYTES_MAX: usize = 4 << 10;
/// A message with less time than this was too late for any program, as the oldest within `--max-age` are.
const USEFUL_LIFE_MIN: Duration = Duration::from_millis(100);
const STOP_CHECK_GAP: Duration = Duration::from_millis(250);
const CLOSE_CHECK_GAP: Duration = Duration::from_millis(100);

pub struct Delivery<'a> {
    options: &'a Read,
    reader: &'a mut Reader,
    output: &'a mut Output,
    answers: Option<Answers>,
    /// In the pipe, as far as is known. They come before those that are `waiting`.
    offered: VecDeque<Offer>,
    offered_bytes: usize,
    waiting: VecDeque<Message>,
    /// The newest, and when it ceases to hold.
    heartbeat: Option<(Heartbeat, SystemTime)>,
    /// If so a message goes first, or a slow program would get nothing but heartbeats.
    has_had_heartbeat: bool,
    is_sender_alive: bool,
    /// Why no more messages come. It counts once the earlier ones are delivered.
    end: Option<Result<()>>,
    /// The position of the last message that the program has got.
    last: Option<u64>,
    /// The program owes marks for lines that may have been fenced, and that do not come again.
    is_in_doubt: bool,
    /// The same for a pipeline with a lease, whose confirmations only the receiver hears.
    pipeline: Option<Doubt>,
    is_withdrawal_checked: bool,
    sentry: Option<Sentry>,
    stay: Option<Stay>,
    /// When the program first emptied the pipe while more lines were waiting, if some have waited ever since.
    held_back_since: Option<SystemTime>,
}

struct Offer {
    line: Vec<u8>,
    /// `None` for a heartbeat.
    message: Option<Message>,
    expiry: Option<SystemTime>,
    token: Option<String>,
}

/// On the next line, which is this heartbeat or else the first message that waits.
struct Verdict {
    heartbeat: Option<Heartbeat>,
    is_stale: bool,
    expiry: Option<SystemTime>,
}

/// The lines of one write.
#[derive(Default)]
struct Portion {
    lines: Vec<u8>,
    /// What the program of `--exec` will owe for them, and how many marks it owes already.
    marks: Vec<String>,
    owed: usize,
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
    checked_at: Instant,
    is_explained: bool,
}

impl<'a> Delivery<'a> {
    pub fn new(
        options: &'a Read,
        (reader, channel): (&'a mut Reader, Channel),
        output: &'a mut Output,
        answers: Option<Answers>,
    ) -> Self {
        let name = options.reader.clone().filter(|_| options.exclusive && answers.is_none());
        Delivery {
            pipeline: name.map(|name| Doubt::new(channel, name)),
            options,
            reader,
            output,
            answers,
            offered: VecDeque::new(),
            offered_bytes: 0,
            waiting: VecDeque::new(),
            heartbeat: None,
            has_had_heartbeat: false,
            is_sender_alive: true,
            end: None,
            last: None,
            is_in_doubt: false,
            is_withdrawal_checked: false,
            sentry: None,
            stay: None,
            held_back_since: None,
        }
    }

    /// Ends with the stream or with the program, as in `scree read | head`. Gives the last position that it has got.
    pub async fn run(mut self) -> Result<Option<u64>> {
        let outcome = self.deliver().await;
        self.withdraw()?;
        outcome.map(|()| self.last)
    }

    async fn deliver(&mut self) -> Result<()> {
        while !self.answers.as_ref().is_some_and(Answers::is_over) {
            self.note_taken()?;
            if self.offered.is_empty() && is_log_behind() {
                self.retire()?;
                await_log();
            }
            self.review()?;
            let is_open = if let Some(lines) = self.next_lines()? {
                self.stay = None;
                self.output.print(&lines)?
            } else if self.offered.is_empty() && self.waiting.is_empty() {
                match self.end.take() {
                    Some(end) => return end,
                    None => self.await_event().await?,
                }
            } else {
                self.top_up()? || self.await_program().await?
            };
            if !is_open {
                break;
            }
        }
        ensure!(self.answers.is_none(), "the program has exited before the end of its input");
        Ok(())
    }

    fn batch(&self) -> usize {
        self.options.batch.filter(|_| !self.is_in_doubt).map_or(1, usize::from)
    }

    fn note_taken(&mut self) -> Result<()> {
        if self.offered.is_empty() && self.stay.is_none() {
            return Ok(());
        }
        let held = self.output.held_bytes()?;
        while let Some(offer) = self.offered.pop_front_if(|first| held + first.line.len() <= self.offered_bytes) {
            self.note_given(&offer);
        }
        if held == 0 {
            self.held_back_since.get_or_insert_with(SystemTime::now);
        }
        Ok(())
    }

    fn note_given(&mut self, offer: &Offer) {
        self.offered_bytes -= offer.line.len();
        self.has_had_heartbeat = offer.message.is_none();
        self.answers.iter().for_each(|answers| answers.set_awaited(false));
        self.last = offer.message.as_ref().map(|it| it.position).or(self.last);
        if let Some((pipeline, message)) = self.pipeline.as_mut().zip(offer.message.as_ref()) {
            pipeline.note_given(message.position, offer.token.as_deref());
        }
    }

    /// Takes back what no longer holds.
    fn review(&mut self) -> Result<()> {
        self.is_in_doubt = self.is_in_doubt && self.answers.as_ref().is_some_and(|answers| answers.owed() > 0);
        if let Some(heartbeat) = self.reader.take_heartbeat().map_err(refused)? {
            self.note_heartbeat(heartbeat)?;
        }
        let has_messages = !self.waiting.is_empty() || self.offered.iter().any(|it| it.message.is_some());
        self.answers.iter().for_each(|answers| answers.set_awaited(has_messages));
        if self.options.exclusive && has_messages && !self.reader.has_lease() {
            self.hand_back()?;
        } else if self.time_left().is_zero() || !self.offered.is_empty() && self.output.has_signal() {
            self.withdraw()?;
        }
        self.heartbeat.take_if(|(_, expiry)| *expiry <= SystemTime::now());
        Ok(())
    }

    /// Until the first offer ceases to hold.
    fn time_left(&self) -> Duration {
        let expiry = self.offered.iter().filter_map(|it| it.expiry).min();
        expiry.map_or(Duration::MAX, |it| it.duration_since(SystemTime::now()).unwrap_or_default())
    }

    /// A line that the program has begun to read counts as given.
    fn withdraw(&mut self) -> Result<()> {
        let has_stderr = self.output.has_stderr();
        let Some((sentry, pipe)) = self.sentry.as_mut().zip(self.output.claim()).filter(|_| !self.offered.is_empty())
        else {
            return Ok(());
        };
        // No warning may come before the rest of a line.
        let silence = has_stderr.then(|| std::io::stderr().lock());
        let (count, rest) = sentry.withdraw(pipe.as_fd(), self.offered.iter().map(|it| &it.line[..]))?;
        drop(silence);
        self.output.print(&rest)?;
        let messages = self.revoke(count);
        self.answers.iter().for_each(|answers| answers.forget(messages));
        std::mem::take(&mut self.offered).iter().for_each(|offer| self.note_given(offer));
        self.stay = None;
        self.retire()
    }

    /// The last so many offers, which are not in the pipe, are to be judged anew. Says how many of them are messages.
    fn revoke(&mut self, count: usize) -> usize {
        let waited = self.waiting.len();
        for offer in self.offered.drain(self.offered.len() - count..).rev() {
            self.offered_bytes -= offer.line.len();
            offer.message.into_iter().for_each(|message| self.waiting.push_front(message));
        }
        self.waiting.len() - waited
    }

    /// Once nothing is on offer. No signal may end the read before the sentry knows, or that could take an equal line of
    /// whatever program writes to the pipe next.
    fn retire(&mut self) -> Result<()> {
        self.brief_sentry(0)?;
        let has_next = self.judge_next().is_some();
        self.output.claim().into_iter().for_each(|claim| claim.release(has_next));
        Ok(self.output.hold_signals(false)?)
    }

    /// The messages come again under a lease that is certain, unless another gateway has carried them out.
    fn hand_back(&mut self) -> Result<()> {
        self.withdraw()?;
        self.end.take_if(|end| end.is_ok());
        self.reader.hand_back(std::mem::take(&mut self.waiting).into());
        Ok(())
    }

    /// What is to be printed now, if anything.
    fn next_lines(&mut self) -> Result<Option<Vec<u8>>> {
        let (owed, earlier) = (self.answers.as_ref().map_or(0, Answers::owed), self.offered.len());
        let (mut portion, has_next) = (Portion { owed, earlier, ..Portion::default() }, self.judge_next().is_some());
        // Nothing is written behind a full batch.
        let may_go_on = has_next && (earlier >= self.batch() || self.output.claim().is_none_or(Claim::ask));
        while let Some(verdict) = self.judge_next().filter(|_| may_go_on) {
            match self.add(&mut portion, verdict) {
                Ok(true) => {}
                Ok(false) => break,
                // The lines before this one are still delivered.
                Err(error) => (self.waiting, self.heartbeat, self.end) = (VecDeque::new(), None, Some(Err(error))),
            }
        }
        if portion.needs_empty_pipe && portion.lines.is_empty() {
            return self.withdraw().and_then(|()| self.next_lines());
        }
        if !self.offered.is_empty() {
            self.output.hold_signals(true)?;
            self.brief_sentry(self.offered.len() - earlier)?;
            // The sentry answers for a stop from here on. One since the verdicts shows on the clock.
            if self.offered.len() > earlier && self.certain_for().is_zero() {
                self.revoke(self.offered.len() - earlier);
                self.brief_sentry(0)?;
                return self.withdraw().and_then(|()| self.retire()).map(|()| None);
            }
        } else if portion.lines.is_empty() {
            self.retire()?;
        } else {
            self.brief_sentry(0)?;
            self.output.hold_signals(false)?;
        }
        if let Some(answers) = self.answers.as_ref().filter(|_| !portion.marks.is_empty()) {
            answers.expect(portion.marks);
        }
        Ok(Some(portion.lines).filter(|lines| !lines.is_empty()))
    }

    /// Until the first offer, or the lease that it needs, ceases to hold.
    fn certain_for(&self) -> Duration {
        let has_lease_at_stake = self.offered.iter().any(|it| it.message.is_some());
        let lease = self.reader.leased_until().filter(|_| has_lease_at_stake);
        self.time_left().min(lease.map_or(Duration::MAX, |it| it.saturating_duration_since(Instant::now())))
    }

    fn brief_sentry(&mut self, unwritten: usize) -> Result<()> {
        let left = self.certain_for();
        let Some(sentry) = &mut self.sentry else { return Ok(()) };
        Ok(sentry.brief(left, self.offered.iter().map(|it| &it.line[..]), unwritten)?)
    }

    fn is_next_barred(&self) -> bool {
        let next = self.pipeline.as_ref().zip(self.waiting.front());
        next.is_some_and(|(pipeline, next)| pipeline.bars(next.position, self.reader.fencing_token()))
    }

    fn judge_next(&self) -> Option<Verdict> {
        match (self.heartbeat, self.waiting.front().filter(|_| !self.is_next_barred())) {
            (Some((heartbeat, expiry)), next) if next.is_none() || !self.has_had_heartbeat => {
                Some(Verdict { heartbeat: Some(heartbeat), is_stale: false, expiry: Some(expiry) })
            }
            (_, next) => next.map(|message| {
                let is_stale = message.is_stale(self.options.max_age);
                Verdict { heartbeat: None, is_stale, expiry: self.options.expiry(message).filter(|_| !is_stale) }
            }),
        }
    }

    /// Says whether there was room for the next line. Those that last go as fast as the output takes them.
    fn add(&mut self, portion: &mut Portion, Verdict { heartbeat, is_stale, expiry }: Verdict) -> Result<bool> {
        if is_stale && self.options.is_plain() {
            return self.leave_out().map(|()| true);
        }
        let is_paced = expiry.is_some() || self.options.is_all_paced() || !self.offered.is_empty();
        if is_paced && !self.is_withdrawal_checked {
            self.output.check_withdrawal()?;
            let sentry = self.output.claim().map(|claim| Sentry::start(claim.as_fd())).transpose();
            self.sentry = sentry.context("cannot start the process that takes lines back for this one")?;
            self.is_withdrawal_checked = true;
        }
        portion.is_paced |= is_paced;
        let is_offer = is_paced && self.output.is_pipe();
        if !self.has_room(portion, is_offer)? {
            return Ok(false);
        }
        let (start, token) = (portion.lines.len(), self.reader.fencing_token());
        if start == 0 {
            portion.room = self.output.make_room(is_offer.then(|| self.batch()))?;
        }
        match heartbeat {
            Some(heartbeat) => writeln!(portion.lines, "{}", json_lines::of_heartbeat(&heartbeat))?,
            None => self.options.add_line(&mut portion.lines, &self.waiting[0], token, is_stale)?,
        }
        // An offer must not wait in a write, where it cannot be taken back. An empty pipe grows to fit one line.
        let is_too_long = !self.offered.is_empty() && portion.lines.len() > portion.room;
        let last = portion.earlier.checked_sub(1).map(|index| &self.offered[index].line);
        portion.needs_empty_pipe = !is_too_long && last.is_some_and(|it| !may_follow(it, &portion.lines[start..]));
        if is_too_long || portion.needs_empty_pipe {
            portion.lines.truncate(start);
            return Ok(false);
        }
        self.heartbeat.take_if(|_| heartbeat.is_some());
        let message = self.waiting.pop_front_if(|_| heartbeat.is_none());
        portion
            .marks
            .extend(message.as_ref().filter(|_| self.answers.is_some()).map(|it| place_of(it, token).to_string()));
        if is_offer {
            self.offered_bytes += portion.lines.len() - start;
            let (line, token) = (portion.lines[start..].to_vec(), token.map(str::to_owned));
            self.offered.push_back(Offer { line, message, expiry, token });
        } else {
            self.last = message.map(|it| it.position).or(self.last);
        }
        Ok(true)
    }

    fn has_room(&self, portion: &Portion, is_offer: bool) -> Result<bool> {
        let owed = portion.owed + portion.marks.len();
        if !is_offer {
            return Ok(owed < UNANSWERED_MAX && (!portion.is_paced || portion.lines.len() < JUDGED_AHEAD_BYTES_MAX));
        }
        // A first offer waits for an empty pipe, or the program would take it together with lines that are not counted.
        Ok(owed.max(self.offered.len()) < self.batch()
            && (!self.offered.is_empty() || portion.lines.is_empty() && self.output.held_bytes()? == 0))
    }

    /// Nothing shows whether a program is slow over each line, or reads in cycles and would have been in time for this one.
    fn leave_out(&mut self) -> Result<()> {
        let Some(message) = self.waiting.pop_front() else { return Ok(()) };
        let (position, accepted) = (message.position, message.accepted_unix_us.and_then(time_of));
        let held_back_at =
            self.held_back_since.filter(|_| self.options.batch.is_none()).map(|it| it.max(accepted.unwrap_or(it)));
        ensure!(
            held_back_at.is_none_or(|at| self.options.expiry(&message) < Some(at + USEFUL_LIFE_MIN)),
            "the message at position {position} went stale while the program was given one line at a time, so the read \
             stops there. Say with `--batch` how many lines it acts on at once; with `--batch 1` such messages are left out"
        );
        say(&format!("the message at position {position} is stale, and is left out; `--long` prints it"));
        Ok(())
    }

    /// Says whether anything has come that could join the lines in the pipe.
    fn top_up(&mut self) -> Result<bool> {
        let wants_more = self.waiting.is_empty() && self.end.is_none() && self.offered.len() < self.batch();
        let next =
            (wants_more && !is_log_behind()).then(|| unconstrained(self.reader.next_event()).now_or_never()).flatten();
        next.map(|next| self.note_event(next)).transpose().map(|noted| noted.is_some())
    }

    /// Says whether the program is still there.
    async fn await_program(&mut self) -> Result<bool> {
        let now = Instant::now();
        let stay = self.stay.get_or_insert(Stay { since: now, checked_at: now, is_explained: false });
        if now - stay.since > HINT_AFTER && self.last.is_none() && !std::mem::replace(&mut stay.is_explained, true) {
            say(if self.output.claim().is_some_and(|claim| claim.is_refused()) {
                "waiting for another read to be done with this pipe"
            } else {
                "waiting for the program to read, since these lines can go out of date"
            });
        }
        if self.options.exclusive && now - stay.checked_at > STOP_CHECK_GAP {
            stay.checked_at = now;
            if consumer::is_stopped() {
                return self.stand_down().await.map(|()| true);
            }
        }
        let (is_barred, left) = (self.is_next_barred(), self.certain_for());
        if let Some(pipeline) = self.pipeline.as_mut().filter(|_| is_barred) {
            if let Ok(Err(error)) = timeout(left, pipeline.look()).await {
                (self.waiting, self.end) = (VecDeque::new(), Some(Err(error)));
            }
            return Ok(!self.output.is_closed());
        }
        match &self.answers {
            Some(answers) if self.output.held_bytes()? == 0 && self.offered.is_empty() => {
                let owed = answers.owed();
                if owed >= self.batch() {
                    timeout(LOOK_GAP_MAX, answers.await_fewer_than(owed)).await.ok();
                }
                Ok(true)
            }
            _ => Ok(self.output.pause(self.time_left())),
        }
    }

    async fn stand_down(&mut self) -> Result<()> {
        say("the program behind this one is stopped, so a standby may take over");
        self.hand_back()?;
        self.reader.stand_down();
        while consumer::is_stopped() {
            sleep(STOP_CHECK_GAP).await;
        }
        Ok(())
    }

    /// Says whether the program is still there.
    async fn await_event(&mut self) -> Result<bool> {
        self.stay = None;
        self.answers.iter().for_each(|answers| answers.set_awaited(false));
        if let Some(next) = unconstrained(self.reader.next_event()).now_or_never() {
            return self.note_event(next).map(|()| true);
        }
        self.held_back_since = None;
        let (output, answers) = (&*self.output, self.answers.as_ref());
        let closed = async {
            while !output.is_closed() {
                sleep(CLOSE_CHECK_GAP).await;
            }
        };
        let next = tokio::select! {
            next = next_event(self.options, self.reader) => next,
            () = closed => return Ok(false),
            Some(()) = OptionFuture::from(answers.map(|it| it.await_fewer_than(0))) => return Ok(false),
        };
        self.note_event(next).map(|()| true)
    }

    fn note_event(&mut self, next: Result<Option<Event>, Status>) -> Result<()> {
        match next {
            Ok(Some(Event::Messages(messages))) => {
                self.reader.answer_for_batch();
                self.waiting = messages.into();
            }
            Ok(Some(Event::Heartbeat(heartbeat))) => self.note_heartbeat(heartbeat)?,
            Ok(Some(Event::Lease { from_position, .. })) => {
                // What is still in the pipe came under the last lease. This one brings it again, or has to be asked to.
                self.withdraw()?;
                if self.waiting.front().is_some_and(|first| first.position < from_position) {
                    self.reader.stand_down();
                    return self.hand_back();
                }
                self.waiting.clear();
                self.note_doubt(from_position);
                say(&format!("this is the active reader, from position {from_position}"));
            }
            end => self.end = Some(end.map(drop).map_err(refused)),
        }
        Ok(())
    }

    /// As [`Doubt`] does for a pipeline.
    fn note_doubt(&mut self, from_position: u64) {
        let generation = self.reader.fencing_token().and_then(generation_of);
        let first = self.answers.as_ref().and_then(Answers::first_owed);
        let first = first.filter(|it| it.position < from_position);
        let first = first.filter(|it| it.token.as_deref().and_then(generation_of) != generation);
        self.is_in_doubt = first.is_some();
        if let Some(place) = first {
            say(&format!(
                "the receiver has restarted, so further lines wait for the mark of position {}",
                place.position
            ));
        }
    }

    fn note_heartbeat(&mut self, heartbeat: Heartbeat) -> Result<()> {
        let is_alive = heartbeat.is_sender_alive();
        if std::mem::replace(&mut self.is_sender_alive, is_alive) != is_alive {
            say(if is_alive { "the sender is heard again" } else { "the sender is dead or cut off" });
        }
        if self.offered.iter().any(|it| it.message.is_none()) {
            self.withdraw()?;
        }
        self.heartbeat = self.options.json.then(|| (heartbeat, SystemTime::now() + HEARTBEAT_LIFE));
        Ok(())
    }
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
