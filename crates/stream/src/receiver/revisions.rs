//! Stores [revisions](crate::Revision), and passes them to the sender. So a sender that has forgotten is told again, even
//! while the state's owner does not run.

use bytes::Bytes;

use crate::outbox::Outbox;
use crate::revision::{Revision, Revisions};
use crate::wire::{Kind, Session};

#[derive(Default)]
pub struct RevisionSync {
    pub heard: Option<Revisions>,
    latest: Option<Revision>,
    pub synced: Option<Revision>,
    sent: Option<(Session, Revision)>,
}

impl RevisionSync {
    pub fn new(stored: Option<Revision>) -> RevisionSync {
        RevisionSync { latest: stored, synced: stored, ..RevisionSync::default() }
    }

    pub fn handle_heard(&mut self, base: Revision, kept: Option<Revision>) {
        if !self.latest.is_some_and(|latest| latest.covers(base)) {
            self.latest = self.latest.filter(|latest| latest.stream == base.stream).max(kept);
        }
        self.heard = Some(Revisions { base, kept, known: self.latest.filter(|latest| !latest.is_origin()) });
        self.sent.take_if(|(_, sent)| Some(*sent) == kept);
    }

    pub fn handle_new(&mut self, revision: Revision) {
        if self.heard.is_some_and(|heard| revision.covers(heard.base)) {
            self.latest = Some(revision);
        }
    }

    /// Only one is under way, so that their syncs cannot crowd out the stream's.
    pub fn unsynced(&self) -> Option<Revision> {
        self.latest.filter(|_| self.latest != self.synced && self.sent.is_none())
    }

    pub fn send_if_due(&mut self, session: Session, outbox: &mut Outbox) {
        self.sent.take_if(|(sent_in, _)| *sent_in != session);
        let Some((heard, synced)) = self.heard.zip(self.synced) else { return };
        let is_news = heard.kept != self.synced && (synced.covers(heard.base) || self.synced == self.latest);
        if is_news && self.sent.is_none() {
            outbox.send(session, Kind::Revision(synced), Bytes::new(), 0);
            self.sent = Some((session, synced));
        }
    }
}
