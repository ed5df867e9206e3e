//! The producers' calls to one sender process.

use std::task::Poll;

use rand::Rng;
use scree_stream::{Answer, Content, Lookup, ProducerId, Reason, Sender, Store};

use super::{Checker, Violation, payload, producer_name, require};
use crate::{Dice, Tally};

/// Make a new one whenever the sender starts. Producers ask where they stand, then send on from there.
pub struct Producers {
    pub(crate) disk: u32,
    calls: Vec<Call>,
    /// Why requests were refused, for the caller to drain.
    pub refusals: Vec<Reason>,
}

struct Call {
    producer: ProducerId,
    /// `None` until the sender has said.
    next_seq: Option<u64>,
    saved: u64,
}

impl Producers {
    /// `disk` must change whenever the sender's disk is replaced, and only then.
    pub fn new(checker: &Checker, disk: u32) -> Producers {
        let call = |id| Call { producer: ProducerId::of(&producer_name(id)), next_seq: None, saved: checker.saved(id) };
        Producers { disk, calls: (0..checker.producers()).map(call).collect(), refusals: Vec::new() }
    }

    /// Perhaps makes a request. `load` is the chance that it has new messages.
    pub(crate) fn step(
        &mut self,
        sender: &mut Sender,
        load: f64,
        checker: &mut Checker,
        dice: &mut Dice,
        tally: &mut Tally,
    ) -> Result<(), Violation> {
        let fresh = if dice.random_bool(load) { dice.random_range(1..5) } else { 0 };
        if checker.producers() > 0 && (fresh > 0 || dice.random_bool(0.1)) {
            self.submit(sender, checker, fresh, dice)?;
        }
        self.refusals.drain(..).for_each(|reason| tally.note(refusal_event(reason)));
        Ok(())
    }

    /// One producer makes one request: what it has to resend, and up to `fresh` messages that are new.
    pub fn submit(
        &mut self,
        sender: &mut Sender,
        checker: &mut Checker,
        fresh: u64,
        dice: &mut impl Rng,
    ) -> Result<(), Violation> {
        let id = dice.random_range(0..self.calls.len());
        let (first, last) = self.calls[id].next_request(checker.submitted(id) + fresh, dice);
        checker.note_submitted(id, last);
        let payloads: Vec<_> = (first..=last).map(|seq| payload(id, seq)).collect();
        let answer = sender.handle_submit(&producer_name(id), first, &payloads);
        answer.map_or(Ok(()), |answer| self.handle_answer(id, answer, checker))
    }

    /// Takes all the answers that the sender has, and returns those for other producers.
    pub fn collect(
        &mut self,
        sender: &mut Sender,
        checker: &mut Checker,
    ) -> Result<Vec<(ProducerId, Answer)>, Violation> {
        let mut others = Vec::new();
        while let Some((producer, answer)) = sender.poll_answer() {
            match self.calls.iter().position(|call| call.producer == producer) {
                Some(id) => self.handle_answer(id, answer, checker)?,
                None => others.push((producer, answer)),
            }
        }
        Ok(others)
    }

    fn handle_answer(&mut self, id: usize, answer: Answer, checker: &mut Checker) -> Result<(), Violation> {
        let (call, reason) = (&mut self.calls[id], answer.refusal.as_ref().map(|refusal| refusal.reason));
        self.refusals.extend(reason);
        if matches!(reason, Some(Reason::CatchingUp | Reason::Stopped | Reason::NeedsBookmark)) {
            call.next_seq = None;
            return Ok(());
        }
        let is_just = matches!(reason, None | Some(Reason::WindowFull | Reason::StorageFailed));
        require!(is_just, "refusal", "p{id} made a legal request, and got {:?}", answer.refusal);
        checker.check_answer(self.disk, id, call.saved, &answer)?;
        call.saved = answer.saved.seq;
        let resend_from = answer.refusal.map(|refusal| refusal.next_seq);
        call.next_seq = resend_from.or(call.next_seq).or(Some(answer.accepted_through + 1));
        Ok(())
    }
}

impl Call {
    /// The first and last seq of a short request, which may overlap the one before. An empty one asks where to go on.
    fn next_request(&mut self, seq_max: u64, dice: &mut impl Rng) -> (u64, u64) {
        let Some(next) = self.next_seq else { return (1, 0) };
        let repeats = if dice.random_bool(0.1) { dice.random_range(0..next.min(4)) } else { 0 };
        let last = seq_max.min(next + dice.random_range(0..6));
        self.next_seq = Some(next.max(last + 1));
        (next - repeats, last)
    }
}

/// What the sender says to a plain call's first request. `None` if that has to wait for a backfill or a disk.
pub fn submit_plainly(
    sender: &mut Sender,
    store: &Store,
    name: &str,
    first_seq: u64,
    payloads: &[impl Content],
) -> Option<Option<Answer>> {
    let (mut lookup, mut is_getting_further) = (Lookup::new(name), true);
    loop {
        match sender.handle_plain_submit(&mut lookup, first_seq, payloads) {
            Poll::Ready(outcome) => return Some(outcome.unwrap_or_else(|unmatched| Some(unmatched.into()))),
            Poll::Pending if is_getting_further => is_getting_further = lookup.look_up(store).ok()?,
            Poll::Pending => return None,
        }
    }
}

fn refusal_event(reason: Reason) -> &'static str {
    match reason {
        Reason::WindowFull => "refused: window full",
        Reason::CatchingUp => "refused: catching up",
        Reason::StorageFailed => "refused: storage failed",
        Reason::Stopped => "refused: stopped",
        Reason::NeedsBookmark => "refused: needs a bookmark",
        _ => "refused: bad request",
    }
}
