//! What an endpoint keeps outside its data folder, so that it outlasts that disk.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::Life;
use scree_log::Disk;

use super::OpenError;
use super::kept::Kept;
use crate::StreamId;
use crate::job::Term;
use crate::limits::OWN_LIVES_MAX;
use crate::recovery::lineage::{Generation, Lineage};
use crate::wire::Ballot;

pub struct Anchor {
    kept: Kept<Record>,
    /// What is kept, unless that is of another stream than the data folder.
    record: Record,
    /// The folder may be the wrong one, so the other stream's record stays until the two ends have agreed on this one.
    is_foreign: bool,
    /// The data folder's generation, in that folder.
    folder: Kept<Generation>,
    /// Those of this machine's sender that have bid before the record's, the latest last.
    lives: Kept<Vec<Life>>,
    /// This anchor's generation and the far one's, when the stream last stopped.
    stop: Kept<[Generation; 2]>,
}

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Record {
    stream: Option<StreamId>,
    ballot: Option<Ballot>,
    agreed: Option<Ballot>,
    generation: Generation,
    is_overruled: bool,
}

impl Anchor {
    /// `stream` is the data folder's.
    pub fn open(data: Arc<dyn Disk>, anchor: Arc<dyn Disk>, stream: Option<StreamId>) -> Result<Anchor, OpenError> {
        let kept = Kept::<Record>::open(anchor.clone(), "anchor").map_err(|error| match error.kind() {
            io::ErrorKind::InvalidData => OpenError::DamagedAnchor(error),
            _ => OpenError::Disk(of_anchor(error)),
        })?;
        let found = kept.get().copied().unwrap_or_default();
        let is_foreign = found.stream.zip(stream).is_some_and(|(anchored, own)| anchored != own);
        let record = if is_foreign { Record::default() } else { found };
        let lives = Kept::open_or_discard(anchor.clone(), "lives").map_err(of_anchor)?;
        let stop = Kept::open_or_discard(anchor, "stop").map_err(of_anchor)?;
        Ok(Anchor { kept, record, is_foreign, folder: Kept::open(data, "generation")?, lives, stop })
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

    /// Earlier versions noted only the last.
    pub fn lives(&self) -> Vec<Life> {
        self.lives.get().into_iter().flatten().copied().chain(self.record.ballot.map(|ballot| ballot.life)).collect()
    }

    /// Precedes a sender's [`Anchor::keep_term`]. It keeps the life whose bid that is to replace.
    pub fn keep_last_life(&mut self, term: Term) -> io::Result<()> {
        if self.record.ballot.zip(term.ballot).is_none_or(|(last, next)| last.life == next.life) {
            return Ok(());
        }
        let mut lives = self.lives();
        lives.dedup();
        self.lives.update(lives.split_off(lives.len().saturating_sub(OWN_LIVES_MAX))).map_err(of_anchor)
    }

    pub fn agreed(&self) -> Option<Ballot> {
        self.record.agreed
    }

    pub fn lineage(&self) -> Lineage {
        let Record { generation: anchor, is_overruled, .. } = self.record;
        Lineage { folder: self.folder.get().copied().unwrap_or_default(), anchor, is_short: false, is_overruled }
    }

    pub fn stopped_beside(&self) -> Option<Generation> {
        self.stop.get().filter(|[own, _]| *own == self.record.generation).map(|&[_, far]| far)
    }

    /// A void overrule goes first, or a crash would make it cover this stop.
    pub fn keep_stop(&mut self, beside: Generation, is_overruled: bool) -> io::Result<()> {
        self.record.is_overruled &= is_overruled;
        self.keep()?;
        self.stop.update([self.record.generation, beside]).map_err(of_anchor)
    }

    pub fn keep_term(&mut self, term: Term) -> io::Result<()> {
        let (ballot, agreed) = (term.ballot.max(self.record.ballot), term.agreed.max(self.record.agreed));
        self.record = Record { ballot, agreed, ..self.record };
        self.keep()
    }

    /// The folder goes first, or a crash could make a current one look old.
    pub fn keep_lineage(&mut self, lineage: Lineage, stream: Option<StreamId>) -> io::Result<()> {
        self.folder.update(lineage.folder)?;
        let Lineage { anchor: generation, is_overruled, .. } = lineage;
        self.is_foreign &= generation == self.record.generation && !is_overruled;
        self.record = Record { stream: stream.or(self.record.stream), generation, is_overruled, ..self.record };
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
        self.kept.mend().and(self.lives.mend()).and(self.stop.mend()).map_err(of_anchor)
    }

    pub fn put_back_if_removed(&mut self) -> io::Result<()> {
        let outcomes =
            [self.kept.put_back_if_removed(), self.lives.put_back_if_removed(), self.stop.put_back_if_removed()];
        outcomes.into_iter().collect::<io::Result<()>>().map_err(of_anchor)
    }

    fn keep(&mut self) -> io::Result<()> {
        if self.is_foreign { Ok(()) } else { self.kept.update(self.record).map_err(of_anchor) }
    }
}

pub fn of_anchor(error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("the anchor: {error}"))
}
