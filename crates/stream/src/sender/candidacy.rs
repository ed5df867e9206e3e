//! The sender's half of the handshake: winning the stream, keeping it, and losing it for good.

use scree_base::Life;

use crate::job::Term;
use crate::wire::{Ballot, Claim, Generation, Grant, Lineage, ReceiverStatus, Session};

/// A newcomer leaves one epoch free below its bid. A sender that is serving may move up to that one, and so gets past
/// a withdrawn promise without ever overtaking a successor.
const NEWCOMER_STEP: u64 = 2;

pub struct Candidacy {
    life: Life,
    term: Term,
    /// A bid is on disk before it is made, so that ballots rise as long as either end's disk is current.
    synced: Term,
    /// The sessions granted to this life.
    turn: u32,
    /// The receiver's, as last heard. It may be a replay, in which case claiming it does nothing.
    challenge: Option<Session>,
    /// The last status heard was not of the current session.
    is_out_of_step: bool,
    is_broken: bool,
    /// It holds for this life even if it is lifted on disk, since this one has given answers that a successor has undone.
    is_fenced: bool,
}

pub enum Heard {
    /// It answers this very claim, so it was written after this life began and after all others were shut out.
    NewSession(Grant),
    SameSession(Grant),
    Fenced,
    /// This life is fenced, and the grant is to a later one.
    Successors(Grant),
    Nothing,
}

impl Candidacy {
    pub fn new(life: Life, term: Term) -> Candidacy {
        Candidacy {
            life,
            term,
            synced: term,
            turn: 0,
            challenge: None,
            is_out_of_step: true,
            is_broken: false,
            is_fenced: term.fenced,
        }
    }

    /// The ballots of another stream's receiver say nothing of this stream. They are outbid, so that both ends hear why.
    pub fn hear(&mut self, status: &ReceiverStatus, session: Option<Session>, is_other_stream: bool) -> Heard {
        if self.is_fenced {
            let is_successors = !is_other_stream && self.is_succeeded(status);
            return status.grant.clone().filter(|_| is_successors).map_or(Heard::Nothing, Heard::Successors);
        }
        (self.challenge, self.is_out_of_step) = (Some(status.challenge), true);
        let (ballot, is_incumbent) = (self.own_ballot(), self.has_served() && !is_other_stream);
        if is_incumbent && self.is_succeeded(status) {
            (self.term.fenced, self.is_fenced) = (true, true);
            return Heard::Fenced;
        }
        if !is_incumbent && self.is_outbid(status) {
            return self.outbid(status);
        }
        match status.grant.clone().filter(|_| status.promised == ballot) {
            Some(grant) if Some(grant.session) == session => {
                self.is_out_of_step = false;
                Heard::SameSession(grant)
            }
            Some(_) if status.granted != Some(self.generation()) => Heard::Nothing,
            Some(_) if self.epoch() <= status.withdrawn_epoch => self.rise_above(status.withdrawn_epoch),
            Some(grant) => Heard::NewSession(grant),
            None => Heard::Nothing,
        }
    }

    /// Gives the new session's generation.
    pub fn note_won(&mut self) -> Generation {
        let generation = self.generation();
        self.turn += 1;
        (self.is_out_of_step, self.is_broken) = (false, false);
        generation
    }

    pub fn agreed(&self) -> Option<Ballot> {
        self.term.agreed
    }

    /// That goes to disk ahead of the first new batch.
    pub fn note_agreed(&mut self, far_agreed: Option<Ballot>) {
        if far_agreed == self.own_ballot() {
            self.term.agreed = far_agreed;
        }
    }

    /// Asks for a new session. The sender stays in the old one until it has that.
    pub fn note_broken(&mut self) {
        self.is_broken = true;
    }

    pub fn claim(&self, Lineage { folder, anchor, .. }: Lineage) -> Option<Claim> {
        let is_wanted =
            (self.is_out_of_step || self.is_broken) && !self.is_fenced && self.term.ballot == self.synced.ballot;
        Some(Claim { ballot: self.own_ballot()?, challenge: self.challenge?, turn: self.turn, folder, anchor })
            .filter(|_| is_wanted)
    }

    pub fn unsynced_term(&self) -> Option<Term> {
        (self.term != self.synced).then_some(self.term)
    }

    pub fn note_synced(&mut self, term: Term) {
        self.synced = term;
    }

    /// The receiver may have been replaced, and have got no further than its start.
    pub fn is_out_of_step(&self) -> bool {
        self.is_out_of_step
    }

    pub fn is_fenced(&self) -> bool {
        self.is_fenced
    }

    /// For the next start.
    pub fn lift_fence(&mut self) {
        self.term.fenced = false;
    }

    pub fn is_fence_lifted(&self) -> bool {
        self.is_fenced && !self.term.fenced && self.unsynced_term().is_none()
    }

    pub fn epoch(&self) -> u64 {
        self.term.ballot.map_or(0, |ballot| ballot.epoch)
    }

    pub fn turn(&self) -> u64 {
        self.turn.into()
    }

    /// Of the next session.
    fn generation(&self) -> Generation {
        Generation { epoch: self.epoch(), turn: self.turn }
    }

    fn own_ballot(&self) -> Option<Ballot> {
        self.term.ballot.filter(|ballot| ballot.life == self.life)
    }

    /// Until then this life has given no answer, and may raise its bid like any newcomer.
    fn has_served(&self) -> bool {
        self.term.agreed.is_some_and(|ballot| ballot.life == self.life)
    }

    /// A mere promise is not enough, since its holder may be dead. The sender goes on claiming until it is withdrawn.
    fn is_succeeded(&self, status: &ReceiverStatus) -> bool {
        status.agreed.filter(|ballot| ballot.life != self.life) > self.term.agreed
    }

    fn is_outbid(&self, status: &ReceiverStatus) -> bool {
        let is_rival = |promised: Ballot| promised.life != self.life && promised.epoch >= self.epoch();
        self.own_ballot().is_none()
            || status.promised.is_some_and(is_rival)
            || self.epoch() < status.withdrawn_epoch.saturating_add(NEWCOMER_STEP)
    }

    fn outbid(&mut self, status: &ReceiverStatus) -> Heard {
        let highest = status.highest_epoch().max(self.epoch());
        self.term.ballot = Some(Ballot { epoch: highest.saturating_add(NEWCOMER_STEP), life: self.life });
        Heard::Nothing
    }

    /// Declines the session, and claims again. The withdrawn promise may live on in a backup of the receiver or in a
    /// delayed status, and must not fence this sender once it has saved more.
    fn rise_above(&mut self, withdrawn_epoch: u64) -> Heard {
        self.term.ballot = Some(Ballot { epoch: withdrawn_epoch.saturating_add(1), life: self.life });
        self.turn += 1;
        Heard::Nothing
    }
}
