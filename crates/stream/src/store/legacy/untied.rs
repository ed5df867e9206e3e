//! What hidden files can show of themselves when a gap cuts them off from the checkpoint. Formats 1 to 3 did not record
//! which history their files were of (`journal/old-files.md`), and a later folder may have lost that record.

use std::collections::BTreeSet;
use std::io;

use scree_log::{Log, Record, Sought, Span, Writer};

use crate::Mark;
use crate::batch::Batch;
use crate::checkpoint::Checkpoint;
use crate::recovery::writer_epochs::WriterEpochs;
use crate::store::invalid;
use crate::store::stamps::Through;

/// Why no operator's word is taken for some files.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    #[error("the file of positions {0} has messages that this stream cannot have had; move it out of the data folder")]
    Alien(Span),
    #[error("the files around position {0} are of two histories; move those of the wrong one out of the data folder")]
    Contradiction(u64),
    #[error("this folder has had other files among positions {0}, which were proven; put those back")]
    Replaced(Span),
    #[error("read errors hide both ends of the file of positions {0}; mend the disk")]
    Unreadable(Span),
}

pub enum Proven {
    Through(u64),
    /// Its first batch is not the stream's, and so nor is any later one of that writer's.
    Refuted,
    Nothing,
    /// Read errors hide where the chain begins.
    Unknown,
}

/// Follows the hash chain up through `part`, from a `verified` batch or from one that opens an incarnation. That writes
/// one chain, so a batch is the stream's if the same one wrote its position by the stream's `epochs`.
pub fn last_proven(
    log: &Log,
    writer: Writer,
    part: Span,
    verified: &Through,
    epochs: &WriterEpochs,
) -> io::Result<Proven> {
    let (marks, has_read_errors) = marks_at(log, part.first - 1, |it| verified.get(&it).copied().unwrap_or(0))?;
    let (mut tip, mut proven) = (marks.first().copied().zip(epochs.at(part.first - 1)), None);
    let mut is_refuted = false;
    log.has_record(writer, part, |record| {
        let Ok(Batch { before, end, writer_epoch, .. }) = Batch::parse(record.body.clone()) else { return true };
        let epoch = writer_epoch.or(tip.filter(|&(mark, _)| mark == before).map(|(_, epoch)| epoch));
        let has_other_past = before.position == part.first - 1 && marks.first().is_some_and(|&mark| mark != before);
        let has_other_writer = epoch.zip(epochs.at(end.position)).is_some_and(|(own, streams)| own != streams);
        is_refuted = before.position < part.first && (has_other_past || has_other_writer);
        tip = epoch.map(|epoch| (end, epoch));
        let is_proven = epoch.is_some() && epoch == epochs.at(end.position) && part.contains(end.position);
        proven = is_proven.then_some(end.position).or(proven);
        !is_proven
    })?;
    Ok(match proven {
        Some(last) => Proven::Through(last),
        None if is_refuted => Proven::Refuted,
        None if has_read_errors || matches!(log.record_of(writer, part.first)?, Sought::Unreadable) => Proven::Unknown,
        None => Proven::Nothing,
    })
}

/// Compares the marks at both ends of each file in `stretch` with those that any other file has there, and with `known`.
/// The batches there must also be such as can have led to `saved`.
pub fn objection(log: &Log, stretch: Span, known: &[Mark], saved: &Checkpoint) -> io::Result<Option<Objection>> {
    let epochs = &saved.counts.writer_epochs;
    let is_alien = |batch: &Batch| {
        let position = batch.end.position;
        batch.has_signs() && position <= epochs.predated_through()
            || batch.writer_epoch.zip(epochs.at(position)).is_some_and(|(own, streams)| own != streams)
            || !batch.counts.iter().all(|&(producer, count)| saved.counts.may_follow(producer, count))
    };
    for (writer, file) in log.files_in(stretch) {
        let part = Span::new(file.first.max(stretch.first), file.last.min(stretch.last));
        if has_any(log, writer, part, is_alien)? {
            return Ok(Some(Objection::Alien(file)));
        }
        let mut is_unread = true;
        for position in [part.first - 1, part.last] {
            let (mut marks, has_read_errors) = marks_at(log, position, |_| u64::MAX)?;
            marks.extend(known.iter().filter(|mark| mark.position == position));
            if marks.iter().any(|mark| *mark != marks[0]) {
                return Ok(Some(Objection::Contradiction(position)));
            }
            is_unread &= has_read_errors;
        }
        if is_unread {
            return Ok(Some(Objection::Unreadable(file)));
        }
    }
    Ok(None)
}

/// Whether files in `stretch` that count as `verified` contradict others that do. Only an operator's word can
/// bring that about, or the trust that format 5 gave by itself.
pub fn has_trust_failed(log: &Log, stretch: Span, verified: &Through) -> io::Result<bool> {
    let through = |writer| verified.get(&writer).copied().unwrap_or(0);
    for (writer, file) in log.files_in(stretch).into_iter().filter(|&(writer, file)| file.first <= through(writer)) {
        for position in [file.first - 1, file.last.min(through(writer))] {
            let (marks, _) = marks_at(log, position, through)?;
            if marks.iter().any(|mark| *mark != marks[0]) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// The batches at both ends tell. If one is damaged, the others do.
fn has_any(log: &Log, writer: Writer, part: Span, test: impl Fn(&Batch) -> bool) -> io::Result<bool> {
    let test = |record: &Record| Batch::parse(record.body.clone()).ok().is_none_or(|batch| test(&batch));
    match (log.record_of(writer, part.first)?, log.record_of(writer, part.last)?) {
        (Sought::Found(first), Sought::Found(last)) => Ok(test(&first) || test(&last)),
        _ => log.has_record(writer, part, test),
    }
}

/// Of each writer's files up to `through`. Also says whether read errors may have hidden another.
fn marks_at(log: &Log, position: u64, through: impl Fn(Writer) -> u64) -> io::Result<(Vec<Mark>, bool)> {
    let files = log.files_in(Span::new(position, position + 1));
    let (mut marks, mut has_read_errors) = (Vec::new(), false);
    for writer in BTreeSet::from_iter(files.into_iter().map(|(writer, _)| writer)) {
        for sought in [position, position + 1].into_iter().filter(|&sought| sought <= through(writer)) {
            match log.record_of(writer, sought)? {
                Sought::Found(record) => {
                    let batch = Batch::parse(record.body).map_err(invalid)?;
                    marks.push(if sought == position { batch.end } else { batch.before });
                }
                Sought::Unreadable => has_read_errors = true,
                Sought::Absent => {}
            }
        }
    }
    Ok((marks, has_read_errors))
}
