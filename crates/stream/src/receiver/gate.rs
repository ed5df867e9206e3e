//! The receiver's half of the handshake: one sender at a time, and only one that is alive.

use rand::Rng;
use rand_chacha::ChaCha20Rng;

use crate::job::Term;
use crate::wire::{Ballot, Claim, Grant, ReceiverStatus, Session};

pub struct Gate {
    /// Its ballot is the highest ever promised, withdrawn or not.
    term: Term,
    synced: Term,
    promised: Option<Ballot>,
    withdrawn_epoch: u64,
    /// Good for one claim, so a claim from before the last session or the last start is worthless.
    challenge: Session,
    /// Promised, and not yet granted.
    waiting: Option<Claim>,
    sessions: u64,
    rng: ChaCha20Rng,
}

impl Gate {
    /// A promise that led to no agreement is withdrawn. Nothing was taken under it, and a backup may have caught it
    /// before its sync, in which case it would fence a sender that the original went on with.
    pub fn new(found: Term, mut rng: ChaCha20Rng) -> Gate {
        let withdrawn_epoch = found.ballot.filter(|_| found.ballot != found.agreed).map_or(0, |ballot| ballot.epoch);
        let (promised, challenge) = (found.agreed, Session(rng.random()));
        Gate { term: found, synced: found, promised, withdrawn_epoch, challenge, waiting: None, sessions: 0, rng }
    }

    /// Says whether the claim wins. If so, nothing more may be taken from any earlier session.
    pub fn promise(&mut self, claim: Claim) -> bool {
        let wins = claim.challenge == self.challenge && Some(claim.ballot) >= self.promised;
        if wins {
            self.promised = Some(claim.ballot);
            self.term.ballot = self.term.ballot.max(self.promised);
            (self.challenge, self.waiting) = (Session(self.rng.random()), Some(claim));
        }
        wins
    }

    /// The claim to grant, once the promise to it is on disk.
    pub fn admit(&mut self) -> Option<Claim> {
        self.waiting.take_if(|_| self.term == self.synced).inspect(|_| self.sessions += 1)
    }

    /// `None` while a claim waits. The sender would answer the new challenge, and so undo its own claim.
    pub fn status(&self, grant: Option<Grant>) -> Option<ReceiverStatus> {
        self.waiting.is_none().then_some(ReceiverStatus {
            promised: self.promised,
            withdrawn_epoch: self.withdrawn_epoch,
            challenge: self.challenge,
            grant,
        })
    }

    /// The holder of the promise has found that the logs agree. That goes to disk ahead of its first batch.
    pub fn note_agreed(&mut self) {
        self.term.agreed = self.promised;
    }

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

    pub fn sessions(&self) -> u64 {
        self.sessions
    }
}
