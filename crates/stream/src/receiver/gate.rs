//! The receiver's half of the handshake: one sender at a time, and only one that is alive.

use rand::Rng;
use rand_chacha::ChaCha20Rng;
use scree_base::{Instant, Life};

use super::losers::Losers;
use crate::StreamId;
use crate::job::Term;
use crate::recovery::lineage::Generation;
use crate::wire::{Ballot, Claim, Grant, ReceiverStatus, Session};

pub struct Gate {
    /// Its ballot is the highest ever promised, withdrawn or not.
    term: Term,
    synced: Term,
    /// The last agreement before this start, which the data folder may have missed.
    anchored: Option<Ballot>,
    promised: Option<Ballot>,
    withdrawn_epoch: u64,
    /// Good for one claim, so a claim from before the last session or the last start is worthless.
    challenge: Session,
    /// Promised, and not yet granted.
    waiting: Option<Claim>,
    granted: Option<Generation>,
    /// Another sender is waiting for the holder of the promise to agree, until then.
    withdraw_at: Option<Instant>,
    pub losers: Losers,
    /// The last life that has found that it cannot go on with this receiver.
    stopped: Option<Life>,
    sessions: u64,
    rng: ChaCha20Rng,
}

impl Gate {
    /// A promise that led to no agreement is withdrawn. Nothing was taken under it, and a backup may have caught its
    /// agreement before the sync, in which case it would fence a sender that the original went on with.
    pub fn new(found: Term, anchored: Option<Ballot>, mut rng: ChaCha20Rng) -> Gate {
        let promised = found.agreed.max(anchored);
        Gate {
            term: found,
            synced: found,
            anchored,
            promised,
            withdrawn_epoch: found.ballot.filter(|_| found.ballot != promised).map_or(0, |ballot| ballot.epoch),
            challenge: Session(rng.random()),
            waiting: None,
            granted: None,
            withdraw_at: None,
            losers: Losers::default(),
            stopped: None,
            sessions: 0,
            rng,
        }
    }

    /// Says whether the claim wins. If so, nothing more may be taken from any earlier session.
    pub fn promise(&mut self, now: Instant, claim: Claim) -> bool {
        if claim.challenge != self.challenge || self.is_barred(claim) {
            return false;
        }
        let wins = Some(claim.ballot) >= self.promised;
        if wins {
            let holder = self.promised.map(|ballot| ballot.life);
            if holder != Some(claim.ballot.life) && self.losers.hold(now, claim) {
                return false;
            }
            if let Some(holder) = holder.filter(|&holder| holder != claim.ballot.life) {
                self.losers.handle_takeover(now, [claim.ballot.life, holder], self.stopped == Some(holder));
                self.withdraw_at = None;
            }
            self.promised = Some(claim.ballot);
            self.term.ballot = self.term.ballot.max(self.promised);
            (self.challenge, self.waiting) = (Session(self.rng.random()), Some(claim));
        } else if let Some(holder) = self.unagreed().filter(|&holder| holder != claim.ballot.life)
            && Some(claim.ballot) >= self.last_agreed()
        {
            self.withdraw_at = self.withdraw_at.or(Some(now + self.losers.patience(holder)));
        }
        wins
    }

    /// Its sender has stopped, and gets no further promise.
    pub fn is_barred(&self, claim: Claim) -> bool {
        self.losers.is_barred(claim.ballot.life)
    }

    /// Whether the claim is current, and would take the stream from another life.
    pub fn is_takeover(&self, claim: Claim) -> bool {
        claim.challenge == self.challenge && self.promised.is_some_and(|ballot| ballot.life != claim.ballot.life)
    }

    /// The claim to grant, once the promise to it is on disk.
    pub fn admit(&mut self) -> Option<Claim> {
        let claim = self.waiting.take_if(|_| self.term == self.synced)?;
        (self.granted, self.sessions) = (Some(claim.generation()), self.sessions + 1);
        Some(claim)
    }

    /// Says whether it has withdrawn the promise, which ends the session. The holder may have died long ago, and if it
    /// is only slow, it bids again and gets twice as long.
    pub fn handle_timeout(&mut self, now: Instant) -> bool {
        let Some(holder) = self.withdraw_at.take_if(|at| *at <= now).and(self.unagreed()) else { return false };
        self.losers.handle_withdrawal(now, holder, self.stopped == Some(holder));
        (self.promised, self.withdrawn_epoch) = (self.last_agreed(), self.highest_epoch());
        (self.challenge, self.waiting) = (Session(self.rng.random()), None);
        true
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.withdraw_at.into_iter().chain(self.losers.poll_timeout()).min()
    }

    /// `None` while a claim waits. The sender would answer the new challenge, and so undo its own claim.
    pub fn status(&self, stream: Option<StreamId>, grant: Option<Grant>) -> Option<ReceiverStatus> {
        (self.waiting.is_none() && !self.term.fenced).then_some(ReceiverStatus {
            stream,
            promised: self.promised,
            agreed: self.synced.agreed.max(self.anchored),
            withdrawn_epoch: self.withdrawn_epoch,
            challenge: self.challenge,
            granted: self.granted,
            grant,
        })
    }

    /// The holder of the promise has found that the logs agree. That goes to disk ahead of its first batch.
    pub fn note_agreed(&mut self) {
        (self.term.agreed, self.withdraw_at) = (self.promised, None);
        self.stopped.take_if(|life| self.promised.is_some_and(|ballot| ballot.life == *life));
    }

    /// The holder of the promise has found that they do not. Once it has lost the promise, it gets no other.
    pub fn note_stopped(&mut self) {
        self.stopped = self.unagreed().or(self.stopped);
    }

    pub fn handle_displaced(&mut self, challenge: Session) {
        self.term.fenced |= challenge == self.challenge;
    }

    /// A sender that has served is waiting for the promise to be withdrawn.
    pub fn is_contested(&self) -> bool {
        self.withdraw_at.is_some()
    }

    pub fn is_fenced(&self) -> bool {
        self.term.fenced
    }

    /// The last ballot that the data folder was agreed under.
    pub fn agreed(&self) -> Option<Ballot> {
        self.synced.agreed
    }

    pub fn unsynced_term(&self) -> Option<Term> {
        (self.term != self.synced).then_some(self.term)
    }

    pub fn note_synced(&mut self, term: Term) {
        self.synced = term;
    }

    pub fn epoch(&self) -> u64 {
        self.promised.map_or(0, |ballot| ballot.epoch)
    }

    pub fn highest_epoch(&self) -> u64 {
        self.term.ballot.map_or(0, |ballot| ballot.epoch)
    }

    pub fn sessions(&self) -> u64 {
        self.sessions
    }

    fn last_agreed(&self) -> Option<Ballot> {
        self.term.agreed.max(self.anchored)
    }

    fn unagreed(&self) -> Option<Life> {
        self.promised.filter(|_| self.promised != self.last_agreed()).map(|ballot| ballot.life)
    }
}
