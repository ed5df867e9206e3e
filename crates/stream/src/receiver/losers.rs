//! Lives that have lost the promise. One that bids again must first rest, or two newcomers could outbid each other for
//! ever, and one that cannot get through its handshake could keep out a sender that works.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::{Instant, Life};

use crate::limits::{LAGGARD_RESTS, LOSERS_MAX, TAKEOVER_PATIENCE};
use crate::wire::Claim;

#[derive(Default)]
pub struct Losers {
    /// The latest first.
    losers: VecDeque<Loser>,
    /// A port passes on only changes, so it may not come again.
    held: Option<(Claim, Instant)>,
}

/// Each time doubles only once it has been spent, so neither can outgrow the time that the receiver has run.
struct Loser {
    life: Life,
    /// How long it may keep another waiting.
    patience: Duration,
    /// How long it rests when it is outbid.
    rest: Duration,
    rests_until: Instant,
    /// It had stopped, and gets no further promise.
    is_barred: bool,
}

impl Losers {
    /// The winner has had its rest, if it had lost before.
    pub fn handle_takeover(&mut self, now: Instant, [winner, loser]: [Life; 2], has_stopped: bool) {
        self.losers.iter_mut().filter(|it| it.life == winner).for_each(|it| it.rest *= 2);
        let loser = self.note(loser, has_stopped);
        loser.rests_until = now + loser.rest;
    }

    /// It has used up its patience.
    pub fn handle_withdrawal(&mut self, now: Instant, life: Life, has_stopped: bool) {
        let loser = self.note(life, has_stopped);
        (loser.rests_until, loser.patience) = (now + LAGGARD_RESTS * loser.patience, 2 * loser.patience);
    }

    /// Says whether the claim has to wait. If so, [`Losers::poll_rested`] gives it back.
    pub fn hold(&mut self, now: Instant, claim: Claim) -> bool {
        let until = self.get(claim.ballot.life).map(|loser| loser.rests_until).filter(|&until| now < until);
        self.held = until.map(|until| (claim, until)).or(self.held);
        until.is_some()
    }

    pub fn poll_rested(&mut self, now: Instant) -> Option<Claim> {
        self.held.take_if(|(_, until)| *until <= now).map(|(claim, _)| claim)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.held.map(|(_, until)| until)
    }

    pub fn is_barred(&self, life: Life) -> bool {
        self.get(life).is_some_and(|loser| loser.is_barred)
    }

    pub fn patience(&self, life: Life) -> Duration {
        self.get(life).map_or(TAKEOVER_PATIENCE, |loser| loser.patience)
    }

    fn note(&mut self, life: Life, has_stopped: bool) -> &mut Loser {
        let known = self.losers.iter().position(|loser| loser.life == life).and_then(|index| self.losers.remove(index));
        let (patience, rest) = (TAKEOVER_PATIENCE, TAKEOVER_PATIENCE);
        let loser = known.unwrap_or(Loser { life, patience, rest, rests_until: Instant::START, is_barred: false });
        self.losers.push_front(Loser { is_barred: has_stopped, ..loser });
        self.losers.truncate(LOSERS_MAX);
        &mut self.losers[0]
    }

    fn get(&self, life: Life) -> Option<&Loser> {
        self.losers.iter().find(|loser| loser.life == life)
    }
}
