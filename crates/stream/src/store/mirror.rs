//! The second copy of the sender's unsaved batches, in its anchor. It outlasts the data folder (`journal/ring.md`).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::{io, thread};

use scree_log::{Appender, Cut, Disk, Log, Offcut, Record, Ring, Span, Spans, is_full};

use super::anchor::of_anchor;
use super::offcuts::runs_to_set_aside;
use super::reach::{Reach, RingMarks, Standing};
use super::unsaved::{Noted, Unsaved};
use super::{OpenError, invalid};
use crate::batch::{Batch, chain, commit_group};
use crate::limits::{BATCH_BYTES_MAX, BATCH_BYTES_MIN, LONG_COMMIT_BYTES_MIN, RING_SCRUB_REST, SCRUB_BYTES};
use crate::recovery::lineage::Lineage;
use crate::recovery::writer_epochs::Saved;
use crate::{Mark, Settings};

pub struct Mirror {
    ring: Ring,
    /// What the ring holds is known, so it may be mended from memory.
    is_settled: bool,
    /// The end of the last commit that the start found in the note.
    head: Option<Mark>,
    /// The digests of the unsaved batches that were read in the log, or have been restored to it.
    logged: BTreeSet<[u8; 32]>,
    /// What the start found the note to name, until the stream goes on with or without it.
    noted: Vec<Batch>,
    /// The log has other batches where the ring's belong.
    has_dead_branch: bool,
    scrub: Scrub,
}

/// A pass reads only what was unsaved when the rest before it began, and so nothing while the stream flows.
#[derive(Default)]
struct Scrub {
    position: u64,
    through: u64,
    rest: u32,
}

/// The most room that the sender's ring can take.
pub fn ring_bytes_max(settings: &Settings) -> u64 {
    // The window is checked before a request's batches get their marks.
    let bytes = settings.window_bytes.saturating_add(settings.window_bytes / 1024 + BATCH_BYTES_MIN as u64);
    let batches = settings.window_messages.min(bytes / BATCH_BYTES_MIN as u64);
    Ring::bytes_max(bytes, batches, BATCH_BYTES_MAX as u64)
}

impl Mirror {
    /// Writes nothing. `log` has the batches that the data folder holds after its `checkpoint`.
    pub fn open(
        anchor: Arc<dyn Disk>,
        (marks, lineage, is_overruled): (Option<RingMarks>, Lineage, bool),
        (checkpoint, log): (Option<Mark>, Vec<Batch>),
        salt: u64,
    ) -> Result<(Mirror, Unsaved), OpenError> {
        let last = match marks {
            None if is_overruled => Ring::stored_salt(&*anchor).map_err(OpenError::of_anchor)?.map(|salt| (salt, 0)),
            _ => marks.map(|marks| (marks.salt, marks.base.position)),
        };
        let logged =
            |span: Span| log.get(log.partition_point(|it| it.end.position < span.last)).map(|it| it.bytes.clone());
        let (ring, contents) = Ring::open_beside(anchor, last, salt, logged).map_err(OpenError::of_anchor)?;
        let parsed = contents.records.into_iter().map(|record| Batch::parse(record.body).map_err(invalid));
        let found = parsed.collect::<io::Result<Vec<Batch>>>().map_err(OpenError::of_anchor)?;
        let noted = marks.map_or_else(|| Noted::salvage(&found), |marks| Noted::find(marks, &found, &log));
        let is_short = noted.missing_through > checkpoint.map_or(0, |start| start.position);
        if is_short && contents.has_read_errors && !is_overruled {
            let detail = format!("read errors in its file {} may hide messages that the log lacks", Ring::NAME);
            return Err(OpenError::UnreadableAnchor(io::Error::other(detail)));
        }
        let logged = log.iter().map(|batch| batch.end.digest.0).collect();
        let is_log_later =
            lineage.folder > lineage.anchor || marks.is_none_or(|marks| marks.standing == Standing::Found);
        let unsaved = Unsaved {
            all_noted: noted.batches.clone(),
            ..Unsaved::merge(checkpoint, log, noted.batches, is_log_later)
        };
        let (head, has_dead_branch) = (noted.head, unsaved.dead_after.is_some());
        let noted = unsaved.all_noted.clone();
        Ok((Mirror { ring, is_settled: false, head, logged, noted, has_dead_branch, scrub: Scrub::default() }, unsaved))
    }

    /// How far earlier incarnations may have sent the stream.
    pub fn sent_through(&self, reach: &Reach) -> u64 {
        self.head.filter(|_| standing(reach) != Standing::Found).map_or(0, |head| head.position)
    }

    /// Makes a new or damaged ring whole at a start, if that gives up nothing which the note names.
    pub fn fill(&mut self, reach: &Reach, checkpoint: Mark, batches: &[Batch]) -> io::Result<()> {
        let batches: Vec<Batch> = chain(batches, checkpoint).cloned().collect();
        if self.head.is_some_and(|head| head != checkpoint && batches.iter().all(|batch| batch.end != head)) {
            return Ok(());
        }
        let (marks, is_whole) = self.keep_only(reach, checkpoint, &batches)?;
        let standing = standing(reach);
        let noted = if is_whole { reach.note_ring(RingMarks { standing, ..marks }) } else { Ok(()) };
        noted.or_else(|error| if is_full(&error) { Ok(()) } else { Err(error) })
    }

    /// The ring may have the last copy of what the stream goes on without. So that goes to the data folder first.
    pub fn set_aside(&mut self, log: &Log, reach: &Reach, given_up: &Spans) -> io::Result<()> {
        let cut: Spans = log.offcuts()?.iter().filter(|it| it.cut != Cut::Superseded).map(Offcut::span).collect();
        let saved = reach.saved().map_or(0, |(_, saved)| saved.mark.position);
        let is_last_copy = |batch: &&Batch| {
            let is_aside = self.logged.contains(&batch.end.digest.0) && cut.gaps_in(batch.span()).is_empty();
            batch.end.position > saved && given_up.around(batch.end.position).is_some() && !is_aside
        };
        for (records, salt) in runs_to_set_aside(self.noted.iter().filter(is_last_copy)) {
            log.keep_aside(&records, salt, Cut::Doubtful)?;
        }
        self.noted = Vec::new();
        Ok(())
    }

    /// The stream goes on with just these batches after `saved`. A full disk does not hold that up, since they are in
    /// the log, and only sending them makes room.
    pub fn restore_ring(&mut self, reach: &Reach, saved: Mark, batches: &[Batch]) -> io::Result<()> {
        self.keep_only(reach, saved, batches).and_then(|(marks, _)| reach.note_ring(marks))
    }

    /// Appends them to the log from the first that it lacks. `note_written` is told of each part once it is synced.
    pub fn restore_log(
        &mut self,
        (log, head): (&Log, &mut Appender),
        batches: &[Batch],
        mut note_written: impl FnMut(&[Batch]),
    ) -> io::Result<()> {
        let held = log.held();
        let is_logged =
            |batch: &&Batch| self.logged.contains(&batch.end.digest.0) && held.gaps_in(batch.span()).is_empty();
        let mut lacked = &batches[batches.iter().take_while(is_logged).count()..];
        if let Some(first) = lacked.first().filter(|_| self.has_dead_branch) {
            head.finish();
            log.cut_after(first.before.position, Cut::Doubtful)?;
            self.has_dead_branch = false;
        }
        while !lacked.is_empty() {
            let records = Vec::from_iter(commit_group(lacked.iter()).iter().map(Batch::record));
            head.append(&records)?;
            let written = lacked.split_off(..records.len()).filter(|it| !it.is_empty()).expect("requests are whole");
            self.logged.extend(written.iter().map(|batch| batch.end.digest.0));
            note_written(written);
        }
        Ok(())
    }

    /// Syncs the log, the ring and the note side by side.
    ///
    /// The note is written last, so that a commit which either disk has no room for is not found at the next start.
    pub fn commit(
        &mut self,
        (head, reach): (&mut Appender, &Reach),
        (records, end): (&[Record], Mark),
        saved: Option<Saved>,
    ) -> io::Result<()> {
        let sync = |ring: &Ring, sync_log: &mut dyn FnMut() -> io::Result<()>| {
            reach.note_beside((ring.salt(), end), saved, || {
                let syncing = ring.begin_sync().map_err(of_anchor)?;
                sync_log()?;
                syncing.wait().map_err(of_anchor)
            })
        };
        if records.iter().map(|record| record.body.len()).sum::<usize>() < LONG_COMMIT_BYTES_MIN {
            self.ring.write(records).map_err(of_anchor)?;
            head.append_with(records, |sync_log| sync(&self.ring, sync_log))?;
        } else {
            write_side_by_side((&mut self.ring, head), records, sync)?;
        }
        self.ring.note_synced();
        saved.into_iter().for_each(|saved| self.release(saved));
        Ok(())
    }

    /// The note must have that mark.
    pub fn release(&mut self, saved: Saved) {
        self.ring.release_through(saved.mark.position);
        self.logged.clear();
    }

    /// Does one tending's share of looking for damage, which it mends from memory.
    pub fn tend(&mut self) -> io::Result<()> {
        if !self.is_settled {
            return Ok(());
        }
        let scrub = &mut self.scrub;
        if scrub.position >= scrub.through {
            *scrub = Scrub { position: 0, through: self.ring.last_position(), rest: RING_SCRUB_REST };
        } else if scrub.rest > 0 {
            scrub.rest -= 1;
        } else {
            let span = Span::new(scrub.position + 1, scrub.through);
            scrub.position = self.ring.scrub(span, SCRUB_BYTES as u64).map_err(of_anchor)?;
        }
        self.ring.put_back_if_removed().map_err(of_anchor)
    }

    /// Does one tending's share of erasing what is left of the messages that the log has pruned.
    pub fn erase_through(&mut self, position: u64) -> io::Result<()> {
        match if self.is_settled { self.ring.erase_through(position) } else { Ok(()) } {
            // Some file systems need room to overwrite. The next tending tries again.
            Err(error) if is_full(&error) => Ok(()),
            erased => erased.map_err(of_anchor),
        }
    }

    /// Leaves out what the note knows to be saved. Also says whether the disk had room.
    fn keep_only(&mut self, reach: &Reach, start: Mark, batches: &[Batch]) -> io::Result<(RingMarks, bool)> {
        let saved = reach.saved().map(|(_, saved)| saved.mark);
        let unsaved = &batches[batches.iter().position(|batch| Some(batch.end) == saved).map_or(0, |last| last + 1)..];
        let head = batches.last().map_or(start, |last| last.end);
        let base = unsaved.first().map_or(head, |first| first.before);
        let is_whole = match self.ring.keep_only(&unsaved.iter().map(Batch::record).collect::<Vec<_>>()) {
            Err(error) if is_full(&error) => false,
            kept => kept.map(|()| true).map_err(of_anchor)?,
        };
        self.is_settled = true;
        let standing = standing(reach).max(Standing::Agreed);
        Ok((RingMarks { salt: self.ring.salt(), base, synced: head, head, standing }, is_whole))
    }
}

/// Calls `sync` once both have the records. If the ring refuses them, the log gives them back.
fn write_side_by_side(
    (ring, head): (&mut Ring, &mut Appender),
    records: &[Record],
    sync: impl FnOnce(&Ring, &mut dyn FnMut() -> io::Result<()>) -> io::Result<()>,
) -> io::Result<()> {
    let mut has_ring_refused = false;
    let outcome = thread::scope(|scope| {
        let write = move || ring.write(records).map(|()| ring);
        let writing = thread::Builder::new().name("ring".into()).spawn_scoped(scope, write)?;
        head.append_with(records, |sync_log| {
            let written = writing.join().expect("a panic in the store is not survived");
            has_ring_refused = written.is_err();
            sync(written.map_err(of_anchor)?, sync_log)
        })
    });
    if has_ring_refused { outcome.and(head.take_back()) } else { outcome }
}

fn standing(reach: &Reach) -> Standing {
    reach.ring().map_or(Standing::Found, |marks| marks.standing)
}
