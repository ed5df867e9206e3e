//! Shows whether state that is kept beside the receiver, such as consumers' offsets, has been put back.
//!
//! No site can tell that it is a backup of itself. So the state's owner stores a [`Revision`] with each change, has the
//! sender keep that too, and answers only then. State with a lower revision than the sender's is old
//! (`journal/offset-revisions.md`).

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::StreamId;
use crate::recovery::admission::{Assurance, Meeting, Terms};
use crate::recovery::lineage::Generation;

/// One process gives out all revisions of a generation and a term, so no restore makes one come twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Revision {
    pub stream: StreamId,
    pub generation: Generation,
    /// Of the receiver's leader, or 0.
    pub term: u64,
    pub count: u64,
}

/// What a receiver has heard in its last session.
#[derive(Clone, Copy, Debug)]
pub struct Revisions {
    /// Precedes those that it may give out.
    pub base: Revision,
    /// The last that the sender has synced.
    pub kept: Option<Revision>,
    /// The last that either end knew of then.
    pub known: Option<Revision>,
}

impl Revision {
    /// Reads the last field of a record, which is left out where none has ever been stored.
    pub fn read_if_any(reader: &mut impl Read) -> io::Result<Option<Revision>> {
        Option::deserialize_reader(&mut reader.chain(&[0][..]))
    }

    /// What a sender that has `kept` must store before a session begins. `self` precedes that session's revisions, and
    /// outdates all earlier ones.
    pub(crate) fn first_to_keep(self, kept: Option<Revision>, meeting: &Meeting, terms: &Terms) -> Option<Revision> {
        // A rollback gives the positions in that state to other messages.
        if terms.rolled_back.is_some()
            || (meeting.has_sender_forgotten() || kept.is_none()) && !meeting.is_vouched_for()
        {
            return Some(self);
        }
        match kept {
            Some(_) => None,
            // Every stream begins with one, so that the lack of one means that it is lost.
            None if meeting.output_through().max(terms.accepted.position) == 0 => Some(Revision::origin(self.stream)),
            // Only a receiver that has run throughout is sure to have the last, and sends it.
            None => (meeting.receiver.assurance != Assurance::HasCaughtUp).then_some(self),
        }
    }

    pub(crate) fn origin(stream: StreamId) -> Revision {
        Revision { stream, generation: Generation::default(), term: 0, count: 0 }
    }

    /// It is a new stream's, and stands for no change.
    pub(crate) fn is_origin(self) -> bool {
        self.generation == Generation::default()
    }

    /// Whether one process has given out both, and this one no earlier.
    pub(crate) fn covers(self, other: Revision) -> bool {
        Revision { count: other.count, ..self } == other && self.count >= other.count
    }
}

impl Revisions {
    /// Whether state that has `stored` may lack a change that was answered.
    pub fn outdate(self, stored: Option<Revision>) -> bool {
        stored.is_some_and(|it| it.stream != self.base.stream) || self.own(stored).is_none() && stored < self.known
    }

    /// For a change to state that has `stored`, and is not outdated.
    pub fn next(self, stored: Option<Revision>) -> Revision {
        Revision { count: self.own(stored).unwrap_or(self.base).count + 1, ..self.base }
    }

    /// Whether the sender has that revision or a later one, from this receiver in this session.
    pub fn include(self, revision: Revision) -> bool {
        self.own(self.kept) >= Some(revision)
    }

    /// It is of an earlier session, and another machine may have had one in between.
    pub fn need_anew(self, revision: Revision) -> bool {
        !revision.covers(self.base)
    }

    fn own(self, revision: Option<Revision>) -> Option<Revision> {
        revision.filter(|revision| revision.covers(self.base))
    }
}
