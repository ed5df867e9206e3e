//! The giving side of a backfill.

use bytes::Bytes;
use scree_log::Span;

use crate::batch;
use crate::job::Chore;
use crate::limits::FETCH_BYTES_MAX;
use crate::outbox::Outbox;
use crate::wire::{Backfill, Kind, Session, Want};

/// Serves the far end's newest want, as fast as its credit allows.
#[derive(Default)]
pub struct Supply {
    /// Its `first` moves up as batches are sent.
    want: Option<Want>,
    sent_bytes: u64,
    /// A fetch is out, or has failed.
    is_fetching: bool,
    /// What was sent for an earlier want may still be waiting in the mesh endpoint.
    is_superseding: bool,
}

impl Supply {
    pub fn handle_want(&mut self, want: Option<Want>) {
        match (&mut self.want, want) {
            (Some(old), Some(new)) if new.id == old.id => {
                (old.first, old.last) = (old.first.max(new.first), old.last.max(new.last));
                old.credit_bytes = old.credit_bytes.max(new.credit_bytes);
            }
            (old, Some(new)) if old.is_none_or(|old| new.id > old.id) => {
                *self = Supply { want, is_superseding: old.is_some(), ..Supply::default() };
            }
            _ => {}
        }
    }

    pub fn poll_fetch(&mut self) -> Option<Chore> {
        let want = self.want.filter(|want| want.first <= want.last && self.sent_bytes < want.credit_bytes)?;
        let was_fetching = std::mem::replace(&mut self.is_fetching, true);
        let bytes = (want.credit_bytes - self.sent_bytes).min(FETCH_BYTES_MAX as u64) as usize;
        (!was_fetching).then_some(Chore::Fetch { want: want.id, span: Span::new(want.first, want.last), bytes })
    }

    pub fn handle_fetched(&mut self, found: Vec<(Backfill, Bytes)>, session: Session, outbox: &mut Outbox) {
        // Otherwise they were fetched for an earlier want or session.
        let Some(want) = self.want.as_mut().filter(|_| self.is_fetching) else { return };
        self.is_fetching = false;
        if std::mem::take(&mut self.is_superseding) {
            outbox.withdraw_backfills(session);
        }
        for (backfill, body) in found {
            outbox.send(session, Kind::Backfill(backfill), body.clone(), batch::payload_bytes(&body));
            self.sent_bytes += body.len() as u64;
            want.first = want.first.max(backfill.last.saturating_add(1));
        }
    }

    /// Fetches no more before [`Supply::allow_retry`].
    pub fn pause(&mut self) {
        self.is_fetching = true;
    }

    /// Only while no job is out.
    pub fn allow_retry(&mut self) {
        self.is_fetching = false;
    }
}
