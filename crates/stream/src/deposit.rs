//! One small value that the receiver keeps for the sender, so that a sender on another machine finds it.
//!
//! The sender has one [`Kind::Deposit`] under way at a time. An empty one only asks. The receiver answers each with the
//! value that it has synced. A request replaces the one before it, so a value that cannot be stored holds up no question.

use bytes::Bytes;

use crate::outbox::Outbox;
use crate::wire::{Kind, Session};

/// A group keeps it in one note. A longer one is never stored.
pub const DEPOSIT_BYTES_MAX: usize = scree_group::NOTE_BYTES_MAX - 16;

/// The sender's side. What it has heard holds only for that session, since the next may be with another machine.
#[derive(Default)]
pub struct Depositor {
    session: Option<Session>,
    /// `None` while an answer is awaited.
    kept: Option<Bytes>,
}

/// The receiver's side.
pub struct Depository {
    /// What the last request has brought, unless it only asks.
    wanted: Option<Bytes>,
    synced: Bytes,
    owes_answer_in: Option<Session>,
    /// The last commit is under way, or has failed.
    is_tried: bool,
}

impl Depositor {
    /// Once it is known what the receiver keeps, `revise` says what it is to keep in place of that.
    pub fn revise(&mut self, session: Session, outbox: &mut Outbox, revise: impl FnOnce(&Bytes) -> Option<Bytes>) {
        let is_new = self.session.replace(session) != Some(session);
        if let Some(body) = if is_new { Some(Bytes::new()) } else { self.kept.as_ref().and_then(revise) } {
            self.kept = None;
            outbox.send(session, Kind::Deposit, body, 0);
        }
    }

    pub fn handle_answer(&mut self, body: Bytes) {
        self.kept = Some(body);
    }
}

impl Depository {
    pub fn new(stored: Bytes) -> Depository {
        Depository { wanted: None, synced: stored, owes_answer_in: None, is_tried: false }
    }

    pub fn handle_request(&mut self, session: Session, body: Bytes) {
        self.owes_answer_in = Some(session);
        self.wanted = (1..=DEPOSIT_BYTES_MAX).contains(&body.len()).then_some(body);
    }

    /// One that has failed waits until the stream `is_idle`, so that a full anchor stops no message.
    pub fn begin_commit(&mut self, is_idle: bool) -> Option<Bytes> {
        self.unsynced().filter(|_| is_idle || !self.is_tried).inspect(|_| self.is_tried = true)
    }

    pub fn note_synced(&mut self, value: Bytes) {
        (self.synced, self.is_tried) = (value, false);
    }

    pub fn answer_if_due(&mut self, session: Session, outbox: &mut Outbox) {
        if self.unsynced().is_none() && self.owes_answer_in.take() == Some(session) {
            outbox.send(session, Kind::Deposit, self.synced.clone(), 0);
        }
    }

    fn unsynced(&self) -> Option<Bytes> {
        self.wanted.clone().filter(|wanted| self.owes_answer_in.is_some() && *wanted != self.synced)
    }
}
