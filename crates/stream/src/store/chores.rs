//! The jobs of the background worker.

use std::io;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use scree_log::{Appender, Cursor, Log, Oldest, Span};

use super::kept::Kept;
use super::{Store, invalid};
use crate::batch::Batch;
use crate::job::{Chore, Inventory, Retention, Tend, Yield};
use crate::limits::{FETCH_BYTES_MAX, SCRUB_BYTES, SCRUB_REST};
use crate::wire::Refill;
use crate::{Mark, Settings};

pub struct Chores {
    log: Log,
    settings: Settings,
    retention: Kept<Retention>,
    filler: Appender,
    /// Spares reading back the batch that was last filled in.
    filled: Option<Mark>,
    fetcher: Cursor,
    scrubber: Cursor,
    scrub_rest: u32,
}

impl Chores {
    pub fn new(log: &Log, settings: Settings, retention: Kept<Retention>) -> Chores {
        let (filler, fetcher, scrubber) = (Appender::background(log), Cursor::new(log, 1), Cursor::new(log, 1));
        Chores { log: log.clone(), settings, retention, filler, filled: None, fetcher, scrubber, scrub_rest: 0 }
    }

    pub fn run(&mut self, store: &Store, chore: Chore) -> io::Result<Yield> {
        match chore {
            Chore::Tend(tend) => self.tend(store, tend),
            Chore::Prepare => Ok(Yield::Tended { spare_is_unfinished: self.log.tend()? }),
            Chore::Fetch { want, span } => self.fetch(want, span).map(Yield::Fetched),
            Chore::Fill { batches, saved } => self.fill(batches, saved).inspect_err(|_| self.filler.finish()),
        }
    }

    pub fn inventory(&self, store: &Store) -> Inventory {
        Inventory {
            held: self.log.held(),
            bytes: self.log.bytes(),
            floor: self.floor(),
            checkpoint_position: store.checkpoint_position(),
            awaited: store.0.awaited.swap(0, Ordering::Relaxed),
        }
    }

    /// Tries every part whatever became of the others, since pruning is what cures a full disk.
    fn tend(&mut self, store: &Store, tend: Tend) -> io::Result<Yield> {
        if !tend.is_filling {
            self.filler.finish();
        }
        let confirmed = if self.settings.drop_unconfirmed { u64::MAX } else { tend.confirmed };
        let checkpointed = tend.checkpoint.map_or(Ok(()), |checkpoint| store.keep_checkpoint(&checkpoint));
        // The next start needs all that follows the checkpoint.
        let needless = store.checkpoint_position();
        let outcomes = [
            checkpointed,
            self.keep_retention(Retention { floor: tend.retention.floor.min(needless), ..tend.retention }),
            self.prune(confirmed.min(needless)),
            self.scrub(store),
        ];
        let spare_is_unfinished = self.log.tend()?;
        outcomes.into_iter().collect::<io::Result<()>>().map(|()| Yield::Tended { spare_is_unfinished })
    }

    fn floor(&self) -> u64 {
        self.retention.get().map_or(0, |retention| retention.floor)
    }

    fn keep_retention(&mut self, retention: Retention) -> io::Result<()> {
        let retention = Retention { floor: retention.floor.max(self.floor()), ..retention };
        if self.retention.get() == Some(&retention) { Ok(()) } else { self.retention.set(retention) }
    }

    fn prune(&mut self, limit: u64) -> io::Result<()> {
        while let Some(oldest) = self.log.oldest()?.filter(|oldest| oldest.last <= limit && self.is_expired(oldest)) {
            // The floor goes first, or a crash would make this look like a hole.
            self.keep_retention(Retention { floor: oldest.last, ..self.retention.get().cloned().unwrap_or_default() })?;
            self.log.drop_oldest()?;
        }
        Ok(())
    }

    fn is_expired(&self, oldest: &Oldest) -> bool {
        self.settings.keep_bytes.is_some_and(|bytes| self.log.bytes() - oldest.bytes >= bytes)
            || self.settings.keep_seconds.is_some_and(|seconds| oldest.age.as_secs() >= seconds)
    }

    /// Reads on through the log. The cursor notes any damage, which then shows in the inventory.
    fn scrub(&mut self, store: &Store) -> io::Result<()> {
        self.scrub_rest = self.scrub_rest.saturating_sub(1);
        let mut bytes = 0;
        while self.scrub_rest == 0 && bytes < SCRUB_BYTES {
            if let Some(record) = self.scrubber.read()? {
                bytes += record.body.len();
            } else if let Some(held) = self.log.held().at_or_after(self.scrubber.position()) {
                self.scrubber.seek(held.first.max(self.scrubber.position()));
            } else {
                (self.scrubber, self.scrub_rest) = (Cursor::new(&self.log, 1), SCRUB_REST);
                self.retention.mend()?;
                store.mend_registers()?;
            }
        }
        Ok(())
    }

    fn fetch(&mut self, want: u64, span: Span) -> io::Result<Vec<(Refill, Bytes)>> {
        let (mut found, mut bytes, floor) = (Vec::new(), 0, self.floor());
        self.fetcher.seek(span.first);
        while bytes < FETCH_BYTES_MAX && span.contains(self.fetcher.position()) {
            let first = self.fetcher.position();
            let Some(record) = self.fetcher.read()? else {
                let last = self.log.held().at_or_after(first).map_or(span.last, |held| span.last.min(held.first - 1));
                found.extend((first <= last).then_some((Refill { want, first, last, floor }, Bytes::new())));
                break;
            };
            bytes += record.body.len();
            found.push((Refill { want, first, last: record.span.last, floor }, record.body));
        }
        Ok(found)
    }

    fn fill(&mut self, bodies: Vec<Bytes>, saved: Mark) -> io::Result<Yield> {
        let batches: Vec<Batch> = bodies.into_iter().map(Batch::parse).collect::<Result<_, _>>().map_err(invalid)?;
        if let Some(position) = self.find_fork(&batches, saved)? {
            return Ok(Yield::Forked { position });
        }
        self.filler.append(&batches.iter().map(Batch::record).collect::<Vec<_>>())?;
        self.filled = batches.last().map(|batch| batch.end);
        Ok(Yield::Filled { bytes: batches.iter().map(|batch| batch.bytes.len() as u64).sum() })
    }

    /// Compares the marks at every seam: between the batches, with the log on either side, and with `saved`.
    fn find_fork(&self, batches: &[Batch], saved: Mark) -> io::Result<Option<u64>> {
        let (Some(first), Some(last)) = (batches.first(), batches.last()) else { return Ok(None) };
        let below = match self.filled.filter(|filled| filled.position == first.before.position) {
            None => self.batch_at(first.before.position)?.map(|batch| batch.end),
            filled => filled,
        };
        let above = match last.end.position < saved.position {
            true => self.batch_at(last.end.position + 1)?.map(|batch| batch.before),
            false => Some(saved),
        };
        let inner = batches.windows(2).map(|pair| (Some(pair[0].end), pair[1].before));
        let mut seams = inner.chain([(below, first.before), (above, last.end)]);
        Ok(seams.find(|(known, claimed)| known.is_some_and(|known| known != *claimed)).map(|(_, mark)| mark.position))
    }

    fn batch_at(&self, position: u64) -> io::Result<Option<Batch>> {
        Cursor::new(&self.log, position).read()?.map(|record| Batch::parse(record.body)).transpose().map_err(invalid)
    }
}
