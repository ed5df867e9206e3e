//! Looks again at damage that no backfill has mended, since read errors can pass and files can be put back.

use std::io;

use scree_log::{Log, Span, Spans};

use crate::limits::{RETRY_FILES, RETRY_REST_MAX, RETRY_REST_MIN, RETRY_UNREADABLE_REST_MAX};

#[derive(Default)]
pub struct Retries {
    /// The damage at the last tending.
    known: Spans,
    /// Where the pass goes on.
    next: u64,
    /// In tendings. The rest doubles with each pass, for a bad sector is slow to read.
    rest: u32,
    until_pass: u32,
    /// How often something has turned out to be intact.
    pub finds: u32,
}

impl Retries {
    /// Does one tending's share. Only `saved` positions count, since the stream may have gone on without others.
    pub fn tend(&mut self, log: &Log, saved: Span) -> io::Result<()> {
        let damaged = log.unmended().within(&Spans::from_iter([saved]));
        if !damaged.without(&self.known).is_empty() && self.rest != RETRY_REST_MIN {
            (self.rest, self.until_pass) = (RETRY_REST_MIN, RETRY_REST_MIN);
        }
        self.known = damaged;
        self.until_pass = self.until_pass.saturating_sub(1);
        if self.known.is_empty() || self.until_pass > 0 {
            return Ok(());
        }
        for _ in 0..RETRY_FILES {
            let Some((tried, is_found)) = log.retry_damage(Span::new(self.next.max(saved.first), saved.last))? else {
                let rest_max = if log.unreadable().is_empty() { RETRY_REST_MAX } else { RETRY_UNREADABLE_REST_MAX };
                (self.next, self.rest) = (0, (2 * self.rest).min(rest_max));
                self.until_pass = self.rest;
                break;
            };
            self.next = tried.last + 1;
            self.finds = self.finds.saturating_add(is_found.into());
            if !is_found {
                break;
            }
        }
        Ok(())
    }
}
