//! The sender's half of the handshake: winning the stream, keeping it, and losing it for good.

use std::time::Duration;

use scree_base::{Incarnation, Instant};

use crate::Stop;
use crate::job::Term;
use crate::limits::{BID_BACKOFF_MAX, BID_BACKOFF_MIN, TAKEOVER_PATIENCE};
use crate::wire::{Ballot, Claim, Generation, Grant, IncarnationId, ReceiverStatus, Remark, Session};

pub struct Candidacy {
    incarnation: Incarnation,
    term: Term,
    /// The last bid before this incarnation.
    found: Option<Ballot>,
    /// A bid is on disk before it is made, so that ballots rise as long as either end's disk is current.
    synced: Term,
    /// Of the session that an earlier leader of this group has left, and whether the receiver has since been heard in it.
    inherited: Option<(Ballot, bool)>,
    /// The sessions granted to this incarnation.
    turn: u32,
    /// The receiver's, as last heard. It may be a replay, in which case claiming it does nothing.
    challenge: Option<Session>,
    /// The last status heard was not of the current session.
    is_out_of_step: bool,
    is_broken: bool,
    /// The highest that has been promised to another incarnation. No claim is made at or below it.
    rival_epoch: u64,
    /// When that is outbid. The waits grow, so that two copies of one machine cannot outbid each other for ever.
    bid_at: Option<Instant>,
    backoff: Duration,
    /// This incarnation bids no more.
    stop: Option<Stop>,
}

pub enum Heard {
    /// It answers this very claim, so it was written after this incarnation began and after all others were shut out.
    NewSession(Grant),
    SameSession(Grant),
    Dismissed,
    Nothing,
}

impl Candidacy {
    pub fn new(incarnation: Incarnation, term: Term) -> Candidacy {
        Candidacy {
            incarnation,
            term,
            found: term.ballot,
            synced: term,
            inherited: None,
            turn: 0,
            challenge: None,
            is_out_of_step: true,
            is_broken: false,
            rival_epoch: 0,
            bid_at: None,
            backoff: BID_BACKOFF_MIN,
            stop: None,
        }
    }

    /// No bid is made while that ballot's session lasts.
    pub fn inherit(&mut self, ballot: Ballot) {
        self.inherited = Some((ballot, false));
    }

    /// The ballots of another stream's receiver say nothing of this stream. They are outbid, so that both ends hear why.
    pub fn hear(
        &mut self,
        now: Instant,
        status: &ReceiverStatus,
        session: Option<Session>,
        is_other_stream: bool,
    ) -> Heard {
        if self.stop.is_some() {
            return Heard::Nothing;
        }
        (self.challenge, self.is_out_of_step) = (Some(status.challenge), true);
        let rival = status.promised.filter(|promised| promised.incarnation != self.incarnation);
        self.rival_epoch = self.rival_epoch.max(rival.map_or(0, |rival| rival.epoch));
        if status.dismissed == Some(IncarnationId::of(self.incarnation))
            || self.has_served() && !is_other_stream && self.is_succeeded(status)
        {
            self.stop = Some(if self.has_served() { Stop::Fenced } else { Stop::OtherAnchor });
            // That may be a replay from before both anchors were lost. If so, it must not stop the next incarnation
            // too.
            self.bid();
            return Heard::Dismissed;
        }
        if let Some((ballot, is_heard)) = &mut self.inherited
            && let Some(grant) = status.grant.as_ref().filter(|_| status.promised == Some(*ballot))
            && Some(grant.session) == session
        {
            (*is_heard, self.is_out_of_step) = (true, false);
            return Heard::SameSession(grant.clone());
        }
        if self.own_ballot().is_none() {
            self.bid();
        } else if self.is_outbid() && self.bid_at.is_none() {
            let is_overtaken = self.turn > 0 && status.granted.is_some();
            let wait = if is_overtaken { self.backoff.max(TAKEOVER_PATIENCE) } else { self.backoff };
            (self.bid_at, self.backoff) = (Some(now + wait), BID_BACKOFF_MAX.min(4 * wait));
        }
        // A rival that has stopped has no handshake left to finish.
        let has_rival_stopped = rival.is_some_and(|rival| rival.epoch == self.rival_epoch)
            && status.grant.as_ref().is_some_and(|grant| matches!(grant.remark, Remark::Stop(_)));
        if has_rival_stopped && self.has_served() && !is_other_stream {
            self.bid_at = self.bid_at.map(|at| at.min(now + BID_BACKOFF_MIN));
        }
        match status.grant.clone().filter(|_| status.promised == self.own_ballot()) {
            Some(grant) if Some(grant.session) == session => {
                self.is_out_of_step = false;
                Heard::SameSession(grant)
            }
            Some(grant) if status.granted == Some(self.generation()) => Heard::NewSession(grant),
            _ => Heard::Nothing,
        }
    }

    /// What was heard last is not to be claimed.
    pub fn stand_back(&mut self) {
        (self.challenge, self.is_out_of_step) = (None, true);
    }

    pub fn resign(&mut self) {
        self.stop.get_or_insert(Stop::Fenced);
        self.bid_at = None;
    }

    /// Whether the receiver is in session with a later incarnation.
    pub fn is_taken(&self, status: &ReceiverStatus) -> bool {
        status.grant.is_some() && status.promised > self.term.ballot
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if self.bid_at.is_some_and(|at| at <= now) {
            self.bid();
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.bid_at
    }

    /// Gives the new session's ballot and generation.
    pub fn note_won(&mut self) -> (Ballot, Generation) {
        let generation = self.generation();
        self.turn += 1;
        (self.is_out_of_step, self.is_broken) = (false, false);
        (self.own_ballot().expect("it has bid"), generation)
    }

    pub fn agreed_epoch(&self) -> u64 {
        self.term.agreed.map_or(0, |ballot| ballot.epoch)
    }

    /// That goes to disk ahead of the first new batch.
    pub fn note_agreed(&mut self, far_agreed_epoch: u64) {
        if far_agreed_epoch == self.epoch() && self.own_ballot().is_some() {
            (self.term.agreed, self.backoff) = (self.own_ballot(), BID_BACKOFF_MIN);
        }
    }

    /// Asks for a new session. The sender stays in the old one until it has that.
    pub fn note_broken(&mut self) {
        self.is_broken = true;
        if self.own_ballot().is_none() {
            self.bid();
        }
    }

    pub fn claim(&self, anchor: Generation, confirmed: Generation) -> Option<Claim> {
        let may_claim = self.stop.is_none() && !self.is_outbid() && self.term.ballot == self.synced.ballot;
        Some(Claim { ballot: self.own_ballot()?, challenge: self.challenge?, turn: self.turn, anchor, confirmed })
            .filter(|_| may_claim && (self.is_out_of_step || self.is_broken))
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

    pub fn stop(&self) -> Option<Stop> {
        self.stop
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
        self.term.ballot.filter(|ballot| ballot.incarnation == self.incarnation)
    }

    /// Until then this incarnation has given no answer.
    fn has_served(&self) -> bool {
        self.term.agreed.is_some_and(|ballot| ballot.incarnation == self.incarnation)
            || matches!(self.inherited, Some((_, true)))
    }

    /// A mere promise is not enough, since its holder may be dead. Nor is a bid of this group's earlier leaders.
    fn is_succeeded(&self, status: &ReceiverStatus) -> bool {
        status.agreed.filter(|ballot| ballot.incarnation != self.incarnation) > self.term.agreed.max(self.found)
    }

    fn is_outbid(&self) -> bool {
        self.rival_epoch >= self.epoch()
    }

    fn bid(&mut self) {
        let epoch = self.rival_epoch.max(self.epoch()).saturating_add(1);
        (self.term.ballot, self.bid_at) = (Some(Ballot { epoch, incarnation: self.incarnation }), None);
    }
}
