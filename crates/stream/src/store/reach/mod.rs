//! How far the log has got, noted in the anchor's folder. It shows up a backup from the same generation.
//!
//! The sender also notes how far it may call it saved, before it tells anybody, and the receiver the mark that it is to output.
//!
//! Each commit waits for its note, since a disk is often lost in a power cut. It fails if the note does.

pub(super) mod note;

use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex};

use scree_log::{Disk, File, Slate, is_full, or_if_gone};

use self::note::Note;
pub use self::note::{RingMarks, Standing};
use super::anchor::of_anchor;
use super::legacy::reach as format3;
use super::{OpenError, lock};
use crate::Mark;
use crate::recovery::lineage::{Generation, Lineage, Stage};
use crate::recovery::writer_epochs::Saved;

const NAME: &str = "reach";

pub struct Reach(Mutex<State>);

struct State {
    file: Slate<Note>,
    note: Note,
    /// The disk is known to hold just that.
    is_synced: bool,
    /// There has been one, and an operator has said to go on without it.
    is_lost: bool,
    /// The anchor's. A note from another is void, since a handshake may cut the log.
    generation: Generation,
}

impl Reach {
    /// An anchor that has a generation has a note too. Without it a backup would pass for current.
    pub fn open(anchor: Arc<dyn Disk>, lineage: Lineage, is_overruled: bool) -> Result<Reach, OpenError> {
        let mut file = Slate::new(anchor.clone(), NAME, of_anchor);
        let (found, is_lost) = match read(&*anchor, &mut file, lineage.anchor != Generation::default()) {
            Err(_) if is_overruled => (None, true),
            found => (found.map_err(OpenError::of_anchor)?, false),
        };
        let note = found.unwrap_or_default();
        let mut state = State { file, note, is_synced: false, is_lost, generation: lineage.anchor };
        // What was read may be unsynced. Only a note of format 3 needs room for that, which pruning may have to make.
        let kept = found.map_or(Ok(()), |note| state.keep(note));
        kept.or_else(|error| if is_full(&error) { Ok(()) } else { Err(error) })?;
        Ok(Reach(state.into()))
    }

    pub fn is_lost(&self) -> bool {
        lock(&self.0).is_lost
    }

    pub fn is_beyond(&self, position: u64) -> bool {
        let written = self.written();
        written.generation == lock(&self.0).generation && written.position > position
    }

    /// In any generation.
    pub fn written(&self) -> Stage {
        let (generation, position) = lock(&self.0).note.written;
        Stage { generation, position }
    }

    /// With the generation that it was noted in.
    pub fn saved(&self) -> Option<(Generation, Saved)> {
        lock(&self.0).note.saved
    }

    pub fn ring(&self) -> Option<RingMarks> {
        lock(&self.0).note.ring
    }

    /// Returns once the disk has all that is known here. A note that failed may be there instead.
    pub fn sync(&self) -> io::Result<()> {
        self.update(|_, _| {})
    }

    /// The log goes up to `end`, and nothing beyond that is of the stream any more.
    pub fn cut_back(&self, end: u64) -> io::Result<()> {
        self.update(|note, generation| *note = Note { written: (generation, end), ring: note.ring, ..Note::default() })
    }

    /// For a rollback that somebody has chosen.
    pub fn forget_saved_if(&self, is_given_up: impl FnOnce(Saved) -> bool) -> io::Result<()> {
        let is_given_up = self.saved().is_some_and(|(_, saved)| is_given_up(saved));
        self.update(|note, _| note.saved = note.saved.filter(|_| !is_given_up))
    }

    /// Follows the anchor. `carried` is the end of a log that is whole. A slow backup can have the generation without that.
    pub fn begin(&self, lineage: Lineage, carried: Option<u64>) -> io::Result<()> {
        lock(&self.0).generation = lineage.anchor;
        self.update(|note, generation| {
            note.joined = lineage.folder;
            note.written = carried.map_or(note.written, |end| (generation, end));
        })
    }

    /// Notes a commit of the receiver's while `sync` syncs its commit marker. The log must have synced its batches.
    /// If either fails, the note is taken back.
    pub fn note_output(
        &self,
        position: u64,
        saved: Option<Saved>,
        sync: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let state = &mut *lock(&self.0);
        let (written, saved) = ((state.generation, position), saved.map(|saved| (state.generation, saved)));
        let note = Note { written, saved, ..state.note };
        state.file.write_beside(note, sync).inspect_err(|_| drop(state.keep(state.note)))?;
        (state.note, state.is_synced) = (note, true);
        Ok(())
    }

    pub fn note_saved(&self, saved: Saved, has_credit: bool) -> io::Result<()> {
        let standing = if has_credit { Standing::MayBeSaved } else { Standing::Agreed };
        self.update(|note, generation| {
            note.set_saved(generation, saved);
            note.ring.iter_mut().for_each(|ring| ring.standing = standing);
        })
    }

    /// The ring must have synced that much.
    pub fn note_ring(&self, marks: RingMarks) -> io::Result<()> {
        self.update(|note, _| note.ring = Some(marks))
    }

    /// Notes a commit of the sender's that ends at `head`, while `sync` syncs its batches. Only the next note can say
    /// that this has succeeded.
    pub fn note_beside(
        &self,
        (salt, head): (u64, Mark),
        saved: Option<Saved>,
        sync: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let state = &mut *lock(&self.0);
        let mut note = state.note;
        saved.into_iter().for_each(|saved| note.set_saved(state.generation, saved));
        let marks = RingMarks { salt, head, ..note.ring.expect("a restore precedes the first commit") };
        state.is_synced = false;
        state.file.write_beside(Note { ring: Some(marks), ..note }, sync)?;
        let ring = Some(RingMarks { synced: head, ..marks });
        state.note = Note { written: (state.generation, head.position), ring, ..note };
        Ok(())
    }

    /// Writes the note again if it is damaged or gone.
    pub fn mend(&self) -> io::Result<()> {
        let State { file, note, .. } = &mut *lock(&self.0);
        file.mend(*note)
    }

    pub fn put_back_if_removed(&self) -> io::Result<()> {
        let State { file, note, .. } = &mut *lock(&self.0);
        file.put_back_if_removed(*note)
    }

    fn update(&self, change: impl FnOnce(&mut Note, Generation)) -> io::Result<()> {
        let mut state = lock(&self.0);
        let mut note = state.note;
        change(&mut note, state.generation);
        if state.is_synced && note == state.note { Ok(()) } else { state.keep(note) }
    }
}

impl State {
    fn keep(&mut self, note: Note) -> io::Result<()> {
        self.is_synced = false;
        self.file.write(note)?;
        (self.note, self.is_synced) = (note, true);
        Ok(())
    }
}

/// Fails if read errors may hide the newest note, or if there is none and one `is_due`.
fn read(anchor: &dyn Disk, slate: &mut Slate<Note>, is_due: bool) -> io::Result<Option<Note>> {
    let read_either = |file: Box<dyn File>| match format3::read(&*file)? {
        None if file.size()? > format3::FILE_BYTES_MAX => slate.read(),
        earlier => Ok(earlier),
    };
    let damaged = || io::Error::new(ErrorKind::InvalidData, format!("the anchor's file {NAME} is damaged or gone"));
    match or_if_gone(anchor.open(NAME).and_then(read_either), None) {
        Ok(None) if is_due => Err(damaged()),
        Err(error) if error.kind() == ErrorKind::InvalidData => Err(damaged()),
        found => found,
    }
}

#[cfg(test)]
mod tests {
    use scree_log::SimDisk;

    use super::*;

    #[test]
    fn the_note_of_a_commit_whose_commit_marker_fails_is_taken_back() {
        let anchor = Arc::new(SimDisk::default());
        let open = || Reach::open(anchor.clone(), Lineage::default(), false).unwrap();
        let reach = open();
        reach.note_output(1, None, || Ok(())).unwrap();
        reach.note_output(2, None, || Err(io::ErrorKind::StorageFull.into())).unwrap_err();
        assert_eq!([reach.written().position, open().written().position], [1, 1]);
    }
}
