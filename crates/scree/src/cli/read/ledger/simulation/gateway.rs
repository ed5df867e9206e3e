//! A read with its library, pipe and program. A supervisor starts it again whenever it exits.

use std::collections::VecDeque;
use std::time::SystemTime;

use scree_api::v1::{Heartbeat, Message};
use scree_api::{BootTime, Event, LEASE, holder_of};

use super::site::{Deed, Site};
use super::{Fault, TICK};
use crate::cli::place::Place;
use crate::cli::read::format::place_of;
use crate::cli::read::ledger::{Ledger, Line, Now, Recall, Terms};

const HEARTBEAT: &str = "heartbeat";

#[derive(Default)]
pub struct Gateway {
    id: usize,
    terms: Terms,
    has_heartbeats: bool,
    trouble: Trouble,
    ledger: Ledger,
    reader: Reader,
    is_refused: bool,
    pipe: VecDeque<String>,
    /// And when it will be done.
    in_hand: Option<(Place, BootTime)>,
    is_hung: bool,
    unconfirmed: Option<Place>,
}

/// Until when each lasts.
#[derive(Default)]
struct Trouble {
    paused: BootTime,
    stopped: BootTime,
    cut_off: BootTime,
    reads_fail: BootTime,
    refused: BootTime,
}

/// As `scree_api::Reader` is documented.
#[derive(Default)]
struct Reader {
    token: String,
    last_given: u64,
    /// The receiver's generation, if a call with a lease is open.
    call: Option<u64>,
    keeps_lease: bool,
    /// While it is being renewed.
    certain_until: Option<BootTime>,
}

impl Gateway {
    pub fn new(id: usize, terms: Terms, has_heartbeats: bool) -> Gateway {
        Gateway { id, terms, has_heartbeats, ledger: Ledger::new(terms), ..Gateway::default() }
    }

    pub fn suffer(&mut self, fault: Fault, until: BootTime, site: &mut Site) {
        let end = match fault {
            Fault::Pause => &mut self.trouble.paused,
            Fault::StopProgram => &mut self.trouble.stopped,
            Fault::CutOff => &mut self.trouble.cut_off,
            Fault::FailReads => &mut self.trouble.reads_fail,
            Fault::RefuseRead => &mut self.trouble.refused,
            Fault::Hang => return self.is_hung = true,
            _ => return self.exit(site),
        };
        *end = until.max(*end);
    }

    pub fn run(&mut self, site: &mut Site) {
        let now = site.now;
        site.working.remove(&self.id);
        if now < self.trouble.paused {
            return;
        }
        self.ledger.handle_look(now < self.trouble.stopped);
        if self.has_heartbeats && self.reaches(site) && now.0.as_millis().is_multiple_of(250) {
            self.ledger.handle_heartbeat(now, Heartbeat::default());
        }
        // The read and the program each go on until they rest, so that no race within a tick decides anything.
        loop {
            self.renew(site);
            let may_work = now >= self.trouble.stopped && !self.is_hung;
            if !(self.take_turn(site) || may_work && self.work(site)) {
                break;
            }
        }
        let is_healthy = now >= self.trouble.stopped.max(self.trouble.cut_off) + TICK;
        let holder = self.in_hand.as_ref().and_then(|(place, _)| holder_of(place.token.as_deref()?));
        site.working.extend(holder.filter(|_| is_healthy).map(|holder| (self.id, holder)));
        let has_exited = self.ledger.is_over() && self.in_hand.is_none() && self.unconfirmed.is_none();
        if self.ledger.is_overdue(now) {
            site.seen.insert("an overdue program");
            site.deeds.push(Deed::WasOverdue(now, self.id));
            self.exit(site);
        } else if has_exited && !self.is_hung {
            self.exit(site);
        }
    }

    fn exit(&mut self, site: &mut Site) {
        site.working.remove(&self.id);
        *self = Gateway {
            trouble: std::mem::take(&mut self.trouble),
            ..Gateway::new(self.id, self.terms, self.has_heartbeats)
        };
    }

    fn reaches(&self, site: &Site) -> bool {
        site.is_up() && site.now >= self.trouble.cut_off
    }

    fn renew(&mut self, site: &mut Site) {
        if !self.reaches(site) {
            return;
        }
        if let Some(Place { position, token: Some(token), .. }) = self.unconfirmed.take() {
            site.confirm(&token, position);
        }
        if self.reader.certain_until.is_some() && site.confirm(&self.reader.token, 0) {
            self.reader.certain_until = Some(site.now + LEASE);
        }
    }

    /// In the order that the ledger asks for, as `Delivery` does. Says whether anything has happened.
    fn take_turn(&mut self, site: &mut Site) -> bool {
        self.ledger.handle_held(self.pipe.iter().map(String::len).sum());
        self.reader.keep_lease(self.ledger.keeps_lease());
        if self.ledger.makes_way() {
            self.reader.stand_down();
        }
        if self.ledger.is_over() {
            return false;
        }
        let now = Now { boot: site.now, wall: SystemTime::UNIX_EPOCH };
        if let Some(recall) = self.ledger.recall(now, self.reader.has_lease(site.now)) {
            self.withdraw();
            if recall == Recall::All {
                self.reader.hand_back(self.ledger.take_waiting());
            }
        }
        if let Some(line) = self.ledger.next().filter(|_| self.ledger.has_room_for_offer()) {
            let line = match line {
                Line::Heartbeat(_) => HEARTBEAT.to_owned(),
                Line::Message(message) => place_of(message, self.ledger.token()).to_string(),
            };
            self.ledger.give(Some((line.as_bytes(), None)));
            self.pipe.push_back(line);
        } else if self.is_refused && !self.ledger.has_messages() {
            site.seen.extend(self.in_hand.as_ref().map(|_| "a refused read in mid-command"));
            self.withdraw();
            self.ledger.handle_end(site.now);
        } else {
            return !self.is_refused && self.ledger.wants_events() && self.ask_reader(site);
        }
        true
    }

    fn withdraw(&mut self) {
        self.ledger.handle_taken_back(std::mem::take(&mut self.pipe).len());
    }

    fn ask_reader(&mut self, site: &mut Site) -> bool {
        if !self.reaches(site) || site.now < self.trouble.reads_fail.max(self.trouble.refused) {
            self.is_refused = site.now < self.trouble.refused;
            self.reader.stand_down();
            return self.is_refused;
        }
        match self.reader.next_event(site) {
            Some(Event::Messages(messages)) => self.ledger.handle_messages(site.now, messages),
            Some(Event::Lease { fencing_token, from_position }) => {
                self.withdraw();
                let open = self.ledger.open();
                let passed = self.ledger.handle_lease(fencing_token, from_position);
                site.seen.extend((self.ledger.open() < open).then_some("a closed line"));
                site.seen.extend(self.ledger.doubt().map(|_| "a doubt"));
                if !passed.is_empty() {
                    self.reader.stand_down();
                    self.reader.hand_back(passed);
                }
            }
            _ => return false,
        }
        true
    }

    /// The program prints no mark for a command that the plant refuses, and goes on to its next line.
    fn work(&mut self, site: &mut Site) -> bool {
        let is_ready = self.in_hand.as_ref().map_or(!self.pipe.is_empty(), |(_, done_at)| *done_at <= site.now);
        if let Some((place, _)) = self.in_hand.take_if(|(_, done_at)| *done_at <= site.now)
            && site.carry_out(place.token.as_deref().unwrap(), place.position)
        {
            assert!(self.ledger.handle_mark(site.now, &place.to_string()), "seed {}: {place} is refused", site.seed);
            self.unconfirmed = Some(place);
        }
        while self.in_hand.is_none()
            && let Some(line) = self.pipe.pop_front()
        {
            let Ok(place) = line.parse::<Place>() else { continue };
            site.deeds.push(Deed::Began(site.now, self.id, place.position));
            self.in_hand = Some((place.clone(), site.now + site.work(place.position)));
        }
        is_ready
    }
}

impl Reader {
    fn has_lease(&self, now: BootTime) -> bool {
        Some(now) < self.certain_until
    }

    fn keep_lease(&mut self, keeps: bool) {
        self.keeps_lease = keeps;
        self.certain_until = (keeps || self.call.is_some()).then(|| self.certain_until.unwrap_or_default());
    }

    fn stand_down(&mut self) {
        self.call = None;
        self.certain_until.take_if(|_| !self.keeps_lease);
    }

    fn hand_back(&mut self, messages: Vec<Message>) {
        self.last_given = messages.first().map_or(self.last_given, |first| first.position - 1);
    }

    fn next_event(&mut self, site: &mut Site) -> Option<Event> {
        if self.call != Some(site.generation) || !site.is_holder(&self.token) {
            self.stand_down();
            let (token, from_position) = site.appoint(&self.token, self.last_given + 1)?;
            (self.token, self.last_given) = (token.clone(), from_position - 1);
            (self.call, self.certain_until) = (Some(site.generation), Some(BootTime::default()));
            return Some(Event::Lease { fencing_token: token, from_position });
        }
        let positions = self.last_given + 1..=site.end();
        let messages = positions.map(|position| Message { position, digest: vec![0].into(), ..Message::default() });
        let messages = Some(Vec::from_iter(messages)).filter(|it| !it.is_empty() && self.has_lease(site.now))?;
        self.last_given = site.end();
        Some(Event::Messages(messages))
    }
}
