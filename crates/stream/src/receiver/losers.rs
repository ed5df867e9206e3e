//! Lives that have lost the promise. One that bids again must first rest, or two newcomers could outbid each other for
//! ever, and one that cannot get through its handshake could keep out a sender that works.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::{Instant, Life};

use crate::limits::{LOSERS_MAX, TAKEOVER_PATIENCE};
use crate::wire::Claim;

#[derive(Default)]
pub struct Losers {
    /// The latest first.
    losers: VecDeque<Loser>,
    /// A port passes on only changes, so it may not come again.
    held: Option<(Claim, Instant)>,
}

struct Loser {
    life: Life,
    /// How long it may keep another waiting the next time.
    patience: Duration,
    rests_until: Instant,
    is_barred: bool,
}

impl Losers {
    /// It rests for so many times its patience, which then doubles. If it had stopped, it gets no further promise.
    pub fn handle_loss(&mut self, now: Instant, life: Life, rests: u32, has_stopped: bool) {
        let patience = self.patience(life);
        self.losers.retain(|loser| loser.life != life);
        let rests_until = now + rests * patience;
        self.losers.push_front(Loser { life, patience: 2 * patience, rests_until, is_barred: has_stopped });
        self.losers.truncate(LOSERS_MAX);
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

    fn get(&self, life: Life) -> Option<&Loser> {
        self.losers.iter().find(|loser| loser.life == life)
    }
}
