//! What a group's committed entries add up to. Every member keeps it, so that any can lead at once.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::{Verified, decode, encode};
use scree_group::{Entry, Introduction, Kind, Point, Roster, Snapshot};

use crate::Revision;
use crate::batch::{Batch, whole_requests};
use crate::checkpoint::Checkpoint;
use crate::job::{GroupState, Purpose, Term};
use crate::receiver::ReaderRecords;
use crate::recovery::anchored::AnchorState;
use crate::recovery::lineage::Lineage;
use crate::recovery::tenure::Handoff;
use crate::retention::Refusals;
use crate::store::{Recovered, decode_state};

const OWN: &str = "a member of this group has written it";

#[derive(Default)]
pub struct Applied {
    /// As of the last entry.
    pub notes: Notes,
    /// The last point up to which all is saved, and the state there. It is the next snapshot.
    saved_point: Point,
    saved_notes: Notes,
    /// `None` until an empty group has adopted the far end's.
    saved: Option<Checkpoint>,
    /// The entries after that point.
    later: VecDeque<Later>,
}

/// What a lone end has in its anchor and its small files.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Notes {
    term: Term,
    lineage: Lineage,
    pub anchor: AnchorState,
    pub handoff: Option<Handoff>,
    pub refusals: Refusals,
    #[borsh(deserialize_with = "Revision::read_if_any")]
    revision: Option<Revision>,
    #[borsh(deserialize_with = "ReaderRecords::read_if_any")]
    readers: ReaderRecords,
}

/// Replaces one of the [`Notes`].
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Note {
    Term(Term),
    Lineage(Lineage),
    Anchor(Box<AnchorState>),
    Handoff(Option<Handoff>),
    Refusals(Refusals),
    /// Stored, and without meaning.
    Reserved(u64),
    Revision(Revision),
    Readers(ReaderRecords),
}

struct Later {
    point: Point,
    change: Change,
    /// The last batch so far is the front of a request.
    is_inside_request: bool,
}

enum Change {
    None,
    Batch(Batch),
    Note(Note),
}

impl Applied {
    pub fn restore(snapshot: &Snapshot) -> Applied {
        if snapshot.is_blank() {
            return Applied::default();
        }
        let (stored, checkpoint) = decode_state(&snapshot.state).expect(OWN);
        let mut notes: Notes = decode(&stored).expect(OWN);
        // Format 4 lacks the last fields, and kept no revision before the first change.
        if stored.len() < encode(&notes).len() {
            notes.revision.get_or_insert(Revision::origin(checkpoint.stream));
        }
        let (saved_point, saved, later) = (snapshot.point, Some(checkpoint), VecDeque::new());
        Applied { saved_notes: notes.clone(), notes, saved_point, saved, later }
    }

    /// `parsed` spares a leader from reading its own batch again.
    pub fn apply(&mut self, Entry { point, kind, body }: Entry, parsed: Option<Batch>) {
        let change = match kind {
            Kind::Batch { .. } => Change::Batch(parsed.unwrap_or_else(|| Batch::parse(body).expect(OWN))),
            Kind::Note => Change::Note(decode(&body).expect(OWN)),
            // All disks may have gone back, so the two ends must compare their logs.
            Kind::Elected { is_cold: true, .. } | Kind::ElectedCold { .. } => Change::Note(Note::Handoff(None)),
            _ => Change::None,
        };
        let mut is_inside_request = self.is_inside_request();
        match &change {
            Change::Batch(batch) => is_inside_request = batch.is_continued,
            Change::Note(note) => self.notes.apply(note.clone()),
            Change::None => {}
        }
        self.later.push_back(Later { point, change, is_inside_request });
    }

    /// The receiver has all whole requests up to `position`.
    pub fn save_through(&mut self, position: u64) {
        let covered = self.later.partition_point(|it| it.point.position <= position);
        let whole = self.later.range(..covered).rposition(|it| !it.is_inside_request).map_or(0, |last| last + 1);
        for Later { point, change, .. } in self.later.drain(..whole) {
            self.saved_point = point;
            match change {
                Change::Batch(batch) => self.saved.as_mut().expect("batches follow a checkpoint").advance(&batch),
                Change::Note(note) => self.saved_notes.apply(note),
                Change::None => {}
            }
        }
    }

    pub fn is_inside_request(&self) -> bool {
        self.later.back().is_some_and(|last| last.is_inside_request)
    }

    pub fn saved(&self) -> Option<&Checkpoint> {
        self.saved.as_ref()
    }

    pub fn saved_point(&self) -> Point {
        self.saved_point
    }

    /// Of the last entry.
    pub fn point(&self) -> Point {
        self.later.back().map_or(self.saved_point, |last| last.point)
    }

    /// The end of the last whole request. The front of a torn one is never accepted.
    pub fn whole_through(&self) -> u64 {
        self.later.iter().rfind(|it| !it.is_inside_request).map_or(self.saved_point, |last| last.point).position
    }

    pub fn compaction(&self) -> Option<GroupState> {
        let (notes, checkpoint) = (encode(&self.saved_notes), self.saved.clone()?);
        Some(GroupState { purpose: Purpose::Compaction, point: self.saved_point, notes, checkpoint })
    }

    /// The state that goes on from `checkpoint`, in place of all batches so far.
    pub fn adoption(&self, checkpoint: Checkpoint) -> GroupState {
        GroupState { purpose: Purpose::Adoption, point: self.point(), notes: encode(&self.notes), checkpoint }
    }

    /// What a new leader starts from, as a lone end does from its disks.
    ///
    /// A cold election commits all that it finds, even a write that a backup caught and the stream went on without. So a
    /// receiver then needs confirmation of all that is not known to be saved.
    pub fn recovered(&self, needs_confirming: bool) -> Recovered {
        let batch = |it: &Later| if let Change::Batch(batch) = &it.change { Some(batch.clone()) } else { None };
        let mut batches: Vec<Batch> = self.later.iter().filter_map(batch).collect();
        batches.truncate(whole_requests(&batches).len());
        let unconfirmed = batches.last().filter(|_| needs_confirming);
        Recovered {
            unconfirmed_from: unconfirmed.map(|_| self.saved_point.position + 1),
            reach: unconfirmed.map_or(0, |last| last.end.position),
            term: self.notes.term,
            lineage: self.notes.lineage,
            anchor: self.notes.anchor,
            revision: self.notes.revision,
            readers: self.notes.readers.clone(),
            has_anchored_refusals: true,
            checkpoint: self.saved.clone(),
            batches,
            own_through: u64::MAX,
            ..Recovered::default()
        }
    }
}

impl Notes {
    /// Of a lone end that becomes a group.
    pub fn of(lone: &Recovered, roster: &Verified<Roster>) -> Notes {
        let Recovered { term, lineage, mut anchor, revision, .. } = *lone;
        // It has brought its anchor along, so it is the machine that had the last session.
        if anchor.partner.is_some() && !anchor.has_missed_sessions {
            anchor.id = AnchorState::id_of_group(Introduction::first(roster));
        }
        Notes {
            term,
            lineage,
            anchor,
            handoff: None,
            refusals: lone.retention.refusals.clone(),
            revision,
            readers: lone.readers.clone(),
        }
    }

    fn apply(&mut self, note: Note) {
        match note {
            Note::Term(term) => self.term = term,
            Note::Lineage(lineage) => self.lineage = lineage,
            Note::Anchor(anchor) => self.anchor = *anchor,
            Note::Handoff(handoff) => self.handoff = handoff,
            Note::Refusals(refusals) => self.refusals = refusals,
            Note::Revision(revision) => self.revision = Some(revision),
            Note::Readers(readers) => self.readers = readers,
            Note::Reserved(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_front_of_a_request_does_not_count_as_synced() {
        let mut applied = Applied::default();
        let ends = [(5, true), (10, false), (42, true)].map(|(position, is_inside_request)| {
            let point = Point { position, ..Point::default() };
            applied.later.push_back(Later { point, change: Change::None, is_inside_request });
            applied.whole_through()
        });
        assert_eq!(ends, [0, 10, 10]);
    }
}
