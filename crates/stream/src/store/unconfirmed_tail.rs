//! The first position of a write that nothing vouched for, and that a start has kept.
//!
//! A register has it. So has the name of an empty file, since a backup that is copied over the folder replaces the
//! register and leaves that write.

use std::io;
use std::sync::Arc;

use scree_log::{Disk, Span, is_full, or_if_gone};

use super::kept::Kept;

/// In place of a position, so that the register never changes its size.
const ALL_CONFIRMED: u64 = u64::MAX;
const SUFFIX: &str = ".doubt";

pub struct UnconfirmedTail {
    disk: Arc<dyn Disk>,
    kept: Kept<u64>,
}

impl UnconfirmedTail {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<UnconfirmedTail> {
        Ok(UnconfirmedTail { kept: Kept::open(disk.clone(), "doubt")?, disk })
    }

    pub fn first(&self) -> Option<u64> {
        self.kept.get().copied().filter(|&first| first != ALL_CONFIRMED)
    }

    pub fn covers(&self, span: Span) -> bool {
        !span.is_empty() && self.first().is_some_and(|first| first <= span.last)
    }

    /// Precedes the opening of the log, which syncs its tail. The register is written at the first start in any case, so
    /// that a later one needs no room for it on a full disk.
    pub fn begin(&mut self, unvouched: Vec<u64>, checkpoint_position: u64) -> io::Result<()> {
        // Backfills lie below the checkpoint.
        let found = unvouched.into_iter().chain(self.named()?).filter(|&first| first > checkpoint_position);
        self.kept.update(found.chain(self.first()).min().unwrap_or(ALL_CONFIRMED))?;
        match self.first().map(|first| self.disk.create(&name_of(first))) {
            // A full disk must not keep an endpoint from starting.
            Some(Err(error)) if !is_full(&error) => Err(error),
            _ => Ok(()),
        }
    }

    pub fn end(&mut self) -> io::Result<()> {
        self.named()?.into_iter().try_for_each(|first| or_if_gone(self.disk.remove(&name_of(first)), ()))?;
        self.disk.sync()?;
        self.kept.set(ALL_CONFIRMED)
    }

    pub fn watch(&mut self, is_current: bool) -> io::Result<()> {
        self.kept.watch(is_current)
    }

    pub fn mend(&mut self) -> io::Result<()> {
        self.kept.mend()
    }

    fn named(&self) -> io::Result<Vec<u64>> {
        Ok(self.disk.list_unsealed()?.iter().filter_map(|name| name.strip_suffix(SUFFIX)?.parse().ok()).collect())
    }
}

fn name_of(first: u64) -> String {
    format!("{first}{SUFFIX}")
}
