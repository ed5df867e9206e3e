//! Puts the log together again from the segments and the register.

use std::collections::BTreeMap;
use std::io;

use scree_log::{Cursor, Cut, Log, Offcut, Record, Tag};

use super::OpenError;
use crate::entry::{Entry, Kind, Point};
use crate::stranded::batch_after;

pub struct Replay {
    pub entries: Vec<Entry>,
    /// Where the last of their batches ends, or else the snapshot.
    pub position: u64,
    /// The segments go further, which no crash explains.
    pub is_damaged: bool,
    /// The log may turn out to go further, once read errors have passed.
    pub is_unreadable: bool,
}

/// Follows the log from `start` for as long as it has no gap. `registered` are the entries that are not batches.
///
/// A backup can have files of different moments. So each entry must have been stored with the digest that it gets here.
pub fn replay(log: &Log, start: Point, registered: &[Entry], mut bytes_left: usize) -> Result<Replay, OpenError> {
    let is_adoption = |entry: &Entry| matches!(entry.kind, Kind::Adopt { .. });
    // A crash has come between an adoption's snapshot and its cut.
    let is_cut_due = registered.iter().any(|entry| entry.point == start && is_adoption(entry));
    let mut registered = registered.iter().filter(|entry| entry.point.index > start.index).peekable();
    let (mut cursor, mut entries, mut end) = (Cursor::new(log, start.position + 1), Vec::new(), start);
    loop {
        let next = match registered.next_if(|entry| entry.point.index == end.index + 1) {
            Some(stored) => end.next(stored.kind, stored.body.clone()).filter(|next| next == stored),
            // Its batches are stored only once it is the snapshot.
            None if entries.iter().rev().take_while(|it: &&Entry| it.span().is_none()).any(is_adoption) => None,
            None => cursor.read_tagged(|record, tag| batch_after(end, record).filter(|it| it.point.digest == tag))?,
        };
        let Some(entry) = next else { break };
        bytes_left = bytes_left.checked_sub(entry.bytes()).ok_or(OpenError::TooLong)?;
        end = entry.point;
        entries.push(entry);
    }
    let position = entries.iter().rev().find_map(Entry::span).map_or(start.position, |span| span.last);
    let is_damaged = log.reach() > position && !is_cut_due;
    let is_unreadable = is_damaged && cursor.has_read_errors() || log.unread_through() > position;
    Ok(Replay { entries, position, is_damaged, is_unreadable })
}

/// Beside the batches that were replayed, such a backup can have others at the same positions. No reader may find those.
pub fn cut_dead_copies(log: &Log, start: Point, entries: &[Entry], cut: Cut) -> io::Result<()> {
    let bodies: BTreeMap<u64, _> = entries.iter().filter_map(|it| Some((it.span()?.first, &it.body))).collect();
    log.cut_where(start.position, cut, |record| bodies.get(&record.span.first) != Some(&&record.body))
}

/// The batches beyond `position` that this start or an earlier one has set aside, within `bytes_left`.
pub fn stranded(log: &Log, position: u64, mut bytes_left: usize) -> io::Result<BTreeMap<(u64, Tag), Record>> {
    let mut batches = BTreeMap::new();
    for offcut in log.offcuts()?.iter().rev().filter(|offcut| may_follow(offcut, position)) {
        if bytes_left == 0 {
            break;
        }
        log.read_tagged_offcut(offcut, |record, tag| {
            if let Some(tag) = tag.filter(|_| record.span.first > position) {
                bytes_left = bytes_left.saturating_sub(record.body.len());
                batches.insert((record.span.first, tag), record);
            }
            Ok(())
        })?;
    }
    Ok(batches)
}

pub fn may_follow(offcut: &Offcut, position: u64) -> bool {
    offcut.span().last > position && matches!(offcut.cut, Cut::Stranded(_) | Cut::Doubtful)
}
