//! What an endpoint keeps outside its data folder, so that it outlasts that disk.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_log::{Disk, Register};

use super::OpenError;
use super::kept::Kept;
use crate::Role;
use crate::StreamId;
use crate::job::Term;
use crate::recovery::admission::Tip;
use crate::recovery::anchored::AnchorState;
use crate::recovery::lineage::{Generation, Lineage};
use crate::recovery::overrule::{Overrule, Shown, StopId, Uncovered};
use crate::wire::Ballot;

pub struct Anchor {
    kept: Kept<Record>,
    /// What is kept, unless that is of another stream than the data folder.
    record: Record,
    /// The folder may be the wrong one, so the other stream's record stays until the two ends have agreed on this one.
    is_foreign: bool,
    /// The data folder's generation, in that folder.
    folder: Kept<Generation>,
    kept_state: Kept<Padded>,
    /// Like `record`. It is `None` until an endpoint or an operator has written it.
    state: Option<AnchorState>,
    /// The stops and orders of the data folder's stream, while the rest is another's.
    guest: Kept<(Option<StreamId>, Overrule)>,
    folders_stream: Option<StreamId>,
}

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Record {
    stream: Option<StreamId>,
    ballot: Option<Ballot>,
    agreed: Option<Ballot>,
    generation: Generation,
    /// Stored, and without meaning.
    reserved: bool,
}

/// Always of one length, so that a full disk can take the next.
#[derive(PartialEq)]
struct Padded(AnchorState);

impl Padded {
    const BYTES: usize = 496;
}

impl BorshSerialize for Padded {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut bytes = [0; Padded::BYTES];
        self.0.serialize(&mut &mut bytes[..]).and_then(|()| writer.write_all(&bytes))
    }
}

impl BorshDeserialize for Padded {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Padded> {
        // Format 4 has less padding.
        let state = AnchorState::deserialize_reader(reader)?;
        io::copy(reader, &mut io::sink()).map(|_| Padded(state))
    }
}

impl Anchor {
    /// `stream` is the data folder's.
    pub fn open(data: Arc<dyn Disk>, anchor: Arc<dyn Disk>, stream: Option<StreamId>) -> Result<Anchor, OpenError> {
        let kept = Kept::<Record>::open(anchor.clone(), "anchor").map_err(Anchor::refuse)?;
        let found = kept.get().copied().unwrap_or_default();
        let is_foreign = found.stream.zip(stream).is_some_and(|(anchored, own)| anchored != own);
        let record = if is_foreign { Record::default() } else { found };
        let guest = Kept::open_or_discard(anchor.clone(), "guest").map_err(Anchor::refuse)?;
        let as_guest = guest.get().copied().filter(|&(of, _)| of == stream).map(|(_, overrule)| overrule);
        let kept_state = Kept::<Padded>::open(anchor, "session").map_err(Anchor::refuse)?;
        if kept.get().is_none() && kept_state.get().is_some_and(|it| it.0.generation != Generation::default()) {
            return Err(OpenError::DamagedAnchor(io::Error::other(
                "the anchor has lost its files anchor.0 and anchor.1",
            )));
        }
        // Of another stream's state only an operator's orders count, and they cover none of its generations.
        let anew = |AnchorState { id, overrule, bookmarks, .. }| AnchorState {
            id,
            overrule: as_guest.filter(|&it| it != Overrule::None).unwrap_or(overrule.without_loss()),
            bookmarks,
            ..AnchorState::default()
        };
        let state = kept_state.get().map(|&Padded(it)| if is_foreign { anew(it) } else { it });
        let folder = Kept::open(data, "generation")?;
        Ok(Anchor { kept, record, is_foreign, folder, kept_state, state, guest, folders_stream: stream })
    }

    /// That of its files, also if it is foreign.
    pub fn found_stream(&self) -> Option<StreamId> {
        self.kept.get().and_then(|record| record.stream)
    }

    /// The stream that its record is of, if that can be read.
    pub fn stored_stream(anchor: Arc<dyn Disk>) -> Option<StreamId> {
        Kept::<Record>::open(anchor, "anchor").ok()?.get()?.stream
    }

    /// Whether no later format has had a session with it yet.
    pub fn is_of_format_4(anchor: Arc<dyn Disk>) -> bool {
        Register::open(anchor, "session").is_ok_and(|(_, state)| state.is_some_and(|it| it.len() < Padded::BYTES))
    }

    /// For a file of the anchor that a start cannot do without.
    pub fn refuse(error: io::Error) -> OpenError {
        match error.kind() {
            io::ErrorKind::InvalidData => OpenError::DamagedAnchor(error),
            _ => OpenError::Disk(of_anchor(error)),
        }
    }

    /// Precedes an overrule. Begins anew each pair that is damaged or gone, and notes that the anchor has forgotten.
    pub fn give_up_lost_files(anchor: &Arc<dyn Disk>, stream: Option<StreamId>) -> io::Result<()> {
        let (mut record, is_record_damaged) = open_or_give_up::<Record>(anchor, "anchor").map_err(of_anchor)?;
        let (mut state, is_state_damaged) = open_or_give_up::<Padded>(anchor, "session").map_err(of_anchor)?;
        let is_revision_damaged = is_damaged(anchor, "revision");
        let generations = [record.get().map(|it| it.generation), state.get().map(|it| it.0.generation)];
        let generation = generations.into_iter().flatten().max().unwrap_or_default();
        let is_one_gone = generations.contains(&None) && generation != Generation::default();
        if is_record_damaged || is_state_damaged || is_revision_damaged || is_one_gone {
            let kept = state.get().map(|it| it.0).unwrap_or_default();
            state.update(Padded(AnchorState { has_missed_sessions: true, ..kept })).map_err(of_anchor)?;
            let kept = record.get().copied().unwrap_or(Record { stream, generation, ..Record::default() });
            record.update(kept).map_err(of_anchor)?;
        }
        if is_revision_damaged {
            Register::discard(&**anchor, "revision").map_err(of_anchor)?;
        }
        Ok(())
    }

    /// As a start finds it. What commits have noted counts, unless a later session has settled that.
    pub fn state(&self, new_id: [u8; 6], [output, accepted]: [(Generation, Tip); 2]) -> AnchorState {
        let kept = self.state.unwrap_or_default();
        let counts = |generation| self.record.stream.is_some() && generation >= kept.generation;
        let noted = |(generation, tip)| if counts(generation) { tip } else { Tip::default() };
        let known_epoch = self.record.ballot.map_or(0, |ballot| ballot.epoch).max(self.record.generation.epoch);
        AnchorState {
            id: if kept.id == [0; 6] { new_id } else { kept.id },
            generation: kept.generation.max(self.record.generation),
            output: kept.output.max(noted(output)),
            accepted: kept.accepted.max(noted(accepted)),
            has_missed_sessions: kept.has_missed_sessions || self.lineage().folder.epoch > known_epoch,
            ..kept
        }
    }

    pub fn keep_state(&mut self, state: AnchorState) -> io::Result<()> {
        self.state = Some(state);
        self.keep()
    }

    pub fn is_overruled(&self) -> bool {
        self.state.is_some_and(|state| state.overrule.is_given())
    }

    /// An order covers a note that cannot be read only if it has found that so.
    pub fn may_have_lost_note(&self) -> bool {
        self.is_overruled() && (self.is_foreign || self.state.is_some_and(|state| state.has_missed_sessions))
    }

    /// Only what this machine has last stopped for in the data folder's stream can be named.
    pub fn covered_by(&self, named: Option<StopId>) -> Result<Option<Shown>, Uncovered> {
        self.state.unwrap_or_default().overrule.covered_by(named)
    }

    pub fn overrule(&mut self, named: Option<StopId>, has_lost_note: bool) -> io::Result<()> {
        self.state.iter_mut().for_each(|state| state.overrule.give(named));
        self.keep_guest()?;
        let state = self.kept_state.get().map(|it| it.0).unwrap_or_default();
        let mut overrule = if self.is_foreign { state.overrule.without_loss() } else { state.overrule };
        overrule.give(named);
        let has_missed_sessions = state.has_missed_sessions || has_lost_note;
        self.kept_state.update(Padded(AnchorState { overrule, has_missed_sessions, ..state })).map_err(of_anchor)
    }

    pub fn allow_plain_clients(&mut self, end: Role) -> io::Result<()> {
        self.keep_state(self.state.unwrap_or_default().allowing_plain_clients(end))
    }

    pub fn stream(&self) -> Option<StreamId> {
        self.record.stream
    }

    pub fn is_foreign(&self) -> bool {
        self.is_foreign
    }

    /// The data folder's term, with any higher bid or promise that the folder has lost.
    pub fn restore(&self, term: Term) -> Term {
        Term { ballot: term.ballot.max(self.record.ballot), ..term }
    }

    pub fn agreed(&self) -> Option<Ballot> {
        self.record.agreed
    }

    pub fn lineage(&self) -> Lineage {
        Lineage {
            folder: self.folder.get().copied().unwrap_or_default(),
            anchor: self.record.generation,
            is_short: false,
        }
    }

    pub fn keep_term(&mut self, term: Term) -> io::Result<()> {
        let (ballot, agreed) = (term.ballot.max(self.record.ballot), term.agreed.max(self.record.agreed));
        self.record = Record { ballot, agreed, ..self.record };
        self.keep()
    }

    /// The folder goes first, or a crash could make a current one look old.
    pub fn keep_lineage(&mut self, lineage: Lineage, stream: Option<StreamId>) -> io::Result<()> {
        self.folder.update(lineage.folder)?;
        let generation = lineage.anchor;
        self.is_foreign &= generation == self.record.generation;
        self.record = Record { stream: stream.or(self.record.stream), generation, ..self.record };
        self.keep()
    }

    pub fn is_folder_overtaken(&self) -> bool {
        self.folder.is_overtaken(Generation::lt)
    }

    pub fn watch_generation(&mut self, is_current: bool) -> io::Result<()> {
        self.folder.watch(is_current)
    }

    pub fn mend(&mut self) -> io::Result<()> {
        self.folder.mend()?;
        self.kept.mend().and(self.kept_state.mend()).map_err(of_anchor)
    }

    pub fn put_back_if_removed(&mut self) -> io::Result<()> {
        self.kept.put_back_if_removed().and(self.kept_state.put_back_if_removed()).map_err(of_anchor)
    }

    fn keep(&mut self) -> io::Result<()> {
        if !self.is_foreign {
            let state = self.state.map_or(Ok(()), |state| self.kept_state.update(Padded(state)));
            state.and_then(|()| self.kept.update(self.record)).map_err(of_anchor)?;
        }
        self.keep_guest()
    }

    fn keep_guest(&mut self) -> io::Result<()> {
        let overrule = self.state.filter(|_| self.is_foreign).map(|state| state.overrule).unwrap_or_default();
        let is_needless = overrule == Overrule::None && self.guest.get().is_none_or(|&(_, kept)| kept == overrule);
        if is_needless || self.folders_stream.is_none() {
            return Ok(());
        }
        self.guest.update((self.folders_stream, overrule)).map_err(of_anchor)
    }
}

/// Also says whether both copies were damaged.
fn open_or_give_up<T: BorshSerialize + BorshDeserialize>(
    disk: &Arc<dyn Disk>,
    name: &str,
) -> io::Result<(Kept<T>, bool)> {
    let was_damaged = is_damaged(disk, name);
    Ok((Kept::open_or_discard(disk.clone(), name)?, was_damaged))
}

fn is_damaged(disk: &Arc<dyn Disk>, name: &str) -> bool {
    Register::open(disk.clone(), name).is_err_and(|error| error.kind() == io::ErrorKind::InvalidData)
}

pub fn of_anchor(error: io::Error) -> io::Error {
    io::Error::new(error.kind(), OfAnchor(error))
}

pub fn is_of_anchor(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<OfAnchor>())
}

#[derive(Debug, thiserror::Error)]
#[error("the anchor: {0}")]
struct OfAnchor(io::Error);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recovery::overrule::{Loss, Release, Shown};

    /// A byte of 1 makes each option `Some`.
    #[test]
    fn the_fullest_state_fits_its_padding() {
        let mut state = AnchorState::deserialize_reader(&mut io::repeat(1)).unwrap();
        state.overrule.note_stop(Shown::Loss(Loss {
            generation: Generation::default(),
            kept_through: 1,
            release: Release::Saved,
        }));
        state.overrule.give(state.overrule.shown().map(Shown::id));
        assert_eq!(borsh::to_vec(&Padded(state)).unwrap().len(), Padded::BYTES);
    }
}
