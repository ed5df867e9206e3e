//! What a group's committed entries add up to. Every member keeps it, so that any can lead at once.

use std::collections::VecDeque;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{Verified, decode, encode};
use scree_group::{Entry, Introduction, Kind, Point, Roster, Snapshot};

use super::drain::Drain;
use crate::Revision;
use crate::batch::{Batch, whole_requests};
use crate::checkpoint::Checkpoint;
use crate::given_up::GivenUp;
use crate::job::{GroupState, Purpose, Term};
use crate::limits::ANCHORED_INCARNATIONS_MAX;
use crate::progress::ReaderRecords;
use crate::recovery::admission::Tip;
use crate::recovery::anchored::AnchorState;
use crate::recovery::lineage::Lineage;
use crate::recovery::reach::{GroupReach, Seating};
use crate::recovery::tenure::Handoff;
use crate::recovery::writer_epochs::WriterEpoch;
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
    /// Where the latest incarnations took over, the last first.
    ancestors: VecDeque<Tip>,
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
    /// `None` until the group's first such order.
    #[borsh(deserialize_with = "read_or_zeros")]
    pub drain: Option<Drain>,
    /// Since the last session was established. The leader that gives messages up is seldom the one that goes on.
    #[borsh(deserialize_with = "read_or_zeros")]
    pub given_up: GivenUp,
    /// A session has been established since the last cold election.
    #[borsh(deserialize_with = "read_or_zeros")]
    pub has_caught_up: bool,
    #[borsh(deserialize_with = "read_or_zeros")]
    deposit: Bytes,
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
    Drain(Drain),
    /// Adds to it.
    GivenUp(GivenUp),
    Deposit(Bytes),
    /// Stands for a cold election, and is never stored. All disks may have gone back, so the ends must compare their logs.
    StartedCold,
}

struct Later {
    point: Point,
    change: Change,
    /// The last batch so far is the front of a request.
    is_inside_request: bool,
    /// Of that batch.
    writer_epoch: Option<WriterEpoch>,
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
        let writer_epochs = &checkpoint.counts.writer_epochs;
        let tip_at = |(position, _)| Tip { position, writer_epoch: writer_epochs.at(position) };
        let ancestors = writer_epochs.iter().rev().take(ANCHORED_INCARNATIONS_MAX).map(tip_at).collect();
        let (saved_point, saved, later) = (snapshot.point, Some(checkpoint), VecDeque::new());
        Applied { saved_notes: notes.clone(), notes, saved_point, saved, later, ancestors }
    }

    /// `parsed` spares a leader from reading its own batch again.
    pub fn apply(&mut self, Entry { point, kind, body }: Entry, parsed: Option<Batch>) {
        let change = match kind {
            Kind::Batch { .. } => Change::Batch(parsed.unwrap_or_else(|| Batch::parse(body).expect(OWN))),
            Kind::Note => Change::Note(decode(&body).expect(OWN)),
            Kind::Elected { is_cold: true, .. } | Kind::ElectedCold { .. } => Change::Note(Note::StartedCold),
            _ => Change::None,
        };
        let mut is_inside_request = self.is_inside_request();
        let mut writer_epoch =
            self.later.back().map_or_else(|| self.saved_tip().writer_epoch, |last| last.writer_epoch);
        match &change {
            Change::Batch(batch) => {
                if batch.writer_epoch.is_some() {
                    self.ancestors.push_front(Tip { position: batch.before.position, writer_epoch });
                    self.ancestors.truncate(ANCHORED_INCARNATIONS_MAX);
                }
                (is_inside_request, writer_epoch) = (batch.is_continued, batch.writer_epoch.or(writer_epoch))
            }
            Change::Note(note) => self.notes.apply(note.clone()),
            Change::None => {}
        }
        self.later.push_back(Later { point, change, is_inside_request, writer_epoch });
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
    pub fn whole_tip(&self) -> Tip {
        let last = self.later.iter().rfind(|it| !it.is_inside_request);
        last.map_or_else(|| self.saved_tip(), |it| Tip { position: it.point.position, writer_epoch: it.writer_epoch })
    }

    /// `None` while the log is blank. `writer_epoch` is that of the batches that are to follow, if that is known.
    pub fn reach(&self, seating: Seating, writer_epoch: Option<WriterEpoch>) -> Option<GroupReach> {
        let (epoch, tip) = (self.notes.term.ballot.map_or(0, |ballot| ballot.epoch), self.whole_tip());
        let next = Some(Tip { position: 0, writer_epoch }).filter(|_| writer_epoch != tip.writer_epoch);
        let mut tips = next.into_iter().chain([tip]).chain(self.ancestors.iter().copied());
        Some(GroupReach {
            stream: self.saved.as_ref()?.stream,
            rank: self.point().rank(),
            epoch,
            seating,
            // A log that is catching up is still short of what was output.
            tip: if self.notes.anchor.output.position > tip.position { self.notes.anchor.output } else { tip },
            ancestry: std::array::from_fn(|_| tips.next().unwrap_or_default()),
            is_drained: self.notes.drain.is_some_and(|drain| drain.is_drained),
            reused: self.notes.anchor.reused,
            bookmarks: self.notes.anchor.bookmarks,
            partner: self.notes.anchor.partner,
            generation: self.notes.anchor.generation.max(self.notes.anchor.confirmed),
        })
    }

    fn saved_tip(&self) -> Tip {
        let position = self.saved_point.position;
        Tip { position, writer_epoch: self.saved.as_ref().and_then(|saved| saved.counts.writer_epochs.at(position)) }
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
            deposit: self.notes.deposit.clone(),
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
            drain: lone.is_drained.then(|| Drain::new(true, None)),
            given_up: GivenUp::default(),
            has_caught_up: false,
            deposit: lone.deposit.clone(),
        }
    }

    fn apply(&mut self, note: Note) {
        match note {
            Note::Term(term) => self.term = term,
            Note::Lineage(lineage) => self.lineage = lineage,
            Note::Anchor(anchor) => self.anchor = *anchor,
            Note::Handoff(None) => self.handoff = None,
            Note::Handoff(handoff) => {
                (self.handoff, self.given_up, self.has_caught_up) = (handoff, GivenUp::default(), true)
            }
            Note::StartedCold => (self.handoff, self.has_caught_up) = (None, false),
            Note::Refusals(refusals) => self.refusals = refusals,
            Note::Revision(revision) => self.revision = Some(revision),
            Note::Readers(readers) => self.readers = readers,
            Note::Drain(drain) => self.drain = Some(drain),
            Note::GivenUp(given_up) => self.given_up.add(&given_up),
            Note::Deposit(value) => self.deposit = value,
            Note::Reserved(_) => {}
        }
    }
}

/// The notes of format 4 end before this field.
fn read_or_zeros<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
    T::deserialize_reader(&mut reader.chain(io::repeat(0)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_front_of_a_request_does_not_count_as_synced() {
        let mut applied = Applied::default();
        let ends = [(5, true), (10, false), (42, true)].map(|(position, is_inside_request)| {
            let point = Point { position, ..Point::default() };
            applied.later.push_back(Later { point, change: Change::None, is_inside_request, writer_epoch: None });
            applied.whole_tip().position
        });
        assert_eq!(ends, [0, 10, 10]);
    }
}
