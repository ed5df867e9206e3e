//! What a read owes its program, what the program owes in return, and what follows from that. It does no I/O.
//!
//! A message *waits* until there is room for its line. A line that holds only for a while is then *offered*: it can be
//! taken back until the program reads it. Under `--exec` a line is also *open*, from its write until its mark comes or
//! the read becomes a new holder. A heartbeat is never open, and so changes neither the lease nor the time limit.

#[cfg(test)]
mod simulation;

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use scree_api::v1::{Heartbeat, Message};
use scree_api::{BootTime, generation_of, holder_of};

use super::format::place_of;
use crate::cli::place::Place;

/// The lines that may be open, if they cannot go out of date. Further ones wait.
const OPEN_MAX: usize = 1 << 16;
/// A newer one takes its place sooner, unless the receiver is away.
const HEARTBEAT_LIFE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default)]
pub struct Terms {
    /// How many lines may be offered at once, and how many open ones keep a further offer back.
    pub batch: usize,
    pub takes_marks: bool,
    pub is_exclusive: bool,
    pub time_limit: Option<Duration>,
}

/// In each turn, tell it what has happened with `handle_*`, obey [`Ledger::keeps_lease`] and then [`Ledger::recall`],
/// and [`give`](Ledger::give) what is [`next`](Ledger::next). If there is nothing to give, ask the reader as long as it
/// [`wants_events`](Ledger::wants_events). The offers must be taken back before a lease is handled.
#[derive(Default)]
pub struct Ledger {
    terms: Terms,
    token: Option<String>,
    waiting: VecDeque<Message>,
    /// The newest that is not yet given, and when it ceases to hold.
    heartbeat: Option<(Heartbeat, BootTime)>,
    /// If so a message goes first, or a slow program would get nothing but heartbeats.
    has_had_heartbeat: bool,
    /// In the pipe, as far as is known. They come before those that wait.
    offers: VecDeque<Offer>,
    offered_bytes: usize,
    /// Those that the program may print, oldest first.
    marks: VecDeque<String>,
    /// The first so many marks are of an earlier turn as the holder. Their lines are done, or come again.
    closed: usize,
    /// The first so many are from before a restart of the receiver, which may have forgotten a takeover. The plant has
    /// then refused those lines, and a later line's mark would pass them for done.
    doubted: usize,
    /// When the program last printed a mark, or last had nothing to do.
    due_since: BootTime,
    is_frozen: bool,
    /// The program gets no more lines, and is to exit.
    is_over: bool,
}

pub enum Line<'a> {
    Heartbeat(&'a Heartbeat),
    Message(&'a Message),
}

struct Offer {
    line: Vec<u8>,
    content: Content,
}

/// With the time at which it ceases to hold.
#[expect(clippy::large_enum_variant, reason = "nearly all are messages")]
enum Content {
    Heartbeat(BootTime),
    Message(Message, Option<SystemTime>),
}

#[derive(Clone, Copy)]
pub struct Now {
    pub boot: BootTime,
    pub wall: SystemTime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recall {
    /// They are to be taken back, and judged anew.
    Offers,
    /// And the messages then go back to the reader. They come again under a lease that is certain, unless another
    /// gateway has carried them out.
    All,
}

impl Ledger {
    pub fn new(terms: Terms) -> Ledger {
        Ledger { terms, ..Ledger::default() }
    }

    pub fn handle_messages(&mut self, now: BootTime, messages: Vec<Message>) {
        self.start_clock(now);
        self.waiting.extend(messages);
    }

    pub fn handle_heartbeat(&mut self, now: BootTime, heartbeat: Heartbeat) {
        self.heartbeat = Some((heartbeat, now + HEARTBEAT_LIFE));
    }

    /// Gives the messages that the reader is to be asked for again, since this lease has begun beyond them.
    pub fn handle_lease(&mut self, token: String, from_position: u64) -> Vec<Message> {
        let last = self.token.replace(token.clone()).unwrap_or_default();
        let comes_again =
            self.mark_at(self.marks.len().saturating_sub(1)).is_some_and(|it| it.position >= from_position);
        if holder_of(&token) != holder_of(&last) || comes_again {
            self.closed = self.marks.len();
        } else if generation_of(&token) != generation_of(&last) {
            self.doubted = self.marks.len();
        }
        Some(self.take_waiting())
            .filter(|it| it.first().is_some_and(|it| it.position < from_position))
            .unwrap_or_default()
    }

    /// The pipe holds so many bytes. Says whether the program has taken a message.
    pub fn handle_held(&mut self, held_bytes: usize) -> bool {
        let mut has_message = false;
        while let Some(offer) = self.offers.pop_front_if(|first| held_bytes + first.line.len() <= self.offered_bytes) {
            self.offered_bytes -= offer.line.len();
            self.has_had_heartbeat = offer.is_heartbeat();
            has_message |= !offer.is_heartbeat();
        }
        has_message
    }

    /// The last so many offers are not in the pipe, and the program has had none of them.
    pub fn handle_taken_back(&mut self, count: usize) {
        for offer in self.offers.drain(self.offers.len() - count..).rev() {
            self.offered_bytes -= offer.line.len();
            if let Content::Message(message, _) = offer.content {
                self.marks.pop_back();
                self.waiting.push_front(message);
            }
        }
    }

    /// A mark answers for the lines before it too. Says whether the program may print it.
    pub fn handle_mark(&mut self, now: BootTime, mark: &str) -> bool {
        let Some(index) = self.marks.iter().position(|it| it == mark) else { return false };
        self.marks.drain(..=index);
        [self.closed, self.doubted] = [self.closed, self.doubted].map(|count| count.saturating_sub(index + 1));
        self.due_since = now;
        true
    }

    /// Whether the program is stopped. That counts only if something waits for it.
    pub fn handle_look(&mut self, is_stopped: bool) {
        self.is_frozen = is_stopped && self.is_due();
    }

    pub fn handle_end(&mut self, now: BootTime) {
        self.start_clock(now);
        self.is_over = true;
    }

    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// Whether only a refused renewal may end the lease.
    pub fn keeps_lease(&self) -> bool {
        self.terms.is_exclusive && !self.is_frozen && (self.open() > 0 || self.has_messages())
    }

    /// Whether the lease is to run out, since the program can do nothing.
    pub fn makes_way(&self) -> bool {
        self.terms.is_exclusive && self.is_frozen
    }

    /// What no longer holds, or has a newer heartbeat.
    pub fn recall(&mut self, now: Now, has_lease: bool) -> Option<Recall> {
        self.heartbeat.take_if(|(_, until)| *until <= now.boot);
        if self.terms.is_exclusive && self.has_messages() && (!has_lease || self.is_frozen) {
            return Some(Recall::All);
        }
        let is_outdone = self.heartbeat.is_some() && self.offers.iter().any(Offer::is_heartbeat);
        (is_outdone || self.certain_for(now, None).is_zero()).then_some(Recall::Offers)
    }

    /// Until the first offer, or the lease that it needs, ceases to hold.
    pub fn certain_for(&self, now: Now, leased_until: Option<BootTime>) -> Duration {
        let left = |offer: &Offer| match offer.content {
            Content::Heartbeat(until) => Some(until - now.boot),
            Content::Message(_, expiry) => {
                let fresh = expiry.map(|it| it.duration_since(now.wall).unwrap_or_default());
                fresh.into_iter().chain(leased_until.map(|it| it - now.boot)).min()
            }
        };
        self.offers.iter().filter_map(left).min().unwrap_or(Duration::MAX)
    }

    pub fn wants_events(&self) -> bool {
        self.waiting.is_empty() && !self.makes_way()
    }

    pub fn next(&self) -> Option<Line<'_>> {
        let message = self.waiting.front().filter(|_| self.doubt().is_none() && self.open() < OPEN_MAX);
        match &self.heartbeat {
            Some((heartbeat, _)) if message.is_none() || self.awaits_mark() || !self.has_had_heartbeat => {
                Some(Line::Heartbeat(heartbeat))
            }
            _ => message.map(Line::Message),
        }
    }

    /// Whether the next line may go as an offer.
    pub fn has_room_for_offer(&self) -> bool {
        self.offers.len() < self.terms.batch && (matches!(self.next(), Some(Line::Heartbeat(_))) || !self.awaits_mark())
    }

    /// The next line is about to be written. If it is an offer, this has its bytes, and the message's expiry.
    pub fn give(&mut self, offer: Option<(&[u8], Option<SystemTime>)>) {
        let content = match (self.next(), self.heartbeat) {
            (Some(Line::Heartbeat(_)), Some((_, until))) => {
                self.heartbeat = None;
                Content::Heartbeat(until)
            }
            _ => {
                let message = self.waiting.pop_front().expect("there is a next line");
                self.marks
                    .extend(self.terms.takes_marks.then(|| place_of(&message, self.token.as_deref()).to_string()));
                Content::Message(message, offer.and_then(|(_, expiry)| expiry))
            }
        };
        if let Some((line, _)) = offer {
            self.offered_bytes += line.len();
            self.offers.push_back(Offer { line: line.to_vec(), content });
        }
    }

    /// The first message that waits gets no line.
    pub fn leave_out(&mut self) -> Option<Message> {
        self.waiting.pop_front()
    }

    pub fn take_waiting(&mut self) -> Vec<Message> {
        std::mem::take(&mut self.waiting).into()
    }

    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    pub fn offered_lines(&self) -> impl DoubleEndedIterator<Item = &[u8]> + ExactSizeIterator {
        self.offers.iter().map(|offer| &offer.line[..])
    }

    /// Whether no line waits or is offered.
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.offers.is_empty()
    }

    /// Whether a message waits or is offered.
    pub fn has_messages(&self) -> bool {
        !self.waiting.is_empty() || !self.offers.iter().all(Offer::is_heartbeat)
    }

    pub fn open(&self) -> usize {
        self.marks.len() - self.closed
    }

    pub fn first_open(&self) -> Option<&str> {
        self.marks.get(self.closed).map(String::as_str)
    }

    /// Whether the program has taken an open line.
    pub fn has_line_in_hand(&self) -> bool {
        self.open() > self.offers.iter().filter(|offer| !offer.is_heartbeat()).count()
    }

    /// Whether the program may be at work on a line, even one that is closed.
    pub fn may_be_working(&self) -> bool {
        !self.marks.is_empty()
    }

    /// Whether no message may be offered before the next mark.
    pub fn awaits_mark(&self) -> bool {
        self.open() >= self.terms.batch || self.doubt().is_some()
    }

    /// The line whose mark must come before any further message is given.
    pub fn doubt(&self) -> Option<Place> {
        (self.doubted > self.closed).then(|| self.mark_at(self.doubted - 1))?
    }

    /// For how long the program has kept the read waiting.
    pub fn delay(&self, now: BootTime) -> Duration {
        if self.is_due() { now - self.due_since } else { Duration::ZERO }
    }

    pub fn is_overdue(&self, now: BootTime) -> bool {
        self.terms.time_limit.is_some_and(|limit| self.delay(now) > limit)
    }

    fn is_due(&self) -> bool {
        self.open() > 0 || self.has_messages() || self.is_frozen || self.is_over
    }

    /// Precedes whatever makes the read wait for the program.
    fn start_clock(&mut self, now: BootTime) {
        if !self.is_due() {
            self.due_since = now;
        }
    }

    fn mark_at(&self, index: usize) -> Option<Place> {
        self.marks.get(index)?.parse().ok()
    }
}

impl Offer {
    fn is_heartbeat(&self) -> bool {
        matches!(self.content, Content::Heartbeat(_))
    }
}
