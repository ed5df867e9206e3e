//! An operator's word for unproven files.

use std::io;

use scree_log::Spans;

use super::legacy::untied::Objection;
use super::{Head, Store, lock};

#[derive(Debug, thiserror::Error)]
pub enum VouchError {
    #[error(transparent)]
    Objection(#[from] Objection),
    #[error("the disk failed: {0}")]
    Disk(#[from] io::Error),
}

impl Store {
    /// Has this folder's unproven files within `spans` count as the stream's, and gives their positions. No other disk may
    /// have any of `spans`, so take them from [`Report::unproven`](crate::Report::unproven). It blocks while it reads both
    /// ends of each file.
    pub fn vouch(&self, spans: &Spans) -> Result<Spans, VouchError> {
        // No snapshot replaces the history meanwhile, and no file is pruned.
        let _chores = lock(&self.0.chores);
        let saved = match &self.0.head {
            Head::Lone(lone) => lone.checkpoint(),
            Head::Member(member) => member.checkpoint()?,
        };
        let Some(saved) = saved else { return Ok(Spans::default()) };
        Ok(lock(&self.0.extents).vouch(spans, &saved)??)
    }
}
