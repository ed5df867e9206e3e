//! Files from before there were writer epochs, which a gap cuts off from the checkpoint (`journal/old-files.md`).
//!
//! The programs that wrote them served them on trust. So does this one, once no disk has anything else for their
//! positions, and unless they are of a later format, or disagree with each other or with what is known.

use std::collections::BTreeSet;
use std::io;

use scree_log::{Cursor, Log, Sought, Span, Writer};

use super::invalid;
use super::stamps::Through;
use crate::Mark;
use crate::batch::Batch;

pub enum Agreement {
    Whole,
    Broken,
    /// Read errors hide both ends of a file.
    Unknown,
}

/// Compares the marks at both ends of each file in `stretch` with those that any other file has there, and with `known`.
pub fn agreement(log: &Log, stretch: Span, known: &[Mark]) -> io::Result<Agreement> {
    for (writer, file) in log.files_in(stretch) {
        let part = Span::new(file.first.max(stretch.first), file.last.min(stretch.last));
        if is_of_a_later_format(log, writer, part)? {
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

/// A batch at either end tells. If both are damaged, the others do.
fn is_of_a_later_format(log: &Log, writer: Writer, part: Span) -> io::Result<bool> {
    for position in [part.last, part.first] {
        if let Sought::Found(record) = log.record_of(writer, position)? {
            return Ok(Batch::parse(record.body).map_err(invalid)?.has_signs());
        }
    }
    let mut has_signs = false;
    Cursor::of_writer(log, writer).survey(part, |record| {
        Batch::parse(record.body.clone()).map(|batch| has_signs |= batch.has_signs()).map_err(invalid)
    })?;
    Ok(has_signs)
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
