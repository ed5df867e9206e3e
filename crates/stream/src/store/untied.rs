//! Files from before there were writer epochs, which a gap cuts off from the checkpoint (`journal/old-files.md`).
//!
//! The programs that wrote them served them on trust. So does this one, once no disk has anything else for their
//! positions, and unless they disagree with each other or with what is known.

use std::collections::BTreeSet;
use std::io;

use scree_log::{Log, Sought, Span};

use super::invalid;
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
    for (_, file) in log.files_in(stretch) {
        let mut is_unread = true;
        for position in [file.first.max(stretch.first) - 1, file.last.min(stretch.last)] {
            let (mut marks, has_read_errors) = marks_at(log, position)?;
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

/// Also says whether read errors may have hidden another.
fn marks_at(log: &Log, position: u64) -> io::Result<(Vec<Mark>, bool)> {
    let files = log.files_in(Span::new(position, position + 1));
    let (mut marks, mut has_read_errors) = (Vec::new(), false);
    for writer in BTreeSet::from_iter(files.into_iter().map(|(writer, _)| writer)) {
        for sought in [position, position + 1] {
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
