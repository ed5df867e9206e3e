//! The note's file, which one sync updates, and which neither a torn write nor a bad sector sets back.
//!
//! Notes are numbered, and take turns in two pairs of pages. A torn write leaves the other pair, and a bad page its twin.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use scree_log::{Disk, File, is_damage, or_if_gone, replace};

use super::format3;
use super::note::{Note, sealed, take_sealed};
use crate::store::anchor::of_anchor;

const NAME: &str = "reach";
const PAGE_BYTES: usize = 4096;
/// For even numbers and for odd ones. Twins are no neighbours. Page 0 is blank, unless format 3 has its note there.
const PAIRS: [[usize; 2]; 2] = [[1, 3], [2, 4]];
const FILE_BYTES: usize = 5 * PAGE_BYTES;

pub struct NoteFile {
    disk: Arc<dyn Disk>,
    /// Of the next note, or `None` if the file has to be made anew. A start first repeats the number that it has found,
    /// since the other pair may be the only one that is synced.
    number: Option<u64>,
    was_written: bool,
}

impl NoteFile {
    pub fn new(disk: Arc<dyn Disk>) -> NoteFile {
        NoteFile { disk, number: None, was_written: false }
    }

    /// Fails if read errors may hide the newest note, or if there is none and one `is_due`.
    pub fn read(&mut self, is_due: bool) -> io::Result<Option<Note>> {
        let note = or_if_gone(self.disk.open(NAME).and_then(|file| self.read_newest(&*file)), None)?;
        if note.is_none() && is_due { Err(damaged()) } else { Ok(note) }
    }

    pub fn write(&mut self, note: Note) -> io::Result<()> {
        self.write_pair(note).and_then(|file| file.sync()).map_err(of_anchor)?;
        self.advance();
        Ok(())
    }

    /// The same, while `other` runs.
    pub fn write_beside(&mut self, note: Note, other: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let syncing = self.write_pair(note).and_then(|file| file.begin_sync()).map_err(of_anchor)?;
        other()?;
        syncing.wait().map_err(of_anchor)?;
        self.advance();
        Ok(())
    }

    /// Puts a new file in its place, in one step.
    pub fn renew(&mut self, note: Note) -> io::Result<()> {
        self.number = None;
        let bytes = [vec![0; PAGE_BYTES], page(0, note).repeat(PAIRS.as_flattened().len())].concat();
        replace(&*self.disk, NAME, |new| new.write_at(0, &bytes))?;
        self.number = Some(1);
        Ok(())
    }

    /// Since this start.
    pub fn was_written(&self) -> bool {
        self.was_written
    }

    pub fn is_named(&self) -> io::Result<bool> {
        or_if_gone(self.disk.open(NAME).map(|_| true), false)
    }

    /// Whether the device holds the last note twice.
    pub fn is_intact(&self) -> io::Result<bool> {
        let Some(last) = self.number.map(|next| next - 1) else { return Ok(false) };
        let has_last = |page| Ok(read_page(&*self.disk.open_uncached(NAME)?, page)?.is_some_and(|it| it.0 == last));
        let [one, twin] = pair_of(last);
        let has_both = has_last(one).and_then(|has_one| Ok(has_one && has_last(twin)?));
        has_both.or_else(|error| if is_lost(&error) { Ok(false) } else { Err(error) })
    }

    fn read_newest(&mut self, file: &dyn File) -> io::Result<Option<Note>> {
        match format3::read(file) {
            // Format 3 writes there again only after a downgrade, which a bad sector in a blank page is no sign of.
            Ok(None) | Err(_) if file.size()? > PAGE_BYTES as u64 => {}
            earlier => return earlier,
        }
        let mut notes = Vec::new();
        for pair in PAIRS {
            let copies = pair.map(|page| read_page(file, page));
            let intact: Vec<(u64, Note)> = copies.iter().flatten().flatten().copied().collect();
            if intact.is_empty() {
                copies.into_iter().try_for_each(|copy| copy.map(drop))?;
            }
            notes.extend(intact);
        }
        let (number, note) = notes.into_iter().max_by_key(|&(number, _)| number).ok_or_else(damaged)?;
        self.number = Some(number).filter(|&number| number < u64::MAX / 2);
        Ok(Some(note))
    }

    fn write_pair(&mut self, note: Note) -> io::Result<Box<dyn File>> {
        match self.write_in_place(note) {
            Err(error) if is_lost(&error) => self.renew(note).and_then(|()| self.write_in_place(note)),
            written => written,
        }
    }

    fn write_in_place(&self, note: Note) -> io::Result<Box<dyn File>> {
        let number = self.number.ok_or_else(damaged)?;
        let (file, bytes) = (self.disk.open(NAME)?, page(number, note));
        if file.size()? != FILE_BYTES as u64 {
            return Err(damaged());
        }
        pair_of(number).iter().try_for_each(|page| file.write_at((page * PAGE_BYTES) as u64, &bytes)).map(|()| file)
    }

    fn advance(&mut self) {
        (self.number, self.was_written) = (self.number.map(|number| number + 1), true);
    }
}

fn pair_of(number: u64) -> [usize; 2] {
    PAIRS[(number % 2) as usize]
}

fn page(number: u64, note: Note) -> Vec<u8> {
    let mut bytes = sealed(&(number, note));
    bytes.resize(PAGE_BYTES, 0);
    bytes
}

/// `None` if it is torn or has rotted.
fn read_page(file: &dyn File, page: usize) -> io::Result<Option<(u64, Note)>> {
    let mut bytes = [0; PAGE_BYTES];
    let is_whole = file.read_at((page * PAGE_BYTES) as u64, &mut bytes)? == PAGE_BYTES;
    if is_whole { Ok(take_sealed(&mut &bytes[..])) } else { Err(damaged()) }
}

fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("the anchor's file {NAME} is damaged or gone"))
}

fn is_lost(error: &io::Error) -> bool {
    is_damage(error) || matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData)
}
