//! Keeps what a sender's member has accepted where the stream has gone on with other messages.
//!
//! An adoption cuts only beyond its own position. Batches before that would pass for dead log, and be pruned unreported.

use std::io;

use scree_log::{Cursor, Cut, Log};

use super::offcuts::runs_to_set_aside;
use crate::batch::{Batch, whole_requests};
use crate::checkpoint::Checkpoint;
use crate::recovery::base::BaseTip;
use crate::recovery::writer_epochs::Saved;

/// For a member whose snapshot is at `base`, and is about to be replaced by `later`.
pub fn keep_replaced(log: &Log, base: BaseTip, later: &Checkpoint) -> io::Result<()> {
    let (mut cursor, mut replaced) = (Cursor::new(log, base.mark.position + 1), Vec::new());
    let mut end = Saved { mark: base.mark, writer_epoch: base.writer_epoch };
    while let Some(batch) = cursor.read()?.and_then(|it| Batch::parse(it.body).ok()).filter(|it| it.before == end.mark)
    {
        end = Saved { mark: batch.end, writer_epoch: batch.writer_epoch.or(end.writer_epoch) };
        if !replaced.is_empty() || later.contradicts(end) {
            replaced.push(batch);
        }
    }
    // The cut keeps those beyond.
    let uncut = whole_requests(&replaced).iter().filter(|batch| batch.end.position <= later.mark.position);
    runs_to_set_aside(uncut)
        .into_iter()
        .try_for_each(|(records, salt)| log.keep_aside(&records, salt, Cut::Contradicted))
}
