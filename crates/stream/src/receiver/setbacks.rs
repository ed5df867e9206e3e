//! Which named readers are turned away, and where they are to go back to.
//!
//! After a rollback, a reader can be given the mark of a message that it has never had. So a name does not begin beyond
//! the rollback until it has confirmed beyond it: on purpose, or after a start before it. That start alone proves nothing,
//! since an operator's look is just the same.
//!
//! That bound errs low. So it is the place to go back to only if the log had nothing beyond it.

use std::collections::BTreeMap;

use super::Receiver;
use super::readers::ConfirmError;
use crate::progress::Bound;
use crate::report::{Setback, WayBack};

impl Receiver {
    /// The last position that the name can have dealt with in this history, as far as the receiver can vouch.
    pub fn way_back(&self, reader: &str) -> WayBack {
        let record = self.progress.latest(reader);
        match record.bound() {
            Some(Bound { first, is_exact, .. }) => WayBack { earliest: first - 1, is_exact },
            None => WayBack { earliest: record.confirmed, is_exact: false },
        }
    }

    /// Whether the name must not begin beyond that.
    pub fn is_set_back(&self, reader: &str) -> bool {
        self.progress.latest(reader).first_undone().is_some()
    }

    /// A program's own store says that it has carried out all up to `position`.
    pub fn check_done(&mut self, reader: &str, position: u64) -> Result<(), ConfirmError> {
        let checked = self.progress.latest(reader).bound().filter(|bound| position >= bound.first);
        self.note_turned_away(reader, checked.map_or(Ok(()), |bound| Err(bound.into())))
    }

    /// The same from a reader without a lease, which has got to `position` from a store that was at `stored`. Unless it
    /// was refused and reset, its mark is its own.
    pub fn check_shared_done(&mut self, reader: &str, position: u64, stored: u64) -> Result<(), ConfirmError> {
        match self.shared_bound(reader) {
            Some(bound) if bound.has_had_read => self.check_done(reader, stored.min(position)),
            Some(_) => self.check_done(reader, position),
            None => Ok(()),
        }
    }

    /// A read without a lease begins after `position`.
    pub fn begin_shared_read(&mut self, reader: &str, position: u64, stored: u64) -> Result<(), ConfirmError> {
        self.check_shared_done(reader, position, stored)?;
        if let Some(bound) = self.shared_bound(reader).filter(|it| !it.has_had_read || position + 1 == it.first) {
            let bound = Bound { has_had_read: true, has_refused: false, ..bound };
            self.progress.change(reader, |record| record.fenced = bound.stored());
        }
        Ok(())
    }

    fn shared_bound(&self, reader: &str) -> Option<Bound> {
        let record = self.progress.latest(reader);
        record.bound().filter(|_| !record.is_rolled_back)
    }

    /// Keeps the reason for the status.
    pub(super) fn note_turned_away<T>(
        &mut self,
        reader: &str,
        outcome: Result<T, ConfirmError>,
    ) -> Result<T, ConfirmError> {
        match (&outcome, self.progress.latest(reader).bound()) {
            (Err(ConfirmError::Undone { .. }), Some(bound)) => {
                self.progress.change(reader, |record| record.fenced = Bound { has_refused: true, ..bound }.stored());
            }
            (Err(error), _) => _ = self.readers.turned_away.insert(reader.to_owned(), error.clone()),
            (Ok(_), _) => {}
        }
        outcome
    }

    pub(super) fn setbacks(&self) -> BTreeMap<String, Setback> {
        let setback = |name: &String| {
            let reason = self.standing_refusal(name)?;
            let must_go_back = !matches!(reason, ConfirmError::Forgotten { .. } | ConfirmError::MayBeFenced { .. });
            let way_back = (must_go_back && self.progress.is_judged).then(|| self.way_back(name));
            Some((name.clone(), Setback { reason: reason.to_string(), way_back }))
        };
        self.confirmations().keys().filter_map(setback).collect()
    }

    /// A refused gateway may have exited, and the receiver may have restarted since. So a name that has had one counts
    /// as refused for as long as the next would be.
    fn standing_refusal(&self, reader: &str) -> Option<ConfirmError> {
        if let Some(&overreach) = self.backfiller.synced_refusal(reader) {
            return Some(ConfirmError::Refused(overreach));
        }
        let (record, last) = (self.progress.latest(reader), self.readers.turned_away.get(reader));
        let awaits_gateway = record.holder.is_some_and(|it| it.count == 0)
            && self.backfiller.senders_confirmation_and_holder(reader).1.is_some();
        let refusing = record.bound().filter(|bound| bound.has_refused);
        (awaits_gateway || last.is_some() || refusing.is_some()).then_some(())?;
        match (last, self.forgotten_confirmations(reader)) {
            _ if record.is_rolled_back => Some(ConfirmError::RolledBack),
            _ if let Some(bound) = refusing => Some(bound.into()),
            (_, Some(span)) => Some(ConfirmError::Forgotten { first: span.first, last: span.last }),
            (Some(&ConfirmError::MayBeFenced { confirmed }), _) if confirmed == record.confirmed => last.cloned(),
            _ => None,
        }
    }
}

impl From<Bound> for ConfirmError {
    fn from(Bound { first, is_exact, .. }: Bound) -> ConfirmError {
        ConfirmError::Undone { first, is_exact }
    }
}
