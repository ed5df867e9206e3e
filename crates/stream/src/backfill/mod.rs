//! Looks after the saved part of a log, in the same way at both ends: it schedules the background worker, backfills
//! this end's holes from the far end, and serves the far end's.

mod answers;
mod bypass;
mod confirmations;
mod inquiry;
mod invariants;
mod member;
mod peers;
mod pull;
mod refusals;
mod repeats;
mod schedule;
mod supply;

use std::io;

use bytes::Bytes;
use scree_base::{Instant, decode, encode};
use scree_log::{Span, Spans, is_full};

use self::answers::Answers;
use self::bypass::Bypass;
pub use self::bypass::Unwritten;
use self::confirmations::Recall;
pub use self::inquiry::Query;
use self::member::InGroup;
pub use self::peers::PeerMessage;
use self::pull::Pull;
use self::repeats::Repeats;
use self::schedule::Schedule;
use self::supply::Supply;
use crate::absence::Absences;
use crate::checkpoint::Checkpoint;
use crate::inbox::Broken;
use crate::job::{Chore, Commit, Inventory, Kinship, Task, Tend, Yield};
use crate::limits::AWAKE_GAP_MAX;
use crate::outbox::Outbox;
use crate::retention::{Age, Consent, Leeway, Limits, Overreach, Refusals, Retention};
use crate::wire::{Backfill, Holdings, Holes, Inquiry, Kind, Loss, Session};
use crate::{Job, Mark, Report, Role, Stop};

pub struct Backfiller {
    role: Role,
    pub retention: Retention,
    /// Every named reader has confirmed this position.
    pub confirmed: u64,
    pub receivers_limits: Limits,
    pub leeway: Leeway,
    /// At the sender: the receiver's last status showed it without some saved message.
    pub is_receiver_short: bool,
    /// Pruning goes no further for now.
    pub cleared_through: u64,
    /// The logs were found to agree. That outlasts the session, since a full disk keeps the next from beginning.
    may_prune: bool,
    /// See [`Tend::lends_room`].
    pub lends_room: bool,
    /// Readers are held for a backlog. A backfill could take the room for that, which only they could make again.
    pub is_backlog_first: bool,
    /// The disk has been full while a reader has had a hole ahead. Only its reading, or its time to read, can make room.
    is_cramped: bool,
    /// The last write of the far end's backfill has failed, and not for want of room.
    is_fill_failing: bool,
    bypass: Bypass,
    /// For the next tending.
    far_ages: Option<Vec<Age>>,
    /// See [`Tend::ageing_since`].
    ageing_since: Option<Instant>,
    awake_at: Option<Instant>,
    inventory: Inventory,
    /// How far the inventory is to be searched for holes. It knows nothing of what was saved after its job began.
    surveyed_through: u64,
    holes: Spans,
    /// Those that no backfill brings for now, since some disk fails to read them.
    unreadable: Spans,
    has_looked_for_holes: bool,
    far_loss: Option<Loss>,
    /// What the far end had in the last session that was open. It outlasts that session, which the list may not.
    due_refusals_version: Option<u32>,
    /// They are as this start found them, and have not been compared with the far end's.
    has_found_refusals: bool,
    /// The saved position when the job that is out began.
    job: Option<u64>,
    schedule: Schedule,
    spare_is_unfinished: bool,
    exchange: Option<Exchange>,
    /// Where the foremost reader is waiting, and the hindmost.
    awaited: u64,
    least_awaited: u64,
    wants: u32,
    repeats: Repeats,
    refilled_bytes: u64,
    failure: Option<String>,
    fork: Option<u64>,
    comparison: Option<Comparison>,
    /// `None` at a lone end.
    group: Option<Box<InGroup>>,
}

/// Of the far end's mark with this end's log, in this session.
struct Comparison {
    mark: Mark,
    kinship: Option<Kinship>,
    /// Its job is out, or has failed since the last tending.
    is_asked: bool,
}

/// The backfill of one session, in both directions.
struct Exchange {
    session: Session,
    /// Nothing is asked or served until the sender has found that the two logs agree.
    is_open: bool,
    far_holes: Holes,
    far_refusals_version: u32,
    sent_refusals_version: u32,
    has_sent_ages: bool,
    offers_confirmations: bool,
    owes_confirmations: bool,
    has_heard_farewell: bool,
    recall: Recall,
    inquiry: Inquiry,
    far_inquiry: Inquiry,
    /// The next session asks again, since the far disk may have been restored.
    answers: Answers,
    /// It gave them after this many [`Kind::Found`].
    far_finds: u32,
    pull: Option<Pull>,
    /// What this end has said that it lacks or cannot read, and has not given since.
    denied: Spans,
    /// The part of that which it could not read.
    deferred: Spans,
    supply: Supply,
}

impl Backfiller {
    pub fn new(role: Role, retention: Retention, held: Spans, holes: Spans) -> Backfiller {
        Backfiller {
            role,
            inventory: Inventory {
                held,
                watermarks: retention.watermarks,
                refusals: retention.refusals.clone(),
                ..Inventory::default()
            },
            retention,
            confirmed: 0,
            receivers_limits: Limits::default(),
            leeway: Leeway::default(),
            is_receiver_short: false,
            cleared_through: 0,
            may_prune: false,
            lends_room: false,
            is_backlog_first: false,
            is_cramped: false,
            is_fill_failing: false,
            bypass: Bypass::default(),
            far_ages: None,
            ageing_since: None,
            awake_at: None,
            surveyed_through: 0,
            holes,
            unreadable: Spans::default(),
            has_looked_for_holes: false,
            far_loss: None,
            due_refusals_version: None,
            has_found_refusals: true,
            job: None,
            schedule: Schedule::default(),
            spare_is_unfinished: false,
            exchange: None,
            awaited: 0,
            least_awaited: 0,
            wants: 0,
            repeats: Repeats::default(),
            refilled_bytes: 0,
            failure: None,
            fork: None,
            comparison: None,
            group: None,
        }
    }

    pub fn set_session(&mut self, session: Option<Session>) {
        self.comparison = None;
        // What was denied is forgotten, so the receiver has to say anew what it lacks.
        self.is_receiver_short = self.role == Role::Sender;
        let (answers, supply) = (Answers::default(), Supply::default());
        self.exchange = session.map(|session| Exchange {
            session,
            is_open: false,
            far_holes: Holes::Open,
            far_refusals_version: 0,
            sent_refusals_version: 0,
            has_sent_ages: false,
            offers_confirmations: !self.retention.confirmations.is_empty(),
            owes_confirmations: !self.retention.confirmations.is_empty(),
            has_heard_farewell: false,
            recall: Recall::default(),
            inquiry: Inquiry::default(),
            far_inquiry: Inquiry::default(),
            answers,
            far_finds: 0,
            pull: None,
            denied: Spans::default(),
            deferred: Spans::default(),
            supply,
        });
    }

    /// A checkpoint may replace the far end's only if it comes after that. Ask again after each chore.
    pub fn compare(&mut self, mark: Mark) -> Option<Kinship> {
        self.comparison.take_if(|comparison| comparison.mark != mark);
        self.comparison.get_or_insert(Comparison { mark, kinship: None, is_asked: false }).kinship
    }

    pub fn open_exchange(&mut self) {
        if let Some(exchange) = &mut self.exchange {
            (exchange.is_open, self.may_prune) = (true, self.fork.is_none());
        }
    }

    /// The far end has found that the logs agree. Confirmations and pruning wait for nothing more, since all that
    /// follows may need room on the disk.
    pub fn note_agreed(&mut self, far: Holdings) {
        // The far end may go on saying so until it hears of a fork that this end has found.
        self.may_prune = self.fork.is_none();
        self.note_far_refusals(far.refusals_version);
    }

    /// Ends the session, and all pruning until the logs are found to agree again.
    pub fn end_agreement(&mut self) {
        (self.exchange, self.may_prune) = (None, false);
    }

    /// Messages age only while this stream's own evidence shows that a reader could read them.
    pub fn set_ageing(&mut self, now: Instant, is_ageing: bool) {
        self.ageing_since = is_ageing.then(|| self.ageing_since.unwrap_or(now));
    }

    /// A receiver or a follower calls it with each timeout and chore. A process that was frozen has served nobody meanwhile.
    pub fn note_awake(&mut self, now: Instant) {
        if self.awake_at.replace(now).is_some_and(|then| now - then > AWAKE_GAP_MAX) {
            let counted_from = Instant::START + (now.since_start() - AWAKE_GAP_MAX);
            self.ageing_since = self.ageing_since.map(|since| since.max(counted_from));
        }
    }

    /// So that a slow chore does not pass for a freeze.
    pub fn wake_at(&self) -> Option<Instant> {
        let counts = self.is_ageing() && self.receivers_limits.keep_age().is_some();
        self.awake_at.filter(|_| counts && self.job.is_some()).map(|then| then + AWAKE_GAP_MAX / 2)
    }

    pub fn is_ageing(&self) -> bool {
        self.ageing_since.is_some()
    }

    pub fn note_appended(&mut self, bytes: usize) {
        self.schedule.note_appended(bytes as u64);
    }

    /// The saved position has jumped, and left a hole behind.
    pub fn note_adopted(&mut self, position: u64, cut_after: Option<u64>) {
        cut_after.into_iter().for_each(|last| self.inventory.held.remove(Span::new(last + 1, u64::MAX)));
        self.surveyed_through = position;
        self.group.iter_mut().for_each(|group| group.restored = position);
        self.schedule.hurry();
        self.find_holes();
    }

    pub fn handle_holdings(&mut self, holdings: Holdings) {
        let Some(exchange) = &mut self.exchange else { return };
        (exchange.far_holes, exchange.far_refusals_version) = (holdings.holes, holdings.refusals_version);
        exchange.supply.handle_want(holdings.want);
        if exchange.is_open {
            self.retention.watermarks.raise(holdings.watermarks);
            self.far_loss = holdings.loss;
            self.note_far_refusals(holdings.refusals_version);
        }
    }

    pub fn handle_backfill(&mut self, backfill: Backfill, body: Bytes) {
        self.handle_found(backfill.finds);
        let Some(Exchange { pull: Some(pull), answers, far_finds, .. }) = &mut self.exchange else { return };
        self.retention.watermarks.raise(backfill.watermarks);
        // The far end has got some of that back, so the rest is a hole like any other until it has answered.
        if let Some(lost) = self.retention.lost.around(backfill.first).filter(|_| !body.is_empty()) {
            self.retention.lost.remove(Span::new(backfill.first, lost.last));
        }
        if !body.is_empty() {
            answers.note_given(backfill.first);
        } else if backfill.finds == *far_finds && backfill.want == pull.want().id {
            answers.note_denied(backfill);
        }
        pull.handle_backfill(backfill, body);
        self.find_holes();
    }

    pub fn handle_found(&mut self, finds: u32) {
        if let Some(exchange) = self.exchange.as_mut().filter(|exchange| finds > exchange.far_finds) {
            (exchange.answers, exchange.far_finds) = (Answers::default(), finds);
            self.reconsider_pull();
        }
    }

    pub fn handle_ages(&mut self, body: &Bytes) -> Result<(), Broken> {
        self.far_ages = Some(decode(body).map_err(|_| Broken)?);
        Ok(())
    }

    pub fn handle_done(
        &mut self,
        now: Instant,
        result: io::Result<Yield>,
        mut inventory: Inventory,
        outbox: &mut Outbox,
    ) {
        self.surveyed_through = self.surveyed_through.max(self.job.take().expect("a chore was out"));
        let peers_job = self.survey(&mut inventory);
        self.schedule.note_done(now);
        self.note_chore_done();
        self.retention.watermarks.raise(inventory.watermarks);
        if inventory.awaited > 0 {
            self.awaited = inventory.awaited;
        }
        if inventory.least_awaited < u64::MAX {
            self.least_awaited = inventory.least_awaited;
        }
        if let Some(exchange) = self.exchange.as_ref().filter(|it| it.is_open && inventory.finds > self.inventory.finds)
        {
            outbox.send(exchange.session, Kind::Found(inventory.finds), Bytes::new(), 0);
            self.reconsider_pull();
        }
        (self.inventory, self.has_looked_for_holes) = (inventory, true);
        self.find_holes();
        self.share_refusals(outbox);
        let is_full = result.as_ref().is_err_and(is_full);
        let (hole, is_fill) = (self.first_hole_for_readers(), self.pull().is_some_and(Pull::is_writing));
        self.is_cramped = (self.is_cramped || self.inventory.lacks_room || is_full) && hole.is_some();
        if is_fill && result.is_err() {
            self.is_fill_failing = !is_full;
        }
        self.bypass.handle_done(
            hole.filter(|_| self.is_cramped).map(|first| (first, self.watermark())),
            is_full && is_fill,
            Some(self.inventory.least_awaited).filter(|&position| position < u64::MAX),
        );
        let result = match peers_job {
            Some(job) => self.handle_peers_yield(job, result),
            None => result.map(|outcome| self.handle_yield(outcome, outbox)),
        };
        if let Err(error) = result {
            self.failure = Some(format!("background work failed: {error}"));
            self.spare_is_unfinished = false;
        }
    }

    pub fn poll_job(&mut self, now: Instant, saved: Option<&Checkpoint>) -> Option<Job> {
        if self.job.is_some() {
            return None;
        }
        self.choose_pull(now);
        let owed =
            self.poll_comparison().or_else(|| self.schedule.is_backfills_turn(now).then(|| self.backfill(saved))?);
        let mut chore =
            owed.or_else(|| self.tend(now, saved)).or_else(|| self.backfill(saved)).or_else(|| self.prepare())?;
        if let Chore::Fill { far_ages, .. } = &mut chore {
            *far_ages = self.far_ages.clone().or_else(|| self.group.as_ref()?.peers.ages.clone());
        }
        self.job = Some(saved.map_or(0, |saved| saved.mark.position));
        self.note_job_begun();
        Some(Job(Task::Chore(chore)))
    }

    /// For the commit worker. A read that hangs holds up all chores, and a start has to load all since the checkpoint.
    pub fn overdue_checkpoint(&mut self, saved: Option<&Checkpoint>) -> Option<Commit> {
        let is_overdue = |_: &&Checkpoint| self.group.is_none() && self.schedule.take_overdue_checkpoint();
        saved.filter(is_overdue).cloned().map(Commit::Checkpoint)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.job.is_none().then_some(self.schedule.tend_at())
    }

    pub fn holdings(&self) -> Holdings {
        let lost = &self.retention.lost;
        let loss = lost.iter().next().map(|Span { first, last }| Loss { first, last, messages: lost.positions() });
        let want = self.pull().map(Pull::want);
        let refusals_version = self.inventory.refusals.version;
        // The far end may have been restored since a loss was found, and must not prune before it has been asked again.
        let is_unasked = |exchange: &Exchange| !exchange.answers.to_ask(&self.holes).is_empty();
        let holes = match self.may_have_holes() || self.exchange.as_ref().is_some_and(is_unasked) {
            true => Holes::Open,
            false if self.holes.without(&self.retention.lost).is_empty() => Holes::None,
            false => Holes::Unreadable,
        };
        Holdings { watermarks: self.retention.watermarks, holes, loss, want, refusals_version }
    }

    /// What some other folder may have, and this one lacks.
    fn open_holes(&self) -> Spans {
        self.holes.without(&self.retention.lost).without(&self.unreadable).without(&self.unproven())
    }

    /// A far end that has yet to be asked in this session may have been restored, so a loss counts only once it has.
    pub fn absences(&self) -> Absences {
        let (open, lost) = (self.exchange.as_ref().filter(|exchange| exchange.is_open), &self.retention.lost);
        let lost = open.map_or_else(|| lost.clone(), |exchange| lost.within(&exchange.answers.absent));
        Absences { watermark: self.watermark(), lost, unreadable: self.unreadable.clone(), unproven: self.unproven() }
    }

    /// The last position that is gone by design. The far end can raise the low watermark past files that are still here.
    pub fn pruned_through(&self) -> u64 {
        let Inventory { held, suspects, unreadable, .. } = &self.inventory;
        let known = held.iter().next_back().map_or(0, |span| span.last).max(self.surveyed_through);
        let gaps = held.gaps_in(Span::new(1, self.watermark().min(known).max(self.inventory.watermarks.of(self.role))));
        gaps.without(suspects).without(unreadable).iter().next_back().map_or(0, |gap| gap.last)
    }

    /// How far the files of a log go that ends at `end`. Its checkpoint may lie beyond a hole.
    pub fn files_end(&self, end: u64) -> u64 {
        self.holes.around(end).map_or(end, |hole| hole.first - 1)
    }

    pub fn counts_on(&self, spans: &Spans) -> bool {
        !self.inventory.held.within(spans).is_empty()
    }

    /// Readers get their backfills from memory, if they wait for any.
    pub fn is_cramped(&self) -> bool {
        self.is_cramped
    }

    /// What the far end has cannot be read there, or cannot be written here.
    pub fn is_backfill_stuck(&self) -> bool {
        let is_deferred = |exchange: &Exchange| !exchange.answers.deferred.within(&self.unreadable).is_empty();
        self.is_fill_failing && self.needs_far_end() || self.exchange.as_ref().is_some_and(is_deferred)
    }

    /// It lacks saved messages that only the far end can give.
    pub fn needs_far_end(&self) -> bool {
        !self.holes.is_empty() && !self.open_holes().without(&self.offered()).is_empty()
    }

    /// Pruning waits for a named reader that has a hole ahead.
    pub fn has_unconfirmed_holes(&self) -> bool {
        self.first_unconfirmed_hole().is_some()
    }

    pub fn is_reserve_short(&self) -> bool {
        self.inventory.lacks_room
    }

    /// For the backfill of the holes that a named reader waits at.
    pub fn lacks_room(&self) -> bool {
        self.inventory.lacks_room && self.has_unconfirmed_holes()
    }

    /// Stops this process for good.
    pub fn note_fork(&mut self, position: u64) {
        self.fork = Some(position);
        self.end_agreement();
    }

    pub fn stop(&self) -> Option<Stop> {
        self.fork.map(|position| Stop::Forked { position })
    }

    /// This end needs nothing up to here.
    pub fn watermark(&self) -> u64 {
        self.retention.watermarks.of(self.role)
    }

    pub fn prunable_through(&self) -> u64 {
        self.inventory.prunable_through
    }

    pub fn has_delayed_readers(&self) -> bool {
        self.inventory.has_delayed_readers
    }

    pub fn synced_refusal(&self, reader: &str) -> Option<&Overreach> {
        self.inventory.refusals.readers.get(reader)
    }

    pub fn refilled_bytes(&self) -> u64 {
        self.refilled_bytes
    }

    pub fn unwritten(&self) -> Unwritten {
        self.bypass.unwritten.clone()
    }

    pub fn report(&self) -> Report {
        let far_lost = self.far_loss.map(|loss| Span::new(loss.first, loss.last));
        let lost: Spans = self.retention.lost.iter().chain(far_lost).collect();
        let (Refusals { version, readers }, watermarks) = (self.inventory.refusals.clone(), self.retention.watermarks);
        let is_shared =
            |exchange: &Exchange| exchange.far_holes == Holes::None && exchange.far_refusals_version == version;
        Report {
            refused_readers: readers.len() as u32,
            refusals: readers,
            detail: self.failure.clone(),
            log_bytes: self.inventory.bytes,
            bytes_without_parity: self.inventory.bytes_without_parity,
            lacks_room_for_parity: self.inventory.lacks_room_for_parity,
            flawed: self.inventory.flawed.clone(),
            mended_files: self.inventory.mended_files,
            set_aside: self.inventory.set_aside.clone(),
            pruned_through: match self.role {
                Role::Sender => self.inventory.watermarks.sender,
                _ => self.pruned_through().min(self.inventory.watermarks.receiver),
            },
            only_at_receiver: lost.gaps_in(Span::new(watermarks.receiver + 1, watermarks.sender)),
            unscanned_hours: self.inventory.unscanned_hours,
            unreadable: self.unreadable.clone(),
            unproven: self.unproven(),
            missing: self.holes.clone(),
            lost_messages: lost.positions().max(self.far_loss.map_or(0, |loss| loss.messages)),
            lost,
            only_one_copy: !self.has_looked_for_holes
                || !self.open_holes().without(&self.offered()).is_empty()
                || !self.unreadable.is_empty()
                || !self.unproven().within(&self.holes).is_empty()
                || self.inventory.is_overtaken
                || self.is_opening_files()
                || !self.exchange.as_ref().is_some_and(is_shared),
            refilled_bytes: self.refilled_bytes,
            ..Report::default()
        }
    }

    /// The files that this start has found do not count as a copy yet.
    fn is_opening_files(&self) -> bool {
        self.inventory.is_opening_files
    }

    fn may_have_holes(&self) -> bool {
        // What the far end has yet to prove is its own to settle. Two ends that waited for each other would never be done.
        let awaited = self.open_holes().without(&self.unproven_in_holes(self.far_untied()));
        !self.has_looked_for_holes || self.is_opening_files() || !awaited.is_empty()
    }

    /// The holes that every other disk has denied all of.
    fn unobtainable(&self) -> Spans {
        let denied = self.denied_by_peers(self.denied_by_far_end());
        self.holes.iter().filter(|&hole| denied.gaps_in(hole).is_empty()).collect()
    }

    fn far_untied(&self) -> Spans {
        self.exchange.as_ref().map(|exchange| exchange.answers.unproven.clone()).unwrap_or_default()
    }

    /// A backfill of any other part of a hole could yet prove the files in it.
    fn unproven_in_holes(&self, at_far_end: Spans) -> Spans {
        let Inventory { untied, unproven, .. } = &self.inventory;
        let all: Spans = [unproven, &self.untied_at_peers(), &at_far_end].into_iter().flat_map(Spans::iter).collect();
        if all.is_empty() { all } else { all.without(&untied.without(unproven)).within(&self.unobtainable()) }
    }

    /// What only unproven files have, at either end. Pruning spares them, so some may lie below the low watermark.
    fn unproven(&self) -> Spans {
        let is_far_done = self.exchange.as_ref().is_some_and(|exchange| exchange.far_holes != Holes::Open);
        let in_holes = self.unproven_in_holes(if is_far_done { self.far_untied() } else { Spans::default() });
        let spared =
            self.inventory.untied.within(&Spans::from_iter([Span::new(1, self.inventory.watermarks.of(self.role))]));
        in_holes.iter().chain(spared.iter()).collect::<Spans>().without(&self.unreadable)
    }

    fn first_unconfirmed_hole(&self) -> Option<u64> {
        let first = self.receivers_limits.released(self.confirmed).checked_add(1)?;
        self.open_holes().at_or_after(first).map(|hole| hole.first.max(first))
    }

    /// The one that pruning waits for, or else any that a reader could be at while its messages age.
    fn first_hole_for_readers(&self) -> Option<u64> {
        let ages = self.role == Role::Receiver && self.receivers_limits.keep_age().is_some();
        self.first_unconfirmed_hole().or_else(|| ages.then(|| Some(self.open_holes().iter().next()?.first))?)
    }

    fn pull(&self) -> Option<&Pull> {
        self.exchange.as_ref()?.pull.as_ref()
    }

    /// A hole that the far end has pruned still counts until the disk knows of that.
    fn find_holes(&mut self) {
        let held = &self.inventory.held;
        self.holes = held.gaps_in(Span::new(self.inventory.watermarks.of(self.role) + 1, self.surveyed_through));
        let unasked = Answers::default();
        let Answers { absent, deferred, .. } = self.exchange.as_ref().map_or(&unasked, |exchange| &exchange.answers);
        let unreadable_here = self.unreadable_at_this_end();
        let lacked: Spans = self.retention.lost.iter().chain(absent.without(&self.inventory.suspects).iter()).collect();
        self.retention.lost = self.denied_by_peers(lacked.without(held).without(&unreadable_here).without(deferred));
        let unreadable: Spans = absent.within(&unreadable_here).iter().chain(deferred.iter()).collect();
        self.unreadable = self.denied_by_peers(unreadable.within(&self.holes));
        self.retention.lost = self
            .retention
            .lost
            .without(&self.inventory.untied)
            .without(&self.untied_at_peers())
            .without(&self.far_untied());
        self.retention.lost.remove(Span::new(0, self.watermark()));
    }

    fn handle_yield(&mut self, outcome: Yield, outbox: &mut Outbox) {
        match outcome {
            Yield::Tended { spare_is_unfinished } => {
                (self.spare_is_unfinished, self.failure) = (spare_is_unfinished, None);
            }
            Yield::Compared(mark, kinship) => {
                self.comparison.iter_mut().filter(|it| it.mark == mark).for_each(|it| it.kinship = Some(kinship));
            }
            Yield::Fetched(mut found) => {
                let must_wait = self.withhold_denial(&mut found);
                let Some(exchange) = &mut self.exchange else { return };
                if exchange.is_open && !std::mem::replace(&mut exchange.has_sent_ages, true) {
                    outbox.send(exchange.session, Kind::Ages, encode(&self.inventory.ages).into(), 0);
                }
                for (answer @ Backfill { first, last, .. }, body) in &found {
                    let note = if answer.is_deferred() { Spans::insert } else { Spans::remove };
                    note(&mut exchange.deferred, Span::new(*first, *last));
                    let note = if body.is_empty() { Spans::insert } else { Spans::remove };
                    note(&mut exchange.denied, Span::new(*first, *last));
                }
                exchange.supply.handle_fetched(found, exchange.session, outbox);
                if must_wait {
                    exchange.supply.pause();
                }
            }
            Yield::Filled { bytes } => {
                (self.refilled_bytes, self.is_fill_failing) = (self.refilled_bytes + bytes, false);
                let pull = self.exchange.as_mut().and_then(|exchange| exchange.pull.as_mut());
                pull.and_then(Pull::note_written).into_iter().for_each(|span| self.repeats.note_written(span));
            }
            Yield::Checked(batches) => self.bypass.show(batches),
            Yield::Checksums(_) => unreachable!("only a peer's chore yields them"),
            Yield::Malformed => self.exchange.iter_mut().for_each(|exchange| exchange.pull = None),
            Yield::Forked { position } => self.note_fork(position),
            Yield::Replaced(replacement) => self.handle_replaced(replacement),
        }
    }

    /// Backfills where a reader is waiting, or else what may verify hidden files, or else the oldest hole.
    fn choose_pull(&mut self, now: Instant) {
        if self.is_left_to_peers() {
            return self.exchange.iter_mut().for_each(|exchange| exchange.pull = None);
        }
        let watermark = self.watermark();
        let waits = self.is_backlog_first && self.has_unconfirmed_holes();
        let awaited = self.first_unconfirmed_hole().filter(|_| self.is_cramped).unwrap_or(self.awaited);
        let Some(exchange) = self.exchange.as_mut().filter(|exchange| exchange.is_open) else { return };
        exchange.answers.rest(now, exchange.pull.is_some());
        let mut holes = self.repeats.due(now, exchange.answers.to_ask(&self.holes));
        holes.remove(Span::new(1, watermark));
        self.inventory.base.iter().for_each(|base| holes.remove(Span::new(base.mark.position + 1, u64::MAX)));
        let bypassed = self.bypass.choose(&holes);
        exchange.pull.iter_mut().zip(bypassed).for_each(|(pull, position)| pull.discard_before(position));
        let awaited = bypassed.unwrap_or(awaited);
        let urgent = holes.around(awaited).map(|hole| Span::new(awaited, hole.last));
        exchange.pull.take_if(|pull| pull.is_over() || self.is_cramped && urgent.is_some() && !pull.is_at(awaited));
        if let (Some(pull), Some(urgent)) = (&mut exchange.pull, urgent) {
            pull.skip_to(urgent);
            if pull.poll_overdue(now) {
                self.wants += 1;
                pull.hurry(self.wants);
            }
        }
        let next = self.inventory.last_hidden.within(&holes).iter().next_back().or(holes.iter().next());
        if let (None, Some(span)) = (&exchange.pull, urgent.or(next.filter(|_| !waits))) {
            self.wants += 1;
            self.repeats.note_asked(now, span);
            exchange.pull = Some(Pull::new(self.wants, span));
        }
    }

    /// After a find at either end, hidden files may need no backfill after all.
    fn reconsider_pull(&mut self) {
        if let Some(exchange) = self.exchange.as_mut().filter(|_| !self.inventory.last_hidden.is_empty()) {
            exchange.pull = None;
        }
    }

    fn tend(&mut self, now: Instant, saved: Option<&Checkpoint>) -> Option<Chore> {
        self.schedule.take_tending(now).then_some(())?;
        self.check_leave_to_prune();
        self.note_tending();
        self.comparison.iter_mut().for_each(|comparison| comparison.is_asked = false);
        if let Some(exchange) = &mut self.exchange {
            exchange.supply.allow_retry();
            exchange.pull.iter_mut().for_each(Pull::allow_retry);
        }
        self.announce();
        // A member's checkpoints are its snapshots.
        let moved =
            saved.filter(|saved| self.group.is_none() && saved.mark.position > self.inventory.checkpoint_position);
        let checkpoint = moved.filter(|saved| self.schedule.take_checkpoint(now, saved.counts.bytes())).cloned();
        let is_filling = self.pull().is_some() || self.group.as_ref().is_some_and(|group| group.peers.is_pulling());
        let unobtainable = if self.inventory.untied.is_empty() { Spans::default() } else { self.unobtainable() };
        let saved = saved.map(|saved| saved.mark).or(self.inventory.base.as_ref().map(|base| base.mark));
        let (saved_position, consent) = (saved.map_or(0, |mark| mark.position), self.consent());
        let (far_ages, lends_room) = (self.far_ages.take(), self.lends_room);
        let denied = self.owed_by_follower().unwrap_or_else(|| self.denied());
        let tend = Tend {
            unobtainable,
            checkpoint,
            retention: self.retention.clone(),
            now,
            saved_position,
            consent,
            is_filling,
            far_ages,
            ageing_since: self.ageing_since,
            lends_room,
            denied,
        };
        Some(Chore::Tend(Box::new(tend)))
    }

    /// What the far end lacks, and has not been given although it has asked.
    fn denied(&self) -> Spans {
        self.exchange_with_lack().map(|exchange| exchange.denied.clone()).unwrap_or_default()
    }

    /// If the far end may still lack what it was denied.
    fn exchange_with_lack(&self) -> Option<&Exchange> {
        self.exchange.as_ref().filter(|exchange| self.far_loss.is_some() || exchange.far_holes != Holes::None)
    }

    fn consent(&self) -> Option<Consent> {
        let Backfiller { confirmed, receivers_limits, leeway, cleared_through: through, .. } = *self;
        // Followers of 0.6.0 spare no single files and go by the low watermark, so a leader must not raise that.
        let waits_for_disk = self.role == Role::Sender
            && self.group.is_some()
            && self.exchange_with_lack().is_some_and(|exchange| !exchange.deferred.is_empty());
        // Or what the receiver keeps for its readers would have one copy.
        let is_held = self.role == Role::Sender && leeway.is_any();
        let is_receiver_short = self.is_receiver_short || waits_for_disk || is_held;
        self.may_prune
            .then_some(Consent { confirmed, receivers_limits, leeway, is_receiver_short, through })
            .or(self.followers_consent())
    }

    fn poll_comparison(&mut self) -> Option<Chore> {
        let comparison = self.comparison.as_mut().filter(|it| it.kinship.is_none() && !it.is_asked)?;
        comparison.is_asked = true;
        Some(Chore::Compare(comparison.mark))
    }

    fn backfill(&mut self, saved: Option<&Checkpoint>) -> Option<Chore> {
        let for_peers = self.group.as_mut().and_then(|group| group.peers.poll_job());
        // A member's log may be ahead of its disk.
        for_peers
            .or_else(|| self.backfill_with_far_end(self.inventory.base.as_ref().map_or(saved?.mark, |base| base.mark)))
    }

    fn backfill_with_far_end(&mut self, saved: Mark) -> Option<Chore> {
        // Until a reader has got there, a hole may yet turn up before it.
        let is_reached = |&first: &u64| first == self.least_awaited || first - 1 == self.confirmed;
        let needed = self.first_unconfirmed_hole().filter(is_reached);
        // What pruning does not wait for is written only while the room is whole, as live batches are.
        let must_wait = self.lacks_room() && self.bypass.position().is_some_and(|position| Some(position) != needed);
        let exchange = self.exchange.as_mut().filter(|exchange| exchange.is_open)?;
        let check = self.bypass.poll_due(|position| exchange.pull.as_ref()?.check_from(position, saved));
        let fill = check.or_else(|| exchange.pull.as_mut().filter(|_| !must_wait)?.poll_fill(saved, needed));
        fill.or_else(|| exchange.supply.poll_fetch())
    }

    /// Zeros take as much of the disk as the stream does, and save a large commit next to nothing.
    fn prepare(&self) -> Option<Chore> {
        (self.spare_is_unfinished && !self.schedule.is_torrent()).then_some(Chore::Prepare)
    }
}
