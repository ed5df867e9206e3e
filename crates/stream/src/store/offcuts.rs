//! What becomes of the batches that a cut has set aside (`journal/setting-aside.md`).
//!
//! A file goes once the log is seen to hold each of its batches again. It fills a hole if the hash chain leads from it to
//! a mark of the stream. One that the stream may have gone on without stays until an operator salvages or removes it.

use std::collections::BTreeMap;
use std::io;

use scree_log::{Cursor, Cut, Log, Offcut, Record, Span, Spans};

use crate::Mark;
use crate::batch::Batch;
use crate::limits::OFFCUT_BYTES_PER_TENDING;

#[derive(Default)]
pub struct Offcuts {
    /// By name, what the log had around each file when that was last read in vain.
    seen: BTreeMap<String, Surroundings>,
    /// The positions at which the stream may lack messages that were accepted.
    pub reported: Spans,
}

/// The log that the files are compared with.
pub struct Yardstick<'a> {
    pub log: &'a Log,
    pub held: Spans,
    pub pruned_through: u64,
    /// The checkpoint's. What follows it may yet be cut.
    pub saved: Mark,
    /// The one in which the group had last taken batches by then, or 0.
    pub recovery_epoch: u32,
    /// A receiver's batches have all come from a sender's log, so none is the last copy of what was only accepted.
    pub is_senders: bool,
}

#[derive(PartialEq)]
struct Surroundings {
    held: Spans,
    pruned_through: u64,
    saved_through: u64,
}

enum Verdict {
    Needless,
    Contradicted,
    /// These follow on from each other, and belong in a hole.
    Fills(Vec<Batch>),
    Undecided,
    Unreadable,
}

impl Offcuts {
    pub fn open(log: &Log) -> Offcuts {
        // A listing that fails is repeated, and reported, by the first tending.
        Offcuts { reported: reported(&log.offcuts().unwrap_or_default()), ..Offcuts::default() }
    }

    /// Does one tending's share. It ends early to give batches that the log is to take back.
    pub fn tend(&mut self, yardstick: &Yardstick, bytes_read: &mut u64) -> io::Result<Option<Vec<Batch>>> {
        let (log, offcuts) = (yardstick.log, yardstick.log.offcuts()?);
        self.reported = reported(&offcuts);
        for offcut in offcuts {
            let (name, surroundings) = (offcut.name(), yardstick.around(offcut.span()));
            if self.seen.get(&name) == Some(&surroundings) || *bytes_read >= OFFCUT_BYTES_PER_TENDING {
                continue;
            }
            self.seen.remove(&name);
            match yardstick.judge(&offcut, bytes_read)? {
                Verdict::Needless => log.judge_offcut(&offcut, Cut::Void)?,
                Verdict::Contradicted => log.judge_offcut(&offcut, Cut::Contradicted)?,
                Verdict::Fills(batches) => return Ok(Some(batches)),
                Verdict::Undecided => drop(self.seen.insert(name, surroundings)),
                Verdict::Unreadable => {}
            }
        }
        self.reported = reported(&log.offcuts()?);
        Ok(None)
    }
}

/// Each file's records and its salt. A start that comes to do this again makes the same files.
pub fn runs_to_set_aside<'a>(batches: impl Iterator<Item = &'a Batch>) -> Vec<(Vec<Record>, u64)> {
    let file = |run: &[&Batch]| {
        let salt = u64::from_le_bytes(*run[run.len() - 1].end.digest.0.first_chunk().expect("a digest is longer"));
        (run.iter().map(|batch| batch.record()).collect(), salt)
    };
    Vec::from_iter(batches).chunk_by(|one, next| one.end == next.before).map(file).collect()
}

fn reported(offcuts: &[Offcut]) -> Spans {
    offcuts.iter().filter(|offcut| offcut.cut != Cut::Superseded).map(Offcut::span).collect()
}

impl Yardstick<'_> {
    fn around(&self, Span { first, last }: Span) -> Surroundings {
        Surroundings {
            held: self.held.within(&Spans::from_iter([Span::new(first, last + 1)])),
            pruned_through: self.pruned_through.clamp(first - 1, last),
            saved_through: self.saved.position.clamp(first - 1, last + 1),
        }
    }

    fn judge(&self, offcut: &Offcut, bytes_read: &mut u64) -> io::Result<Verdict> {
        let due = Span::new(offcut.span().first.max(self.pruned_through + 1), offcut.span().last);
        let lacked = self.held.gaps_in(due);
        // Within one recovery epoch Raft replaces only what was never committed.
        let is_superseded = offcut.cut == Cut::Superseded
            || self.recovery_epoch > 0 && offcut.cut == Cut::Stranded(self.recovery_epoch);
        if lacked.is_empty() && offcut.cut == Cut::Contradicted {
            return Ok(Verdict::Undecided);
        } else if due.is_empty() {
            let may_be_last_copy = self.is_senders && !is_superseded;
            return if may_be_last_copy { self.judge_pruned(offcut, bytes_read) } else { Ok(Verdict::Needless) };
        } else if due.first > self.saved.position && lacked.positions() == due.last + 1 - due.first {
            return Ok(Verdict::Undecided);
        }
        let (batches, is_readable) = self.read(offcut, due, bytes_read)?;
        if let Some(run) = self.find_filling(&batches)? {
            return Ok(Verdict::Fills(run.to_vec()));
        }
        let (mut cursor, mut is_needless) = (Cursor::new(self.log, due.first), lacked.is_empty());
        for batch in &batches {
            cursor.seek(batch.span().first.max(due.first));
            match cursor.read()? {
                Some(own) if own.body == batch.bytes => {}
                Some(own) if own.span.last <= self.saved.position && is_superseded => {}
                Some(own) if own.span.last <= self.saved.position && offcut.cut != Cut::Contradicted => {
                    return Ok(Verdict::Contradicted);
                }
                _ => is_needless = false,
            }
        }
        Ok(match (is_readable, is_needless) {
            (false, _) => Verdict::Unreadable,
            (true, true) => Verdict::Needless,
            (true, false) => Verdict::Undecided,
        })
    }

    /// That the log has pruned its positions does not show that it had these batches there. Only the hash chain can.
    fn judge_pruned(&self, offcut: &Offcut, bytes_read: &mut u64) -> io::Result<Verdict> {
        let last = offcut.span().last;
        let (batches, is_readable) = self.read(offcut, Span::new(last, last), bytes_read)?;
        let is_of_stream = self.mark_at(last)?.is_some_and(|mark| batches.iter().any(|batch| batch.end == mark));
        Ok(match (is_readable, is_of_stream) {
            (_, true) => Verdict::Needless,
            (true, false) => Verdict::Contradicted,
            (false, false) => Verdict::Unreadable,
        })
    }

    /// Gives the batches that end within `due`, and says whether the device has read all of the file.
    fn read(&self, offcut: &Offcut, due: Span, bytes_read: &mut u64) -> io::Result<(Vec<Batch>, bool)> {
        *bytes_read += offcut.bytes();
        let mut batches = Vec::new();
        let is_readable = self.log.read_offcut(offcut, |record| {
            batches.extend(Batch::parse(record.body).ok().filter(|batch| due.contains(batch.end.position)));
            Ok(())
        })?;
        Ok((batches, is_readable))
    }

    /// A batch of another history can begin at a mark of this one, so only the end of a run proves it.
    fn find_filling<'a>(&self, batches: &'a [Batch]) -> io::Result<Option<&'a [Batch]>> {
        let is_wanted =
            |batch: &Batch| batch.end.position <= self.saved.position && !self.held.gaps_in(batch.span()).is_empty();
        let runs = batches.chunk_by(|one, next| one.end == next.before && is_wanted(one) == is_wanted(next));
        for run in runs.rev().filter(|run| is_wanted(&run[0])) {
            let end = run[run.len() - 1].end;
            if self.mark_at(end.position)? == Some(end) {
                return Ok(Some(run));
            }
        }
        Ok(None)
    }

    fn mark_at(&self, position: u64) -> io::Result<Option<Mark>> {
        if position == self.saved.position {
            return Ok(Some(self.saved));
        }
        Ok(Cursor::new(self.log, position + 1)
            .read()?
            .and_then(|it| Batch::parse(it.body).ok())
            .map(|next| next.before))
    }
}
