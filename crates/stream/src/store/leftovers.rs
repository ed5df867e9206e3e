//! Reads the batches that a sender's files have beyond what they know to be saved.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use scree_log::{Disk, LooseFile, LooseRecords, Record, Ring, Span, Spans};

use super::anchor::Anchor;
use super::kept::Kept;
use super::member_anchor::MemberAnchor;
use super::reach::Reach;
use super::state::checkpoint_in;
use super::unsaved::Noted;
use crate::batch::Batch;
use crate::checkpoint::Checkpoint;
use crate::recovery::lineage::Lineage;
use crate::recovery::reach::GroupReach;
use crate::{Mark, Role, StreamId};

/// Opening a register writes it again, so a folder that must not change is given as an [`Overlay`](scree_log::Overlay).
#[derive(Default)]
pub struct Leftovers {
    /// By their ends. Several files may have the same.
    batches: BTreeMap<(u64, [u8; 32]), Batch>,
    /// What anchors know to be saved.
    saved: Vec<Mark>,
    /// Of the data folders and anchors that were read.
    pub streams: Vec<StreamId>,
    /// Each file or log that lacks positions which it must have had, with those.
    pub damage: Vec<(String, Spans)>,
    /// Files whose last write is torn or has rotted.
    scraps: Vec<String>,
    /// An anchor has said how far its log was synced.
    is_end_known: bool,
}

impl Leftovers {
    /// Takes a single sender's or a member's data folder, or an anchor. Says whether it is any of those.
    pub fn add_folder(&mut self, disk: Arc<dyn Disk>) -> io::Result<bool> {
        let (saved_through, names) = (self.note_stream(disk.clone())?, disk.list()?);
        let mut logged = Spans::default();
        for name in &names {
            let is_cut = name.ends_with(".aside");
            let span = self.add_after(&*disk, name, saved_through.filter(|_| !is_cut).unwrap_or(0))?;
            span.filter(|_| !is_cut).into_iter().for_each(|span| logged.insert(span));
        }
        if let Some(whole) = logged.hull() {
            let first = saved_through.map_or(whole.first, |saved| saved + 1);
            self.note_damage("the log", &logged, Span::new(first, whole.last));
        }
        let has_ring = names.iter().any(|name| name == Ring::NAME);
        if has_ring {
            self.streams.extend(Anchor::stored_stream(disk.clone()));
            self.add_ring(disk)?;
        }
        Ok(has_ring || saved_through.is_some() || names.iter().any(|name| LooseFile::from_name(name).is_some()))
    }

    /// Says whether it is the anchor of a sender's member. That has no messages, and only shows their stream.
    pub fn add_members_anchor(&mut self, disk: Arc<dyn Disk>) -> io::Result<bool> {
        let reach = MemberAnchor::open(Role::Sender, disk)?.last.as_ref().and_then(GroupReach::of_label);
        self.streams.extend(reach.map(|it| it.stream));
        Ok(reach.is_some())
    }

    /// Says whether a segment, or what a cut has left of one, can have that name.
    pub fn add_file(&mut self, disk: &dyn Disk, name: &str) -> io::Result<bool> {
        self.add_after(disk, name, 0).map(|span| span.is_some())
    }

    /// Gives the position of the data folder's checkpoint, if it has one.
    pub fn note_stream(&mut self, disk: Arc<dyn Disk>) -> io::Result<Option<u64>> {
        let checkpoint = stored_checkpoint(disk)?;
        self.streams.extend(checkpoint.as_ref().map(|it| it.stream));
        Ok(checkpoint.map(|it| it.mark.position))
    }

    /// The files that end in something unreadable, unless an anchor shows whether that was accepted.
    pub fn doubtful_ends(&self) -> &[String] {
        if self.is_end_known { &[] } else { &self.scraps }
    }

    /// In the order of their positions. They may be of several histories.
    pub(crate) fn unsaved(&mut self) -> impl Iterator<Item = &Batch> {
        while let Some(mark) = self.saved.pop() {
            self.saved.extend(self.batches.remove(&(mark.position, mark.digest.0)).map(|batch| batch.before));
        }
        self.batches.values()
    }

    /// Gives the positions that the file must have had, unless it is none of a log's.
    fn add_after(&mut self, disk: &dyn Disk, name: &str, position: u64) -> io::Result<Option<Span>> {
        let Some(file) = LooseFile::from_name(name) else { return Ok(None) };
        if file.span.is_some_and(|span| span.last <= position) {
            return Ok(file.span);
        }
        let LooseRecords { intact, due: span, has_scraps } = file.read(disk)?;
        let batches = parse(intact);
        let intact: Spans = batches.iter().map(Batch::span).collect();
        // A file that lacks its last positions is reported as damaged.
        if has_scraps && (span.is_empty() || intact.around(span.last).is_some()) {
            self.scraps.push(name.to_owned());
        }
        self.note_damage(name, &intact, Span::new(span.first.max(position + 1), span.last));
        self.add(batches.into_iter().filter(|batch| batch.end.position > position));
        Ok(Some(span))
    }

    fn note_damage(&mut self, name: &str, intact: &Spans, due: Span) {
        let lacked = intact.gaps_in(due);
        self.damage.extend((!lacked.is_empty()).then(|| (name.to_owned(), lacked)));
    }

    /// The ring also has batches that are long saved, or that were torn. The note says which count.
    fn add_ring(&mut self, anchor: Arc<dyn Disk>) -> io::Result<()> {
        let reach = Reach::open(anchor.clone(), Lineage::default(), true).map_err(io::Error::other)?;
        let last = match reach.ring() {
            Some(marks) => Some((marks.salt, marks.base.position)),
            None => Ring::stored_salt(&*anchor)?.map(|salt| (salt, 0)),
        };
        let found = parse(Ring::open(anchor, last, 0)?.1.records);
        let noted = reach.ring().map_or_else(|| Noted::salvage(&found), |marks| Noted::find(marks, &found, &[]));
        if let Some(marks) = reach.ring() {
            self.is_end_known = true;
            let intact: Spans = noted.batches.iter().map(Batch::span).collect();
            self.note_damage(Ring::NAME, &intact, Span::new(marks.base.position + 1, marks.synced.position));
        }
        self.saved.extend(reach.saved().map(|(_, saved)| saved.mark));
        self.add(noted.batches.into_iter());
        Ok(())
    }

    fn add(&mut self, batches: impl Iterator<Item = Batch>) {
        self.batches.extend(batches.map(|batch| ((batch.end.position, batch.end.digest.0), batch)));
    }
}

/// Of a single end's data folder or a member's.
pub fn stored_checkpoint(disk: Arc<dyn Disk>) -> io::Result<Option<Checkpoint>> {
    match scree_group::stored_snapshot(disk.clone())? {
        Some(snapshot) => checkpoint_in(&snapshot),
        None => Ok(Kept::open(disk, "checkpoint")?.into_value()),
    }
}

fn parse(records: Vec<Record>) -> Vec<Batch> {
    records.into_iter().filter_map(|record| Batch::parse(record.body).ok()).collect()
}
