//! Passes [revisions](crate::Revision) to the sender.

use bytes::Bytes;

use super::Receiver;
use crate::outbox::Outbox;
use crate::wire::{Kind, Session};
use crate::{Revision, Revisions};

#[derive(Default)]
pub struct RevisionSync {
    pub heard: Option<Revisions>,
    due: Option<Revision>,
    sent: Option<(Session, Revision)>,
}

impl Receiver {
    /// `None` until this life or term has heard the sender.
    pub fn revisions(&self) -> Option<Revisions> {
        self.revisions.heard
    }

    /// Has the sender keep it. The state with that revision must be synced first, or a crash would make it look old.
    pub fn handle_revision(&mut self, revision: Revision) {
        self.revisions.due = Some(revision);
    }
}

impl RevisionSync {
    /// Only one is under way, so that their syncs cannot crowd out the stream's.
    pub fn send_if_due(&mut self, session: Session, outbox: &mut Outbox) {
        let Some((heard, due)) = self.heard.zip(self.due) else { return };
        let is_under_way = self.sent.is_some_and(|(sent_in, sent)| sent_in == session && !heard.include(sent));
        if due.covers(heard.base) && !heard.include(due) && !is_under_way {
            outbox.send(session, Kind::Revision(due), Bytes::new(), 0);
            self.sent = Some((session, due));
        }
    }
}
