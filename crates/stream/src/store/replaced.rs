//! Keeps what a sender's member has accepted where the stream has gone on with other messages.
//!
//! An adoption cuts only beyond its own position. Batches before that would pass for dead log, and be pruned unreported.
//!
//! What a cut has set aside in doubt is cleared here too, since nothing could compare it once its positions are pruned.

use std::io;

use scree_log::{Cursor, Cut, Log, Record};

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

/// For a member whose snapshot was at `base`, and has been replaced by `later`. Only that base names the incarnation
/// which wrote the files.
pub fn clear_kept_offcuts(log: &Log, base: BaseTip, later: &Checkpoint) -> io::Result<()> {
    let mut offcuts = log.offcuts()?;
    offcuts.retain(|offcut| offcut.cut == Cut::Doubtful && offcut.span().last <= later.mark.position);
    offcuts.sort_by_key(|offcut| offcut.span().first);
    let Some(first) = offcuts.first().map(|offcut| offcut.span().first) else { return Ok(()) };
    let mut end = Saved { mark: base.mark, writer_epoch: base.writer_epoch };
    let mut cursor = Cursor::new(log, base.mark.position + 1);
    while end.mark.position + 1 < first
        && let Some(next) = cursor.read()?.and_then(|record| follow(end, record))
    {
        end = next;
    }
    for offcut in offcuts {
        let mut reached = Some(end);
        log.read_offcut(&offcut, |record| {
            reached = reached.and_then(|it| follow(it, record));
            Ok(())
        })?;
        if let Some(last) = reached.filter(|&it| it.mark.position == offcut.span().last && later.includes(it)) {
            log.judge_offcut(&offcut, Cut::Superseded)?;
            end = last;
        }
    }
    Ok(())
}

fn follow(end: Saved, record: Record) -> Option<Saved> {
    let batch = Batch::parse(record.body).ok().filter(|batch| batch.before == end.mark)?;
    Some(Saved { mark: batch.end, writer_epoch: batch.writer_epoch.or(end.writer_epoch) })
}
