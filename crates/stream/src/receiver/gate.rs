//! The receiver's half of the handshake: one sender at a time, and only one that is alive.

use rand::Rng;
use rand_chacha::ChaCha20Rng;

use crate::Stop;
use crate::job::Term;
use crate::wire::{Ballot, Claim, Generation, Grant, Holder, IncarnationId, ReceiverStatus, Session, Speaker};

pub struct Gate {
    /// Its ballot is the promise.
    term: Term,
    synced: Term,
    /// The last that is synced. A backup of the data folder may lack it, or have caught one that never was.
    agreement: Option<Ballot>,
    /// Good for one claim, so a claim from before the last session or the last start is worthless.
    challenge: Session,
    /// Promised, and not yet granted.
    waiting: Option<(Claim, Holder)>,
    granted: Option<Generation>,
    dismissed: Option<IncarnationId>,
    /// This incarnation grants no more.
    stop: Option<Stop>,
    sessions: u64,
    rng: ChaCha20Rng,
}

impl Gate {
    pub fn new(found: Term, anchored_agreement: Option<Ballot>, mut rng: ChaCha20Rng) -> Gate {
        Gate {
            term: found,
            synced: found,
            agreement: anchored_agreement.or(found.agreed),
            challenge: Session(rng.random()),
            waiting: None,
            granted: None,
            dismissed: None,
            stop: None,
            sessions: 0,
            rng,
        }
    }

    /// Says whether the claim wins. If so, nothing more may be taken from any earlier session.
    pub fn promise(&mut self, claim: Claim, holder: Holder) -> bool {
        let wins = claim.challenge == self.challenge && Some(claim.ballot) >= self.term.ballot;
        if wins {
            // The last incarnation may have died between the folder's write of this promise and the anchor's.
            self.synced.ballot.take_if(|_| self.sessions == 0);
            self.term.ballot = Some(claim.ballot);
            (self.challenge, self.waiting) = (Session(self.rng.random()), Some((claim, holder)));
        }
        wins
    }

    /// Tells that incarnation that it gets no session. The present one goes on.
    pub fn dismiss(&mut self, claim: Claim) {
        if claim.challenge == self.challenge {
            self.dismissed = Some(IncarnationId::of(claim.ballot.incarnation));
        }
    }

    /// The claim to grant, once the promise to it is on disk.
    pub fn admit(&mut self) -> Option<(Claim, Holder)> {
        let (claim, holder) = self.waiting.take_if(|_| self.term == self.synced && self.stop.is_none())?;
        (self.granted, self.sessions) = (Some(claim.generation()), self.sessions + 1);
        Some((claim, holder))
    }

    /// An earlier leader of this group has granted that session.
    pub fn inherit(&mut self, generation: Generation) {
        self.granted = Some(generation);
    }

    /// `None` while a claim waits. The sender would answer the new challenge, and so undo its own claim.
    pub fn status(&self, speaker: Speaker, grant: Option<Grant>) -> Option<ReceiverStatus> {
        (self.waiting.is_none() && self.stop.is_none()).then_some(ReceiverStatus {
            speaker,
            promised: self.term.ballot,
            agreed: self.agreement,
            dismissed: self.dismissed,
            challenge: self.challenge,
            granted: self.granted,
            grant,
        })
    }

    /// The holder of the promise has found that the logs agree. That goes to disk ahead of its first batch.
    pub fn note_agreed(&mut self) {
        self.term.agreed = self.term.ballot;
    }

    pub fn handle_dismissed(&mut self, challenge: Session) {
        if challenge == self.challenge {
            self.stop = Some(if self.granted.is_some() { Stop::Displaced } else { Stop::OtherAnchor });
        }
    }

    pub fn stop(&self) -> Option<Stop> {
        self.stop
    }

    /// Of the last ballot that the data folder was agreed under.
    pub fn agreed_epoch(&self) -> u64 {
        self.synced.agreed.map_or(0, |ballot| ballot.epoch)
    }

    pub fn unsynced_term(&self) -> Option<Term> {
        (self.term != self.synced).then_some(self.term)
    }

    pub fn note_synced(&mut self, term: Term) {
        if term.agreed != self.synced.agreed || term.agreed == term.ballot {
            self.agreement = term.agreed;
        }
        self.synced = term;
    }

    pub fn epoch(&self) -> u64 {
        self.term.ballot.map_or(0, |ballot| ballot.epoch)
    }

    pub fn sessions(&self) -> u64 {
        self.sessions
    }
}
