//! Short-lived producers that share names, restart, and come back long after, on machines whose clocks are wrong.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::Rng;
use rand::seq::IndexedRandom;
use scree_stream::{Answer, Bookmark, ProducerId, Reason, Sender, Store, Verifier};

use super::{TWIN_PREFIX, Violation, require};
use crate::{Dice, Tally};

/// Each is driven less often the more there are.
const RUNNING_MAX: usize = 4;
const START_UNIX_S: u64 = 1_800_000_000;

#[derive(Default)]
pub struct Twins {
    /// The chance, in each step, that a program starts.
    pub load: f64,
    /// Names under which a story submits by hand. No others may get answers.
    pub guests: Vec<&'static str>,
    programs: Vec<Program>,
    /// Some program has had other messages under these names than the first.
    contested: Vec<String>,
}

struct Program {
    name: String,
    payloads: Vec<Vec<u8>>,
    bookmark: Bookmark,
    /// What it would start from after a crash.
    stored: Bookmark,
    /// It has told its user that these are saved.
    saved: u64,
    call: Option<Call>,
    is_over: bool,
}

struct Call {
    process: u64,
    verifier: Verifier,
    sent_through: u64,
}

/// A running sender, and the answers that it has for names other than the steady producers'.
pub struct Server<'a> {
    /// Differs between any two starts.
    pub process: u64,
    pub sender: &'a mut Sender,
    pub store: &'a Store,
    pub answers: Vec<(ProducerId, Answer)>,
    pub may_prune: bool,
}

impl Twins {
    pub fn step(&mut self, mut server: Server, dice: &mut Dice, tally: &mut Tally) -> Result<(), Violation> {
        for (producer, answer) in &server.answers {
            let mut names = self.programs.iter().map(|program| &program.name[..]).chain(self.guests.iter().copied());
            require!(names.any(|name| ProducerId::of(name) == *producer), "stranger", "nobody asked for {answer:?}");
        }
        if self.load > 0.0 && dice.random_bool(self.load) && self.running() < RUNNING_MAX {
            server.sender.set_clock(std::time::Duration::from_secs(self.clock(dice)));
            self.start(dice);
        }
        for program in self.programs.iter_mut().filter(|program| !program.is_over) {
            let producer = ProducerId::of(&program.name);
            let is_connected = program.call.as_ref().is_some_and(|call| call.process == server.process);
            let announced = server.answers.iter().filter(|(id, _)| is_connected && *id == producer);
            let mut answers: Vec<_> = announced.map(|(_, answer)| answer.clone()).collect();
            if answers.is_empty() && dice.random_bool(if is_connected { 0.2 } else { 0.05 }) {
                answers.extend(program.submit(&mut server, dice, tally));
            }
            for answer in answers {
                let Some((reason, event)) = program.handle_answer(answer) else { continue };
                let is_just = match reason {
                    Reason::Conflict => self.contested.contains(&program.name),
                    Reason::Forgotten => program.name.contains('@'),
                    Reason::Unverifiable => server.may_prune,
                    _ => false,
                };
                require!(is_just, "refusal", "{} made a legal request, and got {reason:?}", program.name);
                tally.note(event);
            }
        }
        Ok(())
    }

    pub fn running(&self) -> usize {
        self.programs.iter().filter(|program| !program.is_over).count()
    }

    /// `output` has each name's payloads, once all that was saved is read.
    pub fn check(&self, output: &BTreeMap<Bytes, Vec<Bytes>>) -> Result<(), Violation> {
        for Program { name, payloads, saved, .. } in &self.programs {
            let stream = output.get(name.as_bytes()).into_iter().flatten();
            let same = payloads.iter().zip(stream).take_while(|(own, output)| own == output).count() as u64;
            require!(*saved <= same, "saved another's", "{name} was told {saved}, and only {same} are in the stream");
        }
        for (name, stream) in output {
            let is_source = |program: &Program| {
                program.name == *name && program.payloads.get(..stream.len()).is_some_and(|own| own == stream)
            };
            require!(self.programs.iter().any(is_source), "spliced", "no one program sent {stream:?} as {name:?}");
        }
        Ok(())
    }

    /// Goes on a second with each program, and is sometimes far off.
    fn clock(&self, dice: &mut Dice) -> u64 {
        let error = if dice.random_bool(0.15) { *[-100_000, -5, 5, 100_000].choose(dice).expect("some") } else { 0 };
        (START_UNIX_S + self.programs.len() as u64).saturating_add_signed(error)
    }

    /// Under a new name, or under the last or any earlier one: with the same messages, or with others from some point.
    fn start(&mut self, dice: &mut Dice) {
        let number = self.programs.len();
        let date = if dice.random_bool(0.8) { format!("@{}", self.clock(dice)) } else { String::new() };
        let model = [self.programs.last(), self.programs.choose(dice), None, None][dice.random_range(0..4)];
        let name = model.map_or(format!("{TWIN_PREFIX}{number}{date}"), |model| model.name.clone());
        let mut payloads = model.map_or(Vec::new(), |model| model.payloads.clone());
        if dice.random() {
            payloads.truncate(dice.random_range(1..12));
        }
        if model.is_none() || dice.random() {
            payloads.extend((0..dice.random_range(1..8)).map(|_| vec![dice.random(); dice.random_range(0..3)]));
            self.contested.extend(model.map(|_| name.clone()));
        }
        let start = Bookmark::default();
        self.programs.push(Program {
            name,
            payloads,
            bookmark: start,
            stored: start,
            saved: 0,
            call: None,
            is_over: false,
        });
    }
}

impl Program {
    fn submit(&mut self, server: &mut Server, dice: &mut Dice, tally: &mut Tally) -> Option<Answer> {
        if dice.random_bool(0.03) {
            self.call = None;
            self.bookmark = if dice.random() { self.stored } else { Bookmark { seq: self.saved, checksum: None } };
        }
        let Some(call) = self.call.as_mut().filter(|call| call.process == server.process) else {
            let verifier = Verifier::new(&self.name, self.bookmark);
            let call = self.call.insert(Call { process: server.process, verifier, sent_through: self.bookmark.seq });
            return server.sender.handle_verified_submit(&mut call.verifier, 1, &self.payloads[..0]);
        };
        let unsent = &self.payloads[call.sent_through as usize..];
        let count = if call.verifier.needs_start() { 0 } else { dice.random_range(0..5).min(unsent.len()) };
        if count == 0 && call.verifier.needs_lookup() && call.verifier.look_up(server.store).is_ok() {
            tally.note("lookups");
        }
        let first_seq = call.sent_through + 1;
        call.sent_through += count as u64;
        server.sender.handle_verified_submit(&mut call.verifier, first_seq, &unsent[..count])
    }

    /// Gives a refusal that ends the program.
    fn handle_answer(&mut self, mut answer: Answer) -> Option<(Reason, &'static str)> {
        let call = self.call.as_mut()?;
        let verification = call.verifier.judge(&mut answer);
        self.saved = self.saved.max(verification.verified_through);
        self.bookmark = verification.bookmark.filter(|new| new.seq >= self.bookmark.seq).unwrap_or(self.bookmark);
        self.stored = if self.bookmark.seq <= self.saved { self.bookmark } else { self.stored };
        let total = self.payloads.len() as u64;
        self.is_over = self.saved == total;
        let refusal = answer.refusal?;
        let event = match refusal.reason {
            Reason::WindowFull => {
                call.sent_through = refusal.next_seq - 1;
                return None;
            }
            Reason::CatchingUp | Reason::StorageFailed | Reason::Stopped => {
                self.call = None;
                return None;
            }
            Reason::Unverifiable if self.bookmark.checksum.is_some() && call.sent_through < total => return None,
            Reason::Unverifiable => "twins: unverifiable",
            Reason::Conflict => "twins: conflicts",
            Reason::Forgotten => "twins: forgotten names refused",
            Reason::OutOfSequence | Reason::TooLarge | Reason::NeedsBookmark => "refused: bad request",
        };
        self.is_over = true;
        Some((refusal.reason, event))
    }
}
