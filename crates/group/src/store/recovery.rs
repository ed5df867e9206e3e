//! Puts the log together again from the segments and the register.

use std::io;

use scree_log::{Cursor, Log};

use crate::entry::{Entry, Kind, Point};

pub struct Replay {
    pub entries: Vec<Entry>,
    /// Where the last of their batches ends, or else the snapshot.
    pub position: u64,
    /// The segments go further, which no crash explains.
    pub is_damaged: bool,
}

/// Follows the log from `start` for as long as it has no gap. `registered` are the entries that are not batches.
pub fn replay(
    log: &Log,
    start: Point,
    registered: &[Entry],
    vet: impl FnOnce(&[Entry]) -> usize,
) -> io::Result<Replay> {
    let is_adoption = |entry: &Entry| matches!(entry.kind, Kind::Adopt { .. });
    // A crash has come between an adoption's snapshot and its cut.
    let is_cut_due = registered.iter().any(|entry| entry.point == start && is_adoption(entry));
    let mut registered = registered.iter().filter(|entry| entry.point.index > start.index).peekable();
    let mut cursor = Some(Cursor::new(log, start.position + 1)).filter(|_| !is_cut_due);
    let (mut entries, mut end, mut verified) = (Vec::new(), start, 0);
    loop {
        let next = if let Some(stored) = registered.next_if(|entry| entry.point.index == end.index + 1) {
            if end.next(stored.kind, stored.body.clone()).as_ref() != Some(stored) {
                // The files are of different times, and the batches since the last such entry of another log.
                entries.truncate(verified);
                break;
            }
            cursor.take_if(|_| is_adoption(stored));
            verified = entries.len() + 1;
            Some(stored.clone())
        } else {
            cursor.as_mut().map_or(Ok(None), |cursor| read_batch(cursor, end))?
        };
        let Some(entry) = next else { break };
        end = entry.point;
        entries.push(entry);
    }
    entries.truncate(vet(&entries));
    let position = entries.iter().rev().find_map(Entry::span).map_or(start.position, |span| span.last);
    Ok(Replay { entries, position, is_damaged: log.reach() > position && !is_cut_due })
}

fn read_batch(cursor: &mut Cursor, after: Point) -> io::Result<Option<Entry>> {
    let record = cursor.read()?.filter(|record| record.span.first == after.position + 1);
    Ok(record.and_then(|it| after.next(Kind::Batch { count: (it.span.last - after.position) as u32 }, it.body)))
}
