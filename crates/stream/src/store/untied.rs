//! Files from before there were writer epochs, which a gap cuts off from the checkpoint (`journal/old-files.md`).
//!
//! The programs that wrote them served them on trust. So does this one, once no disk has anything else for their
//! positions, and unless something that is known speaks against them.
//!
//! Later files are never taken on trust, but their writer epochs may prove them.

use std::collections::BTreeSet;
use std::io;

use scree_log::{Log, Record, Sought, Span, Writer};

use super::invalid;
use super::stamps::Through;
use crate::Mark;
use crate::batch::Batch;
use crate::checkpoint::Checkpoint;
use crate::recovery::writer_epochs::WriterEpochs;

pub enum Agreement {
    Whole,
    Broken,
    /// Read errors hide both ends of a file.
    Unknown,
}

pub enum Proven {
    Through(u64),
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
    log.has_record(writer, part, |record| {
        let Ok(Batch { before, end, writer_epoch, .. }) = Batch::parse(record.body.clone()) else { return true };
        let epoch = writer_epoch.or(tip.filter(|&(mark, _)| mark == before).map(|(_, epoch)| epoch));
        tip = epoch.map(|epoch| (end, epoch));
        let is_proven = epoch.is_some() && epoch == epochs.at(end.position) && part.contains(end.position);
        proven = is_proven.then_some(end.position).or(proven);
        !is_proven
    })?;
    Ok(match proven {
        Some(last) => Proven::Through(last),
        None if has_read_errors || matches!(log.record_of(writer, part.first)?, Sought::Unreadable) => Proven::Unknown,
        None => Proven::Nothing,
    })
}

/// Compares the marks at both ends of each file in `stretch` with those that any other file has there, and with `known`.
/// The batches there must also be such as can have led to `saved`.
pub fn agreement(log: &Log, stretch: Span, known: &[Mark], saved: &Checkpoint) -> io::Result<Agreement> {
    let is_alien = |batch: &Batch| {
        batch.has_signs() || !batch.counts.iter().all(|&(producer, count)| saved.counts.may_follow(producer, count))
    };
    for (writer, file) in log.files_in(stretch) {
        let part = Span::new(file.first.max(stretch.first), file.last.min(stretch.last));
        if has_any(log, writer, part, is_alien)? {
            return Ok(Agreement::Broken);
        }
        let mut is_unread = true;
        for position in [part.first - 1, part.last] {
            let (mut marks, has_read_errors) = marks_at(log, position, |_| u64::MAX)?;
            marks.extend(known.iter().filter(|mark| mark.position == position));
            if marks.iter().any(|mark| *mark != marks[0]) {
                return Ok(Agreement::Broken);
            }
            is_unread &= has_read_errors;
        }
        if is_unread {
            return Ok(Agreement::Unknown);
        }
    }
    Ok(Agreement::Whole)
}

/// Whether files in `stretch` that count as `verified` contradict others that do. Only trust can bring that about.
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
