//! Keeps the list of refused readers the same at both ends.

use bytes::Bytes;
use scree_base::{decode, encode};

use super::Backfiller;
use crate::inbox::Broken;
use crate::outbox::Outbox;
use crate::retention::{Overreach, Refusals};
use crate::wire::Kind;

impl Backfiller {
    pub fn handle_refusals(&mut self, body: &Bytes) -> Result<(), Broken> {
        let refusals: Refusals = decode(body).map_err(|_| Broken)?;
        if refusals.version > self.retention.refusals.version {
            (self.retention.refusals, self.has_found_refusals) = (refusals, false);
            self.schedule.hurry();
        }
        Ok(())
    }

    /// Refuses a reader, or with `None` ends that.
    pub fn set_refusal(&mut self, reader: &str, refusal: Option<Overreach>) {
        let Refusals { version, readers } = &mut self.retention.refusals;
        let before = match refusal {
            Some(overreach) => readers.insert(reader.to_owned(), overreach),
            None => readers.remove(reader),
        };
        if before != refusal {
            *version = version.saturating_add(1);
            self.schedule.hurry();
        }
    }

    /// The far end has a later version of them, or has yet to say that it has none.
    pub fn awaits_refusals(&self) -> bool {
        self.due_refusals_version.is_none_or(|due| due > self.retention.refusals.version)
    }

    /// The far end has said that its disk has them.
    pub fn are_refusals_shared(&self) -> bool {
        self.due_refusals_version >= Some(self.retention.refusals.version)
    }

    /// This folder is old, and may hold changes that never reached the far end. Their versions may have been used again,
    /// so at the first hearing the far end's list wins, if it has one.
    pub fn yield_refusals(&mut self, far_version: u32) {
        if let Some(earlier) = far_version.checked_sub(1).filter(|_| self.has_found_refusals) {
            self.retention.refusals.version = self.retention.refusals.version.min(earlier);
            self.schedule.hurry();
        }
    }

    pub(super) fn note_far_refusals(&mut self, version: u32) {
        (self.due_refusals_version, self.has_found_refusals) = (Some(version), false);
    }

    pub(super) fn share_refusals(&mut self, outbox: &mut Outbox) {
        let (refusals, is_current) = (&self.inventory.refusals, !self.awaits_refusals());
        if let Some(exchange) = self.exchange.as_mut().filter(|exchange| exchange.is_open && is_current)
            && refusals.version > exchange.far_refusals_version.max(exchange.sent_refusals_version)
        {
            exchange.sent_refusals_version = refusals.version;
            outbox.send(exchange.session, Kind::Refusals, encode(refusals).into(), 0);
        }
    }
}
