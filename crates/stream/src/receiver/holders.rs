//! Who holds each exclusive name, and where its read begins. When a lease may change hands is for the caller to time.
//!
//! A holder that nobody has displaced keeps its place, also through restarts and failovers. Anybody else begins after
//! what is done, since what a displaced holder had in hand was refused at the plant. Each token names its holder
//! (`journal/named-rollbacks-and-holders.md`).

use super::Receiver;
use super::readers::ConfirmError;
use crate::token::FencingToken;
use crate::wire::Generation;

/// An exclusive reader that asks for the lease.
#[derive(Clone, Copy, Debug)]
pub struct Applicant {
    /// The last that it has had.
    pub token: Option<FencingToken>,
    /// It has been given all before this.
    pub from_position: u64,
    /// How far its program says that it has carried out the stream.
    pub done_through: Option<u64>,
    /// The token under which the message before `from_position` was given, if its mark tells that.
    pub given_under: Option<FencingToken>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Appointment {
    pub token: FencingToken,
    pub from_position: u64,
    pub confirmed: u64,
    /// Earlier holders may have been given the messages up to here, too.
    pub contested_through: u64,
}

/// Gives the tokens of one incarnation or term.
pub struct Issuer {
    salt: u32,
    /// The highest that it has given.
    pub count: u64,
    /// Of its first session. No disk has gone back since.
    pub since: Option<Generation>,
}

impl Issuer {
    pub fn new(salt: u32) -> Issuer {
        Issuer { salt, count: 0, since: None }
    }
}

impl Receiver {
    /// Whether nobody else has had the lease since that token was given.
    pub fn is_holder(&self, reader: &str, token: FencingToken) -> Result<bool, ConfirmError> {
        self.check_running()?;
        if !self.progress.is_judged || !self.readers.has_recalled {
            return Err(ConfirmError::CatchingUp);
        }
        let is_given_since = |first: FencingToken| (first..=self.token(u64::MAX)).contains(&token);
        Ok(self.progress.latest(reader).holder.is_some_and(|it| it.holder() == token.holder() && is_given_since(it)))
    }

    /// A reader has shown that token. One of a later holder than the record knows proves that the record was restored,
    /// so the name is treated as after a lost site.
    pub fn note_token(&mut self, reader: &str, token: FencingToken) {
        let is_later = token.holder().is_some() && self.progress.latest(reader).holder < Some(token);
        let is_earlier_incarnations = token <= self.token(u64::MAX) && !self.has_given(token);
        let is_known = |name: &String| self.is_holder(name, token) != Ok(false);
        if is_later
            && is_earlier_incarnations
            && !self.confirmations().keys().any(is_known)
            && let Some(target) = self.target
        {
            let fence = self.new_holders_token();
            self.progress.change(reader, |record| record.note_forgotten(target.head, fence));
        }
    }

    /// Whether the holder has taken over after that position, which is then done, whoever was given it.
    pub fn has_begun_after(&self, reader: &str, position: u64) -> bool {
        self.progress.latest(reader).contested().is_some_and(|(first, _)| position < first)
    }

    /// Whether it is known how far the name has confirmed, and that no later token can be lower.
    pub fn may_appoint(&self, reader: &str) -> bool {
        let is_ready = self.generation().is_some() && self.horizon().is_serving && !self.readers.is_leaving;
        is_ready && self.recalled_confirmation(reader).is_some()
    }

    /// Where that applicant's read would begin.
    fn start_for(&self, reader: &str, applicant: Applicant, confirmed: u64) -> Result<u64, ConfirmError> {
        let (record, received) = (self.progress.latest(reader), applicant.from_position.saturating_sub(1));
        if self.keeps_place(reader, applicant) {
            return Ok(confirmed.max(received) + 1);
        }
        let done = applicant.done_through.map_or(received, |done| done.min(received));
        let may_be_fenced =
            record.contested().is_some_and(|(first, last)| (first.max(confirmed + 1)..=last).contains(&done));
        let is_vouched_for = applicant.done_through.is_some()
            || applicant.given_under.is_some_and(|token| self.is_holder(reader, token) == Ok(true));
        match confirmed.max(done) {
            _ if record.is_rolled_back => Err(ConfirmError::RolledBack),
            start if let Some(bound) = record.bound().filter(|it| it.first <= start) => Err(bound.into()),
            start if start < record.forgotten_through => {
                Err(ConfirmError::Forgotten { first: start + 1, last: record.forgotten_through })
            }
            _ if may_be_fenced && !is_vouched_for => Err(ConfirmError::MayBeFenced { confirmed }),
            start => Ok(start + 1),
        }
    }

    /// Displaces any other holder. The applicant may hear of it only once [`Receiver::is_holder_synced`].
    pub fn appoint(&mut self, reader: &str, applicant: Applicant) -> Result<Option<Appointment>, ConfirmError> {
        let Some(confirmed) = self.recalled_confirmation(reader).filter(|_| self.may_appoint(reader)) else {
            return Ok(None);
        };
        let from_position = self.note_turned_away(reader, self.start_for(reader, applicant, confirmed))?;
        let keeps_place = self.keeps_place(reader, applicant);
        let token = match applicant.token.filter(|_| keeps_place) {
            // The libraries take another generation for a sign that the receiver may have been restored.
            Some(token) if self.has_given(token) => token,
            Some(FencingToken { count, .. }) => {
                self.issuer.count = self.issuer.count.max(count);
                self.token(count)
            }
            None => self.new_holders_token(),
        };
        if !keeps_place {
            self.readers.turned_away.remove(reader);
            let given = self.bounds().end.unwrap_or_default();
            self.progress.change(reader, |record| {
                // All before a new holder's start is done, whoever was given it.
                record.fenced = record.holder.replace(token).map(|_| (from_position, given));
            });
        }
        let contested_through = self.progress.latest(reader).contested().map_or(0, |(_, last)| last);
        Ok(Some(Appointment { token, from_position, confirmed, contested_through }))
    }

    pub fn is_holder_synced(&self, reader: &str) -> bool {
        self.progress.synced(reader).holder == self.progress.latest(reader).holder
    }

    pub fn keeps_place(&self, reader: &str, applicant: Applicant) -> bool {
        applicant.token.is_some_and(|token| self.is_holder(reader, token) == Ok(true))
    }

    /// Whether it is of this incarnation or term.
    pub(super) fn has_given(&self, token: FencingToken) -> bool {
        token.term == self.token(0).term && self.issuer.since.is_some_and(|since| since <= token.generation)
    }

    fn new_holders_token(&mut self) -> FencingToken {
        self.issuer.count = FencingToken::next_count(self.issuer.count, self.issuer.salt);
        self.token(self.issuer.count)
    }

    /// Of the present generation and term.
    pub(super) fn token(&self, count: u64) -> FencingToken {
        let term = self.tenure.as_ref().map_or(0, |tenure| tenure.term);
        FencingToken { generation: self.anchoring.state.generation, term, count }
    }
}
