//! Finds out what a start would make of a copy of a data folder.

use std::io;
use std::sync::Arc;

use scree_log::{Cursor, Disk, Log, SimDisk, Span, Spans};

use super::leftovers::stored_checkpoint;
use super::{OpenError, Store, lock};
use crate::batch::Batch;
use crate::{Mark, Role, Settings, StreamId};

/// Opening changes a folder, so one that must stay as it is comes as an [`Overlay`](scree_log::Overlay).
pub struct Backup {
    pub stream: StreamId,
    /// From the first position that was not pruned to the last that was synced.
    pub span: Span,
    /// What it is known to lack of those.
    pub lacked: Spans,
    checkpoint: Mark,
    log: Log,
}

impl Backup {
    /// Reads only what a start reads. Gives `None` if the folder has no stream yet.
    pub fn open(end: Role, disk: Arc<dyn Disk>, settings: &Settings) -> Result<Option<Backup>, OpenError> {
        let Some(checkpoint) = stored_checkpoint(disk.clone())? else { return Ok(None) };
        // No record is written, so the seed needs no secrecy.
        let (store, dropped) = if scree_group::is_founded(disk.clone())? {
            let (store, recovered, _) = Store::open_member(end, disk, None, settings, [0; 32], |_| Vec::new())?;
            (store, recovered.dropped)
        } else {
            (Store::open(end, disk, Arc::new(SimDisk::default()), settings, [0; 32])?.0, None)
        };
        let (log, pruned_through) = (store.log().clone(), lock(&store.0.chores).inventory(&store).watermarks.of(end));
        let last = log.reach().max(checkpoint.mark.position).max(dropped.map_or(0, |span| span.last));
        let span = Span::new(pruned_through + 1, last);
        let lacked = log.held().gaps_in(span);
        Ok(Some(Backup { stream: checkpoint.stream, span, lacked, checkpoint: checkpoint.mark, log }))
    }

    /// One that has rotted, though its parity makes up for that. Only [`Backup::read_all`] comes by each.
    pub fn flawed_file(&self) -> Option<String> {
        self.log.flawed_file()
    }

    /// Reads every batch. What is damaged, or does not follow on from the batch before it, is then `lacked` too.
    /// It must go as far as `last`.
    pub fn read_all(&mut self, last: u64) -> io::Result<()> {
        self.span.last = self.span.last.max(last);
        let (mut sound, mut last) = (Spans::default(), None::<Mark>);
        Cursor::uncached(&self.log, self.span.first).survey(self.span, |record| {
            if let Ok(batch) = Batch::parse(record.body) {
                let fits = |own: Mark, known: Mark| own.position != known.position || own == known;
                if last.is_none_or(|last| fits(batch.before, last)) && fits(batch.end, self.checkpoint) {
                    sound.insert(batch.span());
                }
                last = Some(batch.end);
            }
            Ok(())
        })?;
        self.lacked = sound.gaps_in(self.span);
        Ok(())
    }
}
